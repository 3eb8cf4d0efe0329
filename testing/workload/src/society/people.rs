//! The people of a society, and the calls between them so far.

use tidewater_model::{Edge, VertexId};

use crate::START_TIME;
use crate::rng::Rng;
use crate::shuffle::Shuffle;

const NUMBERS: u64 = 1 << 36;
const WEEK_SECONDS: u32 = 7 * 86_400;

/// People with close indexes live close together.
pub(super) type Person = u32;

/// How the contacts of some kind are called.
#[derive(Clone, Copy, Debug)]
pub(super) struct Manner {
    /// The mean calls in one direction, which is at least 1.
    pub calls: f64,
    /// The share of contacts that call back.
    pub returned: f64,
}

/// What differs between one operator's subscribers, or records, and another's.
#[derive(Clone, Copy, Debug)]
pub(super) struct Habits {
    /// Between relatives, friends and colleagues.
    pub close: Manner,
    /// Between acquaintances.
    pub distant: Manner,
    /// How much contacts differ in their calls, as the sigma of a lognormal law.
    calls_sigma: f64,
    /// The odds that one person begins a contact are the ratio of their activities, to this power.
    initiative_power: f64,
    /// Some records only say who called whom.
    counts_calls: bool,
}

impl Habits {
    fn new(rng: &mut Rng) -> Self {
        let returned = if rng.chance(0.1) { rng.between(0.02, 0.25) } else { rng.between(0.2, 1.05).min(1.0) };
        let close = Manner { calls: rng.log_between(1.15, 24.0), returned };
        let distant = Manner {
            calls: if rng.chance(0.2) { close.calls } else { rng.log_between(1.1, 3.0).min(close.calls) },
            returned: returned * rng.between(0.15, 1.5).min(1.0),
        };
        Self {
            close,
            distant,
            calls_sigma: rng.between(-0.4, 1.3).max(0.0),
            initiative_power: rng.between(-1.5, 3.0).max(0.0),
            counts_calls: rng.chance(0.96),
        }
    }
}

pub(super) struct People {
    pub habits: Habits,
    /// How many there were before any group got numbers of its own.
    pub residents: u32,
    /// How sociable each resident is, which is 1 on average.
    activity: Vec<f64>,
    /// Both ends list each contact, as often as it was made.
    contacts: Vec<Vec<Person>>,
    calls: Vec<(Person, Person, u32)>,
    /// Whether a person is in a ring or a look-alike.
    is_in_group: Vec<bool>,
    first_number: VertexId,
    numbers: Shuffle,
    rng: Rng,
}

impl People {
    pub fn new(residents: u32, first_number: VertexId, mut rng: Rng) -> Self {
        let sigma = rng.between(0.2, 1.15);
        Self {
            habits: Habits::new(&mut rng),
            residents,
            activity: (0..residents).map(|_| rng.lognormal(1.0, sigma)).collect(),
            contacts: vec![Vec::new(); residents as usize],
            calls: Vec::new(),
            is_in_group: vec![false; residents as usize],
            first_number,
            numbers: Shuffle::new(NUMBERS, rng.of(0)),
            rng,
        }
    }

    pub fn number(&self, person: Person) -> VertexId {
        self.first_number + self.numbers.forward(person.into())
    }

    pub fn activity(&self, resident: Person) -> f64 {
        self.activity[resident as usize]
    }

    pub fn contacts(&self, person: Person) -> &[Person] {
        &self.contacts[person as usize]
    }

    /// A resident, as likely as they have many contacts.
    pub fn popular(&self, rng: &mut Rng) -> Person {
        let (src, dst, _) = rng.pick(&self.calls);
        rng.pick(&[src, dst]) % self.residents
    }

    /// A resident who lives within `reach` places of another.
    pub fn near(&self, person: Person, reach: f64, rng: &mut Rng) -> Person {
        (f64::from(person) + 0.5 + rng.between(-reach, reach)).floor().rem_euclid(self.residents.into()) as Person
    }

    /// A new number, with no contacts yet.
    pub fn newcomer(&mut self) -> Person {
        self.contacts.push(Vec::new());
        self.is_in_group.push(false);
        self.contacts.len() as Person - 1
    }

    /// Takes a person into a group, unless they are in one already.
    pub fn recruit(&mut self, person: Person) -> bool {
        !std::mem::replace(&mut self.is_in_group[person as usize], true)
    }

    /// `src` calls `dst`, who may call back.
    pub fn connect(&mut self, src: Person, dst: Person, manner: Manner) {
        if src == dst {
            return;
        }
        let further_calls = (manner.calls - 1.0).max(0.0) * self.rng.lognormal(1.0, self.habits.calls_sigma);
        let directions = if self.rng.chance(manner.returned) { 2 } else { 1 };
        for (src, dst) in [(src, dst), (dst, src)].into_iter().take(directions) {
            self.calls.push((src, dst, self.rng.geometric(1.0 + further_calls)));
        }
        self.contacts[src as usize].push(dst);
        self.contacts[dst as usize].push(src);
    }

    /// The same between residents, begun by either. The more sociable of the two may be the more likely to.
    pub fn acquaint(&mut self, one: Person, other: Person, manner: Manner) {
        let odds = libm::pow(self.activity(one) / self.activity(other), self.habits.initiative_power);
        if self.rng.chance(odds / (1.0 + odds)) {
            self.connect(one, other, manner)
        } else {
            self.connect(other, one, manner)
        }
    }

    /// Forgets the calls between those who are not `is_seen`, as an operator never sees those of its rivals' customers.
    pub fn retain(&mut self, is_seen: impl Fn(Person, Person) -> bool) {
        self.calls.retain(|&(src, dst, _)| is_seen(src, dst));
        (0..).zip(&mut self.contacts).for_each(|(own, contacts)| contacts.retain(|&other| is_seen(own, other)));
    }

    pub fn into_edges(mut self) -> Vec<Edge> {
        let numbers = Vec::from_iter((0..self.contacts.len() as Person).map(|person| self.number(person)));
        let edge = |&(src, dst, calls): &(Person, Person, u32)| Edge {
            src: numbers[src as usize],
            dst: numbers[dst as usize],
            weight: if self.habits.counts_calls { calls } else { 1 },
            time: START_TIME - 1 - self.rng.below(WEEK_SECONDS - 1),
        };
        let mut edges = Vec::from_iter(self.calls.iter().map(edge));
        // A pair that was connected twice keeps the calls that were made first.
        edges.sort_by_key(|edge| (edge.src, edge.dst));
        edges.dedup_by_key(|edge| (edge.src, edge.dst));
        edges
    }
}
