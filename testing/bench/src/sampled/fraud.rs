//! The sample for `fraud`.
//!
//! A community comes from five rounds over live contacts, so it is decided by the live contacts of everyone within four
//! hops. A risk comes from three, so the same contacts decide the risks of everyone within two. A score also depends on
//! every other member of the community, and is not checked.

use tidewater_model::hash::Map;
use tidewater_model::{Change, Edge, VertexId};
use tidewater_reference::{Graph, fraud};

use super::{Answers, BUSY_CONTACTS, Checked, HUB_CONTACTS, Neighbourhood, Sampler};
use crate::Error;

pub(super) const NAME: &str = "fraud";

const COMMUNITY_ROUNDS: usize = 5;
const RISK_ROUNDS: usize = 3;
/// If either end is busy, only a contact with this many calls is live. If either is a hub, none is.
const BUSY_CALLS_MIN: u64 = 3;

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

pub(super) async fn check(
    sampler: &Sampler,
    cluster: &impl Answers,
    count: u32,
    checked: &mut Checked,
) -> Result<(), Error> {
    let subgraph = Subgraph::walk(sampler.choose(count), cluster).await?;
    let samples = subgraph.results(sampler);
    let rows = cluster.rows(NAME, &Vec::from_iter(samples.iter().map(|sample| sample.id))).await?;
    for (row, sample) in rows.iter().zip(&samples) {
        if row.risk != sample.risk || sample.community.is_some_and(|label| label != row.community) {
            return Err(Error::Wrong(format!("it has {row:?} where the reference has {sample:?}")));
        }
    }
    checked.verified.push(format!(
        "The communities of {} subscribers and the risks of {} ({} above 0) are the reference's, on the {} live \
         contacts around them.",
        samples.iter().filter(|sample| sample.community.is_some()).count(),
        samples.len(),
        samples.iter().filter(|sample| sample.risk > 0).count(),
        subgraph.contacts.len()
    ));
    checked.unverified.push("The scores and the ring list of `fraud`, which depend on whole communities.".into());
    Ok(())
}

impl Subgraph {
    fn results(&self, sampler: &Sampler) -> Vec<Sample> {
        let mut graph = Graph::new(None);
        self.contacts.iter().for_each(|&contact| graph.change(Change::Insert(contact)));
        sampler.flags.iter().filter(|(_, is_flagged)| **is_flagged).for_each(|(&id, _)| graph.change(Change::Flag(id)));
        let graph = graph.snapshot();
        let samples = graph.vertices().iter().zip(fraud(&graph).subscribers).filter_map(|(&id, result)| {
            let distance = *self.distances.get(&id).filter(|&&distance| distance + RISK_ROUNDS <= COMMUNITY_ROUNDS)?;
            Some(Sample { id, community: (distance == 0).then_some(result.community), risk: result.risk })
        });
        samples.collect()
    }

    async fn walk(chosen: Vec<VertexId>, cluster: &impl Answers) -> Result<Self, Error> {
        let fetch = async |ids: &[VertexId], limit| cluster.neighbourhoods(ids, limit).await;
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

            for Neighbourhood { id, degree, contacts, calls, .. } in lists.into_iter().flatten() {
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

#[cfg(test)]
mod tests {
    use tidewater_workload::Model;

    use super::super::tests::Held;
    use super::*;

    #[tokio::test]
    async fn a_part_of_the_graph_gives_the_results_of_the_whole() {
        check(Model { sparse: true, ..Model::new(300_000, 3) }, 200).await;
        check(Model::new(200_000, 4), 4).await;
    }

    async fn check(model: Model, count: u32) {
        let (held, sampler) = Held::after_a_stream(model);
        let (full, subgraph) = (&held.graph, Subgraph::walk(sampler.choose(count), &held).await.unwrap());

        let (samples, results) = (subgraph.results(&sampler), fraud(full).subscribers);
        for sample in &samples {
            let result = results[full.vertices().binary_search(&sample.id).unwrap()];
            assert_eq!((sample.community.unwrap_or(result.community), sample.risk), (result.community, result.risk));
        }
        assert!(samples.iter().filter(|sample| sample.community.is_some()).count() > count as usize / 2);
        assert!(samples.iter().any(|sample| (1..1000).contains(&sample.risk)));
        assert!(subgraph.contacts.len() < full.edges().len() / 2);
    }
}
