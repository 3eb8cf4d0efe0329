//! A list of items for every slot, with no allocation for each.
//!
//! The lists of 32 neighbouring slots share one [page](page), so there is never garbage to collect, and memory stays flat
//! under churn. A list too long for that is kept apart, in buckets. Pages are copied on write.
//!
//! Each short list and each bucket has [parity](crate::parity), which is checked whenever it is read. So a change to
//! one item of a long list still reads only its bucket.

mod long;
mod page;
mod table;

use std::borrow::Cow;
use std::sync::Arc;

use bytemuck::Pod;
use tidewater_model::hash::Map;

use self::long::LongList;
use self::page::{PAGE_SLOTS, Page};
use self::table::PageTable;
use crate::Slot;

use crate::prefetch::{prefetch, prefetch_all};

const SHORT_ITEMS_MAX: usize = 128;
const LONG_ITEMS_MIN: usize = SHORT_ITEMS_MAX / 2;

/// Something kept in a list. No list has two items with the same key.
pub(crate) trait Item: Pod {
    fn key(&self) -> Slot;

    /// Two numbers whose sums over a list can be had without scanning a long one.
    fn counts(&self) -> [u32; 2] {
        [0; 2]
    }
}

impl Item for Slot {
    fn key(&self) -> Slot {
        *self
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Lists<T> {
    pages: PageTable<T>,
    long: Map<Slot, Arc<LongList<T>>>,
}

impl<T> Default for Lists<T> {
    fn default() -> Self {
        Self { pages: PageTable::default(), long: Map::default() }
    }
}

impl<T: Item> Lists<T> {
    /// Makes room for `slot_count` lists.
    pub(crate) fn grow(&mut self, slot_count: Slot) {
        self.pages.grow(slot_count);
    }

    /// Builds all lists at once. `fill` appends a slot's items.
    pub(crate) fn build(slot_count: Slot, mut fill: impl FnMut(Slot, &mut Vec<T>)) -> Self {
        let (mut lists, mut items) = (Self::default(), Vec::new());
        lists.grow(slot_count);
        for first in (0..slot_count).step_by(PAGE_SLOTS) {
            let ranges: [_; PAGE_SLOTS] = std::array::from_fn(|offset| {
                let slot = first + offset as Slot;
                let start = items.len();
                if slot < slot_count {
                    fill(slot, &mut items);
                }
                if items.len() - start <= SHORT_ITEMS_MAX {
                    return Some(start..items.len());
                }
                lists.long.insert(slot, Arc::new(LongList::new(&items[start..])));
                items.truncate(start);
                None
            });
            if !items.is_empty() || ranges.contains(&None) {
                lists.pages[first] = Page::new(ranges.map(|range| Some(&items[range?])));
            }
            items.clear();
        }
        lists
    }

    /// A slot's items. Prefer `for_each` and its kin to a `for` loop: they compile to a plain loop over a slice.
    #[inline]
    pub(crate) fn iter(&self, slot: Slot) -> impl Iterator<Item = &T> {
        let (short, long) = self.parts(slot);
        short.iter().chain(long.into_iter().flat_map(LongList::buckets).flatten())
    }

    /// A slot's items as one slice, which for a long list takes a copy.
    #[inline]
    pub(crate) fn slice(&self, slot: Slot) -> Cow<'_, [T]> {
        match self.parts(slot) {
            (short, None) => Cow::Borrowed(short),
            (_, Some(long)) => Cow::Owned(long.to_vec()),
        }
    }

    /// A slot's items, or none if its list is long.
    #[inline]
    pub(crate) fn short(&self, slot: Slot) -> &[T] {
        self.pages[slot].list(offset(slot))
    }

    /// The same without a check, and so only for prefetching.
    #[inline]
    pub(crate) fn peek(&self, slot: Slot) -> &[T] {
        self.pages[slot].peek(offset(slot))
    }

    #[inline]
    pub(crate) fn is_long(&self, slot: Slot) -> bool {
        self.pages[slot].is_long(offset(slot))
    }

    /// Prepares for [`Lists::prefetch_page`]. Even the pointers to the pages leave the cache between supersteps.
    #[inline]
    pub(crate) fn prefetch_pointer(&self, slot: Slot) {
        prefetch(&self.pages[slot]);
    }

    /// The first step of fetching a list: where it is.
    #[inline]
    pub(crate) fn prefetch_page(&self, slot: Slot) {
        self.pages[slot].prefetch(offset(slot));
    }

    /// The second step: its items.
    #[inline]
    pub(crate) fn prefetch_items(&self, slot: Slot) {
        prefetch_all(self.peek(slot));
    }

    /// The second step for a list that is to grow or shrink: its items, and those just after.
    #[inline]
    pub(crate) fn prefetch_for_change(&self, slot: Slot) {
        self.pages.prefetch_for_change(slot);
        self.pages[slot].prefetch_for_change(offset(slot));
    }

    /// A third step, for a long list: the bucket of one key.
    #[inline]
    pub(crate) fn prefetch_bucket(&self, slot: Slot, key: Slot) {
        if self.is_long(slot) {
            let (page, offset) = self.long(slot).locate(key);
            page.prefetch_for_change(offset);
        }
    }

    #[inline]
    pub(crate) fn length(&self, slot: Slot) -> usize {
        self.pages[slot].length(offset(slot)).unwrap_or_else(|| self.long(slot).length())
    }

    #[inline]
    pub(crate) fn counts(&self, slot: Slot) -> [u32; 2] {
        let (short, long) = self.parts(slot);
        long.map_or_else(|| counts(short), LongList::counts)
    }

    #[inline]
    pub(crate) fn get(&self, slot: Slot, key: Slot) -> Option<T> {
        let (short, long) = self.parts(slot);
        let items = long.map(|long| long.locate(key)).map_or(short, |(page, offset)| page.list(offset));
        items.iter().find(|item| item.key() == key).copied()
    }

    /// Adds, replaces or (given `None`) removes the item with this key. Returns the one that was there.
    pub(crate) fn set(&mut self, slot: Slot, key: Slot, item: Option<T>) -> Option<T> {
        self.update(slot, key, |_| item)[0]
    }

    /// The same with an item that depends on the old one. Returns both.
    #[inline]
    pub(crate) fn update(
        &mut self,
        slot: Slot,
        key: Slot,
        change: impl FnOnce(Option<T>) -> Option<T>,
    ) -> [Option<T>; 2] {
        let (items, is_misfit) = if self.is_long(slot) {
            let long = Arc::make_mut(self.long.get_mut(&slot).expect("a page knows its long lists"));
            (long.update(key, change), long.length() < LONG_ITEMS_MIN)
        } else {
            let page = &mut self.pages[slot];
            (page.update(offset(slot), key, change), page.length(offset(slot)) > Some(SHORT_ITEMS_MAX))
        };
        if is_misfit {
            self.change_form(slot);
        }
        items
    }

    /// Changes the items of a short list in place. Their keys and counts must stay.
    #[inline]
    pub(crate) fn edit_short<Output>(&mut self, slot: Slot, change: impl FnOnce(&mut [T]) -> Output) -> Output {
        assert!(!self.is_long(slot), "a long list is changed by key");
        self.pages[slot].edit(offset(slot), change)
    }

    /// Replaces a slot's whole list.
    pub(crate) fn replace(&mut self, slot: Slot, items: &[T]) {
        if items.is_empty() && self.length(slot) == 0 {
            return;
        }
        let is_short = items.len() <= SHORT_ITEMS_MAX;
        if !is_short {
            self.long.insert(slot, Arc::new(LongList::new(items)));
        } else if self.is_long(slot) {
            self.long.remove(&slot);
        }
        self.pages[slot].replace(offset(slot), is_short.then_some(items));
    }

    /// Does a little towards closing the gaps that pinned views have left in memory.
    pub(crate) fn defragment(&mut self) {
        self.pages.defragment();
    }

    /// Lets go of a list, once all before it have gone. Pages go with the last list of their group.
    pub(crate) fn release(&mut self, slot: Slot) {
        if self.pages[slot].is_long(offset(slot)) {
            self.long.remove(&slot);
        }
        self.pages.release(slot);
    }

    #[cold]
    fn change_form(&mut self, slot: Slot) {
        let items = self.slice(slot).into_owned();
        self.replace(slot, &items);
    }

    #[inline]
    fn parts(&self, slot: Slot) -> (&[T], Option<&LongList<T>>) {
        match self.pages[slot].short(offset(slot)) {
            Some(short) => (short, None),
            None => (&[], Some(self.long(slot))),
        }
    }

    #[inline]
    fn long(&self, slot: Slot) -> &LongList<T> {
        self.long.get(&slot).expect("a page knows its long lists")
    }
}

/// Which of its page's lists a slot has.
#[inline]
fn offset(slot: Slot) -> usize {
    slot as usize % PAGE_SLOTS
}

#[inline]
fn counts<T: Item>(items: &[T]) -> [u32; 2] {
    items.iter().map(Item::counts).fold([0; 2], |sum, counts| [sum[0] + counts[0], sum[1] + counts[1]])
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    impl Item for [u32; 2] {
        fn key(&self) -> Slot {
            self[0]
        }

        fn counts(&self) -> [u32; 2] {
            [1, self[1]]
        }
    }

    fn contents(lists: &Lists<[u32; 2]>) -> BTreeMap<(Slot, Slot), u32> {
        (0..2_000).flat_map(|slot| lists.iter(slot).map(move |&[key, value]| ((slot, key), value))).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(40))]
        #[test]
        fn lists_grow_long_and_shrink_back_without_disturbing_a_clone(
            steps in prop::collection::vec((prop_oneof![Just(31), 0..40_u32, 1_000..1_050_u32], 0..900_u32, prop::option::weighted(0.9, 0..100_u32)), 0..4000),
        ) {
            let (mut lists, mut model) = (Lists::default(), BTreeMap::new());
            lists.grow(2_000);
            for (slot, key, value) in steps {
                let old = model.remove(&(slot, key)).map(|value| [key, value]);
                prop_assert_eq!(lists.get(slot, key), old);
                prop_assert_eq!(lists.set(slot, key, value.map(|value| [key, value])), old);
                model.extend(value.map(|value| ((slot, key), value)));
            }
            let pinned = (lists.clone(), model.clone());
            for least in [10, 50, 95, 99] {
                model.extract_if(.., |_, value| *value <= least).for_each(|((slot, key), _)| _ = lists.set(slot, key, None));
                prop_assert_eq!(&contents(&lists), &model);
                let values = || model.range((31, 0)..(32, 0)).map(|(_, value)| value);
                prop_assert_eq!(lists.counts(31), [values().count() as u32, values().sum()]);
            }
            prop_assert_eq!(contents(&pinned.0), pinned.1);
        }
    }
}
