//! Learning from flags and cleared numbers alone.
//!
//! Flags are the small part of the fraud that analysts have come across, with some mistakes. So nobody counts as honest
//! for want of a flag: the loss asks only that flags fall where the model expects fraud.
//!
//! 1. The first pass hides each flag in turn, and learns to tell who had it. That teaches what fraud looks like here
//!    when other flags are near.
//! 2. The second takes the suspects around flags as further examples, hides all of a case's flags together, and so
//!    learns the shape of rings that have none. If honest groups have flags, it learns theirs too.
//!
//! Neither pass sees the cleared numbers, since boosting turns any small change of its examples into other trees, with
//! other false alerts. A *correction* learns from them afterwards, with trees that can only lower a score.

use std::iter::repeat_n;

use rayon::prelude::*;
use tidewater_model::hash::mix;

use super::blocks::Blocks;
use super::boosting::{Label, Pace, Target, chance};
use super::cases::Cases;
use super::fitting::{Progress, Recipe, View, fit};
use super::monotone::Scope;
use super::quality::{Tally, share};
use super::{Evidence, FOLDS};
use crate::{ALERT_SCORE, Model, ModelError};

/// The last round gets most, since it has the last word, and the built-in trees there may have to be undone.
const FIRST_PASS: Recipe = Recipe { trees: &[32, 32, 24, 24, 48], ..Recipe::TUNING };
const SECOND_PASS: Recipe =
    Recipe { trees: &[24, 24, 16, 16, 24], pace: Pace { rate: 0.2, depth: 3, ..Pace::USUAL }, ..Recipe::TUNING };
const EASY_EXAMPLES_WITHOUT_FIELDS: usize = 100_000;
/// They go into the last round alone, where no level can carry their effect to anyone else.
const CORRECTION_TREES: usize = 24;
const CORRECTION_PACE: Pace = Pace { rate: 0.5, ridge: 5.0, gives_points: false, ..Pace::USUAL };
/// What an alert on which no analyst has spoken counts for, against a cleared number.
const UNREVIEWED_WEIGHT: f32 = 0.3;
/// Flags are hidden in so many parts. Each subscriber is seen in the view that hides their own part.
const PARTS: u64 = 3;
/// The share of flags that the loss takes to be mistaken.
const MISTAKEN_SHARE: f32 = 0.5;
/// The share of fraud that is taken to be flagged, if the model finds fewer flags than the second number.
const USUAL_FLAGGED_SHARE: f32 = 0.2;
const FLAGS_FOUND_MIN: f64 = 10.0;
/// A case with fewer flags teaches nothing, since one mistake is enough to make it.
const CASE_FLAGS_MIN: usize = 2;
/// A pass does harm if it keeps less than this share of [`Signs::finds_flags_near_flags`], which is that noisy.
const NEAR_FLAGS_KEPT_MIN: f64 = 0.8;
/// Less than this is worth a warning.
const NEAR_FLAGS_KEPT_SURE: f64 = 0.95;
/// The same for [`Signs::finds_flags`]. It is lower, since finding the rings that have no flag lowers that figure too.
const FLAGS_KEPT_MIN: f64 = 0.5;
/// With fewer flags near flags than this, their figure means nothing.
const NEAR_FLAGS_MIN: f64 = 30.0;
/// Flags have something to teach only if some model finds them so many times as well as a guess would.
const OVER_CHANCE_MIN: f64 = 2.0;

/// How far learning from flags goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Passes {
    /// The model is left as it is.
    None,
    /// The cautious choice, which finds fewer of the rings without a flag.
    First,
    /// It finds more, but flagged look-alikes can mislead it.
    Both,
}

impl Passes {
    /// In order.
    pub const ALL: [Self; 3] = [Self::None, Self::First, Self::Both];
}

