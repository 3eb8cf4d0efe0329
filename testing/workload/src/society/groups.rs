//! A society's fraud rings, and the honest groups that look like them.
//!
//! A society has a few *styles* of each, and every group follows one with small differences. So a model that is trained
//! on one society has something to learn there, and something that it has not seen in the next.

use super::people::{Habits, Manner, People, Person};
use super::shapes::Shape;
use crate::rng::Rng;

const MEMBERS_MAX: f64 = 200.0;
/// Even a small society has so many groups of each kind.
const GROUPS_MIN: usize = 3;

/// How the groups of one kind behave.
#[derive(Clone, Copy, Debug)]
pub(super) struct Style {
    shape: Shape,
    sizes: (f64, f64),
    density: f64,
    manner: Manner,
    /// The share of contacts inside that the later member begins.
    upwards: f64,
    /// The share of members who are residents, with their ordinary contacts. The rest are new numbers.
    recruited: f64,
    /// How far apart members live, if they live near each other.
    reach: Option<f64>,
    cover: Cover,
    strangers: Strangers,
    /// The chance that an honest group has a mistaken flag.
    pub mistake_chance: f64,
}

/// Whom a new number calls, to look like a person.
#[derive(Clone, Copy, Debug)]
enum Cover {
    /// So many people, at random.
    Anyone(f64),
    /// So many of the popular numbers.
    Popular(f64),
    /// This share of one resident's contacts.
    Copy(f64),
}

/// A group's victims, or its customers.
#[derive(Clone, Copy, Debug)]
struct Strangers {
    /// The share of members who deal with them, and how many each of those has.
    callers: f64,
    each: f64,
    /// How many members are in touch with one stranger, on average. They share a list if this is over 1.
    overlap: f64,
    manner: Manner,
    /// The share of these contacts that the stranger begins.
    incoming: f64,
}

pub(super) struct Group {
    pub style: Style,
    pub members: Vec<Person>,
}

impl Style {
    pub fn of_fraud(habits: &Habits, rng: &mut Rng) -> Self {
        use Shape::{Apart, Cells, Chain, Core, Layers, Mesh, Sparse, Star, Tree, TwoSided};
        let others = [Sparse, TwoSided, TwoSided, TwoSided, Layers, Star, Star, Core, Cells, Tree, Chain, Apart, Apart];
        let shape = if rng.chance(0.4) { Mesh } else { rng.pick(&others) };
        let smallest = rng.log_between(4.0, 16.0);
        let has_victims = shape == Apart || rng.chance(if matches!(shape, Star | Tree) { 0.6 } else { 0.35 });
        let victims = Strangers::of_fraud(shape == Apart, rng);
        let calls =
            if rng.chance(0.7) { habits.close.calls * rng.log_between(0.4, 2.5) } else { rng.log_between(1.2, 30.0) };
        let returned = if rng.chance(0.5) { habits.close.returned } else { rng.between(-0.1, 1.0) };
        Self {
            shape,
            sizes: (smallest, smallest * if rng.chance(0.08) { 25.0 } else { rng.log_between(1.5, 9.0) }),
            density: rng.between(0.2, 0.9),
            manner: Manner { calls: calls.max(1.2), returned },
            upwards: if shape == Mesh { 0.5 } else { rng.pick(&[0.0, 0.5, 0.5, 1.0]) },
            recruited: rng.between(-1.5, 2.5),
            reach: rng.chance(0.12).then_some(rng.log_between(100.0, 2_000.0)),
            cover: Cover::new(rng),
            strangers: Strangers { each: if has_victims { victims.each } else { 0.0 }, ..victims },
            mistake_chance: 0.0,
        }
    }

