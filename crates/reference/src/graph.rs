//! The graph as of a cutoff: the log's records, applied one update at a time.

use std::collections::BTreeSet;

use tidewater_model::hash::Map;
use tidewater_model::{Change, Edge, Position, Record, Time, VertexId};

use crate::Snapshot;
use crate::ids::Ids;

/// A whole graph in one machine's memory.
#[derive(Clone, Debug)]
pub struct Graph {
    window: Window,
    /// Weight and time by ends. Edges that have left the window linger until a sweep, and count as absent.
    edges: Map<(VertexId, VertexId), (u32, Time)>,
    edges_after_sweep: usize,
    flagged: BTreeSet<VertexId>,
    ids: Ids,
    /// Of the last record applied.
    position: Position,
}

#[derive(Clone, Copy, Debug)]
struct Window {
    seconds: Option<u32>,
    stream_time: Time,
}

impl Window {
    fn holds(self, time: Time) -> bool {
        self.seconds.is_none_or(|seconds| i64::from(time) > i64::from(self.stream_time) - i64::from(seconds))
    }
}

impl Graph {
    /// An empty graph. Without a window, only an expiry removes an edge.
    pub fn new(window_seconds: Option<u32>) -> Self {
        Self {
            window: Window { seconds: window_seconds, stream_time: 0 },
            edges: Map::default(),
            edges_after_sweep: 0,
            flagged: BTreeSet::new(),
            ids: Ids::default(),
            position: 0,
        }
    }

    /// Applies the log's next record. `chunk_edges` is what a [`Record::Bulk`] names, and empty for other records.
    pub fn apply(&mut self, record: &Record, chunk_edges: &[Edge]) {
        self.position += 1;
        match record {
            Record::Batch(batch) => {
                for update in &batch.updates {
                    if self.ids.is_new(&batch.sources[usize::from(update.source)], update.seq) {
                        self.change(update.change);
                    }
                }
            }
            Record::Bulk(chunk) => {
                assert_eq!(chunk.rows, chunk_edges.len() as u64, "a chunk must be given its edges");
                let mut has_new_rows = false;
                for (&edge, seq) in chunk_edges.iter().zip(chunk.seq..=u64::MAX) {
                    if self.ids.is_new(&chunk.source, seq) {
                        self.insert(edge);
                        has_new_rows = true;
                    }
                }
                if has_new_rows {
                    self.advance(chunk.latest.unwrap_or(0));
                }
            }
            Record::Advance(time) => self.advance(*time),
            Record::Source(change) => self.ids.apply(self.position, change),
        }
    }

    /// Applies a change that has no id.
    pub fn change(&mut self, change: Change) {
        match change {
            Change::Insert(edge) => self.insert(edge),
            Change::Expire { src, dst } => _ = self.edges.remove(&(src, dst)),
            Change::Flag(id) => _ = self.flagged.insert(id),
            Change::Unflag(id) => _ = self.flagged.remove(&id),
        }
    }

    /// The greatest time of any insert or advance applied, or 0.
    pub fn stream_time(&self) -> Time {
        self.window.stream_time
    }

    /// How many updates have been skipped, because their ids were seen before.
    pub fn repeats(&self) -> u64 {
        self.ids.repeats
    }

    /// The graph as it is now, laid out for programs to run on.
    pub fn snapshot(&self) -> Snapshot {
        let edges = self.edges.iter().map(|(&(src, dst), &(weight, time))| Edge { src, dst, weight, time });
        Snapshot::new(edges.filter(|edge| self.window.holds(edge.time)).collect(), &self.flagged)
    }

    fn insert(&mut self, Edge { src, dst, weight, time }: Edge) {
        if src == dst {
            return;
        }
        let edge = self.edges.entry((src, dst)).or_insert((0, time));
        *edge =
            if self.window.holds(edge.1) { (edge.0.saturating_add(weight), edge.1.max(time)) } else { (weight, time) };
        self.advance(time);
    }

    fn advance(&mut self, time: Time) {
        self.window.stream_time = self.window.stream_time.max(time);
        if self.window.seconds.is_some() && self.edges.len() > 2 * self.edges_after_sweep {
            self.edges.retain(|_, &mut (_, time)| self.window.holds(time));
            self.edges_after_sweep = self.edges.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::{Batch, BulkChunk, Source};

    use super::*;

    fn edge(src: VertexId, dst: VertexId, weight: u32, time: Time) -> Edge {
        Edge { src, dst, weight, time }
    }

    fn source() -> Source {
        Source::new("switch").unwrap()
    }

    fn send(graph: &mut Graph, seq: u64, change: Change) {
        graph.apply(&Record::Batch(Batch::numbered(source(), seq, [change])), &[]);
    }

    #[test]
    fn a_retried_insert_does_not_revive_an_expired_edge() {
        let mut graph = Graph::new(None);
        send(&mut graph, 7, Change::Insert(edge(5, 6, 1, 0)));
        send(&mut graph, 8, Change::Expire { src: 5, dst: 6 });
        send(&mut graph, 7, Change::Insert(edge(5, 6, 1, 0)));
        assert!(graph.snapshot().vertices().is_empty());
    }

    #[test]
    fn weights_saturate_and_times_only_rise() {
        let mut graph = Graph::new(None);
        graph.change(Change::Insert(edge(0, u64::MAX, u32::MAX, 9)));
        graph.change(Change::Insert(edge(0, u64::MAX, 7, 3)));
        assert_eq!(graph.snapshot().edges(), [edge(0, u64::MAX, u32::MAX, 9)]);
    }

    #[test]
    fn the_window_applies_after_each_update() {
        let mut graph = Graph::new(Some(10));
        for insert in [edge(1, 2, 1, 0), edge(3, 4, 1, 0), edge(9, 9, 1, 500), edge(1, 2, 1, 10), edge(3, 4, 5, 1)] {
            graph.change(Change::Insert(insert));
        }
        // 1 -> 2 was renewed by the very update that would have ended it; 3 -> 4 was gone, and started afresh.
        assert_eq!(graph.snapshot().edges(), [edge(1, 2, 2, 10), edge(3, 4, 5, 1)]);
        graph.apply(&Record::Advance(11), &[]);
        assert_eq!(graph.snapshot().edges(), [edge(1, 2, 2, 10)]);
    }

    #[test]
    fn the_rows_of_a_chunk_have_the_ids_of_updates() {
        let mut graph = Graph::new(None);
        let edges = [edge(1, 2, 1, 0), edge(1, 2, 2, 0), edge(1, 2, 4, 0)];
        send(&mut graph, 4, Change::Insert(edges[1]));
        let chunk = Record::Bulk(BulkChunk::pack(source(), 3, &edges).0);
        graph.apply(&chunk, &edges);
        graph.apply(&chunk, &edges);
        send(&mut graph, 5, Change::Flag(8));
        send(&mut graph, 6, Change::Flag(9));
        assert_eq!(graph.snapshot().edges(), [edge(1, 2, 7, 0)]);
        assert_eq!(graph.snapshot().vertices(), [1, 2, 9]);
    }
}
