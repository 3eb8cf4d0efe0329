//! Undoing one program's state, and computing it for adopted vertices.

use bytemuck::{Pod, bytes_of};
use tidewater_graph::{CannotUndo, Partition, Slot, UndoStep};
use tidewater_model::hash::checksum;
use tidewater_programs::Program;
use tidewater_protocol::error::EpochError;

use super::Incremental;
use crate::exchange::{Channel, Inbox, Outbox, SendBuffers};
use crate::rounds::active::ActiveSet;
use crate::rounds::adoption::{Adopted, Repairable, StateDigest};
use crate::rounds::gather::Changed;
use crate::rounds::handsets::{Handsets, uses_of};
use crate::rounds::neighbour_changes::NeighbourChanges;
use crate::rounds::round_table::RoundView;
use crate::rounds::scatter::is_tallied;
use crate::rounds::visible::VisibleChanges;
use crate::rounds::wire::Keyed;

impl<P: Program> Repairable for Incremental<P> {
    fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        match step {
            UndoStep::Settle { .. } => self.settled_totals.clone_from(&self.totals),
            UndoStep::Undo => {
                self.totals.clone_from(&self.settled_totals);
                self.visible = VisibleChanges::default();
                self.active = ActiveSet::default();
                self.neighbour_changes = NeighbourChanges::new();
                self.routes = None;
                drop(self.writer.take());
            }
        }
        self.values.table().undo_step(step)?;
        self.margins.table().undo_step(step)?;
        self.tallies.undo_step(step)?;
        self.outcomes.undo_step(step)?;
        self.handsets.iter_mut().try_for_each(|handsets| handsets.undo_step(step))?;
        self.groups.undo_step(step)
    }

    /// Even a hub gets its neighbours' values this once, so that its owner can count its tallies anew.
    fn backfill_adopted(&mut self, adopted: &Adopted, partition: &Partition, outbox: &mut Outbox) {
        let values = self.values.write_all_rounds(adopted.backfills.clone(), partition.index());
        outbox.post(Channel::Backfill(self.number), values);
    }

    fn compute_adopted(&mut self, round: usize, adopted: &Adopted, partition: &Partition, outbox: &mut Outbox) {
        let slots = &adopted.vertices[..];
        if round < self.rounds {
            let changed = match round {
                0 => self.gather(0, partition).start(slots),
                _ => self.step_all(round, slots, partition),
            };
            for (slot, value) in all_results(slots, changed, self.values.round(round)) {
                self.values.set(round, slot, value);
            }
            let values = self.values.round(round);
            let mut to_readers = SendBuffers::default();
            for &(slot, rank) in &adopted.readers {
                to_readers.write_plain(rank, &Keyed { id: partition.id(slot), data: values.get(slot) });
            }
            outbox.post(Channel::Values(self.number), to_readers);
            self.report_adopted_uses(round, adopted, partition, outbox);
        } else if round == self.rounds {
            let changed = self.finish_all(slots, partition);
            for (slot, outcome) in all_results(slots, changed, self.outcomes.view()) {
                self.outcomes.adopt(slot, outcome);
            }
            let (members, found) = self.outcomes.scan(&self.program, partition, |key| adopted.is_group_lost(key));
            outbox.post(Channel::Members(self.number), members);
            outbox.add_for(self.number, found);
        }
    }

    fn absorb_adopted(
        &mut self,
        round: usize,
        adopted: &Adopted,
        partition: &Partition,
        inbox: &Inbox,
    ) -> Result<(), EpochError> {
        if round < self.rounds {
            for batch in inbox.plain_batches(Channel::Values(self.number))? {
                self.values.update_mirrors(round, &batch, partition.index(), |_, _| {})?;
            }
            if is_tallied(&self.program) {
                let values = self.values.round(round);
                for &hub in adopted.vertices.iter().filter(|&&slot| partition.place(slot).is_hub()) {
                    let vote = |(other, weights)| self.program.vote(weights, values.get(other));
                    self.tallies.count_round(hub, round, partition.neighbours(hub).map(vote));
                }
            }
        } else if round == self.rounds {
            if self.outcomes.checksum() != inbox.sum_for(self.number) {
                return Err(EpochError::Inconsistent("the outcomes after a repair differ from the settled ones"));
            }
            self.groups.absorb(&self.program, self.number, inbox, None)?;
        }
        Ok(())
    }

    fn refill_other_users(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.handsets.iter_mut().try_for_each(|handsets| handsets.absorb_answers(inbox).map(drop))
    }

    fn digest(&self, partition: &Partition) -> StateDigest {
        let values = |slot: Slot| {
            let add = |hash, round| checksum(hash, bytes_of(&self.values.round(round).get(slot)));
            (0..self.rounds).fold(partition.id(slot), add)
        };
        let of_slot = |slot: Slot| match partition.owns(slot) {
            true if !partition.exists(slot) => StateDigest::default(),
            true => StateDigest {
                results: checksum(values(slot), bytes_of(&self.outcomes.view().get(slot))),
                local: checksum(slot.into(), &self.margins.of(slot)),
            },
            false => StateDigest { results: 0, local: values(slot) },
        };
        let whole = StateDigest {
            results: self.groups.digest().wrapping_add(self.tallies.digest(partition)),
            local: checksum(self.outcomes.checksum().0, bytemuck::cast_slice(&self.totals)),
        };
        partition
            .index()
            .slots_from(0)
            .map(of_slot)
            .chain(self.handsets.as_ref().map(Handsets::digest))
            .chain([whole])
            .sum()
    }
}

impl<P: Program> Incremental<P> {
    /// Round 0 tells handsets' homes of their users' new owners, and refills the lost homes. An adopted vertex passes for no
    /// suspect until its last value is known, which is in time, since only outcomes depend on that.
    fn report_adopted_uses(&self, round: usize, adopted: &Adopted, partition: &Partition, outbox: &mut Outbox) {
        let Some(handsets) = &self.handsets else { return };
        let has_last_values = round + 1 == self.rounds;
        let is_suspect = |slot| (has_last_values || !adopted.contains(slot)) && self.is_suspect(slot);
        if round == 0 {
            let uses = partition.owned().flat_map(|slot| uses_of(slot, partition));
            let is_news = |&(slot, handset): &(Slot, u64)| adopted.contains(slot) || adopted.is_handset_lost(handset);
            handsets.report(uses.filter(is_news), is_suspect, partition, outbox);
        } else if has_last_values {
            let suspects = adopted.vertices.iter().filter(|&&slot| is_suspect(slot));
            handsets.report(suspects.flat_map(|&slot| uses_of(slot, partition)), is_suspect, partition, outbox);
        }
    }
}

/// Each slot's result, given in the same order those that differ from `current`. A slot that was never set may read as
/// the right result only until another is set, so all must be stored.
fn all_results<T: Pod>(slots: &[Slot], changed: Vec<Changed<T>>, current: RoundView<T>) -> Vec<(Slot, T)> {
    let mut changed = changed.into_iter().peekable();
    let mut result = |slot| changed.next_if(|it| it.slot == slot).map_or_else(|| current.get(slot), |it| it.new);
    slots.iter().map(|&slot| (slot, result(slot))).collect()
}
