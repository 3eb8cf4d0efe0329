//! The envelope around each object of a checkpoint.

use std::borrow::Cow;

use bytes::Bytes;
use tidewater_model::format::{Format, FormatError, append, take};

/// The envelope.
pub const OBJECT: Format = Format { name: "checkpoint object", tag: *b"TWck", version: 10 };
/// Earlier builds' objects differ only in the sequencer, whose reader takes them all.
const RELEASED_OBJECTS: [Format; 3] = [OBJECT.at_version(7), OBJECT.at_version(8), OBJECT.at_version(9)];
/// The quickest. Higher ones save little more of a delta.
const COMPRESSION_LEVEL: i32 = 1;

/// An object holds its own name, so that a whole one in the wrong place is noticed too. Its contents are compressed.
pub fn seal(key: &str, pieces: Vec<Vec<u8>>) -> Bytes {
    let compressed = zstd::bulk::compress(&pieces.concat(), COMPRESSION_LEVEL).expect("any bytes can be compressed");
    seal_envelope(key, &compressed)
}

/// The same for contents that are compressed already.
pub fn seal_envelope(key: &str, compressed: &[u8]) -> Bytes {
    OBJECT.seal(size_of::<usize>() + key.len() + compressed.len(), |bytes| {
        append(bytes, &key);
        bytes.extend_from_slice(compressed);
    })
}

/// The inverse of [`seal`].
pub fn open(key: &str, object: &[u8]) -> Result<Vec<u8>, FormatError> {
    zstd::decode_all(without_key(key, &open_envelope(object)?)?).map_err(|_| FormatError::Malformed(OBJECT.name))
}

/// An object's key and its compressed contents, if its checksum is right.
pub fn open_envelope(object: &[u8]) -> Result<Cow<'_, [u8]>, FormatError> {
    RELEASED_OBJECTS.iter().find(|format| format.labels(object)).unwrap_or(&OBJECT).open(object)
}

/// The compressed contents, if they follow this key.
pub fn without_key<'a>(key: &str, mut payload: &'a [u8]) -> Result<&'a [u8], FormatError> {
    if take::<&str>(&mut payload)? == key { Ok(payload) } else { Err(FormatError::Malformed(OBJECT.name)) }
}

/// How many parts a base has, and this one's bytes.
pub fn split_part(mut part: &[u8]) -> Result<(usize, &[u8]), FormatError> {
    take(&mut part)
}
