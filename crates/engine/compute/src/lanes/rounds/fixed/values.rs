//! What the vertices and mirrors of one lane show to their neighbours, in every round. Nothing else knows how that is stored.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::SlotSet;
use tidewater_lanes::{Checked, Layout, Slot, Table, fetch, fetch_bytes};
use tidewater_programs::{Program, is_same};

pub(super) type Cell<Value> = Checked<Value, u32>;

#[inline(always)]
pub(super) fn value_of<Value: Pod>(cell: Option<&Cell<Value>>) -> Value {
    if let Some(cell) = cell { cell.get() } else { Value::zeroed() }
}

/// A *row* has one slot's values, from the start to the last round but one. They lie together, since an edit of a tie
/// reads them all.
///
/// If the program [has few values](Program::HAS_FEW_VALUES), a row of zeros is not stored, and the slots with other rows
/// are *loud*. Otherwise each slot has the row of its own number.
#[repr(align(128))]
pub(super) struct Values<P: Program> {
    layout: Layout,
    rounds: usize,
    cells: Table<Cell<P::Value>>,
    /// For each slot, one more than the number of its row, or 0.
    numbers: Table<Checked<u32>>,
    free: Vec<Checked<u32>>,
    /// The vertices that this superstep has created, here or elsewhere, by their numbers in the lane. They had no values.
    created: SlotSet,
}

/// One slot's values. It is empty if they are not stored.
#[derive(Clone, Copy)]
pub(super) struct Row<'a, Value>(&'a [Cell<Value>]);

impl<Value: Pod> Row<'_, Value> {
    pub(super) const ZEROS: Self = Self(&[]);

    #[inline(always)]
    pub(super) fn get(self, round: usize) -> Value {
        value_of(self.0.get(round))
    }

    #[inline(always)]
    pub(super) fn is_stored(self) -> bool {
        !self.0.is_empty()
    }

    pub(super) fn is_zero(self) -> bool {
        self.0.iter().all(|cell| is_zero(cell.get()))
    }

    /// Whether the slot of a program with few values would be loud, if that round had this value.
    #[inline]
    pub(super) fn is_loud_with(self, round: usize, value: Value) -> bool {
        !is_zero(value) || self.0.iter().enumerate().any(|(other, cell)| other != round && !is_zero(cell.get()))
    }
}

#[inline(always)]
pub(super) fn is_zero<T: Pod>(value: T) -> bool {
    is_same(value, T::zeroed())
}

impl<P: Program> Values<P> {
    pub(super) fn new(layout: Layout, rounds: usize) -> Self {
        let (cells, numbers, free, created) = Default::default();
        Self { layout, rounds, cells, numbers, free, created }
    }

    /// What [`Values::grow`] takes for each slot.
    pub(super) fn slot_bytes(rounds: usize) -> usize {
        if P::HAS_FEW_VALUES { size_of::<Checked<u32>>() } else { rounds * size_of::<Cell<P::Value>>() }
    }

    /// Makes room for a lane with so many slots. The new ones have zeros.
    pub(super) fn grow(&mut self, slots: usize) {
        if P::HAS_FEW_VALUES {
            self.numbers.grow(slots);
        } else {
            self.cells.grow(slots * self.rounds);
        }
    }

