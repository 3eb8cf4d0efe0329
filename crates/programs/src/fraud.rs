//! Communities and fraud-ring scores. `docs/scoring.md` is the definition.
//!
//! Five rounds of label propagation find small circles, while three rounds spread *risk* from flagged subscribers. A
//! sixth measures how much of each subscriber's calling stays in the circle. A circle with flagged members that keeps to
//! itself is a *ring*, and lends its score to its members.

use bytemuck::{Pod, Zeroable};
use tidewater_model::Calls;
use tidewater_model::hash::{mix, unmix};

use crate::scoring::{
    self, BUSY_CALLS_MIN, BUSY_DEGREE, FLAGGED_RISK, RISK_ROUNDS, RISK_SCALE, SCORE_MAX, TOTAL_FLOOR,
};
use crate::{
    Column, HUB_DEGREE, Hubs, Margin, Meaning, Nudge, Program, Row, Schema, Surroundings, Vertex, Vote, Winner,
    plurality, row,
};

const ROUNDS: usize = 6;
/// In this round labels may only fall, which ends the swaps between the two sides of a bipartite ring.
const ONE_WAY_ROUND: usize = 4;

const ORDINARY: u8 = 0;
const BUSY: u8 = 1;
const HUB: u8 = 2;

/// The fraud team's program.
#[derive(Clone, Copy, Debug)]
pub struct Fraud;

/// What a subscriber shows to its contacts.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Value {
    /// The hash of the label, since draws go to the smallest hash.
    label: u64,
    risk: u8,
    class: u8,
}

/// What a subscriber tells its community.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Outcome {
    community: u64,
    inside: u16,
    total: u16,
    risk: u8,
    flagged: u8,
}

/// The calls that count: none over a tie that is not live. A busy subscriber keeps only repeated contacts.
#[inline]
fn live(own: Value, calls: Calls, neighbour: Value) -> u64 {
    let class = own.class.max(neighbour.class);
    let is_live = (class == ORDINARY) | (class == BUSY) & (calls.total() >= BUSY_CALLS_MIN);
    calls.total() * u64::from(is_live)
}

/// Each neighbour's value, with the calls that count.
#[inline]
fn live_calls(vertex: &impl Surroundings<Value>) -> impl Iterator<Item = (u64, Value)> {
    let own = vertex.value();
    vertex.neighbours().map(move |(calls, neighbour)| (live(own, calls, neighbour), neighbour))
}

#[inline]
fn strength(calls: u64) -> u64 {
    calls.min(2)
}

#[inline]
fn vote((calls, neighbour): (u64, Value)) -> Vote {
    Vote { key: neighbour.label, amount: strength(calls) }
}

#[inline]
fn exposure((calls, neighbour): (u64, Value)) -> u64 {
    strength(calls) * u64::from(neighbour.risk)
}

/// The smallest label among the vertex and the neighbours that it calls most, to within a factor of two. Its margin is
/// the number of binary digits in those calls: a tie with fewer has no say.
fn first_label(vertex: &impl Surroundings<Value>) -> Winner {
    let own = vertex.value().label;
    // One number for both orders, since comparing pairs would take a branch that cannot be predicted.
    let rank = |(calls, neighbour): (u64, Value)| u128::from(calls.leading_zeros()) << 64 | u128::from(neighbour.label);
    let closest = live_calls(vertex).map(rank).fold(u128::from(u64::BITS) << 64, u128::min);
    let digits = (u64::BITS - (closest >> 64) as u32) as Margin;
    Winner { key: if digits == 0 { own } else { own.min(closest as u64) }, margin: digits }
}

fn elected_label(vertex: &impl Surroundings<Value>) -> Winner {
    let own = Vote { key: vertex.value().label, amount: 1 };
    plurality(live_calls(vertex).map(vote).chain([own])).expect("a vertex votes for itself")
}

/// `None` for so little exposure that the risk is 0, whatever the total.
fn spread_risk(vertex: &impl Surroundings<Value>) -> Option<u8> {
    let (exposed, total) = live_calls(vertex)
        .fold((0, 0), |(exposed, total), contact| (exposed + exposure(contact), total + strength(contact.0)));
    (exposed >= TOTAL_FLOOR).then(|| (exposed / total.max(TOTAL_FLOOR)) as u8)
}

/// The strength of a vertex's ties within its community, and of all of them.
fn strengths(vertex: &impl Surroundings<Value>) -> (u16, u16) {
    let label = vertex.value().label;
    live_calls(vertex).fold((0, 0), |(inside, total), (calls, neighbour)| {
        let strength = strength(calls) as u16;
        (inside + strength * u16::from(neighbour.label == label), total + strength)
    })
}

