//! The scores that gateways keep a copy of, so that they can screen a call without asking a worker.
//!
//! Most scores are 0, and only the others are kept. A copy is right if its [`Tally`] is the worker's, however it came about.

use std::ops::{AddAssign, Range, SubAssign};

use serde::{Deserialize, Serialize};
use tidewater_model::VertexId;
use tidewater_model::hash::mix_all;
use tidewater_programs::{Meaning, Schema};

use super::answer::{Layout, Stamp};
use crate::homes::Bucket;

/// What a screening says of a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Score {
    /// 0 for a number that is not in the graph.
    pub value: u64,
    /// False if the program gives this number no score.
    pub is_scored: bool,
}

/// A [`Score`] in two bytes. The default is that of a number which is not in the graph.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PackedScore(u16);

impl PackedScore {
    const UNSCORED: u16 = u16::MAX - 1;
    const TOO_LARGE: u16 = u16::MAX;

    /// Packs a score.
    #[inline]
    pub fn new(Score { value, is_scored }: Score) -> Self {
        Self(match u16::try_from(value) {
            Ok(0) if !is_scored => Self::UNSCORED,
            Ok(value) if is_scored && value < Self::UNSCORED => value,
            _ => Self::TOO_LARGE,
        })
    }

    /// `None` if it did not fit, so that only its home knows.
    pub fn unpack(self) -> Option<Score> {
        match self.0 {
            Self::TOO_LARGE => None,
            Self::UNSCORED => Some(Score { value: 0, is_scored: false }),
            value => Some(Score { value: value.into(), is_scored: true }),
        }
    }

    /// Whether it need not be kept.
    #[inline]
    pub fn is_zero(self) -> bool {
        self.0 == 0
    }
}

/// Where the scores are among a term's results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScoreColumn {
    /// The program's number.
    pub program: usize,
    score: usize,
    unscored: Option<usize>,
}

impl ScoreColumn {
    /// That of one program: its whole number named `score`, if it has one.
    pub fn of(layout: &Layout, program: usize) -> Option<Self> {
        let schema = layout.schemas.get(program)?;
        let score = Self::position_in(schema)?;
        Some(Self { program, score, unscored: schema.columns.iter().position(|it| it.meaning == Meaning::Unscored) })
    }

    /// Whether a program with this schema has one.
    pub fn is_in(schema: &Schema) -> bool {
        Self::position_in(schema).is_some()
    }

    fn position_in(schema: &Schema) -> Option<usize> {
        schema.column("score").filter(|&column| schema.columns[column].meaning == Meaning::Number)
    }

    /// The one that gateways keep, which is the first.
    pub fn kept(layout: &Layout) -> Option<Self> {
        (0..layout.schemas.len()).find_map(|program| Self::of(layout, program))
    }

    /// The score in a row, given a way to read its columns.
    #[inline]
    pub fn read(self, column: impl Fn(usize) -> u64) -> Score {
        Score { value: column(self.score), is_scored: self.unscored.is_none_or(|unscored| column(unscored) == 0) }
    }

    /// The same in a packed row of the program's.
    #[inline]
    pub fn read_packed(self, schema: &Schema, row: &[u8]) -> PackedScore {
        PackedScore::new(self.read(|column| schema.column_reader(column)(row)))
    }
}

/// The count and the checksum of some scores other than 0. Neither depends on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Tally {
    pub count: u64,
    pub checksum: u64,
}

impl Tally {
    /// That of one score. The `key` is the epoch's `home_key`, so that nobody can choose numbers whose changes cancel out.
    #[inline]
    pub fn of(key: u64, id: VertexId, score: PackedScore) -> Self {
        if score.is_zero() { Self::default() } else { Self { count: 1, checksum: mix_all([key, id, score.0.into()]) } }
    }

    /// Takes in that a score has changed.
    #[inline]
    pub fn replace(&mut self, key: u64, id: VertexId, before: PackedScore, after: PackedScore) {
        *self += Self::of(key, id, after);
        *self -= Self::of(key, id, before);
    }
}

impl AddAssign for Tally {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.count = self.count.wrapping_add(other.count);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

impl SubAssign for Tally {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        self.count = self.count.wrapping_sub(other.count);
        self.checksum = self.checksum.wrapping_sub(other.checksum);
    }
}

/// Some buckets, as runs in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSet(Vec<Range<Bucket>>);

impl BucketSet {
    /// Adds a bucket that is above all the others.
    pub fn push(&mut self, bucket: Bucket) {
        match self.0.last_mut() {
            Some(last) if last.end == bucket => last.end += 1,
            _ => self.0.push(bucket..bucket + 1),
        }
    }

    /// Whether it has this one.
    #[inline]
    pub fn contains(&self, bucket: Bucket) -> bool {
        self.0.get(self.0.partition_point(|run| run.end <= bucket)).is_some_and(|run| run.start <= bucket)
    }

    /// In ascending order, and only those that exist.
    pub fn iter(&self) -> impl Iterator<Item = Bucket> + '_ {
        self.0.iter().flat_map(|run| run.start..run.end.min(crate::homes::BUCKETS))
    }
}

impl FromIterator<Bucket> for BucketSet {
    fn from_iter<Buckets: IntoIterator<Item = Bucket>>(buckets: Buckets) -> Self {
        let mut set = Self::default();
        buckets.into_iter().for_each(|bucket| set.push(bucket));
        set
    }
}

/// What has become of some buckets' scores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScoreChanges {
    /// The superstep that they lead to. It may only be staged.
    pub stamp: Stamp,
    /// New scores, in the order in which they came about. Some may be missing, which only the tally shows.
    pub changes: Vec<(VertexId, PackedScore)>,
    /// Of all the scores in those buckets, at that superstep.
    pub tally: Tally,
}

/// For each of some buckets, its scores other than 0, in the order of their ids.
pub type BucketScores = Vec<Vec<(VertexId, PackedScore)>>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packed_score_is_the_score_or_says_that_it_did_not_fit() {
        for value in [0, 1, 1000, 65_533, 65_534, 65_535, 65_536, u64::MAX] {
            for is_scored in [true, false] {
                let (score, fits) = (Score { value, is_scored }, value == 0 || (is_scored && value < 65_534));
                assert_eq!(PackedScore::new(score).unpack(), fits.then_some(score));
                assert_eq!(PackedScore::new(score).is_zero(), value == 0 && is_scored);
            }
        }
    }

    #[test]
    fn a_set_has_just_the_buckets_that_it_was_made_of() {
        let buckets = [0, 1, 2, 5, 7, 8];
        let set = BucketSet::from_iter(buckets);
        assert!(set.iter().eq(buckets) && (0..10).filter(|&bucket| set.contains(bucket)).eq(buckets));
    }
}
