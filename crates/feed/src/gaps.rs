//! When to close the gaps that dead letters, transaction markers and compaction leave in a partition's ids.
//!
//! A consumer reads a partition in order, from its start or from an offset that was committed once everything before it
//! had been dealt with. So when a call arrives, and this feed's earlier writes have been acknowledged, no call below
//! it is still owed, by this feed or by any other. That holds through crashes and rebalances, with nothing to remember.

use std::collections::BTreeMap;

/// These and a whole batch's are well within the least budget, which a successor that starts further back relies on.
const GAPS_MAX: u64 = 1_000;

#[derive(Default)]
pub(crate) struct Gaps(BTreeMap<i32, Partition>);

struct Partition {
    next_offset: i64,
    /// Since this feed last closed any.
    gaps: u64,
}

impl Gaps {
    /// Given the partition and offset of each call that has arrived, says which to close below which offset before
    /// any is written. That includes a partition that is new to this feed, since a predecessor may have left gaps.
    pub(crate) fn due(&mut self, arrived: impl IntoIterator<Item = (i32, i64)>) -> Vec<(i32, i64)> {
        let mut due = Vec::new();
        for (partition, offset) in arrived {
            if self.0.get(&partition).is_none_or(|known| known.gaps >= GAPS_MAX) {
                self.0.insert(partition, Partition { next_offset: offset, gaps: 0 });
                due.extend((offset > 0).then_some((partition, offset)));
            }
        }
        due
    }

    /// Takes note of a call that has been written, after [`Gaps::due`] has heard of it.
    pub(crate) fn note_written(&mut self, partition: i32, offset: i64) {
        self.0.entry(partition).and_modify(|known| {
            known.gaps += u64::from(offset != known.next_offset);
            known.next_offset = offset + 1;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_closes_only_below_what_has_just_arrived_and_only_once_gaps_have_piled_up() {
        let mut gaps = Gaps::default();
        assert_eq!(gaps.due([(0, 0), (1, 70), (0, 1), (1, 71)]), [(1, 70)]);
        for number in 0..=GAPS_MAX.cast_signed() {
            assert_eq!(gaps.due([(0, number), (1, 70 + 2 * number)]), []);
            gaps.note_written(0, number);
            gaps.note_written(1, 70 + 2 * number);
        }
        assert_eq!(gaps.due([(0, 5_000), (1, 5_000), (1, 5_001)]), [(1, 5_000)]);
    }
}
