//! What a worker holds in one epoch. Each phase of a superstep adds its methods, in a file of its own.

use std::sync::Arc;
use std::time::Duration;

use tidewater_graph::{Partition, Slot};
use tidewater_model::Rank;
use tidewater_placement::Policy;

use super::Shared;
use super::compaction::Compaction;
use super::directory::Directory;
use super::timing::PhaseTimer;
use crate::Epoch;
use crate::checkpoint::{Fallback, Saver};
use crate::compute::Programs;
use crate::leader::Leader;
use crate::peers::Peers;
use crate::publish::{Published, Table};

/// One worker's state in one epoch. None of it survives a failure, and none of it needs to.
pub(super) struct Run {
    pub shared: Arc<Shared>,
    pub epoch: Arc<Epoch>,
    pub exchange: Peers,
    /// Only on worker 0.
    pub leader: Option<Leader>,

    /// As an owner: the vertices, each program's values for them, and their checkpoints.
    pub partition: Partition,
    pub programs: Programs,
    pub saver: Saver,
    /// Only in the first superstep, and only if a newer checkpoint was passed over for want of the store.
    pub fallback: Option<Fallback>,
    pub compaction: Option<Compaction>,

    /// As a home: who owns each vertex, the published results, and where each home's second copy goes.
    pub directory: Directory,
    pub table: Table,
    /// The last published results, and a recycled table from which the next are made.
    pub published: Option<Arc<Published>>,
    pub recycled: Option<Table>,
    pub backups: Vec<Option<Rank>>,

    pub policy: Box<dyn Policy<Partition>>,
    /// What the policy last said,
    /// and whether it has yet to be asked about the graph since the last full run or compaction.
    pub is_placing: bool,
    pub is_placement_undecided: bool,
    /// The vertices that came in the last round of placement, and the others whose neighbours moved in it.
    pub arrived: Vec<Slot>,
    pub stirred: Vec<Slot>,
    pub moves: u64,

    /// Only for reports.
    pub epoch_began: Duration,
    pub timer: PhaseTimer,
}
