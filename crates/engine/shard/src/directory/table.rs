//! A map from ids to places, in which a lookup waits for memory once.
//!
//! A library's hash map keeps its tags apart from its entries, and has no way to ask for either ahead of time. This is
//! linear probing over entries that have parity. The hash is keyed, since outsiders choose the ids.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{Checked, Place, VertexRef, prefetch_all};
use tidewater_model::VertexId;
use tidewater_model::hash::{TableKey, below, mix};

const BUCKETS_MIN: usize = 16;
/// Most lookups end within so many.
const FETCHED_BUCKETS: usize = 5;
/// How full the buckets are when they are made, and when they are made again.
const FILL_PERCENT_MIN: usize = 68;
const FILL_PERCENT_MAX: usize = 84;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Entry {
    id: VertexId,
    /// One more than the place's bits, so that zeros are no entry.
    place: u16,
}

impl Entry {
    #[inline]
    fn new(id: VertexId, place: Place) -> Self {
        Self { id, place: place.to_bits().checked_add(1).expect("no cluster has that many workers") }
    }

    #[inline]
    fn place(self) -> Option<Place> {
        self.place.checked_sub(1).map(Place::from_bits)
    }
}

pub(super) struct PlaceTable {
    buckets: Vec<Checked<Entry>>,
    length: usize,
    key: TableKey,
    salt: u64,
}

impl PlaceTable {
    /// Tables that hand entries to each other need different salts, or those would come in their buckets' order and pile up.
    pub(super) fn new(salt: u64) -> Self {
        Self { buckets: vec![Checked::default(); BUCKETS_MIN], length: 0, key: TableKey::default(), salt: mix(!salt) }
    }

    #[inline]
    pub(super) fn prefetch(&self, id: VertexId) {
        let ideal = self.ideal(id);
        prefetch_all(&self.buckets[ideal..self.buckets.len().min(ideal + FETCHED_BUCKETS)]);
    }

    #[inline]
    pub(super) fn get(&self, id: VertexId) -> Option<Place> {
        self.probe(id).1
    }

    /// Returns the place that it had.
    #[inline]
    pub(super) fn set(&mut self, id: VertexId, place: Option<Place>) -> Option<Place> {
        let (bucket, old) = self.probe(id);
        match (old, place) {
            (None, None) => {}
            (Some(_), None) => self.remove(bucket),
            (_, Some(place)) => {
                self.buckets[bucket] = Checked::new(Entry::new(id, place));
                self.length += usize::from(old.is_none());
                self.reserve(self.length);
            }
        }
        old
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = VertexRef> {
        let entries = self.buckets.iter().map(|bucket| bucket.get());
        entries.filter_map(|entry| Some(VertexRef { id: entry.id, place: entry.place()? }))
    }

    /// Makes room for `count` ids in all.
    #[inline]
    pub(super) fn reserve(&mut self, count: usize) {
        if count * 100 > self.buckets.len() * FILL_PERCENT_MAX {
            self.rehash(count);
        }
    }

    /// Gives back memory, if over half of the entries that it was made for have gone.
    pub(super) fn shrink(&mut self) {
        if self.buckets.len() > 2 * buckets_for(self.length) {
            self.rehash(self.length);
        }
    }

    #[cold]
    fn rehash(&mut self, count: usize) {
        let old = std::mem::replace(&mut self.buckets, vec![Checked::default(); buckets_for(count)]);
        for checked in old.into_iter().filter(|checked| checked.get().place().is_some()) {
            let (bucket, _) = self.probe(checked.get().id);
            self.buckets[bucket] = checked;
        }
    }

    /// The bucket that has an id, or would get it.
    #[inline]
    fn probe(&self, id: VertexId) -> (usize, Option<Place>) {
        let (ideal, mut bucket) = (self.ideal(id), self.ideal(id));
        loop {
            let entry = self.buckets[bucket].peek();
            if entry.place().is_none() {
                break;
            } else if { entry.id } == id {
                return (bucket, self.buckets[bucket].get().place());
            }
            bucket = self.after(bucket);
        }
        // A hit rests on one entry, and a miss on all that it has passed.
        let run = std::iter::successors(Some(ideal), |&passed| (passed != bucket).then(|| self.after(passed)));
        run.for_each(|passed| _ = self.buckets[passed].get());
        (bucket, None)
    }

    /// Later entries of the run move up, so that no tombstones pile up under churn.
    fn remove(&mut self, mut hole: usize) {
        let count = self.buckets.len();
        let mut next = self.after(hole);
        while let entry @ Entry { place: 1.., .. } = self.buckets[next].get() {
            if (next + count - self.ideal(entry.id)) % count >= (next + count - hole) % count {
                self.buckets[hole] = self.buckets[next];
                hole = next;
            }
            next = self.after(next);
        }
        self.buckets[hole] = Checked::default();
        self.length -= 1;
    }

    #[inline]
    fn ideal(&self, id: VertexId) -> usize {
        below(self.key.hash(id ^ self.salt), self.buckets.len())
    }

    #[inline]
    fn after(&self, bucket: usize) -> usize {
        if bucket + 1 == self.buckets.len() { 0 } else { bucket + 1 }
    }
}

fn buckets_for(count: usize) -> usize {
    (count * 100 / FILL_PERCENT_MIN).max(BUCKETS_MIN)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_map_as_it_grows_and_shrinks() {
        let (mut table, mut plain) = (PlaceTable::new(3), BTreeMap::new());
        for step in 0..40_000 {
            let (id, is_growing) = (mix(step) % 2_000, step % 20_000 < 10_000);
            let place = (is_growing == (mix(!step) % 8 < 7)).then(|| Place::new(step as usize % 5, step % 7 < 2));
            let old = plain.remove(&id);
            plain.extend(place.map(|place| (id, place)));
            assert_eq!((table.set(id, place), table.get(id)), (old, place));
            table.shrink();
        }
        assert_eq!(BTreeMap::from_iter(table.iter().map(|entry| (entry.id, entry.place))), plain);
        assert!(table.buckets.len() < 1_500);
    }

    #[test]
    fn an_entry_of_which_a_bit_has_changed_is_neither_found_nor_missed() {
        for bit in 0..8 * size_of::<Checked<Entry>>() {
            let mut table = PlaceTable::new(3);
            (0..12).for_each(|id| _ = table.set(id, Some(Place::new(0, false))));
            let bucket = table.probe(7).0;
            bytemuck::bytes_of_mut(&mut table.buckets[bucket])[bit / 8] ^= 1 << (bit % 8);
            assert!(std::panic::catch_unwind(|| table.get(7)).is_err(), "{bit}");
        }
    }
}
