//! The score as a vertex program.
//!
//! Suspects pass labels to each other, and through *bridges*: numbers that are no suspects, but whose contacts mostly
//! are, such as the one that a whole crew rings. A bridge's own level hovers about that of a suspect, and any flag nearby
//! may tip it, so a ring must not depend on that level.

use std::hash::{Hash, Hasher};

use bytemuck::{Pod, Zeroable};
use tidewater_model::hash::{mix, unmix};
use tidewater_model::{Activity, VertexId, Weights};
use tidewater_programs::{
    ActivityDigest, ActivityParts, Hubs, Margin, NeighbourChange, Program, Row, Schema, TriangleLimit, Vertex,
    VertexContext, Vote,
};

use crate::features::{self, Contact};
use crate::fields::{Calling, FieldFeatures};
use crate::rows::{RingRow, SubscriberRow};
use crate::standing::Standing;
use crate::subject::Subject;
use crate::{Model, stand_in};

// The engine tallies no vertex that the score does not take for a hub.
const _: () = assert!(crate::standing::HUB_DEGREE <= tidewater_programs::HUB_DEGREE);

/// The margin of a subscriber that a round did not score. It lasts until a contact becomes notable.
const UNSCORED: Margin = 1;
/// The margin of a crowded subscriber. It lasts while only the standings of its large contacts change.
const CROWDED: Margin = 2;
/// Fewer suspects than this are not listed as a ring.
const RING_SIZE_MIN: u64 = 3;
/// A bridge has so many warm suspects, and they are half of its contacts or more.
const BRIDGED_MIN: usize = 2;
/// The label with the greatest hash, which nobody ever takes from a contact.
const WEAKEST_LABEL: VertexId = 0x3162_8AF6_7B21_31AB;

/// The program `suspicion`, with its model.
#[derive(Clone, Debug)]
pub struct Suspicion {
    model: Model,
}

/// What a subscriber shows to its contacts: its standing, and above that its label.
///
/// The engine unpacks a value by words. Fields that lay across two would be put together in memory, with a stall for
/// each contact.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Value {
    low: u64,
    high: u8,
}

impl Value {
    /// Only a suspect keeps a label. Anyone else's is its own id, which would take room, and time to look up. A
    /// hub has no label, and keeps its level in that place, where no contact looks. A bridge keeps the label that it
    /// passes on, in a form in which all zeros pass on nothing.
    #[inline]
    fn new(standing: Standing, label: Option<VertexId>) -> Self {
        let label = match label {
            _ if standing.is_hub() => standing.level().into(),
            Some(label) if standing.is_suspect() => label,
            Some(passed) => passed ^ WEAKEST_LABEL,
            None => 0,
        };
        Self { low: label << 8 | u64::from(bytemuck::cast::<_, u8>(standing.shown())), high: (label >> 56) as u8 }
    }

    /// As contacts see it.
    #[inline]
    fn standing(self) -> Standing {
        bytemuck::cast(self.low as u8)
    }

    #[inline]
    fn own_standing(self) -> Standing {
        let shown = self.standing();
        if shown.is_hub() { shown.at_level((self.low >> 8) as u8) } else { shown }
    }

    #[inline]
    fn label(self) -> Option<VertexId> {
        self.standing().is_suspect().then_some(self.label_bits())
    }

    /// What it passes on, if it is a bridge.
    #[inline]
    fn passed_label(self) -> Option<VertexId> {
        let (standing, bits) = (self.standing(), self.label_bits());
        (bits != 0 && !standing.is_suspect() && !standing.is_hub()).then_some(bits ^ WEAKEST_LABEL)
    }

    #[inline]
    fn label_bits(self) -> u64 {
        self.low >> 8 | u64::from(self.high) << 56
    }
}

/// What a subscriber ends with.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Outcome {
    label: VertexId,
    /// The standing with which it went into the round.
    before: Standing,
    score: u16,
}

impl Outcome {
    #[inline]
    fn standing(self) -> Standing {
        self.before.after(self.score).shown()
    }
}

impl Suspicion {
    /// What settings and readers call it.
    pub const NAME: &str = "suspicion";

    /// Every worker of a cluster must have the same model.
    pub fn new(model: Model) -> Self {
        Self { model }
    }

    /// A hub has no margin.
    #[cold]
    fn score_of_hub(&self, round: usize, vertex: &impl VertexContext<Value>) -> u16 {
        Subject::stand_in(vertex.value().own_standing(), vertex.votes()).score(round, &self.model, &self.fields(vertex))
    }

    #[inline]
    fn fields(&self, vertex: &impl VertexContext<Value>) -> FieldFeatures {
        let own = match vertex.activity_digest() {
            _ if !self.model.reads_fields() => None,
            // The first feature is 0 only for a subscriber that has no calls with fields.
            Some(&digest) => (digest[0] > 0).then_some(FieldFeatures(digest)),
            None => Calling::of(vertex.activity(), self.model.costly()).as_ref().map(FieldFeatures::of),
        };
        match own {
            Some(own) if self.model.reads_shared_handsets() => own.sharing(vertex.shared_handsets()),
            Some(own) => own,
            None => FieldFeatures::NONE,
        }
    }

