//! Groups that succeed each other in the same cell. When one dissolves, the next of its *series* forms, with new numbers.

use crate::Model;
use crate::people::{Day, Moment, Person, Recurring, WEEK};
use crate::rng::Rng;

/// A fixed number of series, spread over days and substreams.
pub(crate) struct Series {
    pub count: u32,
    /// One cell in so many holds a series.
    pub spacing: u32,
    lifetime_days: f64,
    turnover: Recurring,
    rng: Rng,
}

impl Series {
    pub fn new(model: &Model, subscribers_each: u32, rng: Rng) -> Self {
        let count = (model.subscribers / subscribers_each).max(1);
        Self {
            count,
            spacing: model.subscribers / count,
            lifetime_days: model.ring_weeks * f64::from(WEEK),
            turnover: Recurring::new(1.0 / model.ring_weeks, rng.of(u64::MAX)),
            rng,
        }
    }

    /// The group that a person's cell holds on some day, if it holds a series.
    #[inline]
    pub fn in_cell(&self, person: Person, day: Day) -> Option<u64> {
        let series = person / self.spacing;
        let holds_series =
            series < self.count && person % self.spacing == self.rng.of(!u64::from(series)).below(self.spacing);
        holds_series.then(|| u64::from(self.turnover.count(series, day)) * u64::from(self.count) + u64::from(series))
    }

    /// About when a group formed.
    pub fn formed(&self, group: u64) -> Moment {
        Moment { day: ((group / u64::from(self.count)) as f64 * self.lifetime_days) as Day, ..Moment::BASE }
    }
}
