//! What a subscriber counts about its contacts, in one pass over them.

use tidewater_model::Weights;

use crate::standing::Standing;

pub(crate) const FEATURES: usize = 64;
pub(crate) const COMMON_MAX: u32 = 31;
const DIGITS_MAX: u32 = 8;

/// A byte for each feature, in the order of [`names`].
pub(crate) type Features = [u8; FEATURES];

/// The kinds of contact, which overlap.
const KINDS: [&str; 8] = ["all", "warm", "knit", "tight", "heavy", "open", "cold_out", "cold_in"];
/// What is counted for each kind.
const COUNTS: [&str; 5] = ["contacts", "flagged", "suspects", "mean_level", "top_level"];
const OTHERS: [&str; FEATURES - KINDS.len() * COUNTS.len()] = [
    "flagged",
    "level",
    "out_share",
    "mutual_share",
    "cold_out_share",
    "knit_share",
    "closed_share",
    "knit_mutual_share",
    "warm_out",
    "warm_in",
    "hubs",
    "busy",
    "top_common",
    "triangles",
    "clustering",
    "knit_density",
    "top_digits",
    "knit_digits",
    "other_digits",
    "level_by_common",
    "level_by_calls",
    "suspect_common",
    "flagged_common",
    "unknit",
];

/// What model files call the features.
pub(crate) fn names() -> Vec<String> {
    let by_kind = COUNTS.iter().flat_map(|count| KINDS.map(|kind| format!("{kind}.{count}")));
    by_kind.chain(OTHERS.map(String::from)).collect()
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
    (weights.made > 0) & (weights.received > 0) | (weights.total() >= 3)
}

#[inline]
fn digits(weights: Weights) -> u32 {
    (u64::BITS - weights.total().leading_zeros()).min(DIGITS_MAX)
}

/// Whether anything in the definition can tell two weights of a contact apart.
#[inline]
pub(crate) fn distinguishes(before: Weights, after: Weights) -> bool {
    let seen = |weights: Weights| (weights.made > 0, weights.received > 0, is_warm(weights), digits(weights));
    seen(before) != seen(after)
}

/// A sum for each kind. Eight such lanes are one vector register, and a subscriber that is scored has too few contacts
/// to overflow them.
type ByKind = [i16; KINDS.len()];

/// For each set of kinds, given as bits, all ones in the lanes of those kinds.
static LANES: [ByKind; 256] = {
    let (mut lanes, mut index) = ([[0; KINDS.len()]; 256], 0);
    while index < 256 * KINDS.len() {
        let (set, kind) = (index / KINDS.len(), index % KINDS.len());
        lanes[set][kind] = -((set >> kind & 1) as i16);
        index += 1;
    }
    lanes
};

/// Sums over contacts. Adding one takes no branch.
#[derive(Default)]
struct Sums {
    contacts: ByKind,
    flagged: ByKind,
    suspects: ByKind,
    levels: ByKind,
    top_level: ByKind,
    mutual: ByKind,
    called: ByKind,
    common: ByKind,
    digits: ByKind,
    hubs: u32,
    busy: u32,
    closed: u32,
    top_common: u32,
    top_digits: u32,
    levels_by_common: u32,
    levels_by_digits: u32,
    suspect_common: u32,
    flagged_common: u32,
}

