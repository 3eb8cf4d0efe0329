//! What one gateway has seen lately.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The last ten minutes, as one gateway saw them. Times are Unix milliseconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Timeline {
    /// One a second, oldest first.
    pub samples: Vec<Sample>,
    /// The cluster's latest epochs, oldest first. Every gateway has the same, through any restart.
    pub epochs: Vec<EpochInfo>,
    /// Likewise the repairs and changes of workers that took no new epoch. Each is ready once it is over.
    #[serde(default)]
    pub amendments: Vec<EpochInfo>,
    /// The latest times in which this gateway did not find results up to date, oldest first, but for recoveries. It
    /// forgets them when it ends.
    #[serde(default)]
    pub outages: Vec<Outage>,
}

/// A time in which a gateway did not find results up to date, whether or not a coordinator acted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outage {
    /// What was wrong.
    pub detail: String,
    /// When the gateway noticed it, by its own clock. That can take a few seconds.
    pub began_ms: u64,
    /// When it was over, or gave way to other trouble.
    pub ended_ms: Option<u64>,
}

/// One second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    /// When it ended, by this gateway's clock.
    pub time_ms: u64,
    /// The newest completed superstep then, of the first replica that kept up. The next six figures are from it.
    pub superstep: u64,
    /// Its replica.
    #[serde(default)]
    pub replica: usize,
    /// Its epoch.
    pub epoch: u64,
    /// How many workers shared the graph.
    pub worker_count: usize,
    /// Directed edges.
    pub edges: u64,
    /// The share of them whose ends were on different workers.
    pub cut: f64,
    /// Vertices moved since the epoch began.
    pub moves: u64,
    /// How many of the updates that this gateway took became readable in this second.
    pub updates: u64,
    /// How long those had taken. Null if there were none.
    pub freshness: Option<Freshness>,
    /// How many updates this gateway acknowledged in this second.
    #[serde(default)]
    pub acknowledged: u64,
    /// The rate at which updates entered the log, through all gateways. It is measured only for a minute after a request
    /// with `arrivals=true`, and is null otherwise.
    pub arrivals_per_s: Option<f64>,
    /// How long the oldest update that no superstep has was known to have waited, whichever gateway took it.
    #[serde(default)]
    pub behind_ms: u64,
}

/// The time from a gateway's handing an update to the log until it learns of a completed superstep that includes it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Freshness {
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
}

/// A recovery, a change of workers, or the cluster's start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EpochInfo {
    /// Its number.
    pub epoch: u64,
    /// The replica whose epoch it is.
    pub replica: usize,
    /// Why a coordinator began it.
    pub reason: String,
    /// How many workers it has.
    pub worker_count: usize,
    /// When it began.
    pub claimed_ms: u64,
    /// When it completed its first superstep, if it has.
    pub ready_ms: Option<u64>,
    /// Whether a coordinator has logged those times, by its own clock. If not, one says only when this gateway learned
    /// of the event, which may be much later.
    #[serde(default)]
    pub dated: bool,
}
