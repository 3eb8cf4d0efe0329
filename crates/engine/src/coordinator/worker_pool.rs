//! Everything that a coordinator knows of one replica's workers and of the spares, and the one place that says
//! which of them are well.
//!
//! A worker can be unwell in three ways, each with its own evidence: it is *silent* (the failure detector), *sick* (its
//! checks are worse than its peers'), or *quarantined* (epochs with it keep failing).

use std::collections::BTreeSet;
use std::time::Duration;

use super::diagnosis::{Diagnoses, Report};
use super::failure_detector::FailureDetector;
use super::quarantine::{Failure, Quarantine};
use crate::protocol::{Heartbeat, Trouble};
use crate::sickness::FAILED;
use crate::worker::MEMORY_FULL_PERCENT;
use crate::{ControlState, Member, ReplicaState, Sickness, WorkerStatus, WorkerStatuses};

/// Workers that start together are given this long to turn up, so that they cause one epoch and not one each.
pub(super) const GATHERING: Duration = Duration::from_secs(1);

/// How much use a responsive worker would be in an epoch, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fitness {
    /// It is quarantined, or there is something that it cannot do at all.
    Unfit,
    /// It can do everything, given time.
    Slow,
    Well,
}

#[derive(Debug)]
pub(super) struct WorkerPool {
    detector: FailureDetector,
    diagnoses: Diagnoses,
    quarantine: Quarantine,
}

impl WorkerPool {
    pub(super) fn new(failure_timeout: Duration, now: Duration) -> Self {
        let (diagnoses, quarantine) = Default::default();
        Self { detector: FailureDetector::new(failure_timeout, now), diagnoses, quarantine }
    }

    pub(super) fn detector(&self) -> &FailureDetector {
        &self.detector
    }

    pub(super) fn hear(&mut self, heartbeat: Heartbeat, now: Duration) {
        self.detector.hear(heartbeat, now);
    }

    /// Must be called often: see [`FailureDetector::note_running`].
    pub(super) fn note_running(&mut self, now: Duration) {
        self.detector.note_running(now);
    }

    /// Compares every worker's checks with those of an epoch's `members`, as having held for the time `elapsed`.
    pub(super) fn examine(&mut self, members: &[Member], is_recovering: bool, elapsed: Duration, now: Duration) {
        // Workers check the network against members, so the results mean little while some of those are gone.
        if members.iter().any(|member| self.detector.is_silent(&member.name, now)) {
            return;
        }
        let at_work = names(members);
        let reports = self.detector.responsive(now).map(|Heartbeat { member, checks, .. }| Report {
            name: &member.name,
            incarnation: member.incarnation,
            is_member: at_work.contains(&*member.name),
            checks: *checks,
        });
        self.diagnoses.examine(&reports.collect::<Vec<_>>(), is_recovering, elapsed, now);
        self.diagnoses.forget_all_but(|name| self.detector.latest(name).is_some());
    }

    /// Notes that this worker ended an epoch.
    pub(super) fn blame(&mut self, epoch: u64, name: &str, failure: Failure, now: Duration) {
        self.quarantine.blame(epoch, name, failure, now);
    }

    /// What takes most workers down at once is not the fault of the one that was noticed first.
    pub(super) fn excuse_shared_restart(&mut self, now: Duration) {
        if self.detector.have_most_just_started(now) {
            self.quarantine.forget_absences();
        }
    }

    pub(super) fn extend_quarantines(&mut self, time: Duration) {
        self.quarantine.disregard(time);
    }

    pub(super) fn is_examined(&self, member: &Member) -> bool {
        self.diagnoses.is_examined(&member.name, member.incarnation)
    }

    pub(super) fn sickness(&self, member: &Member) -> Option<Sickness> {
        self.diagnoses.sickness(&member.name, member.incarnation)
    }

    pub(super) fn fitness(&self, member: &Member, now: Duration) -> Fitness {
        match self.sickness(member) {
            _ if self.quarantine.holds(&member.name, now) => Fitness::Unfit,
            None => Fitness::Well,
            Some(sickness) if sickness.is_slowness() => Fitness::Slow,
            Some(_) => Fitness::Unfit,
        }
    }

