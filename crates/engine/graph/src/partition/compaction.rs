//! Giving every slot a new number, densely and with neighbours close together, while the partition goes on changing.
//!
//! That takes a second or more for each million vertices, so it can be done to a pinned view, on another thread. The
//! partition meanwhile keeps a list of what its copy has missed.
//! The copy applies that list, and then takes its place.

use std::collections::VecDeque;

use tidewater_model::Mark;

use super::{Partition, VertexRef};

use crate::activities::ActivityPatch;
use crate::{Checked, Counts, EdgePair, Graph, PREFETCH_BATCH, Slot};

/// A vertex with its slot in the original.
type Original = (VertexRef, Slot);

/// One change to the original.
#[derive(Debug)]
pub(super) enum MissedChange {
    EdgePair(Original, Original, EdgePair),
    Mark(Original, Option<Mark>),
    Activity(Original, ActivityPatch),
    Common(Original, Original, u8),
    Place(VertexRef),
    Commit,
}

impl MissedChange {
    fn ends(&self) -> impl Iterator<Item = VertexRef> + Clone {
        match *self {
            Self::EdgePair((vertex, _), (neighbour, _), _) | Self::Common((vertex, _), (neighbour, _), _) => {
                Some([vertex, neighbour])
            }
            _ => None,
        }
        .into_iter()
        .flatten()
    }
}

/// The changes that the copy has yet to apply.
#[derive(Debug, Default)]
pub(super) struct PendingChanges {
    queue: VecDeque<MissedChange>,
    /// How many the last [`PendingChanges::apply_to`] left.
    left_over: Option<usize>,
}

impl PendingChanges {
    #[inline]
    pub(super) fn push(&mut self, change: MissedChange) {
        self.queue.push_back(change);
    }

    /// Applies as many changes as have been pushed since the last call, if any, and `extra` more, so that the copy
    /// gains on the original at any rate of change. Returns whether that was all.
    pub(super) fn apply_to(&mut self, compacted: &mut Compacted, extra: usize) -> bool {
        let Self { queue, left_over } = self;
        let mut left = left_over.map_or(0, |left_over| queue.len() - left_over).saturating_add(extra).min(queue.len());
        while left > 0 {
            let count = left.min(PREFETCH_BATCH);
            compacted.copy.prefetch_for_change(queue.range(..count).flat_map(MissedChange::ends).map(|end| end.id));
            queue.drain(..count).for_each(|change| compacted.apply(change));
            left -= count;
        }
        *left_over = Some(queue.len());
        queue.is_empty()
    }
}

/// For each slot after a compaction, the one that it had before.
#[derive(Debug)]
pub struct Renumbering {
    old_slots: Vec<Checked<Slot>>,
    first_unused: Slot,
}

impl Renumbering {
    /// `old_slots` are distinct, and below `first_unused`.
    pub fn new(old_slots: Vec<Slot>, first_unused: Slot) -> Self {
        Self { old_slots: old_slots.into_iter().map(Checked::new).collect(), first_unused }
    }

    /// A slot that was free after the compaction, or is newer, gets one that was never in use. So no two get the same,
    /// and whatever is kept by slot can go on using the old numbers for a while.
    #[inline]
    pub fn old_slot(&self, slot: Slot) -> Slot {
        let beyond = || self.first_unused + (slot - self.old_slots.len() as Slot);
        self.old_slots.get(slot as usize).map_or_else(beyond, |old| old.get())
    }
}

/// A compacted copy of a partition, which may be behind. [`Partition::begin_compaction`] has an example.
#[derive(Debug)]
pub struct Compacted {
    copy: Partition,
    /// For each of the copy's slots, the original's.
    old_slots: Vec<Slot>,
}

impl Compacted {
    pub(super) fn new(graph: Graph, counts: Counts) -> Self {
        let (graph, old_slots) = graph.compacted();
        Self { copy: Partition::with_counts(graph, Some(counts)), old_slots }
    }

    /// The copy, and how its slots follow from the original's, of which there are so many.
    pub(super) fn finish(self, old_slot_count: Slot) -> (Partition, Renumbering) {
        let (Self { copy, mut old_slots }, mut first_unused) = (self, old_slot_count);
        for slot in copy.index().free_slots() {
            old_slots[slot as usize] = first_unused;
            first_unused += 1;
        }
        (copy, Renumbering::new(old_slots, first_unused))
    }

    fn apply(&mut self, change: MissedChange) {
        match change {
            MissedChange::EdgePair(vertex, neighbour, edges) => {
                let (slot, other) = (self.admit(vertex), self.admit(neighbour));
                self.copy.edit_edge_pair(slot, other, |_| edges);
            }
            MissedChange::Mark(vertex, mark) => {
                self.admit(vertex);
                self.copy.set_mark(vertex.0, mark);
            }
            MissedChange::Activity(vertex, patch) => {
                let slot = self.admit(vertex);
                self.copy.patch_activity(slot, &patch);
            }
            MissedChange::Common(vertex, neighbour, count) => {
                let (slot, other) = (self.admit(vertex), self.admit(neighbour));
                self.copy.graph.set_common(slot, other, count);
            }
            MissedChange::Place(VertexRef { id, place }) => {
                self.copy.index().slot(id).into_iter().for_each(|slot| self.copy.set_place(slot, place));
            }
            MissedChange::Commit => drop(self.copy.commit()),
        }
    }

    fn admit(&mut self, (vertex, old_slot): Original) -> Slot {
        let slot = self.copy.admit(vertex);
        self.old_slots.resize(self.copy.index().slot_count() as usize, old_slot);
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
            partition.index().slot(id).map_or(unknown, |slot| partition.vertex_ref(slot))
        };
        let (src, dst) = (vertex(src), vertex(dst));
        match (kind, partition.index().slot(src.id)) {
            (0, _) => {
                let calls = Edge { src: src.id, dst: dst.id, weight: 1, time: partition.clock().now };
                partition.add_calls(calls, src.place, dst.place);
            }
            (1, _) => partition.set_mark(src, crate::marks::Marks::KINDS.get(dst.id as usize % 4).copied()),
            (2, Some(slot)) => partition.set_place(slot, Place::new(src.place.owner(), !src.place.is_hub())),
            (3, _) => drop(partition.commit()),
            (4, _) => partition.advance(partition.clock().now..partition.clock().now + 1, |_, _| {}),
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
            partition.mark(slot),
            is_scheduled,
            neighbours,
            owned_neighbours,
        )
    }

    #[test]
    fn the_copy_gains_on_the_original_by_the_extra_changes_of_each_call() {
        let (mut pending, mut copy) = (PendingChanges::default(), Compacted::new(Graph::new(0), Counts::default()));
        let mut apply_after = |pushed: usize| {
            (0..pushed).for_each(|_| pending.push(MissedChange::Commit));
            (pending.apply_to(&mut copy, 4), pending.queue.len())
        };
        assert_eq!([10, 1_000, 70].map(&mut apply_after), [(false, 6), (false, 2), (true, 0)]);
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
            let (old, renumbering) = partition.adopt(copy).unwrap();
            prop_assert_eq!([&old, &partition].map(|it| it.scrub(0, u64::MAX)), [Some(0); 2]);
            for slot in partition.index().slots_from(0) {
                prop_assert_eq!(describe(&partition, slot), describe(&old, renumbering.old_slot(slot)));
            }
            let old_slots = std::collections::BTreeSet::from_iter((0..20).map(|slot| renumbering.old_slot(slot)));
            prop_assert_eq!(old_slots.len(), 20, "free and later slots have old ones of their own");
        }
    }
}
