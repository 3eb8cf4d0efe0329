//! Learning from flags from nothing, on one machine.
//!
//! A *teacher* tells the flagged from all others by their [profiles](super::profiles). A cluster could not run it, so its
//! opinion of each subscriber becomes an example for trees that a cluster can run. See `journal/learning-from-nothing.md`.

use rayon::prelude::*;
use tidewater_model::hash::mix_all;

use super::boosting::{self, Example, Label, Pace, Target};
use super::monotone::Scope;
use super::profiles::{self, MARK_COLUMNS, Profile, WIDTH};
use super::ranking::Ranking;
use super::{Evidence, FOLDS};
use crate::forest::{Audience, Tree};
use crate::network::TASK_MIN;
use crate::standing::POINTS_PER_LOG_ODDS;

/// A few hundred flags are easily learned by heart. Random thresholds and a heavy ridge prevent that.
const PACE: Pace = Pace { rate: 0.2, ridge: 100.0, draws_thresholds: true, scope: Scope::Free, ..Pace::USUAL };
const TREES: usize = 100;
/// The trees that only choose the examples.
const ROUGH_TREES: usize = 40;
/// A verdict is far better evidence than the want of a flag, so the trees that learn from verdicts are bolder.
const VERDICT_PACE: Pace = Pace { ridge: 10.0, ..PACE };
const VERDICT_TREES: usize = 150;
/// What a verdict counts for there, and what a suspect without one does. Anyone else counts as 1.
const VERDICT_WEIGHT: f32 = 3.0;
const UNREVIEWED_WEIGHT: f32 = 0.03;
const SUSPECT_CHANCE: f32 = 0.03;
/// No opinion is so sure that verdicts cannot overturn it.
const LOG_ODDS_RANGE: (f32, f32) = (-8.0, 3.0);
/// How much of its own chance of fraud a subscriber keeps, beside the mean of those who share its handsets.
const OWN_SHARE: f32 = 0.3;
/// The log odds of a flag level off among the surest fraud, so those of fraud are steeper.
const SLOPE: f32 = 1.5;
/// A mark counts as so many subscribers without one.
const MARK_WEIGHT: f32 = 10.0;
/// It learns from so many of the most suspect, and from about as many others.
const HARD_EXAMPLES: usize = 6_000;

/// Everyone's log odds of fraud, in the network's order.
pub(super) struct Opinions {
    /// By trees that were told nothing of each one's own fold, with its own flag hidden.
    pub held_out: Vec<f32>,
    /// By all that is known.
    pub informed: Vec<f32>,
}

pub(super) struct Teacher<'a> {
    evidence: &'a Evidence,
    profiles: Vec<Profile>,
}

impl<'a> Teacher<'a> {
    pub fn new(evidence: &'a Evidence) -> Self {
        Self { evidence, profiles: profiles::of(evidence) }
    }

    /// `prior` only chooses the first examples.
    pub fn opinions(&self, prior: &[f32], folds: &[u8]) -> Opinions {
        let first = self.examples(&[prior]);
        let rough = self.find_flags(&first, false, ROUGH_TREES, 2.0 * PACE.rate);
        let examples = self.examples(&[prior, &rough]);
        let without = |fold: u8| {
            let taught = Vec::from_iter(examples.iter().copied().filter(|&(it, _)| folds[it] != fold));
            [false, true].map(|sees_marks| self.find_flags(&taught, sees_marks, TREES, PACE.rate))
        };
        let by_fold: Vec<_> = (0..FOLDS).into_par_iter().map(without).collect();
        let held_out = |kind: usize| {
            Vec::from_iter(folds.iter().enumerate().map(|(it, &fold)| by_fold[usize::from(fold)][kind][it]))
        };
        let mean = |kind: usize| {
            Vec::from_iter(
                (0..folds.len()).map(|it| by_fold.iter().map(|fold| fold[kind][it]).sum::<f32>() / f32::from(FOLDS)),
            )
        };
        // A handset's other users see this one's flag, so their opinions by marks would give it away.
        let held_out = either(&self.smoothed(held_out(0)), &held_out(1));
        let informed = self.smoothed(either(&mean(0), &mean(1)));
        let suspects = Ranking::new(self.evidence, &held_out).suspects();
        let [held_out, informed] = [held_out, informed].map(|it| self.calibrated(it, suspects));
        Opinions { held_out, informed }
    }

    /// Mends log odds by the analysts' verdicts. Everyone without one is taught what was thought of it before, and a
    /// suspect counts for little, so that a few verdicts speak for all who look alike.
    pub fn corrected(&self, log_odds: Vec<f32>) -> Vec<f32> {
        let network = &self.evidence.network;
        // Without a clearance, nothing says that the flags are verdicts.
        if self.evidence.counts()[2] == 0 {
            return log_odds;
        }
        let points = |it: usize| (log_odds[it].clamp(LOG_ODDS_RANGE.0, LOG_ODDS_RANGE.1) * POINTS_PER_LOG_ODDS) as i32;
        let example = |(it, weight): (usize, f32)| {
            let chance = boosting::chance(points(it));
            let label = if network.is_flagged(it) || network.is_cleared(it) {
                Label::certain(network.is_flagged(it), VERDICT_WEIGHT * weight)
            } else {
                Label {
                    target: Target::Chance(chance),
                    weight: weight * if chance > SUSPECT_CHANCE { UNREVIEWED_WEIGHT } else { 1.0 },
                }
            };
            Example { features: self.profiles[it], label, points: points(it) }
        };
        let examples = self.examples(&[&log_odds]).into_iter().map(example).collect();
        let mut trees = Vec::new();
        boosting::boost(examples, &mut trees, VERDICT_TREES, VERDICT_PACE, Audience::Everyone, &[true; WIDTH]);
        self.smoothed(self.log_odds(&trees, points))
    }

