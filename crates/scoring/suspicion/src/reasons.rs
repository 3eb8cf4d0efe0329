//! Why a score is what it is, in a few sentences.
//!
//! Two rounds can be worked out again from what is published: the first, which sees no levels, and the last. In each,
//! the points by which a subscriber differs from an ordinary one are shared out among the features, and those are
//! gathered into themes. The subscriber's own level is left out, since "it was suspect before" explains nothing.
//! What that level and the rounds in between gave came from the same themes, so those share the score in proportion.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_api::Reason;
use tidewater_inquiry::balance;
use tidewater_model::{VertexId, Weights};

use crate::facts::{Facts, Theme};
use crate::features::{self, Contact, FEATURES, Features};
use crate::fields::{self, Calling, FieldFacts, FieldFeatures, FieldTheme};
use crate::forest::{DEPTH, Tree};
use crate::standing::{NOTABLE_LEVEL, Standing};
use crate::subject::Subject;
use crate::{Model, stand_in};

const REASONS_MAX: usize = 6;
/// Themes are stretched to the score by at most this factor. Beyond it they would claim more than they have shown.
const STRETCH_MAX: i32 = 4;
/// A theme worth less changes the odds by under a third.
const POINTS_MIN: i32 = 20;

/// The words that put a feature's name under a theme. The first match counts, and the last takes the rest.
const THEMES: [(Theme, &[&str]); 10] = [
    (Theme::FlaggedContacts, &[".flagged", "flagged_"]),
    (Theme::OwnFlag, &["flagged"]),
    (Theme::Reach, &["unsuspected"]),
    (Theme::SuspectContacts, &["suspect", "level"]),
    (Theme::ColdCalls, &["cold"]),
    (Theme::Volume, &["digits", "heavy", "repeated"]),
    (Theme::Direction, &["mutual", "out_share", "warm_"]),
    (Theme::ClosedGroup, &["knit", "tight", "open", "closed", "common", "triangles", "clustering"]),
    (Theme::BusyContacts, &["hubs", "busy"]),
    (Theme::Reach, &[""]),
];

/// What a reason is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Contacts(Theme),
    Fields(FieldTheme),
}

/// A subscriber that a model scores, with all its contacts as they were before the last round.
pub(crate) struct Case<'a> {
    model: &'a Model,
    own: Standing,
    contacts: Vec<(VertexId, Contact)>,
    subject: Subject,
    fields: Option<FieldFacts>,
}

impl<'a> Case<'a> {
    pub fn new(
        model: &'a Model,
        own: Standing,
        contacts: Vec<(VertexId, Contact)>,
        fields: Option<FieldFacts>,
    ) -> Self {
        let subject = if own.is_hub() {
            Subject::stand_in(own, contacts.iter().map(|(_, it)| stand_in::vote(it.weights, it.standing)))
        } else {
            Subject::new(own, contacts.iter().map(|&(_, contact)| contact).collect())
        };
        Self { model, own, contacts, subject, fields }
    }

    /// The score that the last round gives.
    pub fn score(&self) -> u16 {
        self.subject.score(self.model.rounds(), self.model, &self.fields(self.model.rounds()))
    }

