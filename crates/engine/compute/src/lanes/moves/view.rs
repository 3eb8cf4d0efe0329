//! A shard as the [`Migrator`](crate::migrate::Migrator) sees it.

use tidewater_lanes::{Head, Slot, Store};
use tidewater_model::{Rank, VertexId};
use tidewater_protocol::error::EpochError;

use crate::exchange::{Channel, Inbox, Outbox, Peers};
use crate::lanes::apply::Shard;
use crate::migrate::{Movable, MovableGraph};

/// What is kept for vertices beside the graph, and travels with them.
pub trait Cargo: Send {
    /// Addresses what goes with the departing vertices. They are still owned, and their places are the new ones.
    fn pack(&mut self, departing: &[Slot], shard: &mut Shard, outbox: &mut Outbox) -> Result<(), EpochError>;

    /// Takes in what came with the vertices that have arrived. Their ties have the counts of common neighbours, and no
    /// bits. The shard's changes name the slots that have come into use, and the commit follows.
    fn unpack(&mut self, arrived: &[Slot], shard: &mut Shard, inbox: &Inbox) -> Result<(), EpochError>;
}

/// Nothing.
impl Cargo for () {
    fn pack(&mut self, _: &[Slot], _: &mut Shard, _: &mut Outbox) -> Result<(), EpochError> {
        Ok(())
    }

    fn unpack(&mut self, _: &[Slot], _: &mut Shard, _: &Inbox) -> Result<(), EpochError> {
        Ok(())
    }
}

impl MovableGraph for Store {
    fn rank(&self) -> Rank {
        Store::rank(self)
    }

    fn slot_of(&self, id: VertexId) -> Option<Slot> {
        self.find(id)
    }

    #[inline]
    fn owns(&self, slot: Slot) -> bool {
        self.used_head(slot).is_some_and(Head::is_owned)
    }

    fn for_each_callee(&self, slot: Slot, mut visit: impl FnMut(Slot)) {
        let lane = self.lane(slot);
        lane.ties(slot).iter().filter(|&tie| lane.weights(slot, tie).made > 0).for_each(|tie| visit(tie.other));
    }

    fn for_each_owned_neighbour(&self, slot: Slot, visit: impl FnMut(Slot)) {
        let lane = self.lane(slot);
        let owned = lane.ties(slot).others().iter().filter(|&&other| self.head(other).is_owned());
        lane.tied(slot).iter().chain(owned).copied().for_each(visit);
    }
}

impl Movable for Shard {
    type Graph = Store;
    type Programs = dyn Cargo;

    fn graph(&self) -> &Store {
        self.store()
    }

    fn owner_of(&self, id: VertexId) -> Option<Rank> {
        Shard::owner_of(self, id)
    }

    fn absorb_places(&mut self, channel: Channel, inbox: &Inbox) -> Result<Vec<Slot>, EpochError> {
        Shard::absorb_places(self, channel, inbox)
    }

    async fn transfer(
        &mut self,
        peers: &mut Peers,
        cargo: &mut Self::Programs,
        departing: &[Slot],
    ) -> Result<Vec<Slot>, EpochError> {
        let mut outbox = Outbox::default();
        cargo.pack(departing, self, &mut outbox)?;
        self.send_vertices(departing, &mut outbox);
        let inbox = peers.exchange(outbox).await?;

        let arrived = self.receive_vertices(&inbox)?;
        cargo.unpack(&arrived, self, &inbox)?;
        // Mirrors that only the departed needed must go now: their workers no longer send them anything.
        self.commit();
        Ok(arrived)
    }
}
