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

use super::diagnosis::{Diagnoses, Report};
use super::failure_detector::FailureDetector;
use super::quarantine::{Offence, Quarantine};
use crate::protocol::{Heartbeat, Trouble};
use crate::sickness::FAILED;
use crate::worker::MEMORY_FULL_PERCENT;
use crate::{ControlState, Halt, Member, Sickness, WorkerStatus, WorkerStatuses};

/// Workers that start together are given this long to turn up, so that they cause one epoch and not one each.
const GATHERING: Duration = Duration::from_secs(1);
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

#[derive(Debug)]
pub(super) struct Membership {
    pub detector: FailureDetector,
    expected_workers: usize,
    quarantine: Quarantine,
    diagnoses: Diagnoses,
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
    pub(super) fn new(expected_workers: usize, failure_timeout: Duration, now: Duration) -> Self {
        let (detector, quarantine) = (FailureDetector::new(failure_timeout, now), Quarantine::default());
        Self {
            detector,
            expected_workers,
            quarantine,
            diagnoses: Diagnoses::default(),
            waiting_since: now,
            last_decision: now,
            recovery: Recovery::default(),
        }
    }

    /// The active coordinator calls this often, and a standby never does.
    pub(super) fn decide(&mut self, state: &ControlState, now: Duration) -> Decision {
        self.detector.note_running(now);
        let elapsed = now - std::mem::replace(&mut self.last_decision, now);
        let was_paused = elapsed > self.detector.failure_timeout / 4;
        if was_paused {
            self.waiting_since = now;
        }
        // A large cluster's recovery can outlast a quarantine, and then no epoch would live to complete a superstep.
        let is_recovering = state.replica.declared.superstep < self.recovery.superstep && now < self.recovery.deadline;
        if is_recovering {
            self.quarantine.disregard(elapsed);
        }
        self.examine(state, is_recovering, if was_paused { Duration::ZERO } else { elapsed }, now);
        if state.replica.halted.is_none()
            && let Some(halt) = self.troubles(state).find_map(|(_, trouble)| trouble.halt.clone())
        {
            return Decision::Halt(*halt);
        }

        let is_held =
            state.halt_in_force().is_some() && !current(state).iter().any(|member| self.detector.has_restarted(member));
        let fault = self.fault(state, now);
        // What takes most workers down at once is not the fault of the one that was noticed first.
        if self.detector.have_most_just_started(now) {
            self.quarantine.pardon_absences();
        }
        // Only an epoch that is needed anyway takes in a worker that has yet to finish its checks.
        let members = self.choose(state, fault.is_some() || state.replica.epoch.is_none(), now);
        let decision = match fault.or_else(|| self.improvement(state, &members, is_recovering)).filter(|_| !is_held) {
            Some(_) if self.should_wait(state, &members, now) => return Decision::Wait,
            Some(reason) => {
                // An epoch's second declaration is the log's first sign that it has completed a superstep.
                self.recovery =
                    Recovery { superstep: state.replica.declared.superstep + 2, deadline: now + RECOVERY_MAX };
                Decision::Claim { members, reason }
            }
            None => Decision::Wait,
        };
        self.waiting_since = now;
        decision
    }

    /// What to tell operators. `None` until this coordinator has listened for long enough to know.
    pub(super) fn worker_statuses(&self, state: &ControlState, now: Duration) -> Option<WorkerStatuses> {
        let at_work = names(current(state));
        let describe = |Heartbeat { member, .. }: &Heartbeat| {
            let name = &member.name;
            let worker_state = match self.sickness(member) {
                _ if state.orders.retired.contains(name) => WorkerStatus::Retired,
                _ if self.detector.is_silent(name, now) => WorkerStatus::Silent,
                Some(sickness) => WorkerStatus::Sick(sickness),
                None if at_work.contains(&**name) => return None,
                None if self.quarantine.holds(name, now) => WorkerStatus::Quarantined,
                None => WorkerStatus::Standby,
            };
            Some((name.clone(), worker_state))
        };
        (now - self.detector.listening_since >= GATHERING).then(|| self.detector.known().filter_map(describe).collect())
    }

