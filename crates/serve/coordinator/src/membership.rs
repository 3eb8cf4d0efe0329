//! Whether to start a new epoch or a new term, and when. A wrong decision here costs time, never an answer.
//!
//! There are three questions: is there a *reason* for a new epoch, *who* would be in it (which `roster.rs` answers),
//! and is it worth *waiting* for more of them. A recovery can take a minute, so one harm should cost one, and its end at
//! most one more. Only the wait for enough workers to hold the graph has no bound. If the present epoch
//! could go on, `resizing.rs` is asked first whether terms can bring in the same workers. If some are lost or sick,
//! `repairing.rs` is asked whether it can go on without them.

use crate::limits::membership::{
    CATCHING_UP, FIRST_GATHERING, HOLD_UP_MAX, RECOVERY_MAX, RECOVERY_PER_VERTEX, REPAIR_PER_VERTEX,
    REPEATED_RECOVERY_MAX, STRAGGLERS_WAIT, WAKING,
};
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_protocol::control::{ControlState, Dismissal, Halt, ReplicaState, SwitchOff, WorkerStatus};
use tidewater_protocol::epoch::Member;
use tidewater_protocol::error::{EpochError, OUT_OF_MEMORY};
use tidewater_protocol::messages::{Ending, Trouble};
use tidewater_protocol::sickness::Sickness;
use tidewater_protocol::term::Amendment;

use crate::halts::{CACHES_ARE_BACK, reason_to_retry, regains_caches};
use crate::losses::{self, SILENT_EARLIER};
use crate::outages::{can_repeat_recovery, with_leader_first};
use crate::patience;
use crate::quarantine::Failure;
use crate::repairing::{Plan, Repair, Repairer};
use crate::resizing::{Resizer, impasse, is_leaving, with_obstacle};
use crate::roster::{Merit, Roster, Target};
use crate::worker_pool::{GATHERING, WorkerPool};

/// The longest wait for missing workers after a fault, in failure timeouts.
const PATIENCE: u32 = 10;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Wait,
    Claim { members: Vec<Member>, reason: String },
    Amend(Amendment),
    Halt(Halt),
    Fail(SwitchOff),
}

/// A coordinator's decisions about one replica. What it knows of the workers themselves is in the [`WorkerPool`].
#[derive(Debug)]
pub(crate) struct Membership {
    replica: usize,
    target: Target,
    /// Since when this coordinator has had a reason for a new epoch, with no break that cast doubt on it.
    waiting_since: Duration,
    last_decision: Duration,
    progress: Progress,
    /// The best that could have replaced the present epoch's workers, and when it became available.
    best_offer: Option<(Merit, Duration)>,
    /// When, in the present wait, there were first too few workers to hold the graph.
    short_since: Option<Duration>,
    /// Whether a retired member is being kept, since the others could not do without it.
    is_retirement_waiting: bool,
    /// Whether lost workers are to be repaired in place, in an epoch that has prepared for that.
    repairs: bool,
    /// No resize begins or goes on before this time.
    resize_from: Duration,
    /// Since when a repair has been put off for workers that may come back.
    repair_waits_since: Option<Duration>,
    /// The workers that the present repair has left out only for being absent.
    absent: Vec<Member>,
    /// No epoch that could be repaired is ended before this time.
    awake_from: Duration,
}

/// When this coordinator saw the replica's steps in the control log, which has no clock.
#[derive(Debug, Default)]
struct Progress {
    epoch: u64,
    claimed_at: Duration,
    /// When the epoch's recovery was last going on with nothing to hold it up.
    unhindered_at: Duration,
    /// How long the epoch took to recover. The most there is, if that was over before this coordinator looked.
    recovery_time: Duration,
    declarations: u64,
    declared_at: Duration,
    /// The size of the largest epoch, which tells how many workers may come back if more were added than were wanted.
    most_members: usize,
    /// The members that have been silent since the epoch last had them all.
    missed: BTreeSet<String>,
    /// Those of them that have been heard again, and when the last was. Each counts once, however often it comes and goes.
    back: BTreeSet<String>,
    last_back_at: Duration,
    /// The members as last seen, and those of the epoch before.
    members: Vec<Member>,
    former_members: Vec<Member>,
}