impl Sums {
    #[inline]
    fn add(&mut self, Contact { weights, common, standing }: Contact) {
        let (calls, is_out, is_in) = (weights.total(), weights.made > 0, weights.received > 0);
        let (common, digits) = (common.min(COMMON_MAX), digits(weights));
        let (level, is_warm) = (u32::from(standing.level()), is_warm(weights));
        let is_open = is_warm & (common == 0);
        let kinds = [true, is_warm, common >= 2, common >= 4, calls >= 8, is_open, !is_warm & is_out, !is_warm & is_in];
        let lanes = LANES[kinds.iter().rfold(0, |set, &is_kind| set << 1 | usize::from(is_kind))];
        let add = |sums: &mut ByKind, amount: u32| {
            *sums = std::array::from_fn(|kind| sums[kind].wrapping_add(lanes[kind] & amount as i16));
        };
        add(&mut self.contacts, 1);
        add(&mut self.flagged, standing.is_flagged().into());
        add(&mut self.suspects, standing.is_suspect().into());
        add(&mut self.levels, level);
        add(&mut self.mutual, (is_out & is_in).into());
        add(&mut self.called, is_out.into());
        add(&mut self.common, common);
        add(&mut self.digits, digits);
        self.top_level = std::array::from_fn(|kind| self.top_level[kind].max(lanes[kind] & level as i16));
        self.hubs += u32::from(standing.is_hub());
        self.busy += u32::from(standing.is_busy());
        self.closed += u32::from(common > 0);
        self.top_common = self.top_common.max(common);
        self.top_digits = self.top_digits.max(digits);
        self.levels_by_common += level * common;
        self.levels_by_digits += level * digits;
        self.suspect_common += common * u32::from(standing.is_suspect());
        self.flagged_common += common * u32::from(standing.is_flagged());
    }
}

/// The features of a subscriber that is no hub.
#[inline]
pub(crate) fn count(own: Standing, contacts: impl Iterator<Item = Contact>) -> Features {
    let mut sums = Sums::default();
    contacts.for_each(|contact| sums.add(contact));
    features(own, &sums)
}

fn features(own: Standing, sums: &Sums) -> Features {
    let wide = |sums: ByKind| sums.map(|sum| sum as u32);
    let ratio = |scale: u32, part: u32, whole: u32| scale * part / whole.max(1);
    let (contacts, levels, suspects) = (wide(sums.contacts), wide(sums.levels), wide(sums.suspects));
    let [all, warm, knit, .., cold_out, _] = contacts;
    let ([mutual, _, knit_mutual, ..], [called, warm_called, ..]) = (wide(sums.mutual), wide(sums.called));
    let ([common, _, knit_common, ..], [digits, _, knit_digits, ..]) = (wide(sums.common), wide(sums.digits));
    let mean_level = std::array::from_fn(|kind| ratio(8, levels[kind], contacts[kind]));
    let by_kind = [contacts, wide(sums.flagged), suspects, mean_level, wide(sums.top_level)];
    let others: [u32; OTHERS.len()] = [
        own.is_flagged().into(),
        own.level().into(),
        ratio(100, called, all),
        ratio(100, mutual, all),
        ratio(100, cold_out, all),
        ratio(100, knit, all),
        ratio(100, sums.closed, all),
        ratio(100, knit_mutual, knit),
        warm_called - mutual,
        warm - warm_called,
        sums.hubs,
        sums.busy,
        sums.top_common,
        common / 2,
        ratio(100, common, all * all.saturating_sub(1)),
        ratio(100, knit_common, knit * knit.saturating_sub(1)),
        sums.top_digits,
        ratio(10, knit_digits, knit),
        ratio(10, digits - knit_digits, all - knit),
        ratio(8, sums.levels_by_common, common),
        ratio(8, sums.levels_by_digits, digits),
        ratio(4, sums.suspect_common, suspects[0]),
        sums.flagged_common,
        all - knit,
    ];
    let mut features = [0; FEATURES];
    let (first, last) = features.split_at_mut(FEATURES - others.len());
    first.iter_mut().zip(by_kind.as_flattened()).for_each(|(feature, &value)| *feature = byte(value));
    last.iter_mut().zip(others).for_each(|(feature, value)| *feature = byte(value));
    features
}

/// Exact up to 128, and in steps of 8 from there.
#[inline]
fn byte(value: u32) -> u8 {
    value.min(112 + value / 8).max(value.min(128)).min(255) as u8
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::standing::{HUB_DEGREE, SCORE_MAX};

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