    fn examine(&mut self, state: &ControlState, is_recovering: bool, elapsed: Duration, now: Duration) {
        // Workers check the network against members, so the results mean little while some of those are gone.
        if current(state).iter().any(|member| self.detector.is_silent(&member.name, now)) {
            return;
        }
        let at_work = names(current(state));
        let reports = self.detector.lively(now).map(|Heartbeat { member, checks, .. }| Report {
            name: &member.name,
            incarnation: member.incarnation,
            is_member: at_work.contains(&*member.name),
            checks: *checks,
        });
        self.diagnoses.examine(&reports.collect::<Vec<_>>(), is_recovering, elapsed, now);
        self.diagnoses.forget_all_but(|name| self.detector.latest(name).is_some());
    }

    fn sickness(&self, member: &Member) -> Option<Sickness> {
        self.diagnoses.sickness(&member.name, member.incarnation)
    }

    /// Why the present epoch should make way for one of `chosen`, if that would be rid of a sick worker, or larger.
    ///
    /// An epoch that is completing supersteps is not given up for one that could not load or hold the graph.
    fn improvement(&self, state: &ControlState, chosen: &[Member], is_recovering: bool) -> Option<String> {
        let lacks_store = |member: &Member| {
            self.detector.latest(&member.name).is_some_and(|heartbeat| heartbeat.checks.store == Some(FAILED))
        };
        let can_load = || state.replica.checkpoints.is_empty() || !chosen.iter().any(lacks_store);
        let is_safe = || is_recovering || (can_load() && self.has_memory(state, chosen.len()));
        let mut sick = current(state).iter().filter_map(|member| Some((member, self.sickness(member)?)));
        match sick.find(|(member, sickness)| !chosen.contains(member) && (sickness.stops_supersteps() || is_safe())) {
            Some((member, sickness)) => Some(format!("{} is sick ({})", member.name, sickness.name())),
            None if chosen.len() > current(state).len() && is_safe() => {
                Some(format!("{} workers are ready", chosen.len()))
            }
            None => None,
        }
    }

    /// Why the present epoch cannot go on, if it cannot. Whoever is to blame for that is noted.
    fn fault(&mut self, state: &ControlState, now: Duration) -> Option<String> {
        let (members, detector) = (current(state), &self.detector);
        let restarted =
            members.iter().find(|member| detector.has_restarted(member)).map(|member| (member, "has restarted"));
        let silent =
            || members.iter().find(|member| detector.is_silent(&member.name, now)).map(|member| (member, "is silent"));
        if let Some((Member { name, .. }, what)) = restarted.or_else(silent) {
            self.quarantine.blame(state.epoch_number(), name, Offence::Absence, now);
            return Some(format!("{name} {what}"));
        }
        if let Some(member) = members.iter().find(|member| state.orders.retired.contains(&member.name)) {
            return Some(format!("{} is retired", member.name));
        }
        let (member, Trouble { reason, suspect, .. }) =
            self.troubles(state).max_by_key(|(_, trouble)| trouble.suspect.is_some())?;
        let (reason, suspect) = (format!("{} gave up: {reason}", member.name), suspect.clone());
        // If anyone may be dead, that explains a suspicion better than the network does.
        if let Some(suspect) = suspect.filter(|_| members.iter().all(|member| detector.is_lively(&member.name, now))) {
            self.quarantine.blame(state.epoch_number(), &suspect, Offence::Estrangement, now);
        }
        Some(reason)
    }