impl Progress {
    fn note(&mut self, pool: &WorkerPool, replica: &ReplicaState, now: Duration) {
        if replica.epoch_number() != self.epoch {
            self.recovery_time = if self.epoch == 0 { Duration::MAX } else { Duration::ZERO };
            self.epoch = replica.epoch_number();
            (self.claimed_at, self.unhindered_at) = (now, now);
            self.missed.clear();
            self.former_members = std::mem::take(&mut self.members);
        }
        if self.members != replica.members() {
            self.members = replica.members().to_vec();
        }
        if self.missed.is_empty() {
            self.back.clear();
        }
        for name in self.missed.iter().filter(|name| pool.detector().is_responsive(name, now)) {
            if self.back.insert(name.clone()) {
                self.last_back_at = now;
            }
        }
        if !replica.has_recovered() {
            self.recovery_time = now - self.claimed_at;
            if pool.can_all_load(replica) {
                self.unhindered_at = now;
            }
        }
        if replica.declarations != self.declarations {
            self.declarations = replica.declarations;
            self.declared_at = now;
        }
        self.most_members = self.most_members.max(replica.members().len());
        let silent = replica.members().iter().filter(|member| pool.detector().is_silent(&member.name, now));
        match Vec::from_iter(silent.map(|member| member.name.clone())) {
            silent if silent.is_empty() => self.missed.clear(),
            silent => self.missed.extend(silent),
        }
    }

    /// Whether most members were silent, and they are being heard again one after another.
    fn are_more_due(&self, pool: &WorkerPool, replica: &ReplicaState, now: Duration) -> bool {
        let members = replica.members().len();
        self.missed.len() * 2 > members
            && (1..self.missed.len()).contains(&self.back.len())
            && now - self.last_back_at < patience::between_returns(pool, members)
    }

    /// Says who all were silent, if some of them are back. Workers that fell silent together come back one by one, and
    /// the last of them is not the whole story.
    fn earlier_silence(&self, members: &[Member], is_lost: impl Fn(&Member) -> bool) -> Option<String> {
        let was_missed = |member: &Member| self.missed.contains(&member.name);
        let are_some_back = members.iter().any(|member| was_missed(member) && !is_lost(member));
        losses::describe(members, SILENT_EARLIER, was_missed).filter(|_| are_some_back)
    }

    /// Whether a recovery is under way that can be expected to end.
    fn is_recovering(&self, replica: &ReplicaState, now: Duration) -> bool {
        let deadline = (self.unhindered_at + HOLD_UP_MAX).min(self.claimed_at + RECOVERY_MAX);
        replica.epoch.is_some() && !replica.has_recovered() && now < deadline
    }
}

impl Membership {
    pub(crate) fn new(replica: usize, target: Target, now: Duration) -> Self {
        Self {
            replica,
            target,
            waiting_since: now,
            last_decision: now,
            progress: Progress::default(),
            best_offer: None,
            short_since: None,
            is_retirement_waiting: false,
            repairs: false,
            resize_from: now,
            repair_waits_since: None,
            absent: Vec::new(),
            awake_from: now,
        }
    }

    pub(crate) fn with_repairs(self, repairs: bool) -> Self {
        Self { repairs, ..self }
    }

