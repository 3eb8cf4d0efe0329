//! From a call's duration, however it is written, to seconds.

use std::str::FromStr;

use jiff::{Span, SpanRelativeTo};

use crate::decimal::{exact_whole_number, may_be_thousands, split_fraction};

/// What a duration counts, if it is a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum DurationUnit {
    Minutes,
    Seconds,
    Milliseconds,
    Microseconds,
    Nanoseconds,
}

impl FromStr for DurationUnit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "minutes" => Ok(Self::Minutes),
            "seconds" => Ok(Self::Seconds),
            "milliseconds" => Ok(Self::Milliseconds),
            "microseconds" => Ok(Self::Microseconds),
            "nanoseconds" => Ok(Self::Nanoseconds),
            _ => Err("it is minutes, seconds, milliseconds, microseconds or nanoseconds"),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Length {
    /// Without their fraction.
    pub seconds: u64,
    pub is_zero: bool,
}

impl Length {
    pub(crate) const EXPECTED: &str =
        "a number of seconds or of --duration-unit, like 1234 or 12.5, or a length like 00:05:36";

    /// Switches write `1.234` with a decimal point, and only a [whole file](crate::survey) can show otherwise. `1,234` is
    /// as often thousands, and so is `1.234` of a small unit.
    #[inline]
    pub(crate) fn counted(text: &[u8], unit: Option<DurationUnit>) -> Option<Self> {
        let per_second = match unit {
            None | Some(DurationUnit::Seconds | DurationUnit::Minutes) => 1,
            Some(DurationUnit::Milliseconds) => 1_000,
            Some(DurationUnit::Microseconds) => 1_000_000,
            Some(DurationUnit::Nanoseconds) => 1_000_000_000,
        };
        let (count, fraction) = split_fraction(text)
            .filter(|_| !(may_be_thousands(text) && (text.contains(&b',') || per_second > 1)))
            .or_else(|| Some((exact_whole_number(str::from_utf8(text).ok()?)?, &[])))?;
        let seconds = if unit == Some(DurationUnit::Minutes) {
            // A bill rounds the fraction, so the nearest second is the one that was meant.
            let fraction = fraction.iter().rfold(0.0, |rest, digit| (rest + f64::from(digit - b'0')) / 10.0);
            ((count as f64 + fraction) * 60.0).round() as u64
        } else {
            count / per_second
        };
        Some(Self { seconds, is_zero: count == 0 && fraction.iter().all(|&digit| digit == b'0') })
    }

    /// One that names its units: `00:05:36`, `0 days 00:05:36`, `PT5M36S` or `5m 36s`. Not `05:36`, which may be hours.
    pub(crate) fn spelt_out(text: &[u8]) -> Option<Self> {
        let span: Span = str::from_utf8(text).ok()?.parse().ok()?;
        let length = span.to_duration(SpanRelativeTo::days_are_24_hours()).ok().filter(|it| !it.is_negative())?;
        Some(Self { seconds: length.as_secs().unsigned_abs(), is_zero: length.is_zero() })
    }
}
