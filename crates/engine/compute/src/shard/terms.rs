//! A shard's part in a change of term.

use tidewater_model::Time;
use tidewater_protocol::error::EpochError;

use super::Shard;
use super::compaction::Compactor;
use crate::directory::Now;
use crate::exchange::{Channel, Inbox, Outbox, Peers};

impl Shard {
    /// Goes by the term that `peers` have just begun, and sends the directory's entries that have another home in it.
    pub fn hand_over(&mut self, peers: &Peers, outbox: &mut Outbox) {
        self.directory.hand_over(peers.epoch(), outbox);
        if peers.is_leader() {
            outbox.add(Now(self.partition.stream_time().into()));
        }
        // Every worker must know whose turn it is to compact, and one that has just joined does not.
        if peers.epoch().term.has_new_members() {
            self.compactor.abandon(&mut self.partition);
            self.compactor = Compactor::new(peers);
        }
        self.compactor.set_draining(peers.epoch().is_draining(peers.rank()));
    }

    /// Takes in what [`Shard::hand_over`] sent.
    pub fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        let now = inbox.sum::<Now>().0 as Time;
        // This sets the clock of a worker that has just joined. No time passes, so no call ends.
        drop(self.partition.begin_advance(now..now));
        self.directory.absorb(Channel::Places, inbox)
    }
}
