//! Why a score is what it is, in a few sentences.
//!
//! Two rounds can be worked out again from what is published: the first, which sees no levels, and the last. In each,
//! the points by which a subscriber differs from an ordinary one are shared out among the features, and those are
//! gathered into themes. The subscriber's own level is left out, since "it was suspect before" explains nothing.

use std::cmp::Reverse;

use tidewater_api::Reason;
use tidewater_model::{VertexId, Weights};

use crate::Model;
use crate::features::{self, Contact, FEATURES, Features};
use crate::forest::{self, DEPTH, Tree};
use crate::standing::Standing;

const REASONS_MAX: usize = 4;
/// A theme worth less changes the odds by under a third.
const POINTS_MIN: i32 = 20;
const KNIT_COMMON: u32 = 2;

/// What a group of features is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Theme {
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

/// Each theme, and the words that put a feature's name under it. The first match counts, and the last takes the rest.
const THEMES: [(Theme, &[&str]); 9] = [
    (Theme::FlaggedContacts, &[".flagged", "flagged_"]),
    (Theme::OwnFlag, &["flagged"]),
    (Theme::SuspectContacts, &["suspect", "level"]),
    (Theme::ColdCalls, &["cold", "unknit", "unclosed"]),
    (Theme::Volume, &["digits", "heavy", "repeated"]),
    (Theme::Direction, &["mutual", "out_share", "warm_"]),
    (Theme::ClosedGroup, &["knit", "tight", "open", "closed", "common", "triangles", "clustering"]),
    (Theme::BusyContacts, &["hubs", "busy"]),
    (Theme::Reach, &[""]),
];

/// A subscriber and its contacts, as the last round saw them.
pub(crate) struct Subject {
    own: Standing,
    contacts: Vec<(VertexId, Contact)>,
    is_crowded: bool,
}

impl Subject {
    pub fn new(own: Standing, mut contacts: Vec<(VertexId, Contact)>) -> Self {
        let is_crowded = own.is_crowded(contacts.iter().map(|(_, it)| it.standing));
        contacts.iter_mut().for_each(|(_, it)| it.standing = it.standing.seen(is_crowded));
        Self { own, contacts, is_crowded }
    }

    /// Someone with a dozen contacts: half are friends, who call both ways and know one other, and half are chance calls.
    fn ordinary() -> Self {
        let standing = Standing::new(12, false, false);
        let kinds = [(3, 3, 1), (3, 3, 1), (1, 0, 0), (0, 1, 0)].into_iter().cycle().take(12);
        let contact = |(made, received, common)| (0, Contact { weights: Weights { made, received }, common, standing });
        Self::new(standing, kinds.map(contact).collect())
    }

    /// The score that the last round gives.
    pub fn score(&self, model: &Model) -> u16 {
        let round = model.rounds();
        if self.is_scored(round) { forest::score(model.trees(round), &self.features(round)) } else { 0 }
    }

    /// What counted most, for or against, each with at most `limit` of the contacts that it came through.
    pub fn reasons(&self, model: &Model, limit: usize) -> Vec<Reason> {
        let plainly = |text: &str| vec![Reason { text: text.into(), points: 0, contacts: Vec::new() }];
        if self.own.is_cleared() {
            return plainly("An analyst has cleared it, so it is not scored.");
        } else if self.own.is_hub() {
            return plainly("It has over a thousand contacts, and such numbers are not scored.");
        }
        let mut themes = self.points_by_theme(model);
        themes.retain(|(_, points)| points.abs() >= POINTS_MIN);
        themes.sort_by_key(|(_, points)| Reverse(points.abs()));
        if themes.is_empty() {
            return plainly("Its calls are much like an ordinary subscriber's.");
        }
        let reason = |&(theme, points): &(Theme, i32)| {
            let (text, mut contacts) = self.describe(theme);
            contacts.truncate(limit);
            Reason { text, points: points.into(), contacts }
        };
        themes.iter().take(REASONS_MAX).map(reason).collect()
    }

    fn is_scored(&self, round: usize) -> bool {
        self.own.is_scored(round, self.contacts.iter().map(|(_, it)| (it.standing, it.weights.total())))
    }

