//! Running the program for the active vertices. What one sees is looked up only if the program asks for it.

use std::cell::Cell;

use itertools::Either;
use tidewater_graph::{NeighbourSlice, PREFETCH_BATCH, Partition, Slot};
use tidewater_model::{Activity, VertexId, Weights};
use tidewater_programs::{
    ActivityParts, HUB_DEGREE, Hubs, Margin, Program, Totals, UserCounts, Vertex, VertexContext, Vote, Winner, Word,
    is_same, plurality,
};
use tidewater_protocol::containment::broken_rule;

use super::handsets::Handsets;
use super::hubs::reads_neighbours;
use super::round_table::RoundView;
use super::tally::{Tallies, Tally};
use super::vertex::OwnedVertex;

/// A vertex's new value or outcome, and its old one unless it has just been created.
#[derive(Debug, PartialEq)]
pub(super) struct Changed<T> {
    pub slot: Slot,
    pub old: Option<T>,
    pub new: T,
}

impl<T: Word> Changed<T> {
    /// The change that a result makes, if any. Whoever passes it on will need the vertex's id.
    #[inline(always)]
    pub(super) fn of(slot: Slot, new: T, current: RoundView<T>, partition: &Partition) -> Option<Self> {
        let old = (!partition.changes().created.contains(slot)).then_some(current.get(slot));
        old.is_none_or(|old| !is_same(old, new)).then(|| {
            partition.index().prefetch_id(slot);
            Self { slot, old, new }
        })
    }
}

/// Everything that vertices can read of one round.
pub(super) struct Gather<'a, P: Program> {
    program: &'a P,
    partition: &'a Partition,
    round: usize,
    values: RoundView<'a, P::Value>,
    totals: Totals,
    tallies: &'a Tallies,
    handsets: Option<&'a Handsets>,
    is_last_round: bool,
}

impl<'a, P: Program> Gather<'a, P> {
    pub(super) fn new(
        program: &'a P,
        round: usize,
        values: RoundView<'a, P::Value>,
        totals: Totals,
        tallies: &'a Tallies,
        partition: &'a Partition,
    ) -> Self {
        Self { program, partition, round, values, totals, tallies, handsets: None, is_last_round: false }
    }

    /// Lets vertices see the other users of their handsets, if the program reads those.
    pub(super) fn with_handsets(self, handsets: Option<&'a Handsets>, is_last_round: bool) -> Self {
        Self { handsets, is_last_round, ..self }
    }

    /// Computes starting values, and returns where they differ from this round's.
    pub(super) fn start(&self, active: &[Slot]) -> Vec<Changed<P::Value>> {
        let mut changed = Vec::new();
        for batch in active.chunks(PREFETCH_BATCH) {
            for &slot in batch {
                self.partition.prefetch_vertex(slot);
                self.values().prefetch(slot);
            }
            let start = |slot| {
                self.program.start(&OwnedVertex { partition: self.partition, slot, reads_activity: P::READS_ACTIVITY })
            };
            changed
                .extend(batch.iter().filter_map(|&slot| Changed::of(slot, start(slot), self.values(), self.partition)));
        }
        changed
    }

    /// Computes the next round. Returns where the results differ from `current`, and each vertex's margin.
    pub(super) fn compute<T: Word>(
        &self,
        active: &[Slot],
        current: RoundView<T>,
        compute: impl Fn(&Context<'a, P>) -> T,
    ) -> (Vec<Changed<T>>, Vec<Margin>) {
        let (partition, values) = (self.partition, self.values());
        let (mut changed, mut margins) = (Vec::new(), Vec::with_capacity(active.len()));
        let reads_ids = P::READS_IDS_FIRST && self.round == 0;
        let reads_activity = P::READS_ACTIVITY && self.program.activity_parts() != ActivityParts::Nothing;
        let prefetch = move |slot| {
            values.known(P::HAS_FEW_VALUES).prefetch(slot);
            if reads_ids {
                partition.index().prefetch_id(slot);
            }
        };
        for (index, slot) in partition.prefetching(active, prefetch).enumerate() {
            if let Some(&ahead) = active.get(index + PREFETCH_BATCH / 4) {
                current.prefetch(ahead);
                partition.index().prefetch_id(ahead);
            }
            if reads_activity {
                partition.prefetch_activities(&active[index..]);
            }
            let vertex = self.context(slot);
            vertex.neighbours.prefetch_if_long(prefetch);
            changed.extend(Changed::of(slot, compute(&vertex), current, partition));
            margins.push(vertex.margin.get());
        }
        (changed, margins)
    }

    #[inline(always)]
    fn values(&self) -> RoundView<'a, P::Value> {
        self.values.known(P::HAS_FEW_VALUES)
    }

