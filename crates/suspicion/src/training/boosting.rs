//! Gradient boosting of oblivious trees, on the logistic loss.
//!
//! Each tree takes a Newton step, and chooses its splits from histograms. Every sum is made by one thread in a fixed
//! order, so the same examples give the same trees on any machine.

use rayon::prelude::*;

use crate::features::{FEATURES, Features};
use crate::forest::{self, DEPTH, LEAVES, Split, Tree};
use crate::standing::POINTS_PER_LOG_ODDS;

/// How much of its Newton step a tree takes. It is high, because there are few trees.
const LEARNING_RATE: f64 = 0.4;
/// Added to each leaf's curvature, so that a leaf with little evidence gives few points.
const RIDGE: f64 = 10.0;
/// The most that a Newton step may be, in log odds. Far from the optimum it would overshoot.
const STEP_MAX: f64 = 4.0;

pub(super) struct Example {
    pub features: Features,
    pub is_fraud: bool,
    /// How many subscribers it stands for.
    pub weight: f32,
}

/// The loss's slope and curvature, summed over some examples.
#[derive(Clone, Copy, Default)]
struct Derivatives {
    slope: f64,
    curvature: f64,
}

impl Derivatives {
    fn add(&mut self, other: Self) {
        self.slope += other.slope;
        self.curvature += other.curvature;
    }

    fn step(self) -> f64 {
        (-self.slope / (self.curvature + RIDGE)).clamp(-STEP_MAX, STEP_MAX)
    }

    /// How much the step lowers the loss.
    fn gain(self) -> f64 {
        -self.step() * (self.slope + self.step() * (self.curvature + RIDGE) / 2.0)
    }
}

/// Adds trees to `trees` until there are `count`, and calls `progress` after each.
pub(super) fn boost(examples: &[Example], trees: &mut Vec<Tree>, count: usize, progress: &mut dyn FnMut()) {
    let column = |feature| examples.iter().map(|example| example.features[feature]).collect();
    let columns: Vec<Vec<u8>> = (0..FEATURES).into_par_iter().map(column).collect();
    // The first tree's leaves all carry the odds of fraud among the examples.
    let mut prior = if trees.is_empty() { prior_points(examples) } else { 0 };
    let mut points: Vec<_> = examples.iter().map(|it| i32::from(prior) + forest::points(trees, &it.features)).collect();
    while trees.len() < count {
        let derivatives: Vec<_> = examples.par_iter().zip(&points).map(|(it, &points)| derive(it, points)).collect();
        let mut tree = grow(&columns, &derivatives);
        points.iter_mut().zip(examples).for_each(|(points, example)| *points += tree.points(&example.features));
        tree.leaves = tree.leaves.map(|leaf| leaf + prior);
        prior = 0;
        trees.push(tree);
        progress();
    }
}

fn prior_points(examples: &[Example]) -> i16 {
    let weight =
        |is_fraud| examples.iter().filter(|it| it.is_fraud == is_fraud).map(|it| f64::from(it.weight)).sum::<f64>();
    (POINTS_PER_LOG_ODDS * libm::log((weight(true) + 1.0) / (weight(false) + 1.0))) as i16
}

fn derive(example: &Example, points: i32) -> Derivatives {
    let (chance, weight) =
        (1.0 / (1.0 + libm::exp(-f64::from(points) / POINTS_PER_LOG_ODDS)), f64::from(example.weight));
    Derivatives { slope: weight * (chance - f64::from(example.is_fraud)), curvature: weight * chance * (1.0 - chance) }
}

fn grow(columns: &[Vec<u8>], derivatives: &[Derivatives]) -> Tree {
    let (mut splits, mut leaf_of) = ([Split::default(); DEPTH], vec![0_u8; derivatives.len()]);
    for (depth, split) in splits.iter_mut().enumerate() {
        let best: Vec<_> = columns.par_iter().map(|it| best_threshold(it, &leaf_of, 1 << depth, derivatives)).collect();
        let feature = (0..FEATURES).max_by(|&a, &b| best[a].0.total_cmp(&best[b].0)).expect("there are features");
        *split = Split { feature: feature as u8, threshold: best[feature].1 };
        for (leaf, &value) in leaf_of.iter_mut().zip(&columns[feature]) {
            *leaf = 2 * *leaf + u8::from(value > split.threshold);
        }
    }
    let mut sums = [Derivatives::default(); LEAVES];
    leaf_of.iter().zip(derivatives).for_each(|(&leaf, &example)| sums[usize::from(leaf)].add(example));
    Tree { splits, leaves: sums.map(|sum| (LEARNING_RATE * POINTS_PER_LOG_ODDS * sum.step()).round() as i16) }
}

/// The most that splitting every leaf by one feature can gain, and the threshold that gains it.
fn best_threshold(column: &[u8], leaf_of: &[u8], leaves: usize, derivatives: &[Derivatives]) -> (f64, u8) {
    let mut histograms = vec![[Derivatives::default(); 256]; leaves];
    for ((&value, &leaf), &example) in column.iter().zip(leaf_of).zip(derivatives) {
        histograms[usize::from(leaf)][usize::from(value)].add(example);
    }
    let mut gains = [0.0; 256];
    for histogram in histograms {
        let (mut total, mut below) = (Derivatives::default(), Derivatives::default());
        histogram.iter().for_each(|&bin| total.add(bin));
        for (gain, bin) in gains.iter_mut().zip(histogram) {
            below.add(bin);
            let above = Derivatives { slope: total.slope - below.slope, curvature: total.curvature - below.curvature };
            *gain += below.gain() + above.gain();
        }
    }
    // The first of equals, which is a value that was seen.
    gains.into_iter().zip(0..=u8::MAX).rev().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are thresholds")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_learns_a_rule_that_needs_two_features() {
        let example = |number: u64| {
            let features: Features =
                std::array::from_fn(|feature| tidewater_model::hash::mix(number << 8 | feature as u64) as u8);
            Example { features, is_fraud: features[3] > 200 && features[40] <= 90, weight: 1.0 }
        };
        let mut trees = Vec::new();
        boost(&(0..4_000).map(example).collect::<Vec<_>>(), &mut trees, 10, &mut || {});
        let unseen = (4_000..5_000).map(example);
        assert!(unseen.filter(|it| (forest::points(&trees, &it.features) > 0) != it.is_fraud).count() < 5);
    }
}
