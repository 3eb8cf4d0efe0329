//! The copy of a bulk chunk that the update log keeps, so that no acknowledged row depends on the store alone.
//!
//! A chunk may be larger than a record. So its last piece follows its own record, in the same envelope, and each of the
//! others follows a record that changes nothing. Whoever only applies the log passes over them all.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::{FormatError, take};
use crate::record::{RECORD, open_record};
use crate::{Attributed, Dating, Position, Record};

/// One piece of a chunk's object.
///
/// ```
/// # use tidewater_model::{Attributed, ChunkPiece, Record};
/// let piece = ChunkPiece { earlier: vec![7], bytes: "rows".into() };
/// for (token, yields_to_feeds) in [(None, false), (Some("loader".into()), false), (None, true)] {
///     let record = Attributed { token, yields_to_feeds, ..Record::ConsistencyCheck.into() };
///     let logged = piece.encode_after(record.clone());
///     assert_eq!(Attributed::decode(&logged).as_ref(), Ok(&record));
///     assert_eq!(ChunkPiece::decode(&logged), Ok(piece.clone()));
///     assert!(ChunkPiece::decode(&record.encode()).is_err());
/// }
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkPiece {
    /// In the last piece, where all the others are, in their order.
    pub earlier: Vec<Position>,
    /// Its part of the object.
    pub bytes: Bytes,
}

impl ChunkPiece {
    /// Half of what a record may have, which leaves room for the chunk's own.
    pub const BYTES_MAX: usize = 1 << 20;

    /// A record as it is logged with this piece after it.
    pub fn encode_after(&self, record: impl Into<Attributed>) -> Bytes {
        let Attributed { record, token, yields_to_feeds, dating } = record.into();
        RECORD.encode(&(dating, record, token.unwrap_or_default(), yields_to_feeds, self))
    }

    /// The piece that was logged with a record. It fails if there is none.
    pub fn decode(logged: &[u8]) -> Result<Self, FormatError> {
        let payload = open_record(logged)?;
        take::<(Option<Dating>, Record, &str, bool, Self)>(&mut &*payload).map(|(.., piece)| piece)
    }
}
