//! Whether an epoch that has lost workers can go on without them, and who refills their ranks. If the survivors find
//! that it cannot after all, they give it up, so a wrong decision here costs time and never an answer.
//!
//! A replacement loads one share, and leaves every vertex where it was. To share a rank out instead costs the survivors
//! memory and the placement. So a worker that may be restarting is given a moment. `journal/ordering-refills.md` has the reasons.

use std::time::Duration;

use tidewater_model::Rank;
use tidewater_protocol::control::{ControlState, ReplicaState};
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::memory::FULL_PERCENT;
use tidewater_protocol::messages::{KeptShare, TermReport};
use tidewater_protocol::term::Amendment;

use crate::failure_detector::Verdict;
use crate::limits::membership::STRAGGLERS_WAIT;
use crate::limits::patience::RETURN_SPREAD;
use crate::limits::repairing::{COVERED_RETURN_WAIT, RETURN_WAIT};
use crate::losses::{BACK, describe, describe_absent};
use crate::patience;
use crate::quarantine::Failure;
use crate::roster::Roster;
use crate::worker_pool::{Fitness, GATHERING, WorkerPool};

/// The ranks below the leader's are not used again, and every table by rank keeps room for them.
const LOST_LEADERS_MAX: Rank = 256;

/// What to do about a replica's lost workers.
pub(crate) enum Plan {
    /// None is lost, or the epoch has to end anyway.
    Nothing,
    /// Replacements may be about to turn up.
    Wait,
    Repair(Repair),
    /// Why only a new epoch can go on without them.
    Obstacle(&'static str),
}

pub(crate) struct Repair {
    pub amendment: Amendment,
    /// Empty if the workers are only to go on.
    pub lost: Vec<Member>,
    /// How the first of them failed.
    pub failure: Failure,
}

/// The view at one moment of a replica whose workers prepare for repairs.
pub(crate) struct Repairer<'a> {
    pool: &'a WorkerPool,
    state: &'a ControlState,
    roster: Roster<'a>,
    replica: &'a ReplicaState,
    epoch: &'a Epoch,
    now: Duration,
}

impl<'a> Repairer<'a> {
    /// `None` if the replica's epoch cannot be repaired, whoever is lost. One that is on trial or disputed has no readers,
    /// and operators restart its workers in order to end its epoch.
    pub(crate) fn new(
        pool: &'a WorkerPool,
        state: &'a ControlState,
        roster: Roster<'a>,
        now: Duration,
    ) -> Option<Self> {
        let replica = state.replica(pool.replica());
        let epoch = replica.epoch.as_deref()?;
        let can_go_on = epoch.can_refill()
            && reports(pool, epoch).any(|report| report.can_refill)
            && replica.is_running(epoch.number)
            && replica.has_recovered()
            && !replica.is_shadow()
            && replica.dispute.is_none()
            && state.halt_of(epoch.replica).is_none()
            && state.required_change(epoch.replica).is_none();
        can_go_on.then_some(Self { pool, state, roster, replica, epoch, now })
    }

    /// Repairs the loss of the members that are absent, or that their peers cannot reach, after it has `waited` so long.
    pub(crate) fn of_losses(&self, waited: Duration) -> Plan {
        let Self { pool, epoch, now, .. } = *self;
        let detector = pool.detector();
        if !epoch.members.iter().any(|member| self.is_absent(member)) {
            return self.of_suspect();
        }
        let lost = self.with_missing(&[]);
        if detector.listened_for(now) < GATHERING && !lost.iter().all(|member| self.is_absent(member)) {
            return Plan::Nothing;
        }
        let reason = describe_absent(&epoch.members, |it| detector.has_restarted(it), |it| lost.contains(it));
        match self.plan(lost, Failure::Absence, &reason.expect("a member is lost")) {
            Plan::Repair(repair) if self.is_worth_waiting(&repair, waited) => Plan::Wait,
            Plan::Obstacle(TOO_FEW) if waited < self.return_wait() => Plan::Wait,
            plan => plan,
        }
    }

    /// Leaves out members that are sick, since to drain them would take longer than a reload.
    pub(crate) fn of_sickness(&self, is_unwanted: impl Fn(&Member) -> bool) -> Plan {
        let sick = self.epoch.members.iter().filter_map(|member| Some((member, self.pool.sickness(member)?)));
        let sick = Vec::from_iter(sick.filter(|(member, _)| is_unwanted(member)));
        let Some((first, sickness)) = sick.first() else { return Plan::Nothing };
        let lost = self.with_missing(&Vec::from_iter(sick.iter().map(|(member, _)| *member)));
        self.plan(lost, Failure::Absence, &format!("{} is sick ({})", first.name, sickness.name()))
    }

