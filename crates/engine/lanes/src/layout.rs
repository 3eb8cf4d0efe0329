//! How ids and slots are shared out among lanes.

use tidewater_model::VertexId;
use tidewater_model::hash::below;

use crate::Slot;

/// A slot has its lane in its low bits, and its number in that lane above them. Lanes are about equally full, so a table
/// by slot has few gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    count: u32,
    bits: u32,
}

impl Layout {
    /// For so many lanes.
    pub fn new(count: usize) -> Self {
        assert!((1..=32).contains(&count), "a worker has from 1 to 32 lanes");
        Self { count: count as u32, bits: count.next_power_of_two().ilog2() }
    }

    /// How many lanes there are.
    #[inline(always)]
    pub fn count(self) -> usize {
        self.count as usize
    }

    /// The lane of a vertex, or of any other key. The hash is unlike those that choose homes and ticks.
    #[inline(always)]
    pub fn lane_of_id(self, id: VertexId) -> usize {
        below((id ^ (id >> 32)).wrapping_mul(0x9E37_79B9_7F4A_7C15), self.count())
    }

    /// The lane of a slot. Unless the count is a power of two, some numbers are no slots, and this is then too high.
    #[inline(always)]
    pub fn lane_of(self, slot: Slot) -> usize {
        (slot & !(Slot::MAX << self.bits)) as usize
    }

    /// A slot's number in its lane.
    #[inline(always)]
    pub fn local(self, slot: Slot) -> usize {
        (slot >> self.bits) as usize
    }

    /// The slot that has this number in this lane.
    #[inline(always)]
    pub fn slot(self, lane: usize, local: usize) -> Slot {
        (local as Slot) << self.bits | lane as Slot
    }

    /// How many slots a lane can have. The last number is left out, so that the count of all slots is a `Slot` too.
    pub(crate) fn locals_max(self) -> usize {
        self.local(Slot::MAX)
    }
}