/// What flags and cleared numbers can show of a model, on groups that it was not told about. Each subscriber is scored
/// with their own flag hidden.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Signs {
    /// The average precision with which it finds the flagged.
    pub finds_flags: Option<f64>,
    /// What a guess would reach there, which is the share of subscribers who are flagged.
    pub chance: Option<f64>,
    /// The average precision among those who have a flagged contact. Honest groups with a mistaken flag have no more
    /// to find, so this falls if they score as high as rings.
    pub finds_flags_near_flags: Option<f64>,
    /// How many score [`ALERT_SCORE`] or more.
    pub alerts: f64,
    /// The share of those who are flagged. Honest groups have fewer flags than rings, so alerts on them lower it.
    pub flagged_alerts: Option<f64>,
    /// The share of cleared numbers that are alerts.
    pub cleared_alerts: Option<f64>,
}

impl Signs {
    /// The most passes that do no harm that shows, given the signs of each of [`Passes::ALL`].
    pub fn choose(signs: &[Self; 3]) -> Passes {
        if !Self::beat_chance(signs) {
            return Passes::None;
        }
        let is_sound = |&passes: &Passes| signs[..passes as usize].iter().all(|it| !signs[passes as usize].harms(it));
        Passes::ALL.into_iter().rfind(is_sound).expect("making no pass harms nothing")
    }

    /// Whether any model finds the flags better than a guess. If none does, no harm can show in the other signs, though
    /// a model that is fitted to such flags forgets the fraud that it knew.
    pub fn beat_chance(signs: &[Self; 3]) -> bool {
        signs.iter().any(|it| it.finds_flags > it.chance.map(|chance| OVER_CHANCE_MIN * chance))
    }

    /// Whether the second pass may have been misled by flagged look-alikes, even if too little to be dropped.
    pub fn doubt_second_pass([_, first, both]: &[Self; 3]) -> bool {
        both.finds_flags_near_flags < first.finds_flags_near_flags.map(|it| NEAR_FLAGS_KEPT_SURE * it)
    }

    fn harms(&self, earlier: &Self) -> bool {
        self.finds_flags < earlier.finds_flags.map(|it| FLAGS_KEPT_MIN * it)
            || self.finds_flags_near_flags < earlier.finds_flags_near_flags.map(|it| NEAR_FLAGS_KEPT_MIN * it)
    }
}

/// Scores by what analysts have said of the subscribers. Each pair is of the unflagged and of the flagged.
#[derive(Default)]
struct Tallies {
    all: [Tally; 2],
    near_flags: [Tally; 2],
    cleared: Tally,
}

impl Tallies {
    fn signs(self) -> Signs {
        let finds = |[unflagged, flagged]: &[Tally; 2]| flagged.average_precision(unflagged);
        let alerts = self.all[0].alerts() + self.all[1].alerts();
        Signs {
            finds_flags: finds(&self.all),
            chance: share(self.all[1].total(), self.all[0].total() + self.all[1].total()),
            finds_flags_near_flags: if self.near_flags[1].total() < NEAR_FLAGS_MIN {
                None
            } else {
                finds(&self.near_flags)
            },
            alerts,
            flagged_alerts: share(self.all[1].alerts(), alerts),
            cleared_alerts: share(self.cleared.alerts(), self.cleared.total()),
        }
    }
}

impl Evidence {
    /// Adds trees to a model, and calls `progress` after each round of each pass.
    pub fn tune(&self, base: &Model, passes: Passes, progress: Progress) -> Result<Model, ModelError> {
        let mut model = base.clone();
        for pass in Passes::ALL.into_iter().filter(|&pass| pass <= passes) {
            model = self.pass(pass, model, &|_| true, progress)?;
        }
        if passes == Passes::None { Ok(model) } else { self.correct(model) }
    }

    /// Lowers the scores of those who look like the cleared numbers. The other alerts hold the trees back, so that they
    /// take points only where they can tell the two apart.
    fn correct(&self, model: Model) -> Result<Model, ModelError> {
        let network = &self.network;
        if !(0..network.ids().len()).any(|it| network.is_cleared(it)) {
            return Ok(model);
        }
        let standings = network.standings(|_| false);
        let scores = network.scores_from(&model, standings.clone());
        let cases = Cases::new(network, &scores, |_| true);
        let label = |it: usize| {
            // An analyst who clears one member of a group has spoken for the rest, unless flags outnumber that.
            let is_honest = network.is_cleared(it) || cases.of(it).is_some_and(|case| case.cleared >= case.flags);
            let weight = self.weight(it)? * if is_honest || network.is_flagged(it) { 1.0 } else { UNREVIEWED_WEIGHT };
            (is_honest || scores[it] >= ALERT_SCORE).then_some(Label::certain(!is_honest, weight))
        };
        let trees = Vec::from_iter(repeat_n(0, model.rounds() - 1).chain([CORRECTION_TREES]));
        let recipe = Recipe { trees: &trees, pace: CORRECTION_PACE, redraws: &[], ..Recipe::TUNING };
        fit(vec![View { network, standings, label: Box::new(label) }], &model, self.adapted(recipe), &|| {})
    }

