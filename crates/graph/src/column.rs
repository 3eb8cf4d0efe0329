//! A vector in pages that are copied on write.

use std::ops::Index;
use std::sync::Arc;

const PAGE_ITEMS: usize = 512;

/// A vector whose clones share every page that neither has changed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Column<T> {
    pages: Vec<Arc<[T; PAGE_ITEMS]>>,
}

impl<T: Copy + Default> Column<T> {
    /// Makes room for at least `length` items. New ones have the default value.
    pub(crate) fn grow(&mut self, length: usize) {
        while self.pages.len() * PAGE_ITEMS < length {
            self.pages.push(Arc::new([T::default(); PAGE_ITEMS]));
        }
    }

    pub(crate) fn set(&mut self, index: usize, item: T) {
        Arc::make_mut(&mut self.pages[index / PAGE_ITEMS])[index % PAGE_ITEMS] = item;
    }

    pub(crate) fn from_slice(items: &[T]) -> Self {
        let page = |chunk: &[T]| Arc::new(std::array::from_fn(|index| chunk.get(index).copied().unwrap_or_default()));
        Self { pages: items.chunks(PAGE_ITEMS).map(page).collect() }
    }
}

impl<T> Index<usize> for Column<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.pages[index / PAGE_ITEMS][index % PAGE_ITEMS]
    }
}
