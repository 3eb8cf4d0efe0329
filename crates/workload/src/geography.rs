//! Where people can live: *seats* round a circle, divided into towns, and each town twice over into circles.
//!
//! Home circles are runs of seats. Work circles are runs of a shuffle of the town's seats, so the two are independent.

use std::ops::{Range, RangeInclusive};

use crate::dice::{Dice, Purpose};
use crate::shuffle::Shuffle;

pub(crate) type Seat = u32;

const TOWN_SEATS_MIN: u32 = 500;
const HOME_SEATS: RangeInclusive<u32> = 3..=40;
const WORK_SEATS: RangeInclusive<u32> = 5..=200;
/// Calls out of a small town reach as far as they would from a town of this size.
const REACH_SEATS_MIN: u32 = 2_000;

pub(crate) struct Geography {
    /// The first seat of every town, and then the number of seats.
    borders: Vec<Seat>,
    homes: Circles,
    works: Circles,
    dice: Dice,
}

impl Geography {
    pub fn new(seats: u32, seed: u64) -> Self {
        let mut dice = Dice::new(seed, Purpose::Towns);
        let (mut borders, mut next) = (vec![0], 0);
        while next < seats {
            next += dice.zipf_size(TOWN_SEATS_MIN, TOWN_SEATS_MIN.max(seats / 20));
            if next + TOWN_SEATS_MIN > seats {
                next = seats;
            }
            borders.push(next);
        }
        let circles = Dice::new(seed, Purpose::Circles);
        Self {
            borders,
            homes: Circles::new(HOME_SEATS, circles.of(0)),
            works: Circles::new(WORK_SEATS, circles.of(1)),
            dice,
        }
    }

    pub fn address(&self, seat: Seat) -> Address {
        let town = self.borders.partition_point(|&border| border <= seat);
        let (first, size) = (self.borders[town - 1], self.borders[town] - self.borders[town - 1]);
        let dice = self.dice.of(town as u64);
        let desks = Shuffle::new(size.into(), dice);
        Address {
            town: first..first + size,
            home: self.homes.around(seat - first, size, dice.of(0)),
            work: self.works.around(desks.forward((seat - first).into()) as u32, size, dice.of(1)),
            desks,
            seats: self.borders[self.borders.len() - 1],
        }
    }
}

/// The surroundings of one seat.
pub(crate) struct Address {
    town: Range<Seat>,
    /// Counted from the town's first seat.
    home: Range<u32>,
    /// In the order of `desks`.
    work: Range<u32>,
    desks: Shuffle,
    seats: u32,
}

impl Address {
    /// How many seats the home and the work circle have.
    pub fn circle_sizes(&self) -> [usize; 2] {
        [self.home.len(), self.work.len()]
    }

    pub fn at_home(&self, dice: &mut Dice) -> Seat {
        self.town.start + pick(&self.home, dice)
    }

    pub fn at_work(&self, dice: &mut Dice) -> Seat {
        self.town.start + self.desks.back(pick(&self.work, dice).into()) as u32
    }

    pub fn in_town(&self, dice: &mut Dice) -> Seat {
        pick(&self.town, dice)
    }

    /// A seat beyond either border, with a density that falls as the distance to the power 1.5.
    pub fn out_of_town(&self, dice: &mut Dice) -> Seat {
        let size = self.town.end - self.town.start;
        let (reach, farthest) = (f64::from(size.max(REACH_SEATS_MIN)), f64::from((self.seats - size) / 2));
        let root = dice.between((reach / (reach + farthest)).sqrt(), 1.0);
        let distance = (reach / (root * root) - reach) as u32;
        let seat =
            if dice.chance(0.5) { self.town.end + distance } else { self.town.start + self.seats - 1 - distance };
        seat % self.seats
    }

    pub fn anywhere(&self, dice: &mut Dice) -> Seat {
        dice.below(self.seats)
    }
}

fn pick(range: &Range<u32>, dice: &mut Dice) -> u32 {
    range.start + dice.below(range.end - range.start)
}

/// One long row of circles. Each town reads it from a different place, which finds any seat's circle in one step.
struct Circles {
    /// For each place: how far it is into its circle, and the circle's size.
    row: Vec<(u8, u8)>,
    size_min: u32,
}

impl Circles {
    const PLACES_MIN: usize = 1 << 16;

    fn new(sizes: RangeInclusive<u32>, mut dice: Dice) -> Self {
        let mut row = Vec::new();
        while row.len() < Self::PLACES_MIN {
            let size = dice.zipf_size(*sizes.start(), *sizes.end()) as u8;
            row.extend((0..size).map(|depth| (depth, size)));
        }
        Self { row, size_min: *sizes.start() }
    }

    fn around(&self, place: u32, town_size: u32, mut town: Dice) -> Range<u32> {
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
        let seats = 200_000;
        let geography = Geography::new(seats, 3);
        let (mut homes, mut works) = (0.0, 0.0);
        for seat in 0..seats {
            let address = geography.address(seat);
            assert!((500..=seats as usize / 20 + 500).contains(&address.town.len()));
            assert!((3..=42).contains(&address.home.len()) && (5..=204).contains(&address.work.len()));
            assert!(address.home.contains(&(seat - address.town.start)));
            assert_eq!(geography.address(address.at_home(&mut geography.dice.of(seat.into()))).home, address.home);
            assert_eq!(geography.address(address.at_work(&mut geography.dice.of(seat.into()))).work, address.work);
            assert!(!address.town.contains(&address.out_of_town(&mut geography.dice.of(seat.into()))));
            homes += 1.0 / address.home.len() as f64;
            works += 1.0 / address.work.len() as f64;
        }
        assert!((7.5..8.5).contains(&(f64::from(seats) / homes)), "{homes} homes");
        assert!((16.0..21.0).contains(&(f64::from(seats) / works)), "{works} workplaces");
    }
}