    /// The active coordinator calls this often, and a standby never does.
    ///
    /// The last replica in step gives up its epoch only for a fault. The control log would refuse any other claim.
    pub(crate) fn decide(
        &mut self,
        pool: &mut WorkerPool,
        state: &ControlState,
        is_last_in_step: bool,
        now: Duration,
    ) -> Decision {
        pool.note_running(now);
        // It waits for the claim by which a lone replica makes room for others.
        if self.replica > 0 && state.replicas().len() == 1 {
            return Decision::Wait;
        }
        let replica = state.replica(self.replica);
        let elapsed = now - std::mem::replace(&mut self.last_decision, now);
        let was_paused = elapsed > pool.detector().failure_timeout() / 4;
        if was_paused {
            self.awake_from = now + WAKING;
        }
        if was_paused && !self.has_wait_gone_on(pool, state, elapsed, now) {
            self.waiting_since = now;
        }
        self.progress.note(pool, replica, now);
        let is_recovering = self.progress.is_recovering(replica, now) || replica.is_repairing();
        // A large cluster's recovery can outlast a quarantine, and then no epoch would live to complete a superstep.
        if is_recovering {
            pool.extend_quarantines(elapsed);
        }
        pool.examine(state, is_recovering, if was_paused { Duration::ZERO } else { elapsed }, now);
        if replica.is_running(replica.epoch_number())
            && let Some(ending) = pool.troubles(replica).find_map(|(_, trouble)| trouble.ending.clone())
        {
            return match *ending {
                Ending::Halt(halt) => Decision::Halt(halt),
                Ending::Failure(failure) => Decision::Fail(failure),
            };
        }

        if patience::are_coming_back(pool, replica.members(), now) || self.progress.are_more_due(pool, replica, now) {
            self.waiting_since = now;
            return Decision::Wait;
        }

        if !replica.is_repairing() {
            self.absent.clear();
        }
        let is_halted = state.halt_of(self.replica).is_some();
        let since = self.repair_waits_since.take().unwrap_or(now);
        let plan = self.repairer(pool, state, now).map_or(Plan::Nothing, |repairer| repairer.of_losses(now - since));
        let obstacle = match plan {
            Plan::Repair(Repair { mut amendment, lost, failure }) => {
                if let Some(earlier) = self.progress.earlier_silence(replica.members(), |member| lost.contains(member))
                {
                    amendment.resizing = amendment.resizing.map(|reason| format!("{reason}, after {earlier}"));
                }
                lost.iter().for_each(|member| pool.note_lost(member));
                lost.first().into_iter().for_each(|first| pool.blame(replica, &first.name, failure, now));
                self.absent.extend(lost.into_iter().filter(|_| failure == Failure::Absence));
                return self.repair(amendment, now);
            }
            Plan::Wait => {
                self.repair_waits_since = Some(since);
                return Decision::Wait;
            }
            Plan::Obstacle(obstacle) => {
                self.repair_waits_since = Some(since);
                Some(EpochError::CannotRepair(obstacle))
            }
            Plan::Nothing => match self.repairer(pool, state, now).and_then(|it| it.of_returns(&self.absent)) {
                Some(amendment) => return self.repair(amendment, now),
                None => None,
            },
        };
        let fault = self.fault(pool, state, is_last_in_step, now).map(|fault| match obstacle {
            Some(obstacle) => format!("{fault}, and {obstacle}"),
            None => fault,
        });
        pool.excuse_shared_restart(now);
        let roster = Roster::new(pool, state, self.target, now);
        // Only an epoch that is needed anyway takes in a worker that has yet to finish its checks.
        let is_needed = fault.is_some() || replica.epoch.is_none();
        let mut members = roster.choose(is_needed, &[]);
        let is_any_lost = replica.members().iter().any(|member| pool.detector().has_restarted(member));
        if matches!(replica.dismissal, Some(Dismissal::ProgramsChanged | Dismissal::SwitchedOff)) && !is_any_lost {
            members = roster.present_instead_of(&members).unwrap_or(members);
        }
        if pool.is_at_work(replica, now) {
            self.report_waiting_retirement(state, &members);
        }
        if !is_needed && let Some(feasible) = self.with_fewer_retirements(pool, state, &roster, &members, now) {
            members = feasible;
        }
        let reason = if is_halted {
            reason_to_retry(pool, state, &members, now)
        } else if is_needed {
            fault.or_else(|| Some(format!("{} workers are ready", members.len())))
        } else {
            let improvement = self.improvement(pool, state, &roster, &members, is_recovering, now);
            if is_last_in_step { None } else { improvement.or_else(|| state.wanted_change(self.replica)) }
        };
        if reason.is_some() && (self.is_short(&roster, &members, now) || self.should_wait(pool, &roster, &members, now))
        {
            return Decision::Wait;
        }
        // This must not begin the wait anew: coordinators that take turns would never get to its end.
        if is_needed && now < self.awake_from && self.repairer(pool, state, now).is_some() {
            return Decision::Wait;
        }
        self.waiting_since = now;
        self.short_since = None;
        let resizer = Resizer::new(pool, state, now);
        let is_ready = |resizer: &Resizer| resizer.is_ready(now) && now >= self.resize_from;
        let Some(mut reason) = reason else {
            let Some(resizer) = resizer.filter(is_ready) else { return Decision::Wait };
            // Replacements that are no longer needed are not worth a new epoch.
            let has_surplus = !is_last_in_step && roster.has_surplus_over(&members);
            let release = has_surplus.then(|| resizer.begin(&members, "fewer workers are wanted")).flatten();
            let amendment = release.filter(|first| resizer.obstacle(first).is_none()).or_else(|| resizer.next_term());
            return amendment.map_or(Decision::Wait, Decision::Amend);
        };
        if let Some(resizer) = resizer
            && let Some(first) = resizer.begin(&members, &reason)
        {
            match resizer.obstacle(&first) {
                Some(obstacle) => reason = with_obstacle(&reason, obstacle),
                None if !is_ready(&resizer) => return Decision::Wait,
                None => {
                    self.best_offer = None;
                    return Decision::Amend(first);
                }
            }
        }
        if !is_needed && let Plan::Repair(repair) = self.repair_of_sickness(pool, state, &members, now) {
            return self.repair(repair.amendment, now);
        }
        self.best_offer = None;
        Decision::Claim { members: with_leader_first(pool, replica, members), reason }
    }

