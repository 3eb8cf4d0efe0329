//! Noticing from its first calls that a file's times are numbers, but not the Unix times that they are read as.
//!
//! A graph may count its times from 1, and then passes through every such number. So a file is judged by how it begins,
//! and refused whole, rather than losing the rows that happen to look odd.

use std::ops::Range;

use crate::mapping::{FIELDS, Value};
use crate::{Flaw, Mapping};

/// The years 2010 to 2034, as a spreadsheet counts days.
const SPREADSHEET_DAYS: Range<i128> = 40_179..49_310;
const LOOKS_LIKE_DAYS: &str = "Unix seconds: it looks like a spreadsheet's count of days (give --time-unit spreadsheet-days, \
                               or --time-unit seconds if 1970 is right)";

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
        let Some(day) = mapping.time_count(values).filter(|count| is_guessed && SPREADSHEET_DAYS.contains(count))
        else {
            self.is_settled = true;
            return Ok(());
        };
        // Days have the time as a fraction, or else come again and again, and a counter does neither.
        let has_fraction = matches!(values[3], Value::Text(text) if text.contains(&b'.') || text.contains(&b','));
        if has_fraction || self.previous.replace(day) == Some(day) {
            return Err(mapping.invalid_time(LOOKS_LIKE_DAYS));
        }
        Ok(())
    }
}
