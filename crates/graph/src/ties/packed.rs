//! A tie in twelve bytes instead of twenty.
//!
//! Weights are nearly always small, and the times of a tie's two edges lie within one window of each other. So each
//! weight gets a byte, the earlier time is kept whole, and the later one as a gap of up to twelve days. A field that is
//! too narrow is *clipped* to its limit, and a field at its limit says that the whole tie must be looked up.

use tidewater_model::{Calls, Time};

use crate::index::SLOT_BITS;
use crate::lists::Item;
use crate::{Link, Slot, Tie};

const WEIGHT_MAX: u32 = u8::MAX as u32;
const OTHER_SHIFT: u32 = 2 * u8::BITS;
const GAP_SHIFT: u32 = OTHER_SHIFT + SLOT_BITS;
const GAP_MAX: i64 = i64::MAX >> GAP_SHIFT;
const _: () = assert!(size_of::<Packed>() == 12 && GAP_MAX > 12 * 86_400);

#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
pub(super) struct Packed {
    /// From the lowest up: calls made, calls received, the neighbour, and how much later it called than was called.
    bits: u64,
    earlier: Time,
}

impl Packed {
    #[inline]
    pub(super) fn new(tie: Tie) -> Self {
        let Link { calls, made_at, received_at } = tie.link;
        let gap = if calls.edges() == 2 { i64::from(received_at) - i64::from(made_at) } else { 0 };
        let weights = calls.made.min(WEIGHT_MAX) | calls.received.min(WEIGHT_MAX) << u8::BITS;
        let gap = gap.clamp(-GAP_MAX, GAP_MAX).cast_unsigned();
        Self { bits: u64::from(weights) | u64::from(tie.other) << OTHER_SHIFT | gap << GAP_SHIFT, earlier: tie.time() }
    }

    /// The calls, unless they are clipped.
    #[inline]
    pub(super) fn calls(self) -> Option<Calls> {
        let [made, received] = self.weights();
        (made < WEIGHT_MAX && received < WEIGHT_MAX).then_some(Calls { made, received })
    }

    /// The tie, unless any of it is clipped.
    #[inline]
    pub(super) fn unpack(self) -> Option<Tie> {
        let gap = self.bits.cast_signed() >> GAP_SHIFT;
        let calls = self.calls().filter(|_| gap.abs() < GAP_MAX)?;
        let time = |weight: u32, lag: i64| if weight > 0 { self.earlier.wrapping_add(lag.max(0) as Time) } else { 0 };
        let link = Link { calls, made_at: time(calls.made, -gap), received_at: time(calls.received, gap) };
        Some(Tie { other: self.key(), link })
    }

    #[inline]
    pub(super) fn is_clipped(self) -> bool {
        self.unpack().is_none()
    }

    #[inline]
    fn weights(self) -> [u32; 2] {
        (self.bits as u16).to_le_bytes().map(u32::from)
    }
}

/// None of these is changed by clipping.
impl Item for Packed {
    #[inline]
    fn key(&self) -> Slot {
        (self.bits >> OTHER_SHIFT) as Slot & ((1 << SLOT_BITS) - 1)
    }

    #[inline]
    fn time(&self) -> Time {
        self.earlier
    }

    #[inline]
    fn counts(&self) -> [u32; 2] {
        self.weights().map(|weight| u32::from(weight > 0))
    }
}
