//! The graph before a superstep's updates and after them, seen at once.

use std::ops::BitAnd;

use serde::{Deserialize, Serialize};

/// Whether something was there before this superstep, and whether it is now. Several things together are `a & b`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Presence {
    Never = 0b00,
    Gone = 0b01,
    New = 0b10,
    Kept = 0b11,
}

impl Presence {
    #[inline]
    pub(crate) fn of(before: bool, after: bool) -> Self {
        Self::from_bits(u8::from(before) | u8::from(after) << 1)
    }

    #[inline]
    pub(crate) fn from_bits(bits: u8) -> Self {
        [Self::Never, Self::Gone, Self::New, Self::Kept][usize::from(bits & 0b11)]
    }

    #[inline]
    pub(crate) fn has_changed(self) -> bool {
        matches!(self, Self::Gone | Self::New)
    }
}

impl BitAnd for Presence {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self::from_bits(self as u8 & other as u8)
    }
}
