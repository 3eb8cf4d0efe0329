//! From a call's time, however it is written, to Unix seconds.

use std::borrow::Cow;
use std::ops::Range;
use std::str::FromStr;
use std::sync::LazyLock;

use chrono::format::{Item, Parsed, StrftimeItems, parse};
use chrono::{DateTime, FixedOffset, NaiveDate, NaiveTime};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use tidewater_model::Time;

use crate::decimal::{exact_whole_number, is_rounded};
use crate::strict::whole_number;

pub(crate) const DAY_SECONDS: i64 = 86_400;
/// The day that a spreadsheet gives to 1 January 1970.
const SPREADSHEET_EPOCH_DAY: f64 = 25_569.0;
/// The start of 1970, as NTP counts.
const NTP_EPOCH_SECONDS: i128 = 2_208_988_800;
/// The 2020s as NTP counts them, which as Unix seconds would be the 2090s.
const PRESENT_NTP_SECONDS: Range<i128> = 3_786_825_600..4_102_444_800;
/// The Unix seconds from 2001 on.
const MODERN_SECONDS: Range<i128> = 1_000_000_000..1 << Time::BITS;

/// What a time counts, if it is a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum TimeUnit {
    Seconds,
    Milliseconds,
    Microseconds,
    Nanoseconds,
    /// Seconds since 1900, as in Diameter's charging records.
    NtpSeconds,
    /// Days since the end of 1899 by a local clock, with the time of day as their fraction.
    SpreadsheetDays,
}

impl FromStr for TimeUnit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "seconds" => Ok(Self::Seconds),
            "milliseconds" => Ok(Self::Milliseconds),
            "microseconds" => Ok(Self::Microseconds),
            "nanoseconds" => Ok(Self::Nanoseconds),
            "ntp-seconds" => Ok(Self::NtpSeconds),
            "spreadsheet-days" => Ok(Self::SpreadsheetDays),
            _ => Err("it is seconds, milliseconds, microseconds, nanoseconds, ntp-seconds or spreadsheet-days"),
        }
    }
}

/// The clock by which local times were written.
#[derive(Clone, Debug)]
pub struct Zone(TimeZone);

impl Zone {
    /// A zone that is always so far ahead of UTC, written like `+01:00`.
    pub fn at_offset(text: &str) -> Result<Self, &'static str> {
        let offset = text.parse::<FixedOffset>().ok().and_then(|it| Offset::from_seconds(it.local_minus_utc()).ok());
        let offset = offset.ok_or("an offset is written like +00:00 or -05:00; for a zone's name, give --time-zone")?;
        Ok(Self(TimeZone::fixed(offset)))
    }

    /// A zone of this machine's time zone database, such as `Europe/London`.
    pub fn named(name: &str) -> Result<Self, &'static str> {
        let unknown =
            "this machine's time zone database (tzdata) has no such zone; a name is written like Europe/London";
        TimeZone::get(name).map(Self).map_err(|_| unknown)
    }

    /// From the seconds since 1970 by this zone's clock.
    fn to_utc(&self, local: i64) -> Result<Time, &'static str> {
        if let Ok(offset) = self.0.to_fixed_offset() {
            return seconds(local.saturating_sub(offset.seconds().into()));
        }
        let clock = Offset::UTC.to_datetime(jiff::Timestamp::from_second(local).map_err(|_| OUT_OF_RANGE)?);
        match self.0.to_ambiguous_timestamp(clock).offset() {
            AmbiguousOffset::Unambiguous { offset } => seconds(local - i64::from(offset.seconds())),
            AmbiguousOffset::Gap { .. } => Err("a time in that zone, whose clocks skipped it when they went forward"),
            AmbiguousOffset::Fold { .. } => Err(
                "one time: it is ambiguous, since that zone's clocks went back and showed it twice (add its offset)",
            ),
        }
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

