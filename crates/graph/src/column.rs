//! A vector in pages that are copied on write.

use std::ops::Index;
use std::sync::Arc;

/// The counts that an [`Arc`] keeps before its contents.
pub(crate) const ARC_BYTES: usize = 2 * size_of::<usize>();

/// With its counts, a page just fits a power of two. Any larger, the allocator would round it up by a quarter.
const PAGE_ITEMS: usize = (2048 - ARC_BYTES) / size_of::<u32>();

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

    pub(crate) fn catch_up(&mut self, source: &Self) {
        share_pages(&mut self.pages, &source.pages);
    }

    /// For writing all over a column, without asking each time whether the page is shared.
    pub(crate) fn edit(&mut self) -> Editor<'_, T> {
        Editor(self.pages.iter_mut().map(Arc::make_mut).collect())
    }
}

pub(crate) struct Editor<'a, T>(Vec<&'a mut [T; PAGE_ITEMS]>);

impl<T> Editor<'_, T> {
    #[inline]
    pub(crate) fn item(&mut self, index: usize) -> &mut T {
        &mut self.0[index / PAGE_ITEMS][index % PAGE_ITEMS]
    }
}

impl<T> Index<usize> for Column<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.pages[index / PAGE_ITEMS][index % PAGE_ITEMS]
    }
}

/// Makes `pages` a clone of `source`, touching only the pages that differ.
/// A plain clone misses the cache for each page.
pub fn share_pages<Page: ?Sized>(pages: &mut Vec<Arc<Page>>, source: &[Arc<Page>]) {
    pages.truncate(source.len());
    for (page, new) in pages.iter_mut().zip(source).filter(|(page, new)| !Arc::ptr_eq(page, new)) {
        *page = Arc::clone(new);
    }
    pages.extend_from_slice(&source[pages.len()..]);
}
