//! What a subscriber counts about its contacts, in one pass over them.

use std::sync::LazyLock;

use tidewater_model::Weights;
use tidewater_programs::QuietNeighbours;

use crate::fields::{self, FIELD_FEATURES, FieldFeatures};
use crate::standing::{LEVELS, SUSPECT_LEVEL, Standing};

/// The features of contacts come first, and then those of [fields].
pub(crate) const CONTACT_FEATURES: usize = 80;
pub(crate) const FEATURES: usize = CONTACT_FEATURES + FIELD_FEATURES;
pub(crate) const COMMON_MAX: u32 = 31;
/// More calls than this look the same.
pub(crate) const CALLS_MAX: u64 = 128;
const WARM_CALLS: u64 = 3;
/// A contact at this level is more likely than not to be fraud, by a good margin.
const SURE_LEVEL: u32 = 9;

/// A byte for each feature, in the order of [`names`].
pub(crate) type Features = [u8; FEATURES];

/// The kinds of contact, which overlap.
const KINDS: [&str; 8] = ["all", "warm", "knit", "tight", "heavy", "open", "cold_out", "cold_in"];
/// What is counted for each kind.
const COUNTS: [&str; 5] = ["contacts", "flagged", "suspects", "mean_level", "top_level"];
const OTHERS: [&str; CONTACT_FEATURES - KINDS.len() * COUNTS.len()] = [
    "flagged",
    "level",
    "out_share",
    "mutual_share",
    "cold_out_share",
    "knit_share",
    "closed_share",
    "repeated_share",
    "knit_mutual_share",
    "unknit_mutual_share",
    "cold_out_to_unclosed",
    "warm_out",
    "warm_in",
    "unknit",
    "unclosed",
    "hubs",
    "busy",
    "busy_and_warm",
    "top_common",
    "triangles",
    "clustering",
    "knit_density",
    "top_digits",
    "mean_digits",
    "knit_digits",
    "other_digits",
    "level_by_common",
    "level_by_calls",
    "warm_levels",
    "second_level",
    "sure_suspects",
    "unsuspected",
    "suspect_share",
    "suspect_out_share",
    "suspect_digits",
    "suspect_common",
    "suspect_density",
    "other_common",
    "flagged_common",
    "flagged_top_common",
];

/// What model files call the features.
pub(crate) fn names() -> Vec<String> {
    let by_kind = COUNTS.iter().flat_map(|count| KINDS.map(|kind| format!("{kind}.{count}")));
    let of_fields = fields::NAMES.iter().flat_map(|(_, names)| names.iter().copied());
    by_kind.chain(OTHERS.into_iter().chain(of_fields).map(String::from)).collect()
}

/// The features of some contacts, together with those of their subscriber's fields.
#[inline]
pub(crate) fn with_fields(mut features: Features, fields: &FieldFeatures) -> Features {
    features[CONTACT_FEATURES..].copy_from_slice(&fields.0);
    features
}

/// Whether these are the features of a subscriber that has an activity.
#[inline]
pub(crate) fn has_fields<const COUNT: usize>(features: &[u8; COUNT]) -> bool {
    features[CONTACT_FEATURES] > 0
}

/// The counts that a subscriber can raise without limit by calling more numbers.
pub(crate) const REACH: [&str; 9] = [
    "all.contacts",
    "warm.contacts",
    "heavy.contacts",
    "open.contacts",
    "cold_out.contacts",
    "warm_out",
    "unknit",
    "unclosed",
    "unsuspected",
];
/// The largest callers in any training data are few and mostly lawful, so trees that could see further would learn
/// that calling more makes a number innocent. See `journal/mass-callers.md`.
const REACH_MAX: u8 = 128;

/// The features, with none of [`REACH`] above [`REACH_MAX`].
#[inline]
pub(crate) fn with_reach_capped(features: Features) -> Features {
    static LIMITS: LazyLock<Features> = LazyLock::new(|| {
        let names = names();
        std::array::from_fn(|feature| if REACH.contains(&names[feature].as_str()) { REACH_MAX } else { u8::MAX })
    });
    let mut features = features;
    features.iter_mut().zip(&*LIMITS).for_each(|(feature, &limit)| *feature = limit.min(*feature));
    features
}

