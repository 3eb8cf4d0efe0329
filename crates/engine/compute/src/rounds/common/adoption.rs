//! Counting the common neighbours of adopted vertices, in one exchange.
//!
//! Both ends of an edge pair have the same count, so an end that was not lost supplies it. Only between two adopted
//! vertices are lists intersected, and each end's owner does that for itself.

use tidewater_graph::{CannotUndo, Partition, Slot, UndoStep};
use tidewater_model::VertexId;
use tidewater_model::hash::mix_all;
use tidewater_protocol::error::EpochError;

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
        let mut listed = Listed { is_listed: vec![false; index.slot_count() as usize], slots: Vec::new() };
        let mut differences = Vec::new();
        for list in inbox.items::<(VertexId, Vec<VertexId>)>(Channel::Neighbours) {
            let (_, (sender, ids)) = list?;
            index.prefetch(ids.iter().copied().chain([sender]), drop);
            let sender = known_slot(index, sender)?;
            // A vertex that is not known here is no neighbour of any vertex here.
            listed.fill(ids.into_iter().filter_map(|id| index.slot(id)).filter(|&other| self.is_eligible(other)));
            let receivers = listed.slots.iter().filter(|&&slot| adopted.contains(slot));
            differences.extend(receivers.map(|&slot| (slot, sender, listed.count_among(slot, partition).into())));
        }
        differences.retain(|&(.., count)| count > 0);
        receive_differences(&mut differences, partition, inbox)?;
        differences.sort_unstable_by_key(|&(slot, ..)| slot);

        self.count_local_pairs(adopted, shard, &mut listed);
        shard.add_common(&differences)
    }

    /// Sets the counts of the adopted vertices' edge pairs with other vertices here.
    fn count_local_pairs(&self, adopted: &Adopted, shard: &mut Shard, listed: &mut Listed) {
        let mut counts = Vec::new();
        for &slot in adopted.vertices.iter().filter(|&&slot| self.is_eligible(slot)) {
            let partition = shard.partition();
            let neighbours = partition.neighbour_slice(slot);
            listed.fill(neighbours.slots().filter(|&other| self.is_eligible(other)));
            counts.clear();
            counts.extend(neighbours.slots().map(|other| {
                if !listed.is_listed[other as usize] || !partition.owns(other) {
                    0
                } else if other > slot && adopted.contains(other) {
                    listed.count_among(other, partition)
                } else {
                    partition.common(other, slot)
                }
            }));
            shard.set_all_common(slot, &counts);
        }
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

/// The eligible neighbours of one eligible vertex.
struct Listed {
    /// By slot.
    is_listed: Vec<bool>,
    slots: Vec<Slot>,
}

impl Listed {
    fn fill(&mut self, slots: impl Iterator<Item = Slot>) {
        self.slots.drain(..).for_each(|slot| self.is_listed[slot as usize] = false);
        self.slots.extend(slots.inspect(|&slot| self.is_listed[slot as usize] = true));
    }

    /// How many of them are neighbours of another eligible vertex, which is owned here.
    fn count_among(&self, other: Slot, partition: &Partition) -> u8 {
        partition.neighbour_slice(other).slots().filter(|&third| self.is_listed[third as usize]).count() as u8
    }
}
