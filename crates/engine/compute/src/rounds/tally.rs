//! A hub's inputs as running sums, so that it is never scanned and needs no mirror of its neighbours' values.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tidewater_graph::{CannotUndo, Checked, Graph, Renumbering, Slot, UndoLog, UndoStep};
use tidewater_model::VertexId;
use tidewater_model::format::FormatError;
use tidewater_model::hash::{Map, mix_all};
use tidewater_programs::Vote;
use tidewater_protocol::error::EpochError;

use super::wire::known_slot;
use crate::exchange::SendBuffers;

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

/// A hub, a key, and the change in its votes.
pub(crate) type VoteChange = (VertexId, u64, i64);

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

    /// The same a round at a time, from round 0 on.
    pub(crate) fn count_round(&mut self, hub: Slot, round: usize, votes: impl Iterator<Item = Vote>) {
        if round == 0 {
            self.count(hub, |_| []);
        }
        self.by_hub.entry(Checked::new(hub)).and_modify(|tallies| tallies[round] = votes.collect());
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

    /// A wrapping sum over the votes, for tests.
    pub(crate) fn digest(&self, graph: &Graph) -> u64 {
        let mut digest = 0_u64;
        for (hub, tallies) in &self.by_hub {
            for (tally, round) in tallies.iter().zip(0..) {
                let of_tally = mix_all([graph.id(hub.get()), round, tally.total(), tally.winner().unwrap_or(0)]);
                digest = tally
                    .amounts()
                    .map(|(key, amount)| mix_all([of_tally, key, amount]))
                    .fold(digest, u64::wrapping_add);
            }
        }
        digest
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

    /// Takes in a round's changes of votes. Returns the hubs that they were for.
    pub(crate) fn absorb(
        &mut self,
        round: usize,
        changes: impl Iterator<Item = Result<VoteChange, FormatError>>,
        graph: &Graph,
    ) -> Result<Vec<Slot>, EpochError> {
        let mut hubs = Vec::new();
        for item in changes {
            let (id, key, change) = item?;
            let slot = known_slot(graph.index(), id)?;
            // Votes may have been sent before the news that their hub is no longer one.
            if graph.place(slot).is_hub() {
                self.add(slot, round, key, change);
                hubs.push(slot);
            }
        }
        hubs.iter().for_each(|&hub| self.settle(hub, round));
        Ok(hubs)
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

    /// Follows a compaction.
    pub(crate) fn compact(&mut self, renumbering: &Renumbering, graph: &Graph) {
        let mut old = std::mem::take(&mut self.by_hub);
        let hubs = graph.owned().filter(|&slot| graph.place(slot).is_hub());
        let mut take = |hub| old.remove(&Checked::new(renumbering.old_slot(hub)));
        self.by_hub.extend(hubs.filter_map(|hub| Some((Checked::new(hub), take(hub)?))));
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

/// The changes that one worker's vertices make to hubs' tallies in one round, by hub and key.
#[derive(Debug, Default)]
pub(crate) struct VoteChanges(Map<(Slot, u64), i64>);

impl VoteChanges {
    #[inline]
    pub(crate) fn replace(&mut self, hub: Slot, old: Option<Vote>, new: Option<Vote>) {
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

    /// One [`VoteChange`] for each hub and key, however many vertices had a say.
    pub(crate) fn combined(self, graph: &Graph) -> SendBuffers {
        let mut buffers = SendBuffers::default();
        for ((hub, key), change) in self.0.into_iter().filter(|(_, change)| *change != 0) {
            buffers.write(graph.place(hub).owner(), &(graph.id(hub), key, change));
        }
        buffers
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tidewater_model::format::take;
    use tidewater_programs::plurality;

    use super::*;
    use crate::rounds::fixture::{Fixture, flip, is_noticed};

    /// Sends the changes as a worker would to itself.
    fn deliver(changes: VoteChanges, tallies: &mut Tallies, graph: &Graph) -> Vec<Slot> {
        let mut buffers = changes.combined(graph);
        let mut body = buffers.to(0).as_slice();
        tallies.absorb(1, std::iter::from_fn(|| (!body.is_empty()).then(|| take(&mut body))), graph).unwrap()
    }

    #[test]
    fn votes_for_a_former_hub_are_dropped() {
        let (graph, mut changes, mut tallies) = (Fixture::settled([(1, 2)]), VoteChanges::default(), Tallies::new(2));
        changes.replace(graph.slot(1), None, Some(Vote { key: 7, amount: 1 }));
        assert_eq!(deliver(changes, &mut tallies, &graph), []);
        assert!(tallies.get(graph.slot(1), 1).is_none());
    }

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
            let mut graph = Fixture::settled([(1, 2)]);
            graph.make_hub(1);
            let (hub, mut votes, mut tallies) = (graph.slot(1), [Vote::default(); 6], Tallies::new(2));
            for (number, superstep) in supersteps.into_iter().enumerate() {
                let mut changes = VoteChanges::default();
                for (voter, key, amount) in superstep {
                    let old = std::mem::replace(&mut votes[voter], Vote { key, amount });
                    changes.replace(hub, Some(old), Some(votes[voter]));
                }
                deliver(changes, &mut tallies, &graph);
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
