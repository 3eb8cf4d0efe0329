//! Where people can live: *locations* around a circle, divided into towns, and each town twice over into circles.
//!
//! Home circles are runs of locations. Work circles are runs of a shuffle of the town's locations, so the two are
//! independent.

use std::ops::{Range, RangeInclusive};

use crate::rng::{Purpose, Rng};
use crate::shuffle::Shuffle;

pub(crate) type Location = u32;

const TOWN_LOCATIONS_MIN: u32 = 500;
/// Calls out of a small town reach as far as they would from a town of this size.
const REACH_LOCATIONS_MIN: u32 = 2_000;

pub(crate) struct Geography {
    /// The first location of every town, and then the number of locations.
    borders: Vec<Location>,
    homes: Circles,
    works: Circles,
    rng: Rng,
}

impl Geography {
    pub fn new(locations: u32, [home, work]: [(u32, u32); 2], seed: u64) -> Self {
        let mut rng = Rng::new(seed, Purpose::Towns);
        let (mut borders, mut next) = (vec![0], 0);
        while next < locations {
            next += rng.zipf_size(TOWN_LOCATIONS_MIN, TOWN_LOCATIONS_MIN.max(locations / 20));
            if next + TOWN_LOCATIONS_MIN > locations {
                next = locations;
            }
            borders.push(next);
        }
        let circles = Rng::new(seed, Purpose::Circles);
        Self {
            borders,
            homes: Circles::new(home.0..=home.1, circles.of(0)),
            works: Circles::new(work.0..=work.1, circles.of(1)),
            rng,
        }
    }

    pub fn towns(&self) -> u32 {
        self.borders.len() as u32 - 1
    }

    pub fn in_town(&self, town: u32, rng: &mut Rng) -> Location {
        pick(&(self.borders[town as usize]..self.borders[town as usize + 1]), rng)
    }

    pub fn address(&self, location: Location) -> Address {
        let town = self.borders.partition_point(|&border| border <= location);
        let (first, size) = (self.borders[town - 1], self.borders[town] - self.borders[town - 1]);
        let rng = self.rng.of(town as u64);
        let desks = Shuffle::new(size.into(), rng);
        Address {
            town_number: town as u32 - 1,
            town: first..first + size,
            home: self.homes.around(location - first, size, rng.of(0)),
            work: self.works.around(desks.forward((location - first).into()) as u32, size, rng.of(1)),
            desks,
            locations: self.borders[self.borders.len() - 1],
        }
    }
}

/// The town and circles of one location.
pub(crate) struct Address {
    town_number: u32,
    town: Range<Location>,
    /// Counted from the town's first location.
    home: Range<u32>,
    /// In the order of `desks`.
    work: Range<u32>,
    desks: Shuffle,
    locations: u32,
}

impl Address {
    pub fn town_number(&self) -> u32 {
        self.town_number
    }

    /// How many locations the home and the work circle have.
    pub fn circle_sizes(&self) -> [usize; 2] {
        [self.home.len(), self.work.len()]
    }

    pub fn at_home(&self, rng: &mut Rng) -> Location {
        self.town.start + pick(&self.home, rng)
    }

    pub fn at_work(&self, rng: &mut Rng) -> Location {
        self.town.start + self.desks.back(pick(&self.work, rng).into()) as u32
    }

    pub fn in_town(&self, rng: &mut Rng) -> Location {
        pick(&self.town, rng)
    }

    /// A location beyond either border, with a density that falls as the distance to the power 1.5.
    pub fn out_of_town(&self, rng: &mut Rng) -> Location {
        let size = self.town.end - self.town.start;
        let (reach, farthest) = (f64::from(size.max(REACH_LOCATIONS_MIN)), f64::from((self.locations - size) / 2));
        let root = rng.between((reach / (reach + farthest)).sqrt(), 1.0);
        let distance = (reach / (root * root) - reach) as u32;
        let location =
            if rng.chance(0.5) { self.town.end + distance } else { self.town.start + self.locations - 1 - distance };
        location % self.locations
    }

    pub fn anywhere(&self, rng: &mut Rng) -> Location {
        rng.below(self.locations)
    }
}

fn pick(range: &Range<u32>, rng: &mut Rng) -> u32 {
    range.start + rng.below(range.end - range.start)
}

/// One long row of circles. Each town reads it from a different place, which finds any location's circle in one step.
struct Circles {
    /// For each place: how far it is into its circle, and the circle's size.
    row: Vec<(u8, u8)>,
    size_min: u32,
}

impl Circles {
    const PLACES_MIN: usize = 1 << 16;

    fn new(sizes: RangeInclusive<u32>, mut rng: Rng) -> Self {
        let mut row = Vec::new();
        while row.len() < Self::PLACES_MIN {
            let size = rng.zipf_size(*sizes.start(), *sizes.end()) as u8;
            row.extend((0..size).map(|depth| (depth, size)));
        }
        Self { row, size_min: *sizes.start() }
    }

    fn around(&self, place: u32, town_size: u32, mut town: Rng) -> Range<u32> {
        let length = self.row.len() as u32;
        let somewhere = town.below(length);
        let origin = somewhere - u32::from(self.row[somewhere as usize].0);
        // What would be too small a circle at the town's end joins the one before.
        let last_start = town_size - self.size_min;
        let place = place.min(last_start);
        let (depth, size) = self.row[((origin + place) % length) as usize];
        let start = place - u32::from(depth);
        let end = start + u32::from(size);
        start..if end > last_start { town_size } else { end }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn towns_and_circles_have_the_stated_sizes() {
        let locations = 200_000;
        let geography = Geography::new(locations, crate::habits::Habits::USUAL.circle_sizes, 3);
        let (mut homes, mut works) = (0.0, 0.0);
        for location in 0..locations {
            let address = geography.address(location);
            assert!((500..=locations as usize / 20 + 500).contains(&address.town.len()));
            assert!((3..=42).contains(&address.home.len()) && (5..=204).contains(&address.work.len()));
            assert!(address.home.contains(&(location - address.town.start)));
            assert_eq!(geography.address(address.at_home(&mut geography.rng.of(location.into()))).home, address.home);
            assert_eq!(geography.address(address.at_work(&mut geography.rng.of(location.into()))).work, address.work);
            assert!(!address.town.contains(&address.out_of_town(&mut geography.rng.of(location.into()))));
            homes += 1.0 / address.home.len() as f64;
            works += 1.0 / address.work.len() as f64;
        }
        assert!((7.5..8.5).contains(&(f64::from(locations) / homes)), "{homes} homes");
        assert!((16.0..21.0).contains(&(f64::from(locations) / works)), "{works} workplaces");
    }
}
