//! Checkpoints: edges, flags, owners and the sequencer's state, and never a computed value.
//!
//! Every few seconds the leader calls for a *barrier*. Each worker then seals its journal as a *delta*, and now and
//! then copies its whole graph as a *base*. Both are saved in the background. A base and the deltas after it make a
//! checkpoint, which counts only once the control log says so. Deltas go on being added to the old base while a new one
//! is on its way.

mod checkpointer;
mod fallback;
mod handover;
mod inventory;
mod load;
mod plan;
pub mod portable;
mod restore;
mod unpack;
mod upload;

use std::borrow::Cow;

use bytes::Bytes;
use tidewater_model::format::{Format, FormatError, append, take};

pub use self::checkpointer::{Checkpointer, SaveProgress};
pub(crate) use self::fallback::Fallback;
pub(crate) use self::inventory::Inventory;
pub(crate) use self::load::Loader;
pub use self::plan::{Barrier, Urgency};
pub(crate) use self::plan::{Commit, Planner};
pub(crate) use self::restore::Restored;

const OBJECT: Format = Format { name: "checkpoint object", tag: *b"TWck", version: 9 };
/// Earlier builds' objects differ only in the sequencer, whose reader takes them all.
const RELEASED_OBJECTS: [Format; 2] = [OBJECT.at_version(7), OBJECT.at_version(8)];
/// The quickest. Higher ones save little more of a delta.
const COMPRESSION_LEVEL: i32 = 1;

/// An object holds its own name, so that a whole one in the wrong place is noticed too. Its contents are compressed.
fn seal(key: &str, pieces: Vec<Vec<u8>>) -> Bytes {
    let compressed = zstd::bulk::compress(&pieces.concat(), COMPRESSION_LEVEL).expect("any bytes can be compressed");
    seal_envelope(key, &compressed)
}

fn seal_envelope(key: &str, compressed: &[u8]) -> Bytes {
    OBJECT.seal(size_of::<usize>() + key.len() + compressed.len(), |bytes| {
        append(bytes, &key);
        bytes.extend_from_slice(compressed);
    })
}

fn open(key: &str, object: &[u8]) -> Result<Vec<u8>, FormatError> {
    zstd::decode_all(without_key(key, &open_envelope(object)?)?).map_err(|_| FormatError::Malformed(OBJECT.name))
}

fn open_envelope(object: &[u8]) -> Result<Cow<'_, [u8]>, FormatError> {
    RELEASED_OBJECTS.iter().find(|format| format.labels(object)).unwrap_or(&OBJECT).open(object)
}

fn without_key<'a>(key: &str, mut payload: &'a [u8]) -> Result<&'a [u8], FormatError> {
    if take::<&str>(&mut payload)? == key { Ok(payload) } else { Err(FormatError::Malformed(OBJECT.name)) }
}
