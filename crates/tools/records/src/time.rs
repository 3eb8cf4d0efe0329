//! From a call's time, however it is written, to Unix seconds.

use std::borrow::Cow;
use std::ops::Range;
use std::str::FromStr;
use std::sync::LazyLock;

use chrono::format::{Fixed, Item, Numeric, Parsed, StrftimeItems, parse, parse_and_remainder};
use chrono::{DateTime, NaiveDate, NaiveTime};
use tidewater_model::Time;

use crate::decimal::{exact_whole_number, is_rounded};
use crate::strict::whole_number;
use crate::{Edition, Zone};

/// The start of 1980. No call record that anybody has is older.
pub const PLAUSIBLE_TIME_MIN: Time = 315_532_800;
pub(crate) const DAY_SECONDS: i64 = 86_400;
/// The day that a spreadsheet gives to 1 January 1970.
const SPREADSHEET_EPOCH_DAY: f64 = 25_569.0;
/// The start of 1970, as NTP counts.
const NTP_EPOCH_SECONDS: i128 = 2_208_988_800;
/// The 2020s as NTP counts them, which as Unix seconds would be the 2090s.
const PRESENT_NTP_SECONDS: Range<i128> = 3_786_825_600..4_102_444_800;
/// The Unix seconds from 2001 on.
const MODERN_SECONDS: Range<i128> = 1_000_000_000..1 << Time::BITS;
/// The years in which a small count is taken for a day.
const YEARS: Range<i128> = 2010..2035;
/// The same years, as days are counted from 1970, by a spreadsheet, and by astronomers and SQLite.
const UNIX_DAYS: Range<i128> = 14_610..23_741;
const SPREADSHEET_DAYS: Range<i128> = 40_179..49_310;
const JULIAN_DAYS: Range<i128> = 2_455_197..2_464_328;
/// The years from 2020 to 2034, in hours and in minutes since 1970.
const UNIX_HOURS: Range<i128> = 438_288..569_784;
const UNIX_MINUTES: Range<i128> = 26_297_280..34_187_040;

pub(crate) const NO_EPOCH: &str = "in a known zone: it is a count or a timestamp that does not say whether it is UTC, and a \
    zone was given. Give --epoch utc if it is Unix time or Spark's, or --epoch local if it follows the zone's own clock";
const TOO_EARLY: &str = "a time in that zone, but a count that ends before 1980 (give --epoch utc if that is right)";
const NO_ZONE: &str = "a time with its offset from UTC (give one for all with --utc-offset, or name a --time-zone)";
const ABBREVIATION: &str =
    "a time whose zone is known: its abbreviation must be the one that --time-zone had at that time";
const JOINED: &str = "a time of day that makes a whole time with its --date (a --time-format describes both, with a space \
    between them, as in \"%d/%m/%Y %H:%M:%S\")";

/// What a time counts, if it is a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum TimeUnit {
    Seconds,
    Milliseconds,
    Microseconds,
    Nanoseconds,
    Minutes,
    Hours,
    /// Seconds since 1900, as in Diameter's charging records.
    NtpSeconds,
    /// Days since the end of 1899 by a local clock, with the time of day as their fraction.
    SpreadsheetDays,
    /// Days since 1970, as Kafka Connect and Avro write a date. They begin at midnight in UTC, unless there is a zone.
    Days,
}

impl TimeUnit {
    /// Whether a count's fraction can be a second or more.
    fn is_coarse(self) -> bool {
        matches!(self, Self::Minutes | Self::Hours | Self::Days | Self::SpreadsheetDays)
    }

    /// Whether it is a part of a second.
    pub(crate) fn is_fine(self) -> bool {
        matches!(self, Self::Milliseconds | Self::Microseconds | Self::Nanoseconds)
    }
}

