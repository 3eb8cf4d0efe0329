//! Weakly connected components, as LDBC Graphalytics defines them.

use tidewater_model::hash::{mix, unmix};
use tidewater_model::{VertexId, Weights};

use crate::{
    Column, ConvergingContext, ConvergingProgram, Meaning, NeighbourChange, ROUND_LIMIT_MAX, Row, Schema, Vertex, row,
};

/// Time for one label to cross a call graph before the next ones set out.
const ROUNDS_BETWEEN_WAKINGS: usize = 32;
/// Hashes with fewer leading ones than this all wake together. They label only small components, and each further
/// waking would cost exchanges.
const LEADING_ONES_MIN: u32 = 6;

/// Labels each component with the id of its member whose hash is highest.
///
/// With ids for labels, a vertex of a chain in ascending order would go through as many labels as the chain is long.
/// With hashes it goes through about the logarithm of that. And since the rarest hashes wake first, most vertices of
/// a call graph hear the winner before any other, and change only once.
#[derive(Clone, Copy, Debug)]
pub struct Wcc;

impl ConvergingProgram for Wcc {
    /// The highest hash that has been heard of.
    type Value = u64;

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("component", Meaning::Id, 8)];
        Schema { name: "wcc".into(), rounds: ROUND_LIMIT_MAX, columns, group_columns: Vec::new() }
    }

    fn start(&self, _vertex: &impl Vertex) -> u64 {
        0
    }

    #[inline]
    fn step(&self, vertex: &impl ConvergingContext<u64>) -> u64 {
        let own = if vertex.is_awake() { mix(vertex.id()) } else { 0 };
        vertex.neighbours().map(|(_, hash)| hash).fold(own.max(vertex.value()), u64::max)
    }

    fn row(&self, hash: u64) -> Row {
        row([unmix(hash)])
    }

    #[inline]
    fn waking_round(&self, id: VertexId) -> usize {
        (u64::BITS - mix(id).leading_ones().max(LEADING_ONES_MIN)) as usize * ROUNDS_BETWEEN_WAKINGS
    }

    fn distinguishes(&self, _before: Weights, _after: Weights) -> bool {
        false
    }

    #[inline]
    fn stands(&self, previous: u64, hash: u64, change: NeighbourChange<u64>) -> bool {
        let [before, after] = change.map(|weights, hash| if weights.edges() > 0 { hash } else { 0 });
        after == hash || after < hash && (before < hash || previous == hash)
    }
}
