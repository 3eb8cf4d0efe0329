//! How well scores find fraud.

use crate::ALERT_SCORE;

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
}

/// How much of some fraud can be found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Recall {
    /// How many there were to find.
    pub members: usize,
    /// The largest share of them that any threshold finds at a precision of 0.9 or more, if there are any.
    pub found: Option<f64>,
}

impl Quality {
    pub(super) fn new(honest: &[u16], with_flag: &[u16], without_flag: &[u16]) -> Self {
        let alerts = |scores: &[u16]| scores.iter().filter(|&&score| score >= ALERT_SCORE).count();
        let hits = alerts(with_flag) + alerts(without_flag);
        Self {
            with_flag: Recall::new(honest, with_flag),
            without_flag: Recall::new(honest, without_flag),
            alert_precision: share(hits, hits + alerts(honest)),
            alert_recall: share(hits, with_flag.len() + without_flag.len()),
        }
    }
}

impl Recall {
    fn new(honest: &[u16], fraud: &[u16]) -> Self {
        let mut counts = vec![[0; 2]; 1 << u16::BITS];
        for (class, scores) in [honest, fraud].into_iter().enumerate() {
            scores.iter().for_each(|&score| counts[usize::from(score)][class] += 1);
        }
        let (mut false_alarms, mut hits, mut best) = (0, 0, 0);
        for [honest, fraud] in counts.into_iter().rev() {
            (false_alarms, hits) = (false_alarms + honest, hits + fraud);
            best = if hits >= 9 * false_alarms { hits } else { best };
        }
        Self { members: fraud.len(), found: share(best, fraud.len()) }
    }
}

fn share(part: usize, whole: usize) -> Option<f64> {
    (whole > 0).then(|| part as f64 / whole as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_scores_stand_or_fall_together() {
        let fraud = [[900; 9].as_slice(), &[400]].concat();
        assert_eq!(Recall::new(&[950, 400], &fraud).found, Some(0.9));
        assert_eq!(Recall::new(&[950, 399], &fraud).found, Some(1.0));
        assert_eq!(Recall::new(&[900, 900], &fraud).found, Some(0.0));

        let quality = Quality::new(&[950, 400], &fraud, &[]);
        assert_eq!(
            (quality.alert_precision, quality.alert_recall, quality.without_flag.found),
            (Some(0.9), Some(0.9), None)
        );
    }
}
