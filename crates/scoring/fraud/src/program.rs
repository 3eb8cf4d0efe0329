//! Communities and fraud-ring scores. `docs/reference/scoring.md` is the definition.
//!
//! Five rounds of label propagation find small circles, while three rounds spread *risk* from flagged subscribers. A
//! sixth measures how much of each subscriber's calling stays in the circle. A circle with flagged members that keeps
//! to itself is a *ring*, and lends its score to its members.

use bytemuck::{Pod, Zeroable};
use tidewater_model::hash::{mix, unmix};
use tidewater_model::{VertexId, Weights};

use crate::rows::{RingRow, SubscriberRow};
use crate::scoring::{
    self, BUSY_CALLS_MIN, BUSY_DEGREE, FLAGGED_RISK, HUB_DEGREE, RISK_ROUNDS, RISK_SCALE, SCORE_MAX, TOTAL_FLOOR,
};
use tidewater_programs::{
    Hubs, Margin, NeighbourChange, Program, Row, Schema, Vertex, VertexContext, Vote, Winner, plurality,
};

/// In this round labels may only fall, which ends the swaps between the two sides of a bipartite ring.
const ONE_WAY_ROUND: usize = 4;

/// A margin may always be understated. Few are larger than this, which is kept in four bits.
const MARGIN_MAX: Margin = 15;

const ORDINARY: u8 = 0;
const BUSY: u8 = 1;
const HUB: u8 = 2;

/// The fraud team's program.
#[derive(Clone, Copy, Debug)]
pub struct Fraud;

impl Fraud {
    /// What settings and readers call it.
    pub const NAME: &str = "fraud";
}

/// What a subscriber shows to its contacts.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Value {
    /// It is 0 at the start, when every label is the subscriber's own number. Draws go to the smallest hash.
    label: VertexId,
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

/// The calls that count, and the neighbour's value.
type Contact = (u64, Value);

/// No calls count with a contact that is not live. A busy subscriber keeps only repeated contacts.
#[inline]
fn contact(own_class: u8, calls: Weights, neighbour: Value) -> Contact {
    let class = own_class.max(neighbour.class);
    let is_live = (class == ORDINARY) | (class == BUSY) & (calls.total() >= BUSY_CALLS_MIN);
    (calls.total() * u64::from(is_live), neighbour)
}

#[inline]
fn contacts(vertex: &impl VertexContext<Value>) -> impl Iterator<Item = Contact> {
    let class = vertex.value().class;
    vertex.neighbours().map(move |(calls, neighbour)| contact(class, calls, neighbour))
}

#[inline]
fn strength(calls: u64) -> u64 {
    calls.min(2)
}

#[inline]
fn digits(calls: u64) -> u8 {
    (u64::BITS - calls.leading_zeros()) as u8
}

#[inline]
fn vote((calls, neighbour): Contact) -> Vote {
    Vote { key: mix(neighbour.label), amount: strength(calls) }
}

#[inline]
fn exposure((calls, neighbour): Contact) -> u64 {
    strength(calls) * u64::from(neighbour.risk)
}

/// What a contact adds to a vertex's strength within its community, and in all.
#[inline]
fn strengths(label: u64, (calls, neighbour): Contact) -> (u16, u16) {
    let strength = strength(calls) as u16;
    (strength * u16::from(neighbour.label == label), strength)
}

/// The smallest label among the vertex and the neighbours that it calls most, to within a factor of two. The margin is
/// the number of binary digits in those calls, since a contact with fewer has no say.
fn first_label(vertex: &impl VertexContext<Value>, sums: &mut Exposure) -> Winner {
    let (own, class) = (mix(vertex.id()), vertex.value().class);
    // One number for both orders, since comparing pairs would take a branch that cannot be predicted.
    let rank = |(calls, neighbour, id)| {
        let (calls, _) = sums.add(contact(class, calls, neighbour));
        u128::from(digits(calls)) << 64 | u128::from(!mix(id))
    };
    let closest = vertex.neighbours_with_ids().map(rank).fold(0, u128::max);
    let (margin, label) = ((closest >> 64) as Margin, !(closest as u64));
    Winner { key: if margin == 0 { own } else { own.min(label) }, margin }
}

fn elected_label(vertex: &impl VertexContext<Value>, sums: &mut Exposure) -> Winner {
    let own = Vote { key: mix(vertex.value().label), amount: 1 };
    plurality(contacts(vertex).map(|contact| vote(sums.add(contact))).chain([own])).expect("a vertex votes for itself")
}

/// The sums from which risk follows. They are added up while a label is chosen, so that contacts are read only once.
#[derive(Default)]
struct Exposure {
    exposed: u64,
    total: u64,
}

