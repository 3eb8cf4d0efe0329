//! `neighbours` and `path`: breadth-first searches, which the gateway leads a layer at a time.

use tidewater_frontend::Pin;
use tidewater_model::VertexId;
use tidewater_model::hash::Map;
use tidewater_programs::Row;
use tidewater_protocol::results::{Contact, VertexResult};

use crate::error::{QueryError, Result};
use crate::memory::{Charge, Memory};

/// The most contacts that one walk may read.
const CONTACTS_MAX: usize = 1_000_000;
/// The most ids that are looked up at once, so that no worker is given much work in one question.
pub(crate) const LOOKUP_IDS_MAX: usize = 16_384;
/// What a vertex that has been reached takes in a table that is half full, in its layer and in the walk's rows.
const REACHED_BYTES: usize = 80;

/// A search along calls in either direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Walk {
    pub(crate) start: VertexId,
    /// With this it finds a path, and otherwise everyone within reach.
    pub(crate) end: Option<VertexId>,
    pub(crate) hops: u64,
    /// A vertex with more contacts is not walked through, unless it is the start or the end.
    pub(crate) max_degree: u64,
}

/// A vertex, and its distance from the start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reached {
    pub(crate) id: VertexId,
    pub(crate) hops: u64,
}

/// What a walk has found.
pub(crate) struct Found {
    pub(crate) rows: Vec<Reached>,
    /// False if a walk through the vertices that have too many contacts might find something else.
    pub(crate) is_complete: bool,
}

/// The search from one vertex.
struct Search<'a> {
    pin: &'a Pin,
    /// For each vertex that it has reached, the one from which it first did. The origin has none.
    parents: Map<VertexId, Option<VertexId>>,
    /// The vertices of the last layer that may be walked through.
    frontier: Vec<VertexResult>,
    /// The sum of their degrees.
    frontier_contacts: usize,
    /// How many layers have been made the frontier.
    layers: u64,
    /// The distance of the nearest vertex that it has not walked through for its contacts.
    nearest_hub: Option<u64>,
    charge: Charge,
}

/// The memory that one vertex's results take.
pub(crate) fn result_bytes(pin: &Pin) -> usize {
    size_of::<VertexResult>() + pin.layout().schemas.len() * size_of::<Row>()
}

impl Walk {
    pub(crate) async fn run(self, pin: &Pin, memory: &Memory) -> Result<Found> {
        let mut forward = Search::from(pin, memory, self.start).await?;
        let Some(end) = self.end else {
            let rows = self.neighbours(&mut forward).await?;
            return Ok(Found { rows, is_complete: forward.nearest_hub.is_none() });
        };
        if end == self.start {
            return Ok(Found { rows: vec![Reached { id: end, hops: 0 }], is_complete: true });
        }
        let mut backward = Search::from(pin, memory, end).await?;
        let rows = self.path(&mut forward, &mut backward).await?;
        // A path through hubs has a first one and a last one, and is at least as long as the ways to those.
        let hops = rows.last().map_or(self.hops, |last| last.hops);
        let through_hubs = forward.hops_to_a_hub().zip(backward.hops_to_a_hub());
        Ok(Found { rows, is_complete: through_hubs.is_none_or(|(first, last)| first + last > hops) })
    }

    async fn neighbours(self, search: &mut Search<'_>) -> Result<Vec<Reached>> {
        let mut budget = CONTACTS_MAX;
        let mut reached = vec![Reached { id: self.start, hops: 0 }];
        for hops in 1..=self.hops {
            let layer = search.expand(&mut budget).await?;
            reached.extend(layer.iter().map(|&id| Reached { id, hops }));
            if hops < self.hops {
                search.advance_to(&layer, self.max_degree).await?;
            }
        }
        Ok(reached)
    }

