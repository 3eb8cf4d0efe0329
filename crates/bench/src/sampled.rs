//! Checks a few subscribers of a graph too large to recompute, by running the reference on the subgraph around them.
//!
//! A community comes from five rounds over live contacts, so it is decided by the live contacts of everyone within four
//! hops. A risk comes from three, so the same contacts decide the risks of everyone within two. A score also depends on
//! every other member of the community, and is not checked.
//!
//! The generator cannot say who calls a subscriber without making the whole graph, so the contacts are read from the
//! cluster, whose graph's checksum has been compared with the generator's. None of its results goes into the reference.

use std::fmt;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, LOOKUP_IDS_MAX, NEIGHBOURS_MAX, Neighbourhood, Stamped, Wanted};
use tidewater_model::hash::Map;
use tidewater_model::{Change, Edge, Position, VertexId};
use tidewater_reference::{Graph, fraud};
use tidewater_workload::{Share, World};
use tokio::task::spawn_blocking;

use crate::{Error, joined};

const COMMUNITY_ROUNDS: usize = 5;
const RISK_ROUNDS: usize = 3;
/// If either end has more contacts than this, only a contact with that many calls is live.
const BUSY_CONTACTS: u64 = 64;
const BUSY_CALLS_MIN: u64 = 3;
/// And with more than this, none is.
const HUB_CONTACTS: u64 = 1_024;
const REQUESTS_AT_ONCE: usize = 16;

/// What was found to be exact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checked {
    communities: usize,
    risks: usize,
    risks_above_zero: usize,
    contacts: usize,
}

/// What the reference says of a subscriber, as far as the subgraph decides it.
#[derive(Clone, Copy, Debug)]
struct Sample {
    id: VertexId,
    community: Option<VertexId>,
    risk: u64,
}

/// All that can influence the chosen subscribers' communities.
#[derive(Default)]
struct Subgraph {
    /// Each live contact as one edge. Without the dead ones degrees only fall, so the reference finds them all live.
    contacts: Vec<Edge>,
    /// How many hops over live contacts each subscriber is from the nearest of the chosen.
    distances: Map<VertexId, usize>,
}

/// Chooses subscribers, and works out what a cluster should say of them.
pub(crate) struct Sampler {
    world: World,
    /// Whether each subscriber who has ever been flagged still is.
    flags: Map<VertexId, bool>,
}

impl Sampler {
    pub fn new(world: World, flags: Map<VertexId, bool>) -> Self {
        Self { world, flags }
    }

    pub async fn check(self, client: &Client, cutoff: Position, count: u32) -> Result<Checked, Error> {
        let fetch = async |ids: &[VertexId], limit: u64| {
            let ids_max = LOOKUP_IDS_MAX.min(NEIGHBOURS_MAX / limit.max(1) as usize);
            let asking = stream::iter(ids.chunks(ids_max)).map(async |ids| {
                Ok::<_, Error>(
                    as_of(cutoff, client.neighbourhoods(ids, limit as usize, Wanted::LATEST).await?)?.subscribers,
                )
            });
            asking.buffer_unordered(REQUESTS_AT_ONCE).try_concat().await
        };
        let subgraph = Subgraph::walk(self.choose(count), fetch).await?;
        let mut checked = Checked { contacts: subgraph.contacts.len(), ..Checked::default() };
        for samples in joined(spawn_blocking(move || self.results(&subgraph))).await.chunks(LOOKUP_IDS_MAX) {
            let ids = Vec::from_iter(samples.iter().map(|sample| sample.id));
            let mut answers = as_of(cutoff, client.lookup(&ids, Wanted::LATEST).await?)?.subscribers.into_iter();
            for sample in samples {
                let found = answers.next().filter(|found| found.id == sample.id);
                if !found.is_some_and(|it| {
                    it.risk == sample.risk && sample.community.is_none_or(|label| label == it.community)
                }) {
                    return Err(Error::Wrong(format!("it has {found:?} where the reference has {sample:?}")));
                }
                checked.communities += usize::from(sample.community.is_some());
                checked.risks += 1;
                checked.risks_above_zero += usize::from(sample.risk > 0);
            }
        }
        Ok(checked)
    }

    /// Callers from the cells that the stream changes first. Half are fraudsters, because few others have any risk.
    fn choose(&self, count: u32) -> Vec<VertexId> {
        let chosen = Share::WHOLE.split(count).filter_map(|slice| {
            let mut callers = self.world.base(slice).map(|edge| edge.src).peekable();
            let first = *callers.peek()?;
            let fraudster = (slice.index() % 2 == 0).then(|| callers.find(|&id| self.world.ring_of(id).is_some()));
            Some(fraudster.flatten().unwrap_or(first))
        });
        chosen.collect()
    }

    fn results(&self, Subgraph { contacts, distances }: &Subgraph) -> Vec<Sample> {
        let mut graph = Graph::new(None);
        contacts.iter().for_each(|&contact| graph.change(Change::Insert(contact)));
        self.flags.iter().filter(|(_, is_flagged)| **is_flagged).for_each(|(&id, _)| graph.change(Change::Flag(id)));
        let graph = graph.snapshot();
        let samples = graph.vertices().iter().zip(fraud(&graph).subscribers).filter_map(|(&id, result)| {
            let distance = *distances.get(&id).filter(|&&distance| distance + RISK_ROUNDS <= COMMUNITY_ROUNDS)?;
            Some(Sample { id, community: (distance == 0).then_some(result.community), risk: result.risk })
        });
        samples.collect()
    }
}

