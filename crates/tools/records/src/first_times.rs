//! Noticing from its first calls that a file's times are numbers, but not the Unix times that they are read as.
//!
//! A graph may count its times from 1, and then passes through every such number. So a file is judged by how it begins,
//! and refused whole, rather than losing the rows that happen to look odd. Only if it has real times is a
//! day among them, or a count of another unit, a bad row.

use std::collections::BTreeSet;

use tidewater_model::Time;

use crate::mapping::{FIELDS, TIME, Value};
use crate::time::{PLAUSIBLE_TIME_MIN, small_count_resemblance};
use crate::{Flaw, Mapping, TimeUnit};

/// A file with more different times than this, and never the same one twice running, is taken for a counter's.
const DAYS_MAX: usize = 100;

/// Watches the calls of one file until their times are beyond doubt.
#[derive(Default)]
pub(crate) enum FirstTimes {
    #[default]
    Unseen,
    /// All so far look like days.
    Doubtful {
        last: i128,
        days: BTreeSet<i128>,
        /// What is wrong with the first, if they are.
        flaw: Flaw,
    },
    /// The first is written to so many seconds.
    Real { grain: Time },
    /// They are a counter's, or do not matter.
    Trusted,
}

/// What a time spoils.
pub(crate) enum Spoilt {
    Row(Flaw),
    File(Flaw),
}

impl FirstTimes {
    /// Whether a call with this time must be [checked](Self::check).
    #[inline]
    pub(crate) fn doubts(&self, time: Time) -> bool {
        match self {
            // It stands in for a time that is not known, and shows nothing.
            _ if time == 0 => false,
            Self::Unseen | Self::Doubtful { .. } => true,
            Self::Real { .. } => time < PLAUSIBLE_TIME_MIN,
            Self::Trusted => false,
        }
    }

    /// Takes the values of a good row, the time that they were read as, and the file's columns if it has any.
    pub(crate) fn check(
        &mut self,
        mapping: &Mapping,
        values: [Value<'_>; FIELDS],
        time: Time,
        columns: &[String],
    ) -> Result<(), Spoilt> {
        match self {
            Self::Unseen => mapping.check_time(values, true).map_err(Spoilt::File)?,
            Self::Real { .. } => mapping.check_time(values, true).map_err(Spoilt::Row)?,
            Self::Doubtful { .. } | Self::Trusted => {}
        }
        let is_guessed =
            mapping.time_format.unit.is_none_or(TimeUnit::is_fine) && mapping.time_format.pattern.is_none();
        let count = mapping.time_count(values).filter(|_| is_guessed);
        let resemblance = |count| time_of_day_resemblance(count, columns).or(small_count_resemblance(count));
        let day = count.zip(count.and_then(resemblance).map(|expected| mapping.invalid_time(expected)));
        let is_real = time >= PLAUSIBLE_TIME_MIN;
        // Days have the time as a fraction, or else come again and again, and a counter does neither.
        let has_fraction = matches!(values[TIME], Value::Text(text) if text.contains(&b'.') || text.contains(&b','));
        match (&mut *self, day) {
            (Self::Real { .. }, day) => return day.map_or(Ok(()), |(_, flaw)| Err(Spoilt::Row(flaw))),
            (_, Some((_, flaw))) if has_fraction => return Err(Spoilt::File(flaw)),
            (Self::Doubtful { last, .. }, Some((day, flaw))) if day == *last => return Err(Spoilt::File(flaw)),
            (Self::Doubtful { last, days, .. }, Some((day, _))) => {
                *last = day;
                days.extend((days.len() <= DAYS_MAX).then_some(day));
            }
            (_, Some((day, flaw))) => *self = Self::Doubtful { last: day, days: [day].into(), flaw },
            (Self::Doubtful { flaw, .. }, None) if is_real => return Err(Spoilt::File(flaw.clone())),
            (_, None) => *self = if is_real { Self::Real { grain: mapping.time_grain(values) } } else { Self::Trusted },
        }
        Ok(())
    }

    /// Judges a file that has ended.
    pub(crate) fn finish(&self) -> Result<(), Flaw> {
        match self {
            Self::Doubtful { days, flaw, .. } if days.len() <= DAYS_MAX => Err(flaw.clone()),
            _ => Ok(()),
        }
    }
}

/// A count like 91520 is hours, minutes and seconds, if a column beside it has the date.
fn time_of_day_resemblance(count: i128, columns: &[String]) -> Option<&'static str> {
    let is_clock = (1..240_000).contains(&count) && count / 100 % 100 < 60 && count % 100 < 60;
    (is_clock && columns.iter().any(|name| name.to_lowercase().contains("date"))).then_some(
        "Unix seconds: it looks like a time of day (name the field that has its date with --date, and give a pattern \
         for both, such as --time-format \"%Y%m%d %H%M%S\". Or give --time-unit seconds if 1970 is right)",
    )
}
