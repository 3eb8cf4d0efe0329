//! What the graph of a first import will take, as far as its sketch tells.
//!
//! No sketch tells how well a graph will divide, and that can triple its size. So the worst is allowed for, and an import
//! that then finds no room comes in pieces. For large workers those take hours, so an operator may vouch for a call graph.
//! Whatever the sketch shows beyond a call graph's proportions is charged in full even then.

use super::{VERTEX_BYTES, extra_slot_bytes};
use crate::graph_sketch::GraphSketch;
use crate::limits::memory_first_import::PAIR_BYTES_MAX;
use crate::results::Summary;

/// What may be assumed of a first import's graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GraphShape {
    /// Nothing.
    Unknown,
    /// That it has communities, and divides as a call graph does.
    Communities,
}

/// A placed call graph is charged for so many mirrors for every hundred vertices. The full size on 56 workers has 186,
/// and yet these prices come to what it takes.
const USUAL_MIRRORS_PERCENT: u64 = 150;
/// It has fewer pairs of neighbours than this for each vertex,
const USUAL_PAIRS_PER_VERTEX: u64 = 12;
/// and fewer calls than this for each pair.
const USUAL_CALLS_PER_PAIR: u64 = 8;

/// A settled graph takes this much for each vertex,
const SETTLED_VERTEX_BYTES: u64 = 160;
/// for each mirror,
const MIRROR_BYTES: u64 = 90;
/// and for each pair of neighbours,
const USUAL_PAIR_BYTES: u64 = 22;
/// An edge whose calls are too many to pack takes this much more,
const HEAVY_EDGE_BYTES: u64 = 112;
/// and it takes so many calls to make one: eight on each of two days.
const CALLS_PER_HEAVY_EDGE: u64 = 16;

/// What each of the workers of `summary` would hold, once an empty cluster had placed and loaded these edges.
pub fn first_import_bytes_each(sketch: &GraphSketch, shape: GraphShape, summary: &Summary) -> u64 {
    let workers = summary.workers.len() as u64;
    let (vertices, pairs) = (sketch.vertices(), sketch.pairs());
    let mut mirrors = (2 * pairs).min(vertices * workers.saturating_sub(1));
    let mut usual_pairs = 0;
    if shape == GraphShape::Communities {
        mirrors = mirrors.min(vertices * USUAL_MIRRORS_PERCENT / 100);
        usual_pairs = pairs.min(vertices * USUAL_PAIRS_PER_VERTEX);
    }
    let heavy_edges = sketch.calls().saturating_sub(usual_pairs * USUAL_CALLS_PER_PAIR) / CALLS_PER_HEAVY_EDGE;
    let pair_bytes = usual_pairs * USUAL_PAIR_BYTES
        + (pairs - usual_pairs) * PAIR_BYTES_MAX
        + heavy_edges.min(2 * pairs) * HEAVY_EDGE_BYTES;
    let settled = vertices * SETTLED_VERTEX_BYTES + mirrors * MIRROR_BYTES + pair_bytes;
    // No number of workers divides a hub, so its owner has a mirror for each neighbour beyond an even share.
    let hub_bytes =
        sketch.hub_degree().saturating_sub(pairs / workers.max(1)) * (MIRROR_BYTES + extra_slot_bytes(summary));
    let program_bytes = (vertices + mirrors) * extra_slot_bytes(summary);
    // With few edges for its vertices, a graph's full run takes more than the share that is left for it.
    (settled.max(vertices * VERTEX_BYTES + pair_bytes / 2) + program_bytes).div_ceil(workers.max(1)) + hub_bytes
}

#[cfg(test)]
mod tests {
    use tidewater_model::Edge;

    use super::*;

    #[test]
    fn eight_calls_on_each_of_two_days_make_an_edge_heavy_and_a_pair_can_have_two() {
        // Each row is a weight, and whether it is for the edge back.
        let bytes = |rows: &[(u32, bool)]| {
            let pairs = (0..200).flat_map(|src| (0..src).map(move |dst| (src, dst)));
            let edges = pairs.flat_map(|(one, other)| {
                rows.iter().map(move |&(weight, is_back)| {
                    let (src, dst) = if is_back { (other, one) } else { (one, other) };
                    Edge { src, dst, weight, time: 0 }
                })
            });
            first_import_bytes_each(&GraphSketch::of_edges(edges, 1), GraphShape::Unknown, &Summary::default())
        };
        let light = bytes(&[(0, false)]);
        let heavy = 19_900 * HEAVY_EDGE_BYTES;
        assert!((heavy..heavy * 9 / 8).contains(&(bytes(&[(1_000, false)]) - light)));
        assert_eq!(bytes(&[(8, false), (8, false)]) - light, heavy);
        assert_eq!(bytes(&[(8, false), (8, false), (8, true), (8, true)]) - light, 2 * heavy);
    }
}
