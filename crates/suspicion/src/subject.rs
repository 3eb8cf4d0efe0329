//! One round of one subscriber, worked out from a list of its contacts.

use tidewater_programs::Vote;

use crate::features::{self, Contact, Features};
use crate::model::Version;
use crate::standing::{NOTABLE_LEVEL, Standing};
use crate::{Model, forest, stand_in};

/// A subscriber and what it sees of its contacts.
pub(crate) struct Subject {
    own: Standing,
    contacts: Vec<Contact>,
    is_crowded: bool,
    is_stand_in: bool,
}

impl Subject {
    pub fn new(own: Standing, mut contacts: Vec<Contact>) -> Self {
        let is_crowded = own.is_crowded(contacts.iter().map(|it| it.standing));
        contacts.iter_mut().for_each(|it| it.standing = it.standing.shown().seen(is_crowded));
        Self { own, contacts, is_crowded, is_stand_in: false }
    }

    /// The stand-in of a hub with these votes, at the level that the hub has.
    pub fn stand_in(own: Standing, votes: impl Iterator<Item = Vote>) -> Self {
        Self { is_stand_in: true, ..Self::new(own.of_stand_in(), stand_in::contacts(votes)) }
    }

    /// Whether all its large contacts look alike to it.
    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    pub fn score(&self, round: usize, model: &Model) -> u16 {
        if self.is_scored(round) {
            forest::score(model.trees(round), &self.features(round, model.version()))
        } else {
            0
        }
    }

    pub fn is_scored(&self, round: usize) -> bool {
        self.is_scored_near(NOTABLE_LEVEL, round)
    }

    pub fn is_scored_near(&self, notable: u8, round: usize) -> bool {
        self.own.is_scored_near(notable, round, self.contacts.iter().map(|it| (it.standing, it.weights.total())))
    }

    /// The first round sees no levels.
    pub fn features(&self, round: usize, version: Version) -> Features {
        let seen = |standing: Standing| if round == 1 { standing.at_level(0) } else { standing };
        let contacts = self.contacts.iter().map(|&it| {
            let standing = if self.is_peer(&it) { it.standing.at_level(self.own.level()) } else { it.standing };
            Contact { standing: seen(standing), ..it }
        });
        version.seen(features::count(seen(self.own), contacts))
    }

    /// Whether it takes some of its contacts to be at its own level, and that is above 0.
    pub fn has_suspect_peers(&self) -> bool {
        self.own.level() > 0 && self.contacts.iter().any(|it| self.is_peer(it))
    }

    /// Hubs show no levels, so a hub takes the hubs that it is close to for its like. Otherwise a ring would look
    /// like so many lone callers once all its members had become hubs.
    fn is_peer(&self, contact: &Contact) -> bool {
        self.is_stand_in && stand_in::is_close_hub(contact)
    }
}
