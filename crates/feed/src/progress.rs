//! How far a feed has read a partition, and so which of its ids may be closed.
//!
//! Dead letters, transaction markers and compaction leave gaps in the ids. A feed starts at the lowest id that is open
//! and reads in order, so no call is still owed below what it has dealt with, whatever other feeds have done.

/// These and a whole batch's are well within the least budget, which a successor that starts further back relies on.
const GAPS_MAX: u64 = 1_000;

pub(crate) struct Progress {
    /// The cluster has acknowledged every id below this.
    seen_below: u64,
    /// Every record below this has been written or set aside.
    read_below: u64,
    after_last_call: u64,
    /// Since this feed last closed any.
    gaps: u64,
}

impl Progress {
    pub(crate) fn starting_at(lowest_open: u64) -> Self {
        Self { seen_below: lowest_open, read_below: lowest_open, after_last_call: lowest_open, gaps: 0 }
    }

    /// Takes note of the next record, once it has been written or set aside.
    pub(crate) fn note(&mut self, offset: u64, is_written: bool) {
        self.read_below = offset + 1;
        if is_written {
            self.seen_below += u64::from(offset == self.seen_below);
            self.gaps += u64::from(offset != self.after_last_call);
            self.after_last_call = offset + 1;
        }
    }

    pub(crate) fn has_many_gaps(&self) -> bool {
        self.gaps >= GAPS_MAX
    }

    /// Whether the cluster lacks what it once acknowledged, as one that has been restored does.
    pub(crate) fn is_undone(&self, lowest_open: u64) -> bool {
        lowest_open < self.seen_below
    }

    /// The id to close below, if there are gaps. The caller must do so before it notes anything more.
    pub(crate) fn close(&mut self, lowest_open: u64) -> Option<u64> {
        *self = Self::starting_at(self.read_below);
        (lowest_open < self.read_below).then_some(self.read_below)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_closes_only_what_it_has_read_and_notices_a_cluster_that_has_gone_back() {
        let mut progress = Progress::starting_at(70);
        assert_eq!(progress.close(70), None);
        [(70, true), (71, false), (73, true), (74, false)].into_iter().for_each(|(at, is)| progress.note(at, is));
        assert_eq!([70, 71].map(|lowest_open| progress.is_undone(lowest_open)), [true, false]);
        assert_eq!(progress.close(71), Some(75));
        assert!(progress.is_undone(74));
    }

    #[test]
    fn gaps_are_many_only_once_they_have_piled_up() {
        let mut progress = Progress::starting_at(0);
        for number in 0..=GAPS_MAX {
            assert!(!progress.has_many_gaps());
            progress.note(2 * number, true);
        }
        assert!(progress.has_many_gaps());
        progress.close(1);
        assert!(!progress.has_many_gaps());
    }
}
