//! The lists of neighbouring slots in one block, with its spare room spread between them.
//!
//! The allocator rounds a block up by a tenth on average, which leaves about one spare item for each list. So a removal
//! moves no other list, and an insert moves only those between it and the nearest gap.

use std::iter::repeat_n;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use triomphe::{Arc, HeaderSlice};

use super::Item;
use crate::check::crc;
use crate::parity::ensure_parity;
use crate::prefetch::{prefetch, prefetch_all};
use crate::{Checked, Slot};

pub(super) const PAGE_SLOTS: usize = 32;
/// The length that stands for a list which is kept apart.
const LONG: u8 = u8::MAX;

/// Shared with pinned views, and copied on write.
#[derive(Clone, Debug)]
pub(super) struct Page<T>(Arc<HeaderSlice<Header, [T]>>);

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
struct Header {
    /// The sum of the lengths. It only decides when the block shrinks, so it needs no check.
    used: usize,
    heads: [Head; PAGE_SLOTS],
}

#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct Head {
    span: Checked<Span>,
    items_check: u32,
}

/// Where a list lies in its block.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, packed)]
struct Span {
    start: u16,
    length: u8,
}

impl Span {
    #[inline(always)]
    fn range(self) -> Range<usize> {
        let start = usize::from(self.start);
        start..start + if self.length == LONG { 0 } else { self.length.into() }
    }

    #[inline]
    fn at(self, start: usize) -> Self {
        Self { start: start as u16, ..self }
    }
}

impl<T: Item> Page<T> {
    /// `None` is a list that is kept apart.
    pub(super) fn new(lists: [Option<&[T]>; PAGE_SLOTS]) -> Self {
        let head = |list: Option<&[T]>| Head {
            span: Checked::new(Span { start: 0, length: list.map_or(LONG, |list| short_length(list.len())) }),
            items_check: check_of(list.unwrap_or_default()),
        };
        Self::lay_out(lists.map(head), lists.map(Option::unwrap_or_default), 0, 0)
    }

    pub(super) fn empty() -> Self {
        Self::new([Some(&[]); PAGE_SLOTS])
    }

    /// The same page in a new block, unless it shares its block, as those that have always been empty do.
    pub(super) fn moved(&self) -> Self {
        if self.0.is_unique() { self.copied() } else { self.clone() }
    }

    #[cold]
    fn copied(&self) -> Self {
        Self(Arc::from_header_and_slice(self.0.header, &self.0.slice))
    }

    /// A list's length, unless it is kept apart. This does not read its items.
    #[inline(always)]
    pub(super) fn length(&self, offset: usize) -> Option<usize> {
        let length = self.span(offset).length;
        (length != LONG).then_some(length.into())
    }

    /// A list, unless it is kept apart.
    #[inline(always)]
    pub(super) fn short(&self, offset: usize) -> Option<&[T]> {
        let span = self.span(offset);
        let list = &self.0.slice[span.range()];
        ensure_parity(check_of(list) == self.0.header.heads[offset].items_check);
        (span.length != LONG).then_some(list)
    }

    /// A list, which is empty if it is kept apart.
    #[inline]
    pub(super) fn list(&self, offset: usize) -> &[T] {
        self.short(offset).unwrap_or_default()
    }

    /// The same without a check, and so only for prefetching.
    #[inline(always)]
    pub(super) fn peek(&self, offset: usize) -> &[T] {
        self.0.slice.get(self.0.header.heads[offset].span.peek().range()).unwrap_or_default()
    }

    #[inline(always)]
    pub(super) fn is_long(&self, offset: usize) -> bool {
        self.length(offset).is_none()
    }

    /// Fetches where a list lies.
    #[inline(always)]
    pub(super) fn prefetch(&self, offset: usize) {
        prefetch(&self.0.header.heads[offset].items_check);
    }

    /// Fetches a list that is to change, the start of the next, and the count of references before the header.
    #[inline]
    pub(super) fn prefetch_for_change(&self, offset: usize) {
        let Range { start, end } = self.span(offset).range();
        prefetch(&self.0.header.used);
        prefetch_all(&self.0.slice[start..self.0.slice.len().min(end + 8)]);
    }

    /// Adds, replaces or removes the item with this key, as `change` says. Returns it as it was, and as it is.
    #[inline]
    pub(super) fn update(
        &mut self,
        offset: usize,
        key: Slot,
        change: impl FnOnce(Option<T>) -> Option<T>,
    ) -> [Option<T>; 2] {
        let list = self.list(offset);
        let length = list.len();
        let index = list.iter().position(|item| item.key() == key).unwrap_or(length);
        let old = list.get(index).copied();
        let new = change(old);
        match new {
            Some(item) => self.write(offset, length.max(index + 1), |items| items[index] = item),
            None if old.is_some() => self.write(offset, length - 1, |items| items.copy_within(index + 1.., index)),
            None => {}
        }
        [old, new]
    }

