//! A map from pairs of numbers, by their first, behind a Bloom filter, since most vertices that look for shared handsets have none.

use bytemuck::Pod;
use tidewater_graph::Checked;
use tidewater_model::hash::{Map, mix};

use crate::limits::rounds_handsets_filtered_table::NUMBERS_PER_WORD_MAX;
use crate::rounds::wire::Keyed;

/// A second number, and the value of its pair.
type Entry<Value> = Checked<Keyed<Value>, u32>;

pub(super) struct FilteredTable<Value: Pod> {
    table: Map<Checked<u64, u32>, Box<[Entry<Value>]>>,
    /// Each pair's first number has set two bits in one word. They stay until the filter is built again.
    words: Vec<Checked<u64>>,
    added: usize,
}

impl<Value: Pod> Default for FilteredTable<Value> {
    fn default() -> Self {
        Self { table: Map::default(), words: vec![Checked::default()], added: 0 }
    }
}

impl<Value: Pod> FilteredTable<Value> {
    /// Those of the pairs that begin with `first`, in order.
    #[inline]
    pub(super) fn entries(&self, first: u64) -> &[Entry<Value>] {
        let (word, bits) = place(first, self.words.len());
        let may_have = self.words[word].get() & bits == bits;
        may_have.then(|| self.table.get(&Checked::new(first))).flatten().map_or(&[], |entries| entries)
    }

    /// Their second numbers and values.
    pub(super) fn with_first(&self, first: u64) -> impl Iterator<Item = (u64, Value)> {
        self.entries(first).iter().map(|entry| entry.get()).map(|Keyed { id, data }| (id, data))
    }

    /// Gives a pair a value, or removes it. Returns the value that it had.
    pub(super) fn replace(&mut self, pair: (u64, u64), value: Option<Value>) -> Option<Value> {
        let mut entries = self.table.remove(&Checked::new(pair.0)).unwrap_or_default().into_vec();
        let place = entries.binary_search_by_key(&pair.1, |entry| entry.get().id);
        let old = place.ok().map(|index| entries.remove(index).get().data);
        let (Ok(index) | Err(index)) = place;
        entries.splice(index..index, value.map(|data| Checked::new(Keyed { id: pair.1, data })));
        if !entries.is_empty() {
            self.table.insert(Checked::new(pair.0), entries.into());
        }
        if old.is_none() && value.is_some() {
            add(&mut self.words, pair.0);
            self.added += 1;
            if self.added > NUMBERS_PER_WORD_MAX * self.words.len() {
                self.rebuild();
            }
        }
        old
    }

    fn rebuild(&mut self) {
        self.added = self.table.len();
        self.words = vec![Checked::default(); 1 + 2 * self.added / NUMBERS_PER_WORD_MAX];
        self.table.keys().for_each(|first| add(&mut self.words, first.get()));
    }
}

fn add(words: &mut [Checked<u64>], number: u64) {
    let (word, bits) = place(number, words.len());
    words[word].update(|old| old | bits);
}

#[inline]
fn place(number: u64, words: usize) -> (usize, u64) {
    // Ids that are close in the published hash may be gathered on one worker, so it is mixed once more.
    let hash = mix(mix(number));
    ((((hash >> 32) * words as u64) >> 32) as usize, 1 << (hash % 64) | 1 << (hash / 64 % 64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_filter_hides_no_pair_and_stays_small_while_pairs_come_and_go() {
        let mut table = FilteredTable::<u8>::default();
        for first in 0..20_000_u64 {
            table.replace((first, 7), Some(1));
            table.replace((first.wrapping_sub(500), 7), None);
            assert!(table.with_first(first.saturating_sub(499)).eq([(7, 1)]));
        }
        assert!(table.words.len() < 200);
    }
}
