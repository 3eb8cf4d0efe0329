//! Monotone constraints: the changes to a subscriber for which no tree may take points.
//!
//! A [`Change`] moves some features one way, so its constraint is an order among a tree's leaves. Each one costs recall,
//! and an alert stays open whatever its score does next, so there are few. See `journal/mass-callers.md`.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use crate::features::{self, REACH};
use crate::forest::Split;

/// Something that happens to a subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Change {
    /// Its counts of contacts, calls or seconds rise.
    MoreCalls,
    /// It is flagged, or someone near it is.
    Flag,
    /// The level of someone near it rises. With [`Change::Flag`] in the rounds before the last, a flag lowers nobody's
    /// level there, and so whoever carried a ring's label still does.
    HigherLevel,
    /// It has only rung strangers, none of whom has rung back or has a level, and it rings another.
    LoneCall,
    /// Such a caller rings one again.
    Redial,
    /// It has 128 contacts or more, three quarters of them strangers, and rings another. If that is its 256th contact,
    /// it also loses its triangles.
    FurtherStranger,
    /// Such a caller has its triangles back. With the last, they count neither for it nor against it.
    TrianglesRegained,
    /// A contact becomes busy or a hub, or ceases to be one. A level that followed that would act back on the contact.
    ContactResized,
}

/// What a change does to a feature.
#[derive(Clone, Debug)]
struct Effect {
    /// The values that the feature can have, before and after. The leaves outside are free.
    range: RangeInclusive<u8>,
    may_rise: bool,
    may_fall: bool,
}

/// The features that count levels, but can fall as those rise.
const WAVERING: [&str; 6] =
    ["unsuspected", "suspect_out_share", "suspect_digits", "suspect_common", "suspect_density", "other_common"];
const OF_LARGE_CONTACTS: [&str; 3] = ["hubs", "busy", "busy_and_warm"];
/// The features that only triangles give, besides those of `knit` and `tight` contacts.
const OF_TRIANGLES: [&str; 4] = ["closed_share", "triangles", "clustering", "suspect_density"];
/// The shares and means that a stranger lowers, with the most that each can be if three in four contacts are strangers.
const DILUTED: [(&str, u8); 7] = [
    ("mutual_share", 25),
    ("knit_share", 25),
    ("closed_share", 25),
    ("clustering", 6),
    ("suspect_share", 25),
    ("all.mean_level", 30),
    ("level_by_calls", 88),
];

/// By change, and then by feature.
static EFFECTS: LazyLock<[Vec<Effect>; 8]> = LazyLock::new(|| {
    use Change::*;
    let changes = [MoreCalls, Flag, HigherLevel, LoneCall, Redial, FurtherStranger, TrianglesRegained, ContactResized];
    changes.map(|change| features::names().iter().map(|feature| change.effect(feature)).collect())
});

impl Change {
    /// Whether trees under its constraint have any use for a feature.
    pub fn allows(self, feature: &str) -> bool {
        match self {
            Self::HigherLevel => !WAVERING.contains(&feature),
            Self::ContactResized => !OF_LARGE_CONTACTS.contains(&feature),
            _ => true,
        }
    }

