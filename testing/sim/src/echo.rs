//! A program that scans its hubs, as none that ships does, and in which any stale or missing input changes the result.
//! That includes marks, and counts of common neighbours.

use tidewater_model::hash::{Map, mix_all};
use tidewater_model::{VertexId, Weights};
use tidewater_programs::{Column, Margin, Meaning, NeighbourChange, Program, Row, Schema, Vertex, VertexContext, row};
use tidewater_reference::{Snapshot, common_neighbours};

const ROUNDS: usize = 2;

pub(crate) struct Echo;

impl Echo {
    pub(crate) const NAME: &str = "echo";

    /// The same on one machine, in the order of the graph's vertices.
    pub(crate) fn reference(graph: &Snapshot) -> Vec<u64> {
        let (pairs, common) = (edge_pairs(graph), common_neighbours(graph));
        let number = |id| graph.vertices().partition_point(|&other| other < id);
        let start = |v: usize| mix_all([graph.vertices()[v], graph.flagged()[v].into(), graph.cleared()[v].into()]);
        let mut values: Vec<u64> = (0..graph.vertices().len()).map(start).collect();
        for _ in 0..ROUNDS {
            let before = values.clone();
            for (&(id, other), &calls) in &pairs {
                let common = common.between(id, other).expect("they are neighbours");
                values[number(id)] = values[number(id)].wrapping_add(echo(calls, before[number(other)], common));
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

/// A neighbour that has come or gone counts for nothing while it is away, and must then have no count either.
fn echo(calls: Weights, value: u64, common: u8) -> u64 {
    if calls.total() > 0 { heard(calls, mix_all([value, common.into()])) } else { common.into() }
}

impl Program for Echo {
    type Value = u64;
    type Outcome = u64;

    const READS_COMMON_NEIGHBOURS: bool = true;

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("echo", Meaning::Number, 8)];
        Schema { name: Self::NAME.into(), rounds: ROUNDS, columns, group_columns: Vec::new() }
    }

    fn start(&self, vertex: &impl Vertex) -> u64 {
        mix_all([vertex.id(), vertex.is_flagged().into(), vertex.is_cleared().into()])
    }

    fn step(&self, _round: usize, vertex: &impl VertexContext<u64>) -> u64 {
        // Not through `echo`, or a neighbour that should have gone would count for nothing here.
        let hear = |(calls, value, common): (_, _, u8)| heard(calls, mix_all([value, common.into()]));
        vertex.neighbours_with_common().map(hear).fold(vertex.value(), u64::wrapping_add)
    }

    fn finish(&self, vertex: &impl VertexContext<u64>) -> u64 {
        vertex.set_margin(1);
        self.step(ROUNDS, vertex)
    }

    /// A neighbour change that is lost, doubled or wrong shows in the result.
    fn update_outcome(&self, sum: &mut u64, margin: Margin, change: NeighbourChange<u64>) -> Margin {
        let [before, after] = change.map_with_common(echo);
        *sum = sum.wrapping_sub(before).wrapping_add(after);
        margin
    }

    fn row(&self, echo: u64, _summary: &Row) -> Row {
        row([echo])
    }
}
