//! Which vertices, of the whole graph, may be in triangles.

use tidewater_model::VertexId;
use tidewater_model::hash::Map;

use super::presence::Presence;

/// Every worker lists all the vertices that have too many neighbours, of which there is at most one for every 512 edge
/// pairs. Whether a vertex is a hub would not do: that lags behind its degree, and depends on its past.
#[derive(Default)]
pub(super) struct Eligibility(Map<VertexId, Presence>);

impl Eligibility {
    /// When a vertex has few enough neighbours.
    #[inline]
    pub(super) fn of(&self, id: VertexId) -> Presence {
        self.0.get(&id).copied().unwrap_or(Presence::Kept)
    }

    /// A vertex has crossed the limit in this superstep.
    pub(super) fn note(&mut self, id: VertexId, change: Presence) {
        self.0.insert(id, change);
    }

    /// What is so now becomes what was so before.
    pub(super) fn settle(&mut self, crossed: impl Iterator<Item = VertexId>) {
        for id in crossed {
            match self.of(id) {
                Presence::Gone => self.0.insert(id, Presence::Never),
                _ => self.0.remove(&id),
            };
        }
    }
}
