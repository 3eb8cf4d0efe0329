//! What writes are answered with.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Says that a write is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Acknowledgement {
    /// Its place in the log. Pass it as `min_cutoff` to read results that include it.
    pub position: u64,
}

/// A chunk of a bulk import that is in the store. It has no effect until it is logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StoredChunk {
    /// The source of every row.
    #[schema(value_type = String)]
    pub source: tidewater_model::Source,
    /// The number of the first row. The others count up from it.
    pub seq: u64,
    /// The SHA-256 of the stored object, in hexadecimal.
    #[schema(value_type = String)]
    pub digest: tidewater_model::hash::Digest,
}
