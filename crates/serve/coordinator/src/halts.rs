//! When a halted replica tries again.
//!
//! An attempt takes a recovery, during which writes are accepted and nothing can be skipped. So it is not made by the
//! clock, but when something has changed that could give it another outcome.

use std::time::Duration;

use tidewater_protocol::control::{ControlState, ReplicaState};
use tidewater_protocol::epoch::Member;

use crate::losses::{self, RESTARTED, SILENT};
use crate::worker_pool::WorkerPool;

/// Why a halted replica should have another epoch, of the `chosen` workers, if it should.
pub(crate) fn reason_to_retry(
    pool: &WorkerPool,
    state: &ControlState,
    chosen: &[Member],
    now: Duration,
) -> Option<String> {
    let (replica, detector) = (state.replica(pool.replica()), pool.detector());
    let members = replica.members();
    if let Some(reason) = losses::describe(members, RESTARTED, |member| detector.has_restarted(member)) {
        return Some(reason);
    }
    let is_silent = |member: &Member| detector.is_silent(&member.name, now);
    // These wait for an operator's judgement, and new workers are a sign of that.
    if replica.dispute.is_some() || replica.is_shadow() {
        let are_replaced = members.iter().all(is_silent);
        return are_replaced.then(|| "its workers have been replaced".into());
    }
    // A silent worker may have been the cause, and can no longer say that the cause has gone.
    if let Some(reason) = losses::describe(members, SILENT, is_silent) {
        return Some(reason);
    }
    let has_regained = |member: &&Member| {
        detector.latest(&member.name).is_some_and(|it| it.epoch == replica.epoch_number() && it.has_regained_object)
    };
    if let Some(member) = members.iter().find(has_regained) {
        return Some(format!("{} can read what was missing", member.name));
    }
    if regains_caches(replica, chosen, |one, other| one.name == other.name) {
        return Some(CACHES_ARE_BACK.into());
    }
    let has_got_past = |(number, other): (usize, &ReplicaState)| {
        other.epoch_number() > replica.epoch_number() && state.is_in_step(number) && !other.is_shadow()
    };
    state.replicas().iter().enumerate().any(has_got_past).then(|| "another replica has recovered since".into())
}

pub(crate) const CACHES_ARE_BACK: &str = "the workers that saved the newest checkpoint are all back";

/// Whether `chosen` have every worker that saved the newest checkpoint, and the present members do not. They can then
/// load it from their own disks, with no store.
pub(crate) fn regains_caches(replica: &ReplicaState, chosen: &[Member], is_same: fn(&Member, &Member) -> bool) -> bool {
    let Some(newest) = replica.checkpoints.first() else { return false };
    let has_all = |members: &[Member]| {
        newest.epoch.members.iter().all(|writer| members.iter().any(|member| is_same(writer, member)))
    };
    chosen != replica.members() && has_all(chosen) && !has_all(replica.members())
}
