//! The score as a vertex program.

use bytemuck::{Pod, Zeroable};
use tidewater_model::Weights;
use tidewater_model::hash::{mix, unmix};
use tidewater_programs::{
    Column, Hubs, Margin, Meaning, NeighbourChange, Program, Row, Schema, Vertex, VertexContext, row,
};

use crate::features::{self, Contact};
use crate::standing::{HUB_DEGREE, Standing};
use crate::{Model, forest};

/// The margin of a subscriber that a round did not score. It lasts until a contact becomes notable.
const UNSCORED: Margin = 1;

/// The program `suspicion`, with its model.
#[derive(Clone, Debug)]
pub struct Suspicion {
    model: Model,
}

/// What a subscriber shows to its contacts.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Value {
    /// The hash of the label, since the smallest hash wins.
    label: u64,
    standing: Standing,
}

/// What a subscriber ends with.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Outcome {
    value: Value,
    score: u16,
}

impl Suspicion {
    /// What settings and readers call it.
    pub const NAME: &str = "suspicion";

    /// Every worker of a cluster must have the same model.
    pub fn new(model: Model) -> Self {
        Self { model }
    }

    fn round(&self, round: usize, vertex: &impl VertexContext<Value>) -> Outcome {
        let own = vertex.value().standing;
        let seen = || vertex.neighbours().map(|(weights, neighbour)| (neighbour.standing, weights.total()));
        let score = if !own.is_exempt() && own.is_scored(round, seen()) {
            let contact = |(weights, neighbour, common): (Weights, Value, u8)| Contact {
                weights,
                common: common.into(),
                standing: neighbour.standing,
            };
            forest::score(self.model.trees(round), &features::count(own, vertex.neighbours_with_common().map(contact)))
        } else {
            vertex.set_margin(UNSCORED);
            0
        };
        let standing = own.after(score);
        let label = if standing.is_suspect() { shared_label(vertex) } else { mix(vertex.id()) };
        Outcome { value: Value { label, standing }, score }
    }
}

/// The smallest label among a suspect and the suspects that it is close to.
fn shared_label(vertex: &impl VertexContext<Value>) -> u64 {
    let close = vertex.neighbours_with_common().filter(|(weights, neighbour, common)| {
        neighbour.standing.is_suspect() && (*common > 0 || features::is_warm(*weights))
    });
    close.map(|(_, neighbour, _)| neighbour.label).fold(vertex.value().label, u64::min)
}

#[inline]
fn margin_after(own: Standing, margin: Margin, change: NeighbourChange<Value>) -> Margin {
    let (weights, neighbour) = change.after;
    if own.is_exempt() || !neighbour.standing.is_notable(weights.total()) { margin } else { 0 }
}

impl Program for Suspicion {
    type Value = Value;
    type Outcome = Outcome;

    const HUBS: Hubs = Hubs::IgnoredAbove(HUB_DEGREE);
    const READS_COMMON_NEIGHBOURS: bool = true;

    fn schema(&self) -> Schema {
        let columns = vec![
            Column::new("community", Meaning::Id, 8),
            Column::new("score", Meaning::Number, 2),
            Column::new("flagged", Meaning::Boolean, 1),
        ];
        Schema { name: Self::NAME.into(), rounds: self.model.rounds(), columns, group_columns: Vec::new() }
    }

    #[inline]
    fn start(&self, vertex: &impl Vertex) -> Value {
        let standing = Standing::new(vertex.degree(), vertex.is_flagged(), vertex.is_cleared());
        Value { label: mix(vertex.id()), standing }
    }

    fn step(&self, round: usize, vertex: &impl VertexContext<Value>) -> Value {
        self.round(round, vertex).value
    }

    fn finish(&self, vertex: &impl VertexContext<Value>) -> Outcome {
        self.round(self.model.rounds(), vertex)
    }

    #[inline]
    fn row(&self, Outcome { value, score }: Outcome, _summary: &Row) -> Row {
        row([unmix(value.label), score.into(), value.standing.is_flagged().into()])
    }

    #[inline]
    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        features::distinguishes(before, after)
    }

    #[inline]
    fn distinguishes_common(&self, before: u8, after: u8) -> bool {
        u32::from(before.min(after)) < features::COMMON_MAX && before != after
    }

    #[inline]
    fn update_margin(&self, _round: usize, own: Value, margin: Margin, change: NeighbourChange<Value>) -> Margin {
        margin_after(own.standing, margin, change)
    }

    #[inline]
    fn update_outcome(&self, outcome: &mut Outcome, margin: Margin, change: NeighbourChange<Value>) -> Margin {
        margin_after(outcome.value.standing, margin, change)
    }
}
