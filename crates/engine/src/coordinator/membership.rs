//! Whether to start a new epoch, and with whom. A wrong decision here costs time, never an answer.
//!
//! There are three questions: is there a *reason* for a new epoch, *who* would be in it, and is it worth *waiting* for
//! more of them. Every wait is bounded, so no worker's behaviour can put off a decision for ever.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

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
    replica: usize,
    /// How many replicas there should be.
    replicas: usize,
    expected_workers: usize,
    /// Since when this coordinator has had a reason for a new epoch, and been the active one without a break.
    waiting_since: Duration,
    last_decision: Duration,
    recovery: Recovery,
}

/// When the recovery that the last claim set off counts as over: after so many declarations, or else at a time.
#[derive(Debug, Default)]
struct Recovery {
    declarations: u64,
    deadline: Duration,
}

impl Membership {
    pub(super) fn new(replica: usize, replicas: usize, expected_workers: usize, now: Duration) -> Self {
        Self {
            replica,
            replicas,
            expected_workers,
            waiting_since: now,
            last_decision: now,
            recovery: Recovery::default(),
        }
    }

    /// The active coordinator calls this often, and a standby never does.
    ///
    /// The last replica in step gives up its epoch only for a fault. Two cannot both make way on the strength of the
    /// other, since their claims would have the same number, and the second would be refused.
    pub(super) fn decide(
        &mut self,
        pool: &mut WorkerPool,
        state: &ControlState,
        is_last_in_step: bool,
        now: Duration,
    ) -> Decision {
        pool.note_running(now);
        // It waits for the claim that changes the number of replicas.
        if self.replica > 0 && !state.replicas.is_empty() && state.replicas.len() != self.replicas {
            return Decision::Wait;
        }
        let replica = state.replica(self.replica);
        let elapsed = now - std::mem::replace(&mut self.last_decision, now);
        let was_paused = elapsed > pool.detector().failure_timeout() / 4;
        if was_paused {
            self.waiting_since = now;
        }
        // A large cluster's recovery can outlast a quarantine, and then no epoch would live to complete a superstep.
        let is_recovering = replica.declarations < self.recovery.declarations && now < self.recovery.deadline;
        if is_recovering {
            pool.extend_quarantines(elapsed);
        }
        pool.examine(replica.members(), is_recovering, if was_paused { Duration::ZERO } else { elapsed }, now);
        if replica.halted.is_none()
            && let Some(halt) = pool.troubles(replica).find_map(|(_, trouble)| trouble.halt.clone())
        {
            return Decision::Halt(*halt);
        }

        let is_held = state.halt_of(self.replica).is_some()
            && !replica.members().iter().any(|member| pool.detector().has_restarted(member));
        let fault = self.fault(pool, state, is_last_in_step, now);
        pool.excuse_shared_restart(now);
        // Only an epoch that is needed anyway takes in a worker that has yet to finish its checks.
        let members = self.choose(pool, state, fault.is_some() || replica.epoch.is_none(), now);
        let improvement = || self.improvement(pool, state, &members, is_recovering).filter(|_| !is_last_in_step);
        let reason = fault.or_else(improvement).filter(|_| !is_held);
        if reason.is_some() && self.should_wait(pool, state, &members, now) {
            return Decision::Wait;
        }
        self.waiting_since = now;
        let Some(reason) = reason else { return Decision::Wait };
        // An epoch's second declaration is the log's first sign that it has completed a superstep.
        self.recovery = Recovery { declarations: replica.declarations + 2, deadline: now + RECOVERY_MAX };
        Decision::Claim { members, reason }
    }

    /// Why the present epoch should make way for one of `chosen`, if that would be rid of a sick worker, or larger.
    ///
    /// An epoch that is completing supersteps is not given up for one that could not load or hold the graph.
    fn improvement(
        &self,
        pool: &WorkerPool,
        state: &ControlState,
        chosen: &[Member],
        is_recovering: bool,
    ) -> Option<String> {
        let can_load = || {
            state.replica(self.replica).checkpoints.is_empty() || !chosen.iter().any(|member| pool.lacks_store(member))
        };
        let is_safe =
            || is_recovering || (can_load() && pool.has_memory(state.replica(self.replica).members(), chosen.len()));
        let mut sick =
            state.replica(self.replica).members().iter().filter_map(|member| Some((member, pool.sickness(member)?)));
        match sick.find(|(member, sickness)| !chosen.contains(member) && (sickness.stops_supersteps() || is_safe())) {
            Some((member, sickness)) => Some(format!("{} is sick ({})", member.name, sickness.name())),
            None if chosen.len() > state.replica(self.replica).members().len() && is_safe() => {
                Some(format!("{} workers are ready", chosen.len()))
            }
            None => None,
        }
    }