    pub fn of_look_alike(habits: &Habits, rng: &mut Rng) -> Self {
        let customers = Strangers {
            callers: 1.0,
            each: rng.log_between(15.0, 400.0),
            overlap: rng.log_between(0.7, 2.0).max(1.0),
            manner: Manner { calls: rng.log_between(1.1, 2.2), returned: rng.between(0.08, 0.5) },
            incoming: rng.between(0.0, 0.6),
        };
        let office = Self {
            shape: rng.pick(&[Shape::Mesh, Shape::Mesh, Shape::Mesh, Shape::Core, Shape::Cells, Shape::Tree]),
            sizes: (rng.between(5.0, 15.0), rng.log_between(20.0, 80.0)),
            density: rng.between(0.15, 0.7),
            manner: Manner {
                calls: habits.close.calls * rng.log_between(0.5, 1.6),
                returned: habits.close.returned.max(rng.between(0.0, 0.95)),
            },
            upwards: 0.5,
            recruited: if rng.chance(0.92) { 1.0 } else { rng.unit() },
            reach: rng.chance(0.6).then_some(rng.log_between(100.0, 2_000.0)),
            cover: Cover::new(rng),
            strangers: Strangers { each: if rng.chance(0.25) { rng.log_between(2.0, 20.0) } else { 0.0 }, ..customers },
            mistake_chance: rng.log_between(0.01, 0.6),
        };
        let quiet = Self { shape: Shape::Mesh, strangers: Strangers { each: 0.0, ..customers }, ..office };
        let busy = Self { strangers: customers, recruited: rng.between(-2.0, 2.0), ..office };
        let talkative = Manner { calls: habits.close.calls * rng.log_between(1.0, 3.0), returned: 0.85 };
        let unanswered = Manner { returned: rng.between(0.0, 0.12), ..customers.manner };
        match rng.below(16) {
            0..4 => office,
            // Clubs, and families that keep to themselves.
            4..7 => Self { sizes: (4.0, rng.log_between(10.0, 35.0)), density: rng.between(0.5, 1.0), ..quiet },
            7 => Self { sizes: (3.0, 10.0), density: 0.9, manner: talkative, recruited: rng.unit(), ..quiet },
            // Call centres, couriers with their dispatchers, shops, and sales teams.
            8 | 9 => Self { shape: rng.pick(&[Shape::Apart, Shape::Apart, Shape::Sparse, Shape::Mesh]), ..busy },
            10 => Self { shape: Shape::Star, sizes: (3.0, 30.0), ..busy },
            11 => Self { sizes: (1.0, 4.0), strangers: Strangers { incoming: 0.95, ..customers }, ..busy },
            12 => Self {
                shape: rng.pick(&[Shape::Apart, Shape::Star]),
                sizes: (1.0, 12.0),
                strangers: Strangers { incoming: 0.02, manner: unanswered, ..customers },
                ..busy
            },
            // Fleets with their offices, and suppliers with their shops.
            13 => Self { shape: Shape::Star, density: 0.1, upwards: rng.unit(), recruited: busy.recruited, ..quiet },
            14 => Self { shape: Shape::TwoSided, upwards: rng.unit(), ..quiet },
            // Groups that nothing but flags tells from a ring.
            _ => Self {
                recruited: 1.0,
                strangers: quiet.strangers,
                mistake_chance: rng.unit(),
                ..Self::of_fraud(habits, rng)
            },
        }
    }

    fn members(&self, people: &mut People, rng: &mut Rng) -> Vec<Person> {
        let size = rng.log_between(self.sizes.0, self.sizes.1).min(MEMBERS_MAX) as usize;
        let (centre, mut members) = (rng.below(people.residents), Vec::new());
        while members.len() < size {
            let resident = people.near(centre, self.reach.unwrap_or(people.residents.into()), rng);
            let is_recruited = rng.chance(self.recruited) && people.recruit(resident);
            let member = if is_recruited { resident } else { people.newcomer() };
            if !is_recruited {
                self.cover.give(member, resident, people, rng);
            }
            members.push(member);
        }
        members
    }
}

impl Cover {
    fn new(rng: &mut Rng) -> Self {
        let contacts = rng.log_between(0.5, 12.0);
        let copy = Self::Copy(rng.between(0.2, 1.0));
        rng.pick(&[Self::Anyone(contacts), Self::Anyone(contacts), Self::Popular(contacts), copy])
    }