    /// Changes a list's items in place.
    #[inline]
    pub(super) fn edit<Output>(&mut self, offset: usize, change: impl FnOnce(&mut [T]) -> Output) -> Output {
        self.write(offset, self.list(offset).len(), change)
    }

    /// Replaces a whole list. `None` says that it is now kept apart.
    pub(super) fn replace(&mut self, offset: usize, list: Option<&[T]>) {
        let new = list.unwrap_or_default();
        self.list(offset);
        self.write(offset, new.len(), |items| items[..new.len()].copy_from_slice(new));
        if list.is_none() {
            self.block().header.heads[offset].span.update(|span| Span { length: LONG, ..span });
        }
    }

    /// The items from a list's first on, to be changed behind the back of their checks.
    #[cfg(test)]
    pub(super) fn items_for_faults(&mut self, offset: usize) -> &mut [T] {
        let start = self.start(offset);
        &mut self.block().slice[start..]
    }

    /// Every write comes through here, once the list has been checked. `fill` is given the old items, and room for
    /// `length` if that is more.
    #[inline]
    fn write<Output>(&mut self, offset: usize, length: usize, fill: impl FnOnce(&mut [T]) -> Output) -> Output {
        let mut old = self.span(offset).range();
        if length > old.len() && old.start + length > self.start(offset + 1) {
            self.make_room(offset, length);
            old = self.span(offset).range();
        }
        let HeaderSlice { header, slice } = self.block();
        let items = &mut slice[old.start..old.end.max(old.start + length)];
        let output = fill(items);
        let span = Checked::new(Span { start: old.start as u16, length: short_length(length) });
        header.heads[offset] = Head { span, items_check: check_of(&items[..length]) };
        header.used = (header.used + length).saturating_sub(old.len());
        // A page shrinks only once it is well inside a smaller block, or one near the line would go back and forth.
        if length < old.len() && room::<T>(header.used + header.used / 16 + 1) < slice.len() {
            self.lay_out_again(offset, 0);
        }
        output
    }

    /// Moves lists into the nearest gap that lets this one grow to `length`, or else all of them to a new block.
    fn make_room(&mut self, offset: usize, length: usize) {
        let own = self.span(offset).range();
        let needed = own.start + length - self.start(offset + 1);
        let has_gap_before = |page: &Self, next: usize| {
            page.start(next) >= needed + next.checked_sub(1).map_or(0, |last| page.span(last).range().end)
        };
        for distance in 0..PAGE_SLOTS {
            if offset + distance + 2 <= PAGE_SLOTS && has_gap_before(self, offset + distance + 2) {
                return self.shift(offset + 1..offset + distance + 2, needed as isize);
            }
            if distance <= offset && has_gap_before(self, offset - distance) {
                return self.shift(offset - distance..offset + 1, -(needed as isize));
            }
        }
        self.lay_out_again(offset, length - own.len());
    }

    /// The lists keep their checks, so a changed bit that moves with them is still noticed.
    fn shift(&mut self, offsets: Range<usize>, distance: isize) {
        let items = self.start(offsets.start)..self.span(offsets.end - 1).range().end;
        let HeaderSlice { header, slice } = self.block();
        slice.copy_within(items.clone(), items.start.wrapping_add_signed(distance));
        for head in &mut header.heads[offsets] {
            head.span.update(|span| span.at(span.range().start.wrapping_add_signed(distance)));
        }
    }

    #[cold]
    fn lay_out_again(&mut self, growing: usize, growth: usize) {
        *self = Self::lay_out(
            self.0.header.heads,
            std::array::from_fn(|offset| &self.0.slice[self.span(offset).range()]),
            growing,
            growth,
        );
    }

    /// Puts lists in a new block, with room for `growth` more items in one, and the rest of the room spread evenly.
    fn lay_out(heads: [Head; PAGE_SLOTS], lists: [&[T]; PAGE_SLOTS], growing: usize, growth: usize) -> Self {
        let used: usize = lists.iter().map(|list| list.len()).sum();
        let capacity = room::<T>(used + used / 32 + growth);
        let spare = capacity - used - growth;
        let mut page = Self(Arc::from_header_and_iter(Header { used, heads }, repeat_n(T::zeroed(), capacity)));
        let HeaderSlice { header, slice } = page.block();
        let mut before = 0;
        for (offset, list) in lists.into_iter().enumerate() {
            let start = before + spare * offset / PAGE_SLOTS;
            slice[start..start + list.len()].copy_from_slice(list);
            header.heads[offset].span.update(|span| span.at(start));
            before += list.len() + if offset == growing { growth } else { 0 };
        }
        page
    }

