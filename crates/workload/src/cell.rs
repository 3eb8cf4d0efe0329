//! From ties to directed edges, with their phone numbers, calls and times.

use tidewater_model::{Edge, Time, VertexId};

use crate::START_TIME;
use crate::dice::Dice;
use crate::people::{Day, FIRST_DAY, Person, Special};
use crate::ties::{Kind, Party, Tie, Ties};

pub(crate) const RECIPROCAL_SHARE: f64 = 0.4;
pub(crate) const CIRCLE_CALLS_MEAN: f64 = 4.0;
pub(crate) const OTHER_CALLS_MEAN: f64 = 1.5;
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

    pub fn add_tie(&mut self, ties: &Ties, person: Person, tie: &Tie) {
        let people = &ties.people;
        let (own, mut dice) = (people.number(person, tie.drawn), tie.dice);
        let (src, dst) = match tie.with {
            Party::Person(other) => (own, people.number(other, tie.drawn)),
            Party::Hub(hub) => (own, people.special_number(Special::Hub, hub.into())),
            Party::Robocaller(caller) => (people.special_number(Special::Robocaller, caller.into()), own),
        };
        let calls_mean =
            if matches!(tie.kind, Some(Kind::Home | Kind::Work)) { CIRCLE_CALLS_MEAN } else { OTHER_CALLS_MEAN };
        self.edges.push(edge(src, dst, calls_mean, tie.drawn, &mut dice));
        // The more calls people place, the more they return.
        if matches!(tie.with, Party::Person(other) if dice.chance(2.0 * RECIPROCAL_SHARE * ties.activity(other))) {
            self.edges.push(edge(dst, src, calls_mean, tie.drawn, &mut dice));
        }
    }
}

/// An edge whose time lies in the week before the stream, or at its start if it was drawn later than that.
pub(crate) fn edge(src: VertexId, dst: VertexId, calls_mean: f64, drawn: Day, dice: &mut Dice) -> Edge {
    let into_day = 1 + dice.below(DAY_SECONDS - 1);
    let age = FIRST_DAY.checked_sub(drawn).map_or(0, |days| days * DAY_SECONDS + into_day);
    Edge { src, dst, weight: dice.geometric(calls_mean), time: START_TIME - age }
}
