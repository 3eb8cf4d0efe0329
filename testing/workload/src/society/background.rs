//! How the honest people of a society are connected.

use std::fmt;
use std::str::FromStr;

use super::people::{Manner, People, Person};
use crate::InvalidWorkload;
use crate::rng::Rng;

/// A kind of honest network. Within one, the seed still draws every size and density.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Background {
    /// Small households and looser workplaces.
    Towns,
    /// Communities of very different sizes, whose members have as many contacts whatever the size.
    Communities,
    /// Large families that all call each other, and few others.
    Clans,
    /// Communities of up to some hundreds, in which most people know many of the rest.
    Villages,
    /// Everyone is in several dense circles at once: a class, a corridor, a team.
    Campus,
    /// Everyone calls their nearest neighbours, so there are many triangles and no groups.
    Suburbs,
    /// People on a map call those nearby, and some places are crowded.
    Cities,
    /// Newcomers meet the popular, and then the friends of those.
    Growth,
    /// Everyone at an occasion calls everyone else, and occasions overlap.
    Gatherings,
    /// Teams under managers, who form teams in turn.
    Firms,
    /// A dense core of traders, and a great many customers with a contact or two.
    Market,
    /// Everyone has a few close contacts, who hardly know each other.
    Scattered,
}

impl Background {
    /// Every kind.
    pub const ALL: [Self; 12] = [
        Self::Towns,
        Self::Communities,
        Self::Clans,
        Self::Villages,
        Self::Campus,
        Self::Suburbs,
        Self::Cities,
        Self::Growth,
        Self::Gatherings,
        Self::Firms,
        Self::Market,
        Self::Scattered,
    ];

    /// Connects the residents. Some networks have a second background among a part of them, and most have
    /// acquaintances and services besides.
    pub(super) fn settle(self, people: &mut People, rng: Rng) {
        let mut builder = Builder { among: people.residents, people, rng };
        builder.add(self);
        if builder.rng.chance(0.4) {
            builder.among = (f64::from(builder.among) * builder.rng.log_between(0.05, 1.0)) as u32;
            let second = builder.rng.pick(&Self::ALL);
            builder.add(second);
            builder.among = builder.people.residents;
        }
        builder.acquaintances();
        builder.services();
        builder.hide_some();
    }
}

impl fmt::Display for Background {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Background {
    type Err = InvalidWorkload;

    fn from_str(name: &str) -> Result<Self, InvalidWorkload> {
        let unknown = || InvalidWorkload::Background(Self::ALL.map(|it| it.to_string()).join(", "));
        Self::ALL.into_iter().find(|it| it.to_string() == name).ok_or_else(unknown)
    }
}

/// One layer of circles, such as everyone's workplace.
struct Circles {
    sizes: (f64, f64),
    /// The share of people who are in one.
    coverage: f64,
    /// The share of a circle's pairs that are contacts, unless that would be more than `contacts_max` a member.
    density: f64,
    contacts_max: f64,
    /// How far apart members live.
    reach: f64,
    manner: Manner,
}

struct Builder<'a> {
    people: &'a mut People,
    /// So many residents take part.
    among: u32,
    rng: Rng,
}

