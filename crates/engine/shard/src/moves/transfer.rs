//! The exchange in which vertices move, with what travels beside them.

use tidewater_exchange::{Inbox, Outbox, Peers};
use tidewater_lanes::Slot;
use tidewater_protocol::error::EpochError;

use crate::apply::Shard;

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

impl Shard {
    /// Sends the departing vertices with their cargo, and returns the slots of those that arrive.
    pub(crate) async fn transfer(
        &mut self,
        peers: &mut Peers,
        cargo: &mut dyn Cargo,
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
