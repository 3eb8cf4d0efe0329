//! Whether to start a new epoch, and with whom. A wrong decision here costs time, never an answer.
//!
//! There are three questions: is there a *reason* for a new epoch, *who* would be in it, and is it worth *waiting* for
//! more of them. Every wait is bounded, so no worker's behaviour can put off a decision for ever.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_model::Superstep;
use tidewater_model::hash::Map;

use super::quarantine::Failure;
use super::worker_pool::{Fitness, GATHERING, WorkerPool};
use crate::protocol::{Heartbeat, Trouble};
use crate::{ControlState, Halt, Member};

/// The longest wait for missing workers, in failure timeouts.
const PATIENCE: u32 = 10;
/// A recovery that takes longer than this may need the workers that are being left out.
const RECOVERY_MAX: Duration = Duration::from_secs(300);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Wait,
    Claim { members: Vec<Member>, reason: String },
    Halt(Halt),
}

/// A coordinator's decisions about one replica. What it knows of the workers themselves is in the [`WorkerPool`].
#[derive(Debug)]
pub(super) struct Membership {
    expected_workers: usize,
    /// Since when this coordinator has had a reason for a new epoch, and been the active one without a break.
    waiting_since: Duration,
    last_decision: Duration,
    recovery: Recovery,
}

/// When the recovery that the last claim set off counts as over: at a superstep's declaration, or else at a time.
#[derive(Debug, Default)]
struct Recovery {
    superstep: Superstep,
    deadline: Duration,
}

impl Membership {
    pub(super) fn new(expected_workers: usize, now: Duration) -> Self {
        Self { expected_workers, waiting_since: now, last_decision: now, recovery: Recovery::default() }
    }

    /// The active coordinator calls this often, and a standby never does.
    pub(super) fn decide(&mut self, pool: &mut WorkerPool, state: &ControlState, now: Duration) -> Decision {
        pool.note_running(now);
        let elapsed = now - std::mem::replace(&mut self.last_decision, now);
        let was_paused = elapsed > pool.detector().failure_timeout() / 4;
        if was_paused {
            self.waiting_since = now;
        }
        // A large cluster's recovery can outlast a quarantine, and then no epoch would live to complete a superstep.
        let is_recovering = state.replica.declared.superstep < self.recovery.superstep && now < self.recovery.deadline;
        if is_recovering {
            pool.extend_quarantines(elapsed);
        }
        pool.examine(state.replica.members(), is_recovering, if was_paused { Duration::ZERO } else { elapsed }, now);
        if state.replica.halted.is_none()
            && let Some(halt) = pool.troubles(&state.replica).find_map(|(_, trouble)| trouble.halt.clone())
        {
            return Decision::Halt(*halt);
        }

        let is_held = state.halt_in_force().is_some()
            && !state.replica.members().iter().any(|member| pool.detector().has_restarted(member));
        let fault = Self::fault(pool, state, now);
        pool.excuse_shared_restart(now);
        // Only an epoch that is needed anyway takes in a worker that has yet to finish its checks.
        let members = self.choose(pool, state, fault.is_some() || state.replica.epoch.is_none(), now);
        let reason = fault.or_else(|| Self::improvement(pool, state, &members, is_recovering)).filter(|_| !is_held);
        if reason.is_some() && self.should_wait(pool, state, &members, now) {
            return Decision::Wait;
        }
        self.waiting_since = now;
        let Some(reason) = reason else { return Decision::Wait };
        // An epoch's second declaration is the log's first sign that it has completed a superstep.
        self.recovery = Recovery { superstep: state.replica.declared.superstep + 2, deadline: now + RECOVERY_MAX };
        Decision::Claim { members, reason }
    }

    /// Why the present epoch should make way for one of `chosen`, if that would be rid of a sick worker, or larger.
    ///
    /// An epoch that is completing supersteps is not given up for one that could not load or hold the graph.
    fn improvement(pool: &WorkerPool, state: &ControlState, chosen: &[Member], is_recovering: bool) -> Option<String> {
        let can_load = || state.replica.checkpoints.is_empty() || !chosen.iter().any(|member| pool.lacks_store(member));
        let is_safe = || is_recovering || (can_load() && pool.has_memory(state.replica.members(), chosen.len()));
        let mut sick = state.replica.members().iter().filter_map(|member| Some((member, pool.sickness(member)?)));
        match sick.find(|(member, sickness)| !chosen.contains(member) && (sickness.stops_supersteps() || is_safe())) {
            Some((member, sickness)) => Some(format!("{} is sick ({})", member.name, sickness.name())),
            None if chosen.len() > state.replica.members().len() && is_safe() => {
                Some(format!("{} workers are ready", chosen.len()))
            }
            None => None,
        }
    }

