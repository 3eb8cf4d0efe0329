//! A program whose hubs are tallied and whose outcomes are amended,
//! so that it shows what margins get wrong around hubs.
//!
//! It has one round, so a wrong starting value goes straight into a result. Most vertices abstain, so a hub often
//! changes while its tally does not, and is then recomputed only if it has no margin.

use tidewater_model::hash::{Map, mix, mix_all};
use tidewater_model::{VertexId, Weights};
use tidewater_programs::{
    Column, Hubs, Margin, Meaning, NeighbourChange, Program, Row, Schema, Vertex, VertexContext, Vote, row,
};
use tidewater_reference::Snapshot;

use crate::echo::{edge_pairs, heard};

/// Not 0, which is what a mirror holds until it is sent a value.
const ABSTENTION: u64 = 1;
const VERTICES_PER_VOTER: u64 = 8;

pub(crate) struct Poll;

impl Poll {
    pub(crate) const NAME: &str = "poll";

    /// The same on one machine, in the order of the graph's vertices.
    pub(crate) fn reference(graph: &Snapshot) -> Vec<u64> {
        let mut neighbours = Map::<VertexId, Vec<(VertexId, Weights)>>::default();
        for ((id, other), calls) in edge_pairs(graph) {
            neighbours.entry(id).or_default().push((other, calls));
        }
        let of = |id| neighbours.get(&id).map_or(&[][..], Vec::as_slice);
        let total = |&id| of(id).iter().map(|&(other, calls)| amount(calls, opinion(other, of(other).len()))).sum();
        graph.vertices().iter().map(total).collect()
    }
}

/// A voter changes its mind with every neighbour that it gains or loses.
fn opinion(id: VertexId, degree: usize) -> u64 {
    if mix(id).is_multiple_of(VERTICES_PER_VOTER) { mix_all([id, degree as u64]) } else { ABSTENTION }
}

/// Small enough that no sum overflows.
fn amount(calls: Weights, opinion: u64) -> u64 {
    if calls.total() == 0 || opinion == ABSTENTION { 0 } else { heard(calls, opinion) >> 32 }
}

impl Program for Poll {
    type Value = u64;
    type Outcome = u64;

    const HUBS: Hubs = Hubs::Tallied;

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("votes", Meaning::Number, 8)];
        Schema { name: Self::NAME.into(), rounds: 1, columns, group_columns: Vec::new() }
    }

    fn start(&self, vertex: &impl Vertex) -> u64 {
        opinion(vertex.id(), vertex.degree())
    }

    fn vote(&self, calls: Weights, opinion: u64) -> Vote {
        Vote { key: 0, amount: amount(calls, opinion) }
    }

    fn step(&self, _round: usize, _vertex: &impl VertexContext<u64>) -> u64 {
        unreachable!("its only round is its last")
    }

    fn finish(&self, vertex: &impl VertexContext<u64>) -> u64 {
        vertex.set_margin(1);
        vertex.vote_total()
    }

    fn update_outcome(&self, total: &mut u64, margin: Margin, change: NeighbourChange<u64>) -> Margin {
        let [before, after] = change.map(amount);
        *total = total.wrapping_sub(before).wrapping_add(after);
        margin
    }

    fn row(&self, total: u64, _summary: &Row) -> Row {
        row([total])
    }
}
