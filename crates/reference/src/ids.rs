//! Which ids have been seen: a bit for each one that an update had, and ranges for those that no update may have.

use std::collections::BTreeMap;

use tidewater_model::hash::Map;
use tidewater_model::{Position, Source, SourceChange, reserved_ids};

#[derive(Clone, Debug, Default)]
pub(crate) struct Ids {
    sources: Map<Source, Numbers>,
    pub repeats: u64,
}

#[derive(Clone, Debug, Default)]
struct Numbers {
    /// Bit `seq % 64` of the word at `seq / 64`.
    words: Map<u64, u64>,
    closed_below: u64,
    /// What reservations passed over: the end of each range, by its start.
    passed_over: BTreeMap<u64, u64>,
    above_highest: u64,
}

impl Ids {
    /// Takes note of an update's id.
    pub(crate) fn is_new(&mut self, source: &Source, seq: u64) -> bool {
        let is_new = self.sources.entry(source.clone()).or_default().insert(seq);
        self.repeats += u64::from(!is_new);
        is_new
    }

    pub(crate) fn apply(&mut self, position: Position, change: &SourceChange) {
        match change {
            SourceChange::Close { source, below } => {
                let numbers = self.sources.entry(source.clone()).or_default();
                numbers.closed_below = numbers.closed_below.max(*below);
            }
            SourceChange::Reserve { source, count } => {
                let (numbers, ids) = (self.sources.entry(source.clone()).or_default(), reserved_ids(position, *count));
                if numbers.above_highest < ids.start {
                    numbers.passed_over.insert(numbers.above_highest, ids.start);
                }
                numbers.insert(ids.end);
            }
            SourceChange::Claim { .. } | SourceChange::HandOver { .. } => {}
        }
    }
}

impl Numbers {
    fn insert(&mut self, seq: u64) -> bool {
        let is_passed_over = self.passed_over.range(..=seq).next_back().is_some_and(|(_, &end)| seq < end);
        let (word, bit) = (self.words.entry(seq / 64).or_default(), 1 << (seq % 64));
        let is_new = *word & bit == 0 && seq >= self.closed_below && !is_passed_over;
        *word |= bit;
        self.above_highest = self.above_highest.max(seq.saturating_add(1));
        is_new
    }
}
