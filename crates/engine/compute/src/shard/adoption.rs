//! Taking in the partitions of lost workers from their pieces. It is a migration whose sender is a copy.

use bytemuck::{Pod, Zeroable};
use hashbrown::HashSet;
use itertools::Itertools;
use tidewater_graph::pieces::ChunkHeader;
use tidewater_graph::{PREFETCH_BATCH, Slot, VertexRef};
use tidewater_model::hash::TableKey;
use tidewater_model::{Rank, VertexId};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;

use super::{Checksums, Shard};
use crate::directory::PackedPlace;
use crate::exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use crate::protect::ForeignPiece;
use crate::repair::Adoption;

const UNOWNED: EpochError = EpochError::Inconsistent("a repair has left an edge to a vertex that nobody owns");

/// A home's answer about a vertex.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Location {
    id: VertexId,
    place: PackedPlace,
    is_adopted: u8,
}

impl Shard {
    /// Adopts the vertices of the workers of `before` whose ranks are vacant in the term that `peers` have just begun,
    /// in three exchanges. It includes [`Shard::hand_over`].
    ///
    /// Every worker calls this with its shard, and all the pieces that it holds, as of one superstep. If a piece is
    /// missing they all fail, and only a new epoch can go on.
    pub(crate) async fn adopt(
        &mut self,
        peers: &mut Peers,
        before: &Epoch,
        pieces: impl Iterator<Item = ForeignPiece>,
    ) -> Result<Adoption, EpochError> {
        let lost = Vec::from_iter(before.ranks().filter(|&rank| !peers.epoch().has_rank(rank)));
        let mut outbox = Outbox::default();
        self.hand_over(peers, &mut outbox);
        let mut adopted = Vec::new();
        for ForeignPiece { owner, header, piece } in pieces.filter(|foreign| lost.contains(&foreign.owner)) {
            let vertices = self.memory.fold_to_adopt(piece)?.vertices()?;
            let slots = self.partition.adopt_piece(owner, vertices);
            adopted.extend(slots.ok_or(EpochError::Inconsistent("a vertex was adopted twice"))?);
            outbox.broadcast(Channel::Tails, &(owner, header));
        }
        self.tell_homes(peers, before, &adopted, &mut outbox);
        let inbox = peers.exchange(outbox).await?;
        ensure_all_pieces(&lost, &inbox)?;
        self.take_over(&inbox)?;
        // An entry that another home has just handed over may name a lost owner, so these come last.
        self.directory.absorb(Channel::Moves, &inbox)?;
        let homed = inbox.items::<VertexRef>(Channel::Moves).map_ok(|(_, vertex)| vertex.id).try_collect()?;

        let mut outbox = Outbox::of(Channel::Places, self.ask_for_lost_mirrors(peers));
        outbox.add(Checksums::of(&self.partition.counts(), &self.directory));
        let questions = peers.exchange(outbox).await?;
        let checksums = questions.sum::<Checksums>();
        checksums.verify()?;
        let answers = self.locate(&questions, &homed)?;
        let answers = peers.exchange(Outbox::of(Channel::Places, answers)).await?;
        Ok(Adoption { adopted, checksums, moved_mirrors: self.place_mirrors(&answers)? })
    }

    /// Tells the homes what has been adopted here, and refills the directories that were lost.
    fn tell_homes(&self, peers: &Peers, before: &Epoch, adopted: &[Slot], outbox: &mut Outbox) {
        let partition = &self.partition;
        let homes = peers.homes();
        let mut post = |channel, slots: &mut dyn Iterator<Item = Slot>| {
            let mut buffers = SendBuffers::default();
            slots.for_each(|slot| buffers.write(homes.of(partition.id(slot)), &partition.vertex_ref(slot)));
            outbox.post(channel, buffers);
        };
        post(Channel::Moves, &mut adopted.iter().copied());
        let old_homes = before.homes();
        let is_homeless = |&slot: &Slot| !peers.epoch().has_rank(old_homes.of(partition.id(slot)));
        post(Channel::Places, &mut partition.owned().filter(is_homeless));
    }

    /// Asks the homes of the mirrors that are placed on lost workers, as the adopted vertices' new ones are too.
    fn ask_for_lost_mirrors(&self, peers: &Peers) -> SendBuffers {
        let partition = &self.partition;
        let homes = peers.homes();
        let mut questions = SendBuffers::default();
        for slot in partition.index().slots_from(0).filter(|&it| !peers.epoch().has_rank(partition.place(it).owner())) {
            questions.write_plain(homes.of(partition.id(slot)), &partition.id(slot));
        }
        questions
    }

    /// Answers those questions. `adopted` are the vertices of this home that any worker has adopted.
    fn locate(&self, questions: &Inbox, adopted: &HashSet<VertexId, TableKey>) -> Result<SendBuffers, EpochError> {
        let mut answers = SendBuffers::default();
        for (asker, body) in questions.messages(Channel::Places) {
            for batch in body.as_chunks().0.chunks(PREFETCH_BATCH) {
                let ids = batch.iter().copied().map(VertexId::from_ne_bytes);
                self.directory.prefetch(ids.clone());
                for id in ids {
                    let place = self.directory.find(id).ok_or(UNOWNED)?.into();
                    answers.write_plain(asker, &Location { id, place, is_adopted: adopted.contains(&id).into() });
                }
            }
        }
        Ok(answers)
    }

    /// Takes in the answers. Returns the mirrors of the vertices that other workers have adopted.
    fn place_mirrors(&mut self, answers: &Inbox) -> Result<Vec<Slot>, EpochError> {
        let partition = &mut self.partition;
        let mut moved = Vec::new();
        for batch in answers.plain_batches::<Location>(Channel::Places)? {
            partition.index().prefetch(batch.iter().map(|location| location.id), |slot| partition.prefetch_place(slot));
            for Location { id, place, is_adopted } in batch {
                let slot = partition.index().slot(id).filter(|&slot| !partition.owns(slot)).ok_or(UNOWNED)?;
                partition.set_place(slot, place.into());
                moved.extend((is_adopted > 0).then_some(slot));
            }
        }
        self.check_owners().map(|()| moved)
    }
}

fn ensure_all_pieces(lost: &[Rank], inbox: &Inbox) -> Result<(), EpochError> {
    let found: Vec<(Rank, (Rank, ChunkHeader))> = inbox.items(Channel::Tails).try_collect()?;
    let is_whole = |rank: &Rank| {
        let headers =
            Vec::from_iter(found.iter().filter(|(_, (owner, _))| owner == rank).map(|(_, (_, header))| header));
        !headers.is_empty()
            && headers.iter().all(|header| header.is_complete && usize::from(header.count) == headers.len())
            && headers.iter().map(|header| header.number).all_unique()
    };
    lost.iter().all(is_whole).then_some(()).ok_or(EpochError::CannotRepair("a piece of a lost partition is missing"))
}

#[cfg(test)]
mod tests;
