//! A row of items for each slot, where equal rows are kept once.
//!
//! In a program that looks for something rare, nearly all vertices go through the same few values. A slot then needs only
//! the number of its row, so one cache line has all the rounds of a dozen slots, and the common rows never leave the
//! cache. A row is never changed while a slot has it: a write gives the slot another.

use std::sync::Arc;

use bytemuck::Pod;
use hashbrown::HashTable;
use tidewater_graph::{Checked, Renumbering, Slot, ensure_parity, prefetch};
use tidewater_model::hash::{TableKey, checksum};

type RowNumber = u32;

/// The row of every slot that was never set. Its users are not counted, and it is never freed.
const FIRST_ROW: RowNumber = 0;

/// A slot that was never set has zeros.
pub(super) struct SharedRows<T> {
    by_slot: Vec<Checked<RowNumber>>,
    /// The numbers as they were before each compaction that is still being followed, oldest first. They stand for every
    /// slot beyond `by_slot`.
    unmoved: Vec<Unmoved>,
    /// What those left behind, whose rows have yet to lose a user.
    dropped: Vec<Vec<Checked<RowNumber>>>,
    width: usize,
    /// The rows, end to end.
    items: Vec<Checked<T>>,
    /// How many slots have each row.
    users: Vec<Checked<u32>>,
    unused: Vec<Checked<RowNumber>>,
    /// Finds a row by its items. What it finds is compared with them, so it needs no check of its own.
    by_items: HashTable<RowNumber>,
    seed: u64,
    /// The row that is being looked for.
    draft: Vec<Checked<T>>,
}

struct Unmoved {
    renumbering: Arc<Renumbering>,
    by_slot: Vec<Checked<RowNumber>>,
}

/// One column of [`SharedRows`], which a loop can keep in registers.
#[derive(Clone, Copy)]
pub(super) struct SharedColumn<'a, T> {
    by_slot: &'a [Checked<RowNumber>],
    unmoved: &'a Vec<Unmoved>,
    /// From the first row's item in this column on.
    items: &'a [Checked<T>],
    width: usize,
}

impl<T: Pod> SharedColumn<'_, T> {
    #[inline(always)]
    pub(super) fn get(self, slot: Slot) -> T {
        self.items[row_of(self.by_slot, self.unmoved, slot) as usize * self.width].get()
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
            items: vec![Checked::default(); width],
            users: vec![Checked::new(1)],
            unused: Vec::new(),
            by_items: HashTable::new(),
            seed: TableKey::default().hash(0),
            draft: Vec::new(),
        };
        rows.index_all();
        rows
    }

    pub(super) fn width(&self) -> usize {
        self.width
    }

    #[inline(always)]
    pub(super) fn column(&self, column: usize) -> SharedColumn<'_, T> {
        SharedColumn { by_slot: &self.by_slot, unmoved: &self.unmoved, items: &self.items[column..], width: self.width }
    }

    /// Returns the old item.
    #[inline(always)]
    pub(super) fn set(&mut self, column: usize, slot: Slot, item: T) -> T {
        let old = self.column(column).get(slot);
        if bytemuck::bytes_of(&old) != bytemuck::bytes_of(&item) {
            self.change(slot, |row| row[column] = Checked::new(item));
        }
        old
    }

    /// Sets a slot's item in every column.
    pub(super) fn set_row(&mut self, slot: Slot, items: impl IntoIterator<Item = T>) {
        self.change(slot, |row| row.iter_mut().zip(items).for_each(|(kept, item)| *kept = Checked::new(item)));
    }

    /// Gives every slot the item that it has in the column before. Rows that become equal by this are not merged.
    pub(super) fn repeat_previous(&mut self, column: usize) {
        self.items.chunks_mut(self.width).for_each(|row| row[column] = row[column - 1]);
        self.index_all();
    }

    /// Follows a compaction, without moving any number yet.
    pub(super) fn compact(&mut self, renumbering: &Arc<Renumbering>) {
        self.unmoved.push(Unmoved { renumbering: Arc::clone(renumbering), by_slot: std::mem::take(&mut self.by_slot) });
    }

    /// Moves numbers to their new slots, and takes their count from `budget`, until none or nothing is left. Only the slots
    /// that `is_kept` keep their rows.
    pub(super) fn continue_compaction(&mut self, slot_count: Slot, is_kept: impl Fn(Slot) -> bool, budget: &mut usize) {
        while !self.unmoved.is_empty() && *budget > 0 {
            let slot = self.by_slot.len() as Slot;
            if slot < slot_count {
                let number =
                    if is_kept(slot) { std::mem::take(self.number_mut(slot)) } else { Checked::new(FIRST_ROW) };
                self.by_slot.push(number);
                *budget -= 1;
            } else {
                self.dropped.extend(self.unmoved.drain(..).map(|unmoved| unmoved.by_slot));
            }
        }
        while let (Some(numbers), 1..) = (self.dropped.last_mut(), *budget) {
            match numbers.pop() {
                Some(number) => self.release(number.get()),
                None => drop(self.dropped.pop()),
            }
            *budget -= 1;
        }
    }

    /// Every write to a slot comes through here.
    #[inline(never)]
    fn change(&mut self, slot: Slot, edit: impl FnOnce(&mut [Checked<T>])) {
        let old = row_of(&self.by_slot, &self.unmoved, slot);
        row(&self.items, self.width, old).clone_into(&mut self.draft);
        edit(&mut self.draft);
        let new = self.find_or_add_draft();
        *self.number_mut(slot) = Checked::new(new);
        if new != FIRST_ROW {
            self.users[new as usize].update(|users| users + 1);
        }
        self.release(old);
    }

    #[inline]
    fn number_mut(&mut self, mut slot: Slot) -> &mut Checked<RowNumber> {
        let mut numbers = &mut self.by_slot;
        for unmoved in self.unmoved.iter_mut().rev() {
            if slot as usize >= numbers.len() {
                slot = unmoved.renumbering.old_slot(slot);
                numbers = &mut unmoved.by_slot;
            }
        }
        if slot as usize >= numbers.len() {
            numbers.resize(slot as usize + 1, Checked::new(FIRST_ROW));
        }
        &mut numbers[slot as usize]
    }

    #[inline]
    fn release(&mut self, number: RowNumber) {
        if number != FIRST_ROW {
            self.users[number as usize].update(|users| users - 1);
            if self.users[number as usize].get() == 0 {
                self.free(number);
            }
        }
    }

    fn free(&mut self, number: RowNumber) {
        let hash = hash(self.seed, row(&self.items, self.width, number));
        let entry = self.by_items.find_entry(hash, |&found| found == number);
        ensure_parity(entry.map(|entry| entry.remove()).is_ok());
        self.unused.push(Checked::new(number));
    }

    fn find_or_add_draft(&mut self) -> RowNumber {
        let Self { width, items, users, unused, by_items, seed, draft, .. } = self;
        let wanted = hash(*seed, draft);
        if let Some(&number) = by_items.find(wanted, |&number| bytes(row(items, *width, number)) == bytes(draft)) {
            ensure_parity(users[number as usize].get() > 0);
            return number;
        }
        let number = unused.pop().map_or(users.len() as RowNumber, Checked::get);
        if number as usize == users.len() {
            users.push(Checked::new(0));
            items.extend_from_slice(draft);
        } else {
            items[number as usize * *width..][..*width].copy_from_slice(draft);
        }
        by_items.insert_unique(wanted, number, |&number| hash(*seed, row(items, *width, number)));
        number
    }

    fn index_all(&mut self) {
        let hash = |number: &RowNumber| hash(self.seed, row(&self.items, self.width, *number));
        self.by_items.clear();
        for (number, _) in (0..).zip(&self.users).filter(|(_, users)| users.get() > 0) {
            self.by_items.insert_unique(hash(&number), number, hash);
        }
    }
}

