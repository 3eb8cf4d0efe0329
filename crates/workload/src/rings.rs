//! Fraud rings: fresh numbers in different towns that call each other densely, and a few honest people as cover.
//!
//! There is a fixed number of *dens*. When a den's ring dissolves, the next forms, with new numbers.

use tidewater_model::VertexId;

use crate::Model;
use crate::cell::{CIRCLE_CALLS_MEAN, Contents, OTHER_CALLS_MEAN, RECIPROCAL_SHARE, edge};
use crate::dice::{Dice, Purpose};
use crate::people::{Day, FIRST_DAY, Moment, Person, Recurring, Special, WEEK};
use crate::ties::{Kind, Ties};

const SUBSCRIBERS_PER_RING: u32 = 5_000;
const MEMBERS_MIN: u32 = 5;
const MEMBERS_MAX: u32 = 40;
const COVER_TIES_MAX: u32 = 6;

pub(crate) struct Rings {
    subscribers: u32,
    dens: u32,
    lifetime_days: f64,
    turnover: Recurring,
    dice: Dice,
}

impl Rings {
    pub fn new(model: &Model) -> Self {
        let dice = Dice::new(model.seed, Purpose::Rings);
        Self {
            subscribers: model.subscribers,
            dens: (model.subscribers / SUBSCRIBERS_PER_RING).max(1),
            lifetime_days: model.ring_weeks * f64::from(WEEK),
            turnover: Recurring::new(1.0 / model.ring_weeks, dice.of(u64::MAX)),
            dice,
        }
    }

    /// The ring that a person's cell holds on some day, if the cell is a den. Dens are spread over days and lanes.
    pub fn in_cell(&self, person: Person, day: Day) -> Option<u64> {
        let spacing = self.subscribers / self.dens;
        let den = person / spacing;
        let is_den = den < self.dens && person % spacing == self.dice.of(!u64::from(den)).below(spacing);
        is_den.then(|| u64::from(self.turnover.count(den, day)) * u64::from(self.dens) + u64::from(den))
    }

    pub fn of_member(ties: &Ties, number: VertexId) -> Option<u64> {
        Some(ties.people.special_index(Special::Fraudster, number)? / u64::from(MEMBERS_MAX))
    }

    /// Adds a ring's edges and flags, which never change while it lasts.
    pub fn fill(&self, ring: u64, ties: &Ties, contents: &mut Contents) {
        let mut dice = self.dice.of(ring);
        let formed = ((ring / u64::from(self.dens)) as f64 * self.lifetime_days) as Day;
        let members: Vec<VertexId> = (0..dice.zipf_size(MEMBERS_MIN, MEMBERS_MAX))
            .map(|member| {
                ties.people.special_number(Special::Fraudster, ring * u64::from(MEMBERS_MAX) + u64::from(member))
            })
            .collect();
        let density = dice.between(0.3, 0.8);
        for &src in &members {
            for &dst in &members {
                if src != dst && dice.chance(density) {
                    let day = FIRST_DAY - dice.below(WEEK);
                    contents.edges.push(edge(src, dst, CIRCLE_CALLS_MEAN, day, &mut dice));
                }
            }
            self.cover(src, ties, Moment { day: formed, relocated: 0.0 }, &mut dice, contents);
        }

        let flagged = dice.between(0.10, 0.25) * members.len() as f64;
        let flagged = dice.round(flagged).max(1);
        contents.flags.extend(&members[..flagged as usize]);
        // Each den wrongs different people, so that one ring's end never clears another's flag.
        let (den, candidates) = ((ring % u64::from(self.dens)) as u32, self.subscribers / self.dens);
        let first = dice.below(candidates);
        let wronged = (first..first + flagged).map(|candidate| candidate % candidates * self.dens + den);
        contents.flags.extend(wronged.map(|person| ties.people.number(person, formed)));
    }

    fn cover(&self, member: VertexId, ties: &Ties, then: Moment, dice: &mut Dice, contents: &mut Contents) {
        let address = ties.geography.address(dice.below(self.subscribers));
        let mut contacts = Vec::new();
        for _ in 0..=dice.below(COVER_TIES_MAX) {
            let kind = [Kind::Home, Kind::Home, Kind::Work, Kind::Town, Kind::OutOfTown][dice.below(5) as usize];
            let contact = ties.people.number(ties.acquaintance(&address, kind, then, dice), then.day);
            if !contacts.contains(&contact) {
                contacts.push(contact);
                let day = FIRST_DAY - dice.below(WEEK);
                contents.edges.push(edge(member, contact, OTHER_CALLS_MEAN, day, dice));
                if dice.chance(RECIPROCAL_SHARE) {
                    contents.edges.push(edge(contact, member, OTHER_CALLS_MEAN, day, dice));
                }
            }
        }
    }
}
