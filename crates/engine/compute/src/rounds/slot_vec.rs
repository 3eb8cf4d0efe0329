//! Something for each slot, in no more bits than it takes to tell the items apart.
//!
//! An item is kept as its difference (exclusive or) from the first that was ever set. Each of its 64-bit words gets as
//! many bits as the largest difference on the page needs. So phone numbers lose the leading digits that they share, a
//! small count loses its zeros, and a field that is the same everywhere takes nothing. Nothing is rounded: an item
//! that does not fit widens its own page, at worst to the size of the type.
//!
//! Growing and widening copy one page, so neither costs more in a larger partition.
//!
//! Each item is followed by its parity, which is checked whenever the item is read or replaced. An item that was read
//! from the wrong bits could pass, so each page's layout has parity too. Checking that at every reading
//! would cost too much. It is checked before the page is dropped, and in each superstep before any result counts.

use bytemuck::{Pod, bytes_of, zeroed_vec};
use tidewater_graph::{Slot, check, ensure_parity, prefetch};

use super::words::{difference, from_words, width, word};
use crate::rounds::words;

/// Few enough to pack again within a millisecond, and enough that the list of pages stays in the cache.
const PAGE_SLOTS: usize = if cfg!(test) { 1 << 6 } else { 1 << 16 };
const WORD_BITS: usize = u64::BITS as usize;

/// One item for each slot. A slot that was never set has some item that another was given, or zeros if none was.
#[derive(Clone)]
pub(super) struct SlotVec<T> {
    base: Option<WithParity<T>>,
    pages: Vec<Page<T>>,
}

/// An item, or a difference of two, with the parity that it had when it was set.
#[derive(Clone, Copy)]
struct WithParity<T> {
    item: T,
    parity: u32,
}

impl<T: Pod> WithParity<T> {
    #[inline(always)]
    fn new(item: T) -> Self {
        Self { item, parity: check::of_item(&item) }
    }

    /// One check of this does for both.
    #[inline(always)]
    fn difference(self, other: Self) -> Self {
        Self { item: difference(&self.item, &other.item), parity: self.parity ^ other.parity }
    }

    #[inline(always)]
    fn checked(self) -> T {
        ensure_parity(check::of_item(&self.item) == self.parity);
        self.item
    }
}

/// A borrowed [`SlotVec`], which a loop can keep in registers.
#[derive(Clone, Copy)]
pub(super) struct SlotView<'a, T> {
    base: WithParity<T>,
    pages: &'a [Page<T>],
}

impl<T: Pod> SlotVec<T> {
    pub(super) fn new() -> Self {
        Self { base: None, pages: Vec::new() }
    }

    /// One in which a slot that was never set has zeros.
    pub(super) fn zeroed() -> Self {
        Self { base: Some(WithParity::new(T::zeroed())), ..Self::new() }
    }

    #[inline(always)]
    pub(super) fn view(&self) -> SlotView<'_, T> {
        let base = self.base.unwrap_or_else(|| WithParity::new(T::zeroed()));
        SlotView { base, pages: &self.pages }
    }

    /// Returns the old item.
    #[inline(always)]
    pub(super) fn set(&mut self, slot: Slot, item: T) -> T {
        self.replace(slot, item).checked()
    }

    #[inline(always)]
    fn replace(&mut self, slot: Slot, item: T) -> WithParity<T> {
        let (number, position) = locate(slot);
        if number >= self.pages.len() {
            self.pages.resize_with(number + 1, || Page::blank(0, &[]));
        }
        let base = *self.base.get_or_insert_with(|| WithParity::new(item));
        let kept = difference(&item, &base.item);
        if !self.pages[number].fits(position, &kept) {
            self.make_room(number, position, &kept);
        }
        self.pages[number].set(position, &kept).difference(base)
    }

    /// Packs a page again. It gets the first page's widths at least, or it would find them out a bit at a time.
    #[cold]
    #[inline(never)]
    fn make_room(&mut self, number: usize, position: usize, kept: &T) {
        let old = &self.pages[number];
        old.ensure_layout();
        let mut page = Page::blank(old.capacity.max(position + 1), &[*kept, old.masks, self.pages[0].masks]);
        if old.item_bits > 0 {
            page.fill((0..old.capacity).map(|position| old.get(position).checked()));
        }
        self.pages[number] = page;
    }

    /// Panics if any page's layout has changed in memory.
    pub(super) fn ensure_layout(&self) {
        self.pages.iter().for_each(Page::ensure_layout);
    }
}

