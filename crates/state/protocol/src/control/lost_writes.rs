//! Anchored records that a coordinator has found the update log to lack.
//!
//! A loss that is logged here stops every replica however late it was found, until the log has the record again or an
//! operator has given the anchor up.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use super::replica::{Dismissal, Halt};
use super::state::ControlState;
use crate::record_id::RecordId;

/// Stands for the checksum of a write that was lost before a restore, in logs of which no anchor binds this cluster.
const INHERITED: u64 = u64::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostWrites {
    /// Those that stop the cluster, each with what to say of it.
    open: BTreeMap<RecordId, Halt>,
    /// Kept for good, since a gateway may bring one up again at any time.
    accepted: BTreeSet<RecordId>,
}

impl LostWrites {
    pub fn open(&self) -> impl Iterator<Item = RecordId> {
        self.open.keys().copied()
    }

    pub fn accepted(&self) -> impl DoubleEndedIterator<Item = RecordId> {
        self.accepted.iter().copied()
    }

    /// How many losses of this cluster's own logs have been accepted.
    pub fn accepted_count(&self) -> usize {
        self.accepted().filter(|write| write.checksum != INHERITED).count()
    }

    /// The positions of the writes that a copy of the log lacks, if it has all that was acknowledged up to `confirmed`.
    pub fn missing_from_copy(&self, confirmed: Position) -> BTreeSet<Position> {
        self.open().filter(|write| write.position > confirmed).chain(self.accepted()).map(|it| it.position).collect()
    }

    pub fn is_accepted(&self, write: RecordId) -> bool {
        self.accepted.contains(&write)
    }

    pub(crate) fn is_open_at(&self, position: Position) -> bool {
        self.open().any(|write| write.position == position)
    }

    /// Why no epoch may run, if none may.
    pub fn halt(&self) -> Option<&Halt> {
        self.open.values().next()
    }
}

impl ControlState {
    pub(super) fn note_lost(&mut self, write: RecordId) {
        if self.lost_writes.is_accepted(write) {
            return;
        }
        let reason = format!(
            "the update log is not what it was: it has lost the write that was acknowledged at position {0}, and perhaps \
             others around it. Put the newer log back if nothing has been served in its place, or run `tidewater \
             rebuild`. Otherwise restore a backup, or run `tidewater skip {0} --accept-loss` and have the writers send \
             again what they sent around then",
            write.position
        );
        self.lost_writes.open.insert(write, Halt { reason, unreadable: None, is_shared: true });
        let running = self.replicas.iter_mut().filter(|replica| replica.is_running(replica.epoch_number()));
        running.for_each(|replica| replica.dismiss(Dismissal::WriteLost));
        self.revision += 1;
    }

    pub(super) fn inherit_losses(&mut self, positions: BTreeSet<Position>) {
        self.lost_writes.accepted =
            positions.into_iter().map(|position| RecordId { position, checksum: INHERITED }).collect();
    }

    pub(super) fn note_found(&mut self, write: RecordId) {
        if self.lost_writes.open.remove(&write).is_some() {
            self.look_at_the_log_again();
        }
    }

    /// Gives up the anchors. Each coordinator may have reported the one loss by another record, so all are accepted.
    pub(super) fn accept_losses(&mut self) {
        let LostWrites { open, accepted } = &mut self.lost_writes;
        accepted.extend(std::mem::take(open).into_keys());
        self.forget_undeclared_cutoffs();
        self.forget_undeclared_undos();
        self.look_at_the_log_again();
    }

    /// A leader may have halted on the same loss. If it was something else, the next epoch halts again.
    fn look_at_the_log_again(&mut self) {
        for replica in &mut self.replicas {
            if replica.halted.take_if(|halt| halt.is_shared).is_some() {
                replica.dismiss(Dismissal::WriteLost);
            }
        }
        self.revision += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::control::state::ControlRecord;
    use crate::epoch::Epoch;

    #[test]
    fn a_loss_stops_every_epoch_until_the_write_is_found_or_just_that_loss_is_accepted() {
        let claim = |number| ControlRecord::Claim(Arc::new(Epoch { number, ..Epoch::on_machines(["m"]) }));
        let skip = |position, accepts_loss| ControlRecord::Skip { position, accepts_loss, log_end: 9 };
        let [write, rival] = [&b"write"[..], b"rival"].map(|payload| RecordId::new(7, payload));
        let halt = Halt { reason: String::new(), unreadable: None, is_shared: true };
        let mut state = ControlState::default();
        for (record, is_halted, epoch) in [
            (claim(1), false, 1),
            (ControlRecord::Lost(write), true, 1),
            (claim(2), true, 1),
            (ControlRecord::Found(rival), true, 1),
            (ControlRecord::Found(write), false, 1),
            (claim(2), false, 2),
            (ControlRecord::Halt { epoch: 2, halt }, true, 2),
            (ControlRecord::Lost(write), true, 2),
            (skip(7, false), true, 2),
            (skip(8, true), true, 2),
            (skip(7, true), false, 2),
            (claim(3), false, 3),
            (ControlRecord::Lost(write), false, 3),
            (ControlRecord::Lost(rival), true, 3),
        ] {
            state.apply(state.position + 1, record.clone());
            assert_eq!((state.halt_in_force().is_some(), state.epoch_number()), (is_halted, epoch), "{record:?}");
            assert!(!(is_halted && state.replica(0).is_running(epoch)) && state.skipped.is_empty(), "{record:?}");
        }
    }
}
