//! Results that have crossed a threshold, from which alerts are made.

use serde::{Deserialize, Serialize};
use tidewater_model::{Superstep, VertexId};
use tidewater_programs::Row;

use super::answer::Stamp;

/// With several replicas a history reaches back over this many meetings, so that it outlasts a feed's wait for a lost one.
pub const HISTORY_MEETINGS: usize = 3;

/// A level in one column of a program's results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Threshold {
    /// The program's number.
    pub program: usize,
    /// The column's position. It must not hold ids.
    pub column: usize,
    /// The lowest value that counts as above it.
    pub value: u64,
}

/// A vertex's passing from one side of a threshold to the other. One that is not in the graph has the
/// [vacant row](tidewater_programs::Schema::vacant_row).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossing {
    /// The superstep in which it crossed.
    pub stamp: Stamp,
    /// The vertex.
    pub id: VertexId,
    /// The watched column's value in the superstep before.
    pub before: u64,
    /// Its row in this one.
    pub after: Row,
    /// False if the program reached its limit on rounds in this one.
    pub has_converged: bool,
}

/// Every crossing in a run of supersteps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossings {
    /// The run starts after this superstep. If that is later than was asked for, those between are not known.
    pub after: Superstep,
    /// It ends with this one.
    pub through: Superstep,
    /// By superstep.
    pub crossings: Vec<Crossing>,
}

impl Crossings {
    /// The run that every home's answer covers.
    pub fn merge(homes: Vec<Self>) -> Option<Self> {
        let after = homes.iter().map(|home| home.after).max()?;
        let through = homes.iter().map(|home| home.through).min()?;
        let mut crossings = Vec::with_capacity(homes.iter().map(|home| home.crossings.len()).sum());
        let is_covered = |crossing: &Crossing| after < crossing.stamp.superstep && crossing.stamp.superstep <= through;
        crossings.extend(homes.into_iter().flat_map(|home| home.crossings).filter(is_covered));
        crossings.sort_unstable_by_key(|crossing| (crossing.stamp.superstep, crossing.id));
        Some(Self { after, through: through.max(after), crossings })
    }

    /// An empty run, before which nothing is known.
    pub fn gap(through: Superstep) -> Self {
        Self { after: through, through, crossings: Vec::new() }
    }
}