    fn effect(self, feature: &str) -> Effect {
        let any = 0..=u8::MAX;
        let has = |words: &[&str]| words.iter().any(|word| feature.contains(word));
        let is_of_suspicion = has(&["flagged", "level", "suspect"]);
        let is_of_triangles =
            feature.starts_with("knit") || has(&["tight", "common"]) || OF_TRIANGLES.contains(&feature);
        let is_zero_if_lone =
            feature != "unsuspected" && !has(&["handset"]) && (is_of_suspicion || is_of_triangles || has(&["mutual"]));
        let diluted = DILUTED.iter().find(|it| it.0 == feature);
        let (range, may_rise, may_fall) = match (self, feature) {
            // The subscriber's own level rises, since the round before is constrained too.
            (_, "level") => (any, true, false),
            (Self::MoreCalls | Self::LoneCall | Self::Redial, "voice_calls" | "texts" | "seconds") => {
                (any, true, false)
            }
            (Self::MoreCalls, _) => (any, REACH.contains(&feature), false),
            (Self::Flag, _) => (any, has(&["flagged"]), false),
            (Self::HigherLevel, _) => {
                (any, has(&["level", "suspect"]) || WAVERING.contains(&feature), WAVERING.contains(&feature))
            }

            (Self::LoneCall | Self::Redial, "out_share") => (100..=100, false, false),
            (Self::LoneCall | Self::Redial, "flagged") => (any, false, false),
            (Self::LoneCall | Self::Redial, _) if is_zero_if_lone => (0..=0, false, false),
            (Self::LoneCall, _) => (any, REACH.contains(&feature), false),
            (Self::Redial, "warm.contacts" | "heavy.contacts" | "open.contacts" | "warm_out") => (any, true, false),
            (Self::Redial, "repeated_share" | "top_digits" | "mean_digits" | "other_digits") => (any, true, false),
            (Self::Redial, "cold_out.contacts" | "cold_out_share" | "cold_out_to_unclosed") => (any, false, true),
            (Self::Redial, _) => (any, false, false),

            (Self::ContactResized, _) => (any, false, false),
            (Self::TrianglesRegained, _) => (Self::FurtherStranger.effect(feature).range, is_of_triangles, false),
            (Self::FurtherStranger, _) if diluted.is_some() => (0..=diluted.map_or(0, |it| it.1), false, true),
            (Self::FurtherStranger, "all.contacts") => (128..=u8::MAX, true, false),
            (Self::FurtherStranger, "out_share") => (75..=100, true, false),
            (Self::FurtherStranger, "cold_out_share") => (any, true, false),
            (Self::FurtherStranger, "repeated_share" | "mean_digits" | "cold_out.mean_level" | "second_level") => {
                (any, false, true)
            }
            (Self::FurtherStranger, "open.mean_level" | "unknit_mutual_share" | "other_digits") => (any, true, true),
            (Self::FurtherStranger, "cold_out_to_unclosed" | "other_common") => (any, true, true),
            (Self::FurtherStranger, _) => (any, REACH.contains(&feature) || has(&["open."]), is_of_triangles),
        };
        Effect { range, may_rise, may_fall }
    }
}

