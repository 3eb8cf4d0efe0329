//! What can be said of a subscriber's contacts, in sentences whose every figure an analyst can count.
//!
//! They are about the contacts as they are, and not as the features round or classify them. Where the score leaves
//! some contacts out, the sentence says which.

use std::cmp::Reverse;

use tidewater_inquiry::counted;
use tidewater_model::VertexId;
use tidewater_programs::{TRIANGLE_DEGREE_MAX, TriangleLimit};

use crate::features::{self, Contact};
use crate::stand_in::{self, CLOSE_CALLS};
use crate::standing::{HUB_DEGREE, SUSPECT_LEVEL};

const KNIT_COMMON: u32 = 2;

/// What a group of features is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Theme {
    OwnFlag,
    FlaggedContacts,
    SuspectContacts,
    ClosedGroup,
    ColdCalls,
    Direction,
    Volume,
    BusyContacts,
    Reach,
}

/// All of a subscriber's contacts.
pub(crate) struct Facts<'a> {
    pub contacts: &'a [(VertexId, Contact)],
    /// Whether the score saw neither the flags nor the levels of the large ones.
    pub is_crowded: bool,
    /// Which of them are large.
    pub limit: TriangleLimit,
}

impl Facts<'_> {
    /// The facts of a theme, and the contacts that they are about, the most telling first.
    pub fn describe(&self, theme: Theme) -> (String, Vec<VertexId>) {
        let all = counted(self.contacts.len(), "contact");
        let calls = |it: &Contact| it.weights.total();
        let is_regular = |it: &Contact| features::is_warm(it.weights);
        let is_seen = |it: &Contact| !(self.is_crowded && it.standing.is_large());
        let seen = match counted(self.count(is_seen), "contact") {
            small if self.is_crowded => format!("{small} with at most {} of their own", self.size("and", "")),
            all => all,
        };
        match theme {
            Theme::OwnFlag => ("An analyst has flagged it.".into(), Vec::new()),
            Theme::FlaggedContacts => {
                let is_flagged = |it: &Contact| is_seen(it) && it.standing.is_flagged();
                let ids = self.those(is_flagged, calls);
                let regular = self.count(|it| is_flagged(it) && is_regular(it));
                (format!("Analysts have flagged {} of its {seen}. {REGULAR} {regular} of those.", ids.len()), ids)
            }
            Theme::SuspectContacts => {
                let ids =
                    self.those(|it| is_seen(it) && it.standing.level() > 0, |it| (it.standing.level(), calls(it)));
                let suspects = self.count(|it| is_seen(it) && it.standing.is_suspect());
                let text = format!(
                    "There are doubts about {} of its {seen} (a level above 0), and strong ones about {suspects} \
                     (level {SUSPECT_LEVEL} or more).",
                    ids.len()
                );
                (text, ids)
            }
            Theme::ClosedGroup => self.describe_shared_contacts(&all),
            Theme::ColdCalls => {
                let made = self.count(|it| it.weights.received == 0);
                let received = self.count(|it| it.weights.made == 0);
                let text = format!(
                    "It rang {made} of its {all} without being rung back, and was rung by {received} that it never rang."
                );
                (text, self.those(|it| !is_mutual(it), |it| (it.weights.made, it.weights.received)))
            }
            Theme::Direction => {
                let ids = self.those(is_mutual, calls);
                let called = self.count(|it| it.weights.made > 0);
                (format!("It has called {called} of its {all}, and calls go both ways with {}.", ids.len()), ids)
            }
            Theme::Volume => {
                let each = || self.contacts.iter().map(|(_, it)| calls(it));
                let total = counted(each().sum::<u64>(), "call");
                let most = each().max().unwrap_or(0);
                (
                    format!("It has had {total} in all, and at most {most} with one contact."),
                    self.those(|_| true, calls),
                )
            }
            Theme::BusyContacts => {
                let ids = self.those(|it| it.standing.is_large(), calls);
                (format!("It has {all}, including {} with over {} of their own.", ids.len(), self.size("or", "")), ids)
            }
            Theme::Reach => {
                let ids = self.those(is_regular, calls);
                (format!("It has {all}. {REGULAR} {} of those.", ids.len()), ids)
            }
        }
    }

    /// The hubs that a hub takes for its like.
    pub fn describe_peers(&self) -> (String, Vec<VertexId>) {
        let ids = self.those(stand_in::is_close_hub, |it| it.weights.total());
        let text = format!(
            "It has had {CLOSE_CALLS} calls or more with each of {} with over {HUB_DEGREE} contacts, and takes those \
             to be as suspect as itself.",
            counted(ids.len(), "other number")
        );
        (text, ids)
    }

    /// Only for a subscriber that is not large itself.
    fn describe_shared_contacts(&self, all: &str) -> (String, Vec<VertexId>) {
        let ids = self.those(|it| it.common >= KNIT_COMMON, |it| it.common);
        let shared = || self.contacts.iter().map(|(_, it)| it.common).filter(|&common| common >= KNIT_COMMON);
        let amount = match (shared().min(), shared().max()) {
            (Some(least), Some(most)) if least < most => format!("from {least} to {most}"),
            (Some(only), _) => only.to_string(),
            (None, _) => format!("{KNIT_COMMON} or more"),
        };
        let sharers = if ids.is_empty() { "none".into() } else { ids.len().to_string() };
        let text = format!(
            "It shares {amount} contacts with {sharers} of its {all}. Numbers with over {} do not count as sharing or \
             as shared.",
            self.size("or", " contacts")
        );
        (text, ids)
    }

    /// The limit in words. A limit on contacts alone ends with `unit`.
    fn size(&self, conjunction: &str, unit: &str) -> String {
        match self.limit {
            TriangleLimit::Neighbours => format!("{TRIANGLE_DEGREE_MAX}{unit}"),
            TriangleLimit::Callers => {
                format!("{TRIANGLE_DEGREE_MAX} callers {conjunction} {} contacts", TriangleLimit::DEGREE_MAX)
            }
        }
    }

    fn count(&self, test: impl Fn(&Contact) -> bool) -> usize {
        self.contacts.iter().filter(|(_, contact)| test(contact)).count()
    }

    /// The contacts that pass a test, by falling `rank` and then by number.
    fn those<R: Ord>(&self, test: impl Fn(&Contact) -> bool, rank: impl Fn(&Contact) -> R) -> Vec<VertexId> {
        let mut chosen = Vec::from_iter(self.contacts.iter().filter(|(_, contact)| test(contact)));
        chosen.sort_by_key(|(id, contact)| (Reverse(rank(contact)), *id));
        chosen.into_iter().map(|&(id, _)| id).collect()
    }
}

/// What makes a contact warm, in words.
const REGULAR: &str = "It is in regular touch (calls both ways, or at least 3) with";

fn is_mutual(contact: &Contact) -> bool {
    contact.weights.made > 0 && contact.weights.received > 0
}
