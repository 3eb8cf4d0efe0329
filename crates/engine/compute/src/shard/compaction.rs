//! When to compact slots, which frees the memory of vanished mirrors and puts neighbours close together.
//!
//! A compacted copy of the partition is made in the background, and migration waits. Adopting the copy still stops a
//! worker for a moment, and a superstep waits for the slowest. Six hundred workers that each chose their own moment
//! would stop the cluster six hundred times, and if all copied at once, their memory would grow by half. So when any of
//! them needs to, they all compact, in a few *turns*. Those whose turn it is adopt when all of them are ready.
//!
//! Only an import is compacted on the spot, before it is computed. An idle cluster is no such occasion, since updates
//! may come at any moment.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use tidewater_graph::{Compacted, Partition, Renumbering};
use tidewater_host::Runtime;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::MemoryGuard;

use crate::exchange::{Aggregate, Peers};

/// A machine's workers have neighbouring ranks, so this spreads them evenly over the turns.
const TURNS: usize = 4;
/// So few slots, or so little load, are never worth it.
const TOLERATED: usize = 64;
/// The changes by which the copy gains on the partition in one superstep: some milliseconds' worth.
const CATCH_UP_CHANGES: usize = 20_000;

/// How many workers are at each stage of a compaction.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct CompactionVotes {
    needing: u64,
    /// Those that have no memory for a copy. While there is one, nobody begins.
    short: u64,
    copying: u64,
    /// Those that are ready to adopt, or whose turn it is not.
    ready: u64,
}

impl Aggregate for CompactionVotes {
    const TAG: [u8; 4] = *b"cmpt";
}

impl CompactionVotes {
    /// What a worker adds while its programs are still moving their values to the new slots.
    pub const FOLLOWING: Self = Self { needing: 0, short: 0, copying: 1, ready: 0 };

    /// Whether a compaction is under way, or about to begin.
    pub fn is_pending(&self) -> bool {
        self.should_begin() || self.copying + self.ready > 0
    }

    fn should_begin(&self) -> bool {
        self.needing > 0 && self.short == 0
    }
}

pub(super) struct Compactor {
    runtime: Arc<dyn Runtime>,
    memory: MemoryGuard,
    own_turn: usize,
    turns: usize,
    /// A worker that is draining has ever more free slots, and no use for them.
    is_draining: bool,
    /// The same on every worker. `None` while no compaction is under way. After the last comes one that is nobody's,
    /// in which the programs finish following.
    turn: Option<usize>,
    /// A compacted copy, or the work of making it.
    copy: Option<MaybeDone<BoxFuture<'static, Compacted>>>,
}

impl Compactor {
    pub(super) fn new(peers: &Peers) -> Self {
        Self {
            runtime: Arc::clone(&peers.host().runtime),
            memory: peers.memory().clone(),
            own_turn: peers.rank() % TURNS,
            turns: peers.size().min(TURNS),
            is_draining: false,
            turn: None,
            copy: None,
        }
    }

    pub(super) fn set_draining(&mut self, is_draining: bool) {
        self.is_draining = is_draining;
    }

    pub(super) fn is_under_way(&self) -> bool {
        self.turn.is_some()
    }

    /// This worker's vote. A copy that has been made is first brought closer to the partition.
    pub(super) fn vote(&mut self, partition: &mut Partition, is_migrating: bool) -> CompactionVotes {
        if self.turn.is_none() {
            let short = (!self.memory.can_copy(partition)).into();
            let needing = (!self.is_draining && is_needed(partition, is_migrating)).into();
            return CompactionVotes { needing, short, copying: 0, ready: 0 };
        }
        self.copy.as_mut().map(FutureExt::now_or_never);
        let is_ready = match &mut self.copy {
            Some(MaybeDone::Done(copy)) => partition.update_copy(copy, CATCH_UP_CHANGES),
            Some(_) => false,
            None => true,
        };
        CompactionVotes { needing: 0, short: 0, copying: (!is_ready).into(), ready: is_ready.into() }
    }

    pub(super) async fn step(
        &mut self,
        partition: &mut Partition,
        votes: CompactionVotes,
    ) -> Result<Option<Renumbering>, EpochError> {
        match self.turn {
            Some(turn) if votes.copying == 0 => {
                let renumbering = self.finish(partition).await?;
                self.begin_turn(turn + 1, partition);
                return Ok(renumbering);
            }
            None if votes.should_begin() => self.begin_turn(0, partition),
            _ => {}
        }
        Ok(None)
    }

    /// Waits for the copy, if one is being made, and adopts it. Later turns are called off.
    pub(super) async fn finish(&mut self, partition: &mut Partition) -> Result<Option<Renumbering>, EpochError> {
        self.turn = None;
        let copy = match self.copy.take() {
            Some(MaybeDone::Future(work)) => work.await,
            Some(MaybeDone::Done(copy)) => copy,
            Some(MaybeDone::Gone) | None => return Ok(None),
        };
        let (old, renumbering) = partition.adopt(copy).ok_or(EpochError::Inconsistent("a compacted copy differs"))?;
        self.runtime.spawn_blocking(Box::new(move || drop(old)));
        Ok(Some(renumbering))
    }

    /// Calls the compaction off in the middle of a superstep, where no copy can be adopted. Every worker calls this.
    pub(super) fn abandon(&mut self, partition: &mut Partition) {
        self.turn = None;
        self.copy = None;
        partition.abandon_compaction();
    }

    fn begin_turn(&mut self, turn: usize, partition: &mut Partition) {
        self.turn = (turn <= self.turns).then_some(turn);
        if turn != self.own_turn || !self.memory.can_copy(partition) {
            return;
        }
        let (runtime, work) = (Arc::clone(&self.runtime), partition.begin_compaction());
        // The work starts when it is first polled.
        self.copy.insert(maybe_done(async move { runtime.offload(work).await }.boxed())).now_or_never();
    }
}

/// Migration would soon undo the order, so while it goes on only a great deal of free space counts.
pub(super) fn is_needed(partition: &Partition, is_migrating: bool) -> bool {
    let (slots, load) = (partition.index().slot_count() as usize, partition.counts().load());
    let free = partition.free_slots().saturating_sub(TOLERATED);
    let unordered = partition.unordered_load().saturating_sub(TOLERATED as u64);
    if is_migrating { free > slots / 3 } else { free > slots / 5 || unordered > load / 3 }
}
