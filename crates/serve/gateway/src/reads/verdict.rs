//! Judging a shadow's score and the served one by known outcomes.

use std::collections::BTreeMap;

use tidewater_api::{Detection, Side, Verdict};
use tidewater_inquiry::IsExample;
use tidewater_model::VertexId;
use tidewater_programs::Schema;
use tidewater_protocol::results::VertexResult;

use super::rings::Rings;

/// Each side's threshold is the lowest that makes alerts of at most one in so many honest subscribers.
const HONEST_PER_FALSE_ALARM: u64 = 1_000;
/// One side is better only if it leads by more than so many standard errors.
const ERRORS_MIN: f64 = 2.0;

/// A program's number and a column's.
type Place = (usize, usize);

/// The scores of the unflagged fraud, and of a sample of everyone else. Each pair is of the served side and the shadow's.
pub struct Judge {
    rings: Rings,
    programs: [String; 2],
    scores: [Place; 2],
    flagged: Option<Place>,
    fraud: BTreeMap<VertexId, [u64; 2]>,
    /// What the models have learned from, and how many outcomes have been left out for that.
    examples: Vec<IsExample>,
    learned: u64,
    /// How many have each score.
    honest: [BTreeMap<u64, u64>; 2],
}

impl Judge {
    /// `None` unless each side has a `score`. The shadow's is that of its first program that `is_changed`, or else of its
    /// first. It is held against the served program of the same name, and only a new program against the first.
    pub fn new(
        outcomes: Vec<VertexId>,
        served: &[Schema],
        shadow: &[Schema],
        is_changed: impl Fn(&str) -> bool,
    ) -> Option<Self> {
        let new = find(shadow, "score", is_changed)?;
        let old = find(served, "score", |name| name == shadow[new.0].name)?;
        Some(Self {
            rings: Rings::of(outcomes),
            programs: [served[old.0].name.clone(), shadow[new.0].name.clone()],
            scores: [old, new],
            flagged: find(served, "flagged", |_| true),
            fraud: BTreeMap::new(),
            examples: Vec::new(),
            learned: 0,
            honest: Default::default(),
        })
    }

    /// The outcomes, and which of them are known to work together.
    pub fn rings(&mut self) -> &mut Rings {
        &mut self.rings
    }

    /// The numbers of the two programs that are judged.
    pub fn programs(&self) -> [usize; 2] {
        self.scores.map(|(program, _)| program)
    }

    /// A model finds its own examples far better than any other fraud, so they count for neither side.
    pub fn leave_out(&mut self, examples: IsExample) {
        self.examples.push(examples);
    }

    /// How many outcomes that has left out, and how many remain.
    pub fn learned_and_remaining(&self) -> (u64, usize) {
        (self.learned, self.fraud.len())
    }

    /// Takes in one of the outcomes.
    pub fn add_fraud(&mut self, served: &VertexResult, shadow: &VertexResult) {
        let Some(scores) = self.scores_of([served, shadow]) else { return };
        if self.examples.iter().any(|is_example| is_example(served.id)) {
            self.learned += 1;
        } else {
            self.fraud.insert(served.id, scores);
        }
    }

