//! Mistakes in the fields of calls that no single row shows: a misspelt member of JSON, and durations in another unit
//! or notation. Fields cannot be corrected once they are imported, so such a file is refused whole.

use crate::decimal::{may_be_thousands, split_fraction};
use crate::mapping::Value;
use crate::{Error, FieldMapping};

/// The longest duration that is kept, which is over 18 hours.
const SECONDS_MAX: u64 = u16::MAX as u64;
/// A call or two may really have been left open for longer.
const TOO_LONG_CALLS_MIN: u64 = 3;
/// And as many may have lasted under a second.
const SHORT_CALLS_MIN: u64 = 3;
/// Nearly three hours. Most calls last for more milliseconds than this, even in a campaign that has none of a minute.
pub(crate) const HOURS_LONG: u16 = 10_000;
/// Fewer calls may all really be that long.
const HOURS_LONG_CALLS_MIN: u64 = 10;

/// What one good row shows of its file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Signs {
    /// For each of the five fields, whether it is named and the record has no such member, not even a null.
    pub lacks: [bool; FieldMapping::COUNT],
    pub duration: Option<DurationSigns>,
    /// Which of its ends, if any, is bare digits that were read as a national number.
    pub national_end: Option<u8>,
}

/// Of a duration that is not 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DurationSigns {
    is_too_long: bool,
    is_hours_long: bool,
    is_whole_thousands: bool,
    is_under_a_second: bool,
    notation: Notation,
}

/// What a duration shows of whether its writer groups thousands with a point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Notation {
    /// Like `74` or `12,5`, which a writer of a point and three decimals would not have written.
    ShortWithoutPoint,
    /// Like `1.234`.
    MaybeGrouped,
    /// Like `86.400`, which as thousands is a call that was left open, and so proves nothing.
    HardlyGrouped,
    /// Like `1234` or `1.5`, or not written as text at all.
    Ungrouped,
}

impl DurationSigns {
    /// Only CSV may be `is_localised`.
    #[inline]
    pub(crate) fn of(value: Value<'_>, is_localised: bool) -> Option<Self> {
        let (text, (seconds, fraction)) = match value {
            Value::Text(text) => (text, split_fraction(text)?),
            Value::Integer(seconds) => (&[][..], (seconds.try_into().ok()?, &[][..])),
            Value::Missing | Value::Timestamp { .. } => return None,
        };
        let notation = match seconds {
            _ if !is_localised => Notation::Ungrouped,
            ..1000 if !text.contains(&b'.') => Notation::ShortWithoutPoint,
            _ if !may_be_thousands(text) => Notation::Ungrouped,
            _ if seconds * 1000 <= SECONDS_MAX => Notation::MaybeGrouped,
            _ => Notation::HardlyGrouped,
        };
        let is_whole_thousands = seconds > 0 && seconds.is_multiple_of(1000);
        let (is_too_long, is_hours_long) = (seconds > SECONDS_MAX, seconds >= HOURS_LONG.into());
        let signs = Self { is_too_long, is_hours_long, is_whole_thousands, is_under_a_second: seconds == 0, notation };
        (seconds > 0 || fraction.len() > 1 || matches!(fraction, [b'1'..=b'9'])).then_some(signs)
    }
}

/// The signs of a file's good rows.
#[derive(Clone, Default)]
pub(crate) struct Survey {
    /// The members that every row so far lacks.
    lacks: Option<[bool; FieldMapping::COUNT]>,
    durations: u64,
    too_long: u64,
    hours_long: u64,
    whole_thousands: u64,
    under_a_second: u64,
    short_without_point: u64,
    maybe_grouped: u64,
    has_ungrouped: bool,
}

impl Survey {
    #[inline]
    pub(crate) fn add(&mut self, signs: Signs) {
        let lacks = self.lacks.get_or_insert(signs.lacks);
        lacks.iter_mut().zip(signs.lacks).for_each(|(all, this)| *all &= this);
        if let Some(DurationSigns { is_too_long, is_hours_long, is_whole_thousands, is_under_a_second, notation }) =
            signs.duration
        {
            self.durations += 1;
            self.too_long += u64::from(is_too_long);
            self.hours_long += u64::from(is_hours_long);
            self.whole_thousands += u64::from(is_whole_thousands);
            self.under_a_second += u64::from(is_under_a_second);
            self.short_without_point += u64::from(notation == Notation::ShortWithoutPoint);
            self.has_ungrouped |= notation == Notation::Ungrouped;
            self.maybe_grouped += u64::from(notation == Notation::MaybeGrouped);
        }
    }

    /// Judges a file that has been read to its end.
    pub(crate) fn check(&self, fields: &FieldMapping) -> Result<(), Error> {
        let named = fields.names().into_iter().zip(FieldMapping::OPTIONS).zip(self.lacks.unwrap_or_default());
        if let Some(((name, option), _)) = named.into_iter().find(|&(_, is_lacking)| is_lacking) {
            return Err(Error::NoMember { name: name.unwrap_or_default().into(), option });
        }
        if fields.duration_unit.is_some() {
            return Ok(());
        }
        let Self { durations, too_long, whole_thousands, short_without_point, maybe_grouped, .. } = *self;
        let name = || fields.duration.clone().unwrap_or_default();
        let are_many_too_long = too_long >= TOO_LONG_CALLS_MIN && too_long > durations / 10;
        let are_scaled = too_long > 0 && durations > 1 && whole_thousands == durations;
        let are_most_hours_long = self.hours_long >= HOURS_LONG_CALLS_MIN && self.hours_long > durations / 2;
        if are_many_too_long || are_scaled || are_most_hours_long {
            return Err(Error::DurationUnit(name()));
        }
        if durations >= SHORT_CALLS_MIN && self.under_a_second == durations {
            return Err(Error::DurationFractions(name()));
        }
        if short_without_point.min(maybe_grouped) > 0 && !self.has_ungrouped {
            return Err(Error::DurationNotation(name()));
        }
        Ok(())
    }
}
