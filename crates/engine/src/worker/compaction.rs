//! When to compact slots, which frees the memory of vanished mirrors and puts neighbours close together.
//!
//! A compacted copy of the partition is made in the background, and placement waits. Adopting it still
//! stops a worker for a moment, and a superstep waits for the slowest. Six hundred workers that each chose their own
//! moment would stop the cluster six hundred times, so they all begin when any of them needs to,
//! and adopt when all are ready.
//!
//! Only an import is compacted on the spot, before its results show.
//! A lull is no such occasion: it may end at any moment.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use tidewater_graph::{Compacted, Slot};

use super::run::Run;
use crate::error::EpochError;
use crate::leader::SuperstepPlan;
use crate::peers::{Aggregate, Inbox, Outbox};

/// So few slots, or so little load, are never worth it.
const TOLERATED: usize = 64;
/// The changes by which the copy gains on the partition in one superstep: some milliseconds' worth.
const CATCH_UP_CHANGES: usize = 20_000;

/// A compacted copy, or the work of making it.
pub(super) type Compaction = MaybeDone<BoxFuture<'static, Compacted>>;

/// What the workers say about compaction.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct CompactionVotes {
    /// Those that need one.
    pub(super) due: u64,
    /// Those whose copies are not ready to be adopted.
    pub(super) behind: u64,
}

impl Aggregate for CompactionVotes {
    const TAG: [u8; 4] = *b"cmpt";
}

impl Run {
    pub(super) fn report_on_compaction(&mut self, outbox: &mut Outbox) {
        let Some(compaction) = &mut self.compaction else {
            return outbox.add(CompactionVotes { due: self.is_compaction_due().into(), behind: 0 });
        };
        compaction.now_or_never();
        let is_ready = match compaction {
            MaybeDone::Done(copy) => self.partition.update_copy(copy, CATCH_UP_CHANGES),
            _ => false,
        };
        outbox.add(CompactionVotes { due: 0, behind: (!is_ready).into() });
    }

    /// Placement that is at work would soon undo the order, so then only a great deal of free space counts.
    fn is_compaction_due(&self) -> bool {
        let (slots, load) = (self.partition.index().slot_count() as usize, self.partition.counts().load());
        let free = self.partition.free_slots().saturating_sub(TOLERATED);
        let unordered = self.partition.unordered_load().saturating_sub(TOLERATED as u64);
        if self.is_placing { free > slots / 3 } else { free > slots / 5 || unordered > load / 3 }
    }

    /// Begins or finishes, as all the workers' reports say.
    pub(super) async fn compact(&mut self, plan: &SuperstepPlan, reports: &Inbox) -> Result<(), EpochError> {
        if self.compaction.is_some() {
            if reports.sum::<CompactionVotes>().behind == 0 {
                self.finish_compaction().await?;
            }
        } else if reports.sum::<CompactionVotes>().due > 0 {
            self.begin_compaction(plan);
        }
        Ok(())
    }

    fn begin_compaction(&mut self, plan: &SuperstepPlan) {
        // Readers are told that placement is at work until the stall of adopting is over.
        self.is_placement_undecided = true;
        if plan.has_import {
            let old_slots = self.partition.compact();
            return self.follow_compaction(&old_slots);
        }
        let (runtime, work) = (Arc::clone(&self.shared.host.runtime), self.partition.begin_compaction());
        let compaction = self.compaction.insert(maybe_done(async move { runtime.offload(work).await }.boxed()));
        // The work starts when it is first polled.
        compaction.now_or_never();
    }

    /// Waits for the copy, if one is being made, and adopts it.
    pub(super) async fn finish_compaction(&mut self) -> Result<(), EpochError> {
        let copy = match self.compaction.take() {
            Some(MaybeDone::Future(work)) => work.await,
            Some(MaybeDone::Done(copy)) => copy,
            Some(MaybeDone::Gone) | None => return Ok(()),
        };
        let (old, old_slots) =
            self.partition.adopt(copy).ok_or(EpochError::Inconsistent("a compacted copy differs"))?;
        self.shared.host.runtime.spawn_blocking(Box::new(move || drop(old)));
        self.follow_compaction(&old_slots);
        Ok(())
    }

    fn follow_compaction(&mut self, old_slots: &[Slot]) {
        self.programs.compact(old_slots, &self.partition);
        self.policy.forget_slots();
    }
}