    /// The marked, the most suspect by each of some opinions, and a sample of the rest, each with its weight.
    fn examples(&self, opinions: &[&[f32]]) -> Vec<(usize, f32)> {
        let network = &self.evidence.network;
        let subjects = Vec::from_iter((0..self.profiles.len()).filter(|&it| self.evidence.weight(it).is_some()));
        let mut is_hard = vec![false; self.profiles.len()];
        for log_odds in opinions {
            let mut order = subjects.clone();
            order.par_sort_by(|&one, &other| log_odds[other].total_cmp(&log_odds[one]));
            let doubted = order.iter().take_while(|&&it| log_odds[it] > log_odds[order[order.len() - 1]]);
            doubted.take(HARD_EXAMPLES.max(subjects.len() / 64)).for_each(|&it| is_hard[it] = true);
        }
        let one_in = (subjects.len() / HARD_EXAMPLES).max(1);
        let drawn = |it: usize| {
            let one_in = if is_hard[it] || network.is_flagged(it) || network.is_cleared(it) { 1 } else { one_in };
            let is_drawn = mix_all([it as u64, opinions.len() as u64]).is_multiple_of(one_in as u64);
            is_drawn.then_some((it, self.evidence.weight(it)? * one_in as f32))
        };
        subjects.into_iter().filter_map(drawn).collect()
    }

    /// Everyone's log odds of having a flag, were there [`MARK_WEIGHT`] times as many.
    fn find_flags(&self, examples: &[(usize, f32)], sees_marks: bool, count: usize, rate: f32) -> Vec<f32> {
        let network = &self.evidence.network;
        let label = |&(it, weight): &(usize, f32)| {
            let is_marked = network.is_flagged(it) || network.is_cleared(it);
            Label::certain(network.is_flagged(it), if is_marked { MARK_WEIGHT * weight } else { weight })
        };
        let weight = |is_fraud| {
            examples.iter().map(label).filter(|it| it.suggests_fraud() == is_fraud).map(|it| it.weight).sum::<f32>()
        };
        let points = (POINTS_PER_LOG_ODDS * libm::logf((weight(true) + 1.0) / (weight(false) + 1.0))) as i32;
        let examples = examples.iter().map(|it| Example { features: self.profiles[it.0], label: label(it), points });
        let is_allowed: [bool; WIDTH] = std::array::from_fn(|column| sees_marks || !MARK_COLUMNS.contains(&column));
        let mut trees = Vec::new();
        boosting::boost(examples.collect(), &mut trees, count, Pace { rate, ..PACE }, Audience::Everyone, &is_allowed);
        self.log_odds(&trees, |_| points)
    }

    fn log_odds(&self, trees: &[Tree], first_points: impl Fn(usize) -> i32 + Sync) -> Vec<f32> {
        let points =
            |(it, profile)| first_points(it) + trees.iter().map(|tree| tree.points::<WIDTH>(profile)).sum::<i32>();
        self.profiles
            .par_iter()
            .with_min_len(TASK_MIN)
            .enumerate()
            .map(|it| points(it) as f32 / POINTS_PER_LOG_ODDS)
            .collect()
    }

    /// Those who share a handset share their suspicion.
    fn smoothed(&self, log_odds: Vec<f32>) -> Vec<f32> {
        let step = |chances: Vec<f32>, _| {
            let mixed = |it: usize| {
                let mates = self.evidence.network.handset_mates(it);
                let (sum, count) = mates.fold((0.0, 0.0), |(sum, count), mate| (sum + chances[mate], count + 1.0));
                if count == 0.0 { chances[it] } else { OWN_SHARE * chances[it] + (1.0 - OWN_SHARE) * sum / count }
            };
            (0..chances.len()).into_par_iter().with_min_len(TASK_MIN).map(mixed).collect()
        };
        (0..2).fold(log_odds.into_iter().map(chance).collect(), step).into_iter().map(logit).collect()
    }

    /// The same order, in which so many are more likely fraud than not.
    fn calibrated(&self, log_odds: Vec<f32>, suspects: f64) -> Vec<f32> {
        let even = Ranking::new(self.evidence, &log_odds).log_odds_at(suspects);
        log_odds.into_iter().map(|it| SLOPE * (it - even)).collect()
    }
}

/// The mean of two chances, so that one good reason is enough.
fn either(ones: &[f32], others: &[f32]) -> Vec<f32> {
    ones.iter().zip(others).map(|(&one, &other)| logit((chance(one) + chance(other)) / 2.0)).collect()
}

pub(super) fn chance(log_odds: f32) -> f32 {
    1.0 / (1.0 + libm::expf(-log_odds.clamp(-30.0, 12.0)))
}

fn logit(chance: f32) -> f32 {
    libm::logf(chance / (1.0 - chance))
}
