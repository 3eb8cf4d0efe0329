//! When to renumber slots, which frees the memory of vanished mirrors and puts neighbours close together.
//!
//! It stops a worker for a moment, and a superstep waits for the slowest. Six hundred workers that each chose their own
//! moment would stop the cluster six hundred times, so they all do it together, when any of them needs to.

use super::superstep::Run;
use crate::exchange::{Inbox, Outbox, Sum};

/// So few slots, or so little load, are never worth it.
const TOLERATED: usize = 64;

impl Run {
    /// Placement that is at work would soon undo the order, so then only a great deal of free space counts.
    pub(super) fn ask_to_renumber(&self, outbox: &mut Outbox) {
        let (slots, load) = (self.partition.index().slot_count() as usize, self.partition.counts().load());
        let free = self.partition.free_slots().saturating_sub(TOLERATED);
        let unordered = self.partition.unordered_load().saturating_sub(TOLERATED as u64);
        let is_due = if self.is_placing { free > slots / 2 } else { free > slots / 5 || unordered > load / 3 };
        outbox.add(Sum::Renumberings, is_due);
    }

    pub(super) fn renumber_if_asked(&mut self, inbox: &Inbox) {
        if inbox.sum(Sum::Renumberings) > 0 {
            let (old_slots, owned_count) = (self.partition.renumber(), self.partition.counts().vertices as usize);
            self.computations.iter_mut().for_each(|computation| computation.renumber(&old_slots, owned_count));
            self.policy.forget_slots();
        }
    }
}
