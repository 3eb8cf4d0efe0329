//! Making sure, before a coordinator claims anything, that its control log and its store belong together.
//!
//! A blank control log is how a new cluster begins. It is also what a deleted topic or a mistyped address looks like, and
//! then only the store, or the update log's first record, can tell that there is data which the cluster would start without.

use std::time::Duration;

use tidewater_host::{Host, LogError};
use tidewater_model::Record;

use super::CoordinatorError;
use crate::checkpoint::{FOLDER, Origin};
use crate::{Control, ControlRecord, ControlState};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A large cluster's checkpoints take long to list. A running cluster waits for that no longer than `limit`.
pub(super) async fn check(host: &Host, control: &Control, limit: Duration) -> Result<(), CoordinatorError> {
    let keys = loop {
        if control.read(|state| state.cluster.is_some()) {
            break host.runtime.within(limit, host.store.list(FOLDER)).await.and_then(Result::ok).unwrap_or_default();
        }
        match host.store.list(FOLDER).await {
            Ok(keys) => break keys,
            Err(error) => tracing::warn!("a new cluster starts only once it has seen that its store is empty: {error}"),
        }
        host.runtime.sleep(RETRY_PAUSE).await;
    };
    let stored: Vec<Origin> = keys.iter().filter_map(|key| Origin::of(key)).collect();
    if control.read(|state| judge(state, &stored)).is_err() {
        // The checkpoints may just be newer than what has been read of the log.
        control.propose(&ControlRecord::Marker).await?;
    }
    control.read(|state| judge(state, &stored))?;
    let is_blank = || control.read(|state| state.cluster.is_none());
    if is_blank() && begins_with_restore(host).await {
        // A restore may have been completed since the control log was read.
        control.propose(&ControlRecord::Marker).await?;
        control.read(|state| judge(state, &stored))?;
        if is_blank() {
            return Err(CoordinatorError::LogLacksBackup);
        }
    }
    Ok(())
}

/// A log that is trimmed or damaged is left to the leader, which halts on it.
async fn begins_with_restore(host: &Host) -> bool {
    loop {
        let first = match host.updates.end().await {
            Ok(0) => return false,
            Ok(_) => host.updates.read_after(0).next().await,
            Err(error) => Err(error),
        };
        match first {
            Ok(entry) => return Record::decode(&entry.payload) == Ok(Record::Restored),
            Err(LogError::Unavailable(_)) => host.runtime.sleep(RETRY_PAUSE).await,
            Err(_) => return false,
        }
    }
}

fn judge(state: &ControlState, stored: &[Origin]) -> Result<(), CoordinatorError> {
    if state.is_being_restored() {
        return Err(CoordinatorError::RestoreUnfinished);
    }
    let Some(cluster) = state.cluster else {
        return stored.first().map_or(Ok(()), |origin| Err(CoordinatorError::StoreInUse(origin.cluster)));
    };
    // Going on from a log that was rolled back would give old superstep numbers new meanings.
    let own = stored.iter().filter(|origin| origin.cluster == cluster);
    match (own.map(|origin| origin.epoch).max().unwrap_or(0), state.epoch_number()) {
        (stored, logged) if logged < stored => Err(CoordinatorError::ControlLogChanged { logged, stored }),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_model::ClusterId;

    use super::*;
    use crate::Epoch;

    #[test]
    fn a_blank_log_needs_an_empty_store_and_a_used_one_goes_by_its_own_checkpoints_alone() {
        let [ours, theirs] = [1, 2].map(ClusterId::from_seed);
        let saved = |cluster, epoch| [Origin { cluster, epoch, nonce: 0, barrier: 1 }];
        let mut state = ControlState::default();
        assert!(judge(&state, &[]).is_ok());
        assert!(matches!(judge(&state, &saved(theirs, 0)), Err(CoordinatorError::StoreInUse(_))));

        for number in [1, 2] {
            let epoch = Epoch { cluster: ours, number, ..Epoch::on_machines(["m"]) };
            state.apply(number, ControlRecord::Claim(Arc::new(epoch)));
        }
        assert!(judge(&state, &saved(theirs, 3)).is_ok());
        assert!(matches!(judge(&state, &saved(ours, 3)), Err(CoordinatorError::ControlLogChanged { .. })));
        assert_eq!([ours, theirs].map(|cluster| saved(cluster, 1)[0].is_garbage(&state)), [true, false]);
    }
}