impl<T: Pod> SlotView<'_, T> {
    #[inline(always)]
    pub(super) fn get(self, slot: Slot) -> T {
        let (number, position) = locate(slot);
        self.pages.get(number).map_or(self.base, |page| page.get(position).difference(self.base)).checked()
    }

    #[inline(always)]
    pub(super) fn prefetch(self, slot: Slot) {
        let (number, position) = locate(slot);
        if let Some(page) = self.pages.get(number)
            && let Some([first, second]) = page.words_at(position * page.stride)
        {
            prefetch(first);
            prefetch(second);
        }
    }
}

#[inline(always)]
fn locate(slot: Slot) -> (usize, usize) {
    (slot as usize / PAGE_SLOTS, slot as usize % PAGE_SLOTS)
}

/// Items end to end, each with its parity, followed by zeros.
#[derive(Clone)]
struct Page<T> {
    bits: Box<[u64]>,
    capacity: usize,
    item_bits: usize,
    /// The same with the parity, which an item of no bits does not need.
    stride: usize,
    /// Each word of this is the number of bits that are kept of that word of an item,
    widths: T,
    /// and each of this has those bits set.
    masks: T,
    /// The bits that are kept of an item's parity. The others are zero.
    parity_mask: u32,
    /// Of all the above but the bits.
    layout_parity: u32,
}

impl<T: Pod> Page<T> {
    /// A page of zeros, with room for `count` items or more, that is just wide enough for each of `items`.
    fn blank(count: usize, items: &[T]) -> Self {
        let widths: T = from_words(|index| width(items.iter().fold(0, |all, item| all | word(item, index))).into());
        let masks: T = from_words(|index| ((1_u128 << word(&widths, index)) - 1) as u64);
        let item_bits: usize = (0..words::count::<T>()).map(|index| word(&widths, index) as usize).sum();
        let capacity = count.next_power_of_two();
        let stride = item_bits + check::width(&masks);
        let parity_mask = ((1_u64 << (stride - item_bits)) - 1) as u32;
        let bits = zeroed_vec(capacity * stride / WORD_BITS + 2).into();
        let page = Self { bits, capacity, item_bits, stride, widths, masks, parity_mask, layout_parity: 0 };
        Self { layout_parity: page.folded_layout(), ..page }
    }

    fn folded_layout(&self) -> u32 {
        let sizes = [self.capacity, self.item_bits, self.stride, self.parity_mask as usize];
        [bytes_of(&sizes), bytes_of(&self.widths), bytes_of(&self.masks)].into_iter().fold(0, check::crc)
    }

    fn ensure_layout(&self) {
        ensure_parity(self.folded_layout() == self.layout_parity);
    }

    /// Sets the first items of a blank page. Its memory is not resident until it is written, so zeros are left out.
    #[inline]
    fn fill(&mut self, items: impl Iterator<Item = T>) {
        let (bits, widths, parity_bits) = (&mut *self.bits, self.widths, self.stride - self.item_bits);
        let (mut next, mut pending, mut pending_bits) = (0, 0_u128, 0);
        for item in items {
            for index in 0..=words::count::<T>() {
                let (field, width) = if index < words::count::<T>() {
                    (word(&item, index), word(&widths, index) as usize)
                } else {
                    (check::of_item(&item).into(), parity_bits)
                };
                pending |= u128::from(field) << (pending_bits % WORD_BITS);
                pending_bits += width;
                if pending as u64 != 0 {
                    bits[next] = pending as u64;
                }
                // Whether a word is full follows no pattern that a processor would predict, so this does not branch.
                next += pending_bits / WORD_BITS;
                pending >>= pending_bits & WORD_BITS;
                pending_bits %= WORD_BITS;
            }
        }
        bits[next] = pending as u64;
    }

