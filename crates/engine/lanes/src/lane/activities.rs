//! What is *stored* of an owned vertex's calls: the note of its mark and its activity, as checkpoints have them.
//!
//! A block is those bytes after their CRC. That is mixed with the slot, so another vertex's would not pass.

use bytemuck::{cast_slice, cast_slice_mut};
use tidewater_model::{Activity, MarkNote};

use super::Lane;
use crate::arena::Arena;
use crate::{Head, Slot, StoredActivity, ensure_parity, fetch_bytes};

const CRC_BYTES: usize = size_of::<u32>();
/// The processor fetches the rest of a longer activity unasked.
const FETCHED_BYTES_MAX: usize = 768;

/// There are eight sizes between two powers of two, so an activity seldom moves as it grows.
#[inline(always)]
pub(super) fn block_words(stored_bytes: usize) -> usize {
    let words = if stored_bytes == 0 { 0 } else { (CRC_BYTES + stored_bytes).div_ceil(size_of::<u64>()) };
    words.next_multiple_of(if words <= 16 { 1 } else { 1 << (words.ilog2() - 3) })
}

/// What a head's vertex has stored.
#[inline(always)]
pub(super) fn unchecked<'a>(activities: &'a Arena<u64>, head: &Head) -> &'a [u8] {
    if !head.has_stored() {
        return &[];
    }
    &cast_slice(activities.from(head.addresses[1]))[CRC_BYTES..][..head.stored_bytes as usize]
}

impl Lane {
    /// Prepares for anything to do with what is stored. It reads the head.
    #[inline(always)]
    pub fn fetch_stored(&self, slot: Slot) {
        let head = self.head(slot);
        if head.has_stored() {
            let bytes = FETCHED_BYTES_MAX.min(CRC_BYTES + head.stored_bytes as usize);
            fetch_bytes(self.activities.pointer(head.addresses[1]), bytes);
        }
    }

    /// A slot's packed note and its activity, checked. They are empty for a mirror.
    #[inline(always)]
    pub fn stored(&self, slot: Slot) -> &[u8] {
        self.stored_with_checksum(slot).bytes
    }

    /// The same with their checksum.
    #[inline(always)]
    pub fn stored_with_checksum(&self, slot: Slot) -> StoredActivity<'_> {
        let head = self.head(slot).check();
        if !head.has_stored() {
            return StoredActivity::default();
        }
        let block: &[u8] = cast_slice(self.activities.from(head.addresses[1]));
        let stored = StoredActivity::of(&block[CRC_BYTES..][..head.stored_bytes as usize]);
        ensure_parity(block.first_chunk() == Some(&(stored.checksum ^ slot).to_le_bytes()));
        stored
    }

    /// The activity alone, checked.
    #[inline(always)]
    pub fn activity(&self, slot: Slot) -> Activity<'_> {
        match (MarkNote::split(self.stored(slot)).1, self.window) {
            (bytes @ [_, ..], Some(window)) => Activity::new(self.head(slot).id(), window, bytes),
            _ => Activity::default(),
        }
    }

    /// Replaces what an owned vertex has stored, and returns the new checksum.
    #[inline]
    pub fn set_stored(&mut self, slot: Slot, bytes: &[u8]) -> u32 {
        let head = *self.head(slot).check();
        assert!(head.is_owned(), "only an owned vertex has an activity");
        assert!(bytes.len() <= StoredActivity::BYTES_MAX, "an activity is bounded");
        self.before_stored_changes(slot);
        self.record_stored(slot);
        let (old_words, words) = (block_words(head.stored_bytes as usize), block_words(bytes.len()));
        let mut address = head.addresses[1];
        if words != old_words {
            self.activities.give(address, old_words);
            address = if words == 0 { 0 } else { self.activities.take(words) };
        }
        self.edit_head(slot, |head| (head.addresses[1], head.stored_bytes) = (address, bytes.len() as u32));
        let checksum = StoredActivity::of(bytes).checksum;
        if let Some((crc, rest)) = cast_slice_mut(self.activities.block_mut(address, words)).split_first_chunk_mut() {
            *crc = (checksum ^ slot).to_le_bytes();
            rest[..bytes.len()].copy_from_slice(bytes);
        }
        checksum
    }
}
