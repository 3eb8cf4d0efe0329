//! Monotone constraints, by which no tree can take points from a mass caller for ringing one more stranger, or one again.
//!
//! A *stranger* is a contact that was rung once and never rang back, shares no contact, and has a plain standing. At
//! least half of a *mass caller's* contacts are strangers. Each further one moves some features one way, so the constraint
//! is an order among a tree's leaves. Whether it binds others than mass callers depends on its [`Scope`].
//! That is for the built-in model. It costs a team's own model too much recall, so that is held to [little](Scope::Counts).
//! See `journal/mass-callers.md` and `journal/learning-from-nothing.md`.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use crate::features::{self, REACH};
use crate::forest::Split;

/// The features of an activity that rise when a number makes more of the same calls in the same hours.
const VOLUMES: [&str; 12] = [
    "voice_calls",
    "seconds",
    "texts",
    "unanswered",
    "busiest_day",
    "busiest_hour",
    "hourly_records",
    "hourly_seconds",
    "abroad_calls",
    "abroad_seconds",
    "abroad_busiest_day",
    "costly_seconds",
];
/// Those that rise when it makes them at other hours.
const SPANS: [&str; 5] = ["days", "span_days", "active_hours", "hours_of_day", "abroad_days"];
/// Those that more calls to strangers can move either way, as can the shares of hours in UTC.
const WAVERING: [&str; 10] = [
    "busiest_day_share",
    "busiest_hour_share",
    "hourly_records",
    "hourly_seconds",
    "quiet_share",
    "shift_share",
    "abroad_busiest_day_share",
    "abroad_callees",
    "cold_out_to_unclosed",
    "other_digits",
];
/// Nor may a flag or a suspect among the users of its handsets speak for a number.
const ACCOMPLICES: [&str; 3] = ["handset_flagged", "handset_suspects", "handset_suspect_share"];
/// Far more SIMs than a gang has are the sign of an id that a factory gave to many handsets.
const GANG_SIMS_MAX: u8 = 16;

/// Whom a further stranger must cost no points.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scope {
    /// Other leaves are free, so that a closed group can count as suspect. Trees without fields have little else to go by.
    MassCallers,
    /// Any number, at any hour.
    Everyone,
    /// Nobody. Only the counts of contacts, calls, seconds and flags must cost no points as they rise, and with `levels`
    /// nor must others' levels. A flag then lowers no level, so whoever carried a ring's label still does.
    Counts { levels: bool },
    /// Nobody, and nothing else is constrained.
    Free,
}

/// The features that count levels, but can fall as those rise.
const WAVERING_WITH_LEVELS: [&str; 6] =
    ["unsuspected", "suspect_out_share", "suspect_digits", "suspect_common", "suspect_density", "other_common"];

/// The features that [`Scope::Counts`] constrains, without others' levels and with them.
static RISING: LazyLock<[Vec<bool>; 2]> = LazyLock::new(|| {
    let rises = |feature: &str, levels: bool| {
        let is_count = REACH.contains(&feature) || ["voice_calls", "texts", "seconds", "level"].contains(&feature);
        is_count || feature.contains("flagged") || levels && (feature.contains("level") || feature.contains("suspect"))
    };
    [false, true].map(|levels| features::names().iter().map(|feature| rises(feature, levels)).collect())
});

impl Scope {
    /// Whether a tree may ask about a feature.
    pub fn allows(self, feature: &str) -> bool {
        match self {
            Self::Everyone => !(WAVERING.contains(&feature) || feature.starts_with("utc_")),
            Self::Counts { levels: true } => !WAVERING_WITH_LEVELS.contains(&feature),
            _ => true,
        }
    }

    /// The last round's levels carry no label, and it finds more if it may read others' levels either way.
    pub fn in_last_round(self) -> Self {
        if let Self::Counts { .. } = self { Self::Counts { levels: false } } else { self }
    }
}

/// How a feature of a mass caller moves as it rings more strangers.
struct Trend {
    /// The values that a mass caller can have.
    range: RangeInclusive<u8>,
    /// The value that the feature moves towards.
    limit: u8,
    /// Whether the range holds however often each stranger is rung. Only such a range frees the leaves outside it, so
    /// the counts of a caller that repeats its calls are constrained too.
    frees_leaves: bool,
}

