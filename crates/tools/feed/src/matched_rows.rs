//! The rows of files that a feed has taken for its own calls. A row stands for one call, so a further equal one counts.
//!
//! Only the feed's memory has this. If it is forgotten between two equal calls, both are left out.

use std::collections::{HashMap, HashSet};

use tidewater_model::Source;

/// With a bit for each row, that is enough for 500 million.
const BYTES_MAX: usize = 64 << 20;
const ID_BYTES: usize = 100;

#[derive(Default)]
pub(crate) struct MatchedRows {
    /// By a file's source and the first row of a run.
    bits: HashMap<(Source, u64), Vec<u64>>,
    /// The ids of the calls that had a choice of rows. One that comes again, as a letter can, must not take another.
    choosers: HashSet<(Source, u64)>,
    bytes: usize,
}

impl MatchedRows {
    /// Gives the call of this id one of these rows, each by its run and its number there, unless others have them all.
    pub fn take(&mut self, (source, offset): (&Source, u64), rows: &[(&(Source, u64), u32)]) -> bool {
        if self.bytes > BYTES_MAX {
            *self = Self::default();
        }
        let chooser = (rows.len() > 1).then(|| (source.clone(), offset));
        if chooser.as_ref().is_some_and(|id| self.choosers.contains(id)) {
            return true;
        }
        let is_taken = rows.iter().any(|&(run, row)| self.take_row(run, row as usize));
        if let Some(id) = chooser.filter(|_| is_taken) {
            self.choosers.insert(id);
            self.bytes += ID_BYTES;
        }
        is_taken
    }

    fn take_row(&mut self, run: &(Source, u64), row: usize) -> bool {
        let words = self.bits.entry(run.clone()).or_default();
        let missing = (row / 64 + 1).saturating_sub(words.len());
        words.resize(words.len() + missing, 0);
        self.bytes += missing * size_of::<u64>();
        let (word, bit) = (&mut words[row / 64], 1 << (row % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_comes_again_takes_no_second_row() {
        let (feed, run) = (Source::new("kafka:calls:0").unwrap(), (Source::new("import:file").unwrap(), 0));
        let mut matched = MatchedRows::default();
        let taken = [7, 7, 8, 9].map(|offset| matched.take((&feed, offset), &[(&run, 3), (&run, 700)]));
        assert_eq!(taken, [true, true, true, false]);
    }
}
