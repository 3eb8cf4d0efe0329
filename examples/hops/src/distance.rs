//! The same question with no limit on the distance.

use tidewater::model::Weights;
use tidewater::programs::{
    ABSENT, Column, ConvergingContext, ConvergingProgram, Meaning, ROUND_LIMIT_MAX, Row, Schema, Vertex, row,
};

pub struct Distance {
    /// Whether a path must lead from each caller to its callee.
    pub is_directed: bool,
}

impl Distance {
    fn leads_here(&self, weights: Weights) -> bool {
        weights.received > 0 || !self.is_directed
    }
}

impl ConvergingProgram for Distance {
    /// One more than the distance, so that "no path yet" is zero, which takes no memory.
    type Value = u64;

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("distance", Meaning::Optional, 8)];
        Schema { name: "distance".into(), rounds: ROUND_LIMIT_MAX, columns, group_columns: Vec::new() }
    }

    fn start(&self, vertex: &impl Vertex) -> u64 {
        vertex.is_flagged().into()
    }

    fn step(&self, vertex: &impl ConvergingContext<u64>) -> u64 {
        if vertex.value() > 0 {
            return vertex.value();
        }
        let reached = vertex.neighbours().filter(|&(weights, value)| self.leads_here(weights) && value > 0);
        reached.map(|(_weights, value)| value + 1).min().unwrap_or(0)
    }

    fn row(&self, value: u64) -> Row {
        row([value.checked_sub(1).unwrap_or(ABSENT)])
    }

    /// A shortcut: one more call between two numbers changes nothing, unless it is the first in its direction.
    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        self.leads_here(before) != self.leads_here(after)
    }
}