/// The pairs of leaves, one answer apart, such that one of the changes may take a subscriber from the first to the second.
pub(super) fn moves(splits: &[Split], changes: &[Change]) -> Vec<(usize, usize)> {
    let mut moves = Vec::new();
    for &change in changes {
        let bits = |test: &dyn Fn(&Effect, u8) -> bool| {
            let effect = |split: &Split| &EFFECTS[change as usize][usize::from(split.feature)];
            splits.iter().fold(0, |bits, split| 2 * bits + usize::from(test(effect(split), split.threshold)))
        };
        let always = bits(&|effect, threshold| *effect.range.start() > threshold);
        let settled = always | bits(&|effect, threshold| *effect.range.end() <= threshold);
        let (rising, falling) = (bits(&|effect, _| effect.may_rise), bits(&|effect, _| effect.may_fall));
        for from in (0..1 << splits.len()).filter(|leaf| leaf & settled == always) {
            let movable = (rising & !from | falling & from) & !settled;
            moves.extend((0..splits.len()).filter(|bit| movable >> bit & 1 == 1).map(|bit| (from, from ^ 1 << bit)));
        }
    }
    moves
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use tidewater_model::Weights;
    use tidewater_model::hash::mix_all;

    use super::*;
    use crate::features::Contact;
    use crate::model::Version;
    use crate::standing::Standing;
    use crate::{Model, forest};

    fn stranger(made: u32) -> Contact {
        Contact { weights: Weights { made, received: 0 }, common: 0, standing: Standing::new(1, false, false) }
    }

    /// Up to 32 contacts of one to three kinds, so that features reach the ends of their ranges.
    fn circle(seed: u64) -> Vec<Contact> {
        let count = mix_all([seed, 0]) % 33;
        let contact = |nth: u64| {
            let draw = |what: u64, count: u64| mix_all([seed, what, nth % (1 + seed % 3)]) % count;
            let (made, received) = [(1, 0), (0, 1), (2, 0), (1, 1), (0, 9), (99, 99)][draw(1, 6) as usize];
            let standing = Standing::new(draw(2, 80) as usize, draw(3, 5) == 0, false);
            Contact {
                weights: Weights { made, received },
                common: [0, draw(4, count), count - 1][draw(5, 3) as usize] as u32,
                standing: standing.at_level(draw(6, 16) as u8),
            }
        };
        (0..count).map(contact).collect()
    }

    /// The change has the effects that are stated, and no round of the built-in model that it binds takes points for it.
    fn check(change: Change, seed: u64, before_and_after: [Vec<Contact>; 2]) {
        let own = Standing::new(1, seed.is_multiple_of(4), false).at_level((seed % 16) as u8);
        let [before, after] = before_and_after.map(|it| Version::Four.seen(features::count(own, it.into_iter())));
        for (feature, Effect { range, may_rise, may_fall }) in EFFECTS[change as usize].iter().enumerate() {
            let (from, to) = (before[feature], after[feature]);
            let is_stated = range.contains(&from) && range.contains(&to);
            let is_stated = is_stated && (to <= from || *may_rise) && (to >= from || *may_fall);
            assert!(is_stated, "seed {seed}: {} went from {from} to {to}", features::names()[feature]);
        }
        let model = Model::built_in();
        // The trees without fields, which are the ones asked here, are free of the others in some rounds.
        let rounds = match change {
            Change::HigherLevel => 0,
            Change::Flag => model.rounds() - 1,
            _ => model.rounds(),
        };
        for round in 1..=rounds {
            let points = [&before, &after].map(|it| forest::points(model.trees(round), it));
            assert!(points.is_sorted(), "seed {seed}, round {round}: {points:?}");
        }
    }

    #[test]
    fn a_further_stranger_costs_a_large_caller_no_points_even_if_it_ends_its_triangles() {
        for (seed, size) in (0..400).flat_map(|seed| (128..=260).step_by(3).chain([255]).map(move |it| (seed, it))) {
            let contacts = |size: usize| {
                let circle = circle(seed).into_iter();
                let circle = circle.map(|it| Contact { common: if size > 255 { 0 } else { it.common }, ..it });
                circle.chain(repeat_n(stranger(1), size)).take(size).collect()
            };
            check(Change::FurtherStranger, seed, [size, size + 1].map(contacts));
        }
    }

    #[test]
    fn ringing_a_stranger_again_costs_a_lone_caller_no_points() {
        for seed in 0..100 {
            let mut calls = vec![1; 1 + seed as usize % 40];
            for call in 0..200 {
                let before = calls.clone();
                calls[mix_all([seed, call]) as usize % before.len()] += 1;
                check(Change::Redial, seed, [&before, &calls].map(|it| it.iter().copied().map(stranger).collect()));
            }
        }
    }

    #[test]
    fn a_contacts_flag_or_higher_level_costs_no_points() {
        for seed in 0..2_000 {
            let before = circle(seed);
            for nth in 0..before.len() {
                let (mut after, standing) = (before.clone(), before[nth].standing);
                let marked = Standing::new(if standing.is_busy() { 80 } else { 1 }, true, false);
                let level = (standing.level() + nth as u8 % 8).min(15);
                after[nth].standing = marked.at_level(standing.level());
                check(Change::Flag, seed, [before.clone(), after.clone()]);
                after[nth].standing = standing.at_level(level);
                check(Change::HigherLevel, seed, [before.clone(), after]);
            }
        }
    }
}