    fn repairer<'a>(&self, pool: &'a WorkerPool, state: &'a ControlState, now: Duration) -> Option<Repairer<'a>> {
        Repairer::new(pool, state, Roster::new(pool, state, self.target, now), now).filter(|_| self.repairs)
    }

    /// The repair that would be rid of the sick members which are not `chosen`.
    fn repair_of_sickness(&self, pool: &WorkerPool, state: &ControlState, chosen: &[Member], now: Duration) -> Plan {
        self.repairer(pool, state, now).map_or(Plan::Nothing, |it| it.of_sickness(|member| !chosen.contains(member)))
    }

    fn repair(&mut self, amendment: Amendment, now: Duration) -> Decision {
        self.resize_from = now + CATCHING_UP;
        self.best_offer = None;
        Decision::Amend(amendment)
    }

    fn report_waiting_retirement(&mut self, state: &ControlState, chosen: &[Member]) {
        let kept = chosen.iter().find(|member| state.orders().retired.contains(&member.name));
        let was_waiting = std::mem::replace(&mut self.is_retirement_waiting, kept.is_some());
        if let Some(Member { name, .. }) = kept.filter(|_| !was_waiting) {
            tracing::warn!(
                replica = self.replica,
                "too few workers are left to hold the graph, so {name} cannot retire yet"
            );
        }
    }

