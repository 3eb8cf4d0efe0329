//! Which vertices are hubs.
//!
//! Being a hub changes how a vertex gets its inputs, never what it computes. So promotion can wait for the end of a
//! superstep, when its owner has every neighbour's values to tally. Demotion cannot wait: a vertex that has shrunk
//! needs those values again at once, which costs that superstep one more exchange.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{Partition, Place, Slot, VertexRef};
use tidewater_programs::HUB_DEGREE;

use crate::peers::{Aggregate, Channel, Outbox, SendBuffers};

/// Well above the degree for demotion, so that a vertex near the line does not go back and forth.
const PROMOTION_DEGREE: usize = HUB_DEGREE + HUB_DEGREE / 4;

/// The hubs that have shrunk in this superstep.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Demotions {
    pub count: u64,
}

impl Aggregate for Demotions {
    const TAG: [u8; 4] = *b"demo";
}

/// Announces the hubs that this superstep has shrunk, and counts them.
pub(super) fn demotions(partition: &Partition, workers: usize) -> Outbox {
    let shrunk = touched_where(partition, |is_hub, degree| is_hub && degree <= HUB_DEGREE);
    let mut outbox = announce(&shrunk, false, partition, workers);
    outbox.add(Demotions { count: shrunk.len() as u64 });
    outbox
}

/// Announces the vertices that this superstep has grown into hubs.
pub(super) fn promotions(partition: &Partition, workers: usize) -> Outbox {
    let grown = touched_where(partition, |is_hub, degree| !is_hub && degree > PROMOTION_DEGREE);
    announce(&grown, true, partition, workers)
}

fn touched_where(partition: &Partition, test: impl Fn(bool, usize) -> bool) -> Vec<Slot> {
    let touched = partition.changes().touched.as_slice().iter().copied();
    touched.filter(|&slot| test(partition.place(slot).is_hub(), partition.degree(slot))).collect()
}

/// Hubs have neighbours, or former neighbours, nearly everywhere, so every worker is told.
fn announce(slots: &[Slot], is_hub: bool, partition: &Partition, workers: usize) -> Outbox {
    let mut buffers = SendBuffers::default();
    for &slot in slots {
        let vertex = VertexRef { id: partition.id(slot), place: Place::new(partition.rank(), is_hub) };
        (0..workers).for_each(|rank| buffers.write(rank, &vertex));
    }
    Outbox::of(Channel::Places, buffers)
}