static TRENDS: LazyLock<Vec<Option<Trend>>> = LazyLock::new(|| features::names().iter().map(|it| trend(it)).collect());

/// A range's far end is that of a caller whose other contacts, half of all, are as unlike strangers as can be.
fn trend(feature: &str) -> Option<Trend> {
    let (range, limit, frees_leaves) = match feature {
        "out_share" => (50..=100, 100, true),
        "mutual_share" | "unknit_mutual_share" | "knit_share" | "closed_share" => (0..=50, 0, true),
        "clustering" => (0..=25, 0, true),
        "cold_out_share" => (50..=100, 100, false),
        "cold_out_to_unclosed" => (50..=u8::MAX, 100, false),
        "repeated_share" | "suspect_share" => (0..=50, 0, false),
        "mean_digits" | "other_digits" => (10..=45, 10, false),
        "all.mean_level" | "cold_out.mean_level" => (0..=60, 0, false),
        "level_by_calls" => (0..=106, 0, false),
        "other_common" => (0..=124, 0, false),
        // The caller's own level rises because the round before is constrained.
        _ if feature == "level" || REACH.contains(&feature) || SPANS.contains(&feature) => {
            (0..=u8::MAX, u8::MAX, false)
        }
        _ if VOLUMES.contains(&feature) || ACCOMPLICES.contains(&feature) => (0..=u8::MAX, u8::MAX, false),
        "handset_sims" | "handset_all_sims" => (0..=GANG_SIMS_MAX, GANG_SIMS_MAX, false),
        _ => return None,
    };
    Some(Trend { range, limit, frees_leaves })
}

/// How a feature of a mass caller moves as it rings a stranger again, while none of its contacts has a level.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Redial {
    Rises,
    Falls,
    Stays,
    StaysZero,
}

static REDIALS: LazyLock<Vec<Redial>> = LazyLock::new(|| features::names().iter().map(|it| redial(it)).collect());

fn redial(feature: &str) -> Redial {
    match feature {
        "warm.contacts" | "heavy.contacts" | "open.contacts" | "warm_out" | "level" => Redial::Rises,
        "repeated_share" | "top_digits" | "mean_digits" | "other_digits" => Redial::Rises,
        _ if VOLUMES.contains(&feature) => Redial::Rises,
        "cold_out.contacts" | "cold_out_share" | "cold_out_to_unclosed" => Redial::Falls,
        _ if feature == "unsuspected" || ACCOMPLICES.contains(&feature) => Redial::Stays,
        _ if feature.contains("level") || feature.contains("suspect") => Redial::StaysZero,
        _ => Redial::Stays,
    }
}

/// The pairs of leaves such that more calls to strangers may take a caller from the first to the second.
pub(super) fn moves(splits: &[Split], scope: Scope) -> Vec<(usize, usize)> {
    let bits = |test: &dyn Fn(Split) -> bool| splits.iter().fold(0, |bits, &split| 2 * bits + usize::from(test(split)));
    match scope {
        Scope::Free => return Vec::new(),
        Scope::Counts { levels } => {
            let rising = bits(&|split| RISING[usize::from(levels)][usize::from(split.feature)]);
            let steps =
                (0..1 << splits.len()).flat_map(|from| (0..splits.len()).map(move |bit| (from, from | 1 << bit)));
            return steps.filter(|(from, to)| (from ^ to) & rising != 0).collect();
        }
        Scope::MassCallers | Scope::Everyone => {}
    }
    let mut leaves = Vec::from_iter((0..1 << splits.len()).filter(|&leaf| !is_free(splits, leaf)));
    let [rising, falling] = [true, false].map(|way| bits(&|split| is_crossed_upwards(split) == Some(way)));
    let mut moves = Vec::from_iter(moves_among(&leaves, rising, falling));

    let [rising, falling, zero] = [Redial::Rises, Redial::Falls, Redial::StaysZero]
        .map(|way| bits(&|split| REDIALS[usize::from(split.feature)] == way));
    leaves.retain(|leaf| leaf & zero == 0);
    moves.extend(moves_among(&leaves, rising, falling));

    if scope == Scope::Everyone {
        let [rising, falling] =
            [true, false].map(|way| bits(&|split| is_crossed_upwards_by_anyone(split) == Some(way)));
        moves.extend(moves_among(&Vec::from_iter(0..1 << splits.len()), rising, falling));
    }
    moves
}

