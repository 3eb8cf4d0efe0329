//! An ordered map from pairs of numbers, which takes little more room than its entries, and which a pin can share.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytemuck::Pod;
use tidewater_graph::{Checked, ensure_parity};

use crate::limits::rounds_handsets_pair_table::{PAGE_ENTRIES_MAX, PAGE_ENTRIES_MIN};
use crate::rounds::wire::Keyed;

type Pair = (u64, u64);
type Bound = Checked<[u64; 2], u32>;

#[derive(Clone, Copy)]
struct Entry<Value: Pod> {
    first: Checked<u64>,
    second: Checked<Keyed<Value>>,
}

impl<Value: Pod> Entry<Value> {
    #[inline]
    fn pair(&self) -> Pair {
        (self.first.get(), self.second.get().id)
    }
}

/// Pages of entries, each filed under a pair that none of its entries is below. A page is copied only while it is shared.
#[derive(Clone)]
pub(super) struct PairTable<Value: Pod>(Arc<BTreeMap<Bound, Page<Value>>>);

type Page<Value> = Arc<Vec<Entry<Value>>>;

/// A full page gets room for so many more entries.
const GROWTH_ENTRIES: usize = 8;

impl<Value: Pod> Default for PairTable<Value> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Value: Pod + PartialEq> PairTable<Value> {
    /// The second number and the value of each pair that begins with `first`, in order.
    #[inline]
    pub(super) fn with_first(&self, first: u64) -> impl Iterator<Item = (u64, Value)> {
        let earliest = self.0.range(..=bound((first, 0))).next_back();
        let earliest = earliest.map_or(&[][..], |(_, page)| &page[position(page, (first, 0))..]);
        // The later pages are looked up only if the earliest ends before the pairs do.
        let later = std::iter::once_with(move || self.0.range(bound((first, 1))..).flat_map(|(_, page)| &page[..]));
        let entries = earliest.iter().chain(later.flatten()).take_while(move |entry| entry.first.get() == first);
        entries.map(|entry| entry.second.get()).map(|Keyed { id, data }| (id, data))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Pair, Value)> {
        self.0.values().flat_map(|page| &page[..]).map(|entry| (entry.pair(), entry.second.get().data))
    }

    /// Gives a pair a value, or removes it. Returns the value that it had.
    pub(super) fn replace(&mut self, pair: Pair, value: Option<Value>) -> Option<Value> {
        let pages = Arc::make_mut(&mut self.0);
        let Some((&start, page)) = pages.range_mut(..=bound(pair)).next_back() else {
            pages.insert(bound((0, 0)), Page::default());
            return self.replace(pair, value);
        };
        let index = position(page, pair);
        let old = page.get(index).filter(|entry| entry.pair() == pair).map(|entry| entry.second.get().data);
        if old == value {
            return old;
        }
        let entries = Arc::make_mut(page);
        if entries.len() == entries.capacity() {
            entries.reserve_exact(GROWTH_ENTRIES);
        }
        let entry = |data| Entry { first: Checked::new(pair.0), second: Checked::new(Keyed { id: pair.1, data }) };
        entries.splice(index..index + usize::from(old.is_some()), value.map(entry));
        if entries.capacity() > entries.len() + 2 * GROWTH_ENTRIES {
            entries.shrink_to_fit();
        }
        if !(PAGE_ENTRIES_MIN..=PAGE_ENTRIES_MAX).contains(&entries.len()) {
            rebalance(pages, start);
        }
        old
    }
}

/// Merges a small page into the one before it, and splits a large one.
fn rebalance<Value: Pod>(pages: &mut BTreeMap<Bound, Page<Value>>, mut start: Bound) {
    let mut entries = pages.remove(&start).map(Arc::unwrap_or_clone).unwrap_or_default();
    if entries.len() < PAGE_ENTRIES_MIN
        && let Some((&earlier_start, earlier)) = pages.range(..start).next_back()
    {
        entries.splice(..0, earlier.iter().copied());
        start = earlier_start;
    }
    if entries.len() > PAGE_ENTRIES_MAX {
        let upper = entries.split_off(entries.len() / 2);
        pages.insert(bound(upper[0].pair()), upper.into());
    }
    entries.shrink_to_fit();
    pages.insert(start, entries.into());
}

/// Where a pair is in a page, or would be. The search checks nothing, since the entries on both sides of the place show
/// whether it is the right one.
#[inline]
fn position<Value: Pod>(page: &[Entry<Value>], pair: Pair) -> usize {
    let index = page.partition_point(|entry| (entry.first.peek(), entry.second.peek().id) < pair);
    let is_after_earlier = index.checked_sub(1).is_none_or(|earlier| page[earlier].pair() < pair);
    ensure_parity(is_after_earlier && page.get(index).is_none_or(|entry| entry.pair() >= pair));
    index
}

#[inline]
fn bound((first, second): Pair) -> Bound {
    Checked::new([first, second])
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix_all;

    use super::*;

    #[test]
    fn it_agrees_with_an_ordinary_map_as_it_grows_and_empties_and_a_clone_keeps_what_it_had() {
        let mut table = PairTable::<u16>::default();
        let mut map = BTreeMap::new();
        for (phase, kept_of_eight) in (0..).zip([7, 2, 6, 0, 0, 0]) {
            let pinned = (table.clone(), map.clone());
            for step in 0..12_000 {
                let draw = |what: u64, count: u64| mix_all([phase, step, what]) % count;
                let pair = (draw(0, 6).wrapping_sub(1), draw(1, 400).wrapping_sub(1));
                let value = (draw(2, 8) < kept_of_eight).then(|| draw(3, 3) as u16);
                let old = if let Some(value) = value { map.insert(pair, value) } else { map.remove(&pair) };
                assert_eq!(table.replace(pair, value), old);
                if step % 50 == 0 {
                    let expected = map.range((pair.0, 0)..=(pair.0, u64::MAX)).map(|(pair, &value)| (pair.1, value));
                    assert!(table.with_first(pair.0).eq(expected));
                }
            }
            assert!(pinned.0.iter().eq(pinned.1));
            assert!(table.0.len() <= 1 + map.len() / PAGE_ENTRIES_MIN);
        }
    }
}
