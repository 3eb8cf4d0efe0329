//! Whom one person calls.
//!
//! A person has a fixed number of *slots*, each redrawn on its own day of the week. A contact is settled by where
//! everyone lived on the day it was drawn, so a mover's old contacts fade over a week, as they would from a sliding
//! window.
//!
//! For each pair of people a coin says which of the two may draw the other. That is what keeps an edge from appearing
//! twice, although nobody looks at anyone else's contacts.

use tidewater_model::VertexId;

use crate::Model;
use crate::drift::DriftSchedule;
use crate::geography::{Address, Geography, Location};
use crate::habits::Habits;
use crate::people::{Day, Moment, People, Person, Special, WEEK};
use crate::rng::{Purpose, Rng};

const SLOTS_QUANTILES: usize = 1 << 14;
/// After so many draws that fail, a circle counts as full, and the contact goes to the next wider kind.
const DRAWS_MAX: usize = 4;
const HUB_SHARE: f64 = 0.05;
const SUBSCRIBERS_PER_HUB: u32 = 10_000;
const LARGEST_HUB_REACH: f64 = 0.015;
const SUBSCRIBERS_PER_ROBOCALLER: u32 = 200_000;
const ROBOCALLS_EACH: f64 = 3_000.0;
/// Even in a small world, robocallers reach no more than this share of people.
const ROBOCALL_CHANCE_MAX: f64 = 0.06;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Home,
    Work,
    Town,
    OutOfTown,
    Anyone,
}

const KINDS: [Kind; 5] = [Kind::Home, Kind::Work, Kind::Town, Kind::OutOfTown, Kind::Anyone];

struct Density {
    slots_mean: f64,
    /// Running totals of the slots that first try each of [`KINDS`]. Full circles spill outwards, which leaves 40%
    /// of contacts at home, 22% at work, 18% in town, 10% out of town and 5% with anyone.
    attempts: [f64; 5],
}

