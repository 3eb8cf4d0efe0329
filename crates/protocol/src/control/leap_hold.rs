//! Keeps the graph from before a leap of stream time that ended much of it, in case the leap was a mistake.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use super::replica::Checkpoint;
use super::state::{ControlRecord, ControlState};

/// The checkpoints from before a leap. They, and the log after them, are kept until a leader ends the hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeapHold {
    /// The cutoff of the leader that last changed it. A replica that lags must not undo that.
    as_of: Position,
    /// The record that made stream time leap.
    leap: Option<Position>,
    /// Newest first.
    checkpoints: Vec<Checkpoint>,
    /// The update log is kept after this. `None` if nothing from before the leap was left to keep.
    log_after: Option<Position>,
}

impl LeapHold {
    pub(super) fn checkpoints(&self) -> &[Checkpoint] {
        &self.checkpoints
    }

    pub(super) fn log_after(&self) -> Option<Position> {
        self.log_after
    }
}

impl ControlState {
    /// The last position before a leap that ended much of the graph, while a backup can still be made up to there.
    pub fn position_before_leap(&self) -> Option<Position> {
        self.leap_hold.log_after.and(self.leap_hold.leap).map(|leap| leap - 1)
    }

    /// The records that lead from the last checkpoint before that leap to the graph just before it.
    pub fn records_before_leap(&self) -> Option<RangeInclusive<Position>> {
        let saved = self.leap_hold.checkpoints.first().map_or(0, |newest| newest.cutoff);
        Some(saved.max(self.restored_cutoff()) + 1..=self.position_before_leap()?)
    }

    /// What a leader must log, if the graph from before `leap` is to be kept as of its `cutoff`.
    pub fn due_leap_hold(&self, cutoff: Position, leap: Option<Position>) -> Option<ControlRecord> {
        let is_due = cutoff > self.leap_hold.as_of && leap != self.leap_hold.leap;
        is_due.then_some(ControlRecord::LeapHold { cutoff, leap })
    }

    pub(super) fn hold_for_leap(&mut self, cutoff: Position, leap: Option<Position>) {
        if self.due_leap_hold(cutoff, leap).is_none() {
            return;
        }
        self.leap_hold = LeapHold { as_of: cutoff, leap, ..LeapHold::default() };
        let Some(leap) = leap.filter(|&leap| leap > self.restored_cutoff()) else { return };
        let checkpoints = self.newest_checkpoints(leap - 1);
        // Until there is a checkpoint, the log is whole.
        let is_log_whole = self.checkpoints().next().is_none();
        self.leap_hold.log_after = checkpoints.last().map(|oldest| oldest.cutoff).or(is_log_whole.then_some(0));
        self.leap_hold.checkpoints = checkpoints;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::epoch::Epoch;

    #[test]
    fn the_checkpoint_before_a_leap_outlasts_newer_ones_and_a_replica_that_lags() {
        let saved = |base| ControlRecord::Checkpoint { epoch: 1, term: 0, base, head: base, cutoff: 10 * base };
        let hold = |cutoff, leap| ControlRecord::LeapHold { cutoff, leap };
        let claim = ControlRecord::Claim(Arc::new(Epoch::on_machines(["m"])));
        let records = [claim, saved(1), saved(2), hold(21, Some(15)), hold(12, None)];
        let mut state = ControlState::default();
        records.into_iter().chain((3..9).map(saved)).zip(1..).for_each(|(record, at)| state.apply(at, record));
        assert_eq!((state.position_before_leap(), state.held_position()), (Some(14), Some(10)));
        assert!(state.held_checkpoints().map(|checkpoint| checkpoint.cutoff).eq([10]));

        state.apply(98, hold(90, None));
        state.apply(99, hold(21, Some(15)));
        assert_eq!((state.position_before_leap(), state.held_position()), (None, None));
    }
}