    #[inline(always)]
    fn block(&mut self) -> &mut HeaderSlice<Header, [T]> {
        if !self.0.is_unique() {
            *self = self.copied();
        }
        Arc::get_mut(&mut self.0).expect("no view has the copy")
    }

    #[inline(always)]
    fn span(&self, offset: usize) -> Span {
        self.0.header.heads[offset].span.get()
    }

    /// After the last list, this is the end of the block.
    #[inline(always)]
    fn start(&self, offset: usize) -> usize {
        if offset < PAGE_SLOTS { self.span(offset).start.into() } else { self.0.slice.len() }
    }
}

#[inline]
fn short_length(length: usize) -> u8 {
    assert!(length < LONG.into(), "a list of {length} items is kept apart");
    length as u8
}

/// The last few bytes are padded to a word, since the end of a second loop would be as hard to predict as the first's.
#[inline(always)]
fn check_of<T: Pod>(items: &[T]) -> u32 {
    let bytes: &[u8] = bytemuck::cast_slice(items);
    let (words, rest) = bytes.as_chunks::<8>();
    let last = match bytes.last_chunk() {
        Some(&word) => u64::from_le_bytes(word) >> 1 >> (63 - 8 * rest.len()),
        None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    crc(crc(0, words.as_flattened()), &last.to_le_bytes())
}

/// How many items fit in the block that `length` of them would get. The allocator's sizes come four to a doubling, and
/// what it rounds up is paid for whether it is used or not.
#[inline]
fn room<T>(length: usize) -> usize {
    const HEADER_BYTES: usize = size_of::<usize>() + size_of::<Header>();
    let bytes = HEADER_BYTES + length * size_of::<T>();
    let step = bytes.next_power_of_two() / 8;
    (((bytes + step - 1) & !(step - 1)) - HEADER_BYTES) / size_of::<T>()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parity::tests::{flip, is_noticed, one_or_two};

    /// The first list has five items, the second is kept apart, and the third has three.
    fn page() -> Page<u32> {
        let mut page = Page::empty();
        page.replace(2, Some(&[60, 70, 80]));
        page.replace(0, Some(&[10, 20, 30, 40, 50]));
        page.replace(1, None);
        page
    }

    #[test]
    fn an_item_that_has_changed_is_neither_read_nor_written_over_even_in_a_copy() {
        for bits in one_or_two(0..5 * 32) {
            let mut page = page();

            bits.iter().for_each(|&bit| flip(page.items_for_faults(0), bit));
            page.update(2, 60, |_| None);
            page.replace(3, Some(&[9; 100]));
            let mut page = page.copied();
            assert_eq!(page.list(2), [70, 80]);
            assert!(is_noticed(|| page.list(0).len()) && is_noticed(|| page.replace(0, Some(&[]))));
            assert!(is_noticed(|| page.edit(0, |_| {})) && is_noticed(|| page.update(0, 7, |_| Some(7))));
        }
    }

    #[test]
    fn a_head_that_has_changed_is_not_read() {
        for offset in 0..4 {
            for bits in one_or_two(0..8 * size_of::<Head>()) {
                let mut page = page();
                bits.iter().for_each(|&bit| flip(&mut page.block().header.heads[offset..], bit));
                assert!(is_noticed(|| page.list(offset).len()));
                assert!(bits[0] >= 8 * size_of::<Checked<Span>>() || is_noticed(|| page.length(offset)));
            }
        }
    }

    #[test]
    fn a_removal_and_an_insert_into_its_gap_move_no_other_list() {
        let mut page = Page::new([Some(&[1, 2, 3][..]); PAGE_SLOTS]);
        let starts = |page: &Page<u32>| Vec::from_iter((0..=PAGE_SLOTS).map(|offset| page.start(offset)));
        let before = starts(&page);
        page.update(4, 2, |_| None);
        assert_eq!(starts(&page), before);
        page.update(4, 9, |_| Some(9));
        assert_eq!((starts(&page), page.list(4)), (before, &[1, 3, 9][..]));
    }

    #[test]
    fn a_block_shrinks_with_its_lists() {
        let mut page = Page::new([Some(&[7; 100][..]); PAGE_SLOTS]);
        (0..PAGE_SLOTS).for_each(|offset| page.replace(offset, Some(&[7])));
        assert!(page.0.slice.len() < 2 * PAGE_SLOTS);
    }
}
