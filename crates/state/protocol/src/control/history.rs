//! The latest epochs, repairs and resizes, and their times, kept in the control log so that every gateway tells operators the same history.

use serde::{Deserialize, Serialize};

use super::state::ControlState;
use crate::epoch::Epoch;
use crate::term::Amendment;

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

/// What operators are told of a repair or a resize, which takes no new epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastAmendment {
    /// Its first term.
    pub term: u64,
    /// The epoch as amended, with the amendment's reason and times. It is ready once the repair or the resize is over.
    pub epoch: PastEpoch,
}

/// Something that happens once to an epoch, whose number it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochEvent {
    /// Its claim was accepted.
    Claimed(u64),
    /// It completed its first superstep.
    Ready(u64),
    /// A repair or a resize began with the term that it also holds.
    Amended(u64, u64),
    /// That repair or resize was over.
    Settled(u64, u64),
}

impl PastEpoch {
    fn new(epoch: &Epoch, reason: &str) -> Self {
        Self {
            number: epoch.number,
            replica: epoch.replica,
            reason: reason.into(),
            worker_count: epoch.members.len() - epoch.term.draining.len(),
            is_ready: false,
            claimed_ms: None,
            ready_ms: None,
        }
    }

    /// Its beginning and its readiness.
    pub fn events(&self) -> [EpochEvent; 2] {
        [EpochEvent::Claimed(self.number), EpochEvent::Ready(self.number)]
    }
}

impl PastAmendment {
    /// Its beginning and its end.
    pub fn events(&self) -> [EpochEvent; 2] {
        [EpochEvent::Amended(self.epoch.number, self.term), EpochEvent::Settled(self.epoch.number, self.term)]
    }
}

fn keep<T>(history: &mut Vec<T>, entry: T) {
    if history.len() == EPOCHS_KEPT {
        history.remove(0);
    }
    history.push(entry);
}

impl ControlState {
    /// The latest repairs and resizes, oldest first.
    pub fn past_amendments(&self) -> &[PastAmendment] {
        &self.past_amendments
    }

    /// The events of the history that have no time.
    pub fn undated_events(&self) -> impl Iterator<Item = EpochEvent> {
        let epochs = self.history.iter().map(|past| (past.events(), past));
        let amendments = self.past_amendments.iter().map(|past| (past.events(), &past.epoch));
        epochs.chain(amendments).flat_map(|([claimed, ready], past)| {
            let claimed = past.claimed_ms.is_none().then_some(claimed);
            claimed.into_iter().chain((past.is_ready && past.ready_ms.is_none()).then_some(ready))
        })
    }

    pub(super) fn add_to_history(&mut self, epoch: &Epoch) {
        keep(&mut self.history, PastEpoch::new(epoch, &epoch.reason));
    }

    /// A resize takes several terms, of which only the first changes who is to work.
    pub(super) fn note_amendment(&mut self, amendment: &Amendment, amended: &Epoch) {
        let Amendment { term, joining, draining, resizing, is_repair, .. } = amendment;
        if *is_repair || !joining.is_empty() || !draining.is_empty() {
            let epoch = PastEpoch::new(amended, resizing.as_deref().unwrap_or_default());
            keep(&mut self.past_amendments, PastAmendment { term: *term, epoch });
        }
    }

    /// Notes that an epoch's latest repair or resize is over.
    pub(super) fn note_settled(&mut self, epoch: u64) {
        if let Some(past) = self.past_amendments.iter_mut().rfind(|past| past.epoch.number == epoch) {
            past.epoch.is_ready = true;
        }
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
        let epochs = self.history.iter_mut().map(|past| (past.events(), past));
        let amendments = self.past_amendments.iter_mut().map(|past| (past.events(), &mut past.epoch));
        let mut times = epochs
            .chain(amendments)
            .flat_map(|([claimed, ready], past)| [(claimed, &mut past.claimed_ms), (ready, &mut past.ready_ms)]);
        if let Some((_, time)) = times.rfind(|(other, _)| *other == event && term == self.term) {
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
