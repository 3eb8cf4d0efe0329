//! What readers see of a pinned graph, whichever core holds it.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_graph::SealedGraph;
use tidewater_lanes::{Answer, Clock, EdgePair, Excerpt, Request, Slot, Snapshot};
use tidewater_model::{Activity, Mark, MarkNote, VertexId, Weights};

/// A graph that is held still.
pub enum HeldGraph {
    /// Any thread can read it.
    Paged(Box<SealedGraph>),
    /// Readers get excerpts of it, when the computing thread has time.
    Lanes(Snapshot),
}

/// What has been fetched of a graph for one question. It is empty if the question needs nothing fetched.
#[derive(Default)]
pub struct Fetched(Option<Result<Arc<Excerpt>, Box<Answer>>>);

/// The last excerpt of a pin that later questions are likely to need again: a stretch of an export, or a hub.
#[derive(Default)]
pub(super) struct LastExcerpt(Mutex<Option<Arc<Excerpt>>>);

impl LastExcerpt {
    /// Asks at once, unless this has the answer.
    pub(super) fn fetch(&self, graph: &HeldGraph, request: Option<Request>) -> impl Future<Output = Fetched> + use<> {
        let (mut cached, mut asked) = (None, None);
        if let (HeldGraph::Lanes(snapshot), Some(request)) = (graph, request) {
            cached = self.0.lock().clone().filter(|last| serves(last, &request));
            asked = cached.is_none().then(|| snapshot.ask(request));
        }
        async move {
            match asked {
                Some(asked) => Fetched(Some(Err(Box::new(asked.await)))),
                None => Fetched(cached.map(Ok)),
            }
        }
    }

    /// The excerpt in what has been fetched. This may take a while.
    pub(super) fn open(&self, fetched: Fetched, is_kept: impl FnOnce(&Excerpt) -> bool) -> Option<Arc<Excerpt>> {
        Some(fetched.0?.unwrap_or_else(|answer| {
            let excerpt = Arc::new(answer.finish());
            if is_kept(&excerpt) {
                *self.0.lock() = Some(Arc::clone(&excerpt));
            }
            excerpt
        }))
    }
}

/// Whether an excerpt has at least the start of what a request asks for, and all of it if that has no limit.
pub(super) fn serves(excerpt: &Excerpt, request: &Request) -> bool {
    let Request { vertices, wanted, first, items_max } = request;
    let has_start = excerpt.request().first <= *first && excerpt.next().is_none_or(|next| *first < next);
    let has_enough = *items_max < usize::MAX || excerpt.next().is_none();
    has_start && has_enough && *wanted == excerpt.request().wanted && *vertices == excerpt.request().vertices
}

/// How a [`PinnedGraph`] names a vertex.
pub(super) type Vertex = u32;

/// A whole graph, or an excerpt. A vertex's *position* is its slot, or its place in a list of ids that was asked about.
pub(super) trait PinnedGraph {
    /// One neighbour of a vertex.
    type Other: Copy;

    fn clock(&self) -> Clock;
    /// The first position that it knows nothing of, if there are any such.
    fn horizon(&self) -> Option<u32>;
    /// The owned vertices in some slots, with those.
    fn owned_in(&self, slots: std::ops::Range<Slot>) -> impl Iterator<Item = (Slot, Vertex)>;
    /// A vertex of the list, owned or mirrored.
    fn listed(&self, position: u32, id: VertexId) -> Option<Vertex>;
    /// Goes through some vertices whose neighbours are about to be read.
    fn prefetching(&self, vertices: &[Vertex]) -> impl Iterator<Item = Vertex>;

