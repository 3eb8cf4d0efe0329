//! The initial partition: the leader packs the large nodes of the coarsest level into parts.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::labels::Labels;
use super::level::{BATCHES, Level, Rating};
use super::messages::{MALFORMED, Node, Numbering, received, send};
use crate::peers::{Channel, Peers, SendBuffers};
use crate::{Epoch, EpochError};

/// A node is large if this many of it would fill a part. So the leader's work does not grow with the graph.
const LARGE_PER_PART: u64 = 256;
/// The leader hears of only the heaviest arcs of each.
const ARCS_MAX: usize = 32;

#[derive(Serialize, Deserialize)]
struct LargeNode {
    node: Node,
    load: u32,
    /// To other large nodes, with their weights.
    arcs: Vec<(Node, u32)>,
}

/// The part of each node here, given a part's `mean` load. Small nodes stay at their homes, until they are refined.
pub(super) async fn pack(peers: &mut Peers, level: &Level, mean: u64) -> Result<Vec<Node>, EpochError> {
    let (numbering, nodes) = (Numbering::of(peers), Labels::singletons(peers, level));
    let is_large = |load: u32| u64::from(load) * LARGE_PER_PART >= mean;
    let (mut large, mut small_load) = (BTreeMap::new(), 0);
    for (slot, &[node, load]) in nodes.as_slice().iter().enumerate() {
        if is_large(load) {
            large.insert(slot, LargeNode { node, load, arcs: Vec::new() });
        } else {
            small_load += u64::from(load);
        }
    }
    for batch in 0..BATCHES {
        let keep_heaviest = |slot: usize, ratings: &mut [Rating]| {
            let Some(LargeNode { arcs, .. }) = large.get_mut(&slot) else { return };
            ratings.sort_by_key(|rating| Reverse(rating.weight));
            let heaviest = ratings.iter().filter(|rating| is_large(rating.load)).take(ARCS_MAX);
            arcs.extend(heaviest.map(|rating| (rating.label, rating.weight)));
        };
        level.rate(peers, batch, nodes.as_slice(), keep_heaviest).await?;
    }

    let mut buffers = SendBuffers::default();
    buffers.write(Epoch::LEADER, &(small_load, Vec::from_iter(large.into_values())));
    let (inbox, mut loads, mut large) = (send(peers, buffers).await?, vec![0; peers.size()], Vec::new());
    for item in inbox.items::<(u64, Vec<LargeNode>)>(Channel::Partitioning) {
        let (from, (small_load, nodes)) = item?;
        loads[from] = small_load;
        large.extend(nodes);
    }
    let mut buffers = SendBuffers::default();
    for (node, part) in largest_first(large, loads, mean) {
        buffers.write_plain(numbering.home(node), &[numbering.slot(node), part]);
    }

    let mut parts = vec![peers.rank() as Node; level.loads().len()];
    for (_, [slot, part]) in received::<[u32; 2]>(&send(peers, buffers).await?) {
        *parts.get_mut(slot as usize).ok_or(MALFORMED)? = part;
    }
    Ok(parts)
}

/// Each node goes to a part with room, preferring many edges and much room, or else to the emptiest.
fn largest_first(mut nodes: Vec<LargeNode>, mut loads: Vec<u64>, mean: u64) -> BTreeMap<Node, Node> {
    nodes.sort_by_key(|node| Reverse(node.load));
    let mut parts = BTreeMap::new();
    for LargeNode { node, load, arcs } in nodes {
        let mut weights = vec![0_u64; loads.len()];
        for (other, weight) in arcs {
            if let Some(&part) = parts.get(&other) {
                weights[part as usize] += u64::from(weight);
            }
        }
        let merit = |&part: &usize| {
            let room = mean.saturating_sub(loads[part]);
            let pull = if room >= load.into() { u128::from(weights[part] + 1) * u128::from(room) } else { 0 };
            (pull, Reverse(loads[part]))
        };
        let part = (0..loads.len()).max_by_key(merit).expect("there is a worker");
        loads[part] = loads[part].saturating_add(load.into());
        parts.insert(node, part as Node);
    }
    parts
}
