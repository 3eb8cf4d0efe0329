//! Making sure that a worker which is to lead has the cluster's logs, before it writes to them or finds fault with them.

use tidewater_host::{Host, LogError, race};
use tidewater_protocol::control::{ControlRecord, ControlState};
use tidewater_protocol::epoch::Epoch;

use crate::limits::own_logs::{READ_PATIENCE, RECHECK_PAUSE};
use crate::{WorkerState, connect};

/// False only if this worker's control log is shown to lack the epoch's claim. It waits through any outage.
pub(crate) async fn has_claim(host: &Host, epoch: &Epoch, control: &ControlState) -> bool {
    let Some(position) = control.claim_position(epoch.number) else { return true };
    // Only an append proves where a log ends.
    let is_long_enough = async || loop {
        match host.control.append(ControlRecord::Marker.encode()).await {
            Err(LogError::Unavailable(_)) => host.runtime.sleep(READ_PATIENCE).await,
            outcome => return outcome.ok().is_none_or(|end| end > control.position()),
        }
    };
    let reading = async {
        match host.control.read_after(position - 1).next().await {
            Ok(entry) => {
                matches!(ControlRecord::decode(&entry.payload), Ok(ControlRecord::Claim(it)) if it.nonce == epoch.nonce)
            }
            Err(_) => is_long_enough().await,
        }
    };
    let probing = async {
        host.runtime.sleep(READ_PATIENCE).await;
        if is_long_enough().await { std::future::pending().await } else { false }
    };
    race(reading, probing).await
}

/// Returns once this worker's own control log shows that it has taken its epochs from a coordinator of another cluster.
pub(crate) async fn await_proof_of_wrong_cluster(worker: &WorkerState) {
    loop {
        let other = worker.status.next_other_cluster().await;
        match connect(&worker.host).await.and_then(|control| control.read(ControlState::cluster)) {
            Some(own) if own == other => return,
            Some(own) => {
                tracing::warn!("a coordinator is of cluster {other}, and this worker's `log` of {own}: correct one")
            }
            None => {}
        }
        worker.host.runtime.sleep(RECHECK_PAUSE).await;
    }
}
