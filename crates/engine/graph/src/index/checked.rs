//! An index that says that an id is absent only if it can show that.
//!
//! A lookup that finds its id can be checked against whatever is kept in that slot. One that finds nothing has nothing to
//! check, and a changed id, tag or slot, or an emptied bucket, all end that way. So the ids are also summed, by the block
//! of buckets that they hash to. Entries can move without changing those sums.

use std::ops::Deref;

use tidewater_model::VertexId;
use tidewater_model::hash::mix;

use super::{EMPTY, IdIndex, slot_of};
use crate::Slot;
use crate::column::Column;

/// A miss reads about so many ids, and the sums take a bit for each bucket.
const BLOCK_BUCKETS: usize = 32;
const CORRUPT: &str = "an index of ids has changed in memory; this machine may be faulty";

/// An [`IdIndex`] that panics, rather than deny an id that it has lost to faulty memory.
///
/// ```
/// let mut index = tidewater_graph::CheckedIndex::default();
/// index.insert(700);
/// assert_eq!((index.find(700), index.find(800)), (Some(0), None));
/// ```
#[derive(Clone, Debug)]
pub struct CheckedIndex {
    index: IdIndex,
    sums: Column<u32>,
}

impl Default for CheckedIndex {
    fn default() -> Self {
        let index = IdIndex::default();
        Self { sums: Column::filled(block_count(&index), |_| {}), index }
    }
}

impl Deref for CheckedIndex {
    type Target = IdIndex;

    #[inline]
    fn deref(&self) -> &IdIndex {
        &self.index
    }
}

impl CheckedIndex {
    /// [`IdIndex::slot`], for when a miss will be believed.
    pub fn find(&self, id: VertexId) -> Option<Slot> {
        let slot = self.index.slot(id);
        assert!(slot.is_some() || self.surely_lacks(id), "{CORRUPT}");
        slot
    }

    /// See [`IdIndex::catch_up`].
    pub fn catch_up(&mut self, source: &Self) {
        self.index.catch_up(&source.index);
        self.sums.catch_up(&source.sums);
    }

    /// See [`IdIndex::reserve`].
    pub fn reserve(&mut self, count: usize) {
        let bucket_count = self.bucket_count;
        self.index.reserve(count);
        if self.bucket_count != bucket_count {
            self.sum_anew(bucket_count);
        }
    }

    /// See [`IdIndex::insert`].
    pub fn insert(&mut self, id: VertexId) -> (Slot, bool) {
        let (bucket_count, block) = (self.bucket_count, block_of(&self.index, id));
        let (slot, is_new) = self.index.insert(id);
        if is_new {
            self.sums[block] = self.sums[block].wrapping_add(share(id));
        }
        if self.bucket_count != bucket_count {
            self.sum_anew(bucket_count);
        }
        (slot, is_new)
    }

    /// Frees the slot that `id` has.
    pub fn remove(&mut self, id: VertexId, slot: Slot) {
        let block = block_of(&self.index, id);
        self.sums[block] = self.sums[block].wrapping_sub(share(id));
        self.index.remove(slot);
    }

    /// See [`IdIndex::shrink`].
    pub fn shrink(&mut self) -> Option<Vec<Slot>> {
        let bucket_count = self.bucket_count;
        self.index.shrink().inspect(|_| self.sum_anew(bucket_count))
    }

    /// Whether all the ids of its block can be accounted for, and it is not among them.
    fn surely_lacks(&self, id: VertexId) -> bool {
        let (index, block) = (&self.index, block_of(&self.index, id));
        let buckets = std::iter::successors(Some(block * BLOCK_BUCKETS), |&bucket| Some(index.after(bucket)));
        let entries = buckets.take(index.bucket_count).map(|bucket| index.entry(bucket)).enumerate();
        let entries = entries.take_while(|&(passed, entry)| passed < BLOCK_BUCKETS || entry != EMPTY);
        let ids = entries.filter(|&(_, entry)| entry != EMPTY).map(|(_, entry)| index.id(slot_of(entry)));
        let sum = ids
            .filter(|&other| block_of(index, other) == block)
            .try_fold(0_u32, |sum, other| (other != id).then(|| sum.wrapping_add(share(other))));
        sum == Some(self.sums[block])
    }

