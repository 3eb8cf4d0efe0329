//! Breadth-first search and shortest paths, as LDBC Graphalytics defines them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewater_model::VertexId;

use crate::Snapshot;

/// The distance of a vertex that no path leads to.
pub const UNREACHABLE: u64 = u64::MAX;

/// A search along the edges' directions.
#[derive(Clone, Copy, Debug)]
pub struct Search {
    /// Where the paths start.
    pub source: VertexId,
    /// Whether an edge's length is its weight, and not 1.
    pub is_weighted: bool,
    /// The most edges that a path may have.
    pub limit: u64,
}

impl Search {
    /// Each vertex's distance, and whether paths of fewer edges than the limit were enough to reach them all.
    pub fn run(self, graph: &Snapshot) -> (Vec<u64>, bool) {
        let mut distances = vec![UNREACHABLE; graph.vertices().len()];
        let Ok(source) = graph.vertices().binary_search(&self.source) else { return (distances, true) };
        // Dijkstra's algorithm. Of equally short paths it takes the one with fewest edges.
        let mut queue = BinaryHeap::from([Reverse((0, 0, source))]);
        while let Some(Reverse((distance, edges, v))) = queue.pop() {
            if distances[v] != UNREACHABLE {
                continue;
            }
            if edges >= self.limit {
                return (self.within_limit(graph, source), false);
            }
            distances[v] = distance;
            let onward =
                graph.contacts(v).iter().filter(|it| it.weight_out > 0 && distances[it.other()] == UNREACHABLE);
            queue.extend(onward.map(|it| Reverse((distance + self.length(it.weight_out), edges + 1, it.other()))));
        }
        (distances, true)
    }

    /// Bellman and Ford's algorithm, stopped at the limit.
    fn within_limit(self, graph: &Snapshot, source: usize) -> Vec<u64> {
        let start = graph.for_each_vertex(|v| if v == source { 0 } else { UNREACHABLE });
        (0..self.limit).fold(start, |before, _| {
            graph.for_each_vertex(|v| {
                let callers = graph.contacts(v).iter().filter(|it| it.weight_in > 0);
                callers.map(|it| before[it.other()].saturating_add(self.length(it.weight_in))).fold(before[v], u64::min)
            })
        })
    }

    fn length(self, weight: u32) -> u64 {
        if self.is_weighted { weight.into() } else { 1 }
    }
}