impl FromStr for TimeUnit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "seconds" => Ok(Self::Seconds),
            "milliseconds" => Ok(Self::Milliseconds),
            "microseconds" => Ok(Self::Microseconds),
            "nanoseconds" => Ok(Self::Nanoseconds),
            "minutes" => Ok(Self::Minutes),
            "hours" => Ok(Self::Hours),
            "ntp-seconds" => Ok(Self::NtpSeconds),
            "spreadsheet-days" => Ok(Self::SpreadsheetDays),
            "days" => Ok(Self::Days),
            _ => Err(
                "it is seconds, milliseconds, microseconds, nanoseconds, minutes, hours, ntp-seconds, days or spreadsheet-days",
            ),
        }
    }
}

/// From whose midnight a time runs that is a count, and does not say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Epoch {
    /// That of UTC, as Unix time does.
    Utc,
    /// That of the zone's own clock, as when a database sends a time without its zone.
    Local,
}

impl FromStr for Epoch {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "utc" => Ok(Self::Utc),
            "local" => Ok(Self::Local),
            _ => Err("it is utc or local"),
        }
    }
}

/// A way of writing times, in the notation of `strftime`, such as `%d/%m/%Y %H:%M:%S`.
#[derive(Clone, Debug)]
pub struct TimePattern {
    items: Vec<Item<'static>>,
    /// How many bytes it writes at most.
    width: usize,
    /// The same before its first space, where it has the date if that is apart.
    date_width: usize,
}

impl FromStr for TimePattern {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let items = StrftimeItems::new(text).parse_to_owned();
        let items = items.map_err(|_| "a pattern is written as for strftime, such as \"%d/%m/%Y %H:%M:%S\"")?;
        let mut sample = String::new();
        let late = DateTime::from_timestamp_nanos(1_798_761_599_000_000_000);
        // Some items can only be read, and no pattern of digits alone has those.
        let width = late.format_with_items(items.iter()).write_to(&mut sample).map_or(0, |()| sample.len());
        Ok(Self { items, width, date_width: sample.find(' ').unwrap_or(0) })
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

/// What PostgreSQL, FreeRADIUS and `date` write. Earlier [editions](Edition) read none of these.
static ABBREVIATED_PATTERNS: LazyLock<[TimePattern; 3]> = LazyLock::new(|| {
    let all = ["%Y-%m-%d %H:%M:%S%.f %Z", "%b %d %Y %H:%M:%S %Z", "%a %b %d %H:%M:%S %Z %Y"];
    all.map(|pattern| pattern.parse().expect("it is valid"))
});

/// A time as a pattern has read it.
/// Each has its seconds since 1970 by the writer's clock.
enum Clock {
    AtOffset(i64, i32),
    /// With a zone's letters, which mean different zones in different countries.
    Abbreviated(i64, String),
    Local(i64),
    Counted(i64),
}

impl TimePattern {
    /// Digits with the zero in front that a column of numbers has dropped. Without it, 11126 would not be 1 November 2026
    /// under `%d%m%y`, but 11 December 2006.
    pub(crate) fn with_lost_zero(&self, digits: &str) -> Option<String> {
        lacks_zero(digits, self.width).then(|| format!("0{digits}"))
    }

    /// The seconds of its smallest unit.
    fn grain(&self) -> Time {
        let grain = |item: &Item<'_>| match item {
            Item::Numeric(Numeric::Second | Numeric::Timestamp, _) | Item::Fixed(Fixed::RFC2822 | Fixed::RFC3339) => 1,
            Item::Numeric(Numeric::Minute, _) => 60,
            Item::Numeric(Numeric::Hour | Numeric::Hour12, _) => 3_600,
            _ => DAY_SECONDS as Time,
        };
        self.items.iter().map(grain).min().unwrap_or(1)
    }

