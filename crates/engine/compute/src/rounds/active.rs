//! Which vertices the next round computes.

use tidewater_graph::{Partition, Slot, SlotSet};

/// Once one slot in this many has changed, nearly every vertex is active anyway.
const DENSE_SLOTS_PER_CHANGE: usize = 6;

/// The active set. In *dense mode* it is every owned vertex, which is cheaper than marking nearly all of them.
#[derive(Default)]
pub(super) struct ActiveSet {
    /// Active in every round of this superstep.
    always: Vec<Slot>,
    marked: SlotSet,
    is_dense: bool,
}

impl ActiveSet {
    /// Vertices that are active already, are new, or have a changed mark are active until the superstep ends.
    pub(super) fn begin_superstep(&mut self, partition: &Partition) {
        let changes = partition.changes();
        self.marked.extend(changes.created.as_slice().iter().chain(&changes.reflagged).copied());
        self.always = self.marked.take_sorted();
        self.always.retain(|&slot| partition.exists(slot));
    }

    /// Makes a vertex active in every round that is left of this superstep.
    pub(super) fn insert_for_superstep(&mut self, slot: Slot) {
        self.always.push(slot);
    }

    /// Keeps only the bitmap, which is as large as the partition.
    pub(super) fn end_superstep(&mut self) {
        self.always = Vec::new();
    }

    #[inline]
    pub(super) fn insert(&mut self, slot: Slot) {
        self.marked.insert(slot);
    }

    /// Whether a vertex has been inserted for the next round.
    #[inline]
    pub(super) fn contains(&self, slot: Slot) -> bool {
        self.marked.contains(slot)
    }

    #[inline]
    pub(super) fn prefetch(&self, slot: Slot) {
        self.marked.prefetch(slot);
    }

    #[inline]
    pub(super) fn insert_all(&mut self) {
        self.is_dense = true;
    }

    /// Turns to dense mode for the next round if this one changed a large share of some slots.
    pub(super) fn note_changes(&mut self, changed: usize, slots: usize) {
        self.is_dense |= changed * DENSE_SLOTS_PER_CHANGE > slots;
    }

    #[inline]
    pub(super) fn is_dense(&self) -> bool {
        self.is_dense
    }

    /// The vertices to compute now, in the order of their slots. The set then starts again for the next round.
    pub(super) fn take(&mut self, partition: &Partition) -> Vec<Slot> {
        if std::mem::take(&mut self.is_dense) {
            self.marked.clear();
            return partition.owned().filter(|&slot| partition.exists(slot)).collect();
        }
        self.marked.extend(self.always.iter().copied());
        self.marked.take_sorted()
    }
}

impl Extend<Slot> for ActiveSet {
    fn extend<Slots: IntoIterator<Item = Slot>>(&mut self, slots: Slots) {
        self.marked.extend(slots);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rounds::fixture::Fixture;

    #[test]
    fn new_vertices_are_active_in_every_round_and_marked_ones_in_the_next() {
        let mut graph = Fixture::settled([(1, 2)]);
        graph.add(2, 3);
        let mut active = ActiveSet::default();
        active.begin_superstep(&graph);
        active.insert(graph.slot(1));
        assert_eq!(graph.ids(active.take(&graph)), [1, 3]);
        assert_eq!(graph.ids(active.take(&graph)), [3]);
        active.end_superstep();
        assert_eq!(active.take(&graph), []);
    }

    #[test]
    fn dense_mode_lasts_one_round_and_leaves_out_mirrors_and_vanished_vertices() {
        let mut graph = Fixture::settled([(1, 2), (2, 3), (1, 100)]);
        graph.remove(2, 3);
        let mut active = ActiveSet::default();
        active.note_changes(10, 60);
        assert!(!active.is_dense());
        active.note_changes(11, 60);
        active.note_changes(0, 60);
        active.insert(graph.slot(1));
        assert_eq!(graph.ids(active.take(&graph)), [1, 2]);
        assert_eq!(active.take(&graph), []);
    }
}
