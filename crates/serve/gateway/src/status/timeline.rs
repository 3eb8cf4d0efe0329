//! A gateway's short memory, so that a console opened now can show what led up to now.
//!
//! Freshness is measured on the real writes that pass through this gateway, with its own clock at both ends.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use tidewater_api as api;
use tidewater_api::{EpochInfo, Freshness, Sample};
use tidewater_frontend::{Answer, Frontend, Reader, Wanted};
use tidewater_model::Position;
use tidewater_protocol::control::{EpochEvent, PastAmendment, PastEpoch};
use tokio::time::{MissedTickBehavior, interval};

use super::arrivals::ArrivalMeter;
use super::outages::Outages;
use crate::cluster::Cluster;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
const SAMPLES_KEPT: usize = 600;
/// Reading the log costs a gateway as much as it costs a leader, so it does that only while somebody looks.
const ARRIVALS_MEASURED_FOR: Duration = Duration::from_secs(60);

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
    /// The updates that this gateway has taken since the last sample.
    acknowledged: u64,
    measures_arrivals_until: Option<Instant>,
    first_told: Vec<(EpochEvent, u64)>,
    outages: Outages,
}

struct Write {
    position: Position,
    updates: u64,
    began: Instant,
}

impl Timeline {
    pub fn new(freshness: Histogram) -> Self {
        let mut state = State::default();
        state.outages.note_start(unix_ms());
        Self { state: Mutex::new(state), freshness }
    }

    /// Notes a write that was handed to the log at `began`. A superstep may have it before the log has answered.
    pub fn acknowledged(&self, position: Position, updates: u64, began: Instant) {
        let mut state = self.state.lock();
        state.acknowledged += updates;
        if position <= state.cutoff {
            state.delays.push((began.elapsed(), updates));
        } else {
            state.unseen.push(Write { position, updates, began });
        }
    }

    /// Has the next minute's samples include the whole cluster's rate of arrivals.
    pub fn measure_arrivals(&self) {
        self.state.lock().measures_arrivals_until = Some(Instant::now() + ARRIVALS_MEASURED_FOR);
    }

    pub fn since(&self, after_ms: u64, epochs: Vec<PastEpoch>, amendments: Vec<PastAmendment>) -> api::Timeline {
        let mut state = self.state.lock();
        let samples = state.samples.iter().filter(|sample| sample.time_ms > after_ms).copied().collect();
        let (epochs, amendments) = state.describe(epochs, amendments);
        api::Timeline { samples, epochs, amendments, outages: state.outages.list() }
    }

    pub async fn follow(&self, cluster: &Cluster, frontend: &Frontend) -> Infallible {
        tokio::select! {
            never = self.follow_supersteps(&frontend.reader) => never,
            never = self.take_samples(cluster, frontend) => never,
            never = self.note_outages(cluster) => never,
        }
    }

    /// Apart from the samples, which wait for the log.
    async fn note_outages(&self, cluster: &Cluster) -> Infallible {
        loop {
            let last_look = Instant::now();
            tokio::time::sleep(SAMPLE_EVERY).await;
            let health = cluster.health();
            self.state.lock().outages.note(&health, unix_ms(), last_look.elapsed().as_millis() as u64);
        }
    }

    async fn follow_supersteps(&self, reader: &Reader) -> Infallible {
        let mut wanted = Wanted { wait: SAMPLE_EVERY, ..Wanted::default() };
        loop {
            let Ok(Answer { stamp, .. }) = reader.summary(wanted).await else { continue };
            wanted.min_superstep = stamp.superstep + 1;
            let State { cutoff, unseen, delays, .. } = &mut *self.state.lock();
            *cutoff = stamp.cutoff;
            let seen = unseen.extract_if(.., |write| write.position <= stamp.cutoff);
            delays.extend(seen.map(|write| (write.began.elapsed(), write.updates)));
        }
    }

