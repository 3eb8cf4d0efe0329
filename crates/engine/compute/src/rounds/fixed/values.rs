//! What the vertices and mirrors of one lane show to their neighbours, in every round. Nothing else knows how that is stored.

use bytemuck::{Pod, Zeroable, bytes_of, bytes_of_mut};
use tidewater_graph::SlotSet;
use tidewater_lanes::{
    CannotUndo, Checked, Layout, Slot, Table, UndoLog, UndoStep, check, ensure_parity, fetch, fetch_bytes, prefetch,
};
use tidewater_programs::{Program, is_same};

type Cell<Value> = Checked<Value, u32>;

/// A *row* has one slot's values, from the start to the last round but one. They lie together, since an edit of a tie
/// reads them all.
///
/// If the program [has few values](Program::HAS_FEW_VALUES), each slot has a [`Summary`], and few have cells. A slot with
/// any value but zero is *loud*. Otherwise each slot has the cells of its own number.
#[repr(align(128))]
pub(super) struct Values<P: Program> {
    layout: Layout,
    rounds: usize,
    cells: Table<Cell<P::Value>>,
    summaries: Table<Summary>,
    /// The numbers of the rows of cells that no summary names.
    free: Vec<Checked<u32>>,
    /// The vertices that this superstep has created, here or elsewhere, by their numbers in the lane. They had no values.
    created: SlotSet,
    /// The values that have been replaced, each after its slot and its round.
    undo: UndoLog<(Slot, u32, Cell<P::Value>)>,
}

/// The first byte of each of a row's first few values, if all its other bytes are zeros. So most neighbours that are
/// read at all cost one cache line. Otherwise it has the number of a row of cells. The top 16 bits are a check.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
struct Summary(u64);

const SUMMARY_ROUNDS: usize = 5;
const HAS_CELLS: u64 = 1 << (8 * SUMMARY_ROUNDS);
const CHECK_SHIFT: u32 = 48;

impl Summary {
    #[inline(always)]
    fn new(bits: u64) -> Self {
        Self(bits | u64::from(check::half_crc(&bits.to_le_bytes())) << CHECK_SHIFT)
    }

    #[inline(always)]
    fn get(self) -> u64 {
        // Zeros have a check of zero, so most slots need no other test.
        if self.0 == 0 {
            return 0;
        }
        let bits = self.0 % (1 << CHECK_SHIFT);
        ensure_parity(Self::new(bits).0 == self.0);
        bits
    }
}

/// The bits that stand for a round's value in a summary, if any can.
#[inline(always)]
fn summarised<Value: Pod>(round: usize, value: Value) -> Option<u64> {
    let byte = bytes_of(&value).first().copied().filter(|_| round < SUMMARY_ROUNDS).unwrap_or(0);
    is_same(value, from_byte(byte)).then(|| u64::from(byte) << (8 * round.min(SUMMARY_ROUNDS)))
}

#[inline(always)]
fn from_byte<Value: Pod>(byte: u8) -> Value {
    let mut value = Value::zeroed();
    if let Some(first) = bytes_of_mut(&mut value).first_mut() {
        *first = byte;
    }
    value
}

/// One slot's values.
#[derive(Clone, Copy)]
pub(super) struct Row<'a, Value> {
    cells: &'a [Cell<Value>],
    /// Those of its summary, if it has no cells.
    bytes: u64,
}

impl<Value: Pod> Row<'_, Value> {
    pub(super) const ZEROS: Self = Self { cells: &[], bytes: 0 };

    #[inline(always)]
    pub(super) fn get(self, round: usize) -> Value {
        match self.cells.get(round) {
            Some(cell) => cell.get(),
            None => from_byte((self.bytes >> (8 * round.min(SUMMARY_ROUNDS))) as u8),
        }
    }

    #[inline(always)]
    pub(super) fn fetch(self, round: usize) {
        if let Some(cell) = self.cells.get(round) {
            prefetch(cell);
        }
    }

    /// It has this meaning only for a program with few values.
    #[inline(always)]
    pub(super) fn is_loud(self) -> bool {
        self.bytes != 0 || !self.cells.is_empty()
    }

    pub(super) fn is_zero(self) -> bool {
        self.bytes == 0 && self.cells.iter().all(|cell| is_zero(cell.get()))
    }

    /// Whether it would be loud, if that round had this value.
    #[inline]
    pub(super) fn is_loud_with(self, round: usize, value: Value) -> bool {
        !is_zero(value)
            || self.bytes & !(0xFF << (8 * round.min(SUMMARY_ROUNDS))) != 0
            || self.cells.iter().enumerate().any(|(other, cell)| other != round && !is_zero(cell.get()))
    }
}

#[inline(always)]
pub(super) fn is_zero<T: Pod>(value: T) -> bool {
    is_same(value, T::zeroed())
}

impl<P: Program> Values<P> {
    pub(super) fn new(layout: Layout, rounds: usize) -> Self {
        let (cells, summaries, free, created, undo) = Default::default();
        Self { layout, rounds, cells, summaries, free, created, undo }
    }

