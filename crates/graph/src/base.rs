//! A whole graph as bytes: the base of a checkpoint.
//!
//! Edges refer to slots, so reading one back hashes each id only once. An edge pair between two owned vertices is
//! written only at the earlier of them, which after placement spares about two entries in five. When calls were made is
//! written at their caller, after its neighbours.

mod columns;
mod reverse_edges;

use fixedbitset::FixedBitSet;
use tidewater_model::format::FormatError;
use tidewater_model::{Rank, VertexId, Weights, Window};

use self::columns::{Column, Reader, Writer};
use self::reverse_edges::ReverseEdges;
use crate::adjacency::Adjacency;
use crate::clock::TimedWeight;
use crate::{EdgePair, Graph, Neighbour, PREFETCH_BATCH, Place, Slot, VertexRef};

const MALFORMED: FormatError = FormatError::Malformed("graph");
const FREE: Slot = Slot::MAX;

impl Graph {
    /// The graph without its free slots, as bytes in parts of about `part_bytes`. Most of the work is done as they are
    /// asked for.
    ///
    /// While a pinned view is held, each page that the partition changes exists twice.
    /// So this lets go of each page once it is written.
    pub fn into_parts(self, part_bytes: usize) -> impl Iterator<Item = Vec<u8>> {
        let Self { rank, index, places, owned, flagged, mut adjacency, clock: _ } = self;
        let (mut writer, mut dense) = (Writer::new(part_bytes), vec![FREE; places.len()]);
        writer.put(Column::Other, rank as u32);
        writer.put(Column::Other, index.used_count() as u32);
        for (slot, number) in index.slots_from(0).zip(0..) {
            dense[slot as usize] = number;
            write_vertex(&mut writer, VertexRef { id: index.id(slot), place: places[slot as usize] });
        }
        drop((index, places));
        writer.put(Column::Other, flagged.count_ones(..) as u32);
        flagged.ones().for_each(|slot| writer.put(Column::Other, dense[slot]));
        let (mut slots, mut list) = (0..dense.len() as Slot, Vec::new());
        std::iter::from_fn(move || {
            while !writer.has_full_part()
                && let Some(slot) = slots.next()
            {
                if dense[slot as usize] != FREE {
                    // In the order in which a reader comes by them: those written here, and then those passed on to it.
                    let is_written =
                        |neighbour: &Neighbour| neighbour.other < slot && owned.contains(neighbour.other as usize);
                    list.clear();
                    adjacency.iter(slot).for_each(|neighbour| list.push(neighbour));
                    list.sort_unstable_by_key(|neighbour| (is_written(neighbour), neighbour.other.wrapping_sub(slot)));
                    let unwritten = &list[..list.partition_point(|neighbour| !is_written(neighbour))];
                    write_neighbours(&mut writer, slot, unwritten, &dense);
                    list.iter().for_each(|neighbour| write_times(&mut writer, neighbour.edges.made));
                }
                adjacency.release(slot);
            }
            writer.take_part()
        })
    }

    /// The inverse of [`Graph::into_parts`], but for the order of each vertex's neighbours.
    pub fn from_parts(parts: &[&[u8]]) -> Result<Self, FormatError> {
        let mut reader = Reader::new(parts);
        let (rank, slot_count) = (reader.take(Column::Other)? as Rank, reader.take(Column::Other)?);
        let vertices = (0..slot_count).map(|_| read_vertex(&mut reader)).collect::<Result<Vec<_>, _>>()?;
        let flagged =
            (0..reader.take(Column::Other)?).map(|_| reader.take(Column::Other)).collect::<Result<Vec<_>, _>>()?;
        let mut owned = FixedBitSet::with_capacity(vertices.len());
        owned.extend((0..vertices.len()).filter(|&slot| vertices[slot].place.owner() == rank));

        let mut is_sound = flagged.iter().all(|&slot| slot < slot_count);
        let (mut reverse_edges, mut neighbours) = (ReverseEdges::new(slot_count), Vec::new());
        let adjacency = Adjacency::build(slot_count, |slot, list| {
            is_sound = is_sound && read_neighbours(&mut reader, slot, slot_count, &mut neighbours).is_ok();
            reverse_edges.reach(slot);
            for &(other, weights) in neighbours.iter().filter(|(other, _)| owned.contains(*other as usize)) {
                is_sound &= other > slot;
                reverse_edges.pass_on(slot, (other, weights));
            }
            neighbours.append(reverse_edges.of(slot));
            for (other, Weights { made, received }) in neighbours.drain(..) {
                match read_times(&mut reader, made) {
                    Ok(made) => list.push(Neighbour { other, edges: EdgePair { made, received } }),
                    Err(_) => is_sound = false,
                }
            }
        });
        if !is_sound || !reader.is_finished() {
            return Err(MALFORMED);
        }

        let owned = owned.ones().map(|slot| slot as Slot);
        let graph = Self::assemble(rank, vertices.iter().copied(), owned, flagged.into_iter(), adjacency);
        let are_distinct = vertices.chunks(PREFETCH_BATCH).zip((0..).step_by(PREFETCH_BATCH)).all(|(batch, first)| {
            graph.index.prefetch(batch.iter().map(|vertex| vertex.id), drop);
            batch.iter().zip(first..).all(|(vertex, slot)| graph.index.slot(vertex.id) == Some(slot))
        });
        if are_distinct { Ok(graph) } else { Err(MALFORMED) }
    }

