//! A program that scans its hubs, as none that ships does, and in which any stale or missing input changes the result.
//! That includes marks, and counts of common neighbours.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_model::hash::{Map, mix_all};
use tidewater_model::{VertexId, Weights};
use tidewater_programs::{
    Column, Margin, Meaning, NeighbourChange, Program, Row, Schema, TriangleLimit, Vertex, VertexContext, row,
};
use tidewater_reference::{Snapshot, common_neighbours};

const ROUNDS: usize = 2;

/// For how long every result that a worker computes is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    UntilFullRun,
    Lasting,
}

pub(crate) struct Echo {
    flaw: Arc<Mutex<Option<Flaw>>>,
    limit: TriangleLimit,
}

impl Echo {
    pub(crate) const NAME: &str = "echo";
    /// The name of the one that can run beside `suspicion`, since it has the same limit on triangles.
    pub(crate) const BY_CALLERS: &str = "echo_by_callers";

    /// Each full run makes the program anew.
    pub(crate) fn new(flaw: &Arc<Mutex<Option<Flaw>>>, limit: TriangleLimit) -> Self {
        flaw.lock().take_if(|flaw| *flaw == Flaw::UntilFullRun);
        Self { flaw: Arc::clone(flaw), limit }
    }

    /// The same on one machine, in the order of the graph's vertices.
    pub(crate) fn reference(graph: &Snapshot, degree_max: usize) -> Vec<u64> {
        let (pairs, common) = (edge_pairs(graph), common_neighbours(graph, degree_max));
        let number = |id| graph.vertices().partition_point(|&other| other < id);
        let start = |v: usize| mix_all([graph.vertices()[v], graph.flagged()[v].into(), graph.cleared()[v].into()]);
        let mut values: Vec<u64> = (0..graph.vertices().len()).map(start).collect();
        for round in 1..=ROUNDS {
            let before = values.clone();
            for (&(id, other), &calls) in &pairs {
                let (value, common) = (before[number(other)], common.between(id, other).expect("they are neighbours"));
                let term = if round < ROUNDS { in_step(calls, value, common) } else { in_finish(calls, value, common) };
                values[number(id)] = values[number(id)].wrapping_add(term);
            }
        }
        values
    }
}

/// Every edge pair, from both of its ends.
pub(crate) fn edge_pairs(graph: &Snapshot) -> Map<(VertexId, VertexId), Weights> {
    let mut pairs = Map::<_, Weights>::default();
    for edge in graph.edges() {
        pairs.entry((edge.src, edge.dst)).or_default().made = edge.weight;
        pairs.entry((edge.dst, edge.src)).or_default().received = edge.weight;
    }
    pairs
}

pub(crate) fn heard(calls: Weights, value: u64) -> u64 {
    mix_all([calls.made.into(), calls.received.into(), value])
}

fn in_step(calls: Weights, value: u64, common: u8) -> u64 {
    heard(calls, mix_all([value, common.into()]))
}

/// A change to a neighbour is told without its count, so in the round that follows changes the count is a term of its
/// own.
fn in_finish(calls: Weights, value: u64, common: u8) -> u64 {
    heard(calls, value).wrapping_add(if common > 0 { mix_all([common.into()]) } else { 0 })
}

impl Program for Echo {
    type Value = u64;
    type Outcome = u64;

    const READS_COMMON_NEIGHBOURS: bool = true;

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("echo", Meaning::Number, 8)];
        let name = if self.limit == TriangleLimit::Callers { Self::BY_CALLERS } else { Self::NAME };
        Schema { name: name.into(), rounds: ROUNDS, columns, group_columns: Vec::new() }
    }

    fn triangle_limit(&self) -> TriangleLimit {
        self.limit
    }

    fn start(&self, vertex: &impl Vertex) -> u64 {
        mix_all([vertex.id(), vertex.is_flagged().into(), vertex.is_cleared().into()])
    }

    fn step(&self, _round: usize, vertex: &impl VertexContext<u64>) -> u64 {
        let terms = vertex.neighbours_with_common().map(|(calls, value, common)| in_step(calls, value, common));
        terms.fold(vertex.value(), u64::wrapping_add)
    }

    fn finish(&self, vertex: &impl VertexContext<u64>) -> u64 {
        vertex.set_margin(1);
        let terms = vertex.neighbours_with_common().map(|(calls, value, common)| in_finish(calls, value, common));
        terms.fold(vertex.value(), u64::wrapping_add)
    }

    /// A neighbour change that is lost, doubled or wrong shows in the result.
    fn update_outcome(&self, sum: &mut u64, margin: Margin, change: NeighbourChange<u64>) -> Margin {
        let [before, after] = change.map(|calls, value| if calls.total() > 0 { heard(calls, value) } else { 0 });
        *sum = sum.wrapping_sub(before).wrapping_add(after);
        margin
    }

    fn row(&self, echo: u64, _summary: &Row) -> Row {
        row([echo ^ u64::from(self.flaw.lock().is_some())])
    }
}
