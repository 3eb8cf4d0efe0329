//! The warning of calls that have come too late for any rule on `recent`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A late switch makes every batch such a one, for hours.
const WARNING_PAUSE: Duration = Duration::from_secs(60);

/// How many such calls a client has written, and when it last said so.
#[derive(Default)]
pub(crate) struct TooLate(Mutex<(u64, Option<Instant>)>);

impl TooLate {
    pub(crate) fn note(&self, calls: u64) {
        if calls == 0 {
            return;
        }
        let (total, warned) = &mut *self.0.lock();
        *total += calls;
        if warned.is_none_or(|at| at.elapsed() >= WARNING_PAUSE) {
            *warned = Some(Instant::now());
            tracing::warn!(
                "{total} calls so far had ended over an hour before stream time. They count in the window, but no rule \
                 on the program recent sees them"
            );
        }
    }
}