    /// Why the present epoch cannot go on, if it cannot. Whoever is to blame for that is noted.
    fn fault(
        &self,
        pool: &mut WorkerPool,
        state: &ControlState,
        is_last_in_step: bool,
        now: Duration,
    ) -> Option<String> {
        let (members, detector) = (state.replica(self.replica).members(), pool.detector());
        let restarted =
            members.iter().find(|member| detector.has_restarted(member)).map(|member| (member, "has restarted"));
        let silent =
            || members.iter().find(|member| detector.is_silent(&member.name, now)).map(|member| (member, "is silent"));
        if let Some((Member { name, .. }, what)) = restarted.or_else(silent) {
            pool.blame(state.replica(self.replica).epoch_number(), name, Failure::Absence, now);
            return Some(format!("{name} {what}"));
        }
        if let Some(member) =
            members.iter().find(|member| !is_last_in_step && state.orders.retired.contains(&member.name))
        {
            return Some(format!("{} is retired", member.name));
        }
        if !members.is_empty() && state.replicas.len() != self.replicas {
            return Some(format!("the cluster is to have {} replicas", self.replicas));
        }
        let (member, Trouble { reason, suspect, .. }) =
            pool.troubles(state.replica(self.replica)).max_by_key(|(_, trouble)| trouble.suspect.is_some())?;
        let (reason, suspect) = (format!("{} gave up: {reason}", member.name), suspect.clone());
        // If anyone may be dead, that explains a suspicion better than the network does.
        if let Some(suspect) =
            suspect.filter(|_| members.iter().all(|member| detector.is_responsive(&member.name, now)))
        {
            pool.blame(state.replica(self.replica).epoch_number(), &suspect, Failure::Unreachable, now);
        }
        Some(reason)
    }

    /// The well workers. Slow ones too if those could not carry the graph, and any at all rather than none.
    fn choose(&self, pool: &WorkerPool, state: &ControlState, takes_unexamined: bool, now: Duration) -> Vec<Member> {
        let at_work: BTreeSet<&str> =
            state.replica(self.replica).members().iter().map(|member| &*member.name).collect();
        let is_willing = |member: &Member| {
            !state.orders.retired.contains(&member.name)
                && (takes_unexamined || at_work.contains(&*member.name) || pool.is_examined(member))
        };
        let at_least = |fitness: Fitness| {
            let is_eligible = |member: &Member| is_willing(member) && pool.fitness(member, now) >= fitness;
            self.fill(pool, state, pool.detector().responsive(now).filter(|heartbeat| is_eligible(&heartbeat.member)))
        };
        let (well, able) = (at_least(Fitness::Well), at_least(Fitness::Slow));
        let can_carry = |count| pool.has_memory(state.replica(self.replica).members(), count);
        match (well.len(), able.len()) {
            (_, 0) => at_least(Fitness::Unfit),
            (count, most) if count < most && (count * 2 < most || !can_carry(count)) => able,
            _ => well,
        }
    }

    /// Every regular worker, and as many spares as make up the number: first those that are at work already.
    fn fill<'a>(
        &self,
        pool: &WorkerPool,
        state: &ControlState,
        eligible: impl Iterator<Item = &'a Heartbeat>,
    ) -> Vec<Member> {
        let (mut spares, mut chosen): (Vec<_>, Vec<_>) = eligible.partition(|heartbeat| heartbeat.is_spare);
        spares.retain(|spare| self.is_free(&spare.member, state));
        // Each has a partition to fetch, so they are drawn from as many machines as there are.
        let mut counts: Map<&str, usize> = Map::default();
        spares.sort_by_cached_key(|&spare| {
            let count = counts.entry(&spare.member.machine).or_default();
            *count += 1;
            (!state.replica(self.replica).members().contains(&spare.member), *count)
        });
        chosen.extend(spares.into_iter().take(self.wanted(pool, state).saturating_sub(chosen.len())));
        let mut members: Vec<Member> = chosen.into_iter().map(|heartbeat| heartbeat.member.clone()).collect();
        // Shorter names first puts worker-9 before worker-10.
        members.sort_by_cached_key(|member| {
            (member.machine.len(), member.machine.clone(), member.name.len(), member.name.clone())
        });
        members
    }

    fn should_wait(&self, pool: &WorkerPool, state: &ControlState, members: &[Member], now: Duration) -> bool {
        let (detector, current, wanted) =
            (pool.detector(), state.replica(self.replica).members(), self.wanted(pool, state));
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

    /// Whether no other replica has this spare, or has its machine to itself. One failure should harm one replica.
    fn is_free(&self, spare: &Member, state: &ControlState) -> bool {
        let is_on_machine = |member: &Member| member.machine == spare.machine;
        let is_shared = state.replica(self.replica).members().iter().any(is_on_machine);
        let others = state.epochs().filter(|epoch| epoch.replica != self.replica && epoch.replica < self.replicas);
        !others
            .flat_map(|epoch| &epoch.members)
            .any(|member| member.name == spare.name || (!is_shared && is_on_machine(member)))
    }

    fn wanted(&self, pool: &WorkerPool, state: &ControlState) -> usize {
        let is_own = |name: &&String| self.replicas == 1 || pool.detector().latest(name).is_some();
        let retired_at_work = state.orders.retired.difference(&state.orders.retired_idle);
        self.expected_workers.saturating_sub(retired_at_work.filter(is_own).count())
    }
}
