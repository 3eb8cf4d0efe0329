//! A hub's inputs as running sums, so that it is never scanned and needs no mirror of its neighbours' values.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tidewater_graph::{CannotUndo, Checked, Slot, UndoLog, UndoStep};
use tidewater_model::hash::Map;
use tidewater_programs::Vote;

/// Each owned hub's tally in each round.
pub(crate) struct Tallies {
    rounds: usize,
    by_hub: Map<Checked<Slot>, Vec<Tally>>,
    undo: UndoLog<(Slot, UndoRecord)>,
}

/// What was done to a hub's tallies.
enum UndoRecord {
    Added {
        round: usize,
        key: u64,
        change: i64,
    },
    /// They were made, replaced or removed, and had been these.
    Replaced(Option<Vec<Tally>>),
}

/// One hub's tallies as they travel: by round, each key and amount. It is empty for any other vertex.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PackedTallies(Vec<Vec<(u64, u64)>>);

impl Tallies {
    pub(crate) fn new(rounds: usize) -> Self {
        Self { rounds, by_hub: Map::default(), undo: UndoLog::default() }
    }

    #[inline]
    pub(crate) fn get(&self, hub: Slot, round: usize) -> Option<&Tally> {
        self.by_hub.get(&Checked::new(hub)).map(|tallies| &tallies[round])
    }

    /// Starts a hub's tallies, given all its votes in each round.
    pub(crate) fn count<Votes: IntoIterator<Item = Vote>>(&mut self, hub: Slot, mut votes: impl FnMut(usize) -> Votes) {
        self.replace(hub, Some((0..self.rounds).map(|round| votes(round).into_iter().collect()).collect()));
    }

    pub(crate) fn remove(&mut self, slot: Slot) {
        self.replace(slot, None);
    }

    pub(crate) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.undo = std::mem::take(&mut self.undo).step(step, |(hub, record)| match record {
            UndoRecord::Added { round, key, change } => self.add(hub, round, key, change.wrapping_neg()),
            UndoRecord::Replaced(old) => self.replace(hub, old),
        })?;
        if step == UndoStep::Undo {
            self.by_hub.values_mut().flatten().for_each(Tally::settle);
        }
        Ok(())
    }

    fn replace(&mut self, hub: Slot, tallies: Option<Vec<Tally>>) {
        let old = match tallies {
            Some(tallies) => self.by_hub.insert(Checked::new(hub), tallies),
            None => self.by_hub.remove(&Checked::new(hub)),
        };
        let votes: usize = old.iter().flatten().map(|tally| tally.amounts.capacity()).sum();
        self.undo.record_with_heap(votes * size_of::<[Checked<u64>; 2]>(), || (hub, UndoRecord::Replaced(old)));
    }

    /// Must follow a run of [`Tallies::add`].
    pub(crate) fn settle(&mut self, hub: Slot, round: usize) {
        self.by_hub.entry(Checked::new(hub)).and_modify(|tallies| tallies[round].settle());
    }

    pub(crate) fn add(&mut self, hub: Slot, round: usize, key: u64, change: i64) {
        if !self.by_hub.contains_key(&Checked::new(hub)) {
            self.count(hub, |_| []);
        }
        self.by_hub.entry(Checked::new(hub)).and_modify(|tallies| tallies[round].add(key, change));
        self.undo.record(|| (hub, UndoRecord::Added { round, key, change }));
    }

    /// Gives up the tallies of a vertex that is leaving.
    pub(crate) fn pack(&mut self, slot: Slot) -> PackedTallies {
        let Some(tallies) = self.by_hub.get(&Checked::new(slot)) else { return PackedTallies::default() };
        let packed = PackedTallies(tallies.iter().map(|tally| tally.amounts().collect()).collect());
        self.remove(slot);
        packed
    }

    pub(crate) fn unpack(&mut self, slot: Slot, PackedTallies(rounds): &PackedTallies) {
        if rounds.len() == self.rounds {
            self.count(slot, |round| rounds[round].iter().map(|&(key, amount)| Vote { key, amount }));
        }
    }
}

