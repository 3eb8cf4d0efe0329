//! PageRank, as LDBC Graphalytics defines it, in fixed point so that the order of additions cannot matter.
//!
//! Ranks are multiples of an even share, not of the whole. A new vertex then does not rescale everyone else, and a rank
//! is as precise among 400 million vertices as among ten.

use std::hash::{Hash, Hasher};

use tidewater_model::Weights;

use crate::{Column, Hubs, Meaning, Program, Row, Schema, Totals, Vertex, VertexContext, Vote, row};

/// The rank of a vertex with an even share.
const ONE: u64 = 1 << 24;
const DAMPING_PERCENT: u64 = 85;

/// Marks the value of a vertex with no out-edges, whose rank goes to everyone. Any other value is the share of its rank
/// that a vertex passes along each out-edge.
const DANGLING: u64 = 1 << 63;

/// The chance that a walk along the edges, which now and then jumps anywhere, is at each vertex.
#[derive(Clone, Copy, Debug)]
pub struct PageRank {
    /// The number of iterations.
    pub rounds: usize,
}

fn offer(rank: u64, vertex: &impl Vertex) -> u64 {
    match u64::from(vertex.out_degree()) {
        0 => rank | DANGLING,
        edges => (rank + edges / 2) / edges,
    }
}

impl Program for PageRank {
    type Value = u64;
    type Outcome = u64;

    const HUBS: Hubs = Hubs::Tallied;

    fn hash_settings(&self, state: &mut impl Hasher) {
        self.rounds.hash(state);
    }

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("rank", Meaning::Share { one: ONE }, 8)];
        Schema { name: "pagerank".into(), rounds: self.rounds, columns, group_columns: Vec::new() }
    }

    fn start(&self, vertex: &impl Vertex) -> u64 {
        offer(ONE, vertex)
    }

    #[inline]
    fn vote(&self, weights: Weights, share: u64) -> Vote {
        Vote { key: 0, amount: if weights.received > 0 { share } else { 0 } }
    }

    #[inline]
    fn totals(&self, value: u64) -> Totals {
        [1, if value & DANGLING == 0 { 0 } else { value & !DANGLING }]
    }

    fn step(&self, _round: usize, vertex: &impl VertexContext<u64>) -> u64 {
        offer(self.finish(vertex), vertex)
    }

    fn finish(&self, vertex: &impl VertexContext<u64>) -> u64 {
        let [vertices, dangling] = vertex.totals();
        // The bounds matter only if a peer has sent nonsense, which must not bring this worker down.
        let received = vertex.vote_total().saturating_add(dangling / vertices.max(1));
        DAMPING_PERCENT.saturating_mul(received).saturating_add((100 - DAMPING_PERCENT) * ONE + 50) / 100
    }

    fn row(&self, rank: u64, _summary: &Row) -> Row {
        row([rank])
    }

    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        (before.made > 0, before.received > 0) != (after.made > 0, after.received > 0)
    }
}
