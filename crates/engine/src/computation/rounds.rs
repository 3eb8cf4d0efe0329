//! One round of one program: recompute what is due, and tell those who need to know.

use tidewater_graph::{Partition, Slot};
use tidewater_model::{Calls, Rank};
use tidewater_programs::{Hubs, Program, Totals};

use super::surroundings::Around;
use super::tally::{Tally, VoteChanges};
use super::{Incremental, Keyed, known_slot};
use crate::epoch::home;
use crate::error::EpochError;
use crate::exchange::{Drafts, Inbox, Lane, Outbox, Sum};

/// Once one slot in this many has changed, nearly every vertex is due anyway.
const SWEEP_SLOTS_PER_CHANGE: usize = 6;

/// What one round sends.
struct Sending {
    values: Drafts,
    votes: VoteChanges,
    totals: Totals,
    /// For each worker, the last vertex whose value went there, so that none goes twice.
    last_sent: Vec<Slot>,
}

impl<P: Program> Incremental<P> {
    /// Works out what this superstep's updates stir up, and introduces vertices to the workers of their new neighbours.
    pub(super) fn begin(&mut self, partition: &Partition, outbox: &mut Outbox) {
        self.make_room(partition);
        let (changes, work) = (partition.changes(), &mut self.work);
        let mut strangers: Vec<(Slot, Rank)> = Vec::new();
        work.due.extend(changes.created.as_slice().iter().chain(&changes.reflagged).copied());
        for change in &changes.ties {
            let (is_new, is_gone) = (change.before == Calls::default(), change.after == Calls::default());
            if is_new || is_gone || self.program.distinguishes(change.before, change.after) {
                work.due.insert(change.slot);
            }
            // A created vertex needs no introduction, since all of its values are about to be sent.
            let place = partition.place(change.other);
            if is_new && !partition.owns(change.other) && Self::listens(place) && !changes.created.contains(change.slot)
            {
                strangers.push((change.slot, place.owner()));
            }
        }
        work.agitated = work.due.take_sorted();
        let vanished = work.agitated.extract_if(.., |slot| !partition.exists(*slot));
        work.vanished = vanished.filter(|&slot| !changes.created.contains(slot)).collect();
        outbox.post(Lane::Introductions(self.number), self.write_all_rounds(strangers, partition));
    }

    pub(super) fn compute_values(&mut self, round: usize, partition: &Partition, outbox: &mut Outbox) {
        let last_sent = vec![Slot::MAX; self.worker_count];
        let mut sending =
            Sending { values: Drafts::default(), votes: VoteChanges::default(), totals: [0; 2], last_sent };
        self.retract(round, partition, &mut sending);

        let mut changed = Vec::new();
        for slot in self.take_due(partition) {
            let value = match round {
                0 => self.program.start(&self.around(0, slot, partition)),
                _ => self.program.step(round, &self.around(round - 1, slot, partition)),
            };
            let old = std::mem::replace(&mut self.values[round][slot as usize], value);
            let old = (!partition.changes().created.contains(slot)).then_some(old);
            if old != Some(value) {
                self.spread(slot, old, value, partition, &mut sending);
                changed.push(slot);
            }
        }
        self.work.due.extend(changed);

        outbox.post(Lane::Values(self.number), sending.values);
        outbox.post(Lane::Votes(self.number), sending.votes.combined(partition));
        (0..).zip(sending.totals).for_each(|(index, change)| outbox.add(Sum::Totals(self.number, index), change));
    }

    pub(super) fn absorb_values(
        &mut self,
        round: usize,
        partition: &Partition,
        inbox: &Inbox,
    ) -> Result<(), EpochError> {
        for (index, total) in (0..).zip(&mut self.totals[round]) {
            let change = inbox.sum(Sum::Totals(self.number, index));
            *total = total.wrapping_add(change);
            self.work.is_sweep |= change != 0;
        }

        let mut mirrors = Vec::new();
        for letter in inbox.plain_items::<Keyed<P::Value>>(Lane::Values(self.number)) {
            for &Keyed { id, data } in letter? {
                let slot = known_slot(partition, id)?;
                self.values[round][slot as usize] = data;
                mirrors.push(slot);
            }
        }
        self.work.is_sweep |= mirrors.len() * SWEEP_SLOTS_PER_CHANGE > partition.index().used_count();
        if !self.work.is_sweep {
            mirrors.into_iter().for_each(|mirror| self.work.due.extend(partition.watchers(mirror)));
        }

        let mut hubs = Vec::new();
        for item in inbox.items(Lane::Votes(self.number)) {
            let (_, (id, key, change)) = item?;
            let slot = known_slot(partition, id)?;
            // Votes may have been sent before the news that their hub is no longer one.
            if partition.place(slot).is_hub() {
                let tallies = self.tallies.entry(slot).or_insert_with(|| vec![Tally::default(); self.schema.rounds]);
                tallies[round].add(key, change);
                hubs.push(slot);
            }
        }
        for hub in hubs {
            self.tallies.entry(hub).and_modify(|tallies| tallies[round].settle());
            self.work.due.insert(hub);
        }
        Ok(())
    }

