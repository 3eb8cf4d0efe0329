//! Who lives where, and under which phone number, on any day.
//!
//! A person moves by swapping locations with someone else, and leaves by handing the location to a new number, so towns
//! and circles keep their sizes for ever. Both can be looked up from either end without remembering anything.

use tidewater_model::VertexId;

use crate::Model;
use crate::calls::first_domestic;
use crate::geography::Location;
use crate::rng::{Purpose, Rng};
use crate::shuffle::Shuffle;

/// A person's index. It says nothing about the location, so neither does the order of the base graph's rows.
pub(crate) type Person = u32;
/// A seventh of the churn that redraws every contact.
pub(crate) type Day = u32;

pub(crate) const WEEK: Day = 7;
/// The base graph's day, which has a whole week behind it.
pub(crate) const FIRST_DAY: Day = WEEK;

/// A state of the world.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Moment {
    pub day: Day,
    /// The share of people who have been relocated all at once, with their contacts.
    pub relocated: f64,
}

impl Moment {
    pub const BASE: Self = Self { day: FIRST_DAY, relocated: 0.0 };
}

/// The holder of a phone number that is not an ordinary person's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Special {
    Hub = 0,
    Robocaller = 1,
    Fraudster = 2,
    /// The number that a flash crowd calls, and the members of crews.
    Other = 3,
}

/// Numbers have twelve digits, unless calls have fields, for which all need the same country code.
/// Before shuffling, the lower half are people's and each kind of special has an eighth.
pub(crate) const NUMBER_FIRST: u64 = 440_000_000_000;
const NUMBERS: u64 = 1 << 36;
const SPECIALS_OF_A_KIND: u64 = NUMBERS / 8;

pub(crate) struct People {
    count: u32,
    first_number: VertexId,
    locations: Shuffle,
    numbers: Shuffle,
    numbers_reused_after: u64,
    moves: Recurring,
    joins: Recurring,
    relocation: Rng,
}

impl People {
    pub fn new(model: &Model) -> Self {
        let rng = |purpose| Rng::new(model.seed, purpose);
        Self {
            count: model.subscribers,
            first_number: model.fields.map_or(NUMBER_FIRST, |_| first_domestic(model.seed, model.varied)),
            locations: Shuffle::new(model.subscribers.into(), rng(Purpose::Locations)),
            numbers: Shuffle::new(NUMBERS, rng(Purpose::Numbers)),
            numbers_reused_after: NUMBERS / 2 / u64::from(model.subscribers) * u64::from(model.subscribers),
            moves: Recurring::new(model.movers, rng(Purpose::Moves)),
            joins: Recurring::new(model.joiners, rng(Purpose::Joins)),
            relocation: rng(Purpose::Relocation),
        }
    }

    /// Whose first location a person is in.
    pub fn host(&self, person: Person, moment: Moment) -> Person {
        self.relocate(self.swap(person, moment.day), moment.relocated)
    }

    pub fn first_location(&self, person: Person) -> Location {
        self.locations.forward(person.into()) as Location
    }

    #[inline]
    pub fn occupant(&self, location: Location, moment: Moment) -> Person {
        self.swap(self.relocate(self.locations.back(location.into()) as Person, moment.relocated), moment.day)
    }

    pub fn number(&self, person: Person, day: Day) -> VertexId {
        let index = u64::from(self.joins.count(person, day)) * u64::from(self.count) + u64::from(person);
        // Dividing is slow, and hardly ever needed.
        let index = if index < self.numbers_reused_after { index } else { index % self.numbers_reused_after };
        self.first_number + self.numbers.forward(index)
    }

    pub fn special_number(&self, kind: Special, index: u64) -> VertexId {
        self.first_number
            + self.numbers.forward(NUMBERS / 2 + kind as u64 * SPECIALS_OF_A_KIND + index % SPECIALS_OF_A_KIND)
    }

    /// The inverse of [`People::special_number`].
    pub fn special_index(&self, kind: Special, number: VertexId) -> Option<u64> {
        let shuffled = number.checked_sub(self.first_number).filter(|&shuffled| shuffled < NUMBERS)?;
        let index = self.numbers.back(shuffled).checked_sub(NUMBERS / 2)?;
        (index / SPECIALS_OF_A_KIND == kind as u64).then_some(index % SPECIALS_OF_A_KIND)
    }

    fn swap(&self, person: Person, day: Day) -> Person {
        let partner = person ^ 1;
        if partner < self.count && self.moves.count(person | 1, day) % 2 == 1 { partner } else { person }
    }

    fn relocate(&self, person: Person, share: f64) -> Person {
        let partner = person ^ 2;
        let swapped = share > 0.0 && partner < self.count && self.relocation.unit_of((person | 2).into()) < share;
        if swapped { partner } else { person }
    }
}

/// Something that happens to each of many things at a steady rate, but to each at a different time.
pub(crate) struct Recurring {
    daily: f64,
    phases: Rng,
}

impl Recurring {
    pub fn new(weekly: f64, phases: Rng) -> Self {
        Self { daily: weekly / f64::from(WEEK), phases }
    }

    /// How often it has happened to one thing.
    #[inline]
    pub fn count(&self, thing: u32, day: Day) -> u32 {
        (f64::from(day) * self.daily + self.phases.unit_of(thing.into())) as u32
    }
}
