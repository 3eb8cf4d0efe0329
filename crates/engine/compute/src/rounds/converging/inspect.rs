//! Finding the rounds in which a vertex's history no longer follows from its neighbours'. Nothing here changes one.

use std::cell::Cell;
use std::ops::Range;

use tidewater_graph::{PREFETCH_BATCH, Slot};
use tidewater_model::{Activity, VertexId, Weights};
use tidewater_programs::{ConvergingContext, ConvergingProgram, NeighbourChange, Vertex, Word, is_same};

use super::agenda::{Agenda, Due};
use super::histories::{Edit, HistoriesView, History, NEVER, Round};
use crate::rounds::vertex::OwnedVertex;
use crate::rounds::view::{SlotView, WeightChange};

/// Everything that is read to judge a history.
pub(super) struct Inspector<'a, P: ConvergingProgram, G> {
    pub program: &'a P,
    pub limit: Round,
    pub histories: HistoriesView<'a, P::Value>,
    pub partition: &'a G,
}

impl<P: ConvergingProgram, G: SlotView> Inspector<'_, P, G> {
    /// Steps the vertices that are due in a round, and returns the values that differ from their histories.
    pub(super) fn step(&self, round: Round, due: &[Due], agenda: &mut Agenda) -> Vec<(Slot, P::Value)> {
        let slots = Vec::from_iter(due.iter().map(|due| due.slot));
        let mut changed = Vec::new();
        for (slot, due) in self.partition.prefetching(&slots, |slot| self.histories.prefetch(slot)).zip(due) {
            match self.first_difference(slot, round..due.until) {
                Some((first, value)) if first == round => {
                    changed.push((slot, value));
                    agenda.add(slot, round + 1..due.until.max(round + 2));
                }
                // The neighbours' values in a later round are not final, so a value for it cannot be stored yet.
                Some((later, _)) => agenda.add(slot, later..due.until),
                None => {}
            }
        }
        changed
    }

    /// The first of some rounds in which a vertex steps to another value than its history has, with that value.
    /// Rounds in which neither its inputs nor its history change are skipped.
    #[inline]
    fn first_difference(&self, slot: Slot, rounds: Range<Round>) -> Option<(Round, P::Value)> {
        let waking = self.program.waking_round(self.partition.id(slot)).min(self.limit as usize) as Round;
        let (history, mut round) = (self.histories.of(slot), rounds.start);
        while round < rounds.end {
            let (previous, stored, end) = steady_from(&history, round);
            let context = Context {
                vertex: OwnedVertex { partition: self.partition, slot, reads_activity: false },
                histories: self.histories,
                previous_round: round - 1,
                previous,
                is_awake: round >= waking,
                next_change: Cell::new(NEVER),
            };
            let value = self.program.step(&context);
            if !is_same(value, stored) {
                return Some((round, value));
            }
            round = end.min(after(context.next_change.get())).min(if round < waking { waking } else { NEVER });
        }
        None
    }

    /// Puts in doubt the rounds of an owned vertex that an edit of a neighbour's history may have changed.
    #[inline]
    pub(super) fn note_edit(
        &self,
        slot: Slot,
        weights: Weights,
        round: Round,
        Edit { old, new, end }: Edit<P::Value>,
        agenda: &mut Agenda,
    ) {
        let change = NeighbourChange { before: (weights, old), after: (weights, new) };
        self.note(slot, &self.histories.of(slot), round..end, change, agenda);
    }

    /// The same for changed weights, which matter in every round.
    pub(super) fn note_weights(&self, changes: &[WeightChange], agenda: &mut Agenda) {
        for (position, &WeightChange { slot, other, before, after }) in changes.iter().enumerate() {
            if let Some(ahead) = changes.get(position + PREFETCH_BATCH / 2) {
                self.histories.prefetch(ahead.slot);
                self.histories.prefetch(ahead.other);
            }
            let (history, neighbour, mut round) = (self.histories.of(slot), self.histories.of(other), 0);
            while round != NEVER {
                let (value, end) = neighbour.at(round);
                let change = NeighbourChange { before: (before, value), after: (after, value) };
                self.note(slot, &history, round..end, change, agenda);
                round = end;
            }
        }
    }

    /// `seen` are the neighbour's rounds, each of which is an input to the round after it.
    #[inline(always)]
    fn note(
        &self,
        slot: Slot,
        history: &History<P::Value>,
        seen: Range<Round>,
        change: NeighbourChange<P::Value>,
        agenda: &mut Agenda,
    ) {
        let (mut round, until) = (seen.start + 1, after(seen.end));
        let mut doubted: Option<Range<Round>> = None;
        while round < until {
            let (previous, value, end) = steady_from(history, round);
            if !self.program.stands(previous, value, change) {
                doubted = Some(doubted.map_or(round, |doubted| doubted.start)..end.min(until));
            }
            round = end;
        }
        doubted.into_iter().for_each(|doubted| agenda.add(slot, doubted));
    }
}

/// The round that reads what this one has computed.
#[inline(always)]
pub(super) fn after(round: Round) -> Round {
    round.saturating_add(1)
}

/// The values that a history has before a round and after it, and the next round for which either differs.
#[inline(always)]
fn steady_from<Value: Word>(history: &History<Value>, round: Round) -> (Value, Value, Round) {
    match history.at(round - 1) {
        (previous, end) if end == round => (previous, history.at(round).0, round + 1),
        (previous, end) => (previous, previous, end),
    }
}

/// What a program sees of one vertex in one round.
struct Context<'a, Value: Copy, G> {
    vertex: OwnedVertex<'a, G>,
    histories: HistoriesView<'a, Value>,
    previous_round: Round,
    previous: Value,
    is_awake: bool,
    /// The first round in which any neighbour that the program has read changes. The others cannot have mattered.
    next_change: Cell<Round>,
}

impl<Value: Copy, G: SlotView> Vertex for Context<'_, Value, G> {
    #[inline]
    fn id(&self) -> VertexId {
        self.vertex.id()
    }

    #[inline]
    fn is_flagged(&self) -> bool {
        self.vertex.is_flagged()
    }

    #[inline]
    fn is_cleared(&self) -> bool {
        self.vertex.is_cleared()
    }

    #[inline]
    fn degree(&self) -> usize {
        self.vertex.degree()
    }

    #[inline]
    fn out_degree(&self) -> u32 {
        self.vertex.out_degree()
    }

    #[inline]
    fn in_degree(&self) -> u32 {
        self.vertex.in_degree()
    }

    #[inline]
    fn activity(&self) -> Activity<'_> {
        self.vertex.activity()
    }
}

impl<Value: Word, G: SlotView> ConvergingContext<Value> for Context<'_, Value, G> {
    #[inline]
    fn value(&self) -> Value {
        self.previous
    }

    #[inline]
    fn neighbours(&self) -> impl Iterator<Item = (Weights, Value)> {
        self.vertex.partition.neighbours(self.vertex.slot).map(
            #[inline(always)]
            |(other, weights)| {
                let (value, end) = self.histories.of(other).at(self.previous_round);
                self.next_change.set(self.next_change.get().min(end));
                (weights, value)
            },
        )
    }

    #[inline]
    fn is_awake(&self) -> bool {
        self.is_awake
    }
}
