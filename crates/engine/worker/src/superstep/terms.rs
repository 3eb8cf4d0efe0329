//! Taking one worker's parts from one term to the next.
//!
//! A term begins where a superstep is complete and no message is in flight. The leader chooses that superstep, and says
//! so in its plan, so every worker is there already.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::{Aggregate, Outbox, Peers};
use tidewater_graph::ensure_parity;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::Traffic;
use tidewater_protocol::term::Amendment;

use super::{Driver, settings_crc};

/// What some workers have sent in this epoch.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct BytesSent(pub [u64; Traffic::ALL.len()]);

impl BytesSent {
    pub(super) fn of(peers: &Peers) -> Self {
        Self(Traffic::ALL.map(|kind| peers.bytes_sent(kind)))
    }
}

impl Aggregate for BytesSent {
    const TAG: [u8; 4] = *b"sent";
}

impl Driver<'_> {
    /// Ends the present term, and begins the one that `amendment` makes of it. Breaks if this worker is not in that.
    pub(super) async fn change_term(&mut self, amendment: &Amendment) -> Result<ControlFlow<()>, EpochError> {
        let epoch = amendment.apply_to(self.peers.epoch()).map(Arc::new);
        let epoch = epoch.ok_or(EpochError::Inconsistent("an amendment does not fit the term"))?;
        self.worker.status.begin_term(&epoch);
        let is_leaving = epoch.is_vacant(self.peers.rank());
        if !amendment.vacated.is_empty() {
            self.release_leavers(is_leaving).await?;
        }
        if is_leaving {
            return Ok(ControlFlow::Break(()));
        }
        self.enter_term(&epoch);
        self.begin_term().await.map(ControlFlow::Continue)
    }

    /// Exchanges are among this term's workers from now on.
    pub(super) fn enter_term(&mut self, epoch: &Arc<Epoch>) {
        ensure_parity(settings_crc(self.peers, &mut self.core) == self.settings_crc);
        self.peers.begin_term(epoch);
        self.settings_crc = settings_crc(self.peers, &mut self.core);
    }

    /// Tells the parts that have nothing to hand over.
    pub(super) fn tell_parts_of_term(&mut self) {
        let Self { worker, peers, checkpointer, leader, .. } = self;
        let epoch = peers.epoch();
        worker.store.rely_on(epoch.addresses(epoch.store_verifiers(peers.rank())));
        checkpointer.begin_term(epoch);
        leader.iter_mut().for_each(|leader| leader.begin_term(epoch));
    }

    /// The first exchange of a term, in which buckets change hands, and workers that join learn what all others know.
    pub(super) async fn begin_term(&mut self) -> Result<(), EpochError> {
        let began = self.worker.host.runtime.now();
        self.tell_parts_of_term();
        let Self { worker, peers, core, publisher, .. } = self;
        let epoch = Arc::clone(peers.epoch());
        let mut outbox = Outbox::default();
        core.send_buckets(peers, &mut outbox);
        publisher.send_buckets(peers, &[], &mut outbox);
        let inbox = peers.exchange(outbox).await?;
        core.take_over(&inbox)?;
        publisher.take_over(&inbox)?;
        tracing::debug!(term = epoch.term.number, took = ?(worker.host.runtime.now() - began), "began a term");
        Ok(())
    }

    /// The last exchange of a term after which workers leave. They pass on what does not go with buckets or vertices.
    async fn release_leavers(&mut self, is_leaving: bool) -> Result<(), EpochError> {
        let mut outbox = Outbox::default();
        if is_leaving {
            if self.core.counts().owned_slots > 0 {
                return Err(EpochError::Inconsistent("a worker that is to leave still owns vertices"));
            }
            self.publisher.pass_on_rest(&mut outbox);
            self.core.report_moves(&mut outbox);
            outbox.add(BytesSent::of(self.peers));
        }
        let inbox = self.peers.exchange(outbox).await?;
        if self.peers.is_leader() {
            self.core.adopt_moves(inbox.sum());
            self.peers.adopt_bytes_sent(inbox.sum::<BytesSent>().0);
        }
        self.publisher.adopt_rest(&inbox)
    }
}
