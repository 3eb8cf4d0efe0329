//! Holding the update log to writes whose witnesses speak late, and logging those that it has lost.
//!
//! The witnesses are receipts in the store, and workers that were [entrusted](crate::entrusted) with a write and have
//! been away since. While the logs are sound, a write is looked up only when it has been its witness's last for a while.

use std::convert::Infallible;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use tidewater_host::LogError;
use tidewater_model::Position;

use super::CoordinatorError;
use super::provenance::last_writes;
use super::witnesses::Witnesses;
use crate::control::WaitingWrites;
use crate::receipt::Receipt;
use crate::{Control, ControlRecord, ControlState, Landmark};

const LOOK_LIMIT: Duration = Duration::from_secs(4);
const PAUSE: Duration = Duration::from_secs(1);

/// What the update log has at a write's position.
#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Same,
    Other,
    /// It ends before.
    Nothing,
    /// The record is trimmed or damaged, which is no sign of a loss.
    Unreadable,
    NoAnswer,
}

async fn look_up(control: &Control, write: Landmark) -> Finding {
    let host = control.host();
    let otherwise = match host.runtime.within(LOOK_LIMIT, write.is_in(&*host.updates)).await {
        Some(Ok(true)) => return Finding::Same,
        Some(Ok(false)) => return Finding::Other,
        Some(Err(LogError::Trimmed(_))) => return Finding::Unreadable,
        Some(Err(LogError::Untrustworthy(_))) => Finding::Unreadable,
        None | Some(Err(LogError::Unavailable(_))) => Finding::NoAnswer,
    };
    // A log's end may briefly seem to go back, so it is asked for only to explain a failure.
    match host.runtime.within(LOOK_LIMIT, host.updates.end()).await {
        Some(Ok(end)) if end < write.position => Finding::Nothing,
        Some(Ok(_)) => otherwise,
        None | Some(Err(_)) => Finding::NoAnswer,
    }
}

/// What has become of the last record with updates that was served.
async fn look_up_served(control: &Control) -> Finding {
    let Some(served) = control.read(|state| state.declared.landmark) else { return Finding::Same };
    look_up(control, served).await
}

/// Logs a loss, and returns whether it has. It does not if the log lacks what has been served too. Leaders halt on that
/// by themselves, and no operator's word would let them go on.
async fn report(control: &Control, write: Landmark) -> Result<bool, CoordinatorError> {
    if !matches!(look_up_served(control).await, Finding::Same | Finding::Unreadable) {
        return Ok(false);
    }
    tracing::error!(
        "the update log is not what it was: it has lost the write that was acknowledged at position {}",
        write.position
    );
    control.propose(&ControlRecord::Lost(write)).await?;
    Ok(true)
}

fn is_dealt_with(state: &ControlState, write: Landmark) -> bool {
    state.skipped.contains_key(&write.position)
        || state.lost_writes.open().contains(&write)
        || state.lost_writes.is_accepted(write)
}

/// Reports a write in whose place the log has another record. Returns whether its witness is needed no more.
async fn check(control: &Control, write: Landmark) -> Result<bool, CoordinatorError> {
    if control.read(|state| is_dealt_with(state, write)) {
        return Ok(true);
    }
    match look_up(control, write).await {
        Finding::Same | Finding::Unreadable => Ok(true),
        Finding::Other => report(control, write).await,
        Finding::Nothing | Finding::NoAnswer => Ok(false),
    }
}