    /// Only for the first round and the last.
    fn features(&self, round: usize) -> Features {
        let seen = |standing: Standing| if round == 1 { standing.at_level(0) } else { standing };
        let contacts = self.contacts.iter().map(|&(_, it)| Contact { standing: seen(it.standing), ..it });
        features::count(seen(self.own), contacts)
    }

    fn points_by_theme(&self, model: &Model) -> Vec<(Theme, i32)> {
        let mut by_feature = [0; FEATURES];
        for round in
            (1..=model.rounds()).filter(|&round| round == 1 || round == model.rounds() && self.is_scored(round))
        {
            let (ordinary, own) = (Self::ordinary().features(round), self.features(round));
            model.trees(round).iter().for_each(|tree| share_out(tree, &ordinary, &own, &mut by_feature));
        }
        let mut themes = Vec::from(THEMES.map(|(theme, _)| (theme, 0)));
        for (name, twice_the_points) in features::names().iter().zip(by_feature).filter(|(name, _)| *name != "level") {
            let theme = THEMES.iter().position(|(_, words)| words.iter().any(|word| name.contains(word)));
            themes[theme.expect("the last theme takes every name")].1 += twice_the_points / 2;
        }
        themes
    }

    /// The facts of a theme, and the contacts that they are about, the most telling first.
    fn describe(&self, theme: Theme) -> (String, Vec<VertexId>) {
        let all = self.contacts.len();
        let calls = |it: &Contact| it.weights.total();
        let is_cold = |it: &Contact| !features::is_warm(it.weights);
        // A crowded subscriber is shown neither the flags nor the levels of its large contacts.
        let small = self.count(|it| !it.standing.is_large());
        let seen = if self.is_crowded { format!("{small} less busy contacts") } else { format!("{all} contacts") };
        match theme {
            Theme::OwnFlag => ("An analyst has flagged it.".into(), Vec::new()),
            Theme::FlaggedContacts => {
                let ids = self.those(|it| it.standing.is_flagged(), calls);
                let warm = self.count(|it| it.standing.is_flagged() && !is_cold(it));
                (format!("Analysts have flagged {} of its {seen}, and {warm} of its regular ones.", ids.len()), ids)
            }
            Theme::SuspectContacts => {
                let ids = self.those(|it| it.standing.level() > 0, |it| (it.standing.level(), calls(it)));
                let (suspects, doubtful) = (self.count(|it| it.standing.is_suspect()), ids.len());
                (format!("There are doubts about {doubtful} of its {seen}, and strong ones about {suspects}."), ids)
            }
            Theme::ClosedGroup if self.own.is_busy() => {
                (format!("With {all} contacts, it has too many for those that it shares to be counted."), Vec::new())
            }
            Theme::ClosedGroup if self.count(|it| it.common >= KNIT_COMMON) == 0 => {
                (format!("Apart from very busy numbers, its {all} contacts hardly know each other."), Vec::new())
            }
            Theme::ClosedGroup => {
                let ids = self.those(|it| it.common >= KNIT_COMMON, |it| it.common);
                let most = self.contacts.iter().map(|(_, it)| it.common).max().unwrap_or(0);
                let knit = ids.len();
                (format!("It shares from 2 to {most} contacts with {knit} of its {all}, who form a close group."), ids)
            }
            Theme::ColdCalls => {
                let made = self.count(|it| is_cold(it) && it.weights.made > 0);
                let ids = self.those(is_cold, |it| it.weights.made);
                let received = ids.len() - made;
                (
                    format!(
                        "It rang {made} of its {all} contacts without being rung back, and left {received} unreturned."
                    ),
                    ids,
                )
            }
            Theme::Direction => {
                let ids = self.those(|it| it.weights.made > 0 && it.weights.received > 0, calls);
                let called = self.count(|it| it.weights.made > 0);
                (
                    format!("It has called {called} of its {all} contacts, and calls go both ways with {}.", ids.len()),
                    ids,
                )
            }
            Theme::Volume => {
                let (most, total) = self
                    .contacts
                    .iter()
                    .map(|(_, it)| calls(it))
                    .fold((0, 0), |sums, calls| (sums.0.max(calls), sums.1 + calls));
                (
                    format!("It has had {total} calls in all, and {most} with its closest contact."),
                    self.those(|it| !is_cold(it), calls),
                )
            }
            Theme::BusyContacts => {
                let ids = self.those(|it| it.standing.is_busy() || it.standing.is_hub(), calls);
                (format!("Its {all} contacts include {} with very many of their own.", ids.len()), ids)
            }
            Theme::Reach => {
                let ids = self.those(|it| !is_cold(it), calls);
                (format!("It has {all} contacts, of which {} are regular.", ids.len()), ids)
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

/// Walks from the ordinary subscriber's leaf to this one's, changing one answer at a time, and credits each step to
/// that answer's feature. It walks in both orders, so that no split is favoured, and so the credits are doubled.
fn share_out(tree: &Tree, ordinary: &Features, own: &Features, by_feature: &mut [i32; FEATURES]) {
    let forwards: [usize; DEPTH] = std::array::from_fn(|depth| depth);
    for order in [forwards, forwards.map(|depth| DEPTH - 1 - depth)] {
        let mut features = *ordinary;
        for feature in order.map(|depth| usize::from(tree.splits[depth].feature)) {
            let before = tree.points(&features);
            features[feature] = own[feature];
            by_feature[feature] += tree.points(&features) - before;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A number that rings two hundred strangers, and is close to `accomplices`.
    fn caller(accomplices: impl Iterator<Item = Standing>) -> Subject {
        let contact =
            |made, received, common, standing| Contact { weights: Weights { made, received }, common, standing };
        let strangers = std::iter::repeat_n(contact(1, 0, 0, Standing::new(9, false, false)), 200);
        let contacts = accomplices.map(|standing| contact(9, 9, 5, standing)).chain(strangers);
        Subject::new(Standing::new(206, false, false).after(700), (1..).zip(contacts).collect())
    }

    #[test]
    fn the_features_share_out_exactly_what_a_subscriber_has_over_an_ordinary_one() {
        let (model, subject) = (Model::built_in(), caller([Standing::new(99, true, false).after(900); 6].into_iter()));
        let (trees, mut by_feature) = (model.trees(model.rounds()), [0; FEATURES]);
        let [ordinary, own] = [&Subject::ordinary(), &subject].map(|it| it.features(model.rounds()));
        trees.iter().for_each(|tree| share_out(tree, &ordinary, &own, &mut by_feature));
        let difference = forest::points(trees, &own) - forest::points(trees, &ordinary);
        assert!(difference > 0);
        assert_eq!(by_feature.iter().sum::<i32>(), 2 * difference);
    }

    #[test]
    fn what_the_score_cannot_see_is_not_said_to_be_absent() {
        // In a clique of flagged numbers, everyone knows everyone.
        let member = |size: usize| {
            let standing = Standing::new(size, true, false).after(900);
            let contact = Contact { weights: Weights { made: 9, received: 9 }, common: 0, standing };
            Subject::new(standing, (1..).zip(vec![contact; size]).collect())
        };
        let text = member(100).describe(Theme::ClosedGroup).0;
        assert!(!text.contains("hardly know"), "{text}");
        for theme in [Theme::FlaggedContacts, Theme::SuspectContacts] {
            let text = member(200).describe(theme).0;
            assert!(!text.contains("0 of its 200"), "{text}");
        }
    }

    #[test]
    fn flagged_accomplices_are_named_and_no_flag_is_blamed_where_there_is_none() {
        let about_flags = |is_flagged| {
            let subject = caller((0..6).map(|number| Standing::new(99, is_flagged && number < 3, false).after(900)));
            let mut themes = subject.points_by_theme(&Model::built_in()).into_iter();
            (
                themes.find(|(theme, _)| *theme == Theme::FlaggedContacts).unwrap().1,
                subject.describe(Theme::FlaggedContacts).1,
            )
        };
        let (points, contacts) = about_flags(true);
        assert!(points > 0 && contacts == [1, 2, 3], "{points} points through {contacts:?}");
        assert_eq!(about_flags(false), (0, Vec::new()));
    }
}