    pub(super) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.end_superstep();
        let undo = std::mem::take(&mut self.undo);
        self.undo = undo.step(step, |(slot, round, old)| _ = self.set(slot, round as usize, old.get()))?;
        Ok(())
    }

    #[inline(always)]
    fn record(&mut self, slot: Slot, round: usize) {
        if self.undo.is_recording() {
            let old = Checked::new(self.get(slot, round));
            self.undo.record(|| (slot, round as u32, old));
        }
    }

    /// What [`Values::grow`] takes for each slot.
    pub(super) fn slot_bytes(rounds: usize) -> usize {
        if P::HAS_FEW_VALUES { size_of::<Summary>() } else { rounds * size_of::<Cell<P::Value>>() }
    }

    /// Makes room for a lane with so many slots. The new ones have zeros.
    pub(super) fn grow(&mut self, slots: usize) {
        if P::HAS_FEW_VALUES {
            self.summaries.grow(slots);
        } else {
            self.cells.grow(slots * self.rounds);
        }
    }

    #[inline(always)]
    pub(super) fn row(&self, slot: Slot) -> Row<'_, P::Value> {
        match self.find(slot) {
            Ok(start) => Row { cells: &self.cells[start..start + self.rounds], bytes: 0 },
            Err(bytes) => Row { cells: &[], bytes },
        }
    }

    #[inline(always)]
    pub(super) fn get(&self, slot: Slot, round: usize) -> P::Value {
        match self.find(slot) {
            Ok(start) => self.cells[start + round].get(),
            Err(bytes) => Row { cells: &[], bytes }.get(round),
        }
    }

    /// Returns whether the slot is loud now, if that has changed.
    #[inline]
    pub(super) fn set(&mut self, slot: Slot, round: usize, value: P::Value) -> Option<bool> {
        self.record(slot, round);
        match (self.find(slot), summarised(round, value).filter(|_| P::HAS_FEW_VALUES)) {
            (Ok(start), None) => {
                self.cells[start + round] = Checked::new(value);
                None
            }
            (Err(old), Some(bits)) => {
                let new = old & !(0xFF << (8 * round.min(SUMMARY_ROUNDS))) | bits;
                if new != old {
                    self.summaries[self.layout.local(slot)] = Summary::new(new);
                }
                Some(new != 0).filter(|_| (new == 0) != (old == 0))
            }
            _ => {
                let (row, was_loud) = (self.row(slot), self.row(slot).is_loud());
                let values = Vec::from_iter((0..self.rounds).map(|it| if it == round { value } else { row.get(it) }));
                self.write_row(slot, values.into_iter());
                Some(self.row(slot).is_loud()).filter(|&is_loud| is_loud != was_loud)
            }
        }
    }

    /// Replaces the values of all rounds.
    #[inline]
    pub(super) fn set_row(&mut self, slot: Slot, values: impl Iterator<Item = P::Value> + Clone) {
        (0..self.rounds).for_each(|round| self.record(slot, round));
        self.write_row(slot, values);
    }

    #[inline]
    fn write_row(&mut self, slot: Slot, values: impl Iterator<Item = P::Value> + Clone) {
        let (local, old) = (self.layout.local(slot), self.find(slot));
        let add = |bits, (round, value)| Some(bits | summarised(round, value)?);
        if P::HAS_FEW_VALUES
            && let Some(bits) = values.clone().enumerate().try_fold(0, add)
        {
            self.free.extend(old.map(|start| Checked::new((start / self.rounds) as u32)));
            self.summaries[local] = Summary::new(bits);
            return;
        }
        let start = old.unwrap_or_else(|_| {
            let number = self.free.pop().map_or(self.cells.len() / self.rounds, |number| number.get() as usize);
            self.cells.grow((number + 1) * self.rounds);
            self.summaries[local] = Summary::new(HAS_CELLS | number as u64);
            number * self.rounds
        });
        self.cells[start..start + self.rounds].iter_mut().zip(values).for_each(|(cell, it)| *cell = Checked::new(it));
    }

    /// Gives a slot zeros in every round.
    #[inline]
    pub(super) fn clear(&mut self, slot: Slot) {
        if self.find(slot) != Err(0) {
            self.set_row(slot, std::iter::repeat_n(Zeroable::zeroed(), self.rounds));
        }
    }

    /// Notes that a slot's vertex is new. What an earlier one left there is forgotten.
    pub(super) fn create(&mut self, slot: Slot) {
        self.clear(slot);
        self.created.insert(self.layout.local(slot) as Slot);
    }

    #[inline(always)]
    pub(super) fn is_created(&self, slot: Slot) -> bool {
        self.created.contains(self.layout.local(slot) as Slot)
    }

    pub(super) fn end_superstep(&mut self) {
        self.created.clear();
    }

    /// Prepares for the other two prefetches.
    #[inline(always)]
    pub(super) fn fetch_summary(&self, slot: Slot) {
        if P::HAS_FEW_VALUES {
            fetch(self.summaries.as_ptr().wrapping_add(self.layout.local(slot)));
        }
    }

    #[inline(always)]
    pub(super) fn fetch_row(&self, slot: Slot) {
        if let Some(start) = self.guess(slot) {
            fetch_bytes(self.cells.as_ptr().wrapping_add(start), self.rounds * size_of::<Cell<P::Value>>());
        }
    }

    #[inline(always)]
    pub(super) fn fetch_value(&self, slot: Slot, round: usize) {
        if let Some(start) = self.guess(slot) {
            let cell = self.cells.as_ptr().wrapping_add(start + round);
            // It may lie across two lines.
            fetch(cell);
            fetch(cell.wrapping_add(1).cast::<u8>().wrapping_sub(1));
        }
    }

    /// Where a slot's cells start, or else the bytes of its summary.
    #[inline(always)]
    fn find(&self, slot: Slot) -> Result<usize, u64> {
        let local = self.layout.local(slot);
        if !P::HAS_FEW_VALUES {
            return Ok(local * self.rounds);
        }
        let bits = self.summaries[local].get();
        if bits & HAS_CELLS == 0 { Err(bits) } else { Ok(bits as u32 as usize * self.rounds) }
    }

    /// The first of those, without a check.
    #[inline(always)]
    fn guess(&self, slot: Slot) -> Option<usize> {
        let local = self.layout.local(slot);
        if !P::HAS_FEW_VALUES {
            return Some(local * self.rounds);
        }
        let Summary(bits) = *self.summaries.get(local)?;
        if bits & HAS_CELLS == 0 { None } else { Some(bits as u32 as usize * self.rounds) }
    }
}

