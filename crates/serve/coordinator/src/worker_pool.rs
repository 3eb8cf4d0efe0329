//! Everything that a coordinator knows of the workers as one replica sees them, and the one place that says which of
//! them are well.
//!
//! A worker can be unwell in three ways, each with its own evidence: it is *silent* (the failure detector), *sick* (its
//! checks are worse than its peers'), or *quarantined* (epochs with it keep failing).

use std::time::Duration;

use itertools::Itertools;
use tidewater_protocol::control::{ControlState, Need, ReplicaState, WorkerStatus, WorkerStatuses};
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::messages::{Heartbeat, Trouble};
use tidewater_protocol::results::PIN_LEASE;
use tidewater_protocol::sickness::{FAILED, Sickness, THROUGH_PEER};

use crate::diagnosis::{Diagnoses, Excuses, Report};
use crate::failure_detector::{FailureDetector, Verdict};
pub(crate) use crate::limits::worker_pool::GATHERING;
use crate::limits::worker_pool::{RELOAD_PER_VERTEX, SLOWNESS_BORNE_MAX};
use crate::processor_trials::ProcessorTrials;
use crate::quarantine::{Failure, Quarantine};
use crate::roster::names;

/// How much use a responsive worker would be in an epoch, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fitness {
    /// It is quarantined, or there is something that it cannot do at all.
    Unfit,
    /// It can do everything, given time.
    Slow,
    /// It is only somewhat slow.
    Lagging,
    Well,
}

#[derive(Debug)]
pub(crate) struct WorkerPool {
    replica: usize,
    detector: FailureDetector,
    diagnoses: Diagnoses,
    quarantine: Quarantine,
    trials: ProcessorTrials,
    /// As any replica's worker last said. Those of an epoch that is recovering do not know.
    graph_vertices: u64,
}

impl WorkerPool {
    pub(crate) fn new(replica: usize, failure_timeout: Duration, now: Duration) -> Self {
        let (diagnoses, quarantine, trials) = Default::default();
        Self {
            replica,
            detector: FailureDetector::new(failure_timeout, now),
            diagnoses,
            quarantine,
            trials,
            graph_vertices: 0,
        }
    }

    pub(crate) fn replica(&self) -> usize {
        self.replica
    }

    pub(crate) fn detector(&self) -> &FailureDetector {
        &self.detector
    }

    pub(crate) fn set_failure_timeout(&mut self, failure_timeout: Duration) {
        self.detector.set_failure_timeout(failure_timeout);
    }

    /// Holds no worker's silence until now against it, since its heartbeats may have been passed over.
    pub(crate) fn listen_anew(&mut self, now: Duration) {
        self.detector.listen_anew(now);
    }

    pub(crate) fn hear(&mut self, heartbeat: Heartbeat, now: Duration) {
        if heartbeat.replica == self.replica {
            self.trials.hear(&heartbeat, now);
        }
        if heartbeat.term.graph_vertices > 0 {
            self.graph_vertices = heartbeat.term.graph_vertices;
        }
        self.detector.hear(heartbeat, now);
    }

    /// About how long so many workers would take to load the graph and compute it, or to share a part of it out.
    pub(crate) fn reload_time(&self, workers: usize) -> Duration {
        RELOAD_PER_VERTEX.mul_f64(self.graph_vertices as f64 / workers.max(1) as f64)
    }

    /// Whether the replica's workers should try their processors.
    pub(crate) fn are_trials_wanted(&self, now: Duration) -> bool {
        self.trials.are_wanted(now)
    }

    /// Notes how many workers a standby coordinator hears.
    pub(crate) fn note_second_opinion(&mut self, workers_heard: usize, now: Duration) {
        self.detector.note_second_opinion(workers_heard, now);
    }

    /// Must be called often: see [`FailureDetector::note_running`].
    pub(crate) fn note_running(&mut self, now: Duration) {
        self.detector.note_running(now);
        self.trials.forget_all_but(|name| self.detector.latest(name).is_some());
    }

    /// Notes a tick of this coordinator's, and when the next is `due`.
    pub(crate) fn note_tick(&mut self, now: Duration, due: Duration) {
        self.detector.note_tick(now, due);
    }

