//! Something for each slot, with twice the room, since moving a column would hold up a superstep.
//!
//! Only the pages that are written take memory. So the spare half is free, and so are the mirrors' slots in a column
//! that is about owned vertices, for as long as none is among them. That holds only for memory that is asked for as
//! zeros: a plain reservation is given pages that were freed a moment ago, and keeps them resident for good.

use bytemuck::{Pod, zeroed_vec};
use tidewater_graph::Slot;

/// Makes a column at least this long.
pub(super) fn lengthen<T: Pod>(column: &mut Vec<T>, length: usize) {
    if length > column.len() {
        let old = std::mem::replace(column, zeroed_vec(2 * length));
        column[..old.len()].copy_from_slice(&old);
    }
}

/// Follows a compaction, given the old slot for each new one. Only the new slots in `kept` get their old items.
pub(super) fn permute<T: Pod>(column: &mut Vec<T>, old_slots: &[Slot], kept: impl Iterator<Item = Slot>) {
    let old = std::mem::replace(column, zeroed_vec(2 * old_slots.len()));
    for slot in kept.map(|slot| slot as usize) {
        column[slot] = old.get(old_slots[slot] as usize).copied().unwrap_or_else(T::zeroed);
    }
}
