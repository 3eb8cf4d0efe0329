//! The terms of an epoch. Its workers and its homes change from one term to the next, and nothing is loaded again.
//!
//! Ranks never shift, since every mirror and every directory entry names one. A worker that leaves makes its rank
//! *vacant*, and the next worker to join takes that, unless it is below the leader's. In a repair a replacement may take a
//! lost worker's rank at once, and *refills* it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_model::Rank;

use crate::epoch::{Epoch, Member};
use crate::homes::{BucketRun, BucketTable, Holders};

/// What the amendments so far have made of an epoch. The default is the term that a claim begins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// Counted from 0 in each epoch.
    pub number: u64,
    /// The last term in which workers joined or left, or that a repair began.
    pub members_since: u64,
    /// The last term that a repair began, or 0.
    pub last_repair: u64,
    /// The ranks that have no worker, in ascending order.
    pub vacant: Vec<Rank>,
    /// The ranks that are giving up their buckets and vertices, in ascending order.
    pub draining: Vec<Rank>,
    /// `None` while the buckets are where the claim put them.
    pub buckets: Option<BucketTable>,
    /// Why a resize is under way, if one is, for people to read.
    pub resizing: Option<String>,
}

impl Term {
    /// Whether workers joined or left as this term began.
    pub fn has_new_members(&self) -> bool {
        self.members_since == self.number
    }

    /// The number from which a leader that starts in this term counts its barriers and pins. A lost leader may have
    /// used numbers that nobody else has heard of, so each term has a range of its own.
    pub fn first_serial(&self) -> u64 {
        self.number << 32
    }

    /// Whether a repair began this term.
    pub fn is_repair(&self) -> bool {
        self.number > 0 && self.last_repair == self.number
    }
}

/// How a term differs from the one before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// The number of the epoch.
    pub epoch: u64,
    /// The number of the new term.
    pub term: u64,
    /// The workers that join, with nothing. They take the vacant ranks above the leader's, and then new ones. In a
    /// repair they take the first of the `vacated` ranks instead, in that order.
    pub joining: Vec<Member>,
    /// The ranks that begin to drain.
    pub draining: Vec<Rank>,
    /// The ranks whose workers leave. Each must have been drained, unless this is a repair.
    pub vacated: Vec<Rank>,
    /// The buckets that change hands, with their new holders.
    pub moves: Vec<BucketRun>,
    /// The new [`Term::resizing`].
    pub resizing: Option<String>,
    /// Whether the old term ends at once, wherever its workers are. A vacated rank's vertices go to its replacement, or
    /// else to the survivors.
    pub is_repair: bool,
}

impl Amendment {
    /// One that begins the next term of `epoch`, and changes nothing.
    pub fn after(epoch: &Epoch) -> Self {
        let resizing = epoch.term.resizing.clone();
        Self { epoch: epoch.number, term: epoch.term.number + 1, resizing, ..Self::default() }
    }

    /// One that repairs the loss of these ranks, of which the `replacements` refill the first, with their buckets. A bucket
    /// that has lost a holder for good has the other as its home, and gets a new backup. `None` if some bucket has no
    /// holder that survives, or the workers could not make a term.
    ///
    /// ```
    /// use tidewater_protocol::epoch::Epoch;
    /// use tidewater_protocol::term::Amendment;
    ///
    /// let epoch = Epoch::on_machines("aabb".chars());
    /// let repaired = Amendment::repair(&epoch, vec![0, 1], vec![], "a is lost").unwrap().apply_to(&epoch).unwrap();
    /// assert_eq!((repaired.leader(), repaired.holders(0).home, repaired.holders(0).backup), (2, 2, Some(3)));
    /// assert_eq!(Amendment::repair(&epoch, vec![0, 2], vec![], "a home and its backup are lost"), None);
    ///
    /// let spares = Epoch::on_machines("cc".chars()).members;
    /// let refilled = Amendment::repair(&epoch, vec![0, 1], spares, "a is lost").unwrap().apply_to(&epoch).unwrap();
    /// assert_eq!((&*refilled.member(0).machine, refilled.buckets()), ("c", epoch.buckets()));
    /// ```
    pub fn repair(epoch: &Epoch, lost: Vec<Rank>, replacements: Vec<Member>, reason: &str) -> Option<Self> {
        let resizing = Some(reason.into());
        let mut repair = Self { vacated: lost, joining: replacements, resizing, is_repair: true, ..Self::after(epoch) };
        let repaired = repair.apply_unchecked(epoch)?;
        let backups = BTreeMap::from_iter(repaired.ranks().map(|home| (home, repaired.backup(home))));
        let distance = |home: Rank, backup: Option<Rank>| {
            let pair = backup.map(|backup| (repaired.member(home), repaired.member(backup)));
            pair.map(|(home, backup)| (home.zone != backup.zone, home.machine != backup.machine))
        };
        for BucketRun { buckets, holders } in epoch.buckets().runs() {
            let home = holders.ranks().find(|rank| !repair.vacated.contains(rank))?;
            if !holders.ranks().all(|rank| repaired.has_rank(rank)) {
                repair.moves.push(BucketRun { buckets, holders: Holders { home, backup: backups[&home] } });
            } else if holders.ranks().any(|rank| repair.vacated.contains(&rank))
                && distance(holders.home, holders.backup) < distance(holders.home, backups[&holders.home])
            {
                // A replacement may be on the machine, or in the zone, of the other holder.
                repair
                    .moves
                    .push(BucketRun { buckets, holders: Holders { backup: backups[&holders.home], ..holders } });
            }
        }
        repair.apply_to(epoch).map(|_| repair)
    }

