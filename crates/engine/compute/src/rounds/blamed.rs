//! A program whose panics are known to be its own. The engine calls programs only through this.

use std::hash::Hasher;
use std::mem::ManuallyDrop;

use tidewater_model::{Activity, VertexId, Weights};
use tidewater_programs::{
    ActivityDigest, ActivityParts, ConvergingContext, ConvergingProgram, Hubs, Margin, NeighbourChange, Program, Row,
    Schema, Totals, TriangleLimit, TriangleProgram, Vertex, VertexContext, Vote,
};
use tidewater_protocol::containment::{blame, discard};

use super::watch::note_progress;

pub(super) struct Blamed<P> {
    name: &'static str,
    program: ManuallyDrop<P>,
}

impl<P> Blamed<P> {
    pub(super) fn new(name: &'static str, program: P) -> Self {
        Self { name, program: ManuallyDrop::new(program) }
    }
}

impl<P> Drop for Blamed<P> {
    // An `Option` would cost a branch in the innermost loops.
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        // SAFETY: nothing uses the field after this.
        discard(self.name, unsafe { ManuallyDrop::take(&mut self.program) });
    }
}

/// Writes methods that pass each call on. Those that compute a whole vertex or group first call another function.
macro_rules! forward {
    ($(fn $method:ident(&self $(, $argument:ident: $type:ty)*) -> $output:ty $(, after $first:ident)?;)*) => {$(
        #[inline(always)]
        fn $method(&self $(, $argument: $type)*) -> $output {
            $($first();)?
            blame(self.name, #[inline(always)] || self.program.$method($($argument),*))
        }
    )*};
}

// A method that was left to its default would silently replace the program's own.
#[deny(clippy::missing_trait_methods)]
impl<P: Program> Program for Blamed<P> {
    type Value = P::Value;
    type Outcome = P::Outcome;

    const HUBS: Hubs = P::HUBS;
    const READS_COMMON_NEIGHBOURS: bool = P::READS_COMMON_NEIGHBOURS;
    const COMMON_MAX: u8 = P::COMMON_MAX;
    const READS_IDS_FIRST: bool = P::READS_IDS_FIRST;
    const READS_ACTIVITY: bool = P::READS_ACTIVITY;
    const HAS_FEW_VALUES: bool = P::HAS_FEW_VALUES;

    forward! {
        fn schema(&self) -> Schema;
        fn hash_settings(&self, state: &mut impl Hasher) -> ();
        fn start(&self, vertex: &impl Vertex) -> P::Value, after note_progress;
        fn step(&self, round: usize, vertex: &impl VertexContext<P::Value>) -> P::Value, after note_progress;
        fn finish(&self, vertex: &impl VertexContext<P::Value>) -> P::Outcome, after note_progress;
        fn row(&self, outcome: P::Outcome, summary: &Row) -> Row, after note_progress;
        fn vote(&self, weights: Weights, neighbour: P::Value) -> Vote;
        fn triangle_limit(&self) -> TriangleLimit;
        fn reads_votes(&self) -> bool;
        fn activity_parts(&self) -> ActivityParts;
        fn digest_activity(&self, activity: Activity<'_>) -> Option<ActivityDigest>, after note_progress;
        fn reads_shared_handsets(&self) -> bool;
        fn is_suspect(&self, value: P::Value) -> bool;
        fn looks_alike(&self, one: P::Value, other: P::Value) -> bool;
        fn totals(&self, value: P::Value) -> Totals;
        fn group(&self, outcome: P::Outcome) -> Option<u64>;
        fn summarise(&self, key: u64, members: impl Iterator<Item = P::Outcome>) -> Row, after note_progress;
        fn rank(&self, summary: &Row) -> u64;
        fn distinguishes(&self, before: Weights, after: Weights) -> bool;
        fn update_margin_for_counts(&self, margin: Margin) -> Margin;
        fn update_margin_for_activity(&self, margin: Margin) -> Margin;
        fn update_margin(&self, round: usize, value: P::Value, margin: Margin, change: NeighbourChange<P::Value>) -> Margin;
        fn update_outcome(&self, outcome: &mut P::Outcome, margin: Margin, change: NeighbourChange<P::Value>) -> Margin;
    }
}

#[deny(clippy::missing_trait_methods)]
impl<P: ConvergingProgram> ConvergingProgram for Blamed<P> {
    type Value = P::Value;

    forward! {
        fn schema(&self) -> Schema;
        fn hash_settings(&self, state: &mut impl Hasher) -> ();
        fn start(&self, vertex: &impl Vertex) -> P::Value, after note_progress;
        fn step(&self, vertex: &impl ConvergingContext<P::Value>) -> P::Value, after note_progress;
        fn row(&self, value: P::Value) -> Row, after note_progress;
        fn waking_round(&self, id: VertexId) -> usize;
        fn distinguishes(&self, before: Weights, after: Weights) -> bool;
        fn stands(&self, previous: P::Value, value: P::Value, change: NeighbourChange<P::Value>) -> bool;
    }
}

#[deny(clippy::missing_trait_methods)]
impl<P: TriangleProgram> TriangleProgram for Blamed<P> {
    forward! {
        fn schema(&self) -> Schema;
        fn hash_settings(&self, state: &mut impl Hasher) -> ();
        fn row(&self, vertex: &impl Vertex, edges_among_neighbours: u64) -> Row, after note_progress;
    }
}
