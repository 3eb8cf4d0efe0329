//! Dense slots for sparse ids.
//!
//! A library's hash map would store each id a second time, and could not be cloned cheaply for a pinned view. This is
//! linear probing over five-byte buckets, each holding a slot, a few bits of its id's hash, and parity. The hash is
//! keyed, since outsiders choose the ids.

mod checked;
mod ids;

use tidewater_model::VertexId;
use tidewater_model::hash::TableKey;

pub use self::checked::CheckedIndex;
use self::ids::Ids;
use crate::check::crc;
use crate::column::Column;
use crate::parity::ensure_parity;
use crate::{Checked, PREFETCH_BATCH, Slot, prefetch};

pub(crate) const SLOT_BITS: u32 = 27;
const SLOT_MASK: u32 = (1 << SLOT_BITS) - 1;
const EMPTY: u32 = 0;
const BUCKETS_MIN: usize = 16;
/// How full the buckets are when they are made, and when they are made again. There may be any number of them: with a
/// power of two they would take a third more memory on average.
const FILL_PERCENT_MIN: usize = 64;
const FILL_PERCENT_MAX: usize = 80;
const FREE_SLOTS_TOLERATED: usize = 32;
const WORD_SLOTS: usize = u32::BITS as usize;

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
    ids: Ids,
    buckets: Column<Checked<u32>>,
    bucket_count: usize,
    key: TableKey,
    /// A bit for each slot.
    free: Column<Checked<u32>>,
    slot_count: Slot,
    length: usize,
    /// No slot below this one is free.
    search_from: Slot,
    /// Of the key and the numbers above. A lookup that finds its id needs no check of those, but every miss and change does.
    layout_parity: u32,
}

impl Default for IdIndex {
    fn default() -> Self {
        Self::from_ids([].into_iter())
    }
}

impl IdIndex {
    /// The most ids that one can hold, and so the most vertices and mirrors of one worker.
    pub const SLOTS_MAX: u64 = SLOT_MASK as u64;

    /// Gives distinct ids the slots 0, 1, 2 and so on.
    pub fn from_ids(source: impl ExactSizeIterator<Item = VertexId>) -> Self {
        let length = source.len();
        let mut index = Self {
            ids: Ids::new(source),
            buckets: Column::default(),
            bucket_count: 0,
            key: TableKey::default(),
            free: Column::filled(length.div_ceil(WORD_SLOTS), |_| {}),
            slot_count: length as Slot,
            length,
            search_from: length as Slot,
            layout_parity: 0,
        };
        index.rehash(length);
        index
    }

    /// Becomes a clone of `source`, at a cost that depends on how much they differ.
    pub fn catch_up(&mut self, source: &Self) {
        let Self { ref ids, ref buckets, bucket_count, key, ref free, slot_count, length, search_from, layout_parity } =
            *source;
        self.ids.catch_up(ids);
        self.buckets.catch_up(buckets);
        self.free.catch_up(free);
        self.bucket_count = bucket_count;
        self.key = key;
        self.slot_count = slot_count;
        self.length = length;
        self.search_from = search_from;
        self.layout_parity = layout_parity;
    }

    /// Makes room for `count` ids in all, so that the buckets are not made anew again and again as they come.
    pub fn reserve(&mut self, count: usize) {
        if count * 100 > self.bucket_count * FILL_PERCENT_MAX {
            self.ensure_layout();
            self.rehash(count);
        }
    }

    /// The number of slots in use.
    pub fn used_count(&self) -> usize {
        self.length
    }

    /// Every slot is below this.
    #[inline]
    pub fn slot_count(&self) -> Slot {
        self.slot_count
    }

    /// The slots in use, from `first` upwards.
    pub fn slots_from(&self, first: Slot) -> impl Iterator<Item = Slot> {
        self.ensure_layout();
        (first..self.slot_count).filter(|&slot| self.is_used(slot))
    }

    /// Whether a slot holds an id.
    #[inline]
    pub fn is_used(&self, slot: Slot) -> bool {
        slot < self.slot_count && self.free[slot as usize / WORD_SLOTS].get() >> (slot as usize % WORD_SLOTS) & 1 == 0
    }

    /// The id in a slot.
    #[inline]
    pub fn id(&self, slot: Slot) -> VertexId {
        self.ids.get(slot)
    }

    /// The slot of an id.
    #[inline]
    pub fn slot(&self, id: VertexId) -> Option<Slot> {
        self.probe(id).1
    }

