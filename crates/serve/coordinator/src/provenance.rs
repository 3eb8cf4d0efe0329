//! Making sure that a blank control log is a new cluster's, before a coordinator leaves any trace in it.
//!
//! It is also what a deleted topic or a mistyped address looks like. Then the store, or the update log's first record, can
//! tell that there is data which the cluster would start without. A log that is not blank is left to the anchors.

use std::time::Duration;

use futures::future::try_join;
use tidewater_cluster::control::Control;
use tidewater_cluster::log::first_appended;
use tidewater_host::{Host, LogError};
use tidewater_model::{ClusterId, Record};
use tidewater_protocol::anchor::Anchors;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::store::checkpoint_keys::{FOLDER, Origin};

use crate::CoordinatorError;
use crate::limits::provenance::{RETRY_PAUSE, WARN_EVERY};

/// Refuses a blank control log beside data, however long the store takes to answer, and a restore that has not finished.
pub(crate) async fn check(host: &Host, control: &Control) -> Result<(), CoordinatorError> {
    if control.read(ControlState::is_being_restored) {
        control.catch_up().await?;
    }
    if !is_blank(control)? {
        return Ok(());
    }
    let refusal = match find_cluster_in_store(host).await {
        Some(cluster) => CoordinatorError::StoreInUse(cluster),
        None if begins_with_restore(host).await => CoordinatorError::LogLacksBackup,
        None => return Ok(()),
    };
    // The cluster may have begun, or a restore have been completed, since the control log was read.
    control.catch_up().await?;
    if is_blank(control)? { Err(refusal) } else { Ok(()) }
}

fn is_blank(control: &Control) -> Result<bool, CoordinatorError> {
    control.read(|state| match state.is_being_restored() {
        true => Err(CoordinatorError::RestoreUnfinished),
        false => Ok(state.cluster().is_none()),
    })
}

/// A cluster that has used the store, if any has. It waits through any outage.
pub async fn find_cluster_in_store(host: &Host) -> Option<ClusterId> {
    let mut next_warning = Duration::ZERO;
    loop {
        match try_join(host.store.list(FOLDER), Anchors::list(&*host.store)).await {
            Ok((checkpoints, anchors)) => {
                let saved = checkpoints.iter().filter_map(|key| Origin::of(key)).map(|origin| origin.cluster);
                return saved.chain(anchors.iter().filter_map(|anchors| anchors.cluster)).next();
            }
            Err(_) if host.runtime.now() < next_warning => {}
            Err(error) => {
                next_warning = host.runtime.now() + WARN_EVERY;
                tracing::warn!("a new cluster starts only once it has seen that its store is empty: {error}");
            }
        }
        host.runtime.sleep(RETRY_PAUSE).await;
    }
}

/// A log that is trimmed or damaged is left to the leader, which halts on it.
async fn begins_with_restore(host: &Host) -> bool {
    loop {
        match first_appended(&*host.updates, 0).await {
            Ok(first) => return first.is_some_and(|payload| Record::decode(&payload) == Ok(Record::Restored)),
            Err(LogError::Unavailable(_)) => host.runtime.sleep(RETRY_PAUSE).await,
            Err(_) => return false,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use tidewater_host::MemoryCluster;
    use tidewater_protocol::control::ControlRecord;
    use tidewater_protocol::epoch::Epoch;

    use super::*;

    #[test]
    fn a_blank_log_needs_an_empty_store_and_a_used_one_does_not() {
        let theirs = ClusterId::from_seed(2);
        for key in
            [format!("{FOLDER}/{theirs}-1-0000000000000000/1.base-0"), format!("anchors/{theirs}-0-0-0-0-0-0-0-0-0")]
        {
            let cluster = MemoryCluster::default();
            let host = cluster.host();
            cluster.block_on(async {
                let control = Control::connect(&host).await.unwrap();
                assert!(check(&host, &control).await.is_ok());
                host.store.put(&key, Bytes::new()).await.unwrap();
                assert!(matches!(check(&host, &control).await, Err(CoordinatorError::StoreInUse(it)) if it == theirs));
                let epoch = Epoch { number: 1, ..Epoch::on_machines(["m"]) };
                control.propose(&ControlRecord::Claim(Arc::new(epoch))).await.unwrap();
                assert!(check(&host, &control).await.is_ok());
            });
        }
    }
}
