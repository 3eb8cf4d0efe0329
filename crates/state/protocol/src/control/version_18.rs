//! Control records of version 18.
//!
//! Version 19 has only added kinds of record and of dismissal after the last, and a field at the end of a snapshot. The
//! test of `samples/18.txt` fails if anything else changes.

use tidewater_model::format::{FormatError, append, take};

use super::state::{ControlRecord, ControlState, RECORD};

pub(super) const VERSION: u8 = 18;

pub(super) fn decode(record: &[u8]) -> Result<ControlRecord, FormatError> {
    decode_payload(RECORD.at_version(VERSION).open(record)?.into_owned())
}

/// A snapshot gets the added field as a blank log has it. Any other record ends before that.
pub(super) fn decode_payload(mut payload: Vec<u8>) -> Result<ControlRecord, FormatError> {
    append(&mut payload, &ControlState::default().undos);
    take(&mut &*payload).map_err(|_| FormatError::Malformed(RECORD.name))
}