    /// Compares the checks of the members, and of every idle worker, with the members'. They count as having held for
    /// the time `elapsed`.
    pub(crate) fn examine(&mut self, state: &ControlState, is_recovering: bool, elapsed: Duration, now: Duration) {
        let members = names(state.replica(self.replica).members());
        let elsewhere = &names(state.members()) - &members;
        self.diagnoses.forget_all_but(|name| self.detector.latest(name).is_some() && !elsewhere.contains(name));
        // Workers check the network against members, so the results mean little while some of those are gone.
        let has_restarted = |member: &Member| self.detector.latest(&member.name).is_some_and(|it| it.member != *member);
        let have_all_restarted = !members.is_empty() && state.replica(self.replica).members().iter().all(has_restarted);
        if have_all_restarted || members.iter().any(|name| self.detector.is_silent(name, now)) {
            return;
        }
        let reports = self.detector.responsive(now).map(|Heartbeat { member, checks, .. }| Report {
            name: &member.name,
            machine: &member.machine,
            incarnation: member.incarnation,
            is_member: members.contains(&*member.name),
            checks: *checks,
        });
        let reports = Vec::from_iter(reports.filter(|report| !elsewhere.contains(report.name)));
        let excuses = Excuses { is_recovering, is_store_suspect: self.is_store_suspect(now) };
        self.diagnoses.examine(&reports, excuses, elapsed, now);
    }

    /// Whether the store is a likelier cause of a failed check than the worker is. It is if it fails workers on several
    /// machines, and if a worker is silent, since that one's machine may have served a part of the store.
    fn is_store_suspect(&self, now: Duration) -> bool {
        let failing = self.detector.responsive(now).filter(|heartbeat| heartbeat.checks.has_store_failed());
        !failing.map(|heartbeat| &heartbeat.member.machine).all_equal()
            || self.detector.known().any(|heartbeat| self.detector.is_silent(&heartbeat.member.name, now))
    }

    /// Notes that this worker ended a replica's newest term.
    pub(crate) fn blame(&mut self, replica: &ReplicaState, name: &str, failure: Failure, now: Duration) {
        self.quarantine.blame((replica.epoch_number(), replica.term_number()), name, failure, now);
    }

    /// Notes that neither this coordinator nor its peers get an answer from a worker.
    pub(crate) fn note_unreachable(&mut self, member: &Member, has_ended: bool) {
        self.detector.note_verdict(member, if has_ended { Verdict::Ended } else { Verdict::Unreachable });
    }

    /// Notes that a repair leaves a worker out, so that it is not taken in again until it has been heard.
    pub(crate) fn note_lost(&mut self, member: &Member) {
        self.detector.note_verdict(member, Verdict::Lost);
    }

    /// What takes most workers down at once is not the fault of the one that was noticed first.
    pub(crate) fn excuse_shared_restart(&mut self, now: Duration) {
        if self.detector.have_most_just_started(self.replica, now) {
            self.quarantine.forget_absences();
        }
    }

    pub(crate) fn extend_quarantines(&mut self, time: Duration) {
        self.quarantine.disregard(time);
    }

    pub(crate) fn is_examined(&self, member: &Member) -> bool {
        self.diagnoses.is_examined(&member.name, member.incarnation)
    }

    pub(crate) fn sickness(&self, member: &Member) -> Option<Sickness> {
        self.diagnoses.sickness(&member.name, member.incarnation)
    }

    pub(crate) fn fitness(&self, member: &Member, now: Duration) -> Fitness {
        match self.sickness(member) {
            _ if self.quarantine.holds(&member.name, now) => Fitness::Unfit,
            None => Fitness::Well,
            Some(_) if self.diagnoses.is_only_lagging(&member.name) => Fitness::Lagging,
            Some(sickness) if sickness.is_slowness() => Fitness::Slow,
            Some(_) => Fitness::Unfit,
        }
    }

    /// Whether `chosen` would be quicker than the present workers with this slow member, and it has been slow for so long
    /// that a stall of so much for each vertex of a share is the lesser cost.
    pub(crate) fn is_worth_replacing(&self, slow: &Member, chosen: &[Member], stall: Duration, now: Duration) -> bool {
        let vertices = self.detector.latest(&slow.name).map_or(0, |heartbeat| heartbeat.term.graph_vertices);
        let stall = stall.mul_f64(vertices as f64 / chosen.len().max(1) as f64);
        let others = chosen.iter().map(|member| &*member.name);
        self.diagnoses.sick_for(&slow.name, now) >= SLOWNESS_BORNE_MAX.min(stall * 2)
            && (self.sickness(slow) != Some(Sickness::SlowProcessor)
                || self.diagnoses.waits_longer_than(&slow.name, others))
    }

    /// Whether it failed its last check of the store, as all workers may have, in which case none is sick.
    pub(crate) fn lacks_store(&self, member: &Member) -> bool {
        self.detector.latest(&member.name).is_some_and(|heartbeat| heartbeat.checks.store == Some(FAILED))
    }

    /// Whether another replica serves readers and saves checkpoints, so that the cluster can do without this one's.
    pub(crate) fn does_another_save(&self, state: &ControlState) -> bool {
        let can_save = |member: &Member| {
            let checks = self.detector.latest(&member.name).map(|heartbeat| heartbeat.checks);
            checks.is_some_and(|checks| !checks.has_store_failed() || checks.store == Some(THROUGH_PEER))
        };
        state.replica_numbers().filter(|&other| other != self.replica && state.is_in_step(other)).any(|other| {
            let other = state.replica(other);
            !other.is_shadow() && other.members().iter().all(can_save)
        })
    }

