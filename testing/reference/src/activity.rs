//! Callers' activities, as `docs/reference/call-fields.md` defines them. Nothing is capped until they are read.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::{ActivityContents, Bucket, CallKind, Edge, Fields, Link, RecentCall, Time, VertexId};

use crate::graph::Window;

/// The country codes of E.164 that have fewer than three digits.
const SHORT_COUNTRY_CODES: [&str; 46] = [
    "1", "7", "20", "27", "30", "31", "32", "33", "34", "36", "39", "40", "41", "43", "44", "45", "46", "47", "48",
    "49", "51", "52", "53", "54", "55", "56", "57", "58", "60", "61", "62", "63", "64", "65", "66", "81", "82", "84",
    "86", "90", "91", "92", "93", "94", "95", "98",
];

/// Every caller's tallies, links and whole calls, in no order. What has ended lingers until its caller's next call.
#[derive(Clone, Debug, Default)]
pub(crate) struct Activities(BTreeMap<VertexId, ActivityContents>);

impl Activities {
    /// Takes over a caller's activity from a checkpoint.
    pub(crate) fn resume(&mut self, caller: VertexId, contents: ActivityContents) {
        self.0.insert(caller, contents);
    }

    pub(crate) fn add(&mut self, window: Window, Edge { src, dst, time, .. }: Edge, fields: Fields) {
        let Fields { duration, kind, is_answered, imei, cell } = fields;
        let activity = self.0.entry(src).or_default();
        let day = window.rounded(src, time);
        if activity.buckets.iter().all(|(other, _)| *other != day) {
            activity.buckets.push((day, Bucket::default()));
        }
        let call = RecentCall { time, dst, duration, kind, is_answered };
        activity.buckets.iter_mut().filter(|(other, _)| *other == day).for_each(|(_, it)| tally(it, src, call));
        for (links, value) in [(&mut activity.handsets, imei), (&mut activity.cells, cell)] {
            match links.iter_mut().find(|link| link.value == value) {
                Some(link) => link.time = link.time.max(day),
                None if value == 0 => {}
                None => links.push(Link { value, time: day }),
            }
        }
        // A busy caller's calls are looked through only as often as their list would have to grow.
        if activity.recent.len() == activity.recent.capacity() {
            remove_ended(activity, window, src);
            activity.recent.reserve(activity.recent.len());
        }
        activity.recent.push(call);
    }

    /// Leaves out whatever has a time that `is_dropped`. What the caps have left out by then does not come back.
    pub(crate) fn forget(&mut self, window: Window, src: VertexId, is_dropped: impl Fn(Time) -> bool) {
        let Some(activity) = self.0.get_mut(&src) else { return };
        *activity = capped(std::mem::take(activity), window, src);
        activity.buckets.retain(|(day, _)| !is_dropped(*day));
        activity.handsets.retain(|link| !is_dropped(link.time));
        activity.cells.retain(|link| !is_dropped(link.time));
        activity.recent.retain(|call| !is_dropped(call.time));
        activity.forgotten.retain(|(day, _)| !is_dropped(*day));
    }

    /// Counts calls that a forget has taken from a caller's edges, if it has tallies of that day. They keep it a vertex.
    pub(crate) fn count_forgotten(&mut self, src: VertexId, day: Time, calls: u32) {
        if let Some(activity) = self.0.get_mut(&src).filter(|it| it.buckets.iter().any(|(other, _)| *other == day)) {
            let mut by_day = BTreeMap::from_iter(activity.forgotten.drain(..));
            *by_day.entry(day).or_default() += u64::from(calls);
            activity.forgotten.extend(by_day);
        }
    }

    /// The activities that are not empty at the window's stream time.
    pub(crate) fn at(&self, window: Window) -> BTreeMap<VertexId, ActivityContents> {
        let all = self.0.iter().map(|(&src, kept)| (src, capped(kept.clone(), window, src)));
        all.filter(|(_, activity)| *activity != ActivityContents::default()).collect()
    }
}

