//! Checks a few subscribers of a graph too large to recompute, by running the reference on the subgraph around them.
//!
//! The generator cannot say who calls a subscriber without making the whole graph, so the contacts are read from the
//! cluster, whose graph's checksum has been compared with the generator's. The flags are the generator's.

mod fraud;
mod suspicion;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{
    ACTIVITY_IDS_MAX, Client, LOOKUP_IDS_MAX, NEIGHBOURS_MAX, Neighbourhood, ProgramInfo, SubscriberActivity, Wanted,
};
use tidewater_model::VertexId;
use tidewater_model::hash::Map;
use tidewater_reference::Trees;
use tidewater_workload::{Share, World};

use crate::Error;

/// A subscriber with more contacts than this is busy,
const BUSY_CONTACTS: u64 = 64;
/// and with more than this, a hub.
const HUB_CONTACTS: u64 = 1_024;
const REQUESTS_AT_ONCE: usize = 16;

/// What a sample showed, in sentences.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checked {
    /// What was found to be exact.
    pub verified: Vec<String>,
    /// What was not looked at.
    pub unverified: Vec<String>,
}

/// Whether a sample can say anything about a program's results.
pub fn can_sample(program: &ProgramInfo) -> bool {
    [fraud::NAME, suspicion::NAME].contains(&program.name.as_str())
}

/// What a sample asks of a cluster.
trait Answers {
    /// Some subscribers' degrees, and up to so many contacts of each. Those that are not in the graph are left out.
    async fn neighbourhoods(&self, ids: &[VertexId], limit: u64) -> Result<Vec<Neighbourhood>, Error>;

    /// The same with their activities and shared handsets, in place of contacts.
    async fn activities(&self, ids: &[VertexId]) -> Result<Vec<SubscriberActivity>, Error>;

    /// Some subscribers' results, in the same order. All of them must be in the graph.
    async fn rows(&self, program: &str, ids: &[VertexId]) -> Result<Vec<Row>, Error>;
}

/// The columns of both scores.
#[derive(Clone, Copy, Debug, Default, serde::Deserialize)]
struct Row {
    id: VertexId,
    community: VertexId,
    score: u64,
    flagged: bool,
    #[serde(default)]
    risk: u64,
    #[serde(default)]
    level: u64,
}

struct Cluster<'a> {
    client: &'a Client,
    wanted: Wanted,
}

