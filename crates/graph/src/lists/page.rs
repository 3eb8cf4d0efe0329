//! The short lists of neighbouring slots, end to end.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use crate::pages::ARC_BYTES;
use crate::parity::{Folded, ensure_parity, parity_of};
use crate::prefetch::{prefetch, prefetch_all};

pub(super) const PAGE_SLOTS: usize = 32;

/// The low bits of a list's check are its length modulo three, which no single bit of a start can leave as it is,
const LENGTH_MASK: u8 = 0b11;
/// or else this, for a list that is kept apart. The other bits are its items' parity.
const LONG: u8 = 3;

/// Where the lists lie is kept here and not with the items, so that it is dense enough to stay in the cache.
#[derive(Clone, Debug)]
#[repr(C)]
pub(super) struct Page<T> {
    /// Shared with pinned views. After the last list comes a little spare room.
    items: Arc<[T]>,
    checks: [u8; PAGE_SLOTS],
    starts: [u16; PAGE_SLOTS + 1],
}

impl<T: Folded> Page<T> {
    /// `long` has a bit for each slot whose list is kept apart.
    pub(super) fn new(items: &[T], starts: [u16; PAGE_SLOTS + 1], long: u32) -> Self {
        let checks = std::array::from_fn(|offset| {
            let list = &items[starts[offset].into()..starts[offset + 1].into()];
            if long >> offset & 1 == 1 { LONG } else { items_check(list) | length_check(list.len()) }
        });
        Self { items: join(&[items]), checks, starts }
    }

    pub(super) fn empty() -> Self {
        Self::new(&[], [0; PAGE_SLOTS + 1], 0)
    }

    /// The same page in a new block.
    pub(super) fn copied(&self) -> Self {
        Self { items: join(&[&self.items[..self.start(PAGE_SLOTS)]]), ..*self }
    }

    /// A list's length, unless it is kept apart. This does not read its items.
    #[inline]
    pub(super) fn length(&self, offset: usize) -> Option<usize> {
        let (start, end, check) = (self.starts[offset], self.starts[offset + 1], self.checks[offset]);
        let is_long = check == LONG && start == end;
        let length = usize::from(end.wrapping_sub(start));
        ensure_parity(is_long || start <= end && check & LENGTH_MASK == length_check(length));
        (!is_long).then_some(length)
    }

    /// A list, unless it is kept apart.
    #[inline]
    pub(super) fn short(&self, offset: usize) -> Option<&[T]> {
        self.length(offset)?;
        let list = self.peek(offset);
        ensure_parity(self.checks[offset] & !LENGTH_MASK == items_check(list));
        Some(list)
    }

    /// A list, which is empty if it is kept apart.
    #[inline]
    pub(super) fn list(&self, offset: usize) -> &[T] {
        self.short(offset).unwrap_or_default()
    }

    /// The same without a check.
    #[inline]
    pub(super) fn peek(&self, offset: usize) -> &[T] {
        &self.items[self.start(offset)..self.start(offset + 1)]
    }

    #[inline]
    pub(super) fn is_long(&self, offset: usize) -> bool {
        self.length(offset).is_none()
    }

    pub(super) fn set_long(&mut self, offset: usize, is_long: bool) {
        assert!(self.list(offset).is_empty(), "a list that is kept apart has nothing in its page");
        self.checks[offset] = if is_long { LONG } else { 0 };
    }

    #[inline]
    pub(super) fn prefetch(&self, offset: usize) {
        prefetch(&self.items);
        prefetch(&self.checks[offset]);
        prefetch(&self.starts[offset + 1]);
    }

    #[inline]
    pub(super) fn prefetch_for_change(&self, offset: usize) {
        // The count of references lies just before the first item.
        self.items.first().into_iter().for_each(prefetch);
        prefetch_all(&self.items[self.start(offset)..self.start(PAGE_SLOTS)]);
    }

