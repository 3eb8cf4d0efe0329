//! The plainest form of each field, which is all that the gateway takes. Files and feeds take these and more.

use std::ops::RangeInclusive;

use tidewater_model::Time;

/// The weights that a call may have.
pub const WEIGHTS: RangeInclusive<u64> = 1..=u32::MAX as u64;
/// The weight of a call that gives none.
pub const DEFAULT_WEIGHT: u32 = 1;
/// The times that a call may have, in Unix seconds.
pub const TIMES: RangeInclusive<u64> = 0..=Time::MAX as u64;

/// Decimal digits, and nothing else: no sign, space or fraction.
#[inline]
pub fn whole_number(text: &[u8]) -> Option<u64> {
    if text.is_empty() {
        return None;
    }
    text.iter().try_fold(0_u64, |value, &byte| {
        value.checked_mul(10)?.checked_add(byte.is_ascii_digit().then(|| u64::from(byte - b'0'))?)
    })
}

/// A call's seconds: digits, however many.
#[inline]
pub fn duration(text: &[u8]) -> Option<u64> {
    whole_number(text).or_else(|| (!text.is_empty() && text.iter().all(u8::is_ascii_digit)).then_some(u64::MAX))
}

/// `true` or `false`, in either case, or `1` or `0`.
#[inline]
pub fn boolean(text: &[u8]) -> Option<bool> {
    let words = [("1", true), ("0", false), ("true", true), ("false", false)];
    words.into_iter().find(|(word, _)| text.eq_ignore_ascii_case(word.as_bytes())).map(|(_, value)| value)
}

/// An id as Tidewater prints it: a whole number without a leading zero.
#[inline]
pub fn plain_id(text: &[u8]) -> Option<u64> {
    whole_number(text).filter(|_| text.len() == 1 || text[0] != b'0')
}