    /// The buckets have been made anew from the ids. The total must stand, or a corrupt id would now pass for sound.
    fn sum_anew(&mut self, old_bucket_count: usize) {
        let total = |sums: &Column<u32>, blocks| (0..blocks).map(|block| sums[block]).fold(0, u32::wrapping_add);
        let (index, before) = (&self.index, total(&self.sums, old_bucket_count.div_ceil(BLOCK_BUCKETS)));
        self.sums = Column::filled(block_count(index), |sums| {
            for id in index.slots_from(0).map(|slot| index.id(slot)) {
                let sum: &mut u32 = sums.item(block_of(index, id));
                *sum = sum.wrapping_add(share(id));
            }
        });
        assert!(total(&self.sums, block_count(index)) == before, "{CORRUPT}");
    }
}

fn block_count(index: &IdIndex) -> usize {
    index.bucket_count.div_ceil(BLOCK_BUCKETS)
}

#[inline]
fn block_of(index: &IdIndex, id: VertexId) -> usize {
    index.ideal(index.key.hash(id)) / BLOCK_BUCKETS
}

/// Bits that choose no bucket, whatever the key is.
#[inline]
fn share(id: VertexId) -> u32 {
    (mix(id) >> u32::BITS) as u32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use proptest::prelude::*;

    use super::*;

    const IDS: std::ops::Range<VertexId> = 1_000..1_060;

    /// Whatever is done after the harm, no id that is left is ever said to be absent.
    fn assert_never_denies(harm: impl Fn(&mut IdIndex)) {
        let sequels: [fn(&mut CheckedIndex) -> VertexId; 4] = [
            |_| IDS.start,
            |index| {
                (5_000..5_100).for_each(|id| _ = index.insert(id));
                IDS.start
            },
            |index| {
                IDS.take(20).zip(0..).for_each(|(id, slot)| index.remove(id, slot));
                IDS.start + 20
            },
            |index| {
                IDS.take(50).zip(0..).for_each(|(id, slot)| index.remove(id, slot));
                index.shrink();
                IDS.start + 50
            },
        ];
        for sequel in sequels {
            let mut index = CheckedIndex::default();
            IDS.for_each(|id| _ = index.insert(id));
            harm(&mut index.index);
            let Ok(first) = catch_unwind(AssertUnwindSafe(|| sequel(&mut index))) else { continue };
            for id in first..IDS.end {
                assert!(!matches!(catch_unwind(AssertUnwindSafe(|| index.find(id))), Ok(None)), "{id} was denied");
            }
        }
    }

    #[test]
    fn an_id_is_not_denied_after_it_has_changed_or_been_marked_as_free() {
        for slot in 0..IDS.count() as Slot {
            assert_never_denies(|index| index.ids.set(slot, index.id(slot) ^ 1 << (slot % 12)));
            assert_never_denies(|index| index.free[slot as usize / 32].update(|word| word ^ 1 << (slot % 32)));
        }
    }

    #[test]
    fn an_id_is_not_denied_after_its_bucket_has_been_emptied_redirected_or_given_another_tag() {
        for id in IDS {
            for harm in [|_| EMPTY, |entry| entry ^ 2, |entry| entry ^ 1 << 30] {
                assert_never_denies(|index| {
                    let (bucket, _) = index.probe(id);
                    index.buckets[bucket] = crate::Checked::new(harm(index.entry(bucket)));
                });
            }
        }
    }

    proptest! {
        #[test]
        fn a_sound_index_can_always_show_what_it_lacks(toggles in prop::collection::vec(0..300_u64, 0..2000), kept in 0..300_u64) {
            let (mut index, mut model) = (CheckedIndex::default(), BTreeMap::new());
            for id in toggles {
                match model.remove(&id) {
                    Some(slot) => index.remove(id, slot),
                    None => drop(model.insert(id, index.insert(id).0)),
                }
                prop_assert_eq!(index.find(id), model.get(&id).copied());
            }
            let mut copy = index.clone();
            model.split_off(&kept).into_iter().for_each(|(id, slot)| index.remove(id, slot));
            index.shrink();
            index.reserve(kept as usize);
            copy.catch_up(&index);
            prop_assert!((0..300).all(|id| copy.find(id).is_some() == model.contains_key(&id)));
        }
    }
}
