//! The graph before a superstep's updates and after them, seen at once.

use std::ops::BitAnd;

use serde::{Deserialize, Serialize};
use tidewater_graph::{PREFETCH_BATCH, Partition, Slot};
use tidewater_model::Weights;
use tidewater_programs::TriangleLimit;

/// Whether something was there before this superstep, and whether it is now. Several things together are `a & b`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Presence {
    Never = 0b00,
    Gone = 0b01,
    New = 0b10,
    Kept = 0b11,
}

impl Presence {
    #[inline]
    pub(crate) fn of(before: bool, after: bool) -> Self {
        Self::from_bits(u8::from(before) | u8::from(after) << 1)
    }

    #[inline]
    pub(crate) fn from_bits(bits: u8) -> Self {
        [Self::Never, Self::Gone, Self::New, Self::Kept][usize::from(bits & 0b11)]
    }

    #[inline]
    pub(crate) fn has_changed(self) -> bool {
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
    /// The vertices that have none of those, and may have crossed the limit because other neighbours now call them.
    redirected: Vec<Slot>,
    is_full_run: bool,
}

/// An owned vertex, with those of its edge pairs that have changed.
pub(super) struct ChangedVertex<'a> {
    pub slot: Slot,
    pairs: &'a [(Slot, Slot, Presence)],
    is_full_run: bool,
}

impl ChangedPairs {
    pub(super) fn of(partition: &Partition, limit: TriangleLimit) -> Self {
        let (changes, exists) = (partition.changes(), |weights| weights != Weights::default());
        let events =
            changes.weights.iter().map(|it| (it.slot, it.other, Presence::of(exists(it.before), exists(it.after))));
        let mut events = Vec::from_iter(events.filter(|event| event.2.has_changed()));
        events.sort_unstable_by_key(|&(slot, other, _)| u64::from(slot) << 32 | u64::from(other));
        // An edge pair comes and goes by turns, so the events cancel but for one at most.
        let pairs =
            events.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).filter(|events| events.len() % 2 == 1).map(|events| {
                let made = events.iter().filter(|event| event.2 == Presence::New).count();
                (events[0].0, events[0].1, if 2 * made > events.len() { Presence::New } else { Presence::Gone })
            });
        let pairs = Vec::from_iter(pairs);
        let callees = changes.weights.iter().filter(|it| (it.before.received > 0) != (it.after.received > 0));
        let mut redirected =
            Vec::from_iter(callees.filter(|it| exists(it.before) && exists(it.after)).map(|it| it.slot));
        // An edge pair that went may have come back in the other direction.
        redirected.extend(events.windows(2).filter(|it| (it[0].0, it[0].1) == (it[1].0, it[1].1)).map(|it| it[0].0));
        redirected.retain(|&slot| {
            limit.admits_degree(partition.degree(slot)).is_none()
                && pairs.binary_search_by_key(&slot, |it| it.0).is_err()
        });
        redirected.sort_unstable();
        redirected.dedup();
        Self { pairs, redirected, is_full_run: changes.is_everything() }
    }

    /// Visits the vertices that have any, each with some pairs that lie ahead, to be prefetched, and then the redirected.
    pub(super) fn for_each_vertex(
        &self,
        partition: &Partition,
        mut visit: impl FnMut(ChangedVertex, &[(Slot, Slot, Presence)]),
    ) {
        if self.is_full_run {
            partition.owned().for_each(|slot| visit(self.at(slot), &[]));
        }
        let mut ahead = self.pairs.get(PREFETCH_BATCH / 2..).unwrap_or_default();
        for pairs in self.pairs.chunk_by(|a, b| a.0 == b.0) {
            let vertex = ChangedVertex { slot: pairs[0].0, pairs, is_full_run: false };
            visit(vertex, ahead.split_off(..pairs.len()).unwrap_or_default());
        }
        self.redirected.iter().for_each(|&slot| visit(self.at(slot), &[]));
    }

    /// Any owned vertex, whether or not it has any.
    pub(super) fn at(&self, slot: Slot) -> ChangedVertex<'_> {
        let rest = &self.pairs[self.pairs.partition_point(|pair| pair.0 < slot)..];
        let pairs = &rest[..rest.iter().take_while(|pair| pair.0 == slot).count()];
        ChangedVertex { slot, pairs, is_full_run: self.is_full_run }
    }
}

impl ChangedVertex<'_> {
    /// When it may be in triangles. What was `noted` for its slot counts only if it had many neighbours, since a new
    /// vertex's slot may have been another's.
    pub(super) fn eligibility(&self, partition: &Partition, limit: TriangleLimit, noted: Presence) -> Presence {
        let (after, made) = (partition.degree(self.slot), self.new_neighbours().count());
        let before = if self.is_full_run { 0 } else { after + self.pairs.len() - 2 * made };
        let was_eligible = limit.admits_degree(before).unwrap_or(noted == Presence::Kept);
        Presence::of(was_eligible, limit.admits(after, partition.in_degree(self.slot)))
    }

    /// The other ends of the edge pairs that have changed. A full run lists none.
    pub(super) fn changed_neighbours(&self) -> impl Iterator<Item = Slot> {
        self.pairs.iter().map(|pair| pair.1)
    }

    /// Those of them that are there now.
    pub(super) fn new_neighbours(&self) -> impl Iterator<Item = Slot> {
        self.pairs.iter().filter(|pair| pair.2 == Presence::New).map(|pair| pair.1)
    }

    /// When its edge pair with a present or former neighbour was there.
    #[inline]
    pub(super) fn pair_with(&self, other: Slot) -> Presence {
        match self.pairs.binary_search_by_key(&other, |pair| pair.1) {
            Ok(found) => self.pairs[found].2,
            Err(_) if self.is_full_run => Presence::New,
            Err(_) => Presence::Kept,
        }
    }

    /// Visits every vertex that was or is its neighbour.
    #[inline]
    pub(super) fn for_each_neighbour(&self, partition: &Partition, mut visit: impl FnMut(Slot)) {
        partition.neighbour_slice(self.slot).slots().for_each(&mut visit);
        self.pairs.iter().filter(|pair| pair.2 == Presence::Gone).for_each(|pair| visit(pair.1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rounds::fixture::Fixture;

    #[test]
    fn only_the_first_and_the_last_state_of_an_edge_pair_matter() {
        let mut graph = Fixture::settled([(1, 2), (1, 3), (1, 4)]);
        [5, 6].into_iter().for_each(|other| graph.add(1, other));
        [2, 3, 5].into_iter().for_each(|other| graph.remove(1, other));
        graph.add(2, 1);
        let (pairs, mut seen) = (ChangedPairs::of(&graph, TriangleLimit::Neighbours), Vec::new());
        let vertex = pairs.at(graph.slot(1));
        vertex.for_each_neighbour(&graph, |other| seen.push((graph.id(other), vertex.pair_with(other))));
        seen.sort_by_key(|&(id, _)| id);
        assert_eq!(seen, [(2, Presence::Kept), (3, Presence::Gone), (4, Presence::Kept), (6, Presence::New)]);
    }
}
