//! A program whose rows hash all that it can see, so that anything stale shows.

use bytemuck::{Pod, Zeroable};
use tidewater_model::hash::{checksum, mix_all};
use tidewater_model::{Activity, Weights};
use tidewater_programs::{
    ActivityDigest, ActivityParts, Column, HUB_DEGREE, Hubs, Margin, Meaning, NeighbourChange, Program, Row, Schema,
    Totals, TriangleLimit, Vertex, VertexContext, Vote, row,
};

/// Most values are zeros, which a step ignores. `HUBS` is 0 for scanned, 1 for tallied and 2 for ignored.
pub(crate) struct Probe<const HAS_FEW_VALUES: bool, const HUBS: u8> {
    pub name: &'static str,
    pub rounds: usize,
    pub has_totals: bool,
    pub limit: TriangleLimit,
}

#[derive(Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Value {
    shown: u8,
    is_hub: u8,
    /// No neighbour reads it.
    hidden: u8,
}

#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Outcome {
    /// Over the neighbours, so that it can be amended.
    sum: u64,
    rest: u64,
}

const COMMON_MAX: u8 = 3;
/// The margin of a step that has read no neighbour but those with zeros, and no activity.
const UNTOUCHED: Margin = 7;

/// Repeated calls look alike from the third on.
fn seen(weights: Weights) -> [u64; 2] {
    [weights.made, weights.received].map(|calls| calls.min(3).into())
}

fn term(weights: Weights, shown: u8) -> u64 {
    let [made, received] = seen(weights);
    if made + received == 0 { 0 } else { mix_all([made, received, shown.into()]) }
}

fn sum(terms: impl Iterator<Item = u64>) -> u64 {
    terms.fold(0, u64::wrapping_add)
}

fn digest_of(activity: Activity<'_>) -> ActivityDigest {
    let mut digest = [0; 48];
    digest[47] = activity.lasting().handsets().count() as u8;
    digest[0] = activity.lasting().buckets().map(|(_, bucket)| bucket.records()).sum::<u64>() as u8 / 2;
    digest
}

impl<const HAS_FEW_VALUES: bool, const HUBS: u8> Probe<HAS_FEW_VALUES, HUBS> {
    /// All that a vertex sees but its neighbours.
    fn own(&self, vertex: &impl VertexContext<Value>) -> u64 {
        let digest = vertex.activity_digest().copied().unwrap_or_else(|| digest_of(vertex.activity()));
        let users = vertex.shared_handsets().map(|users| checksum(1, bytemuck::bytes_of(&users)));
        mix_all([checksum(0, &digest), sum(users), vertex.totals()[0]])
    }

    /// `None` unless it is a hub that may not look at its neighbours.
    fn of_hub(&self, vertex: &impl VertexContext<Value>) -> Option<u64> {
        let votes = || sum(vertex.votes().map(|vote| mix_all([vote.key]).wrapping_mul(vote.amount)));
        let tally = || mix_all([votes(), vertex.winner().map_or(0, |it| it.key), vertex.vote_total()]);
        (HUBS > 0 && vertex.value().is_hub == 1).then(|| if HUBS == 1 { tally() } else { 0 })
    }
}

impl<const HAS_FEW_VALUES: bool, const HUBS: u8> Program for Probe<HAS_FEW_VALUES, HUBS> {
    type Value = Value;
    type Outcome = Outcome;

    const HUBS: Hubs = [Hubs::Scanned, Hubs::Tallied, Hubs::IgnoredAbove(HUB_DEGREE)][HUBS as usize];
    const READS_COMMON_NEIGHBOURS: bool = true;
    const COMMON_MAX: u8 = COMMON_MAX;
    const READS_ACTIVITY: bool = true;
    const HAS_FEW_VALUES: bool = HAS_FEW_VALUES;

    fn schema(&self) -> Schema {
        let columns = Vec::from(["sum", "rest", "group"].map(|name| Column::new(name, Meaning::Number, 8)));
        Schema { name: self.name.into(), rounds: self.rounds, columns: columns.clone(), group_columns: columns }
    }

    fn triangle_limit(&self) -> TriangleLimit {
        self.limit
    }

    fn start(&self, vertex: &impl Vertex) -> Value {
        let is_chosen = mix_all([vertex.id(), (vertex.in_degree() / 3).into()]).is_multiple_of(40);
        let shown = u8::from(vertex.is_flagged()) + 2 * u8::from(is_chosen);
        Value { shown, is_hub: (vertex.degree() > HUB_DEGREE).into(), hidden: vertex.is_cleared().into() }
    }

