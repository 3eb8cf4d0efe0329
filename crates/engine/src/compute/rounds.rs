//! One round of one program: pass on what has changed here, and take in what others changed.

use tidewater_graph::{PREFETCH_BATCH, Partition, Slot, prefetch};
use tidewater_model::{Rank, Weights};
use tidewater_programs::Program;

use super::spread::{Changed, SWEEP_SLOTS_PER_CHANGE};
use super::tally::Tally;
use super::{Incremental, Keyed, known_slot};
use crate::error::EpochError;
use crate::peers::{Channel, Inbox, Outbox, SendBuffers};

impl<P: Program> Incremental<P> {
    /// Works out what this superstep's updates stir up, and introduces vertices to the workers of their new neighbours.
    pub(super) fn begin(&mut self, partition: &Partition, outbox: &mut Outbox) {
        self.make_room(partition);
        let (changes, work) = (partition.changes(), &mut self.work);
        let mut strangers: Vec<(Slot, Rank)> = Vec::new();
        work.due.extend(changes.created.as_slice().iter().chain(&changes.reflagged).copied());
        for change in &changes.weights {
            let (is_new, is_gone) = (change.before == Weights::default(), change.after == Weights::default());
            let is_visible = is_new || is_gone || self.program.distinguishes(change.before, change.after);
            if !partition.exists(change.slot) {
                work.due.insert(change.slot);
            } else if is_visible {
                work.ties.push(*change);
            }
            // A created vertex needs no introduction, since all of its values are about to be sent.
            let place = partition.place(change.other);
            if is_new && !partition.owns(change.other) && Self::listens(place) && !changes.created.contains(change.slot)
            {
                strangers.push((change.slot, place.owner()));
            }
        }
        // Every round goes through these, so they are put in the order of memory. Each tie's changes stay in theirs.
        work.ties.sort_by_key(|change| change.slot);
        work.agitated = work.due.take_sorted();
        let vanished = work.agitated.extract_if(.., |slot| !partition.exists(*slot));
        work.vanished = vanished.filter(|&slot| !changes.created.contains(slot)).collect();
        outbox.post(Channel::Introductions(self.number), self.write_all_rounds(strangers, partition));
    }

    pub(super) fn compute_values(&mut self, round: usize, partition: &Partition, outbox: &mut Outbox) {
        if Self::assumes_repeats(round, partition)
            && let [.., previous, current] = &mut self.values[..=round]
        {
            let slots = ..partition.index().slot_count() as usize;
            current[slots].copy_from_slice(&previous[slots]);
        }
        let changed = if round == 0 { self.start(partition) } else { self.step(round, partition) };
        self.spread(round, &changed, partition, outbox);
    }

    pub(super) fn absorb_values(
        &mut self,
        round: usize,
        partition: &Partition,
        inbox: &Inbox,
    ) -> Result<(), EpochError> {
        let super::TotalsChange(changes) = inbox.sum_for(self.number);
        for (total, change) in self.totals[round].iter_mut().zip(changes) {
            *total = total.wrapping_add(change);
            self.work.is_sweep |= change != 0;
        }

        let messages: Vec<&[Keyed<P::Value>]> =
            inbox.plain_items(Channel::Values(self.number)).collect::<Result<_, _>>()?;
        let count: usize = messages.iter().map(|message| message.len()).sum();
        self.work.is_sweep |= count * SWEEP_SLOTS_PER_CHANGE > partition.index().used_count();
        let (values, mut mirrors, mut olds) = (&mut self.values[round], Vec::new(), Vec::new());
        for batch in messages.iter().flat_map(|message| message.chunks(PREFETCH_BATCH)) {
            partition.index().prefetch(batch.iter().map(|item| item.id), |slot| prefetch(&values[slot as usize]));
            for &Keyed { id, data } in batch {
                let slot = known_slot(partition, id)?;
                let old = std::mem::replace(&mut values[slot as usize], data);
                if !self.work.is_sweep {
                    mirrors.push(slot);
                    olds.push(old);
                }
            }
        }
        self.nudge_watchers(round, &mirrors, &olds, partition);
        self.work.changed.extend(mirrors);

        let mut hubs = Vec::new();
        for item in inbox.items(Channel::Votes(self.number)) {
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
        let (mut members, mut leavers) = (SendBuffers::default(), SendBuffers::default());
        let homes = self.homes;
        let mut leave = |key: u64, slot: Slot| {
            leavers.write_plain(homes.of_group(key), &Keyed { id: partition.id(slot), data: key });
        };
        for slot in std::mem::take(&mut self.work.vanished) {
            self.program.group(self.outcomes[slot as usize]).into_iter().for_each(|key| leave(key, slot));
        }
        for Changed { slot, old, new: outcome } in self.finish(partition) {
            self.outcomes[slot as usize] = outcome;
            let (id, group) = (partition.id(slot), self.program.group(outcome));
            if let Some(former) = old.and_then(|old| self.program.group(old)).filter(|&former| Some(former) != group) {
                leave(former, slot);
            }
            match group {
                Some(key) => members.write_plain(homes.of_group(key), &Keyed { id, data: outcome }),
                None => {
                    let row = self.program.row(outcome, &Default::default());
                    self.publication.writer(&self.schema, homes).row(id, &row);
                }
            }
        }
        self.work.forget_superstep();
        outbox.post(Channel::Members(self.number), members);
        outbox.post(Channel::Leavers(self.number), leavers);
    }
}