    /// Whether the time for which another coordinator was active counts as waiting. Two that cannot reach each other
    /// take turns every few seconds. It counts if the other has missed the same workers, and so not across a partition.
    fn has_wait_gone_on(&self, pool: &WorkerPool, state: &ControlState, standing_by: Duration, now: Duration) -> bool {
        let (detector, replica) = (pool.detector(), state.replica(self.replica));
        let silent = Vec::from_iter(replica.members().iter().filter(|member| detector.is_silent(&member.name, now)));
        replica.epoch_number() == self.progress.epoch
            && standing_by <= detector.listened_for(now)
            && !silent.is_empty()
            && silent.iter().all(|member| state.worker_statuses().get(&member.name) == Some(&WorkerStatus::Silent))
    }

    /// Why the present epoch should make way for one of `chosen`, if that would be rid of a sick or retired worker, or
    /// be better.
    ///
    /// An epoch that is completing supersteps is not given up for one that could not load or hold the graph.
    fn improvement(
        &mut self,
        pool: &WorkerPool,
        state: &ControlState,
        roster: &Roster,
        chosen: &[Member],
        is_recovering: bool,
        now: Duration,
    ) -> Option<String> {
        let replica = state.replica(self.replica);
        // Without the store, this recovery waits for it or replays the log. Any chance of the caches is better.
        if !replica.has_recovered()
            && roster.members().iter().any(|member| pool.lacks_store(member))
            && regains_caches(replica, chosen, |one, other| one.name == other.name)
        {
            return Some(CACHES_ARE_BACK.into());
        }
        let is_safe = self.can_load(pool, replica, chosen) && roster.has_room(chosen.len());
        let is_worth_ending = is_safe || (is_recovering && roster.can_hold(chosen.len()));
        let can_repair = || matches!(self.repair_of_sickness(pool, state, chosen, now), Plan::Repair(_));
        let is_worth_leaving_out = |member: &Member, sickness: Sickness| match sickness {
            Sickness::NoStore if replica.has_recovered() && pool.does_another_save(state) => is_safe && can_repair(),
            Sickness::NoStore => is_worth_ending,
            Sickness::SlowProcessor | Sickness::SlowNetwork => {
                let stall = match can_repair() {
                    true if roster.is_covered() => Duration::ZERO,
                    true => REPAIR_PER_VERTEX,
                    false => RECOVERY_PER_VERTEX,
                };
                is_worth_ending && pool.is_worth_replacing(member, chosen, stall, now)
            }
            Sickness::Unreachable | Sickness::NoLogs => true,
        };
        let mut sick = roster.members().iter().filter_map(|member| Some((member, pool.sickness(member)?)));
        if let Some((member, sickness)) =
            sick.find(|&(member, sickness)| !chosen.contains(member) && is_worth_leaving_out(member, sickness))
        {
            return Some(format!("{} is sick ({})", member.name, sickness.name()));
        }
        // Workers that have run out of memory twice rest for a minute, so this recovery may not be under way at all.
        let epoch = state.replica(self.replica).epoch.as_ref();
        let is_hopeless = epoch.is_some_and(|epoch| epoch.reason.contains(OUT_OF_MEMORY));
        let is_recovering = is_recovering && !is_hopeless;
        let can_change = self.can_change(pool, state, chosen, now);
        let mut retired = roster.members().iter().filter(|member| state.orders().retired.contains(&member.name));
        if let Some(member) = retired.find(|member| !chosen.contains(member) && !is_leaving(replica, member)) {
            return (can_change && !is_recovering).then(|| format!("{} is retired", member.name));
        }
        let taken = now - self.progress.claimed_at;
        let is_overtaken = patience::is_overtaken(pool, roster.members().len(), chosen.len(), taken);
        let is_recovering = is_recovering && (replica.is_repairing() || !is_overtaken);
        let is_due = self.have_gathered(pool, roster, chosen, is_recovering, now);
        let what = if chosen.len() > roster.members().len() { "are ready" } else { "can do with fewer replacements" };
        (is_due && can_change && roster.has_room(chosen.len())).then(|| format!("{} workers {what}", chosen.len()))
    }