/// What databases and spreadsheets write in place of RFC 3339, the commonest first. None can be taken for another time.
static USUAL_PATTERNS: LazyLock<Vec<TimePattern>> = LazyLock::new(|| {
    let dates = ["%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d-%b-%Y", "%d %B %Y", "%B %d, %Y"];
    let clocks = [" %H:%M:%S%.f", "T%H:%M:%S%.f", "T%H:%M", " %H:%M", " %I:%M:%S%.f %p", " %I:%M %p", ""];
    let local = dates.iter().flat_map(|date| clocks.map(|clock| [date, clock].concat()));
    let local = local.chain(["%Y%m%dT%H%M%S%.f".into(), "%a %b %d %H:%M:%S %Y".into()]);
    // An offset needs a time of day, or the day of a date would pass for one.
    let with_offset = |pattern: &String| pattern.contains("%M").then(|| format!("{pattern} %#z"));
    let local = Vec::from_iter(local);
    let all = local.chunks(2).flat_map(|pair| pair.iter().cloned().chain(pair.iter().filter_map(with_offset)));
    all.map(|pattern| pattern.parse().expect("it is valid")).collect()
});

/// A time as a pattern has read it.
struct Clock {
    /// Since 1970, by the writer's clock.
    seconds: i64,
    /// That clock's, if the text says.
    offset: Option<i32>,
}

impl TimePattern {
    fn read(&self, text: &str) -> Option<Clock> {
        let mut parsed = Parsed::new();
        parse(&mut parsed, text, self.0.iter()).ok()?;
        if let Some(seconds) = parsed.timestamp() {
            return Some(Clock { seconds, offset: Some(0) });
        }
        if parsed.hour_mod_12().is_some() && parsed.minute().is_none() {
            parsed.set_minute(0).ok()?;
        }
        let time = if parsed.minute().is_some() { parsed.to_naive_time().ok()? } else { NaiveTime::MIN };
        // `%Y` also matches the first two digits of 14/05/26, which are no year.
        let date = parsed.to_naive_date().ok().filter(|_| parsed.year().is_none_or(|year| year >= 1000))?;
        Some(Clock { seconds: date.and_time(time).and_utc().timestamp(), offset: parsed.offset() })
    }
}

/// How times are written. Fractions of a second are dropped.
#[derive(Clone, Debug, Default)]
pub struct TimeFormat {
    /// Of those that are numbers. Without one they are seconds, unless they look like something else.
    pub unit: Option<TimeUnit>,
    /// Of those that are written without an offset. They are refused if this is not given.
    pub zone: Option<Zone>,
    /// If this is given, every time must match it. Otherwise Unix times and RFC 3339 are understood.
    pub pattern: Option<TimePattern>,
}