    /// Takes in one subscriber of the sample.
    pub fn add_sampled(&mut self, served: &VertexResult, shadow: &VertexResult) {
        let Some(scores) = self.scores_of([served, shadow]).filter(|_| self.rings.root(served.id).is_none()) else {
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
    pub fn finish(mut self, weight: f64) -> Option<Verdict> {
        if self.fraud.is_empty() || self.honest[0].is_empty() {
            return None;
        }
        let [served, shadow] = [0, 1].map(|side| self.detection(side, weight));
        let leader = usize::from(shadow.found > served.found);
        let better = self.leads_clearly(leader, weight).then_some([Side::Served, Side::Shadow][leader]);
        Some(Verdict { fraud: self.fraud.len() as u64, served, shadow, better })
    }

    /// McNemar's test for clustered pairs. A ring's members are found or missed together, so each ring is one observation.
    fn leads_clearly(&mut self, side: usize, weight: f64) -> bool {
        // A sample only estimates the thresholds, so the lead must hold even if both have erred in its favour.
        let alarms = self.false_alarms_max();
        let margin = (ERRORS_MIN * (alarms.max(1) as f64 * (1.0 - 1.0 / weight).max(0.0)).sqrt()) as u64;
        let own = self.threshold(side, alarms.saturating_sub(margin));
        let other = self.threshold(1 - side, alarms + margin);
        let mut leads = BTreeMap::<_, f64>::new();
        for (&id, scores) in &self.fraud {
            *leads.entry(self.rings.root(id)).or_default() +=
                f64::from(scores[side] >= own) - f64::from(scores[1 - side] >= other);
        }
        leads.values().sum::<f64>() > ERRORS_MIN * leads.values().map(|lead| lead * lead).sum::<f64>().sqrt()
    }

    fn false_alarms_max(&self) -> u64 {
        self.honest[0].values().sum::<u64>() / HONEST_PER_FALSE_ALARM
    }

    /// How many of the honest reach each score, from the highest.
    fn false_alarms(&self, side: usize) -> impl Iterator<Item = (u64, u64)> {
        self.honest[side].iter().rev().scan(0, |alarms, (&score, count)| {
            *alarms += count;
            Some((score, *alarms))
        })
    }

    /// The lowest score that at most so many of the honest reach.
    fn threshold(&self, side: usize, alarms_max: u64) -> u64 {
        self.false_alarms(side).find(|&(_, alarms)| alarms > alarms_max).map_or(0, |(score, _)| score.saturating_add(1))
    }

    fn detection(&self, side: usize, weight: f64) -> Detection {
        let at_least = BTreeMap::from_iter(self.false_alarms(side));
        let threshold = self.threshold(side, self.false_alarms_max());

        let mut scores = Vec::from_iter(self.fraud.values().map(|scores| scores[side]));
        scores.sort_unstable();
        let found = |threshold: u64| (scores.len() - scores.partition_point(|&score| score < threshold)) as u64;
        let precision = |&score: &u64| {
            let alarms = at_least.range(score..).next().map_or(0, |(_, &alarms)| alarms);
            found(score) as f64 / (found(score) as f64 + weight * alarms as f64)
        };
        let average_precision = scores.iter().map(precision).sum::<f64>() / scores.len() as f64;
        Detection { program: self.programs[side].clone(), threshold, found: found(threshold), average_precision }
    }
}

/// A column of the first program that has it and `is_preferred`, or else of the first that has it.
fn find(schemas: &[Schema], column: &str, is_preferred: impl Fn(&str) -> bool) -> Option<Place> {
    let places = schemas.iter().enumerate().filter_map(|(program, schema)| Some((program, schema.column(column)?)));
    places.min_by_key(|&(program, _)| !is_preferred(&schemas[program].name))
}

#[cfg(test)]
mod tests {
    use tidewater_programs::{Column, Meaning, row};

    use super::*;

    fn schemas(names: &str) -> Vec<Schema> {
        let columns = || ["score", "flagged"].map(|name| Column::new(name, Meaning::Number, 2)).into();
        let schema =
            |name: &str| Schema { name: name.into(), rounds: 1, columns: columns(), group_columns: Vec::new() };
        names.split(',').map(schema).collect()
    }

    fn verdict(fraud: &[(u64, u64, bool)]) -> Option<Verdict> {
        judge(fraud).finish(5.0)
    }

    /// There are 2,000 honest subscribers, of whom three score 700, 600 and 500 on both sides.
    fn judge(fraud: &[(u64, u64, bool)]) -> Judge {
        let schemas = schemas("any");
        let mut judge = Judge::new((0..fraud.len() as u64).collect(), &schemas, &schemas, |_| true).unwrap();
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
        judge
    }

    #[test]
    fn the_program_on_trial_is_held_against_the_one_that_it_would_replace() {
        for (served, shadow, changed, judged) in [
            ("a,b", "b,a", "b", ["b", "b"]),
            ("a,b", "a,b", "b", ["b", "b"]),
            ("b,a", "b,a", "b", ["b", "b"]),
            ("a,b", "b,a", "", ["b", "b"]),
            ("a,b", "a,b", "", ["a", "a"]),
            ("a,b", "b,c,a", "c", ["a", "c"]),
            ("a", "b", "b", ["a", "b"]),
        ] {
            let judge = Judge::new(Vec::new(), &schemas(served), &schemas(shadow), |name| name == changed).unwrap();
            assert_eq!(judge.programs, judged, "{served} to {shadow}");
        }
    }

    #[test]
    fn a_ring_is_one_observation_however_many_members_it_has() {
        let better = |rings: u64| {
            let mut judge = judge(&[(0, 900, false); 60]);
            (rings..60).for_each(|id| judge.rings().join(id, id - rings));
            judge.finish(1.0).unwrap().better
        };
        assert_eq!([1, 4, 5, 60].map(better), [None, None, Some(Side::Shadow), Some(Side::Shadow)]);
    }

    #[test]
    fn a_lead_that_rests_on_the_thresholds_of_a_small_sample_is_not_clear() {
        let better = |weight| judge(&[(500, 501, false); 10]).finish(weight).unwrap().better;
        assert_eq!([1.0, 5.0].map(better), [Some(Side::Shadow), None]);
    }

    #[test]
    fn the_side_that_finds_clearly_more_at_equal_false_alarms_is_better() {
        let clear = verdict(&[(500, 501, false); 10]).unwrap();
        assert_eq!(clear.served, Detection { threshold: 501, found: 0, ..clear.served.clone() });
        assert!((clear.served.average_precision - 0.4).abs() < 1e-9);
        assert_eq!(
            clear.shadow,
            Detection { program: "any".into(), threshold: 501, found: 10, average_precision: 0.5 }
        );
        assert_eq!(verdict(&[(0, 900, false); 5]).unwrap().better, Some(Side::Shadow));
        assert_eq!(verdict(&[(900, 0, false); 5]).unwrap().better, Some(Side::Served));
        assert_eq!(verdict(&[(900, 0, false); 4]).unwrap().better, None);
        assert_eq!(verdict(&[(0, 900, true); 50]), None);
    }
}
