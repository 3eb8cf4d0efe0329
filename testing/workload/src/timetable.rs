//! When calls are made, for a cluster that forgets them by its window and is sent no expiries.
//!
//! An edge's weight in the model becomes its rate. On each day that its contact lasts, it has so many calls by chance,
//! and the window then keeps them for about a week. A day is one step of the window, and stream time follows the visits
//! to the cells and not the clock. So calls end as fast as they are made, whatever the rate of updates.

use tidewater_model::{Edge, Time, Window};

use crate::Model;
use crate::people::{Day, FIRST_DAY, WEEK};
use crate::rng::{Purpose, Rng};

/// The days before the stream whose calls may still count.
pub(crate) const BASE_DAYS: std::ops::Range<Day> = FIRST_DAY..FIRST_DAY + Window::TICKS as Day;
/// When those begin: in 2001, so that a small graph can go through decades before its times reach the present.
const BEGINNING: Time = 1_000_000_000;
/// Half past midnight, since a record is on average half an hour old when it is handed over.
const BEGINNING_WITH_FIELDS: Time = BEGINNING.next_multiple_of(86_400) + 1_800;
/// An edge outlasts its contact by up to a window. With fewer calls than its weight, the graph is no larger for that.
const WEEKLY_CALLS_PER_WEIGHT: f64 = 0.65;

#[derive(Clone, Copy)]
pub(crate) struct Timetable {
    beginning: Time,
    step: f64,
    calls_per_weight: f64,
    rng: Rng,
}

impl Timetable {
    pub fn new(model: &Model) -> Option<Self> {
        Some(Self {
            beginning: if model.fields.is_some() { BEGINNING_WITH_FIELDS } else { BEGINNING },
            step: Window::new(model.window?).step().into(),
            calls_per_weight: WEEKLY_CALLS_PER_WEIGHT / (f64::from(WEEK) * (1.0 - model.repeats)),
            rng: Rng::new(model.seed, Purpose::Calls),
        })
    }

    pub fn with_other_rng(self) -> Self {
        Self { rng: self.rng.of(u64::MAX), ..self }
    }

    /// How many calls an edge of the model has on one day.
    pub fn calls(&self, edge: Edge, day: Day) -> u32 {
        self.rng.of(edge.src).of(edge.dst).of(day.into()).round(f64::from(edge.weight) * self.calls_per_weight)
    }

    /// The time when this share of the cells has been visited on some day.
    pub fn time(&self, day: Day, share: f64) -> Time {
        (f64::from(self.beginning) + ((f64::from(day - BASE_DAYS.start) + share) * self.step).floor()) as Time
    }
}
