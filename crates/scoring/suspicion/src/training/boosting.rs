//! Gradient boosting of oblivious trees.
//!
//! Each tree takes a Newton step, and chooses its splits from histograms. Every sum is made by one thread in a fixed
//! order, so the same examples give the same trees on any machine.

use std::ops::RangeInclusive;

use rayon::prelude::*;
use tidewater_model::hash::mix_all;

use super::monotone::{self, Scope};
use crate::features::FEATURES;
use crate::forest::{Audience, DEPTH, LEAVES, NO_SPLIT, Split, Tree};
use crate::network::TASK_MIN;
use crate::standing::POINTS_PER_LOG_ODDS;

/// The most that a Newton step may be, in log odds. Far from the optimum it would overshoot.
const STEP_MAX: f32 = 2.5;
/// An example that may be fraud counts as having at least so many points. Otherwise a flag on someone whom the model
/// thinks plainly honest would pass for a mistake, and a new kind of fraud would never be learned.
const POINTS_FLOOR: i32 = -640;
/// So many features are summed in one pass. Most examples have the same value, so with one each sum waits for the last.
const LANES: usize = 4;

/// What is known of a subscriber.
#[derive(Clone, Copy, Debug)]
pub(super) struct Label {
    pub target: Target,
    /// How many subscribers it stands for.
    pub weight: f32,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Target {
    /// The chance of seeing what was seen, if it is fraud and if it is honest.
    Seen { if_fraud: f32, if_honest: f32 },
    /// The chance that it is fraud.
    Chance(f32),
}

impl Label {
    pub fn certain(is_fraud: bool, weight: f32) -> Self {
        Self { target: Target::Chance(is_fraud.into()), weight }
    }

    pub fn suggests_fraud(self) -> bool {
        match self.target {
            Target::Seen { if_fraud, if_honest } => if_fraud > if_honest,
            Target::Chance(chance) => chance >= 0.5,
        }
    }

    /// How much there may be to learn from it, from 0 to 1, if the trees so far give it so many points.
    pub fn interest(self, points: i32) -> f32 {
        match self.target {
            _ if self.suggests_fraud() => 1.0,
            Target::Seen { .. } => chance(points),
            Target::Chance(known) => known.max(chance(points)),
        }
    }
}

/// A teacher's examples are wider than a model's.
pub(super) struct Example<const WIDTH: usize = FEATURES> {
    pub features: [u8; WIDTH],
    pub label: Label,
    /// What the trees so far give it.
    pub points: i32,
}

/// How bold the trees are.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pace {
    /// How much of its Newton step a tree takes.
    pub rate: f32,
    /// How many of its splits a tree uses.
    pub depth: usize,
    /// Added to each leaf's curvature, so that a leaf with little evidence gives few points.
    pub ridge: f32,
    /// Whether leaves may give points. If not, they can only take some.
    pub gives_points: bool,
    /// Whether each feature offers one threshold at random, and not its best. Few examples are then not learned by heart.
    pub draws_thresholds: bool,
    pub scope: Scope,
}

impl Pace {
    pub const USUAL: Self = Self {
        rate: 0.3,
        depth: 4,
        ridge: 20.0,
        gives_points: true,
        draws_thresholds: false,
        scope: Scope::Counts { levels: true },
    };
}

/// The loss's slope and curvature, summed over some examples.
#[derive(Clone, Copy, Default)]
struct Derivatives {
    slope: f32,
    curvature: f32,
}

impl Derivatives {
    fn of<const WIDTH: usize>(Example { label, points, .. }: &Example<WIDTH>) -> Self {
        let before = chance(if label.suggests_fraud() { POINTS_FLOOR.max(*points) } else { *points });
        let after = match label.target {
            Target::Seen { if_fraud, if_honest } => {
                if_fraud * before / (if_fraud * before + if_honest * (1.0 - before))
            }
            Target::Chance(chance) => chance,
        };
        Self { slope: label.weight * (before - after), curvature: label.weight * before * (1.0 - before) }
    }

    fn add(&mut self, other: Self) {
        self.slope += other.slope;
        self.curvature += other.curvature;
    }

    fn without(self, part: Self) -> Self {
        Self { slope: self.slope - part.slope, curvature: self.curvature - part.curvature }
    }

    fn step(self, pace: Pace) -> f32 {
        (-self.slope / (self.curvature + pace.ridge)).clamp(-STEP_MAX, if pace.gives_points { STEP_MAX } else { 0.0 })
    }

