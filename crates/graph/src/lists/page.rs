//! The short lists of neighbouring slots, end to end.

use std::ops::Range;
use std::sync::Arc;

use crate::prefetch::{prefetch, prefetch_all};

pub(super) const PAGE_SLOTS: usize = 32;

/// Where the lists lie is kept here and not with the items, so that it is dense enough to stay in the cache.
#[derive(Clone, Debug)]
#[repr(C)]
pub(super) struct Page<T> {
    /// Shared with pinned views. After the last list comes a little spare room.
    items: Arc<[T]>,
    /// A bit for each slot whose list is kept apart.
    long: u32,
    starts: [u16; PAGE_SLOTS + 1],
}

impl<T: Copy> Page<T> {
    pub(super) fn new(items: &[T], starts: [u16; PAGE_SLOTS + 1], long: u32) -> Self {
        Self { items: if items.is_empty() { Arc::default() } else { items.into() }, long, starts }
    }

    #[inline]
    pub(super) fn list(&self, offset: usize) -> &[T] {
        &self.items[self.start(offset)..self.start(offset + 1)]
    }

    #[inline]
    pub(super) fn is_long(&self, offset: usize) -> bool {
        self.long >> offset & 1 == 1
    }

    pub(super) fn set_long(&mut self, offset: usize, is_long: bool) {
        self.long = self.long & !(1 << offset) | u32::from(is_long) << offset;
    }

    #[inline]
    pub(super) fn prefetch(&self, offset: usize) {
        prefetch(&self.items);
        prefetch(&self.starts[offset + 1]);
    }

    #[inline]
    pub(super) fn prefetch_for_change(&self, offset: usize) {
        // The count of references lies just before the first item.
        self.items.first().into_iter().for_each(prefetch);
        prefetch_all(&self.items[self.start(offset)..self.start(PAGE_SLOTS)]);
    }

    /// Replaces a stretch of one list.
    pub(super) fn splice(&mut self, offset: usize, stretch: Range<usize>, new: &[T]) {
        if stretch.is_empty() && new.is_empty() {
            return;
        }
        let (start, end) = (self.start(offset) + stretch.start, self.start(offset) + stretch.end);
        let used = self.start(PAGE_SLOTS);
        let length = used + new.len() - stretch.len();
        let slack = length / 24 + 2;
        match Arc::get_mut(&mut self.items).filter(|items| (length..=length + 3 * slack).contains(&items.len())) {
            Some(items) => {
                if new.len() != stretch.len() {
                    items.copy_within(end..used, start + new.len());
                }
                items[start..start + new.len()].copy_from_slice(new);
            }
            None => {
                let mut items = Vec::with_capacity(length + slack);
                [&self.items[..start], new, &self.items[end..used]]
                    .iter()
                    .for_each(|part| items.extend_from_slice(part));
                self.items = items.first().copied().map_or_else(Arc::default, |filler| {
                    items.resize(length + slack, filler);
                    items.into()
                });
            }
        }
        let growth = (new.len() as u16).wrapping_sub(stretch.len() as u16);
        self.starts[offset + 1..].iter_mut().for_each(|start| *start = start.wrapping_add(growth));
    }

    #[inline]
    fn start(&self, offset: usize) -> usize {
        usize::from(self.starts[offset])
    }
}
