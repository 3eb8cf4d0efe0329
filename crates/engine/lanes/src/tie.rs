//! One end of an edge pair, in ten bytes.

use tidewater_model::{Weights, Window};

use crate::{EdgePair, Slot, TimedWeight};

/// In place of the calls made: all the tie's calls are among the [heavy](crate::heavy) ones.
pub(crate) const HEAVY: u32 = u32::MAX;
/// Without a window, the calls made are a weight above so many bits of the minute, which last until 2097.
pub(crate) const MINUTE_BITS: u32 = 26;
pub(crate) const RECEIVED_SHIFT: u32 = 8;
pub(crate) const RECEIVED_MAX: u32 = 63;
pub(crate) const RECEIVED: u16 = (RECEIVED_MAX as u16) << RECEIVED_SHIFT;
/// With a window, they are a count for each tick.
pub(crate) const TICK_BITS: u32 = 4;
pub(crate) const TICK_MAX: u32 = (1 << TICK_BITS) - 1;

/// What an owned vertex keeps of one neighbour. Its [lane](crate::Lane::weights) knows what its calls come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tie {
    /// The neighbour, owned or mirrored.
    pub other: Slot,
    pub(crate) made: u32,
    /// The count of common neighbours, the calls received, and two bits.
    pub(crate) meta: u16,
}

/// An owned vertex's ties, in no particular order. A tie keeps its position until one is removed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ties<'a> {
    pub(crate) others: &'a [Slot],
    pub(crate) made: &'a [u32],
    pub(crate) metas: &'a [u16],
}

/// How many of a vertex's ties have calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Degrees {
    /// In either direction.
    pub all: u32,
    /// Received.
    pub incoming: u32,
    /// Made.
    pub outgoing: u32,
}

impl Tie {
    /// A bit for a tie that did not exist when the superstep began.
    pub const NEW: u16 = 1 << 14;
    /// A bit for a neighbour that has a value other than zero.
    pub const LOUD: u16 = 1 << 15;
    pub(crate) const BITS: u16 = Self::NEW | Self::LOUD;

    /// How many neighbours the two have in common, if anyone counts them.
    #[inline(always)]
    pub fn common(self) -> u8 {
        self.meta as u8
    }

    /// Whether it has any of these bits.
    #[inline(always)]
    pub fn has(self, bits: u16) -> bool {
        self.meta & bits != 0
    }

    /// Whether it has no calls in either direction.
    #[inline(always)]
    pub fn is_gone(self) -> bool {
        self.made | u32::from(self.meta & RECEIVED) == 0
    }

    #[inline(always)]
    pub(crate) fn is_heavy(self) -> bool {
        self.made == HEAVY
    }

    #[inline(always)]
    pub(crate) fn received(self) -> u32 {
        u32::from(self.meta >> RECEIVED_SHIFT) & RECEIVED_MAX
    }

    #[inline(always)]
    pub(crate) fn with_received(self, received: u32) -> Self {
        Self { meta: self.meta & !RECEIVED | (received as u16) << RECEIVED_SHIFT, ..self }
    }

    /// Unless it is heavy.
    #[inline(always)]
    pub(crate) fn light_weights(self, is_windowed: bool) -> Weights {
        let pairs = (self.made & 0x0F0F_0F0F) + (self.made >> TICK_BITS & 0x0F0F_0F0F);
        let made = if is_windowed { pairs.wrapping_mul(0x0101_0101) >> 24 } else { self.made >> MINUTE_BITS };
        Weights { made, received: self.received() }
    }

    /// Likewise.
    #[inline(always)]
    pub(crate) fn light_edge_pair(self, is_windowed: bool) -> EdgePair {
        let made = if is_windowed && self.made != 0 {
            TimedWeight::ByTick(std::array::from_fn(|tick| self.made >> (TICK_BITS * tick as u32) & TICK_MAX))
        } else {
            TimedWeight::Total { weight: self.made >> MINUTE_BITS, minute: self.made % (1 << MINUTE_BITS) }
        };
        EdgePair { made, received: self.received() }
    }

    /// The same tie with these calls. It is heavy if they do not fit.
    #[inline]
    pub(crate) fn with_calls(self, EdgePair { made, received }: EdgePair, is_windowed: bool) -> Self {
        let made = match made {
            TimedWeight::Total { weight: 0, .. } => 0,
            TimedWeight::Total { weight, minute }
                if !is_windowed && weight <= HEAVY >> MINUTE_BITS && minute < 1 << MINUTE_BITS =>
            {
                weight << MINUTE_BITS | minute
            }
            TimedWeight::ByTick(ring) if is_windowed && ring.iter().fold(0, |bits, calls| bits | calls) <= TICK_MAX => {
                ring.iter().rfold(0, |bits, calls| bits << TICK_BITS | calls)
            }
            _ => HEAVY,
        };
        if made == HEAVY || received > RECEIVED_MAX {
            Self { made: HEAVY, ..self.with_received(0) }
        } else {
            Self { made, ..self.with_received(received) }
        }
    }
}

/// All the bits of the counts of some ticks, given a bit for each.
#[inline(always)]
pub(crate) fn bits_of_ticks(ticks: u8) -> u32 {
    const { assert!(Window::TICKS == 8) };
    let halves = (u32::from(ticks) | u32::from(ticks) << 12) & 0x000F_000F;
    let quarters = (halves | halves << 6) & 0x0303_0303;
    ((quarters | quarters << 3) & 0x1111_1111) * TICK_MAX
}

impl<'a> Ties<'a> {
    /// How many there are, those that are gone included.
    #[inline(always)]
    pub fn len(self) -> usize {
        self.others.len()
    }

    /// Whether there are none.
    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.others.is_empty()
    }

    /// The neighbours alone.
    #[inline(always)]
    pub fn others(self) -> &'a [Slot] {
        self.others
    }

    /// The one at a position.
    #[inline(always)]
    pub fn get(self, at: usize) -> Tie {
        Tie { other: self.others[at], made: self.made[at], meta: self.metas[at] }
    }

    /// All of them.
    #[inline(always)]
    pub fn iter(self) -> impl ExactSizeIterator<Item = Tie> + DoubleEndedIterator + Clone + 'a {
        let columns = self.others.iter().zip(self.made).zip(self.metas);
        columns.map(
            #[inline(always)]
            |((&other, &made), &meta)| Tie { other, made, meta },
        )
    }
}

impl Degrees {
    /// Those of one tie.
    #[inline(always)]
    pub(crate) fn of(Weights { made, received }: Weights) -> Self {
        Self { all: (made | received > 0).into(), incoming: (received > 0).into(), outgoing: (made > 0).into() }
    }

    /// With one tie's share in place of another's.
    #[inline(always)]
    pub(crate) fn replacing(self, old: Self, new: Self) -> Self {
        Self {
            all: self.all + new.all - old.all,
            incoming: self.incoming + new.incoming - old.incoming,
            outgoing: self.outgoing + new.outgoing - old.outgoing,
        }
    }

    /// Those of a short list, in one word.
    #[inline(always)]
    pub(crate) fn packed(self) -> u32 {
        self.all | self.incoming << 8 | self.outgoing << 16
    }

    #[inline(always)]
    pub(crate) fn unpack(word: u32) -> Self {
        Self { all: word & 0xFF, incoming: word >> 8 & 0xFF, outgoing: word >> 16 }
    }
}