    fn read(&self, text: &str) -> Option<Clock> {
        let mut parsed = Parsed::new();
        // The library would pass over a zone's abbreviation.
        let mut parts = self.items.split(|item| *item == Item::Fixed(Fixed::TimezoneName));
        let rest = parse_and_remainder(&mut parsed, text, parts.next()?.iter()).ok()?;
        let abbreviation = match parts.next() {
            Some(items) => {
                let (name, rest) = rest.split_at(rest.find([' ', ')', ']']).unwrap_or(rest.len()));
                parse(&mut parsed, rest, items.iter()).ok().map(|()| Some(name))?
            }
            None => rest.is_empty().then_some(None)?,
        };
        if let Some(seconds) = parsed.timestamp() {
            return Some(if parsed.offset().is_some() { Clock::AtOffset(seconds, 0) } else { Clock::Counted(seconds) });
        }
        if parsed.hour_mod_12().is_some() && parsed.minute().is_none() {
            parsed.set_minute(0).ok()?;
        }
        let time = if parsed.minute().is_some() { parsed.to_naive_time().ok()? } else { NaiveTime::MIN };
        // `%Y` also matches the first two digits of 14/05/26, which are no year.
        let date = parsed.to_naive_date().ok().filter(|_| parsed.year().is_none_or(|year| year >= 1000))?;
        let local = date.and_time(time).and_utc().timestamp();
        Some(match (parsed.offset(), abbreviation) {
            (Some(offset), _) => Clock::AtOffset(local, offset),
            (None, Some(name)) => Clock::Abbreviated(local, name.into()),
            (None, None) => Clock::Local(local),
        })
    }
}

/// How times are written. Fractions of a second are dropped.
#[derive(Clone, Debug, Default)]
pub struct TimeFormat {
    /// Of those that are numbers. Without one they are seconds, unless they look like something else.
    pub unit: Option<TimeUnit>,
    /// Of those that are written without an offset. They are refused if this is not given.
    pub zone: Option<Zone>,
    /// Whether the zone also holds for counts, and for timestamps that do not say. With a zone and without this, those
    /// are refused.
    pub epoch: Option<Epoch>,
    /// If this is given, every time must match it. Otherwise Unix times and RFC 3339 are understood.
    pub pattern: Option<TimePattern>,
}

