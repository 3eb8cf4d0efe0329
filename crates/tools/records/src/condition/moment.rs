//! Times and lengths in a condition. One instant has many spellings, and their order as text is not theirs.

use std::cmp::Ordering;

use jiff::civil::{DateTime, Time};
use jiff::fmt::temporal::Pieces;
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Span, SpanRelativeTo, Timestamp};

const OTHER_KIND: &str = "a time or a length of the kind that --where compares it with, as in '2026-05-14T08:15:20Z', \
                          '2026-05-14', '08:15:20' or 'PT1M30S'";
const NO_ZONE: &str = "a time with an offset, as the one is that --where compares it with (give --time-zone)";

#[derive(Clone, Copy, Debug)]
pub(super) enum Moment {
    /// A day alone is its midnight.
    Dated(DateTime, Option<Offset>),
    Clock(Time),
    Length(SignedDuration),
}

impl Moment {
    /// Reads ISO 8601, also with a space before the time of day, with slashes in the date, or of a month alone.
    pub fn of(text: &str) -> Option<Self> {
        let text = text.trim();
        match text.as_bytes() {
            [b'0'..=b'9', _, _, _, b'-', _, _] => Self::of(&format!("{text}-01")),
            [b'0'..=b'9', _, _, _, b'/', ..] => Self::of(&text.replacen('/', "-", 2)),
            [b'0'..=b'9', _, _, _, b'-', ..] => {
                let with_offset = text.strip_suffix("UTC").map(|rest| format!("{}Z", rest.trim_end()));
                let joined = with_offset.as_deref().unwrap_or(text).replace(" +", "+").replace(" -", "-");
                let pieces = Pieces::parse(&joined).ok()?;
                let clock = pieces.date().to_datetime(pieces.time().unwrap_or_default());
                let offset = pieces.to_numeric_offset();
                (offset.is_some() || pieces.time_zone_annotation().is_none()).then_some(Self::Dated(clock, offset))
            }
            [b'0'..=b'9', b':', ..] => Self::of(&format!("0{text}")),
            // The parser would pass over an offset.
            [b'0'..=b'9', _, b':', ..] if !text.contains(['+', '-', '[']) => text.parse().ok().map(Self::Clock),
            [b'P', ..] | [b'-', b'P', ..] => {
                text.parse::<Span>().ok()?.to_duration(SpanRelativeTo::days_are_24_hours()).ok().map(Self::Length)
            }
            _ => None,
        }
    }

    /// How a field's value stands to a literal. Without a `zone`, a literal that has no offset goes by the value's clock.
    pub fn order(
        value: Option<Self>,
        literal: Option<Self>,
        zone: Option<&TimeZone>,
    ) -> Result<Ordering, &'static str> {
        let since_midnight = |clock: Time| clock.duration_since(Time::midnight());
        Ok(match value.zip(literal).ok_or(OTHER_KIND)? {
            (Self::Dated(value, None), Self::Dated(literal, None)) => value.cmp(&literal),
            (Self::Dated(value, Some(_)), Self::Dated(literal, None)) if zone.is_none() => value.cmp(&literal),
            (Self::Dated(value, offset), Self::Dated(literal, other)) => {
                instant(value, offset, zone)?.cmp(&instant(literal, other, zone)?)
            }
            (Self::Clock(value), Self::Clock(literal)) => value.cmp(&literal),
            (Self::Length(value), Self::Length(literal)) => value.cmp(&literal),
            (Self::Length(value), Self::Clock(literal)) => value.cmp(&since_midnight(literal)),
            (Self::Clock(value), Self::Length(literal)) => since_midnight(value).cmp(&literal),
            _ => return Err(OTHER_KIND),
        })
    }
}

fn instant(clock: DateTime, offset: Option<Offset>, zone: Option<&TimeZone>) -> Result<Timestamp, &'static str> {
    let instant = match offset {
        Some(offset) => offset.to_timestamp(clock),
        None => zone.ok_or(NO_ZONE)?.to_ambiguous_timestamp(clock).unambiguous(),
    };
    instant.map_err(|_| "at one side of the time that --where compares it with, as the clocks changed (add an offset)")
}

/// Whether a text begins like `14/05/2026` or `14-MAY-26`. Such dates have no order as text, and two readings as dates.
pub(super) fn has_year_last(text: &str) -> bool {
    let mut parts = text.trim().split(['/', '-', '.', ' ']);
    let is_number = |part: &str, lengths: [usize; 2]| {
        lengths.contains(&part.len()) && part.bytes().all(|byte| byte.is_ascii_digit())
    };
    let [day, month, year] = [(); 3].map(|()| parts.next().unwrap_or_default());
    let is_month = is_number(month, [1, 2]) || (month.len() == 3 && month.chars().all(char::is_alphabetic));
    is_number(day, [1, 2]) && is_month && is_number(year, [2, 4])
}