/// The votes that a hub gets in one round.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tally {
    amounts: Map<Checked<u64>, Checked<u64>>,
    total: Checked<u64>,
    /// The greatest amount, and the least key that has it. The amount is 0 if there are no votes.
    winner: Checked<[u64; 2], u32>,
    /// The winner has lost votes, so another key may be ahead. It holds a small share of a hub's votes, so this is
    /// rare.
    is_winner_in_doubt: bool,
}

impl Tally {
    #[inline]
    pub(crate) fn winner(&self) -> Option<u64> {
        let [amount, key] = self.winner.get();
        (amount > 0).then_some(key)
    }

    #[inline]
    pub(crate) fn total(&self) -> u64 {
        self.total.get()
    }

    /// Each key with its amount.
    pub(crate) fn amounts(&self) -> impl Iterator<Item = (u64, u64)> {
        self.amounts.iter().map(|(key, amount)| (key.get(), amount.get()))
    }

    fn add(&mut self, key: u64, change: i64) {
        self.total.update(|total| total.wrapping_add_signed(change));
        self.is_winner_in_doubt |= change < 0 && self.winner() == Some(key);
        let amount = self.amounts.entry(Checked::new(key)).or_default();
        amount.update(|amount| amount.wrapping_add_signed(change));
        match amount.get() {
            0 => _ = self.amounts.remove(&Checked::new(key)),
            amount => self.winner.update(|winner| ahead(winner, (key, amount))),
        }
    }

    /// Must follow a run of [`Tally::add`].
    fn settle(&mut self) {
        if std::mem::take(&mut self.is_winner_in_doubt) {
            self.winner = Checked::new(self.amounts().fold([0; 2], ahead));
        }
    }
}

/// The winner so far, unless a key with an amount above 0 beats it.
fn ahead(winner: [u64; 2], (key, amount): (u64, u64)) -> [u64; 2] {
    std::cmp::max_by_key(winner, [amount, key], |&[amount, key]| (amount, Reverse(key)))
}

impl FromIterator<Vote> for Tally {
    fn from_iter<Votes: IntoIterator<Item = Vote>>(votes: Votes) -> Self {
        let mut tally = Self::default();
        votes.into_iter().for_each(|vote| tally.add(vote.key, vote.amount as i64));
        tally
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tidewater_programs::plurality;

    use super::*;
    use crate::rounds::fixture::{flip, is_noticed};

    #[test]
    fn a_tally_that_has_changed_is_not_read() {
        let sound = Tally::from_iter([Vote { key: 7, amount: 9 }, Vote { key: 8, amount: 1 }]);
        let [mut winner, mut total, mut amounts] = [(); 3].map(|()| sound.clone());
        flip(std::slice::from_mut(&mut winner.winner), 64);
        flip(std::slice::from_mut(&mut total.total), 4);
        flip(std::slice::from_mut(amounts.amounts.get_mut(&Checked::new(8)).unwrap()), 4);
        assert!(is_noticed(|| winner.winner()) && is_noticed(|| total.total()) && is_noticed(|| amounts.add(8, 1)));
        amounts.add(7, -1);
        assert!(is_noticed(|| amounts.settle()));
    }

    proptest! {
        #[test]
        fn a_tally_agrees_with_a_recount_also_after_a_move(
            supersteps in prop::collection::vec(prop::collection::vec((0..6_usize, 0..4_u64, 0..3_u64), 1..5), 1..20),
        ) {
            let (hub, mut votes, mut tallies) = (1, [Vote::default(); 6], Tallies::new(2));
            for (number, superstep) in supersteps.into_iter().enumerate() {
                for (voter, key, amount) in superstep {
                    let old = std::mem::replace(&mut votes[voter], Vote { key, amount });
                    tallies.add(hub, 1, old.key, -(old.amount as i64));
                    tallies.add(hub, 1, key, amount as i64);
                }
                tallies.settle(hub, 1);
                if number % 4 == 3 {
                    let packed = tallies.pack(hub);
                    tallies.unpack(hub, &packed);
                }
                let tally = tallies.get(hub, 1).cloned().unwrap_or_default();
                prop_assert_eq!(tally.winner(), plurality(votes.into_iter()).map(|winner| winner.key));
                prop_assert_eq!(tally.total(), votes.iter().map(|vote| vote.amount).sum::<u64>());
            }
        }
    }
}
