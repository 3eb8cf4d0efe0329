//! The ways of learning from flags, and the trial that chooses among them.
//!
//! The built-in model is a good start where a network is like those that it knows, and elsewhere its mistakes outlast
//! any trees that are added. Only the flags can say which holds. See `journal/learning-from-nothing.md`.

use super::blocks::Blocks;
use super::boosting::{Label, Pace, Target};
use super::fitting::{Progress, Recipe, View, fit};
use super::ranking::Ranking;
use super::teacher::{self, Teacher};
use super::{Evidence, FOLDS, Passes, Signs};
use crate::forest::{self, DEPTH};
use crate::{Model, ModelError};

/// The teacher's weights in the blends that are tried. The first is the usual choice.
const BLENDS: [f32; 2] = [0.75, 0.5];
/// A trial on a hundred flags is this noisy, so anything but the usual blend must do so much better than that.
const CLEARLY_BETTER: f64 = 1.04;
/// A trained model must find so many more hidden flags than the built-in one. Among a few dozen flags a smaller gain is
/// luck, and such models were worse as often as better, some by far. See `journal/when-training-does-not-help.md`.
const FLAGS_GAINED_MIN: f64 = 2.0;
/// In a blend, the tuned model is never surer than this. Its surest alerts may all be lawful callers that it never met.
const TUNED_LOG_ODDS_MAX: f32 = 2.0;
/// A teacher counts only if it finds so many flags more than twice what a guess would.
const FLAGS_FOUND_MIN: f64 = 4.0;
/// What a subscriber's own flag adds to the teacher's log odds.
const FLAG_LOG_ODDS: f32 = 2.0;
/// How a teacher's opinions are copied into trees that a cluster can run.
const COPYING: Recipe = Recipe {
    trees: &[96, 48, 144],
    pace: Pace { rate: 0.4, depth: DEPTH, draws_thresholds: true, ..Pace::USUAL },
    redraws: &[6, 24],
    head_start: [96; 2],
    ..Recipe::TUNING
};

/// A way of learning from flags.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Adding trees to the built-in model. Without a number of passes, the trial chooses that.
    Tuned(Option<Passes>),
    /// From nothing.
    Fresh,
    /// Mostly from nothing, and partly from the tuned model.
    Blend,
}

/// How many of the flags some scores find, each while it is hidden.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FlagRecall {
    /// Among the highest thousandth of the scores.
    pub in_thousandth: f64,
    /// Among the highest hundredth.
    pub in_hundredth: f64,
    /// The mean among 1, 2, 4, 8 and 16 times as many subscribers as there are flags. It chooses the method.
    pub mean: f64,
}

/// A model, and the trial that led to it.
#[derive(Clone, Debug)]
pub struct Lesson {
    /// It has learned from every group.
    pub model: Model,
    /// How it was made. A tuned one has its number of passes.
    pub method: Method,
    /// Those of the served model, and then of the tuned, the fresh and the blended one, in groups that were held out.
    pub recalls: [FlagRecall; 4],
    /// Whether the model is the built-in one because the best method did not clearly beat it.
    pub is_outdone: bool,
    /// What each number of passes does.
    pub signs: [Signs; 3],
}

impl Lesson {
    /// How many times [`Evidence::learn`] reports progress, at most, for each round of a model.
    pub const FITS_MAX: usize = 2 * (FOLDS as usize + 1) + 1;
}

