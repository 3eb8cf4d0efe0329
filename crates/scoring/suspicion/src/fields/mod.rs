//! The features that come from the fields of calls: from a subscriber's own activity, and from the handsets that it shares.
//!
//! Only what lasts for the whole window counts, and not the last hour's calls, so a score does not fall an hour after an
//! attack. Every feature is 0 for a subscriber without an activity.

mod busiest_hour;
mod calling;
mod facts;
mod network;

use tidewater_programs::UserCounts;

pub(crate) use self::calling::Calling;
pub(crate) use self::facts::{FieldFacts, FieldTheme, OtherUser};
pub(crate) use self::network::NetworkFields;

pub(crate) const FIELD_FEATURES: usize = 48;
/// The features of shared handsets come last.
const OWN_FEATURES: usize = FIELD_FEATURES - SHARED_FEATURES;
pub(crate) const SHARED_FEATURES: usize = 6;

/// What model files call the features, in order, under the themes of their reasons.
pub(crate) const NAMES: [(FieldTheme, &[&str]); 8] = [
    (FieldTheme::Traffic, &["has_fields", "voice_calls", "seconds", "texts", "text_share"]),
    (FieldTheme::Answers, &["unanswered", "unanswered_share", "short_share", "mean_seconds"]),
    (FieldTheme::Equipment, &["handsets", "cells"]),
    (
        FieldTheme::Bursts,
        &[
            "days",
            "span_days",
            "busiest_day",
            "busiest_day_share",
            "busiest_hour",
            "busiest_hour_share",
            "active_hours",
            "hourly_records",
            "hourly_seconds",
        ],
    ),
    (
        FieldTheme::Hours,
        &[
            "hours_of_day",
            "quiet_share",
            "shift_share",
            "utc_00_share",
            "utc_04_share",
            "utc_08_share",
            "utc_12_share",
            "utc_16_share",
            "utc_20_share",
        ],
    ),
    (
        FieldTheme::Abroad,
        &[
            "abroad_calls",
            "abroad_share",
            "abroad_seconds",
            "abroad_seconds_share",
            "abroad_mean_seconds",
            "abroad_longest",
            "abroad_days",
            "abroad_busiest_day",
            "abroad_busiest_day_share",
            "abroad_callees",
        ],
    ),
    (FieldTheme::Costly, &["costly_seconds", "costly_share", "costly_number"]),
    (
        FieldTheme::SharedHandsets,
        &[
            "shared_handsets",
            "handset_sims",
            "handset_all_sims",
            "handset_flagged",
            "handset_suspect_share",
            "handset_suspects",
        ],
    ),
];

/// A byte for each feature, in the order of [`NAMES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FieldFeatures(pub [u8; FIELD_FEATURES]);

impl FieldFeatures {
    /// Those of a subscriber without an activity.
    pub const NONE: Self = Self([0; FIELD_FEATURES]);

    /// Those of a subscriber that shares no handset.
    #[inline]
    pub fn of(calling: &Calling) -> Self {
        let records = calling.records();
        let voice_calls = calling.voice_calls();
        let answered = calling.answered();
        // Calls whose records have no durations count as answered, and as lasting no time.
        let short_calls = if calling.seconds == 0 { 0 } else { calling.short_calls };
        let shifts = calling.shifts();
        let utc_share = |hour: usize| share(calling.records_by_hour[hour..hour + 4].iter().sum(), records);
        let own: [u8; OWN_FEATURES] = [
            1,
            scaled(voice_calls),
            scaled(calling.seconds),
            scaled(calling.texts),
            share(calling.texts, records),
            scaled(calling.unanswered),
            share(calling.unanswered, voice_calls),
            share(short_calls, answered),
            mean(calling.seconds, answered),
            scaled(calling.handsets),
            scaled(calling.cells),
            scaled(calling.days),
            scaled(calling.span_days),
            scaled(calling.busiest_day),
            share(calling.busiest_day, records),
            scaled(calling.busiest_hour),
            share(calling.busiest_hour, records),
            scaled(calling.active_hours),
            mean(4 * records, calling.active_hours),
            mean(calling.seconds, calling.active_hours),
            calling.hours_of_day() as u8,
            share(shifts.into_iter().fold(u64::MAX, u64::min), records),
            share(shifts.into_iter().fold(0, u64::max), records),
            utc_share(0),
            utc_share(4),
            utc_share(8),
            utc_share(12),
            utc_share(16),
            utc_share(20),
            scaled(calling.abroad_calls),
            share(calling.abroad_calls, voice_calls),
            scaled(calling.abroad_seconds),
            share(calling.abroad_seconds, calling.seconds),
            mean(calling.abroad_seconds, calling.abroad_calls),
            scaled(calling.abroad_longest),
            scaled(calling.abroad_days),
            scaled(calling.abroad_busiest_day),
            share(calling.abroad_busiest_day, calling.abroad_seconds),
            scaled(calling.abroad_callees),
            scaled(calling.costly_seconds),
            share(calling.costly_seconds, calling.seconds),
            calling.is_costly_number.into(),
        ];
        let mut features = Self::NONE;
        features.0[..OWN_FEATURES].copy_from_slice(&own);
        features
    }

    /// The same, given the other users of each handset that the subscriber shares.
    #[inline]
    pub fn sharing(mut self, handsets: impl Iterator<Item = UserCounts>) -> Self {
        let mut count = 0;
        let mut all_sims = 0;
        let mut most = UserCounts::default();
        for others in handsets {
            count += 1;
            all_sims += u64::from(others.sims);
            most.sims = most.sims.max(others.sims);
            most.flagged = most.flagged.max(others.flagged);
            most.suspects = most.suspects.max(others.suspects);
        }
        let shared: [u8; SHARED_FEATURES] = [
            scaled(count),
            scaled(most.sims.into()),
            scaled(all_sims),
            scaled(most.flagged.into()),
            share(most.suspects.into(), most.sims.into()),
            scaled(most.suspects.into()),
        ];
        self.0[OWN_FEATURES..].copy_from_slice(&shared);
        self
    }

    /// Whether a suspect uses one of its handsets, which has a subscriber at level 0 scored again.
    #[inline]
    pub fn shares_with_suspect(&self) -> bool {
        let [.., handset_suspects] = self.0;
        handset_suspects > 0
    }
}

/// Exact up to 16, and in eight steps for each doubling from there.
#[inline]
pub(crate) fn scaled(count: u64) -> u8 {
    let dropped = (u64::BITS - count.leading_zeros()).saturating_sub(4);
    (8 * u64::from(dropped) + (count >> dropped)).min(u8::MAX.into()) as u8
}

#[inline]
fn share(part: u64, whole: u64) -> u8 {
    (part.saturating_mul(100) / whole.max(1)).min(100) as u8
}

#[inline]
fn mean(sum: u64, count: u64) -> u8 {
    scaled(sum / count.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hours_of_day_is_the_one_count_that_is_not_scaled() {
        let features = FieldFeatures::of(&Calling { records_by_hour: [1; 24], active_hours: 24, ..Calling::default() });
        let names = NAMES.iter().flat_map(|(_, names)| names.iter().copied());
        let values = std::collections::BTreeMap::from_iter(names.zip(features.0));
        assert_eq!(["hours_of_day", "active_hours", "voice_calls"].map(|name| values[name]), [24, 20, 20]);
    }
}