#[inline(always)]
fn row_of(by_slot: &[Checked<RowNumber>], unmoved: &[Unmoved], slot: Slot) -> RowNumber {
    match by_slot.get(slot as usize) {
        Some(number) => number.get(),
        None => unmoved_row_of(unmoved, slot),
    }
}

#[cold]
#[inline(never)]
fn unmoved_row_of(unmoved: &[Unmoved], slot: Slot) -> RowNumber {
    let Some((last, earlier)) = unmoved.split_last() else { return FIRST_ROW };
    row_of(&last.by_slot, earlier, last.renumbering.old_slot(slot))
}

#[inline]
fn row<T>(items: &[T], width: usize, number: RowNumber) -> &[T] {
    &items[number as usize * width..][..width]
}

#[inline]
fn bytes<T: Pod>(row: &[T]) -> &[u8] {
    bytemuck::cast_slice(row)
}

#[inline]
fn hash<T: Pod>(seed: u64, row: &[T]) -> u64 {
    checksum(seed, bytes(row))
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
    fn equal_rows_are_kept_once_and_unused_ones_are_used_again() {
        let mut rows = SharedRows::<u16>::new(3);
        for item in 1..100 {
            (0..1_000).for_each(|slot| _ = rows.set(1, slot, item));
        }
        assert_eq!((rows.users.len(), rows.by_items.len()), (3, 2));

        rows.compact(&Arc::new(Renumbering::new(vec![5], 1_000)));
        rows.continue_compaction(1, |_| false, &mut 2_000);
        assert_eq!(rows.by_items.len(), 1, "the slots that a compaction drops let go of their rows");
    }

    #[test]
    fn no_two_changed_bits_of_a_number_or_an_item_are_read_even_after_a_write_beside_them() {
        let number_bits = 8 * size_of::<Checked<RowNumber>>();
        for last in 0..number_bits + 8 * size_of::<Checked<u16>>() {
            for first in 0..=last {
                let mut rows = SharedRows::<u16>::new(2);
                (0..4).for_each(|slot| rows.set_row(slot, [slot as u16 + 1, 7]));
                for &bit in &[first, last][usize::from(first == last)..] {
                    match bit.checked_sub(number_bits) {
                        None => flip(&mut rows.by_slot, bit),
                        Some(bit) => flip(&mut rows.items[2..], bit),
                    }
                }
                assert!(is_noticed(|| rows.column(0).get(0)));
                assert!(is_noticed(|| (rows.set(1, 0, 8), rows.column(0).get(0))));
            }
        }
    }
}
