//! Running the program for the vertices that are due.

use std::cell::Cell;

use tidewater_graph::{Graph, NeighbourSlice, PREFETCH_BATCH, Partition, Slot, prefetch};
use tidewater_programs::{HUB_DEGREE, Margin, Program, Word};

use super::Incremental;
use super::context::Context;
use super::spread::Changed;

impl<P: Program> Incremental<P> {
    pub(super) fn start(&mut self, partition: &Partition) -> Vec<Changed<P::Value>> {
        self.work.due.extend(self.work.ties.iter().map(|change| change.slot));
        let (due, values, mut changed) = (self.take_due(partition), &self.values[0], Vec::new());
        for batch in due.chunks(PREFETCH_BATCH) {
            for &slot in batch {
                partition.prefetch_vertex(slot);
                prefetch(&values[slot as usize]);
            }
            let start = |slot| self.program.start(&self.around(slot, 0, partition));
            changed.extend(batch.iter().filter_map(|&slot| compare(slot, start(slot), values, partition)));
        }
        changed
    }

    pub(super) fn step(&mut self, round: usize, partition: &Partition) -> Vec<Changed<P::Value>> {
        self.nudge_along_ties(round);
        self.wear_values(round);
        let due = self.take_due(partition);
        let step = |vertex: &Context<'_, P>| self.program.step(round, vertex);
        let (changed, margins) = self.recompute(&due, round, &self.values[round], partition, step);
        self.set_margins(round, &due, margins);
        changed
    }

    pub(super) fn finish(&mut self, partition: &Partition) -> Vec<Changed<P::Outcome>> {
        let round = self.schema.rounds;
        self.nudge_along_ties(round);
        let mut amended = self.wear_outcomes();
        let due = self.take_due(partition);
        let finish = |vertex: &Context<'_, P>| self.program.finish(vertex);
        let (mut changed, margins) = self.recompute(&due, round, &self.outcomes, partition, finish);
        self.set_margins(round, &due, margins);
        if !amended.is_empty() {
            due.iter().for_each(|slot| _ = amended.remove(slot));
            changed.extend(amended.into_iter().filter_map(|(slot, new)| compare(slot, new, &self.outcomes, partition)));
        }
        changed
    }

    fn take_due(&mut self, partition: &Partition) -> Vec<Slot> {
        if std::mem::take(&mut self.work.is_sweep) {
            self.work.due.clear();
            return partition.owned().filter(|&slot| partition.exists(slot)).collect();
        }
        self.work.due.extend(self.work.agitated.iter().copied());
        self.work.due.take_sorted()
    }

    /// Computes a round after the first. Returns where the results differ from `current`, and each vertex's margin.
    fn recompute<T: Word>(
        &self,
        due: &[Slot],
        round: usize,
        current: &[T],
        partition: &Partition,
        compute: impl Fn(&Context<'_, P>) -> T,
    ) -> (Vec<Changed<T>>, Vec<Margin>) {
        let values = self.values[round - 1].as_slice();
        let (mut changed, mut margins) = (Vec::new(), Vec::with_capacity(due.len()));
        for (index, slot) in partition.prefetching(due, |slot| prefetch(&values[slot as usize])).enumerate() {
            if let Some(&ahead) = due.get(index + PREFETCH_BATCH / 4) {
                prefetch(&current[ahead as usize]);
            }
            let vertex = self.around(slot, round - 1, partition);
            changed.extend(compare(slot, compute(&vertex), current, partition));
            margins.push(vertex.margin.get());
        }
        (changed, margins)
    }

    /// What a vertex sees of a round.
    #[inline(always)]
    fn around<'a>(&'a self, slot: Slot, round: usize, graph: &'a Graph) -> Context<'a, P> {
        // A hub's ties are many, so only a vertex with many can be one; that saves looking up the rest.
        let is_deaf = graph.degree(slot) > HUB_DEGREE && !Self::listens(graph.place(slot));
        let ties = if is_deaf { NeighbourSlice::default() } else { graph.neighbour_slice(slot) };
        let (program, values, totals, tallies) =
            (&self.program, &self.values[round], self.totals[round], &self.tallies);
        Context { program, graph, slot, is_deaf, ties, round, values, totals, tallies, margin: Cell::new(0) }
    }
}

/// The change that a result makes, if any. Whoever passes it on will need the vertex's id.
#[inline]
fn compare<T: Word>(slot: Slot, new: T, current: &[T], partition: &Partition) -> Option<Changed<T>> {
    let old = (!partition.changes().created.contains(slot)).then_some(current[slot as usize]);
    (old != Some(new)).then(|| {
        partition.index().prefetch_id(slot);
        Changed { slot, old, new }
    })
}
