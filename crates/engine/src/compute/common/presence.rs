//! The graph before a superstep's updates and after them, seen at once.

use std::ops::BitAnd;

use serde::{Deserialize, Serialize};
use tidewater_graph::{Partition, Slot};
use tidewater_model::Weights;
use tidewater_programs::TRIANGLE_DEGREE_MAX;

/// Whether something was there before this superstep, and whether it is now. Several things together are `a & b`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Presence {
    Never = 0b00,
    Gone = 0b01,
    New = 0b10,
    Kept = 0b11,
}

impl Presence {
    #[inline]
    fn of(before: bool, after: bool) -> Self {
        Self::from_bits(u8::from(before) | u8::from(after) << 1)
    }

    #[inline]
    fn from_bits(bits: u8) -> Self {
        [Self::Never, Self::Gone, Self::New, Self::Kept][usize::from(bits & 0b11)]
    }

    #[inline]
    pub(super) fn has_changed(self) -> bool {
        matches!(self, Self::Gone | Self::New)
    }
}

impl BitAnd for Presence {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self::from_bits(self as u8 & other as u8)
    }
}

/// The edge pairs of owned vertices that a superstep has made or removed. One that went and came back is neither.
pub(super) struct ChangedPairs {
    /// In order. Empty in a full run, where every edge pair is new.
    pairs: Vec<(Slot, Slot, Presence)>,
    is_full_run: bool,
}

impl ChangedPairs {
    pub(super) fn of(partition: &Partition) -> Self {
        let (changes, exists) = (partition.changes(), |weights| weights != Weights::default());
        let mut events = Vec::from_iter(changes.weights.iter().filter(|it| exists(it.before) != exists(it.after)));
        events.sort_by_key(|event| (event.slot, event.other));
        let pairs = events.chunk_by(|a, b| (a.slot, a.other) == (b.slot, b.other)).map(|events| {
            let (first, last) = (events[0], events[events.len() - 1]);
            (first.slot, first.other, Presence::of(exists(first.before), exists(last.after)))
        });
        Self { pairs: pairs.filter(|pair| pair.2.has_changed()).collect(), is_full_run: changes.is_everything() }
    }

    /// The vertices that have any, in order.
    pub(super) fn vertices(&self, partition: &Partition) -> Vec<Slot> {
        if self.is_full_run {
            return partition.owned().collect();
        }
        self.pairs.chunk_by(|a, b| a.0 == b.0).map(|pairs| pairs[0].0).collect()
    }

    /// When an owned vertex has few enough neighbours to be in triangles.
    pub(super) fn eligibility(&self, slot: Slot, partition: &Partition) -> Presence {
        let count = |presence| self.at(slot).iter().filter(|pair| pair.2 == presence).count();
        let after = partition.degree(slot);
        let before = if self.is_full_run { 0 } else { after + count(Presence::Gone) - count(Presence::New) };
        Presence::of(before <= TRIANGLE_DEGREE_MAX, after <= TRIANGLE_DEGREE_MAX)
    }

    /// Visits every vertex that was or is a neighbour of an owned one.
    #[inline]
    pub(super) fn for_each_neighbour(&self, slot: Slot, partition: &Partition, mut visit: impl FnMut(Slot, Presence)) {
        let changed = self.at(slot);
        for (other, _) in partition.neighbour_slice(slot).iter() {
            let is_new = self.is_full_run || changed.binary_search_by_key(&other, |pair| pair.1).is_ok();
            visit(other, if is_new { Presence::New } else { Presence::Kept });
        }
        changed.iter().filter(|pair| pair.2 == Presence::Gone).for_each(|pair| visit(pair.1, Presence::Gone));
    }

    fn at(&self, slot: Slot) -> &[(Slot, Slot, Presence)] {
        let rest = &self.pairs[self.pairs.partition_point(|pair| pair.0 < slot)..];
        &rest[..rest.iter().take_while(|pair| pair.0 == slot).count()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compute::fixture::Fixture;

    #[test]
    fn only_the_first_and_the_last_state_of_an_edge_pair_matter() {
        let mut graph = Fixture::settled([(1, 2), (1, 3), (1, 4)]);
        [5, 6].into_iter().for_each(|other| graph.add(1, other));
        [2, 3, 5].into_iter().for_each(|other| graph.remove(1, other));
        graph.add(2, 1);
        let mut seen = Vec::new();
        ChangedPairs::of(&graph)
            .for_each_neighbour(graph.slot(1), &graph, |other, it| seen.push((graph.id(other), it)));
        seen.sort_by_key(|&(id, _)| id);
        assert_eq!(seen, [(2, Presence::Kept), (3, Presence::Gone), (4, Presence::Kept), (6, Presence::New)]);
    }
}
