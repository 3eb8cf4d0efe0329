//! An epoch: a set of workers, from a recovery until the next thing goes wrong.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_host::Address;
use tidewater_model::{ClusterId, Rank};
use tidewater_placement::Strategy;

use crate::control::ControlState;
pub use crate::homes::Homes;
use crate::homes::{Bucket, BucketTable, Holders, RANKING_BUCKET};
use crate::settings::Settings;
use crate::term::Term;

/// About how many workers are asked for a second opinion.
const SAMPLE_SIZE: usize = 4;

/// One run of a worker's process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Unique in the cluster, and kept over restarts.
    pub name: String,
    /// Workers that fail together have the same machine.
    pub machine: String,
    /// Where it listens.
    pub address: Address,
    /// Drawn at random for each run, so that a restarted worker is never taken for its former self.
    pub incarnation: u64,
    /// The group of machines that may all be lost at once, if it has been given one.
    pub zone: Option<String>,
}

/// The workers of an epoch in one of its terms, and what they run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// The cluster that it belongs to. The first epoch draws this, unless a restore has.
    pub cluster: ClusterId,
    /// Counted from 1, over all replicas.
    pub number: u64,
    /// The replica whose epoch it is, counted from 0.
    pub replica: usize,
    /// How many replicas the cluster had when it was claimed. If that is one, there is one for as long as it runs.
    pub replicas: usize,
    /// Whether no reader is to be answered from it until it has been promoted.
    pub is_shadow: bool,
    /// Whether the epoch that it ends could have gone on. Such a claim cannot end the last replica in step.
    pub is_voluntary: bool,
    /// Whether it is to be repaired in place when workers are lost.
    pub is_repairable: bool,
    /// Random. It seeds the epoch's coin tosses, and keeps its checkpoints apart if its number is ever used again.
    pub nonce: u64,
    /// A secret that the first epoch draws and the others inherit. With it, nobody can choose numbers that all have one home.
    pub home_key: u64,
    /// In the order of their ranks, of which some may be vacant: see [`Epoch::member`]. Never empty. A claim has the
    /// workers of a machine side by side.
    pub members: Vec<Member>,
    /// The settings in force.
    pub settings: Settings,
    /// Why it was claimed, for people to read.
    pub reason: String,
    /// What has changed since it was claimed.
    pub term: Term,
}

impl Epoch {
    /// The leader's [position](Self::position) among the members.
    pub const LEADER: usize = 0;

    /// The worker that reads the update log and declares supersteps: the one with the lowest rank. No worker joins
    /// below it, so only a repair changes it.
    #[inline]
    pub fn leader(&self) -> Rank {
        self.term.vacant.iter().zip(0..).take_while(|&(&vacant, rank)| vacant == rank).count()
    }

    /// Whether its workers prepare for a repair. That takes a survivor.
    pub fn can_refill(&self) -> bool {
        self.is_repairable && self.members.len() > 1
    }

    /// Who keeps what a worker has changed since its last saved delta, for a refill.
    pub fn tail_holder(&self, owner: Rank) -> Option<Rank> {
        self.backup(owner)
    }

    /// Every rank is below this, and some may be vacant.
    #[inline]
    pub fn rank_count(&self) -> usize {
        self.members.len() + self.term.vacant.len()
    }

    /// Whether a worker has this rank.
    #[inline]
    pub fn has_rank(&self, rank: Rank) -> bool {
        rank < self.rank_count() && !self.is_vacant(rank)
    }

    /// Whether the worker of this rank has left, and no other has taken it.
    #[inline]
    pub fn is_vacant(&self, rank: Rank) -> bool {
        self.term.vacant.binary_search(&rank).is_ok()
    }

    /// Whether the worker of this rank is giving up its buckets and vertices.
    pub fn is_draining(&self, rank: Rank) -> bool {
        self.term.draining.binary_search(&rank).is_ok()
    }

    /// The ranks of the members, in their order.
    pub fn ranks(&self) -> impl Iterator<Item = Rank> + Clone {
        (0..self.rank_count()).filter(|&rank| !self.is_vacant(rank))
    }

    /// Those of them that are not draining.
    pub fn staying_ranks(&self) -> impl Iterator<Item = Rank> + Clone {
        self.ranks().filter(|&rank| !self.is_draining(rank))
    }

    /// Where the worker of this rank is among the members, and in any other list that has an item for each.
    #[inline]
    pub fn position(&self, rank: Rank) -> usize {
        rank - self.term.vacant.partition_point(|&vacant| vacant < rank)
    }

    /// The worker of a rank that is not vacant.
    pub fn member(&self, rank: Rank) -> &Member {
        &self.members[self.position(rank)]
    }

