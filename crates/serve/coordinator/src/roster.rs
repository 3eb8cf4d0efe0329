//! Who would be in a replica's next epoch, and whether they could hold the graph.
//!
//! A replica takes all of its own workers that are well. *Replacements* make up the number: spares, and failing those,
//! workers that it *borrows* from a replica in which a spare has taken their place.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use tidewater_model::hash::Map;
use tidewater_protocol::control::{ControlState, Need};
use tidewater_protocol::epoch::Member;
use tidewater_protocol::memory::FULL_PERCENT;
use tidewater_protocol::messages::Heartbeat;

use crate::failure_detector::Verdict;
use crate::limits::roster::{DOUBTFUL_WAIT, OVERESTIMATE_MAX};
use crate::worker_pool::{Fitness, WorkerPool};

/// How many replicas there should be, and how many workers in each.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Target {
    pub replicas: usize,
    pub workers: usize,
}

/// How good a set of workers is for a replica. A greater merit is worth a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Merit {
    workers: usize,
    /// Replacements in another replica's zone, which were a last resort.
    intruders: Reverse<usize>,
    /// Operators upgrade a replica by its own machines, so a borrowed one is given back as soon as it can be.
    borrowed: Reverse<usize>,
    /// A machine that is partly at work for one replica is of no use to another, so fewer are better.
    machines: Reverse<usize>,
}

/// One replica's choice of workers at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Roster<'a> {
    pool: &'a WorkerPool,
    state: &'a ControlState,
    target: Target,
    now: Duration,
}

impl<'a> Roster<'a> {
    pub(crate) fn new(pool: &'a WorkerPool, state: &'a ControlState, target: Target, now: Duration) -> Self {
        Self { pool, state, target, now }
    }

