//! The short lists of neighbouring slots, end to end.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use super::SHORT_ITEMS_MAX;
use crate::pages::ARC_BYTES;
use crate::parity::{Folded, ensure_parity};
use crate::prefetch::{prefetch, prefetch_all};

pub(super) const PAGE_SLOTS: usize = 32;

/// A list's length is also kept modulo this, so that it can be checked without the items. No sum or difference of two
/// powers of two is a multiple of it below 2,047, which is longer than any list.
const LENGTH_MODULUS: usize = 23;
/// The remainder of each length that a list can have, with a bit of parity.
const LENGTH_CHECKS: [u8; SHORT_ITEMS_MAX + 2] = {
    let mut checks = [0; SHORT_ITEMS_MAX + 2];
    let mut length = 0;
    while length < checks.len() {
        checks[length] = with_parity_bit(length % LENGTH_MODULUS);
        length += 1;
    }
    checks
};
/// Stands in their place for a list that is kept apart. It differs from an empty list's in every bit.
const LONG: u8 = u8::MAX;

/// Where the lists lie is kept here and not with the items, so that it is dense enough to stay in the cache.
#[derive(Clone, Debug)]
#[repr(C)]
pub(super) struct Page<T> {
    /// Shared with pinned views. After the last list comes a little spare room.
    items: Arc<[T]>,
    length_checks: [u8; PAGE_SLOTS],
    starts: [u16; PAGE_SLOTS + 1],
    crcs: [u32; PAGE_SLOTS],
}

impl<T: Folded> Page<T> {
    /// `long` has a bit for each slot whose list is kept apart.
    pub(super) fn new(items: &[T], starts: [u16; PAGE_SLOTS + 1], long: u32) -> Self {
        let list = |offset: usize| &items[starts[offset].into()..starts[offset + 1].into()];
        let length_checks =
            std::array::from_fn(
                |offset| if long >> offset & 1 == 1 { LONG } else { LENGTH_CHECKS[list(offset).len()] },
            );
        let crcs = std::array::from_fn(|offset| T::fold(0, list(offset)));
        Self { items: join(&[items]), length_checks, starts, crcs }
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
        let (start, end, check) = (self.starts[offset], self.starts[offset + 1], self.length_checks[offset]);
        let is_long = check == LONG && start == end;
        let length = usize::from(end.wrapping_sub(start));
        ensure_parity(is_long || start <= end && LENGTH_CHECKS.get(length) == Some(&check));
        (!is_long).then_some(length)
    }

    /// A list, unless it is kept apart.
    #[inline]
    pub(super) fn short(&self, offset: usize) -> Option<&[T]> {
        self.length(offset)?;
        let list = self.peek(offset);
        ensure_parity(self.crcs[offset] == T::fold(0, list));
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
        self.length_checks[offset] = if is_long { LONG } else { LENGTH_CHECKS[0] };
    }

    #[inline]
    pub(super) fn prefetch(&self, offset: usize) {
        prefetch(&self.items);
        prefetch(&self.length_checks[offset]);
        prefetch(&self.crcs[offset]);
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
        let before = if stretch.start == list.len() { self.crcs[offset] } else { T::fold(0, &list[..stretch.start]) };
        let crc = T::fold(T::fold(before, new), &list[stretch.end..]);
        self.length_checks[offset] = LENGTH_CHECKS[list.len() + new.len() - stretch.len()];
        self.crcs[offset] = crc;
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

const fn with_parity_bit(remainder: usize) -> u8 {
    (remainder as u8) << 1 | (remainder.count_ones() % 2) as u8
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
    use crate::parity::tests::{flip, is_noticed, one_or_two};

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
        for bits in one_or_two(0..40).chain((40..5 * 32).map(|bit| vec![bit])) {
            let mut page = page();
            bits.iter().for_each(|&bit| flip(Arc::make_mut(&mut page.items), bit));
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
            flip(&mut page.length_checks, bit);
            assert!(is_noticed(|| page.list(bit / 8).len()));
        }
    }

    #[test]
    fn no_two_bits_give_a_list_another_length() {
        for length in [0, 1, 64, 127, SHORT_ITEMS_MAX + 1] {
            let mut sound = Page::empty();
            sound.splice(0, 0..0, &[7_u32; 85]);
            sound.splice(1, 0..0, &vec![7; length]);
            for bits in one_or_two(0..40) {
                let mut page = sound.clone();
                for bit in bits {
                    match bit.checked_sub(32) {
                        Some(bit) => flip(&mut page.length_checks[1..], bit),
                        None => flip(&mut page.starts[1..], bit),
                    }
                }
                assert!(is_noticed(|| page.length(1)) || page.length(1) == Some(length));
            }
        }
    }
}
