//! A worker's private, compact picture of its partition, which stays put while the real one changes.
//!
//! Its *pieces* are owned vertices or, once the sketch has been contracted, groups of them. A piece has *inner* links
//! to other pieces, by which it is grouped, and *outer* links to workers, by which it is appraised. An outer link to
//! this worker itself stands for what cannot move with the piece, such as a hub.

use tidewater_model::Rank;

use super::resumable::Meter;
use crate::{LocalGraph, Slot};

/// A piece's number.
pub(super) type Piece = u32;

/// A link is one word: where it leads, and under that its edges. More edges take several links.
const EDGE_BITS: u32 = 8;
const LINK_EDGES_MAX: u32 = (1 << EDGE_BITS) - 1;
/// Vertices beyond this many are left where they are.
const PIECES_MAX: usize = 1 << (Piece::BITS - EDGE_BITS);

#[derive(Debug, Default)]
pub(super) struct Sketch {
    pub(super) loads: Vec<u32>,
    pub(super) inner: Links,
    pub(super) outer: Links,
}

impl Sketch {
    pub(super) fn len(&self) -> usize {
        self.loads.len()
    }

    /// Adds a piece, which gets the links that have been added since the last.
    pub(super) fn end_piece(&mut self, load: u32) {
        self.loads.push(load);
        for links in [&mut self.inner, &mut self.outer] {
            links.starts.push(links.words.len() as u32);
        }
    }
}

/// Every piece's links of one kind.
#[derive(Debug)]
pub(super) struct Links {
    /// Piece `n` has the words from `starts[n]` to `starts[n + 1]`.
    starts: Vec<u32>,
    words: Vec<u32>,
}

impl Default for Links {
    fn default() -> Self {
        Self { starts: vec![0], words: Vec::new() }
    }
}

impl Links {
    /// Where each of a piece's links leads, and its edges.
    #[inline]
    pub(super) fn of(&self, piece: usize) -> impl ExactSizeIterator<Item = (usize, u32)> {
        let words = &self.words[self.starts[piece] as usize..self.starts[piece + 1] as usize];
        words.iter().map(|word| ((word >> EDGE_BITS) as usize, word & LINK_EDGES_MAX))
    }

    #[inline]
    pub(super) fn add(&mut self, to: usize, mut edges: u32) {
        while edges > LINK_EDGES_MAX {
            self.words.push((to as u32) << EDGE_BITS | LINK_EDGES_MAX);
            edges -= LINK_EDGES_MAX;
        }
        self.words.push((to as u32) << EDGE_BITS | edges);
    }
}

/// Draws a sketch, a little in each round. The graph changes meanwhile, so the sketch may be wrong in places: a link
/// that only one end has, or a slot that has gone to a stranger. That is harmless, as it only ever suggests.
#[derive(Debug)]
pub(super) struct Drawing {
    rank: Rank,
    workers: usize,
    /// By slot: the number of workers plus the vertex's piece or, if it is no piece, its worker's rank.
    targets: Vec<u32>,
    is_numbered: bool,
    /// The slots of the pieces, in rising order.
    pub(super) vertices: Vec<Slot>,
    /// The owned hubs, which the sketch counts as part of their worker.
    pub(super) hubs: Vec<Slot>,
    pub(super) hub_load: u64,
    pub(super) sketch: Sketch,
}

impl Drawing {
    pub(super) fn new(rank: Rank, workers: usize) -> Self {
        Self {
            rank,
            workers,
            targets: Vec::new(),
            is_numbered: false,
            vertices: Vec::new(),
            hubs: Vec::new(),
            hub_load: 0,
            sketch: Sketch::default(),
        }
    }

    /// Draws until the meter is spent. Returns whether the sketch is complete.
    pub(super) fn resume(&mut self, graph: &impl LocalGraph, meter: &Meter) -> bool {
        while !self.is_numbered && !meter.is_spent() {
            self.number_next(graph);
            meter.charge(1);
        }
        while self.is_numbered && !meter.is_spent() {
            let Some(&slot) = self.vertices.get(self.sketch.len()) else { return true };
            let mut load = 0;
            if graph.is_movable(slot, self.rank) {
                load = 1;
                graph.for_each_neighbour(slot, |neighbour, edges| {
                    load += edges;
                    match self.targets.get(neighbour as usize).map(|&target| target as usize) {
                        Some(rank) if rank < self.workers => self.sketch.outer.add(rank, edges),
                        Some(target) => self.sketch.inner.add(target - self.workers, edges),
                        None => {}
                    }
                });
            }
            self.sketch.end_piece(load);
            meter.charge(load as usize + 1);
        }
        false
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
            if graph.is_hub(slot) {
                self.hubs.push(slot);
                self.hub_load += graph.load(slot);
            } else if self.vertices.len() < PIECES_MAX {
                target = self.workers + self.vertices.len();
                self.vertices.push(slot);
            }
        }
        self.targets.push(target as u32);
    }
}