    #[inline]
    fn shares_with_suspect(&self, round: usize, vertex: &impl VertexContext<Value>) -> bool {
        let sees_suspects = round == self.model.rounds() && self.model.reads_shared_handsets();
        sees_suspects && vertex.shared_handsets().any(|others| others.suspects > 0)
    }

    /// The score, and a suspect's label: the one with the smallest hash among it and the suspects that it is close to,
    /// and those that its bridges pass on. A bridge gets the label that it is to pass on.
    #[inline]
    fn round(&self, round: usize, vertex: &impl VertexContext<Value>) -> (u16, Option<VertexId>) {
        let own = vertex.value().standing();
        if own.is_exempt() {
            if self.model.scores_hubs() && !own.is_cleared() {
                return (self.score_of_hub(round, vertex), None);
            }
            vertex.set_margin(UNSCORED);
            return (0, None);
        }
        let is_crowded = own.is_crowded(vertex.other_neighbours().map(|(_, neighbour, _)| neighbour.standing()));
        let seen = vertex.other_neighbours().map(|(weights, it, _)| (it.standing().seen(is_crowded), weights.total()));
        let is_scored = own.is_scored(round, seen) || self.shares_with_suspect(round, vertex);
        if is_crowded || !is_scored {
            vertex.set_margin(if is_crowded { CROWDED } else { UNSCORED });
        }
        if !is_scored {
            return (0, None);
        }

        // Labels are compared while features are counted, so that contacts are read only once.
        let (mut least_hash, mut least_passed_hash, mut warm_suspects) = (u64::MAX, u64::MAX, 0);
        let mut quiet = features::Quiet::default();
        vertex.visit_quiet_neighbours(
            #[inline(always)]
            |some| quiet.add(some),
        );
        let contacts = vertex.other_neighbours().map(|(weights, neighbour, common)| {
            let standing = neighbour.standing().seen(is_crowded);
            if standing.is_suspect() && (common > 0 || features::is_warm(weights)) {
                least_hash = neighbour.label().map(mix).into_iter().fold(least_hash, u64::min);
                warm_suspects += usize::from(features::is_warm(weights));
            } else if let Some(label) = neighbour.passed_label().filter(|_| features::is_warm(weights)) {
                least_passed_hash = least_passed_hash.min(mix(label));
            }
            Contact { weights, common: common.into(), standing }
        });
        let features = self.model.version().seen(features::count_after(own, &quiet, contacts.map(|it| (it, 1))));
        let score = self.model.score(round, &features::with_fields(features, &self.fields(vertex)));
        if own.after(score).is_suspect() {
            let own_hash = mix(vertex.value().label().unwrap_or_else(|| vertex.id()));
            return (score, Some(unmix(least_hash.min(least_passed_hash).min(own_hash))));
        }
        let is_bridge = warm_suspects >= BRIDGED_MIN
            && 2 * warm_suspects >= vertex.degree()
            && !own.is_large()
            && round < self.model.rounds()
            && self.model.version().has_bridges();
        (score, is_bridge.then(|| unmix(least_hash)))
    }
}

#[inline]
fn margin_after(own: Standing, margin: Margin, change: NeighbourChange<Value>) -> Margin {
    let ((weights_before, before), (weights, after)) = (change.before, change.after);
    let stands = if margin == CROWDED {
        weights_before == weights && before.standing().is_large() && after.standing().is_large()
    } else {
        own.is_exempt() || !after.standing().is_notable(weights.total())
    };
    if stands { margin } else { 0 }
}

impl Program for Suspicion {
    type Value = Value;
    type Outcome = Outcome;

    const HUBS: Hubs = Hubs::Tallied;
    const READS_COMMON_NEIGHBOURS: bool = true;
    const COMMON_MAX: u8 = features::COMMON_MAX as u8;
    const READS_ACTIVITY: bool = true;
    const HAS_FEW_VALUES: bool = true;

    fn hash_settings(&self, state: &mut impl Hasher) {
        self.model.hash(state);
    }

    fn schema(&self) -> Schema {
        let (columns, group_columns) = (SubscriberRow::columns(&self.model), RingRow::columns());
        Schema { name: Self::NAME.into(), rounds: self.model.rounds(), columns, group_columns }
    }

    #[inline]
    fn triangle_limit(&self) -> TriangleLimit {
        self.model.version().triangle_limit()
    }

    #[inline]
    fn start(&self, vertex: &impl Vertex) -> Value {
        let marks = Standing::new(0, vertex.is_flagged(), vertex.is_cleared());
        Value::new(marks.sized(self.triangle_limit(), vertex.degree(), vertex.in_degree()), None)
    }

