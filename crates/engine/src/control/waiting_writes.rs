//! Acknowledged writes that had to wait for a superstep, and of which nothing but the update log would otherwise know.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use crate::{ControlState, Landmark};

const KEPT_MAX: usize = 1024;
const KEPT_MIN: usize = 16;

/// The latest notes. The newest alone would not do, since it may be of a write that came after a loss.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WaitingWrites(BTreeSet<Landmark>);

impl ControlState {
    /// The last position of the update log that a gateway has noted as acknowledged, or 0.
    pub fn acknowledged(&self) -> Position {
        self.waiting_writes.end()
    }
}

impl WaitingWrites {
    /// A note can land this many records after a superstep took its position, and must last until the leader has seen it.
    pub(crate) const LATENESS_MAX: usize = 1024;

    /// Takes a note, while supersteps have been declared up to `cutoff`.
    pub(crate) fn note(&mut self, write: Landmark, cutoff: Position) {
        self.0.insert(write);
        let is_spent = |it: &Landmark| it.position <= cutoff.saturating_sub(Self::LATENESS_MAX as Position);
        while self.0.len() > KEPT_MAX || (self.0.len() > KEPT_MIN && self.0.first().is_some_and(is_spent)) {
            self.0.pop_first();
        }
    }

    pub(crate) fn contains(&self, write: Landmark) -> bool {
        self.0.contains(&write)
    }

    pub(crate) fn last(&self) -> Option<Landmark> {
        self.0.last().copied()
    }

    /// The update log is known to have reached this far.
    pub(crate) fn end(&self) -> Position {
        self.last().map_or(0, |last| last.position)
    }

    pub(crate) fn among(&self, positions: RangeInclusive<Position>) -> impl Iterator<Item = Landmark> {
        let from = self.0.range(Landmark { position: *positions.start(), checksum: 0 }..);
        from.copied().take_while(move |write| write.position <= *positions.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_are_kept_until_supersteps_are_far_past_them_but_never_without_bound() {
        for (passed, kept) in [(0, KEPT_MAX), (1_900, 100), (2_000, KEPT_MIN)] {
            let (mut writes, cutoff) = (WaitingWrites::default(), passed + WaitingWrites::LATENESS_MAX as Position);
            (1..=2_000).for_each(|position| writes.note(Landmark::new(position, b""), cutoff));
            assert_eq!((writes.among(0..=2_000).count(), writes.end()), (kept, 2_000));
        }
    }
}
