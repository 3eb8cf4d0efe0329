//! Kafka's clients time their reconnections by the date. Once that is set back, an attempt that failed before lies in the
//! future, and the process does not try that node again until the date has caught up. Only a new process forgets that.

use std::time::{Duration, Instant, SystemTime};

/// How long a broker may be out before its date is blamed. A date that catches up as soon is waited for.
const PATIENCE: Duration = Duration::from_secs(15);

/// Tells whether one process of Kafka may be waiting for the date.
#[derive(Default)]
pub(super) struct DateWatch {
    /// The latest date that the process has lived through.
    latest: Option<SystemTime>,
    /// Since when it has been out while the date was well before that.
    suspect_since: Option<Instant>,
    is_stalled: bool,
}

impl DateWatch {
    pub fn note(&mut self, date: SystemTime, now: Instant, is_out: bool) {
        self.latest = self.latest.max(Some(date));
        let is_suspect = is_out && self.latest > Some(date + PATIENCE);
        self.suspect_since = self.suspect_since.or(Some(now)).filter(|_| is_suspect);
        self.is_stalled = self.suspect_since.is_some_and(|since| now - since >= PATIENCE);
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }
}
