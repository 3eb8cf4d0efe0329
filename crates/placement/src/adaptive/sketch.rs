//! A worker's private, compact picture of its partition, which stays put while the real one changes.
//!
//! Its first nodes are the *workers*: each stands for all that worker's vertices that cannot be moved from here. The
//! other nodes are owned vertices or, once the sketch has been contracted, groups of them.

use tidewater_model::Rank;

use super::resumable::Meter;
use crate::{LocalGraph, Slot};

/// A node's number.
pub(super) type Node = u32;

/// A link is one word: the node that it leads to, and under that its edges. More edges take several links.
const EDGE_BITS: u32 = 8;
const LINK_EDGES_MAX: u32 = (1 << EDGE_BITS) - 1;
/// Vertices beyond this many are left where they are.
const NODES_MAX: usize = 1 << (Node::BITS - EDGE_BITS);

#[derive(Debug)]
pub(super) struct Sketch {
    pub(super) workers: usize,
    pub(super) loads: Vec<u32>,
    /// Node `n` has the links from `starts[n]` to `starts[n + 1]`.
    starts: Vec<u32>,
    links: Vec<u32>,
}

impl Sketch {
    pub(super) fn new(workers: usize) -> Self {
        Self { workers, loads: vec![0; workers], starts: vec![0; workers + 1], links: Vec::new() }
    }

    pub(super) fn len(&self) -> usize {
        self.loads.len()
    }

    #[inline]
    pub(super) fn links(&self, node: usize) -> impl ExactSizeIterator<Item = (usize, u32)> {
        let links = &self.links[self.starts[node] as usize..self.starts[node + 1] as usize];
        links.iter().map(|link| ((link >> EDGE_BITS) as usize, link & LINK_EDGES_MAX))
    }

    /// Adds a link of the node that [`Self::end_node`] will add.
    #[inline]
    pub(super) fn link(&mut self, to: usize, mut edges: u32) {
        while edges > 0 {
            let part = edges.min(LINK_EDGES_MAX);
            self.links.push((to as u32) << EDGE_BITS | part);
            edges -= part;
        }
    }

    pub(super) fn end_node(&mut self, load: u32) {
        self.loads.push(load);
        self.starts.push(self.links.len() as u32);
    }
}

/// Draws a sketch, a little in each round. The graph changes meanwhile, so the sketch may be wrong in places: a link
/// that only one end has, or a slot that has gone to a stranger. That is harmless, as it only ever suggests.
#[derive(Debug)]
pub(super) struct Drawing {
    rank: Rank,
    /// By slot: the vertex's own node, or its worker's.
    nodes: Vec<Node>,
    is_numbered: bool,
    /// The slots of the nodes after the workers', in rising order.
    pub(super) vertices: Vec<Slot>,
    /// The owned hubs, which the sketch counts as part of their worker's node.
    pub(super) hubs: Vec<Slot>,
    pub(super) hub_load: u64,
    pub(super) sketch: Sketch,
}

impl Drawing {
    pub(super) fn new(rank: Rank, workers: usize) -> Self {
        Self {
            rank,
            nodes: Vec::new(),
            is_numbered: false,
            vertices: Vec::new(),
            hubs: Vec::new(),
            hub_load: 0,
            sketch: Sketch::new(workers),
        }
    }

    /// Draws until the meter is spent. Returns whether the sketch is complete.
    pub(super) fn resume(&mut self, graph: &impl LocalGraph, meter: &Meter) -> bool {
        while !self.is_numbered && !meter.is_spent() {
            self.number_next(graph);
            meter.charge(1);
        }
        while self.is_numbered && !meter.is_spent() {
            let Some(&slot) = self.vertices.get(self.sketch.len() - self.sketch.workers) else { return true };
            let mut load = 0;
            if graph.owner(slot) == Some(self.rank) && !graph.is_hub(slot) {
                load = graph.load(slot) as u32;
                graph.for_each_tie(slot, |neighbour, edges| {
                    if let Some(&node) = self.nodes.get(neighbour as usize) {
                        self.sketch.link(node as usize, edges);
                    }
                });
            }
            self.sketch.end_node(load);
            meter.charge(load as usize + 1);
        }
        false
    }

    fn number_next(&mut self, graph: &impl LocalGraph) {
        let slot = self.nodes.len() as Slot;
        if slot >= graph.slot_count() {
            self.is_numbered = true;
            return;
        }
        let owner = graph.owner(slot);
        let mut node = owner.unwrap_or(self.rank);
        if owner == Some(self.rank) {
            let next_node = self.sketch.workers + self.vertices.len();
            if graph.is_hub(slot) {
                self.hubs.push(slot);
                self.hub_load += graph.load(slot);
            } else if next_node < NODES_MAX {
                node = next_node;
                self.vertices.push(slot);
            }
        }
        self.nodes.push(node as Node);
    }
}
