//! The fraud score under another name, which fails on a worker wherever that has been told to make it.

use std::panic::resume_unwind;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_fraud::Fraud;
use tidewater_model::Weights;
use tidewater_programs::{Hubs, Margin, NeighbourChange, Program, Row, Schema, Totals, Vertex, VertexContext, Vote};

/// A method that panics, or `new`, or `misfit` for a row that is too large.
pub(crate) type Crack = Arc<Mutex<Option<&'static str>>>;

type Value = <Fraud as Program>::Value;
type Outcome = <Fraud as Program>::Outcome;

pub(crate) struct Brittle(Crack);

impl Brittle {
    pub(crate) const NAME: &str = "brittle";
    /// The cracks that a full run is sure to meet, in a graph with an edge.
    pub(crate) const SURE_CRACKS: [&str; 9] =
        ["new", "schema", "start", "step", "finish", "totals", "group", "row", "misfit"];
    pub(crate) const OTHER_CRACKS: [&str; 6] =
        ["vote", "summarise", "rank", "distinguishes", "update_margin", "update_outcome"];

    pub(crate) fn new(crack: &Crack) -> Self {
        let program = Self(Arc::clone(crack));
        program.pass("new");
        program
    }

    /// Unlike `panic!`, this prints nothing.
    fn pass(&self, place: &'static str) -> Fraud {
        if *self.0.lock() == Some(place) {
            resume_unwind(Box::new(place));
        }
        Fraud
    }
}

impl Program for Brittle {
    type Value = Value;
    type Outcome = Outcome;

    const HUBS: Hubs = Fraud::HUBS;

    fn schema(&self) -> Schema {
        Schema { name: Self::NAME.into(), ..self.pass("schema").schema() }
    }

    fn start(&self, vertex: &impl Vertex) -> Value {
        self.pass("start").start(vertex)
    }

    fn step(&self, round: usize, vertex: &impl VertexContext<Value>) -> Value {
        self.pass("step").step(round, vertex)
    }

    fn finish(&self, vertex: &impl VertexContext<Value>) -> Outcome {
        self.pass("finish").finish(vertex)
    }

    fn row(&self, outcome: Outcome, summary: &Row) -> Row {
        let row = self.pass("row").row(outcome, summary);
        // Rows that differ must still differ. The engine makes a member's old row again to see whether it has changed,
        // and may rely on getting what it published then, as it would from any program whose code stays the same.
        if *self.0.lock() == Some("misfit") { row.map(|value| value ^ 1 << 63) } else { row }
    }

    fn vote(&self, weights: Weights, neighbour: Value) -> Vote {
        self.pass("vote").vote(weights, neighbour)
    }

    fn totals(&self, value: Value) -> Totals {
        self.pass("totals").totals(value)
    }

    fn group(&self, outcome: Outcome) -> Option<u64> {
        self.pass("group").group(outcome)
    }

    fn summarise(&self, key: u64, members: impl Iterator<Item = Outcome>) -> Row {
        self.pass("summarise").summarise(key, members)
    }

    fn rank(&self, summary: &Row) -> u64 {
        self.pass("rank").rank(summary)
    }

    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        self.pass("distinguishes").distinguishes(before, after)
    }

    fn update_margin(&self, round: usize, value: Value, margin: Margin, change: NeighbourChange<Value>) -> Margin {
        self.pass("update_margin").update_margin(round, value, margin, change)
    }

    fn update_outcome(&self, outcome: &mut Outcome, margin: Margin, change: NeighbourChange<Value>) -> Margin {
        self.pass("update_outcome").update_outcome(outcome, margin, change)
    }
}
