//! The activities in the base of a checkpoint. They have parts of their own after all others, so a graph without
//! activities has the base that it always had. Each is its vertex's id, its length and its bytes.

use tidewater_model::VertexId;
use tidewater_model::format::{FormatError, append, take};

use super::StoredActivity;
use crate::base::MALFORMED;

/// Adds a vertex's note and activity to a part.
pub fn append_activity(part: &mut Vec<u8>, id: VertexId, bytes: &[u8]) {
    append(part, &(id, bytes.len()));
    part.extend_from_slice(bytes);
}

/// Takes them from the front of one.
pub fn take_activity<'a>(part: &mut &'a [u8]) -> Result<(VertexId, &'a [u8]), FormatError> {
    let (id, bytes): (VertexId, &[u8]) = take(part)?;
    if bytes.len() <= StoredActivity::BYTES_MAX { Ok((id, bytes)) } else { Err(MALFORMED) }
}
