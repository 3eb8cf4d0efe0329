//! What has changed around each vertex since it was last computed.
//!
//! The changes must lead, one neighbour at a time, from what the vertex saw then to what it sees now. Changes of value
//! come first, with the present weights, and changes of weights follow. Where both have changed there is no such path,
//! and the vertex is simply computed again.

use bytemuck::Pod;
use tidewater_graph::{Partition, Slot, SlotSet, WeightChange};
use tidewater_model::Weights;
use tidewater_programs::{Margin, NeighbourChange};

use super::active::ActiveSet;
use super::margins::Margins;
use super::round_table::RoundView;
use super::visible::VisibleChanges;

/// The neighbours' values of so many changes fit in the first level of the cache.
const PREFETCHED_CHANGES: usize = 256;

/// The changes that the next round's margins have to absorb.
pub(super) struct NeighbourChanges<Value> {
    queue: Vec<(Slot, NeighbourChange<Value>)>,
    /// The vertices and mirrors whose values changed in the last round.
    changed: SlotSet,
}

impl<Value: Pod> NeighbourChanges<Value> {
    pub(super) fn new() -> Self {
        Self { queue: Vec::new(), changed: SlotSet::default() }
    }

    /// A neighbour of `slot`, with these weights, has a new value. It must be [noted](Self::note_changed).
    #[inline]
    pub(super) fn push(&mut self, slot: Slot, weights: Weights, old: Value, new: Value) {
        self.queue.push((slot, NeighbourChange { before: (weights, old), after: (weights, new) }));
    }

    /// These vertices' values have changed in this round.
    pub(super) fn note_changed(&mut self, slots: &[Slot]) {
        self.changed.extend(slots.iter().copied());
    }

    /// Adds what the neighbours of some mirrors see, given the mirrors' old and new values.
    pub(super) fn add_mirrors(&mut self, mirrors: &[Slot], values: &[[Value; 2]], partition: &Partition) {
        let (mut neighbours, mut causes) = (Vec::new(), Vec::new());
        partition.for_each_mirror_neighbour(mirrors, |index, neighbour| {
            neighbours.push(neighbour);
            causes.push(index);
        });
        for (neighbour, cause) in partition.prefetching(&neighbours, |_| {}).zip(causes) {
            let [old, new] = values[cause];
            self.push(neighbour, partition.weights(neighbour, mirrors[cause]), old, new);
        }
        self.note_changed(mirrors);
    }

    /// Lets these changes, and those of weights, use up a round's margins. `values` are those of the round before, and
    /// `update` is given a vertex's entry of `results`. Dense mode needs none of that.
    #[inline(always)]
    pub(super) fn drain<T: Pod>(
        &mut self,
        (margins, round): (&mut Margins, usize),
        visible: &VisibleChanges,
        values: RoundView<Value>,
        results: RoundView<T>,
        active: &mut ActiveSet,
        mut update: impl FnMut(Slot, T, Margin, NeighbourChange<Value>) -> Margin,
    ) {
        if !active.is_dense() {
            margins.update(
                round,
                &self.queue,
                |it| it.0,
                results,
                active,
                |result, margin, &(slot, change)| update(slot, result, margin, change),
            );
            for weights in visible.weights.chunks(PREFETCHED_CHANGES) {
                for change in weights {
                    values.prefetch(change.other);
                    self.changed.prefetch(change.other);
                }
                margins.update(
                    round,
                    weights,
                    |it| it.slot,
                    results,
                    active,
                    |result, margin, change| {
                        let WeightChange { slot, other, before, after } = *change;
                        if self.changed.contains(other) {
                            // The value that went with the old weights is gone.
                            return 0;
                        }
                        let value = values.get(other);
                        update(slot, result, margin, NeighbourChange { before: (before, value), after: (after, value) })
                    },
                );
            }
        }
        self.changed.clear();
        self.queue.clear();
    }

    /// Keeps only the bitmap, which is as large as the partition.
    pub(super) fn end_superstep(&mut self) {
        self.queue = Vec::new();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rounds::fixture::Fixture;

    /// Each change as a vertex's id, and the total weight and the value that it saw before and sees after.
    fn drain(
        changes: &mut NeighbourChanges<u64>,
        graph: &Fixture,
        active: &mut ActiveSet,
    ) -> Vec<(u64, [(u64, u64); 2])> {
        let values = graph.ids_as_values(1);
        let visible = VisibleChanges { weights: graph.changes().weights.clone(), ..VisibleChanges::default() };
        let mut margins = Margins::new(1, false);
        graph.owned().for_each(|slot| margins.set(1, &[slot], &[1]));
        let mut seen = Vec::new();
        changes.drain(
            (&mut margins, 1),
            &visible,
            values.round(0),
            values.round(0),
            active,
            |slot, _, margin, change| {
                seen.push((graph.id(slot), change.map(|weights, value| (weights.total(), value))));
                margin
            },
        );
        seen
    }

    #[test]
    fn every_neighbour_of_a_mirror_sees_its_change_with_their_own_weights() {
        let graph = Fixture::settled([(1, 100), (2, 100), (2, 100), (3, 101)]);
        let mut changes = NeighbourChanges::new();
        changes.add_mirrors(&[graph.slot(100)], &[[7, 100]], &graph);
        let mut seen = drain(&mut changes, &graph, &mut ActiveSet::default());
        seen.sort_unstable();
        assert_eq!(seen, [(1, [(1, 7), (1, 100)]), (2, [(2, 7), (2, 100)])]);
    }

    #[test]
    fn a_vertex_is_activated_if_a_neighbour_changed_both_its_weights_and_its_value() {
        let mut graph = Fixture::settled([(1, 100), (2, 101)]);
        graph.add(1, 100);
        graph.add(2, 101);
        let (mut changes, mut active) = (NeighbourChanges::new(), ActiveSet::default());
        changes.note_changed(&[graph.slot(100)]);
        assert_eq!(drain(&mut changes, &graph, &mut active), [(2, [(1, 101), (2, 101)])]);
        assert_eq!(graph.ids(active.take(&graph)), [1]);

        assert_eq!(drain(&mut changes, &graph, &mut active).len(), 2, "in the next round the value has not changed");
        active.insert_all();
        assert!(drain(&mut changes, &graph, &mut active).is_empty());
    }
}
