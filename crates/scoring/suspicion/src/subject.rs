//! One round of one subscriber, worked out from a list of its contacts.

use tidewater_programs::Vote;

use crate::features::{self, Contact, Features};
use crate::fields::FieldFeatures;
use crate::model::Version;
use crate::standing::{NOTABLE_LEVEL, Standing};
use crate::{Model, stand_in};

/// A subscriber and what it sees of its contacts.
pub(crate) struct Subject {
    own: Standing,
    /// Each with how many are like it.
    contacts: Vec<(Contact, u16)>,
    is_crowded: bool,
    is_stand_in: bool,
}

impl Subject {
    pub fn new(own: Standing, contacts: Vec<Contact>) -> Self {
        Self::with_classes(own, contacts.into_iter().map(|contact| (contact, 1)).collect())
    }

    fn with_classes(own: Standing, mut contacts: Vec<(Contact, u16)>) -> Self {
        let large = contacts.iter().filter(|(it, _)| it.standing.is_large());
        let is_crowded = own.is_crowded(large.flat_map(|&(it, count)| std::iter::repeat_n(it.standing, count.into())));
        contacts.iter_mut().for_each(|(it, _)| it.standing = it.standing.shown().seen(is_crowded));
        Self { own, contacts, is_crowded, is_stand_in: false }
    }

    /// The stand-in of a hub with these votes, at the level that the hub has.
    pub fn stand_in(own: Standing, votes: impl Iterator<Item = Vote>) -> Self {
        Self { is_stand_in: true, ..Self::with_classes(own.of_stand_in(), stand_in::classes(votes)) }
    }

    /// Whether all its large contacts look alike to it.
    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    pub fn score(&self, round: usize, model: &Model, fields: &FieldFeatures) -> u16 {
        if self.is_scored(round, fields) {
            model.score(round, &self.features(round, model.version(), fields))
        } else {
            0
        }
    }

    pub fn is_scored(&self, round: usize, fields: &FieldFeatures) -> bool {
        self.is_scored_near(NOTABLE_LEVEL, round, fields)
    }

    pub fn is_scored_near(&self, notable: u8, round: usize, fields: &FieldFeatures) -> bool {
        self.own.is_scored_near(notable, round, self.contacts.iter().map(|(it, _)| (it.standing, it.weights.total())))
            || !self.own.is_exempt() && fields.shares_with_suspect()
    }

    /// The first round sees no levels.
    pub fn features(&self, round: usize, version: Version, fields: &FieldFeatures) -> Features {
        let seen = |standing: Standing| if round == 1 { standing.at_level(0) } else { standing };
        let contacts = self.contacts.iter().map(|&(it, count)| {
            let standing = if self.is_peer(&it) { it.standing.at_level(self.own.level()) } else { it.standing };
            (Contact { standing: seen(standing), ..it }, count)
        });
        features::with_fields(version.seen(features::count_classes(seen(self.own), contacts)), fields)
    }

    /// Whether it takes some of its contacts to be at its own level, and that is above 0.
    pub fn has_suspect_peers(&self) -> bool {
        self.own.level() > 0 && self.contacts.iter().any(|(it, _)| self.is_peer(it))
    }

    /// Hubs show no levels, so a hub takes the hubs that it is close to for its like. Otherwise a ring would look
    /// like so many lone callers once all its members had become hubs.
    fn is_peer(&self, contact: &Contact) -> bool {
        self.is_stand_in && stand_in::is_close_hub(contact)
    }
}
