//! Giving every slot a new number, densely and with neighbours close together, while the partition goes on changing.
//!
//! That takes a second or more for each million vertices, so it can be done to a pinned view, on another thread. The
//! partition meanwhile keeps a list of what its copy has missed.
//! The copy goes through that list, and then takes its place.

use std::collections::VecDeque;

use super::{Partition, VertexRef};

use crate::{EdgePair, Graph, PREFETCH_BATCH, Slot};

/// A vertex with its slot in the original.
type Known = (VertexRef, Slot);

/// One change to the original.
#[derive(Debug)]
pub(super) enum MissedChange {
    EdgePair(Known, Known, EdgePair),
    Flag(Known, bool),
    Place(VertexRef),
    Commit,
}

/// What the copy has yet to go through.
#[derive(Debug, Default)]
pub(super) struct PendingChanges {
    missed: VecDeque<MissedChange>,
    /// How many of them were there at the last call.
    seen: Option<usize>,
}

/// A compacted copy of a partition, which may be behind.
#[derive(Debug)]
pub struct Compacted {
    copy: Partition,
    /// For each of the copy's slots, the original's.
    old_slots: Vec<Slot>,
}

impl Partition {
    /// Compacts a committed partition on the spot, which takes less memory. Returns, for each new slot, the old one.
    pub fn compact(&mut self) -> Vec<Slot> {
        (self.mirrors, self.schedule) = Default::default();
        let (graph, old_slots) = std::mem::take(&mut self.graph).compacted();
        self.replace_with(Self::with_counts(graph, self.counts));
        old_slots
    }

    /// Returns the work of making a compacted copy of this committed partition.
    /// No vertex may move until that has been adopted.
    pub fn begin_compaction(&mut self) -> impl FnOnce() -> Compacted + Send + use<> {
        self.arrears = Some(PendingChanges::default());
        let (view, counts) = (Graph::clone(self), self.counts);
        move || {
            let (graph, old_slots) = view.compacted();
            Compacted { copy: Self::with_counts(graph, counts), old_slots }
        }
    }

    /// Gives the copy as many changes as have been made since the last call, if any, and `extra` more.
    /// Returns whether that was all.
    pub fn update_copy(&mut self, compacted: &mut Compacted, extra: usize) -> bool {
        let PendingChanges { missed, seen } = self.arrears.as_mut().expect("a compaction has begun");
        let mut left = seen.map_or(0, |seen| missed.len() - seen).saturating_add(extra).min(missed.len());
        while left > 0 {
            let count = left.min(PREFETCH_BATCH);
            compacted.copy.prefetch_for_change(missed.range(..count).flat_map(MissedChange::ends).map(|end| end.id));
            missed.drain(..count).for_each(|change| compacted.follow(change));
            left -= count;
        }
        *seen = Some(missed.len());
        missed.is_empty()
    }

    /// Makes this committed partition its compacted copy. Returns what it was, and for each new slot the old one; for a
    /// free slot that is any. `None` if the copy's checksums differ.
    pub fn adopt(&mut self, mut compacted: Compacted) -> Option<(Self, Vec<Slot>)> {
        self.update_copy(&mut compacted, usize::MAX);
        let Compacted { mut copy, old_slots } = compacted;
        copy.graph.clock = self.clock;
        let contents = |partition: &Self| (partition.counts, partition.index.used_count());
        (contents(&copy) == contents(self)).then(|| (self.replace_with(copy), old_slots))
    }

    fn replace_with(&mut self, mut successor: Self) -> Self {
        (successor.journal, successor.highest_owner) = (std::mem::take(&mut self.journal), self.highest_owner);
        std::mem::replace(self, successor)
    }

    #[inline]
    pub(super) fn note_for_copy(&mut self, change: impl FnOnce(&Graph) -> MissedChange) {
        if let Some(arrears) = &mut self.arrears {
            arrears.missed.push_back(change(&self.graph));
        }
    }
}

impl MissedChange {
    fn ends(&self) -> impl Iterator<Item = VertexRef> + Clone {
        match *self {
            Self::EdgePair((vertex, _), (neighbour, _), _) => Some([vertex, neighbour]),
            _ => None,
        }
        .into_iter()
        .flatten()
    }
}

