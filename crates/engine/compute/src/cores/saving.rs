//! Either core's graph on its way into a checkpoint, and out of one.

use tidewater_graph::{Encoder, Graph};
use tidewater_host::{Lanes, Runtime};
use tidewater_lanes::{BaseEncoder, Loading, Store, VertexRef};
use tidewater_model::format::FormatError;
use tidewater_model::{Rank, Window};

use super::CoreKind;

/// A graph as it was at a barrier, which is encoded in the background as its parts are asked for.
pub struct Base {
    rank: Rank,
    slot_count: usize,
    /// `None` only while it is on another thread.
    stage: Option<Stage>,
}

enum Stage {
    Pinned(Box<Graph>, usize),
    Paged(Box<Encoder>),
    Lanes(Box<BaseEncoder>),
}

/// What one step of encoding has made.
pub struct Encoded {
    /// The parts that have become full.
    pub parts: Vec<Vec<u8>>,
    /// How long a background thread has worked on them.
    pub took: std::time::Duration,
    /// Whether they have activities, which take no less memory in a part than in the graph.
    pub is_of_activities: bool,
}

impl Base {
    /// That of a pinned view, in parts of about `part_bytes`.
    pub fn of_graph(graph: Graph, part_bytes: usize) -> Self {
        let (rank, slot_count) = (graph.rank(), graph.index().slot_count() as usize);
        Self { rank, slot_count, stage: Some(Stage::Pinned(Box::new(graph), part_bytes)) }
    }

    /// That of a committed store, which must then be [served](Store::serve).
    pub fn of_store(store: &mut Store, part_bytes: usize) -> Self {
        let encoder = Box::new(BaseEncoder::new(store, part_bytes));
        Self { rank: store.rank(), slot_count: store.used_count(), stage: Some(Stage::Lanes(encoder)) }
    }

    /// Whose it is.
    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// About how many vertices and mirrors it has.
    pub fn slot_count(&self) -> usize {
        self.slot_count
    }

    /// Encodes a little more. `None` once all parts have been given.
    pub async fn step(&mut self, runtime: &(dyn Runtime + 'static)) -> Option<Encoded> {
        let (mut answer, mut is_of_activities) = (None, false);
        match self.stage.as_ref()? {
            Stage::Pinned(..) => {}
            Stage::Paged(encoder) => is_of_activities = encoder.has_given_all_edges(),
            Stage::Lanes(encoder) => {
                let request = encoder.request()?;
                is_of_activities = request.wanted.stored;
                answer = Some(encoder.snapshot().ask(request));
            }
        }
        let answer = futures::future::OptionFuture::from(answer).await;
        let (mut stage, began) = (self.stage.take()?, runtime.now());
        let work = move || {
            let parts = match &mut stage {
                Stage::Pinned(graph, part_bytes) => {
                    stage = Stage::Paged(Box::new(std::mem::take(&mut **graph).into_parts(*part_bytes)));
                    Some(Vec::new())
                }
                Stage::Paged(encoder) => encoder.next().map(|part| vec![part]),
                Stage::Lanes(encoder) => answer.map(|answer| encoder.add(&answer.finish())),
            };
            (stage, parts)
        };
        let (stage, parts) = runtime.offload(work).await;
        self.stage = Some(stage);
        Some(Encoded { parts: parts?, took: runtime.now() - began, is_of_activities })
    }

    /// Then, the [seal](tidewater_lanes::Counts::seal) of what is in them.
    pub fn seal(&self) -> Option<u64> {
        match self.stage.as_ref()? {
            Stage::Pinned(..) => None,
            Stage::Paged(encoder) => Some(encoder.seal()),
            Stage::Lanes(encoder) => encoder.seal(),
        }
    }
}

/// Which kind of graph to make of a checkpoint.
#[derive(Clone, Default)]
pub enum Shape {
    /// One that is copied on write.
    #[default]
    Paged,
    /// One in these lanes, with this window.
    Lanes(Lanes, Option<Window>),
}

/// A graph whose base has been read, as of the last delta that has been replayed.
pub struct Replaying(Unchecked);

enum Unchecked {
    Paged(Box<Graph>),
    Lanes(Loading),
}

/// A graph that has been loaded and checked.
#[allow(missing_docs)]
pub enum Loaded {
    Paged(Box<Graph>),
    Lanes(Store),
}

impl Shape {
    /// What a worker's core takes.
    pub fn of(kind: CoreKind, peers: &crate::exchange::Peers) -> Self {
        match kind {
            CoreKind::Paged => Self::Paged,
            CoreKind::Lanes => Self::Lanes(peers.lanes().clone(), peers.epoch().settings.window.map(Window::new)),
        }
    }

    /// One worker's share of the empty graph.
    pub fn empty(&self, rank: Rank) -> Loaded {
        match self {
            Self::Paged => Loaded::Paged(Box::new(Graph::new(rank))),
            Self::Lanes(lanes, window) => Loaded::Lanes(Store::new(rank, lanes.count(), *window)),
        }
    }

    /// Reads a base, whichever core has saved it. It asks for each part only once it has dropped the one before.
    pub fn read(&self, parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Replaying, FormatError> {
        Ok(Replaying(match self {
            Self::Paged => Unchecked::Paged(Box::new(Graph::from_parts(parts)?)),
            Self::Lanes(lanes, window) => Unchecked::Lanes(Loading::of_base(parts, lanes, *window)?),
        }))
    }
}

impl Replaying {
    /// About how many vertices and mirrors it has.
    pub fn slot_count(&self) -> usize {
        match &self.0 {
            Unchecked::Paged(graph) => graph.index().slot_count() as usize,
            Unchecked::Lanes(loading) => loading.used_count(),
        }
    }

    /// Does again what some bytes of a delta record, which may end within an entry. Returns how many the whole ones took.
    pub fn replay_start_of(&mut self, bytes: &[u8]) -> usize {
        match &mut self.0 {
            Unchecked::Paged(graph) => graph.replay_start_of(bytes),
            Unchecked::Lanes(loading) => loading.replay_start_of(bytes),
        }
    }

    /// The graph, if the worker of this rank could have held it.
    pub fn finish(self, rank: Rank) -> Result<Loaded, FormatError> {
        Ok(match self.0 {
            Unchecked::Paged(graph) => Loaded::Paged(Box::new(graph.checked(rank)?)),
            Unchecked::Lanes(loading) => Loaded::Lanes(loading.finish(rank)?),
        })
    }
}

impl Loaded {
    /// Fits it to the worker `rank` of a later epoch, given each mirror's new owner. Nothing is a hub afterwards.
    pub fn reassign(&mut self, rank: Rank, new_owner: impl Fn(VertexRef) -> Rank) {
        match self {
            Self::Paged(graph) => graph.reassign(rank, new_owner),
            Self::Lanes(store) => store.reassign(rank, new_owner),
        }
    }

    /// The store that [`Shape::Lanes`] has made.
    pub fn into_store(self) -> Store {
        match self {
            Self::Lanes(store) => store,
            Self::Paged(_) => unreachable!("it was read into lanes"),
        }
    }

    /// The graph that [`Shape::Paged`] has made.
    pub fn into_graph(self) -> Graph {
        match self {
            Self::Paged(graph) => *graph,
            Self::Lanes(_) => unreachable!("it was read as a paged graph"),
        }
    }
}
