//! Every vertex's value in every round. Nothing else knows how they are stored.

use bytemuck::Pod;
use tidewater_graph::{IdIndex, PREFETCH_BATCH, Slot};
use tidewater_model::format::FormatError;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::is_same;
use tidewater_protocol::error::EpochError;

use super::round_table::{RoundTable, RoundView};
use super::slot_vec::SlotVec;
use super::wire::{Keyed, MALFORMED, known_slot, take_plain};
use crate::exchange::SendBuffers;

/// The values of owned vertices and mirrors, from the start to the last round but one. The last gives outcomes instead.
pub(super) struct RoundValues<Value>(RoundTable<Value>);

impl<Value: Pod> RoundValues<Value> {
    pub(super) fn new(rounds: usize, is_shared: bool) -> Self {
        Self(RoundTable::new(rounds, is_shared, SlotVec::new()))
    }

    #[inline]
    pub(super) fn round(&self, round: usize) -> RoundView<'_, Value> {
        self.0.round(round)
    }

    /// Returns the old value.
    #[inline]
    pub(super) fn set(&mut self, round: usize, slot: Slot, value: Value) -> Value {
        self.0.set(round, slot, value)
    }

    /// Gives every slot the value that it had a round before.
    pub(super) fn repeat_previous(&mut self, round: usize) {
        self.0.repeat_previous(round);
    }

    /// For undoing, and for following a compaction.
    pub(super) fn table(&mut self) -> &mut RoundTable<Value> {
        &mut self.0
    }

    /// Stores what another worker has computed in a round, and calls `replaced` with each mirror, its old value
    /// and its new one.
    #[inline]
    pub(super) fn update_mirrors(
        &mut self,
        round: usize,
        message: &[Keyed<Value>],
        index: &IdIndex,
        mut replaced: impl FnMut(Slot, [Value; 2]),
    ) -> Result<(), EpochError> {
        for batch in message.chunks(PREFETCH_BATCH) {
            index.prefetch(batch.iter().map(|item| item.id), |slot| self.round(round).prefetch(slot));
            for &Keyed { id, data } in batch {
                let slot = known_slot(index, id)?;
                replaced(slot, [self.set(round, slot, data), data]);
            }
        }
        Ok(())
    }

    /// The same for the mirrors whose values have become those of the round before.
    #[inline]
    pub(super) fn repeat_mirrors(
        &mut self,
        round: usize,
        message: &[Keyed<()>],
        index: &IdIndex,
        mut replaced: impl FnMut(Slot, [Value; 2]),
    ) -> Result<(), EpochError> {
        let previous = round.checked_sub(1).ok_or(MALFORMED)?;
        for batch in message.chunks(PREFETCH_BATCH) {
            index.prefetch(batch.iter().map(|item| item.id), |slot| {
                self.round(previous).prefetch(slot);
                self.round(round).prefetch(slot);
            });
            for &Keyed { id, .. } in batch {
                let slot = known_slot(index, id)?;
                let value = self.round(previous).get(slot);
                replaced(slot, [self.set(round, slot, value), value]);
            }
        }
        Ok(())
    }

    /// Writes vertices' values in all rounds, each for a worker that starts to mirror it or to which it moves.
    /// After each id come runs of equal values, since most values settle within a round or two.
    pub(super) fn write_all_rounds(&self, mut wanted: Vec<(Slot, Rank)>, index: &IdIndex) -> SendBuffers {
        wanted.sort_unstable();
        wanted.dedup();
        let (mut buffers, mut values) = (SendBuffers::default(), Vec::new());
        for (position, &(slot, rank)) in wanted.iter().enumerate() {
            if let Some(&(ahead, _)) = wanted.get(position + PREFETCH_BATCH / 4) {
                index.prefetch_id(ahead);
                self.0.prefetch_all_rounds(ahead);
            }
            values.clear();
            values.extend((0..self.0.rounds()).map(|round| self.round(round).get(slot)));
            buffers.write_plain(rank, &index.id(slot));
            for run in values.chunk_by(|&value, &next| is_same(value, next)) {
                buffers.write_plain(rank, &(run.len() as u8));
                buffers.write_plain(rank, &run[0]);
            }
        }
        buffers.with_item_bytes(0)
    }

    /// Takes in messages from [`RoundValues::write_all_rounds`].
    pub(super) fn read_all_rounds<'a>(
        &mut self,
        messages: impl IntoIterator<Item = &'a [u8]>,
        index: &IdIndex,
    ) -> Result<(), EpochError> {
        let (rounds, mut ids, mut batch) = (self.0.rounds(), Vec::new(), Vec::new());
        let mut messages = messages.into_iter().filter(|message| !message.is_empty());
        let mut message = messages.next().unwrap_or_default();
        while !message.is_empty() {
            ids.push(take_plain::<VertexId>(&mut message)?);
            take_runs(&mut message, &mut batch, ids.len() * rounds)?;
            if message.is_empty() {
                message = messages.next().unwrap_or_default();
            }
            if ids.len() == PREFETCH_BATCH || message.is_empty() {
                index.prefetch(ids.iter().copied(), |slot| self.0.prefetch_all_rounds(slot));
                for (id, values) in ids.drain(..).zip(batch.chunks(rounds)) {
                    let slot = known_slot(index, id)?;
                    self.0.set_all_rounds(slot, values.iter().copied());
                }
                batch.clear();
            }
        }
        Ok(())
    }
}

