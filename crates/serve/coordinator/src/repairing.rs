//! Whether an epoch that has lost workers can go on without them. If the survivors find that it cannot after all, they
//! give it up, so a wrong decision here costs time and never an answer.

use std::time::Duration;

use tidewater_model::Rank;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::memory::FULL_PERCENT;
use tidewater_protocol::term::Amendment;

use crate::losses::describe_absent;
use crate::worker_pool::{GATHERING, WorkerPool};

/// The ranks below the leader's are not used again, and every table by rank keeps room for them.
const LOST_LEADERS_MAX: Rank = 256;

/// What to do about a replica's lost workers.
pub(crate) enum Plan {
    /// None is lost, or the epoch has to end anyway.
    Nothing,
    /// `lost` is not empty.
    Repair { amendment: Amendment, lost: Vec<Member> },
    /// Why only a new epoch can go on without them.
    Obstacle(&'static str),
}

/// `slow` members count as lost, since to drain them would take longer than a reload.
pub(crate) fn plan_repair(pool: &WorkerPool, state: &ControlState, slow: &[&Member], now: Duration) -> Plan {
    let replica = state.replica(pool.replica());
    let detector = pool.detector();
    let Some(epoch) = replica.epoch.as_deref().filter(|epoch| epoch.keeps_pieces()) else { return Plan::Nothing };
    let is_lost = |member: &Member| {
        slow.contains(&member)
            || detector.has_restarted(member)
            || detector.is_silent(&member.name, now)
            || detector.verdict(&member.name).is_some()
    };
    if !epoch.members.iter().any(is_lost) {
        return Plan::Nothing;
    }
    // A machine's workers fall silent a heartbeat apart.
    let is_missing = |member: &&Member| is_lost(member) || !detector.is_responsive(&member.name, now);
    let lost = Vec::from_iter(epoch.members.iter().filter(is_missing).cloned());
    let has_listened = detector.listened_for(now) >= GATHERING || lost.iter().all(is_lost);
    let can_go_on = || {
        replica.is_running(epoch.number)
            && replica.has_recovered()
            && pool.troubles(replica).all(|(member, _)| lost.contains(member))
            && state.halt_of(epoch.replica).is_none()
            && state.required_change(epoch.replica).is_none()
    };
    // A coordinator that misses most workers may be cut off itself, or the whole cluster is being restarted.
    if !has_listened || lost.len() * 2 > epoch.members.len() || !can_go_on() {
        return Plan::Nothing;
    }
    let is_left_out = |&rank: &Rank| lost.contains(epoch.member(rank)) || replica.is_joining(epoch.member(rank));
    let vacated = Vec::from_iter(epoch.ranks().filter(is_left_out));
    let had_share = |rank: &Rank| vacated.contains(rank) && !replica.is_joining(epoch.member(*rank));
    let survivors = epoch.members.len() - vacated.len();

    Plan::Obstacle(if protected_workers(pool, epoch).max() == Some(0) {
        "the workers had no pieces of each other, or were in a full run"
    } else if epoch.ranks().filter(had_share).any(|owner| epoch.piece_holders(owner).iter().any(had_share)) {
        "a worker was lost together with one that held a piece of it"
    } else if survivors < 2 || !pool.has_memory(&epoch.members, survivors, FULL_PERCENT) {
        "too few workers are left"
    } else if epoch.leader() > LOST_LEADERS_MAX {
        "it has lost too many leaders"
    } else if state.next_role(epoch.replica, false).is_some_and(|role| role.settings != epoch.settings) {
        "new settings are waiting for a new epoch"
    } else {
        let reason = match pool.sickness(&lost[0]) {
            Some(sickness) if slow.contains(&&lost[0]) => format!("{} is sick ({})", lost[0].name, sickness.name()),
            _ => describe_absent(&epoch.members, |it| detector.has_restarted(it), |it| lost.contains(it))
                .expect("a member is lost"),
        };
        match Amendment::repair(epoch, vacated, &reason) {
            Some(amendment) => return Plan::Repair { amendment, lost },
            None => "both copies of some results were lost, or the next leader is draining",
        }
    })
}

/// How many workers are protected by pieces, as each member last said. One that has just joined says 0.
pub(crate) fn protected_workers(pool: &WorkerPool, epoch: &Epoch) -> impl Iterator<Item = u64> {
    epoch.members.iter().map(|member| {
        let latest = pool.detector().latest(&member.name).filter(|it| it.epoch == epoch.number);
        latest.map_or(0, |heartbeat| heartbeat.term.protected_workers)
    })
}
