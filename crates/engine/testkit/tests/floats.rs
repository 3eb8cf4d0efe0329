//! Values are compared by their bytes, so floats give exact results, and no program's `PartialEq` is called.
#![cfg(test)]

use tidewater_compute::Catalog;
use tidewater_programs::*;
use tidewater_testkit::{call, check};

/// A flagged vertex is -0.0 and any other 0.0. Each counts its negative neighbours.
struct Signs;

fn sign(vertex: &impl Vertex) -> f64 {
    if vertex.is_flagged() { -0.0 } else { 0.0 }
}

fn schema(rounds: usize) -> Schema {
    let columns = vec![Column::new("bits", Meaning::Number, 8)];
    Schema { name: "signs".into(), rounds, columns, group_columns: Vec::new() }
}

impl Program for Signs {
    type Value = f64;
    type Outcome = u64;

    fn schema(&self) -> Schema {
        schema(3)
    }

    fn start(&self, vertex: &impl Vertex) -> f64 {
        sign(vertex)
    }

    fn step(&self, _round: usize, vertex: &impl VertexContext<f64>) -> f64 {
        -vertex.value()
    }

    fn finish(&self, vertex: &impl VertexContext<f64>) -> u64 {
        vertex.neighbours().filter(|(_, value)| value.is_sign_negative()).count() as u64
    }

    fn row(&self, count: u64, _summary: &Row) -> Row {
        row([count])
    }
}

/// -0.0 spreads from the flagged vertices, but not to those with one neighbour, which are NaN.
impl ConvergingProgram for Signs {
    type Value = f64;

    fn schema(&self) -> Schema {
        schema(200)
    }

    fn start(&self, vertex: &impl Vertex) -> f64 {
        sign(vertex)
    }

    fn step(&self, vertex: &impl ConvergingContext<f64>) -> f64 {
        match vertex.neighbours().any(|(_, value)| value.is_sign_negative()) {
            _ if vertex.degree() == 1 => f64::NAN,
            true => -0.0,
            false => vertex.value(),
        }
    }

    fn row(&self, value: f64) -> Row {
        row([value.to_bits()])
    }
}

#[test]
fn the_engine_tells_the_two_zeros_apart() {
    check(&Catalog::default().with("signs", |_| Ok(Signs)), "signs");
    check(&Catalog::default().with_converging("signs", |_| Ok(Signs)), "signs");
}

#[test]
fn a_value_that_stays_nan_has_converged() {
    let pair = plain::Graph::of([call(1, 2)]);
    assert!(plain::run_converging(&Signs, &pair, 1000).unwrap().has_converged);
}
