//! What shards tell each other, beside updates.

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::{Aggregate, Channel, Outbox, Peers, SendBuffers};
use tidewater_graph::Counts;
use tidewater_model::Rank;
use tidewater_placement::{LoadReport, Signal};

/// Without a memory limit, a part may have one in so many of a worker's edges.
const EDGES_PER_EXPIRED_EDGE: u64 = 4;

/// How many workers have more calls to end.
///
/// An ordinary superstep ends its calls in one part, which travels with the wave's updates. After an outage most of the
/// graph may end at once, and following each change would take more memory than the graph does. So a superstep that needs
/// a second part becomes a full run, which keeps no account of changes.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Unfinished(pub u64);

impl Aggregate for Unfinished {
    const TAG: [u8; 4] = *b"xpry";
}

/// How many of a worker's `edges` one such part may have.
pub(crate) fn expiry_part_edges_max(peers: &Peers, edges: u64) -> usize {
    let share = (edges / EDGES_PER_EXPIRED_EDGE).max(peers.epoch().settings.limits.full_run_updates_min);
    share.min(peers.memory().expired_edges_max()).max(1) as usize
}

/// Stream time, at a change of term. Only the leader adds to it.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Now(pub u64);

impl Aggregate for Now {
    const TAG: [u8; 4] = *b"time";
}

/// A shard's size and cut, given how many slots it uses and what the placement policy has to add.
pub(crate) fn load_report(counts: &Counts, slots: usize, signal: Signal) -> LoadReport {
    LoadReport {
        vertices: counts.vertices,
        load: counts.load(),
        edges: counts.edges_out,
        cut_edges: counts.edges_cut,
        mirrors: slots as u64 - counts.owned_slots,
        signal,
        is_vacant: false,
    }
}

/// Tells the leader the numbers of the conditional marks that have taken effect.
pub(crate) fn post_conditions(met: Vec<u32>, leader: Rank, outbox: &mut Outbox) {
    let mut buffers = SendBuffers::default();
    met.iter().for_each(|number| buffers.write(leader, number));
    outbox.post(Channel::MetConditions, buffers);
}