    pub(super) fn compute_outcomes(&mut self, partition: &Partition, outbox: &mut Outbox) {
        let (mut members, mut leavers) = (Drafts::default(), Drafts::default());
        let worker_count = self.worker_count;
        let mut leave = |key: u64, slot: Slot| {
            leavers.write_plain(home(key, worker_count), &Keyed { id: partition.id(slot), data: key });
        };
        for slot in std::mem::take(&mut self.work.vanished) {
            self.program.group(self.outcomes[slot as usize]).into_iter().for_each(|key| leave(key, slot));
        }
        for slot in self.take_due(partition) {
            let outcome = self.program.finish(&self.around(self.schema.rounds - 1, slot, partition));
            let old = std::mem::replace(self.outcome_mut(slot), outcome);
            let old = (!partition.changes().created.contains(slot)).then_some(old);
            if old == Some(outcome) {
                continue;
            }
            let (id, group) = (partition.id(slot), self.program.group(outcome));
            if let Some(former) = old.and_then(|old| self.program.group(old)).filter(|&former| Some(former) != group) {
                leave(former, slot);
            }
            match group {
                Some(key) => members.write_plain(home(key, worker_count), &Keyed { id, data: outcome }),
                None => {
                    let row = self.program.row(outcome, &Default::default());
                    self.publication.writer(&self.schema, worker_count).row(id, &row);
                }
            }
        }
        self.work.agitated = Vec::new();
        outbox.post(Lane::Members(self.number), members);
        outbox.post(Lane::Leavers(self.number), leavers);
    }

    fn take_due(&mut self, partition: &Partition) -> Vec<Slot> {
        if std::mem::take(&mut self.work.is_sweep) {
            self.work.due.take_sorted();
            return partition.owned().filter(|&slot| partition.exists(slot)).collect();
        }
        self.work.due.extend(self.work.agitated.iter().copied());
        self.work.due.take_sorted()
    }

    #[inline]
    fn around<'a>(&'a self, round: usize, slot: Slot, partition: &'a Partition) -> Around<'a, P> {
        let (values, totals) = (&self.values[round], self.totals[round]);
        Around { program: &self.program, graph: partition, slot, round, values, totals, tallies: &self.tallies }
    }

    /// Takes back what the old values counted for along ties that have changed, and for vertices that are gone.
    fn retract(&self, round: usize, partition: &Partition, sending: &mut Sending) {
        let (changes, values) = (partition.changes(), &self.values[round]);
        for &slot in &self.work.vanished {
            sending.count(self.program.totals(values[slot as usize]), [0; 2]);
        }
        if P::HUBS != Hubs::Tallied {
            return;
        }
        for change in &changes.ties {
            if partition.place(change.other).is_hub() && !changes.created.contains(change.slot) {
                let value = values[change.slot as usize];
                let vote =
                    |calls: Calls| (calls != Calls::default()).then(|| self.program.vote(calls.reversed(), value));
                sending.votes.replace(change.other, vote(change.before), vote(change.after));
            }
        }
    }

    /// Passes on a changed value: once to each worker with a neighbour that listens, and as votes to tallied hubs.
    #[inline]
    fn spread(
        &mut self,
        slot: Slot,
        old: Option<P::Value>,
        new: P::Value,
        partition: &Partition,
        sending: &mut Sending,
    ) {
        let (program, due) = (&self.program, &mut self.work.due);
        sending.count(old.map_or([0; 2], |old| program.totals(old)), program.totals(new));
        let message = Keyed { id: partition.id(slot), data: new };
        partition.ties(slot).for_each(|tie| {
            let place = partition.place(tie.other);
            if !Self::listens(place) {
                if P::HUBS == Hubs::Tallied {
                    let vote = |value| program.vote(tie.link.calls.reversed(), value);
                    sending.votes.replace(tie.other, old.map(vote), Some(vote(new)));
                }
            } else if place.owner() == partition.rank() {
                due.insert(tie.other);
            } else if std::mem::replace(&mut sending.last_sent[place.owner()], slot) != slot {
                sending.values.write_plain(place.owner(), &message);
            }
        });
    }
}

impl Sending {
    #[inline]
    fn count(&mut self, old: Totals, new: Totals) {
        self.totals = std::array::from_fn(|index| self.totals[index].wrapping_sub(old[index]).wrapping_add(new[index]));
    }
}
