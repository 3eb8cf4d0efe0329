//! An epoch: one fixed set of workers, from a recovery until the next thing goes wrong.

use serde::{Deserialize, Serialize};
use tidewater_host::Address;
use tidewater_model::hash::{below, mix};
use tidewater_model::{ClusterId, Rank, VertexId};
use tidewater_placement::Strategy;

use crate::control::ControlState;
use crate::settings::Settings;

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
}

/// The workers of an epoch, and what they run.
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
    /// Random. It seeds the epoch's coin tosses, and keeps its checkpoints apart if its number is ever used again.
    pub nonce: u64,
    /// A secret that the first epoch draws and the others inherit. With it, nobody can choose numbers that all have one home.
    pub home_key: u64,
    /// By rank, with the workers of a machine side by side. Never empty.
    pub members: Vec<Member>,
    /// The settings in force.
    pub settings: Settings,
    /// Why it was claimed, for people to read.
    pub reason: String,
}

impl Epoch {
    /// The worker that reads the update log and declares supersteps.
    pub const LEADER: Rank = 0;

    /// The map from vertices to their homes in this epoch.
    #[inline]
    pub fn homes(&self) -> Homes {
        Homes { key: self.home_key, count: self.members.len() }
    }

    /// Whether an import into a graph of so many edges would be placed before it is loaded. Hints move no vertex that
    /// exists, so they are of use only while few do.
    pub fn places_imports(&self, control: &ControlState, edges: u64) -> bool {
        matches!(self.settings.placement, Strategy::Adaptive | Strategy::Frozen)
            && self.members.len() > 1
            && control.orders().migration_bytes_per_s != Some(0)
            && edges <= self.settings.limits.full_run_updates_min
    }

    /// The worker that keeps the rankings. The leader has enough to do.
    pub fn ranking_home(&self) -> Rank {
        self.members.len() - 1
    }

    /// How many of these workers hold each result. Another replica's copy is no substitute for the second: it may be
    /// behind what readers have seen, and unable to catch up because it has a fault too or is a shadow.
    pub fn result_copies(&self) -> usize {
        self.members.len().min(2)
    }

    /// The worker that keeps the second copy of a home's results: the nearest one that is on another machine, starting
    /// from the same position there so that a machine's copies are spread evenly.
    pub fn backup(&self, home: Rank) -> Option<Rank> {
        let (count, machine) = (self.members.len(), &self.members[home].machine);
        let neighbours = self.members.iter().filter(|member| member.machine == *machine).count();
        let mut candidates = (0..count).map(|step| (home + neighbours + step) % count);
        candidates.find(|&rank| self.members[rank].machine != *machine).or((count > 1).then_some((home + 1) % count))
    }

    /// A few workers besides the `parties`. Spread over the ranks, they are unlikely to share a machine.
    pub fn sample(&self, parties: &[Rank]) -> impl Iterator<Item = Rank> {
        (0..self.members.len()).filter(|rank| !parties.contains(rank)).step_by(self.members.len() / SAMPLE_SIZE + 1)
    }

    /// Where the workers with these ranks listen.
    pub fn addresses(&self, ranks: impl IntoIterator<Item = Rank>) -> Vec<Address> {
        ranks.into_iter().map(|rank| self.members[rank].address.clone()).collect()
    }

    /// The workers that must find what `rank` has stored: the leader, so that all use one store, and one on another
    /// machine, which may have mounted it differently. The leader has none, and asks for a vote on its objects.
    pub fn store_verifiers(&self, rank: Rank) -> impl Iterator<Item = Rank> {
        let remote = self.backup(rank).filter(|&peer| peer != Self::LEADER);
        [Self::LEADER].into_iter().chain(remote).filter(move |_| rank != Self::LEADER)
    }

    /// [`Epoch::backup`] of every home.
    pub fn backups(&self) -> Vec<Option<Rank>> {
        (0..self.members.len()).map(|home| self.backup(home)).collect()
    }
}

/// Which worker is the home of what.
#[derive(Clone, Copy, Debug)]
pub struct Homes {
    key: u64,
    count: usize,
}

impl Homes {
    /// Those of a cluster with one worker.
    pub const SINGLE: Self = Self { key: 0, count: 1 };

    /// How many there are.
    #[inline]
    pub fn count(self) -> usize {
        self.count
    }

    /// The worker that records a vertex's owner and serves its results.
    #[inline]
    pub fn of(self, id: VertexId) -> Rank {
        below(mix(id ^ self.key), self.count)
    }

    /// The worker that gathers the group with this key. Programs may choose keys by the published hash, as communities
    /// are named after the member whose hash is least, so it is mixed once more.
    #[inline]
    pub fn of_group(self, key: u64) -> Rank {
        self.of(mix(key))
    }
}

impl Epoch {
    /// A first epoch with the default settings, and a nameless worker for each item.
    pub fn on_machines(machines: impl IntoIterator<Item = impl ToString>) -> Self {
        let member = |machine: String| Member { name: String::new(), machine, address: "".into(), incarnation: 0 };
        let members = machines.into_iter().map(|machine| member(machine.to_string())).collect();
        Self {
            cluster: ClusterId::default(),
            number: 1,
            replica: 0,
            replicas: 1,
            is_shadow: false,
            is_voluntary: false,
            nonce: 0,
            home_key: 0,
            members,
            settings: Settings::default(),
            reason: String::new(),
        }
    }
}

#[cfg(test)]
mod tests {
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
                .filter(|&id| home(guessed, id) == 0)
                .take(10_000)
                .for_each(|id| counts[home(real, id)] += 1);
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
        Epoch::on_machines(machines.chars()).backups()
    }

    #[test]
    fn second_copies_go_to_another_machine_if_there_is_one() {
        assert_eq!(backups("aabbcc"), [2, 3, 4, 5, 0, 1].map(Some));
        assert_eq!(backups("aaab"), [3, 3, 3, 0].map(Some));
        assert_eq!(backups("aaa"), [1, 2, 0].map(Some));
        assert_eq!(backups("a"), [None]);
    }
}
