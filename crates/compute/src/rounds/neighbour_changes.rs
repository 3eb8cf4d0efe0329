//! What has changed around each vertex since it was last computed.
//!
//! The changes must lead, one neighbour at a time, from what the vertex saw then to what it sees now. Changes of value
//! come first, with the present weights, and changes of weights follow. Where both have changed there is no such path,
//! and the vertex is simply computed again.

use bytemuck::Pod;
use tidewater_graph::{PREFETCH_BATCH, Partition, Slot, SlotSet, WeightChange};
use tidewater_model::Weights;
use tidewater_programs::NeighbourChange;

use super::active::ActiveSet;
use super::slot_vec::SlotView;
use super::visible::VisibleChanges;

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

    /// Adds the changes of weights, given the last round's values, and hands over all changes. Dense mode needs none.
    pub(super) fn drain(
        &mut self,
        visible: &VisibleChanges,
        values: SlotView<Value>,
        active: &mut ActiveSet,
    ) -> std::vec::Drain<'_, (Slot, NeighbourChange<Value>)> {
        if active.is_dense() {
            self.queue.clear();
        } else {
            self.add_weights(visible, values, active);
        }
        self.changed.clear();
        self.queue.drain(..)
    }

    /// Keeps only the bitmap, which is as large as the partition.
    pub(super) fn end_superstep(&mut self) {
        self.queue = Vec::new();
    }

    #[inline]
    fn add_weights(&mut self, visible: &VisibleChanges, values: SlotView<Value>, active: &mut ActiveSet) {
        visible.weights.iter().take(PREFETCH_BATCH).for_each(|change| values.prefetch(change.other));
        for (index, &WeightChange { slot, other, before, after }) in visible.weights.iter().enumerate() {
            if let Some(ahead) = visible.weights.get(index + PREFETCH_BATCH) {
                values.prefetch(ahead.other);
            }
            if self.changed.contains(other) {
                // The value that went with the old weights is gone.
                active.insert(slot);
            } else {
                let value = values.get(other);
                self.queue.push((slot, NeighbourChange { before: (before, value), after: (after, value) }));
            }
        }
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
        let drained = changes.drain(&visible, values.round(0), active);
        drained.map(|(slot, change)| (graph.id(slot), change.map(|weights, value| (weights.total(), value)))).collect()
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
