//! Deciding which of the vertices whose neighbourhoods have changed must be computed again.

use tidewater_graph::{Graph, PREFETCH_BATCH, Slot};
use tidewater_programs::Margin;

use super::active::ActiveSet;
use super::slot_vec::{SlotVec, SlotView};

/// Each owned vertex's margin in round 1 and each later one.
pub(super) struct Margins(Vec<SlotVec<Margin>>);

impl Margins {
    pub(super) fn new(rounds: usize) -> Self {
        Self(vec![SlotVec::new(); rounds])
    }

    pub(super) fn make_room(&mut self, slot_count: Slot) {
        self.0.iter_mut().for_each(|margins| margins.make_room(slot_count));
    }

    /// Keeps the margins with which some vertices have just been computed.
    #[inline]
    pub(super) fn set(&mut self, round: usize, slots: &[Slot], new: &[Margin]) {
        let margins = &mut self.0[round - 1];
        slots.iter().zip(new).for_each(|(&slot, &margin)| _ = margins.set(slot, margin));
    }

    /// For a vertex whose margins were not kept up here: one that has moved in, or that is or was a hub.
    #[inline]
    pub(super) fn forget(&mut self, slot: Slot) {
        self.0.iter_mut().for_each(|margins| _ = margins.set(slot, 0));
    }

    /// Lets `update` say what each change leaves of a vertex's margin, given its result, and activates the vertices
    /// that have none left.
    #[inline]
    pub(super) fn update<Change: Copy, T: Copy>(
        &mut self,
        round: usize,
        changes: impl AsRef<[(Slot, Change)]>,
        results: SlotView<T>,
        active: &mut ActiveSet,
        mut update: impl FnMut(Slot, T, Margin, Change) -> Margin,
    ) {
        let margins = &mut self.0[round - 1];
        for batch in changes.as_ref().chunks(PREFETCH_BATCH) {
            for &(slot, _) in batch {
                margins.view().prefetch(slot);
                results.prefetch(slot);
            }
            for &(slot, change) in batch {
                let mut margin = margins.view().get(slot);
                if margin > 0 {
                    margin = update(slot, results.get(slot), margin, change);
                    margins.set(slot, margin);
                }
                if margin == 0 {
                    active.insert(slot);
                }
            }
        }
    }

    /// Follows a compaction, given the old slot for each new one.
    pub(super) fn compact(&mut self, old_slots: &[Slot], graph: &Graph) {
        self.0.iter_mut().for_each(|margins| margins.compact(old_slots, graph.owned()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compute::fixture::Fixture;

    #[test]
    fn a_vertex_is_activated_once_its_margin_for_the_round_is_used_up_or_forgotten() {
        let graph = Fixture::settled([(1, 2), (2, 3)]);
        let (slots, values) = ([1, 2, 3].map(|id| graph.slot(id)), graph.ids_as_values(1));
        let mut margins = Margins::new(2);
        margins.make_room(3);
        margins.set(1, &slots, &[9, 9, 9]);
        margins.set(2, &slots, &[1, 3, 9]);
        margins.forget(slots[2]);

        let mut activated_by_two_changes_each = |round| {
            let (changes, mut active) = (slots.map(|slot| (slot, 1)).repeat(2), ActiveSet::default());
            // This would overflow if it were asked about a margin of 0.
            margins.update(round, &changes, values.round(0), &mut active, |_, _, margin, cost| margin - cost);
            graph.ids(active.take(&graph))
        };
        assert_eq!(activated_by_two_changes_each(1), [3]);
        assert_eq!(activated_by_two_changes_each(2), [1, 3]);
        assert_eq!(activated_by_two_changes_each(2), [1, 2, 3]);
    }
}
