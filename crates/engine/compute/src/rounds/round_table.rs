//! An item for each slot in each round, in the layout that suits the program.

use std::sync::Arc;

use bytemuck::Pod;
use tidewater_graph::{CannotUndo, Renumbering, Slot, UndoStep};

use super::shared_rows::{SharedColumn, SharedRows};
use super::slot_vec::{SlotVec, SlotView};

pub(super) enum RoundTable<T> {
    /// Each round by itself, in as few bits as its items need.
    Packed(Vec<SlotVec<T>>),
    /// For a program that declares [`HAS_FEW_VALUES`](tidewater_programs::Program::HAS_FEW_VALUES).
    Shared(Box<SharedRows<T>>),
}

/// One round of a [`RoundTable`].
#[derive(Clone, Copy)]
pub(super) enum RoundView<'a, T> {
    Packed(SlotView<'a, T>),
    Shared(SharedColumn<'a, T>),
}

impl<T: Pod> RoundView<'_, T> {
    #[inline(always)]
    pub(super) fn get(self, slot: Slot) -> T {
        match self {
            Self::Packed(view) => view.get(slot),
            Self::Shared(column) => column.get(slot),
        }
    }

    #[inline(always)]
    pub(super) fn prefetch(self, slot: Slot) {
        match self {
            Self::Packed(view) => view.prefetch(slot),
            Self::Shared(column) => column.prefetch(slot),
        }
    }

    /// Given a constant, this lets the compiler leave the other layout out of the loops that follow.
    #[inline(always)]
    pub(super) fn known(self, is_shared: bool) -> Self {
        assert!(matches!(self, Self::Shared(_)) == is_shared, "a program has one layout");
        self
    }
}

impl<T: Pod> RoundTable<T> {
    /// If it is packed, each round starts as `column`.
    pub(super) fn new(rounds: usize, is_shared: bool, column: SlotVec<T>) -> Self {
        if is_shared { Self::Shared(Box::new(SharedRows::new(rounds))) } else { Self::Packed(vec![column; rounds]) }
    }

    pub(super) fn rounds(&self) -> usize {
        match self {
            Self::Packed(columns) => columns.len(),
            Self::Shared(rows) => rows.width(),
        }
    }

    #[inline(always)]
    pub(super) fn round(&self, round: usize) -> RoundView<'_, T> {
        match self {
            Self::Packed(columns) => RoundView::Packed(columns[round].view()),
            Self::Shared(rows) => RoundView::Shared(rows.column(round)),
        }
    }

    #[inline]
    pub(super) fn prefetch_all_rounds(&self, slot: Slot) {
        match self {
            Self::Packed(columns) => columns.iter().for_each(|column| column.view().prefetch(slot)),
            Self::Shared(rows) => rows.column(0).prefetch(slot),
        }
    }

    /// Returns the old item.
    #[inline(always)]
    pub(super) fn set(&mut self, round: usize, slot: Slot, item: T) -> T {
        match self {
            Self::Packed(columns) => columns[round].set(slot, item),
            Self::Shared(rows) => rows.set(round, slot, item),
        }
    }

    #[inline]
    pub(super) fn set_all_rounds(&mut self, slot: Slot, items: impl Iterator<Item = T>) {
        match self {
            Self::Packed(columns) => {
                columns.iter_mut().zip(items).for_each(|(column, item)| _ = column.set(slot, item))
            }
            Self::Shared(rows) => rows.set_row(slot, items),
        }
    }

    /// Gives every slot the item that it has a round before.
    pub(super) fn repeat_previous(&mut self, round: usize) {
        match self {
            Self::Packed(columns) => columns[round] = columns[round - 1].clone(),
            Self::Shared(rows) => rows.repeat_previous(round),
        }
    }

    pub(super) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        let rounds = self.rounds();
        match self {
            Self::Packed(columns) => columns.iter_mut().try_for_each(|it| it.undo_step(step.shared_by(rounds))),
            Self::Shared(rows) => rows.undo_step(step),
        }
    }

    /// See [`SlotVec::compact`].
    pub(super) fn compact(&mut self, renumbering: &Arc<Renumbering>) {
        match self {
            Self::Packed(columns) => columns.iter_mut().for_each(|column| column.compact(renumbering)),
            Self::Shared(rows) => rows.compact(renumbering),
        }
    }

    /// See [`SlotVec::continue_compaction`].
    pub(super) fn continue_compaction(&mut self, slot_count: Slot, is_kept: impl Fn(Slot) -> bool, budget: &mut usize) {
        match self {
            Self::Packed(columns) => {
                columns.iter_mut().for_each(|it| it.continue_compaction(slot_count, &is_kept, budget))
            }
            Self::Shared(rows) => rows.continue_compaction(slot_count, is_kept, budget),
        }
    }
}