    /// The signs of each of [`Passes::ALL`], before the correction. Each fold of the network is scored by models that learned from the others.
    /// It calls `progress` after each round of both passes, for each of [`FOLDS`].
    pub fn trial(&self, base: &Model, progress: Progress) -> Result<[Signs; 3], ModelError> {
        Ok(self.trial_of_passes(base, &Blocks::new(&self.network, |_| false).folds(FOLDS), progress)?.0)
    }

    /// The same, and the scores that the signs are of.
    pub(super) fn trial_of_passes(
        &self,
        base: &Model,
        folds: &[u8],
        progress: Progress,
    ) -> Result<([Signs; 3], [Vec<u16>; 3]), ModelError> {
        let without = |fold: u8| {
            let is_taught = |subscriber: usize| folds[subscriber] != fold;
            let first = self.pass(Passes::First, base.clone(), &is_taught, progress)?;
            let both = self.pass(Passes::Both, first.clone(), &is_taught, progress)?;
            Ok([first, both].map(|model| self.scores_with_own_flag_hidden(&model)))
        };
        let by_fold = (0..FOLDS).into_par_iter().map(without).collect::<Result<Vec<_>, ModelError>>()?;
        let held_out =
            |pass: usize| folds.iter().enumerate().map(|(it, &fold)| by_fold[usize::from(fold)][pass][it]).collect();
        let scores = [self.scores_with_own_flag_hidden(base), held_out(0), held_out(1)];
        Ok((scores.each_ref().map(|scores| self.tally(scores, |_| true).signs()), scores))
    }

    /// Each subscriber's score while the flags of its own part are hidden.
    pub(super) fn scores_with_own_flag_hidden(&self, model: &Model) -> Vec<u16> {
        let hiding = |part| self.network.scores_from(model, self.network.standings(|it| part_of(it) == part));
        let by_part = Vec::from_iter((0..PARTS).map(hiding));
        (0..self.network.ids().len()).map(|it| by_part[part_of(it) as usize][it]).collect()
    }

    fn tally(&self, scores: &[u16], is_judged: impl Fn(usize) -> bool) -> Tallies {
        let (network, mut tallies) = (&self.network, Tallies::default());
        for (subscriber, &score) in scores.iter().enumerate().filter(|&(it, _)| is_judged(it)) {
            let (weight, kind) = (self.weight(subscriber), usize::from(network.is_flagged(subscriber)));
            tallies.all[kind].add(score, weight);
            let is_seen_flag = |other: usize| network.is_flagged(other) && part_of(other) != part_of(subscriber);
            if network.links(subscriber).iter().any(|link| is_seen_flag(link.other())) {
                tallies.near_flags[kind].add(score, weight);
            }
            if network.is_cleared(subscriber) {
                tallies.cleared.add(score, weight);
            }
        }
        tallies
    }

