//! Community detection by label propagation, as LDBC Graphalytics defines it.

use std::hash::{Hash, Hasher};

use tidewater_model::{VertexId, Weights};

use crate::{
    Column, Hubs, Margin, Meaning, NeighbourChange, Program, Row, Schema, Vertex, VertexContext, Vote, Winner, row,
};

/// In each round a vertex takes the label that most of its edges lead to, the smallest on a draw.
#[derive(Clone, Copy, Debug)]
pub struct Cdlp {
    /// Labels can swap for ever, so the number of rounds is part of the answer.
    pub rounds: usize,
}

impl Program for Cdlp {
    type Value = VertexId;
    type Outcome = VertexId;

    const HUBS: Hubs = Hubs::Tallied;

    fn hash_settings(&self, state: &mut impl Hasher) {
        self.rounds.hash(state);
    }

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("label", Meaning::Id, 8)];
        Schema { name: "cdlp".into(), rounds: self.rounds, columns, group_columns: Vec::new() }
    }

    fn start(&self, vertex: &impl Vertex) -> VertexId {
        vertex.id()
    }

    #[inline]
    fn vote(&self, weights: Weights, label: VertexId) -> Vote {
        Vote { key: label, amount: weights.edges().into() }
    }

    fn step(&self, _round: usize, vertex: &impl VertexContext<VertexId>) -> VertexId {
        let Some(winner) = vertex.winner() else { return vertex.value() };
        vertex.set_margin(winner.margin);
        winner.key
    }

    fn finish(&self, vertex: &impl VertexContext<VertexId>) -> VertexId {
        self.step(self.rounds, vertex)
    }

    fn row(&self, label: VertexId, _summary: &Row) -> Row {
        row([label])
    }

    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        before.edges() != after.edges()
    }

    #[inline]
    fn update_margin(
        &self,
        _round: usize,
        label: VertexId,
        margin: Margin,
        change: NeighbourChange<VertexId>,
    ) -> Margin {
        Winner { key: label, margin }.margin_after(change.map(|weights, label| self.vote(weights, label)))
    }

    #[inline]
    fn update_outcome(&self, label: &mut VertexId, margin: Margin, change: NeighbourChange<VertexId>) -> Margin {
        self.update_margin(self.rounds, *label, margin, change)
    }
}
