//! What readers see of a pinned graph.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_lanes::{Answer, Clock, EdgePair, Excerpt, Request, Slot, Snapshot};
use tidewater_model::{Activity, Mark, MarkNote, VertexId, Weights};

/// What has been fetched of a graph for one question. It is empty if the question needs nothing fetched.
#[derive(Default)]
pub struct Fetched(Option<Result<Arc<Excerpt>, Box<Answer>>>);

/// The last excerpt of a pin that later questions are likely to need again: a stretch of an export, or a hub.
#[derive(Default)]
pub(super) struct LastExcerpt(Mutex<Option<Arc<Excerpt>>>);

impl LastExcerpt {
    /// Asks at once, unless this has the answer.
    pub(super) fn fetch(&self, snapshot: &Snapshot, request: Option<Request>) -> impl Future<Output = Fetched> + use<> {
        let (mut cached, mut asked) = (None, None);
        if let Some(request) = request {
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

/// One neighbour of a vertex: its id, and its position among the ties.
pub(super) type Other = (VertexId, usize);

/// An excerpt, which was checked as it was made. A vertex's *position* is its slot, or its place in a list of ids that was
/// asked about.
#[derive(Clone, Copy)]
pub(super) struct PinnedGraph<'a>(pub &'a Excerpt);

impl PinnedGraph<'_> {
    pub(super) fn clock(&self) -> Clock {
        self.0.clock()
    }

    /// The first position that it knows nothing of, if there are any such.
    pub(super) fn horizon(&self) -> Option<u32> {
        self.0.next()
    }

    /// The owned vertices in some slots, with those.
    pub(super) fn owned_in(&self, slots: std::ops::Range<Slot>) -> impl Iterator<Item = (Slot, Vertex)> {
        let [first, end] =
            [slots.start, slots.end].map(|slot| self.0.vertices().partition_point(|it| it.position < slot));
        (first..end).map(|vertex| (self.0.vertices()[vertex].position, vertex as Vertex))
    }

    /// A vertex of the list, owned or mirrored.
    pub(super) fn listed(&self, position: u32) -> Option<Vertex> {
        self.0.vertices().binary_search_by_key(&position, |it| it.position).ok().map(|vertex| vertex as Vertex)
    }

    #[inline]
    pub(super) fn id(&self, vertex: Vertex) -> VertexId {
        self.0.vertices()[vertex as usize].head.id()
    }

    pub(super) fn owns(&self, vertex: Vertex) -> bool {
        self.0.vertices()[vertex as usize].head.is_owned()
    }

    pub(super) fn mark(&self, vertex: Vertex) -> Option<Mark> {
        self.0.vertices()[vertex as usize].head.mark()
    }

    pub(super) fn mark_note(&self, vertex: Vertex) -> Option<MarkNote> {
        MarkNote::unpack(self.0.stored(&self.0.vertices()[vertex as usize]))
    }

    pub(super) fn activity_bytes(&self, vertex: Vertex) -> &[u8] {
        MarkNote::split(self.0.stored(&self.0.vertices()[vertex as usize])).1
    }

    pub(super) fn degree(&self, vertex: Vertex) -> usize {
        self.0.vertices()[vertex as usize].degrees.all as usize
    }

    pub(super) fn in_degree(&self, vertex: Vertex) -> u32 {
        self.0.vertices()[vertex as usize].degrees.incoming
    }

    #[inline]
    pub(super) fn neighbours(&self, vertex: Vertex) -> impl Iterator<Item = (Other, Weights)> {
        let (ids, ties) = (
            self.0.neighbour_ids(&self.0.vertices()[vertex as usize]),
            self.0.ties(&self.0.vertices()[vertex as usize]),
        );
        (0..ids.len()).map(move |at| ((ids[at], at), ties.weights(at)))
    }

    /// The same with the times of the calls.
    #[inline]
    pub(super) fn edge_pairs(&self, vertex: Vertex) -> impl Iterator<Item = (Other, EdgePair)> {
        let (ids, ties) = (
            self.0.neighbour_ids(&self.0.vertices()[vertex as usize]),
            self.0.ties(&self.0.vertices()[vertex as usize]),
        );
        (0..ids.len()).map(move |at| ((ids[at], at), ties.edge_pair(at)))
    }

    /// The edges with one neighbour, and their count of common neighbours.
    pub(super) fn tie(&self, vertex: Vertex, (_, at): Other) -> (EdgePair, u8) {
        let ties = self.0.ties(&self.0.vertices()[vertex as usize]);
        (ties.edge_pair(at), ties.ties.get(at).common())
    }

    /// The edges with any vertex.
    pub(super) fn edges_with(&self, vertex: Vertex, id: VertexId) -> EdgePair {
        let at = self.0.neighbour_ids(&self.0.vertices()[vertex as usize]).iter().position(|&it| it == id);
        at.map(|at| self.0.ties(&self.0.vertices()[vertex as usize]).edge_pair(at)).unwrap_or_default()
    }

    /// Whether it has an edge, a flag or an activity that stands for edges. The excerpt must have what is stored.
    #[inline]
    pub(super) fn exists(&self, vertex: Vertex) -> bool {
        self.degree(vertex) > 0 || self.mark(vertex) == Some(Mark::Flagged) || self.activity(vertex).stands()
    }

    /// The same without what is stored, and so also if it is only remembered.
    pub(super) fn may_exist(&self, vertex: Vertex) -> bool {
        self.degree(vertex) > 0
            || self.mark(vertex) == Some(Mark::Flagged)
            || self.0.vertices()[vertex as usize].head.has_stored()
    }

    #[inline]
    pub(super) fn activity(&self, vertex: Vertex) -> Activity<'_> {
        match (self.activity_bytes(vertex), self.clock().window) {
            (bytes @ [_, ..], Some(window)) => Activity::new(self.id(vertex), window, bytes),
            _ => Activity::default(),
        }
    }
}