    async fn take_samples(&self, cluster: &Cluster, Frontend { reader, writer }: &Frontend) -> Infallible {
        let mut ticks = interval(SAMPLE_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut arrivals = ArrivalMeter::default();
        loop {
            ticks.tick().await;
            let is_measuring = self.state.lock().measures_arrivals_until.is_some_and(|until| Instant::now() < until);
            let arrivals_per_s = if is_measuring {
                arrivals.rate(writer.log()).await
            } else {
                arrivals = ArrivalMeter::default();
                None
            };
            let acknowledged = std::mem::take(&mut self.state.lock().acknowledged);
            let Some(Answer { stamp, layout, value: summary }) = reader.steady() else { continue };
            let mut delays = std::mem::take(&mut self.state.lock().delays);
            delays.iter().for_each(|(delay, _)| self.freshness.observe(delay.as_secs_f64()));
            delays.sort_unstable();
            let (median, high) = (percentile_ms(&delays, 50), percentile_ms(&delays, 99));
            let sample = Sample {
                time_ms: unix_ms(),
                superstep: stamp.superstep,
                replica: layout.epoch.replica,
                epoch: layout.epoch.number,
                worker_count: summary.workers.len(),
                edges: summary.edges(),
                cut: summary.cut(),
                moves: summary.moves,
                updates: delays.iter().map(|(_, updates)| updates).sum(),
                freshness: median.zip(high).map(|(p50_ms, p99_ms)| Freshness { p50_ms, p99_ms }),
                acknowledged,
                arrivals_per_s,
                behind_ms: cluster.behind().as_millis() as u64,
            };
            let samples = &mut self.state.lock().samples;
            samples.push_back(sample);
            samples.drain(..samples.len().saturating_sub(SAMPLES_KEPT));
        }
    }
}

impl State {
    /// An event that has no logged time gets the one at which this gateway first told of it.
    fn describe(&mut self, epochs: Vec<PastEpoch>, amendments: Vec<PastAmendment>) -> (Vec<EpochInfo>, Vec<EpochInfo>) {
        let first_told = std::mem::take(&mut self.first_told);
        let mut time_of = |event, logged: Option<u64>| {
            logged.unwrap_or_else(|| {
                let known = first_told.iter().find(|(told, _)| *told == event);
                let time = known.map_or_else(unix_ms, |&(_, time)| time);
                self.first_told.push((event, time));
                time
            })
        };
        let mut describe = |[claimed, ready]: [EpochEvent; 2], past: PastEpoch| EpochInfo {
            epoch: past.number,
            replica: past.replica,
            worker_count: past.worker_count,
            claimed_ms: time_of(claimed, past.claimed_ms),
            ready_ms: past.is_ready.then(|| time_of(ready, past.ready_ms)),
            dated: past.claimed_ms.is_some() && past.is_ready == past.ready_ms.is_some(),
            reason: past.reason,
        };
        let epochs = epochs.into_iter().map(|past| describe(past.events(), past)).collect();
        (epochs, amendments.into_iter().map(|past| describe(past.events(), past.epoch)).collect())
    }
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

    #[test]
    fn a_time_that_no_coordinator_has_logged_is_marked_as_such_and_stays_the_same() {
        let past = |number, claimed_ms, ready_ms| PastEpoch {
            number,
            replica: 0,
            reason: String::new(),
            worker_count: 1,
            is_ready: true,
            claimed_ms,
            ready_ms,
        };
        let mut state = State { first_told: vec![(EpochEvent::Ready(2), 9)], ..State::default() };
        for _ in 0..2 {
            let (told, _) = state.describe(vec![past(1, Some(3), Some(4)), past(2, Some(5), None)], Vec::new());
            let times = told.iter().map(|info| (info.claimed_ms, info.ready_ms, info.dated));
            assert_eq!(Vec::from_iter(times), [(3, Some(4), true), (5, Some(9), false)]);
        }
    }
}