    #[inline(always)]
    fn context(&self, slot: Slot) -> Context<'a, P> {
        let partition = self.partition;
        // Only a vertex with many neighbours can be a hub, which saves looking up the places of the rest.
        let is_unscanned_hub = partition.degree(slot) > HUB_DEGREE && !reads_neighbours(P::HUBS, partition.place(slot));
        let neighbours = if is_unscanned_hub { NeighbourSlice::default() } else { partition.neighbour_slice(slot) };
        Context { inputs: Self { ..*self }, slot, is_unscanned_hub, neighbours, margin: Cell::new(0) }
    }
}

/// What a program sees of one vertex.
pub(super) struct Context<'a, P: Program> {
    inputs: Gather<'a, P>,
    slot: Slot,
    /// Such a hub is shown no neighbours, since their mirrors are not kept up to date.
    is_unscanned_hub: bool,
    neighbours: NeighbourSlice<'a>,
    margin: Cell<Margin>,
}

impl<P: Program> Context<'_, P> {
    #[inline]
    fn scanned(&self) -> &NeighbourSlice<'_> {
        if self.is_unscanned_hub {
            broken_rule("a program that looks at a hub's neighbours must declare `Hubs::Scanned`");
        }
        &self.neighbours
    }

    #[inline]
    fn is_tallied(&self) -> bool {
        P::HUBS == Hubs::Tallied && self.is_unscanned_hub
    }

    fn tally(&self) -> Option<&Tally> {
        if !self.inputs.program.reads_votes() {
            broken_rule("a program that reads a hub's votes must say so in `reads_votes`");
        }
        self.inputs.tallies.get(self.slot, self.inputs.round)
    }

    #[inline]
    fn scanned_votes(&self) -> impl Iterator<Item = Vote> {
        self.neighbours().map(|(weights, value)| self.inputs.program.vote(weights, value))
    }
}

impl<P: Program> Vertex for Context<'_, P> {
    #[inline]
    fn id(&self) -> VertexId {
        self.inputs.partition.id(self.slot)
    }

    #[inline]
    fn is_flagged(&self) -> bool {
        self.inputs.partition.is_flagged(self.slot)
    }

    #[inline]
    fn is_cleared(&self) -> bool {
        self.inputs.partition.is_cleared(self.slot)
    }

    #[inline]
    fn degree(&self) -> usize {
        self.inputs.partition.degree(self.slot)
    }

    #[inline]
    fn out_degree(&self) -> u32 {
        self.inputs.partition.out_degree(self.slot)
    }

    #[inline]
    fn in_degree(&self) -> u32 {
        self.inputs.partition.in_degree(self.slot)
    }

    #[inline]
    fn activity(&self) -> Activity<'_> {
        if !P::READS_ACTIVITY {
            broken_rule("a program that reads activities must declare that it does");
        }
        self.inputs.partition.activity(self.slot)
    }
}

