//! One round's trees.
//!
//! They are *oblivious*: a tree asks everyone the same questions, and the answers are the bits of a leaf's index.
//! So scoring takes no branch, and no load waits for another.

use crate::features::Features;
use crate::standing::{ALERT_SCORE, SCORE_MAX};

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

impl Split {
    #[inline]
    pub fn is_above<const COUNT: usize>(self, features: &[u8; COUNT]) -> bool {
        features[usize::from(self.feature)] > self.threshold
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Tree {
    /// The first gives the highest bit.
    pub splits: [Split; DEPTH],
    pub leaves: [i16; LEAVES],
}

impl Tree {
    #[inline]
    pub fn points<const COUNT: usize>(&self, features: &[u8; COUNT]) -> i32 {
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
pub(crate) fn score(trees: &[Tree], features: &Features) -> u16 {
    let sum = i32::from(ALERT_SCORE) + points(trees, features);
    sum.min(SLOW_SCORE + (sum - SLOW_SCORE) / 4).clamp(0, SCORE_MAX.into()) as u16
}
