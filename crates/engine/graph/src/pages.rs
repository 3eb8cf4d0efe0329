//! Pages that are copied on write, and whose copies can catch up at a cost that depends only on what has changed.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;

/// The counts that an [`Arc`] keeps before its contents.
pub(crate) const ARC_BYTES: usize = 2 * size_of::<usize>();

/// A list of pages. A clone shares every page that neither has changed.
///
/// ```
/// let mut pages = tidewater_graph::Pages::from_iter([[1, 2], [3, 4]].map(Into::into));
/// let mut copy = pages.clone();
/// pages.edit(1)[0] = 9;
/// assert_eq!(*copy[1], [3, 4]);
/// copy.catch_up(&pages);
/// assert_eq!(*copy[1], [9, 4]);
/// ```
#[derive(Debug, Default)]
pub struct Pages<T> {
    pages: Vec<Arc<[T]>>,
    /// Shared by an original and its copies, for as long as those are not written to.
    lineage: Arc<()>,
    is_copy: bool,
    /// How many pages the original has added or replaced. A page that is changed in place need not count, since no
    /// copy has it: it has been counted since any of them was made.
    version: u64,
    /// The numbers of the last of those pages. A copy has none.
    replaced: VecDeque<u32>,
}

impl<T: Clone> Pages<T> {
    /// Adds a page.
    pub fn push(&mut self, page: Arc<[T]>) {
        self.note(self.pages.len());
        self.pages.push(page);
    }

    /// Replaces a page, with one of any length.
    pub fn replace(&mut self, number: usize, page: Arc<[T]>) {
        self.note(number);
        self.pages[number] = page;
    }

    /// A page to be changed, which is first copied if a clone has it too.
    #[inline]
    pub fn edit(&mut self, number: usize) -> &mut [T] {
        if self.is_copy || Arc::strong_count(&self.pages[number]) > 1 {
            self.note(number);
        }
        Arc::make_mut(&mut self.pages[number])
    }

    /// Becomes a clone of `source`. If this is a recent clone of it, only the pages that differ are looked at.
    pub fn catch_up(&mut self, source: &Self) {
        let is_related = Arc::ptr_eq(&self.lineage, &source.lineage);
        let missed = if is_related { source.version.checked_sub(self.version) } else { None };
        self.pages.truncate(source.len());
        self.pages.extend_from_slice(&source[self.pages.len()..]);
        // Pointers are compared first, since each clone misses the cache.
        let share = |number: usize| {
            if !Arc::ptr_eq(&self.pages[number], &source[number]) {
                self.pages[number] = Arc::clone(&source[number]);
            }
        };
        match missed.and_then(|missed| source.replaced.len().checked_sub(missed as usize)) {
            Some(first) => source.replaced.range(first..).map(|&number| number as usize).for_each(share),
            None => (0..source.len()).for_each(share),
        }
        if !is_related {
            self.lineage = Arc::clone(&source.lineage);
        }
        self.is_copy = true;
        self.version = source.version;
        self.replaced.clear();
    }

    fn note(&mut self, number: usize) {
        if std::mem::take(&mut self.is_copy) {
            self.lineage = Arc::default();
        }
        // A copy that has missed more than this loses little by looking at every page.
        if self.replaced.len() > self.pages.len() / 4 {
            self.replaced.pop_front();
        }
        self.replaced.push_back(number as u32);
        self.version += 1;
    }
}

impl<T> Clone for Pages<T> {
    fn clone(&self) -> Self {
        let Self { pages, lineage, version, .. } = self;
        Self { pages: pages.clone(), lineage: lineage.clone(), is_copy: true, version: *version, replaced: [].into() }
    }
}

impl<T> FromIterator<Arc<[T]>> for Pages<T> {
    fn from_iter<Source: IntoIterator<Item = Arc<[T]>>>(pages: Source) -> Self {
        Self { pages: Vec::from_iter(pages), lineage: Arc::default(), is_copy: false, version: 0, replaced: [].into() }
    }
}

impl<T> Deref for Pages<T> {
    type Target = [Arc<[T]>];

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.pages
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn zeros(count: usize) -> Pages<usize> {
        (0..count).map(|_| [0].into()).collect()
    }

    #[test]
    fn a_recent_copy_looks_only_at_the_pages_that_have_changed() {
        let mut original = zeros(100);
        let mut copy = original.clone();
        // Behind its back, so that it shows whether the copy looks here.
        copy.pages[3] = [7].into();
        original.edit(50)[0] = 1;
        copy.catch_up(&original);
        assert_eq!([copy[3][0], copy[50][0]], [7, 1]);
    }

    proptest! {
        #[test]
        fn any_of_them_can_be_written_cloned_or_caught_up_with_any_other(
            steps in prop::collection::vec(
                (0..12_u8, prop_oneof![4 => Just(0), 1 => 0..3_usize], 0..3_usize, 0..40_usize),
                0..300,
            ),
        ) {
            let mut all = [40, 40, 45].map(zeros);
            let mut models = [40, 40, 45].map(|count| vec![0; count]);
            for (value, (kind, source, target, number)) in steps.into_iter().enumerate() {
                match kind {
                    0 => (all[target], models[target]) = (all[source].clone(), models[source].clone()),
                    1..4 => if let Ok([copy, original]) = all.get_disjoint_mut([target, source]) {
                        copy.catch_up(original);
                        models[target] = models[source].clone();
                    },
                    4 => {
                        all[source].push([value].into());
                        models[source].push(value);
                    }
                    5 => {
                        all[source].replace(number, [value].into());
                        models[source][number] = value;
                    }
                    _ => (all[source].edit(number)[0], models[source][number]) = (value, value),
                }
                prop_assert_eq!(&all.each_ref().map(|pages| pages.concat()), &models);
            }
        }
    }
}