    #[inline(always)]
    fn get(&self, position: usize) -> WithParity<T> {
        let mut bit = position * self.stride;
        let mut ahead = self.read(bit);
        let item = from_words(|index| {
            let (width, found) = (word(&self.widths, index) as usize, ahead & word(&self.masks, index));
            bit += width;
            ahead = if self.stride <= WORD_BITS { ahead >> (width % WORD_BITS) } else { self.read(bit) };
            found
        });
        WithParity { item, parity: ahead as u32 & self.parity_mask }
    }

    #[inline(always)]
    fn fits(&self, position: usize, item: &T) -> bool {
        let excess = (0..words::count::<T>()).fold(0, |all, index| all | word(item, index) & !word(&self.masks, index));
        excess == 0 && position < self.capacity
    }

    /// Returns the old item. The new one must fit.
    #[inline(always)]
    fn set(&mut self, position: usize, item: &T) -> WithParity<T> {
        let old = self.get(position);
        let mut bit = position * self.stride;
        let mut flip = |bit: usize, changes: u64| {
            let flipped = u128::from(changes) << (bit % WORD_BITS);
            self.bits[bit / WORD_BITS] ^= flipped as u64;
            self.bits[bit / WORD_BITS + 1] ^= (flipped >> WORD_BITS) as u64;
        };
        for index in 0..words::count::<T>() {
            flip(bit, word(&old.item, index) ^ word(item, index));
            bit += word(&self.widths, index) as usize;
        }
        flip(bit, (old.parity ^ check::of_item(item)).into());
        old
    }

    /// The 64 bits from this one on.
    #[inline(always)]
    fn read(&self, bit: usize) -> u64 {
        let joined = |&[low, high]: &[u64; 2]| u128::from(high) << WORD_BITS | u128::from(low);
        self.words_at(bit).map_or(0, |words| (joined(words) >> (bit % WORD_BITS)) as u64)
    }

