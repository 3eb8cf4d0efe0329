//! How the honest people of one network call.

use crate::Model;
use crate::contacts::Kind;
use crate::rng::{Purpose, Rng};

/// What differs between one operator's subscribers and another's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Habits {
    /// Multiplies the number of contacts.
    pub contacts: f64,
    /// The spread of the number of contacts that people begin. With the calls that others return, the usual one gives
    /// out-degrees a sigma of 0.9.
    pub slots_sigma: f64,
    /// The smallest and the largest home circle, and the same for work circles.
    pub circle_sizes: [(u32, u32); 2],
    /// Multiplies the share of contacts that are not first sought at home.
    pub away: f64,
    /// The share of those first sought at home that are sought at work instead.
    pub at_work: f64,
    pub reciprocal_share: f64,
    pub circle_calls_mean: f64,
    pub work_calls_mean: f64,
    pub other_calls_mean: f64,
}

impl Habits {
    pub const USUAL: Self = Self {
        contacts: 1.0,
        slots_sigma: 0.95,
        circle_sizes: [(3, 40), (5, 200)],
        away: 1.0,
        at_work: 0.0,
        reciprocal_share: 0.4,
        circle_calls_mean: 4.0,
        work_calls_mean: 4.0,
        other_calls_mean: 1.5,
    };

    pub fn new(model: &Model) -> Self {
        if !model.varied {
            return Self::USUAL;
        }
        let mut rng = Rng::new(model.seed, Purpose::Habits);
        let circle_calls_mean = rng.log_between(1.4, 16.0);
        let other_calls_mean = rng.log_between(1.1, 3.0).min(circle_calls_mean);
        let mut size = |low, high| rng.log_between(low, high) as u32;
        let circle_sizes = [(size(2.0, 9.0), size(9.0, 60.0)), (size(4.0, 24.0), size(25.0, 250.0))];
        Self {
            contacts: rng.log_between(0.5, 2.6),
            slots_sigma: rng.between(0.3, 1.15),
            circle_sizes,
            away: rng.log_between(0.2, 2.0),
            at_work: rng.between(-0.2, 0.8).max(0.0),
            reciprocal_share: rng.between(0.03, 1.0),
            circle_calls_mean,
            work_calls_mean: rng.between(other_calls_mean, 1.5 * circle_calls_mean).min(circle_calls_mean),
            other_calls_mean,
        }
    }

    pub fn calls_mean(&self, kind: Option<Kind>) -> f64 {
        match kind {
            Some(Kind::Home) => self.circle_calls_mean,
            Some(Kind::Work) => self.work_calls_mean,
            _ => self.other_calls_mean,
        }
    }

    /// Shifts the running totals of contacts by kind, of which the first is home.
    pub fn shift(&self, attempts: [f64; 5]) -> [f64; 5] {
        if *self == Self::USUAL {
            return attempts;
        }
        let mut shifted = attempts.map(|total| 1.0 - (1.0 - total) * self.away);
        shifted[0] *= 1.0 - self.at_work;
        shifted
    }
}
