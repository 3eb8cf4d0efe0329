//! The arcs of a level while they are collected. An arc is one end of an edge, kept by the home of that end.

use super::link::Node;
use crate::Slot;

/// Slots that follow each other are in different batches, so that neighbours seldom choose at once.
const INTERLEAVED_BATCHES: usize = 8;
/// So few arcs are not worth merging.
const UNMERGED_ARCS: usize = 64;

/// How many nodes take their turn together. A batch bounds the messages, and the work between two exchanges.
#[derive(Clone, Copy, Debug)]
pub enum Batching {
    /// Up to 65,536, so that a superstep never waits long for a plan that is made beside it.
    Small,
    /// Four times as many. An exchange among fifty workers takes as long as a small batch's work.
    Large,
}

impl Batching {
    /// [`INTERLEAVED_BATCHES`] share a stripe of two to this power of slots.
    #[inline]
    fn stripe_bits(self) -> u32 {
        match self {
            Self::Small => 19,
            Self::Large => 21,
        }
    }

    /// Batches that do not depend on each other share an exchange, up to about so many arcs.
    pub(super) fn arcs_at_once(self) -> usize {
        1 << self.stripe_bits()
    }

    /// The batches of a worker that has so many nodes.
    pub(super) fn count(self, nodes: usize) -> usize {
        nodes.div_ceil(1 << self.stripe_bits()) * INTERLEAVED_BATCHES
    }

    /// The slots of a batch, on a worker that has so many nodes.
    pub(super) fn slots(self, batch: usize, nodes: usize) -> impl Iterator<Item = usize> {
        let start = (batch / INTERLEAVED_BATCHES) << self.stripe_bits();
        (start + batch % INTERLEAVED_BATCHES..nodes.min(start + (1 << self.stripe_bits()))).step_by(INTERLEAVED_BATCHES)
    }
}

/// A node's position in its batch, the node at the other end, and a weight. A greater weight takes several arcs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Arc(u64);

impl Arc {
    pub(super) fn position(self) -> usize {
        (self.0 >> 40) as usize
    }

    pub(super) fn other(self) -> Node {
        (self.0 >> 8) as Node
    }

    pub(super) fn weight(self) -> u8 {
        self.0 as u8
    }

    fn ends(self) -> u64 {
        self.0 >> 8
    }
}

/// What the weights of arcs are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Weights {
    /// A bit for each direction, so that repeated calls count once.
    Directions,
    /// Numbers of edges.
    Counts,
}

/// Parallel arcs are merged whenever their number has doubled.
pub(super) struct Arcs {
    /// Each batch's arcs, and how many it may have before they are merged again.
    batches: Vec<(Vec<Arc>, usize)>,
    weights: Weights,
    batching: Batching,
    count: usize,
}

impl Arcs {
    pub(super) fn new(weights: Weights, batching: Batching) -> Self {
        Self { batches: Vec::new(), weights, batching, count: 0 }
    }

    pub(super) fn batching(&self) -> Batching {
        self.batching
    }

    pub(super) fn len(&self) -> usize {
        self.count
    }

    #[inline]
    pub(super) fn add(&mut self, slot: Slot, other: Node, weight: u8) {
        let stripe_bits = self.batching.stripe_bits();
        let (stripe, offset) = (slot as usize >> stripe_bits, slot as usize % (1 << stripe_bits));
        let batch = stripe * INTERLEAVED_BATCHES + offset % INTERLEAVED_BATCHES;
        while self.batches.len() <= batch {
            // Batches fill at one pace. With different limits they are not all merged at the same moment.
            let stagger = self.batches.len() % INTERLEAVED_BATCHES * UNMERGED_ARCS / INTERLEAVED_BATCHES;
            self.batches.push((Vec::new(), UNMERGED_ARCS + stagger));
        }
        let (arcs, limit) = &mut self.batches[batch];
        arcs.push(Arc(((offset / INTERLEAVED_BATCHES) as u64) << 40 | u64::from(other) << 8 | u64::from(weight)));
        self.count += 1;
        if arcs.len() >= *limit {
            self.merge(batch);
        }
    }

    fn merge(&mut self, batch: usize) {
        let (arcs, limit) = &mut self.batches[batch];
        self.count -= arcs.len();
        // This sort makes use of what is in order already.
        arcs.sort();
        arcs.dedup_by(|arc, kept| {
            if arc.ends() != kept.ends() {
                return false;
            }
            if self.weights == Weights::Directions {
                kept.0 |= arc.0;
                return true;
            }
            let moved = arc.weight().min(u8::MAX - kept.weight());
            kept.0 += u64::from(moved);
            arc.0 -= u64::from(moved);
            arc.weight() == 0
        });
        self.count += arcs.len();
        *limit = (2 * arcs.len()).max(*limit);
        arcs.reserve_exact(*limit - arcs.len());
    }

    /// One batch's arcs, merged and in the order of their nodes, with numbers of edges for weights.
    pub(super) fn take(&mut self, batch: usize) -> Vec<Arc> {
        if batch >= self.batches.len() {
            return Vec::new();
        }
        self.merge(batch);
        let mut arcs = std::mem::take(&mut self.batches[batch].0);
        self.count -= arcs.len();
        if self.weights == Weights::Directions {
            arcs.iter_mut().for_each(|arc| *arc = Arc(arc.ends() << 8 | u64::from(arc.weight().count_ones())));
        }
        arcs
    }
}
