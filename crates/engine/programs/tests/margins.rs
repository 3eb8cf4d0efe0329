//! Whenever a program says that a result still stands, recomputing must agree.

use std::cell::Cell;

use proptest::prelude::*;
use proptest::test_runner::TestCaseResult;
use tidewater_fraud::Fraud;
use tidewater_model::hash::unmix;
use tidewater_model::{Activity, VertexId, Weights};
use tidewater_programs::{
    Cdlp, Margin, NeighbourChange, Program, Totals, Vertex, VertexContext, Vote, Winner, plurality,
};

const NEIGHBOURS: usize = 9;

/// A vertex and its possible neighbours, of which those with weights of zero are not neighbours now.
struct Star<'a, P: Program> {
    program: &'a P,
    is_flagged: bool,
    own: P::Value,
    neighbours: [(Weights, P::Value); NEIGHBOURS],
    margin: Cell<Margin>,
}

impl<P: Program> Vertex for Star<'_, P> {
    fn id(&self) -> VertexId {
        0
    }

    fn is_flagged(&self) -> bool {
        self.is_flagged
    }

    fn is_cleared(&self) -> bool {
        false
    }

    fn degree(&self) -> usize {
        self.neighbours().count()
    }

    fn out_degree(&self) -> u32 {
        self.neighbours().filter(|(weights, _)| weights.made > 0).count() as u32
    }

    fn in_degree(&self) -> u32 {
        self.neighbours().filter(|(weights, _)| weights.received > 0).count() as u32
    }

    fn activity(&self) -> Activity<'_> {
        Activity::default()
    }
}

impl<P: Program> VertexContext<P::Value> for Star<'_, P> {
    fn value(&self) -> P::Value {
        self.own
    }

    fn neighbours(&self) -> impl Iterator<Item = (Weights, P::Value)> {
        self.neighbours.into_iter().filter(|(weights, _)| weights.total() > 0)
    }

    fn neighbours_with_ids(&self) -> impl Iterator<Item = (Weights, P::Value, VertexId)> {
        let all = self.neighbours.into_iter().zip(1..).map(|((weights, value), id)| (weights, value, id));
        all.filter(|(weights, ..)| weights.total() > 0)
    }

    fn neighbours_with_common(&self) -> impl Iterator<Item = (Weights, P::Value, u8)> {
        self.neighbours().map(|(weights, value)| (weights, value, 0))
    }

    fn shared_handsets(&self) -> impl Iterator<Item = tidewater_programs::UserCounts> {
        std::iter::empty()
    }

    fn votes(&self) -> impl Iterator<Item = Vote> {
        self.neighbours().map(|(weights, value)| self.program.vote(weights, value))
    }

    fn winner(&self) -> Option<Winner> {
        plurality(self.votes())
    }

    fn vote_total(&self) -> u64 {
        self.votes().map(|vote| vote.amount).sum()
    }

    fn totals(&self) -> Totals {
        [0; 2]
    }

    fn set_margin(&self, margin: Margin) {
        self.margin.set(margin);
    }
}

/// A neighbour's number, and its new weights or value, or both.
type Change<Value> = (usize, Option<Weights>, Option<Value>);

fn changes<Value: Clone + std::fmt::Debug>(
    value: impl Strategy<Value = Value>,
) -> impl Strategy<Value = Vec<Change<Value>>> {
    let weight = || prop_oneof![4 => Just(0), 4 => 1..3_u32, 2 => 3..20_u32, 1 => Just(u32::MAX)];
    let weights = (weight(), weight()).prop_map(|(made, received)| Weights { made, received });
    prop::collection::vec((0..NEIGHBOURS, prop::option::of(weights), prop::option::of(value)), 60)
}

fn check<P: Program>(program: &P, is_flagged: bool, own: P::Value, changes: &[Change<P::Value>]) -> TestCaseResult {
    let neighbours = [(Weights::default(), own); NEIGHBOURS];
    let star = || Star { program, is_flagged, own, neighbours, margin: Cell::new(0) };
    for round in 1..program.schema().rounds {
        let update_margin = |value: &mut _, margin, change| program.update_margin(round, *value, margin, change);
        follow(star(), changes, |star| program.step(round, star), update_margin)?;
    }
    let update_margin = |outcome: &mut _, margin, change| program.update_outcome(outcome, margin, change);
    follow(star(), changes, |star| program.finish(star), update_margin)
}

/// Follows one result through some changes as the engine does, and checks every recomputation that it is spared.
fn follow<P: Program, T: PartialEq>(
    mut star: Star<P>,
    changes: &[Change<P::Value>],
    compute: impl Fn(&Star<P>) -> T,
    update_margin: impl Fn(&mut T, Margin, NeighbourChange<P::Value>) -> Margin,
) -> TestCaseResult {
    let (mut result, mut margin) = (compute(&star), star.margin.take());
    for &(number, weights, value) in changes {
        let before = star.neighbours[number];
        let after = (weights.unwrap_or(before.0), value.unwrap_or(before.1));
        star.neighbours[number] = after;
        if margin > 0 {
            margin = update_margin(&mut result, margin, NeighbourChange { before, after });
        }
        let fresh = (compute(&star), star.margin.take());
        if margin == 0 {
            (result, margin) = fresh;
        } else {
            prop_assert!(result == fresh.0, "a stale result has a margin of {margin}");
        }
    }
    Ok(())
}

/// Few labels, so that they often agree and draw, and among them the least and the greatest.
fn label() -> impl Strategy<Value = u64> {
    prop_oneof![4 => 0..4_u64, 1 => Just(u64::MAX)]
}

fn fraud_value() -> impl Strategy<Value = <Fraud as Program>::Value> {
    let risk = prop_oneof![12 => Just(0), 4 => 1..20_u8, 1 => Just(250)];
    let class = prop_oneof![4 => Just(0), 1 => 1..3_u8];
    (label(), risk, class).prop_map(|(label, risk, class)| {
        bytemuck::pod_read_unaligned(&[&unmix(label).to_ne_bytes()[..], &[risk, class]].concat())
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn fraud_spares_only_what_would_not_change(
        is_flagged in prop::bool::weighted(0.2),
        own in fraud_value(),
        changes in changes(fraud_value()),
    ) {
        check(&Fraud, is_flagged, own, &changes)?;
    }

    #[test]
    fn cdlp_spares_only_what_would_not_change(own in label(), changes in changes(label())) {
        check(&Cdlp { rounds: 2 }, false, own, &changes)?;
    }
}