    #[inline(always)]
    pub(super) fn row(&self, slot: Slot) -> Row<'_, P::Value> {
        let Some(start) = self.start(slot) else { return Row::ZEROS };
        Row(&self.cells[start..start + self.rounds])
    }

    #[inline(always)]
    pub(super) fn get(&self, slot: Slot, round: usize) -> P::Value {
        value_of(self.cell(slot, round))
    }

    /// Where a value is, unless it is a zero that is not stored.
    #[inline(always)]
    pub(super) fn cell(&self, slot: Slot, round: usize) -> Option<&Cell<P::Value>> {
        Some(&self.cells[self.start(slot)? + round])
    }

    /// Returns whether the slot is loud now, if that has changed.
    #[inline]
    pub(super) fn set(&mut self, slot: Slot, round: usize, value: P::Value) -> Option<bool> {
        let (start, flip) = match self.start(slot) {
            None if is_zero(value) => return None,
            None => (self.add_row(slot), Some(true)),
            Some(_) if P::HAS_FEW_VALUES && !self.row(slot).is_loud_with(round, value) => {
                self.clear(slot);
                return Some(false);
            }
            Some(start) => (start, None),
        };
        self.cells[start + round] = Checked::new(value);
        flip
    }

    /// Replaces a whole row with one that is not all zeros.
    #[inline]
    pub(super) fn set_row(&mut self, slot: Slot, values: impl Iterator<Item = P::Value>) {
        let start = self.start(slot).unwrap_or_else(|| self.add_row(slot));
        self.cells[start..start + self.rounds].iter_mut().zip(values).for_each(|(cell, it)| *cell = Checked::new(it));
    }

    /// Gives a slot zeros in every round.
    #[inline]
    pub(super) fn clear(&mut self, slot: Slot) {
        let Some(start) = self.start(slot) else { return };
        self.cells[start..start + self.rounds].fill(Zeroable::zeroed());
        if P::HAS_FEW_VALUES {
            self.free.push(std::mem::take(&mut self.numbers[self.layout.local(slot)]));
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
    pub(super) fn fetch_number(&self, slot: Slot) {
        if P::HAS_FEW_VALUES {
            fetch(self.numbers.as_ptr().wrapping_add(self.layout.local(slot)));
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

    #[inline(always)]
    fn start(&self, slot: Slot) -> Option<usize> {
        let local = self.layout.local(slot);
        if !P::HAS_FEW_VALUES {
            return Some(local * self.rounds);
        }
        let number = self.numbers[local];
        // Zeros have a check of zero, so most slots need no other test.
        if is_zero(number) { None } else { Some((number.get() as usize - 1) * self.rounds) }
    }

    /// The same without a check.
    #[inline(always)]
    fn guess(&self, slot: Slot) -> Option<usize> {
        let local = self.layout.local(slot);
        let row = if P::HAS_FEW_VALUES { (self.numbers.get(local)?.peek() as usize).checked_sub(1)? } else { local };
        Some(row * self.rounds)
    }

    fn add_row(&mut self, slot: Slot) -> usize {
        let number = self.free.pop().unwrap_or_else(|| {
            self.cells.grow(self.cells.len() + self.rounds);
            Checked::new((self.cells.len() / self.rounds) as u32)
        });
        self.numbers[self.layout.local(slot)] = number;
        (number.get() as usize - 1) * self.rounds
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
    use super::*;
    use crate::lanes::rounds::tests::probe::{Probe, Value};
    use crate::rounds::fixture::{flip, is_noticed, one_or_two};

    fn with_one_value<const HAS_FEW_VALUES: bool>() -> (Values<Probe<HAS_FEW_VALUES, 0>>, Value) {
        let (mut values, value) = (Values::new(Layout::new(1), 2), bytemuck::cast([1_u8, 2, 3]));
        values.grow(3);
        values.set(0, 1, value);
        (values, value)
    }

    #[test]
    fn a_slot_is_loud_while_any_round_is_not_zero_and_its_row_is_then_used_again() {
        let ((mut values, value), zero) = (with_one_value::<true>(), Value::zeroed());
        let flips = [(2, 0, zero), (0, 0, value), (0, 1, zero), (0, 0, zero), (2, 0, value)];
        let flips = flips.map(|(slot, round, value)| values.set(slot, round, value));
        assert_eq!(flips, [None, None, None, Some(false), Some(true)]);
        assert!(values.cells.len() == 2 && values.row(0).is_zero() && is_zero(values.get(2, 1)));
    }

    #[test]
    fn a_value_or_a_row_number_that_has_changed_is_not_read() {
        for bits in one_or_two(8 * 7..8 * 14) {
            let mut values = with_one_value::<false>().0;
            bits.iter().for_each(|&bit| flip(&mut values.cells, bit));
            assert!(is_noticed(|| values.get(0, 1)) && is_noticed(|| values.row(0).get(1)));
        }
        for bits in one_or_two(0..8 * 5) {
            let mut values = with_one_value::<true>().0;
            bits.iter().for_each(|&bit| flip(&mut values.numbers, bit));
            assert!(is_noticed(|| values.get(0, 1)));
        }
    }
}