    /// A worker's rank, if it is a member.
    pub fn rank_of(&self, member: &Member) -> Option<Rank> {
        self.ranks().zip(&self.members).find(|(_, other)| *other == member).map(|(rank, _)| rank)
    }

    /// The numbers of the epoch and of its term, which order all the terms of a replica.
    pub fn version(&self) -> (u64, u64) {
        (self.number, self.term.number)
    }

    /// Whether it has a leader, and every bucket has as many holders as it should, all of them members.
    pub fn is_coherent(&self) -> bool {
        let Term { vacant, buckets, .. } = &self.term;
        let is_held = |holders: Holders| {
            holders.ranks().count() == self.result_copies() && holders.ranks().all(|rank| self.has_rank(rank))
        };
        vacant.iter().copied().chain([self.rank_count()]).is_sorted_by(|rank, next| rank < next)
            && self.staying_ranks().next() == Some(self.leader())
            && buckets.as_ref().map_or(vacant.is_empty(), |table| table.runs().iter().all(|run| is_held(run.holders)))
    }

    /// The map from vertices to their homes in this term.
    #[inline]
    pub fn homes(&self) -> Homes {
        let table = self.term.buckets.clone();
        Homes::new(self.home_key, self.rank_count(), self.members.len(), table)
    }

    /// Who holds one bucket in this term.
    pub fn holders(&self, bucket: Bucket) -> Holders {
        if let Some(table) = &self.term.buckets {
            return table.holders(bucket);
        }
        let home = self.homes().of_bucket(bucket);
        Holders { home, backup: self.backup(home) }
    }

    /// Who holds each bucket in this term.
    pub fn buckets(&self) -> BucketTable {
        self.term.buckets.clone().unwrap_or_else(|| {
            let homes = self.homes();
            let by_home = Vec::from_iter(self.ranks().map(|home| Holders { home, backup: self.backup(home) }));
            BucketTable::from_fn(|bucket| by_home[homes.of_bucket(bucket)])
        })
    }

    /// Whether an import into a graph of so many edges would be placed before it is loaded. Hints move no vertex that
    /// exists, so they are of use only while few do.
    pub fn places_imports(&self, control: &ControlState, edges: u64) -> bool {
        matches!(self.settings.placement, Strategy::Adaptive | Strategy::Frozen)
            && self.members.len() > 1
            && self.term.draining.is_empty()
            && control.orders().migration_bytes_per_s != Some(0)
            && edges <= self.settings.limits.full_run_updates_min
    }

    /// The worker that keeps the rankings.
    pub fn ranking_home(&self) -> Rank {
        self.homes().of_bucket(RANKING_BUCKET)
    }

    /// How many of these workers hold each result. Another replica's copy is no substitute for the second: it may be
    /// behind what readers have seen, and unable to catch up because it has a fault too or is a shadow.
    pub fn result_copies(&self) -> usize {
        self.members.len().min(2)
    }

    /// The worker that should keep the second copy of a home's results. Backups are chosen nowhere else.
    /// During a resize some buckets have yet to get this one, so readers go by [`Epoch::holders`].
    pub fn backup(&self, home: Rank) -> Option<Rank> {
        self.backup_in_another_zone(home).or_else(|| self.backup_on_another_machine(home))
    }

    /// `None` if the other zones have so few workers that one would keep more than two of this zone's copies.
    fn backup_in_another_zone(&self, home: Rank) -> Option<Rank> {
        let zone = Some(self.member(home).zone.as_ref()?);
        let (inside, outside): (Vec<_>, Vec<_>) =
            self.staying_ranks().partition(|&rank| self.member(rank).zone.as_ref() == zone);
        let before = |ranks: &[Rank]| ranks.partition_point(|&rank| rank < home);
        (inside.len().max(1) <= 2 * outside.len())
            .then(|| outside[(before(&outside) + before(&inside)) % outside.len()])
    }

    /// The nearest worker there, starting from the same position so that a machine's copies are spread evenly.
    fn backup_on_another_machine(&self, home: Rank) -> Option<Rank> {
        let is_beside = |rank: &Rank| self.member(*rank).machine == self.member(home).machine;
        let later = self.staying_ranks().filter(|&rank| rank > home);
        let mut others = later.chain(self.staying_ranks().take_while(|&rank| rank < home));
        let neighbours = others.clone().filter(is_beside).count();
        let mut candidates = others.clone().skip(neighbours).chain(others.clone());
        candidates.find(|rank| !is_beside(rank)).or_else(|| others.next())
    }

