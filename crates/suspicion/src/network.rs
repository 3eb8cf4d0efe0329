//! A whole graph on one machine, for training.

use rayon::prelude::*;
use tidewater_model::{Edge, VertexId, Weights};

use crate::Model;
use crate::features::{self, Contact, Features};
use crate::forest::{self, Tree};
use crate::standing::{HUB_DEGREE, Standing};

/// A graph with its marks. Subscribers are numbered in order of id. It takes 16 bytes for each end of a contact.
#[derive(Clone)]
pub struct Network {
    ids: Vec<VertexId>,
    first_standings: Vec<Standing>,
    /// Those of subscriber `s` are at `starts[s]..starts[s + 1]`.
    links: Vec<Link>,
    starts: Vec<usize>,
}

#[derive(Clone, Copy)]
struct Link {
    other: u32,
    common: u32,
    weights: Weights,
}

impl Network {
    /// The weights of repeated edges add up. A number that is both flagged and cleared counts as cleared.
    pub fn new(mut edges: Vec<Edge>, flagged: &[VertexId], cleared: &[VertexId]) -> Self {
        edges.retain(|edge| edge.src != edge.dst);
        let ids = sorted(edges.iter().flat_map(|edge| [edge.src, edge.dst]).chain(flagged.iter().copied()).collect());
        let number = |id| u32::try_from(ids.partition_point(|&other| other < id)).expect("subscribers fit in 32 bits");
        let both_ends = |edge: Edge| {
            let (src, dst) = (number(edge.src), number(edge.dst));
            let link = |other, made, received| Link { other, common: 0, weights: Weights { made, received } };
            [(src, link(dst, edge.weight, 0)), (dst, link(src, 0, edge.weight))]
        };
        let mut ends = edges.into_par_iter().map(both_ends).collect::<Vec<_>>().into_flattened();
        ends.par_sort_unstable_by_key(|(own, link)| u64::from(*own) << 32 | u64::from(link.other));
        ends.dedup_by(|(own, link), (kept_own, kept)| {
            let is_same = (*own, link.other) == (*kept_own, kept.other);
            if is_same {
                kept.weights.made = kept.weights.made.saturating_add(link.weights.made);
                kept.weights.received = kept.weights.received.saturating_add(link.weights.received);
            }
            is_same
        });
        let starts: Vec<_> = (0..=ids.len()).map(|s| ends.partition_point(|&(own, _)| (own as usize) < s)).collect();
        let (flagged, cleared) = (sorted(flagged.to_vec()), sorted(cleared.to_vec()));
        let standing = |(s, id): (usize, &VertexId)| {
            let is_cleared = cleared.binary_search(id).is_ok();
            Standing::new(starts[s + 1] - starts[s], !is_cleared && flagged.binary_search(id).is_ok(), is_cleared)
        };
        let first_standings = ids.iter().enumerate().map(standing).collect();
        let mut network = Self { ids, first_standings, links: ends.iter().map(|&(_, link)| link).collect(), starts };
        let common: Vec<_> =
            ends.par_iter().map(|&(own, link)| network.common(own as usize, link.other as usize)).collect();
        network.links.iter_mut().zip(common).for_each(|(link, common)| link.common = common);
        network
    }

    /// Hubs have no contacts in common with anyone, and are nobody's.
    fn common(&self, one: usize, other: usize) -> u32 {
        let mut lists = [self.links(one), self.links(other)];
        lists.sort_by_key(|links| links.len());
        let [short, long] = lists;
        if long.len() > HUB_DEGREE {
            return 0;
        }
        let shared = short.iter().filter(|link| long.binary_search_by_key(&link.other, |it| it.other).is_ok());
        shared.filter(|link| !self.first_standings[link.other as usize].is_hub()).count() as u32
    }

    fn links(&self, subscriber: usize) -> &[Link] {
        &self.links[self.starts[subscriber]..self.starts[subscriber + 1]]
    }

    /// The subscribers, ascending.
    pub fn ids(&self) -> &[VertexId] {
        &self.ids
    }

    /// Everyone's score, in the order of [`Network::ids`].
    pub fn scores(&self, model: &Model) -> Vec<u16> {
        let (mut standings, mut scores) = (self.first_standings.clone(), Vec::new());
        for round in 1..=model.rounds() {
            scores = self.advance(round, model.trees(round), &mut standings);
        }
        scores
    }

    pub(crate) fn first_standings(&self) -> &[Standing] {
        &self.first_standings
    }

    pub(crate) fn contacts(&self, subscriber: usize) -> impl Iterator<Item = usize> {
        self.links(subscriber).iter().map(|link| link.other as usize)
    }

    /// A subscriber's features, if the round scores it.
    pub(crate) fn features(&self, round: usize, subscriber: usize, standings: &[Standing]) -> Option<Features> {
        let contact =
            |&Link { other, common, weights }| Contact { weights, common, standing: standings[other as usize] };
        let (own, contacts) = (standings[subscriber], self.links(subscriber).iter().map(contact));
        let is_scored = own.is_scored(round, contacts.clone().map(|it| (it.standing, it.weights.total())));
        is_scored.then(|| features::count(own, contacts))
    }

    /// Runs one round, and gives its scores.
    pub(crate) fn advance(&self, round: usize, trees: &[Tree], standings: &mut [Standing]) -> Vec<u16> {
        let score = |s| self.features(round, s, standings).map_or(0, |features| forest::score(trees, &features));
        let scores: Vec<_> = (0..self.ids.len()).into_par_iter().map(score).collect();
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
    fn hubs_are_left_out_of_common_contacts() {
        let call = |src, dst| Edge { src, dst, weight: 1, time: 0 };
        let common = |hub_degree: usize| {
            let spokes = (1..=hub_degree as u64).map(|dst| call(0, dst));
            let network =
                Network::new(spokes.chain([call(1, 2), call(2, 1), call(2, 3), call(3, 1)]).collect(), &[], &[]);
            network.links(1).iter().map(|link| link.common).collect::<Vec<_>>()
        };
        assert_eq!(common(HUB_DEGREE), [2, 2, 2]);
        assert_eq!(common(HUB_DEGREE + 1), [0, 1, 1]);
    }
}
