//! What the cluster last knew of the time, for a gateway that starts with no memory of its own.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_model::Time;
use tidewater_model::format::{Format, FormatError};

const SAVED: Format = Format { name: "backup's note of the time", tag: *b"TWtn", version: 1 };

/// A time that the clocks agreed on, or that an operator has confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct TimeNote {
    pub revision: u64,
    pub time: Time,
    /// When some of the workers' machines had booted, by their own clocks, in milliseconds since 1970. A machine that
    /// still says so has neither booted again nor had its clock set, however long ago this was.
    pub boots: Vec<i64>,
    pub is_of_one_machine: bool,
}

impl TimeNote {
    /// The revision of a note that is to replace this one.
    pub fn revision_after(last: Option<&Self>) -> u64 {
        last.map_or(1, |last| last.revision + 1)
    }

    /// As a backup keeps it.
    pub fn encode(&self) -> Bytes {
        SAVED.encode(&(self.time, &self.boots, self.is_of_one_machine))
    }

    /// The inverse of [`TimeNote::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let (time, boots, is_of_one_machine) = SAVED.decode(bytes)?;
        Ok(Self { revision: 0, time, boots, is_of_one_machine })
    }
}
