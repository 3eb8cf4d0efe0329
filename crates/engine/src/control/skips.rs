//! Reading the update log as operators have decided that it is to be read.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidewater_host::Entry;
use tidewater_model::format::FormatError;
use tidewater_model::{Attributed, Omission, Position, Record};

use super::ControlState;

/// The positions of the update log that had been skipped at one point of the control log.
pub struct Skips {
    records: BTreeMap<Position, Omission>,
    strays: Vec<RangeInclusive<Position>>,
}

impl Skips {
    /// As far as `control` has read.
    pub fn of(control: &ControlState) -> Self {
        Self { records: control.skipped.clone(), strays: control.skipped_strays.clone() }
    }

    /// What the cluster applies at this entry's position.
    pub fn decode(&self, Entry { position, payload }: &Entry) -> Result<Attributed, FormatError> {
        if let Some(omission) = self.records.get(position) {
            return Ok(Record::Omitted(omission.clone()).into());
        }
        match Attributed::decode(payload) {
            Err(error @ FormatError::Foreign(_)) if self.strays.iter().any(|stretch| stretch.contains(position)) => {
                Ok(Record::Omitted(Omission { is_accepted: true, ..Omission::of_record(&error) }).into())
            }
            outcome => outcome,
        }
    }
}
