//! From what a local clock showed to Unix seconds.

use chrono::FixedOffset;
use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use tidewater_model::Time;

use crate::time::{OUT_OF_RANGE, seconds};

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

    /// What [`Self::named`] or [`Self::at_offset`] makes the same zone of.
    pub(crate) fn name(&self) -> String {
        let offset = || FixedOffset::east_opt(self.0.to_fixed_offset().ok()?.seconds()).map(|it| it.to_string());
        offset().or_else(|| self.0.iana_name().map(String::from)).unwrap_or_default()
    }

    pub(crate) fn rules(&self) -> &TimeZone {
        &self.0
    }

    /// Whether its clocks have shown UTC ever since 1970.
    pub(crate) fn is_utc(&self) -> bool {
        let epoch = Timestamp::UNIX_EPOCH;
        self.0.to_offset(epoch) == Offset::UTC && self.0.following(epoch).all(|it| it.offset() == Offset::UTC)
    }

    /// From the seconds since 1970 by this zone's clock.
    pub(crate) fn to_utc(&self, local: i64) -> Result<Time, &'static str> {
        if let Ok(offset) = self.0.to_fixed_offset() {
            return seconds(local.saturating_sub(offset.seconds().into()));
        }
        match self.offsets_at(local)? {
            AmbiguousOffset::Unambiguous { offset } => seconds(local - i64::from(offset.seconds())),
            AmbiguousOffset::Gap { .. } => Err("a time in that zone, whose clocks skipped it when they went forward"),
            AmbiguousOffset::Fold { .. } => Err(
                "one time: it is ambiguous, since that zone's clocks went back and showed it twice (add its offset)",
            ),
        }
    }

    /// How many seconds its clocks were ahead of UTC, if they showed this time under this abbreviation, such as `CEST`.
    pub(crate) fn offset_called(&self, abbreviation: &str, local: i64) -> Option<i32> {
        let offsets = match self.offsets_at(local).ok()? {
            AmbiguousOffset::Unambiguous { offset } => [offset; 2],
            AmbiguousOffset::Fold { before, after } => [before, after],
            AmbiguousOffset::Gap { .. } => return None,
        };
        let is_called = |offset: &i32| {
            Timestamp::from_second(local - i64::from(*offset))
                .is_ok_and(|time| self.0.to_offset_info(time).abbreviation().eq_ignore_ascii_case(abbreviation))
        };
        // Moscow's clocks once went back and kept their abbreviation.
        let mut called = offsets.into_iter().map(Offset::seconds).filter(is_called);
        called.next().filter(|first| called.all(|other| other == *first))
    }

    fn offsets_at(&self, local: i64) -> Result<AmbiguousOffset, &'static str> {
        let clock = Offset::UTC.to_datetime(Timestamp::from_second(local).map_err(|_| OUT_OF_RANGE)?);
        Ok(self.0.to_ambiguous_timestamp(clock).offset())
    }
}