    /// Why the present epoch cannot go on, if it cannot. Whoever is to blame for that is noted.
    fn fault(pool: &mut WorkerPool, state: &ControlState, now: Duration) -> Option<String> {
        let (members, detector) = (state.replica.members(), pool.detector());
        let restarted =
            members.iter().find(|member| detector.has_restarted(member)).map(|member| (member, "has restarted"));
        let silent =
            || members.iter().find(|member| detector.is_silent(&member.name, now)).map(|member| (member, "is silent"));
        if let Some((Member { name, .. }, what)) = restarted.or_else(silent) {
            pool.blame(state.epoch_number(), name, Failure::Absence, now);
            return Some(format!("{name} {what}"));
        }
        if let Some(member) = members.iter().find(|member| state.orders.retired.contains(&member.name)) {
            return Some(format!("{} is retired", member.name));
        }
        let (member, Trouble { reason, suspect, .. }) =
            pool.troubles(&state.replica).max_by_key(|(_, trouble)| trouble.suspect.is_some())?;
        let (reason, suspect) = (format!("{} gave up: {reason}", member.name), suspect.clone());
        // If anyone may be dead, that explains a suspicion better than the network does.
        if let Some(suspect) =
            suspect.filter(|_| members.iter().all(|member| detector.is_responsive(&member.name, now)))
        {
            pool.blame(state.epoch_number(), &suspect, Failure::Unreachable, now);
        }
        Some(reason)
    }

    /// The well workers. Slow ones too if those could not carry the graph, and any at all rather than none.
    fn choose(&self, pool: &WorkerPool, state: &ControlState, takes_unexamined: bool, now: Duration) -> Vec<Member> {
        let at_work: BTreeSet<&str> = state.replica.members().iter().map(|member| &*member.name).collect();
        let is_willing = |member: &Member| {
            !state.orders.retired.contains(&member.name)
                && (takes_unexamined || at_work.contains(&*member.name) || pool.is_examined(member))
        };
        let at_least = |fitness: Fitness| {
            let is_eligible = |member: &Member| is_willing(member) && pool.fitness(member, now) >= fitness;
            self.fill(state, pool.detector().responsive(now).filter(|heartbeat| is_eligible(&heartbeat.member)))
        };
        let (well, able) = (at_least(Fitness::Well), at_least(Fitness::Slow));
        let can_carry = |count| pool.has_memory(state.replica.members(), count);
        match (well.len(), able.len()) {
            (_, 0) => at_least(Fitness::Unfit),
            (count, most) if count < most && (count * 2 < most || !can_carry(count)) => able,
            _ => well,
        }
    }

    /// Every regular worker, and as many spares as make up the number: first those that are at work already.
    fn fill<'a>(&self, state: &ControlState, eligible: impl Iterator<Item = &'a Heartbeat>) -> Vec<Member> {
        let (mut spares, mut chosen): (Vec<_>, Vec<_>) = eligible.partition(|heartbeat| heartbeat.is_spare);
        // Each has a partition to fetch, so they are drawn from as many machines as there are.
        let mut counts: Map<&str, usize> = Map::default();
        spares.sort_by_cached_key(|&spare| {
            let count = counts.entry(&spare.member.machine).or_default();
            *count += 1;
            (!state.replica.members().contains(&spare.member), *count)
        });
        chosen.extend(spares.into_iter().take(self.wanted(state).saturating_sub(chosen.len())));
        let mut members: Vec<Member> = chosen.into_iter().map(|heartbeat| heartbeat.member.clone()).collect();
        // Shorter names first puts worker-9 before worker-10.
        members.sort_by_cached_key(|member| {
            (member.machine.len(), member.machine.clone(), member.name.len(), member.name.clone())
        });
        members
    }

    fn should_wait(&self, pool: &WorkerPool, state: &ControlState, members: &[Member], now: Duration) -> bool {
        let (detector, current, wanted) = (pool.detector(), state.replica.members(), self.wanted(state));
        if members.is_empty() {
            return true;
        }
        let is_whole = members.len() == wanted || members.len() == current.len().max(wanted);
        if is_whole || now - self.waiting_since >= detector.failure_timeout() * PATIENCE {
            return false;
        }
        // Hearing under half of the last epoch, it is more likely this coordinator that is cut off, while another runs
        // the cluster. And if so many really are gone, the rest may not have the memory.
        let has_lost_most = match current.len() {
            0 => members.len() * 2 < wanted,
            count => current.iter().filter(|member| detector.is_responsive(&member.name, now)).count() * 2 < count,
        };
        has_lost_most
            || detector.since_last_arrival(now) < GATHERING
            || detector.listened_for(now) < detector.failure_timeout()
    }

    fn wanted(&self, state: &ControlState) -> usize {
        self.expected_workers.saturating_sub(state.orders.retired.len())
    }
}
