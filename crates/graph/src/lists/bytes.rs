//! A short list of bytes for every slot, read by position.

use super::table::PageTable;
use super::{SHORT_ITEMS_MAX, offset};
use crate::Slot;
use crate::prefetch::prefetch_all;

/// Every byte past the end of a list is zero, and so is every list past the last page. Zeros alone take no memory.
#[derive(Clone, Debug, Default)]
pub(crate) struct ByteLists {
    pages: PageTable<u8>,
}

impl ByteLists {
    #[inline]
    pub(crate) fn list(&self, slot: Slot) -> &[u8] {
        if self.pages.reaches(slot) { self.pages[slot].list(offset(slot)) } else { &[] }
    }

    #[inline]
    pub(crate) fn is_empty(&self, slot: Slot) -> bool {
        !self.pages.reaches(slot) || self.pages[slot].length(offset(slot)) == Some(0)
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

    pub(crate) fn replace(&mut self, slot: Slot, bytes: &[u8]) {
        self.splice(slot, 0..self.list(slot).len(), bytes);
    }

    /// The first step of fetching a list: where it is.
    #[inline]
    pub(crate) fn prefetch_page(&self, slot: Slot) {
        if self.pages.reaches(slot) {
            self.pages[slot].prefetch(offset(slot));
        }
    }

    /// The second step: its bytes.
    #[inline]
    pub(crate) fn prefetch_items(&self, slot: Slot) {
        if self.pages.reaches(slot) {
            prefetch_all(self.pages[slot].peek(offset(slot)));
        }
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
        self.pages.grow(slot + 1);
        self.pages[slot].splice(offset(slot), stretch, new);
    }
}