const USUAL: Density = Density { slots_mean: 5.52, attempts: [0.685, 0.686, 0.807, 0.903, 0.95] };
const SPARSE: Density = Density { slots_mean: 1.39, attempts: [0.515, 0.65, 0.807, 0.903, 0.95] };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Party {
    Person(Person),
    Hub(u32),
    Robocaller(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Contact {
    pub with: Party,
    /// Set for contacts with people.
    pub kind: Option<Kind>,
    slot: u32,
    pub drawn: Day,
    /// Whether a draw for it was turned down because an earlier slot had that party.
    is_contested: bool,
    /// Decides the calls on it.
    pub rng: Rng,
}

pub(crate) struct Contacts {
    pub geography: Geography,
    pub people: People,
    pub habits: Habits,
    drift: DriftSchedule,
    density: Density,
    /// Numbers of slots, in order.
    slots: Vec<f32>,
    activity: Rng,
    /// The running total of the hubs' popularity, up to 1.
    hubs: Vec<f64>,
    robocallers: u32,
    robocall_chance: f64,
    rng: Rng,
    ownership: Rng,
}

/// What stays the same about a person from day to day.
pub(crate) struct Caller {
    pub person: Person,
    /// How many it draws. There is one more, in which a robocaller may call.
    slots: u32,
    first_weekday: Day,
    rng: Rng,
    /// The last host looked up, and its first location, which are nearly always the next wanted.
    host: Option<(Person, Location)>,
    /// The same for an address.
    address: Option<(Location, Address)>,
}

impl Caller {
    /// Whether any slot is redrawn on this day.
    pub fn redraws(&self, day: Day) -> bool {
        (0..=self.slots).any(|slot| self.age(slot, day) == 0)
    }

    fn age(&self, slot: u32, day: Day) -> Day {
        (day + self.first_weekday + slot) % WEEK
    }
}

impl Contacts {
    pub fn new(model: &Model) -> Self {
        let (usual, habits) = (if model.sparse { SPARSE } else { USUAL }, Habits::new(model));
        let density =
            Density { slots_mean: usual.slots_mean * habits.contacts, attempts: habits.shift(usual.attempts) };
        let largest_hub_share = LARGEST_HUB_REACH / (HUB_SHARE * USUAL.slots_mean);
        let robocallers = model.subscribers.div_ceil(SUBSCRIBERS_PER_ROBOCALLER);
        let robocall_chance = ROBOCALLS_EACH * f64::from(robocallers) / f64::from(model.subscribers);
        let geography = Geography::new(model.subscribers, habits.circle_sizes, model.seed);
        Self {
            drift: DriftSchedule::new(model, geography.towns()),
            geography,
            people: People::new(model),
            habits,
            slots: lognormal_quantiles(density.slots_mean, habits.slots_sigma),
            activity: Rng::new(model.seed, Purpose::Activity),
            density,
            hubs: zipf_totals(model.subscribers.div_ceil(SUBSCRIBERS_PER_HUB), largest_hub_share),
            robocallers,
            robocall_chance: robocall_chance.min(ROBOCALL_CHANCE_MAX),
            rng: Rng::new(model.seed, Purpose::Contacts),
            ownership: Rng::new(model.seed, Purpose::Ownership),
        }
    }

    pub fn slots_mean(&self) -> f64 {
        self.density.slots_mean
    }

    /// A kind of contact, about as often as people have it once full circles have spilled outwards.
    pub fn usual_kind(&self, rng: &mut Rng) -> Kind {
        let choice = rng.unit();
        match self.density.attempts.iter().position(|&total| choice < total).map(|first| KINDS[first]) {
            Some(Kind::Home) if rng.chance(0.35) => Kind::Work,
            kind => kind.unwrap_or(Kind::Anyone),
        }
    }

    pub fn any_hub(&self, rng: &mut Rng) -> VertexId {
        self.people.special_number(Special::Hub, rng.below(self.hubs.len() as u32).into())
    }

    /// A person's rank by number of slots, from 0 up to 1.
    pub fn activity(&self, person: Person) -> f64 {
        self.activity.unit_of(person.into())
    }

    pub fn caller(&self, person: Person) -> Caller {
        let mut rng = self.rng.of(person.into());
        let slots = rng.round(self.slots[(self.activity(person) * self.slots.len() as f64) as usize].into());
        Caller { person, slots, first_weekday: rng.below(WEEK), rng, host: None, address: None }
    }

    /// Replaces `contacts` with the caller's, each with a different party. Yesterday's, if they are at hand, save work.
    pub fn draw(&self, caller: &mut Caller, moment: Moment, yesterday: &[Contact], contacts: &mut Vec<Contact>) {
        contacts.clear();
        let mut yesterday = yesterday.iter().peekable();
        for slot in 0..=caller.slots {
            let then = Moment { day: moment.day - caller.age(slot, moment.day), ..moment };
            let existing =
                yesterday.next_if(|contact| contact.slot == slot).filter(|contact| contact.drawn == then.day);
            // Only a draw that was turned down as a duplicate could go another way today.
            match existing.filter(|contact| !contact.is_contested && is_new(contact.with, contacts)) {
                Some(&contact) => contacts.push(contact),
                None => contacts.extend(self.fill(caller, slot, then, contacts)),
            }
        }
    }

    fn fill(&self, caller: &mut Caller, slot: u32, then: Moment, earlier: &[Contact]) -> Option<Contact> {
        let location = self.location(caller, then);
        if self.drift.is_vacant(location, then.day) {
            return None;
        }
        let mut rng = caller.rng.of(u64::from(slot) << 32 | u64::from(then.day));
        let calls = rng.of(0);
        let contact =
            |with, kind, is_contested| Contact { with, kind, slot, drawn: then.day, is_contested, rng: calls };
        if slot == caller.slots {
            let is_called = rng.chance(self.robocall_chance);
            return is_called.then(|| contact(Party::Robocaller(rng.below(self.robocallers)), None, false));
        }
        let choice = rng.unit();
        let Some(first) = self.density.attempts.iter().position(|&total| choice < total) else {
            let popularity = rng.unit();
            let hub = Party::Hub(self.hubs.partition_point(|&total| total < popularity) as u32);
            return is_new(hub, earlier).then(|| contact(hub, None, false));
        };

        let person = caller.person;
        caller.address.take_if(|(last, _)| *last != location);
        let (_, address) = caller.address.get_or_insert_with(|| (location, self.geography.address(location)));
        let mut is_contested = false;
        for &kind in &KINDS[first..] {
            // By then, earlier slots have nearly always taken the half of the circle that may be drawn.
            if address.circle_sizes().get(kind as usize).is_some_and(|&size| slot as usize >= 2 * size) {
                continue;
            }
            for _ in 0..DRAWS_MAX {
                let there = self.destination(address, kind, then.day, &mut rng);
                let other = self.occupant(there, then);
                if self.may_draw(person, other) && !self.drift.is_vacant(there, then.day) {
                    if is_new(Party::Person(other), earlier) {
                        return Some(contact(Party::Person(other), Some(kind), is_contested));
                    }
                    is_contested = true;
                }
            }
        }
        None
    }

    #[inline]
    pub fn acquaintance(&self, address: &Address, kind: Kind, then: Moment, rng: &mut Rng) -> Person {
        self.occupant(self.destination(address, kind, then.day, rng), then)
    }

    fn location(&self, caller: &mut Caller, then: Moment) -> Location {
        let host = self.people.host(caller.person, then);
        caller.host.take_if(|(last, _)| *last != host);
        let (_, first) = *caller.host.get_or_insert_with(|| (host, self.people.first_location(host)));
        self.drift.exchange(first, then.day)
    }

    #[inline]
    fn occupant(&self, location: Location, then: Moment) -> Person {
        self.people.occupant(self.drift.exchange(location, then.day), then)
    }

    /// Where a contact of some kind lives. Half of those in or near a town are in the one that it has merged with.
    #[inline]
    fn destination(&self, address: &Address, kind: Kind, day: Day, rng: &mut Rng) -> Location {
        if matches!(kind, Kind::Town | Kind::OutOfTown)
            && let Some(town) = self.drift.merged_with(address.town_number(), day)
            && rng.chance(0.5)
        {
            return self.geography.in_town(town, rng);
        }
        match kind {
            Kind::Home => address.at_home(rng),
            Kind::Work => address.at_work(rng),
            Kind::Town => address.in_town(rng),
            Kind::OutOfTown => address.out_of_town(rng),
            Kind::Anyone => address.anywhere(rng),
        }
    }

    fn may_draw(&self, person: Person, other: Person) -> bool {
        let pair = u64::from(person.min(other)) << 32 | u64::from(person.max(other));
        person != other && (self.ownership.unit_of(pair) < 0.5) == (person < other)
    }
}

fn is_new(party: Party, contacts: &[Contact]) -> bool {
    contacts.iter().all(|contact| contact.with != party)
}

fn lognormal_quantiles(mean: f64, sigma: f64) -> Vec<f32> {
    let mut rng = Rng::new(0, Purpose::Activity);
    let mut values: Vec<_> = (0..SLOTS_QUANTILES).map(|_| rng.lognormal(mean, sigma) as f32).collect();
    values.sort_unstable_by(f32::total_cmp);
    values
}

/// Running totals of the Zipf law that gives the first of `count` the share `first`, or as little more as can be.
fn zipf_totals(count: u32, first: f64) -> Vec<f64> {
    let weights = |exponent: f64| (1..=count).map(move |rank| libm::pow(rank.into(), -exponent));
    let (mut low, mut high) = (0.0, 2.0);
    for _ in 0..12 {
        let middle = (low + high) / 2.0;
        if first * weights(middle).sum::<f64>() > 1.0 { low = middle } else { high = middle }
    }
    let (sum, mut total) = (weights(low).sum::<f64>(), 0.0);
    let accumulate = |weight| {
        total += weight;
        total / sum
    };
    weights(low).map(accumulate).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contacts_go_where_the_model_says() {
        for sparse in [false, true] {
            let world = Contacts::new(&Model { sparse, ..Model::new(200_000, 5) });
            let (mut counts, mut contacts) = ([0.0; 6], Vec::new());
            for person in 0..200_000 {
                world.draw(&mut world.caller(person), Moment::BASE, &[], &mut contacts);
                for contact in contacts.iter().filter(|contact| !matches!(contact.with, Party::Robocaller(_))) {
                    counts[contact.kind.map_or(5, |kind| kind as usize)] += 1.0;
                }
            }
            let shares = counts.map(|count| count / counts.iter().sum::<f64>());
            for (share, stated) in shares.iter().zip([0.40, 0.22, 0.18, 0.10, 0.05, 0.05]) {
                assert!((share - stated).abs() < 0.015, "{shares:?}");
            }
        }
    }
}
