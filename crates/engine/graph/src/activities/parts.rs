//! The activities in the base of a checkpoint. They have parts of their own after all others, so a graph without
//! activities has the base that it always had. Each is its vertex's id, its length and its bytes.

use tidewater_model::VertexId;
use tidewater_model::format::{FormatError, append, take};

use super::{Activities, GROUP_SLOTS, StoredActivity};
use crate::base::MALFORMED;
use crate::{Graph, Slot};

/// Yields those parts, and frees each group of pages once it is written.
pub(crate) struct ActivityEncoder {
    activities: Activities,
    next_slot: Slot,
    part_bytes: usize,
}

impl ActivityEncoder {
    pub(crate) fn new(activities: Activities, part_bytes: usize) -> Self {
        Self { activities, next_slot: 0, part_bytes }
    }

    /// The next part. `note` is told of each activity in it, and returns its vertex's id.
    pub(crate) fn next_part(&mut self, mut note: impl FnMut(Slot, StoredActivity<'_>) -> VertexId) -> Option<Vec<u8>> {
        let mut part = Vec::new();
        while part.len() <= self.part_bytes && (self.next_slot as usize) < self.activities.groups.len() * GROUP_SLOTS {
            let slot = self.next_slot;
            let activity = self.activities.get(slot);
            if !activity.bytes.is_empty() {
                append_activity(&mut part, note(slot, activity), activity.bytes);
            }
            self.next_slot += 1;
            if (self.next_slot as usize).is_multiple_of(GROUP_SLOTS) {
                self.activities.groups[slot as usize / GROUP_SLOTS] = None;
            }
        }
        part.shrink_to_fit();
        (!part.is_empty()).then_some(part)
    }
}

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

/// Gives a graph that has been read the activities in one part.
pub(crate) fn decode_part(graph: &mut Graph, mut part: &[u8]) -> Result<(), FormatError> {
    while !part.is_empty() {
        let (id, bytes) = take_activity(&mut part)?;
        let slot = graph.index().slot(id).ok_or(MALFORMED)?;
        graph.activities_mut().set(slot, StoredActivity::of(bytes));
    }
    Ok(())
}
