//! From a key to its number: from an id to its head in a lane, or from a neighbour to its position in a long list. The
//! keys themselves are kept there, and not here.
//!
//! A bucket is a cache line. An entry that finds its bucket full goes to a later one, and each bucket counts the entries
//! that have passed it, so a search knows where to stop and a removal leaves nothing behind.

use bytemuck::{Pod, Zeroable};
use tidewater_model::hash::{TableKey, below};

use crate::region::Region;
use crate::{crc, ensure_parity, fetch};

const ENTRIES: usize = 11;
/// On average in a bucket: when the index must grow, after it has, and when it shrinks.
const LOAD_MAX: usize = 9;
const LOAD_REBUILT: usize = 6;
const LOAD_MIN: usize = 2;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Bucket {
    /// A byte of each entry's hash, or zero. The last is never used.
    tags: [u8; ENTRIES + 1],
    passed: u32,
    numbers: [u32; ENTRIES],
    crc: u32,
}

#[derive(Default)]
pub(crate) struct Index {
    buckets: Region<Bucket>,
    count: usize,
    secret: TableKey,
    /// If that changed in memory, every search would miss in buckets that are whole. So a miss checks it by this.
    secret_crc: u32,
}

impl Bucket {
    /// The places that have this tag.
    #[inline(always)]
    fn matching(&self, tag: u8) -> impl Iterator<Item = usize> + use<> {
        let mut bits = crate::eight::equal_bytes(bytemuck::cast_ref::<_, [[u8; 16]; 4]>(self)[0], tag) % (1 << ENTRIES);
        std::iter::from_fn(move || {
            let place = (bits != 0).then(|| bits.trailing_zeros() as usize);
            bits &= bits.wrapping_sub(1);
            place
        })
    }

    #[inline]
    fn crc(&self) -> u32 {
        crc(0, bytemuck::bytes_of(&bytemuck::cast::<_, [u64; 8]>(Self { crc: 0, ..*self })))
    }

    #[inline]
    fn edit(&mut self, edit: impl FnOnce(&mut Self)) {
        ensure_parity(self.crc == self.crc());
        edit(self);
        self.crc = self.crc();
    }
}

/// Every key with its number, for when the buckets are made anew.
pub(crate) trait Entries: Iterator<Item = (u64, usize)> + Clone {}

impl<T: Iterator<Item = (u64, usize)> + Clone> Entries for T {}

