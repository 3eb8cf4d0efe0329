//! Running any program on one machine, from scratch, in the plainest way. This is what a program *means*: a cluster
//! must give the same results, whatever its history and placement.
//!
//! Every vertex is computed in every round, from a copy of the round before. None of a program's shortcuts is used:
//! not its margins, nor `distinguishes`, nor `stands`.
//!
//! ```
//! use tidewater_model::{Change, Edge};
//! use tidewater_programs::{Cdlp, plain, row};
//!
//! let call = |(src, dst)| Change::Insert(Edge { src, dst, weight: 1, time: 0 });
//! let triangle = plain::Graph::of([(1, 2), (2, 3), (3, 1)].map(call));
//! assert_eq!(plain::run(&Cdlp { rounds: 2 }, &triangle)?.rows[&3], row([1]));
//! # Ok::<(), plain::RunError>(())
//! ```

mod graph;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_model::{Activity, VertexId, Weights};

pub use self::graph::Graph;
use self::graph::Node;
use crate::{
    ConvergingContext, ConvergingProgram, Margin, Misfit, Program, Row, Schema, Totals, TriangleProgram, UserCounts,
    Vertex, VertexContext, Vote, Winner, is_same, plurality,
};

/// All that a program publishes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Results {
    /// Each vertex's row. Any value beyond the schema's columns is zero.
    pub rows: BTreeMap<VertexId, Row>,
    /// The summaries of the ranked groups, highest first.
    pub ranking: Vec<Row>,
    /// False only for a converging program that was still changing when it reached its limit.
    pub has_converged: bool,
}

/// Why a program has no results.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum RunError {
    #[error(transparent)]
    Misfit(#[from] Misfit),
    #[error("values were still changing after {0} rounds, with the limit yet to be reached")]
    Restless(usize),
}

/// Runs a program that has a fixed number of rounds.
pub fn run<P: Program>(program: &P, graph: &Graph) -> Result<Results, RunError> {
    fn compute<P: Program, T>(
        (program, graph): (&P, &Graph),
        values: &[P::Value],
        is_last_round: bool,
        result: impl Fn(&Context<P::Value, Fixed<P>>) -> T,
    ) -> Vec<T> {
        let add = |sums: Totals, more: Totals| [sums[0].wrapping_add(more[0]), sums[1].wrapping_add(more[1])];
        let totals = values.iter().map(|&value| program.totals(value)).fold([0; 2], add);
        let context = |index| Context { graph, index, values, given: Fixed { program, totals, is_last_round } };
        (0..values.len()).map(|index| result(&context(index))).collect()
    }

    let schema = program.schema();
    let mut values = Vec::from_iter(graph.nodes().iter().map(|node| program.start(node)));
    for round in 1..schema.rounds {
        values = compute((program, graph), &values, false, |vertex| program.step(round, vertex));
    }
    let outcomes = compute((program, graph), &values, true, |vertex| program.finish(vertex));

    let mut groups = BTreeMap::<u64, Vec<P::Outcome>>::new();
    for &outcome in &outcomes {
        program.group(outcome).into_iter().for_each(|key| groups.entry(key).or_default().push(outcome));
    }
    let summarise = |(key, members): (u64, Vec<_>)| (key, program.summarise(key, members.into_iter()));
    let summaries = BTreeMap::from_iter(groups.into_iter().map(summarise));
    let mut ranking = Vec::from_iter(summaries.values().copied().filter(|summary| program.rank(summary) > 0));
    // This keeps groups of equal rank in the order of their keys.
    ranking.sort_by_key(|summary| Reverse(program.rank(summary)));

    let summary = |outcome| program.group(outcome).map_or(Row::default(), |key| summaries[&key]);
    let rows = outcomes.into_iter().map(|outcome| program.row(outcome, &summary(outcome)));
    Ok(Results { ranking, ..publish(&schema, graph, rows)? })
}

/// Runs a program until nothing changes. It gives up after `patience` rounds in which something did, since a program
/// that never settles may have a limit of billions.
pub fn run_converging<P: ConvergingProgram>(program: &P, graph: &Graph, patience: usize) -> Result<Results, RunError> {
    let schema = program.schema();
    let wakings = Vec::from_iter(graph.nodes().iter().map(|node| program.waking_round(node.id()).min(schema.rounds)));
    let mut values = Vec::from_iter(graph.nodes().iter().map(|node| program.start(node)));
    let (mut round, mut busy_rounds) = (1, 0);
    let has_converged = loop {
        let context = |index: usize| Context { graph, index, values: &values, given: Awake(round >= wakings[index]) };
        let next = Vec::from_iter((0..values.len()).map(|index| program.step(&context(index))));
        if next.iter().zip(&values).all(|(&new, &old)| is_same(new, old)) {
            // Every round is like this one until another vertex wakes.
            let Some(&waking) = wakings.iter().filter(|&&waking| waking > round).min() else { break true };
            round = waking;
            continue;
        }
        values = next;
        busy_rounds += 1;
        if round == schema.rounds {
            break false;
        } else if busy_rounds == patience {
            return Err(RunError::Restless(patience));
        }
        round += 1;
    };
    Ok(Results { has_converged, ..publish(&schema, graph, values.into_iter().map(|value| program.row(value)))? })
}

