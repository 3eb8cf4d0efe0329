//! Metrics for Prometheus. Requests are labelled by route, never by path, since a path may hold a subscriber's number.

use std::f64::consts::SQRT_2;
use std::fmt;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tidewater_model::Position;
use tidewater_protocol::control::ControlState;

use super::census::Census;

/// What this gateway counts. The cluster's figures are read again for each scrape.
pub struct Metrics {
    pub census: Census,
    registry: Registry,
    requests: Family<Outcome, Histogram>,
    updates: Counter,
    late_inserts: Counter,
    too_late_for_rules: Counter,
    appends: Histogram,
    freshness: Histogram,
    /// The cutoff that every serving replica has saved, and when it was last seen to advance or to lack nothing.
    checkpoint: Mutex<(Position, Instant)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Outcome {
    route: String,
    status: u16,
}

impl Metrics {
    pub fn new() -> Self {
        let requests: Family<_, _> =
            Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.000_25, 2.0, 17)));
        let (mut registry, updates) = (Registry::with_prefix("tidewater_gateway"), Counter::default());
        registry.register("request_seconds", "Time until the head of the answer", requests.clone());
        registry.register("updates", "Updates acknowledged, retries included", updates.clone());
        let late_inserts = Counter::default();
        registry.register("late_inserts", "Inserts that had already left the window", late_inserts.clone());
        let too_late_for_rules = Counter::default();
        let help = "Calls that had ended over an hour before stream time, so that no rule on recent saw them";
        registry.register("too_late_for_rules", help, too_late_for_rules.clone());
        let appends = Histogram::new(exponential_buckets(0.001, 2.0, 14));
        registry.register("append_seconds", "Time that the update log takes to make a write durable", appends.clone());
        let freshness = Histogram::new(exponential_buckets(0.001, SQRT_2, 33));
        registry.register("freshness_seconds", "Time from a write until a superstep shows it", freshness.clone());
        Self {
            census: Census::default(),
            registry,
            requests,
            updates,
            late_inserts,
            too_late_for_rules,
            appends,
            freshness,
            checkpoint: Mutex::new((0, Instant::now())),
        }
    }

    /// The control log has no clock, so a checkpoint's age is told by looking often.
    /// On an idle cluster it does not age.
    pub fn note_checkpoints(&self, state: &ControlState) {
        let cutoff = state.carried_cutoff();
        let mut noted = self.checkpoint.lock();
        if cutoff != noted.0 || cutoff >= state.declared().cutoff {
            *noted = (cutoff, Instant::now());
        }
    }

    /// The cutoff and age of the newest checkpoint, in the replica that is furthest behind with them.
    pub fn checkpoint(&self) -> (Position, Duration) {
        let (cutoff, noted_at) = *self.checkpoint.lock();
        (cutoff, noted_at.elapsed())
    }

    /// Where the time from a write until a superstep shows it is recorded.
    pub fn freshness(&self) -> Histogram {
        self.freshness.clone()
    }

    pub fn note_append(&self, updates: u64, took: Duration) {
        self.updates.inc_by(updates);
        self.appends.observe(took.as_secs_f64());
    }

    pub fn note_late(&self, inserts: u64) {
        self.late_inserts.inc_by(inserts);
    }

    pub fn note_too_late(&self, calls: u64) {
        self.too_late_for_rules.inc_by(calls);
    }

    pub fn note_request(&self, route: String, status: u16, took: Duration) {
        self.requests.get_or_create(&Outcome { route, status }).observe(took.as_secs_f64());
    }

    /// Where [`Self::note_request`] records those of one route and status, for whoever has many.
    pub fn request_times(&self, route: String, status: u16) -> Histogram {
        self.requests.get_or_create(&Outcome { route, status }).clone()
    }

    /// Ends a scrape with this gateway's own figures.
    pub fn conclude(&self, mut text: String) -> Result<String, fmt::Error> {
        encode(&mut text, &self.registry).map(|()| text)
    }
}
