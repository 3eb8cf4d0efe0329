//! How much of a full run one exchange is for.

use bytemuck::{Pod, Zeroable};

use crate::limits::slices::{ROOM_PER_SLICE_BYTE, SLICE_INSTALMENTS_MAX, SLICES_MAX};
use crate::{Aggregate, Peers};

/// About what a vertex's lists and messages take in a slice.
pub const SLICE_VERTEX_BYTES: usize = 1024;

/// How many vertices have yet to be computed in this round of a full run.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Waiting(pub u64);

impl Aggregate for Waiting {
    const TAG: [u8; 4] = *b"slic";
}

/// How many of a worker's vertices make one slice of a full run.
pub fn slice_vertices(vertices: usize, peers: &Peers) -> usize {
    vertices.div_ceil(SLICES_MAX).max(peers.epoch().settings.limits.instalment_bytes_max.div_ceil(SLICE_VERTEX_BYTES))
}

/// The same where workers need not agree on it. Every slice is a barrier, so one with memory to spare takes more at once.
pub fn roomy_slice_vertices(vertices: usize, peers: &Peers) -> usize {
    let bytes = peers.epoch().settings.limits.instalment_bytes_max.saturating_mul(SLICE_INSTALMENTS_MAX);
    let room = peers.memory().room_bytes().map_or(usize::MAX, |room| room as usize / ROOM_PER_SLICE_BYTE);
    slice_vertices(vertices, peers).max(bytes.min(room) / SLICE_VERTEX_BYTES)
}