/// Runs a program that is given counts of triangles.
pub fn run_triangles<P: TriangleProgram>(program: &P, graph: &Graph) -> Result<Results, RunError> {
    let rows = graph.nodes().iter().map(|node| program.row(node, graph.edges_among_neighbours(node)));
    publish(&program.schema(), graph, rows)
}

fn publish(schema: &Schema, graph: &Graph, rows: impl Iterator<Item = Row>) -> Result<Results, RunError> {
    let as_stored = |(node, row): (&Node, Row)| {
        let mut bytes = Vec::new();
        schema.pack(&row, &mut bytes).map(|()| (node.id(), schema.unpack(&bytes)))
    };
    let rows = graph.nodes().iter().zip(rows).map(as_stored).collect::<Result<_, _>>()?;
    Ok(Results { rows, ranking: Vec::new(), has_converged: true })
}

/// What one vertex sees of the previous round.
struct Context<'a, Value, Given> {
    graph: &'a Graph,
    index: usize,
    values: &'a [Value],
    /// What only this kind of program is given.
    given: Given,
}

struct Fixed<'a, P> {
    program: &'a P,
    totals: Totals,
    is_last_round: bool,
}

struct Awake(bool);

impl<Value: Copy, Given> Context<'_, Value, Given> {
    fn node(&self) -> &Node {
        &self.graph.nodes()[self.index]
    }

    /// Each neighbour's weights and value, and the neighbour itself.
    fn around(&self) -> impl Iterator<Item = (Weights, Value, &Node)> {
        let neighbours = self.graph.neighbours(self.node());
        neighbours.map(|(other, weights)| (weights, self.values[other], &self.graph.nodes()[other]))
    }
}

impl<Value: Copy, Given> Vertex for Context<'_, Value, Given> {
    fn id(&self) -> VertexId {
        self.node().id()
    }

    fn is_flagged(&self) -> bool {
        self.node().is_flagged()
    }

    fn is_cleared(&self) -> bool {
        self.node().is_cleared()
    }

    fn degree(&self) -> usize {
        self.node().degree()
    }

    fn out_degree(&self) -> u32 {
        self.node().out_degree()
    }

    fn in_degree(&self) -> u32 {
        self.node().in_degree()
    }

    fn activity(&self) -> Activity<'_> {
        self.node().activity()
    }
}

impl<P: Program> VertexContext<P::Value> for Context<'_, P::Value, Fixed<'_, P>> {
    fn value(&self) -> P::Value {
        self.values[self.index]
    }

    fn neighbours(&self) -> impl Iterator<Item = (Weights, P::Value)> {
        self.around().map(|(weights, value, _)| (weights, value))
    }

    fn neighbours_with_ids(&self) -> impl Iterator<Item = (Weights, P::Value, VertexId)> {
        self.around().map(|(weights, value, other)| (weights, value, other.id()))
    }

    fn neighbours_with_common(&self) -> impl Iterator<Item = (Weights, P::Value, u8)> {
        let common = |other| self.graph.common_neighbours(self.node(), other, self.given.program.triangle_limit());
        self.around().map(move |(weights, value, other)| (weights, value, common(other)))
    }

    fn shared_handsets(&self) -> impl Iterator<Item = UserCounts> {
        let counts = |user: usize| {
            let is_suspect = self.given.is_last_round && self.given.program.is_suspect(self.values[user]);
            UserCounts::one(self.graph.nodes()[user].is_flagged(), is_suspect)
        };
        let all = self.graph.shared_handsets(self.node()).map(move |users| users.iter().copied().map(counts).sum());
        all.map(move |all: UserCounts| all.seen_by(counts(self.index)))
    }

    fn votes(&self) -> impl Iterator<Item = Vote> {
        self.around().map(|(weights, value, _)| self.given.program.vote(weights, value))
    }

    fn winner(&self) -> Option<Winner> {
        plurality(self.votes())
    }

    fn vote_total(&self) -> u64 {
        self.votes().map(|vote| vote.amount).sum()
    }

    fn totals(&self) -> Totals {
        self.given.totals
    }

    fn set_margin(&self, _margin: Margin) {}
}

impl<Value: Copy> ConvergingContext<Value> for Context<'_, Value, Awake> {
    fn value(&self) -> Value {
        self.values[self.index]
    }

    fn neighbours(&self) -> impl Iterator<Item = (Weights, Value)> {
        self.around().map(|(weights, value, _)| (weights, value))
    }

    fn is_awake(&self) -> bool {
        self.given.0
    }
}
