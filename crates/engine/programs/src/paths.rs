//! Breadth-first search and shortest paths, as LDBC Graphalytics defines them. Both follow edges in their direction.

use std::hash::{Hash, Hasher};

use tidewater_model::{VertexId, Weights};

use crate::{ABSENT, Column, ConvergingContext, ConvergingProgram, Meaning, NeighbourChange, Row, Schema, Vertex, row};

/// The length of the shortest path from one vertex to every other.
#[derive(Clone, Copy, Debug)]
pub struct ShortestPaths {
    /// Where the paths start. While it is not in the graph, nothing is reachable.
    pub source: VertexId,
    /// Whether an edge's length is its weight, as in `sssp`, or 1, as in `bfs`.
    pub is_weighted: bool,
    /// The limit on rounds. Paths of more edges than this are not found.
    pub limit: usize,
}

/// A value is one more than a distance, so that [`ABSENT`] is kept as zero, which takes no room.
#[inline]
fn distance(value: u64) -> u64 {
    value.wrapping_sub(1)
}

impl ShortestPaths {
    /// The length of the edge from a neighbour, or 0 if there is none.
    #[inline]
    fn length(&self, weights: Weights) -> u64 {
        if self.is_weighted { weights.received.into() } else { weights.received.min(1).into() }
    }

    /// The distance by way of a neighbour.
    #[inline]
    fn by_way_of(&self, weights: Weights, neighbour: u64) -> u64 {
        if weights.received == 0 { ABSENT } else { distance(neighbour).saturating_add(self.length(weights)) }
    }
}

impl ConvergingProgram for ShortestPaths {
    type Value = u64;

    fn hash_settings(&self, state: &mut impl Hasher) {
        (self.source, self.is_weighted, self.limit).hash(state);
    }

    fn schema(&self) -> Schema {
        let (name, column) = if self.is_weighted { ("sssp", "distance") } else { ("bfs", "depth") };
        let columns = vec![Column::new(column, Meaning::Optional, 8)];
        Schema { name: name.into(), rounds: self.limit, columns, group_columns: Vec::new() }
    }

    fn start(&self, vertex: &impl Vertex) -> u64 {
        (vertex.id() == self.source).into()
    }

    #[inline]
    fn step(&self, vertex: &impl ConvergingContext<u64>) -> u64 {
        // The first path that a search finds is as short as any.
        if !self.is_weighted && vertex.value() != 0 {
            return vertex.value();
        }
        let offers = vertex.neighbours().map(|(weights, neighbour)| self.by_way_of(weights, neighbour));
        offers.fold(distance(vertex.value()), u64::min).wrapping_add(1)
    }

    fn row(&self, value: u64) -> Row {
        row([distance(value)])
    }

    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        self.length(before) != self.length(after)
    }

    #[inline]
    fn stands(&self, previous: u64, value: u64, change: NeighbourChange<u64>) -> bool {
        let [before, after] = change.map(|weights, neighbour| self.by_way_of(weights, neighbour));
        let best = distance(value);
        after == best || after > best && (before > best || previous == value)
    }
}
