//! The state of the cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The state of the cluster at one superstep.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The ends of edges, and flagged ids.
    pub vertices: u64,
    /// Directed edges.
    pub edges: u64,
    /// The share of edges whose ends are on different workers.
    pub cut: f64,
    /// The heaviest worker's load over the mean.
    pub imbalance: f64,
    /// Vertices moved. It may restart after a failure.
    pub moves: u64,
    /// Everything that workers sent to workers. It may restart after a failure.
    pub bytes_sent: u64,
    /// How many seconds of stream time an edge lasts, if the cluster has a window.
    pub window_s: Option<u32>,
    /// What the cluster computes.
    pub programs: Vec<ProgramInfo>,
}

/// One of the programs that a cluster runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProgramInfo {
    /// Pass this as `program` to read its results.
    pub name: String,
    /// How many times vertices look at their neighbours in one superstep.
    pub rounds: usize,
    /// What it publishes for each vertex.
    pub columns: Vec<String>,
}
