//! Which vertices are hubs.
//!
//! Being a hub changes how a vertex gets its inputs, never what it computes. So promotion can wait for the end of a
//! superstep, when its owner has every neighbour's values to tally. Demotion cannot wait: a vertex that has shrunk
//! needs those values again at once, which costs that superstep one more exchange.

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::sorting::staged;
use tidewater_exchange::{Aggregate, Channel, Outbox, SendBuffers};
use tidewater_host::Lanes;
use tidewater_lanes::{Place, VertexRef};
use tidewater_programs::{HUB_DEGREE, Hubs};
use tidewater_shard::apply::Shard;

use super::phases::runner;

/// Well above the degree for demotion, so that a vertex near the line does not go back and forth.
const PROMOTION_DEGREE: usize = HUB_DEGREE + HUB_DEGREE / 4;

/// The hubs that have shrunk in this superstep.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Demotions {
    pub count: u64,
}

impl Aggregate for Demotions {
    const TAG: [u8; 4] = *b"demo";
}

/// Whether a vertex with so many neighbours is to be a hub, given whether it is one.
#[inline]
fn should_be_hub(is_hub: bool, degree: usize) -> bool {
    degree > if is_hub { HUB_DEGREE } else { PROMOTION_DEGREE }
}

/// Whether the vertex in this place reads its neighbours' values, so that its owner needs their mirrors.
#[inline]
pub(super) fn reads_neighbours(hubs: Hubs, place: Place) -> bool {
    !place.is_hub() || hubs.are_scanned()
}

/// The owned vertices that a superstep has brought across the line, with their new places.
pub(super) struct Reclassified {
    pub demoted: Vec<VertexRef>,
    pub promoted: Vec<VertexRef>,
}

impl Reclassified {
    pub(super) fn of(shard: &Shard, lanes: &Lanes) -> Self {
        let touched = shard.changes().iter().map(|changes| changes.touched.len()).sum::<usize>();
        let by_lane = runner(lanes, touched / 16).map(shard.changes(), |lane, changes| {
            let (lane, mut crossed) = (&shard.store().lanes()[lane], Vec::new());
            for [far, now] in staged(&changes.touched, 16) {
                far.into_iter().for_each(|&slot| lane.fetch_head(slot));
                let Some(&slot) = now else { continue };
                let (head, degree) = (lane.head(slot), lane.degrees(slot).all as usize);
                let is_hub = should_be_hub(head.place().is_hub(), degree);
                if is_hub != head.place().is_hub() {
                    crossed.push(VertexRef { id: head.id(), place: Place::new(head.place().owner(), is_hub) });
                }
            }
            crossed
        });
        let (promoted, demoted) = by_lane.into_iter().flatten().partition(|vertex| vertex.place.is_hub());
        Self { demoted, promoted }
    }
}

/// Hubs have neighbours, or former neighbours, nearly everywhere, so every worker is told.
pub(super) fn announce(vertices: &[VertexRef], workers: usize) -> Outbox {
    let mut buffers = SendBuffers::default();
    for vertex in vertices {
        (0..workers).for_each(|rank| buffers.write(rank, vertex));
    }
    Outbox::of(Channel::Places, buffers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vertex_between_the_two_degrees_stays_what_it_is() {
        assert!(should_be_hub(false, PROMOTION_DEGREE + 1) && !should_be_hub(false, PROMOTION_DEGREE));
        assert!(should_be_hub(true, HUB_DEGREE + 1) && !should_be_hub(true, HUB_DEGREE));
    }
}
