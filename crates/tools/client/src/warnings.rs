//! The warnings of calls that were acknowledged, and have less effect than their writer may think.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_api::BatchAcknowledgement;

/// A late switch makes every batch such a one, for hours.
const WARNING_PAUSE: Duration = Duration::from_secs(60);

/// How many such calls a client has written, of each kind.
#[derive(Default)]
pub(crate) struct Warnings {
    too_late: Count,
    forgotten: Count,
}

/// A total, and when it was last told.
#[derive(Default)]
struct Count(Mutex<(u64, Option<Instant>)>);

impl Warnings {
    pub(crate) fn note(&self, answer: &BatchAcknowledgement) {
        if let Some(total) = self.too_late.add(answer.too_late_for_rules) {
            tracing::warn!(
                "{total} calls so far had ended over an hour before stream time. They count in the window, but no rule \
                 on the program recent sees them"
            );
        }
        if let Some(total) = self.forgotten.add(answer.forgotten) {
            tracing::warn!(
                "{total} calls so far were left out, because they are a forgotten number's from before its forget"
            );
        }
    }

    pub(crate) fn forgotten(&self) -> u64 {
        self.forgotten.0.lock().0
    }
}

impl Count {
    /// Returns the total if it is due to be told.
    fn add(&self, calls: u64) -> Option<u64> {
        if calls == 0 {
            return None;
        }
        let (total, warned) = &mut *self.0.lock();
        *total += calls;
        warned.is_none_or(|at| at.elapsed() >= WARNING_PAUSE).then(|| {
            *warned = Some(Instant::now());
            *total
        })
    }
}
