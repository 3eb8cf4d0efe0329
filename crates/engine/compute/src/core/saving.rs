//! A store on its way into a checkpoint, and out of one.

use tidewater_exchange::Peers;
use tidewater_host::{Lanes, Runtime};
use tidewater_lanes::{BaseEncoder, Loading, Store};
use tidewater_model::format::FormatError;
use tidewater_model::{Rank, Window};

/// A graph as it was at a barrier, which is encoded in the background as its parts are asked for.
pub struct Base {
    rank: Rank,
    slot_count: usize,
    /// `None` only while it is on another thread.
    encoder: Option<Box<BaseEncoder>>,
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
    /// That of a committed store, in parts of about `part_bytes`. The store must then be [served](Store::serve).
    pub fn of(store: &mut Store, part_bytes: usize) -> Self {
        let encoder = Some(Box::new(BaseEncoder::new(store, part_bytes)));
        Self { rank: store.rank(), slot_count: store.used_count(), encoder }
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
        let request = self.encoder.as_ref()?.request()?;
        let is_of_activities = request.wanted.stored;
        let asked = self.encoder.as_ref()?.snapshot().ask(request);
        let answer = asked.await;
        let (mut encoder, began) = (self.encoder.take()?, runtime.now());
        let (parts, encoder) = runtime.offload(move || (encoder.add(&answer.finish()), encoder)).await;
        self.encoder = Some(encoder);
        Some(Encoded { parts, took: runtime.now() - began, is_of_activities })
    }

    /// Then, the [seal](tidewater_lanes::Counts::seal) of what is in them.
    pub fn seal(&self) -> Option<u64> {
        self.encoder.as_ref()?.seal()
    }
}

/// What a store is made with, besides its contents.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct Shape {
    pub lanes: Lanes,
    pub window: Option<Window>,
}

impl Shape {
    /// That of a worker's own.
    pub fn of(peers: &Peers) -> Self {
        Self { lanes: peers.lanes().clone(), window: peers.epoch().settings.window.map(Window::new) }
    }

    /// One worker's share of the empty graph.
    pub fn empty(&self, rank: Rank) -> Store {
        Store::new(rank, self.lanes.count(), self.window)
    }

    /// Reads a base. It holds only a few parts at a time.
    pub fn read(&self, parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Loading, FormatError> {
        Loading::of_base(parts, &self.lanes, self.window)
    }
}
