//! A row of items for each slot, where equal rows are kept once.
//!
//! In a program that looks for something rare, nearly all vertices go through the same few values. A slot then needs only
//! the number of its row, so one cache line has all the rounds of a dozen slots, and the common rows never leave the
//! cache. A row is never changed while a slot has it: a write gives the slot another.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice};
use hashbrown::HashTable;
use tidewater_graph::{CannotUndo, Checked, Renumbering, Slot, UndoLog, UndoStep, check, ensure_parity, prefetch};
use tidewater_model::hash::{TableKey, checksum};
use tidewater_protocol::containment::broken_rule;

/// So many bits of parity cover the other 26 of a [`RowTag`].
const PARITY_BITS: u32 = 6;
const ROWS_MAX: usize = 1 << (u32::BITS - PARITY_BITS);
/// Rows are kept in pages, since one growing vector would now and then need room for all of them twice.
const PAGE_ROWS: usize = if cfg!(test) { 4 } else { 4096 };

/// The row of every slot that was never set. Its users are not counted, and it is never freed.
const FIRST_ROW: RowTag = RowTag(0);

/// A row's number above its parity. Any two differ in at least four bits.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
struct RowTag(u32);

impl RowTag {
    #[inline]
    fn new(number: usize) -> Self {
        Self((number as u32) << PARITY_BITS | u32::from(check::of_word((number as u32).into())))
    }

    #[inline]
    fn number(self) -> usize {
        ensure_parity(self == Self::new(self.unchecked_number()));
        self.unchecked_number()
    }

    #[inline(always)]
    fn unchecked_number(self) -> usize {
        (self.0 >> PARITY_BITS) as usize
    }
}

/// An item with its CRC, to which its row's tag is added by exclusive or. So one comparison checks both the item and
/// the tag that led to it.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Entry<T> {
    item: T,
    check: u32,
}

impl<T: Pod> Entry<T> {
    /// One that is in no row yet.
    #[inline(always)]
    fn new(item: T) -> Self {
        Self { item, check: check::crc(0, bytes_of(&item)) }
    }

    /// Puts it into a row, or takes it out. A changed bit stays noticeable. The tag goes in twice, since a single changed bit
    /// of an item or a check alters an odd number of bits, which an even number cannot cancel.
    #[inline(always)]
    fn toggled(self, row: RowTag) -> Self {
        Self { check: self.check ^ row.0 ^ row.0 << 16, ..self }
    }
}

#[derive(Clone, Copy, Default)]
struct RowState {
    /// How many slots have the row.
    users: Checked<u32>,
    /// If this changes, the row is not found when it is freed, which is noticed then.
    hash: u64,
}

/// A slot that was never set has zeros.
pub(super) struct SharedRows<T> {
    by_slot: Vec<RowTag>,
    /// The numbers as they were before each compaction that is still being followed, oldest first. They stand for every
    /// slot beyond `by_slot`.
    unmoved: Vec<Unmoved>,
    /// What those left behind, whose rows have yet to lose a user.
    dropped: Vec<Vec<RowTag>>,
    width: usize,
    /// Each has its rows end to end.
    pages: Vec<Vec<Entry<T>>>,
    states: Vec<RowState>,
    unused: Vec<RowTag>,
    /// Finds a row by its items. What it finds is compared with them, so it needs no check of its own.
    by_items: HashTable<RowTag>,
    seed: u64,
    /// The row that is being looked for.
    draft: Vec<Entry<T>>,
    /// The old row, the column and the new row of the last [`SharedRows::set`], while both rows stay as they are. In a full
    /// run nearly every slot takes the same step as the one before.
    last_step: Checked<[u32; 3]>,
    /// The rows that slots had. Each record counts as a user of its row.
    undo: UndoLog<(Slot, RowTag)>,
}

struct Unmoved {
    renumbering: Arc<Renumbering>,
    by_slot: Vec<RowTag>,
}

/// One column of [`SharedRows`], which a loop can keep in registers.
#[derive(Clone, Copy)]
pub(super) struct SharedColumn<'a, T> {
    by_slot: &'a [RowTag],
    unmoved: &'a Vec<Unmoved>,
    pages: &'a [Vec<Entry<T>>],
    column: usize,
    width: usize,
}

impl<T: Pod> SharedColumn<'_, T> {
    #[inline(always)]
    pub(super) fn get(self, slot: Slot) -> T {
        let row = row_of(self.by_slot, self.unmoved, slot);
        // No other tag becomes this one by fewer than four changed bits.
        if row == FIRST_ROW {
            return T::zeroed();
        }

        let number = row.unchecked_number();
        let entry =
            self.pages.get(number / PAGE_ROWS).and_then(|it| it.get(number % PAGE_ROWS * self.width + self.column));
        let Entry { item, check } = entry.copied().unwrap_or_else(|| {
            ensure_parity(false);
            Entry::zeroed()
        });
        ensure_parity(Entry::new(item).toggled(row).check == check);
        item
    }

    #[inline(always)]
    pub(super) fn prefetch(self, slot: Slot) {
        if let Some(number) = self.by_slot.get(slot as usize) {
            prefetch(number);
        }
    }
}

