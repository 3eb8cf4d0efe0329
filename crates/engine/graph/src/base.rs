//! A whole graph as bytes: the base of a checkpoint.
//!
//! Edges refer to slots, so reading one back hashes each id only once. An edge pair between two owned vertices is
//! written only at the earlier of them, which after placement spares about two entries in five. When calls were made is
//! written at their caller, after its neighbours.

mod columns;
mod decoder;
mod encoder;
mod reverse_edges;
mod writer;

use tidewater_model::format::FormatError;

pub use self::decoder::BaseReader;
pub(crate) use self::decoder::{decode, slot_count};
pub use self::encoder::Encoder;
pub use self::writer::BaseWriter;
pub use crate::activities::parts::{append_activity, take_activity};

/// What is wrong with bytes that are no graph.
pub const MALFORMED: FormatError = FormatError::Malformed("graph");

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use tidewater_model::{Edge, VertexId, Window};

    use super::*;
    use crate::{Graph, Partition, Place, VertexRef};

    /// Two vertices in three are owned, and ids use all of their bytes.
    fn vertex(number: u16) -> VertexRef {
        VertexRef {
            id: tidewater_model::hash::mix(number.into()),
            place: Place::new(usize::from(number % 3).min(1), false),
        }
    }

    /// It has free slots, flags, long lists, and weights and times of every width, with a window or without.
    fn graph() -> impl Strategy<Value = Graph> {
        let weight = prop_oneof![Just(0), 1..300_u32, any::<u32>()];
        let edge = (prop_oneof![Just(1), 0..600_u16], prop_oneof![0..5_u16, 0..600_u16], weight, any::<u32>());
        let window = prop::option::of(Just(Window::new(u32::MAX)));
        (prop::collection::vec(edge, 0..1_500), window).prop_map(|(edges, window)| {
            let mut partition = Partition::new(Graph::new(1), window);
            partition.advance(0..u32::MAX, |_, _| {});
            for (src, dst, weight, time) in edges {
                let (src, dst) = (vertex(src), vertex(dst));
                match weight {
                    _ if src == dst => partition.set_mark(src, Some(crate::marks::Marks::KINDS[src.id as usize % 2])),
                    0 => partition.remove_edge(src, dst),
                    _ => partition.add_calls(Edge { src: src.id, dst: dst.id, weight, time }, src.place, dst.place),
                }
            }
            partition.commit();
            Graph::clone(&partition)
        })
    }

    fn contents(graph: &Graph) -> BTreeMap<VertexId, crate::MigratedVertex> {
        let mut vertices: BTreeMap<_, _> =
            graph.owned().map(|slot| (graph.id(slot), graph.pack_vertex(slot))).collect();
        vertices.values_mut().for_each(|migrated| migrated.neighbours.sort_by_key(|(neighbour, _)| neighbour.id));
        vertices
    }

    fn read(parts: &[Vec<u8>]) -> Result<Graph, FormatError> {
        Graph::from_parts(parts)?.checked(1)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(100))]
        #[test]
        fn a_graph_reads_back_from_parts_of_any_size(graph in graph(), part_bytes in prop_oneof![0..500_usize, Just(1 << 20)]) {
            let mut parts = Vec::from_iter(graph.clone().into_parts(part_bytes));
            prop_assert_eq!(contents(&read(&parts).unwrap()), contents(&graph));
            parts.pop();
            prop_assert!(read(&parts).is_err());
        }

        #[test]
        fn a_changed_byte_causes_no_panic(graph in graph(), at: prop::sample::Index, byte: u8) {
            let mut parts = Vec::from_iter(graph.into_parts(1 << 20));
            *at.get_mut(&mut parts[0]) = byte;
            drop(read(&parts));
        }
    }
}
