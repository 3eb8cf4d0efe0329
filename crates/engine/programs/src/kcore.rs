//! Core numbers, by repeating the h-index (Montresor and others, "Distributed k-core decomposition").

use smallvec::{SmallVec, smallvec};
use tidewater_model::Weights;

use crate::{
    Column, ConvergingContext, ConvergingProgram, Meaning, NeighbourChange, ROUND_LIMIT_MAX, Row, Schema, Vertex, row,
};

/// Above this, a vertex starts from its degree rounded up, so that a hub's neighbours do not hear of each new contact.
const EXACT_DEGREE_MAX: usize = 64;

/// The highest k for which a vertex is in a subgraph whose members all have k neighbours in it. Directions and weights
/// are ignored.
///
/// Each vertex starts from an upper bound, and lowers it to the highest k that k of its neighbours' bounds reach.
#[derive(Clone, Copy, Debug)]
pub struct KCore;

impl ConvergingProgram for KCore {
    type Value = u64;

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("core", Meaning::Number, 4)];
        Schema { name: "kcore".into(), rounds: ROUND_LIMIT_MAX, columns, group_columns: Vec::new() }
    }

    fn start(&self, vertex: &impl Vertex) -> u64 {
        let degree = vertex.degree();
        (if degree <= EXACT_DEGREE_MAX { degree } else { degree.next_power_of_two() }) as u64
    }

    #[inline]
    fn step(&self, vertex: &impl ConvergingContext<u64>) -> u64 {
        let bound = vertex.value().min(vertex.degree() as u64);
        let mut counts: SmallVec<[u32; 32]> = smallvec![0; bound as usize + 1];
        for (_, neighbour) in vertex.neighbours() {
            counts[neighbour.min(bound) as usize] += 1;
            if u64::from(counts[bound as usize]) >= bound {
                return bound;
            }
        }
        let mut reaching = 0;
        let is_reached = |&core: &u64| {
            reaching += u64::from(counts[core as usize]);
            reaching >= core
        };
        (0..=bound).rev().find(is_reached).unwrap_or(0)
    }

    fn row(&self, core: u64) -> Row {
        row([core])
    }

    fn distinguishes(&self, _before: Weights, _after: Weights) -> bool {
        false
    }

    #[inline]
    fn stands(&self, previous: u64, core: u64, change: NeighbourChange<u64>) -> bool {
        let [before, after] = change.map(|weights, bound| if weights.edges() > 0 { bound } else { 0 });
        let may_fall = before >= core && after < core;
        let may_rise = core < previous && before <= core && after > core;
        !may_fall && !may_rise
    }
}
