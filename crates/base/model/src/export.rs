//! The update log as one stream of bytes, which is how a gateway exports it and how a backup keeps it.
//!
//! The stream is a sequence of *frames*, each a length (four bytes, the lowest first) and that many bytes. A record is
//! one frame. A bulk record is followed by another, with the chunk that it names. Both carry their own checksums. A
//! position that was skipped or cannot be read has a [`Record::Omitted`] instead.

use std::sync::LazyLock;

use bytes::{Buf, Bytes, BytesMut};

use crate::format::FormatError;
use crate::{Attributed, Dating, Inserts, Record};

const LENGTH_BYTES: usize = size_of::<u32>();

/// Stands for a position that has no bytes, which would be a frame without a checksum. It changes nothing, and no
/// gateway logs it, since no token has an empty name.
pub static EMPTY_POSITION: LazyLock<Bytes> =
    LazyLock::new(|| Attributed { token: Some(String::new()), ..Record::Advance(0).into() }.encode());

/// The bytes that an exported record has in the log.
pub fn as_logged(record: Bytes) -> Bytes {
    if record == *EMPTY_POSITION { Bytes::new() } else { record }
}

/// What goes before these bytes to make a frame of them, unless they are too many.
pub fn frame_length(bytes: &[u8]) -> Option<[u8; LENGTH_BYTES]> {
    u32::try_from(bytes.len()).ok().map(u32::to_le_bytes)
}

/// One position of the log.
#[derive(Debug, PartialEq, Eq)]
pub struct LogEntry {
    /// What it says.
    pub record: Record,
    /// The name of the token that it is [attributed](Attributed) to.
    pub token: Option<String>,
    /// Whether it [yields to feeds](Attributed::yields_to_feeds).
    pub yields_to_feeds: bool,
    /// What its gateway knew of the time.
    pub dating: Option<Dating>,
    /// The record as it was logged.
    pub bytes: Bytes,
    /// The object that it names, if it is a bulk chunk.
    pub object: Option<Bytes>,
}

impl LogEntry {
    /// Checks the object, if there is one, and gives its inserts.
    pub fn inserts(&self) -> Result<Inserts, FormatError> {
        match (&self.record, &self.object) {
            (Record::Bulk(chunk), Some(object)) => chunk.unpack(object),
            _ => Ok(Inserts::default()),
        }
    }
}

/// Takes the stream in pieces of any size, and gives back whole frames or positions.
#[derive(Debug, Default)]
pub struct Decoder {
    unread: BytesMut,
    /// A record that has been read, and waits for its chunk.
    begun: Option<(Attributed, Bytes)>,
}

impl Decoder {
    /// Adds the stream's next bytes.
    pub fn feed(&mut self, bytes: &[u8]) {
        self.unread.extend_from_slice(bytes);
    }

    /// The next frame, if all of it has come.
    pub fn frame(&mut self) -> Option<Bytes> {
        let length = u32::from_le_bytes(*self.unread.first_chunk()?) as usize;
        (self.unread.len() - LENGTH_BYTES >= length).then(|| {
            self.unread.advance(LENGTH_BYTES);
            self.unread.split_to(length).freeze()
        })
    }

    /// The next position, if all of it has come.
    pub fn entry(&mut self) -> Result<Option<LogEntry>, FormatError> {
        let (attributed, bytes) = match self.begun.take() {
            Some(begun) => begun,
            None => match self.frame() {
                Some(bytes) => (Attributed::decode(&bytes)?, bytes),
                None => return Ok(None),
            },
        };
        let has_object = matches!(attributed.record, Record::Bulk(_));
        let object = if has_object { self.frame() } else { None };
        if has_object && object.is_none() {
            self.begun = Some((attributed, bytes));
            return Ok(None);
        }
        let Attributed { record, token, yields_to_feeds, dating } = attributed;
        Ok(Some(LogEntry { record, token, yields_to_feeds, dating, bytes, object }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BulkChunk, Edge, Source};

    #[test]
    fn records_come_whole_however_the_stream_is_split() {
        let edges = [Edge { src: 1, dst: 2, weight: 3, time: 4 }];
        let (chunk, object) = BulkChunk::pack(Source::new("import").unwrap(), 0, &edges);
        let (bulk, advance) = (Record::Bulk(chunk), Record::Advance(5));
        let frames = [bulk.encode(), object, advance.encode()];
        let stream = frames.iter().flat_map(|frame| [&frame_length(frame).unwrap()[..], frame].concat());

        let (mut decoder, mut records) = (Decoder::default(), Vec::new());
        for byte in stream {
            decoder.feed(&[byte]);
            records
                .extend(decoder.entry().unwrap().map(|entry| (entry.record.clone(), entry.inserts().unwrap().edges)));
        }
        assert_eq!(records, [(bulk, edges.into()), (advance, Vec::new())]);
    }
}
