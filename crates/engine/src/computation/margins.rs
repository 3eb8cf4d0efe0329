//! Deciding which of the vertices whose neighbourhoods changed must be recomputed.
//!
//! Each change that a vertex sees is a *nudge*, which wears down its margin for the next round. The nudges must lead,
//! one neighbour at a time, from what the vertex saw when it was last computed to what it sees now.

use tidewater_graph::{PREFETCH_BATCH, Partition, Slot, TieChange, prefetch};
use tidewater_programs::{Margin, Nudge, Program};

use super::{Incremental, lengthen};

/// Each owned vertex's margins for round 1 and later. They lie together, since a new tie wears them all.
pub(super) struct Margins {
    rounds: usize,
    margins: Vec<Margin>,
}

impl Margins {
    pub(super) fn new(rounds: usize) -> Self {
        Self { rounds, margins: Vec::new() }
    }

    pub(super) fn make_room(&mut self, slot_count: usize) {
        lengthen(&mut self.margins, slot_count * self.rounds);
    }

    #[inline]
    pub(super) fn at(&mut self, slot: Slot, round: usize) -> &mut Margin {
        &mut self.margins[slot as usize * self.rounds + round - 1]
    }

    #[inline]
    pub(super) fn prefetch(&self, slot: Slot) {
        prefetch(&self.margins[slot as usize * self.rounds]);
    }

    /// For a vertex whose margins were not kept up here: one that has moved in, or that is or was a hub.
    pub(super) fn forget(&mut self, slot: Slot) {
        self.margins[slot as usize * self.rounds..][..self.rounds].fill(0);
    }

    pub(super) fn renumber(&mut self, old_slots: &[Slot]) {
        let mut margins = Vec::with_capacity(2 * old_slots.len() * self.rounds);
        old_slots.iter().for_each(|&old| margins.extend(&self.margins[old as usize * self.rounds..][..self.rounds]));
        self.margins = margins;
    }
}

impl<P: Program> Incremental<P> {
    /// Nudges the vertices that are tied to mirrors whose values have changed, given the old values.
    pub(super) fn nudge_watchers(&mut self, round: usize, mirrors: &[Slot], olds: &[P::Value], partition: &Partition) {
        let (mut watchers, mut causes) = (Vec::new(), Vec::new());
        partition.for_each_watcher(mirrors, |index, watcher| {
            watchers.push(watcher);
            causes.push(index);
        });
        for (watcher, cause) in partition.prefetching(&watchers, |_| {}).zip(causes) {
            let (calls, new) =
                (partition.link(watcher, mirrors[cause]).calls, self.values[round][mirrors[cause] as usize]);
            self.work.nudges.push((watcher, Nudge { before: (calls, olds[cause]), after: (calls, new) }));
        }
    }

    /// Nudges the vertices whose ties have changed, as they see that in `round`.
    pub(super) fn nudge_along_ties(&mut self, round: usize) {
        let (values, work) = (&self.values[round - 1], &mut self.work);
        for batch in work.ties.chunks(PREFETCH_BATCH) {
            batch.iter().for_each(|change| prefetch(&values[change.other as usize]));
            for &TieChange { slot, other, before, after } in batch {
                if work.changed.contains(other) {
                    // The value that the old tie led to is gone.
                    work.due.insert(slot);
                } else {
                    let value = values[other as usize];
                    work.nudges.push((slot, Nudge { before: (before, value), after: (after, value) }));
                }
            }
        }
    }

    /// Applies the nudges, and makes due whoever has no margin left for `round`.
    pub(super) fn wear_margins(&mut self, round: usize) {
        let (values, work) = (&self.values[round.min(self.schema.rounds - 1)], &mut self.work);
        for (index, &(slot, nudge)) in work.nudges.iter().enumerate() {
            if let Some(&(ahead, _)) = work.nudges.get(index + PREFETCH_BATCH / 2) {
                self.margins.prefetch(ahead);
                prefetch(&values[ahead as usize]);
            }
            let margin = self.margins.at(slot, round);
            if *margin > 0 {
                *margin = self.program.wear(round, values[slot as usize], *margin, nudge);
            }
            if *margin == 0 {
                work.due.insert(slot);
            }
        }
    }
}
