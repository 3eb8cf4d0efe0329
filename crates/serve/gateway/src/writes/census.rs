//! Telling the leader, through the log, how large a graph is whose calls release 0.1.0 did not count.
//!
//! The rule on leaps must follow from the log alone, and so cannot look at the graph. Its own estimate is too high for a
//! long, thin stream, whose punctual calls would then wait.

use std::time::Duration;

use tidewater_frontend::Wanted;
use tidewater_model::{Dating, Sender};

use super::dating::{dating, stream_time};
use crate::cluster::Cluster;

/// How long a write waits for a superstep that has all that is logged.
const SUPERSTEP_WAIT: Duration = Duration::from_millis(250);

/// The census to log, if one is needed and can be taken now.
pub async fn due(cluster: &Cluster) -> Option<Dating> {
    let reader = cluster.connected().filter(|_| stream_time(cluster).needs_census)?;
    let min_cutoff = cluster.update_log().await.ok()?.end_hint().await.ok()?;
    let summary = reader.summary(Wanted { min_superstep: 0, min_cutoff, wait: SUPERSTEP_WAIT }).await.ok()?.value;
    let sender = Sender::Census { edges: summary.edges().try_into().unwrap_or(u32::MAX) };
    let dating = dating(cluster, cluster.clock_for_batch().await.ok()?, false)?;
    summary.stream_time.needs_census.then_some(Dating { sender, ..dating })
}

/// Whether calls wait that a census might release, though no further write comes.
pub fn is_awaited(cluster: &Cluster) -> bool {
    let time = stream_time(cluster);
    time.needs_census && time.waiting.is_some()
}
