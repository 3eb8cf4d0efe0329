//! What a feed tells a monitor. None of it names a subscriber.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

/// A feed that is well hears from both its ends every few seconds, even when it has nothing to carry.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);

type ByPartition = Family<[(&'static str, i32); 1], Gauge<u64, AtomicU64>>;

/// A feed's counts since it started, and its present state.
#[derive(Default)]
pub struct Figures {
    pub(crate) records: Counter,
    pub(crate) dead_letters: Counter,
    pub(crate) filtered_rows: Counter,
    pub(crate) old_calls: Counter,
    pub(crate) imported_calls: Counter,
    pub(crate) alerts: Counter,
    pub(crate) alert_gaps: Counter,
    pub(crate) open_alerts: Gauge,
    /// The partitions that a feed of calls has now.
    pub(crate) partitions: Mutex<BTreeMap<i32, PartitionFigures>>,
    last_round: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy)]
pub(crate) struct PartitionFigures {
    pub read_below: u64,
    pub end: u64,
    /// When its leader last told that, or else when the feed got the partition.
    pub end_heard: Instant,
    /// The stretches of dead letters whose ids are open.
    pub open_letters: u64,
    /// In Unix seconds. Until a call has come, this is when the feed got the partition.
    pub newest_call: u64,
}

impl Default for PartitionFigures {
    fn default() -> Self {
        Self { read_below: 0, end: 0, end_heard: Instant::now(), open_letters: 0, newest_call: unix_time() }
    }
}

impl Figures {
    /// Takes note that the feed has heard from both Kafka and the cluster.
    pub(crate) fn note_round(&self) {
        *self.last_round.lock() = Some(Instant::now());
    }

    /// Whether the feed is carrying whatever there is to carry, or else why not.
    pub fn health(&self) -> Result<(), String> {
        let of_leaders = self.partitions.lock().values().map(|it| it.end_heard.elapsed()).max().unwrap_or_default();
        match self.last_round.lock().map(|at| at.elapsed().max(of_leaders)) {
            None => Err("starting".into()),
            Some(silence) if silence < SILENCE_LIMIT => Ok(()),
            Some(silence) => Err(format!("it has waited {} s for Kafka or the cluster", silence.as_secs())),
        }
    }

    /// Adds the figures of a feed of calls, as they are now.
    pub fn describe_calls(&self, registry: &mut Registry) {
        registry.register("feed_records", "Records read from the topic", self.records.clone());
        registry.register(
            "feed_dead_letters",
            "Records that were set aside as dead letters",
            self.dead_letters.clone(),
        );
        registry.register(
            "feed_filtered_rows",
            "Rows left out since they do not meet --where",
            self.filtered_rows.clone(),
        );
        registry.register("feed_old_calls", "Calls left out as older than the window", self.old_calls.clone());
        registry.register(
            "feed_imported_calls",
            "Calls left out at an imported file's times",
            self.imported_calls.clone(),
        );
        let [lag, open_letters] = [(); 2].map(|()| ByPartition::default());
        let partitions = self.partitions.lock();
        for (&partition, figures) in &*partitions {
            lag.get_or_create(&[("partition", partition)]).set(figures.end.saturating_sub(figures.read_below));
            open_letters.get_or_create(&[("partition", partition)]).set(figures.open_letters);
        }
        registry.register("feed_lag_records", "Records in the topic that have not been read", lag);
        registry.register("feed_open_letters", "Stretches of dead letters that could still be applied", open_letters);
        if let Some(newest) = partitions.values().map(|figures| figures.newest_call).max() {
            let age = ConstGauge::new(unix_time().saturating_sub(newest) as f64);
            registry.register("feed_newest_call_age_seconds", "The age of the newest call that it applied", age);
        }
    }

    /// Adds the figures of a feed of alerts.
    pub fn describe_alerts(&self, registry: &mut Registry) {
        registry.register("feed_alerts", "Records of alerts that it has sent", self.alerts.clone());
        registry.register("feed_open_alerts", "Alerts that are open", self.open_alerts.clone());
        registry.register("feed_alert_gaps", "Gaps that it has told", self.alert_gaps.clone());
    }
}

pub(crate) fn unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_is_not_ready_while_the_leader_of_one_of_its_partitions_is_silent() {
        let (figures, end_heard) = (Figures::default(), Instant::now() - SILENCE_LIMIT);
        figures.partitions.lock().insert(0, PartitionFigures::default());
        figures.partitions.lock().insert(1, PartitionFigures { end_heard, ..PartitionFigures::default() });
        figures.note_round();
        assert!(figures.health().unwrap_err().contains("for Kafka"));
    }
}
