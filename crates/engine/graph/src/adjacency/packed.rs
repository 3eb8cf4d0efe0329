//! A neighbour and its edge pair in eight bytes, and their count of common neighbours in a ninth.
//!
//! Weights are nearly always small, and only an edge's caller needs to know when its calls were made. A field that is
//! too narrow is *clipped* to its limit, and a field at its limit says that its value is kept elsewhere.
//!
//! ```text
//! bits    6          5      27          26
//!         received   made   neighbour   when: the minute of the latest call, until 2065,
//!                                             or 11, the tick with the most calls (3), and the other ticks' (7 × 3)
//! ```
//!
//! The calls of the fullest tick are what is left of the weight, so one busy day fits beside seven ordinary ones.

use bytemuck::{Pod, Zeroable};
use tidewater_model::{Weights, Window};

use crate::clock::TimedWeight;
use crate::index::SLOT_BITS;
use crate::lists::Item;

use crate::{Neighbour, Slot};

const RECEIVED: Field = Field { shift: 0, width: 6 };
const MADE: Field = RECEIVED.next(5);
const OTHER: Field = MADE.next(SLOT_BITS);
const WHEN: Field = OTHER.next(26);
const _: () = assert!(WHEN.shift + WHEN.width == u64::BITS);

const COUNT_BITS: u32 = 3;
const COUNT_MAX: u32 = (1 << COUNT_BITS) - 1;
const FULLEST_SHIFT: u32 = COUNT_BITS * (Window::TICKS as u32 - 1);
/// Values of [`WHEN`] from here up are counts by tick, and those below are minutes.
const BY_TICK: u32 = 0b11 << (FULLEST_SHIFT + Window::TICKS.ilog2());
const _: () = assert!(BY_TICK >> (WHEN.width - 2) == 0b11);

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Packed {
    bits: u64,
    pub(super) common: u8,
}

/// Some ticks of a ring, as all the bits of their counts.
#[derive(Clone, Copy)]
pub(super) struct TickMask(u32);

impl TickMask {
    #[inline]
    pub(super) fn new(ticks: std::ops::Range<u64>) -> Self {
        let count = ticks.end.saturating_sub(ticks.start).min(Window::TICKS as u64) as u32;
        Self(rotate((1 << (count * COUNT_BITS)) - 1, (ticks.start % Window::TICKS as u64) as u32))
    }
}

impl Packed {
    #[inline]
    pub(super) fn new(Neighbour { other, edges }: Neighbour) -> Self {
        let when = match edges.made {
            TimedWeight::Total { minute, .. } => (minute < BY_TICK).then_some(minute),
            TimedWeight::ByTick(ring) => pack_ring(ring),
        };
        let weights = RECEIVED.put(edges.received) | MADE.put(edges.made.weight());
        Self { bits: weights | OTHER.put(other) | WHEN.put(when.unwrap_or(WHEN.max())), common: 0 }
    }

    #[inline]
    pub(super) fn with_common(self, common: u8) -> Self {
        Self { common, ..self }
    }

    #[inline]
    pub(super) fn with_other(self, other: Slot) -> Self {
        Self { bits: self.bits & !OTHER.put(Slot::MAX) | OTHER.put(other), ..self }
    }

    /// The weights, unless they are clipped.
    #[inline]
    pub(super) fn weights(self) -> Option<Weights> {
        let (made, received) = (MADE.get(self.bits), RECEIVED.get(self.bits));
        (made < MADE.max() && received < RECEIVED.max()).then_some(Weights { made, received })
    }

    /// The calls made, given their weight, unless their times are clipped.
    #[inline]
    pub(super) fn made(self, weight: u32) -> Option<TimedWeight> {
        match WHEN.get(self.bits) {
            _ if self.has_clipped_times() => None,
            minute @ ..BY_TICK => Some(TimedWeight::Total { weight, minute }),
            counts => Some(TimedWeight::ByTick(unpack_ring(counts - BY_TICK, weight))),
        }
    }

