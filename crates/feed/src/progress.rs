//! How far a feed has read a partition, and so which of its ids may be closed.
//!
//! Dead letters, transaction markers and compaction leave gaps in the ids. A feed closes those very ids and never a
//! call's, so no closing can lose a call, even in a cluster that has gone back to a backup.

use std::ops::RangeInclusive;

/// These and a whole batch's are well within the least budget, which a successor that starts further back relies on.
const GAPS_MAX: usize = 1_000;

pub(crate) struct Progress {
    /// Every record below this has been written or set aside.
    read_below: u64,
    /// The ids below that which are no call's, and which this feed has yet to close. In order.
    gaps: Vec<RangeInclusive<u64>>,
}

impl Progress {
    pub(crate) fn starting_at(lowest_open: u64) -> Self {
        Self { read_below: lowest_open, gaps: Vec::new() }
    }

    /// Takes note of the next record, once it has been written or set aside.
    pub(crate) fn note(&mut self, offset: u64, is_written: bool) {
        let gap = self.read_below..offset + u64::from(!is_written);
        self.read_below = self.read_below.max(offset + 1);
        match self.gaps.last_mut() {
            _ if gap.is_empty() => {}
            Some(last) if last.end() + 1 == gap.start => *last = *last.start()..=gap.end - 1,
            _ => self.gaps.push(gap.start..=gap.end - 1),
        }
    }

    pub(crate) fn has_read(&self, offset: u64) -> bool {
        offset < self.read_below
    }

    pub(crate) fn has_many_gaps(&self) -> bool {
        self.gaps.len() >= GAPS_MAX
    }

    /// Whether the cluster lacks what it once acknowledged, as one that has been restored does.
    pub(crate) fn is_undone(&self, lowest_open: u64) -> bool {
        lowest_open < self.gaps.first().map_or(self.read_below, |gap| *gap.start())
    }

    /// The caller must close them before it asks anything more.
    pub(crate) fn take_gaps(&mut self) -> Vec<RangeInclusive<u64>> {
        std::mem::take(&mut self.gaps)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_closes_no_id_of_a_call_and_notices_a_cluster_that_has_gone_back() {
        let mut progress = Progress::starting_at(70);
        for (offset, is_written) in [(3, false), (70, true), (71, false), (73, true), (74, true), (75, false)] {
            progress.note(offset, is_written);
        }
        assert_eq!([70, 71].map(|lowest_open| progress.is_undone(lowest_open)), [true, false]);
        assert_eq!(progress.take_gaps(), [71..=72, 75..=75]);
        assert_eq!([74, 76].map(|lowest_open| progress.is_undone(lowest_open)), [true, false]);
    }

    #[test]
    fn gaps_are_many_only_once_they_have_piled_up() {
        let mut progress = Progress::starting_at(0);
        for number in 0..=GAPS_MAX as u64 {
            assert!(!progress.has_many_gaps());
            progress.note(2 * number, true);
        }
        assert!(progress.has_many_gaps());
        progress.take_gaps();
        assert!(!progress.has_many_gaps());
    }
}
