//! Checksums by which a small part of a graph can be shown to be as it was written.
//!
//! The [counts](Counts) can say that only of a whole partition. So what they sum is also summed by *block*, which is a
//! run of slots. A change adds the difference that it was meant to make, so a block that has once been corrupt in memory
//! stays unlike its seal whatever is written to it later.

use std::ops::{Deref, Range};

use crate::column::Column;
use crate::{Counts, Graph, Slot};

/// A check of one vertex reads so many, and the seals take two bits for each slot.
const BLOCK_SLOTS: Slot = 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct Seals {
    sums: Column<u32>,
    block_count: usize,
    /// Set if they were taken from a graph that had changed already, in which case nobody knows where.
    is_broken: bool,
}

impl Seals {
    /// Those of a graph as it is now, and its counts. `expected` are those that it should have, if they are known.
    pub(crate) fn of(graph: &Graph, expected: Option<Counts>) -> (Self, Counts) {
        let mut seals = Self::default();
        let found = Counts::of_each(graph, |slot, before, after| seals.note(slot, before, after));
        seals.is_broken = expected.is_some_and(|expected| expected.seal() != found.seal());
        (seals, expected.unwrap_or(found))
    }

    /// Notes a change to one slot's edges or mark, given the counts' [sums](Counts::sum) before and after it.
    #[inline]
    pub(crate) fn note(&mut self, slot: Slot, before: u32, after: u32) {
        let block = (slot / BLOCK_SLOTS) as usize;
        if block >= self.block_count {
            self.block_count = block + 1;
            self.sums.grow(self.block_count);
        }
        let sum = &mut self.sums[block];
        *sum = sum.wrapping_add(after.wrapping_sub(before));
    }

    /// Prepares for [`Seals::note`].
    #[inline]
    pub(crate) fn prefetch(&self, slot: Slot) {
        let block = (slot / BLOCK_SLOTS) as usize;
        if block < self.block_count {
            self.sums.prefetch_for_change(block);
        }
    }

    /// The load of a block, unless it has changed in memory.
    fn check(&self, graph: &Graph, block: Slot) -> Option<u64> {
        let slots = (block * BLOCK_SLOTS..(block + 1) * BLOCK_SLOTS).filter(|&slot| graph.index().is_used(slot));
        let mut found = Counts::default();
        slots.for_each(|slot| found.count_contents(graph, slot));
        let sum = if (block as usize) < self.block_count { self.sums[block as usize] } else { 0 };
        (found.sum() == sum && !self.is_broken).then(|| found.load())
    }

    /// See [`Partition::scrub`](crate::Partition::scrub).
    pub(crate) fn scrub(&self, graph: &Graph, first: Slot, mut work: u64) -> Option<Slot> {
        for block in first / BLOCK_SLOTS..graph.index().slot_count().div_ceil(BLOCK_SLOTS) {
            if work == 0 {
                return Some(block * BLOCK_SLOTS);
            }
            work = work.saturating_sub(u64::from(BLOCK_SLOTS) + self.check(graph, block)?);
        }
        Some(0)
    }
}

/// A pinned view of a [partition](crate::Partition::sealed_view) that can tell whether what is read of it is sound.
///
/// A check comes after the reading, so that no change can fall between the two unseen.
#[derive(Clone, Debug)]
pub struct SealedGraph {
    graph: Graph,
    seals: Seals,
    counts: Counts,
}

impl Deref for SealedGraph {
    type Target = Graph;

    fn deref(&self) -> &Graph {
        &self.graph
    }
}

impl SealedGraph {
    pub(crate) fn new(graph: Graph, seals: Seals, counts: Counts) -> Self {
        Self { graph, seals, counts }
    }

    /// Whether these slots' edges and marks, and the ids at both ends, are as they were written.
    pub fn are_whole(&self, slots: impl Iterator<Item = Slot>) -> bool {
        let mut blocks = Vec::from_iter(slots.map(|slot| slot / BLOCK_SLOTS));
        blocks.sort_unstable();
        blocks.dedup();
        blocks.into_iter().all(|block| self.seals.check(&self.graph, block).is_some())
    }

    /// The same for one stretch of a scan. The last few slots may be left to the next, which must begin where this one
    /// ends, so that a long list is not checked again for each of its pages.
    pub fn is_stretch_whole(&self, slots: Range<Slot>) -> bool {
        let end = match self.index().slot_count() {
            count if slots.end >= count => count.div_ceil(BLOCK_SLOTS),
            _ => slots.end / BLOCK_SLOTS,
        };
        (slots.start / BLOCK_SLOTS..end).all(|block| self.seals.check(&self.graph, block).is_some())
    }

    /// The same for all the marks, without reading any edges.
    pub fn are_marks_whole(&self) -> bool {
        self.counts.has_marks_of(&self.graph)
    }
}