impl Builder<'_> {
    fn add(&mut self, background: Background) {
        let mut rng = self.rng.fork();
        let close = self.people.habits.close;
        let homes = Circles {
            sizes: (rng.between(2.0, 4.0), rng.log_between(5.0, 30.0)),
            coverage: 1.0,
            density: rng.between(0.4, 1.0),
            contacts_max: rng.log_between(3.0, 12.0),
            reach: 0.0,
            manner: close,
        };
        let work = Circles {
            sizes: (rng.log_between(4.0, 15.0), rng.log_between(20.0, 250.0)),
            coverage: rng.between(0.3, 1.0),
            density: rng.between(0.1, 0.7),
            contacts_max: rng.log_between(2.0, 14.0),
            reach: rng.log_between(200.0, 5_000.0),
            manner: self.some_manner(),
        };
        match background {
            Background::Towns => [homes, work].iter().for_each(|circles| self.circles(circles)),
            Background::Communities => {
                let sizes = (rng.log_between(5.0, 25.0), rng.log_between(30.0, 400.0));
                self.circles(&Circles { sizes, contacts_max: rng.log_between(4.0, 24.0), ..homes });
            }
            Background::Clans => {
                let sizes = (rng.between(3.0, 10.0), rng.log_between(12.0, 45.0));
                self.circles(&Circles { sizes, contacts_max: 30.0, ..homes });
            }
            Background::Villages => {
                let (sizes, manner) = ((rng.log_between(15.0, 50.0), rng.log_between(60.0, 250.0)), work.manner);
                let (density, contacts_max) = (rng.between(0.15, 0.7), rng.log_between(10.0, 40.0));
                self.circles(&Circles { sizes, density, contacts_max, manner, ..homes });
                self.circles(&Circles { sizes: (2.0, 7.0), coverage: rng.unit(), ..homes });
            }
            Background::Campus => {
                for _ in 0..2 + rng.below(3) {
                    let sizes = (rng.log_between(3.0, 12.0), rng.log_between(12.0, 50.0));
                    let (density, contacts_max) = (rng.between(0.3, 0.9), rng.log_between(5.0, 18.0));
                    let (coverage, manner) = (rng.between(0.2, 1.0), self.some_manner());
                    self.circles(&Circles { sizes, coverage, density, contacts_max, manner, ..work });
                }
            }
            Background::Suburbs => self.neighbours(),
            Background::Cities => self.map(),
            Background::Growth => self.growth(),
            Background::Gatherings => self.gatherings(),
            Background::Firms => {
                self.firms();
                self.circles(&Circles { sizes: (2.0, 7.0), coverage: rng.unit(), reach: work.reach, ..homes });
            }
            Background::Market => self.market(),
            Background::Scattered => {
                let sizes = (rng.log_between(30.0, 200.0), 400.0);
                self.circles(&Circles { sizes, contacts_max: rng.log_between(2.5, 14.0), ..homes });
                self.circles(&Circles { sizes: (2.0, 5.0), coverage: rng.between(-0.5, 1.0), ..homes });
            }
        }
    }

    /// Something between the close manner and the distant one.
    fn some_manner(&mut self) -> Manner {
        let (close, distant) = (self.people.habits.close, self.people.habits.distant);
        let mut between = |distant: f64, close: f64| distant + (close - distant) * self.rng.between(0.0, 1.5).min(1.0);
        Manner { calls: between(distant.calls, close.calls), returned: between(distant.returned, close.returned) }
    }

    fn circles(&mut self, circles: &Circles) {
        let mut rng = self.rng.fork();
        let mut members = Vec::from_iter((0..self.among).filter_map(|person| {
            let place = f64::from(person) + circles.reach * rng.unit();
            rng.chance(circles.coverage).then_some((place as u32, person))
        }));
        members.sort_unstable();
        let mut rest = &Vec::from_iter(members.into_iter().map(|(_, person)| person))[..];
        let (is_zipf, spread, unevenness) =
            (rng.chance(0.5), rng.between(0.0, 0.6), rng.between(-0.5, 1.5).clamp(0.0, 1.0));
        while !rest.is_empty() {
            let (low, high) = circles.sizes;
            let size = if is_zipf { rng.zipf_size(low as u32, high as u32) } else { rng.log_between(low, high) as u32 };
            let circle;
            (circle, rest) = rest.split_at(rest.len().min(size as usize));
            let density = circles.density.min(circles.contacts_max / f64::from(size)) * rng.lognormal(1.0, spread);
            let manner = Manner { calls: circles.manner.calls * rng.lognormal(1.0, spread), ..circles.manner };
            self.mesh(circle, density, unevenness, manner);
        }
    }

    /// With an `unevenness` of 1, members have contacts in proportion to their activity.
    fn mesh(&mut self, members: &[Person], density: f64, unevenness: f64, manner: Manner) {
        let appeal = Vec::from_iter(members.iter().map(|&it| 1.0 + unevenness * (self.people.activity(it) - 1.0)));
        for (later, &one) in members.iter().enumerate() {
            for (earlier, &other) in members[..later].iter().enumerate() {
                if self.rng.chance(density * appeal[later] * appeal[earlier]) {
                    self.people.acquaint(one, other, manner);
                }
            }
        }
    }

    fn neighbours(&mut self) {
        let reach = self.rng.log_between(2.0, 25.0) as u32;
        let density = self.rng.between(0.3, 1.1).min(14.0 / f64::from(reach));
        for person in 0..self.among {
            for step in 1..=reach {
                if self.rng.chance(density) {
                    self.people.acquaint(person, (person + step) % self.among, self.people.habits.close);
                }
            }
        }
    }

    /// The map is a grid of squares with some people in each, who may call those within a square's width.
    fn map(&mut self) {
        let (crowd, sigma) = (self.rng.log_between(2.5, 12.0), self.rng.between(0.0, 0.9));
        let (density, width) = (self.rng.between(0.25, 1.0), (f64::from(self.among) / crowd).sqrt().max(3.0) as usize);
        let (mut squares, mut placed) = (Vec::<Vec<(Person, f64, f64)>>::new(), 0);
        while placed < self.among {
            let (square, crowd) = (squares.len(), self.rng.lognormal(crowd, sigma));
            let next = (placed + self.rng.round(crowd.min(120.0))).min(self.among);
            let (x, y) = ((square % width) as f64, (square / width) as f64);
            squares.push((placed..next).map(|person| (person, x + self.rng.unit(), y + self.rng.unit())).collect());
            placed = next;
            let earlier = [0, 1, width - 1, width, width + 1].into_iter().filter_map(|back| square.checked_sub(back));
            for &(other, other_x, other_y) in earlier.flat_map(|it| &squares[it]) {
                for &(person, x, y) in &squares[square] {
                    let is_near = (x - other_x).powi(2) + (y - other_y).powi(2) < 1.0;
                    if other < person && is_near && self.rng.chance(density) {
                        self.people.acquaint(person, other, self.people.habits.close);
                    }
                }
            }
        }
    }

    fn growth(&mut self) {
        let (begun, closure) = (self.rng.log_between(2.0, 12.0), self.rng.between(0.3, 1.0));
        let (preference, is_even) = (self.rng.unit(), self.rng.chance(0.5));
        let (close, other_manner) = (self.people.habits.close, self.some_manner());
        for person in 1..self.among {
            let mut introducer = None;
            let count = if is_even { begun } else { begun * self.people.activity(person) };
            for _ in 0..self.rng.round(count).max(1) {
                if let Some(introducer) = introducer
                    && self.rng.chance(closure)
                {
                    let friend = self.rng.pick(self.people.contacts(introducer));
                    self.people.acquaint(person, friend, close);
                } else {
                    let follows_fame = person > 10 && self.rng.chance(preference);
                    let met = if follows_fame { self.people.popular(&mut self.rng) } else { self.rng.below(person) };
                    self.people.acquaint(person, met, other_manner);
                    introducer = (met != person).then_some(met);
                }
            }
        }
    }

    fn gatherings(&mut self) {
        let (contacts, guests_max) = (self.rng.log_between(5.0, 30.0), self.rng.log_between(6.0, 50.0) as u32);
        let (density, reach) = (self.rng.between(0.5, 1.3).min(1.0), self.rng.log_between(30.0, 3_000.0));
        let (loyalty, manner) = (self.rng.between(0.0, 0.8), self.some_manner());
        let mut wanted = contacts * f64::from(self.among);
        while wanted > 0.0 {
            let host = self.rng.below(self.among);
            let size = self.rng.zipf_size(3, guests_max);
            let guest = |_| match self.people.contacts(host) {
                friends @ [_, ..] if self.rng.chance(loyalty) => self.rng.pick(friends),
                _ => self.people.near(host, reach, &mut self.rng),
            };
            let guests = Vec::from_iter((1..size).map(guest).chain([host]));
            self.mesh(&guests, density, 0.0, manner);
            wanted -= density * f64::from(size * (size - 1));
        }
    }

    fn firms(&mut self) {
        let (team_max, density) = (self.rng.log_between(6.0, 30.0), self.rng.between(0.1, 0.9));
        let (manner, across) = (self.some_manner(), self.rng.log_between(0.3, 6.0));
        let orders = Manner { returned: manner.returned * self.rng.between(0.3, 1.5), ..self.people.habits.close };
        let mut first = 0;
        while first < self.among {
            let end = (first + self.rng.zipf_size(10, 1_500)).min(self.among);
            let (mut manager, mut hired) = (first, first + 1);
            while hired < end {
                let team = Vec::from_iter(hired..end.min(hired + self.rng.log_between(3.0, team_max) as u32));
                self.mesh(&team, density, 0.3, manner);
                team.iter().for_each(|&member| self.people.connect(manager, member, orders));
                (manager, hired) = (manager + 1, hired + team.len() as u32);
            }
            for person in first..end {
                for _ in 0..self.rng.round(across * self.people.activity(person) / 2.0) {
                    self.people.connect(person, first + self.rng.below(end - first), self.people.habits.distant);
                }
            }
            first = end;
        }
    }

    /// Both ends of a contact are drawn from a power law, within one of a few markets.
    fn market(&mut self) {
        let size = (self.rng.log_between(300.0, 20_000.0) as u32).min(self.among);
        let (contacts, manner) = (self.rng.log_between(2.0, 16.0), self.some_manner());
        let skews = [self.rng.between(1.0, 4.0), self.rng.between(1.8, 4.0)];
        let traders_call = self.rng.chance(0.5);
        for _ in 0..(contacts * f64::from(self.among) / 2.0) as u32 {
            let first = self.rng.below(self.among / size) * size;
            let [customer, trader] =
                skews.map(|skew| first + (f64::from(size) * libm::pow(self.rng.unit(), skew)) as u32);
            let (src, dst) = if traders_call { (trader, customer) } else { (customer, trader) };
            self.people.connect(src, dst, manner);
        }
    }

    /// Contacts outside any group: nearby, anywhere, and through a friend.
    fn acquaintances(&mut self) {
        let (begun, reach) = (self.rng.log_between(0.15, 4.0), self.rng.log_between(50.0, 3_000.0));
        let (introduced, local) = (self.rng.between(-0.4, 0.5), self.rng.unit());
        for person in 0..self.among {
            for _ in 0..self.rng.round(begun * self.people.activity(person)) {
                let other = match self.people.contacts(person) {
                    friends @ [_, ..] if self.rng.chance(introduced) => {
                        let friend = self.rng.pick(friends);
                        self.rng.pick(self.people.contacts(friend))
                    }
                    _ if self.rng.chance(local) => self.people.near(person, reach, &mut self.rng),
                    _ => self.rng.below(self.among),
                };
                self.people.connect(person, other, self.people.habits.distant);
            }
        }
    }

    /// Numbers that many call, or that call many: shops, surgeries, help lines, reminders.
    fn services(&mut self) {
        let mut wanted = f64::from(self.among) * self.rng.between(-0.1, 0.8);
        let (smallest, outgoing) = (self.rng.log_between(15.0, 300.0) as u32, self.rng.between(-0.2, 0.4));
        while wanted > 0.0 {
            let (service, customers) = (self.people.newcomer(), self.rng.zipf_size(smallest, 3_000));
            let manner = Manner { calls: self.rng.log_between(1.05, 2.5), returned: self.rng.between(-0.15, 0.35) };
            let (place, reach) = (self.rng.below(self.among), f64::from(customers) * self.rng.log_between(3.0, 300.0));
            let is_outgoing = self.rng.chance(outgoing);
            for _ in 0..customers {
                let customer = self.people.near(place, reach, &mut self.rng);
                let (src, dst) = if is_outgoing { (service, customer) } else { (customer, service) };
                self.people.connect(src, dst, manner);
            }
            wanted -= f64::from(customers);
        }
    }

    /// A short window misses some contacts, and an operator sees only the calls of its own customers.
    fn hide_some(&mut self) {
        let (coin, share) = (self.rng.fork(), self.rng.between(0.15, 0.7));
        let is_customer = |person: Person| coin.unit_of(person.into()) < share;
        match self.rng.below(12) {
            0 => self.people.retain(|one, other| is_customer(one) || is_customer(other)),
            1 => self.people.retain(|a, b| coin.of(a.min(b).into()).unit_of(a.max(b).into()) < share),
            _ => {}
        }
    }
}
