//! From an id to its number in a lane. The ids themselves are in the heads.
//!
//! A bucket is a cache line. An entry that finds its bucket full goes to a later one, and each bucket counts the entries
//! that have passed it, so a search knows where to stop and a removal leaves nothing behind.

use bytemuck::{Pod, Zeroable};
use tidewater_model::VertexId;
use tidewater_model::hash::{TableKey, below};

use crate::region::Region;
use crate::{Head, crc, ensure_parity, fetch};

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
    locals: [u32; ENTRIES],
    crc: u32,
}

pub(crate) struct Index {
    buckets: Region<Bucket>,
    count: usize,
    key: TableKey,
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

impl Index {
    pub(crate) fn new() -> Self {
        Self { buckets: Region::zeroed(1), count: 0, key: TableKey::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.count
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    #[inline(always)]
    pub(crate) fn fetch_bucket(&self, id: VertexId) {
        fetch(self.buckets.as_ptr().wrapping_add(self.start(id).0));
    }

    /// Nearly always the id's number, if it has one. It reads only one bucket.
    #[inline(always)]
    pub(crate) fn guess(&self, id: VertexId) -> Option<usize> {
        let (number, tag) = self.start(id);
        let bucket = &self.buckets[number];
        bucket.matching(tag).next().map(|place| bucket.locals[place] as usize)
    }

    /// What is found is right if its head is. What is missed has been looked for in buckets and heads that are whole.
    #[inline(always)]
    pub(crate) fn find(&self, id: VertexId, heads: &[Head]) -> Option<usize> {
        let (mut number, tag) = self.start(id);
        for _ in 0..self.buckets.len() {
            let bucket = &self.buckets[number];
            for place in bucket.matching(tag) {
                let local = bucket.locals[place] as usize;
                let head = &heads[local];
                if head.id == id && head.is_used() {
                    return Some(local);
                }
                head.check();
            }
            ensure_parity(bucket.crc == bucket.crc());
            if bucket.passed == 0 {
                break;
            }
            number = self.after(number);
        }
        None
    }

    /// Adds an id that is not there, and has no head yet.
    pub(crate) fn insert(&mut self, id: VertexId, local: usize, heads: &[Head]) {
        self.reserve(self.count + 1, heads);
        let (mut number, tag) = self.start(id);
        loop {
            let bucket = &mut self.buckets[number];
            if let Some(place) = bucket.matching(0).next() {
                self.count += 1;
                return bucket.edit(|bucket| (bucket.tags[place], bucket.locals[place]) = (tag, local as u32));
            }
            bucket.edit(|bucket| bucket.passed += 1);
            number = self.after(number);
        }
    }

    pub(crate) fn remove(&mut self, id: VertexId, local: usize) {
        let (mut number, tag) = self.start(id);
        loop {
            let bucket = &mut self.buckets[number];
            if let Some(place) = bucket.matching(tag).find(|&place| bucket.locals[place] as usize == local) {
                self.count -= 1;
                return bucket.edit(|bucket| bucket.tags[place] = 0);
            }
            bucket.edit(|bucket| bucket.passed = bucket.passed.checked_sub(1).expect("the id is in the index"));
            number = self.after(number);
        }
    }

    /// Makes room for so many ids in all.
    #[inline]
    pub(crate) fn reserve(&mut self, count: usize, heads: &[Head]) {
        if count > self.buckets.len() * LOAD_MAX {
            self.rebuild(count.div_ceil(LOAD_MAX - 1).max(self.count.div_ceil(LOAD_REBUILT)), heads);
        }
    }

    pub(crate) fn shrink_if_sparse(&mut self, heads: &[Head]) {
        if self.count + 64 < self.buckets.len() * LOAD_MIN {
            self.rebuild(self.count / LOAD_REBUILT + 1, heads);
        }
    }

    /// The heads have all that it needs, so the old buckets go first.
    #[cold]
    fn rebuild(&mut self, bucket_count: usize, heads: &[Head]) {
        const AHEAD: usize = 16;
        self.buckets = Region::default();
        self.buckets = Region::zeroed(bucket_count);
        for (local, head) in heads.iter().enumerate().filter(|(_, head)| head.check().is_used()) {
            heads.get(local + AHEAD).inspect(|ahead| self.fetch_bucket(ahead.id));
            let (mut number, tag) = self.start(head.id);
            let place = loop {
                match self.buckets[number].matching(0).next() {
                    Some(place) => break place,
                    None => self.buckets[number].passed += 1,
                }
                number = self.after(number);
            };
            (self.buckets[number].tags[place], self.buckets[number].locals[place]) = (tag, local as u32);
        }
        self.buckets.iter_mut().for_each(|bucket| bucket.crc = bucket.crc());
    }

    /// An id's first bucket, and its tag.
    #[inline(always)]
    fn start(&self, id: VertexId) -> (usize, u8) {
        let hash = self.key.hash(id);
        (below(hash, self.buckets.len()), (hash as u8).max(1))
    }

    #[inline(always)]
    fn after(&self, number: usize) -> usize {
        if number + 1 == self.buckets.len() { 0 } else { number + 1 }
    }

    #[cfg(test)]
    pub(crate) fn memory(&mut self) -> &mut [u8] {
        bytemuck::cast_slice_mut(&mut self.buckets)
    }
}