    fn id(&self, vertex: Vertex) -> VertexId;
    fn owns(&self, vertex: Vertex) -> bool;
    fn mark(&self, vertex: Vertex) -> Option<Mark>;
    fn mark_note(&self, vertex: Vertex) -> Option<MarkNote>;
    fn activity_bytes(&self, vertex: Vertex) -> &[u8];
    fn degree(&self, vertex: Vertex) -> usize;
    fn in_degree(&self, vertex: Vertex) -> u32;
    fn neighbours(&self, vertex: Vertex) -> impl Iterator<Item = (Self::Other, Weights)>;
    /// The same with the times of the calls.
    fn edge_pairs(&self, vertex: Vertex) -> impl Iterator<Item = (Self::Other, EdgePair)>;
    fn other_id(&self, other: Self::Other) -> VertexId;
    /// The edges with one neighbour, and their count of common neighbours.
    fn tie(&self, vertex: Vertex, other: Self::Other) -> (EdgePair, u8);
    /// The edges with any vertex.
    fn edges_with(&self, vertex: Vertex, id: VertexId) -> EdgePair;

    /// Whether some vertices that have just been read are as they were written. An excerpt was checked as it was made.
    fn are_whole(&self, _vertices: impl Iterator<Item = Vertex>) -> bool {
        true
    }

    /// The same for one stretch of slots, which must begin where the last ended.
    fn is_stretch_whole(&self, _slots: std::ops::Range<Slot>) -> bool {
        true
    }

    /// The same for all marks.
    fn are_marks_whole(&self) -> bool {
        true
    }

    /// Whether it has an edge or a flag.
    #[inline]
    fn exists(&self, vertex: Vertex) -> bool {
        self.degree(vertex) > 0 || self.mark(vertex) == Some(Mark::Flagged)
    }

    #[inline]
    fn activity(&self, vertex: Vertex) -> Activity<'_> {
        match (self.activity_bytes(vertex), self.clock().window) {
            (bytes @ [_, ..], Some(window)) => Activity::new(self.id(vertex), window, bytes),
            _ => Activity::default(),
        }
    }
}

impl PinnedGraph for Excerpt {
    /// Its id, and its position among the ties.
    type Other = (VertexId, usize);

    fn clock(&self) -> Clock {
        Excerpt::clock(self)
    }

    fn horizon(&self) -> Option<u32> {
        self.next()
    }

    fn owned_in(&self, slots: std::ops::Range<Slot>) -> impl Iterator<Item = (Slot, Vertex)> {
        let [first, end] =
            [slots.start, slots.end].map(|slot| self.vertices().partition_point(|it| it.position < slot));
        (first..end).map(|vertex| (self.vertices()[vertex].position, vertex as Vertex))
    }

    fn listed(&self, position: u32, _id: VertexId) -> Option<Vertex> {
        self.vertices().binary_search_by_key(&position, |it| it.position).ok().map(|vertex| vertex as Vertex)
    }

    fn prefetching(&self, vertices: &[Vertex]) -> impl Iterator<Item = Vertex> {
        vertices.iter().copied()
    }

    #[inline]
    fn id(&self, vertex: Vertex) -> VertexId {
        self.vertices()[vertex as usize].head.id()
    }

    fn owns(&self, vertex: Vertex) -> bool {
        self.vertices()[vertex as usize].head.is_owned()
    }

    fn mark(&self, vertex: Vertex) -> Option<Mark> {
        self.vertices()[vertex as usize].head.mark()
    }

    fn mark_note(&self, vertex: Vertex) -> Option<MarkNote> {
        MarkNote::unpack(self.stored(&self.vertices()[vertex as usize]))
    }

    fn activity_bytes(&self, vertex: Vertex) -> &[u8] {
        MarkNote::split(self.stored(&self.vertices()[vertex as usize])).1
    }

    fn degree(&self, vertex: Vertex) -> usize {
        self.vertices()[vertex as usize].degrees.all as usize
    }

    fn in_degree(&self, vertex: Vertex) -> u32 {
        self.vertices()[vertex as usize].degrees.incoming
    }

    #[inline]
    fn neighbours(&self, vertex: Vertex) -> impl Iterator<Item = (Self::Other, Weights)> {
        let (ids, ties) =
            (self.neighbour_ids(&self.vertices()[vertex as usize]), self.ties(&self.vertices()[vertex as usize]));
        (0..ids.len()).map(move |at| ((ids[at], at), ties.weights(at)))
    }

