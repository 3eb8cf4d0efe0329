//! Which of the vertices that a worker knows may be in triangles.

use std::sync::Arc;

use tidewater_graph::{CannotUndo, Partition, Renumbering, Slot, UndoStep};
use tidewater_model::{Rank, VertexId};
use tidewater_programs::TriangleLimit;
use tidewater_protocol::error::EpochError;

use super::presence::{ChangedVertex, Presence};
use crate::exchange::{Channel, Inbox, Outbox, SendBuffers};
use crate::rounds::slot_vec::SlotVec;
use crate::rounds::wire::known_slot;

/// When each owned vertex and each mirror has few enough neighbours, in two bits a slot.
///
/// A new mirror is taken to have few, and its owner says so if it has many, so most vertices cost no message. Whether a
/// vertex is a hub would not do instead: that lags behind its degree, and depends on its past.
pub(super) struct Eligibility {
    limit: TriangleLimit,
    /// The bits of a [`Presence`], inverted so that a slot which was never set is eligible.
    by_slot: SlotVec<u8>,
    /// The slots that have crossed the limit in this superstep.
    crossed: Vec<Slot>,
}

impl Eligibility {
    pub(super) fn new(limit: TriangleLimit) -> Self {
        Self { limit, by_slot: SlotVec::zeroed(), crossed: Vec::new() }
    }

    pub(super) fn limit(&self) -> TriangleLimit {
        self.limit
    }

    #[inline]
    pub(super) fn of(&self, slot: Slot) -> Presence {
        Presence::from_bits(!self.by_slot.view().get(slot))
    }

    #[inline]
    pub(super) fn prefetch(&self, slot: Slot) {
        self.by_slot.view().prefetch(slot);
    }

    /// Notes the degree of an owned vertex whose edge pairs have changed. Unless it was and is eligible, this tells the
    /// workers that may not know: those of its new neighbours, or of all of them if it has crossed the limit.
    pub(super) fn announce(&mut self, vertex: &ChangedVertex, partition: &Partition, notices: &mut SendBuffers) {
        let eligible = vertex.eligibility(partition, self.limit, self.of(vertex.slot));
        let mut ranks = Vec::<Rank>::new();
        self.set(vertex.slot, eligible);
        for other in vertex.new_neighbours().filter(|&other| !partition.owns(other)) {
            // The slot may have been another vertex's. If this is wrong, a notice is on its way.
            self.set(other, Presence::Kept);
            if eligible == Presence::Never {
                ranks.push(partition.place(other).owner());
            }
        }
        if eligible.has_changed() {
            vertex.for_each_neighbour(partition, |other| ranks.push(partition.place(other).owner()));
        }
        ranks.sort_unstable();
        ranks.dedup();
        for rank in ranks.into_iter().filter(|&rank| rank != partition.rank()) {
            notices.write(rank, &(partition.id(vertex.slot), eligible));
        }
    }

    /// Takes in what other workers have [announced](Self::announce).
    pub(super) fn absorb(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        for notice in inbox.items::<(VertexId, Presence)>(Channel::Crossings) {
            let (_, (id, eligible)) = notice?;
            self.set(known_slot(partition.index(), id)?, eligible);
        }
        Ok(())
    }

    /// What is so now becomes what was so before.
    pub(super) fn settle(&mut self) {
        for slot in std::mem::take(&mut self.crossed) {
            self.set(slot, if self.of(slot) == Presence::Gone { Presence::Never } else { Presence::Kept });
        }
    }

    /// Sends, with each departing vertex, those of its neighbours that have too many.
    pub(super) fn pack(&self, departing: &[Slot], partition: &Partition, outbox: &mut Outbox) {
        let mut buffers = SendBuffers::default();
        for &slot in departing {
            let large = partition.neighbours(slot).filter(|&(other, _)| self.of(other) == Presence::Never);
            let large = Vec::from_iter(large.map(|(other, _)| partition.id(other)));
            buffers.write(partition.place(slot).owner(), &(partition.id(slot), large));
        }
        outbox.post(Channel::MigratedEligibility, buffers);
    }

    /// Takes in what [`Eligibility::pack`] sent, once the vertices have arrived.
    pub(super) fn unpack(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        for item in inbox.items::<(VertexId, Vec<VertexId>)>(Channel::MigratedEligibility) {
            let (_, (id, large)) = item?;
            let slot = known_slot(partition.index(), id)?;
            self.set_by_degree(slot, partition);
            partition.neighbours(slot).for_each(|(other, _)| self.set(other, Presence::Kept));
            for id in large {
                self.set(known_slot(partition.index(), id)?, Presence::Never);
            }
        }
        Ok(())
    }

    /// Notes the degree of an adopted vertex. Its mirrors pass for eligible until their owners are heard.
    pub(super) fn note_adopted(&mut self, slot: Slot, partition: &Partition) {
        self.set_by_degree(slot, partition);
        let neighbours = partition.neighbour_slice(slot);
        neighbours.slots().filter(|&other| !partition.owns(other)).for_each(|other| self.set(other, Presence::Kept));
    }

    pub(super) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.crossed.clear();
        self.by_slot.undo_step(step)
    }

    pub(super) fn compact(&mut self, renumbering: &Arc<Renumbering>) {
        self.by_slot.compact(renumbering);
    }

    pub(super) fn continue_compaction(&mut self, partition: &Partition, budget: &mut usize) {
        self.by_slot.continue_compaction(partition.index().slot_count(), |_| true, budget);
    }

    fn set_by_degree(&mut self, slot: Slot, partition: &Partition) {
        let is_eligible = self.limit.admits(partition.degree(slot), partition.in_degree(slot));
        self.set(slot, if is_eligible { Presence::Kept } else { Presence::Never });
    }

    #[inline]
    fn set(&mut self, slot: Slot, eligible: Presence) {
        if self.of(slot) != eligible {
            self.by_slot.set(slot, eligible as u8 ^ Presence::Kept as u8);
            if eligible.has_changed() {
                self.crossed.push(slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::settings::Settings;

    use super::*;
    use crate::exchange::in_memory;
    use crate::shard::Shard;
    use crate::shard::fixtures::insert;

    #[test]
    fn an_arriving_vertex_overrules_what_its_neighbours_slots_held() {
        let seen = in_memory(1, Settings::default(), async |mut peers| {
            let mut shard = Shard::empty(&peers);
            shard.apply_changes(&mut peers, [insert(1, 2), insert(1, 3)]).await?;
            let (partition, mut outbox) = (shard.partition(), Outbox::default());
            let slots = [1, 2, 3].map(|id| partition.index().slot(id).unwrap());
            let [mut sender, mut receiver] = [(); 2].map(|()| Eligibility::new(TriangleLimit::Neighbours));
            sender.set(slots[2], Presence::Never);
            slots[..2].iter().for_each(|&slot| receiver.set(slot, Presence::Never));

            sender.pack(&slots[..1], partition, &mut outbox);
            receiver.unpack(partition, &peers.exchange(outbox).await?)?;
            Ok(slots.map(|slot| receiver.of(slot)))
        });
        assert_eq!(seen.unwrap(), [[Presence::Kept, Presence::Kept, Presence::Never]]);
    }
}
