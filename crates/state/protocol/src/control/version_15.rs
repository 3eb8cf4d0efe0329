//! Control records of version 15.
//!
//! Version 16 has only added kinds of record after the last, and fields at the end of a snapshot. The test of
//! `samples/15.txt` fails if anything else changes.

use tidewater_model::format::{FormatError, append};

use super::state::{ControlRecord, ControlState, RECORD};

pub(super) const VERSION: u8 = 15;

/// A snapshot gets the added fields as a blank log has them. Any other record ends before those.
pub(super) fn decode(record: &[u8]) -> Result<ControlRecord, FormatError> {
    let mut payload = RECORD.at_version(VERSION).open(record)?.into_owned();
    let ControlState {
        renumbered_epoch, starts, kept, need, past_amendments, replaced_at, later_time_jump_hold, ..
    } = ControlState::default();
    append(&mut payload, &(renumbered_epoch, starts, kept, need, past_amendments, replaced_at, later_time_jump_hold));
    super::version_16::decode_payload(payload)
}
