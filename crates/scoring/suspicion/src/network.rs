//! A whole graph on one machine, for training.

use rayon::prelude::*;
use tidewater_model::hash::Map;
use tidewater_model::{Activity, Edge, VertexId, Weights};
use tidewater_programs::{Prefixes, TriangleLimit};

use crate::features::{self, CALLS_MAX, Contact, Features};
use crate::fields::NetworkFields;
use crate::forest::{self, Forest, Tree};
use crate::model::Version;
use crate::standing::{NOTABLE_LEVEL, Standing};
use crate::subject::Subject;
use crate::{Model, stand_in};

/// Handing fewer subscribers than this to a thread costs more than it saves.
pub(crate) const TASK_MIN: usize = 4_096;

/// A graph with its marks. Subscribers are numbered in order of id. It takes 8 bytes for each end of a contact.
#[derive(Clone)]
pub struct Network {
    ids: Vec<VertexId>,
    /// The one by which the standings are sized, and common contacts are counted.
    limit: TriangleLimit,
    first_standings: Vec<Standing>,
    /// Those of subscriber `s` are at `starts[s]..starts[s + 1]`.
    links: Vec<Link>,
    starts: Vec<usize>,
    fields: NetworkFields,
}

/// Whom a round scores, and by which features.
#[derive(Clone, Copy)]
pub(crate) struct Rule {
    /// A repeated contact at this level has a subscriber at level 0 scored again.
    pub notable: u8,
    pub version: Version,
    /// The round that sees the suspects among the other users of a handset: the last, if the model may ask about them.
    pub suspects_round: Option<usize>,
}

impl Rule {
    /// It serves for any model of the latest version that has more than one round.
    pub const FIRST_ROUND: Self = Self { notable: NOTABLE_LEVEL, version: Version::Four, suspects_round: None };
}

/// One end of a contact. The definition cannot tell apart any calls that a byte cannot.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    other: u32,
    pub common: u8,
    made: u8,
    received: u8,
}

const _: () = assert!(CALLS_MAX <= u8::MAX as u64);

impl Link {
    pub fn other(&self) -> usize {
        self.other as usize
    }

    pub fn weights(&self) -> Weights {
        Weights { made: self.made.into(), received: self.received.into() }
    }

    /// Orders contacts by how many they have in common, and then by their calls.
    pub fn closeness(&self) -> (u8, u8) {
        (self.common, self.made.saturating_add(self.received))
    }
}

impl Network {
    /// The weights of repeated edges add up. A number that is both flagged and cleared counts as cleared.
    pub fn new(mut edges: Vec<Edge>, flagged: &[VertexId], cleared: &[VertexId]) -> Self {
        edges.retain(|edge| edge.src != edge.dst && edge.weight > 0);
        let ids = sorted(edges.iter().flat_map(|edge| [edge.src, edge.dst]).chain(flagged.iter().copied()).collect());
        let count = u32::try_from(ids.len()).expect("subscribers fit in 32 bits");
        let numbers = Map::from_iter(ids.iter().copied().zip(0..count));
        let both_ends = |edge: Edge| {
            let (src, dst, calls) = (numbers[&edge.src], numbers[&edge.dst], edge.weight.min(u8::MAX.into()) as u8);
            let link = |other, made, received| Link { other, common: 0, made, received };
            [(src, link(dst, calls, 0)), (dst, link(src, 0, calls))]
        };
        let mut ends = edges.into_par_iter().map(both_ends).collect::<Vec<_>>().into_flattened();
        ends.par_sort_unstable_by_key(|(own, link)| u64::from(*own) << 32 | u64::from(link.other));
        ends.dedup_by(|(own, link), (kept_own, kept)| {
            let is_same = (*own, link.other) == (*kept_own, kept.other);
            if is_same {
                kept.made = kept.made.saturating_add(link.made);
                kept.received = kept.received.saturating_add(link.received);
            }
            is_same
        });
        let starts: Vec<_> = (0..=ids.len()).map(|s| ends.partition_point(|&(own, _)| (own as usize) < s)).collect();
        let (flagged, cleared) = (sorted(flagged.to_vec()), sorted(cleared.to_vec()));
        let standing = |id: &VertexId| {
            let is_cleared = cleared.binary_search(id).is_ok();
            Standing::new(0, !is_cleared && flagged.binary_search(id).is_ok(), is_cleared)
        };
        let first_standings = ids.iter().map(standing).collect();
        let network = Self {
            ids,
            limit: Version::Four.triangle_limit(),
            first_standings,
            links: ends.iter().map(|&(_, link)| link).collect(),
            starts,
            fields: NetworkFields::default(),
        };
        network.counted()
    }

