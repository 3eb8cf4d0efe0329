//! Each edge pair's count of common neighbours, beside the adjacency lists.
//!
//! A short list's counts are bytes in the order of its neighbours, so a program reads them in step with no search. A
//! long list has no lasting order, so its counts are kept by neighbour, as are those too large for a byte. A graph
//! whose counts are all zero has nothing here.

use std::borrow::Cow;

use super::overflow::Overflow;
use crate::Slot;
use crate::lists::{ByteLists, Item, Lists};

/// This byte says that the count is kept by neighbour. It is also what programs see of such a count.
const CLIPPED: u8 = u8::MAX;

/// Every method is given the adjacency lists that the counts belong to.
#[derive(Clone, Debug, Default)]
pub(super) struct CommonCounts {
    by_position: ByteLists,
    by_neighbour: Overflow<u16>,
}

impl CommonCounts {
    /// Whether any of a vertex's counts may be other than zero.
    #[inline]
    pub(super) fn has_any(&self, slot: Slot) -> bool {
        !self.by_position.list(slot).is_empty() || self.by_neighbour.has_any(slot)
    }

    #[inline]
    pub(super) fn get(&self, lists: &Lists<impl Item>, slot: Slot, other: Slot) -> u16 {
        if !self.has_any(slot) {
            return 0;
        }
        match lists.position(slot, other).map(|position| self.by_position.list(slot).get(position)) {
            Some(None) => 0,
            Some(Some(&byte)) if byte < CLIPPED => byte.into(),
            _ => self.by_neighbour.find(slot, other).unwrap_or(0),
        }
    }

    /// A vertex's counts in the order of its neighbours, clipped to bytes. Zeros at the end may be left out.
    #[inline]
    pub(super) fn bytes(&self, lists: &Lists<impl Item>, slot: Slot) -> Cow<'_, [u8]> {
        if lists.is_long(slot) && self.has_any(slot) {
            lists.iter(slot).map(|item| clip(self.get(lists, slot, item.key()))).collect()
        } else {
            self.by_position.list(slot).into()
        }
    }

    /// `other` must be a neighbour.
    pub(super) fn set(&mut self, lists: &Lists<impl Item>, slot: Slot, other: Slot, count: u16) {
        let (had, has) = match lists.position(slot, other) {
            Some(position) => (self.by_position.set(slot, position, clip(count)) == CLIPPED, clip(count) == CLIPPED),
            None => (self.by_neighbour.has_any(slot), count > 0),
        };
        self.by_neighbour.set(slot, other, had, has.then_some(count));
    }

    /// Forgets the count of a neighbour that is about to be removed.
    pub(super) fn remove(&mut self, lists: &Lists<impl Item>, slot: Slot, other: Slot) {
        self.by_neighbour.set(slot, other, self.by_neighbour.has_any(slot), None);
        lists.position(slot, other).into_iter().for_each(|position| self.by_position.remove(slot, position));
    }

    pub(super) fn clear(&mut self, slot: Slot) {
        self.by_position.clear(slot);
        self.by_neighbour.replace(slot, self.by_neighbour.has_any(slot), std::iter::empty());
    }
}

/// A count as programs see it.
#[inline]
pub fn clip(count: u16) -> u8 {
    count.min(CLIPPED.into()) as u8
}
