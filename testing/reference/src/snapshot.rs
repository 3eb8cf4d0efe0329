//! One state of the graph as sorted arrays, with vertices numbered in order of id.

use std::collections::BTreeMap;

use rayon::prelude::*;
use tidewater_model::{ActivityContents, Edge, Mark, MarkNote, Time, VertexId};

/// Less work than this stays on the calling thread, which keeps tiny graphs cheap.
const ITEMS_PER_TASK_MIN: usize = 4096;

/// One state of the graph. Programs give their results in the order of [`Snapshot::vertices`].
#[derive(Clone, Debug)]
pub struct Snapshot {
    vertices: Vec<VertexId>,
    edges: Vec<Edge>,
    flagged: Vec<bool>,
    cleared: Vec<bool>,
    /// In order of vertex. Those of vertex `v` are at `starts[v]..starts[v + 1]`.
    contacts: Vec<Contact>,
    starts: Vec<usize>,
    window: Option<Time>,
    activities: BTreeMap<VertexId, ActivityContents>,
    marks: BTreeMap<VertexId, Mark>,
    notes: BTreeMap<VertexId, MarkNote>,
}

/// What passes between a vertex and one other. A weight of 0 means that there is no edge that way.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Contact {
    vertex: u32,
    other: u32,
    pub weight_out: u32,
    pub weight_in: u32,
}

impl Contact {
    pub fn other(&self) -> usize {
        self.other as usize
    }
}

impl Snapshot {
    /// The edges must be in order. Those who are `standing` are vertices even without any.
    pub(crate) fn new(
        edges: Vec<Edge>,
        marks: &BTreeMap<VertexId, Mark>,
        standing: impl Iterator<Item = VertexId>,
    ) -> Self {
        let flagged = marks.iter().filter(|(_, mark)| **mark == Mark::Flagged).map(|(&id, _)| id);
        let mut vertices = in_parallel(edges.len(), |index| edges[index].dst);
        vertices.extend(edges.chunk_by(|one, next| one.src == next.src).map(|calls| calls[0].src).chain(flagged));
        vertices.extend(standing);
        vertices.par_sort_unstable();
        vertices.dedup();
        vertices.shrink_to_fit();
        assert!(u32::try_from(vertices.len()).is_ok(), "too many vertices for one machine");

        let number = |id| vertices.partition_point(|&other| other < id) as u32;
        let mut contacts = in_parallel(edges.len(), |index| {
            let edge = edges[index];
            let (src, dst) = (number(edge.src), number(edge.dst));
            [
                Contact { vertex: src, other: dst, weight_out: edge.weight, weight_in: 0 },
                Contact { vertex: dst, other: src, weight_out: 0, weight_in: edge.weight },
            ]
        })
        .into_flattened();
        contacts.par_sort_unstable_by_key(|contact| (contact.vertex, contact.other));
        contacts.dedup_by(|later, kept| {
            let same = (later.vertex, later.other) == (kept.vertex, kept.other);
            if same {
                kept.weight_out += later.weight_out;
                kept.weight_in += later.weight_in;
            }
            same
        });

        let starts = in_parallel(vertices.len() + 1, |v| contacts.partition_point(|at| (at.vertex as usize) < v));
        let [flagged, cleared] =
            [Mark::Flagged, Mark::Cleared].map(|mark| vertices.iter().map(|id| marks.get(id) == Some(&mark)).collect());
        Self {
            vertices,
            edges,
            flagged,
            cleared,
            contacts,
            starts,
            window: None,
            activities: BTreeMap::new(),
            marks: marks.clone(),
            notes: BTreeMap::new(),
        }
    }

    /// The same graph, whose callers have these activities over a window of this length.
    pub fn with_activities(self, window: Option<Time>, activities: BTreeMap<VertexId, ActivityContents>) -> Self {
        Self { window, activities, ..self }
    }

    /// The window's length, if there is one.
    pub fn window(&self) -> Option<Time> {
        self.window
    }

    pub(crate) fn with_notes(self, notes: BTreeMap<VertexId, MarkNote>) -> Self {
        Self { notes, ..self }
    }

    /// The notes of the marks that records have set.
    pub fn notes(&self) -> &BTreeMap<VertexId, MarkNote> {
        &self.notes
    }

    /// Every mark, even of a number that is no vertex, by ascending id, with the checksum of its note, or 0 without a note.
    pub fn exported_marks(&self) -> impl Iterator<Item = (VertexId, (Mark, u64))> {
        self.marks.iter().map(|(&id, &mark)| (id, (mark, self.notes.get(&id).map_or(0, MarkNote::checksum))))
    }

    /// Each caller's activity. A caller whose edges have been expired is no vertex, and may still have one.
    pub fn activities(&self) -> &BTreeMap<VertexId, ActivityContents> {
        &self.activities
    }

    /// The rows of `export activity`, by ascending id.
    pub fn exported_activities(&self) -> impl Iterator<Item = (VertexId, [u64; 8])> {
        self.activities.iter().map(|(&id, activity)| (id, crate::activity_totals(activity)))
    }

    /// The ends of the edges, the flagged ids and the callers of forgotten numbers who have tallies, ascending.
    pub fn vertices(&self) -> &[VertexId] {
        &self.vertices
    }

    /// The edges, by source and then by destination.
    pub fn edges(&self) -> &[Edge] {
        &self.edges
    }

    /// Whether each vertex is flagged.
    pub fn flagged(&self) -> &[bool] {
        &self.flagged
    }

    /// Whether each vertex is cleared.
    pub fn cleared(&self) -> &[bool] {
        &self.cleared
    }

    pub(crate) fn contacts(&self, vertex: usize) -> &[Contact] {
        &self.contacts[self.starts[vertex]..self.starts[vertex + 1]]
    }

    /// One synchronous round: a value for every vertex.
    pub(crate) fn for_each_vertex<T: Send>(&self, value: impl Fn(usize) -> T + Send + Sync) -> Vec<T> {
        in_parallel(self.vertices.len(), value)
    }
}

fn in_parallel<T: Send>(count: usize, value: impl Fn(usize) -> T + Send + Sync) -> Vec<T> {
    (0..count).into_par_iter().with_min_len(ITEMS_PER_TASK_MIN).map(value).collect()
}
