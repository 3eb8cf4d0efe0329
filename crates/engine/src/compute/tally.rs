//! A hub's inputs as running sums, so that it is never scanned and needs no mirror of its neighbours' values.

use std::cmp::Reverse;

use tidewater_graph::{Graph, Slot};
use tidewater_model::hash::Map;
use tidewater_programs::Vote;

use crate::peers::SendBuffers;

/// The votes that a hub gets in one round.
#[derive(Clone, Debug, Default)]
pub(super) struct Tally {
    amounts: Map<u64, u64>,
    total: u64,
    leader: Option<(u64, Reverse<u64>)>,
    /// The leader has lost votes, so another key may be ahead.
    /// It holds a small share of a hub's votes, so this is rare.
    is_leader_in_doubt: bool,
}

impl Tally {
    pub(super) fn add(&mut self, key: u64, change: i64) {
        self.total = self.total.wrapping_add_signed(change);
        let amount = self.amounts.entry(key).or_default();
        *amount = amount.wrapping_add_signed(change);
        let standing = (*amount, Reverse(key));
        self.is_leader_in_doubt |= change < 0 && self.leader.is_some_and(|(_, leader)| leader.0 == key);
        if standing.0 == 0 {
            self.amounts.remove(&key);
        } else {
            self.leader = self.leader.max(Some(standing));
        }
    }

    /// Must follow a run of [`Tally::add`].
    pub(super) fn settle(&mut self) {
        if std::mem::take(&mut self.is_leader_in_doubt) {
            self.leader = self.amounts.iter().map(|(&key, &amount)| (amount, Reverse(key))).max();
        }
    }

    pub(super) fn winner(&self) -> Option<u64> {
        self.leader.map(|(_, Reverse(key))| key)
    }

    pub(super) fn total(&self) -> u64 {
        self.total
    }

    pub(super) fn votes(&self) -> impl Iterator<Item = (u64, u64)> {
        self.amounts.iter().map(|(&key, &amount)| (key, amount))
    }
}

impl FromIterator<Vote> for Tally {
    fn from_iter<Votes: IntoIterator<Item = Vote>>(votes: Votes) -> Self {
        let mut tally = Self::default();
        votes.into_iter().for_each(|vote| tally.add(vote.key, vote.amount as i64));
        tally
    }
}

/// The changes that one worker's vertices make to hubs' tallies in one round, by hub and key.
#[derive(Debug, Default)]
pub(super) struct VoteChanges(Map<(Slot, u64), i64>);

impl VoteChanges {
    pub(super) fn replace(&mut self, hub: Slot, old: Option<Vote>, new: Option<Vote>) {
        if old == new {
            return;
        }
        for (vote, sign) in [(old, -1), (new, 1)] {
            if let Some(Vote { key, amount }) = vote {
                let change = self.0.entry((hub, key)).or_default();
                *change = change.wrapping_add((amount as i64).wrapping_mul(sign));
            }
        }
    }

    /// One item for each hub and key, however many vertices had a say.
    pub(super) fn combined(self, graph: &Graph) -> SendBuffers {
        let mut buffers = SendBuffers::default();
        for ((hub, key), change) in self.0.into_iter().filter(|(_, change)| *change != 0) {
            buffers.write(graph.place(hub).owner(), &(graph.id(hub), key, change));
        }
        buffers
    }
}
