//! Ending the calls that a move of stream time has passed, in [parts](Unfinished) that fit in memory.

use std::ops::Range;

use tidewater_graph::{Partition, PendingExpiry};
use tidewater_model::Time;
use tidewater_protocol::error::EpochError;

use super::compaction::Compactor;
use crate::directory::{RoutedExpiry, Unfinished, expiry_part_edges_max};
use crate::exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};

/// One wave's expiry on one worker.
pub(super) struct Expiry {
    pending: PendingExpiry,
    part_edges_max: usize,
}

impl Expiry {
    /// Moves stream time, and puts the first part into `outbox`.
    pub(super) fn begin(peers: &Peers, partition: &mut Partition, times: Range<Time>, outbox: &mut Outbox) -> Self {
        let part_edges_max = expiry_part_edges_max(peers, partition.counts().edges_out);
        let mut expiry = Self { pending: partition.begin_advance(times), part_edges_max };
        // The superstep's earlier waves have used some of the same memory, with a change at each end of an edge.
        let changed_edges = partition.changes().weights.len() / 2;
        expiry.send_part(partition, part_edges_max.saturating_sub(changed_edges), outbox);
        expiry
    }

    /// Applies the other workers' first parts, and then exchanges any further ones. Every worker calls this.
    pub(super) async fn finish(
        mut self,
        peers: &mut Peers,
        partition: &mut Partition,
        compactor: &mut Compactor,
        first_parts: &Inbox,
    ) -> Result<(), EpochError> {
        let mut is_finished = apply_parts(partition, first_parts)?;
        if !is_finished && !partition.changes().is_everything() {
            compactor.abandon(partition);
            partition.regard_all_as_created();
        }
        while !is_finished {
            let mut outbox = Outbox::default();
            self.send_part(partition, self.part_edges_max, &mut outbox);
            is_finished = apply_parts(partition, &peers.exchange(outbox).await?)?;
        }
        Ok(())
    }

    fn send_part(&mut self, partition: &mut Partition, edges_max: usize, outbox: &mut Outbox) {
        let mut to_callees = SendBuffers::default();
        let tell = |owner, expiry| to_callees.write_plain(owner, &RoutedExpiry::from(expiry));
        if !partition.continue_advance(&mut self.pending, edges_max, tell) {
            outbox.add(Unfinished(1));
        }
        outbox.post(Channel::Expiries, to_callees);
    }
}

/// Returns whether every worker has sent its last part.
fn apply_parts(partition: &mut Partition, inbox: &Inbox) -> Result<bool, EpochError> {
    for batch in inbox.plain_batches::<RoutedExpiry>(Channel::Expiries)? {
        partition.prefetch_for_change(batch.iter().flat_map(|edge| [edge.src, edge.dst]));
        if !batch.iter().all(|&expiry| partition.apply_expiry(expiry.into())) {
            return Err(EpochError::Inconsistent("calls expired that their callee never had"));
        }
    }
    Ok(inbox.sum::<Unfinished>().0 == 0)
}
