//! Whether to start a new epoch, and with whom. A wrong decision here costs time, never an answer.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::protocol::Heartbeat;
use crate::{ControlState, Member};

/// Workers that start together are given this long to turn up, so that they cause one epoch and not one each.
const GATHERING: Duration = Duration::from_secs(1);
/// With under half of the expected workers, it is more likely this coordinator that is cut off, and the survivors may
/// not have the memory either. So it waits this many failure timeouts longer.
const MINORITY_PATIENCE: u32 = 10;
/// How long a worker that its peers cannot reach is left out.
const QUARANTINE: Duration = Duration::from_secs(30);
/// Workers that have been silent for this long are forgotten.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Wait,
    Claim { members: Vec<Member>, reason: String },
    Halt(String),
}

/// What a coordinator has heard from workers.
#[derive(Debug)]
pub(super) struct Roll {
    expected_workers: usize,
    failure_timeout: Duration,
    heard: BTreeMap<String, Heard>,
    /// Silence means nothing from before this, since the coordinator itself was not listening.
    listening_since: Duration,
    last_running: Duration,
    last_arrival: Duration,
}

#[derive(Debug)]
struct Heard {
    heartbeat: Heartbeat,
    at: Duration,
    /// The run that this one replaced, whose last heartbeats may still be on their way.
    predecessor: Option<u64>,
    quarantined_until: Duration,
}

impl Roll {
    pub(super) fn new(expected_workers: usize, failure_timeout: Duration, now: Duration) -> Self {
        Self {
            expected_workers,
            failure_timeout,
            heard: BTreeMap::new(),
            listening_since: now,
            last_running: now,
            last_arrival: now,
        }
    }

    pub(super) fn hear(&mut self, heartbeat: Heartbeat, now: Duration) {
        let (name, incarnation) = (heartbeat.member.name.clone(), heartbeat.member.incarnation);
        let mut heard = Heard { heartbeat, at: now, predecessor: None, quarantined_until: Duration::ZERO };
        match self.heard.get(&name).filter(|known| now - known.at < self.failure_timeout) {
            Some(known) if known.predecessor == Some(incarnation) => return,
            Some(known) if known.heartbeat.member.incarnation == incarnation => {
                (heard.predecessor, heard.quarantined_until) = (known.predecessor, known.quarantined_until);
            }
            known => {
                heard.predecessor = known.map(|known| known.heartbeat.member.incarnation);
                self.last_arrival = now;
            }
        }
        self.heard.insert(name, heard);
    }

    /// Must be called often, so that the coordinator does not take a pause of its own for everyone else's death.
    pub(super) fn note_running(&mut self, now: Duration) {
        if now - self.last_running > self.failure_timeout / 4 {
            self.listening_since = now;
        }
        self.last_running = now;
    }

    /// The workers that were heard well within the timeout. A machine's workers fall silent a heartbeat apart, and the
    /// epoch that the first of them ends should not count on the rest.
    fn lively(&self, now: Duration) -> impl Iterator<Item = &Heard> {
        self.heard.values().filter(move |heard| now - heard.at < self.failure_timeout * 2 / 3)
    }

    pub(super) fn audience(&self, now: Duration) -> usize {
        self.lively(now).count()
    }

