//! What a plan comes to on one worker.

use tidewater_graph::IdIndex;
use tidewater_model::hash::below;
use tidewater_model::{Rank, VertexId};

/// A vertex's place in the order of its part, as a share of [`Turn::MAX`]. A cluster's vertices have neighbouring turns.
pub(super) type Turn = u16;

/// Which of so many shares of its home a vertex is in. Any even spread would do.
#[inline]
pub fn share_of(id: VertexId, shares: usize) -> usize {
    below(id.wrapping_mul(0x9E37_79B9_7F4A_7C15), shares)
}

/// The vertices of one partitioner.
pub(super) struct Share {
    pub index: IdIndex,
    pub owners: Vec<u16>,
    pub turns: Vec<Turn>,
}

/// Where the vertices whose home is this worker should go.
pub struct Hints {
    shares: Vec<Share>,
    cut_edges: u64,
    is_whole: bool,
}

impl Hints {
    pub(super) fn new(share: Share, cut_edges: u64, is_whole: bool) -> Self {
        Self { shares: vec![share], cut_edges, is_whole }
    }

    /// With those of the same worker's next share. They can be asked once all shares have been joined.
    pub fn join(mut self, next: Self) -> Self {
        self.shares.extend(next.shares);
        self
    }

    /// The worker that should own a vertex, if the partitioner saw it.
    pub fn owner(&self, id: VertexId) -> Option<Rank> {
        let Share { index, owners, .. } = &self.shares[share_of(id, self.shares.len())];
        index.slot(id).map(|slot| owners[slot as usize].into())
    }

    /// How many vertices it has.
    pub fn vertices(&self) -> usize {
        self.shares.iter().map(|share| share.owners.len()).sum()
    }

    /// About how many edges all workers' hints together would cut.
    pub fn cut_edges(&self) -> u64 {
        self.cut_edges
    }

    /// Whether every worker had room for all of its edges.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// Each vertex with its worker, in the order in which they should move. Every stretch has the same mix of workers,
    /// so none is swamped. Every home comes to a cluster at about the same point, so its edges leave the cut at once.
    pub fn into_interleaved(self, workers: usize) -> impl Iterator<Item = (VertexId, Rank)> + Send {
        const STRETCHES: usize = 1 << 12;
        let (mut order, shares) = (Vec::with_capacity(self.vertices()), self.shares);
        let count = shares.len() as u32;
        let locate = move |vertex: u32| ((vertex % count) as usize, vertex / count);
        let mut queues = vec![Vec::new(); workers];
        for (share, number) in shares.iter().zip(0..) {
            let vertices =
                share.owners.iter().zip(0..).map(|(&owner, slot)| (usize::from(owner), slot * count + number));
            vertices.for_each(|(owner, vertex)| queues[owner].push(vertex));
        }
        let turn = |(share, slot): (usize, u32)| shares[share].turns[slot as usize];
        queues.iter_mut().for_each(|queue| queue.sort_by_cached_key(|&vertex| turn(locate(vertex))));
        for stretch in 0..STRETCHES {
            for queue in &queues {
                let start_of = |stretch| queue.len() * stretch / STRETCHES;
                order.extend_from_slice(&queue[start_of(stretch)..start_of(stretch + 1)]);
            }
        }
        let hint = move |(share, slot): (usize, u32)| {
            (shares[share].index.id(slot), shares[share].owners[slot as usize].into())
        };
        order.into_iter().map(locate).map(hint)
    }
}
