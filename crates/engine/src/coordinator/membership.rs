//! Whether to start a new epoch, and with whom. A wrong decision here costs time, never an answer.
//!
//! There are three questions: is there a *reason* for a new epoch, *who* would be in it, and is it worth *waiting* for
//! more of them. Every wait is bounded, so no worker's behaviour can put off a decision for ever.

#[cfg(test)]
mod tests;

use std::time::Duration;

use tidewater_model::Superstep;
use tidewater_model::hash::Map;

use super::quarantine::{Offence, Quarantine};
use super::roll::Roll;
use crate::protocol::{Heartbeat, Trouble};
use crate::{ControlState, Halt, Member};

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
    pub roll: Roll,
    expected_workers: usize,
    quarantine: Quarantine,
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
        let (roll, quarantine) = (Roll::new(failure_timeout, now), Quarantine::default());
        Self {
            roll,
            expected_workers,
            quarantine,
            waiting_since: now,
            last_decision: now,
            recovery: Recovery::default(),
        }
    }

    /// The active coordinator calls this often, and a standby never does.
    pub(super) fn decide(&mut self, state: &ControlState, now: Duration) -> Decision {
        self.roll.note_running(now);
        let elapsed = now - std::mem::replace(&mut self.last_decision, now);
        if elapsed > self.roll.failure_timeout / 4 {
            self.waiting_since = now;
        }
        // A large cluster's recovery can outlast a quarantine, and then no epoch would live to complete a superstep.
        if state.declared.superstep < self.recovery.superstep && now < self.recovery.deadline {
            self.quarantine.disregard(elapsed);
        }
        if state.halted.is_none()
            && let Some(halt) = self.troubles(state).find_map(|(_, trouble)| trouble.halt.clone())
        {
            return Decision::Halt(*halt);
        }

        let is_held =
            state.halt_in_force().is_some() && !current(state).iter().any(|member| self.roll.has_restarted(member));
        let fault = self.fault(state, now);
        let members = self.choose(state, now);
        let growth = || (members.len() > current(state).len()).then(|| format!("{} workers are ready", members.len()));
        let decision = match fault.or_else(growth).filter(|_| !is_held) {
            Some(_) if self.should_wait(state, &members, now) => return Decision::Wait,
            Some(reason) => {
                // An epoch's second declaration is the log's first sign that it has completed a superstep.
                self.recovery = Recovery { superstep: state.declared.superstep + 2, deadline: now + RECOVERY_MAX };
                Decision::Claim { members, reason }
            }
            None => Decision::Wait,
        };
        self.waiting_since = now;
        decision
    }

    /// Why the present epoch cannot go on, if it cannot. Whoever is to blame for that is noted.
    fn fault(&mut self, state: &ControlState, now: Duration) -> Option<String> {
        let (members, roll) = (current(state), &self.roll);
        let restarted =
            members.iter().find(|member| roll.has_restarted(member)).map(|member| (member, "has restarted"));
        let silent =
            || members.iter().find(|member| roll.is_silent(&member.name, now)).map(|member| (member, "is silent"));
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
        if let Some(suspect) = suspect.filter(|_| members.iter().all(|member| roll.is_lively(&member.name, now))) {
            self.quarantine.blame(state.epoch_number(), &suspect, Offence::Estrangement, now);
        }
        Some(reason)
    }

    /// The members that have given up the present epoch.
    fn troubles<'a>(&'a self, state: &'a ControlState) -> impl Iterator<Item = (&'a Member, &'a Trouble)> {
        current(state).iter().filter_map(|member| {
            let heartbeat = self.roll.latest(&member.name)?;
            let is_current = heartbeat.member == *member && heartbeat.epoch == state.epoch_number();
            Some((member, heartbeat.trouble.as_ref().filter(|_| is_current)?))
        })
    }

    /// Every regular worker, and as many spares as make up the number: first those that are at work already.
    fn choose(&self, state: &ControlState, now: Duration) -> Vec<Member> {
        let willing = self.roll.lively(now).filter(|heartbeat| !state.orders.retired.contains(&heartbeat.member.name));
        let (suspects, sound): (Vec<&Heartbeat>, Vec<_>) =
            willing.partition(|heartbeat| self.quarantine.holds(&heartbeat.member.name, now));
        let eligible = if sound.is_empty() { suspects } else { sound };
        let (mut spares, mut chosen): (Vec<_>, Vec<_>) = eligible.into_iter().partition(|heartbeat| heartbeat.is_spare);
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
        let (roll, current, wanted) = (&self.roll, current(state), self.wanted(state));
        if members.is_empty() {
            return true;
        }
        let is_whole = members.len() == wanted || members.len() == current.len().max(wanted);
        if is_whole || now - self.waiting_since >= roll.failure_timeout * PATIENCE {
            return false;
        }
        // Hearing under half of the last epoch, it is more likely this coordinator that is cut off, while another runs
        // the cluster. And if so many really are gone, the rest may not have the memory.
        let has_lost_most = match current.len() {
            0 => members.len() * 2 < wanted,
            count => current.iter().filter(|member| roll.is_lively(&member.name, now)).count() * 2 < count,
        };
        has_lost_most || now - roll.last_arrival < GATHERING || now - roll.listening_since < roll.failure_timeout
    }

    fn wanted(&self, state: &ControlState) -> usize {
        self.expected_workers.saturating_sub(state.orders.retired.len())
    }
}

fn current(state: &ControlState) -> &[Member] {
    state.epoch.as_ref().map_or(&[], |epoch| &epoch.members)
}
