//! The pages of all slots, in groups that are themselves copied on write.
//!
//! A pinned view then costs one pointer for each thousand slots, and a run of slots with no lists takes no memory. After
//! a compaction that is every mirror's adjacency list, and every owned vertex's list of watchers.

use std::ops::{Index, IndexMut};

use triomphe::Arc;

use super::Item;
use super::page::{PAGE_SLOTS, Page};
use crate::Slot;
use crate::prefetch::prefetch;

const GROUP_PAGES: usize = 32;
const GROUP_SLOTS: usize = GROUP_PAGES * PAGE_SLOTS;
/// The groups that one call defragments: about a mebibyte of adjacency lists.
const DEFRAGMENTED_GROUPS: usize = 12;

type Group<T> = Arc<[Page<T>; GROUP_PAGES]>;

/// Indexed by a slot, it gives the page that has that slot's list.
#[derive(Clone, Debug)]
pub(super) struct PageTable<T> {
    groups: Vec<Group<T>>,
    /// Every group that has not been written to is this one.
    empty: Option<Group<T>>,
    /// Shared with every pinned view.
    views: Arc<()>,
    /// Defragmentation goes round the groups. This is the next, and how many are left.
    next_group: usize,
    groups_left: usize,
}

impl<T> Default for PageTable<T> {
    fn default() -> Self {
        Self { groups: Vec::new(), empty: None, views: Arc::default(), next_group: 0, groups_left: 0 }
    }
}

impl<T: Item> PageTable<T> {
    /// Makes room for `slot_count` lists.
    pub(super) fn grow(&mut self, slot_count: Slot) {
        while self.groups.len() * GROUP_SLOTS < slot_count as usize {
            let empty = self.empty();
            self.groups.push(empty);
        }
    }

    /// Prepares for writing to a slot's page. The count of references lies just before its group's first page.
    #[inline]
    pub(super) fn prefetch_for_change(&self, slot: Slot) {
        prefetch(&self.groups[slot as usize / GROUP_SLOTS][0]);
    }

    /// Lets go of a group of pages, if this is its last slot.
    pub(super) fn release(&mut self, slot: Slot) {
        if slot as usize % GROUP_SLOTS == GROUP_SLOTS - 1 {
            self.groups[slot as usize / GROUP_SLOTS] = self.empty();
        }
    }

    /// Moves a few pages to new blocks, until all have moved once since the last pinned view was let go.
    ///
    /// Pages that change under a view exist twice. When the view goes, the unchanged pages are left scattered over the
    /// allocator's slabs, none of which it can give back. A new block comes from its oldest slab, so the others empty.
    pub(super) fn defragment(&mut self) {
        if Arc::strong_count(&self.views) > 1 {
            self.groups_left = self.groups.len();
            return;
        }
        for _ in 0..self.groups_left.min(DEFRAGMENTED_GROUPS) {
            let group = &mut self.groups[self.next_group];
            // Only the empty group is still shared.
            if Arc::strong_count(group) == 1 {
                *group = Arc::new(group.each_ref().map(Page::moved));
            }
            self.next_group = (self.next_group + 1) % self.groups.len();
            self.groups_left -= 1;
        }
    }

    fn empty(&mut self) -> Group<T> {
        Arc::clone(self.empty.get_or_insert_with(|| Arc::new(std::array::repeat(Page::empty()))))
    }
}

impl<T> Index<Slot> for PageTable<T> {
    type Output = Page<T>;

    #[inline]
    fn index(&self, slot: Slot) -> &Page<T> {
        &self.groups[slot as usize / GROUP_SLOTS][slot as usize / PAGE_SLOTS % GROUP_PAGES]
    }
}

impl<T: Clone> IndexMut<Slot> for PageTable<T> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Page<T> {
        &mut Arc::make_mut(&mut self.groups[slot as usize / GROUP_SLOTS])[slot as usize / PAGE_SLOTS % GROUP_PAGES]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_page_moves_once_after_a_view_has_gone_and_only_a_few_at_a_time() {
        let slots = || (0..2 * DEFRAGMENTED_GROUPS * GROUP_SLOTS).step_by(GROUP_SLOTS).map(|slot| slot as Slot);
        let mut table = PageTable::default();
        table.grow((2 * DEFRAGMENTED_GROUPS * GROUP_SLOTS) as Slot);
        slots().for_each(|slot| table[slot].replace(0, Some(&[slot])));
        let moved_by_call = |table: &mut PageTable<Slot>| {
            let blocks = Vec::from_iter(slots().map(|slot| table[slot].list(0).as_ptr()));
            table.defragment();
            slots().zip(blocks).filter(|&(slot, block)| table[slot].list(0).as_ptr() != block).count()
        };
        let view = table.clone();
        assert_eq!(moved_by_call(&mut table), 0);
        drop(view);
        assert_eq!([(); 3].map(|()| moved_by_call(&mut table)), [DEFRAGMENTED_GROUPS, DEFRAGMENTED_GROUPS, 0]);
        assert!(slots().all(|slot| table[slot].list(0) == [slot]));
    }
}
