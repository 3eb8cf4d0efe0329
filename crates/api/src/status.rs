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
}