    /// What counted most, for or against, each with at most `limit` of the contacts that it came through. A last
    /// reason has whatever is needed for the points to add up to the score.
    pub fn reasons(&self, limit: usize) -> Vec<Reason> {
        let mut themes = Vec::from_iter(self.points_by_theme());
        let (score, sum) = (i32::from(self.score()), themes.iter().map(|(_, points)| points).sum::<i32>());
        if score > 0 && sum > 0 {
            themes.iter_mut().for_each(|(_, points)| *points = *points * score.min(STRETCH_MAX * sum) / sum);
        }
        themes.retain(|&(topic, points)| {
            let needs_contacts = matches!(topic, Topic::Contacts(theme) if theme != Theme::OwnFlag);
            points.abs() >= POINTS_MIN && !(needs_contacts && self.contacts.is_empty())
        });
        themes.sort_by_key(|(_, points)| Reverse(points.abs()));
        let reason = |&(topic, points): &(Topic, i32)| {
            let (text, mut contacts) = match topic {
                Topic::Contacts(theme) => self.describe_contacts(theme),
                Topic::Fields(theme) => self.fields.as_ref()?.describe(theme),
            };
            contacts.truncate(limit);
            Some(Reason { text, points: points.into(), contacts })
        };
        let reasons = Vec::from_iter(themes.iter().filter_map(reason).take(REASONS_MAX));
        let rest = if self.contacts.is_empty() {
            "It has no calls in the graph, so there is little to score.".into()
        } else if !self.is_scored(self.model.rounds()) {
            format!(
                "It scores 0, since the earlier rounds left it at level 0, and it has had no repeated calls with \
                 anyone at level {NOTABLE_LEVEL} or more{}.",
                if self.contacts.iter().any(|(_, it)| it.standing.is_notable(it.weights.total())) {
                    " among the contacts that its score looks at"
                } else {
                    ""
                }
            )
        } else {
            "Smaller factors, the rounds in between and the limits of the scale make up the rest.".into()
        };
        balance(reasons, self.score().into(), rest)
    }

    fn facts(&self) -> Facts<'_> {
        let limit = self.model.version().triangle_limit();
        Facts { contacts: &self.contacts, is_crowded: self.subject.is_crowded(), limit }
    }

    fn describe_contacts(&self, theme: Theme) -> (String, Vec<VertexId>) {
        let facts = self.facts();
        let (mut text, mut contacts) = facts.describe(theme);
        if theme == Theme::SuspectContacts && self.subject.has_suspect_peers() {
            let (more, peers) = facts.describe_peers();
            text = format!("{text} {more}");
            contacts.retain(|id| !peers.contains(id));
            contacts.splice(..0, peers);
        }
        (text, contacts)
    }

    fn fields(&self, round: usize) -> FieldFeatures {
        self.fields.as_ref().map_or(FieldFeatures::NONE, |facts| facts.features(round == self.model.rounds()))
    }

    fn is_scored(&self, round: usize) -> bool {
        self.subject.is_scored(round, &self.fields(round))
    }

    /// The features of an ordinary subscriber, which has an activity if this one has, and this one's.
    fn compared(&self, round: usize) -> [Features; 2] {
        let usual = if self.fields.is_some() { FieldFeatures::of(&Calling::ordinary()) } else { FieldFeatures::NONE };
        let both = [(&ordinary(), usual), (&self.subject, self.fields(round))];
        both.map(|(subject, fields)| subject.features(round, self.model.version(), &fields))
    }

    fn points_by_theme(&self) -> BTreeMap<Topic, i32> {
        let model = self.model;
        let mut by_feature = [0; FEATURES];
        for round in (1..=model.rounds()).filter(|&it| it == 1 || it == model.rounds() && self.is_scored(it)) {
            let [ordinary, own] = self.compared(round);
            model.trees(round).iter().for_each(|tree| share_out(tree, &ordinary, &own, &mut by_feature));
        }
        let mut themes = BTreeMap::new();
        for (name, twice_the_points) in features::names().iter().zip(by_feature).filter(|(name, _)| *name != "level") {
            *themes.entry(self.theme_of(name)).or_default() += twice_the_points / 2;
        }
        themes
    }

    fn theme_of(&self, feature: &str) -> Topic {
        if let Some(&(theme, _)) = fields::NAMES.iter().find(|(_, names)| names.contains(&feature)) {
            return Topic::Fields(theme);
        }
        let matching = THEMES.iter().find(|(_, words)| words.iter().any(|word| feature.contains(word)));
        match matching.expect("the last theme takes every name").0 {
            // Nobody counts the contacts that a large subscriber shares, so such features only reflect its size.
            Theme::ClosedGroup if self.own.is_large() => Topic::Contacts(Theme::Reach),
            theme => Topic::Contacts(theme),
        }
    }
}

