//! A faulty program: its one column has a byte, and a flagged vertex needs two.

use tidewater_programs::{Column, Meaning, Program, Row, Schema, Vertex, VertexContext, row};

pub(crate) struct Narrow;

impl Narrow {
    pub(crate) const NAME: &str = "narrow";
}

impl Program for Narrow {
    type Value = u64;
    type Outcome = u64;

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("small", Meaning::Number, 1)];
        Schema { name: Self::NAME.into(), rounds: 1, columns, group_columns: Vec::new() }
    }

    fn start(&self, vertex: &impl Vertex) -> u64 {
        255 + u64::from(vertex.is_flagged())
    }

    fn step(&self, _round: usize, vertex: &impl VertexContext<u64>) -> u64 {
        vertex.value()
    }

    fn finish(&self, vertex: &impl VertexContext<u64>) -> u64 {
        vertex.value()
    }

    fn row(&self, value: u64, _summary: &Row) -> Row {
        row([value])
    }
}
