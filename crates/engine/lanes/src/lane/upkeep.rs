//! What a lane does between supersteps: giving memory back, and looking for damage.

use std::iter::Sum;

use tidewater_model::Window;

use super::Lane;
use crate::ensure_parity;

/// An evacuation looks at no more than one head in so many in a superstep, or at the least number.
const EVACUATION_STEPS_MIN: usize = 128;
const EVACUATED_HEADS_MIN: usize = 1 << 12;
/// It moves as many bytes as the superstep has given back, and so many more. A superstep that has little to do must not
/// wait for it, since the first touch of a new segment can take a virtual machine many milliseconds.
const EVACUATED_BYTES_MIN: usize = 1 << 12;
/// For each byte that is wasted, so many are in use when an evacuation begins: after an import, in the ordinary course,
/// and when it is done at once, since later supersteps may never come. The first leaves room before the second.
const USED_PER_WASTED_AFTER_IMPORT: usize = 12;
const USED_PER_WASTED: usize = 7;
const USED_PER_WASTED_AT_ONCE: usize = 2;
/// Each pass frees a share, so this is only a safeguard.
const PASSES_MAX: usize = 16;

/// What the memory of a lane is spent on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bytes {
    /// The heads, those of free slots included.
    pub heads: usize,
    /// The index.
    pub index: usize,
    /// The ties, the heavy weights and the mirrors' lists.
    pub lists: usize,
    /// The activities, with their notes.
    pub activities: usize,
    /// What the arenas hold beyond their blocks.
    pub spare: usize,
    /// The copies that are kept for snapshots.
    pub copies: usize,
}

impl Bytes {
    /// All of it.
    pub fn total(self) -> usize {
        self.heads + self.index + self.lists + self.activities + self.spare + self.copies
    }
}

impl Sum for Bytes {
    fn sum<Parts: Iterator<Item = Self>>(parts: Parts) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            heads: sum.heads + part.heads,
            index: sum.index + part.index,
            lists: sum.lists + part.lists,
            activities: sum.activities + part.activities,
            spare: sum.spare + part.spare,
            copies: sum.copies + part.copies,
        })
    }
}

impl Lane {
    /// Its memory.
    pub fn bytes(&self) -> Bytes {
        Bytes {
            heads: self.heads.bytes() + self.free.capacity() * size_of::<u32>(),
            index: self.index.bytes(),
            lists: self.lists.live_bytes() + self.longs.bytes() + self.heavy.bytes(),
            activities: self.activities.live_bytes(),
            spare: self.lists.spare_bytes() + self.activities.spare_bytes(),
            copies: self.copies.bytes(),
        }
    }

    /// Gives memory back, if much is unused. It is to be called once in each superstep, and does a little each time,
    /// unless a third is unused. It moves blocks, but changes no slot and no position.
    pub fn tidy(&mut self) {
        let bytes_max = EVACUATED_BYTES_MIN + self.lists.take_given_bytes() + self.activities.take_given_bytes();
        self.evacuate(USED_PER_WASTED, EVACUATED_HEADS_MIN.max(self.heads.len() / EVACUATION_STEPS_MIN), bytes_max);
        self.evacuate_until(USED_PER_WASTED_AT_ONCE);
    }

    /// The same with all the work at once, as after an import.
    pub fn tidy_all(&mut self) {
        self.evacuate(USED_PER_WASTED_AFTER_IMPORT, usize::MAX, usize::MAX);
        self.evacuate_until(USED_PER_WASTED_AFTER_IMPORT);
    }

    fn evacuate_until(&mut self, used_per_wasted: usize) {
        self.index.shrink_if_sparse(super::ids(&self.heads));
        for _ in 0..PASSES_MAX {
            if self.lists.is_wasteful(used_per_wasted) || self.activities.is_wasteful(used_per_wasted) {
                self.evacuate(used_per_wasted, usize::MAX, usize::MAX);
            }
        }
    }

    /// Checks the next slots, until it has read about so many heads and ties. Panics if anything has changed in memory.
    /// Returns whether it has come to the end, after which it starts again.
    pub fn scrub(&mut self, mut work: u64) -> bool {
        let length = self.window_length.get();
        ensure_parity(self.window == (length > 0).then(|| Window::new(length)));
        self.copies.check();
        while self.scrubbed < self.heads.len() {
            if work == 0 {
                return false;
            }
            if let Some(ahead) = self.heads.get(self.scrubbed + 8) {
                self.fetch_bucket(ahead.id());
                self.fetch_ties(self.slot(self.scrubbed + 8));
                self.fetch_stored(self.slot(self.scrubbed + 8));
            }
            work = work.saturating_sub(self.scrub_slot(self.scrubbed));
            self.scrubbed += 1;
        }
        self.scrubbed = 0;
        true
    }

    /// Returns the work.
    fn scrub_slot(&self, local: usize) -> u64 {
        let (slot, head) = (self.slot(local), &self.heads[local]);
        self.check(slot);
        ensure_parity(!head.is_used() || self.find(head.id()) == Some(slot));
        if head.is_long() {
            self.longs.get(head.addresses[0]).check_positions();
        }
        let ties = self.ties(slot);
        ties.iter().filter(|tie| tie.is_heavy()).for_each(|tie| _ = self.heavy.words(slot, tie.other));
        (1 + ties.len() + self.tied(slot).len() + self.stored(slot).len() / 64) as u64
    }

    /// Goes on with an evacuation, or begins one if that is worth it.
    fn evacuate(&mut self, used_per_wasted: usize, heads_max: usize, mut bytes_max: usize) {
        let start = match (
            self.evacuated,
            self.lists.is_wasteful(used_per_wasted),
            self.activities.is_wasteful(used_per_wasted),
        ) {
            (Some(start), ..) => start,
            (None, false, false) => return,
            (None, of_lists, of_activities) => {
                of_lists.then(|| self.lists.begin_evacuation());
                of_activities.then(|| self.activities.begin_evacuation());
                0
            }
        };
        let end = self.heads.len().min(start.saturating_add(heads_max));
        for local in start..end {
            if bytes_max == 0 {
                self.evacuated = Some(local);
                return;
            }
            if let Some(ahead) = self.heads.get(local + 32) {
                if Self::list_words(ahead).is_some() && self.lists.is_evacuated(ahead.addresses[0]) {
                    self.fetch_ties(self.slot(local + 32));
                }
                if ahead.has_stored() && self.activities.is_evacuated(ahead.addresses[1]) {
                    self.fetch_stored(self.slot(local + 32));
                }
            }
            let (slot, head) = (self.slot(local), self.heads[local]);
            if let Some(words) = Self::list_words(&head).filter(|_| self.lists.is_evacuated(head.addresses[0])) {
                let address = self.lists.relocate(head.check().addresses[0], words);
                self.edit_head(slot, |head| head.addresses[0] = address);
                bytes_max = bytes_max.saturating_sub(words * size_of::<u32>());
            }
            if head.has_stored() && self.activities.is_evacuated(head.addresses[1]) {
                let words = super::activities::block_words(head.stored_bytes as usize);
                let address = self.activities.relocate(head.check().addresses[1], words);
                self.edit_head(slot, |head| head.addresses[1] = address);
                bytes_max = bytes_max.saturating_sub(words * size_of::<u64>());
            }
        }
        self.evacuated = (end < self.heads.len()).then_some(end);
    }
}
