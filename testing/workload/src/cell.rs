//! From contacts to directed edges, with their phone numbers, calls and times.

use tidewater_model::{Edge, Time, VertexId};

use crate::START_TIME;
use crate::contacts::{Contact, Contacts, Party};
use crate::people::{Day, FIRST_DAY, Person, Special};
use crate::rng::Rng;

const DAY_SECONDS: Time = 86_400;

/// Some or all of what one cell holds.
#[derive(Default)]
pub(crate) struct Contents {
    pub edges: Vec<Edge>,
    pub flags: Vec<VertexId>,
}

impl Contents {
    pub fn clear(&mut self) {
        self.edges.clear();
        self.flags.clear();
    }

    pub fn add_contact(&mut self, contacts: &Contacts, person: Person, contact: &Contact) {
        let Contacts { people, habits, .. } = contacts;
        let (own, mut rng) = (people.number(person, contact.drawn), contact.rng);
        let (src, dst) = match contact.with {
            Party::Person(other) => (own, people.number(other, contact.drawn)),
            Party::Hub(hub) => (own, people.special_number(Special::Hub, hub.into())),
            Party::Robocaller(caller) => (people.special_number(Special::Robocaller, caller.into()), own),
        };
        let calls_mean = habits.calls_mean(contact.kind);
        self.edges.push(edge(src, dst, calls_mean, contact.drawn, &mut rng));
        // The more calls people place, the more they return.
        if matches!(contact.with, Party::Person(other) if rng.chance(2.0 * habits.reciprocal_share * contacts.activity(other)))
        {
            self.edges.push(edge(dst, src, calls_mean, contact.drawn, &mut rng));
        }
    }
}

/// An edge whose time lies in the week before the stream, or at its start if it was drawn later than that.
pub(crate) fn edge(src: VertexId, dst: VertexId, calls_mean: f64, drawn: Day, rng: &mut Rng) -> Edge {
    let into_day = 1 + rng.below(DAY_SECONDS - 1);
    let age = FIRST_DAY.checked_sub(drawn).map_or(0, |days| days * DAY_SECONDS + into_day);
    Edge { src, dst, weight: rng.geometric(calls_mean), time: START_TIME - age }
}