impl Answers for Cluster<'_> {
    async fn neighbourhoods(&self, ids: &[VertexId], limit: u64) -> Result<Vec<Neighbourhood>, Error> {
        let ids_max = LOOKUP_IDS_MAX.min(NEIGHBOURS_MAX / limit.max(1) as usize);
        let asking = stream::iter(ids.chunks(ids_max)).map(async |ids| {
            Ok::<_, Error>(self.client.neighbourhoods(ids, limit as usize, self.wanted).await?.value.subscribers)
        });
        asking.buffer_unordered(REQUESTS_AT_ONCE).try_concat().await
    }

    async fn activities(&self, ids: &[VertexId]) -> Result<Vec<SubscriberActivity>, Error> {
        let asking = stream::iter(ids.chunks(ACTIVITY_IDS_MAX))
            .map(async |ids| Ok::<_, Error>(self.client.activities(ids, self.wanted).await?.value.subscribers));
        asking.buffer_unordered(REQUESTS_AT_ONCE).try_concat().await
    }

    async fn rows(&self, program: &str, ids: &[VertexId]) -> Result<Vec<Row>, Error> {
        let mut rows = Vec::<Row>::new();
        for ids in ids.chunks(LOOKUP_IDS_MAX) {
            rows.extend(self.client.lookup_for::<Row>(program, ids, self.wanted).await?.value.subscribers);
        }
        match ids.iter().enumerate().find(|&(index, &id)| rows.get(index).is_none_or(|row| row.id != id)) {
            Some((_, id)) => Err(Error::Wrong(format!("{id} has contacts, and no results"))),
            None => Ok(rows),
        }
    }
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

    pub async fn check(
        &self,
        client: &Client,
        programs: &[ProgramInfo],
        wanted: Wanted,
        count: u32,
    ) -> Result<Checked, Error> {
        let (cluster, mut checked) = (Cluster { client, wanted }, Checked::default());
        for program in programs {
            match program.name.as_str() {
                fraud::NAME => fraud::check(self, &cluster, count, &mut checked).await?,
                suspicion::NAME => {
                    let trees = match &program.model {
                        Some(digest) => client.model(digest).await?,
                        None => Trees::built_in(),
                    };
                    suspicion::check(self, &cluster, &trees, count, &mut checked).await?;
                }
                name => checked.unverified.push(format!("Any result of `{name}`, for which there is no sample.")),
            }
        }
        Ok(checked)
    }

    /// Callers from the cells that the stream changes first. Half are fraudsters, because few others score anything.
    fn choose(&self, count: u32) -> Vec<VertexId> {
        let chosen = Share::WHOLE.split(count).filter_map(|slice| {
            let mut callers = self.world.base(slice).map(|edge| edge.src).peekable();
            let first = *callers.peek()?;
            let fraudster = (slice.index() % 2 == 0).then(|| callers.find(|&id| self.world.ring_of(id).is_some()));
            Some(fraudster.flatten().unwrap_or(first))
        });
        chosen.collect()
    }

    fn is_flagged(&self, id: VertexId) -> bool {
        self.flags.get(&id) == Some(&true)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_workload::Model;

    use super::*;
    use crate::expected::tests::held_in_full;
    use crate::plan::tests::plan;
    use crate::{Expected, Fingerprint};

    /// A whole graph, and the results that a test says it has.
    pub(super) struct Held {
        pub graph: tidewater_reference::Snapshot,
        /// The calls made and received with each contact.
        lists: Map<VertexId, Map<VertexId, [u32; 2]>>,
        pub rows: Vec<Row>,
    }

    impl Held {
        pub(super) fn after_a_stream(model: Model) -> (Self, Sampler) {
            let plan = plan(model, 20_000.0, 2);
            let (graph, mut lists) = (held_in_full(&plan), Map::<VertexId, Map<VertexId, [u32; 2]>>::default());
            for edge in graph.edges() {
                lists.entry(edge.src).or_default().entry(edge.dst).or_default()[0] = edge.weight;
                lists.entry(edge.dst).or_default().entry(edge.src).or_default()[1] = edge.weight;
            }
            let sampler = Expected::after(&plan, Some(Fingerprint::default())).unwrap().into_sampler();
            (Self { graph, lists, rows: Vec::new() }, sampler)
        }
    }

    impl Answers for Held {
        async fn neighbourhoods(&self, ids: &[VertexId], limit: u64) -> Result<Vec<Neighbourhood>, Error> {
            let neighbourhood = |&id: &VertexId| {
                let list = self.lists.get(&id)?;
                let (contacts, weights): (_, Vec<[u32; 2]>) = list.iter().take(limit as usize).unzip();
                let calls = weights.iter().map(|&[made, received]| u64::from(made) + u64::from(received)).collect();
                let calls_made = weights.iter().map(|&[made, _]| made).collect();
                Some(Neighbourhood { id, degree: list.len() as u64, contacts, calls, calls_made })
            };
            Ok(ids.iter().filter_map(neighbourhood).collect())
        }

        async fn activities(&self, ids: &[VertexId]) -> Result<Vec<SubscriberActivity>, Error> {
            Ok(ids.iter().map(|&id| SubscriberActivity { id, packed: None, shared_handsets: Vec::new() }).collect())
        }

        async fn rows(&self, _program: &str, ids: &[VertexId]) -> Result<Vec<Row>, Error> {
            Ok(ids.iter().map(|id| self.rows[self.graph.vertices().binary_search(id).unwrap()]).collect())
        }
    }
}
