//! Making sure that the records which a leader takes are the ones that gateways have acknowledged.
//!
//! A log that has lost its end gives those positions to whatever comes next, and then looks whole.

use std::collections::VecDeque;

use tidewater_model::{Position, Record};

use super::read_ahead::Logged;
use crate::control::WaitingWrites;
use crate::error::EpochError;
use crate::receipt::Receipt;
use crate::{ControlState, Flaw, Stretch};

/// A gateway's note may come after its record's place has been taken, so this many are remembered.
const REMEMBERED: usize = WaitingWrites::LATENESS_MAX;
/// Room for those and for an ordinary wave, taken at once so that a leader does not grow with age.
const CAPACITY: usize = 2 * REMEMBERED;

/// The checksums of the last records that were taken.
pub(super) struct TakenRecords {
    /// There is none for a position that an operator has skipped.
    checksums: VecDeque<Option<u64>>,
    last: Position,
    /// The writes whose receipts were in the store when the epoch began.
    receipts: WaitingWrites,
}

impl Default for TakenRecords {
    fn default() -> Self {
        Self { checksums: VecDeque::with_capacity(CAPACITY), last: 0, receipts: WaitingWrites::default() }
    }
}

impl TakenRecords {
    pub(super) fn note(&mut self, logged: &Logged) {
        self.checksums.push_back((!matches!(logged.record, Record::Omitted(_))).then_some(logged.checksum));
        self.last = logged.position;
    }

    pub(super) fn expect(&mut self, receipts: &[Receipt]) {
        receipts.iter().for_each(|receipt| self.receipts.note(receipt.write, 0));
    }

    /// Fails if another record was taken in the place of a write that is noted or expected.
    pub(super) fn compare(&mut self, control: &ControlState) -> Result<(), EpochError> {
        let first = self.last + 1 - self.checksums.len() as Position;
        let writes = [&control.waiting_writes, &self.receipts].map(|writes| writes.among(first..=self.last));
        for write in writes.into_iter().flatten().filter(|&write| !control.lost_writes.is_accepted(write)) {
            if self.checksums[(write.position - first) as usize].is_some_and(|taken| taken != write.checksum) {
                let how = format!("position {} is not the record that was acknowledged", write.position);
                return Err(EpochError::LogChanged(how, Flaw::Lacks(Stretch::of(write))));
            }
        }
        self.checksums.drain(..self.checksums.len().saturating_sub(REMEMBERED));
        self.checksums.shrink_to(CAPACITY);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::Omission;

    use super::*;
    use crate::Landmark;

    #[test]
    fn a_note_that_comes_late_is_compared_too_unless_its_position_was_skipped() {
        let skipped = Record::Omitted(Omission { reason: String::new(), may_lose_updates: true, is_accepted: true });
        let mut taken = TakenRecords::default();
        for (record, position) in [Record::Meeting, skipped, Record::Meeting].into_iter().zip(5..) {
            taken.note(&Logged {
                position,
                checksum: position,
                record,
                token: None,
                yields_to_feeds: false,
                dating: None,
                bytes: 0,
            });
            taken.compare(&ControlState::default()).unwrap();
        }
        for (position, checksum, is_sound) in
            [(4, 0, true), (5, 5, true), (5, 0, false), (6, 0, true), (7, 0, false), (8, 0, true)]
        {
            let mut control = ControlState::default();
            control.waiting_writes.note(Landmark { position, checksum }, 7);
            assert_eq!(taken.compare(&control).is_ok(), is_sound, "at {position}");
        }
    }
}
