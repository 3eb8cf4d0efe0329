//! What a worker answers a read with, and which superstep that comes from.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::{Position, Rank, Superstep, VertexId};
use tidewater_programs::{Row, Schema};

use super::summary::Summary;
use crate::epoch::Epoch;

/// Which superstep an answer comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Its number.
    pub superstep: Superstep,
    /// Its cutoff.
    pub cutoff: Position,
    /// How many vertices the graph had.
    pub vertices: u64,
    /// The programs that reached their limits on rounds, so that their results are not final.
    pub unconverged: ProgramSet,
}

impl Stamp {
    /// Whether the results of the program with this number are final. Those of a fixed number of rounds always are.
    pub fn has_converged(&self, program: usize) -> bool {
        !self.unconverged.contains(program)
    }
}

/// Some of a cluster's programs, by number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramSet(pub u64);

impl ProgramSet {
    /// The most programs that a cluster can have.
    pub const CAPACITY: usize = u64::BITS as usize;

    fn contains(self, program: usize) -> bool {
        program < Self::CAPACITY && self.0 >> program & 1 == 1
    }
}

impl FromIterator<usize> for ProgramSet {
    fn from_iter<Programs: IntoIterator<Item = usize>>(programs: Programs) -> Self {
        Self(programs.into_iter().fold(0, |bits, program| bits | 1 << program))
    }
}

/// A value, with the superstep that it comes from.
pub type Stamped<T> = (Stamp, T);

/// Where a term's results are, and what they look like.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The workers and the settings.
    pub epoch: Arc<Epoch>,
    /// One for each program. A program's number is its position here.
    pub schemas: Vec<Schema>,
}

impl Layout {
    /// The number of the program with this name.
    pub fn program(&self, name: &str) -> Option<usize> {
        self.schemas.iter().position(|schema| schema.name == name)
    }
}

/// One vertex's published results.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VertexResult {
    /// The vertex.
    pub id: VertexId,
    /// The worker that held it, as that worker reported.
    pub owner: Rank,
    /// A row for each program.
    pub rows: Vec<Row>,
}

/// A superstep that is known to be complete. The number alone would not do: one that was staged but never declared is
/// used again by the next epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Proof {
    pub epoch: u64,
    pub term: u64,
    pub superstep: Superstep,
}

impl Proof {
    /// That of a superstep in this term.
    pub fn new(epoch: &Epoch, superstep: Superstep) -> Self {
        Self { epoch: epoch.number, term: epoch.term.number, superstep }
    }

    /// Whether both supersteps are of one term, so that their results are laid out alike.
    pub fn has_layout_of(self, other: Self) -> bool {
        (self.epoch, self.term) == (other.epoch, other.term)
    }
}

/// Word of a completed superstep.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct News {
    pub summary: Arc<Summary>,
    /// Left out if the reader has it already.
    pub layout: Option<Arc<Layout>>,
}