    /// False if none of its calls end at these ticks.
    #[inline]
    pub(super) fn may_end_at(self, TickMask(ticks): TickMask) -> bool {
        let when = WHEN.get(self.bits);
        let (counts, fullest) = counts_by_tick(when & !BY_TICK);
        (when >= BY_TICK) & ((counts | 1 << (fullest * COUNT_BITS)) & ticks != 0)
    }

    #[inline]
    pub(super) fn has_clipped_weights(self) -> bool {
        self.weights().is_none()
    }

    #[inline]
    pub(super) fn has_clipped_times(self) -> bool {
        WHEN.get(self.bits) == WHEN.max()
    }
}

/// Neither of these is changed by clipping.
impl Item for Packed {
    #[inline]
    fn key(&self) -> Slot {
        OTHER.get(self.bits)
    }

    #[inline]
    fn counts(&self) -> [u32; 2] {
        [MADE, RECEIVED].map(|weight| u32::from(weight.get(self.bits) > 0))
    }
}

#[inline]
fn pack_ring(ring: [u32; Window::TICKS]) -> Option<u32> {
    let ticks = || (0..).zip(ring);
    let fullest =
        ticks().fold(0, |most, (tick, calls): (u32, u32)| most.max(u64::from(calls) << 32 | u64::from(tick))) as u32;
    let others = || ticks().map(|(tick, calls)| (tick, if tick == fullest { 0 } else { calls }));
    let counts = others().fold(0, |bits, (tick, calls)| bits | calls << (tick * COUNT_BITS));
    // What is left of a weight that has saturated tells nothing.
    let fits = others().fold(0, |bits, (_, calls)| bits | calls) <= COUNT_MAX
        && ring.into_iter().map(u64::from).sum::<u64>() <= u32::MAX.into();
    fits.then(|| BY_TICK | fullest << FULLEST_SHIFT | rotate(counts, Window::TICKS as u32 - fullest) >> COUNT_BITS)
}

#[inline]
fn unpack_ring(bits: u32, weight: u32) -> [u32; Window::TICKS] {
    let (counts, fullest) = counts_by_tick(bits);
    let others: [u32; Window::TICKS] = std::array::from_fn(|tick| counts >> (tick as u32 * COUNT_BITS) & COUNT_MAX);
    let rest = weight - others.iter().sum::<u32>();
    std::array::from_fn(|tick| if tick as u32 == fullest { rest } else { others[tick] })
}

/// The counts from tick 0 on, with 0 for the fullest tick, and which that is. They are stored from the one after it on.
#[inline]
fn counts_by_tick(bits: u32) -> (u32, u32) {
    let fullest = bits >> FULLEST_SHIFT;
    (rotate((bits & ((1 << FULLEST_SHIFT) - 1)) << COUNT_BITS, fullest), fullest)
}

/// Moves each of a ring's counts so many ticks on.
#[inline]
fn rotate(counts: u32, ticks: u32) -> u32 {
    const RING_BITS: u32 = COUNT_BITS * Window::TICKS as u32;
    let moved = u64::from(counts) << (ticks * COUNT_BITS);
    (moved | moved >> RING_BITS) as u32 & ((1 << RING_BITS) - 1)
}

#[derive(Clone, Copy)]
struct Field {
    shift: u32,
    width: u32,
}

impl Field {
    const fn next(self, width: u32) -> Self {
        Self { shift: self.shift + self.width, width }
    }

    #[inline]
    const fn max(self) -> u32 {
        (1 << self.width) - 1
    }

    #[inline]
    fn put(self, value: u32) -> u64 {
        u64::from(value.min(self.max())) << self.shift
    }

    #[inline]
    fn get(self, bits: u64) -> u32 {
        (bits >> self.shift) as u32 & self.max()
    }
}
