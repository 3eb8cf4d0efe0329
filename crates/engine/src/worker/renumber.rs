//! When to renumber slots, which frees the memory of vanished mirrors and puts neighbours close together.
//!
//! A renumbered copy of the partition is made in the background, and placement waits. Adopting it still
//! stops a worker for a moment, and a superstep waits for the slowest. Six hundred workers that each chose their own
//! moment would stop the cluster six hundred times, so they all begin when any of them needs to,
//! and adopt when all are ready.
//!
//! Only an import is renumbered on the spot, before its results show.
//! A lull is no such occasion: it may end at any moment.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use tidewater_graph::{Renumbered, Slot};

use super::run::Run;
use crate::error::EpochError;
use crate::leader::SuperstepPlan;
use crate::peers::{Inbox, Outbox, Sum};

/// So few slots, or so little load, are never worth it.
const TOLERATED: usize = 64;
/// The changes by which the copy gains on the partition in one superstep: some milliseconds' worth.
const CATCH_UP_CHANGES: usize = 20_000;

/// A renumbered copy, or the work of making it.
pub(super) type Renumbering = MaybeDone<BoxFuture<'static, Renumbered>>;

impl Run {
    pub(super) fn report_on_renumbering(&mut self, outbox: &mut Outbox) {
        let Some(renumbering) = &mut self.renumbering else {
            return outbox.add(Sum::RenumberingsDue, self.is_renumbering_due());
        };
        renumbering.now_or_never();
        let is_ready = match renumbering {
            MaybeDone::Done(copy) => self.partition.update_copy(copy, CATCH_UP_CHANGES),
            _ => false,
        };
        outbox.add(Sum::RenumberingsBehind, !is_ready);
    }

    /// Placement that is at work would soon undo the order, so then only a great deal of free space counts.
    fn is_renumbering_due(&self) -> bool {
        let (slots, load) = (self.partition.index().slot_count() as usize, self.partition.counts().load());
        let free = self.partition.free_slots().saturating_sub(TOLERATED);
        let unordered = self.partition.unordered_load().saturating_sub(TOLERATED as u64);
        if self.is_placing { free > slots / 3 } else { free > slots / 5 || unordered > load / 3 }
    }

    /// Begins or finishes, as all the workers' reports say.
    pub(super) async fn renumber(&mut self, plan: &SuperstepPlan, reports: &Inbox) -> Result<(), EpochError> {
        if self.renumbering.is_some() {
            if reports.sum(Sum::RenumberingsBehind) == 0 {
                self.finish_renumbering().await?;
            }
        } else if reports.sum(Sum::RenumberingsDue) > 0 {
            self.begin_renumbering(plan);
        }
        Ok(())
    }

    fn begin_renumbering(&mut self, plan: &SuperstepPlan) {
        // Readers are told that placement is at work until the stall of adopting is over.
        self.is_placement_undecided = true;
        if plan.has_import {
            let old_slots = self.partition.renumber();
            return self.follow_renumbering(&old_slots);
        }
        let (runtime, work) = (Arc::clone(&self.shared.host.runtime), self.partition.begin_renumbering());
        let renumbering = self.renumbering.insert(maybe_done(async move { runtime.offload(work).await }.boxed()));
        // The work starts when it is first polled.
        renumbering.now_or_never();
    }

    /// Waits for the copy, if one is being made, and adopts it.
    pub(super) async fn finish_renumbering(&mut self) -> Result<(), EpochError> {
        let copy = match self.renumbering.take() {
            Some(MaybeDone::Future(work)) => work.await,
            Some(MaybeDone::Done(copy)) => copy,
            Some(MaybeDone::Gone) | None => return Ok(()),
        };
        let (old, old_slots) =
            self.partition.adopt(copy).ok_or(EpochError::Inconsistent("a renumbered copy differs"))?;
        self.shared.host.runtime.spawn_blocking(Box::new(move || drop(old)));
        self.follow_renumbering(&old_slots);
        Ok(())
    }

    fn follow_renumbering(&mut self, old_slots: &[Slot]) {
        self.computations.iter_mut().for_each(|computation| computation.renumber(old_slots, &self.partition));
        self.policy.forget_slots();
    }
}
