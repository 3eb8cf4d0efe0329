//! Control records of version 17.
//!
//! Version 18 has only added kinds of record after the last, and fields at the end of a snapshot. The test of
//! `samples/17.txt` fails if anything else changes.

use tidewater_model::format::{FormatError, append};

use super::state::{ControlRecord, ControlState, RECORD};

pub(super) const VERSION: u8 = 17;

pub(super) fn decode(record: &[u8]) -> Result<ControlRecord, FormatError> {
    decode_payload(RECORD.at_version(VERSION).open(record)?.into_owned())
}

/// A snapshot gets the added fields as a blank log has them. Any other record ends before those.
pub(super) fn decode_payload(mut payload: Vec<u8>) -> Result<ControlRecord, FormatError> {
    append(&mut payload, &ControlState::default().rules);
    super::version_18::decode_payload(payload)
}
