//! A position of the update log whose record, or the chunk that it names, cannot be read.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

use crate::format::FormatError;
use crate::{BulkChunk, ClusterId};

const CHUNK_REASON: &str = "it needs the import";

/// What is known of a record that cannot be read. As a [`Record`](crate::Record) it stands in for that one and changes
/// nothing, so that exports and backups keep every position, and say for ever what they lack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Omission {
    /// Why, for people to read.
    pub reason: String,
    /// False only for a record that Tidewater never wrote, and so never acknowledged.
    pub may_lose_updates: bool,
    /// Whether an operator has decided to go on without it.
    pub is_accepted: bool,
}

impl Omission {
    /// Of a record that does not decode.
    pub fn of_record(error: &FormatError) -> Self {
        let may_lose_updates = !matches!(error, FormatError::Foreign(_));
        Self { reason: error.to_string(), may_lose_updates, is_accepted: false }
    }

    /// Whether the position may have held a batch. The stored form tells a chunk only by its reason.
    pub fn may_lose_a_batch(&self) -> bool {
        self.may_lose_updates && !self.reason.starts_with(CHUNK_REASON)
    }

    /// Of a chunk whose object is missing or damaged.
    pub fn of_chunk(chunk: &BulkChunk, cluster: ClusterId, error: impl Display) -> Self {
        let BulkChunk { source, seq, rows, .. } = chunk;
        let key = chunk.key(cluster);
        let reason = format!("{CHUNK_REASON} {key} ({rows} rows of {source}, from {seq}), but {error}");
        Self { reason, may_lose_updates: true, is_accepted: false }
    }
}
