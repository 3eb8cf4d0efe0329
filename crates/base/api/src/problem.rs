//! Refusals, as RFC 9457 describes them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why a request was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The HTTP status.
    pub status: u16,
    /// The status in words.
    pub title: String,
    /// What is wrong, and how to mend it.
    pub detail: String,
    /// For a bad update, its number in the batch, from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub row: Option<usize>,
    /// For an unknown subscriber, the superstep that does not have it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub superstep: Option<u64>,
    /// That superstep's cutoff.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cutoff: Option<u64>,
    /// For an inquiry into a number without calls, whether it is cleared.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cleared: bool,
    /// For a 409 over seconds of call time, who has supplied them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conflict: Option<Conflict>,
}

/// Who has supplied the seconds of call time that a write or a file was refused over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Conflict {
    /// An imported file.
    Imported,
    /// A feed, or another writer.
    Streamed,
}
