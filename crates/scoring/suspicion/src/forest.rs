//! One round's trees.
//!
//! They are *oblivious*: a tree asks everyone the same questions, and the answers are the bits of a leaf's index.
//! So scoring takes no branch, and no load waits for another.

#[cfg(target_arch = "x86_64")]
mod lanes;

use crate::features::{self, Features};
use crate::standing::{ALERT_SCORE, POINTS_PER_LOG_ODDS, SCORE_MAX};

pub(crate) const DEPTH: usize = 5;
pub(crate) const LEAVES: usize = 1 << DEPTH;

/// Above this, four points add one to the score, so that the surest scores do not all tie at the highest.
const SLOW_SCORE: i32 = 800;

/// Whether a feature is above a threshold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Split {
    pub feature: u8,
    pub threshold: u8,
}

/// A split that nobody is above.
pub(crate) const NO_SPLIT: Split = Split { feature: 0, threshold: u8::MAX };

impl Split {
    #[inline]
    pub fn is_above<const COUNT: usize>(self, features: &[u8; COUNT]) -> bool {
        features[usize::from(self.feature)] > self.threshold
    }
}

/// The subscribers to whom a tree gives points. A cluster whose calls have no fields never asks a tree that needs some.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Audience {
    Everyone,
    WithFields,
    WithoutFields,
}

impl Audience {
    #[inline]
    pub fn includes(self, has_fields: bool) -> bool {
        self != if has_fields { Self::WithoutFields } else { Self::WithFields }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Tree {
    pub audience: Audience,
    /// The first gives the highest bit.
    pub splits: [Split; DEPTH],
    pub leaves: [i16; LEAVES],
}

impl Tree {
    #[inline]
    pub fn points<const COUNT: usize>(&self, features: &[u8; COUNT]) -> i32 {
        if !self.audience.includes(features::has_fields(features)) {
            return 0;
        }
        self.leaves[self.splits.iter().fold(0, |leaf, split| 2 * leaf + usize::from(split.is_above(features)))].into()
    }
}

/// The trees' points, added up.
#[inline]
pub(crate) fn points(trees: &[Tree], features: &Features) -> i32 {
    // With a place for any byte, no split has its feature's number checked.
    let mut padded = [0; 1 << u8::BITS];
    padded[..features.len()].copy_from_slice(features);
    trees.iter().map(|tree| tree.points(&padded)).sum()
}

#[inline]
pub(crate) fn score(points: i32) -> u16 {
    let sum = i32::from(ALERT_SCORE) + points;
    sum.min(SLOW_SCORE + (sum - SLOW_SCORE) / 4).clamp(0, SCORE_MAX.into()) as u16
}

/// What a score stands for.
pub(crate) fn log_odds(score: u16) -> f32 {
    let sum = i32::from(score).max(SLOW_SCORE + 4 * (i32::from(score) - SLOW_SCORE));
    (sum - i32::from(ALERT_SCORE)) as f32 / POINTS_PER_LOG_ODDS
}

/// Some trees, laid out for the quickest way that this processor has of asking them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Forest {
    trees: Vec<Tree>,
    #[cfg(target_arch = "x86_64")]
    lanes: Option<lanes::Lanes>,
}

impl Forest {
    pub fn new(trees: Vec<Tree>) -> Self {
        Self {
            #[cfg(target_arch = "x86_64")]
            lanes: lanes::Lanes::new(&trees),
            trees,
        }
    }

    pub fn trees(&self) -> &[Tree] {
        &self.trees
    }

    #[inline]
    pub fn points(&self, features: &Features) -> i32 {
        #[cfg(target_arch = "x86_64")]
        if let Some(lanes) = &self.lanes {
            return lanes.points(features);
        }
        points(&self.trees, features)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix;

    use super::*;
    use crate::features::FEATURES;
    use crate::fields::FieldFeatures;

    #[test]
    fn a_forest_gives_the_points_of_its_trees_one_by_one() {
        let mut state = 0;
        let mut random = || {
            state = mix(state);
            state
        };
        for count in [0, 1, 31, 32, 33, 256] {
            let trees = Vec::from_iter((0..count).map(|_| {
                Tree {
                    audience: [Audience::Everyone, Audience::WithFields, Audience::WithoutFields]
                        [random() as usize % 3],
                    splits: [(); DEPTH]
                        .map(|()| Split { feature: (random() % FEATURES as u64) as u8, threshold: random() as u8 }),
                    leaves: [(); LEAVES].map(|()| random() as i16),
                }
            }));
            let forest = Forest::new(trees.clone());
            for nth in 0..200 {
                let mut features = [(); FEATURES].map(|()| random() as u8);
                if nth % 2 == 0 || !features::has_fields(&features) {
                    features = features::with_fields(features, &FieldFeatures::NONE);
                }
                assert_eq!(forest.points(&features), trees.iter().map(|tree| tree.points(&features)).sum::<i32>());
            }
        }
    }
}
