//! Fraud rings: fresh numbers in different towns that call each other densely, and a few honest people as cover.
//!
//! A varied network has more [`Series`], which hold the rings and honest look-alikes of [`crate::groups`].

use tidewater_model::VertexId;

use crate::Model;
use crate::cell::{Contents, edge};
use crate::contacts::{Contacts, Kind};
use crate::groups::{self, Group, Style};
use crate::habits::Habits;
use crate::people::{Day, FIRST_DAY, Moment, Person, Special, WEEK};
use crate::rng::{Purpose, Rng};
use crate::series::Series;

const SUBSCRIBERS_PER_RING: u32 = 5_000;
const SUBSCRIBERS_PER_GROUP: u32 = 2_000;
const LOOK_ALIKE_SHARE: f64 = 0.4;
const STYLES: usize = 3;
const MEMBERS_MIN: u32 = 5;
const MEMBERS_MAX: u32 = 40;
const COVER_CONTACTS_MAX: u32 = 6;

pub(crate) struct Rings {
    subscribers: u32,
    series: Series,
    rng: Rng,
    variety: Option<Variety>,
}

/// What the seed has drawn for a varied network.
struct Variety {
    fraud: [Style; STYLES],
    look_alikes: [Style; STYLES],
    /// How many honest people are flagged by mistake for each series.
    mistakes: f64,
    rng: Rng,
}

impl Variety {
    fn new(habits: &Habits, mut rng: Rng) -> Self {
        Self {
            fraud: std::array::from_fn(|_| Style::of_fraud(habits, rng.of(0).of(rng.word()))),
            look_alikes: std::array::from_fn(|_| Style::of_look_alike(habits, rng.of(1).of(rng.word()))),
            mistakes: rng.log_between(0.3, 5.0),
            rng,
        }
    }

    fn is_honest(&self, group: u64) -> bool {
        self.rng.unit_of(group) < LOOK_ALIKE_SHARE
    }
}

impl Rings {
    pub fn new(model: &Model) -> Self {
        let rng = Rng::new(model.seed, Purpose::Rings);
        let spacing = if model.varied { SUBSCRIBERS_PER_GROUP } else { SUBSCRIBERS_PER_RING };
        Self {
            variety: model.varied.then(|| Variety::new(&Habits::new(model), rng.of(u64::MAX - 1).of(0))),
            subscribers: model.subscribers,
            series: Series::new(model, spacing, rng),
            rng,
        }
    }

    /// The ring that a person's cell holds on some day, if it holds a series.
    pub fn in_cell(&self, person: Person, day: Day) -> Option<u64> {
        self.series.in_cell(person, day)
    }

    pub fn of_member(&self, contacts: &Contacts, number: VertexId) -> Option<u64> {
        let ring = contacts.people.special_index(Special::Fraudster, number)? / self.numbers_each();
        (!self.variety.as_ref().is_some_and(|variety| variety.is_honest(ring))).then_some(ring)
    }

    fn numbers_each(&self) -> u64 {
        if self.variety.is_some() { groups::MEMBERS_MAX } else { MEMBERS_MAX }.into()
    }

    fn members(&self, ring: u64, count: u32, contacts: &Contacts) -> Vec<VertexId> {
        let first = ring * self.numbers_each();
        (first..first + u64::from(count)).map(|it| contacts.people.special_number(Special::Fraudster, it)).collect()
    }

    /// Adds a ring's edges and flags, which never change while it lasts.
    pub fn fill(&self, ring: u64, contacts: &Contacts, contents: &mut Contents) {
        let mut rng = self.rng.of(ring);
        let formed = self.series.formed(ring);
        let mistakes = match &self.variety {
            None => self.fill_dense(ring, contacts, formed, &mut rng, contents),
            Some(variety) => {
                let styles = if variety.is_honest(ring) { &variety.look_alikes } else { &variety.fraud };
                let style = styles[rng.below(STYLES as u32) as usize];
                let mut members = self.members(ring, style.draw_size(&mut rng), contacts);
                Group::new(style, contacts, formed, rng.of(0), contents).fill(&members, self.subscribers);
                if rng.chance(style.flag_chance) {
                    for _ in 0..rng.round(style.flagged_share * members.len() as f64).max(1) {
                        contents.flags.push(members.swap_remove(rng.below(members.len() as u32) as usize));
                    }
                }
                rng.round(variety.mistakes)
            }
        };
        // Each series wrongs different people, so that one ring's end never clears another's flag.
        let series = (ring % u64::from(self.series.count)) as u32;
        let candidates = self.series.spacing;
        let first = rng.below(candidates);
        let wronged = (first..first + mistakes).map(|candidate| candidate % candidates * self.series.count + series);
        contents.flags.extend(wronged.map(|person| contacts.people.number(person, formed.day)));
    }

    /// Adds a ring of the usual kind, and says how many of its members are flagged.
    fn fill_dense(
        &self,
        ring: u64,
        contacts: &Contacts,
        formed: Moment,
        rng: &mut Rng,
        contents: &mut Contents,
    ) -> u32 {
        let members = self.members(ring, rng.zipf_size(MEMBERS_MIN, MEMBERS_MAX), contacts);
        let density = rng.between(0.3, 0.8);
        for &src in &members {
            for &dst in &members {
                if src != dst && rng.chance(density) {
                    let day = FIRST_DAY - rng.below(WEEK);
                    contents.edges.push(edge(src, dst, contacts.habits.circle_calls_mean, day, rng));
                }
            }
            self.cover(src, contacts, formed, rng, contents);
        }

        let flagged = rng.between(0.10, 0.25) * members.len() as f64;
        let flagged = rng.round(flagged).max(1);
        contents.flags.extend(&members[..flagged as usize]);
        flagged
    }

    fn cover(&self, member: VertexId, contacts: &Contacts, then: Moment, rng: &mut Rng, contents: &mut Contents) {
        let address = contacts.geography.address(rng.below(self.subscribers));
        let mut cover = Vec::new();
        for _ in 0..=rng.below(COVER_CONTACTS_MAX) {
            let kind = [Kind::Home, Kind::Home, Kind::Work, Kind::Town, Kind::OutOfTown][rng.below(5) as usize];
            let contact = contacts.people.number(contacts.acquaintance(&address, kind, then, rng), then.day);
            if !cover.contains(&contact) {
                cover.push(contact);
                let day = FIRST_DAY - rng.below(WEEK);
                contents.edges.push(edge(member, contact, contacts.habits.other_calls_mean, day, rng));
                if rng.chance(contacts.habits.reciprocal_share) {
                    contents.edges.push(edge(contact, member, contacts.habits.other_calls_mean, day, rng));
                }
            }
        }
    }
}
