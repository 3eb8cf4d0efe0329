//! The short lists of neighbouring slots, end to end.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use crate::pages::ARC_BYTES;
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
        Self { items: join(&[items]), long, starts }
    }

    pub(super) fn empty() -> Self {
        Self::new(&[], [0; PAGE_SLOTS + 1], 0)
    }

    /// The same page in a new block.
    pub(super) fn copied(&self) -> Self {
        Self { items: join(&[&self.items[..self.start(PAGE_SLOTS)]]), ..*self }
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
        // A page shrinks only once it is well inside a smaller block,
        // so that one near the line does not go back and forth.
        let fitting = length..=room::<T>(length + length / 16);
        match Arc::get_mut(&mut self.items).filter(|items| fitting.contains(&items.len())) {
            Some(items) => {
                if new.len() != stretch.len() {
                    items.copy_within(end..used, start + new.len());
                }
                items[start..start + new.len()].copy_from_slice(new);
            }
            None => self.items = join(&[&self.items[..start], new, &self.items[end..used]]),
        }
        let growth = (new.len() as u16).wrapping_sub(stretch.len() as u16);
        self.starts[offset + 1..].iter_mut().for_each(|start| *start = start.wrapping_add(growth));
    }

    #[inline]
    fn start(&self, offset: usize) -> usize {
        usize::from(self.starts[offset])
    }
}

/// Puts items end to end in a block of their own, whose remainder is their room to grow.
fn join<T: Copy>(parts: &[&[T]]) -> Arc<[T]> {
    let Some(&filler) = parts.iter().find_map(|part| part.first()) else { return Arc::default() };
    let mut items: Arc<[T]> = repeat_n(filler, room::<T>(parts.iter().map(|part| part.len()).sum())).collect();
    parts.iter().fold(Arc::make_mut(&mut items), |rest, part| {
        let (filled, rest) = rest.split_at_mut(part.len());
        filled.copy_from_slice(part);
        rest
    });
    items
}

/// How many items fit in the block that `length` of them would get. The allocator's sizes come four to a doubling, and
/// what it rounds up is paid for whether it is used or not.
fn room<T>(length: usize) -> usize {
    let bytes = ARC_BYTES + length * size_of::<T>();
    (bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(16)) - ARC_BYTES) / size_of::<T>()
}
