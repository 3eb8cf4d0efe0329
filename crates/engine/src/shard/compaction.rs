//! When to compact slots, which frees the memory of vanished mirrors and puts neighbours close together.
//!
//! A compacted copy of the partition is made in the background, and migration waits. Adopting the copy still stops a
//! worker for a moment, and a superstep waits for the slowest. Six hundred workers that each chose their own moment
//! would stop the cluster six hundred times, so they all begin when any of them needs to, and adopt when all are ready.
//!
//! Only an import is compacted on the spot, before its results show. An idle cluster is no such occasion, since updates
//! may come at any moment.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use tidewater_graph::{Compacted, Partition, Slot};
use tidewater_host::Runtime;

use crate::EpochError;
use crate::peers::Aggregate;

/// So few slots, or so little load, are never worth it.
const TOLERATED: usize = 64;
/// The changes by which the copy gains on the partition in one superstep: some milliseconds' worth.
const CATCH_UP_CHANGES: usize = 20_000;

/// How many workers are at each stage of a compaction.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct CompactionVotes {
    needing: u64,
    copying: u64,
    ready: u64,
}

impl Aggregate for CompactionVotes {
    const TAG: [u8; 4] = *b"cmpt";
}

impl CompactionVotes {
    /// Whether a compaction is under way, or about to begin.
    pub fn is_pending(&self) -> bool {
        [self.needing, self.copying, self.ready] != [0; 3]
    }
}

pub(super) struct Compactor {
    runtime: Arc<dyn Runtime>,
    /// A compacted copy, or the work of making it.
    copy: Option<MaybeDone<BoxFuture<'static, Compacted>>>,
}

impl Compactor {
    pub(super) fn new(runtime: &Arc<dyn Runtime>) -> Self {
        Self { runtime: Arc::clone(runtime), copy: None }
    }

    pub(super) fn is_under_way(&self) -> bool {
        self.copy.is_some()
    }

    /// This worker's vote. A copy that has been made is first brought closer to the partition.
    pub(super) fn vote(&mut self, partition: &mut Partition, is_migrating: bool) -> CompactionVotes {
        let Some(copy) = &mut self.copy else {
            return CompactionVotes { needing: is_needed(partition, is_migrating).into(), copying: 0, ready: 0 };
        };
        copy.now_or_never();
        let is_ready = match copy {
            MaybeDone::Done(copy) => partition.update_copy(copy, CATCH_UP_CHANGES),
            _ => false,
        };
        CompactionVotes { needing: 0, copying: (!is_ready).into(), ready: is_ready.into() }
    }

    pub(super) async fn step(
        &mut self,
        partition: &mut Partition,
        votes: CompactionVotes,
        may_stall: bool,
    ) -> Result<Option<Vec<Slot>>, EpochError> {
        match self.copy {
            Some(_) if votes.copying == 0 => return self.finish(partition).await,
            None if votes.needing > 0 && may_stall => return Ok(Some(partition.compact())),
            None if votes.needing > 0 => self.begin(partition),
            _ => {}
        }
        Ok(None)
    }

    /// Waits for the copy, if one is being made, and adopts it.
    pub(super) async fn finish(&mut self, partition: &mut Partition) -> Result<Option<Vec<Slot>>, EpochError> {
        let copy = match self.copy.take() {
            Some(MaybeDone::Future(work)) => work.await,
            Some(MaybeDone::Done(copy)) => copy,
            Some(MaybeDone::Gone) | None => return Ok(None),
        };
        let (old, old_slots) = partition.adopt(copy).ok_or(EpochError::Inconsistent("a compacted copy differs"))?;
        self.runtime.spawn_blocking(Box::new(move || drop(old)));
        Ok(Some(old_slots))
    }

    fn begin(&mut self, partition: &mut Partition) {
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