    /// The members that have given up the present epoch.
    fn troubles<'a>(&'a self, state: &'a ControlState) -> impl Iterator<Item = (&'a Member, &'a Trouble)> {
        current(state).iter().filter_map(|member| {
            let heartbeat = self.detector.latest(&member.name)?;
            let is_current = heartbeat.member == *member && heartbeat.epoch == state.epoch_number();
            Some((member, heartbeat.trouble.as_ref().filter(|_| is_current)?))
        })
    }

    /// The well workers. Slow ones too if those could not carry the graph, and any at all rather than none.
    fn choose(&self, state: &ControlState, takes_unexamined: bool, now: Duration) -> Vec<Member> {
        let at_work = names(current(state));
        let is_willing = |Member { name, incarnation, .. }: &Member| {
            !state.orders.retired.contains(name)
                && (takes_unexamined || at_work.contains(&**name) || self.diagnoses.is_examined(name, *incarnation))
        };
        let staff = |is_eligible: &dyn Fn(&Member) -> bool| {
            self.staff(state, self.detector.lively(now).filter(|it| is_willing(&it.member) && is_eligible(&it.member)))
        };
        let is_free = |member: &Member| !self.quarantine.holds(&member.name, now);
        let well = staff(&|member| is_free(member) && self.sickness(member).is_none());
        let able = staff(&|member| is_free(member) && self.sickness(member).is_none_or(Sickness::is_slowness));
        match (well.len(), able.len()) {
            (_, 0) => staff(&|_| true),
            (count, most) if count < most && (count * 2 < most || !self.has_memory(state, count)) => able,
            _ => well,
        }
    }

    /// Whether so many workers could hold what the present ones do, and still take inserts.
    fn has_memory(&self, state: &ControlState, count: usize) -> bool {
        let heartbeats = current(state).iter().filter_map(|member| self.detector.latest(&member.name));
        let fullest = heartbeats.map(|heartbeat| heartbeat.checks.memory_percent).max().unwrap_or(0);
        let (present, count) = (current(state).len() as u64, count as u64);
        count >= present || fullest.saturating_mul(present) < MEMORY_FULL_PERCENT * count
    }

    /// Every regular worker, and as many spares as make up the number: first those that are at work already.
    fn staff<'a>(&self, state: &ControlState, eligible: impl Iterator<Item = &'a Heartbeat>) -> Vec<Member> {
        let (mut spares, mut chosen): (Vec<_>, Vec<_>) = eligible.partition(|heartbeat| heartbeat.is_spare);
        // Each has a partition to fetch, so they are drawn from as many machines as there are.
        let mut counts: Map<&str, usize> = Map::default();
        spares.sort_by_cached_key(|&spare| {
            let count = counts.entry(&spare.member.machine).or_default();
            *count += 1;
            (!current(state).contains(&spare.member), *count)
        });
        chosen.extend(spares.into_iter().take(self.wanted(state).saturating_sub(chosen.len())));
        let mut members: Vec<Member> = chosen.into_iter().map(|heartbeat| heartbeat.member.clone()).collect();
        // Shorter names first puts worker-9 before worker-10.
        members.sort_by_cached_key(|member| {
            (member.machine.len(), member.machine.clone(), member.name.len(), member.name.clone())
        });
        members
    }

    fn should_wait(&self, state: &ControlState, members: &[Member], now: Duration) -> bool {
        let (detector, current, wanted) = (&self.detector, current(state), self.wanted(state));
        if members.is_empty() {
            return true;
        }
        let is_whole = members.len() == wanted || members.len() == current.len().max(wanted);
        if is_whole || now - self.waiting_since >= detector.failure_timeout * PATIENCE {
            return false;
        }
        // Hearing under half of the last epoch, it is more likely this coordinator that is cut off, while another runs
        // the cluster. And if so many really are gone, the rest may not have the memory.
        let has_lost_most = match current.len() {
            0 => members.len() * 2 < wanted,
            count => current.iter().filter(|member| detector.is_lively(&member.name, now)).count() * 2 < count,
        };
        has_lost_most
            || now - detector.last_arrival < GATHERING
            || now - detector.listening_since < detector.failure_timeout
    }

    fn wanted(&self, state: &ControlState) -> usize {
        self.expected_workers.saturating_sub(state.orders.retired.len())
    }
}

fn names(members: &[Member]) -> BTreeSet<&str> {
    members.iter().map(|member| &*member.name).collect()
}

fn current(state: &ControlState) -> &[Member] {
    state.replica.epoch.as_ref().map_or(&[], |epoch| &epoch.members)
}
