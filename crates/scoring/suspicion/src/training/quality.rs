//! How well scores find fraud.

use crate::ALERT_SCORE;
use crate::standing::SCORE_MAX;

/// The figures for a set of scores. Only unflagged subscribers count, since the others are already known.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Quality {
    /// Among members of rings with a flag.
    pub with_flag: Recall,
    /// Among members of rings without one.
    pub without_flag: Recall,
    /// The share of fraud among those who score [`ALERT_SCORE`] or more, if any do.
    pub alert_precision: Option<f64>,
    /// The share of all fraud that scores so much, if there is any.
    pub alert_recall: Option<f64>,
    /// The share of it that reaches the lowest score which at most one in a thousand of the honest reach.
    pub recall_at_few_false_alarms: Option<f64>,
}

/// How much of some fraud can be found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Recall {
    /// How many there were to find.
    pub members: f64,
    /// The largest share of them that any threshold finds at a precision of 0.9 or more, if there are any.
    pub found: Option<f64>,
}

/// How many subscribers of some kind have each score.
pub(super) struct Tally(Vec<f64>);

impl Default for Tally {
    fn default() -> Self {
        Self(vec![0.0; usize::from(SCORE_MAX) + 1])
    }
}

impl Tally {
    /// A subscriber without a weight does not count.
    pub fn add(&mut self, score: u16, weight: Option<f32>) {
        self.0[usize::from(score)] += f64::from(weight.unwrap_or(0.0));
    }

    pub fn total(&self) -> f64 {
        self.0.iter().sum()
    }

    pub fn alerts(&self) -> f64 {
        self.0[usize::from(ALERT_SCORE)..].iter().sum()
    }

    /// The mean, over these subscribers, of their share among all who score as high as each.
    pub fn average_precision(&self, others: &Self) -> Option<f64> {
        let steps = self.thresholds(others).filter(|&(new, ..)| new > 0.0);
        share(steps.map(|(new, hits, misses)| new * hits / (hits + misses)).sum(), self.total())
    }

    /// The highest share that these have among all who reach some score. A share among few is discounted.
    pub fn best_share(&self, others: &Self) -> f64 {
        self.thresholds(others)
            .map(|(_, hits, misses)| (hits - hits.sqrt()) / (hits + misses + 1.0))
            .fold(0.0, f64::max)
    }

    /// For each score from the highest: how many of these have it, have at least it, and of the others have at least it.
    fn thresholds(&self, others: &Self) -> impl Iterator<Item = (f64, f64, f64)> {
        self.0.iter().zip(&others.0).rev().scan((0.0, 0.0), |(hits, misses), (&new, &other)| {
            *hits += new;
            *misses += other;
            Some((new, *hits, *misses))
        })
    }
}

impl Quality {
    pub(super) fn new(honest: &Tally, with_flag: &Tally, without_flag: &Tally) -> Self {
        let hits = with_flag.alerts() + without_flag.alerts();
        let false_alarms_max = honest.total() / 1_000.0;
        let found = |fraud: &Tally| {
            fraud
                .thresholds(honest)
                .filter(|&(.., false_alarms)| false_alarms <= false_alarms_max)
                .fold(0.0, |_, (_, hits, _)| hits)
        };
        let fraud = with_flag.total() + without_flag.total();
        Self {
            with_flag: Recall::new(honest, with_flag),
            without_flag: Recall::new(honest, without_flag),
            alert_precision: share(hits, hits + honest.alerts()),
            alert_recall: share(hits, fraud),
            recall_at_few_false_alarms: share(found(with_flag) + found(without_flag), fraud),
        }
    }
}

impl Recall {
    fn new(honest: &Tally, fraud: &Tally) -> Self {
        let precise = fraud.thresholds(honest).filter(|&(_, hits, false_alarms)| hits >= 9.0 * false_alarms);
        let best = precise.last().map_or(0.0, |(_, hits, _)| hits);
        Self { members: fraud.total(), found: share(best, fraud.total()) }
    }
}

pub(super) fn share(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally(scores: &[u16]) -> Tally {
        let mut tally = Tally::default();
        scores.iter().for_each(|&score| tally.add(score, Some(1.0)));
        tally
    }

    #[test]
    fn equal_scores_stand_or_fall_together() {
        let fraud = tally(&[[900; 9].as_slice(), &[400]].concat());
        assert_eq!(Recall::new(&tally(&[950, 400]), &fraud).found, Some(0.9));
        assert_eq!(Recall::new(&tally(&[950, 399]), &fraud).found, Some(1.0));
        assert_eq!(Recall::new(&tally(&[900, 900]), &fraud).found, Some(0.0));
        assert_eq!(tally(&[900, 400]).average_precision(&tally(&[400, 400, 0])), Some(0.75));

        let quality = Quality::new(&tally(&[950, 400]), &fraud, &tally(&[]));
        assert_eq!(
            (quality.alert_precision, quality.alert_recall, quality.without_flag.found),
            (Some(0.9), Some(0.9), None)
        );
        let among = |zeros| Quality::new(&tally(&[vec![950, 400], vec![0; zeros]].concat()), &fraud, &tally(&[]));
        assert_eq!([997, 998, 1_998].map(|zeros| among(zeros).recall_at_few_false_alarms), [0.0, 0.9, 1.0].map(Some));
    }
}
