//! Where the window ends, and whether older calls are taken. Gateways judge every call's date by these.
//!
//! They are no part of what the update log means: a call that is logged counts, whatever they say.

use serde::{Deserialize, Serialize};
use tidewater_host::Address;
use tidewater_model::time_jump::stride;
use tidewater_model::{Time, Until, date};

use super::state::{ControlRecord, ControlState};
use crate::limits::control_starts::REMEMBERED_MAX;
use crate::results::StreamTime;

/// However short the window, a stream that is this many seconds behind is at the present.
const LIVE_LAG_MIN: Time = 60;

/// Where the window ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowEnd {
    /// The present, or a date.
    pub until: Until,
    /// A gateway logs this before the first call. So while it is false no call is on its way into the log, not even from
    /// a gateway that is frozen, and `until` may go back.
    pub has_calls: bool,
}

/// Why the window's end cannot be moved there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum AdvanceError {
    #[error(
        "the window's end is {from}, and it has had calls, so it cannot go back. For history, give a new cluster \
         `--until {to}`"
    )]
    Back { from: Until, to: Until },
    #[error("{} is in the future, and the window could never come back from there. For live calls, give `now`", date(*.0))]
    Future(Time),
}

impl WindowEnd {
    /// For a cluster that has none logged: one of an earlier release, or from a backup up to some position. It follows
    /// the present only if it did when it last ran. Otherwise the next call's date could end the graph.
    pub fn inferred(stream: StreamTime, edges: u64, window: Time, last_ran: Time) -> Self {
        // A loader that had no times may have given every call the time 0.
        let is_empty = stream.time == 0 && edges == 0;
        let is_live = stream.is_live || last_ran.saturating_sub(stream.time) <= stride(window).max(LIVE_LAG_MIN);
        let until = if is_live || is_empty { Until::Now } else { Until::Date(stream.time) };
        Self { until, has_calls: !is_empty || stream.waiting.is_some() }
    }

    /// What it is once all calls have been undone.
    pub fn emptied(self) -> Self {
        Self { until: if self.until == Until::NowOnceReplayed { Until::Now } else { self.until }, has_calls: false }
    }

    /// What it is once an undo has left only calls that are older than the window.
    pub fn replaying_again(self) -> Self {
        Self {
            until: if self.until == Until::Now && self.has_calls { Until::NowOnceReplayed } else { self.until },
            ..self
        }
    }

    /// Where it is after an operator's order.
    pub fn advanced(self, to: Until, present: Time) -> Result<Self, AdvanceError> {
        let back = AdvanceError::Back { from: self.until, to };
        match (self.until, to) {
            _ if !self.has_calls => {}
            (Until::Date(from), Until::Date(to)) if from > present && to >= from => {}
            (_, Until::Date(to)) if to > present => return Err(AdvanceError::Future(to)),
            (Until::Now | Until::NowOnceReplayed, Until::Date(_)) => return Err(back),
            (Until::Date(from), Until::Date(to)) if to < from => return Err(back),
            (Until::Date(from), Until::Now) if present < from => return Err(back),
            _ => {}
        }
        Ok(Self { until: to, ..self })
    }
}

/// What the control log says of the dates that are taken.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Dates {
    /// Counts the changes of either.
    revision: u64,
    end: Option<WindowEnd>,
    take_old_calls: bool,
    /// What each coordinator was last started with, latest last.
    starts: Vec<(Address, bool)>,
}

impl Dates {
    pub(super) fn set_end(&mut self, revision: u64, end: WindowEnd) {
        if revision == self.revision + 1 {
            (self.revision, self.end) = (revision, Some(end));
        }
    }

    pub(super) fn note_start(&mut self, revision: u64, coordinator: Address, take_old_calls: bool) {
        if revision == self.revision + 1 {
            (self.revision, self.take_old_calls) = (revision, take_old_calls);
            self.starts.retain(|(other, _)| *other != coordinator);
            self.starts.push((coordinator, take_old_calls));
            self.starts.drain(..self.starts.len().saturating_sub(REMEMBERED_MAX));
        }
    }
}

