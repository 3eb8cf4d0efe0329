//! How soon one superstep may follow another while updates are few. It does no I/O.
//!
//! A superstep's exchanges cost about the same whatever is in them. Under a thin stream, supersteps that ran back to
//! back would spend most of the workers' time and traffic on saying nothing. See `journal/exchanges.md`.

use std::time::Duration;

use crate::limits::leader_cadence::{INTERVAL_MAX, INTERVAL_PER_WORKER};

const UPDATES_PER_WORKER: u64 = 128;
/// After a lull, so many more supersteps follow the first at once. Someone who makes a few writes never waits.
const BURST: u32 = 4;

/// A token bucket of supersteps.
pub(super) struct Cadence {
    interval: Duration,
    full_batch: u64,
    /// When the bucket will be full again.
    refilled: Duration,
}

impl Cadence {
    pub(super) fn new(workers: usize) -> Self {
        Self {
            interval: INTERVAL_MAX.min(INTERVAL_PER_WORKER * workers as u32),
            full_batch: UPDATES_PER_WORKER * workers as u64,
            refilled: Duration::ZERO,
        }
    }

    /// So many updates are worth a superstep at any time.
    pub(super) fn full_batch(&self) -> u64 {
        self.full_batch
    }

    /// How long fewer than that must wait.
    pub(super) fn delay(&self, now: Duration) -> Duration {
        self.refilled.saturating_sub(now + self.interval * BURST)
    }

    /// Takes note that updates have begun a superstep. Full batches run up no debt beyond one interval.
    pub(super) fn note_superstep(&mut self, now: Duration) {
        self.refilled = self.refilled.clamp(now, now + self.interval * BURST) + self.interval;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds that each of a run of supersteps waits, if they take no time.
    fn delays(cadence: &mut Cadence, mut now: Duration) -> [u128; 8] {
        [(); 8].map(|()| {
            let delay = cadence.delay(now);
            now += delay;
            cadence.note_superstep(now);
            delay.as_millis()
        })
    }

    #[test]
    fn a_few_writes_never_wait_and_a_thin_stream_gets_one_superstep_an_interval() {
        let cadence = &mut Cadence::new(10);
        for second in [0, 1] {
            assert_eq!(delays(cadence, Duration::from_secs(second)), [0, 0, 0, 0, 0, 45, 45, 45]);
        }
    }

    #[test]
    fn nothing_waits_for_more_than_one_interval_after_many_full_batches() {
        let mut cadence = Cadence::new(1000);
        (0..100).for_each(|_| cadence.note_superstep(Duration::ZERO));
        assert_eq!(cadence.delay(Duration::ZERO), INTERVAL_MAX);
    }
}
