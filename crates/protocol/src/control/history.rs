//! The latest epochs and their times, kept in the control log so that every gateway tells operators the same history.

use serde::{Deserialize, Serialize};

use super::state::ControlState;
use crate::epoch::Epoch;

/// Every node that follows the control log holds the history, and so does every snapshot and assignment.
const EPOCHS_KEPT: usize = 25;

/// What operators are told of an epoch. No decision rests on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastEpoch {
    /// Its number.
    pub number: u64,
    /// The replica whose epoch it is.
    pub replica: usize,
    /// Why it was claimed.
    pub reason: String,
    /// How many workers it has.
    pub worker_count: usize,
    /// Whether it has completed a superstep.
    pub is_ready: bool,
    /// When it was claimed, in Unix milliseconds by the active coordinator's clock, if that has been logged.
    pub claimed_ms: Option<u64>,
    /// The same for its first completed superstep.
    pub ready_ms: Option<u64>,
}

/// Something that happens once to an epoch, whose number it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochEvent {
    /// Its claim was accepted.
    Claimed(u64),
    /// It completed its first superstep.
    Ready(u64),
}

impl ControlState {
    /// The events of the history that have no time.
    pub fn undated_events(&self) -> impl Iterator<Item = EpochEvent> {
        self.history.iter().flat_map(|past| {
            let claimed = past.claimed_ms.is_none().then_some(EpochEvent::Claimed(past.number));
            let ready = (past.is_ready && past.ready_ms.is_none()).then_some(EpochEvent::Ready(past.number));
            claimed.into_iter().chain(ready)
        })
    }

    pub(super) fn add_to_history(&mut self, epoch: &Epoch) {
        if self.history.len() == EPOCHS_KEPT {
            self.history.remove(0);
        }
        self.history.push(PastEpoch {
            number: epoch.number,
            replica: epoch.replica,
            reason: epoch.reason.clone(),
            worker_count: epoch.members.len(),
            is_ready: false,
            claimed_ms: None,
            ready_ms: None,
        });
    }

    /// Notes a completed superstep. A leader that has been replaced may still log one, and that does not count.
    pub(super) fn note_ready(&mut self, epoch: u64) {
        let is_running = self.replicas.iter().any(|replica| replica.is_running(epoch));
        if let Some(past) = self.past_epoch(epoch) {
            past.is_ready |= is_running;
        }
    }

    /// The first time that the active coordinator gives an event stands.
    pub(super) fn date(&mut self, term: u64, event: EpochEvent, unix_ms: u64) {
        let time = match event {
            _ if term != self.term => None,
            EpochEvent::Claimed(epoch) => self.past_epoch(epoch).map(|past| &mut past.claimed_ms),
            EpochEvent::Ready(epoch) => self.past_epoch(epoch).map(|past| &mut past.ready_ms),
        };
        if let Some(time) = time {
            time.get_or_insert(unix_ms);
        }
    }

    fn past_epoch(&mut self, number: u64) -> Option<&mut PastEpoch> {
        self.history.iter_mut().rfind(|past| past.number == number)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::EpochEvent::{Claimed, Ready};
    use super::*;
    use crate::control::state::ControlRecord;

    fn claim(number: u64) -> ControlRecord {
        ControlRecord::Claim(Arc::new(Epoch { number, ..Epoch::on_machines(["m"]) }))
    }

    fn after(records: impl IntoIterator<Item = ControlRecord>) -> ControlState {
        let mut state = ControlState::default();
        records.into_iter().for_each(|record| state.apply(state.position + 1, record));
        state
    }

    #[test]
    fn a_replaced_leader_and_a_deposed_coordinator_change_no_history() {
        let dated = |term, unix_ms| ControlRecord::Dated { term, event: Claimed(1), unix_ms };
        let complete = |epoch| ControlRecord::Complete { epoch, term: 0, superstep: 1 };
        let take_over = ControlRecord::TakeOver { term: 1, coordinator: "c".into() };
        let state =
            after([take_over, claim(1), dated(0, 5), dated(1, 6), dated(1, 7), claim(2), complete(1), complete(2)]);
        let told = state.history.iter().map(|past| (past.claimed_ms, past.is_ready));
        assert_eq!(Vec::from_iter(told), [(Some(6), false), (None, true)]);
        assert_eq!(Vec::from_iter(state.undated_events()), [Claimed(2), Ready(2)]);
    }

    #[test]
    fn only_the_latest_epochs_are_kept() {
        let state = after((1..=EPOCHS_KEPT as u64 + 2).map(claim));
        assert_eq!((state.history.len(), state.history[0].number), (EPOCHS_KEPT, 3));
    }
}
