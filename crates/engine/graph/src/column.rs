//! A vector in pages that are copied on write.

use std::iter::repeat_n;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use crate::Pages;
use crate::pages::ARC_BYTES;

/// A vector whose clones share every page that neither has changed. It never moves its items as it grows.
#[derive(Clone, Debug, Default)]
pub(crate) struct Column<T>(Pages<T>);

impl<T: Copy + Default> Column<T> {
    /// One of `length` default items, once `fill` has written all over it without asking each time whether a page is
    /// shared.
    pub(crate) fn filled(length: usize, fill: impl FnOnce(&mut Draft<'_, T>)) -> Self {
        let mut pages = Vec::from_iter((0..length.div_ceil(page_items::<T>())).map(|_| new_page()));
        fill(&mut Draft(pages.iter_mut().map(Arc::make_mut).collect()));
        Self(pages.into_iter().collect())
    }

    /// Makes room for at least `length` items. New ones have the default value.
    pub(crate) fn grow(&mut self, length: usize) {
        while self.0.len() * page_items::<T>() < length {
            self.0.push(new_page());
        }
    }

    pub(crate) fn catch_up(&mut self, source: &Self) {
        self.0.catch_up(&source.0);
    }
}

impl<T> Index<usize> for Column<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.0[index / page_items::<T>()][index % page_items::<T>()]
    }
}

impl<T: Clone> IndexMut<usize> for Column<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.0.edit(index / page_items::<T>())[index % page_items::<T>()]
    }
}

/// A column that nothing shares yet.
pub(crate) struct Draft<'a, T>(Vec<&'a mut [T]>);

impl<T> Draft<'_, T> {
    #[inline]
    pub(crate) fn item(&mut self, index: usize) -> &mut T {
        &mut self.0[index / page_items::<T>()][index % page_items::<T>()]
    }
}

/// With its counts, a page just fits a power of two. Any larger, the allocator would round it up by a quarter.
const fn page_items<T>() -> usize {
    (4096 - ARC_BYTES) / size_of::<T>()
}

fn new_page<T: Copy + Default>() -> Arc<[T]> {
    repeat_n(T::default(), page_items::<T>()).collect()
}
