//! Deciding which of the vertices whose neighbourhoods changed must be recomputed.
//!
//! Each change that a vertex sees is a *nudge*, which wears down its margin for the next round. The nudges must lead,
//! one neighbour at a time, from what the vertex saw when it was last computed to what it sees now.

use tidewater_graph::{PREFETCH_BATCH, Partition, Slot, WeightChange, prefetch};
use tidewater_model::hash::Map;
use tidewater_programs::{Margin, NeighbourChange, Program};

use super::{Incremental, Work};

impl<P: Program> Incremental<P> {
    /// Nudges the vertices that are tied to mirrors whose values have changed, given the old values.
    pub(super) fn nudge_watchers(&mut self, round: usize, mirrors: &[Slot], olds: &[P::Value], partition: &Partition) {
        let (mut watchers, mut causes) = (Vec::new(), Vec::new());
        partition.for_each_mirror_neighbour(mirrors, |index, watcher| {
            watchers.push(watcher);
            causes.push(index);
        });
        for (watcher, cause) in partition.prefetching(&watchers, |_| {}).zip(causes) {
            let (calls, new) =
                (partition.weights(watcher, mirrors[cause]), self.values[round][mirrors[cause] as usize]);
            self.work.nudges.push((watcher, NeighbourChange { before: (calls, olds[cause]), after: (calls, new) }));
        }
    }

    /// Nudges the vertices whose ties have changed, as they see that in `round`.
    pub(super) fn nudge_along_ties(&mut self, round: usize) {
        let (values, work) = (&self.values[round - 1], &mut self.work);
        if work.is_sweep {
            work.nudges.clear();
            work.changed.clear();
            return;
        }
        for batch in work.ties.chunks(PREFETCH_BATCH) {
            batch.iter().for_each(|change| prefetch(&values[change.other as usize]));
            for &WeightChange { slot, other, before, after } in batch {
                if work.changed.contains(other) {
                    // The value that the old tie led to is gone.
                    work.due.insert(slot);
                } else {
                    let value = values[other as usize];
                    work.nudges.push((slot, NeighbourChange { before: (before, value), after: (after, value) }));
                }
            }
        }
        work.changed.clear();
    }

    /// Applies the nudges, and makes due whoever has no margin left for `round`.
    pub(super) fn wear_values(&mut self, round: usize) {
        let Self { program, values, margins, work, .. } = self;
        let values = &values[round];
        work.wear(&mut margins[round - 1], values, |slot, margin, nudge| {
            program.update_margin(round, values[slot as usize], margin, nudge)
        });
    }

    /// The same for the last round. Returns the outcomes that the program has brought up to date by itself.
    pub(super) fn wear_outcomes(&mut self) -> Map<Slot, P::Outcome> {
        let Self { program, schema, outcomes, margins, work, .. } = self;
        let mut amended = Map::default();
        work.wear(&mut margins[schema.rounds - 1], outcomes, |slot, margin, nudge| {
            let before = amended.get(&slot).copied().unwrap_or(outcomes[slot as usize]);
            let mut outcome = before;
            let margin = program.update_outcome(&mut outcome, margin, nudge);
            if outcome != before {
                amended.insert(slot, outcome);
            }
            margin
        });
        amended
    }

    /// Keeps the margins with which some vertices have just been computed.
    pub(super) fn set_margins(&mut self, round: usize, slots: &[Slot], margins: Vec<Margin>) {
        slots.iter().zip(margins).for_each(|(&slot, margin)| self.margins[round - 1][slot as usize] = margin);
    }

    /// For a vertex whose margins were not kept up here: one that has moved in, or that is or was a hub.
    pub(super) fn forget_margins(&mut self, slot: Slot) {
        self.margins.iter_mut().for_each(|margins| margins[slot as usize] = 0);
    }
}

impl<Value: Copy> Work<Value> {
    /// Uses up the nudges. `wear` will look at the vertex's entry in `results`.
    #[inline]
    fn wear<T>(
        &mut self,
        margins: &mut [Margin],
        results: &[T],
        mut wear: impl FnMut(Slot, Margin, NeighbourChange<Value>) -> Margin,
    ) {
        for batch in self.nudges.chunks(PREFETCH_BATCH) {
            for &(slot, _) in batch {
                prefetch(&margins[slot as usize]);
                prefetch(&results[slot as usize]);
            }
            for &(slot, nudge) in batch {
                let margin = &mut margins[slot as usize];
                if *margin > 0 {
                    *margin = wear(slot, *margin, nudge);
                }
                if *margin == 0 {
                    self.due.insert(slot);
                }
            }
        }
        self.nudges.clear();
    }
}