impl Evidence {
    /// Learns from the marks, by the method that is `wanted` or else by the one that finds most flags in groups that it
    /// was not told about. If that is not clearly more than `base` finds, the model is `base`. `served` is only there to be
    /// compared with.
    pub fn learn(
        &self,
        base: &Model,
        served: &Model,
        wanted: Option<Method>,
        progress: Progress,
    ) -> Result<Lesson, ModelError> {
        let network = &self.network;
        let log_odds = |scores: &[u16]| Vec::from_iter(scores.iter().copied().map(forest::log_odds));
        let folds = Blocks::new(network, |_| false).folds(FOLDS);
        let (signs, held_out) = self.trial_of_passes(base, &folds, progress)?;
        let passes = if let Some(Method::Tuned(Some(passes))) = wanted { passes } else { Signs::choose(&signs) };
        let tuned = log_odds(&held_out[passes as usize]);
        let teacher = Teacher::new(self);
        let fresh = teacher.opinions(&log_odds(&network.scores_from(base, network.standings(|_| true))), &folds);

        let [usual, other] = BLENDS.map(|weight| (weight, self.flag_recall(&blended(weight, &fresh.held_out, &tuned))));
        let (weight, of_blend) = if other.1.mean > CLEARLY_BETTER * usual.1.mean { other } else { usual };
        let of_served = self.flag_recall(&log_odds(&self.scores_with_own_flag_hidden(served)));
        let [of_tuned, of_fresh] = [&tuned, &fresh.held_out].map(|it| self.flag_recall(it));
        let by_guessing = self.flag_recall(&vec![0.0; folds.len()]).mean;
        let has_learned = (of_fresh.mean - 2.0 * by_guessing) * self.counts()[1] as f64 >= FLAGS_FOUND_MIN;
        let method = match wanted {
            Some(method @ (Method::Fresh | Method::Blend)) => method,
            None if has_learned && of_tuned.mean <= CLEARLY_BETTER * of_blend.mean.max(of_fresh.mean) => {
                if of_fresh.mean > of_blend.mean { Method::Fresh } else { Method::Blend }
            }
            _ => Method::Tuned(Some(passes)),
        };
        let of_method = match method {
            Method::Tuned(_) => of_tuned,
            Method::Fresh => of_fresh,
            Method::Blend => of_blend,
        };
        let [_, flags, cleared] = self.counts();
        let gained = (of_method.mean - self.flag_recall(&log_odds(&held_out[0])).mean) * flags as f64;
        // Clearances teach what no recall of flags can show, so with some it is enough to be no worse.
        let is_gain = gained >= if cleared > 0 { 0.0 } else { FLAGS_GAINED_MIN };
        let untrained = Method::Tuned(Some(Passes::None));
        let is_outdone = wanted.is_none() && method != untrained && !is_gain;
        let method = if is_outdone { untrained } else { method };

        let model = match method {
            _ if is_outdone => base.clone(),
            Method::Tuned(_) => self.tune(base, passes, progress)?,
            Method::Fresh => self.copy(&teacher.corrected(fresh.informed), base, progress)?,
            Method::Blend => {
                let tuned = network.scores_from(&self.tune(base, passes, progress)?, network.standings(|_| false));
                self.copy(&teacher.corrected(blended(weight, &fresh.informed, &log_odds(&tuned))), base, progress)?
            }
        };
        Ok(Lesson { model, method, recalls: [of_served, of_tuned, of_fresh, of_blend], is_outdone, signs })
    }

    fn flag_recall(&self, log_odds: &[f32]) -> FlagRecall {
        let ranking = Ranking::new(self, log_odds);
        let [in_thousandth, in_hundredth] = [0.001, 0.01].map(|share| ranking.recall(share));
        FlagRecall { in_thousandth, in_hundredth, mean: ranking.mean_recall() }
    }

    /// A model of three rounds that gives about these log odds.
    fn copy(&self, log_odds: &[f32], base: &Model, progress: Progress) -> Result<Model, ModelError> {
        let network = &self.network;
        let label = |it: usize| {
            let chance = teacher::chance(log_odds[it] + if network.is_flagged(it) { FLAG_LOG_ODDS } else { 0.0 });
            let target = Target::Chance(if network.is_cleared(it) { 0.0 } else { chance });
            Some(Label { target, weight: self.weight(it)? })
        };
        let view = View { network, standings: network.standings(|_| false), label: Box::new(label) };
        fit(vec![view], &self.blank(base), COPYING, progress)
    }
}

fn blended(weight: f32, fresh: &[f32], tuned: &[f32]) -> Vec<f32> {
    let blend = |(fresh, tuned): (&f32, &f32)| weight * fresh + (1.0 - weight) * tuned.min(TUNED_LOG_ODDS_MAX);
    fresh.iter().zip(tuned).map(blend).collect()
}