/// Someone with a dozen contacts: half are friends, who call both ways and know one other, and half are chance calls.
fn ordinary() -> Subject {
    let standing = Standing::new(12, false, false);
    let kinds = [(3, 3, 1), (3, 3, 1), (1, 0, 0), (0, 1, 0)].into_iter().cycle().take(12);
    let contact = |(made, received, common)| Contact { weights: Weights { made, received }, common, standing };
    Subject::new(standing, kinds.map(contact).collect())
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
    use crate::forest;

    /// A number that rings two hundred strangers, and is close to `accomplices`.
    fn caller(model: &Model, accomplices: impl Iterator<Item = Standing>) -> Case<'_> {
        let contact =
            |made, received, common, standing| Contact { weights: Weights { made, received }, common, standing };
        let strangers = std::iter::repeat_n(contact(1, 0, 0, Standing::new(9, false, false)), 200);
        let contacts = accomplices.map(|standing| contact(9, 9, 5, standing)).chain(strangers);
        Case::new(model, Standing::new(206, false, false).after(700), (1..).zip(contacts).collect(), None)
    }

    #[test]
    fn the_features_share_out_exactly_what_a_subscriber_has_over_an_ordinary_one() {
        let model = Model::built_in();
        let case = caller(&model, [Standing::new(99, true, false).after(900); 6].into_iter());
        let (trees, mut by_feature) = (model.trees(model.rounds()), [0; FEATURES]);
        let [ordinary, own] = case.compared(model.rounds());
        trees.iter().for_each(|tree| share_out(tree, &ordinary, &own, &mut by_feature));
        let difference = forest::points(trees, &own) - forest::points(trees, &ordinary);
        assert!(difference > 0);
        assert_eq!(by_feature.iter().sum::<i32>(), 2 * difference);
    }

    #[test]
    fn the_named_reasons_have_most_of_a_high_score() {
        let model = Model::built_in();
        for (accomplices, is_flagged, score) in [(0, false, 0), (3, false, 900), (6, true, 900), (20, false, 600)] {
            let case =
                caller(&model, std::iter::repeat_n(Standing::new(99, is_flagged, false).after(score), accomplices));
            let reasons = case.reasons(0);
            let rest = reasons.iter().find(|it| it.text.starts_with("Smaller factors")).map_or(0, |it| it.points);
            assert!(case.score() >= 500 && rest.abs() < i64::from(case.score()) / 8, "{reasons:?}");
        }
    }

    #[test]
    fn what_the_score_cannot_see_is_not_said_to_be_absent() {
        // In a clique of flagged numbers, everyone knows everyone.
        let model = Model::built_in();
        let member = |size: usize| {
            let standing = Standing::new(size, true, false).after(900);
            let contact = Contact { weights: Weights { made: 9, received: 9 }, common: 0, standing };
            Case::new(&model, standing, (1..).zip(vec![contact; size]).collect(), None)
        };
        assert!(!member(100).points_by_theme().contains_key(&Topic::Contacts(Theme::ClosedGroup)));
        let crowded = member(200);
        let facts = crowded.facts();
        for theme in [Theme::FlaggedContacts, Theme::SuspectContacts] {
            let text = facts.describe(theme).0;
            assert!(!text.contains("0 of its 200"), "{text}");
        }
    }

    #[test]
    fn flagged_accomplices_are_named_and_no_flag_or_suspect_is_blamed_where_there_is_none() {
        let model = Model::built_in();
        let about = |theme, is_flagged, score| {
            let case = caller(&model, (0..6).map(|it| Standing::new(99, is_flagged && it < 3, false).after(score)));
            (case.points_by_theme()[&Topic::Contacts(theme)], case.facts().describe(theme).1)
        };
        let (points, contacts) = about(Theme::FlaggedContacts, true, 900);
        assert!(points > 0 && contacts == [1, 2, 3], "{points} points through {contacts:?}");
        assert_eq!(about(Theme::FlaggedContacts, false, 900), (0, Vec::new()));
        assert_eq!(about(Theme::SuspectContacts, false, 0), (0, Vec::new()));
    }
}
