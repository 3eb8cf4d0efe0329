//! A [`PairTable`] behind a Bloom filter, since most vertices that look for shared handsets have none.

use bytemuck::Pod;
use tidewater_graph::Checked;
use tidewater_model::hash::mix;

use super::pair_table::PairTable;
use crate::limits::rounds_handsets_filtered_table::NUMBERS_PER_WORD_MAX;

pub(super) struct FilteredTable<Value: Pod> {
    table: PairTable<Value>,
    /// Each pair's first number has set two bits in one word. They stay until the filter is built again.
    words: Vec<Checked<u64>>,
    added: usize,
}

impl<Value: Pod> Default for FilteredTable<Value> {
    fn default() -> Self {
        Self { table: PairTable::default(), words: vec![Checked::default()], added: 0 }
    }
}

impl<Value: Pod + PartialEq> FilteredTable<Value> {
    /// See [`PairTable::with_first`].
    #[inline]
    pub(super) fn with_first(&self, first: u64) -> impl Iterator<Item = (u64, Value)> {
        let (word, bits) = place(first, self.words.len());
        let may_have = self.words[word].get() & bits == bits;
        if may_have { self.table.with_first(first).collect() } else { Vec::new() }.into_iter()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = ((u64, u64), Value)> {
        self.table.iter()
    }

    /// See [`PairTable::replace`].
    pub(super) fn replace(&mut self, pair: (u64, u64), value: Option<Value>) -> Option<Value> {
        let old = self.table.replace(pair, value);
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
        self.added = self.iter().count();
        self.words = vec![Checked::default(); 1 + 2 * self.added / NUMBERS_PER_WORD_MAX];
        self.table.iter().for_each(|((first, _), _)| add(&mut self.words, first));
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
