//! Keeps the graph from before a jump of stream time that ended much of it, in case the time jump was a mistake.
//!
//! Only earlier releases began such a hold. It lasts until an operator ends it.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use super::replica::Checkpoint;
use super::state::{ControlRecord, ControlState};

/// The checkpoints from before a time jump. They, and the records from them to the time jump, are kept until the hold ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeJumpHold {
    /// The cutoff of the leader that last changed it. A replica that lags must not undo that.
    as_of: Position,
    /// The record that made stream time jump.
    time_jump: Option<Position>,
    /// Newest first.
    checkpoints: Vec<Checkpoint>,
    /// Those records begin after this. `None` if nothing from before the time jump was left to keep.
    log_after: Option<Position>,
}

/// The records that lead from the kept checkpoints to the graph just before a time jump.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WayBack {
    /// The positions after which a backup can begin to read them, oldest first. There is at least one.
    pub starts: Vec<Position>,
    /// The last position before the time jump.
    pub last: Position,
}

impl WayBack {
    /// All of its positions.
    pub fn records(&self) -> RangeInclusive<Position> {
        self.starts[0] + 1..=self.last
    }
}

impl TimeJumpHold {
    fn way_back(&self) -> Option<WayBack> {
        let newer = self.checkpoints.iter().rev().skip(1).map(|checkpoint| checkpoint.cutoff);
        Some(WayBack { starts: [self.log_after?].into_iter().chain(newer).collect(), last: self.time_jump? - 1 })
    }

    fn is_due(&self, cutoff: Position, time_jump: Option<Position>) -> bool {
        cutoff > self.as_of && time_jump != self.time_jump
    }
}

impl ControlState {
    /// What must be kept of the update log for each time jump that is held, the later one first.
    pub fn ways_back(&self) -> impl Iterator<Item = WayBack> {
        [&self.later_time_jump_hold, &self.time_jump_hold].into_iter().filter_map(TimeJumpHold::way_back)
    }

    /// The records that end the holds.
    pub fn ending_time_jump_holds(&self) -> Vec<ControlRecord> {
        let (cutoff, time_jump) = (Position::MAX, None);
        let first = self.time_jump_hold.time_jump.map(|_| ControlRecord::TimeJumpHold { cutoff, time_jump });
        let later = self.later_time_jump_hold.time_jump.map(|_| ControlRecord::LaterTimeJumpHold { cutoff, time_jump });
        later.into_iter().chain(first).collect()
    }

    /// Those of the later time jump come first.
    pub(super) fn checkpoints_before_time_jumps(&self) -> impl Iterator<Item = &Checkpoint> {
        self.later_time_jump_hold.checkpoints.iter().chain(&self.time_jump_hold.checkpoints)
    }

    /// What becomes of a hold by a leader's record.
    pub(super) fn changed_hold(
        &self,
        hold: &TimeJumpHold,
        cutoff: Position,
        time_jump: Option<Position>,
    ) -> TimeJumpHold {
        if !hold.is_due(cutoff, time_jump) {
            return hold.clone();
        }
        let bare = TimeJumpHold { as_of: cutoff, time_jump, ..TimeJumpHold::default() };
        let Some(time_jump) = time_jump.filter(|&time_jump| time_jump > self.restored_cutoff()) else { return bare };
        let checkpoints = self.newest_checkpoints(time_jump - 1);
        // Until there is a checkpoint, the log is whole.
        let is_log_whole = self.checkpoints().next().is_none();
        let log_after = checkpoints.last().map(|oldest| oldest.cutoff).or(is_log_whole.then_some(0));
        TimeJumpHold { checkpoints, log_after, ..bare }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::epoch::Epoch;

    #[test]
    fn the_checkpoint_before_a_time_jump_outlasts_newer_ones_and_a_replica_that_lags() {
        let saved = |base| ControlRecord::Checkpoint { epoch: 1, term: 0, base, head: base, cutoff: 10 * base };
        let hold = |cutoff, time_jump| ControlRecord::TimeJumpHold { cutoff, time_jump };
        let claim = ControlRecord::Claim(Arc::new(Epoch::on_machines(["m"])));
        let records = [claim, saved(1), saved(2), hold(21, Some(15)), hold(12, None)];
        let mut state = ControlState::default();
        records.into_iter().chain((3..9).map(saved)).zip(1..).for_each(|(record, at)| state.apply(at, record));
        assert!(state.ways_back().eq([WayBack { starts: vec![10], last: 14 }]));
        assert!(state.held_checkpoints().map(|checkpoint| checkpoint.cutoff).eq([10]));

        state.apply(98, hold(90, None));
        state.apply(99, hold(21, Some(15)));
        assert_eq!(state.ways_back().count(), 0);
    }

    #[test]
    fn a_later_time_jump_has_its_own_checkpoints_and_both_last_until_an_operator_ends_them() {
        let saved = |base| ControlRecord::Checkpoint { epoch: 1, term: 0, base, head: base, cutoff: 10 * base };
        let mut records = Vec::from_iter((1..14).map(saved));
        records.insert(7, ControlRecord::LaterTimeJumpHold { cutoff: 80, time_jump: Some(75) });
        records.insert(1, ControlRecord::TimeJumpHold { cutoff: 20, time_jump: Some(15) });
        records.insert(0, ControlRecord::Claim(Arc::new(Epoch::on_machines(["m"]))));
        let mut state = ControlState::default();
        records.into_iter().zip(1..).for_each(|(record, at)| state.apply(at, record));
        assert!(state.ways_back().map(|way| (way.starts, way.last)).eq([(vec![50, 60, 70], 74), (vec![10], 14)]));
        state.ending_time_jump_holds().into_iter().zip(90..).for_each(|(record, at)| state.apply(at, record));
        assert_eq!((state.ways_back().count(), state.held_checkpoints().count()), (0, 0));
    }
}