/// What a subscriber sees of one contact.
#[derive(Clone, Copy)]
pub(crate) struct Contact {
    pub weights: Weights,
    /// How many contacts they have in common.
    pub common: u32,
    pub standing: Standing,
}

#[inline]
pub(crate) fn is_warm(weights: Weights) -> bool {
    (weights.made > 0) & (weights.received > 0) | (weights.total() >= WARM_CALLS)
}

#[inline]
fn digits(calls: u64) -> u32 {
    u64::BITS - calls.min(CALLS_MAX).leading_zeros()
}

/// Whether anything in the definition can tell two weights of a contact apart.
#[inline]
pub(crate) fn distinguishes(before: Weights, after: Weights) -> bool {
    let seen = |weights: Weights| (weights.made > 0, weights.received > 0, is_warm(weights), digits(weights.total()));
    seen(before) != seen(after)
}

/// A sum for each kind. Eight such lanes are one vector register, and a subscriber that is scored has too few contacts
/// to overflow them.
type ByKind = [i16; KINDS.len()];

/// What contacts add up to whatever their standing.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Ties {
    contacts: ByKind,
    /// Mutual, knit and mutual, called, warm and called, closed, repeated, digits, and digits if knit.
    others: [i16; 8],
}

/// One contact's [`Ties`], by its calls, by whether each end made any, and by its count of common contacts. Looking
/// that up is far quicker than working it out.
static TIES: LazyLock<Vec<[[Ties; 5]; 4]>> = LazyLock::new(|| {
    let ties = |calls: u64, direction: usize, common: usize| {
        let (is_out, is_in, digits) = (direction & 1 != 0, direction & 2 != 0, digits(calls) as i16);
        let (is_mutual, is_knit) = (is_out && is_in, common >= 2);
        let is_warm = is_mutual || calls >= WARM_CALLS;
        let is_open = is_warm && common == 0;
        let kinds = [true, is_warm, is_knit, common >= 4, calls >= 8, is_open, !is_warm && is_out, !is_warm && is_in];
        let counted =
            [is_mutual, is_mutual && is_knit, is_out, is_warm && is_out, common > 0, calls >= 2, true, is_knit];
        let others = std::array::from_fn(|lane| i16::from(counted[lane]) * if lane < 6 { 1 } else { digits });
        if calls == 0 { Ties::default() } else { Ties { contacts: kinds.map(i16::from), others } }
    };
    let by_calls = |calls| std::array::from_fn(|way| std::array::from_fn(|common| ties(calls, way, common)));
    (0..=CALLS_MAX).map(by_calls).collect()
});

#[inline]
fn add(sums: &mut [i16; 8], amounts: [i16; 8]) {
    *sums = std::array::from_fn(|lane| sums[lane].wrapping_add(amounts[lane]));
}

impl Ties {
    #[inline(always)]
    fn times(&self, count: i16) -> Self {
        let times = |sums: [i16; 8]| sums.map(|sum| sum.wrapping_mul(count));
        Self { contacts: times(self.contacts), others: times(self.others) }
    }

    #[inline]
    fn add(&mut self, other: &Self) {
        add(&mut self.contacts, other.contacts);
        add(&mut self.others, other.others);
    }
}

/// Sums over the contacts whose standing says anything, which among the honest is few.
#[derive(Default)]
struct Company {
    flagged: ByKind,
    hubs: u32,
    busy: u32,
    busy_and_warm: u32,
    flagged_common: u32,
    flagged_top_common: u32,
    /// The ties with the contacts at each level, and the sum of their counts of common contacts. In a ring everyone
    /// has a level, but few levels occur, so all else is worked out once for each of those.
    ties_by_level: [Ties; LEVELS],
    common_by_level: [u32; LEVELS],
    /// A bit for each level above 0 that occurs.
    levels_seen: u16,
}