impl Compacted {
    fn follow(&mut self, change: MissedChange) {
        match change {
            MissedChange::EdgePair(vertex, neighbour, edges) => {
                let (slot, other) = (self.admit(vertex), self.admit(neighbour));
                self.copy.edit_edge_pair(slot, other, |_| edges);
            }
            MissedChange::Flag(vertex, is_flagged) => {
                self.admit(vertex);
                self.copy.set_flag(vertex.0, is_flagged);
            }
            MissedChange::Place(VertexRef { id, place }) => {
                self.copy.index.slot(id).into_iter().for_each(|slot| self.copy.set_place(slot, place));
            }
            MissedChange::Commit => drop(self.copy.commit()),
        }
    }

    fn admit(&mut self, (vertex, old_slot): Known) -> Slot {
        let slot = self.copy.admit(vertex);
        self.old_slots.resize(self.copy.index.slot_count() as usize, old_slot);
        self.old_slots[slot as usize] = old_slot;
        slot
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use tidewater_model::{Edge, VertexId, Window};

    use super::*;
    use crate::{Neighbour, Place};

    /// Ids that are multiples of three are mirrors.
    fn change(partition: &mut Partition, (kind, src, dst): (u8, VertexId, VertexId)) {
        let vertex = |id: VertexId| {
            let unknown = VertexRef { id, place: Place::new(usize::from(id.is_multiple_of(3)), false) };
            partition.index.slot(id).map_or(unknown, |slot| partition.vertex_ref(slot))
        };
        let (src, dst) = (vertex(src), vertex(dst));
        match (kind, partition.index.slot(src.id)) {
            (0, _) => {
                let calls = Edge { src: src.id, dst: dst.id, weight: 1, time: partition.clock.now };
                partition.add_calls(calls, src.place, dst.place);
            }
            (1, _) => partition.set_flag(src, dst.id.is_multiple_of(4)),
            (2, Some(slot)) => partition.set_place(slot, Place::new(src.place.owner(), !src.place.is_hub())),
            (3, _) => drop(partition.commit()),
            (4, _) => partition.advance(partition.clock.now..partition.clock.now + 1, |_, _| {}),
            _ => partition.remove_edge(src, dst),
        }
    }

    /// All that is known of the vertex in a slot, in terms of ids.
    fn describe(partition: &Partition, slot: Slot) -> impl PartialEq + std::fmt::Debug + use<> {
        let describe_neighbour =
            |neighbour: Neighbour| (partition.id(neighbour.other), (neighbour.edges, partition.edge(slot, neighbour)));
        let neighbours: BTreeMap<_, _> = partition.edge_pairs(slot).map(describe_neighbour).collect();
        let is_scheduled =
            partition.schedule.iter().flat_map(|schedule| schedule.ticking(0..100)).any(|ticking| ticking == slot);
        let mut owned_neighbours: Vec<_> = partition.mirror_neighbours(slot).map(|owned| partition.id(owned)).collect();
        owned_neighbours.sort_unstable();
        (
            partition.vertex_ref(slot),
            partition.owns(slot),
            partition.is_flagged(slot),
            is_scheduled,
            neighbours,
            owned_neighbours,
        )
    }

    proptest! {
        #[test]
        fn the_copy_ends_as_the_original_does(
            changes in prop::collection::vec((0..9_u8, 0..12_u64, 0..12_u64).prop_filter("a loop", |(_, src, dst)| src != dst), 400),
        ) {
            let mut partition = Partition::new(Graph::new(0), Some(Window::new(20)));
            changes[..100].iter().for_each(|&step| change(&mut partition, step));
            partition.commit();
            let work = partition.begin_compaction();
            changes[100..200].iter().for_each(|&step| change(&mut partition, step));
            let mut copy = work();
            for &step in &changes[200..] {
                change(&mut partition, step);
                partition.update_copy(&mut copy, 1);
            }
            partition.commit();
            let (old, old_slots) = partition.adopt(copy).unwrap();
            for slot in partition.index.slots_from(0) {
                prop_assert_eq!(describe(&partition, slot), describe(&old, old_slots[slot as usize]));
            }
        }
    }
}
