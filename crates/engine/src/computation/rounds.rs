//! One round of one program: recompute what is due, and take in what others changed.

use tidewater_graph::{PREFETCH_BATCH, Partition, Slot, TieSlice, prefetch};
use tidewater_model::{Calls, Rank};
use tidewater_programs::{HUB_DEGREE, Program, Word};

use super::spread::{Changed, SWEEP_SLOTS_PER_CHANGE};
use super::surroundings::Around;
use super::tally::Tally;
use super::{Incremental, Keyed, known_slot};
use crate::epoch::group_home;
use crate::error::EpochError;
use crate::exchange::{Drafts, Inbox, Lane, Outbox, Sum};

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
        if Self::assumes_repeats(round, partition)
            && let [.., previous, current] = &mut self.values[..=round]
        {
            current.copy_from_slice(previous);
        }
        let (due, current) = (self.take_due(partition), &self.values[round]);
        let changed = match round {
            0 => self.recompute(&due, 0, current, partition, |vertex| self.program.start(vertex)),
            _ => self.recompute(&due, round - 1, current, partition, |vertex| self.program.step(round, vertex)),
        };
        self.spread(round, &changed, partition, outbox);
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

        let (values, mut mirrors) = (&mut self.values[round], Vec::new());
        for letter in inbox.plain_items::<Keyed<P::Value>>(Lane::Values(self.number)) {
            for batch in letter?.chunks(PREFETCH_BATCH) {
                partition.index().prefetch(batch.iter().map(|item| item.id), |slot| prefetch(&values[slot as usize]));
                for &Keyed { id, data } in batch {
                    let slot = known_slot(partition, id)?;
                    values[slot as usize] = data;
                    mirrors.push(slot);
                }
            }
        }
        self.work.is_sweep |= mirrors.len() * SWEEP_SLOTS_PER_CHANGE > partition.index().used_count();
        if !self.work.is_sweep {
            partition.for_each_watcher(&mirrors, |watcher| self.work.due.insert(watcher));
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
            leavers.write_plain(group_home(key, worker_count), &Keyed { id: partition.id(slot), data: key });
        };
        for slot in std::mem::take(&mut self.work.vanished) {
            self.program.group(self.outcomes[slot as usize]).into_iter().for_each(|key| leave(key, slot));
        }
        let due = self.take_due(partition);
        if let Some(&last) = due.last() {
            self.outcome_mut(last);
        }
        let finish = |vertex: &Around<'_, P>| self.program.finish(vertex);
        for Changed { slot, old, new: outcome } in
            self.recompute(&due, self.schema.rounds - 1, &self.outcomes, partition, finish)
        {
            self.outcomes[slot as usize] = outcome;
            let (id, group) = (partition.id(slot), self.program.group(outcome));
            if let Some(former) = old.and_then(|old| self.program.group(old)).filter(|&former| Some(former) != group) {
                leave(former, slot);
            }
            match group {
                Some(key) => members.write_plain(group_home(key, worker_count), &Keyed { id, data: outcome }),
                None => {
                    let row = self.program.row(outcome, &Default::default());
                    self.publication.writer(&self.schema, worker_count).row(id, &row);
                }
            }
        }
        (self.work.agitated, self.work.audiences) = (Vec::new(), None);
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

    /// Computes something for each vertex from the values of `round`, and returns where that differs from `current`.
    /// Nearly all of a superstep's time is spent here.
    fn recompute<T: Word>(
        &self,
        due: &[Slot],
        round: usize,
        current: &[T],
        partition: &Partition,
        compute: impl Fn(&Around<'_, P>) -> T,
    ) -> Vec<Changed<T>> {
        let (program, graph, values) = (&self.program, &**partition, self.values[round].as_slice());
        let (totals, tallies, mut changed) = (self.totals[round], &self.tallies, Vec::new());
        for slot in graph.prefetching(due, |slot| prefetch(&values[slot as usize])) {
            prefetch(&current[slot as usize]);
            // A hub's ties are many, so only a vertex with many can be one; that saves looking up the rest.
            let is_deaf = graph.degree(slot) > HUB_DEGREE && !Self::listens(graph.place(slot));
            let ties = if is_deaf { TieSlice::default() } else { graph.tie_slice(slot) };
            let new = compute(&Around { program, graph, slot, is_deaf, ties, round, values, totals, tallies });
            let old = (!partition.changes().created.contains(slot)).then_some(current[slot as usize]);
            if old != Some(new) {
                graph.index().prefetch_id(slot);
                changed.push(Changed { slot, old, new });
            }
        }
        changed
    }
}