    /// Whether a new epoch of `chosen` could load the graph.
    fn can_load(&self, pool: &WorkerPool, replica: &ReplicaState, chosen: &[Member]) -> bool {
        // A worker that has restarted may have done so with an empty disk.
        replica.checkpoints.is_empty()
            || !chosen.iter().any(|member| pool.lacks_store(member))
            || regains_caches(replica, chosen, Member::eq)
            || (self.progress.recovery_time <= REPEATED_RECOVERY_MAX
                && can_repeat_recovery(pool, replica, chosen, &self.progress.former_members))
    }

    /// Whether the workers can become `chosen` just now. Terms load nothing, so they need no store.
    fn can_change(&self, pool: &WorkerPool, state: &ControlState, chosen: &[Member], now: Duration) -> bool {
        let is_live =
            |resizer: Resizer| resizer.begin(chosen, "").is_some_and(|first| resizer.obstacle(&first).is_none());
        self.can_load(pool, state.replica(self.replica), chosen) || Resizer::new(pool, state, now).is_some_and(is_live)
    }

    /// As much of the change to `chosen` as can be made, if retirements that have to wait would hold all of it up.
    fn with_fewer_retirements(
        &self,
        pool: &WorkerPool,
        state: &ControlState,
        roster: &Roster,
        chosen: &[Member],
        now: Duration,
    ) -> Option<Vec<Member>> {
        if state.orders().retired.is_empty() || self.can_change(pool, state, chosen, now) {
            return None;
        }
        let (leader, everyone) = (roster.members().get(..1)?, roster.members());
        [leader, everyone]
            .into_iter()
            .map(|kept| roster.choose(false, kept))
            .find(|it| self.can_change(pool, state, it, now))
    }

    /// Whether `chosen` are better than the present workers, and no more are worth waiting for.
    fn have_gathered(
        &mut self,
        pool: &WorkerPool,
        roster: &Roster,
        chosen: &[Member],
        is_recovering: bool,
        now: Duration,
    ) -> bool {
        let merit = roster.merit(chosen);
        if merit <= roster.merit(roster.members()) {
            self.best_offer = None;
            return false;
        }
        let since = self.offered_since(merit, now);

        let whole = roster.wanted().max(self.progress.most_members.saturating_sub(roster.retired()));
        // With several replicas, replacements would be given back in yet another epoch when the stragglers come.
        let are_some_missing = chosen.len() < whole
            || roster.is_any_unexamined()
            || (self.target.replicas > 1 && chosen.iter().any(|member| roster.is_replacement(member)));
        let wait = if are_some_missing {
            STRAGGLERS_WAIT
        } else if chosen.len() > whole {
            // Nothing says how many workers an operator is adding.
            pool.detector().failure_timeout()
        } else {
            Duration::ZERO
        };
        !is_recovering && now >= since + wait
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
        let has_restarted = |member: &Member| detector.has_restarted(member);
        let is_silent = |member: &Member| detector.is_silent(&member.name, now);
        let absent = members.iter().find(|it| has_restarted(it)).or_else(|| members.iter().find(|it| is_silent(it)));
        if let Some(Member { name, .. }) = absent {
            let earlier = self.progress.earlier_silence(members, |member| has_restarted(member) || is_silent(member));
            let earlier = earlier.filter(|_| !members.iter().any(has_restarted));
            let reason = earlier.or_else(|| losses::describe_absent(members, has_restarted, is_silent));
            pool.blame(state.replica(self.replica), name, Failure::Absence, now);
            return reason;
        }
        let impasse = || impasse(state, self.replica).filter(|_| !is_last_in_step);
        if let Some(reason) = state.required_change(self.replica).or_else(impasse) {
            return Some(reason);
        }
        let (member, Trouble { reason, suspect, .. }) =
            pool.troubles(state.replica(self.replica)).max_by_key(|(_, trouble)| trouble.suspect.is_some())?;
        let (reason, suspect) = (format!("{} gave up: {reason}", member.name), suspect.clone());
        // If anyone may be dead, that explains a suspicion better than the network does.
        if let Some(suspect) =
            suspect.filter(|_| members.iter().all(|member| detector.is_responsive(&member.name, now)))
        {
            pool.blame(state.replica(self.replica), &suspect, Failure::Unreachable, now);
        }
        Some(reason)
    }