    /// Gives the ranks that are being refilled back to workers that were only `absent`, if all of those have kept their
    /// shares as of the superstep from which the survivors go on. Nothing is then loaded or computed.
    pub(crate) fn of_returns(&self, absent: &[Member]) -> Option<Amendment> {
        let Self { pool, state, replica, epoch, now, .. } = *self;
        let refilling = &replica.transition.as_ref().filter(|_| pool.troubles(replica).next().is_none())?.amendment;
        let kept_by = |member: &Member| {
            let latest = pool.detector().latest(&member.name).filter(|it| it.member == *member)?;
            latest.term.kept.filter(|_| (latest.epoch, latest.term.number) == epoch.version())
        };
        let survivors = epoch.members.iter().filter(|member| !replica.is_joining(member));
        let stable = KeptShare::stable(survivors.map(kept_by).collect::<Option<Vec<_>>>()?)?;
        let can_go_on = |member: &Member, rank: Rank| {
            kept_by(member).is_some_and(|kept| kept.rank == rank && kept.has(stable))
                && !self.is_absent(member)
                && pool.fitness(member, now) == Fitness::Well
                && !state.orders().retired.contains(&member.name)
                && state.members().all(|other| other.name != member.name)
        };
        let back = refilling.vacated.iter().map(|&rank| absent.iter().find(|it| can_go_on(it, rank)).cloned());
        let back = back.collect::<Option<Vec<_>>>()?;
        let reason = describe(&[&back, &epoch.members[..]].concat(), BACK, |member| back.contains(member))?;
        Amendment::repair(epoch, refilling.vacated.clone(), back, &reason)
    }

    /// If anyone may be dead, that explains a suspicion better than the network does.
    fn of_suspect(&self) -> Plan {
        let Self { pool, epoch, now, .. } = *self;
        let mut accusers = pool.troubles(self.replica).filter(|(member, _)| self.is_holding_on(member));
        let accusation = accusers.find_map(|(accuser, trouble)| {
            let suspect = epoch.members.iter().find(|member| Some(&member.name) == trouble.suspect.as_ref())?;
            Some((suspect, format!("{} gave up: {}", accuser.name, trouble.reason)))
        });
        match accusation {
            None => Plan::Nothing,
            Some(_) if !epoch.members.iter().all(|it| pool.detector().is_responsive(&it.name, now)) => Plan::Wait,
            Some((_, reason)) if self.is_silence_over() => {
                let (vacated, replacements) = self.assign(&[]);
                let have_all_graphs = pool.troubles(self.replica).all(|(member, _)| self.is_holding_on(member));
                match Amendment::repair(epoch, vacated, replacements, &format!("{reason}, but all are back")) {
                    Some(amendment) if have_all_graphs => {
                        Plan::Repair(Repair { amendment, lost: Vec::new(), failure: Failure::Absence })
                    }
                    _ => Plan::Nothing,
                }
            }
            Some((suspect, reason)) => self.plan(vec![suspect.clone()], Failure::Unreachable, &reason),
        }
    }

    fn plan(&self, lost: Vec<Member>, failure: Failure, reason: &str) -> Plan {
        let Self { pool, state, replica, epoch, .. } = *self;
        // A coordinator that misses most workers may be cut off itself, or the whole cluster is being restarted.
        let have_survivors_graphs = pool.troubles(replica).all(|(it, _)| lost.contains(it) || self.is_holding_on(it));
        if lost.len() * 2 > epoch.members.len() || !have_survivors_graphs {
            return Plan::Nothing;
        }
        let (vacated, replacements) = self.assign(&lost);
        let is_emptied = |rank: &Rank| vacated.contains(rank) && self.has_share(*rank);
        let workers = epoch.members.len() - vacated.len() + replacements.len();
        let role = state.next_role(epoch.replica, false);

        // Until a term has completed a superstep, tails are where an earlier one put them, which only the workers know.
        let is_holder_emptied =
            epoch.ranks().filter(is_emptied).any(|owner| epoch.tail_holder(owner).iter().any(is_emptied));
        let lacks_holder = is_holder_emptied && replica.transition.is_none();

        Plan::Obstacle(if protected_workers(pool, epoch).max() == Some(0) {
            "the workers had saved no base yet, or were in a full run"
        } else if lacks_holder {
            NO_TAIL
        } else if workers < 2 || !pool.has_memory(&epoch.members, workers, FULL_PERCENT) {
            TOO_FEW
        } else if epoch.leader() > LOST_LEADERS_MAX {
            "it has lost too many leaders"
        } else if role.is_some_and(|role| role.settings != epoch.settings || role.is_shadow) {
            "new settings are waiting for a new epoch"
        } else {
            match Amendment::repair(epoch, vacated, replacements, reason) {
                Some(amendment) => return Plan::Repair(Repair { amendment, lost, failure }),
                // Two that were lost together may have been missed a moment apart.
                None if is_holder_emptied => NO_TAIL,
                None => "both copies of some results were lost, or the next leader is draining",
            }
        })
    }

