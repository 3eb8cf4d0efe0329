//! How many neighbours the two ends of each edge pair have in common.

use tidewater_model::VertexId;

use crate::Snapshot;

/// A vertex that more neighbours than this have called is in no triangle.
pub(crate) const CALLERS_MAX: usize = 64;

/// Whether the vertex at this position may be in triangles.
pub(crate) fn is_small(graph: &Snapshot, vertex: usize, degree_max: usize) -> bool {
    let contacts = graph.contacts(vertex);
    contacts.len() <= degree_max && contacts.iter().filter(|it| it.weight_in > 0).count() <= CALLERS_MAX
}

/// A count for each edge pair of one [`Snapshot`], as programs see it: 255 stands for that many or more.
#[derive(Clone, Debug)]
pub struct CommonNeighbours<'a> {
    graph: &'a Snapshot,
    by_vertex: Vec<Vec<u8>>,
}

/// Counts the triangles that each edge pair is in, in any direction. Vertices with more than 64 callers or `degree_max`
/// neighbours are in none.
///
/// ```
/// use tidewater_model::{Change, Edge};
/// use tidewater_reference::{Graph, common_neighbours};
///
/// let mut graph = Graph::new(None);
/// for (src, dst) in [(1, 2), (2, 3), (3, 1), (3, 4)] {
///     graph.change(Change::Insert(Edge { src, dst, weight: 1, time: 0 }));
/// }
/// let graph = graph.snapshot();
/// let common = common_neighbours(&graph, 64);
/// assert_eq!([common.between(2, 1), common.between(3, 4), common.between(1, 4)], [Some(1), Some(0), None]);
/// ```
pub fn common_neighbours(graph: &Snapshot, degree_max: usize) -> CommonNeighbours<'_> {
    let neighbours = |v: usize| graph.contacts(v).iter().map(|contact| contact.other());
    let small = graph.for_each_vertex(|v| is_small(graph, v, degree_max));
    let is_small = |v: usize| small[v];
    let count = |u: usize, v: usize| {
        let is_shared = |w: &usize| neighbours(v).any(|other| other == *w);
        let third_corners = neighbours(u).filter(is_shared).filter(|&w| is_small(w));
        if is_small(u) && is_small(v) { third_corners.count().min(255) as u8 } else { 0 }
    };
    CommonNeighbours { graph, by_vertex: graph.for_each_vertex(|u| neighbours(u).map(|v| count(u, v)).collect()) }
}

impl CommonNeighbours<'_> {
    /// The counts at the vertex that has this position in [`Snapshot::vertices`], by its neighbours' ascending ids.
    pub fn of(&self, vertex: usize) -> &[u8] {
        &self.by_vertex[vertex]
    }

    /// The count for two vertices, if they are neighbours.
    pub fn between(&self, id: VertexId, other: VertexId) -> Option<u8> {
        let number = |id| self.graph.vertices().binary_search(&id).ok();
        let (vertex, other) = number(id).zip(number(other))?;
        position(self.graph, vertex, other).map(|position| self.of(vertex)[position])
    }
}

fn position(graph: &Snapshot, vertex: usize, other: usize) -> Option<usize> {
    graph.contacts(vertex).binary_search_by_key(&other, |contact| contact.other()).ok()
}