/// What a cluster has of an activity at the window's stream time.
fn capped(mut activity: ActivityContents, window: Window, src: VertexId) -> ActivityContents {
    remove_ended(&mut activity, window, src);
    activity.buckets.sort_by_key(|(day, _)| *day);
    for (links, most) in [(&mut activity.handsets, 16), (&mut activity.cells, 8)] {
        links.sort_by_key(|link| Reverse((window.end(src, link.time), link.value)));
        links.truncate(most);
        links.sort_by_key(|link| link.value);
    }
    activity.recent.sort_by_key(|it| {
        let is_text = it.kind == CallKind::Sms;
        Reverse((recent_until(window, src, it), it.time, it.dst, it.duration, is_text, it.is_answered))
    });
    activity.recent.truncate(1024);
    activity
}

/// A caller's different handsets, in whatever forms they were logged.
pub(crate) fn handsets(activity: &ActivityContents) -> BTreeSet<u64> {
    activity.handsets.iter().map(|link| handset(link.value)).collect()
}

fn handset(number: u64) -> u64 {
    let printed = number.to_string();
    let digits = if printed.starts_with('1') { format!("0{printed}") } else { printed };
    let padded = format!("{number:015}");
    let is_made_up = padded.len() == 15
        && (&padded[6..9] == "000"
            || &padded[3..8] == "00000"
            || padded[..7] == padded[1..8]
            || padded.starts_with("12345678"));
    match digits.len() {
        14 => {}
        15 if digits.ends_with('0') && !is_made_up => {}
        16 if !is_made_up => {}
        _ => return number,
    }
    let passes_luhn = |imei: &String| {
        let weighted = imei.bytes().zip([1, 2].into_iter().cycle()).map(|(digit, weight)| (digit - b'0') * weight);
        weighted.map(|it| it / 10 + it % 10).sum::<u8>() % 10 == 0
    };
    let imei = (0..10).map(|last| format!("{}{last}", &digits[..14])).find(passes_luhn);
    imei.and_then(|imei| imei.parse().ok()).expect("one last digit fits")
}

fn tally(bucket: &mut Bucket, src: VertexId, call: RecentCall) {
    bucket.records_by_hour[(call.time % 86_400 / 3600) as usize] += 1;
    bucket.seconds += u64::from(call.duration);
    match (call.kind, call.is_answered, call.duration) {
        (CallKind::Sms, ..) => bucket.texts += 1,
        (CallKind::Voice, false, _) => bucket.unanswered += 1,
        (CallKind::Voice, true, 0..10) => bucket.short_calls += 1,
        (CallKind::Voice, true, _) => {}
    }
    if call.kind == CallKind::Voice && country(src) != country(call.dst) {
        bucket.international_calls += 1;
        bucket.international_seconds += u64::from(call.duration);
        bucket.longest_international = bucket.longest_international.max((call.duration, call.dst));
    }
}

fn country(number: VertexId) -> String {
    let mut digits = number.to_string();
    let short = SHORT_COUNTRY_CODES.iter().find(|code| digits.len() >= 3 && digits.starts_with(**code));
    digits.truncate(short.map_or(3, |code| code.len()));
    digits
}

fn recent_until(window: Window, src: VertexId, call: &RecentCall) -> u64 {
    (u64::from(call.time) + u64::from(call.duration) + 3600).min(window.end(src, call.time))
}

fn remove_ended(activity: &mut ActivityContents, window: Window, src: VertexId) {
    let counts = |time: Time| !window.has_reached(window.end(src, time));
    activity.buckets.retain(|(day, _)| counts(*day));
    activity.forgotten.retain(|(day, _)| counts(*day));
    activity.handsets.retain(|link| counts(link.time));
    activity.cells.retain(|link| counts(link.time));
    activity.recent.retain(|call| !window.has_reached(recent_until(window, src, call)));
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix;

    use super::*;

    #[test]
    fn the_engine_knows_a_handset_by_the_same_number() {
        let round = (0..20).flat_map(|power| {
            [1, 2, 35, 352_099, 11_111_111, 12_345_678, 99_999_999].map(|it| 10_u64.pow(power).saturating_mul(it))
        });
        let near_round = round.flat_map(|number| number.saturating_sub(20)..number.saturating_add(20));
        for number in (0..50_000).map(|seed| mix(seed) >> (seed % 30)).chain(near_round) {
            assert_eq!(handset(number), Fields::handset(number), "{number}");
        }
    }
}