    fn step(&self, round: usize, vertex: &impl VertexContext<Value>) -> Value {
        let own = vertex.value();
        let around = self.of_hub(vertex).unwrap_or_else(|| {
            let loud = vertex.other_neighbours().filter(|(_, value, _)| value.shown > 0);
            sum(loud
                .map(|(weights, value, common)| mix_all([term(weights, value.shown), common.min(COMMON_MAX).into()])))
        });
        if around == 0 && own.is_hub == 0 {
            vertex.set_margin(UNTOUCHED);
            return Value { shown: own.shown / 2, ..own };
        }
        let hash = mix_all([round as u64, around, self.own(vertex), own.hidden.into()]);
        Value { shown: (hash % 16).saturating_sub(12) as u8, hidden: (hash >> 8).is_multiple_of(5).into(), ..own }
    }

    fn finish(&self, vertex: &impl VertexContext<Value>) -> Outcome {
        let own = mix_all([self.own(vertex), checksum(0, bytemuck::bytes_of(&vertex.value()))]);
        if let Some(votes) = self.of_hub(vertex) {
            vertex.set_margin(1);
            return Outcome { sum: votes, rest: mix_all([own, vertex.degree() as u64]) };
        }
        let mut all =
            Vec::from_iter(vertex.other_neighbours().map(|(weights, it, common)| (weights, it.shown, common)));
        vertex.visit_quiet_neighbours(|quiet| {
            let weights = |at: usize| Weights { made: quiet.made[at] as u32, received: quiet.received[at] as u32 };
            all.extend((0..8).map(|at| (weights(at), 0, quiet.common[at] as u8)));
        });
        let terms = sum(all.iter().map(|&(weights, shown, _)| term(weights, shown)));
        assert_eq!(terms, sum(vertex.neighbours().map(|(weights, value)| term(weights, value.shown))));
        let counts = sum(all.iter().filter(|it| it.2 > 0).map(|it| mix_all([it.2.min(COMMON_MAX).into()])));
        if vertex.id().is_multiple_of(3) {
            let ids = sum(vertex.neighbours_with_ids().map(|(_, value, id)| mix_all([id, value.shown.into()])));
            return Outcome { sum: terms, rest: mix_all([own, counts, ids, vertex.out_degree().into()]) };
        }
        vertex.set_margin(2);
        Outcome { sum: terms, rest: mix_all([own, counts]) }
    }

    fn row(&self, outcome: Outcome, summary: &Row) -> Row {
        row([outcome.sum, outcome.rest, summary[0]])
    }

    fn vote(&self, weights: Weights, neighbour: Value) -> Vote {
        Vote { key: u64::from(neighbour.shown) + 4 * seen(weights)[0], amount: seen(weights)[1] }
    }

    fn activity_parts(&self) -> ActivityParts {
        ActivityParts::BucketsAndLinks
    }

    fn digest_activity(&self, activity: Activity<'_>) -> Option<ActivityDigest> {
        HAS_FEW_VALUES.then(|| digest_of(activity))
    }

    fn reads_shared_handsets(&self) -> bool {
        true
    }

    fn is_suspect(&self, value: Value) -> bool {
        value.shown % 2 == 1
    }

    fn looks_alike(&self, one: Value, other: Value) -> bool {
        one.shown == other.shown
    }

    fn totals(&self, value: Value) -> Totals {
        [u64::from(self.has_totals && value.shown == 3), 0]
    }

    fn group(&self, outcome: Outcome) -> Option<u64> {
        outcome.sum.is_multiple_of(3).then_some(outcome.sum % 50)
    }

    fn summarise(&self, key: u64, members: impl Iterator<Item = Outcome>) -> Row {
        row([sum(members.map(|member| member.rest)), key])
    }

    fn rank(&self, summary: &Row) -> u64 {
        summary[0] % 4
    }

    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        seen(before) != seen(after)
    }

    fn update_margin(&self, _round: usize, _value: Value, margin: Margin, change: NeighbourChange<Value>) -> Margin {
        let [_, is_loud] = change.map(|weights, value| weights.total() > 0 && value.shown > 0);
        if is_loud { 0 } else { margin }
    }

    fn update_margin_for_counts(&self, margin: Margin) -> Margin {
        if margin == UNTOUCHED { margin } else { 0 }
    }

    fn update_margin_for_activity(&self, margin: Margin) -> Margin {
        if margin == UNTOUCHED { margin } else { 0 }
    }

    fn update_outcome(&self, outcome: &mut Outcome, margin: Margin, change: NeighbourChange<Value>) -> Margin {
        let [before, after] = change.map(|weights, value| term(weights, value.shown));
        outcome.sum = outcome.sum.wrapping_sub(before).wrapping_add(after);
        if margin == 2 { margin } else { 0 }
    }
}
