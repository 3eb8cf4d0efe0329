//! Which conditional marks had no effect. Only their vertices' owners know, and a gateway's audit log must say so.
//!
//! The leader numbers a superstep's conditional marks, and the owners report the numbers of those that were met.

use std::ops::RangeInclusive;

use tidewater_model::Position;
use tidewater_protocol::sources::SkippedMarks;

/// The conditional marks that the present superstep has sent.
pub(super) struct SentConditions {
    /// The cutoff of the superstep before.
    after: Position,
    /// By its number, each one's record, and how many of that record's were sent before it.
    marks: Vec<(Position, u32)>,
}

impl SentConditions {
    pub(super) fn after(cutoff: Position) -> Self {
        Self { after: cutoff, marks: Vec::new() }
    }

    /// Numbers the next one, which is in the record at `position`.
    pub(super) fn add(&mut self, position: Position) -> u32 {
        let earlier = self.marks.last().filter(|(last, _)| *last == position).map_or(0, |(_, earlier)| earlier + 1);
        self.marks.push((position, earlier));
        self.marks.len() as u32 - 1
    }
}

/// The marks whose conditions failed, in the supersteps that this worker has led without a break.
#[derive(Default)]
pub(super) struct UnmetConditions {
    cutoff: Position,
    marks: SkippedMarks,
}

impl UnmetConditions {
    /// Takes in a superstep that ended at `cutoff`.
    pub(super) fn note(&mut self, sent: SentConditions, mut met: Vec<u32>, cutoff: Position, kept_max: usize) {
        if std::mem::replace(&mut self.cutoff, cutoff) != sent.after {
            self.marks = SkippedMarks::default();
        }
        met.sort_unstable();
        self.marks.note(sent.after + 1, Vec::new(), kept_max);
        for ((position, earlier), _) in sent.marks.into_iter().zip(0..).filter(|(_, it)| met.binary_search(it).is_err())
        {
            self.marks.note(position, vec![earlier], kept_max);
        }
    }

    /// `None` until a superstep has had all of these records.
    pub(super) fn part(&self, positions: &RangeInclusive<Position>) -> Option<(Position, SkippedMarks)> {
        (self.cutoff >= *positions.end()).then(|| (self.cutoff, self.marks.part(positions)))
    }
}