    /// Checks that a graph which was read and replayed is one that the worker `rank` could have held.
    pub fn checked(self, rank: Rank) -> Result<Self, FormatError> {
        let mut last_seen_by = vec![Slot::MAX; self.places.len()];
        let is_sound = |slot: Slot| {
            let is_misplaced = self.owns(slot) && self.place(slot).owner() != rank;
            last_seen_by[slot as usize] = slot;
            let is_first = |(other, weights): (Slot, Weights)| {
                weights != Weights::default() && std::mem::replace(&mut last_seen_by[other as usize], slot) != slot
            };
            !is_misplaced && self.exists(slot) == self.owns(slot) && self.neighbour_slice(slot).iter().all(is_first)
        };
        if self.rank == rank && self.index.slots_from(0).all(is_sound) { Ok(self) } else { Err(MALFORMED) }
    }
}

fn write_vertex(writer: &mut Writer, VertexRef { id, place }: VertexRef) {
    writer.put(Column::IdsLow, id as u32);
    writer.put(Column::IdsHigh, (id >> u32::BITS) as u32);
    writer.put(Column::Places, place.0.into());
}

fn read_vertex(reader: &mut Reader<'_>) -> Result<VertexRef, FormatError> {
    let (low, high) = (reader.take(Column::IdsLow)?, reader.take(Column::IdsHigh)?);
    let place = Place(reader.take(Column::Places)?.try_into().map_err(|_| MALFORMED)?);
    Ok(VertexRef { id: VertexId::from(high) << u32::BITS | VertexId::from(low), place })
}

/// Compaction puts neighbours close together, so each is written as a step from the one before.
fn write_neighbours(writer: &mut Writer, slot: Slot, neighbours: &[Neighbour], dense: &[Slot]) {
    writer.put(Column::Degrees, neighbours.len() as u32);
    let mut previous = dense[slot as usize];
    for neighbour in neighbours {
        let (other, weights) = (dense[neighbour.other as usize], neighbour.edges.weights());
        writer.put(Column::Steps, other.wrapping_sub(std::mem::replace(&mut previous, other)));
        writer.put(Column::Weights, weights.made);
        writer.put(Column::Weights, weights.received);
    }
}

fn read_neighbours(
    reader: &mut Reader<'_>,
    slot: Slot,
    slot_count: Slot,
    neighbours: &mut Vec<(Slot, Weights)>,
) -> Result<(), FormatError> {
    let mut other = slot;
    for _ in 0..reader.take(Column::Degrees)? {
        other = Some(other.wrapping_add(reader.take(Column::Steps)?)).filter(|&to| to < slot_count).ok_or(MALFORMED)?;
        neighbours
            .push((other, Weights { made: reader.take(Column::Weights)?, received: reader.take(Column::Weights)? }));
    }
    Ok(())
}

/// A bit for each tick at which calls end. With none, a minute follows, and with several, their weights.
fn write_times(writer: &mut Writer, made: TimedWeight) {
    match made {
        TimedWeight::Total { weight: 0, .. } => {}
        TimedWeight::Total { minute, .. } => {
            writer.put(Column::Ticks, 0);
            writer.put(Column::Minutes, minute);
        }
        TimedWeight::ByTick(ring) => {
            let ticks = ring.iter().rfold(0, |bits, &weight| bits << 1 | u32::from(weight > 0));
            writer.put(Column::Ticks, ticks);
            if ticks.count_ones() > 1 {
                ring.into_iter().filter(|&weight| weight > 0).for_each(|weight| writer.put(Column::Counts, weight));
            }
        }
    }
}

#[inline]
fn read_times(reader: &mut Reader<'_>, weight: u32) -> Result<TimedWeight, FormatError> {
    if weight == 0 {
        return Ok(TimedWeight::default());
    }
    let (ticks, mut ring) = (reader.take(Column::Ticks)?, [0; Window::TICKS]);
    if ticks == 0 {
        return Ok(TimedWeight::Total { weight, minute: reader.take(Column::Minutes)? });
    }
    for tick in (0..Window::TICKS).filter(|tick| ticks >> tick & 1 == 1) {
        ring[tick] = if ticks.count_ones() > 1 { reader.take(Column::Counts)? } else { weight };
    }
    Some(TimedWeight::ByTick(ring)).filter(|made| made.weight() == weight).ok_or(MALFORMED)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use tidewater_model::Edge;

    use super::*;
    use crate::Partition;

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
                    _ if src == dst => partition.set_flag(src, true),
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
        Graph::from_parts(&parts.iter().map(Vec::as_slice).collect::<Vec<_>>())?.checked(1)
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
