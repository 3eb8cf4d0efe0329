//! Metrics for Prometheus. Requests are labelled by route, never by path, since a path may hold a subscriber's number.

use std::f64::consts::SQRT_2;
use std::fmt;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tidewater_engine::{Answer, ControlState, Summary, Traffic};
use tidewater_model::Position;

use crate::state::Shared;

/// What this gateway counts. The cluster's figures are read afresh for each scrape.
pub struct Metrics {
    registry: Registry,
    requests: Family<Outcome, Histogram>,
    pub updates: Counter,
    pub freshness: Histogram,
    /// The newest checkpoint's cutoff, and when it was last seen to advance or to lack nothing.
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
        let freshness = Histogram::new(exponential_buckets(0.001, SQRT_2, 33));
        registry.register("freshness_seconds", "Time from a write until a superstep shows it", freshness.clone());
        Self { registry, requests, updates, freshness, checkpoint: Mutex::new((0, Instant::now())) }
    }

    /// The control log has no clock, so a checkpoint's age is told by looking often.
    /// On an idle cluster it does not age.
    pub fn note_checkpoints(&self, state: &ControlState) {
        let cutoff = state.checkpoints.first().map_or(0, |newest| newest.cutoff);
        let mut noted = self.checkpoint.lock();
        if cutoff > noted.0 || cutoff >= state.declared.cutoff {
            *noted = (cutoff, Instant::now());
        }
    }
}

pub async fn measure(State(shared): State<Arc<Shared>>, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().map_or("unknown", MatchedPath::as_str).to_owned();
    let began = Instant::now();
    let response = next.run(request).await;
    let outcome = Outcome { route, status: response.status().as_u16() };
    shared.metrics.requests.get_or_create(&outcome).observe(began.elapsed().as_secs_f64());
    response
}

pub fn render(shared: &Shared) -> Result<String, fmt::Error> {
    let mut registry = Registry::with_prefix("tidewater");
    let (age, updates) = shared.admission().lag(Instant::now());
    let mut gauge = |name, help, value: f64| registry.register(name, help, ConstGauge::new(value));
    gauge("gateway_lag_seconds", "The age of the oldest acknowledged update that no superstep has", age.as_secs_f64());
    gauge("gateway_lag_updates", "Acknowledged updates that no superstep has", updates as f64);
    let (checkpoint_cutoff, checkpointed_at) = *shared.metrics.checkpoint.lock();
    gauge("checkpoint_cutoff", "The last position of the log that a checkpoint holds", checkpoint_cutoff as f64);
    gauge("checkpoint_age_seconds", "How long updates have waited for one", checkpointed_at.elapsed().as_secs_f64());
    gauge("halted", "1 if the cluster has stopped for good", shared.halted().is_some().into());
    if let Some(latest) = shared.latest() {
        describe_cluster(&mut registry, &latest);
    }
    let mut text = String::new();
    encode_registry(&mut text, &registry)?;
    encode(&mut text, &shared.metrics.registry).map(|()| text)
}

fn describe_cluster(registry: &mut Registry, Answer { stamp, layout, value: summary }: &Answer<Arc<Summary>>) {
    let mebibytes = || summary.workers.iter().map(|worker| worker.resident_mebibytes);
    let largest = mebibytes().max().unwrap_or(0);
    for (name, help, value) in [
        ("superstep", "The newest completed superstep", stamp.superstep as f64),
        ("cutoff", "Its cutoff", stamp.cutoff as f64),
        ("superstep_seconds", "How long it took", summary.duration.as_secs_f64()),
        ("epoch", "Counts recoveries and changes of workers", layout.epoch.number as f64),
        ("workers", "Workers that share the graph", summary.workers.len() as f64),
        ("vertices", "Vertices in the graph", stamp.vertices as f64),
        ("edges", "Directed edges in the graph", summary.edges() as f64),
        ("cut_ratio", "The share of edges whose ends are on different workers", summary.cut()),
        ("imbalance_ratio", "The heaviest worker's load over the mean", summary.imbalance()),
        ("resident_bytes", "The memory of all workers", (mebibytes().sum::<u64>() << 20) as f64),
        ("worker_resident_bytes_max", "The memory of the largest worker", (largest << 20) as f64),
        ("memory_full", "1 while inserts are refused for lack of memory", summary.is_memory_full.into()),
        ("checkpoints_failing", "1 while the store refuses checkpoints", summary.are_checkpoints_failing.into()),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    registry.register("moves", "Vertices moved in this epoch", ConstCounter::new(summary.moves));
    let sent = Family::<[(&str, &str); 1], Counter>::default();
    for (kind, bytes) in Traffic::ALL.iter().zip(summary.bytes_sent) {
        sent.get_or_create(&[("kind", kind.name())]).inc_by(bytes);
    }
    registry.register("sent_bytes", "What workers have sent to workers in this epoch", sent);
}
