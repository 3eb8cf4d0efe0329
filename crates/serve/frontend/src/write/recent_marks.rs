//! The marks of the last records. The graph has only the present ones, and a feed of alerts that is behind needs to know
//! which came after an alert opened.

use std::collections::{BTreeSet, VecDeque};

use tidewater_model::{Change, Position, VertexId};

use crate::limits::write_outcomes::MARKS_MAX;

#[derive(Default)]
pub(super) struct RecentMarks {
    /// It has all that come after this position.
    complete_after: Position,
    marks: VecDeque<(Position, Change)>,
}

impl RecentMarks {
    pub(super) fn after(position: Position) -> Self {
        Self { complete_after: position, marks: VecDeque::new() }
    }

    pub(super) fn note(&mut self, position: Position, mark: Change) {
        if self.marks.len() == MARKS_MAX
            && let Some((oldest, _)) = self.marks.pop_front()
        {
            self.complete_after = oldest;
        }
        self.marks.push_back((position, mark));
    }

    /// Those of some numbers after one position and up to another, unless some may have been forgotten. A number
    /// that has any also has the earlier ones that are kept, which tell what those have changed.
    pub(super) fn between(
        &self,
        [after, through]: [Position; 2],
        ids: &BTreeSet<VertexId>,
    ) -> Option<Vec<(Position, Change)>> {
        let [first, end] = [after.min(through), through].map(|last| self.marks.partition_point(|it| it.0 <= last));
        let marked = self.marks.range(first..end).map(|it| it.1.ends().0).filter(|id| ids.contains(id));
        let marked = BTreeSet::from_iter(marked);
        let all = self.marks.range(..if marked.is_empty() { 0 } else { end });
        let wanted = all.filter(|it| marked.contains(&it.1.ends().0));
        (self.complete_after <= after || through <= after).then(|| wanted.copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_all_of_a_stretch_or_nothing() {
        let (mut recent, ids) = (RecentMarks::after(10), BTreeSet::from([7]));
        for (position, mark) in [(11, Change::Flag(7)), (12, Change::Clear(8)), (13, Change::Unflag(7))] {
            recent.note(position, mark);
        }
        assert_eq!(recent.between([9, 13], &ids), None);
        assert_eq!(recent.between([10, 12], &ids), Some(vec![(11, Change::Flag(7))]));
        assert_eq!(recent.between([11, 12], &ids), Some(Vec::new()));
        assert_eq!(recent.between([12, 13], &ids), Some(vec![(11, Change::Flag(7)), (13, Change::Unflag(7))]));
        (2..MARKS_MAX).for_each(|_| recent.note(14, Change::Flag(9)));
        assert_eq!(recent.between([10, 14], &ids), None);
        assert_eq!(recent.between([11, 14], &ids), Some(vec![(13, Change::Unflag(7))]));
    }
}
