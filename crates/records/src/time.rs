//! From a call's time, however it is written, to Unix seconds.

use std::str::FromStr;
use std::sync::LazyLock;

use chrono::format::{Item, Parsed, StrftimeItems, parse};
use chrono::{DateTime, FixedOffset, NaiveTime};
use tidewater_model::Time;

use crate::strict::whole_number;

/// What a time counts, if it is a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum TimeUnit {
    #[default]
    Seconds,
    Milliseconds,
}

/// How far a local time is ahead of UTC, written like `+01:00`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UtcOffset(FixedOffset);

impl FromStr for UtcOffset {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self).map_err(|_| "an offset is written like +00:00 or -05:00")
    }
}

/// A way of writing times, in the notation of `strftime`, such as `%d/%m/%Y %H:%M:%S`.
#[derive(Clone, Debug)]
pub struct TimePattern(Vec<Item<'static>>);

impl FromStr for TimePattern {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        // The library would pass over a zone's name, and the time would be wrong by that zone's offset.
        if text.contains("%Z") {
            return Err("a zone's name cannot be read; write it into the pattern as it stands, and give --utc-offset");
        }
        let items = StrftimeItems::new(text).parse_to_owned();
        items.map(Self).map_err(|_| "a pattern is written as for strftime, such as \"%d/%m/%Y %H:%M:%S\"")
    }
}

/// What databases and spreadsheets write in place of RFC 3339. None can be taken for another time.
static USUAL_PATTERNS: LazyLock<[TimePattern; 3]> = LazyLock::new(|| {
    ["%Y-%m-%dT%H:%M:%S%.f", "%Y-%m-%dT%H:%M:%S%.f %#z", "%Y-%m-%dT%H:%M"].map(|it| it.parse().expect("it is valid"))
});

impl TimePattern {
    /// The seconds since 1970 by the writer's clock, and that clock's offset if the text has one.
    fn read(&self, text: &str) -> Option<(i64, Option<i32>)> {
        let mut parsed = Parsed::new();
        parse(&mut parsed, text, self.0.iter()).ok()?;
        let has_time = parsed.hour_mod_12().is_some() || parsed.minute().is_some();
        let time = if has_time { parsed.to_naive_time().ok()? } else { NaiveTime::MIN };
        Some((parsed.to_naive_date().ok()?.and_time(time).and_utc().timestamp(), parsed.offset()))
    }
}

/// How times are written. Fractions of a second are dropped.
#[derive(Clone, Debug, Default)]
pub struct TimeFormat {
    /// Of those that are numbers.
    pub unit: TimeUnit,
    /// Of those that are written without one. They are refused if this is not given.
    pub offset: Option<UtcOffset>,
    /// If this is given, every time must match it. Otherwise Unix times and RFC 3339 are understood.
    pub pattern: Option<TimePattern>,
}

impl TimeFormat {
    #[inline]
    pub(crate) fn parse(&self, text: &[u8]) -> Result<Time, &'static str> {
        if self.pattern.is_none()
            && let Some(count) = whole_number(text)
        {
            return self.count(count.into());
        }
        let text = str::from_utf8(text).map_err(|_| self.expected())?;
        if let Some(pattern) = &self.pattern {
            return self.placed(pattern.read(text));
        }
        if let Some((whole, fraction)) = text.split_once('.')
            && let Some(count) = whole_number(whole.as_bytes())
            && whole_number(fraction.as_bytes()).is_some()
        {
            return self.count(count.into());
        }
        if let Ok(time) = DateTime::parse_from_rfc3339(text) {
            return seconds(time.timestamp());
        }
        let text = text.replacen(' ', "T", 1).replacen("UTC", "Z", 1);
        self.placed(USUAL_PATTERNS.iter().find_map(|pattern| pattern.read(&text)))
    }

    /// From what a pattern has read.
    fn placed(&self, read: Option<(i64, Option<i32>)>) -> Result<Time, &'static str> {
        match (read, self.offset) {
            (Some((local, Some(offset))), _) => seconds(local - i64::from(offset)),
            (Some((local, None)), Some(_)) => self.local(local),
            (Some(_), None) => Err("a time with its offset from UTC (give one for all with --utc-offset)"),
            (None, _) => Err(self.expected()),
        }
    }

    #[inline]
    pub(crate) fn count(&self, count: i128) -> Result<Time, &'static str> {
        if let Some(pattern) = &self.pattern {
            return self.placed(pattern.read(&count.to_string()));
        }
        let seconds = match self.unit {
            TimeUnit::Seconds => count,
            TimeUnit::Milliseconds => count.div_euclid(1000),
        };
        seconds.try_into().map_err(|_| self.expected())
    }

    /// From the seconds since 1970 by a local clock, which is taken for UTC unless there is an offset.
    pub(crate) fn local(&self, local: i64) -> Result<Time, &'static str> {
        seconds(local - self.offset.map_or(0, |offset| i64::from(offset.0.local_minus_utc())))
    }

    fn expected(&self) -> &'static str {
        match self.unit {
            _ if self.pattern.is_some() => "a time as --time-format describes it",
            TimeUnit::Seconds => {
                "Unix seconds or an RFC 3339 time (give --milliseconds if it counts those, or a pattern such as \
                 --time-format \"%d/%m/%Y %H:%M:%S\")"
            }
            TimeUnit::Milliseconds => "Unix milliseconds or an RFC 3339 time",
        }
    }
}

pub(crate) fn seconds(unix_seconds: i64) -> Result<Time, &'static str> {
    unix_seconds.try_into().map_err(|_| "a time from 1970 to 2106")
}