/// Appends runs until there are exactly `length` values.
#[inline]
fn take_runs<Value: Pod>(message: &mut &[u8], values: &mut Vec<Value>, length: usize) -> Result<(), FormatError> {
    while values.len() < length {
        let (run, value): (u8, Value) = (take_plain(message)?, take_plain(message)?);
        values.extend(std::iter::repeat_n(value, run.into()));
    }
    if values.len() == length { Ok(()) } else { Err(MALFORMED) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn zeros(rounds: usize) -> RoundValues<u16> {
        RoundValues(RoundTable::new(rounds, false, SlotVec::zeroed()))
    }

    /// The message for vertex 70, whose four values are in two runs.
    fn message() -> Vec<u8> {
        let mut values = zeros(4);
        (0..).zip([9, 5, 5, 5]).for_each(|(round, value)| _ = values.set(round, 0, value));
        values.write_all_rounds(vec![(0, 1), (0, 1)], &IdIndex::from_ids([70, 80].into_iter())).to(1).clone()
    }

    #[test]
    fn all_rounds_travel_once_and_in_runs() {
        assert_eq!(message().len(), size_of::<VertexId>() + 2 * (1 + size_of::<u16>()));
        let mut values = zeros(4);
        values.read_all_rounds([&message()[..]], &IdIndex::from_ids([80, 70].into_iter())).unwrap();
        assert_eq!([0, 1, 2, 3].map(|round| values.round(round).get(1)), [9, 5, 5, 5]);
    }

    #[test]
    fn too_many_rounds_too_few_and_an_unknown_vertex_are_refused() {
        for (rounds, id) in [(3, 70), (5, 70), (4, 71)] {
            assert!(zeros(rounds).read_all_rounds([&message()[..]], &IdIndex::from_ids([id].into_iter())).is_err());
        }
    }

    #[test]
    fn a_mirror_changes_in_one_round_only_and_its_old_value_is_reported() {
        let (mut values, index, mut replaced) = (zeros(3), IdIndex::from_ids([70, 80].into_iter()), Vec::new());
        values.set(0, 1, 4);
        values.repeat_previous(1);
        values
            .update_mirrors(1, &[Keyed { id: 80, data: 6 }], &index, |slot, [old, _]| replaced.push((slot, old)))
            .unwrap();
        assert_eq!(replaced, [(1, 4)]);
        assert_eq!([0, 1, 2].map(|round| values.round(round).get(1)), [4, 6, 0]);
    }
}