impl Program for Fraud {
    type Value = Value;
    type Outcome = Outcome;

    const HUBS: Hubs = Hubs::Ignored;

    fn schema(&self) -> Schema {
        let number = |name, bytes| Column::new(name, Meaning::Number, bytes);
        let (community, label) = (Column::new("community", Meaning::Id, 8), Column::new("label", Meaning::Id, 8));
        let counts = ["score", "size", "flagged", "inside", "total"].map(|name| number(name, 8));
        Schema {
            name: "fraud".into(),
            rounds: ROUNDS,
            columns: vec![
                community,
                number("risk", 2),
                number("score", 2),
                Column::new("flagged", Meaning::Boolean, 1),
            ],
            group_columns: [label].into_iter().chain(counts).collect(),
        }
    }

    fn start(&self, vertex: &impl Vertex) -> Value {
        let class = match vertex.degree() {
            degree if degree > HUB_DEGREE => HUB,
            degree if degree > BUSY_DEGREE => BUSY,
            _ => ORDINARY,
        };
        Value { label: mix(vertex.id()), risk: if vertex.is_flagged() { FLAGGED_RISK } else { 0 }, class }
    }

    fn step(&self, round: usize, vertex: &impl Surroundings<Value>) -> Value {
        let own = vertex.value();
        if own.class == HUB {
            return own;
        }
        let mut label = if round == 1 { first_label(vertex) } else { elected_label(vertex) };
        if round == ONE_WAY_ROUND && label.key > own.label {
            label = Winner { key: own.label, margin: 0 };
        }
        let risk = if round > RISK_ROUNDS || vertex.is_flagged() { own.risk } else { 0 };
        let spread = if round > RISK_ROUNDS || vertex.is_flagged() { None } else { spread_risk(vertex) };
        // Risk that has spread here depends on every tie's strength.
        vertex.set_margin(if spread.is_some() { 0 } else { label.margin });
        Value { label: label.key, risk: spread.unwrap_or(risk), class: own.class }
    }

    fn finish(&self, vertex: &impl Surroundings<Value>) -> Outcome {
        let Value { label, risk, class } = vertex.value();
        let (inside, total) = if class == HUB { (0, 0) } else { strengths(vertex) };
        // Only a change that leaves both sums alone is spared.
        vertex.set_margin(1);
        Outcome { community: unmix(label), inside, total, risk, flagged: vertex.is_flagged().into() }
    }

    fn group(&self, outcome: Outcome) -> Option<u64> {
        Some(outcome.community)
    }

    fn summarise(&self, label: u64, members: impl Iterator<Item = Outcome>) -> Row {
        let (mut size, mut flagged, mut inside, mut total) = (0, 0, 0, 0);
        for member in members {
            size += 1;
            flagged += u64::from(member.flagged);
            inside += u64::from(member.inside);
            total += u64::from(member.total);
        }
        let ring = scoring::evidence(flagged, size) * scoring::cohesion(inside, total) / 1000;
        [label, ring, size, flagged, inside, total]
    }

    fn rank(&self, &[_label, ring, ..]: &Row) -> u64 {
        ring
    }

    fn row(&self, outcome: Outcome, summary: &Row) -> Row {
        let risk = RISK_SCALE * u64::from(outcome.risk);
        let share_of_ring = scoring::share_of_ring(self.rank(summary), outcome.inside.into(), outcome.total.into());
        row([outcome.community, risk, (risk + share_of_ring).min(SCORE_MAX), outcome.flagged.into()])
    }

    fn distinguishes(&self, before: Calls, after: Calls) -> bool {
        let seen = |calls: Calls| (calls.total().leading_zeros(), calls.total().min(BUSY_CALLS_MIN));
        seen(before) != seen(after)
    }

    #[inline]
    fn wear(&self, round: usize, own: Value, margin: Margin, nudge: Nudge<Value>) -> Margin {
        let [before, after] = nudge.map(|calls, neighbour| (live(own, calls, neighbour), neighbour));
        let share =
            |(calls, neighbour): (u64, Value)| (strength(calls), calls > 0 && { neighbour.label } == { own.label });
        match round {
            ..=RISK_ROUNDS if exposure(after) > exposure(before) => 0,
            1 => {
                if before.0.max(after.0) >> (margin - 1) == 0 {
                    margin
                } else {
                    0
                }
            }
            ROUNDS => Margin::from(share(before) == share(after)),
            _ => Winner { key: own.label, margin }.margin_after([before, after].map(vote)),
        }
    }
}