    /// Whether every member has taken up the present epoch, and has the store and the logs to recover from.
    pub(crate) fn can_all_load(&self, replica: &ReplicaState) -> bool {
        replica.members().iter().all(|member| {
            self.detector.latest(&member.name).is_some_and(|Heartbeat { epoch, checks, .. }| {
                *epoch == replica.epoch_number() && checks.results().all(|result| result != Some(FAILED))
            })
        })
    }

    /// Whether `count` workers could hold what `members` do, and stay under this share of their memory limits.
    pub(crate) fn has_memory(&self, members: &[Member], count: usize, percent: u64) -> bool {
        let heartbeats = members.iter().filter_map(|member| self.detector.latest(&member.name));
        let needed = heartbeats.map(|heartbeat| heartbeat.checks.graph_percent).max().unwrap_or(0);
        count >= members.len() || needed <= percent * count as u64
    }

    /// What the graph needs, if one of `members` has a limit and has completed a superstep since it started.
    pub(crate) fn need(&self, members: &[Member]) -> Option<Need> {
        let heartbeats = members.iter().filter_map(|member| self.detector.latest(&member.name));
        let needs =
            heartbeats.filter_map(|it| Some(Need { percent: it.checks.graph_percent, limit_bytes: it.memory_limit? }));
        needs.filter(|need| need.percent > 0).max_by_key(|need| (need.percent, std::cmp::Reverse(need.limit_bytes)))
    }

    /// Whether `count` workers could hold a graph that needs so much, if each had the highest limit of those that are heard.
    pub(crate) fn can_meet(&self, need: Need, count: usize, now: Duration) -> bool {
        let limit = self.detector.responsive(now).map(|heartbeat| heartbeat.memory_limit.unwrap_or(u64::MAX)).max();
        need.percent_of(limit.unwrap_or(u64::MAX)) <= 100 * count as u64
    }

