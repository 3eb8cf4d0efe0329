//! What every contender is given: a graph, and then phases of equal batches of changes.

use std::fs;
use std::path::Path;

use anyhow::Result;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewater_model::hash::mix;
use tidewater_model::{Change, Edge, VertexId};
use tidewater_workload::{Share, World};

pub const ROUNDS: usize = 10;

/// How many changes a batch has, and how many such batches there are.
pub const PHASES: [(usize, usize); 3] = [(500, 40), (5_000, 20), (50_000, 6)];

/// A vertex's place in the order of ids. The peers work on these, which are half the size and need no lookup.
pub type Rank = u32;

/// An edge, and +1 or -1.
pub type Delta = ((Rank, Rank), i32);

#[derive(Serialize, Deserialize)]
pub struct Task {
    /// By rank.
    pub ids: Vec<VertexId>,
    pub base: Vec<(Rank, Rank)>,
    /// Batches by phase. Every change adds or removes an edge.
    pub phases: Vec<Vec<Vec<Delta>>>,
}

impl Task {
    pub fn generate(world: &World) -> Self {
        let base: Vec<_> = world.base(Share::WHOLE).map(|edge| (edge.src, edge.dst)).collect();
        let changes = world.changes(Share::WHOLE).filter_map(|change| match change {
            Change::Insert(Edge { src, dst, .. }) => Some(((src, dst), 1)),
            Change::Expire { src, dst } => Some(((src, dst), -1)),
            Change::Flag(_) | Change::Unflag(_) | Change::Clear(_) => None,
        });
        let changes: Vec<_> = changes.take(PHASES.iter().map(|(size, count)| size * count).sum()).collect();

        let edges = base.iter().chain(changes.iter().map(|(edge, _)| edge));
        let mut ids: Vec<_> = edges.flat_map(|&(src, dst)| [src, dst]).collect();
        ids.par_sort_unstable();
        ids.dedup();
        let ranks = |(src, dst)| (rank(&ids, src), rank(&ids, dst));
        let mut deltas = changes.into_iter().map(|(edge, sign)| (ranks(edge), sign));
        let phases = PHASES.map(|(size, count)| (0..count).map(|_| deltas.by_ref().take(size).collect()).collect());
        Self { base: base.into_par_iter().map(ranks).collect(), phases: phases.into(), ids }
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(fs::write(path, postcard::to_stdvec(self)?)?)
    }

    pub fn open(path: &Path) -> Result<Self> {
        Ok(postcard::from_bytes(&fs::read(path)?)?)
    }
}

pub fn rank(ids: &[VertexId], id: VertexId) -> Rank {
    ids.partition_point(|&other| other < id) as Rank
}

/// One vertex's part of a digest of all labels, which is the wrapping sum of these.
pub fn digest(vertex: Rank, label: Rank) -> u64 {
    mix(u64::from(vertex) << 32 | u64::from(label))
}
