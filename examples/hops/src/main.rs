//! How many calls away is the nearest known fraud? This binary is all of `tidewater`, with one more program.
//!
//! ```text
//! cargo run --release -p hops -- up --programs fraud,hops:4
//! curl 'localhost:7400/v1/subscribers/447700900123?program=hops'
//! ```
//!
//! It says only what one vertex does in one round. The engine keeps that exact as calls and flags come and go.

use tidewater::builtin;
use tidewater::programs::{Column, Meaning, Program, Row, Schema, Vertex, VertexContext, row};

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

fn main() -> std::process::ExitCode {
    tidewater::main(builtin::catalog().with(|rounds| Hops { rounds: rounds.unwrap_or(3) }), builtin::scorers())
}
