//! What a lane does between supersteps: giving memory back, and looking for damage.

use std::iter::Sum;

use tidewater_model::Window;

use super::Lane;
use crate::ensure_parity;

/// An evacuation is spread over so many supersteps, in each of which it takes a millisecond for some millions of slots.
const EVACUATION_STEPS: usize = 128;
const EVACUATED_HEADS_MIN: usize = 1 << 12;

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
    /// unless a quarter is unused. It moves blocks, but changes no slot and no position.
    pub fn tidy(&mut self) {
        self.index.shrink_if_sparse(super::ids(&self.heads));
        self.evacuate(EVACUATED_HEADS_MIN.max(self.heads.len() / EVACUATION_STEPS));
        // Each pass frees a share, and the bound is only a safeguard.
        for _ in 0..16 {
            if self.lists.is_very_wasteful() || self.activities.is_very_wasteful() {
                self.evacuate(usize::MAX);
            }
        }
    }

    /// The same with all the work at once, as after an import.
    pub fn tidy_all(&mut self) {
        self.index.shrink_if_sparse(super::ids(&self.heads));
        (0..16).for_each(|_| self.evacuate(usize::MAX));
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
    fn evacuate(&mut self, heads_max: usize) {
        let start = match (self.evacuated, self.lists.is_wasteful(), self.activities.is_wasteful()) {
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
            }
            if head.has_stored() && self.activities.is_evacuated(head.addresses[1]) {
                let words = super::activities::block_words(head.stored_bytes as usize);
                let address = self.activities.relocate(head.check().addresses[1], words);
                self.edit_head(slot, |head| head.addresses[1] = address);
            }
        }
        self.evacuated = (end < self.heads.len()).then_some(end);
    }
}