    /// The members that have given up the present epoch. One that has kept its graph goes on after the next repair.
    pub(crate) fn troubles<'a>(&'a self, replica: &'a ReplicaState) -> impl Iterator<Item = (&'a Member, &'a Trouble)> {
        replica.members().iter().filter_map(|member| {
            let heartbeat = self.detector.latest(&member.name)?;
            let is_current = heartbeat.member == *member && heartbeat.epoch == replica.epoch_number();
            let is_repaired =
                heartbeat.term.can_refill && heartbeat.term.number < replica.epoch.as_ref()?.term.last_repair;
            Some((member, heartbeat.trouble.as_ref().filter(|_| is_current && !is_repaired)?))
        })
    }

    /// Whether something is known that stops a replica's supersteps.
    pub(crate) fn has_stopped(&self, replica: &ReplicaState, now: Duration) -> bool {
        let is_lost = |member: &Member| {
            self.detector.is_silent(&member.name, now)
                || self.detector.has_restarted(member)
                || self.sickness(member).is_some_and(Sickness::stops_supersteps)
        };
        !replica.is_running(replica.epoch_number())
            || self.troubles(replica).next().is_some()
            || replica.members().iter().any(is_lost)
    }

    /// Whether all of a replica's workers have been heard lately, and it has not stopped.
    pub(crate) fn is_at_work(&self, replica: &ReplicaState, now: Duration) -> bool {
        let is_heard = |member: &Member| self.detector.is_responsive(&member.name, now);
        replica.members().iter().all(is_heard) && !self.has_stopped(replica, now)
    }

    /// Whether its build is not that of any replica that it is meant for.
    fn has_other_build(&self, worker: &Heartbeat, state: &ControlState) -> bool {
        let build_of = |epoch: &Epoch| {
            epoch
                .members
                .iter()
                .find_map(|it| Some(self.detector.latest(&it.name).filter(|last| last.member == *it)?.build))
        };
        let epochs = state.epochs().filter(|epoch| worker.is_meant_for(epoch.replica));
        let builds = Vec::from_iter(epochs.filter_map(|epoch| build_of(epoch)));
        !builds.is_empty() && !builds.contains(&worker.build)
    }

    /// What to tell operators. `None` until this coordinator has listened for long enough to know.
    pub(crate) fn statuses(&self, state: &ControlState, now: Duration) -> Option<WorkerStatuses> {
        let at_work = names(state.members());
        let describe = |heartbeat @ Heartbeat { member, .. }: &Heartbeat| {
            let name = &member.name;
            let (is_retired, is_silent) = (state.orders().retired.contains(name), self.detector.is_silent(name, now));
            // A silent worker may have taken a pin since its last heartbeat, and pins outlast a pause within their lease.
            let has_readers = (is_silent || heartbeat.has_readers) && !self.detector.is_overdue(name, PIN_LEASE, now);
            let status = match self.sickness(member) {
                _ if is_retired && has_readers => WorkerStatus::Retiring,
                _ if is_retired => WorkerStatus::Retired,
                _ if is_silent => WorkerStatus::Silent,
                Some(sickness) => WorkerStatus::Sick(sickness),
                None if at_work.contains(&**name) => return None,
                None if self.quarantine.holds(name, now) => WorkerStatus::Quarantined,
                None if self.has_other_build(heartbeat, state) => WorkerStatus::OtherBuild,
                None => WorkerStatus::Standby,
            };
            Some((name.clone(), status))
        };
        // The replica that has a worker at work knows it best, and otherwise the one that it was started for.
        let members = names(state.replica(self.replica).members());
        let known_best = self.detector.known().filter(|heartbeat| {
            let name = &*heartbeat.member.name;
            if at_work.contains(name) { members.contains(name) } else { heartbeat.is_meant_for(self.replica) }
        });
        let namesakes = self.detector.namesakes(now).filter(|(kept, _)| kept.is_meant_for(self.replica));
        let namesakes = namesakes
            .map(|(kept, address)| (format!("{} at {address}", kept.member.name), WorkerStatus::DuplicateName));
        // A skip must know which replicas are down, though they were lost before this coordinator began.
        let is_skip_awaited = state.replicas().iter().any(|replica| replica.unreadable().is_some());
        let is_lost = |name: &str| self.detector.latest(name).is_none() && self.detector.is_silent(name, now);
        let lost = members.iter().filter(|name| is_skip_awaited && is_lost(name));
        let lost = lost.map(|name| (name.to_string(), WorkerStatus::Silent));
        let statuses = known_best.filter_map(describe).chain(namesakes).chain(lost);
        (self.detector.listened_for(now) >= GATHERING).then(|| statuses.collect())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::control::{ControlRecord, Orders};
    use tidewater_protocol::sickness::CheckResults;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn member(name: &str) -> Member {
        Member { name: name.into(), machine: name.into(), address: name.into(), incarnation: 0, zone: None }
    }

    fn heartbeat(name: &str) -> Heartbeat {
        Heartbeat {
            unix_time: Duration::ZERO,
            coordinators: Vec::new(),
            member: member(name),
            build: 0,
            own_replica: Some(0),
            replica: 0,
            epoch: 1,
            term: Default::default(),
            trouble: None,
            has_regained_object: false,
            memory_limit: None,
            has_read_store: true,
            has_readers: false,
            pace: Duration::ZERO,
            checks: CheckResults::default(),
        }
    }

    #[test]
    fn a_silent_worker_is_retired_only_once_any_pin_has_lapsed_whatever_it_last_said() {
        let (mut state, mut orders) = (ControlState::default(), Orders { revision: 1, ..Orders::default() });
        orders.retire("paused", true);
        state.apply(1, ControlRecord::Orders(orders));
        for has_readers in [false, true] {
            let mut pool = WorkerPool::new(0, 2 * SECOND, Duration::ZERO);
            pool.hear(Heartbeat { has_readers, ..heartbeat("paused") }, SECOND);
            let status = |silence| pool.statuses(&state, SECOND + silence).unwrap()["paused"];
            assert_eq!(status(SECOND) == WorkerStatus::Retiring, has_readers);
            assert_eq!([5 * SECOND, PIN_LEASE].map(status), [WorkerStatus::Retiring; 2]);
            assert_eq!(status(PIN_LEASE + SECOND), WorkerStatus::Retired);
        }
    }

    #[test]
    fn a_slow_worker_is_fitter_than_one_that_is_unreachable_or_quarantined() {
        let (mut pool, quick) = (WorkerPool::new(0, 2 * SECOND, Duration::ZERO), Some(Duration::ZERO));
        let networks =
            [("well", Duration::ZERO), ("slow", SECOND), ("unreachable", FAILED), ("blamed", Duration::ZERO)];
        for (name, network) in networks {
            let checks =
                CheckResults { processor: quick, network: Some(network), store: quick, logs: quick, graph_percent: 0 };
            pool.hear(Heartbeat { checks, ..heartbeat(name) }, SECOND);
        }
        let mut state = ControlState::default();
        let epoch = Epoch { members: vec![member("well"), member("blamed")], ..Epoch::on_machines([0]) };
        state.apply(1, ControlRecord::Claim(epoch.into()));
        pool.examine(&state, false, SECOND, SECOND);
        pool.blame(state.replica(0), "blamed", Failure::Unreachable, SECOND);
        let fitness = networks.map(|(name, _)| pool.fitness(&member(name), SECOND));
        assert_eq!(fitness, [Fitness::Well, Fitness::Slow, Fitness::Unfit, Fitness::Unfit]);
    }
}