    /// How much a step lowers the loss.
    fn gain(self, step: f32, pace: Pace) -> f32 {
        -step * (self.slope + step * (self.curvature + pace.ridge) / 2.0)
    }
}

/// The chance of fraud that so many points stand for. It is never quite certain.
pub(super) fn chance(points: i32) -> f32 {
    (1.0 / (1.0 + libm::expf(-points as f32 / POINTS_PER_LOG_ODDS))).clamp(1e-7, 1.0 - 1e-6)
}

/// The sums for each value of a feature.
type Histogram = [Derivatives; 256];

/// One feature of every example.
struct Column {
    values: Vec<u8>,
    /// The values that occur, ascending.
    seen: Vec<u8>,
}

impl Column {
    fn new(values: Vec<u8>) -> Self {
        let mut occurs = [false; 256];
        values.iter().for_each(|&value| occurs[usize::from(value)] = true);
        Self { values, seen: (0..=u8::MAX).filter(|&value| occurs[usize::from(value)]).collect() }
    }

    fn highest(&self) -> u8 {
        self.seen.last().copied().unwrap_or(0)
    }

    /// One of those that divide the examples, if any does.
    fn threshold(&self, draw: usize) -> u8 {
        self.seen[draw % (self.seen.len() - 1).max(1)]
    }
}

/// Adds trees to `trees` until there are `count`. They ask about a feature only if it `is_allowed`.
pub(super) fn boost<const WIDTH: usize>(
    mut examples: Vec<Example<WIDTH>>,
    trees: &mut Vec<Tree>,
    count: usize,
    pace: Pace,
    audience: Audience,
    is_allowed: &[bool],
) {
    let column = |feature: usize| {
        Column::new(examples.iter().map(|example| example.features[feature] * u8::from(is_allowed[feature])).collect())
    };
    let columns: Vec<_> = (0..WIDTH).into_par_iter().map(column).collect();
    while trees.len() < count {
        let derivatives: Vec<_> = examples.par_iter().with_min_len(TASK_MIN).map(Derivatives::of).collect();
        let (tree, leaf_of) = grow(&columns, &derivatives, pace, mix_all([trees.len() as u64, examples.len() as u64]));
        examples.iter_mut().zip(leaf_of).for_each(|(it, leaf)| it.points += i32::from(tree.leaves[usize::from(leaf)]));
        trees.push(Tree { audience, ..tree });
    }
}

/// Also returns each example's leaf. Each split is chosen among half of the features, which `seed` draws.
fn grow(columns: &[Column], derivatives: &[Derivatives], pace: Pace, seed: u64) -> (Tree, Vec<u8>) {
    let mut chosen = Vec::new();
    let mut leaf_of = vec![0_u8; derivatives.len()];
    for depth in 0..pace.depth {
        let draw = |feature: usize| mix_all([seed, depth as u64, feature as u64]) as usize;
        let is_drawn = |&feature: &usize| columns[feature].highest() > 0 && draw(feature).is_multiple_of(2);
        let features = Vec::from_iter((0..columns.len()).filter(is_drawn));
        let thresholds = |feature: usize| match &columns[feature] {
            column if pace.draws_thresholds => {
                column.threshold(draw(feature) / 2)..=column.threshold(draw(feature) / 2)
            }
            column => 0..=column.highest(),
        };
        let best_of = |features: &[usize]| {
            let together = std::array::from_fn(|lane| &columns[features[lane % features.len()]]);
            let each = features.iter().zip(histograms(together, 1 << depth, &leaf_of, derivatives));
            Vec::from_iter(
                each.map(|(&it, sums)| best_split(it as u8, &columns[it], thresholds(it), &chosen, sums, pace)),
            )
        };
        let candidates: Vec<_> = features.par_chunks(LANES).flat_map_iter(best_of).collect();
        let split = candidates.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).map_or(NO_SPLIT, |(_, split)| split);
        for (leaf, &value) in leaf_of.iter_mut().zip(&columns[usize::from(split.feature)].values) {
            *leaf = 2 * *leaf + u8::from(value > split.threshold);
        }
        chosen.push(split);
    }
    let mut sums = [Derivatives::default(); LEAVES];
    leaf_of.iter().zip(derivatives).for_each(|(&leaf, &example)| sums[usize::from(leaf)].add(example));
    let leaves =
        monotone_steps(&chosen, sums, pace).map(|step| (pace.rate * POINTS_PER_LOG_ODDS * step).round() as i16);
    let mut splits = [NO_SPLIT; DEPTH];
    splits[DEPTH - pace.depth..].copy_from_slice(&chosen);
    (Tree { audience: Audience::Everyone, splits, leaves }, leaf_of)
}

