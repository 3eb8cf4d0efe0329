//! A gateway's short memory, so that a console opened now can show what led up to now.
//!
//! Freshness is measured on the real writes that pass through this gateway, with its own clock at both ends.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use tidewater_api::{self as api, EpochInfo, Freshness, Sample};
use tidewater_engine::{Answer, ControlError, ControlState, Reader, Wanted};
use tidewater_model::Position;
use tokio::time::{MissedTickBehavior, interval};

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
const SAMPLES_KEPT: usize = 600;
const EPOCHS_KEPT: usize = 50;

pub struct Timeline {
    state: Mutex<State>,
    /// Is told of every delay too, for Prometheus.
    freshness: Histogram,
}

#[derive(Default)]
struct State {
    /// That of the newest completed superstep.
    cutoff: Position,
    /// The acknowledged writes beyond it. Admission bounds them.
    unseen: Vec<Write>,
    /// For the writes that have become readable since the last sample: how long each took, and its updates.
    delays: Vec<(Duration, u64)>,
    samples: VecDeque<Sample>,
    epochs: VecDeque<EpochInfo>,
}

struct Write {
    position: Position,
    updates: u64,
    began: Instant,
}

impl Timeline {
    pub fn new(freshness: Histogram) -> Self {
        Self { state: Mutex::default(), freshness }
    }

    /// Notes a write that was handed to the log at `began`. A superstep may have it before the log has answered.
    pub fn acknowledged(&self, position: Position, updates: u64, began: Instant) {
        let mut state = self.state.lock();
        if position <= state.cutoff {
            state.delays.push((began.elapsed(), updates));
        } else {
            state.unseen.push(Write { position, updates, began });
        }
    }

    pub fn since(&self, after_ms: u64) -> api::Timeline {
        let state = self.state.lock();
        let samples = state.samples.iter().filter(|sample| sample.time_ms > after_ms).copied().collect();
        api::Timeline { samples, epochs: state.epochs.iter().cloned().collect() }
    }

    /// Returns only if the control log can no longer be followed.
    pub async fn follow(&self, reader: &Reader) -> ControlError {
        tokio::select! {
            Err(failure) = self.follow_epochs(reader) => failure,
            never = self.follow_supersteps(reader) => match never {},
            never = self.take_samples(reader) => match never {},
        }
    }

    async fn follow_epochs(&self, reader: &Reader) -> Result<Infallible, ControlError> {
        let mut known = 0;
        loop {
            let newer = |state: &ControlState| {
                state.epochs().filter(|epoch| epoch.number > known).min_by_key(|epoch| epoch.number).cloned()
            };
            let epoch = reader.control().until(newer).await?;
            known = epoch.number;
            let (reason, worker_count) = (epoch.reason.clone(), epoch.members.len());
            let claimed_ms = unix_ms();
            // Word of its first superstep can overtake the control log.
            let ready_ms = reader
                .latest_of(epoch.replica)
                .filter(|latest| latest.layout.epoch.number == known)
                .map(|_| claimed_ms);
            let info = EpochInfo { epoch: known, replica: epoch.replica, reason, worker_count, claimed_ms, ready_ms };
            keep(&mut self.state.lock().epochs, info, EPOCHS_KEPT);
        }
    }

    async fn follow_supersteps(&self, reader: &Reader) -> Infallible {
        let mut wanted = Wanted { wait: SAMPLE_EVERY, ..Wanted::default() };
        loop {
            let Ok(Answer { stamp, layout, .. }) = reader.summary(wanted).await else { continue };
            wanted.min_superstep = stamp.superstep + 1;
            let State { cutoff, unseen, delays, epochs, .. } = &mut *self.state.lock();
            *cutoff = stamp.cutoff;
            let seen = unseen.extract_if(.., |write| write.position <= stamp.cutoff);
            delays.extend(seen.map(|write| (write.began.elapsed(), write.updates)));
            if let Some(info) = epochs.iter_mut().rfind(|info| info.epoch == layout.epoch.number) {
                info.ready_ms.get_or_insert_with(unix_ms);
            }
        }
    }

    async fn take_samples(&self, reader: &Reader) -> Infallible {
        let mut ticks = interval(SAMPLE_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            // A shadow, or a replica that is never ahead, answers no request for a summary.
            for info in self.state.lock().epochs.iter_mut().filter(|info| info.ready_ms.is_none()) {
                if reader.latest_of(info.replica).is_some_and(|latest| latest.layout.epoch.number == info.epoch) {
                    info.ready_ms = Some(unix_ms());
                }
            }
            let Some(Answer { stamp, layout, value: summary }) = reader.steady() else { continue };
            let mut delays = std::mem::take(&mut self.state.lock().delays);
            delays.iter().for_each(|(delay, _)| self.freshness.observe(delay.as_secs_f64()));
            delays.sort_unstable();
            let (median, high) = (percentile_ms(&delays, 50), percentile_ms(&delays, 99));
            let sample = Sample {
                time_ms: unix_ms(),
                superstep: stamp.superstep,
                epoch: layout.epoch.number,
                worker_count: summary.workers.len(),
                edges: summary.edges(),
                cut: summary.cut(),
                moves: summary.moves,
                updates: delays.iter().map(|(_, updates)| updates).sum(),
                freshness: median.zip(high).map(|(p50_ms, p99_ms)| Freshness { p50_ms, p99_ms }),
            };
            keep(&mut self.state.lock().samples, sample, SAMPLES_KEPT);
        }
    }
}

fn keep<T>(latest: &mut VecDeque<T>, item: T, count: usize) {
    latest.push_back(item);
    latest.drain(..latest.len().saturating_sub(count));
}

/// Over updates, not over the writes that carried them.
fn percentile_ms(sorted: &[(Duration, u64)], percent: u64) -> Option<f64> {
    let rank = (sorted.iter().map(|(_, updates)| updates).sum::<u64>() * percent).div_ceil(100).max(1);
    let mut passed = 0;
    let (delay, _) = sorted.iter().find(|(_, updates)| {
        passed += updates;
        passed >= rank
    })?;
    Some(delay.as_micros() as f64 / 1000.0)
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_batch_weighs_as_much_as_its_updates() {
        let delays = [(1, 10), (2, 89), (30, 1)].map(|(ms, updates)| (Duration::from_millis(ms), updates));
        assert_eq!([10, 11, 99, 100].map(|percent| percentile_ms(&delays, percent).unwrap()), [1.0, 2.0, 2.0, 30.0]);
        assert_eq!(percentile_ms(&[(Duration::ZERO, 0)], 50), None);
    }
}
