//! Checks a few subscribers of a graph that no machine can recompute, by running the reference on their surroundings.
//!
//! A subscriber's community comes from five rounds over live ties, and its risk from three. Whether a tie is live
//! depends on the degrees of its ends. So both are decided by the edges at the vertices within five live ties of it.
//! A score also depends on every other member of the community, and is not checked.

use rayon::prelude::*;
use tidewater_client::{Client, Wanted};
use tidewater_model::hash::{Map, mix};
use tidewater_model::{Change, Edge, VertexId};
use tidewater_reference::{Graph, fraud};

use crate::{Error, Expected};

const ROUNDS: usize = 5;
/// With more contacts than this, only ties with that many calls are live.
const BUSY_CONTACTS: usize = 64;
const BUSY_CALLS_MIN: u64 = 3;
/// A vertex with this many edges has over 1,024 contacts. None of its ties is live, whatever its other edges are.
const HUB_EDGES: usize = 2 * 1_025;

/// What the reference says of a subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sample {
    id: VertexId,
    community: VertexId,
    risk: u64,
}

impl Sample {
    /// Compares it with what the cluster says.
    pub async fn check(self, client: &Client) -> Result<(), Error> {
        let answer = client.subscriber(self.id, Wanted::LATEST).await?.value;
        let found = answer.map(|found| Self { id: found.id, community: found.community, risk: found.risk });
        if found == Some(self) {
            Ok(())
        } else {
            Err(Error::Wrong(format!("it has {found:?} where the reference has {self:?}")))
        }
    }
}

impl Expected {
    /// Up to `count` subscribers' results. Half are fraudsters, because few others have any risk.
    pub fn sample(&self, count: usize) -> Vec<Sample> {
        let chosen = self.choose(count);
        let mut graph = Graph::new(None);
        self.surroundings(&chosen).into_iter().for_each(|edge| graph.change(Change::Insert(edge)));
        self.flags.iter().for_each(|&id| graph.change(Change::Flag(id)));
        let graph = graph.snapshot();
        let results = fraud(&graph).subscribers;
        let sample = |id| {
            let result = results[graph.vertices().binary_search(&id).expect("the chosen have edges")];
            Sample { id, community: result.community, risk: result.risk }
        };
        chosen.into_iter().map(sample).collect()
    }

    fn choose(&self, count: usize) -> Vec<VertexId> {
        // About a thousand callers in each place of the sample, which is a few fraudsters.
        let hash_max = (u64::MAX as f64 * 1_000.0 * count as f64 / f64::from(self.world.model().subscribers)) as u64;
        let mut callers: Vec<_> = self.edges().map(|edge| edge.src).filter(|&id| mix(id) <= hash_max).collect();
        callers.sort_unstable_by_key(|&id| mix(id));
        callers.dedup();
        let (fraudsters, honest): (Vec<_>, Vec<_>) =
            callers.into_iter().partition(|&id| self.world.ring_of(id).is_some());
        fraudsters.into_iter().take(count / 2).chain(honest).take(count).collect()
    }

    /// The edges at every vertex within [`ROUNDS`] of the chosen, by ties that may be live.
    fn surroundings(&self, chosen: &[VertexId]) -> Vec<Edge> {
        let mut distances: Map<VertexId, usize> = chosen.iter().map(|&id| (id, 0)).collect();
        let mut found = Vec::new();
        for distance in 0..=ROUNDS {
            let ends = self.edges().flat_map_iter(|edge| [(edge.src, edge), (edge.dst, edge)]);
            let mut ends: Vec<_> = ends.filter(|(end, _)| distances.get(end) == Some(&distance)).collect();
            ends.par_sort_unstable_by_key(|&(end, _)| end);
            for at_vertex in ends.chunk_by(|a, b| a.0 == b.0) {
                found.extend(at_vertex.iter().take(HUB_EDGES).map(|&(_, edge)| edge));
                if at_vertex.len() < HUB_EDGES && distance < ROUNDS {
                    for id in perhaps_tied(at_vertex) {
                        distances.entry(id).or_insert(distance + 1);
                    }
                }
            }
        }
        found.par_sort_unstable();
        found.dedup();
        found
    }
}

/// A vertex's contacts, less those whose tie is dead on account of this vertex's degree alone.
fn perhaps_tied(at_vertex: &[(VertexId, Edge)]) -> impl Iterator<Item = VertexId> {
    let mut calls = Map::<VertexId, u64>::default();
    for &(end, edge) in at_vertex {
        *calls.entry(if end == edge.src { edge.dst } else { edge.src }).or_default() += u64::from(edge.weight);
    }
    let calls_min = if calls.len() > BUSY_CONTACTS { BUSY_CALLS_MIN } else { 1 };
    calls.into_iter().filter(move |&(_, calls)| calls >= calls_min).map(|(contact, _)| contact)
}

#[cfg(test)]
mod tests {
    use tidewater_workload::Model;

    use super::*;
    use crate::expected::tests::held_in_full;
    use crate::plan::tests::plan;

    #[test]
    fn a_part_of_the_graph_gives_the_results_of_the_whole() {
        check(Model { sparse: true, ..Model::new(300_000, 3) }, 40);
        check(Model::new(200_000, 4), 4);
    }

    fn check(model: Model, count: usize) {
        let plan = plan(model, 20_000.0, 5);
        let (expected, full) = (Expected::after(&plan).unwrap(), held_in_full(&plan));
        let (samples, results) = (expected.sample(count), fraud(&full).subscribers);
        for sample in &samples {
            let result = results[full.vertices().binary_search(&sample.id).unwrap()];
            assert_eq!((sample.community, sample.risk), (result.community, result.risk));
        }
        assert!(samples.len() == count && samples.iter().any(|sample| (1..1000).contains(&sample.risk)));
        assert!(expected.surroundings(&expected.choose(count)).len() < full.edges().len());
    }
}
