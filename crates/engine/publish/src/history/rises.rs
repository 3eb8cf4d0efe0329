//! How often the scores of unflagged vertices have risen to each value, which is how many alerts each threshold would
//! have raised. Unlike the changes themselves, these counts are kept for as long as their table.

use std::sync::Arc;

use tidewater_programs::Schema;

/// A score with more bytes than this has too many values to count apart.
const SCORE_BYTES_MAX: usize = 2;

#[derive(Clone)]
pub(super) struct Rises {
    score: usize,
    flagged: usize,
    /// For each score, how many more rises have passed it than the next lower one.
    steps: Arc<Vec<i64>>,
}

impl Rises {
    /// `None` unless the program has the columns that a snapshot goes by.
    pub(super) fn new(schema: &Schema) -> Option<Self> {
        let (score, flagged) = (schema.column("score")?, schema.column("flagged")?);
        (schema.columns[score].bytes <= SCORE_BYTES_MAX).then(|| Self { score, flagged, steps: Arc::default() })
    }

    #[inline]
    pub(super) fn note(&mut self, schema: &Schema, before: &[u8], after: &[u8]) {
        let read = schema.column_reader(self.score);
        // An empty score is below every threshold.
        let [old, new] = [before, after].map(|row| usize::from(u16::try_from(read(row)).unwrap_or(0)));
        if old < new && schema.column_reader(self.flagged)(after) == 0 {
            let steps = Arc::make_mut(&mut self.steps);
            steps.resize(steps.len().max(new + 2), 0);
            steps[old + 1] += 1;
            steps[new + 1] -= 1;
        }
    }

    /// By threshold.
    pub(super) fn counts(&self) -> Vec<u64> {
        let add = |count: &mut i64, step: &i64| {
            *count += step;
            Some(*count as u64)
        };
        self.steps.iter().scan(0, add).collect()
    }
}
