//! Each edge pair's count of common neighbours, beside the adjacency lists.
//!
//! A short list's counts are bytes in the order of its neighbours, so a program reads them in step with no search. A
//! long list has no lasting order, so its counts are kept by neighbour, as are those too large for a byte. A graph
//! whose counts are all zero has nothing here.

use std::borrow::Cow;

use super::overflow::Overflow;
use crate::Slot;
use crate::lists::{ByteLists, Item, Lists, SHORT_ITEMS_MAX};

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
        !self.by_position.is_empty(slot) || self.by_neighbour.has_any(slot)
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

    /// A short list's counts are changed in one pass, and must stay within a byte. The search for each neighbour starts
    /// where the last one ended.
    pub(super) fn add(
        &mut self,
        lists: &Lists<impl Item>,
        slot: Slot,
        differences: impl Iterator<Item = (Slot, i32)>,
        changed: &mut Vec<(Slot, u16, u16)>,
    ) -> Option<()> {
        if lists.is_long(slot) {
            for (other, difference) in differences {
                let before = lists.get(slot, other).map(|_| self.get(lists, slot, other))?;
                let after = u16::try_from(difference.checked_add(before.into())?).ok()?;
                self.set(lists, slot, other, after);
                changed.push((other, before, after));
            }
            return Some(());
        }
        let (neighbours, old) = (lists.short(slot), self.by_position.list(slot));
        let (mut new, mut position, mut length) = ([0; SHORT_ITEMS_MAX], 0, old.len());
        new[..length].copy_from_slice(old);
        for (other, difference) in differences {
            let find = |items: &[_]| items.iter().position(|item| Item::key(item) == other);
            position = find(&neighbours[position..]).map(|ahead| position + ahead).or_else(|| find(neighbours))?;
            let before = new[position];
            new[position] = u8::try_from(difference.checked_add(before.into())?).ok().filter(|&it| it < CLIPPED)?;
            changed.push((other, before.into(), new[position].into()));
            length = length.max(position + 1);
        }
        self.by_position.replace(slot, &new[..length]);
        Some(())
    }

    /// For a loop that is at the first of these vertices, fetches the counts of later ones, in two steps.
    #[inline]
    pub(super) fn prefetch(&self, slots: &[Slot]) {
        slots.get(12).into_iter().for_each(|&slot| self.by_position.prefetch_page(slot));
        slots.get(6).into_iter().for_each(|&slot| self.by_position.prefetch_items(slot));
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
