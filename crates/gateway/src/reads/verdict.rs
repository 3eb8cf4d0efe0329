//! Judging a shadow's score and the served one by known outcomes.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_api::{Detection, Side, Verdict};
use tidewater_model::VertexId;
use tidewater_programs::Schema;
use tidewater_protocol::results::VertexResult;

/// Each side's threshold is the lowest that makes alerts of at most one in so many honest subscribers.
const HONEST_PER_FALSE_ALARM: u64 = 1_000;
/// One side is better only if it leads by more than so many standard errors.
const ERRORS_MIN: f64 = 2.0;

/// A program's number and a column's.
type Place = (usize, usize);

/// The scores of the unflagged fraud, and of a sample of everyone else. Each pair is of the served side and the shadow's.
pub struct Judge {
    outcomes: BTreeSet<VertexId>,
    scores: [Place; 2],
    flagged: Option<Place>,
    fraud: Vec<[u64; 2]>,
    /// How many have each score.
    honest: [BTreeMap<u64, u64>; 2],
}

impl Judge {
    /// `None` unless each side has a `score`. The first program that has one is judged.
    pub fn new(outcomes: BTreeSet<VertexId>, served: &[Schema], shadow: &[Schema]) -> Option<Self> {
        let find = |schemas: &[Schema], name| {
            schemas.iter().enumerate().find_map(|(program, schema)| Some((program, schema.column(name)?)))
        };
        let scores = [find(served, "score")?, find(shadow, "score")?];
        Some(Self { outcomes, scores, flagged: find(served, "flagged"), fraud: Vec::new(), honest: Default::default() })
    }

    pub fn outcomes(&self) -> Vec<VertexId> {
        self.outcomes.iter().copied().collect()
    }

    /// Takes in one of the [outcomes](Self::outcomes).
    pub fn add_fraud(&mut self, served: &VertexResult, shadow: &VertexResult) {
        self.fraud.extend(self.scores_of([served, shadow]));
    }

    /// Takes in one subscriber of the sample.
    pub fn add_sampled(&mut self, served: &VertexResult, shadow: &VertexResult) {
        let Some(scores) = self.scores_of([served, shadow]).filter(|_| !self.outcomes.contains(&served.id)) else {
            return;
        };
        self.honest.iter_mut().zip(scores).for_each(|(counts, score)| *counts.entry(score).or_default() += 1);
    }

    /// A flagged subscriber is known already, and its flag raises its score, so it says nothing of either side.
    fn scores_of(&self, results: [&VertexResult; 2]) -> Option<[u64; 2]> {
        let value = |side: usize, (program, column): Place| results[side].rows[program][column];
        let is_flagged = self.flagged.is_some_and(|place| value(0, place) != 0);
        (!is_flagged).then(|| [0, 1].map(|side| value(side, self.scores[side])))
    }

    /// Each subscriber of the sample stands for `weight` of them. `None` without both fraud and honest ones.
    pub fn finish(self, weight: f64) -> Option<Verdict> {
        let [served, shadow] = [0, 1].map(|side| self.detection(side, weight));
        let finders = self.fraud.iter().map(|scores| [scores[0] >= served.threshold, scores[1] >= shadow.threshold]);
        // McNemar's test: only the fraud that just one side finds tells them apart.
        let disputed = finders.filter(|[served, shadow]| served != shadow).count() as f64;
        let is_clear = shadow.found.abs_diff(served.found) as f64 > ERRORS_MIN * disputed.sqrt();
        let better = is_clear.then_some(if shadow.found > served.found { Side::Shadow } else { Side::Served });
        let has_both = !self.fraud.is_empty() && !self.honest[0].is_empty();
        has_both.then_some(Verdict { fraud: self.fraud.len() as u64, served, shadow, better })
    }

    fn detection(&self, side: usize, weight: f64) -> Detection {
        let mut honest = 0;
        let at_least = BTreeMap::from_iter(self.honest[side].iter().rev().map(|(&score, count)| {
            honest += count;
            (score, honest)
        }));
        let too_low = at_least.iter().rfind(|&(_, &alarms)| alarms > honest / HONEST_PER_FALSE_ALARM);
        let threshold = too_low.map_or(0, |(score, _)| score.saturating_add(1));

        let mut scores = Vec::from_iter(self.fraud.iter().map(|scores| scores[side]));
        scores.sort_unstable();
        let found = |threshold: u64| (scores.len() - scores.partition_point(|&score| score < threshold)) as u64;
        let precision = |&score: &u64| {
            let alarms = at_least.range(score..).next().map_or(0, |(_, &alarms)| alarms);
            found(score) as f64 / (found(score) as f64 + weight * alarms as f64)
        };
        let average_precision = scores.iter().map(precision).sum::<f64>() / scores.len() as f64;
        Detection { threshold, found: found(threshold), average_precision }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_programs::{Column, Meaning, row};

    use super::*;

    /// There are 2,000 honest subscribers, of whom three score 700, 600 and 500 on both sides.
    fn verdict(fraud: &[(u64, u64, bool)]) -> Option<Verdict> {
        let columns = ["score", "flagged"].map(|name| Column::new(name, Meaning::Number, 2)).into();
        let schemas = [Schema { name: "any".into(), rounds: 1, columns, group_columns: Vec::new() }];
        let mut judge = Judge::new((0..fraud.len() as u64).collect(), &schemas, &schemas).unwrap();
        let honest = [700, 600, 500].into_iter().chain([0; 1_997]).map(|score| (score, score, false));
        for (id, (served, shadow, is_flagged)) in (0..).zip(fraud.iter().copied().chain(honest)) {
            let [served, shadow] = [served, shadow].map(|score| VertexResult {
                id,
                owner: 0,
                rows: vec![row([score, is_flagged.into()])],
            });
            judge.add_sampled(&served, &shadow);
            if id < fraud.len() as u64 {
                judge.add_fraud(&served, &shadow);
            }
        }
        judge.finish(5.0)
    }

    #[test]
    fn the_side_that_finds_clearly_more_at_equal_false_alarms_is_better() {
        let clear = verdict(&[(500, 501, false); 10]).unwrap();
        assert_eq!(
            clear.served,
            Detection { threshold: 501, found: 0, average_precision: clear.served.average_precision }
        );
        assert!((clear.served.average_precision - 0.4).abs() < 1e-9);
        assert_eq!(clear.shadow, Detection { threshold: 501, found: 10, average_precision: 0.5 });
        assert_eq!(clear.better, Some(Side::Shadow));
        assert_eq!(verdict(&[(900, 0, false); 5]).unwrap().better, Some(Side::Served));
        assert_eq!(verdict(&[(900, 0, false); 4]).unwrap().better, None);
        assert_eq!(verdict(&[(0, 900, true); 50]), None);
    }
}
