//! A worker's private, compact copy of its partition, which stays as it is while the real one changes.
//!
//! Its *nodes* are owned vertices or, once it has been contracted, clusters of them. A node has *inner* edges to other
//! nodes, by which it is clustered, and *outer* edges to workers, by which its moves are evaluated. An outer edge to
//! this worker itself stands for what cannot move with the node, such as a hub.

use tidewater_model::Rank;

use super::resumable::Budget;
use crate::{LocalGraph, Slot};

/// A node's number.
pub(super) type Node = u32;

/// An entry is one word: where it leads, and under that its number of edges. More edges take several entries.
const EDGE_BITS: u32 = 8;
const ENTRY_EDGES_MAX: u32 = (1 << EDGE_BITS) - 1;
/// Vertices beyond this many are left where they are.
const NODES_MAX: usize = 1 << (Node::BITS - EDGE_BITS);
/// A sample is made of runs of this many vertices. Neighbours have near slots, so a run holds whole households.
const SAMPLE_RUN_VERTICES: u64 = 8_192;

#[derive(Debug, Default)]
pub(super) struct CoarseGraph {
    loads: Vec<u32>,
    inner: EdgeLists,
    outer: EdgeLists,
}

impl CoarseGraph {
    pub(super) fn len(&self) -> usize {
        self.loads.len()
    }

    #[inline]
    pub(super) fn loads(&self) -> &[u32] {
        &self.loads
    }

    /// The nodes that a node has edges to, and how many. One may come several times.
    #[inline]
    pub(super) fn inner(&self, node: usize) -> impl ExactSizeIterator<Item = (usize, u32)> {
        self.inner.of(node)
    }

    /// The same for the workers that it has edges to.
    #[inline]
    pub(super) fn outer(&self, node: usize) -> impl ExactSizeIterator<Item = (Rank, u32)> {
        self.outer.of(node)
    }

    #[inline]
    pub(super) fn add_inner(&mut self, to: usize, edges: u32) {
        self.inner.add(to, edges);
    }

    #[inline]
    pub(super) fn add_outer(&mut self, to: Rank, edges: u32) {
        self.outer.add(to, edges);
    }

    /// Adds a node, which gets the edges that have been added since the last.
    pub(super) fn end_node(&mut self, load: u32) {
        self.loads.push(load);
        for lists in [&mut self.inner, &mut self.outer] {
            lists.starts.push(lists.words.len() as u32);
        }
    }
}

/// Every node's edges of one kind, in compressed sparse rows.
#[derive(Debug)]
struct EdgeLists {
    /// Node `n` has the words from `starts[n]` to `starts[n + 1]`.
    starts: Vec<u32>,
    words: Vec<u32>,
}

impl Default for EdgeLists {
    fn default() -> Self {
        Self { starts: vec![0], words: Vec::new() }
    }
}

impl EdgeLists {
    /// Where each of a node's entries leads, and its number of edges.
    #[inline]
    fn of(&self, node: usize) -> impl ExactSizeIterator<Item = (usize, u32)> {
        let words = &self.words[self.starts[node] as usize..self.starts[node + 1] as usize];
        words.iter().map(|word| ((word >> EDGE_BITS) as usize, word & ENTRY_EDGES_MAX))
    }

    #[inline]
    fn add(&mut self, to: usize, mut edges: u32) {
        while edges > ENTRY_EDGES_MAX {
            self.words.push((to as u32) << EDGE_BITS | ENTRY_EDGES_MAX);
            edges -= ENTRY_EDGES_MAX;
        }
        self.words.push((to as u32) << EDGE_BITS | edges);
    }
}

/// A partition with one node for each vertex that may move.
#[derive(Debug, Default)]
pub(super) struct FinestLevel {
    /// The slots of the nodes, in rising order.
    pub(super) vertices: Vec<Slot>,
    /// The owned hubs, which the coarse graph counts as part of their worker.
    pub(super) hubs: Vec<Slot>,
    pub(super) hub_load: u64,
    pub(super) coarse: CoarseGraph,
}

/// Builds the finest level, a little in each step. The graph changes meanwhile, so the coarse graph may be wrong in
/// places: an edge that only one end has, or a slot that has been reused. That is harmless, as it only ever suggests.
#[derive(Debug)]
pub(super) struct CoarseGraphBuilder {
    rank: Rank,
    workers: usize,
    /// One run of vertices in this many is copied. The others count as part of their worker.
    sample_rarity: u64,
    vertices_seen: u64,
    /// By slot: the number of workers plus the vertex's node or, if it is no node, its worker's rank.
    targets: Vec<u32>,
    is_numbered: bool,
    level: FinestLevel,
}

impl CoarseGraphBuilder {
    pub(super) fn new(rank: Rank, workers: usize, sample_rarity: u64) -> Self {
        let level = FinestLevel::default();
        Self { rank, workers, sample_rarity, vertices_seen: 0, targets: Vec::new(), is_numbered: false, level }
    }

    /// Builds until the budget is spent. Returns whether the coarse graph is complete.
    pub(super) fn resume(&mut self, graph: &impl LocalGraph, budget: &Budget) -> bool {
        while !self.is_numbered && !budget.is_spent() {
            self.number_next(graph);
            budget.charge(1);
        }
        while self.is_numbered && !budget.is_spent() {
            let Some(&slot) = self.level.vertices.get(self.level.coarse.len()) else { return true };
            let mut load = 0;
            if graph.is_movable(slot, self.rank) {
                load = 1;
                graph.for_each_neighbour(slot, |neighbour, edges| {
                    load += edges;
                    match self.targets.get(neighbour as usize).map(|&target| target as usize) {
                        Some(rank) if rank < self.workers => self.level.coarse.add_outer(rank, edges),
                        Some(target) => self.level.coarse.add_inner(target - self.workers, edges),
                        None => {}
                    }
                });
            }
            self.level.coarse.end_node(load);
            budget.charge(load as usize + 1);
        }
        false
    }

    pub(super) fn finish(self) -> FinestLevel {
        self.level
    }

    fn number_next(&mut self, graph: &impl LocalGraph) {
        let slot = self.targets.len() as Slot;
        if slot >= graph.slot_count() {
            self.is_numbered = true;
            return;
        }
        let owner = graph.owner(slot);
        let mut target = owner.unwrap_or(self.rank);
        if owner == Some(self.rank) {
            let is_sampled = (self.vertices_seen / SAMPLE_RUN_VERTICES).is_multiple_of(self.sample_rarity);
            self.vertices_seen += 1;
            if graph.is_hub(slot) {
                self.level.hubs.push(slot);
                self.level.hub_load += graph.load(slot);
            } else if is_sampled && self.level.vertices.len() < NODES_MAX {
                target = self.workers + self.level.vertices.len();
                self.level.vertices.push(slot);
            }
        }
        self.targets.push(target as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn edges_too_many_for_one_entry_take_several() {
        let mut coarse = CoarseGraph::default();
        coarse.add_inner(1, 600);
        coarse.end_node(7);
        coarse.add_outer(3, 255);
        coarse.end_node(9);
        assert_eq!(Vec::from_iter(coarse.inner(0)), [(1, 255), (1, 255), (1, 90)]);
        assert_eq!(Vec::from_iter(coarse.outer(1)), [(3, 255)]);
        assert_eq!((coarse.outer(0).len(), coarse.inner(1).len(), coarse.loads()), (0, 0, &[7, 9][..]));
    }
}