impl ControlState {
    /// `None` without a window, and until it has been [inferred](WindowEnd::inferred).
    pub fn window_end(&self) -> Option<WindowEnd> {
        self.dates.end
    }

    /// Whether calls are taken that will have ended by the window's end.
    pub fn takes_old_calls(&self) -> bool {
        self.dates.take_old_calls
    }

    /// The record that replaces this state's end of the window, and no later one.
    pub fn moving_window_end(&self, end: WindowEnd) -> ControlRecord {
        ControlRecord::WindowEnd { revision: self.dates.revision + 1, end }
    }

    /// The record that asks for a coordinator's `take_old_calls`, unless its last start has asked for the same.
    pub fn due_old_calls(&self, coordinator: &Address, are_taken: bool) -> Option<ControlRecord> {
        let (revision, coordinator) = (self.dates.revision + 1, coordinator.clone());
        let is_new = !self.dates.starts.contains(&(coordinator.clone(), are_taken));
        is_new.then_some(ControlRecord::OldCalls { revision, coordinator, are_taken })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRESENT: Time = 1_000_000;

    #[test]
    fn a_window_goes_anywhere_until_it_has_calls_and_then_neither_back_nor_into_the_future() {
        let ends = [Until::Date(10), Until::Date(20), Until::Now, Until::Date(PRESENT + 10), Until::Date(PRESENT + 20)];
        let allowed = ends.map(|until| {
            assert!(ends.iter().all(|&to| WindowEnd { until, has_calls: false }.advanced(to, PRESENT).is_ok()));
            ends.map(|to| u8::from(WindowEnd { until, has_calls: true }.advanced(to, PRESENT).is_ok()))
        });
        assert_eq!(allowed, [[1, 1, 1, 0, 0], [0, 1, 1, 0, 0], [0, 0, 1, 0, 0], [0, 0, 0, 1, 1], [0, 0, 0, 0, 1]]);
    }

    #[test]
    fn of_a_first_call_and_a_move_back_only_the_earlier_counts() {
        let mut empty = ControlState::default();
        empty.apply(1, empty.moving_window_end(WindowEnd { until: Until::Now, has_calls: false }));
        let call = WindowEnd { until: Until::Now, has_calls: true };
        let back = WindowEnd { until: Until::Date(10), has_calls: false };
        for [first, second] in [[call, back], [back, call]] {
            let mut state = empty.clone();
            state.apply(2, empty.moving_window_end(first));
            state.apply(3, empty.moving_window_end(second));
            assert_eq!(state.window_end(), Some(first));
        }
    }

    #[test]
    fn the_restart_of_a_coordinator_whose_setting_is_out_of_date_changes_nothing() {
        let mut state = ControlState::default();
        let taken =
            [("a", true), ("b", true), ("a", false), ("b", true), ("b", false), ("b", true)].map(|(name, own)| {
                state.due_old_calls(&name.into(), own).into_iter().for_each(|it| state.apply(state.position() + 1, it));
                state.takes_old_calls()
            });
        assert_eq!(taken, [true, true, false, false, false, true]);
    }

    #[test]
    fn an_earlier_releases_cluster_follows_the_present_only_if_it_did_or_has_no_calls() {
        let until = |time, edges, is_live| {
            WindowEnd::inferred(StreamTime { time, is_live, ..StreamTime::default() }, edges, 7_000, PRESENT).until
        };
        assert_eq!([until(0, 0, false), until(5, 1, true), until(PRESENT - 700, 1, false)], [Until::Now; 3]);
        assert_eq!([until(PRESENT - 701, 1, false), until(0, 1, false)], [PRESENT - 701, 0].map(Until::Date));
    }
}
