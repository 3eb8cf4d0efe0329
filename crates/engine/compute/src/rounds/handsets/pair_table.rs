//! An ordered map from pairs of numbers, which takes little more room than its entries, and which a pin can share.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytemuck::Pod;
use tidewater_graph::Checked;

use crate::limits::rounds_handsets_pair_table::{PAGE_ENTRIES_MAX, PAGE_ENTRIES_MIN};
use crate::rounds::wire::Keyed;

type Pair = (u64, u64);
type Bound = (Checked<u64>, Checked<u64>);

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

/// Pages of entries, each filed under a pair that none of its entries is below. A change replaces its whole page.
#[derive(Clone)]
pub(super) struct PairTable<Value: Pod>(Arc<BTreeMap<Bound, Page<Value>>>);

type Page<Value> = Arc<[Entry<Value>]>;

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
        let earliest =
            earliest.map_or(&[][..], |(_, page)| &page[page.partition_point(|entry| entry.first.get() < first)..]);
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
        let found = self.0.range(..=bound(pair)).next_back();
        let (start, page) = found.map_or((bound((0, 0)), &[][..]), |(&start, page)| (start, page));
        let place = page.binary_search_by_key(&pair, Entry::pair);
        let old = place.ok().map(|index| page[index].second.get().data);
        if old != value {
            let (Ok(index) | Err(index)) = place;
            let entry = |data| Entry { first: Checked::new(pair.0), second: Checked::new(Keyed { id: pair.1, data }) };
            let rest = &page[index + usize::from(place.is_ok())..];
            self.replace_page(start, [&page[..index], value.map(entry).as_slice(), rest].concat());
        }
        old
    }

    fn replace_page(&mut self, mut start: Bound, mut entries: Vec<Entry<Value>>) {
        let pages = Arc::make_mut(&mut self.0);
        if entries.len() < PAGE_ENTRIES_MIN
            && let Some((&earlier_start, earlier)) = pages.range(..start).next_back()
        {
            entries.splice(..0, earlier.iter().copied());
            pages.remove(&start);
            start = earlier_start;
        }
        if entries.len() > PAGE_ENTRIES_MAX {
            let upper = entries.split_off(entries.len() / 2);
            pages.insert(bound(upper[0].pair()), upper.into());
        }
        pages.insert(start, entries.into());
    }
}

#[inline]
fn bound((first, second): Pair) -> Bound {
    (Checked::new(first), Checked::new(second))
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
