//! What every contender is given: a graph, and then phases of equal batches of changes.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::Path;

use anyhow::Result;
use clap::ValueEnum;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewater_model::hash::mix;
use tidewater_model::{Change, Edge, VertexId};
use tidewater_workload::{Share, World};

use crate::plain::components;

pub const ROUNDS: usize = 10;

/// The search starts from the first vertex that calls so many others, as an ordinary subscriber does.
const SOURCE_DEGREE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
pub enum Algorithm {
    /// Ten rounds of label propagation
    Cdlp,
    /// Weakly connected components
    Wcc,
    /// Breadth-first search
    Bfs,
}

impl Algorithm {
    /// What ranks are in the order of. The lowest rank in a component is then the vertex that Tidewater names it after.
    fn order(self, id: VertexId) -> u64 {
        if self == Self::Wcc { !mix(id) } else { id }
    }

    /// One vertex's part of a digest of all results, which is the wrapping sum of these. A vertex that labels its own
    /// component has none, and nor has one that is not reached, so a peer need not know which vertices have edges.
    pub fn digest(self, vertex: Rank, result: u32) -> u64 {
        match self {
            Self::Wcc if result == vertex => 0,
            Self::Bfs if result == 0 || result == UNREACHED => 0,
            _ => mix(u64::from(vertex) << 32 | u64::from(result)),
        }
    }
}

pub const UNREACHED: u32 = u32::MAX;

/// How many changes a batch has, and how many such batches there are.
pub const PHASES: [(usize, usize); 3] = [(500, 40), (5_000, 20), (50_000, 6)];

/// A vertex's place in an order of ids. The peers work on these, which are half the size and need no lookup.
pub type Rank = u32;

/// An edge, and +1 or -1.
pub type Delta = ((Rank, Rank), i32);

#[derive(Serialize, Deserialize)]
pub struct Task {
    pub algorithm: Algorithm,
    /// Where a search starts.
    pub source: Rank,
    /// By rank.
    pub ids: Vec<VertexId>,
    pub base: Vec<(Rank, Rank)>,
    /// Batches by phase. Every change adds or removes an edge.
    pub phases: Vec<Vec<Vec<Delta>>>,
}

impl Task {
    pub fn generate(algorithm: Algorithm, world: &World) -> Self {
        let base: Vec<_> = world.base(Share::WHOLE).map(|edge| (edge.src, edge.dst)).collect();
        let changes = world.changes(Share::WHOLE).filter_map(|change| match change {
            Change::Insert(Edge { src, dst, .. }) => Some(((src, dst), 1)),
            Change::Expire { src, dst } => Some(((src, dst), -1)),
            _ => None,
        });
        let changes: Vec<_> = changes.take(PHASES.iter().map(|(size, count)| size * count).sum()).collect();

        let edges = base.iter().chain(changes.iter().map(|(edge, _)| edge));
        let mut ids: Vec<_> = edges.flat_map(|&(src, dst)| [src, dst]).collect();
        ids.par_sort_unstable_by_key(|&id| algorithm.order(id));
        ids.dedup();
        let mut task = Self { algorithm, source: 0, ids, base: Vec::new(), phases: Vec::new() };
        let ranks = |(src, dst)| (task.rank(src), task.rank(dst));
        let mut deltas = changes.into_iter().map(|(edge, sign)| (ranks(edge), sign));
        let phases = PHASES.map(|(size, count)| (0..count).map(|_| deltas.by_ref().take(size).collect()).collect());
        (task.base, task.phases) = (base.into_par_iter().map(ranks).collect(), phases.into());
        if algorithm != Algorithm::Cdlp {
            task.add_worst_case();
        }
        task
    }

    /// Two more phases, which take away every edge of the vertex that all results hang on, and put them back. That is
    /// the source of the search, or the label of the giant component.
    fn add_worst_case(&mut self) {
        let mut out_degrees = vec![0; self.ids.len()];
        self.base.iter().for_each(|&(src, _)| out_degrees[src as usize] += 1);
        self.source = out_degrees.iter().position(|&degree| degree == SOURCE_DEGREE).unwrap_or(0) as Rank;
        let mut sizes = BTreeMap::<Rank, usize>::new();
        components(self).into_iter().for_each(|label| *sizes.entry(label).or_default() += 1);
        let giant = sizes.into_iter().max_by_key(|&(_, size)| size).map_or(0, |(label, _)| label);
        let victim = if self.algorithm == Algorithm::Bfs { self.source } else { giant };
        let edges =
            self.edges_after(self.phases.len()).into_iter().filter(|&(src, dst)| src == victim || dst == victim);
        let edges = Vec::from_iter(edges);
        self.phases.extend([-1, 1].map(|sign| vec![edges.iter().map(|&edge| (edge, sign)).collect()]));
    }

    /// The graph after so many phases.
    pub fn edges_after(&self, phases: usize) -> Vec<(Rank, Rank)> {
        let latest: HashMap<_, _> = self.phases[..phases].iter().flatten().flatten().copied().collect();
        let added = latest.iter().filter(|&(_, &sign)| sign > 0).map(|(edge, _)| edge);
        self.base.iter().filter(|edge| !latest.contains_key(edge)).chain(added).copied().collect()
    }

    pub fn rank(&self, id: VertexId) -> Rank {
        self.ids.partition_point(|&other| self.algorithm.order(other) < self.algorithm.order(id)) as Rank
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(fs::write(path, postcard::to_stdvec(self)?)?)
    }

    pub fn open(path: &Path) -> Result<Self> {
        Ok(postcard::from_bytes(&fs::read(path)?)?)
    }
}