    fn step(&self, round: usize, vertex: &impl VertexContext<Value>) -> Value {
        let (score, label) = self.round(round, vertex);
        Value::new(vertex.value().standing().after(score), label)
    }

    fn finish(&self, vertex: &impl VertexContext<Value>) -> Outcome {
        let (score, label) = self.round(self.model.rounds(), vertex);
        Outcome { label: label.unwrap_or_else(|| vertex.id()), before: vertex.value().own_standing(), score }
    }

    #[inline]
    fn row(&self, Outcome { label, before, score }: Outcome, _summary: &Row) -> Row {
        let (flagged, cleared) = (before.is_flagged(), before.is_cleared());
        let level = before.level().into();
        let scored = !before.is_hub() || cleared || self.model.scores_hubs();
        SubscriberRow { community: label, score: score.into(), flagged, cleared, level, scored }.to_row()
    }

    #[inline]
    fn vote(&self, weights: Weights, neighbour: Value) -> Vote {
        stand_in::vote(weights, neighbour.standing())
    }

    #[inline]
    fn reads_votes(&self) -> bool {
        self.model.scores_hubs()
    }

    fn activity_parts(&self) -> ActivityParts {
        if self.model.reads_fields() { ActivityParts::BucketsAndLinks } else { ActivityParts::Nothing }
    }

    #[inline]
    fn digest_activity(&self, activity: Activity<'_>) -> Option<ActivityDigest> {
        Some(Calling::of(activity, self.model.costly()).as_ref().map_or(FieldFeatures::NONE, FieldFeatures::of).0)
    }

    fn reads_shared_handsets(&self) -> bool {
        self.model.reads_shared_handsets()
    }

    #[inline]
    fn is_suspect(&self, value: Value) -> bool {
        value.own_standing().is_suspect()
    }

    #[inline]
    fn looks_alike(&self, one: Value, other: Value) -> bool {
        one.standing().is_hub() && one.standing() == other.standing()
    }

    /// Only suspects are gathered, so the honest cost nothing here.
    #[inline]
    fn group(&self, outcome: Outcome) -> Option<u64> {
        outcome.standing().is_suspect().then_some(outcome.label)
    }

    fn summarise(&self, label: u64, members: impl Iterator<Item = Outcome>) -> Row {
        let (mut scores, mut size, mut flagged) = (0, 0, 0);
        for member in members {
            scores += u64::from(member.score);
            size += 1;
            flagged += u64::from(member.before.is_flagged());
        }
        let score = if size < RING_SIZE_MIN { 0 } else { scores / (size + 1) };
        RingRow { label, score, size, flagged }.to_row()
    }

    #[inline]
    fn rank(&self, summary: &Row) -> u64 {
        RingRow::from_row(*summary).score
    }

    #[inline]
    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        features::distinguishes(before, after)
    }

    /// Neither margin depends on counts: a crowded subscriber has none.
    #[inline]
    fn update_margin_for_counts(&self, margin: Margin) -> Margin {
        margin
    }

    /// Whether a round scores a subscriber does not depend on its activity.
    #[inline]
    fn update_margin_for_activity(&self, margin: Margin) -> Margin {
        if margin == UNSCORED { margin } else { 0 }
    }

    #[inline]
    fn update_margin(&self, _round: usize, own: Value, margin: Margin, change: NeighbourChange<Value>) -> Margin {
        margin_after(own.standing(), margin, change)
    }

    #[inline]
    fn update_outcome(&self, outcome: &mut Outcome, margin: Margin, change: NeighbourChange<Value>) -> Margin {
        margin_after(outcome.before, margin, change)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::standing::SCORE_MAX;

    #[test]
    fn a_value_keeps_every_bit_of_a_suspects_label() {
        let (standing, label) = (Standing::new(100, true, false).after(SCORE_MAX), Some(0xfedc_ba98_7654_3211));
        let value = Value::new(standing, label);
        assert_eq!((value.standing(), value.label()), (standing, label));
    }

    #[test]
    fn a_bridge_passes_on_any_label_that_could_be_taken_and_nobody_else_passes_one() {
        assert_eq!(mix(WEAKEST_LABEL), u64::MAX);
        let plain = Standing::new(5, false, false);
        for label in [0, 1, u64::MAX, WEAKEST_LABEL ^ 1] {
            let value = Value::new(plain, Some(label));
            assert_eq!((value.standing(), value.label(), value.passed_label()), (plain, None, Some(label)));
        }
        let hub = Standing::new(2_000, false, false).after(SCORE_MAX);
        let others = [Value::new(plain, None), Value::new(hub, None), Value::new(plain.after(SCORE_MAX), Some(7))];
        assert_eq!(others.map(Value::passed_label), [None; 3]);
    }
}
