//! The records of the update log. The graph as of a cutoff is the result of applying them in order.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::{Format, FormatError};
use crate::hash::Digest;
use crate::{Batch, Edge, Omission, Source, SourceChange, Time};

const RECORD: Format = Format { name: "update record", tag: *b"TWup", version: 2 };
const CHUNK: Format = Format { name: "import chunk", tag: *b"TWim", version: 1 };

/// One record of the update log.
///
/// ```
/// # use tidewater_model::{Batch, Change, Record, Source};
/// let record = Record::Batch(Batch::numbered(Source::new("analyst").unwrap(), 1, [Change::Flag(8)]));
/// let bytes = record.encode();
/// assert_eq!(Record::decode(&bytes), Ok(record));
/// assert!(Record::decode(&bytes[..bytes.len() - 1]).is_err());
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Ordinary updates.
    Batch(Batch),
    /// Inserts that are kept in the object store, because there are too many for the log.
    Bulk(BulkChunk),
    /// Raises stream time as an insert would. A cluster too full to take inserts logs this, so that the window moves.
    Advance(Time),
    /// Closes or reserves the ids of a source, or gives it an owner.
    Source(SourceChange),
    /// Nothing, in place of a record that could not be read. Only a restore logs it.
    Omitted(Omission),
}

impl Record {
    /// The record as it is logged.
    pub fn encode(&self) -> Bytes {
        RECORD.encode(self)
    }

    /// How many updates it brings.
    pub fn updates(&self) -> u64 {
        match self {
            Self::Batch(batch) => batch.updates.len() as u64,
            Self::Bulk(chunk) => chunk.rows,
            Self::Advance(_) | Self::Source(_) | Self::Omitted(_) => 0,
        }
    }

    /// Whether it is part of an import: a bulk chunk, or a batch that [says so](Batch::is_import).
    pub fn is_import(&self) -> bool {
        match self {
            Self::Batch(batch) => batch.is_import(),
            Self::Bulk(_) => true,
            Self::Advance(_) | Self::Source(_) | Self::Omitted(_) => false,
        }
    }

    /// Reads and checks a logged record.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        match RECORD.decode(bytes)? {
            Self::Batch(batch) if !batch.is_well_formed() => Err(FormatError::Malformed(RECORD.name)),
            Self::Bulk(chunk) if chunk.seqs().is_none() => Err(FormatError::Malformed(RECORD.name)),
            record => Ok(record),
        }
    }
}

/// Names an immutable object full of inserts. They apply in order, and have the ids that
/// [`Batch::numbered`] would give them, so a row applies once whether it comes in a chunk, in a batch or in both.
///
/// A chunk with any new row leaves stream time at `latest` or above. That differs from a batch only if the chunk's
/// latest row has an id that was used before for some other update.
///
/// ```
/// # use tidewater_model::{BulkChunk, Edge, Source};
/// let edges = [Edge { src: 7, dst: 8, weight: 3, time: 1_700_000_000 }];
/// let (chunk, object) = BulkChunk::pack(Source::new("import").unwrap(), 1, &edges);
/// assert_eq!(chunk.unpack(&object).unwrap(), edges);
/// assert!(chunk.unpack(b"another object").is_err());
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkChunk {
    /// The source of every row.
    pub source: Source,
    /// The number of the first row. The others count up from it.
    pub seq: u64,
    /// The digest of the object.
    pub digest: Digest,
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
        (Self { source, seq, digest: Digest::of(&object), rows: edges.len() as u64, latest }, object)
    }

    /// The numbers of its rows, unless they run out of 64 bits. A chunk in the log always has them.
    pub fn seqs(&self) -> Option<Range<u64>> {
        Some(self.seq..self.seq.checked_add(self.rows)?)
    }

    /// Where the object is in the store. Only the same bytes have the same key, so storing one never harms another.
    pub fn key(&self) -> String {
        format!("imports/{}", self.digest)
    }

    /// Checks that `object` is the one that was logged.
    pub fn check(&self, object: &[u8]) -> Result<(), FormatError> {
        if Digest::of(object) == self.digest { Ok(()) } else { Err(FormatError::Checksum(CHUNK.name)) }
    }

    /// Checks `object`, and reads it.
    pub fn unpack(&self, object: &[u8]) -> Result<Vec<Edge>, FormatError> {
        self.check(object)?;
        let edges: Vec<Edge> = CHUNK.decode(object)?;
        if edges.iter().all(|edge| edge.weight > 0) { Ok(edges) } else { Err(FormatError::Malformed(CHUNK.name)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;
    use crate::hash::checksum;

    /// The log and its chunks cannot be made again, so a change of layout must come with a new version and a way to
    /// read the old one. Nothing else would notice a field being added or moved.
    #[test]
    fn what_is_logged_keeps_its_layout() {
        let (source, edge) = (Source::new("switch-7").unwrap(), Edge { src: 1, dst: u64::MAX, weight: 300, time: 4 });
        let changes = [Change::Insert(edge), Change::Expire { src: 5, dst: 6 }, Change::Flag(7), Change::Unflag(8)];
        let (chunk, object) = BulkChunk::pack(source.clone(), 9, &[edge]);
        let records = [Record::Batch(Batch::numbered(source, 10, changes)), Record::Bulk(chunk), Record::Advance(11)];
        let bytes = [records.map(|record| record.encode()).concat(), object.into()].concat();
        assert_eq!((RECORD.version, CHUNK.version, checksum(0, &bytes)), (2, 1, 0x2A97_2B28_EE66_DE9D));
    }

    /// Where four bytes equal those of xxh3's published key, the next four are only added up, so two such can swap.
    #[test]
    fn a_chunk_made_to_have_anothers_checksum_cannot_take_its_place() {
        let [(ours, our_object), (theirs, their_object)] = [[2, 3], [3, 2]].map(|[first, second]| {
            let crafted = CHUNK.seal(0, |bytes| {
                bytes.push(100);
                bytes.extend([1; 404]);
                bytes[8..13].copy_from_slice(&[0x7C, 0x01, 0x81, 0x2C, first]);
                bytes[72..77].copy_from_slice(&[0xDE, 0xD4, 0x6D, 0xE9, second]);
            });
            BulkChunk::pack(Source::new("import").unwrap(), 0, &CHUNK.decode::<Vec<Edge>>(&crafted).unwrap())
        });
        assert_ne!(ours.unpack(&our_object).unwrap(), theirs.unpack(&their_object).unwrap());
        assert_eq!(checksum(0, &our_object), checksum(0, &their_object));
        assert_ne!(ours.key(), theirs.key());
        assert!(ours.check(&their_object).is_err());
    }

    #[test]
    fn changes_of_sources_keep_their_layout() {
        let source = || Source::new("switch-7").unwrap();
        let changes = [
            SourceChange::Close { source: source(), below: 300 },
            SourceChange::Reserve { source: source(), count: 2 },
            SourceChange::Claim { token: Some("feed".into()), sources: vec![source()], sources_max: 3 },
            SourceChange::HandOver { source: source(), token: "other".into() },
        ];
        let mut bytes = Vec::new();
        crate::format::append(&mut bytes, &changes.map(Record::Source));
        assert_eq!(checksum(0, &bytes), 0x03A8_0F4D_E165_1CE3);
    }
}