    /// The workers of the present epoch.
    pub(crate) fn members(&self) -> &'a [Member] {
        self.state.replica(self.pool.replica()).members()
    }

    /// How many workers the replica should have, now that some may have been retired.
    pub(crate) fn wanted(&self) -> usize {
        self.wanted_by(self.pool.replica())
    }

    /// How many of its workers operators have taken out.
    pub(crate) fn retired(&self) -> usize {
        self.target.workers - self.wanted()
    }

    /// The well workers. Slow ones too if those could not carry the graph, and even unfit ones rather than no results.
    /// Retired members stay for as long as the rest could not do without them, or if they are to be `kept`.
    pub(crate) fn choose(&self, takes_unexamined: bool, kept: &[Member]) -> Vec<Member> {
        let mut retired = BTreeSet::from_iter(self.state.orders().retired.iter().map(String::as_str));
        retired.retain(|name| kept.iter().all(|member| member.name != *name));
        let mut last_resort = self.members().iter().map(|member| &*member.name);
        loop {
            let chosen = self.choose_without(&retired, takes_unexamined);
            if (!chosen.is_empty() && self.can_hold(chosen.len())) || !last_resort.any(|name| retired.remove(name)) {
                return chosen;
            }
        }
    }

    fn choose_without(&self, retired: &BTreeSet<&str>, takes_unexamined: bool) -> Vec<Member> {
        let at_work = names(self.members());
        let is_willing = |member: &Member| {
            !retired.contains(&*member.name)
                && self.pool.detector().verdict(&member.name) != Some(Verdict::Lost)
                && (takes_unexamined || at_work.contains(&*member.name) || self.pool.is_examined(member))
        };
        let at_least = |fitness: Fitness| {
            let is_eligible = |member: &Member| is_willing(member) && self.pool.fitness(member, self.now) >= fitness;
            let heard = self.pool.detector().responsive(self.now);
            self.fill_from_one_zone(&Vec::from_iter(heard.filter(|heartbeat| is_eligible(&heartbeat.member))))
        };
        // One that is only somewhat slow is still better than none.
        let well = std::cmp::max_by_key(at_least(Fitness::Lagging), at_least(Fitness::Well), Vec::len);
        let able = at_least(Fitness::Slow);
        if able.is_empty() || (!self.is_covered() && !self.can_hold(able.len())) {
            at_least(Fitness::Unfit)
        } else if well.len() < able.len() && (well.len() * 2 < able.len() || !self.has_room(well.len())) {
            able
        } else {
            well
        }
    }

    /// The present workers, if they are well and no worse than `chosen`. They have the graph in memory.
    pub(crate) fn present_instead_of(&self, chosen: &[Member]) -> Option<Vec<Member>> {
        let is_well = |member: &Member| {
            self.pool.detector().is_responsive(&member.name, self.now)
                && self.pool.fitness(member, self.now) >= Fitness::Lagging
                && !self.state.orders().retired.contains(&member.name)
        };
        let members = self.members();
        let are_no_worse = members.len() == chosen.len() && self.merit(members) >= self.merit(chosen);
        (are_no_worse && members.iter().all(is_well)).then(|| side_by_side(members))
    }

    /// The idle workers that could take the places of `lost` members beside the survivors, best first. They are well, and
    /// of the survivors' build. Slow ones follow, if the graph would not fit without them. There may be more than are needed.
    ///
    /// The loss of a zone should harm one replica. So those of the replica's own zones come first, and none comes from a
    /// zone that only another replica uses.
    pub(crate) fn replacements(&self, lost: &[Member]) -> Vec<Member> {
        let (own, occupied) = (zones(self.members()), zones(self.members_of_others()));
        let is_own = |zone: &str| own.contains(zone);
        let is_free = |zone: &str| is_own(zone) || !occupied.contains(zone);
        let at_least = |fitness| {
            let allowed: [&dyn Fn(&str) -> bool; 2] = [&is_own, &is_free];
            allowed.map(|is_allowed| self.replacements_from(is_allowed, fitness, lost)).concat()
        };
        let once = |members: Vec<Member>| {
            let mut seen = BTreeSet::new();
            Vec::from_iter(members.into_iter().filter(|member| seen.insert(member.name.clone())))
        };
        let well = once(at_least(Fitness::Lagging));
        match self.has_room(self.members().len() - lost.len() + well.len()) {
            true => well,
            false => once([well, at_least(Fitness::Slow)].concat()),
        }
    }

    fn replacements_from(
        &self,
        is_zone_allowed: &dyn Fn(&str) -> bool,
        fitness: Fitness,
        lost: &[Member],
    ) -> Vec<Member> {
        let (detector, replica) = (self.pool.detector(), self.state.replica(self.pool.replica()));
        let is_survivor = |it: &&Heartbeat| self.members().contains(&it.member) && !lost.contains(&it.member);
        let survivors = Vec::from_iter(detector.known().filter(is_survivor));
        // One that was left out while it was frozen takes any repair for one that it has survived, until it has been told.
        let knows_that_it_is_idle = |worker: &Heartbeat| {
            replica
                .epoch
                .as_ref()
                .is_none_or(|it| worker.epoch != it.number || worker.term.number >= it.term.members_since)
        };
        let is_eligible = |worker @ Heartbeat { member, .. }: &&Heartbeat| {
            !self.members().contains(member)
                && !self.state.orders().retired.contains(&member.name)
                && detector.verdict(&member.name).is_none()
                && self.pool.fitness(member, self.now) >= fitness
                && survivors.first().is_some_and(|survivor| survivor.build == worker.build)
                && member.zone.as_deref().is_none_or(is_zone_allowed)
                && knows_that_it_is_idle(worker)
        };
        let idle = detector.responsive(self.now).filter(is_eligible);
        let mut chosen = self.fill(survivors.iter().copied().chain(idle));
        chosen.retain(|member| !self.members().contains(member));
        chosen
    }

    /// Whether so many workers could hold the graph, and still take inserts.
    pub(crate) fn has_room(&self, count: usize) -> bool {
        self.pool.has_memory(self.members(), count, FULL_PERCENT)
    }

    /// Whether so many workers are sure to hold the graph. Workers that would be full at once are better than no results,
    /// but they are not better than another replica's.
    pub(crate) fn can_hold(&self, count: usize) -> bool {
        if self.logged_need(count).is_some_and(|need| !self.pool.can_meet(need, count, self.now)) {
            return false;
        }
        if self.is_covered() { self.has_room(count) } else { self.pool.has_memory(self.members(), count, 100) }
    }

    /// Whether an epoch of so many workers may begin, when they have seemed too few for some time.
    ///
    /// No results are being made, and workers stop by themselves if the graph does not fit. So an attempt costs little,
    /// and the need, which errs on the high side, prevents only a hopeless one. Survivors, who have the graph loaded and
    /// results to serve, always wait for the missing ones first.
    pub(crate) fn may_try(&self, count: usize, short_for: Duration) -> bool {
        if self.is_covered() || self.can_hold(count) {
            return self.can_hold(count);
        }
        let (need, has_waited) = match self.logged_need(count) {
            Some(need) => (Some(need), self.pool.detector().listened_for(self.now) >= DOUBTFUL_WAIT),
            None => (self.pool.need(self.members()).filter(|_| short_for >= DOUBTFUL_WAIT), true),
        };
        let Some(need) = need else { return false };
        let room = if has_waited { count * OVERESTIMATE_MAX } else { count };
        self.pool.can_meet(need.without(self.members().len() - count), room, self.now)
    }

    /// What the control log says that the graph needs, if no worker remembers and `count` are fewer than held it. An
    /// operator who wants so few may try them.
    fn logged_need(&self, count: usize) -> Option<Need> {
        let is_fewer = count < self.members().len().min(self.target.workers);
        let is_forgotten = self.members().iter().all(|member| {
            self.pool.detector().latest(&member.name).is_none_or(|heartbeat| heartbeat.checks.graph_percent == 0)
        });
        (is_fewer && is_forgotten).then(|| self.state.need())
    }

    /// Whether another replica is in step, so that readers lose nothing while this one waits.
    pub(crate) fn is_covered(&self) -> bool {
        let serves = |other| self.state.is_in_step(other) && !self.state.replica(other).is_shadow();
        self.state.replica_numbers().any(|other| other != self.pool.replica() && serves(other))
    }

    pub(crate) fn has_recovered(&self) -> bool {
        self.state.replica(self.pool.replica()).has_recovered()
    }

    /// Whether a member has given the epoch up without keeping its graph, so that no silent one's return would save it.
    pub(crate) fn has_lost_graph(&self) -> bool {
        let is_holding_on = |name: &str| self.pool.detector().latest(name).is_some_and(|it| it.term.can_refill);
        self.pool.troubles(self.state.replica(self.pool.replica())).any(|(member, _)| !is_holding_on(&member.name))
    }

    /// Whether the present epoch has more replacements than it needs, and `chosen` would do.
    pub(crate) fn has_surplus_over(&self, chosen: &[Member]) -> bool {
        (self.wanted()..self.members().len()).contains(&chosen.len())
            && self.has_room(chosen.len())
            && self.members().iter().all(|member| self.is_replacement(member) || chosen.contains(member))
    }

    pub(crate) fn merit(&self, members: &[Member]) -> Merit {
        let is_on_loan = |member: &&Member| match self.tries_release() {
            true => self.is_replacement(member),
            false => self.is_borrowed(member, self.pool.replica()),
        };
        let borrowed = members.iter().filter(is_on_loan).count();
        let machines = if self.target.replicas > 1 { machines(members).len() } else { 0 };
        let intruders = Reverse(self.intruders(members));
        Merit { workers: members.len(), intruders, borrowed: Reverse(borrowed), machines: Reverse(machines) }
    }

    /// How many of these are in a zone that another replica works in, and that none of this one's own workers is in.
    fn intruders(&self, members: &[Member]) -> usize {
        let own = self.pool.detector().known().map(|it| &it.member).filter(|member| !self.is_replacement(member));
        let foreign = &zones(self.members_of_others()) - &zones(own);
        members.iter().filter(|member| member.zone.as_deref().is_some_and(|zone| foreign.contains(zone))).count()
    }

    pub(crate) fn is_replacement(&self, member: &Member) -> bool {
        self.own_replica(member) != Some(self.pool.replica())
    }

    /// Whether one of the replica's own workers is heard, but has yet to finish its first checks.
    pub(crate) fn is_any_unexamined(&self) -> bool {
        let mut heard = self.pool.detector().responsive(self.now).map(|heartbeat| &heartbeat.member);
        heard.any(|member| !self.is_replacement(member) && !self.pool.is_examined(member))
    }

    /// The loss of a zone should harm one replica. So a replica keeps to the zones of its own workers and those that no
    /// other uses. It moves whole to another's only if it could not run otherwise. Only a lone replica, or the last that
    /// could serve, takes workers from anywhere.
    fn fill_from_one_zone(&self, eligible: &[&'a Heartbeat]) -> Vec<Member> {
        let members = || eligible.iter().map(|heartbeat| &heartbeat.member);
        let all = zones(members());
        if all.len() < 2 {
            return self.fill_from_one_build(eligible);
        }
        let within = |allowed: &BTreeSet<&str>| {
            let is_allowed = |it: &&Heartbeat| it.member.zone.as_deref().is_none_or(|zone| allowed.contains(zone));
            self.fill_from_one_build(&Vec::from_iter(eligible.iter().copied().filter(is_allowed)))
        };
        let occupied = zones(self.members_of_others());
        let at_work = names(self.members());
        let rank = |chosen: &Vec<Member>| {
            let own = chosen.iter().filter(|member| !self.is_replacement(member)).count();
            let staying = chosen.iter().filter(|member| at_work.contains(&*member.name)).count();
            (chosen.len(), own, Reverse(zones(chosen).len()), zones(chosen).is_disjoint(&occupied), staying)
        };
        let own = zones(members().filter(|member| !self.is_replacement(member)));
        let confined = all
            .iter()
            .map(|&zone| within(&BTreeSet::from([zone])))
            .chain([within(&own), within(&(&own | &(&all - &occupied)))]);
        let can_run_apart = |chosen: &[Member]| {
            chosen.len() * 2 >= self.wanted() && self.has_room(chosen.len()) && self.intruders(chosen) == 0
        };
        let best = confined.max_by_key(|chosen| (can_run_apart(chosen), rank(chosen))).unwrap_or_default();
        let may_spread = self.target.replicas == 1 || (!self.is_covered() && !self.has_room(best.len()));
        if may_spread { std::cmp::max_by_key(within(&all), best, rank) } else { best }
    }

    fn members_of_others(&self) -> impl Iterator<Item = &'a Member> {
        let (own, wanted) = (self.pool.replica(), self.target.replicas);
        self.state.epochs().filter(move |it| it.replica != own && it.replica < wanted).flat_map(|epoch| &epoch.members)
    }

    /// An epoch's workers all have one build: that which gives the most of them. In a draw it is that of the replica's
    /// own workers, and then the one at work.
    fn fill_from_one_build(&self, eligible: &[&'a Heartbeat]) -> Vec<Member> {
        let builds = BTreeSet::from_iter(eligible.iter().map(|heartbeat| heartbeat.build));
        let choices =
            builds.into_iter().map(|build| self.fill(eligible.iter().copied().filter(|it| it.build == build)));
        let rank = |chosen: &Vec<Member>| {
            let own = chosen.iter().filter(|member| !self.is_replacement(member)).count();
            (chosen.len(), own, self.members().iter().any(|member| chosen.contains(member)))
        };
        choices.max_by(|one, other| rank(one).cmp(&rank(other))).unwrap_or_default()
    }

    fn fill(&self, eligible: impl Iterator<Item = &'a Heartbeat>) -> Vec<Member> {
        let elsewhere = Vec::from_iter(self.members_of_others());
        let taken = names(elsewhere.iter().copied());
        let candidates = eligible.map(|heartbeat| &heartbeat.member).filter(|member| !taken.contains(&*member.name));
        let (mut replacements, mut chosen): (Vec<_>, Vec<_>) =
            candidates.partition(|member| self.is_replacement(member));

        // One failure should harm one replica. So a machine that works for another is left to it, unless it is shared
        // already, or the operator has started workers for both on it.
        let in_use = machines(self.members());
        let occupied = &machines(elsewhere.iter().copied()) - &in_use;
        let lent = &machines(elsewhere.iter().copied().filter(|member| !self.is_replacement(member))) - &in_use;
        chosen.retain(|member| !lent.contains(&*member.machine));
        let at_work = names(self.members());
        let lenders = Vec::from_iter((0..self.target.replicas).filter(|&other| self.may_lend(other)));
        replacements.retain(|member| {
            let is_offered = self.own_replica(member).is_none_or(|lender| lenders.contains(&lender));
            at_work.contains(&*member.name)
                || (is_offered && !self.tries_release() && !occupied.contains(&*member.machine))
        });

        // A replacement that a repair has made the leader keeps its place, since it could leave only with a new epoch.
        // If that repair fails, it has nothing, and the worker that it stands in for may be back with the share on its disk.
        let replica = self.state.replica(self.pool.replica());
        let epoch = replica.epoch.as_ref();
        let is_failing = self.pool.troubles(replica).next().is_some()
            || self.members().iter().any(|member| self.pool.detector().has_restarted(member));
        let leader = epoch.filter(|epoch| epoch.term.last_repair > 0).map(|epoch| epoch.member(epoch.leader()));
        let leader = leader.filter(|leader| !(is_failing && replica.is_joining(leader)));
        if let Some(leader) = replacements.extract_if(.., |member| Some(*member) == leader).next() {
            if chosen.len() >= self.wanted()
                && let Some(idle) = chosen.iter().rposition(|member| !at_work.contains(&*member.name))
            {
                chosen.remove(idle);
            }
            chosen.push(leader);
        }

        self.rank_replacements(&mut replacements);
        // A retirement that has to wait does not yet lower the number that replacements make up.
        let kept =
            chosen.iter().chain(&replacements).filter(|it| self.state.orders().retired.contains(&it.name)).count();
        chosen.extend(replacements.into_iter().take((self.wanted() + kept).saturating_sub(chosen.len())));
        side_by_side(chosen)
    }

    /// Whether the replica is on trial with the served programs, so that what is tried is the build of its own workers.
    /// A replacement would pass that trial with the old build.
    fn tries_release(&self) -> bool {
        let served = self.state.served();
        served.trial.as_ref().is_some_and(|it| it.replica == self.pool.replica() && it.programs == served.programs)
    }

    /// Spares come before borrowed workers, and those that are at work already before the rest.
    fn rank_replacements(&self, replacements: &mut [&Member]) {
        let mut counts: Map<&str, usize> = Map::default();
        if self.target.replicas == 1 {
            // Each has a partition to fetch, so they are drawn from as many machines as there are.
            replacements
                .sort_by_cached_key(|member| *counts.entry(&member.machine).and_modify(|it| *it += 1).or_default());
        } else {
            // They are drawn from as few machines as will do, which leaves the other machines to the other replicas.
            replacements.iter().for_each(|member| *counts.entry(&member.machine).or_default() += 1);
            let in_use = machines(self.members());
            replacements.sort_by_key(|member| {
                (!in_use.contains(&*member.machine), Reverse(counts[&*member.machine]), &member.machine)
            });
        }
        let at_work = names(self.members());
        replacements
            .sort_by_cached_key(|member| (self.own_replica(member).is_some(), !at_work.contains(&*member.name)));
    }

    /// Whether a replica has all the workers that it wants, with none borrowed, and so can do without its idle ones.
    fn may_lend(&self, replica: usize) -> bool {
        let members = self.state.replica(replica).members();
        members.len() >= self.wanted_by(replica) && !members.iter().any(|member| self.is_borrowed(member, replica))
    }

    fn wanted_by(&self, replica: usize) -> usize {
        let is_own = |name: &&String| {
            let latest = self.pool.detector().latest(name);
            self.target.replicas == 1 || latest.is_some_and(|heartbeat| heartbeat.is_meant_for(replica))
        };
        let retired_at_work = self.state.orders().retired.difference(&self.state.orders().retired_idle);
        self.target.workers.saturating_sub(retired_at_work.filter(is_own).count())
    }

    fn is_borrowed(&self, member: &Member, by: usize) -> bool {
        self.own_replica(member).is_some_and(|own| own != by)
    }

    fn own_replica(&self, member: &Member) -> Option<usize> {
        self.pool.detector().latest(&member.name)?.own_replica
    }
}

/// Shorter names first puts worker-9 before worker-10.
fn side_by_side<'a>(members: impl IntoIterator<Item = &'a Member>) -> Vec<Member> {
    let order = |it: &&'a Member| (&it.zone, it.machine.len(), &it.machine, it.name.len(), &it.name);
    members.into_iter().sorted_by_key(order).cloned().collect()
}

pub(crate) fn names<'a>(members: impl IntoIterator<Item = &'a Member>) -> BTreeSet<&'a str> {
    members.into_iter().map(|member| &*member.name).collect()
}

fn machines<'a>(members: impl IntoIterator<Item = &'a Member>) -> BTreeSet<&'a str> {
    members.into_iter().map(|member| &*member.machine).dedup().collect()
}

fn zones<'a>(members: impl IntoIterator<Item = &'a Member>) -> BTreeSet<&'a str> {
    members.into_iter().filter_map(|member| member.zone.as_deref()).dedup().collect()
}
