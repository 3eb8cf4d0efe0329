//! Comparing the update log with the last write that each gateway has acknowledged.
//!
//! A gateway that runs on may be all that knows of a write, if the log has gone back together with the witnesses' disks.

use std::collections::VecDeque;

use tidewater_cluster::control::Control;
use tidewater_host::LogName;
use tidewater_protocol::anchor::{Anchors, LogRange, Objection};

use super::{Followed, Witness};
use crate::limits::witness_last_writes::OLD_ANCHORS_MAX;

const GATEWAY: &str = "a gateway";

/// Anchors from before the chain that the log has been compared with. An idle gateway names the same one every second,
/// and each comparison would take a reader of the log.
#[derive(Default)]
pub(super) struct OldAnchors(VecDeque<LogRange>);

impl Followed {
    /// Takes note that the log contains the first of the required anchors.
    pub(super) fn pass_required(&mut self) {
        if let Some((range, _)) = self.required.pop_front().filter(|&(range, _)| self.is_old(range)) {
            self.old_anchors.0.truncate(OLD_ANCHORS_MAX - 1);
            self.old_anchors.0.push_front(range);
        }
    }

    /// Whether a gateway has named a recent write that has yet to be found. No other record may get a vote in its place.
    pub(super) fn is_missing_a_write(&self) -> bool {
        self.required_write().is_some_and(|range| !self.is_old(range) && !self.contains(range))
    }

    fn required_write(&self) -> Option<LogRange> {
        self.required.iter().find(|(_, holder)| holder == GATEWAY).map(|(range, _)| *range)
    }

    fn contains(&self, range: LogRange) -> bool {
        self.chain.compare(range) == Some(Ok(())) || self.old_anchors.0.contains(&range)
    }

    fn is_old(&self, range: LogRange) -> bool {
        self.chain.compare(range) == Some(Err(Objection::TooOld))
    }
}

impl Witness {
    /// Returns once the update log is known to contain a gateway's last write, need not contain it, or has lost something.
    pub(super) async fn compare_last_write(&self, control: &Control, write: Anchors) {
        let range = write.ranges.updates;
        loop {
            // One gateway's write is required at a time, so that a witness which lags does not queue them all.
            let waiting = self.known.until(|known| {
                let is_settled = known.logs.updates.contains(range) || known.loss(LogName::Updates).is_some();
                (is_settled || known.logs.updates.required_write().is_none()).then_some(is_settled)
            });
            let binds =
                || control.read(|state| write.binds(state) && !state.lost_writes().is_accepted(range.last_record()));
            if waiting.await || !binds() {
                return;
            }
            self.known.update(|known| known.logs.updates.required.push_back((range, GATEWAY.into())));
        }
    }
}