    /// The ranks to vacate, and the replacements for the first of them. A worker that is back gets its own rank, whose share
    /// may be on its disk, and one that is refilling a rank goes on with that.
    fn assign(&self, lost: &[Member]) -> (Vec<Rank>, Vec<Member>) {
        let Self { replica, epoch, .. } = *self;
        let is_vacated = |&rank: &Rank| lost.contains(epoch.member(rank)) || replica.is_joining(epoch.member(rank));
        let (mut refilled, mut replacements) = (Vec::new(), Vec::new());
        let mut open = Vec::from_iter(epoch.ranks().filter(is_vacated));
        let has_share = |rank: Rank| self.has_share(rank) && !epoch.is_draining(rank);
        let mut offered = self.roster.replacements(lost);
        for rank in open.clone().into_iter().filter(|&rank| has_share(rank)) {
            let former = epoch.member(rank);
            let own = offered.iter().position(|it| it.name == former.name).map(|place| offered.remove(place));
            if let Some(replacement) = own.or_else(|| (!lost.contains(former)).then(|| former.clone())) {
                refilled.push(rank);
                replacements.push(replacement);
            }
        }
        let others = Vec::from_iter(open.iter().copied().filter(|&it| has_share(it) && !refilled.contains(&it)));
        for (rank, replacement) in others.into_iter().zip(offered) {
            refilled.push(rank);
            replacements.push(replacement);
        }
        open.retain(|rank| !refilled.contains(rank));
        ([refilled, open].concat(), replacements)
    }

    /// Whether the lost workers may yet come back, and spare the survivors a share. A machine's workers come back a moment
    /// apart, and should not take up a part of a spare machine meanwhile.
    fn is_worth_waiting(&self, Repair { amendment, lost, .. }: &Repair, waited: Duration) -> bool {
        let is_back = |member: &&Member| amendment.joining.iter().any(|replacement| replacement.name == member.name);
        let back = Vec::from_iter(lost.iter().filter(is_back));
        let is_short = amendment.joining.len() < amendment.vacated.len();
        let has_just_come = |member: &&Member| {
            self.pool.detector().known_for(&member.name, self.now).is_some_and(|time| time < STRAGGLERS_WAIT)
        };
        let awaits_stragglers = is_short && self.roster.is_covered() && back.iter().any(has_just_come);
        let is_partial = is_short || (1..lost.len()).contains(&back.len());
        let workers = self.epoch.members.len() - amendment.vacated.len() + amendment.joining.len();
        let is_sharing_early =
            is_short && back.len() < lost.len() && waited < patience::with_silent(self.pool, &self.roster, workers);
        awaits_stragglers || is_sharing_early || (is_partial && waited < self.return_wait())
    }

    fn return_wait(&self) -> Duration {
        let detector = self.pool.detector();
        let has_ended = |it: &Member| detector.has_restarted(it) || detector.verdict(&it.name) == Some(Verdict::Ended);
        match self.roster.is_covered() {
            true => COVERED_RETURN_WAIT,
            false if self.epoch.members.iter().any(has_ended) => RETURN_WAIT,
            // One that is frozen or cut off has been waited for already.
            false => Duration::ZERO,
        }
    }

    /// These members, and all that have not been heard lately. A machine's workers fall silent a heartbeat apart.
    fn with_missing(&self, members: &[&Member]) -> Vec<Member> {
        let is_missing = |it: &Member| self.is_absent(it) || self.pool.detector().is_missed(&it.name, self.now);
        self.epoch.members.iter().filter(|member| members.contains(member) || is_missing(member)).cloned().collect()
    }

    /// Whether a member that the others have stopped for was only frozen or cut off, and they have yet to try again.
    fn is_silence_over(&self) -> bool {
        let is_back = |it: &Member| self.pool.detector().has_returned_within(&it.name, RETURN_SPREAD, self.now);
        let has_tried = self
            .replica
            .transition
            .as_ref()
            .is_some_and(|it| it.amendment.is_repair && it.amendment.vacated.is_empty());
        !has_tried && self.epoch.members.iter().any(is_back)
    }

    /// A rank that was joining in a resize has none yet.
    fn has_share(&self, rank: Rank) -> bool {
        self.replica.is_repairing() || !self.replica.is_joining(self.epoch.member(rank))
    }

    fn is_absent(&self, member: &Member) -> bool {
        let detector = self.pool.detector();
        detector.has_restarted(member)
            || detector.is_silent(&member.name, self.now)
            || detector.verdict(&member.name).is_some()
    }

    /// Whether a member that has given up has kept its graph, and is waiting for a repair.
    fn is_holding_on(&self, member: &Member) -> bool {
        self.pool.detector().latest(&member.name).is_some_and(|heartbeat| heartbeat.term.can_refill)
    }
}

const NO_TAIL: &str = "a worker was lost together with the one that held its tail";
const TOO_FEW: &str = "too few workers are left";

/// What each member last said of the epoch. One that has just joined has said nothing.
fn reports(pool: &WorkerPool, epoch: &Epoch) -> impl Iterator<Item = TermReport> {
    epoch.members.iter().map(|member| {
        let latest = pool.detector().latest(&member.name).filter(|it| it.epoch == epoch.number);
        latest.map_or_else(TermReport::default, |heartbeat| heartbeat.term)
    })
}

/// How many workers could be rebuilt, as each member last said.
pub(crate) fn protected_workers(pool: &WorkerPool, epoch: &Epoch) -> impl Iterator<Item = u64> {
    reports(pool, epoch).map(|report| report.protected_workers)
}
