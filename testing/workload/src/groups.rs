//! The groups that a [varied](crate::Model::varied) network has: rings of several shapes, and honest look-alikes.
//!
//! The seed gives a network a few *styles* of each, and every group follows one with small differences. So a model
//! that is trained on one network has something to learn there, and something that it has not seen in the next.
//! Every edge has a member at one end at least, and members have numbers of their own, so no other cell has that edge.

use std::collections::BTreeSet;

use tidewater_model::VertexId;

use crate::cell::{Contents, edge};
use crate::contacts::{Contacts, Kind};
use crate::habits::Habits;
use crate::people::{FIRST_DAY, Moment, WEEK};
use crate::rng::Rng;

pub(crate) const MEMBERS_MAX: u32 = 160;
/// The stream compares a cell's edges pair by pair, so a group must not have too many.
const STRANGERS_MAX: f64 = 5_000.0;
const CONTACTS_INSIDE_MAX: f64 = 32.0;

/// Who calls whom inside a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shape {
    /// Any two members may.
    Mesh,
    /// Most members call a few, which call none of their own side.
    TwoSided,
    /// A few leaders are in touch with each other and with the rest.
    Star,
    /// Each member calls the next few.
    Chain,
    /// Nobody.
    Apart,
}

/// How the groups of one kind behave.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Style {
    shape: Shape,
    members: (f64, f64),
    density: f64,
    calls_mean: f64,
    reciprocal_share: f64,
    /// The share of members who also have an ordinary life, with a home and a workplace.
    camouflage: f64,
    /// Whether those lives are in one town.
    is_local: bool,
    /// How many people each of the other members calls for cover.
    cover: f64,
    /// How many strangers each member is in touch with: victims, or customers.
    strangers: f64,
    stranger_calls_mean: f64,
    /// The share of those contacts that the stranger begins.
    incoming_share: f64,
    /// The share of them that are returned.
    returned_share: f64,
    /// The chance that a group has any flag.
    pub flag_chance: f64,
    /// The share of its members that are then flagged, though one always is.
    pub flagged_share: f64,
}

impl Style {
    pub fn of_fraud(habits: &Habits, mut rng: Rng) -> Self {
        use Shape::{Apart, Chain, Mesh, Star, TwoSided};
        let shape = [Mesh, Mesh, Mesh, Mesh, Mesh, TwoSided, TwoSided, Star, Chain, Apart][rng.below(10) as usize];
        let smallest = rng.log_between(4.0, 14.0);
        let has_victims = shape == Apart || rng.chance(if shape == Star { 0.7 } else { 0.35 });
        Self {
            shape,
            members: (smallest, smallest * rng.log_between(2.0, 10.0)),
            density: rng.between(0.25, 0.85),
            calls_mean: (habits.circle_calls_mean * rng.log_between(0.35, 3.0)).max(1.2),
            reciprocal_share: if rng.chance(0.5) { habits.reciprocal_share } else { rng.unit() },
            camouflage: rng.between(-1.5, 2.3).clamp(0.0, 1.0),
            is_local: rng.chance(0.15),
            cover: rng.log_between(1.0, 8.0),
            strangers: if has_victims { rng.log_between(if shape == Apart { 20.0 } else { 4.0 }, 600.0) } else { 0.0 },
            stranger_calls_mean: rng.log_between(1.0, 1.7),
            incoming_share: 0.0,
            returned_share: rng.log_between(0.005, 0.1),
            flag_chance: rng.between(0.4, 0.85),
            flagged_share: rng.between(0.03, 0.28),
        }
    }

    pub fn of_look_alike(habits: &Habits, mut rng: Rng) -> Self {
        let office = Self {
            shape: Shape::Mesh,
            members: (8.0, 45.0),
            density: rng.between(0.15, 0.55),
            calls_mean: (habits.circle_calls_mean * rng.between(0.5, 1.2)).max(1.1),
            reciprocal_share: habits.reciprocal_share.max(rng.between(0.5, 0.95)),
            camouflage: 1.0,
            is_local: true,
            cover: 2.0,
            strangers: 0.0,
            stranger_calls_mean: rng.between(1.1, 1.8),
            incoming_share: rng.between(0.1, 0.4),
            returned_share: rng.between(0.12, 0.45),
            flag_chance: rng.log_between(0.02, 0.5),
            flagged_share: 0.0,
        };
        let strangers = rng.log_between(25.0, 400.0);
        let club = Self { members: (4.0, 13.0), density: rng.between(0.6, 1.0), reciprocal_share: 0.85, ..office };
        let call_centre = Self { shape: Shape::Apart, members: (3.0, 15.0), camouflage: 0.0, strangers, ..office };
        let couriers = Self { shape: Shape::Star, members: (3.0, 10.0), strangers, ..office };
        let shop = Self { members: (1.0, 3.0), incoming_share: 0.95, ..call_centre };
        [office, office, club, club, call_centre, couriers, shop][rng.below(7) as usize]
    }

