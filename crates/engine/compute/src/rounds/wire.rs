//! The pieces from which programs' messages are made.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::Slot;
use tidewater_model::VertexId;
use tidewater_model::format::FormatError;
use tidewater_protocol::error::EpochError;

use super::view::Ids;

pub(crate) const MALFORMED: FormatError = FormatError::Malformed("message");

/// An id with some plain data, as it travels.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct Keyed<T> {
    pub id: VertexId,
    pub data: T,
}

#[inline]
pub(crate) fn take_plain<T: Pod>(bytes: &mut &[u8]) -> Result<T, FormatError> {
    bytes.split_off(..size_of::<T>()).map(bytemuck::pod_read_unaligned).ok_or(MALFORMED)
}

/// The slot of a vertex that a message names.
#[inline]
pub(crate) fn known_slot(index: &impl Ids, id: VertexId) -> Result<Slot, EpochError> {
    let Some(slot) = index.slot(id) else {
        return Err(EpochError::Inconsistent("a value came for a vertex that is not known here"));
    };
    Ok(slot)
}