impl TimeFormat {
    #[inline]
    /// Reads one time. The error says what was expected.
    pub fn parse(&self, text: &[u8]) -> Result<Time, &'static str> {
        match whole_number(text) {
            Some(count) if self.pattern.is_none() => self.count(count.into()),
            _ => self.parse_text(str::from_utf8(text).map_err(|_| self.expected())?),
        }
    }

    fn parse_text(&self, text: &str) -> Result<Time, &'static str> {
        if let Some(pattern) = &self.pattern {
            // pandas gives 20260514081520 a point, if another row has no time.
            return self.placed(pattern.read(text).or_else(|| pattern.read(&exact_whole_number(text)?.to_string())));
        }
        if let Ok(time) = DateTime::parse_from_rfc3339(text) {
            return seconds(time.timestamp());
        }
        if text.contains(':') {
            return self.parse_usual(text);
        }
        if let Some(count) = whole_part(text) {
            return match self.unit {
                Some(TimeUnit::SpreadsheetDays) => self.days(text.replace(',', ".").parse().map_err(|_| OUT_OF_RANGE)?),
                _ => self.count(count.into()),
            };
        }
        if is_rounded(text) {
            return Err("a whole time: it is in scientific notation, and may have been rounded, as spreadsheets do");
        }
        self.parse_usual(text)
    }

    fn parse_usual(&self, text: &str) -> Result<Time, &'static str> {
        let usual = |text: &str| USUAL_PATTERNS.iter().find_map(|pattern| pattern.read(text));
        self.placed(usual(&without_decoration(text)).or_else(|| as_in_mail(text)))
    }

    fn placed(&self, clock: Option<Clock>) -> Result<Time, &'static str> {
        match (clock.ok_or_else(|| self.expected())?, &self.zone) {
            (Clock { seconds: local, offset: Some(offset) }, _) => seconds(local - i64::from(offset)),
            (Clock { seconds: local, offset: None }, Some(zone)) => zone.to_utc(local),
            (Clock { offset: None, .. }, None) => {
                Err("a time with its offset from UTC (give one for all with --utc-offset, or name a --time-zone)")
            }
        }
    }

    #[inline]
    pub(crate) fn count(&self, count: i128) -> Result<Time, &'static str> {
        if let Some(pattern) = &self.pattern {
            return self.placed(pattern.read(&count.to_string()));
        }
        let seconds = match self.unit {
            None | Some(TimeUnit::Seconds) => count,
            Some(TimeUnit::Milliseconds) => count.div_euclid(1_000),
            Some(TimeUnit::Microseconds) => count.div_euclid(1_000_000),
            Some(TimeUnit::Nanoseconds) => count.div_euclid(1_000_000_000),
            Some(TimeUnit::NtpSeconds) => count - NTP_EPOCH_SECONDS,
            Some(TimeUnit::SpreadsheetDays) => return self.days(count as f64),
        };
        seconds.try_into().map_err(|_| resemblance(count).unwrap_or(self.expected()))
    }

    fn days(&self, days: f64) -> Result<Time, &'static str> {
        // A spreadsheet rounds the fraction, so the nearest second is the one that was meant.
        let local = ((days - SPREADSHEET_EPOCH_DAY) * DAY_SECONDS as f64).round();
        self.placed(Some(Clock { seconds: local as i64, offset: None }))
    }

    /// From the seconds since 1970 by a local clock, which is taken for UTC unless there is a zone.
    pub(crate) fn local(&self, local: i64) -> Result<Time, &'static str> {
        self.zone.as_ref().map_or(seconds(local), |zone| zone.to_utc(local))
    }

    /// Why a number that can be read as a time is most unlikely to be meant so. Small counts are not doubted, since a
    /// graph may count its times from 1. A date with an hour is doubted only `in_file`, since from 2033 on it is
    /// also a present time, which a feed must not set aside.
    pub(crate) fn doubt(&self, count: i128, in_file: bool) -> Option<&'static str> {
        match self.unit {
            _ if self.pattern.is_some() => None,
            None if is_date(count) || (in_file && count % 100 < 24 && is_date(count / 100)) => Some(
                "Unix seconds: it looks like a date (give --time-format \"%Y%m%d\" or \"%Y%m%d%H\", or --time-unit \
                 seconds if it is not)",
            ),
            None if in_file && is_short_date_and_time(count) => Some(
                "Unix seconds: it looks like a date and a time (give --time-format \"%y%m%d%H%M\", or --time-unit seconds \
                 if it is not)",
            ),
            None if in_file && PRESENT_NTP_SECONDS.contains(&count) => Some(
                "Unix seconds: it looks like seconds since 1900 (give --time-unit ntp-seconds, or --time-unit seconds if \
                 the 2090s are right)",
            ),
            None | Some(TimeUnit::Seconds | TimeUnit::SpreadsheetDays) => None,
            Some(_) => {
                resemblance(count).filter(|_| self.count(count).is_ok_and(|it| !MODERN_SECONDS.contains(&it.into())))
            }
        }
    }

    fn expected(&self) -> &'static str {
        match self.unit {
            _ if self.pattern.is_some() => "a time as --time-format describes it",
            None | Some(TimeUnit::Seconds) => {
                "Unix seconds or an RFC 3339 time (give a pattern such as --time-format \"%d/%m/%Y %H:%M:%S\")"
            }
            Some(_) => "a count in the unit that was given, or an RFC 3339 time",
        }
    }
}

