//! How far a feed has read a partition, and so which of its ids may be closed.
//!
//! Transactions leave offsets without records. A feed closes those very ids and never a record's, so no closing can
//! lose a call.

use std::ops::RangeInclusive;

use crate::fingerprint::Fingerprint;
use crate::group::Place;
use crate::ledger::{LastRecord, Standing};
use crate::stretches::Stretches;

/// These and a whole batch's are well within the least budget, which a successor that starts further back relies on.
const GAPS_MAX: usize = 1_000;

pub(crate) struct Progress {
    /// Where this feed began to read.
    first: u64,
    /// Every record below this has been written or set aside.
    read_below: u64,
    /// The same, as far as the cluster has been told.
    settled_below: u64,
    /// The offsets between those two that have no record. In order.
    gaps: Vec<RangeInclusive<u64>>,
    /// Those between them whose batches could not be unpacked.
    unreadable: Vec<RangeInclusive<u64>>,
    /// How many records between them were set aside.
    letters: usize,
    has_had_record: bool,
    /// The last record of which the cluster has been told, and its leader's epoch.
    last_record: Option<Fingerprint>,
    leader_epoch: Option<u32>,
    /// The end of the last history that was skipped.
    skipped_below: u64,
    /// Whether any of the partition's records has had several rows.
    pub has_rows: bool,
    /// If the feed has a condition.
    pub stretches: Option<Stretches>,
}

impl Progress {
    pub(crate) fn starting_at(offset: u64) -> Self {
        Self {
            first: offset,
            read_below: offset,
            settled_below: offset,
            gaps: Vec::new(),
            unreadable: Vec::new(),
            letters: 0,
            has_had_record: false,
            last_record: None,
            leader_epoch: None,
            skipped_below: 0,
            has_rows: false,
            stretches: None,
        }
    }

    pub(crate) fn resuming(standing: Standing) -> Self {
        let Place { read_below, skipped_below } = standing.into();
        Self { skipped_below, has_rows: standing.has_rows, ..Self::starting_at(read_below) }
    }

    pub(crate) fn place(&self) -> Place {
        Place { read_below: self.read_below, skipped_below: self.skipped_below }
    }

    pub(crate) fn has_had_record(&self) -> bool {
        self.has_had_record
    }

    pub(crate) fn last_record(&self) -> Option<Fingerprint> {
        self.last_record
    }

    /// Takes note of a batch's last record, and returns what the cluster must be told.
    pub(crate) fn note_last_record(&mut self, fingerprint: Fingerprint, leader_epoch: Option<u32>) -> LastRecord {
        let leader_epoch = leader_epoch.filter(|&epoch| self.leader_epoch.replace(epoch) != Some(epoch));
        LastRecord { fingerprint, previous: self.last_record.replace(fingerprint), leader_epoch }
    }

    pub(crate) fn first(&self) -> u64 {
        self.first
    }

    pub(crate) fn read_below(&self) -> u64 {
        self.read_below
    }

    pub(crate) fn settled_below(&self) -> u64 {
        self.settled_below
    }

    pub(crate) fn gaps(&self) -> &[RangeInclusive<u64>] {
        &self.gaps
    }

    /// The offsets that have been read, and that no batch has marked so, in a partition whose mark is at `marked_below`.
    ///
    /// No offset of a batch is among them, so a cluster that has lost one keeps its mark below that. Before the first
    /// record the mark is left behind, since one that is beyond the last record stands for an operator's skip.
    pub(crate) fn unmarked(&self, marked_below: u64) -> Vec<RangeInclusive<u64>> {
        let before = (self.has_had_record && marked_below < self.first).then(|| marked_below..=self.first - 1);
        before.into_iter().chain(self.gaps.iter().chain(&self.unreadable).cloned()).collect()
    }

    /// Whether offsets without a record have been passed since the last record, and have yet to be settled.
    pub(crate) fn ends_with_gap(&self) -> bool {
        self.gaps.last().is_some_and(|gap| gap.end() + 1 == self.read_below)
    }

    /// Takes note of the next record. It must be written or set aside before anything is settled.
    pub(crate) fn note_record(&mut self, offset: u64) {
        assert!(offset >= self.read_below, "a partition's offsets only rise");
        self.has_had_record = true;
        self.note_position(offset);
        self.read_below += 1;
    }

    /// Takes note of the next batch, which has been set aside unread. Its ids stay open.
    pub(crate) fn note_unreadable(&mut self, offsets: RangeInclusive<u64>) {
        self.note_record(*offsets.start());
        self.note_letter();
        self.read_below = offsets.end() + 1;
        self.unreadable.push(offsets);
    }

    pub(crate) fn note_letter(&mut self) {
        self.letters += 1;
    }

    /// Takes note that the consumer has passed everything below an offset, which may end with a marker. Until it has
    /// delivered a record, its position may still be the one from before it was moved.
    pub(crate) fn note_position(&mut self, offset: u64) {
        if self.has_had_record && offset > self.read_below {
            self.gaps.push(self.read_below..=offset - 1);
            self.read_below = offset;
        }
    }

    pub(crate) fn has_many_gaps(&self) -> bool {
        self.gaps.len() + self.letters >= GAPS_MAX
    }

    /// Takes note that the cluster has been told all of this.
    pub(crate) fn settle(&mut self) {
        (self.settled_below, self.letters) = (self.read_below, 0);
        self.gaps.clear();
        self.unreadable.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_offsets_without_a_record_are_gaps() {
        let mut progress = Progress::starting_at(70);
        progress.note_position(90);
        for offset in [70, 71, 73, 74] {
            progress.note_record(offset);
        }
        progress.note_letter();
        progress.note_position(76);
        assert_eq!((progress.gaps(), progress.read_below()), (&[72..=72, 75..=75][..], 76));
    }

    #[test]
    fn gaps_are_many_only_once_they_have_piled_up() {
        let mut progress = Progress::starting_at(0);
        for number in 0..=GAPS_MAX as u64 {
            assert!(!progress.has_many_gaps());
            progress.note_record(2 * number);
        }
        assert!(progress.has_many_gaps());
        progress.settle();
        assert!(!progress.has_many_gaps());
    }
}