    /// Replaces a stretch of one list.
    pub(super) fn splice(&mut self, offset: usize, stretch: Range<usize>, new: &[T]) {
        if stretch.is_empty() && new.is_empty() {
            return;
        }
        let list = self.list(offset);
        let parity = (self.checks[offset] & !LENGTH_MASK) ^ items_check(&list[stretch.clone()]) ^ items_check(new);
        self.checks[offset] = parity | length_check(list.len() + new.len() - stretch.len());
        let (start, end) = (self.start(offset) + stretch.start, self.start(offset) + stretch.end);
        let used = self.start(PAGE_SLOTS);
        let length = used + new.len() - stretch.len();
        // A page shrinks only once it is well inside a smaller block,
        // so that one near the line does not go back and forth.
        let fitting = length..=room::<T>(length + length / 16);
        match Arc::get_mut(&mut self.items).filter(|items| fitting.contains(&items.len())) {
            Some(items) => {
                if new.len() != stretch.len() {
                    items.copy_within(end..used, start + new.len());
                }
                items[start..start + new.len()].copy_from_slice(new);
            }
            None => self.items = join(&[&self.items[..start], new, &self.items[end..used]]),
        }
        let growth = (new.len() as u16).wrapping_sub(stretch.len() as u16);
        self.starts[offset + 1..].iter_mut().for_each(|start| *start = start.wrapping_add(growth));
    }

    #[inline]
    fn start(&self, offset: usize) -> usize {
        usize::from(self.starts[offset])
    }
}

#[inline]
fn length_check(length: usize) -> u8 {
    (length as u16 % 3) as u8
}

#[inline]
fn items_check<T: Folded>(items: &[T]) -> u8 {
    let parity = parity_of(items);
    (parity ^ parity << 6) & !LENGTH_MASK
}

/// Puts items end to end in a block of their own, whose remainder is their room to grow.
fn join<T: Copy>(parts: &[&[T]]) -> Arc<[T]> {
    let Some(&filler) = parts.iter().find_map(|part| part.first()) else { return Arc::default() };
    let mut items: Arc<[T]> = repeat_n(filler, room::<T>(parts.iter().map(|part| part.len()).sum())).collect();
    parts.iter().fold(Arc::make_mut(&mut items), |rest, part| {
        let (filled, rest) = rest.split_at_mut(part.len());
        filled.copy_from_slice(part);
        rest
    });
    items
}

/// How many items fit in the block that `length` of them would get. The allocator's sizes come four to a doubling, and
/// what it rounds up is paid for whether it is used or not.
fn room<T>(length: usize) -> usize {
    let bytes = ARC_BYTES + length * size_of::<T>();
    (bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(16)) - ARC_BYTES) / size_of::<T>()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parity::tests::{flip, is_noticed};

    /// The first list has five items, the second is kept apart, and the third has three.
    fn page() -> Page<u32> {
        let mut page = Page::empty();
        page.splice(2, 0..0, &[60, 70, 80]);
        page.splice(0, 0..0, &[10, 20, 30, 40, 50]);
        page.set_long(1, true);
        page
    }

    #[test]
    fn an_item_that_has_changed_is_neither_read_nor_written_over_even_in_a_copy() {
        for bit in 0..5 * 32 {
            let mut page = page();
            flip(Arc::make_mut(&mut page.items), bit);
            page.splice(2, 0..1, &[]);
            let mut page = page.copied();
            assert_eq!(page.list(2), [70, 80]);
            assert!(is_noticed(|| page.list(0).len()) && is_noticed(|| page.splice(0, 0..5, &[])));
        }
    }

    #[test]
    fn a_length_that_has_changed_is_not_read() {
        for bit in 0..4 * 16 {
            let (mut page, moved) = (page(), bit / 16);
            flip(&mut page.starts, bit);
            assert!((moved.saturating_sub(1)..=moved).all(|offset| is_noticed(|| page.length(offset))));
        }
        for bit in 0..4 * 8 {
            let mut page = page();
            flip(&mut page.checks, bit);
            assert!(is_noticed(|| page.list(bit / 8).len()));
        }
    }
}
