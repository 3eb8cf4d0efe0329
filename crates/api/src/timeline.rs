//! What one gateway has seen lately.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The last ten minutes, as one gateway saw them. Times are Unix milliseconds, by its clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Timeline {
    /// One a second, oldest first.
    pub samples: Vec<Sample>,
    /// The latest epochs, oldest first.
    pub epochs: Vec<EpochInfo>,
}

/// One second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    /// When it ended.
    pub time_ms: u64,
    /// The newest completed superstep then, of the first replica that kept up. The next five figures are from it.
    pub superstep: u64,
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
    /// When this gateway learned of it.
    pub claimed_ms: u64,
    /// When this gateway learned of its first completed superstep, if it has.
    pub ready_ms: Option<u64>,
}