/// The values of every lane, for a phase that only reads them.
pub(super) struct AllValues<'a, P: Program> {
    layout: Layout,
    by_lane: &'a [Values<P>],
}

impl<P: Program> Clone for AllValues<'_, P> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<P: Program> Copy for AllValues<'_, P> {}

impl<'a, P: Program> AllValues<'a, P> {
    pub(super) fn new(by_lane: &'a [Values<P>]) -> Self {
        Self { layout: by_lane[0].layout, by_lane }
    }

    /// Those of the lane that a slot is in.
    #[inline(always)]
    pub(super) fn of(self, slot: Slot) -> &'a Values<P> {
        &self.by_lane[self.layout.lane_of(slot)]
    }

    #[inline(always)]
    pub(super) fn get(self, slot: Slot, round: usize) -> P::Value {
        self.of(slot).get(slot, round)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::rounds::fixture::{flip, is_noticed, one_or_two};
    use crate::rounds::tests::probe::Probe;

    fn with_one_value<const HAS_FEW_VALUES: bool>() -> Values<Probe<HAS_FEW_VALUES, 0>> {
        let mut values = Values::new(Layout::new(1), 2);
        values.grow(3);
        values.set(0, 1, bytemuck::cast([1_u8, 2, 3]));
        values
    }

    proptest! {
        #[test]
        fn values_come_back_exactly_and_only_the_rows_that_need_cells_have_any(
            rounds in 1..8_usize,
            writes in prop::collection::vec((0..3_u32, 0..8_usize, prop_oneof![4 => Just([0, 0, 0]), 2 => Just([9, 0, 0]), 1 => any::<[u8; 3]>()]), 1..80),
        ) {
            let (mut values, mut model) = (Values::<Probe<true, 0>>::new(Layout::new(1), rounds), [[[0_u8; 3]; 8]; 3]);
            values.grow(3);
            for (slot, round, bytes) in writes {
                let (round, value, row) = (round % rounds, bytemuck::cast(bytes), &mut model[slot as usize]);
                let was_loud = *row != [[0; 3]; 8];
                row[round] = bytes;
                let is_loud = *row != [[0; 3]; 8];
                prop_assert_eq!(values.row(slot).is_loud_with(round, value), is_loud);
                prop_assert_eq!(values.set(slot, round, value), (is_loud != was_loud).then_some(is_loud));
                for (slot, row) in (0..).zip(&model) {
                    prop_assert!((0..rounds).all(|round| bytes_of(&values.get(slot, round)) == row[round]));
                }
                let is_large = |row: &&[[u8; 3]; 8]| row[5..] != [[0; 3]; 3] || row.iter().any(|it| it[1..] != [0, 0]);
                prop_assert_eq!(values.cells.len() / rounds - values.free.len(), model.iter().filter(is_large).count());
            }
        }
    }

    #[test]
    fn a_value_or_a_summary_that_has_changed_is_not_read() {
        for bits in one_or_two(8 * 7..8 * 14) {
            let mut values = with_one_value::<false>();
            bits.iter().for_each(|&bit| flip(&mut values.cells, bit));
            assert!(is_noticed(|| values.get(0, 1)) && is_noticed(|| values.row(0).get(1)));
        }
        for (bits, slot) in one_or_two(0..64).flat_map(|bits| [(bits.clone(), 0), (bits, 1)]) {
            let mut values = with_one_value::<true>();
            bits.iter().for_each(|&bit| flip(&mut values.summaries[slot..], bit));
            assert!(is_noticed(|| values.get(slot as Slot, 1)));
        }
    }
}
