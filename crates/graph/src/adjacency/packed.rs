//! A neighbour and its edge pair in eight bytes.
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

#[derive(Clone, Copy, Debug, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub(super) struct Packed(u64);

impl Packed {
    #[inline]
    pub(super) fn new(Neighbour { other, edges }: Neighbour) -> Self {
        let when = match edges.made {
            TimedWeight::Total { minute, .. } => (minute < BY_TICK).then_some(minute),
            TimedWeight::ByTick(ring) => pack_ring(ring),
        };
        let weights = RECEIVED.put(edges.received) | MADE.put(edges.made.weight());
        Self(weights | OTHER.put(other) | WHEN.put(when.unwrap_or(WHEN.max())))
    }

    /// The weights, unless they are clipped.
    #[inline]
    pub(super) fn weights(self) -> Option<Weights> {
        let (made, received) = (MADE.get(self.0), RECEIVED.get(self.0));
        (made < MADE.max() && received < RECEIVED.max()).then_some(Weights { made, received })
    }

    /// The calls made, given their weight, unless their times are clipped.
    #[inline]
    pub(super) fn made(self, weight: u32) -> Option<TimedWeight> {
        match WHEN.get(self.0) {
            _ if self.has_clipped_times() => None,
            minute @ ..BY_TICK => Some(TimedWeight::Total { weight, minute }),
            counts => Some(TimedWeight::ByTick(unpack_ring(counts - BY_TICK, weight))),
        }
    }

    #[inline]
    pub(super) fn has_clipped_weights(self) -> bool {
        self.weights().is_none()
    }

    #[inline]
    pub(super) fn has_clipped_times(self) -> bool {
        WHEN.get(self.0) == WHEN.max()
    }
}

/// Neither of these is changed by clipping.
impl Item for Packed {
    #[inline]
    fn key(&self) -> Slot {
        OTHER.get(self.0)
    }

    #[inline]
    fn counts(&self) -> [u32; 2] {
        [MADE, RECEIVED].map(|weight| u32::from(weight.get(self.0) > 0))
    }
}

fn pack_ring(ring: [u32; Window::TICKS]) -> Option<u32> {
    // What is left of a weight that has saturated tells nothing.
    ring.into_iter().try_fold(0, u32::checked_add)?;
    let fullest = (0..Window::TICKS).max_by_key(|&tick| ring[tick])?;
    others(fullest).try_fold(BY_TICK | (fullest as u32) << FULLEST_SHIFT, |bits, (tick, shift)| {
        (ring[tick] <= COUNT_MAX).then(|| bits | ring[tick] << shift)
    })
}

fn unpack_ring(bits: u32, weight: u32) -> [u32; Window::TICKS] {
    let (fullest, mut ring) = ((bits >> FULLEST_SHIFT) as usize, [0; Window::TICKS]);
    others(fullest).for_each(|(tick, shift)| ring[tick] = bits >> shift & COUNT_MAX);
    ring[fullest] = weight - ring.iter().sum::<u32>();
    ring
}

/// The other ticks of the ring, each with the position of its count.
#[inline]
fn others(fullest: usize) -> impl Iterator<Item = (usize, u32)> {
    (1..Window::TICKS).map(move |later| ((fullest + later) % Window::TICKS, (later as u32 - 1) * COUNT_BITS))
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