impl<T: Pod> SharedRows<T> {
    pub(super) fn new(width: usize) -> Self {
        let mut rows = Self {
            by_slot: Vec::new(),
            unmoved: Vec::new(),
            dropped: Vec::new(),
            width,
            pages: vec![vec![Entry::zeroed(); width]],
            states: vec![RowState { users: Checked::new(1), hash: 0 }],
            unused: Vec::new(),
            by_items: HashTable::new(),
            seed: TableKey::default().hash(0),
            draft: Vec::new(),
            last_step: Checked::default(),
            undo: UndoLog::default(),
        };
        rows.index_all();
        rows
    }

    pub(super) fn width(&self) -> usize {
        self.width
    }

    #[inline(always)]
    pub(super) fn column(&self, column: usize) -> SharedColumn<'_, T> {
        SharedColumn { by_slot: &self.by_slot, unmoved: &self.unmoved, pages: &self.pages, column, width: self.width }
    }

    /// Returns the old item.
    #[inline(always)]
    pub(super) fn set(&mut self, column: usize, slot: Slot, item: T) -> T {
        let old = self.column(column).get(slot);
        if bytes_of(&old) != bytes_of(&item) {
            self.step(column, slot, item);
        }
        old
    }

    /// Sets a slot's item in every column.
    pub(super) fn set_row(&mut self, slot: Slot, items: impl IntoIterator<Item = T>) {
        self.draft.clear();
        self.draft.extend(items.into_iter().take(self.width).map(Entry::new));
        let new = self.find_or_add_draft();
        self.assign(slot, new);
    }

    /// Gives every slot the item that it has in the column before. Rows that become equal by this are not merged.
    pub(super) fn repeat_previous(&mut self, column: usize) {
        self.pages
            .iter_mut()
            .flat_map(|page| page.chunks_mut(self.width))
            .for_each(|row| row[column] = row[column - 1]);
        self.index_all();
    }

    pub(super) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        let mut undo = std::mem::take(&mut self.undo);
        if step != UndoStep::Undo {
            undo.records_mut().iter().for_each(|&(_, old)| self.release(old));
        }
        self.undo = undo.step(step, |(slot, old)| {
            self.assign(slot, old);
            self.release(old);
        })?;
        Ok(())
    }

    /// Follows a compaction, without moving any number yet.
    pub(super) fn compact(&mut self, renumbering: &Arc<Renumbering>) {
        self.undo.note_compaction();
        self.unmoved.push(Unmoved { renumbering: Arc::clone(renumbering), by_slot: std::mem::take(&mut self.by_slot) });
    }

    /// Moves numbers to their new slots, and takes their count from `budget`, until none or nothing is left. Only the slots
    /// that `is_kept` keep their rows.
    pub(super) fn continue_compaction(&mut self, slot_count: Slot, is_kept: impl Fn(Slot) -> bool, budget: &mut usize) {
        while !self.unmoved.is_empty() && *budget > 0 {
            let slot = self.by_slot.len() as Slot;
            if slot < slot_count {
                let number =
                    if is_kept(slot) { std::mem::replace(self.number_mut(slot), FIRST_ROW) } else { FIRST_ROW };
                self.by_slot.push(number);
                *budget -= 1;
            } else {
                self.dropped.extend(self.unmoved.drain(..).map(|unmoved| unmoved.by_slot));
            }
        }
        while let (Some(numbers), 1..) = (self.dropped.last_mut(), *budget) {
            match numbers.pop() {
                Some(number) => self.release(number),
                None => drop(self.dropped.pop()),
            }
            *budget -= 1;
        }
        let tolerated = PAGE_ROWS.max(self.states.len() / 2).max(self.by_slot.len() / 16);
        if self.unused.len() > tolerated && self.unmoved.is_empty() && self.dropped.is_empty() {
            self.drop_unused_rows();
        }
    }

    /// Gives their memory back. It reads every slot, so it waits until they take more room than the slots do.
    #[cold]
    fn drop_unused_rows(&mut self) {
        let mut old = std::mem::replace(self, Self::new(self.width));
        let mut new_rows = vec![FIRST_ROW; old.states.len()];
        for (number, new) in new_rows.iter_mut().enumerate().skip(1) {
            if let users @ 1.. = old.states[number].users.get() {
                old.copy_to_draft(RowTag::new(number));
                self.draft.clone_from(&old.draft);
                *new = self.find_or_add_draft();
                self.states[new.number()].users.update(|others| others + users);
            }
        }
        self.by_slot = old.by_slot;
        self.undo = old.undo;
        let recorded = self.undo.records_mut().iter_mut().map(|(_, row)| row);
        self.by_slot.iter_mut().chain(recorded).for_each(|row| *row = new_rows[row.number()]);
    }

    #[inline(never)]
    fn step(&mut self, column: usize, slot: Slot, item: T) {
        let old = row_of(&self.by_slot, &self.unmoved, slot);
        let [from, changed, to] = self.last_step.get();
        if [from, changed] == [old.0, column as u32]
            && bytes_of(&entries_of(&self.pages, self.width, RowTag(to))[column])
                == bytes_of(&Entry::new(item).toggled(RowTag(to)))
        {
            return self.assign(slot, RowTag(to));
        }
        self.copy_to_draft(old);
        self.draft[column] = Entry::new(item);
        let new = self.find_or_add_draft();
        self.last_step = Checked::new([old.0, column as u32, new.0]);
        self.assign(slot, new);
    }

    /// Every write to a slot comes through here.
    #[inline]
    fn assign(&mut self, slot: Slot, new: RowTag) {
        let old = std::mem::replace(self.number_mut(slot), new);
        if new != FIRST_ROW {
            self.states[new.number()].users.update(|users| users + 1);
        }
        if old != new && self.undo.is_recording() {
            self.undo.record(|| (slot, old));
        } else {
            self.release(old);
        }
    }

    #[inline]
    fn number_mut(&mut self, mut slot: Slot) -> &mut RowTag {
        let mut numbers = &mut self.by_slot;
        for unmoved in self.unmoved.iter_mut().rev() {
            if slot as usize >= numbers.len() {
                slot = unmoved.renumbering.old_slot(slot);
                numbers = &mut unmoved.by_slot;
            }
        }
        if slot as usize >= numbers.len() {
            numbers.resize(slot as usize + 1, FIRST_ROW);
        }
        &mut numbers[slot as usize]
    }

    #[inline]
    fn release(&mut self, row: RowTag) {
        if row == FIRST_ROW {
            return;
        }
        let state = &mut self.states[row.number()];
        state.users.update(|users| users - 1);
        if state.users.get() == 0 {
            let entry = self.by_items.find_entry(state.hash, |&found| found == row);
            ensure_parity(entry.map(|entry| entry.remove()).is_ok());
            self.unused.push(row);
            self.last_step = Checked::default();
        }
    }

    #[inline]
    fn copy_to_draft(&mut self, row: RowTag) {
        self.draft.clear();
        self.draft.extend(entries_of(&self.pages, self.width, row).iter().map(|it| it.toggled(row)));
    }

    fn find_or_add_draft(&mut self) -> RowTag {
        let Self { width, pages, states, unused, by_items, seed, draft, .. } = self;
        let hash = checksum(*seed, cast_slice(draft));
        let is_equal = |&row: &RowTag| {
            let kept = entries_of(pages, *width, row).iter().map(|entry| entry.toggled(row));
            kept.zip(&*draft).all(|(kept, wanted)| bytes_of(&kept) == bytes_of(wanted))
        };
        if let Some(&row) = by_items.find(hash, is_equal) {
            ensure_parity(states[row.unchecked_number()].users.get() > 0);
            return row;
        }
        let row = unused.pop().unwrap_or_else(|| {
            if states.len() == ROWS_MAX {
                broken_rule("a program whose vertices nearly all differ must not declare `HAS_FEW_VALUES`");
            }
            pages.resize_with(states.len() / PAGE_ROWS + 1, Vec::new);
            pages[states.len() / PAGE_ROWS].extend_from_slice(draft);
            states.push(RowState::default());
            RowTag::new(states.len() - 1)
        });
        let number = row.number();
        let entries = &mut pages[number / PAGE_ROWS][number % PAGE_ROWS * *width..];
        entries.iter_mut().zip(&*draft).for_each(|(kept, new)| *kept = new.toggled(row));
        self.index(row, hash);
        row
    }

    fn index(&mut self, row: RowTag, hash: u64) {
        self.states[row.number()].hash = hash;
        self.by_items.insert_unique(hash, row, |row| self.states[row.number()].hash);
    }

    fn index_all(&mut self) {
        self.by_items.clear();
        self.last_step = Checked::default();
        for row in (0..self.states.len()).map(RowTag::new) {
            if self.states[row.number()].users.get() > 0 {
                self.copy_to_draft(row);
                self.index(row, checksum(self.seed, cast_slice(&self.draft)));
            }
        }
    }
}

