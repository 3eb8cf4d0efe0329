//! Dense slots for sparse ids.
//!
//! A library's hash map would store each id a second time, and could not be cloned cheaply for a pinned view. This is
//! linear probing over four-byte buckets, each holding a slot and a few bits of its id's hash. The hash is keyed, since
//! outsiders choose the ids.

use fixedbitset::FixedBitSet;
use tidewater_model::VertexId;
use tidewater_model::hash::TableKey;

use crate::column::Column;
use crate::{PREFETCH_BATCH, Slot, prefetch};

pub(crate) const SLOT_BITS: u32 = 27;
const SLOT_MASK: u32 = (1 << SLOT_BITS) - 1;
const EMPTY: u32 = 0;
const BUCKETS_MIN: usize = 16;
const FREE_SLOTS_TOLERATED: usize = 32;

/// A two-way map between ids and slots, copied on write.
///
/// ```
/// let mut index = tidewater_graph::IdIndex::from_ids([700, 800].into_iter());
/// assert_eq!((index.slot(800), index.id(0)), (Some(1), 700));
/// index.remove(0);
/// assert_eq!(index.insert(900), (0, true)); // The free slot is reused.
/// ```
#[derive(Clone, Debug)]
pub struct IdIndex {
    ids: Column<VertexId>,
    buckets: Column<u32>,
    bucket_mask: usize,
    key: TableKey,
    used: FixedBitSet,
    length: usize,
    /// No slot below this one is free.
    search_from: usize,
}

impl Default for IdIndex {
    fn default() -> Self {
        Self::from_ids([].into_iter())
    }
}

impl IdIndex {
    /// Gives distinct ids the slots 0, 1, 2 and so on.
    pub fn from_ids(source: impl ExactSizeIterator<Item = VertexId>) -> Self {
        let (length, mut ids) = (source.len(), Column::default());
        ids.grow(length);
        let mut editor = ids.edit();
        source.enumerate().for_each(|(slot, id)| *editor.item(slot) = id);
        let mut used = FixedBitSet::with_capacity(length);
        used.insert_range(..);
        let (buckets, key) = (Column::default(), TableKey::default());
        let mut index = Self { ids, buckets, bucket_mask: 0, key, used, length, search_from: length };
        index.rehash();
        index
    }

    /// Becomes a clone of `source`, at a cost that depends on how much they differ.
    pub fn catch_up(&mut self, source: &Self) {
        self.ids.catch_up(&source.ids);
        self.buckets.catch_up(&source.buckets);
        self.used.clone_from(&source.used);
        self.key = source.key;
        (self.bucket_mask, self.length, self.search_from) = (source.bucket_mask, source.length, source.search_from);
    }

    /// The number of slots in use.
    pub fn used_count(&self) -> usize {
        self.length
    }

    /// Every slot is below this.
    #[inline]
    pub fn slot_count(&self) -> Slot {
        self.used.len() as Slot
    }

    /// The slots in use, from `first` upwards.
    pub fn slots_from(&self, first: Slot) -> impl Iterator<Item = Slot> {
        (first..self.slot_count()).filter(|&slot| self.is_used(slot))
    }

    /// Whether a slot holds an id.
    #[inline]
    pub fn is_used(&self, slot: Slot) -> bool {
        self.used.contains(slot as usize)
    }

    /// The id in a slot.
    #[inline]
    pub fn id(&self, slot: Slot) -> VertexId {
        self.ids[slot as usize]
    }

    /// The slot of an id.
    #[inline]
    pub fn slot(&self, id: VertexId) -> Option<Slot> {
        self.probe(id).1
    }

    /// Prepares for lookups of a batch of ids, and calls `also` with the slots that they probably have.
    #[inline]
    pub fn prefetch(&self, ids: impl Iterator<Item = VertexId> + Clone, mut also: impl FnMut(Slot)) {
        ids.clone().for_each(|id| prefetch(&self.buckets[self.key.hash(id) as usize & self.bucket_mask]));
        for id in ids {
            let hash = self.key.hash(id);
            let run = (hash as usize..).map(|bucket| self.buckets[bucket & self.bucket_mask]);
            if let Some(entry) = run.take_while(|&entry| entry != EMPTY).find(|entry| entry & !SLOT_MASK == tag(hash)) {
                self.prefetch_id(slot_of(entry));
                also(slot_of(entry));
            }
        }
    }