impl Index {
    #[inline(always)]
    pub(crate) fn len(&self) -> usize {
        self.count
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    #[inline(always)]
    pub(crate) fn fetch_bucket(&self, key: u64) {
        fetch(self.buckets.as_ptr().wrapping_add(self.start(key).0));
    }

    /// Nearly always the key's number, if it has one. It reads only one bucket.
    #[inline(always)]
    pub(crate) fn guess(&self, key: u64) -> Option<usize> {
        let (position, tag) = self.start(key);
        let bucket = self.buckets.get(position)?;
        bucket.matching(tag).next().map(|place| bucket.numbers[place] as usize)
    }

    /// `has_key` says whether a number is the key's, and must check what it has read before it says no. Then a key that is
    /// missed has been looked for only in what is whole.
    #[inline(always)]
    pub(crate) fn find(&self, key: u64, has_key: impl Fn(usize) -> bool) -> Option<usize> {
        let (mut position, tag) = self.start(key);
        for _ in 0..self.buckets.len() {
            let bucket = &self.buckets[position];
            for place in bucket.matching(tag) {
                if has_key(bucket.numbers[place] as usize) {
                    return Some(bucket.numbers[place] as usize);
                }
            }
            ensure_parity(bucket.crc == bucket.crc());
            if bucket.passed == 0 {
                break;
            }
            position = self.after(position);
        }
        ensure_parity(self.secret_crc == self.crc_of_secret());
        None
    }

    /// Adds a key that is not among the `others`.
    pub(crate) fn insert(&mut self, key: u64, number: usize, others: impl Entries) {
        self.reserve(self.count + 1, others);
        let (mut position, tag) = self.start(key);
        loop {
            let bucket = &mut self.buckets[position];
            if let Some(place) = bucket.matching(0).next() {
                self.count += 1;
                return bucket.edit(|bucket| (bucket.tags[place], bucket.numbers[place]) = (tag, number as u32));
            }
            bucket.edit(|bucket| bucket.passed += 1);
            position = self.after(position);
        }
    }

    /// Gives a key that has this number another one, or removes it.
    pub(crate) fn replace(&mut self, key: u64, number: usize, new: Option<usize>) {
        let (mut position, tag) = self.start(key);
        self.count -= usize::from(new.is_none());
        for _ in 0..self.buckets.len() {
            let bucket = &mut self.buckets[position];
            if let Some(place) = bucket.matching(tag).find(|&place| bucket.numbers[place] as usize == number) {
                return bucket.edit(|bucket| match new {
                    Some(new) => bucket.numbers[place] = new as u32,
                    None => bucket.tags[place] = 0,
                });
            }
            ensure_parity(bucket.passed > 0);
            bucket.edit(|bucket| bucket.passed -= u32::from(new.is_none()));
            position = self.after(position);
        }
        ensure_parity(false);
    }

    /// Makes room for so many keys in all.
    #[inline]
    pub(crate) fn reserve(&mut self, count: usize, entries: impl Entries) {
        if count > self.buckets.len() * LOAD_MAX {
            self.rebuild(count.div_ceil(LOAD_MAX - 1).max(self.count.div_ceil(LOAD_REBUILT)), entries);
        }
    }

    pub(crate) fn shrink_if_sparse(&mut self, entries: impl Entries) {
        if self.count + 64 < self.buckets.len() * LOAD_MIN {
            self.rebuild(self.count / LOAD_REBUILT + 1, entries);
        }
    }

    /// The entries are all that it needs, so the old buckets go first.
    #[cold]
    fn rebuild(&mut self, bucket_count: usize, entries: impl Entries) {
        const AHEAD: usize = 16;
        self.buckets = Region::default();
        self.buckets = Region::zeroed(bucket_count);
        let mut ahead = entries.clone().skip(AHEAD);
        for (key, number) in entries {
            ahead.next().inspect(|&(key, _)| self.fetch_bucket(key));
            let (mut position, tag) = self.start(key);
            let place = loop {
                match self.buckets[position].matching(0).next() {
                    Some(place) => break place,
                    None => self.buckets[position].passed += 1,
                }
                position = self.after(position);
            };
            (self.buckets[position].tags[place], self.buckets[position].numbers[place]) = (tag, number as u32);
        }
        self.buckets.iter_mut().for_each(|bucket| bucket.crc = bucket.crc());
        self.secret_crc = self.crc_of_secret();
    }

    /// With the number of buckets, which decides as much where a key goes. It is zero while there are none.
    #[inline(always)]
    fn crc_of_secret(&self) -> u32 {
        let words = [bytemuck::cast(self.secret), self.buckets.len() as u64];
        if self.buckets.is_empty() { 0 } else { crc(0, bytemuck::bytes_of::<[u64; 2]>(&words)) }
    }

    /// A key's first bucket, and its tag.
    #[inline(always)]
    fn start(&self, key: u64) -> (usize, u8) {
        let hash = self.secret.hash(key);
        (below(hash, self.buckets.len()), (hash as u8).max(1))
    }

    #[inline(always)]
    fn after(&self, position: usize) -> usize {
        if position + 1 == self.buckets.len() { 0 } else { position + 1 }
    }

    #[cfg(test)]
    pub(crate) fn memory(&mut self) -> &mut [u8] {
        bytemuck::cast_slice_mut(&mut self.buckets)
    }
}