/// The pairs of leaves that differ only in that some `rising` bits are set, or some `falling` ones cleared.
fn moves_among(leaves: &[usize], rising: usize, falling: usize) -> impl Iterator<Item = (usize, usize)> {
    let pairs = leaves.iter().flat_map(|&from| leaves.iter().map(move |&to| (from, to)));
    pairs.filter(move |&(from, to)| from != to && to & !from & !rising == 0 && from & !to & !falling == 0)
}

/// `None` if no mass caller crosses this split by ringing a stranger.
fn is_crossed_upwards(Split { feature, threshold }: Split) -> Option<bool> {
    let Trend { range, limit, .. } = TRENDS[usize::from(feature)].as_ref()?;
    (*range.start()..*range.end()).contains(&threshold).then_some(*limit > threshold)
}

/// The same for any caller, whose features may begin outside a mass caller's range.
fn is_crossed_upwards_by_anyone(Split { feature, threshold }: Split) -> Option<bool> {
    let Trend { range, limit, .. } = TRENDS[usize::from(feature)].as_ref()?;
    (*limit != GANG_SIMS_MAX || threshold < GANG_SIMS_MAX).then_some(limit > range.start())
}

fn is_free(splits: &[Split], leaf: usize) -> bool {
    splits.iter().rev().enumerate().any(|(bit, split)| match &TRENDS[usize::from(split.feature)] {
        Some(Trend { range, frees_leaves: true, .. }) if leaf >> bit & 1 == 1 => *range.end() <= split.threshold,
        Some(Trend { range, frees_leaves: true, .. }) => *range.start() > split.threshold,
        _ => false,
    })
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use tidewater_model::hash::mix_all;
    use tidewater_model::{Activity, ActivityEditor, CallRecord, Weights, Window};
    use tidewater_workload::{Records, START_TIME, Survey};

    use super::*;
    use crate::features::{Contact, Features};
    use crate::fields::{Calling, FieldFeatures};
    use crate::standing::Standing;
    use crate::{Model, forest};

    /// The features of a random mass caller as it rings more and more strangers, while its own level rises.
    fn attack(seed: u64) -> Vec<Features> {
        let draw = |what: u64, count: u64| mix_all([seed, what]) % count;
        let count = draw(0, 33);
        // The contacts are of only one or two kinds, so that features reach the ends of their ranges.
        let contact = |nth: u64| {
            let draw = |what: u64, count: u64| draw(10 * what + nth % (1 + draw(1, 2)), count);
            let (made, received) = [(1, 0), (0, 1), (2, 0), (1, 1), (0, 9), (99, 99)][draw(1, 6) as usize];
            let standing = Standing::new(draw(2, 80) as usize, draw(3, 5) == 0, false);
            Contact {
                weights: Weights { made, received },
                common: [0, draw(4, count), count - 1][draw(5, 3) as usize] as u32,
                standing: standing.at_level(draw(6, 16) as u8),
            }
        };
        let plain = Standing::new(1, false, false);
        let stranger = Contact { weights: Weights { made: 1, received: 0 }, common: 0, standing: plain };
        let with_strangers = |strangers: u64| {
            let level = (draw(2, 12) + strangers / 30) as u8;
            let own = Standing::new(1, draw(3, 4) == 0, false).at_level(level);
            features::count(own, (0..count).map(contact).chain(repeat_n(stranger, strangers as usize)))
        };
        (count.max(1)..140).map(with_strangers).collect()
    }

    #[test]
    fn every_feature_that_a_stranger_moves_keeps_to_its_trend() {
        let names = features::names();
        for pair in (0..1_000).flat_map(|seed| attack(seed).windows(2).map(<[_]>::to_vec).collect::<Vec<_>>()) {
            for (feature, (&before, &after)) in pair[0].iter().zip(&pair[1]).enumerate() {
                let is_expected = TRENDS[feature].as_ref().map_or(before == after, |trend| {
                    let towards_limit = before.min(trend.limit)..=before.max(trend.limit);
                    trend.range.contains(&before) && towards_limit.contains(&after)
                });
                assert!(is_expected, "{} went from {before} to {after}", names[feature]);
            }
        }
    }

    #[test]
    fn ringing_a_stranger_again_moves_each_feature_as_expected_and_costs_no_points_in_any_round() {
        let (names, model) = (features::names(), Model::built_in());
        for seed in 0..300 {
            let draw = |what: [u64; 2], count: u64| mix_all([seed, what[0], what[1]]) % count;
            let others = draw([0, 0], 20);
            let other = |nth| Contact {
                weights: Weights { made: draw([1, nth], 20) as u32, received: 1 + draw([2, nth], 20) as u32 },
                common: draw([3, nth], others) as u32,
                standing: Standing::new(draw([4, nth], 80) as usize, draw([5, nth], 5) == 0, false),
            };
            let plain = Standing::new(1, false, false);
            let stranger = |&made: &u32| Contact { weights: Weights { made, received: 0 }, common: 0, standing: plain };
            let count =
                |calls: &[u32]| features::count(plain, (0..others).map(other).chain(calls.iter().map(stranger)));
            let mut calls = vec![1; (others + 1 + draw([6, 0], 20)) as usize];
            for call in 0..200 {
                let before = count(&calls);
                let callee = draw([7, call], calls.len() as u64);
                calls[callee as usize] += 1;
                let after = count(&calls);
                for (feature, (before, after)) in before.into_iter().zip(after).enumerate() {
                    let is_expected = match REDIALS[feature] {
                        Redial::Rises => before <= after,
                        Redial::Falls => before >= after,
                        Redial::Stays => before == after,
                        Redial::StaysZero => after == 0,
                    };
                    assert!(is_expected, "{} went from {before} to {after}", names[feature]);
                }
                for round in 1..=model.rounds() {
                    let points = [&before, &after].map(|it| forest::points(model.trees(round), it));
                    assert!(points.is_sorted(), "seed {seed}, round {round}: {points:?}");
                }
            }
        }
    }

    #[test]
    fn no_round_of_the_built_in_model_takes_points_for_more_of_the_same_calls_at_any_hour() {
        let model = Model::built_in();
        let Records { mut calls, roles, .. } = Records::new(Survey::new(5_000, 1)).unwrap();
        calls.retain(|call| roles.contains_key(&call.src));
        calls.sort_unstable();
        let window = Window::new(7 * 86_400);
        for calls in calls.chunk_by(|one, next| one.src == next.src) {
            let caller = calls[0].src;
            let records = Vec::from_iter(calls.iter().map(|call| call.record()));
            let of_contacts = attack(caller)[0];
            // Each repetition is at other times of the last six days.
            let again = |time: u64| {
                let earlier = move |nth| (mix_all([caller, time, nth]) % (6 * 86_400)) as u32;
                (0..).zip(&records).map(move |(nth, &it)| CallRecord { time: START_TIME - earlier(nth), ..it })
            };
            let repeated = [1, 2, 3, 10].map(|times| {
                let (mut editor, records) = (ActivityEditor::default(), Vec::from_iter((0..times).flat_map(again)));
                let edited = editor.edit(Activity::new(caller, window, &[]), START_TIME, &records);
                let calling = Calling::of(Activity::new(caller, window, edited.bytes), model.costly()).unwrap();
                features::with_fields(of_contacts, &FieldFeatures::of(&calling))
            });
            for round in 1..=model.rounds() {
                let points = repeated.each_ref().map(|it| forest::points(model.trees(round), it));
                assert!(points.is_sorted(), "caller {caller}, round {round}: {points:?}");
            }
        }
    }

    #[test]
    fn no_round_of_the_built_in_model_takes_points_for_a_stranger() {
        let model = Model::built_in();
        for seed in 0..500 {
            let attack = attack(seed);
            for round in 1..=model.rounds() {
                let points = Vec::from_iter(attack.iter().map(|it| forest::points(model.trees(round), it)));
                assert!(points.is_sorted(), "seed {seed}, round {round}: {points:?}");
            }
        }
    }
}