    pub(super) fn decide(&mut self, state: &ControlState, now: Duration) -> Decision {
        self.note_running(now);
        self.heard.retain(|_, heard| now - heard.at < MEMORY);
        let current = state.epoch.as_ref().map_or(&[][..], |epoch| &epoch.members);
        let troubles = || self.heartbeats_of(current, state).filter_map(|heartbeat| heartbeat.trouble.as_ref());
        if state.halted.is_some() {
            if !current.iter().any(|member| self.has_restarted(member)) {
                return Decision::Wait;
            }
        } else if let Some(trouble) = troubles().find(|trouble| trouble.is_fatal) {
            return Decision::Halt(trouble.reason.clone());
        }

        let suspect = most_named(troubles().filter_map(|trouble| trouble.suspect.clone()));
        let fault = current.iter().find_map(|member| self.fault(member, state, now));
        if let Some(heard) = suspect.and_then(|name| self.heard.get_mut(&name)) {
            heard.quarantined_until = now + QUARANTINE;
        }
        let wanted = self.expected_workers.saturating_sub(state.steering.retired.len());
        let members = self.choose(current, state, wanted, now);
        let reason = match fault {
            Some(fault) => fault,
            None if members.len() > current.len() => format!("{} workers are ready", members.len()),
            None => return Decision::Wait,
        };

        // With everyone there, go at once. Otherwise the missing may be about to turn up.
        let patience = self.failure_timeout * if members.len() * 2 < wanted { MINORITY_PATIENCE } else { 1 };
        let is_settled = now - self.last_arrival >= GATHERING && now - self.listening_since >= patience;
        let is_whole = members.len() == wanted || (members.len() == current.len() && members.len() > wanted);
        let has_lost_most = members.len() * 2 < wanted
            && self.heard.values().any(|heard| (self.failure_timeout * 2 / 3..patience).contains(&(now - heard.at)));
        if members.is_empty() || !(is_whole || is_settled) || has_lost_most {
            return Decision::Wait;
        }
        Decision::Claim { members, reason }
    }

    fn heartbeats_of<'a>(&'a self, members: &'a [Member], state: &ControlState) -> impl Iterator<Item = &'a Heartbeat> {
        let epoch = state.epoch_number();
        members.iter().filter_map(move |member| {
            let heartbeat = &self.heard.get(&member.name)?.heartbeat;
            (heartbeat.member == *member && heartbeat.epoch == epoch).then_some(heartbeat)
        })
    }

    fn has_restarted(&self, member: &Member) -> bool {
        self.heard.get(&member.name).is_some_and(|heard| heard.heartbeat.member != *member)
    }

    /// Why an epoch cannot go on with this member, if it cannot.
    fn fault(&self, member: &Member, state: &ControlState, now: Duration) -> Option<String> {
        let (name, last_heard) = (&member.name, self.heard.get(&member.name).map_or(Duration::ZERO, |heard| heard.at));
        if state.steering.retired.contains(name) {
            Some(format!("{name} is retired"))
        } else if self.has_restarted(member) {
            Some(format!("{name} has restarted"))
        } else if now - last_heard.max(self.listening_since) >= self.failure_timeout {
            Some(format!("{name} is silent"))
        } else {
            let trouble = self.heartbeats_of(std::slice::from_ref(member), state).next()?.trouble.as_ref()?;
            Some(format!("{name} gave up: {}", trouble.reason))
        }
    }

    /// Every regular worker, and as many spares as make up the number: first those that are at work already.
    fn choose(&self, current: &[Member], state: &ControlState, wanted: usize, now: Duration) -> Vec<Member> {
        let is_eligible = |heard: &&Heard| {
            heard.quarantined_until <= now && !state.steering.retired.contains(&heard.heartbeat.member.name)
        };
        let (mut spares, mut chosen): (Vec<_>, Vec<_>) = self
            .lively(now)
            .filter(is_eligible)
            .map(|heard| &heard.heartbeat)
            .partition(|heartbeat| heartbeat.is_spare);
        spares.sort_by_cached_key(|spare| !current.contains(&spare.member));
        chosen.extend(spares.into_iter().take(wanted.saturating_sub(chosen.len())));
        let mut members: Vec<Member> = chosen.into_iter().map(|heartbeat| heartbeat.member.clone()).collect();
        // Shorter names first puts worker-9 before worker-10.
        members.sort_by_cached_key(|member| {
            (member.machine.len(), member.machine.clone(), member.name.len(), member.name.clone())
        });
        members
    }
}

fn most_named(names: impl Iterator<Item = String>) -> Option<String> {
    let mut counts = BTreeMap::<String, usize>::new();
    names.for_each(|name| *counts.entry(name).or_default() += 1);
    counts.into_iter().max_by_key(|(_, count)| *count).map(|(name, _)| name)
}