    /// Searches from both ends, always from the one that has fewer contacts to read.
    ///
    /// Of the shortest paths it finds the one whose ids are smallest, read from the start. The start's layers are in
    /// the order of their best paths, so that path meets the other search at the first vertex of the layer that does.
    /// The end's layers are in the order of their ids, so a parent there is the smallest next step.
    async fn path<'a>(self, forward: &mut Search<'a>, backward: &mut Search<'a>) -> Result<Vec<Reached>> {
        let mut budget = CONTACTS_MAX;
        for hops in 1..=self.hops {
            if forward.frontier.is_empty() || backward.frontier.is_empty() {
                break;
            }
            let (search, layer, meeting) = if forward.frontier_contacts <= backward.frontier_contacts {
                let layer = forward.expand(&mut budget).await?;
                let meets = |id: &VertexId| backward.frontier.binary_search_by_key(id, |vertex| vertex.id).is_ok();
                let meeting = layer.iter().copied().find(meets);
                (&mut *forward, layer, meeting)
            } else {
                let mut layer = backward.expand(&mut budget).await?;
                layer.sort_unstable();
                let meeting =
                    forward.frontier.iter().map(|vertex| vertex.id).find(|id| layer.binary_search(id).is_ok());
                (&mut *backward, layer, meeting)
            };
            if let Some(meeting) = meeting {
                let first_part = Vec::from_iter(forward.way_back(meeting));
                let ids = first_part.into_iter().rev().chain(backward.way_back(meeting).skip(1));
                return Ok(ids.zip(0..).map(|(id, hops)| Reached { id, hops }).collect());
            }
            if hops < self.hops {
                search.advance_to(&layer, self.max_degree).await?;
            }
        }
        Ok(Vec::new())
    }
}

impl<'a> Search<'a> {
    async fn from(pin: &'a Pin, memory: &Memory, origin: VertexId) -> Result<Self> {
        let parents = Map::from_iter([(origin, None)]);
        let mut search = Self {
            pin,
            parents,
            frontier: Vec::new(),
            frontier_contacts: 0,
            layers: 0,
            nearest_hub: None,
            charge: memory.charge(),
        };
        search.advance_to(&[origin], u64::MAX).await?;
        Ok(search)
    }

    /// Makes a layer the frontier, in the same order, without the vertices that have too many contacts.
    async fn advance_to(&mut self, layer: &[VertexId], max_degree: u64) -> Result<()> {
        self.frontier.clear();
        self.frontier_contacts = 0;
        for ids in layer.chunks(LOOKUP_IDS_MAX) {
            let vertices: Vec<_> = self.pin.lookup(ids).await?.into_iter().flatten().collect();
            let degrees = self.pin.contacts(&Vec::from_iter(&vertices), 0, 0).await?;
            for (vertex, contacts) in vertices.into_iter().zip(degrees) {
                if contacts.degree as u64 <= max_degree {
                    self.frontier.push(vertex);
                    self.frontier_contacts += contacts.degree;
                } else {
                    self.nearest_hub.get_or_insert(self.layers);
                }
            }
            self.charge_for(0).await?;
        }
        self.layers += 1;
        Ok(())
    }

    /// The least distance that a vertex with too many contacts can have. `None` if there is none at any.
    fn hops_to_a_hub(&self) -> Option<u64> {
        self.nearest_hub.or((!self.frontier.is_empty()).then_some(self.layers))
    }

    /// Counts what it holds, and so many contacts that it is about to read. Those are copied once on their way.
    async fn charge_for(&mut self, contacts: usize) -> Result<()> {
        let held = self.parents.len() * REACHED_BYTES + self.frontier.len() * result_bytes(self.pin);
        self.charge.set(held + contacts * REACHED_BYTES.max(2 * size_of::<Contact>())).await
    }

    /// The next layer, in the order of the parents and then of the ids.
    async fn expand(&mut self, budget: &mut usize) -> Result<Vec<VertexId>> {
        let excess =
            || format!("the walk reads over {CONTACTS_MAX} contacts; ask for fewer hops or a lower max_degree");
        *budget = budget.checked_sub(self.frontier_contacts).ok_or_else(|| QueryError::TooLarge(excess()))?;
        self.charge_for(self.frontier_contacts).await?;
        let pages = self.pin.contacts(&Vec::from_iter(&self.frontier), 0, CONTACTS_MAX).await?;
        let mut layer = Vec::new();
        for (vertex, page) in self.frontier.iter().zip(pages) {
            for contact in page.contacts {
                if self.parents.try_insert(contact.id, Some(vertex.id)).is_ok() {
                    layer.push(contact.id);
                }
            }
        }
        Ok(layer)
    }

    /// From a vertex that it has reached to its origin.
    fn way_back(&self, vertex: VertexId) -> impl Iterator<Item = VertexId> {
        std::iter::successors(Some(vertex), |vertex| self.parents[vertex])
    }
}
