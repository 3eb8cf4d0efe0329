//! The numbers that one source has used, as runs. It takes memory for each gap, and none for each number.
//!
//! The numbers have parity, since one that changed in memory would drop a new update or count an old one again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tidewater_graph::CrossChecked;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(super) enum Seen {
    #[default]
    Nothing,
    /// The first and the last number. Most sources are like this, and need no allocation.
    Run(CrossChecked, CrossChecked),
    /// The last number of each run, by its first. No two touch. A checkpoint shares them while it is being saved.
    Runs(Arc<BTreeMap<CrossChecked, CrossChecked>>),
}

impl Seen {
    /// Every number up to this one, if there is one.
    pub(super) fn up_to(highest: Option<u64>) -> Self {
        highest.map_or(Self::Nothing, |highest| Self::Run(CrossChecked::new(0), CrossChecked::new(highest)))
    }

    /// Returns the numbers that are not new, in order.
    pub(super) fn insert(&mut self, seqs: RangeInclusive<u64>) -> Vec<RangeInclusive<u64>> {
        let (mut first, mut last, mut repeats) = (*seqs.start(), *seqs.end(), Vec::new());
        let mut shared = match std::mem::take(self) {
            Self::Nothing => Arc::default(),
            Self::Run(start, end) => Arc::new([(start, end)].into()),
            Self::Runs(runs) => runs,
        };
        let runs = Arc::make_mut(&mut shared);
        while let Some((start, end)) =
            runs.range(..=CrossChecked::new(seqs.end().saturating_add(1))).next_back().map(read)
            && end.saturating_add(1) >= *seqs.start()
        {
            runs.remove(&CrossChecked::new(start));
            repeats.extend(Some(start.max(*seqs.start())..=end.min(*seqs.end())).filter(|both| !both.is_empty()));
            (first, last) = (first.min(start), last.max(end));
        }
        let [first, last] = [first, last].map(CrossChecked::new);
        runs.insert(first, last);
        *self = if runs.len() == 1 { Self::Run(first, last) } else { Self::Runs(shared) };
        repeats.reverse();
        repeats
    }

    /// Those of these numbers that are seen, in order.
    pub(super) fn among(&self, seqs: &RangeInclusive<u64>) -> Vec<RangeInclusive<u64>> {
        let runs = self.runs_down_from(*seqs.end()).take_while(|(_, last)| last >= seqs.start());
        let mut seen = Vec::from_iter(runs.map(|(first, last)| first.max(*seqs.start())..=last.min(*seqs.end())));
        seen.reverse();
        seen
    }

    pub(super) fn highest(&self) -> Option<u64> {
        self.runs_down_from(u64::MAX).next().map(|(_, last)| last)
    }

    /// The lowest number that is not seen, unless all are.
    pub(super) fn lowest_open(&self) -> Option<u64> {
        self.runs_down_from(0).next().map_or(Some(0), |(_, last)| last.checked_add(1))
    }

    /// The stretches of unseen numbers below the highest.
    pub(super) fn gaps(&self) -> u64 {
        let runs = match self {
            Self::Nothing => 0,
            Self::Run(..) => 1,
            Self::Runs(runs) => runs.len(),
        };
        (runs - self.runs_down_from(0).count()) as u64
    }

    /// Whether inserting these would leave more runs than there are. They must be in order, and no two may touch.
    pub(super) fn would_grow(&self, runs: &[RangeInclusive<u64>]) -> bool {
        // Each pair of an old and a new run that touch makes one run fewer.
        let touches = runs.iter().flat_map(|seqs| {
            let below = self.runs_down_from(seqs.end().saturating_add(1));
            below.take_while(|(_, last)| last.saturating_add(1) >= *seqs.start())
        });
        touches.take(runs.len()).count() < runs.len()
    }

    /// The runs that start at `seq` or below, the highest first.
    pub(super) fn runs_down_from(&self, seq: u64) -> impl Iterator<Item = (u64, u64)> {
        let (one, many) = match self {
            Self::Run(first, last) if first.get() <= seq => (Some((first, last)), None),
            Self::Runs(runs) => (None, Some(runs.range(..=CrossChecked::new(seq)).rev())),
            _ => (None, None),
        };
        one.into_iter().chain(many.into_iter().flatten()).map(read)
    }
}

fn read((first, last): (&CrossChecked, &CrossChecked)) -> (u64, u64) {
    (first.get(), last.get())
}

impl Serialize for Seen {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// Everything above relies on the runs being apart, so a checkpoint in which they are not counts as damaged.
impl<'de> Deserialize<'de> for Seen {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let seen = Self::deserialize(deserializer)?;
        let runs = || seen.runs_down_from(u64::MAX);
        let are_apart = runs().tuple_windows().all(|((above, _), (_, below))| below.saturating_add(1) < above);
        if are_apart && runs().all(|(first, last)| first <= last) {
            Ok(seen)
        } else {
            Err(de::Error::custom("a source's runs of ids overlap or run backwards"))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidewater_model::hash::mix_all;

    use super::*;

    #[test]
    #[should_panic = "has changed in memory"]
    fn a_number_that_has_changed_in_memory_decides_nothing() {
        let mut last = CrossChecked::new(12);
        bytemuck::bytes_of_mut(&mut last)[0] ^= 4;
        Seen::Run(CrossChecked::new(0), last).insert(10..=12);
    }

    #[test]
    fn it_agrees_with_a_plain_set_at_both_ends_of_the_range() {
        for (lowest, round) in [0, 12_345, u64::MAX - 200].into_iter().cycle().zip(0..30) {
            let (mut seen, mut plain) = (Seen::default(), BTreeSet::new());
            let runs =
                |plain: &BTreeSet<u64>| plain.iter().filter(|&&seq| seq == 0 || !plain.contains(&(seq - 1))).count();
            for step in 0..150 {
                let draw = |purpose: u64, bound: u64| mix_all([round, step, purpose]) % bound;
                let first = lowest + draw(0, 201);
                let (seqs, runs_before) = (first..=first.saturating_add(draw(1, 1 + round)), runs(&plain));
                let would_grow = seen.would_grow(std::slice::from_ref(&seqs));
                let repeats = Vec::from_iter(seqs.clone().filter(|&seq| !plain.insert(seq)));
                assert_eq!(Vec::from_iter(seen.among(&seqs).into_iter().flatten()), repeats);
                assert!(seen.insert(seqs).into_iter().flatten().eq(repeats));
                assert_eq!(would_grow, runs(&plain) > runs_before);
                assert_eq!(seen.gaps(), (runs(&plain) - usize::from(plain.contains(&0))) as u64);
                assert_eq!(seen.highest(), plain.last().copied());
                assert_eq!(seen.lowest_open(), (0..).find(|seq| !plain.contains(seq)));
            }
        }
    }
}