impl Company {
    #[inline(always)]
    fn add(&mut self, standing: Standing, ties: &Ties, common: u32, count: u32) {
        if standing.is_large() {
            let [_, warm, ..] = ties.contacts;
            self.hubs += count * u32::from(standing.is_hub());
            self.busy += count * u32::from(standing.is_busy());
            self.busy_and_warm += warm as u32 * u32::from(standing.is_busy());
        }
        if standing.is_flagged() {
            add(&mut self.flagged, ties.contacts);
            self.flagged_common += count * common;
            self.flagged_top_common = self.flagged_top_common.max(common);
        }
        let level = standing.level();
        self.ties_by_level[usize::from(level)].add(ties);
        self.common_by_level[usize::from(level)] += count * common;
        self.levels_seen |= 1 << level & !1;
    }
}

/// What follows from the contacts' levels.
#[derive(Default)]
struct Levels {
    sums: ByKind,
    tops: ByKind,
    suspects: Ties,
    suspect_common: u32,
    sure: u32,
    /// The two highest levels among contacts that are warm or closed.
    close: [u32; 2],
    by_common: u32,
    by_digits: u32,
}

impl Levels {
    #[inline]
    fn of(company: &Company) -> Self {
        let (mut found, mut left) = (Self::default(), company.levels_seen);
        while left != 0 {
            let level = left.trailing_zeros();
            left &= left - 1;
            let (ties, common) = (&company.ties_by_level[level as usize], company.common_by_level[level as usize]);
            let ([all, .., open, _, _], [.., closed, _, digits, _]) = (ties.contacts, ties.others);
            add(&mut found.sums, ties.contacts.map(|count| count.wrapping_mul(level as i16)));
            // The levels come in rising order.
            found.tops =
                std::array::from_fn(|kind| if ties.contacts[kind] > 0 { level as i16 } else { found.tops[kind] });
            found.close = match open + closed {
                0 => found.close,
                1 => [level, found.close[0]],
                _ => [level, level],
            };
            if level >= SUSPECT_LEVEL.into() {
                found.suspects.add(ties);
                found.suspect_common += common;
            }
            found.sure += if level >= SURE_LEVEL { all as u32 } else { 0 };
            found.by_common += level * common;
            found.by_digits += level * digits as u32;
        }
        found
    }
}

/// The features of a subscriber that is no hub, or of a hub's stand-in.
#[inline]
pub(crate) fn count(own: Standing, contacts: impl Iterator<Item = Contact>) -> Features {
    count_classes(own, contacts.map(|contact| (contact, 1)))
}

/// The same, if each contact stands for so many like it.
#[inline(always)]
pub(crate) fn count_classes(own: Standing, contacts: impl Iterator<Item = (Contact, u16)>) -> Features {
    count_after(own, &Quiet::default(), contacts)
}

/// What the contacts whose values are all zeros add up to, in eight lanes.
#[derive(Default)]
pub(crate) struct Quiet {
    ties: Ties,
    all_common: [i16; 8],
    top_common: [i16; 8],
    top_calls: [i16; 8],
}

impl Quiet {
    #[inline(always)]
    pub(crate) fn add(&mut self, QuietNeighbours { made, received, common }: QuietNeighbours) {
        let table = TIES[..=CALLS_MAX as usize].as_flattened().as_flattened();
        let mut places = [0; 8];
        for lane in 0..8 {
            let (calls, common) =
                ((made[lane] + received[lane]).min(CALLS_MAX as i16), common[lane].min(COMMON_MAX as i16));
            places[lane] = 20 * calls + 5 * made[lane].min(1) + 10 * received[lane].min(1) + common.min(4);
            self.all_common[lane] += common;
            self.top_common[lane] = self.top_common[lane].max(common);
            self.top_calls[lane] = self.top_calls[lane].max(calls);
        }
        // Without the hint, the loop above is merged into this one and is not vectorised.
        std::hint::black_box(&places).iter().for_each(|&place| self.ties.add(&table[usize::from(place as u16)]));
    }
}

