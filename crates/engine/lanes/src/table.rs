//! A growing array for what is read at random.

use std::fmt;
use std::ops::{Deref, DerefMut};

use bytemuck::Pod;

use crate::region::{HUGE_BYTES_MIN, HUGE_PAGE_BYTES, Region};

/// Like a `Vec`, but once it is large it lies on huge pages, and grows without being copied.
///
/// ```
/// let mut table = tidewater_lanes::Table::default();
/// table.push(7_u64);
/// table.grow(3);
/// assert_eq!(*table, [7, 0, 0]);
/// ```
pub struct Table<T: Pod> {
    /// Zeros follow the items.
    region: Region<T>,
    length: usize,
}

impl<T: Pod> Table<T> {
    /// Adds zeros until it has at least so many items.
    #[inline]
    pub fn grow(&mut self, length: usize) {
        if length > self.region.len() {
            self.make_room(length);
        }
        self.length = self.length.max(length);
    }

    /// Adds an item.
    #[inline]
    pub fn push(&mut self, item: T) {
        self.grow(self.length + 1);
        self.region[self.length - 1] = item;
    }

    /// The memory that it may have touched.
    pub fn bytes(&self) -> usize {
        let page_bytes = if size_of_val(&*self.region) >= HUGE_BYTES_MIN { HUGE_PAGE_BYTES } else { 4 << 10 };
        size_of_val(&*self.region).min(size_of_val(&**self).next_multiple_of(page_bytes))
    }

    #[cold]
    fn make_room(&mut self, length: usize) {
        self.region.grow(length.max(16).max(self.region.len() + self.region.len() / 2));
    }
}

impl<T: Pod> Default for Table<T> {
    fn default() -> Self {
        Self { region: Region::default(), length: 0 }
    }
}

impl<T: Pod> Deref for Table<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        &self.region[..self.length]
    }
}

impl<T: Pod> DerefMut for Table<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.region[..self.length]
    }
}

impl<T: Pod + fmt::Debug> fmt::Debug for Table<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(formatter)
    }
}
