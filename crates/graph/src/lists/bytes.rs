//! A short list of bytes for every slot, read by position.

use super::page::{PAGE_SLOTS, Page};
use super::{SHORT_ITEMS_MAX, locate};
use crate::Slot;

/// Every byte past the end of a list is zero, and so is every list past the last page. Zeros alone take no memory.
#[derive(Clone, Debug, Default)]
pub(crate) struct ByteLists {
    pages: Vec<Page<u8>>,
}

impl ByteLists {
    #[inline]
    pub(crate) fn list(&self, slot: Slot) -> &[u8] {
        let (number, offset) = locate(slot);
        self.pages.get(number).map_or(&[], |page| page.list(offset))
    }

    /// Returns the old byte.
    pub(crate) fn set(&mut self, slot: Slot, position: usize, byte: u8) -> u8 {
        let (length, old) = (self.list(slot).len(), self.list(slot).get(position).copied().unwrap_or(0));
        if byte != old {
            let (start, mut new) = (position.min(length), [0; SHORT_ITEMS_MAX]);
            new[position] = byte;
            self.splice(slot, start..length.min(position + 1), &new[start..=position]);
        }
        old
    }

    /// Moves the later bytes down by one.
    pub(crate) fn remove(&mut self, slot: Slot, position: usize) {
        if position < self.list(slot).len() {
            self.splice(slot, position..position + 1, &[]);
        }
    }

    pub(crate) fn clear(&mut self, slot: Slot) {
        if let length @ 1.. = self.list(slot).len() {
            self.splice(slot, 0..length, &[]);
        }
    }

    fn splice(&mut self, slot: Slot, stretch: std::ops::Range<usize>, new: &[u8]) {
        while self.pages.len() * PAGE_SLOTS <= slot as usize {
            self.pages.push(Page::empty());
        }
        let (number, offset) = locate(slot);
        self.pages[number].splice(offset, stretch, new);
    }
}