    pub fn draw_size(&self, rng: &mut Rng) -> u32 {
        (rng.log_between(self.members.0, self.members.1) as u32).min(MEMBERS_MAX)
    }
}

/// Draws the edges of one group.
pub(crate) struct Group<'a> {
    style: Style,
    contacts: &'a Contacts,
    formed: Moment,
    rng: Rng,
    pairs: BTreeSet<(VertexId, VertexId)>,
    contents: &'a mut Contents,
}

impl<'a> Group<'a> {
    pub fn new(style: Style, contacts: &'a Contacts, formed: Moment, rng: Rng, contents: &'a mut Contents) -> Self {
        Self { style, contacts, formed, rng, pairs: BTreeSet::new(), contents }
    }

    pub fn fill(mut self, members: &[VertexId], subscribers: u32) {
        self.connect_members(members);
        let geography = &self.contacts.geography;
        let base = geography.address(self.rng.below(subscribers));
        let strangers = self.style.strangers.min(STRANGERS_MAX / members.len() as f64);
        for &member in members {
            let home = if self.style.is_local { base.in_town(&mut self.rng) } else { self.rng.below(subscribers) };
            self.connect_acquaintances(member, home, subscribers);
            let count = self.rng.lognormal(strangers, 0.5);
            for _ in 0..self.rng.round(count) {
                let stranger = self.contacts.people.number(self.rng.below(subscribers), self.formed.day);
                let is_incoming = self.rng.chance(self.style.incoming_share);
                let ends = if is_incoming { (stranger, member) } else { (member, stranger) };
                self.connect(ends, self.style.stranger_calls_mean, self.style.returned_share);
            }
        }
    }

    fn connect_members(&mut self, members: &[VertexId]) {
        let Style { shape, density, calls_mean, reciprocal_share, .. } = self.style;
        let size = members.len();
        let density = (density * self.rng.between(0.6, 1.4)).min(CONTACTS_INSIDE_MAX / size as f64);
        let few = (size as f64 * self.rng.between(0.15, 0.5)).ceil() as usize;
        let (leaders, reach) = (1 + size / 10, 1 + self.rng.below(3) as usize);
        let has_direction = shape != Shape::Mesh && self.rng.chance(0.5);
        for later in 0..size {
            for earlier in 0..later {
                let chance = match shape {
                    Shape::Mesh => density,
                    Shape::TwoSided if earlier < few && later >= few => density.max(0.3),
                    Shape::Star if later < leaders || earlier == later % leaders => 1.0,
                    Shape::Star if earlier < leaders => density,
                    Shape::Chain if (later - earlier).min(size + earlier - later) <= reach => 1.0,
                    Shape::Star | Shape::Chain => 0.5 / size as f64,
                    Shape::TwoSided | Shape::Apart => 0.0,
                };
                if self.rng.chance(chance) {
                    let (src, dst) = (members[later], members[earlier]);
                    let ends = if has_direction || self.rng.chance(0.5) { (src, dst) } else { (dst, src) };
                    self.connect(ends, calls_mean, reciprocal_share);
                }
            }
        }
    }

    fn connect_acquaintances(&mut self, member: VertexId, home: u32, subscribers: u32) {
        let (contacts, habits) = (self.contacts, self.contacts.habits);
        let address = contacts.geography.address(home);
        let has_life = self.rng.chance(self.style.camouflage);
        // An ordinary person begins some contacts, and about as many as the average are begun by others.
        let [own, others] = [self.rng.lognormal(contacts.slots_mean(), habits.slots_sigma), contacts.slots_mean()];
        let count = if has_life { own + others } else { self.rng.between(0.3, 1.7) * self.style.cover };
        for _ in 0..self.rng.round(count) {
            let kind = if has_life { contacts.usual_kind(&mut self.rng) } else { Kind::Anyone };
            let person = match kind {
                Kind::Anyone => self.rng.below(subscribers),
                _ => contacts.acquaintance(&address, kind, self.formed, &mut self.rng),
            };
            let other = contacts.people.number(person, self.formed.day);
            let is_incoming = has_life && self.rng.chance(others / count);
            let calls_mean = habits.calls_mean(Some(kind));
            let ends = if is_incoming { (other, member) } else { (member, other) };
            if !has_life && self.rng.chance(0.15) {
                let hub = contacts.any_hub(&mut self.rng);
                self.connect((member, hub), calls_mean, 0.0);
            } else {
                self.connect(ends, calls_mean, habits.reciprocal_share);
            }
        }
    }

    fn connect(&mut self, (src, dst): (VertexId, VertexId), calls_mean: f64, reciprocal_share: f64) {
        if self.pairs.insert((src.min(dst), src.max(dst))) {
            let day = FIRST_DAY - self.rng.below(WEEK);
            self.contents.edges.push(edge(src, dst, calls_mean, day, &mut self.rng));
            if self.rng.chance(reciprocal_share) {
                self.contents.edges.push(edge(dst, src, calls_mean, day, &mut self.rng));
            }
        }
    }
}
