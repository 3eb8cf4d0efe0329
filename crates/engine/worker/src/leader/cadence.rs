//! How soon one superstep may follow another. It does no I/O.
//!
//! A superstep's exchanges cost about the same whatever is in them. Under a thin stream, supersteps that ran back to
//! back would spend most of the workers' time and traffic on saying nothing. Under a thick one, they
//! would spend whatever a quicker superstep saves. See `journal/exchanges.md` and `journal/superstep-size.md`.

use std::time::Duration;

use crate::limits::leader_cadence::{INTERVAL_MAX, INTERVAL_MIN, INTERVAL_PER_WORKER};

const UPDATES_PER_WORKER: u64 = 128;
/// After a lull, so many more supersteps follow the first at once. Someone who makes a few writes never waits.
const BURST: u32 = 4;

/// The leader's waits between supersteps.
pub(super) struct Cadence {
    full_batch: u64,
    /// For fewer updates than that.
    thin: TokenBucket,
    any: TokenBucket,
}

impl Cadence {
    pub(super) fn new(workers: usize) -> Self {
        let bucket = |interval| TokenBucket { interval, refilled: Duration::ZERO };
        Self {
            full_batch: UPDATES_PER_WORKER * workers as u64,
            thin: bucket((INTERVAL_PER_WORKER * workers as u32).clamp(INTERVAL_MIN, INTERVAL_MAX)),
            any: bucket(INTERVAL_MIN),
        }
    }

    /// So many updates are worth a superstep after the least delay.
    pub(super) fn full_batch(&self) -> u64 {
        self.full_batch
    }

    /// How long they must wait.
    pub(super) fn least_delay(&self, now: Duration) -> Duration {
        self.any.delay(now)
    }

    /// How long fewer than that must wait.
    pub(super) fn delay(&self, now: Duration) -> Duration {
        self.thin.delay(now).max(self.least_delay(now))
    }

    /// Takes note that updates have begun a superstep.
    pub(super) fn note_superstep(&mut self, now: Duration) {
        self.thin.take(now);
        self.any.take(now);
    }
}

struct TokenBucket {
    interval: Duration,
    /// When it will be full again.
    refilled: Duration,
}

impl TokenBucket {
    fn delay(&self, now: Duration) -> Duration {
        self.refilled.saturating_sub(now + self.interval * BURST)
    }

    /// Supersteps that did not wait run up no debt beyond one interval.
    fn take(&mut self, now: Duration) {
        self.refilled = self.refilled.clamp(now, now + self.interval * BURST) + self.interval;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds that each of a run of supersteps waits, if they take no time.
    fn delays(cadence: &mut Cadence, mut now: Duration, delay: fn(&Cadence, Duration) -> Duration) -> [u128; 8] {
        [(); 8].map(|()| {
            let delay = delay(cadence, now);
            now += delay;
            cadence.note_superstep(now);
            delay.as_millis()
        })
    }

    #[test]
    fn a_few_writes_never_wait_and_a_thin_stream_gets_one_superstep_an_interval() {
        let cadence = &mut Cadence::new(10);
        for second in [0, 1] {
            assert_eq!(delays(cadence, Duration::from_secs(second), Cadence::delay), [0, 0, 0, 0, 0, 45, 45, 45]);
        }
    }

    #[test]
    fn no_stream_gets_supersteps_closer_than_the_least_interval() {
        for (workers, delay) in [(1, Cadence::delay as fn(&_, _) -> _), (10, Cadence::least_delay)] {
            assert_eq!(delays(&mut Cadence::new(workers), Duration::ZERO, delay), [0, 0, 0, 0, 0, 20, 20, 20]);
        }
    }

    #[test]
    fn nothing_waits_for_more_than_one_interval_after_many_full_batches() {
        let mut cadence = Cadence::new(1000);
        (0..100).for_each(|_| cadence.note_superstep(Duration::ZERO));
        assert_eq!(cadence.delay(Duration::ZERO), INTERVAL_MAX);
    }
}