    #[inline(always)]
    fn words_at(&self, bit: usize) -> Option<&[u64; 2]> {
        self.bits.get(bit / WORD_BITS..bit / WORD_BITS + 2)?.first_chunk()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use proptest::test_runner::TestCaseResult;

    use super::*;
    use crate::rounds::fixture::{flip, is_noticed, one_or_two};

    const SLOTS: Slot = 3 * PAGE_SLOTS as Slot;

    #[test]
    fn what_items_share_takes_no_bits_and_a_large_one_widens_only_its_own_page() {
        let mut items = SlotVec::<[u64; 3]>::new();
        for slot in 0..SLOTS {
            items.set(slot, [447_700_900_096 + u64::from(slot % 16), 7, u64::from(slot % 3)]);
        }
        let item_bits = |items: &SlotVec<_>| Vec::from_iter(items.pages.iter().map(|page| page.item_bits));
        assert_eq!(item_bits(&items), [6, 6, 6]);
        items.set(PAGE_SLOTS as Slot, [u64::MAX, 7, 0]);
        assert_eq!(item_bits(&items), [6, 66, 6]);
    }

    #[test]
    fn an_item_that_has_changed_is_neither_read_nor_replaced_nor_moved() {
        let sequels: [fn(&mut SlotVec<[u64; 2]>); 3] = [
            |items| _ = items.view().get(1),
            |items| _ = items.set(1, [0, 0]),
            |items| _ = items.set(2, [u64::MAX, u64::MAX]),
        ];
        for (sequel, largest) in sequels.into_iter().flat_map(|sequel| [(sequel, 9), (sequel, u64::MAX)]) {
            let mut sound = SlotVec::new();
            (0..).zip([[0, 0], [largest, 5], [3, 7]]).for_each(|(slot, item)| _ = sound.set(slot, item));
            assert!(!is_noticed(|| sequel(&mut sound.clone())));
            for bit in sound.pages[0].stride..2 * sound.pages[0].stride {
                let mut items = sound.clone();
                flip(&mut items.pages[0].bits, bit);
                assert!(is_noticed(|| sequel(&mut items)));
            }
            flip(&mut sound.base.as_mut().unwrap().item, 70);
            assert!(is_noticed(|| sequel(&mut sound)));
        }
    }

    #[test]
    fn no_two_bits_cancel_in_an_item_of_any_size() {
        fn assert_noticed<T: Pod>(item: T) {
            let mut sound = SlotVec::zeroed();
            sound.set(1, item);
            for bits in one_or_two(sound.pages[0].stride..2 * sound.pages[0].stride) {
                let mut items = sound.clone();
                bits.iter().for_each(|&bit| flip(&mut items.pages[0].bits, bit));
                assert!(is_noticed(|| items.view().get(1)), "{bits:?}");
            }
        }
        assert_noticed(1_u8);
        assert_noticed(u8::MAX);
        assert_noticed(u64::MAX);
        assert_noticed([u8::MAX; 9]);
        assert_noticed([5_u64; 7]);
    }

    #[test]
    fn a_page_whose_layout_has_changed_is_neither_packed_again_nor_outlasts_a_superstep() {
        let harms: [fn(&mut Page<u64>, usize); 6] = [
            |page, bit| page.parity_mask ^= 1 << bit,
            |page, bit| page.widths ^= 1 << bit,
            |page, bit| page.masks ^= 1 << bit,
            |page, bit| page.stride ^= 1 << bit,
            |page, bit| page.item_bits ^= 1 << bit,
            |page, bit| page.capacity ^= 1 << bit,
        ];
        for (harm, bit) in harms.into_iter().flat_map(|harm| (0..8).map(move |bit| (harm, bit))) {
            let mut items = SlotVec::new();
            (0..16).for_each(|slot| _ = items.set(slot, u64::from(slot)));
            harm(&mut items.pages[0], bit);
            assert!(is_noticed(|| items.ensure_layout()));
            assert!(is_noticed(|| items.set(20, u64::MAX)));
        }
    }

    /// Sets items that differ from one another in a few bits or in many.
    fn check<T: Pod + PartialEq + std::fmt::Debug>(first: u64, steps: &[(Slot, [u64; 3])]) -> TestCaseResult {
        let (mut items, mut model) = (SlotVec::<T>::zeroed(), BTreeMap::new());
        if first > 0 {
            items = SlotVec::new();
            items.set(SLOTS, from_words(|_| first));
        }
        let unset: T = from_words(|_| first);
        for &(slot, flips) in steps {
            let item = from_words(|index| first ^ flips[index]);
            prop_assert_eq!(items.set(slot, item), model.insert(slot, item).unwrap_or(unset));
        }
        for slot in 0..2 * SLOTS {
            items.view().prefetch(slot);
            prop_assert_eq!(items.view().get(slot), model.get(&slot).copied().unwrap_or(unset));
        }
        Ok(())
    }

    fn bits(width_max: u32) -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..=width_max).prop_map(|(bits, width)| bits.checked_shr(u64::BITS - width).unwrap_or(0))
    }

    proptest! {
        #[test]
        fn items_of_every_size_and_width_are_kept_exactly(
            first in prop_oneof![Just(0), any::<u64>()],
            steps in [0..=64_u32, 0..=64, 0..=64].prop_flat_map(|widths| prop::collection::vec((0..SLOTS, widths.map(bits)), 0..300)),
        ) {
            check::<()>(first, &steps)?;
            check::<u8>(first, &steps)?;
            check::<u64>(first, &steps)?;
            check::<[u8; 10]>(first, &steps)?;
            check::<[u64; 3]>(first, &steps)?;
        }
    }
}
