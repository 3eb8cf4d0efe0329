//! Keeps the graph from before a leap of stream time that ended much of it, in case the leap was a mistake.
//!
//! Only earlier releases began such a hold. It lasts until an operator ends it.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use super::replica::Checkpoint;
use super::state::{ControlRecord, ControlState};

/// The checkpoints from before a leap. They, and the records from them to the leap, are kept until the hold ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeapHold {
    /// The cutoff of the leader that last changed it. A replica that lags must not undo that.
    as_of: Position,
    /// The record that made stream time leap.
    leap: Option<Position>,
    /// Newest first.
    checkpoints: Vec<Checkpoint>,
    /// Those records begin after this. `None` if nothing from before the leap was left to keep.
    log_after: Option<Position>,
}

/// The records that lead from the kept checkpoints to the graph just before a leap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WayBack {
    /// The positions after which a backup can begin to read them, oldest first. There is at least one.
    pub starts: Vec<Position>,
    /// The last position before the leap.
    pub last: Position,
}

impl WayBack {
    /// All of its positions.
    pub fn records(&self) -> RangeInclusive<Position> {
        self.starts[0] + 1..=self.last
    }
}

impl LeapHold {
    fn way_back(&self) -> Option<WayBack> {
        let newer = self.checkpoints.iter().rev().skip(1).map(|checkpoint| checkpoint.cutoff);
        Some(WayBack { starts: [self.log_after?].into_iter().chain(newer).collect(), last: self.leap? - 1 })
    }

    fn is_due(&self, cutoff: Position, leap: Option<Position>) -> bool {
        cutoff > self.as_of && leap != self.leap
    }
}

impl ControlState {
    /// What must be kept of the update log for each leap that is held, the later one first.
    pub fn ways_back(&self) -> impl Iterator<Item = WayBack> {
        [&self.later_leap_hold, &self.leap_hold].into_iter().filter_map(LeapHold::way_back)
    }

    /// The records that end the holds.
    pub fn ending_leap_holds(&self) -> Vec<ControlRecord> {
        let (cutoff, leap) = (Position::MAX, None);
        let first = self.leap_hold.leap.map(|_| ControlRecord::LeapHold { cutoff, leap });
        let later = self.later_leap_hold.leap.map(|_| ControlRecord::LaterLeapHold { cutoff, leap });
        later.into_iter().chain(first).collect()
    }

    /// Those of the later leap come first.
    pub(super) fn checkpoints_before_leaps(&self) -> impl Iterator<Item = &Checkpoint> {
        self.later_leap_hold.checkpoints.iter().chain(&self.leap_hold.checkpoints)
    }

    /// What becomes of a hold by a leader's record.
    pub(super) fn changed_hold(&self, hold: &LeapHold, cutoff: Position, leap: Option<Position>) -> LeapHold {
        if !hold.is_due(cutoff, leap) {
            return hold.clone();
        }
        let bare = LeapHold { as_of: cutoff, leap, ..LeapHold::default() };
        let Some(leap) = leap.filter(|&leap| leap > self.restored_cutoff()) else { return bare };
        let checkpoints = self.newest_checkpoints(leap - 1);
        // Until there is a checkpoint, the log is whole.
        let is_log_whole = self.checkpoints().next().is_none();
        let log_after = checkpoints.last().map(|oldest| oldest.cutoff).or(is_log_whole.then_some(0));
        LeapHold { checkpoints, log_after, ..bare }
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
        assert!(state.ways_back().eq([WayBack { starts: vec![10], last: 14 }]));
        assert!(state.held_checkpoints().map(|checkpoint| checkpoint.cutoff).eq([10]));

        state.apply(98, hold(90, None));
        state.apply(99, hold(21, Some(15)));
        assert_eq!(state.ways_back().count(), 0);
    }

    #[test]
    fn a_later_leap_has_its_own_checkpoints_and_both_last_until_an_operator_ends_them() {
        let saved = |base| ControlRecord::Checkpoint { epoch: 1, term: 0, base, head: base, cutoff: 10 * base };
        let mut records = Vec::from_iter((1..14).map(saved));
        records.insert(7, ControlRecord::LaterLeapHold { cutoff: 80, leap: Some(75) });
        records.insert(1, ControlRecord::LeapHold { cutoff: 20, leap: Some(15) });
        records.insert(0, ControlRecord::Claim(Arc::new(Epoch::on_machines(["m"]))));
        let mut state = ControlState::default();
        records.into_iter().zip(1..).for_each(|(record, at)| state.apply(at, record));
        assert!(state.ways_back().map(|way| (way.starts, way.last)).eq([(vec![50, 60, 70], 74), (vec![10], 14)]));
        state.ending_leap_holds().into_iter().zip(90..).for_each(|(record, at)| state.apply(at, record));
        assert_eq!((state.ways_back().count(), state.held_checkpoints().count()), (0, 0));
    }
}
