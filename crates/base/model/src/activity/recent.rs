//! The whole records of a caller's latest calls.

use crate::{CallKind, CallRecord, Fields, Time, VertexId, Window};

/// All have one size, so that a call's place among a thousand is found without reading them.
pub(super) type PackedCall = [u8; 15];

/// A call that ended less than an hour ago. Among those that stop being recent together, a cap keeps the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub struct RecentCall {
    pub time: Time,
    pub dst: VertexId,
    pub duration: u16,
    pub kind: CallKind,
    pub is_answered: bool,
}

impl RecentCall {
    /// How long a call stays recent. This counts from its end, since only then is its record made.
    pub const SECONDS: Time = 3600;

    #[inline]
    pub(super) fn of(CallRecord { dst, time, fields, .. }: CallRecord) -> Self {
        Self { time, dst, duration: fields.duration, kind: fields.kind, is_answered: fields.is_answered }
    }

    /// The stream time at which it stops being recent.
    #[inline]
    pub(super) fn end(self, caller: VertexId, window: Window) -> u64 {
        let lasts = Time::from(self.duration) + Self::SECONDS;
        let end = u64::from(self.time) + u64::from(lasts);
        if lasts <= window.length() { end } else { end.min(window.end(caller, self.time)) }
    }

    #[inline]
    pub(super) fn pack(self) -> PackedCall {
        let Self { time, dst, duration, kind, is_answered } = self;
        let outcome = Fields { duration, kind, is_answered, imei: 0, cell: 0 }.outcome_bits();
        let [packed @ .., _] = (u128::from(outcome) << 96 | u128::from(time) << 64 | u128::from(dst)).to_le_bytes();
        packed
    }

    #[inline]
    pub(super) fn unpack(packed: &PackedCall) -> Self {
        let mut bytes = [0; size_of::<u128>()];
        bytes[..packed.len()].copy_from_slice(packed);
        let bits = u128::from_le_bytes(bytes);
        let Fields { duration, kind, is_answered, .. } = Fields::from_outcome_bits((bits >> 96) as u32, 0, 0);
        Self { time: (bits >> 64) as Time, dst: bits as VertexId, duration, kind, is_answered }
    }
}