    #[inline]
    fn edge_pairs(&self, vertex: Vertex) -> impl Iterator<Item = (Self::Other, EdgePair)> {
        let (ids, ties) =
            (self.neighbour_ids(&self.vertices()[vertex as usize]), self.ties(&self.vertices()[vertex as usize]));
        (0..ids.len()).map(move |at| ((ids[at], at), ties.edge_pair(at)))
    }

    #[inline]
    fn other_id(&self, (id, _): Self::Other) -> VertexId {
        id
    }

    fn tie(&self, vertex: Vertex, (_, at): Self::Other) -> (EdgePair, u8) {
        let ties = self.ties(&self.vertices()[vertex as usize]);
        (ties.edge_pair(at), ties.ties.get(at).common())
    }

    fn edges_with(&self, vertex: Vertex, id: VertexId) -> EdgePair {
        let at = self.neighbour_ids(&self.vertices()[vertex as usize]).iter().position(|&it| it == id);
        at.map(|at| self.ties(&self.vertices()[vertex as usize]).edge_pair(at)).unwrap_or_default()
    }
}

impl PinnedGraph for SealedGraph {
    type Other = Slot;

    #[inline]
    fn clock(&self) -> Clock {
        (**self).clock()
    }

    fn horizon(&self) -> Option<u32> {
        None
    }

    fn owned_in(&self, slots: std::ops::Range<Slot>) -> impl Iterator<Item = (Slot, Slot)> {
        let slots = slots.start..slots.end.min(self.index().slot_count());
        slots.filter(|&slot| (**self).owns(slot)).map(|slot| (slot, slot))
    }

    fn listed(&self, _position: u32, id: VertexId) -> Option<Slot> {
        self.index().slot(id)
    }

    fn prefetching(&self, slots: &[Vertex]) -> impl Iterator<Item = Vertex> {
        (**self).prefetching(slots, |slot| self.index().prefetch_id(slot))
    }

    #[inline]
    fn id(&self, slot: Slot) -> VertexId {
        (**self).id(slot)
    }

    fn owns(&self, slot: Slot) -> bool {
        (**self).owns(slot)
    }

    fn mark(&self, slot: Slot) -> Option<Mark> {
        (**self).mark(slot)
    }

    fn mark_note(&self, slot: Slot) -> Option<MarkNote> {
        (**self).mark_note(slot)
    }

    fn activity_bytes(&self, slot: Slot) -> &[u8] {
        (**self).activity_bytes(slot)
    }

    fn degree(&self, slot: Slot) -> usize {
        (**self).degree(slot)
    }

    fn in_degree(&self, slot: Slot) -> u32 {
        (**self).in_degree(slot)
    }

    #[inline]
    fn neighbours(&self, slot: Slot) -> impl Iterator<Item = (Slot, Weights)> {
        (**self).neighbours(slot)
    }

    #[inline]
    fn edge_pairs(&self, slot: Slot) -> impl Iterator<Item = (Slot, EdgePair)> {
        (**self).edge_pairs(slot).map(|neighbour| (neighbour.other, neighbour.edges))
    }

    #[inline]
    fn other_id(&self, other: Slot) -> VertexId {
        (**self).id(other)
    }

    fn tie(&self, slot: Slot, other: Slot) -> (EdgePair, u8) {
        (self.edge_pair(slot, other), self.common(slot, other))
    }

    fn edges_with(&self, slot: Slot, id: VertexId) -> EdgePair {
        self.index().slot(id).map(|other| self.edge_pair(slot, other)).unwrap_or_default()
    }

    fn are_whole(&self, slots: impl Iterator<Item = Vertex>) -> bool {
        SealedGraph::are_whole(self, slots)
    }

    fn is_stretch_whole(&self, slots: std::ops::Range<Slot>) -> bool {
        SealedGraph::is_stretch_whole(self, slots)
    }

    fn are_marks_whole(&self) -> bool {
        SealedGraph::are_marks_whole(self)
    }
}
