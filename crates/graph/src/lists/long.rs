//! A hub's list, spread over buckets by key, so that changing one item never scans the rest.

use std::sync::Arc;

use tidewater_model::hash::{TableKey, below};

use super::{Item, counts};
use crate::Slot;

const BUCKET_ITEMS: usize = 48;

#[derive(Clone, Debug)]
pub(super) struct LongList<T> {
    buckets: Vec<Arc<Vec<T>>>,
    secret: TableKey,
    length: usize,
    counts: [u32; 2],
}

impl<T: Item> LongList<T> {
    pub(super) fn new(items: &[T]) -> Self {
        let (count, secret) = (items.len() / BUCKET_ITEMS + 1, TableKey::default());
        let mut buckets = vec![Vec::new(); count];
        for item in items {
            push(&mut buckets[number(secret, item.key(), count)], *item);
        }
        Self {
            buckets: buckets.into_iter().map(Arc::new).collect(),
            secret,
            length: items.len(),
            counts: counts(items),
        }
    }

    pub(super) fn length(&self) -> usize {
        self.length
    }

    pub(super) fn counts(&self) -> [u32; 2] {
        self.counts
    }

    pub(super) fn buckets(&self) -> &[Arc<Vec<T>>] {
        &self.buckets
    }

    pub(super) fn to_vec(&self) -> Vec<T> {
        let mut items = Vec::with_capacity(self.length);
        self.buckets.iter().for_each(|bucket| items.extend_from_slice(bucket));
        items
    }

    /// The only items that can have this key.
    pub(super) fn bucket(&self, key: Slot) -> &[T] {
        &self.buckets[number(self.secret, key, self.buckets.len())]
    }

    pub(super) fn set(&mut self, key: Slot, item: Option<T>) -> Option<T> {
        let number = number(self.secret, key, self.buckets.len());
        let bucket = Arc::make_mut(&mut self.buckets[number]);
        let old = bucket.iter().position(|item| item.key() == key).map(|index| bucket.swap_remove(index));
        if let Some(removed) = old.as_ref().map(Item::counts) {
            self.counts = [self.counts[0] - removed[0], self.counts[1] - removed[1]];
            self.length -= 1;
        }
        if let Some(item) = item {
            push(bucket, item);
            self.counts = [self.counts[0] + item.counts()[0], self.counts[1] + item.counts()[1]];
            self.length += 1;
        }
        let fitting = self.buckets.len() * BUCKET_ITEMS;
        if self.length > fitting * 3 || self.length < fitting / 3 {
            *self = Self::new(&self.to_vec());
        }
        old
    }
}

/// Keyed, since slots are given out in order, and so can be aimed at.
fn number(secret: TableKey, key: Slot, bucket_count: usize) -> usize {
    below(secret.hash(key.into()), bucket_count)
}

/// Grows a little at a time: doubling would leave a quarter of a hub's memory unused.
fn push<T>(bucket: &mut Vec<T>, item: T) {
    if bucket.len() == bucket.capacity() {
        bucket.reserve_exact(BUCKET_ITEMS / 4);
    }
    bucket.push(item);
}