    /// The lost ranks that replacements take, in the order of `joining`.
    pub fn refilled(&self) -> &[Rank] {
        if self.is_repair { &self.vacated[..self.joining.len().min(self.vacated.len())] } else { &[] }
    }

    /// The epoch in its next term. `None` if this amendment is not for that term, or breaks a rule.
    ///
    /// ```
    /// use tidewater_protocol::epoch::Epoch;
    /// use tidewater_protocol::term::Amendment;
    ///
    /// let epoch = Epoch::on_machines(["a", "b"]);
    /// let joining = Epoch::on_machines(["c"]).members;
    /// let amendment = Amendment { joining, ..Amendment::after(&epoch) };
    /// let grown = amendment.apply_to(&epoch).unwrap();
    /// assert_eq!((grown.term.number, &*grown.member(2).machine), (1, "c"));
    /// assert_eq!(grown.homes().of(7), epoch.homes().of(7), "no bucket has moved yet");
    /// assert_eq!(amendment.apply_to(&grown), None);
    /// ```
    pub fn apply_to(&self, epoch: &Epoch) -> Option<Epoch> {
        self.apply_unchecked(epoch).filter(Epoch::is_coherent)
    }

    /// The same, though buckets may be left with vacant ranks.
    fn apply_unchecked(&self, epoch: &Epoch) -> Option<Epoch> {
        let is_allowed = self.epoch == epoch.number
            && self.term == epoch.term.number + 1
            && (self.joining.is_empty() || self.vacated.is_empty() || self.is_repair)
            && self.draining.iter().all(|&rank| rank != epoch.leader() && epoch.has_rank(rank))
            && self
                .vacated
                .iter()
                .all(|&rank| if self.is_repair { epoch.has_rank(rank) } else { epoch.is_draining(rank) })
            && (!self.is_repair || (epoch.can_refill() && self.joining.len() <= self.vacated.len()));
        if !is_allowed {
            return None;
        }
        let stays = |rank: Rank| epoch.has_rank(rank) && !self.vacated.contains(&rank);
        let replacements = BTreeMap::from_iter(self.refilled().iter().zip(&self.joining));
        let mut joining = self.joining.iter().skip(self.refilled().len());
        let mut by_rank = vec![None; epoch.leader()];
        by_rank.extend((epoch.leader()..epoch.rank_count()).map(|rank| {
            if stays(rank) {
                Some(epoch.member(rank))
            } else {
                replacements.get(&rank).copied().or_else(|| joining.next())
            }
        }));
        by_rank.extend(joining.map(Some));

        let drains = |&rank: &Rank| stays(rank) && (epoch.is_draining(rank) || self.draining.contains(&rank));
        let has_same_members = self.joining.is_empty() && self.vacated.is_empty() && !self.is_repair;
        let term = Term {
            number: self.term,
            members_since: if has_same_members { epoch.term.members_since } else { self.term },
            last_repair: if self.is_repair { self.term } else { epoch.term.last_repair },
            vacant: (0..by_rank.len()).filter(|&rank| by_rank[rank].is_none()).collect(),
            draining: epoch.ranks().filter(drains).collect(),
            buckets: Some(epoch.buckets().with(&self.moves)?),
            resizing: self.resizing.clone(),
        };
        let members = by_rank.into_iter().flatten().cloned().collect();
        Some(Epoch { members, term, ..epoch.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::homes::BUCKETS;

    impl Amendment {
        /// One with every field filled in, for the samples of the control log.
        pub(crate) fn example() -> Self {
            Self {
                epoch: 1,
                term: 2,
                joining: Epoch::on_machines(["m"]).members,
                draining: vec![3],
                vacated: vec![4],
                moves: all_to(5, Some(6)),
                resizing: Some("w is retired".into()),
                is_repair: true,
            }
        }
    }

    fn amend(epoch: &Epoch, change: impl FnOnce(&mut Amendment)) -> Option<Epoch> {
        let mut amendment = Amendment::after(epoch);
        change(&mut amendment);
        amendment.apply_to(epoch)
    }

    fn all_to(home: Rank, backup: Option<Rank>) -> Vec<BucketRun> {
        vec![BucketRun { buckets: 0..BUCKETS, holders: Holders { home, backup } }]
    }

    #[test]
    fn ranks_never_shift_and_a_vacant_one_is_used_again() {
        let epoch = amend(&Epoch::on_machines("abc".chars()), |it| it.draining = vec![1]).unwrap();
        assert_eq!(amend(&epoch, |it| it.vacated = vec![1]), None, "it still has buckets");
        let epoch = amend(&epoch, |it| it.moves = all_to(0, Some(2))).unwrap();
        let epoch = amend(&epoch, |it| it.vacated = vec![1]).unwrap();
        assert_eq!((Vec::from_iter(epoch.ranks()), &*epoch.member(2).machine), (vec![0, 2], "c"));

        let epoch = amend(&epoch, |it| it.joining = Epoch::on_machines("de".chars()).members).unwrap();
        assert_eq!(String::from_iter(epoch.ranks().map(|rank| &*epoch.member(rank).machine)), "adce");
        assert_eq!((epoch.term.members_since, epoch.is_draining(1)), (4, false));
    }

    #[test]
    fn replacements_take_the_ranks_that_are_named_first_and_the_survivors_share_the_rest() {
        let machines = |epoch: &Epoch| String::from_iter(epoch.ranks().map(|rank| &*epoch.member(rank).machine));
        let repair = |epoch: &Epoch, lost: &[Rank], replacements: &str| {
            Amendment::repair(epoch, lost.to_vec(), Epoch::on_machines(replacements.chars()).members, "")?
                .apply_to(epoch)
        };
        let first = Epoch::on_machines("abcdef".chars());
        let shared = repair(&first, &[1], "").unwrap();
        let mixed = repair(&shared, &[5, 3], "S").unwrap();
        assert_eq!((&*machines(&mixed), &mixed.term.vacant[..]), ("aceS", &[1, 3][..]));
        assert!(mixed.buckets().runs().iter().any(|run| run.holders.home == 5));
        assert_eq!(repair(&first, &[1], "ST"), None);
        assert_eq!(repair(&first, &[1, 2], "ST"), None, "no survivor has the results of rank 1");
        assert_eq!(repair(&Epoch::on_machines("ab".chars()), &[0], "S").as_ref().map(machines).unwrap(), "Sb");
    }

    #[test]
    fn a_replacement_never_leaves_both_copies_of_a_bucket_on_its_machine() {
        let first = Epoch::on_machines("abc".chars());
        for machine in ["a", "c"] {
            let replacement = Member { name: "spare".into(), machine: machine.into(), ..first.members[1].clone() };
            let next = Amendment::repair(&first, vec![1], vec![replacement], "").unwrap().apply_to(&first).unwrap();
            for BucketRun { holders: Holders { home, backup }, .. } in next.buckets().runs() {
                assert_ne!(next.member(home).machine, next.member(backup.unwrap()).machine);
            }
        }
    }

    #[test]
    fn the_leader_stays_and_every_bucket_keeps_two_holders() {
        let epoch = Epoch::on_machines("abc".chars());
        assert_eq!(amend(&epoch, |it| it.draining = vec![Epoch::LEADER]), None);
        for backup in [None, Some(1), Some(3)] {
            assert_eq!(amend(&epoch, |it| it.moves = all_to(1, backup)), None);
        }
    }
}
