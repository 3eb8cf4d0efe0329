//! Which recent flags, clears and unflags were skipped, so that a gateway's audit log can say so.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

/// The marks that were skipped in a stretch of the log. No checkpoint holds this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedMarks {
    /// Nothing is known of the records before this one.
    known_from: Option<Position>,
    /// The position of each one's batch, and its index there, in order.
    skipped: VecDeque<(Position, u32)>,
}

impl SkippedMarks {
    /// The indexes of the skipped marks in the batch at `position`. `None` if that is not known any more.
    pub fn of(&self, position: Position) -> Option<Vec<u32>> {
        let indexes = self.within(position..=position).map(|(_, index)| index);
        self.known_from.is_some_and(|first| first <= position).then(|| indexes.collect())
    }

    /// The marks that were skipped in these records.
    pub fn part(&self, positions: &RangeInclusive<Position>) -> Self {
        Self { known_from: self.known_from, skipped: self.within(positions.clone()).collect() }
    }

    /// Must be called in the order of the log. Nothing is known before the first call's position.
    pub fn note(&mut self, position: Position, indexes: Vec<u32>, kept_max: usize) {
        self.known_from.get_or_insert(position);
        self.skipped.extend(indexes.into_iter().map(|index| (position, index)));
        if let Some((forgotten, _)) = self.skipped.drain(..self.skipped.len().saturating_sub(kept_max)).next_back() {
            self.known_from = Some(forgotten + 1);
        }
    }

    fn within(&self, positions: RangeInclusive<Position>) -> impl Iterator<Item = (Position, u32)> {
        let start = self.skipped.partition_point(|(position, _)| position < positions.start());
        self.skipped.range(start..).copied().take_while(move |(position, _)| position <= positions.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_known_whole_or_not_at_all() {
        let mut marks = SkippedMarks::default();
        marks.note(5, vec![0, 2], 8);
        marks.note(6, Vec::new(), 8);
        assert_eq!([4, 5, 6].map(|position| marks.of(position)), [None, Some(vec![0, 2]), Some(Vec::new())]);
        marks.note(7, (1..8).collect(), 8);
        assert_eq!([5, 6].map(|position| marks.part(&(5..=6)).of(position)), [None, Some(Vec::new())]);
    }
}
