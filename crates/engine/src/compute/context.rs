//! What a program sees of one vertex. Everything is looked up only if the program asks for it.

use std::cell::Cell;

use tidewater_graph::{Graph, NeighbourSlice, Slot};
use tidewater_model::hash::Map;
use tidewater_model::{VertexId, Weights};
use tidewater_programs::{Hubs, Margin, Program, Totals, Vertex, VertexContext, Vote, Winner, plurality};

use super::tally::Tally;

pub(super) struct Context<'a, P: Program> {
    pub program: &'a P,
    pub graph: &'a Graph,
    pub slot: Slot,
    /// A hub that does not listen is given no ties.
    pub is_deaf: bool,
    pub ties: NeighbourSlice<'a>,
    /// The round that the values come from.
    pub round: usize,
    pub values: &'a [P::Value],
    pub totals: Totals,
    pub tallies: &'a Map<Slot, Vec<Tally>>,
    pub margin: Cell<Margin>,
}

impl<P: Program> Context<'_, P> {
    #[inline]
    fn is_tallied(&self) -> bool {
        P::HUBS == Hubs::Tallied && self.is_deaf
    }

    fn tally(&self) -> Option<&Tally> {
        self.tallies.get(&self.slot).map(|tallies| &tallies[self.round])
    }

    #[inline]
    fn votes(&self) -> impl Iterator<Item = Vote> {
        self.neighbours().map(|(calls, value)| self.program.vote(calls, value))
    }
}

impl<P: Program> Vertex for Context<'_, P> {
    #[inline]
    fn id(&self) -> VertexId {
        self.graph.id(self.slot)
    }

    #[inline]
    fn is_flagged(&self) -> bool {
        self.graph.is_flagged(self.slot)
    }

    #[inline]
    fn degree(&self) -> usize {
        self.graph.degree(self.slot)
    }

    #[inline]
    fn out_degree(&self) -> u32 {
        self.graph.out_degree(self.slot)
    }
}

impl<P: Program> VertexContext<P::Value> for Context<'_, P> {
    #[inline]
    fn value(&self) -> P::Value {
        self.values[self.slot as usize]
    }

    #[inline]
    fn neighbours(&self) -> impl Iterator<Item = (Weights, P::Value)> {
        assert!(!self.is_deaf, "a program that looks at a hub's neighbours must declare `Hubs::Scanned`");
        self.ties.iter().map(|(other, calls)| (calls, self.values[other as usize]))
    }

    #[inline]
    fn winner(&self) -> Option<Winner> {
        if self.is_tallied() {
            self.tally().and_then(Tally::winner).map(|key| Winner { key, margin: 0 })
        } else {
            plurality(self.votes())
        }
    }

    #[inline]
    fn vote_total(&self) -> u64 {
        if self.is_tallied() {
            self.tally().map_or(0, Tally::total)
        } else {
            self.votes().map(|vote| vote.amount).sum()
        }
    }

    #[inline]
    fn totals(&self) -> Totals {
        self.totals
    }

    #[inline]
    fn set_margin(&self, margin: Margin) {
        // A hub that is spared its neighbours' values could not be nudged with them.
        self.margin.set(if self.is_deaf { 0 } else { margin });
    }
}