    /// The same network, with the sizes and the common contacts that follow from its limit.
    fn counted(mut self) -> Self {
        self.first_standings = self.sized(&self.first_standings);
        let network = &self;
        let of_links = |own| network.links(own).iter().map(move |link| network.common(own, link.other()));
        let common: Vec<_> = (0..self.ids.len()).into_par_iter().flat_map_iter(of_links).collect();
        self.links.iter_mut().zip(common).for_each(|(link, common)| link.common = common);
        self
    }

    fn sized(&self, standings: &[Standing]) -> Vec<Standing> {
        let sized = |(subscriber, standing): (usize, &Standing)| {
            let links = self.links(subscriber);
            standing.sized(self.limit, links.len(), links.iter().filter(|link| link.received > 0).count() as u32)
        };
        standings.iter().enumerate().map(sized).collect()
    }

    /// The same network, in which each subscriber has the activity that `activity_of` gives. Only models with these
    /// [costly ranges](Model::costly) may score it or be fitted to it. That takes 48 bytes more for each subscriber.
    pub fn with_activities<'a>(self, costly: &Prefixes, activity_of: impl Fn(VertexId) -> Activity<'a> + Sync) -> Self {
        Self { fields: NetworkFields::new(&self.ids, costly, activity_of), ..self }
    }

    /// How many of its subscribers have an activity.
    pub fn activities(&self) -> usize {
        (0..self.ids.len()).filter(|&subscriber| self.fields.has_activity(subscriber)).count()
    }

    /// The other users of the handsets that a subscriber shares, once for each such handset.
    pub(crate) fn handset_mates(&self, subscriber: usize) -> impl Iterator<Item = usize> {
        let users = self.fields.shared_handsets(subscriber).flatten();
        users.map(|&user| user as usize).filter(move |&user| user != subscriber)
    }

    /// Large subscribers have no contacts in common with anyone, and are nobody's.
    fn common(&self, one: usize, other: usize) -> u8 {
        let is_small = |subscriber: usize| !self.first_standings[subscriber].is_large();
        if !is_small(one) || !is_small(other) {
            return 0;
        }
        let (mut ones, mut others, mut common) = (self.links(one), self.links(other), 0);
        while let ([one, ..], [other, ..]) = (ones, others) {
            common += u8::from(one.other == other.other && is_small(one.other()));
            ones = &ones[usize::from(one.other <= other.other)..];
            others = &others[usize::from(other.other <= one.other)..];
        }
        common
    }

    pub(crate) fn links(&self, subscriber: usize) -> &[Link] {
        &self.links[self.starts[subscriber]..self.starts[subscriber + 1]]
    }

    /// The subscribers, ascending.
    pub fn ids(&self) -> &[VertexId] {
        &self.ids
    }

    /// Everyone's score, in the order of [`Network::ids`].
    pub fn scores(&self, model: &Model) -> Vec<u16> {
        self.scores_from(model, self.first_standings.clone())
    }

    /// The same, had the marks been those of `standings`.
    pub(crate) fn scores_from(&self, model: &Model, mut standings: Vec<Standing>) -> Vec<u16> {
        let limit = model.version().triangle_limit();
        if limit != self.limit {
            let network = Self { limit, ..self.clone() }.counted();
            return network.scores_from(model, network.sized(&standings));
        }
        let suspects_round = model.reads_shared_handsets().then_some(model.rounds());
        let rule = Rule { notable: NOTABLE_LEVEL, version: model.version(), suspects_round };
        let mut scores = Vec::new();
        for round in 1..=model.rounds() {
            scores = self.advance(round, rule, model.trees(round), &mut standings);
        }
        scores
    }

    pub(crate) fn is_flagged(&self, subscriber: usize) -> bool {
        self.first_standings[subscriber].is_flagged()
    }

    pub(crate) fn is_cleared(&self, subscriber: usize) -> bool {
        self.first_standings[subscriber].is_cleared()
    }

    /// The standings before the first round, with some flags hidden and nobody cleared. A cleared number scores 0
    /// whatever the model, so it would teach nothing, and the model would get the credit for it.
    pub(crate) fn standings(&self, hides_flag: impl Fn(usize) -> bool) -> Vec<Standing> {
        let standings = self.first_standings.iter().map(|own| own.uncleared()).enumerate();
        standings.map(|(s, own)| if own.is_flagged() && hides_flag(s) { own.unflagged() } else { own }).collect()
    }

    /// A subscriber's features, if the round scores it. A hub's are those of its stand-in.
    pub(crate) fn features(
        &self,
        round: usize,
        rule: Rule,
        subscriber: usize,
        standings: &[Standing],
    ) -> Option<Features> {
        let (own, links) = (standings[subscriber], self.links(subscriber));
        let fields = self.fields.features(subscriber, standings, rule.suspects_round == Some(round));
        if own.is_hub() && rule.version.scores_hubs() {
            let votes = links.iter().map(|link| stand_in::vote(link.weights(), standings[link.other()]));
            let subject = Subject::stand_in(own, votes);
            let is_scored = subject.is_scored_near(rule.notable, round, &fields);
            return is_scored.then(|| subject.features(round, rule.version, &fields));
        }
        let is_crowded = own.is_crowded(links.iter().map(|link| standings[link.other()]));
        let contacts = links.iter().map(|link| Contact {
            weights: link.weights(),
            common: link.common.into(),
            standing: standings[link.other()].shown().seen(is_crowded),
        });
        let is_scored =
            own.is_scored_near(rule.notable, round, contacts.clone().map(|it| (it.standing, it.weights.total())))
                || !own.is_exempt() && fields.shares_with_suspect();
        is_scored.then(|| features::with_fields(rule.version.seen(features::count(own, contacts)), &fields))
    }

    /// Runs one round, and gives its scores.
    pub(crate) fn advance(&self, round: usize, rule: Rule, trees: &[Tree], standings: &mut [Standing]) -> Vec<u16> {
        let forest = Forest::new(trees.to_vec());
        let score =
            |s| self.features(round, rule, s, standings).map_or(0, |features| forest::score(forest.points(&features)));
        let scores: Vec<_> = (0..self.ids.len()).into_par_iter().with_min_len(TASK_MIN).map(score).collect();
        standings.iter_mut().zip(&scores).for_each(|(standing, &score)| *standing = standing.after(score));
        scores
    }
}

fn sorted(mut ids: Vec<VertexId>) -> Vec<VertexId> {
    ids.par_sort_unstable();
    ids.dedup();
    ids.shrink_to_fit();
    ids
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_subscribers_are_left_out_of_common_contacts() {
        let call = |src, dst| Edge { src, dst, weight: 1, time: 0 };
        let common = |degree: u64, callers: u64| {
            let spokes = (1..=degree).map(|spoke| if spoke <= callers { call(spoke, 0) } else { call(0, spoke) });
            let network =
                Network::new(spokes.chain([call(1, 2), call(2, 1), call(2, 3), call(3, 1)]).collect(), &[], &[]);
            network.links(1).iter().map(|link| link.common).collect::<Vec<_>>()
        };
        assert_eq!(common(255, 64), [2, 2, 2]);
        assert_eq!([common(65, 65), common(256, 0)], [[0, 1, 1]; 2]);
    }
}