    /// The trial's limits were set on networks without fields, and with these constraints. With looser ones it let
    /// flagged offices through.
    fn adapted<'a>(&self, recipe: Recipe<'a>) -> Recipe<'a> {
        let pace = Pace { scope: Scope::MassCallers, ..recipe.pace };
        if self.has_fields() { recipe } else { Recipe { pace, easy_examples: EASY_EXAMPLES_WITHOUT_FIELDS, ..recipe } }
    }

    fn pass(
        &self,
        pass: Passes,
        model: Model,
        is_taught: &(dyn Fn(usize) -> bool + Sync),
        progress: Progress,
    ) -> Result<Model, ModelError> {
        if pass == Passes::None {
            return Ok(model);
        }
        let network = &self.network;
        let scores = network.scores_from(&model, network.standings(|_| false));
        let cases = Cases::new(network, &scores, |it| is_taught(it) && network.is_flagged(it));
        let flag_rate = self.share_of(|_| 1.0, |it| network.is_flagged(it));
        let fit =
            |recipe, part: &(dyn Fn(usize) -> u64 + Sync), label: &(dyn Fn(usize, f32) -> Option<Label> + Sync)| {
                let view = |number| View {
                    network,
                    standings: network.standings(|subscriber| part(subscriber) == number),
                    label: Box::new(move |it| {
                        let weight = if part(it) == number && is_taught(it) { self.weight(it)? } else { return None };
                        label(it, weight)
                    }),
                };
                fit((0..PARTS).map(view).collect(), &model, self.adapted(recipe), progress)
            };
        if pass == Passes::First {
            let shares = [self.flagged_share(&model, is_taught), MISTAKEN_SHARE * flag_rate];
            return fit(FIRST_PASS, &part_of, &|it, weight| Some(marked(network.is_flagged(it), shares, weight)));
        }

        let is_marked = |it: usize| network.is_flagged(it) || cases.of(it).is_some();
        let is_left_out = |it| !network.is_flagged(it) && cases.of(it).is_some_and(|it| it.flags < CASE_FLAGS_MIN);
        let expected_fraud = |it: usize| {
            let is_counted = scores[it] > 0 && is_taught(it) && !is_left_out(it);
            if is_counted { chance(i32::from(scores[it]) - i32::from(ALERT_SCORE)) } else { 0.0 }
        };
        // The first pass misses many rings without a flag, so cases hold less of the fraud than it thinks.
        let of_fraud = (0.8 * self.share_of(expected_fraud, is_marked)).max(0.3);
        fit(SECOND_PASS, &|it| part_of(cases.of(it).map_or(it, |case| case.first)), &|it, weight| {
            // The more contacts that an honest subscriber has, the likelier they are to be caught up in a case.
            let exposure = if network.is_flagged(it) { 2 } else { 8 + 4 * network.links(it).len().min(30) };
            (!is_left_out(it)).then(|| marked(is_marked(it), [of_fraud, flag_rate * exposure as f32], weight))
        })
    }

    /// The share of fraud that is flagged, from the flags that a model's surest alerts turn out to have. Too high a
    /// guess would leave the order of the scores as it is, but bring most of the fraud below the alert's score.
    fn flagged_share(&self, model: &Model, is_taught: impl Fn(usize) -> bool) -> f32 {
        let [unflagged, flagged] = &self.tally(&self.scores_with_own_flag_hidden(model), is_taught).all;
        if flagged.alerts() < FLAGS_FOUND_MIN {
            return USUAL_FLAGGED_SHARE;
        }
        // Even the surest alerts are not all fraud, so that share is too low.
        (1.3 * flagged.best_share(unflagged) as f32).clamp(0.04, 0.3)
    }

    /// The share of some amount that is with the subscribers who pass a test.
    fn share_of(&self, amount: impl Fn(usize) -> f32, test: impl Fn(usize) -> bool) -> f32 {
        let (mut part, mut whole) = (0.0, 0.0);
        for subscriber in 0..self.network.ids().len() {
            let amount = f64::from(amount(subscriber) * self.weight(subscriber).unwrap_or(0.0));
            part += if test(subscriber) { amount } else { 0.0 };
            whole += amount;
        }
        share(part, whole).unwrap_or(0.0) as f32
    }
}

/// The label of one who has a mark or has none, given the shares of the fraud and of the honest who have it.
fn marked(is_marked: bool, [of_fraud, of_honest]: [f32; 2], weight: f32) -> Label {
    let seen = |share: f32| if is_marked { share } else { 1.0 - share };
    Label { target: Target::Seen { if_fraud: seen(of_fraud), if_honest: seen(of_honest.min(0.1)) }, weight }
}

fn part_of(subscriber: usize) -> u64 {
    mix(subscriber as u64) % PARTS
}