impl Subgraph {
    /// `fetch` gives some subscribers' degrees, and up to so many contacts of each.
    async fn walk(
        chosen: Vec<VertexId>,
        fetch: impl AsyncFn(&[VertexId], u64) -> Result<Vec<Neighbourhood>, Error>,
    ) -> Result<Self, Error> {
        let degrees_of =
            async |ids: &[VertexId]| Ok::<_, Error>(fetch(ids, 0).await?.into_iter().map(|it| (it.id, it.degree)));
        let mut degrees = Map::from_iter(degrees_of(&chosen).await?);
        let mut frontier = Vec::from_iter(degrees.keys().copied().filter(|id| degrees[id] <= HUB_CONTACTS));
        let mut found = Self { distances: frontier.iter().map(|&id| (id, 0)).collect(), ..Self::default() };
        for distance in 0..COMMUNITY_ROUNDS {
            let (busy, ordinary): (Vec<_>, Vec<_>) = frontier.drain(..).partition(|id| degrees[id] > BUSY_CONTACTS);
            let lists = [fetch(&busy, HUB_CONTACTS).await?, fetch(&ordinary, BUSY_CONTACTS).await?];
            let contacts = lists.iter().flatten().flat_map(|list| &list.contacts);
            let mut unseen = Vec::from_iter(contacts.copied().filter(|id| !degrees.contains_key(id)));
            unseen.sort_unstable();
            unseen.dedup();
            degrees.extend(degrees_of(&unseen).await?);

            for Neighbourhood { id, degree, contacts, calls } in lists.into_iter().flatten() {
                for (other, calls) in contacts.into_iter().zip(calls) {
                    let unknown = || Error::Wrong(format!("{id} has the contact {other}, who is not in its graph"));
                    if !is_live(degree.max(*degrees.get(&other).ok_or_else(unknown)?), calls) {
                        continue;
                    }
                    let other_distance = *found.distances.entry(other).or_insert_with(|| {
                        frontier.push(other);
                        distance + 1
                    });
                    // A contact is listed at both its ends, and taken from the nearer.
                    if (distance, id) < (other_distance, other) {
                        found.contacts.push(Edge {
                            src: id,
                            dst: other,
                            weight: calls.try_into().unwrap_or(u32::MAX),
                            time: 0,
                        });
                    }
                }
            }
        }
        Ok(found)
    }
}

fn is_live(greater_degree: u64, calls: u64) -> bool {
    greater_degree <= BUSY_CONTACTS || (greater_degree <= HUB_CONTACTS && calls >= BUSY_CALLS_MIN)
}

fn as_of<T>(cutoff: Position, answer: Stamped<T>) -> Result<T, Error> {
    if answer.cutoff == cutoff { Ok(answer.value) } else { Err(Error::Disturbed) }
}

impl fmt::Display for Checked {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { communities, risks, risks_above_zero, contacts } = self;
        write!(
            formatter,
            "The communities of {communities} subscribers and the risks of {risks} ({risks_above_zero} above 0) are the \
             reference's, on the {contacts} live contacts around them."
        )
    }
}

#[cfg(test)]
mod tests {
    use tidewater_workload::Model;

    use super::*;
    use crate::expected::tests::held_in_full;
    use crate::plan::tests::plan;
    use crate::{Expected, Fingerprint};

    #[tokio::test]
    async fn a_part_of_the_graph_gives_the_results_of_the_whole() {
        check(Model { sparse: true, ..Model::new(300_000, 3) }, 200).await;
        check(Model::new(200_000, 4), 4).await;
    }

    async fn check(model: Model, count: u32) {
        let plan = plan(model, 20_000.0, 2);
        let sampler = Expected::after(&plan, Some(Fingerprint::default())).unwrap().into_sampler();
        let full = held_in_full(&plan);
        let mut lists = Map::<VertexId, Map<VertexId, u64>>::default();
        for edge in full.edges() {
            for (end, other) in [(edge.src, edge.dst), (edge.dst, edge.src)] {
                *lists.entry(end).or_default().entry(other).or_default() += u64::from(edge.weight);
            }
        }
        let neighbourhood = |id, limit| {
            let (contacts, calls) = lists.get(&id)?.iter().take(limit).unzip();
            Some(Neighbourhood { id, degree: lists[&id].len() as u64, contacts, calls })
        };
        let fetch = async |ids: &[VertexId], limit| {
            Ok(ids.iter().filter_map(|&id| neighbourhood(id, limit as usize)).collect())
        };
        let subgraph = Subgraph::walk(sampler.choose(count), fetch).await.unwrap();

        let (samples, results) = (sampler.results(&subgraph), fraud(&full).subscribers);
        for sample in &samples {
            let result = results[full.vertices().binary_search(&sample.id).unwrap()];
            assert_eq!((sample.community.unwrap_or(result.community), sample.risk), (result.community, result.risk));
        }
        assert!(samples.iter().filter(|sample| sample.community.is_some()).count() > count as usize / 2);
        assert!(samples.iter().any(|sample| (1..1000).contains(&sample.risk)));
        assert!(subgraph.contacts.len() < full.edges().len() / 2);
    }
}
