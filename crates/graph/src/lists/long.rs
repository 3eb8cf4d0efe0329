//! A hub's list, spread over buckets by key, so that changing one item never scans the rest.

use std::sync::Arc;

use tidewater_model::hash::{TableKey, below};

use super::{Item, counts};
use crate::parity::{Folded, ensure_parity};
use crate::{Checked, Slot};

const BUCKET_ITEMS: usize = 48;

#[derive(Clone, Debug)]
pub(super) struct LongList<T> {
    buckets: Vec<Arc<Bucket<T>>>,
    secret: Checked<TableKey>,
    length: Checked<usize>,
    counts: Checked<[u32; 2]>,
}

#[derive(Clone, Debug)]
pub(super) struct Bucket<T> {
    items: Vec<T>,
    parity: u32,
}

impl<T: Folded> Bucket<T> {
    #[inline]
    pub(super) fn items(&self) -> &[T] {
        ensure_parity(T::fold(0, &self.items) == self.parity);
        &self.items
    }

    /// Grows a little at a time: doubling would leave a quarter of a hub's memory unused.
    fn push(&mut self, item: T) {
        if self.items.len() == self.items.capacity() {
            self.items.reserve_exact(BUCKET_ITEMS / 4);
        }
        self.parity = T::fold(self.parity, &[item]);
        self.items.push(item);
    }

    /// The items must have just been checked.
    fn remove(&mut self, index: usize) -> T {
        let item = self.items.swap_remove(index);
        self.parity = T::fold(0, &self.items);
        item
    }
}

impl<T: Item> LongList<T> {
    pub(super) fn new(items: &[T]) -> Self {
        let (count, secret) = (items.len() / BUCKET_ITEMS + 1, TableKey::default());
        let mut buckets = vec![Bucket { items: Vec::new(), parity: 0 }; count];
        for item in items {
            buckets[number(secret, item.key(), count)].push(*item);
        }
        Self {
            buckets: buckets.into_iter().map(Arc::new).collect(),
            secret: Checked::new(secret),
            length: Checked::new(items.len()),
            counts: Checked::new(counts(items)),
        }
    }

    pub(super) fn length(&self) -> usize {
        self.length.get()
    }

    pub(super) fn counts(&self) -> [u32; 2] {
        self.counts.get()
    }

    pub(super) fn buckets(&self) -> &[Arc<Bucket<T>>] {
        &self.buckets
    }

    pub(super) fn to_vec(&self) -> Vec<T> {
        let mut items = Vec::with_capacity(self.length());
        self.buckets.iter().for_each(|bucket| items.extend_from_slice(bucket.items()));
        items
    }

    /// The only items that can have this key.
    pub(super) fn bucket(&self, key: Slot) -> &[T] {
        self.buckets[number(self.secret.get(), key, self.buckets.len())].items()
    }

    pub(super) fn set(&mut self, key: Slot, item: Option<T>) -> Option<T> {
        let number = number(self.secret.get(), key, self.buckets.len());
        let bucket = Arc::make_mut(&mut self.buckets[number]);
        let old = bucket.items().iter().position(|item| item.key() == key).map(|index| bucket.remove(index));
        if let Some(removed) = old.as_ref().map(Item::counts) {
            self.counts.update(|counts| [counts[0] - removed[0], counts[1] - removed[1]]);
            self.length.update(|length| length - 1);
        }
        if let Some(item) = item {
            bucket.push(item);
            self.counts.update(|counts| [counts[0] + item.counts()[0], counts[1] + item.counts()[1]]);
            self.length.update(|length| length + 1);
        }
        let fitting = self.buckets.len() * BUCKET_ITEMS;
        if self.length() > fitting * 3 || self.length() < fitting / 3 {
            *self = Self::new(&self.to_vec());
        }
        old
    }
}

/// Keyed, since slots are given out in order, and so can be aimed at.
fn number(secret: TableKey, key: Slot, bucket_count: usize) -> usize {
    below(secret.hash(key.into()), bucket_count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parity::tests::{flip, is_noticed, one_or_two};

    #[test]
    fn an_item_that_has_changed_is_noticed_by_whoever_reads_its_bucket_and_only_that_is_read() {
        for bits in one_or_two(0..40) {
            let mut list = LongList::new(&Vec::from_iter(0..500_u32));
            let [spoilt, sound] = [0, 1].map(|number| list.buckets[number].items[0]);
            bits.iter().for_each(|&bit| flip(&mut Arc::make_mut(&mut list.buckets[0]).items, bit));
            assert_eq!((list.set(sound, None), list.length()), (Some(sound), 499));
            assert!(is_noticed(|| list.bucket(spoilt).len()) && is_noticed(|| list.to_vec()));
            assert!(is_noticed(|| list.set(spoilt, Some(spoilt))));
        }
    }
}