    /// Prepares for [`IdIndex::id`].
    #[inline]
    pub fn prefetch_id(&self, slot: Slot) {
        prefetch(&self.ids[slot as usize]);
    }

    /// The slot of an id, and whether it has only now been given one. The lowest free slot is used first.
    pub fn insert(&mut self, id: VertexId) -> (Slot, bool) {
        let (bucket, found) = self.probe(id);
        if let Some(slot) = found {
            return (slot, false);
        }
        let slot = self.take_free_slot();
        self.ids.set(slot as usize, id);
        self.buckets.set(bucket, entry(self.key.hash(id), slot));
        if self.length * 4 > self.bucket_mask * 3 {
            self.rehash();
        }
        (slot, true)
    }

    /// Frees a slot that is in use.
    pub fn remove(&mut self, slot: Slot) {
        let (mut hole, found) = self.probe(self.id(slot));
        assert_eq!(found, Some(slot), "a slot is freed only once");
        // Later entries of the run move up, so that no tombstones pile up under churn.
        let mut next = (hole + 1) & self.bucket_mask;
        while self.buckets[next] != EMPTY {
            let ideal = self.key.hash(self.id(slot_of(self.buckets[next]))) as usize;
            if next.wrapping_sub(ideal) & self.bucket_mask >= next.wrapping_sub(hole) & self.bucket_mask {
                self.buckets.set(hole, self.buckets[next]);
                hole = next;
            }
            next = (next + 1) & self.bucket_mask;
        }
        self.buckets.set(hole, EMPTY);
        self.used.remove(slot as usize);
        self.length -= 1;
        self.search_from = self.search_from.min(slot as usize);
    }

    /// Frees many slots, having fetched their buckets and the ids of those that may move up.
    pub fn remove_all(&mut self, slots: &[Slot]) {
        for batch in slots.chunks(PREFETCH_BATCH) {
            let ideals = || batch.iter().map(|&slot| self.key.hash(self.id(slot)) as usize);
            ideals().for_each(|bucket| prefetch(&self.buckets[bucket & self.bucket_mask]));
            for ideal in ideals() {
                let run = (ideal..).map(|bucket| self.buckets[bucket & self.bucket_mask]);
                run.take_while(|&entry| entry != EMPTY).for_each(|entry| self.prefetch_id(slot_of(entry)));
            }
            batch.iter().for_each(|&slot| self.remove(slot));
        }
    }

    /// Gives back the memory of the free slots, if they are over half. Returns then, for each new slot, the old one.
    pub fn shrink(&mut self) -> Option<Vec<Slot>> {
        (self.used.len() > 2 * self.length + FREE_SLOTS_TOLERATED).then(|| {
            let old_slots: Vec<Slot> = self.used.ones().map(|slot| slot as Slot).collect();
            *self = Self::from_ids(old_slots.iter().map(|&slot| self.id(slot)));
            old_slots
        })
    }

    /// The bucket where `id` is or would go.
    #[inline]
    fn probe(&self, id: VertexId) -> (usize, Option<Slot>) {
        let hash = self.key.hash(id);
        let (mut bucket, tag) = (hash as usize & self.bucket_mask, tag(hash));
        loop {
            match self.buckets[bucket] {
                EMPTY => return (bucket, None),
                entry if entry & !SLOT_MASK == tag && self.id(slot_of(entry)) == id => {
                    return (bucket, Some(slot_of(entry)));
                }
                _ => bucket = (bucket + 1) & self.bucket_mask,
            }
        }
    }