    /// Whether it failed its last check of the store, as all workers may have, in which case none is sick.
    pub(super) fn lacks_store(&self, member: &Member) -> bool {
        self.detector.latest(&member.name).is_some_and(|heartbeat| heartbeat.checks.store == Some(FAILED))
    }

    /// Whether so many workers could hold what `members` do, and still take inserts.
    pub(super) fn has_memory(&self, members: &[Member], count: usize) -> bool {
        let heartbeats = members.iter().filter_map(|member| self.detector.latest(&member.name));
        let fullest = heartbeats.map(|heartbeat| heartbeat.checks.memory_percent).max().unwrap_or(0);
        let (present, count) = (members.len() as u64, count as u64);
        count >= present || fullest.saturating_mul(present) < MEMORY_FULL_PERCENT * count
    }

    /// The members that have given up the present epoch.
    pub(super) fn troubles<'a>(&'a self, replica: &'a ReplicaState) -> impl Iterator<Item = (&'a Member, &'a Trouble)> {
        replica.members().iter().filter_map(|member| {
            let heartbeat = self.detector.latest(&member.name)?;
            let is_current = heartbeat.member == *member && heartbeat.epoch == replica.epoch_number();
            Some((member, heartbeat.trouble.as_ref().filter(|_| is_current)?))
        })
    }

    /// Whether a replica has recovered, and nothing is known that would stop its supersteps.
    pub(super) fn is_in_step(&self, replica: &ReplicaState, now: Duration) -> bool {
        let is_at_work = |member: &Member| {
            self.detector.is_responsive(&member.name, now)
                && !self.detector.has_restarted(member)
                && !self.sickness(member).is_some_and(Sickness::stops_supersteps)
        };
        let is_untroubled = replica.halted.is_none() && self.troubles(replica).next().is_none();
        replica.has_recovered() && is_untroubled && replica.members().iter().all(is_at_work)
    }

    /// What to tell operators. `None` until this coordinator has listened for long enough to know.
    pub(super) fn statuses(&self, state: &ControlState, now: Duration) -> Option<WorkerStatuses> {
        let at_work: BTreeSet<&str> = state.members().map(|member| &*member.name).collect();
        let describe = |Heartbeat { member, .. }: &Heartbeat| {
            let name = &member.name;
            let status = match self.sickness(member) {
                _ if state.orders.retired.contains(name) => WorkerStatus::Retired,
                _ if self.detector.is_silent(name, now) => WorkerStatus::Silent,
                Some(sickness) => WorkerStatus::Sick(sickness),
                None if at_work.contains(&**name) => return None,
                None if self.quarantine.holds(name, now) => WorkerStatus::Quarantined,
                None => WorkerStatus::Standby,
            };
            Some((name.clone(), status))
        };
        (self.detector.listened_for(now) >= GATHERING).then(|| self.detector.known().filter_map(describe).collect())
    }
}

fn names(members: &[Member]) -> BTreeSet<&str> {
    members.iter().map(|member| &*member.name).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sickness::CheckResults;

    const SECOND: Duration = Duration::from_secs(1);

    fn member(name: &str) -> Member {
        Member { name: name.into(), machine: name.into(), address: name.into(), incarnation: 0 }
    }

    #[test]
    fn a_slow_worker_is_fitter_than_one_that_is_unreachable_or_quarantined() {
        let (mut pool, quick) = (WorkerPool::new(2 * SECOND, Duration::ZERO), Some(Duration::ZERO));
        let networks =
            [("well", Duration::ZERO), ("slow", SECOND), ("unreachable", FAILED), ("blamed", Duration::ZERO)];
        for (name, network) in networks {
            let checks =
                CheckResults { processor: quick, network: Some(network), store: quick, logs: quick, memory_percent: 0 };
            let (member, pace) = (member(name), Duration::ZERO);
            pool.hear(Heartbeat { member, is_spare: false, replica: 0, epoch: 1, trouble: None, pace, checks }, SECOND);
        }
        pool.examine(&[member("well"), member("blamed")], false, SECOND, SECOND);
        pool.blame(1, "blamed", Failure::Unreachable, SECOND);
        let fitness = networks.map(|(name, _)| pool.fitness(&member(name), SECOND));
        assert_eq!(fitness, [Fitness::Well, Fitness::Slow, Fitness::Unfit, Fitness::Unfit]);
    }
}
