//! Storing a round's changed values, and passing them on to those who need them.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{Partition, Slot};
use tidewater_model::Weights;
use tidewater_programs::{Hubs, Program, Totals, is_same};

use super::active::ActiveSet;
use super::gather::Changed;
use super::neighbour_changes::NeighbourChanges;
use super::routing::{Recipient, Router, RoutingTable};
use super::tally::VoteChanges;
use super::values::RoundValues;
use super::wire::Keyed;
use crate::exchange::{Aggregate, Channel, Outbox, SendBuffers};

/// How one round has changed a program's totals.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct TotalsChange(pub Totals);

impl Aggregate for TotalsChange {
    const TAG: [u8; 4] = *b"totl";
}

/// In a full run every value is new, yet most are what they were a round before. Everyone assumes so, and only the
/// others are sent. Starting values are not taken for a guess, since a program may keep them small by leaving things out.
pub(super) fn assumes_repeats(round: usize, partition: &Partition) -> bool {
    round > 1 && partition.changes().is_everything()
}

/// Whether hubs keep tallies for a program.
#[inline]
pub(super) fn is_tallied<P: Program>(program: &P) -> bool {
    P::HUBS == Hubs::Tallied && program.reads_votes()
}

/// What a vertex's mirrors have to be told.
#[derive(Clone, Copy)]
enum News {
    None,
    /// That its value has become that of the round before, which they have. Nearly half of all changes are such.
    Repeat,
    Value,
}

/// What one round of one program sends: values to mirrors, votes to hubs, and the change in the totals to everyone.
pub(super) struct Scatter<'a, P: Program> {
    program: &'a P,
    partition: &'a Partition,
    round: usize,
    values: &'a mut RoundValues<P::Value>,
    assumes_repeats: bool,
    to_mirrors: SendBuffers,
    repeats: SendBuffers,
    votes: VoteChanges,
    totals: Totals,
}

impl<'a, P: Program> Scatter<'a, P> {
    /// Starts by taking back what the round's old values counted for, where vertices are gone or weights have changed.
    pub(super) fn new(
        program: &'a P,
        round: usize,
        values: &'a mut RoundValues<P::Value>,
        vanished: &[Slot],
        partition: &'a Partition,
    ) -> Self {
        let (changes, old) = (partition.changes(), values.round(round));
        let (mut votes, mut totals) = (VoteChanges::default(), [0; 2]);
        for &slot in vanished {
            totals = replace(totals, program.totals(old.get(slot)), [0; 2]);
        }
        if is_tallied(program) {
            for change in changes.weights_with_hubs() {
                if partition.place(change.other).is_hub() && !changes.created.contains(change.slot) {
                    let value = old.get(change.slot);
                    let vote = |weights: Weights| {
                        (weights != Weights::default()).then(|| program.vote(weights.reversed(), value))
                    };
                    votes.replace(change.other, vote(change.before), vote(change.after));
                }
            }
        }
        let assumes_repeats = assumes_repeats(round, partition);
        let (to_mirrors, repeats) = Default::default();
        Self { program, partition, round, values, assumes_repeats, to_mirrors, repeats, votes, totals }
    }

    /// Passes on changes before a round in dense mode, for which nobody here needs to be told.
    pub(super) fn dense(&mut self, changed: &[Changed<P::Value>], routes: &RoutingTable) {
        for change in changed {
            let news = self.store(change);
            if self.shows(change) {
                routes.recipients(change.slot).for_each(|recipient| self.send(recipient, change, news));
            }
        }
    }

    /// Passes on changes, also to the neighbours here. The changed vertices themselves are active in the next round.
    pub(super) fn sparse(
        &mut self,
        changed: &[Changed<P::Value>],
        mut router: Router,
        neighbour_changes: &mut NeighbourChanges<P::Value>,
        active: &mut ActiveSet,
    ) {
        let (partition, slots) = (self.partition, changed.iter().map(|change| change.slot).collect::<Vec<_>>());
        for (slot, change) in partition.prefetching(&slots, |slot| partition.prefetch_place(slot)).zip(changed) {
            let news = self.store(change);
            if !self.shows(change) {
                continue;
            }
            let local = |neighbour, weights| match change.old {
                Some(old) => neighbour_changes.push(neighbour, weights, old, change.new),
                None => active.insert(neighbour),
            };
            router.route(slot, P::HUBS, partition, local, |recipient| self.send(recipient, change, news));
        }
        neighbour_changes.note_changed(&slots);
        active.extend(slots);
    }

    pub(super) fn post(self, number: u8, outbox: &mut Outbox) {
        outbox.post(Channel::Values(number), self.to_mirrors);
        outbox.post(Channel::Repeats(number), self.repeats);
        outbox.post(Channel::Votes(number), self.votes.combined(self.partition));
        outbox.add_for(number, TotalsChange(self.totals));
    }

    /// Whether neighbours can see a change.
    #[inline(always)]
    fn shows(&self, change: &Changed<P::Value>) -> bool {
        change.old.is_none_or(|old| !self.program.looks_alike(old, change.new))
    }

    #[inline(always)]
    fn store(&mut self, &Changed { slot, old, new }: &Changed<P::Value>) -> News {
        self.totals =
            replace(self.totals, old.map_or([0; 2], |old| self.program.totals(old)), self.program.totals(new));
        let stored = self.values.set(self.round, slot, new);
        if self.assumes_repeats {
            if is_same(stored, new) { News::None } else { News::Value }
        } else if self.round > 1 && is_same(self.values.round(self.round - 1).get(slot), new) {
            News::Repeat
        } else {
            News::Value
        }
    }