    fn take_free_slot(&mut self) -> Slot {
        const BLOCK_BITS: usize = usize::BITS as usize;
        let slot = if self.length == self.used.len() {
            assert!(self.length < SLOT_MASK as usize, "one worker cannot hold over 134 million vertices");
            self.used.grow(self.length + 1);
            self.ids.grow(self.length + 1);
            self.length
        } else {
            let mut blocks = self.used.as_slice().iter().enumerate().skip(self.search_from / BLOCK_BITS);
            let (number, block) = blocks.find(|(_, block)| **block != usize::MAX).expect("some slot is free");
            number * BLOCK_BITS + block.trailing_ones() as usize
        };
        self.used.insert(slot);
        self.length += 1;
        self.search_from = slot;
        slot as Slot
    }

    fn rehash(&mut self) {
        self.bucket_mask = (self.length * 3 / 2).next_power_of_two().max(BUCKETS_MIN) - 1;
        self.buckets = Column::default();
        self.buckets.grow(self.bucket_mask + 1);
        let mut buckets = self.buckets.edit();
        for slot in self.used.ones() {
            let (id, ahead) = (self.ids[slot], self.ids[(slot + PREFETCH_BATCH).min(self.used.len() - 1)]);
            prefetch(buckets.item(self.key.hash(ahead) as usize & self.bucket_mask));
            let hash = self.key.hash(id);
            let mut bucket = hash as usize & self.bucket_mask;
            while *buckets.item(bucket) != EMPTY {
                bucket = (bucket + 1) & self.bucket_mask;
            }
            *buckets.item(bucket) = entry(hash, slot as Slot);
        }
    }
}

/// Bits from above those that choose the bucket.
#[inline]
fn tag(hash: u64) -> u32 {
    (hash >> 8) as u32 & !SLOT_MASK
}

fn entry(hash: u64, slot: Slot) -> u32 {
    tag(hash) | (slot + 1)
}

#[inline]
fn slot_of(entry: u32) -> Slot {
    (entry & SLOT_MASK) - 1
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use tidewater_model::hash::{mix, unmix};

    use super::*;

    /// How many buckets a lookup of each id visits, on average.
    fn probes(ids: impl Iterator<Item = VertexId>) -> f64 {
        let mut index = IdIndex::default();
        ids.for_each(|id| _ = index.insert(id));
        let visited = |id| (index.probe(id).0.wrapping_sub(index.key.hash(id) as usize) & index.bucket_mask) + 1;
        let total: usize = index.slots_from(0).map(|slot| visited(index.id(slot))).sum();
        total as f64 / index.used_count() as f64
    }

    /// The table ends up half full, where a perfect hash takes 1.5 probes.
    #[test]
    fn chosen_numbers_take_no_more_probes_than_others() {
        const COUNT: u64 = 1 << 13;
        TableKey::set_default(0x1234_5678_9ABC_DEF1);
        let crowded = (447_000_000_000..).filter(|&number| mix(number) % (2 * COUNT) < COUNT / 16);
        assert!(probes(crowded.take(COUNT as usize)) < 1.7);
        for shift in 0..=51 {
            // In a row; with published hashes in a row; and differing only where the hash's first step leaves them
            // alone.
            let patterns: [fn(u64) -> u64; 3] = [|bits| bits, unmix, |bits| bits ^ (bits >> 30) ^ (bits >> 60)];
            for pattern in patterns {
                let probes = probes((0..COUNT).map(|number| pattern(number << shift)));
                assert!(probes < 1.7, "{probes} probes, at a shift of {shift}");
            }
        }
    }

    proptest! {
        #[test]
        fn behaves_like_a_map_and_leaves_clones_alone(toggles in prop::collection::vec(0..300_u64, 0..2000)) {
            let (mut index, mut model) = (IdIndex::default(), BTreeMap::new());
            let mut pinned = (index.clone(), model.clone());
            for (step, id) in toggles.into_iter().enumerate() {
                match model.remove(&id) {
                    Some(slot) => index.remove(slot),
                    None => drop(model.insert(id, index.insert(id).0)),
                }
                if step % 500 == 0 {
                    pinned = (index.clone(), model.clone());
                }
            }
            for (index, model) in [(index, model), pinned] {
                prop_assert!(index.slot_count() <= 300, "freed slots are used again");
                for id in 0..300 {
                    prop_assert_eq!(index.slot(id), model.get(&id).copied());
                }
            }
        }
    }
}