    /// By home, the backups that its buckets have. There are several only while they are changing hands.
    pub fn backups(&self) -> Vec<Vec<Rank>> {
        let mut backups = vec![Vec::new(); self.rank_count()];
        for holders in BTreeSet::from_iter(self.buckets().runs().into_iter().map(|run| run.holders)) {
            backups[holders.home].extend(holders.backup);
        }
        backups
    }

    /// A few workers besides the `parties`. Spread over the ranks, they are unlikely to share a machine.
    pub fn sample(&self, parties: &[Rank]) -> impl Iterator<Item = Rank> {
        self.ranks().filter(|rank| !parties.contains(rank)).step_by(self.members.len() / SAMPLE_SIZE + 1)
    }

    /// Where the workers with these ranks listen.
    pub fn addresses(&self, ranks: impl IntoIterator<Item = Rank>) -> Vec<Address> {
        ranks.into_iter().map(|rank| self.member(rank).address.clone()).collect()
    }

    /// The workers that must find what `rank` has stored: the leader, so that all use one store, and one on another
    /// machine, which may have mounted it differently. The leader has none, and asks for a vote on its objects.
    pub fn store_verifiers(&self, rank: Rank) -> impl Iterator<Item = Rank> {
        let leader = self.leader();
        let remote = self.backup(rank).filter(|&peer| peer != leader);
        [leader].into_iter().chain(remote).filter(move |_| rank != leader)
    }

    /// A first epoch with the default settings, and a nameless worker for each item.
    pub fn on_machines(machines: impl IntoIterator<Item = impl ToString>) -> Self {
        let member =
            |machine: String| Member { name: String::new(), machine, address: "".into(), incarnation: 0, zone: None };
        let members = machines.into_iter().map(|machine| member(machine.to_string())).collect();
        Self {
            cluster: ClusterId::default(),
            number: 1,
            replica: 0,
            replicas: 1,
            is_shadow: false,
            is_voluntary: false,
            is_repairable: true,
            nonce: 0,
            home_key: 0,
            members,
            settings: Settings::default(),
            reason: String::new(),
            term: Term::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix;

    use super::*;

    #[test]
    fn groups_named_after_their_least_hash_spread_evenly() {
        let (mut counts, homes) = ([0; 10], Epoch::on_machines(0..10).homes());
        for first in (0..200_000).step_by(20) {
            counts[homes.of_group((first..first + 20).min_by_key(|&id| mix(id)).unwrap())] += 1;
        }
        assert!(counts.iter().all(|count| (850..1_150).contains(count)), "{counts:?}");
    }

    #[test]
    fn numbers_chosen_to_share_a_home_do_not() {
        let [guessed, real] =
            [0, 0x1234_5678_9ABC_DEF1].map(|home_key| Epoch { home_key, ..Epoch::on_machines(0..10) }.homes());
        for home in [Homes::of, Homes::of_group] {
            let mut counts = [0; 10];
            (447_000_000_000..)
                .filter(|&id| home(&guessed, id) == 0)
                .take(10_000)
                .for_each(|id| counts[home(&real, id)] += 1);
            assert!(counts.iter().all(|count| (850..1_150).contains(count)), "{counts:?}");
        }
    }

    #[test]
    fn what_a_worker_has_stored_is_looked_for_on_another_machine() {
        let epoch = Epoch::on_machines("aaabb".chars());
        for rank in 1..5 {
            assert!(epoch.store_verifiers(rank).any(|peer| epoch.members[peer].machine != epoch.members[rank].machine));
        }
    }

    fn backups(machines: &str) -> Vec<Option<Rank>> {
        let epoch = Epoch::on_machines(machines.chars());
        epoch.ranks().map(|home| epoch.backup(home)).collect()
    }

    #[test]
    fn second_copies_go_to_another_zone_unless_that_has_too_few_workers() {
        let backups = |zones: &str| {
            let mut epoch = Epoch::on_machines(0..zones.len());
            epoch.members.iter_mut().zip(zones.chars()).for_each(|(member, zone)| member.zone = Some(zone.into()));
            Vec::from_iter(epoch.ranks().filter_map(|home| epoch.backup(home)))
        };
        assert_eq!(backups("aabbcc"), [2, 3, 4, 5, 0, 1]);
        assert_eq!(backups("aaabb"), [3, 4, 3, 0, 1]);
        assert_eq!(backups("aaab"), [1, 2, 3, 0]);
    }

    #[test]
    fn second_copies_go_to_another_machine_if_there_is_one() {
        assert_eq!(backups("aabbcc"), [2, 3, 4, 5, 0, 1].map(Some));
        assert_eq!(backups("aaab"), [3, 3, 3, 0].map(Some));
        assert_eq!(backups("aaa"), [1, 2, 0].map(Some));
        assert_eq!(backups("a"), [None]);
    }
}
