//! Which vertices are hubs.
//!
//! Being a hub changes how a vertex gets its inputs, never what it computes. So promotion can wait for the end of a
//! superstep, when its owner has every neighbour's values to tally. Demotion cannot wait: a vertex that has shrunk
//! needs those values again at once, which costs that superstep one more exchange.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{Changes, Partition, Place, Slot, VertexRef};
use tidewater_programs::{HUB_DEGREE, Hubs};

use crate::exchange::{Aggregate, Channel, Outbox, SendBuffers};

/// Well above the degree for demotion, so that a vertex near the line does not go back and forth.
const PROMOTION_DEGREE: usize = HUB_DEGREE + HUB_DEGREE / 4;
const _: () = assert!(Changes::MANY_NEIGHBOURS <= HUB_DEGREE);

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

/// Announces the hubs that this superstep has shrunk, and counts them.
pub(super) fn demotions(partition: &Partition, workers: usize) -> Outbox {
    let shrunk = shrunk(partition);
    let mut outbox = announce(&shrunk, partition, workers);
    outbox.add(Demotions { count: shrunk.len() as u64 });
    outbox
}

/// Announces the vertices that this superstep has grown into hubs.
pub(super) fn promotions(partition: &Partition, workers: usize) -> Outbox {
    announce(&grown(partition), partition, workers)
}

/// Announces both, for a full run.
pub(super) fn reclassifications(partition: &Partition, workers: usize) -> Outbox {
    announce(&[shrunk(partition), grown(partition)].concat(), partition, workers)
}

fn shrunk(partition: &Partition) -> Vec<Slot> {
    touched_where(partition, |is_hub, degree| is_hub && !should_be_hub(is_hub, degree))
}

fn grown(partition: &Partition) -> Vec<Slot> {
    touched_where(partition, |is_hub, degree| !is_hub && should_be_hub(is_hub, degree))
}

fn touched_where(partition: &Partition, test: impl Fn(bool, usize) -> bool) -> Vec<Slot> {
    let touched = partition.changes().touched_with_many_neighbours().iter().copied();
    touched.filter(|&slot| test(partition.place(slot).is_hub(), partition.degree(slot))).collect()
}

/// Announces that those of these vertices that were hubs are not, and that the others are. Hubs have neighbours,
/// or former neighbours, nearly everywhere, so every worker is told.
fn announce(slots: &[Slot], partition: &Partition, workers: usize) -> Outbox {
    let mut buffers = SendBuffers::default();
    for &slot in slots {
        let vertex =
            VertexRef { id: partition.id(slot), place: Place::new(partition.rank(), !partition.place(slot).is_hub()) };
        (0..workers).for_each(|rank| buffers.write(rank, &vertex));
    }
    Outbox::of(Channel::Places, buffers)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rounds::fixture::Fixture;

    #[test]
    fn a_vertex_between_the_two_degrees_stays_what_it_is() {
        let is_promoted_and_demoted = |degree: usize, is_hub: bool| {
            let mut graph = Fixture::settled([]);
            (0..degree as u64).for_each(|other| graph.add(1, 100 + other));
            if is_hub {
                graph.make_hub(1);
            }
            [grown(&graph), shrunk(&graph)].map(|slots| graph.ids(slots) == [1])
        };
        assert_eq!(is_promoted_and_demoted(PROMOTION_DEGREE + 1, false), [true, false]);
        assert_eq!(is_promoted_and_demoted(PROMOTION_DEGREE, false), [false, false]);
        assert_eq!(is_promoted_and_demoted(HUB_DEGREE + 1, true), [false, false]);
        assert_eq!(is_promoted_and_demoted(HUB_DEGREE, true), [false, true]);
    }
}
