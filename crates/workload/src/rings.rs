//! Fraud rings: fresh numbers in different towns that call each other densely, and a few honest people as cover.
//!
//! There is a fixed number of *series* of rings. When a ring dissolves, the next of its series forms, with new numbers.

use tidewater_model::VertexId;

use crate::Model;
use crate::cell::{CIRCLE_CALLS_MEAN, Contents, OTHER_CALLS_MEAN, RECIPROCAL_SHARE, edge};
use crate::contacts::{Contacts, Kind};
use crate::people::{Day, FIRST_DAY, Moment, Person, Recurring, Special, WEEK};
use crate::rng::{Purpose, Rng};

const SUBSCRIBERS_PER_RING: u32 = 5_000;
const MEMBERS_MIN: u32 = 5;
const MEMBERS_MAX: u32 = 40;
const COVER_CONTACTS_MAX: u32 = 6;

pub(crate) struct Rings {
    subscribers: u32,
    series_count: u32,
    lifetime_days: f64,
    turnover: Recurring,
    rng: Rng,
}

impl Rings {
    pub fn new(model: &Model) -> Self {
        let rng = Rng::new(model.seed, Purpose::Rings);
        Self {
            subscribers: model.subscribers,
            series_count: (model.subscribers / SUBSCRIBERS_PER_RING).max(1),
            lifetime_days: model.ring_weeks * f64::from(WEEK),
            turnover: Recurring::new(1.0 / model.ring_weeks, rng.of(u64::MAX)),
            rng,
        }
    }

    /// The ring that a person's cell holds on some day, if it holds a series. Series are spread over days and
    /// substreams.
    pub fn in_cell(&self, person: Person, day: Day) -> Option<u64> {
        let spacing = self.subscribers / self.series_count;
        let series = person / spacing;
        let holds_series =
            series < self.series_count && person % spacing == self.rng.of(!u64::from(series)).below(spacing);
        holds_series
            .then(|| u64::from(self.turnover.count(series, day)) * u64::from(self.series_count) + u64::from(series))
    }

    pub fn of_member(contacts: &Contacts, number: VertexId) -> Option<u64> {
        Some(contacts.people.special_index(Special::Fraudster, number)? / u64::from(MEMBERS_MAX))
    }

    /// Adds a ring's edges and flags, which never change while it lasts.
    pub fn fill(&self, ring: u64, contacts: &Contacts, contents: &mut Contents) {
        let mut rng = self.rng.of(ring);
        let formed = ((ring / u64::from(self.series_count)) as f64 * self.lifetime_days) as Day;
        let members: Vec<VertexId> = (0..rng.zipf_size(MEMBERS_MIN, MEMBERS_MAX))
            .map(|member| {
                contacts.people.special_number(Special::Fraudster, ring * u64::from(MEMBERS_MAX) + u64::from(member))
            })
            .collect();
        let density = rng.between(0.3, 0.8);
        for &src in &members {
            for &dst in &members {
                if src != dst && rng.chance(density) {
                    let day = FIRST_DAY - rng.below(WEEK);
                    contents.edges.push(edge(src, dst, CIRCLE_CALLS_MEAN, day, &mut rng));
                }
            }
            self.cover(src, contacts, Moment { day: formed, relocated: 0.0 }, &mut rng, contents);
        }

        let flagged = rng.between(0.10, 0.25) * members.len() as f64;
        let flagged = rng.round(flagged).max(1);
        contents.flags.extend(&members[..flagged as usize]);
        // Each series wrongs different people, so that one ring's end never clears another's flag.
        let (series, candidates) = ((ring % u64::from(self.series_count)) as u32, self.subscribers / self.series_count);
        let first = rng.below(candidates);
        let wronged = (first..first + flagged).map(|candidate| candidate % candidates * self.series_count + series);
        contents.flags.extend(wronged.map(|person| contacts.people.number(person, formed)));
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
                contents.edges.push(edge(member, contact, OTHER_CALLS_MEAN, day, rng));
                if rng.chance(RECIPROCAL_SHARE) {
                    contents.edges.push(edge(contact, member, OTHER_CALLS_MEAN, day, rng));
                }
            }
        }
    }
}
