//! The records of the update log. The graph as of a cutoff is the result of applying them in order.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::{Format, FormatError};
use crate::hash::checksum;
use crate::{Batch, Edge, Source, Time};

const RECORD: Format = Format { name: "update record", tag: *b"TWup", version: 1 };
const CHUNK: Format = Format { name: "import chunk", tag: *b"TWim", version: 1 };

/// One record of the update log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Ordinary updates.
    Batch(Batch),
    /// Inserts that are kept in the object store, because there are too many for the log.
    Bulk(BulkChunk),
    /// Raises stream time as an insert would. A cluster too full to take inserts logs this, so that the window moves.
    Advance(Time),
}

impl Record {
    /// The record as it is logged.
    pub fn encode(&self) -> Bytes {
        RECORD.encode(self)
    }

    /// Reads and checks a logged record.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        match RECORD.decode(bytes)? {
            Self::Batch(batch) if !batch.is_well_formed() => Err(FormatError::Malformed(RECORD.name)),
            record => Ok(record),
        }
    }
}

/// Names an immutable object full of inserts. They apply in order, under one id for the whole chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkChunk {
    /// With `seq`, the chunk's id. It shares the space of update ids.
    pub source: Source,
    /// See `source`.
    pub seq: u64,
    /// The checksum of the object.
    pub checksum: u64,
    /// How many inserts it holds.
    pub rows: u64,
    /// The greatest time of an insert that is not a self-call, so that stream time is known without reading it.
    pub latest: Option<Time>,
}

impl BulkChunk {
    /// Packs inserts into an object, to be stored under [`BulkChunk::key`] before the chunk is logged.
    pub fn pack(source: Source, seq: u64, edges: &[Edge]) -> (Self, Bytes) {
        let object = CHUNK.encode(&edges);
        let latest = edges.iter().filter(|edge| edge.src != edge.dst).map(|edge| edge.time).max();
        (Self { source, seq, checksum: checksum(0, &object), rows: edges.len() as u64, latest }, object)
    }

    /// Where the object is in the store.
    pub fn key(&self) -> String {
        format!("imports/{:016x}-{}-{:016x}", checksum(0, self.source.as_str().as_bytes()), self.seq, self.checksum)
    }

    /// Checks that `object` is the one that was logged, and reads it.
    pub fn unpack(&self, object: &[u8]) -> Result<Vec<Edge>, FormatError> {
        if checksum(0, object) != self.checksum {
            return Err(FormatError::Checksum(CHUNK.name));
        }
        let edges: Vec<Edge> = CHUNK.decode(object)?;
        if edges.iter().all(|edge| edge.weight > 0) { Ok(edges) } else { Err(FormatError::Malformed(CHUNK.name)) }
    }
}