impl<P: Program> VertexContext<P::Value> for Context<'_, P> {
    #[inline(always)]
    fn value(&self) -> P::Value {
        self.inputs.values().get(self.slot)
    }

    #[inline]
    fn neighbours(&self) -> impl Iterator<Item = (Weights, P::Value)> {
        let values = self.inputs.values();
        self.scanned().iter().map(
            #[inline(always)]
            move |(other, weights)| (weights, values.known(P::HAS_FEW_VALUES).get(other)),
        )
    }

    #[inline]
    fn neighbours_with_ids(&self) -> impl Iterator<Item = (Weights, P::Value, VertexId)> {
        let ids = self.neighbours.iter().map(|(other, _)| self.inputs.partition.id(other));
        self.neighbours().zip(ids).map(|((weights, value), id)| (weights, value, id))
    }

    #[inline]
    fn neighbours_with_common(&self) -> impl Iterator<Item = (Weights, P::Value, u8)> {
        if !P::READS_COMMON_NEIGHBOURS {
            broken_rule("a program that reads common neighbours must declare that it does");
        }
        let values = self.inputs.values();
        self.scanned().with_common().map(
            #[inline(always)]
            move |(other, weights, common)| (weights, values.known(P::HAS_FEW_VALUES).get(other), common),
        )
    }

    #[inline]
    fn shared_handsets(&self) -> impl Iterator<Item = UserCounts> {
        let Gather { handsets: Some(handsets), is_last_round, .. } = self.inputs else {
            broken_rule("a program that reads shared handsets must say so in `reads_shared_handsets`");
        };
        handsets
            .others(self.id())
            .map(move |others| if is_last_round { others } else { UserCounts { suspects: 0, ..others } })
    }

    fn votes(&self) -> impl Iterator<Item = Vote> {
        if self.is_tallied() {
            Either::Left(self.tally().into_iter().flat_map(Tally::amounts).map(|(key, amount)| Vote { key, amount }))
        } else {
            Either::Right(self.scanned_votes())
        }
    }

    #[inline]
    fn winner(&self) -> Option<Winner> {
        if self.is_tallied() {
            self.tally().and_then(Tally::winner).map(|key| Winner { key, margin: 0 })
        } else {
            plurality(self.scanned_votes())
        }
    }

    #[inline]
    fn vote_total(&self) -> u64 {
        if self.is_tallied() {
            self.tally().map_or(0, Tally::total)
        } else {
            self.scanned_votes().map(|vote| vote.amount).sum()
        }
    }

    #[inline]
    fn totals(&self) -> Totals {
        self.inputs.totals
    }

    #[inline]
    fn set_margin(&self, margin: Margin) {
        // A hub that is not sent its neighbours' values sees no changes that could use up a margin.
        self.margin.set(if self.is_unscanned_hub { 0 } else { margin });
    }
}

#[cfg(test)]
mod tests {
    use tidewater_programs::Cdlp;

    use super::*;
    use crate::rounds::fixture::Fixture;

    /// One round of label propagation for vertex 1, when every label is the vertex's own id. Returns its margin too.
    fn step(graph: &Fixture, tallies: &Tallies) -> (Vec<(Option<u64>, u64)>, Margin) {
        let (program, values) = (Cdlp { rounds: 2 }, graph.ids_as_values(2));
        let gather = Gather::new(&program, 0, values.round(0), [0; 2], tallies, graph);
        let (changed, margins) = gather.compute(&[graph.slot(1)], values.round(1), |vertex| program.step(1, vertex));
        (changed.iter().map(|change| (change.old, change.new)).collect(), margins[0])
    }

    #[test]
    fn a_vertex_reads_owned_neighbours_and_mirrors_alike() {
        let mut graph = Fixture::settled([(1, 2), (1, 100), (100, 1)]);
        assert_eq!(step(&graph, &Tallies::new(2)), (vec![(Some(1), 100)], 1));
        graph.regard_all_as_created();
        assert_eq!(step(&graph, &Tallies::new(2)).0, [(None, 100)]);
    }

    #[test]
    fn a_tallied_hub_reads_its_tally_and_has_no_margin() {
        let mut graph = Fixture::settled((0..=HUB_DEGREE as u64).map(|other| (1, 100 + other)));
        graph.make_hub(1);
        let mut tallies = Tallies::new(2);
        tallies.count(graph.slot(1), |_| [Vote { key: 7, amount: 9 }]);
        assert_eq!(step(&graph, &tallies), (vec![(Some(1), 7)], 0));
    }
}
