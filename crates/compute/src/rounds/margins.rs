//! Deciding which of the vertices whose neighbourhoods have changed must be computed again.

use bytemuck::Pod;
use tidewater_graph::{PREFETCH_BATCH, Slot};
use tidewater_programs::Margin;

use super::active::ActiveSet;
use super::slot_vec::{SlotVec, SlotView};

/// Each owned vertex's margin in round 1 and each later one.
pub(super) struct Margins(Vec<SlotVec<Margin>>);

impl Margins {
    pub(super) fn new(rounds: usize) -> Self {
        Self(vec![SlotVec::zeroed(); rounds])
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
    pub(super) fn update<Change: Copy, T: Pod>(
        &mut self,
        round: usize,
        changes: impl AsRef<[(Slot, Change)]>,
        results: SlotView<T>,
        active: &mut ActiveSet,
        mut update: impl FnMut(Slot, T, Margin, Change) -> Margin,
    ) {
        let margins = &mut self.0[round - 1];
        let changes = changes.as_ref();
        // Each change is fetched a batch ahead of its turn, so that the first of a batch do not wait.
        for front in 0..changes.len() + PREFETCH_BATCH {
            if let Some(&(slot, _)) = changes.get(front) {
                margins.view().prefetch(slot);
                results.prefetch(slot);
            }
            let Some(&(slot, change)) = changes.get(front.wrapping_sub(PREFETCH_BATCH)) else { continue };
            let before = margins.view().get(slot);
            let margin = if before > 0 { update(slot, results.get(slot), before, change) } else { 0 };
            if margin != before {
                margins.set(slot, margin);
            }
            if margin == 0 {
                active.insert(slot);
            }
        }
    }

    /// The same for a change that is about no one neighbour. Yields the vertices that have no margin left.
    #[inline]
    pub(super) fn update_own(
        &mut self,
        round: usize,
        slots: impl Iterator<Item = Slot>,
        update: impl Fn(Margin) -> Margin,
    ) -> impl Iterator<Item = Slot> {
        let margins = &mut self.0[round - 1];
        slots.filter(move |&slot| {
            let before = margins.view().get(slot);
            let margin = if before > 0 { update(before) } else { 0 };
            if margin != before {
                margins.set(slot, margin);
            }
            margin == 0
        })
    }

    /// For following a compaction.
    pub(super) fn columns(&mut self) -> impl Iterator<Item = &mut SlotVec<Margin>> {
        self.0.iter_mut()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rounds::fixture::Fixture;

    #[test]
    fn a_vertex_is_activated_once_its_margin_for_the_round_is_used_up_or_forgotten() {
        let graph = Fixture::settled([(1, 2), (2, 3)]);
        let (slots, values) = ([1, 2, 3].map(|id| graph.slot(id)), graph.ids_as_values(1));
        let mut margins = Margins::new(2);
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