/// A cluster that did not read its receipts in time may have served other records in the places of lost writes. Returns
/// whether these receipts are needed no more.
pub(super) async fn check_passed_receipts(control: &Control, receipts: &[Receipt]) -> Result<bool, CoordinatorError> {
    for write in last_writes(control, receipts) {
        if control.read(|state| write.position <= state.declared.cutoff) && !check(control, write).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Looks into the writes that workers remember, and into halts on the update log. It asks nothing while there are none.
pub(super) async fn keep_looking(
    control: &Control,
    witnesses: &Mutex<Witnesses>,
    is_active: impl Fn() -> bool,
) -> Result<Infallible, CoordinatorError> {
    let mut explained_epoch = None;
    loop {
        control.host().runtime.sleep(PAUSE).await;
        // Logs that are about to be refused are left as they are.
        if !is_active() || !control.read(|state| witnesses.lock().agree(state)) {
            continue;
        }
        check_entrusted(control, witnesses).await?;
        let has_leader_halted = |state: &ControlState| {
            let is_shared = state.replicas.iter().flat_map(|replica| &replica.halted).any(|halt| halt.is_shared);
            (is_shared && state.halt_in_force().is_some()).then(|| state.epoch_number())
        };
        let halted_epoch = control.read(has_leader_halted);
        if halted_epoch > explained_epoch && explain_halt(control).await? {
            explained_epoch = halted_epoch;
        }
        for write in control.read(|state| Vec::from_iter(state.lost_writes.open())) {
            if look_up(control, write).await == Finding::Same {
                tracing::info!(write.position, "the update log has the lost write again");
                control.propose(&ControlRecord::Found(write)).await?;
            }
        }
    }
}

/// A worker's write is in the control log, unless that has gone back or has dropped the note for its age.
async fn check_entrusted(control: &Control, witnesses: &Mutex<Witnesses>) -> Result<(), CoordinatorError> {
    let unnoted = || control.read(|state| witnesses.lock().unnoted_writes(state));
    let heard = unnoted();
    if heard.is_empty() {
        return Ok(());
    }
    control.catch_up().await?;
    for milestone in unnoted().into_iter().filter(|it| heard.contains(it)).dedup() {
        let Some(write) = milestone.write() else { continue };
        let is_beyond_both =
            async || control.read(|state| state.lacks(&milestone)) && look_up(control, write).await == Finding::Nothing;
        if check(control, write).await? || (is_beyond_both().await && report(control, write).await?) {
            witnesses.lock().note_checked(milestone);
        }
    }
    Ok(())
}

/// A leader halts before it serves a record in a lost write's place. That record may have been acknowledged too, so that
/// no log has both, and the only way on is to accept the loss. Returns whether the store and the log answered.
async fn explain_halt(control: &Control) -> Result<bool, CoordinatorError> {
    let host = control.host();
    match look_up_served(control).await {
        Finding::Same | Finding::Unreadable => {}
        Finding::Other | Finding::Nothing => return Ok(true),
        Finding::NoAnswer => return Ok(false),
    }
    let Some(Ok(stored)) = host.runtime.within(LOOK_LIMIT, Receipt::list_with_milestones(&*host.store)).await else {
        return Ok(false);
    };
    // All that a leader heeds, or its halt could never be ended. A note may have come after its position was served.
    let writes = control.read(|state| {
        let mut receipts = WaitingWrites::default();
        stored.vouched_by(state).iter().for_each(|receipt| receipts.note(receipt.write, 0));
        receipts.among(0..=Position::MAX).merge(state.waiting_writes.among(0..=Position::MAX)).dedup().collect_vec()
    });
    for write in writes {
        match look_up(control, write).await {
            Finding::NoAnswer => return Ok(false),
            Finding::Nothing => break,
            Finding::Other if !check(control, write).await? => return Ok(false),
            Finding::Same | Finding::Other | Finding::Unreadable => {}
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use tidewater_host::MemoryCluster;

    use super::*;
    use crate::{Declaration, Epoch};

    #[test]
    fn a_loss_that_halts_a_leader_is_logged_wherever_it_is_among_the_receipts_or_the_notes() {
        let epoch = Arc::new(Epoch { number: 1, ..Epoch::on_machines(["m"]) });
        for (position, cutoff, is_noted) in [(10, 0, false), (190, 0, true), (10, 20, true)] {
            let cluster = MemoryCluster::default();
            let logged = cluster.block_on(async {
                let control = Control::connect(&cluster.host()).await.unwrap();
                control.propose(&ControlRecord::Claim(Arc::clone(&epoch))).await.unwrap();
                for write in (1..=200).map(|position| Landmark::new(position, b"write")) {
                    let payload = if write.position == position { "rival" } else { "write" };
                    cluster.host().updates.append(payload.into()).await.unwrap();
                    if is_noted {
                        control.propose(&ControlRecord::Acknowledged(write)).await.unwrap();
                    } else {
                        let key = Receipt { cluster: epoch.cluster, write }.key();
                        control.host().store.put(&key, Bytes::new()).await.unwrap();
                    }
                }
                let declaration = Declaration { superstep: 1, cutoff, ..Declaration::default() };
                control.propose(&ControlRecord::Declare { epoch: 1, declaration }).await.unwrap();
                assert!(explain_halt(&control).await.unwrap());
                control.read(|state| Vec::from_iter(state.lost_writes.open()))
            });
            assert_eq!(logged, [Landmark::new(position, b"write")], "at cutoff {cutoff}, noted: {is_noted}");
        }
    }
}
