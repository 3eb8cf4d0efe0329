//! Deciding which of the vertices whose neighbourhoods have changed must be computed again.

use bytemuck::Pod;
use tidewater_graph::{PREFETCH_BATCH, Slot};
use tidewater_programs::Margin;

use super::active::ActiveSet;
use super::round_table::{RoundTable, RoundView};
use super::slot_vec::SlotVec;

/// Each owned vertex's margin in round 1 and each later one.
pub(super) struct Margins(RoundTable<Margin>);

impl Margins {
    pub(super) fn new(rounds: usize, is_shared: bool) -> Self {
        Self(RoundTable::new(rounds, is_shared, SlotVec::zeroed()))
    }

    /// Keeps the margins with which some vertices have just been computed.
    #[inline]
    pub(super) fn set(&mut self, round: usize, slots: &[Slot], new: &[Margin]) {
        for (index, (&slot, &margin)) in slots.iter().zip(new).enumerate() {
            if let Some(&ahead) = slots.get(index + PREFETCH_BATCH) {
                self.0.round(round - 1).prefetch(ahead);
            }
            self.0.set(round - 1, slot, margin);
        }
    }

    /// For a vertex whose margins were not kept up here: one that has moved in, or that is or was a hub.
    #[inline]
    pub(super) fn forget(&mut self, slot: Slot) {
        self.0.set_all_rounds(slot, std::iter::repeat(0));
    }

    /// Lets `update` say what each change leaves of a vertex's margin, given its result, and activates the vertices
    /// that have none left.
    #[inline(always)]
    pub(super) fn update<Change, T: Pod>(
        &mut self,
        round: usize,
        changes: &[Change],
        slot_of: impl Fn(&Change) -> Slot,
        results: RoundView<T>,
        active: &mut ActiveSet,
        mut update: impl FnMut(T, Margin, &Change) -> Margin,
    ) {
        // Each change is fetched a batch ahead of its turn, so that the first of a batch do not wait.
        for front in 0..changes.len() + PREFETCH_BATCH {
            let margins = self.0.round(round - 1);
            if let Some(slot) = changes.get(front).map(&slot_of) {
                margins.prefetch(slot);
                results.prefetch(slot);
                active.prefetch(slot);
            }
            let Some(change) = changes.get(front.wrapping_sub(PREFETCH_BATCH)) else { continue };
            let slot = slot_of(change);
            if active.contains(slot) {
                continue;
            }
            let before = margins.get(slot);
            let margin = if before > 0 { update(results.get(slot), before, change) } else { 0 };
            // An active vertex is about to get a new margin, which is most often the old one again.
            if margin == 0 {
                active.insert(slot);
            } else if margin != before {
                self.0.set(round - 1, slot, margin);
            }
        }
    }

    /// The same for changes that are about no one neighbour.
    #[inline]
    pub(super) fn update_own(
        &mut self,
        round: usize,
        slots: &[Slot],
        active: &mut ActiveSet,
        update: impl Fn(Margin) -> Margin,
    ) {
        let nothing = SlotVec::<()>::zeroed();
        self.update(
            round,
            slots,
            |&slot| slot,
            RoundView::Packed(nothing.view()),
            active,
            |(), margin, _| update(margin),
        );
    }

    /// A vertex's margin in each round.
    pub(super) fn of(&self, slot: Slot) -> Vec<Margin> {
        (0..self.0.rounds()).map(|round| self.0.round(round).get(slot)).collect()
    }

    /// For undoing, and for following a compaction.
    pub(super) fn table(&mut self) -> &mut RoundTable<Margin> {
        &mut self.0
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
        let mut margins = Margins::new(2, false);
        margins.set(1, &slots, &[9, 9, 9]);
        margins.set(2, &slots, &[1, 3, 9]);
        margins.forget(slots[2]);

        let mut activated_by_two_changes_each = |round| {
            let (changes, mut active) = (slots.map(|slot| (slot, 1)).repeat(2), ActiveSet::default());
            // This would overflow if it were asked about a margin of 0.
            margins.update(round, &changes, |it| it.0, values.round(0), &mut active, |_, margin, it| margin - it.1);
            let active = active.take(&graph);
            margins.set(round, &active, &[0; 3]);
            graph.ids(active)
        };
        assert_eq!(activated_by_two_changes_each(1), [3]);
        assert_eq!(activated_by_two_changes_each(2), [1, 3]);
        assert_eq!(activated_by_two_changes_each(2), [1, 2, 3]);
    }
}