    #[inline(always)]
    fn send(&mut self, recipient: Recipient, change: &Changed<P::Value>, news: News) {
        match recipient {
            Recipient::Worker(rank) => {
                let id = || self.partition.id(change.slot);
                match news {
                    News::None => {}
                    News::Repeat => self.repeats.write_plain(rank.into(), &id()),
                    News::Value => self.to_mirrors.write_plain(rank.into(), &Keyed { id: id(), data: change.new }),
                }
            }
            Recipient::Hub(..) if !is_tallied(self.program) => {}
            Recipient::Hub(hub, weights) => {
                let vote = |value| self.program.vote(weights, value);
                self.votes.replace(hub, change.old.map(vote), Some(vote(change.new)));
            }
        }
    }
}

#[inline]
fn replace(totals: Totals, old: Totals, new: Totals) -> Totals {
    std::array::from_fn(|index| totals[index].wrapping_sub(old[index]).wrapping_add(new[index]))
}

#[cfg(test)]
mod tests {
    use tidewater_programs::{Cdlp, PageRank, Row, Schema, Vertex, VertexContext, row};

    use super::*;
    use crate::rounds::fixture::Fixture;

    #[test]
    fn a_full_run_sends_only_the_values_that_do_not_repeat() {
        let mut graph = Fixture::settled([(1, 100), (2, 100)]);
        graph.regard_all_as_created();
        let (mut values, routes) = (graph.ids_as_values(3), RoutingTable::new(Hubs::Tallied, &graph, 2));
        let changed = [1, 2].map(|id| Changed { slot: graph.slot(id), old: None, new: 1 });
        let mut values_sent = |round| {
            let mut scatter = Scatter::new(&Cdlp { rounds: 3 }, round, &mut values, &[], &graph);
            scatter.dense(&changed, &routes);
            scatter.to_mirrors.to(1).len() / size_of::<Keyed<u64>>()
        };
        assert_eq!([0, 1, 2].map(&mut values_sent), [2, 2, 1]);
    }

    #[test]
    fn a_change_to_the_value_of_the_round_before_is_sent_as_an_id_alone() {
        let graph = Fixture::settled([(1, 100), (2, 100)]);
        let (mut values, routes) = (graph.ids_as_values(3), RoutingTable::new(Hubs::Tallied, &graph, 2));
        let mut scatter = Scatter::new(&Cdlp { rounds: 3 }, 2, &mut values, &[], &graph);
        scatter.dense(&[1, 2].map(|id| Changed { slot: graph.slot(id), old: Some(9), new: 1 }), &routes);
        assert_eq!(scatter.repeats.to(1), bytemuck::bytes_of(&1_u64));
        assert_eq!(scatter.to_mirrors.to(1), bytemuck::bytes_of(&[2_u64, 1]));
    }

    /// Neighbours read only the lowest bit of its values.
    struct Parity;

    impl Program for Parity {
        type Value = u64;
        type Outcome = u64;

        fn schema(&self) -> Schema {
            Cdlp { rounds: 2 }.schema()
        }

        fn start(&self, vertex: &impl Vertex) -> u64 {
            vertex.id()
        }

        fn step(&self, _round: usize, vertex: &impl VertexContext<u64>) -> u64 {
            self.finish(vertex)
        }

        fn finish(&self, vertex: &impl VertexContext<u64>) -> u64 {
            vertex.neighbours().map(|(_, value)| value % 2).sum()
        }

        fn row(&self, outcome: u64, _summary: &Row) -> Row {
            row([outcome])
        }

        fn looks_alike(&self, one: u64, other: u64) -> bool {
            one % 2 == other % 2
        }
    }

    #[test]
    fn a_change_that_no_neighbour_can_see_is_kept_and_not_sent() {
        let graph = Fixture::settled([(1, 100), (2, 100)]);
        let (mut values, mut active) = (graph.ids_as_values(2), ActiveSet::default());
        let mut scatter = Scatter::new(&Parity, 1, &mut values, &[], &graph);
        let changed = [1, 2].map(|id| Changed { slot: graph.slot(id), old: Some(id), new: 7 });
        scatter.sparse(&changed, Router::new(2), &mut NeighbourChanges::new(), &mut active);
        assert_eq!(scatter.to_mirrors.to(1), bytemuck::bytes_of(&[2_u64, 7]));
        assert_eq!((values.round(1).get(graph.slot(1)), graph.ids(active.take(&graph))), (7, vec![1, 2]));
    }

    #[test]
    fn a_vanished_vertex_leaves_the_totals_and_a_created_one_joins_them() {
        let graph = Fixture::settled([(1, 2), (3, 4)]);
        let (program, mut values) = (PageRank { rounds: 1 }, graph.ids_as_values(1));
        let mut scatter = Scatter::new(&program, 0, &mut values, &[graph.slot(3), graph.slot(4)], &graph);
        let (created, mut active) = (Changed { slot: graph.slot(1), old: None, new: 5 }, ActiveSet::default());
        scatter.sparse(&[created], Router::new(1), &mut NeighbourChanges::new(), &mut active);
        assert_eq!(scatter.totals[0] as i64, -1);
        assert_eq!(graph.ids(active.take(&graph)), [1, 2]);
    }
}