/// What a number that is no time in the given unit looks like.
fn resemblance(count: i128) -> Option<&'static str> {
    let is_modern = |per_second: i128| MODERN_SECONDS.contains(&(count / per_second));
    if [10_000, 1_000_000, 1_000_000_000].iter().any(|clock| is_date(count / clock)) {
        Some("Unix seconds: it looks like a date and a time (give a pattern such as --time-format \"%Y%m%d%H%M%S\")")
    } else if is_modern(1) {
        Some("in the unit that was given: it looks like Unix seconds (leave out --milliseconds and --time-unit)")
    } else if is_modern(1_000) {
        Some("Unix seconds: it looks like milliseconds (give --milliseconds)")
    } else if is_modern(1_000_000) {
        Some("Unix seconds: it looks like microseconds (give --time-unit microseconds)")
    } else if is_modern(1_000_000_000) {
        Some("Unix seconds: it looks like nanoseconds (give --time-unit nanoseconds)")
    } else {
        None
    }
}

/// Whether the digits are a minute like 2605140815. Those before 2022 would also be Unix seconds of the 2030s.
fn is_short_date_and_time(count: i128) -> bool {
    count >= 2_200_000_000 && is_date(20_000_000 + count / 10_000) && count / 100 % 100 < 24 && count % 100 < 60
}

/// Whether the digits are a day from 1990 to 2049, like 20260514.
pub(crate) fn is_date(count: i128) -> bool {
    let day = |digits: u32| NaiveDate::from_ymd_opt((digits / 10_000).cast_signed(), digits / 100 % 100, digits % 100);
    (19_900_101..20_500_101).contains(&count) && day(count as u32).is_some()
}

/// The whole part of a number, which may have a fraction.
pub(crate) fn whole_part(text: &str) -> Option<u64> {
    match text.split_once(['.', ',']).unwrap_or((text, "0")) {
        (whole, fraction) if fraction.bytes().all(|byte| byte.is_ascii_digit()) => whole_number(whole.as_bytes()),
        _ => exact_whole_number(text),
    }
}

/// A time without what the patterns have no way to say: Java's name of a zone in brackets after the offset, the letters
/// of UTC, and a comma before a fraction.
fn without_decoration(text: &str) -> Cow<'_, str> {
    if !text.bytes().any(|byte| matches!(byte, b'[' | b',' | b'U' | b'G')) {
        return text.into();
    }
    let text = text.split_once('[').filter(|(time, _)| has_offset(time)).map_or(text, |(time, _)| time);
    let text = text.strip_suffix("UTC").or(text.strip_suffix("GMT")).map_or(text.into(), |time| format!("{time}Z"));
    let fraction = text.rsplit_once(',').filter(|(time, _)| time.contains(':'));
    fraction.map(|(time, fraction)| format!("{time}.{fraction}")).unwrap_or(text).into()
}

fn has_offset(time: &str) -> bool {
    time.split_once(':').is_some_and(|(_, rest)| rest.contains(['Z', '+', '-']))
}

/// RFC 2822, unless it names a zone by letters, which mean different zones in different countries.
fn as_in_mail(text: &str) -> Option<Clock> {
    let is_clear = text.ends_with("GMT") || text.ends_with(|last: char| last.is_ascii_digit());
    let time = DateTime::parse_from_rfc2822(text).ok().filter(|_| is_clear)?;
    Some(Clock { seconds: time.timestamp(), offset: Some(0) })
}

const OUT_OF_RANGE: &str = "a time from 1970 to 2106";

pub(crate) fn seconds(unix_seconds: i64) -> Result<Time, &'static str> {
    unix_seconds.try_into().map_err(|_| OUT_OF_RANGE)
}