#[inline]
fn entries_of<T>(pages: &[Vec<Entry<T>>], width: usize, row: RowTag) -> &[Entry<T>] {
    let number = row.number();
    &pages[number / PAGE_ROWS][number % PAGE_ROWS * width..][..width]
}

#[inline(always)]
fn row_of(by_slot: &[RowTag], unmoved: &[Unmoved], slot: Slot) -> RowTag {
    match by_slot.get(slot as usize) {
        Some(&row) => row,
        None => unmoved_row_of(unmoved, slot),
    }
}

#[cold]
#[inline(never)]
fn unmoved_row_of(unmoved: &[Unmoved], slot: Slot) -> RowTag {
    let Some((last, earlier)) = unmoved.split_last() else { return FIRST_ROW };
    row_of(&last.by_slot, earlier, last.renumbering.old_slot(slot))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::rounds::fixture::{flip, is_noticed};

    const SLOTS: usize = 20;

    fn contents(rows: &SharedRows<u16>) -> [[u16; 3]; SLOTS] {
        std::array::from_fn(|slot| [0, 1, 2].map(|column| rows.column(column).get(slot as Slot)))
    }

    proptest! {
            #[test]
            fn it_reads_like_a_plain_table(steps in prop::collection::vec((0..20, 0..3_usize, 0..SLOTS, 0..3_u16), 0..300)) {
                let mut rows = SharedRows::new(3);
                let mut table = [[0; 3]; SLOTS];
                for (kind, column, slot, item) in steps {
                    match kind {
                        0 => {
                            let reversed = Renumbering::new((0..SLOTS as Slot).rev().collect(), SLOTS as Slot);
                            rows.compact(&Arc::new(reversed));
                            table.reverse();
                        }
                        1 => {
                            rows.repeat_previous(2);
                            table.iter_mut().for_each(|row| row[2] = row[1]);
                        }
                        3 | 4 => rows.continue_compaction(SLOTS as Slot, |_| true, &mut (2 * slot)),
    2 => {
                            rows.set_row(slot as Slot, [item; 3]);
                            table[slot] = [item; 3];
                        }
                        _ => {
                            let old = std::mem::replace(&mut table[slot][column], item);
                            prop_assert_eq!(rows.set(column, slot as Slot, item), old);
                        }
                    }
                    prop_assert_eq!(contents(&rows), table);
                }
            }
        }

    #[test]
    fn the_parity_of_every_number_fits_below_it() {
        assert!((0..ROWS_MAX.ilog2()).all(|bit| check::of_word(1 << bit) < 1 << PARITY_BITS));
    }

    #[test]
    fn equal_rows_are_kept_once_and_unused_ones_are_used_again() {
        let mut rows = SharedRows::<u16>::new(3);
        for item in 1..100 {
            (0..1_000).for_each(|slot| _ = rows.set(1, slot, item));
        }
        assert_eq!((rows.states.len(), rows.by_items.len()), (3, 2));

        rows.compact(&Arc::new(Renumbering::new(vec![5], 1_000)));
        rows.continue_compaction(1, |_| false, &mut 2_000);
        assert_eq!(rows.by_items.len(), 1, "the slots that a compaction drops let go of their rows");
    }

    #[test]
    fn the_memory_of_rows_that_nobody_has_any_more_is_given_back() {
        let mut rows = SharedRows::<u16>::new(3);
        (0..1_000).for_each(|slot| _ = rows.set(1, slot, slot as u16));
        (0..1_000).for_each(|slot| _ = rows.set(1, slot, 998 + slot as u16 % 2));
        rows.continue_compaction(1_000, |_| true, &mut 1);
        assert_eq!((rows.states.len(), rows.pages.len()), (3, 1));
        assert!((0..1_000).all(|slot| rows.set(1, slot, 0) == 998 + slot as u16 % 2));
        assert_eq!(rows.by_items.len(), 1, "the rows kept their counts of users");
    }

    #[test]
    fn no_two_changed_bits_of_a_number_or_an_item_are_read_even_after_a_write_beside_them() {
        let number_bits = 8 * size_of::<RowTag>();
        for last in 0..number_bits + 8 * size_of::<Entry<u16>>() {
            for first in 0..=last {
                let mut rows = SharedRows::<u16>::new(2);
                (0..4).for_each(|slot| rows.set_row(slot, [slot as u16 + 1, 7]));
                for &bit in &[first, last][usize::from(first == last)..] {
                    match bit.checked_sub(number_bits) {
                        None => flip(&mut rows.by_slot, bit),
                        Some(bit) => flip(&mut rows.pages[0][2..], bit),
                    }
                }
                assert!(is_noticed(|| rows.column(0).get(0)));
                assert!(is_noticed(|| (rows.set(1, 0, 8), rows.column(0).get(0))));
            }
        }
    }
}