    /// When workers of this merit, or better, first became available.
    fn offered_since(&mut self, merit: Merit, now: Duration) -> Duration {
        self.best_offer.take_if(|(best, _)| *best < merit);
        self.best_offer.get_or_insert((merit, now)).1
    }

    /// Whether `chosen` are too few to hold the graph. Once they have been, the rest are likely to be on their way back
    /// too, and are waited for if another replica serves meanwhile.
    fn is_short(&mut self, roster: &Roster, chosen: &[Member], now: Duration) -> bool {
        if roster.may_try(chosen.len(), now - self.short_since.unwrap_or(now)) {
            let may_gather = self.short_since.is_some() && roster.is_covered() && chosen.len() < roster.wanted();
            return may_gather && now < self.offered_since(roster.merit(chosen), now) + STRAGGLERS_WAIT;
        }
        if self.short_since.is_none() {
            self.short_since = Some(now);
            let workers = chosen.len();
            tracing::error!(
                replica = self.replica,
                workers,
                "too few workers are left to hold the graph; waiting for more"
            );
        }
        self.best_offer = None;
        true
    }

    fn should_wait(&self, pool: &WorkerPool, roster: &Roster, chosen: &[Member], now: Duration) -> bool {
        let (detector, current) = (pool.detector(), roster.members());
        let is_any_silent = current.iter().any(|member| detector.is_silent(&member.name, now));
        let taken = self.waiting_since.saturating_sub(self.progress.claimed_at);
        let patience = match is_any_silent {
            true => patience::with_silent(pool, roster, chosen.len()).max(patience::in_recovery(pool, roster, taken)),
            false => Duration::ZERO,
        };
        if chosen.is_empty() || now - self.waiting_since < patience {
            return true;
        }
        if now - self.waiting_since >= detector.failure_timeout() * PATIENCE {
            return false;
        }
        // What ended the epoch may have struck more workers than have been missed so far.
        if !current.is_empty()
            && !chosen.iter().all(|member| detector.was_heard_since(&member.name, self.waiting_since))
        {
            return true;
        }
        let wanted = roster.wanted();
        let is_whole = chosen.len() == wanted || chosen.len() == current.len().max(wanted);
        let takes_replacements = chosen.iter().any(|member| roster.is_replacement(member) && !current.contains(member));
        if is_whole && !takes_replacements {
            return false;
        }
        // Hearing under half of the last epoch, this coordinator may be cut off, while another runs the cluster.
        let has_lost_most = match current.len() {
            0 => chosen.len() * 2 < wanted,
            count => current.iter().filter(|member| detector.is_responsive(&member.name, now)).count() * 2 < count,
        };
        let gathering = if current.is_empty() { FIRST_GATHERING } else { GATHERING };
        (has_lost_most && !is_whole && (roster.is_covered() || !self.is_loss_certain(pool, current, now)))
            || detector.since_last_arrival(now) < gathering
            || detector.listened_for(now) < detector.failure_timeout()
    }

    /// Whether the silent members are really out of action, and are not merely restarting along with the others.
    fn is_loss_certain(&self, pool: &WorkerPool, members: &[Member], now: Duration) -> bool {
        let detector = pool.detector();
        let has_stalled = now >= self.progress.declared_at + detector.failure_timeout() / 2;
        has_stalled
            && detector.does_standby_agree(now)
            && members.iter().all(|member| detector.latest(&member.name).is_some_and(|it| it.member == *member))
            && members.iter().any(|member| detector.is_responsive(&member.name, now))
    }
}
