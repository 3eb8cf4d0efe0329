//! The features of `suspicion` that come from the fields of calls, straight from `docs/reference/scoring.md`.

use std::collections::BTreeSet;

use tidewater_model::{ActivityContents, Bucket, Time, VertexId};

/// A handset with more users than this is junk, and is shared with nobody.
pub(crate) const HANDSET_USERS_MAX: usize = 1024;

/// What a subscriber sees of one other user of a handset.
#[derive(Clone, Copy)]
pub(crate) struct OtherUser {
    pub flagged: bool,
    pub suspect: bool,
}

/// One subscriber's activity, with what else its features depend on.
#[derive(Clone, Copy)]
pub(crate) struct Caller<'a> {
    pub id: VertexId,
    pub activity: &'a ActivityContents,
    pub window: Time,
    /// The model's prefixes, joined by `+`.
    pub costly: &'a str,
}

impl Caller<'_> {
    /// `None` if the name is not that of a feature of a subscriber's own activity.
    pub(crate) fn feature(self, name: &str) -> Option<u64> {
        let buckets = || self.activity.buckets.iter().map(|(_, bucket)| bucket);
        let sum = |figure: fn(&Bucket) -> u64| buckets().map(figure).sum::<u64>();
        let most = |figure: fn(&Bucket) -> u64| buckets().map(figure).max().unwrap_or(0);
        let hours = || buckets().flat_map(|it| it.records_by_hour).map(u64::from);
        let in_hours = |first: usize, count: usize| {
            let in_hour = |hour: usize| buckets().map(|it| u64::from(it.records_by_hour[hour % 24])).sum::<u64>();
            (first..first + count).map(in_hour).sum::<u64>()
        };
        let shifts = || (0..24).map(|first| in_hours(first, 8));
        let records = || hours().sum::<u64>();
        let voice_calls = || records() - sum(|it| it.texts);
        let answered = || voice_calls() - sum(|it| it.unanswered);
        let seconds = sum(|it| it.seconds);
        let busiest_day = || most(|it| it.records_by_hour.iter().copied().map(u64::from).sum());
        let active_hours = || hours().filter(|&count| count > 0).count() as u64;
        let abroad = || buckets().filter(|it| it.international_calls > 0);
        let abroad_calls = sum(|it| it.international_calls);
        let abroad_seconds = sum(|it| it.international_seconds);
        let costly = || abroad().filter(|it| self.is_costly(it.longest_international.1));
        let costly_seconds = || costly().map(|it| it.international_seconds).sum();
        Some(match name {
            "has_fields" => 1,
            "voice_calls" => scaled(voice_calls()),
            "seconds" => scaled(seconds),
            "texts" => scaled(sum(|it| it.texts)),
            "text_share" => share(sum(|it| it.texts), records()),
            "unanswered" => scaled(sum(|it| it.unanswered)),
            "unanswered_share" => share(sum(|it| it.unanswered), voice_calls()),
            "short_share" if seconds == 0 => 0,
            "short_share" => share(sum(|it| it.short_calls), answered()),
            "mean_seconds" => scaled(seconds / answered().max(1)),
            "handsets" => crate::activity::handsets(self.activity).len() as u64,
            "cells" => self.activity.cells.len() as u64,
            "days" => buckets().count() as u64,
            "span_days" => {
                let times = || self.activity.buckets.iter().map(|&(time, _)| time);
                let between = times().max().unwrap_or(0) - times().min().unwrap_or(0);
                1 + u64::from(between.div_ceil(self.window.div_ceil(7)))
            }
            "busiest_day" => scaled(busiest_day()),
            "busiest_day_share" => share(busiest_day(), records()),
            "busiest_hour" => scaled(hours().max().unwrap_or(0)),
            "busiest_hour_share" => share(hours().max().unwrap_or(0), records()),
            "active_hours" => scaled(active_hours()),
            "hourly_records" => scaled(4 * records() / active_hours().max(1)),
            "hourly_seconds" => scaled(seconds / active_hours().max(1)),
            "hours_of_day" => (0..24).filter(|&hour| in_hours(hour, 1) > 0).count() as u64,
            "quiet_share" => share(shifts().min()?, records()),
            "shift_share" => share(shifts().max()?, records()),
            "abroad_calls" => scaled(abroad_calls),
            "abroad_share" => share(abroad_calls, voice_calls()),
            "abroad_seconds" => scaled(abroad_seconds),
            "abroad_seconds_share" => share(abroad_seconds, seconds),
            "abroad_mean_seconds" => scaled(abroad_seconds / abroad_calls.max(1)),
            "abroad_longest" => scaled(most(|it| it.longest_international.0.into())),
            "abroad_days" => abroad().count() as u64,
            "abroad_busiest_day" => scaled(most(|it| it.international_seconds)),
            "abroad_busiest_day_share" => share(most(|it| it.international_seconds), abroad_seconds),
            "abroad_callees" => BTreeSet::from_iter(abroad().map(|it| it.longest_international.1)).len() as u64,
            "costly_seconds" => scaled(costly_seconds()),
            "costly_share" => share(costly_seconds(), seconds),
            "costly_number" => self.is_costly(self.id).into(),
            _ => share(in_hours(name.strip_prefix("utc_")?.strip_suffix("_share")?.parse().ok()?, 4), records()),
        })
    }

    fn is_costly(self, number: VertexId) -> bool {
        let digits = number.to_string();
        self.costly.split_terminator('+').any(|prefix| digits.starts_with(prefix))
    }
}

pub(crate) fn is_of_activity(name: &str) -> bool {
    Caller { id: 0, activity: &ActivityContents::default(), window: 1, costly: "" }.feature(name).is_some()
}

/// `handsets` has the other users of each handset that a subscriber shares. `None` if the feature is not about those.
pub(crate) fn of_handsets(name: &str, handsets: &[Vec<OtherUser>]) -> Option<u64> {
    let each = |test: fn(&OtherUser) -> bool| {
        handsets.iter().map(move |others| rounded(others.iter().filter(|it| test(it)).count() as u64))
    };
    let most = |test| each(test).max().unwrap_or(0);
    Some(match name {
        "shared_handsets" => handsets.len() as u64,
        "handset_sims" => scaled(most(|_| true)),
        "handset_all_sims" => scaled(each(|_| true).sum()),
        "handset_flagged" => scaled(most(|it| it.flagged)),
        "handset_suspects" => scaled(most(|it| it.suspect)),
        "handset_suspect_share" => share(most(|it| it.suspect), most(|_| true)),
        _ => return None,
    })
}

fn rounded(count: u64) -> u64 {
    if count < 16 { count } else { 2 * rounded(count / 2) }
}

fn scaled(count: u64) -> u64 {
    if count < 16 { count } else { (8 + scaled(count / 2)).min(255) }
}

fn share(part: u64, whole: u64) -> u64 {
    100 * part / whole.max(1)
}