impl Exposure {
    #[inline]
    fn add(&mut self, contact: Contact) -> Contact {
        self.exposed += exposure(contact);
        self.total += strength(contact.0);
        contact
    }

    /// The risk, and whether the exposure is so slight that it would be 0 whatever the other contacts were.
    #[inline]
    fn risk(&self) -> (u8, bool) {
        if self.exposed < TOTAL_FLOOR { (0, true) } else { ((self.exposed / self.total.max(TOTAL_FLOOR)) as u8, false) }
    }
}

impl Program for Fraud {
    type Value = Value;
    type Outcome = Outcome;

    const HUBS: Hubs = Hubs::IgnoredAbove(HUB_DEGREE);
    const READS_IDS_FIRST: bool = true;

    fn schema(&self) -> Schema {
        let (columns, group_columns) = (SubscriberRow::columns(), RingRow::columns());
        Schema { name: Self::NAME.into(), rounds: 6, columns, group_columns }
    }

    #[inline]
    fn start(&self, vertex: &impl Vertex) -> Value {
        let class = match vertex.degree() {
            degree if degree > HUB_DEGREE => HUB,
            degree if degree > BUSY_DEGREE => BUSY,
            _ => ORDINARY,
        };
        Value { label: 0, risk: if vertex.is_flagged() { FLAGGED_RISK } else { 0 }, class }
    }

    fn step(&self, round: usize, vertex: &impl VertexContext<Value>) -> Value {
        let own = vertex.value();
        if own.class == HUB {
            return Value { label: vertex.id(), ..own };
        }
        let mut sums = Exposure::default();
        let mut label = if round == 1 { first_label(vertex, &mut sums) } else { elected_label(vertex, &mut sums) };
        if round == ONE_WAY_ROUND && label.key > mix(own.label) {
            label = Winner { key: mix(own.label), margin: 0 };
        }
        let (risk, is_steady) = if round > RISK_ROUNDS || vertex.is_flagged() { (own.risk, true) } else { sums.risk() };
        vertex.set_margin(if is_steady { label.margin.min(MARGIN_MAX) } else { 0 });
        Value { label: unmix(label.key), risk, class: own.class }
    }

    fn finish(&self, vertex: &impl VertexContext<Value>) -> Outcome {
        let Value { label, risk, class } = vertex.value();
        let add = |sum: (u16, u16), (inside, total)| (sum.0 + inside, sum.1 + total);
        let (inside, total) =
            if class == HUB { (0, 0) } else { contacts(vertex).map(|it| strengths(label, it)).fold((0, 0), add) };
        // The sums can follow any change without a scan, given the class. So the margin holds that, and never falls.
        vertex.set_margin(class + 1);
        Outcome { community: label, inside, total, risk, flagged: vertex.is_flagged().into() }
    }

    #[inline]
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
        let score = scoring::evidence(flagged, size) * scoring::cohesion(inside, total) / 1000;
        RingRow { label, score, size, flagged, inside, total }.to_row()
    }

    #[inline]
    fn rank(&self, summary: &Row) -> u64 {
        RingRow::from_row(*summary).score
    }

    #[inline]
    fn row(&self, outcome: Outcome, summary: &Row) -> Row {
        let risk = RISK_SCALE * u64::from(outcome.risk);
        let share_of_ring = scoring::share_of_ring(self.rank(summary), outcome.inside.into(), outcome.total.into());
        let score = (risk + share_of_ring).min(SCORE_MAX);
        SubscriberRow { community: outcome.community, risk, score, flagged: outcome.flagged == 1 }.to_row()
    }

    #[inline]
    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        let seen = |calls: Weights| (calls.total().leading_zeros(), calls.total().min(BUSY_CALLS_MIN));
        seen(before) != seen(after)
    }

    #[inline]
    fn update_margin(&self, round: usize, own: Value, margin: Margin, change: NeighbourChange<Value>) -> Margin {
        let [before, after] = change.map(|calls, neighbour| contact(own.class, calls, neighbour));
        if round <= RISK_ROUNDS && exposure(after) > exposure(before) {
            0
        } else if round == 1 {
            if digits(before.0.max(after.0)) < margin { margin } else { 0 }
        } else {
            Winner { key: mix(own.label), margin }.margin_after([before, after].map(vote)).min(MARGIN_MAX)
        }
    }

    #[inline]
    fn update_outcome(&self, outcome: &mut Outcome, margin: Margin, change: NeighbourChange<Value>) -> Margin {
        let (label, class) = (outcome.community, margin - 1);
        let [before, after] = change.map(|calls, neighbour| strengths(label, contact(class, calls, neighbour)));
        outcome.inside = outcome.inside.wrapping_add(after.0).wrapping_sub(before.0);
        outcome.total = outcome.total.wrapping_add(after.1).wrapping_sub(before.1);
        margin
    }
}
