//! Changes to the communities themselves, which ordinary churn leaves as they are.
//!
//! Like all else here, they are pure functions of the day. A contact is settled on the day it is drawn, so old contacts
//! give way to new ones over the week after each change.

use crate::Model;
use crate::geography::Location;
use crate::people::{Day, FIRST_DAY, Recurring, WEEK};
use crate::rng::{Purpose, Rng};
use crate::shuffle::Shuffle;

/// The locations of a district: some fifty households.
const DISTRICT_LOCATIONS: u32 = 400;
/// The share of a growing region that is vacant at first, so that it triples.
const VACANT_SHARE: f64 = 2.0 / 3.0;

/// How the communities change. People who move alone are [`Model::movers`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Drift {
    /// The share of districts, of 400 people each, that move to another town in a week.
    pub districts: f64,
    /// The share of towns that merge with a distant town in a week, or split from one. Half are merged at any time.
    pub mergers: f64,
    /// The share of all people who are missing from the base graph, and arrive in one region over the next week.
    pub growth: f64,
}

impl Drift {
    /// Communities stay as they are.
    pub const NONE: Self = Self { districts: 0.0, mergers: 0.0, growth: 0.0 };
}

/// When each of those changes comes to each district, town and location.
pub(crate) struct DriftSchedule {
    drift: Drift,
    districts: Pairs,
    towns: Pairs,
    /// The growing region has the locations below this.
    region_end: Location,
    arrivals: Rng,
}

impl DriftSchedule {
    pub fn new(model: &Model, towns: u32) -> Self {
        let (drift, rng) = (model.drift, Rng::new(model.seed, Purpose::Drift));
        Self {
            drift,
            districts: Pairs::new(model.subscribers / DISTRICT_LOCATIONS, drift.districts, rng.of(0)),
            towns: Pairs::new(towns, drift.mergers, rng.of(1)),
            region_end: (f64::from(model.subscribers) * drift.growth / VACANT_SHARE) as Location,
            arrivals: rng.of(2),
        }
    }

    /// Where the people of a location have gone. Districts change places in pairs, so this is its own inverse.
    #[inline]
    pub fn exchange(&self, location: Location, day: Day) -> Location {
        if self.drift.districts == 0.0 {
            return location;
        }
        match self.districts.partner(location / DISTRICT_LOCATIONS, day) {
            Some((district, _, changes)) if changes % 2 == 1 => {
                district * DISTRICT_LOCATIONS + location % DISTRICT_LOCATIONS
            }
            _ => location,
        }
    }

    /// The town that one is merged with.
    #[inline]
    pub fn merged_with(&self, town: u32, day: Day) -> Option<u32> {
        if self.drift.mergers == 0.0 {
            return None;
        }
        let (other, pair, changes) = self.towns.partner(town, day)?;
        ((pair + changes) % 2 == 1).then_some(other)
    }

    /// Whether a location's occupant has yet to arrive.
    #[inline]
    pub fn is_vacant(&self, location: Location, day: Day) -> bool {
        location < self.region_end && {
            let weeks = f64::from(day.saturating_sub(FIRST_DAY)) / f64::from(WEEK);
            self.arrivals.unit_of(location.into()) < VACANT_SHARE * (1.0 - weeks)
        }
    }
}

/// Things paired at random, and a change that comes to each pair now and then, after the base graph's day.
struct Pairs {
    count: u32,
    order: Shuffle,
    changes: Recurring,
}

impl Pairs {
    fn new(count: u32, weekly: f64, rng: Rng) -> Self {
        Self { count, order: Shuffle::new(count.into(), rng.of(0)), changes: Recurring::new(weekly, rng.of(1)) }
    }

    /// The other of a thing's pair, the pair's number, and how often it has changed.
    fn partner(&self, thing: u32, day: Day) -> Option<(u32, u32, u32)> {
        let position = (thing < self.count).then(|| self.order.forward(thing.into()) as u32 ^ 1)?;
        let other = (position < self.count).then(|| self.order.back(position.into()) as u32)?;
        Some((other, position / 2, self.changes.count(position / 2, day.saturating_sub(FIRST_DAY))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOCATIONS: u32 = 400_123;
    const TOWNS: u32 = 1_001;
    const LATER: Day = FIRST_DAY + WEEK;

    fn schedule() -> DriftSchedule {
        let drift = Drift { districts: 0.3, mergers: 0.4, growth: 0.2 };
        DriftSchedule::new(&Model { drift, ..Model::new(LOCATIONS, 1) }, TOWNS)
    }

    fn assert_share(count: u32, holds: impl Fn(u32) -> bool, stated: f64) {
        let share = (0..count).filter(|&thing| holds(thing)).count() as f64 / f64::from(count);
        assert!((share - stated).abs() <= 0.2 * stated, "{share} is not {stated}");
    }

    #[test]
    fn districts_change_places_in_pairs() {
        let schedule = schedule();
        assert_share(LOCATIONS, |location| schedule.exchange(location, FIRST_DAY) != location, 0.0);
        assert_share(LOCATIONS, |location| schedule.exchange(location, LATER) != location, 0.3);
        assert!((0..LOCATIONS).all(|it| schedule.exchange(schedule.exchange(it, LATER), LATER) == it));
    }

    #[test]
    fn as_many_towns_split_as_merge() {
        let schedule = schedule();
        let states = |town| [FIRST_DAY, LATER].map(|day| schedule.merged_with(town, day).is_some());
        assert_share(TOWNS, |town| states(town) == [false, true], 0.2);
        assert_share(TOWNS, |town| states(town) == [true, false], 0.2);
        let merged_with = |town| schedule.merged_with(town, LATER);
        assert!((0..TOWNS).all(|town| merged_with(town).is_none_or(|other| merged_with(other) == Some(town))));
    }

    #[test]
    fn a_region_fills_in_a_week() {
        let schedule = schedule();
        assert_share(LOCATIONS, |location| schedule.is_vacant(location, FIRST_DAY), 0.2);
        assert_share(LOCATIONS, |location| schedule.is_vacant(location, LATER), 0.0);
    }
}