impl TimeFormat {
    /// Reads one time. The error says what was expected.
    pub fn parse(&self, text: &[u8]) -> Result<Time, &'static str> {
        self.parse_by(Edition::Present, text)
    }

    #[inline]
    pub(crate) fn parse_by(&self, edition: Edition, text: &[u8]) -> Result<Time, &'static str> {
        match whole_number(text) {
            Some(count) if self.pattern.is_none() => self.count(count.into()),
            _ => self.parse_text(edition, str::from_utf8(text).map_err(|_| self.expected())?),
        }
    }

    /// For how many seconds a time stands that is written like this one.
    pub(crate) fn grain_of(&self, text: &str) -> Time {
        match (&self.pattern, whole_number(text.as_bytes()).and(self.unit)) {
            (Some(pattern), _) => pattern.grain(),
            (_, Some(TimeUnit::Minutes)) => 60,
            (_, Some(TimeUnit::Hours)) => 3_600,
            (_, Some(TimeUnit::Days | TimeUnit::SpreadsheetDays)) => DAY_SECONDS as Time,
            _ => {
                let plain = without_decoration(text);
                USUAL_PATTERNS.iter().find(|pattern| pattern.read(&plain).is_some()).map_or(1, TimePattern::grain)
            }
        }
    }

    /// The last of the seconds for which a time with this grain stands. A day on which the clocks change is longer or shorter.
    pub(crate) fn end_of(&self, time: Time, grain: Time) -> Time {
        let day = i64::from(time) / DAY_SECONDS;
        let own_day = [day, day + 1].into_iter().find(|day| self.local(day * DAY_SECONDS) == Ok(time));
        let next =
            own_day.filter(|_| i64::from(grain) == DAY_SECONDS).and_then(|it| self.local((it + 1) * DAY_SECONDS).ok());
        next.unwrap_or(time.saturating_add(grain)) - 1
    }

    /// Reads a date and a time of day as one text, with a space between them.
    pub(crate) fn parse_apart(&self, edition: Edition, date: &str, clock: &str) -> Result<Time, &'static str> {
        // A database gives a date the time of midnight, and a spreadsheet takes the zero from 091520.
        let midnight = |suffix| date.strip_suffix(suffix);
        let date = [" 00:00:00", "T00:00:00", " 00:00:00.000"].into_iter().find_map(midnight).unwrap_or(date);
        let zero = if clock.len() % 2 == 1 && whole_number(clock.as_bytes()).is_some() { "0" } else { "" };
        let is_short = |pattern: &TimePattern| edition == Edition::Present && lacks_zero(date, pattern.date_width);
        let date_zero = if self.pattern.as_ref().is_some_and(is_short) { "0" } else { "" };
        let text = format!("{date_zero}{date} {zero}{clock}");
        match &self.pattern {
            Some(pattern) => self.placed(pattern.read(&text).ok_or(JOINED)?),
            None => self.placed(usual_clock(Edition::Present, &text).ok_or(JOINED)?),
        }
    }

    fn parse_text(&self, edition: Edition, text: &str) -> Result<Time, &'static str> {
        if let Some(pattern) = &self.pattern {
            // pandas gives 20260514081520 a point, if another row has no time.
            let clock = pattern.read(text).or_else(|| pattern.read(&exact_whole_number(text)?.to_string()));
            return self.placed(clock.ok_or_else(|| self.expected_for(text))?);
        }
        if let Ok(time) = DateTime::parse_from_rfc3339(text) {
            return seconds(time.timestamp());
        }
        if !text.contains(':') {
            if let Some(count) = whole_part(text) {
                return match self.unit {
                    Some(unit) if unit.is_coarse() => {
                        self.coarse(text.replace(',', ".").parse().map_err(|_| OUT_OF_RANGE)?)
                    }
                    _ => self.count(count.into()),
                };
            }
            if is_rounded(text) {
                return Err(
                    "a whole time: it is in scientific notation, and may have been rounded, as spreadsheets do",
                );
            }
        }
        self.placed(usual_clock(edition, text).ok_or_else(|| self.expected_for(text))?)
    }

    fn placed(&self, clock: Clock) -> Result<Time, &'static str> {
        let at_offset = |local: i64, offset: i32| seconds(local - i64::from(offset));
        match clock {
            Clock::AtOffset(local, offset) => at_offset(local, offset),
            // Trino and Athena write a zone's whole name, which has only one meaning.
            Clock::Abbreviated(local, name) if name.contains('/') => {
                Zone::named(&name).map_err(|_| "a time in a zone that this machine's tzdata has")?.to_utc(local)
            }
            Clock::Abbreviated(local, name) => {
                let in_zone = self.zone.as_ref().and_then(|zone| zone.offset_called(&name, local));
                at_offset(local, in_zone.or(["UTC", "GMT", "Z"].contains(&&*name).then_some(0)).ok_or(ABBREVIATION)?)
            }
            Clock::Local(local) => self.zone.as_ref().ok_or(NO_ZONE)?.to_utc(local),
            Clock::Counted(count) => self.counted(count),
        }
    }

    #[inline]
    pub(crate) fn count(&self, count: i128) -> Result<Time, &'static str> {
        if let Some(pattern) = &self.pattern {
            return self.placed(pattern.read(&count.to_string()).ok_or(self.expected())?);
        }
        let Some(seconds) = self.seconds_in(count) else { return self.coarse(count as f64) };
        let seconds = Time::try_from(seconds).map_err(|_| resemblance(count).unwrap_or(self.expected()))?;
        self.counted(seconds.into()).map_err(|expected| {
            // The zone may have been given for a date or a day, which is then the better advice.
            let day = small_count_resemblance(count).filter(|_| self.unit.is_none());
            self.doubt(count, true).or(day).unwrap_or(if seconds < PLAUSIBLE_TIME_MIN { TOO_EARLY } else { expected })
        })
    }

    /// Since 1970, unless its unit is coarse.
    #[inline]
    fn seconds_in(&self, count: i128) -> Option<i128> {
        Some(match self.unit {
            None | Some(TimeUnit::Seconds) => count,
            Some(TimeUnit::Milliseconds) => count.div_euclid(1_000),
            Some(TimeUnit::Microseconds) => count.div_euclid(1_000_000),
            Some(TimeUnit::Nanoseconds) => count.div_euclid(1_000_000_000),
            Some(TimeUnit::NtpSeconds) => count - NTP_EPOCH_SECONDS,
            Some(TimeUnit::Minutes | TimeUnit::Hours | TimeUnit::SpreadsheetDays | TimeUnit::Days) => return None,
        })
    }

    fn coarse(&self, count: f64) -> Result<Time, &'static str> {
        // A spreadsheet rounds the fraction, so the nearest second is the one that was meant.
        let seconds = |count: f64, each: i64| (count * each as f64).round() as i64;
        match self.unit {
            Some(TimeUnit::Minutes) => self.counted(seconds(count, 60)),
            Some(TimeUnit::Hours) => self.counted(seconds(count, 3_600)),
            Some(TimeUnit::Days) => self.local(seconds(count, DAY_SECONDS)),
            _ => self.placed(Clock::Local(seconds(count - SPREADSHEET_EPOCH_DAY, DAY_SECONDS))),
        }
    }

    /// From the seconds since 1970 by a local clock, which is taken for UTC unless there is a zone.
    pub(crate) fn local(&self, local: i64) -> Result<Time, &'static str> {
        self.zone.as_ref().map_or(seconds(local), |zone| zone.to_utc(local))
    }

    /// From seconds since 1970 that do not say by which clock. Some give a zone because theirs are local, and others
    /// because the calls were made there, so to apply it would be as wrong as to ignore it.
    #[inline]
    pub(crate) fn counted(&self, count: i64) -> Result<Time, &'static str> {
        match (&self.zone, self.epoch) {
            (Some(zone), None) if !zone.is_utc() => Err(NO_EPOCH),
            (zone, Some(Epoch::Local)) => zone.as_ref().ok_or(NO_ZONE)?.to_utc(count),
            _ => seconds(count),
        }
    }

    fn expected_for(&self, text: &str) -> &'static str {
        let is_clock = |pattern| NaiveTime::parse_from_str(text, pattern).is_ok();
        if ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S%.f %p", "%I:%M %p"].into_iter().any(is_clock) {
            "a whole time, but only a time of day (name the field that has its date with --date)"
        } else {
            self.expected()
        }
    }

    /// Why a number that can be read as a time is most unlikely to be meant so. A count of days is not doubted
    /// `in_file`, where the other rows show whether it is a counter's. A date with an hour is doubted only `in_file`, since from 2033 on it is
    /// also a present time, which a feed must not set aside.
    pub(crate) fn doubt(&self, count: i128, in_file: bool) -> Option<&'static str> {
        match self.unit {
            _ if self.pattern.is_some() => None,
            None if is_date(count) || (in_file && count % 100 < 24 && is_date(count / 100)) => Some(
                "Unix seconds: it looks like a date (give --time-format \"%Y%m%d\" or \"%Y%m%d%H\", or --time-unit \
                 seconds if it is not)",
            ),
            None if !in_file => small_count_resemblance(count),
            None if in_file && is_short_date_and_time(count) => Some(
                "Unix seconds: it looks like a date and a time (give --time-format \"%y%m%d%H%M\", or --time-unit seconds \
                 if it is not)",
            ),
            None if in_file && PRESENT_NTP_SECONDS.contains(&count) => Some(
                "Unix seconds: it looks like seconds since 1900 (give --time-unit ntp-seconds, or --time-unit seconds if \
                 the 2090s are right)",
            ),
            None | Some(TimeUnit::Seconds) => None,
            Some(unit) if unit.is_coarse() => None,
            Some(_) => {
                let is_early = |seconds| (0..MODERN_SECONDS.start).contains(&seconds);
                resemblance(count).filter(|_| self.seconds_in(count).is_some_and(is_early))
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

fn lacks_zero(digits: &str, width: usize) -> bool {
    digits.len() + 1 == width && whole_number(digits.as_bytes()).is_some()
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

/// What a count before 1980 is, if it is a minute, an hour, a day or a month, and not a counter.
pub(crate) fn small_count_resemblance(count: i128) -> Option<&'static str> {
    Some(if UNIX_DAYS.contains(&count) {
        "Unix seconds: it looks like days since 1970 (give --time-unit days, or --time-unit seconds if 1970 is right)"
    } else if SPREADSHEET_DAYS.contains(&count) {
        "Unix seconds: it looks like a spreadsheet's count of days (give --time-unit spreadsheet-days, or --time-unit \
         seconds if 1970 is right)"
    } else if UNIX_HOURS.contains(&count) {
        "Unix seconds: it looks like hours since 1970 (give --time-unit hours, or --time-unit seconds if 1970 is right)"
    } else if UNIX_MINUTES.contains(&count) {
        "Unix seconds: it looks like minutes since 1970 (give --time-unit minutes, or --time-unit seconds if 1970 is right)"
    } else if JULIAN_DAYS.contains(&count) {
        "Unix seconds: it looks like a Julian day. Export it as a date and a time (give --time-unit seconds if 1970 is right)"
    } else if is_date(count) {
        "Unix seconds: it looks like a date (give --time-format \"%Y%m%d\", or --time-unit seconds if 1970 is right)"
    } else if YEARS.contains(&(count / 100)) && (1..=12).contains(&(count % 100)) {
        "Unix seconds: it looks like a month without its day (give the field with the whole time, or \
         --time-unit seconds if 1970 is right)"
    } else if YEARS.contains(&(2000 + count / 10_000)) && is_date(20_000_000 + count) {
        "Unix seconds: it looks like a date (give --time-format \"%y%m%d\", or --time-unit seconds if 1970 is right)"
    } else if YEARS.contains(&(count / 1000)) && (1..=366).contains(&(count % 1000)) {
        "Unix seconds: it looks like a year and its day (give --time-format \"%Y%j\", or --time-unit seconds if 1970 is right)"
    } else {
        return None;
    })
}

/// Whether the digits are a minute like 2605140815. Those before 2022 would also be Unix seconds of the 2030s.
fn is_short_date_and_time(count: i128) -> bool {
    count >= 2_200_000_000 && is_date(20_000_000 + count / 10_000) && count / 100 % 100 < 24 && count % 100 < 60
}

/// Whether the digits are a day from 1990 to 2049, like 20260514.
fn is_date(count: i128) -> bool {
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

/// A time in any form that needs no pattern.
fn usual_clock(edition: Edition, text: &str) -> Option<Clock> {
    let plain = without_decoration(text);
    let abbreviated = || ABBREVIATED_PATTERNS.iter().find_map(|pattern| pattern.read(text));
    let usual = USUAL_PATTERNS.iter().find_map(|pattern| pattern.read(&plain)).or_else(|| as_in_mail(text));
    usual.or_else(|| abbreviated().filter(|_| edition == Edition::Present))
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
    Some(Clock::AtOffset(time.timestamp(), 0))
}

pub(crate) const OUT_OF_RANGE: &str = "a time from 1970 to 2106";

pub(crate) fn seconds(unix_seconds: i64) -> Result<Time, &'static str> {
    unix_seconds.try_into().map_err(|_| OUT_OF_RANGE)
}
