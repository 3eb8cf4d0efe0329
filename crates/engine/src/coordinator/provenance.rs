//! Making sure, before a coordinator claims anything, that its control log and its store belong together.
//!
//! A blank control log is how a new cluster begins. It is also what a deleted topic or a mistyped address looks like, and
//! then only the store, or the update log's first record, can tell that there is data which the cluster would start without.
//! One that is not blank may have gone back. That shows in the [milestones](Milestone) of the store and of the workers, and
//! either will do for a start, so that a store which is down stops only a cluster that remembers nothing.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::{try_join, try_join_all, try_join3};
use itertools::Itertools;
use parking_lot::Mutex;
use tidewater_host::{Host, LogError};
use tidewater_model::Record;

use super::CoordinatorError;
use super::witnesses::Witnesses;
use crate::checkpoint::{FOLDER, Origin};
use crate::receipt::Receipt;
use crate::{Control, ControlRecord, ControlState, Landmark, Milestone};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const GLANCE_LIMIT: Duration = Duration::from_secs(4);
const WARN_EVERY: Duration = Duration::from_secs(30);
/// A gateway needs only its last receipt, but one that may not delete leaves them all, and a start must not wait for those.
const RECEIPTS_MAX: usize = 64;
const EXAMINATION_PAUSE: Duration = Duration::from_millis(250);

/// Compares the control log with the store's milestones, if those are soon to be had. Returns whether they were.
pub(super) async fn glance(control: &Control) -> Result<bool, CoordinatorError> {
    let host = control.host();
    let listing = try_join(Milestone::list(&*host.store), Receipt::list(&*host.store));
    let Some(Ok((milestones, receipts))) = host.runtime.within(GLANCE_LIMIT, listing).await else { return Ok(false) };
    ensure_reached(control, &milestones).await?;
    note_receipts(control, &receipts).await.map(|()| true)
}

/// The cluster's latest writes that have these receipts, in the order of the log.
pub(super) fn last_writes(control: &Control, receipts: &[Receipt]) -> Vec<Landmark> {
    let cluster = control.read(|state| state.cluster);
    let own = receipts.iter().filter(|receipt| cluster == Some(receipt.cluster));
    own.map(|receipt| receipt.write).sorted().tail(RECEIPTS_MAX).collect()
}

/// Logs the writes that no superstep has taken, so that gateways and leaders hold the update log to them.
async fn note_receipts(control: &Control, receipts: &[Receipt]) -> Result<(), CoordinatorError> {
    let mut writes = last_writes(control, receipts);
    control
        .read(|state| writes.retain(|&it| it.position > state.declared.cutoff && !state.waiting_writes.contains(it)));
    // All at once, since gateways hold many while a leader has stopped.
    let notes = Vec::from_iter(writes.into_iter().map(ControlRecord::Acknowledged));
    try_join_all(notes.iter().map(|note| control.propose(note))).await?;
    Ok(())
}

/// Compares the control log with the store, however long that takes to answer. Returns the receipts that it found.
pub(super) async fn check(host: &Host, control: &Control) -> Result<Vec<Receipt>, CoordinatorError> {
    if control.read(ControlState::is_being_restored) {
        control.catch_up().await?;
        control.read(|state| judge(state, &[]))?;
    }
    let mut next_warning = Duration::ZERO;
    let (keys, milestones, receipts) = loop {
        match try_join3(host.store.list(FOLDER), Milestone::list(&*host.store), Receipt::list(&*host.store)).await {
            Ok(found) => break found,
            Err(_) if host.runtime.now() < next_warning => {}
            Err(error) => {
                next_warning = host.runtime.now() + WARN_EVERY;
                if control.read(|state| state.cluster.is_none()) {
                    tracing::warn!("a new cluster starts only once it has seen that its store is empty: {error}");
                } else {
                    tracing::warn!(
                        "the logs have yet to be compared with the store, and only a worker that remembers how \
                         far they went can stand in for it: {error}"
                    );
                }
            }
        }
        host.runtime.sleep(RETRY_PAUSE).await;
    };
    let stored: Vec<Origin> = keys.iter().filter_map(|key| Origin::of(key)).collect();
    if control.read(|state| judge(state, &stored)).is_err() {
        // The checkpoints may just be newer than what has been read of the log.
        control.propose(&ControlRecord::Marker).await?;
    }
    control.read(|state| judge(state, &stored))?;
    ensure_reached(control, &milestones).await?;
    note_receipts(control, &receipts).await?;
    let is_blank = || control.read(|state| state.cluster.is_none());
    if is_blank() && begins_with_restore(host).await {
        // A restore may have been completed since the control log was read.
        control.propose(&ControlRecord::Marker).await?;
        control.read(|state| judge(state, &stored))?;
        if is_blank() {
            return Err(CoordinatorError::LogLacksBackup);
        }
    }
    Ok(receipts)
}

/// Fails if the control log lacks any of the milestones that were found in the store.
pub(super) async fn ensure_reached(control: &Control, stored: &[Milestone]) -> Result<(), CoordinatorError> {
    let lacking = || control.read(|state| stored.iter().copied().find(|milestone| state.lacks(milestone)));
    if lacking().is_some() {
        control.catch_up().await?;
    }
    lacking().map_or(Ok(()), |milestone| Err(CoordinatorError::LogsWentBack { witness: "the store".into(), milestone }))
}

/// Settles the doubts that workers' milestones raise. A cluster that goes on in this log is not stopped on one's word.
pub(super) async fn examine_workers(
    control: &Control,
    witnesses: &Mutex<Witnesses>,
) -> Result<Infallible, CoordinatorError> {
    let declared_at_start = control.read(|state| state.declared);
    let is_under_way = || control.read(|state| state.declared != declared_at_start);
    loop {
        control.host().runtime.sleep(EXAMINATION_PAUSE).await;
        if is_under_way() {
            witnesses.lock().note_under_way();
        }
        let doubts = control.read(|state| witnesses.lock().doubts(state));
        if !doubts.is_empty() {
            control.catch_up().await?;
        }
        for (worker, milestone) in doubts.into_iter().filter(|(_, it)| control.read(|state| state.lacks(it))) {
            if !is_under_way() {
                return Err(CoordinatorError::LogsWentBack { witness: worker, milestone });
            }
            tracing::error!(
                "{worker} remembers {milestone}, which the control log lacks. If its disk is this cluster's, the logs \
                 have gone back, and what they lost is not served. It is left out until its `dir` is emptied"
            );
            witnesses.lock().disprove(worker, milestone);
        }
    }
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

    use tidewater_host::MemoryCluster;
    use tidewater_model::ClusterId;

    use super::*;
    use crate::Epoch;

    #[test]
    fn a_start_logs_only_the_last_of_a_pile_of_receipts() {
        let (cluster, epoch) = (MemoryCluster::default(), Epoch { number: 1, ..Epoch::on_machines(["m"]) });
        let receipt = |position| Receipt { cluster: epoch.cluster, write: Landmark::new(position, b"") };
        cluster.block_on(async {
            let control = Control::connect(&cluster.host()).await.unwrap();
            control.propose(&ControlRecord::Claim(Arc::new(epoch.clone()))).await.unwrap();
            let before = control.read(|state| state.position);
            note_receipts(&control, &Vec::from_iter((1..=2000).rev().map(receipt))).await.unwrap();
            let logged = control.read(|state| (state.position - before, state.acknowledged()));
            assert_eq!(logged, (RECEIPTS_MAX as u64, 2000));
        });
    }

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