/// The same, with some more contacts that have been added up already.
#[inline(always)]
pub(crate) fn count_after(own: Standing, quiet: &Quiet, contacts: impl Iterator<Item = (Contact, u16)>) -> Features {
    let (table, mut sums, mut company) = (&TIES[..=CALLS_MAX as usize], quiet.ties, Company::default());
    let mut all_common = quiet.all_common.iter().sum::<i16>() as u32;
    let mut top_common = quiet.top_common.into_iter().fold(0, i16::max) as u32;
    let mut top_calls = quiet.top_calls.into_iter().fold(0, i16::max) as u64;
    contacts.for_each(
        #[inline(always)]
        |(Contact { weights, common, standing }, count)| {
            let (calls, common) = (weights.total().min(CALLS_MAX), common.min(COMMON_MAX));
            let direction = usize::from(weights.made > 0) | usize::from(weights.received > 0) << 1;
            let ties = &table[calls as usize][direction][common.min(4) as usize];
            let ties = &ties.times(count as i16);
            sums.add(ties);
            all_common += u32::from(count) * common;
            top_common = top_common.max(common);
            top_calls = top_calls.max(calls);
            if !standing.is_plain() {
                company.add(standing, ties, common, count.into());
            }
        },
    );
    features(own, &sums, &company, [all_common, top_common, digits(top_calls)])
}

fn features(own: Standing, sums: &Ties, company: &Company, [common, top_common, top_digits]: [u32; 3]) -> Features {
    let wide = |sums: [i16; 8]| sums.map(|sum| sum as u32);
    let ratio = |scale: u32, part: u32, whole: u32| (scale * part, whole);
    let count = |count: u32| (count, 1);
    let pairs = |count: u32| count * count.saturating_sub(1);
    let by_level = Levels::of(company);
    let (contacts, levels) = (wide(sums.contacts), wide(by_level.sums));
    let [all, warm, knit, .., cold_out, _] = contacts;
    let [mutual, knit_mutual, called, warm_called, closed, repeated, digits, knit_digits] = wide(sums.others);
    let ([suspects, ..], [_, _, suspects_called, .., suspect_digits, _]) =
        (wide(by_level.suspects.contacts), wide(by_level.suspects.others));
    // A closed contact that is not knit has one in common.
    let knit_common = common - (closed - knit);
    let mean_level = quotients(levels.map(|sum| 8 * sum), contacts);
    let by_kind = [sums.contacts, company.flagged, by_level.suspects.contacts, mean_level, by_level.tops];
    let others: [(u32, u32); OTHERS.len()] = [
        count(own.is_flagged().into()),
        count(own.level().into()),
        ratio(100, called, all),
        ratio(100, mutual, all),
        ratio(100, cold_out, all),
        ratio(100, knit, all),
        ratio(100, closed, all),
        ratio(100, repeated, all),
        ratio(100, knit_mutual, knit),
        ratio(100, mutual - knit_mutual, all - knit),
        ratio(100, cold_out, all - closed),
        count(warm_called - mutual),
        count(warm - warm_called),
        count(all - knit),
        count(all - closed),
        count(company.hubs),
        count(company.busy),
        count(company.busy_and_warm),
        count(top_common),
        count(common / 2),
        ratio(100, common, pairs(all)),
        ratio(100, knit_common, pairs(knit)),
        count(top_digits),
        ratio(10, digits, all),
        ratio(10, knit_digits, knit),
        ratio(10, digits - knit_digits, all - knit),
        ratio(8, by_level.by_common, common),
        ratio(8, by_level.by_digits, digits),
        count(levels[1]),
        count(by_level.close[1]),
        count(by_level.sure),
        count(all - suspects),
        ratio(100, suspects, all),
        ratio(100, suspects_called, suspects),
        ratio(10, suspect_digits, suspects),
        ratio(4, by_level.suspect_common, suspects),
        ratio(100, by_level.suspect_common, pairs(suspects)),
        ratio(8, common - by_level.suspect_common, all - suspects),
        count(company.flagged_common),
        count(company.flagged_top_common),
    ];
    let mut features = [0; FEATURES];
    let (first, last) = features.split_at_mut(CONTACT_FEATURES - others.len());
    first.iter_mut().zip(by_kind.as_flattened()).for_each(|(feature, &value)| *feature = byte(value));
    let others = quotients(others.map(|(part, _)| part), others.map(|(_, whole)| whole));
    last.iter_mut().zip(others).for_each(|(feature, value)| *feature = byte(value));
    features
}