/// Each leaf's step, such that none of [`monotone::moves`] loses points. Leaves whose own steps would break that rule
/// are pooled and take one step together, the worst pair first.
fn monotone_steps(splits: &[Split], mut sums: [Derivatives; LEAVES], pace: Pace) -> [f32; LEAVES] {
    let moves = monotone::moves(splits, pace.scope);
    let mut pool_of: [usize; LEAVES] = std::array::from_fn(|leaf| leaf);
    loop {
        let steps = pool_of.map(|pool| sums[pool].step(pace));
        let losses = moves.iter().map(|&(from, to)| (steps[from] - steps[to], pool_of[from], pool_of[to]));
        let Some((_, kept, merged)) = losses.filter(|it| it.0 > 0.0).max_by(|a, b| a.0.total_cmp(&b.0)) else {
            return steps;
        };
        sums[kept].add(sums[merged]);
        pool_of = pool_of.map(|pool| if pool == merged { kept } else { pool });
    }
}

/// For each column, the histogram of each leaf.
fn histograms(
    columns: [&Column; LANES],
    leaves: usize,
    leaf_of: &[u8],
    derivatives: &[Derivatives],
) -> [Vec<Histogram>; LANES] {
    let values = columns.map(|column| &column.values[..leaf_of.len()]);
    let mut sums = vec![[[Derivatives::default(); 256]; LANES]; leaves];
    for (index, (&leaf, &example)) in leaf_of.iter().zip(derivatives).enumerate() {
        for (histogram, values) in sums[usize::from(leaf)].iter_mut().zip(&values) {
            histogram[usize::from(values[index])].add(example);
        }
    }
    std::array::from_fn(|lane| sums.iter().map(|of_leaf| of_leaf[lane]).collect())
}

/// The most that can be gained by splitting each leaf of the `earlier` splits on one feature, and the split that does.
fn best_split(
    feature: u8,
    column: &Column,
    thresholds: RangeInclusive<u8>,
    earlier: &[Split],
    mut histograms: Vec<Histogram>,
    pace: Pace,
) -> (f32, Split) {
    let highest = usize::from(column.highest());
    for histogram in &mut histograms {
        (1..=highest).for_each(|value| histogram[value].add(histogram[value - 1]));
    }
    let sums_at = |threshold: u8| {
        let mut sums = [Derivatives::default(); LEAVES];
        for (halves, cumulative) in sums.chunks_mut(2).zip(&histograms) {
            let below = cumulative[usize::from(threshold)];
            halves.copy_from_slice(&[below, cumulative[highest].without(below)]);
        }
        sums
    };
    // Constraints can only lower a gain, so most thresholds are ruled out by their gain without any.
    let bound = |threshold| {
        sums_at(threshold)[..2 * histograms.len()].iter().map(|sum| sum.gain(sum.step(pace), pace)).sum::<f32>()
    };
    let mut bounds = Vec::from_iter(thresholds.map(|threshold| (bound(threshold), threshold)));
    // The sort is stable, so the first of equal thresholds wins, which is a value that was seen.
    bounds.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut best = (f32::MIN, NO_SPLIT);
    for (bound, threshold) in bounds {
        if bound <= best.0 {
            break;
        }
        let split = Split { feature, threshold };
        let sums = sums_at(threshold);
        let steps = monotone_steps(&[earlier, &[split]].concat(), sums, pace);
        let gain = sums.iter().zip(steps).map(|(sum, step)| sum.gain(step, pace)).sum();
        if gain > best.0 {
            best = (gain, split);
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::features::Features;
    use crate::forest;

    #[test]
    fn it_learns_a_rule_that_needs_two_features() {
        let example = |number: u64| {
            let features: Features = std::array::from_fn(|feature| mix_all([number, feature as u64]) as u8);
            Example { features, label: Label::certain(features[3] > 200 && features[40] <= 90, 1.0), points: 0 }
        };
        let mut trees = Vec::new();
        let pace = Pace { rate: 0.4, depth: DEPTH, scope: Scope::Free, ..Pace::USUAL };
        boost((0..4_000).map(example).collect(), &mut trees, 10, pace, Audience::Everyone, &[true; FEATURES]);
        let unseen = (4_000..5_000).map(example);
        assert!(
            unseen.filter(|it| (forest::points(&trees, &it.features) > 0) != it.label.suggests_fraud()).count() < 5
        );
    }
}
