//! Counting the common neighbours of adopted vertices, in one exchange.
//!
//! Both ends of an edge pair have the same count, so an end that was not lost supplies it. Only between two adopted
//! vertices are lists intersected, and each end's owner does that for itself.

use tidewater_graph::{CannotUndo, Partition, Slot, UndoStep};
use tidewater_model::VertexId;
use tidewater_model::hash::mix_all;
use tidewater_protocol::error::EpochError;

use super::intersect::Difference;
use super::presence::Presence;
use super::{CommonNeighbours, receive_differences};
use crate::exchange::{Channel, Inbox, Outbox, SendBuffers};
use crate::rounds::adoption::{Adopted, StateDigest};
use crate::rounds::wire::known_slot;
use crate::shard::Shard;

impl CommonNeighbours {
    pub(in crate::rounds) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.eligibility.undo_step(step)
    }

    /// Sends what the owners of adopted vertices need to count for them.
    pub(in crate::rounds) fn begin_adoption(&mut self, adopted: &Adopted, partition: &Partition, outbox: &mut Outbox) {
        adopted.vertices.iter().for_each(|&slot| self.eligibility.note_adopted(slot, partition));

        let mut notices = SendBuffers::default();
        for &(slot, rank) in adopted.backfills.iter().chain(&adopted.readers).filter(|it| !self.is_eligible(it.0)) {
            notices.write(rank, &(partition.id(slot), Presence::Never));
        }
        outbox.post(Channel::Crossings, notices);

        let mut counts = SendBuffers::default();
        let border = Vec::from_iter(adopted.border.iter().map(|&(slot, _)| slot));
        for (slot, &(_, mirror)) in partition.prefetching(&border, drop).zip(&adopted.border) {
            if let count @ 1.. = i32::from(partition.common(slot, mirror)) {
                counts.write(partition.place(mirror).owner(), &(partition.id(mirror), partition.id(slot), count));
            }
        }
        outbox.post(Channel::Common, counts);

        let mut lists = SendBuffers::default();
        for readers in adopted.readers.chunk_by(|one, next| one.0 == next.0).filter(|it| self.is_eligible(it[0].0)) {
            let ids = Vec::from_iter(partition.neighbour_slice(readers[0].0).slots().map(|other| partition.id(other)));
            readers.iter().for_each(|&(slot, rank)| lists.write(rank, &(partition.id(slot), &ids)));
        }
        outbox.post(Channel::Neighbours, lists);
    }

    /// Takes that in, and gives the adopted vertices their counts.
    pub(in crate::rounds) fn finish_adoption(
        &mut self,
        adopted: &Adopted,
        shard: &mut Shard,
        inbox: &Inbox,
    ) -> Result<(), EpochError> {
        let partition = shard.partition();
        let index = partition.index();
        self.eligibility.absorb(partition, inbox)?;
        let mut counter =
            Counter { adopted, partition, is_listed: vec![false; index.slot_count() as usize], counts: Vec::new() };
        let mut eligible = Vec::new();
        for &slot in adopted.vertices.iter().filter(|&&slot| self.is_eligible(slot)) {
            eligible.clear();
            eligible.extend(partition.neighbour_slice(slot).slots().filter(|&other| self.is_eligible(other)));
            counter.copy_from_survivors(slot, &eligible);
            counter.intersect(slot, &eligible);
        }
        for list in inbox.items::<(VertexId, Vec<VertexId>)>(Channel::Neighbours) {
            let (_, (sender, ids)) = list?;
            index.prefetch(ids.iter().copied().chain([sender]), drop);
            eligible.clear();
            // A vertex that is not known here is no neighbour of any vertex here.
            eligible.extend(ids.into_iter().filter_map(|id| index.slot(id)).filter(|&other| self.is_eligible(other)));
            counter.intersect(known_slot(index, sender)?, &eligible);
        }
        let mut counts = counter.counts;
        receive_differences(&mut counts, partition, inbox)?;
        counts.sort_unstable_by_key(|&(slot, ..)| slot);
        shard.add_common(&counts)
    }

    pub(in crate::rounds) fn digest(&self, partition: &Partition) -> StateDigest {
        let of_slot = |slot: Slot| {
            let neighbours = partition.neighbour_slice(slot);
            let hash =
                |(other, _, count): (Slot, _, u8)| mix_all([partition.id(slot), partition.id(other), count.into()]);
            StateDigest {
                results: neighbours.with_common().map(hash).fold(0, u64::wrapping_add),
                local: mix_all([slot.into(), self.eligibility.of(slot) as u64]),
            }
        };
        partition.index().slots_from(0).map(of_slot).sum()
    }

    #[inline]
    fn is_eligible(&self, slot: Slot) -> bool {
        self.eligibility.of(slot) == Presence::Kept
    }
}

/// Collects the counts of the vertices that were adopted here. Each method takes an eligible adopted vertex, with its
/// eligible neighbours.
struct Counter<'a> {
    adopted: &'a Adopted,
    partition: &'a Partition,
    /// By slot, and all false between two calls.
    is_listed: Vec<bool>,
    counts: Vec<Difference>,
}

impl Counter<'_> {
    /// Gives a vertex the counts that its neighbours here have kept.
    fn copy_from_survivors(&mut self, vertex: Slot, neighbours: &[Slot]) {
        let survivors = neighbours.iter().filter(|&&other| self.partition.owns(other) && !self.adopted.contains(other));
        let counts = survivors.map(|&other| (vertex, other, self.partition.common(other, vertex).into()));
        self.counts.extend(counts.filter(|&(.., count)| count > 0));
    }

    /// Counts for each of a vertex's neighbours that was adopted here. The vertex itself may be anywhere.
    fn intersect(&mut self, vertex: Slot, neighbours: &[Slot]) {
        neighbours.iter().for_each(|&other| self.is_listed[other as usize] = true);
        for &other in neighbours.iter().filter(|&&other| self.adopted.contains(other)) {
            let thirds = self.partition.neighbour_slice(other);
            if let count @ 1.. = thirds.slots().filter(|&third| self.is_listed[third as usize]).count() {
                self.counts.push((other, vertex, count as i32));
            }
        }
        neighbours.iter().for_each(|&other| self.is_listed[other as usize] = false);
    }
}