/// Each part over its whole, or over 1, rounded down and kept within an `i16`.
///
/// Processors divide many floats at once, and integers one by one. It is exact for parts below 2^23, since a quotient
/// that is no whole number is then too far from one to be rounded to it.
#[inline(always)]
fn quotients<const COUNT: usize>(parts: [u32; COUNT], wholes: [u32; COUNT]) -> [i16; COUNT] {
    /// Adding this leaves the nearest whole number in the low bits.
    const ROUNDER: f32 = (1 << 23) as f32;
    let mut quotients = [0; COUNT];
    for ((quotient, part), whole) in quotients.iter_mut().zip(&parts).zip(&wholes) {
        let exact = *part as i32 as f32 / (whole + u32::from(*whole == 0)) as i32 as f32;
        let exact = if exact < i16::MAX.into() { exact } else { i16::MAX.into() };
        let nearest = exact + ROUNDER;
        *quotient = (nearest.to_bits() - u32::from(nearest - ROUNDER > exact)) as i16;
    }
    quotients
}

/// Exact up to 128, and in steps of 8 from there.
#[inline]
fn byte(value: i16) -> u8 {
    value.min(112 + (value >> 3)).max(value.min(128)).clamp(0, 255) as u8
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::standing::{HUB_DEGREE, SCORE_MAX};

    #[test]
    fn quotients_are_those_of_integers() {
        for whole in (0..3_000).chain((3_000..1 << 23).step_by(997)) {
            for multiple in [0, 1, 2, 3, 7, 100, 127, 1_143, 32_767, 40_000] {
                let parts = [-1, 0, 1].map(|step| (multiple * i64::from(whole) + step).clamp(0, (1 << 23) - 1) as u32);
                assert_eq!(quotients(parts, [whole; 3]), parts.map(|part| (part / whole.max(1)).min(32_767) as i16));
            }
        }
    }

    #[test]
    fn weights_that_are_not_distinguished_give_the_same_features() {
        let standing = Standing::new(1, false, false).after(SCORE_MAX);
        let seen = |weights: Weights| {
            (
                count(standing, [Contact { weights, common: 2, standing }].into_iter()),
                standing.is_notable(weights.total()),
            )
        };
        let calls = [0, 1, 2, 3, 4, 7, 8, 127, 128, 300, u32::MAX];
        let all: Vec<_> = calls.iter().flat_map(|&made| calls.map(|received| Weights { made, received })).collect();
        for (before, after) in all[1..].iter().flat_map(|&before| all[1..].iter().map(move |&after| (before, after))) {
            assert_eq!(distinguishes(before, after), seen(before) != seen(after), "{before:?} and {after:?}");
        }
    }

    #[test]
    fn the_largest_subscriber_that_is_scored_overflows_nothing() {
        let standing = Standing::new(100, true, false).after(SCORE_MAX);
        let contact = Contact { weights: Weights { made: u32::MAX, received: u32::MAX }, common: 1_000, standing };
        let features = count(standing, std::iter::repeat_n(contact, HUB_DEGREE));
        let feature = |name| features[names().iter().position(|it| it == name).unwrap()];
        let names = ["tight.contacts", "open.contacts", "knit.mean_level", "clustering", "suspect_common", "triangles"];
        assert_eq!(names.map(feature), [240, 0, 120, 3, 124, 255]);
    }
}
