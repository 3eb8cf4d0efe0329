//! How many calls away is the nearest known fraud? This binary is all of `tidewater`, with two more programs.

mod distance;
#[cfg(test)]
mod tests;

use distance::Distance;
use tidewater::programs::{Column, Meaning, Program, Row, Schema, Vertex, VertexContext, row};
use tidewater::{Catalog, builtin};

/// Further than the program looks.
const FAR: u8 = u8::MAX;

struct Hops {
    rounds: usize,
}

impl Program for Hops {
    type Value = u8;
    type Outcome = u8;

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("hops", Meaning::Number, 1)];
        Schema { name: "hops".into(), rounds: self.rounds, columns, group_columns: Vec::new() }
    }

    fn start(&self, vertex: &impl Vertex) -> u8 {
        if vertex.is_flagged() { 0 } else { FAR }
    }

    fn step(&self, _round: usize, vertex: &impl VertexContext<u8>) -> u8 {
        vertex.neighbours().map(|(_weights, hops)| hops.saturating_add(1)).fold(vertex.value(), u8::min)
    }

    fn finish(&self, vertex: &impl VertexContext<u8>) -> u8 {
        self.step(self.rounds, vertex)
    }

    fn row(&self, hops: u8, _summary: &Row) -> Row {
        row([hops.into()])
    }
}

fn catalog() -> Catalog {
    builtin::catalog()
        .with("hops", |given| Ok(Hops { rounds: given.within("rounds", 1..=20, Some(3))? }))
        .with_converging("distance", |given| {
            Ok(Distance { is_directed: given.one_of("along", &["ties", "calls"])? == "calls" })
        })
}

fn main() -> std::process::ExitCode {
    tidewater::main(catalog(), builtin::scorers())
}
