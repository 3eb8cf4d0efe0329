//! Noticing from its first calls that a file's times are numbers, but not the Unix times that they are read as.
//!
//! A graph may count its times from 1, and then passes through every such number. So a file is judged by how it begins,
//! and refused whole, rather than losing the rows that happen to look odd.

use std::ops::Range;

use crate::mapping::{FIELDS, Value};
use crate::time::is_date;
use crate::{Flaw, Mapping};

/// The years in which a count is taken for a date.
const YEARS: Range<i128> = 2010..2035;
/// The same years, as a spreadsheet counts days and as astronomers and SQLite do.
const SPREADSHEET_DAYS: Range<i128> = 40_179..49_310;
const JULIAN_DAYS: Range<i128> = 2_455_197..2_464_328;

/// Watches the calls of one file until their times are beyond doubt.
#[derive(Default)]
pub(crate) struct FirstTimes {
    previous: Option<i128>,
    is_settled: bool,
}

impl FirstTimes {
    #[inline]
    pub(crate) fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// Takes the values of the next good row.
    pub(crate) fn check(&mut self, mapping: &Mapping, values: [Value<'_>; FIELDS]) -> Result<(), Flaw> {
        if self.previous.is_none() {
            mapping.check_time(values, true)?;
        }
        let is_guessed = mapping.time_format.unit.is_none() && mapping.time_format.pattern.is_none();
        let count = mapping.time_count(values).filter(|_| is_guessed);
        let Some((day, expected)) = count.zip(count.and_then(resemblance)) else {
            self.is_settled = true;
            return Ok(());
        };
        // Days have the time as a fraction, or else come again and again, and a counter does neither.
        let has_fraction = matches!(values[3], Value::Text(text) if text.contains(&b'.') || text.contains(&b','));
        if has_fraction || self.previous.replace(day) == Some(day) {
            return Err(mapping.invalid_time(expected));
        }
        Ok(())
    }
}

/// What a small count is, if it turns out to be a day or a month and not a counter.
fn resemblance(count: i128) -> Option<&'static str> {
    Some(if SPREADSHEET_DAYS.contains(&count) {
        "Unix seconds: it looks like a spreadsheet's count of days (give --time-unit spreadsheet-days, or --time-unit \
         seconds if 1970 is right)"
    } else if JULIAN_DAYS.contains(&count) {
        "Unix seconds: it looks like a Julian day. Export it as a date and a time (give --time-unit seconds if 1970 is right)"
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
