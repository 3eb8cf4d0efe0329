//! The terms of an epoch. Its workers and its homes change from one term to the next, and nothing is loaded again.
//!
//! Ranks never shift, since every mirror and every directory entry names one. A worker that leaves makes its rank
//! *vacant*, and the next worker to join takes that.

use serde::{Deserialize, Serialize};
use tidewater_model::Rank;

use crate::epoch::{Epoch, Member};
use crate::homes::{BucketRun, BucketTable};

/// What the amendments so far have made of an epoch. The default is the term that a claim begins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// Counted from 0 in each epoch.
    pub number: u64,
    /// The last term in which workers joined or left.
    pub members_since: u64,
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
}

/// How a term differs from the one before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// The number of the epoch.
    pub epoch: u64,
    /// The number of the new term.
    pub term: u64,
    /// The workers that join, with nothing. They take the lowest vacant ranks, and then new ones.
    pub joining: Vec<Member>,
    /// The ranks that begin to drain.
    pub draining: Vec<Rank>,
    /// The ranks whose workers leave. Each must have been drained.
    pub vacated: Vec<Rank>,
    /// The buckets that change hands, with their new holders.
    pub moves: Vec<BucketRun>,
    /// The new [`Term::resizing`].
    pub resizing: Option<String>,
}

impl Amendment {
    /// One that begins the next term of `epoch`, and changes nothing.
    pub fn after(epoch: &Epoch) -> Self {
        let resizing = epoch.term.resizing.clone();
        Self { epoch: epoch.number, term: epoch.term.number + 1, resizing, ..Self::default() }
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
        let is_allowed = self.epoch == epoch.number
            && self.term == epoch.term.number + 1
            && (self.joining.is_empty() || self.vacated.is_empty())
            && self.draining.iter().all(|&rank| rank != Epoch::LEADER && epoch.has_rank(rank))
            && self.vacated.iter().all(|&rank| epoch.is_draining(rank));
        if !is_allowed {
            return None;
        }
        let stays = |rank: Rank| epoch.has_rank(rank) && !self.vacated.contains(&rank);
        let mut joining = self.joining.iter();
        let mut by_rank = Vec::from_iter(
            (0..epoch.rank_count()).map(|rank| if stays(rank) { Some(epoch.member(rank)) } else { joining.next() }),
        );
        by_rank.extend(joining.map(Some));

        let drains = |&rank: &Rank| stays(rank) && (epoch.is_draining(rank) || self.draining.contains(&rank));
        let has_same_members = self.joining.is_empty() && self.vacated.is_empty();
        let term = Term {
            number: self.term,
            members_since: if has_same_members { epoch.term.members_since } else { self.term },
            vacant: (0..by_rank.len()).filter(|&rank| by_rank[rank].is_none()).collect(),
            draining: epoch.ranks().filter(drains).collect(),
            buckets: Some(epoch.buckets().with(&self.moves)?),
            resizing: self.resizing.clone(),
        };
        let members = by_rank.into_iter().flatten().cloned().collect();
        Some(Epoch { members, term, ..epoch.clone() }).filter(Epoch::is_coherent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::homes::{BUCKETS, Holders};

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
    fn the_leader_stays_and_every_bucket_keeps_two_holders() {
        let epoch = Epoch::on_machines("abc".chars());
        assert_eq!(amend(&epoch, |it| it.draining = vec![Epoch::LEADER]), None);
        for backup in [None, Some(1), Some(3)] {
            assert_eq!(amend(&epoch, |it| it.moves = all_to(1, backup)), None);
        }
    }
}