    fn give(self, member: Person, model: Person, people: &mut People, rng: &mut Rng) {
        let (close, distant) = (people.habits.close, people.habits.distant);
        match self {
            Self::Anyone(mean) | Self::Popular(mean) => {
                for _ in 0..rng.fork().round(mean * rng.between(0.0, 2.0)) {
                    let other = if matches!(self, Self::Popular(_)) {
                        people.popular(rng)
                    } else {
                        rng.below(people.residents)
                    };
                    people.connect(member, other, distant);
                }
            }
            Self::Copy(share) => {
                let copied =
                    Vec::from_iter(people.contacts(model).iter().copied().take(40).filter(|_| rng.chance(share)));
                let manner = rng.pick(&[close, distant]);
                copied.into_iter().for_each(|other| people.connect(member, other, manner));
            }
        }
    }
}

impl Strangers {
    fn of_fraud(is_all_they_do: bool, rng: &mut Rng) -> Self {
        let cold_calls = Self {
            callers: if is_all_they_do || rng.chance(0.7) { 1.0 } else { rng.between(0.2, 0.9) },
            each: rng.log_between(if is_all_they_do { 20.0 } else { 4.0 }, 500.0),
            overlap: if rng.chance(0.35) { rng.log_between(1.05, 4.0) } else { 1.0 },
            manner: Manner { calls: rng.log_between(1.0, 1.6), returned: rng.log_between(0.005, 0.15) },
            incoming: 0.0,
        };
        let (persistent, baited) = (rng.log_between(1.6, 5.0), rng.between(0.1, 0.35));
        match rng.below(10) {
            // Victims who are called again and again, and those who are made to call back.
            0 => Self { manner: Manner { calls: persistent, ..cold_calls.manner }, ..cold_calls },
            1 => Self { manner: Manner { calls: 1.03, returned: baited }, ..cold_calls },
            // A few honest numbers that the whole ring floods with calls.
            2 => Self {
                each: rng.log_between(3.0, 25.0),
                overlap: rng.log_between(3.0, 20.0),
                manner: Manner { calls: persistent * persistent, ..cold_calls.manner },
                ..cold_calls
            },
            _ => cold_calls,
        }
    }
    fn give(&self, members: &[Person], people: &mut People, rng: &mut Rng) {
        let residents = people.residents;
        let each = (self.each * rng.log_between(0.6, 1.6)).min(f64::from(residents) / members.len() as f64);
        let listed = (each * self.callers * members.len() as f64 / (self.overlap - 1.0).max(1e-6)).max(2.0 * each);
        // The list is a walk that meets nobody twice. Otherwise in a small society callers would share victims by
        // chance, as they never do in a real one.
        let (start, mut walked) = (u64::from(rng.below(residents)), 0);
        for &member in members {
            let count = if rng.chance(self.callers) { rng.lognormal(each, 0.5) } else { 0.0 };
            for _ in 0..rng.round(count) {
                walked += 1;
                let entry = if self.overlap > 1.0 { rng.below(listed as u32 + 1).into() } else { walked };
                let stranger = ((start + entry * 2_654_435_761) % u64::from(residents)) as Person;
                let (src, dst) = if rng.chance(self.incoming) { (stranger, member) } else { (member, stranger) };
                people.connect(src, dst, self.manner);
            }
        }
    }
}

/// Forms groups of these styles until they have so many members in all.
pub(super) fn form(styles: &[Style], mut members_wanted: f64, people: &mut People, mut rng: Rng) -> Vec<Group> {
    let mut groups = Vec::new();
    while members_wanted > 0.0 || groups.len() < GROUPS_MIN {
        let style = styles[groups.len() % styles.len()];
        let members = style.members(people, &mut rng);
        let manner = Manner { calls: style.manner.calls * rng.log_between(0.7, 1.4), ..style.manner };
        for (later, earlier) in style.shape.pairs(members.len(), style.density * rng.between(0.6, 1.4), &mut rng) {
            let (src, dst) = if rng.chance(style.upwards) { (later, earlier) } else { (earlier, later) };
            people.connect(members[src], members[dst], manner);
        }
        style.strangers.give(&members, people, &mut rng);
        members_wanted -= members.len() as f64;
        groups.push(Group { style, members });
    }
    groups
}
