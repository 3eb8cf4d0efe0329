//! Which vertices are hubs.
//!
//! Being a hub changes how a vertex gets its inputs, never what it computes. So promotion can wait for the end of a
//! superstep, when its owner has every neighbour's values to tally. Demotion cannot wait: a vertex that has shrunk
//! needs those values again at once, which costs that superstep one more exchange.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::Place;
use tidewater_programs::{HUB_DEGREE, Hubs};

use crate::exchange::Aggregate;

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
pub(crate) fn should_be_hub(is_hub: bool, degree: usize) -> bool {
    degree > if is_hub { HUB_DEGREE } else { PROMOTION_DEGREE }
}

/// Whether the vertex in this place reads its neighbours' values, so that its owner needs their mirrors.
#[inline]
pub(super) fn reads_neighbours(hubs: Hubs, place: Place) -> bool {
    !place.is_hub() || hubs.are_scanned()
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