    /// Prepares for lookups of a batch of ids, and calls `also` with the slots that they probably have.
    #[inline]
    pub fn prefetch(&self, ids: impl Iterator<Item = VertexId> + Clone, mut also: impl FnMut(Slot)) {
        ids.clone().for_each(|id| self.prefetch_bucket(id));
        for slot in ids.filter_map(|id| self.guess(id)) {
            self.prefetch_id(slot);
            also(slot);
        }
    }

    /// The slot that an id probably has, without a look at any id.
    #[inline]
    pub(crate) fn guess(&self, id: VertexId) -> Option<Slot> {
        let hash = self.key.hash(id);
        self.run(hash).find(|entry| entry & !SLOT_MASK == tag(hash)).map(slot_of)
    }

    /// Prepares for [`IdIndex::id`].
    #[inline]
    pub fn prefetch_id(&self, slot: Slot) {
        self.ids.prefetch(slot);
    }

    /// The slot of an id, and whether it has only now been given one. The lowest free slot is used first.
    pub fn insert(&mut self, id: VertexId) -> (Slot, bool) {
        let (bucket, found) = self.probe(id);
        if let Some(slot) = found {
            return (slot, false);
        }
        let slot = self.take_free_slot();
        self.fill(bucket, slot, id);
        (slot, true)
    }

    #[inline]
    fn fill(&mut self, bucket: usize, slot: Slot, id: VertexId) {
        self.ids.set(slot, id);
        self.buckets[bucket] = Checked::new(entry(self.key.hash(id), slot));
        self.reserve(self.length);
    }

    /// Frees a slot that is in use.
    pub fn remove(&mut self, slot: Slot) {
        self.ensure_layout();
        let (mut hole, found) = self.probe(self.id(slot));
        assert_eq!(found, Some(slot), "a slot is freed only once");
        // Later entries of the run move up, so that no tombstones pile up under churn.
        let mut next = self.after(hole);
        while self.entry(next) != EMPTY {
            let ideal = self.ideal(self.key.hash(self.id(slot_of(self.entry(next)))));
            if self.distance(ideal, next) >= self.distance(hole, next) {
                self.buckets[hole] = self.buckets[next];
                hole = next;
            }
            next = self.after(next);
        }
        self.buckets[hole] = Checked::new(EMPTY);
        self.free[slot as usize / WORD_SLOTS].update(|word| word | 1 << (slot as usize % WORD_SLOTS));
        self.length -= 1;
        self.search_from = self.search_from.min(slot);
        self.layout_parity = self.folded_layout();
    }

    /// Gives back the memory of the free slots, if they are over half. Returns then, for each new slot, the old one.
    pub fn shrink(&mut self) -> Option<Vec<Slot>> {
        (self.slot_count as usize > 2 * self.length + FREE_SLOTS_TOLERATED).then(|| {
            let old_slots: Vec<Slot> = self.slots_from(0).collect();
            *self = Self::from_ids(old_slots.iter().map(|&slot| self.id(slot)));
            old_slots
        })
    }

    #[inline]
    fn folded_layout(&self) -> u32 {
        let slots = u64::from(self.slot_count) << Slot::BITS | u64::from(self.search_from);
        crc(0, bytemuck::bytes_of(&[bytemuck::cast(self.key), self.bucket_count as u64, self.length as u64, slots]))
    }

    #[inline]
    pub(crate) fn ensure_layout(&self) {
        ensure_parity(self.folded_layout() == self.layout_parity);
    }

    /// What a bucket holds.
    #[inline]
    fn entry(&self, bucket: usize) -> u32 {
        self.buckets[bucket].get()
    }

    /// The bucket where `id` is or would go.
    #[inline]
    fn probe(&self, id: VertexId) -> (usize, Option<Slot>) {
        let hash = self.key.hash(id);
        let (mut bucket, tag) = (self.ideal(hash), tag(hash));
        loop {
            match self.entry(bucket) {
                EMPTY => {
                    self.ensure_layout();
                    return (bucket, None);
                }
                entry if entry & !SLOT_MASK == tag && self.id(slot_of(entry)) == id => {
                    return (bucket, Some(slot_of(entry)));
                }
                _ => bucket = self.after(bucket),
            }
        }
    }

    /// The entries among which one with this hash would be. They are not checked, and so only for prefetching.
    #[inline]
    fn run(&self, hash: u64) -> impl Iterator<Item = u32> {
        let buckets = std::iter::successors(Some(self.ideal(hash)), |&bucket| Some(self.after(bucket)));
        buckets
            .map(|bucket| self.buckets[bucket].peek())
            .take_while(|&entry| (1..=self.slot_count).contains(&(entry & SLOT_MASK)))
    }

    #[inline]
    pub(crate) fn prefetch_bucket(&self, id: VertexId) {
        prefetch(&self.buckets[self.ideal(self.key.hash(id))]);
    }

