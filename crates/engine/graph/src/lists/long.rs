//! A hub's list, spread over buckets by key, so that changing one item never scans the rest.

use tidewater_model::hash::{TableKey, below};

use super::page::{PAGE_SLOTS, Page};
use super::{Item, counts};
use crate::{Checked, Slot};

/// The mean length of new buckets. They are made again at twice this, which is still a quarter of what one can hold.
const BUCKET_ITEMS: usize = 32;

#[derive(Clone, Debug)]
pub(super) struct LongList<T> {
    /// Each list of a page is a bucket.
    pages: Vec<Page<T>>,
    bucket_count: Checked<u32>,
    secret: Checked<TableKey>,
    length: Checked<u32>,
    counts: Checked<[u32; 2]>,
}

impl<T: Item> LongList<T> {
    pub(super) fn new(items: &[T]) -> Self {
        let bucket_count = items.len() / BUCKET_ITEMS + 1;
        let secret = TableKey::default();
        let mut buckets = vec![Vec::new(); bucket_count.next_multiple_of(PAGE_SLOTS)];
        items.iter().for_each(|item| buckets[number(secret, item.key(), bucket_count)].push(*item));
        let page = |buckets: &mut [Vec<T>; PAGE_SLOTS]| {
            Page::new(std::mem::take(buckets).each_ref().map(|bucket| Some(&bucket[..])))
        };
        Self {
            pages: buckets.as_chunks_mut().0.iter_mut().map(page).collect(),
            bucket_count: Checked::new(bucket_count as u32),
            secret: Checked::new(secret),
            length: Checked::new(items.len() as u32),
            counts: Checked::new(counts(items)),
        }
    }

    #[inline]
    pub(super) fn length(&self) -> usize {
        self.length.get() as usize
    }

    pub(super) fn counts(&self) -> [u32; 2] {
        self.counts.get()
    }

    pub(super) fn buckets(&self) -> impl Iterator<Item = &[T]> {
        (0..self.bucket_count.get() as usize).map(|number| self.pages[number / PAGE_SLOTS].list(number % PAGE_SLOTS))
    }

    pub(super) fn to_vec(&self) -> Vec<T> {
        let mut items = Vec::with_capacity(self.length());
        self.buckets().for_each(|bucket| items.extend_from_slice(bucket));
        items
    }

    /// The page and the offset of the only bucket that can have this key.
    #[inline]
    pub(super) fn locate(&self, key: Slot) -> (&Page<T>, usize) {
        let number = number(self.secret.get(), key, self.bucket_count.get() as usize);
        (&self.pages[number / PAGE_SLOTS], number % PAGE_SLOTS)
    }

    /// See [`Page::update`].
    pub(super) fn update(&mut self, key: Slot, change: impl FnOnce(Option<T>) -> Option<T>) -> [Option<T>; 2] {
        let bucket_count = self.bucket_count.get() as usize;
        let number = number(self.secret.get(), key, bucket_count);
        let [old, new] = self.pages[number / PAGE_SLOTS].update(number % PAGE_SLOTS, key, change);
        let [removed, added] = [old, new].map(|item| item.as_ref().map_or([0; 2], Item::counts));
        self.counts.update(|counts| [0, 1].map(|kind| counts[kind] + added[kind] - removed[kind]));
        self.length.update(|length| length + u32::from(new.is_some()) - u32::from(old.is_some()));
        let fitting = bucket_count * BUCKET_ITEMS;
        if self.length() > fitting * 2 || self.length() < fitting / 3 {
            *self = Self::new(&self.to_vec());
        }
        [old, new]
    }
}

/// Keyed, since slots are given out in order, and so can be aimed at. The count is hashed too, or items that come in the
/// order of a longer list would all fall into the first bucket.
#[inline]
fn number(secret: TableKey, key: Slot, bucket_count: usize) -> usize {
    below(secret.hash((bucket_count as u64) << Slot::BITS | u64::from(key)), bucket_count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parity::tests::{flip, is_noticed, one_or_two};

    #[test]
    fn a_list_can_be_filled_in_the_order_of_a_longer_one() {
        let keys = LongList::new(&Vec::from_iter(0..20_000_u32)).to_vec();
        let mut list = LongList::new(&keys[..129]);
        keys[129..].iter().for_each(|&key| _ = list.update(key, |_| Some(key)));
        assert_eq!(list.length(), keys.len());
    }

    #[test]
    fn an_item_that_has_changed_is_noticed_by_whoever_reads_its_bucket_and_only_that_is_read() {
        for bits in one_or_two(0..40) {
            let mut list = LongList::new(&Vec::from_iter(0..500_u32));
            let [changed, sound] = [0, 1].map(|number| list.pages[0].list(number)[0]);
            bits.iter().for_each(|&bit| flip(list.pages[0].items_for_faults(0), bit));
            assert_eq!((list.update(sound, |_| None), list.length()), ([Some(sound), None], 499));
            let (page, offset) = list.locate(changed);
            assert!(is_noticed(|| page.list(offset).len()) && is_noticed(|| list.to_vec()));
            assert!(is_noticed(|| list.update(changed, |_| Some(changed))));
        }
    }
}