    #[inline]
    fn ideal(&self, hash: u64) -> usize {
        ((u64::from(hash as u32) * self.bucket_count as u64) >> u32::BITS) as usize
    }

    #[inline]
    fn after(&self, bucket: usize) -> usize {
        if bucket + 1 == self.bucket_count { 0 } else { bucket + 1 }
    }

    fn distance(&self, from: usize, to: usize) -> usize {
        if from <= to { to - from } else { to + self.bucket_count - from }
    }

    fn take_free_slot(&mut self) -> Slot {
        let slot = if self.length == self.slot_count as usize {
            assert!(self.length < SLOT_MASK as usize, "one worker cannot hold over 134 million vertices");
            self.slot_count += 1;
            self.free.grow(self.length / WORD_SLOTS + 1);
            self.length
        } else {
            let word = (self.search_from as usize / WORD_SLOTS..).find(|&word| self.free[word].get() != 0);
            let word = word.expect("some slot is free");
            let bit = self.free[word].get().trailing_zeros();
            self.free[word].update(|word| word & !(1 << bit));
            word * WORD_SLOTS + bit as usize
        };
        self.length += 1;
        self.search_from = slot as Slot;
        self.layout_parity = self.folded_layout();
        slot as Slot
    }

    /// Makes the buckets anew, for `count` ids.
    fn rehash(&mut self, count: usize) {
        self.bucket_count = (count * 100 / FILL_PERCENT_MIN).max(BUCKETS_MIN);
        self.layout_parity = self.folded_layout();
        // The old ones go first, so that the new can have their memory.
        self.buckets = Column::default();
        self.buckets = Column::<Checked<u32>>::filled(self.bucket_count, |buckets| {
            let mut slots = self.slots_from(0).peekable();
            let mut batch = Vec::with_capacity(PREFETCH_BATCH);
            while slots.peek().is_some() {
                batch.extend(slots.by_ref().take(PREFETCH_BATCH).map(|slot| (slot, self.key.hash(self.id(slot)))));
                batch.iter().for_each(|&(_, hash)| prefetch(buckets.item(self.ideal(hash))));
                for (slot, hash) in batch.drain(..) {
                    let mut bucket = self.ideal(hash);
                    while buckets.item(bucket).get() != EMPTY {
                        bucket = self.after(bucket);
                    }
                    *buckets.item(bucket) = Checked::new(entry(hash, slot));
                }
            }
        });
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
    use crate::parity::tests::{flip, is_noticed, one_or_two};

    /// How many buckets a lookup of each id visits, on average.
    fn probes(ids: impl Iterator<Item = VertexId>) -> f64 {
        let mut index = IdIndex::default();
        ids.for_each(|id| _ = index.insert(id));
        index.rehash(2 * index.length * FILL_PERCENT_MIN / 100);
        let visited = |id| index.distance(index.ideal(index.key.hash(id)), index.probe(id).0) + 1;
        let total: usize = index.slots_from(0).map(|slot| visited(index.id(slot))).sum();
        total as f64 / index.used_count() as f64
    }

    /// The table is made half full, where a perfect hash takes 1.5 probes.
    #[test]
    fn chosen_numbers_take_no_more_probes_than_others() {
        const COUNT: u64 = 1 << 13;
        TableKey::set_default(0x1234_5678_9ABC_DEF1);
        let crowded = (447_000_000_000..).filter(|&number| (mix(number) as u32) < u32::MAX / 32);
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

    #[test]
    fn an_id_whose_bucket_has_changed_is_not_given_a_second_slot() {
        for bits in one_or_two(0..40) {
            let mut index = IdIndex::from_ids((700..720_u32).map(VertexId::from));
            let (bucket, _) = index.probe(707);
            bits.iter().for_each(|&bit| flip(std::slice::from_mut(&mut index.buckets[bucket]), bit));
            assert!(is_noticed(|| index.insert(707)));
        }
    }

    #[test]
    fn an_index_whose_key_or_counts_have_changed_denies_no_id_and_gives_out_no_slot() {
        let harms: [fn(&mut IdIndex); 5] = [
            |index| flip(std::slice::from_mut(&mut index.key), 9),
            |index| index.bucket_count ^= 2,
            |index| index.slot_count ^= 4,
            |index| index.length ^= 4,
            |index| index.search_from ^= 4,
        ];
        for harm in harms {
            let mut index = IdIndex::from_ids((700..720_u32).map(VertexId::from));
            harm(&mut index);
            assert!(
                is_noticed(|| index.slot(800)) && is_noticed(|| index.insert(800)) && is_noticed(|| index.remove(0))
            );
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
