//! Reading a base. Damaged bytes may give an error or a wrong graph, but never a panic.

use fixedbitset::FixedBitSet;
use tidewater_model::format::FormatError;
use tidewater_model::{Mark, Rank, VertexId, Weights, Window};

use super::MALFORMED;
use super::columns::{Column, Parts, Reader};
use super::reverse_edges::ReverseEdges;
use crate::clock::TimedWeight;
use crate::{EdgePair, Neighbour, Place, Slot, VertexRef};

/// How many vertices and mirrors a base has, given its first part.
pub fn slot_count(first_part: &[u8]) -> Result<Slot, FormatError> {
    let mut reader = Reader::new(Box::new(std::iter::once(Box::new(first_part) as _)));
    reader.take(Column::Other).and_then(|_rank| reader.take(Column::Other))
}

/// A base whose vertices and marks have been read, with those. A vertex's number is its position among them.
type Opened<'parts> = (BaseReader<'parts>, Vec<VertexRef>, Vec<(Slot, Mark)>);

/// Reads a base's adjacency lists.
pub struct BaseReader<'parts> {
    reader: Reader<'parts>,
    rank: Rank,
    /// A bit for every slot.
    owned: FixedBitSet,
    reverse_edges: ReverseEdges,
    /// The list being read, before its times.
    weights: Vec<(Slot, Weights)>,
}

impl<'parts> BaseReader<'parts> {
    /// Reads what comes before the lists. It asks for each part only once it has dropped the one before.
    pub fn open<Part: AsRef<[u8]> + 'parts>(
        parts: impl IntoIterator<Item = Part, IntoIter: 'parts>,
    ) -> Result<Opened<'parts>, FormatError> {
        let mut reader = Reader::new(Box::new(parts.into_iter().map(|part| Box::new(part) as _)));
        let (rank, slot_count) = (reader.take(Column::Other)? as Rank, reader.take(Column::Other)?);
        let vertices = (0..slot_count).map(|_| read_vertex(&mut reader)).collect::<Result<Vec<_>, _>>()?;
        let marks = read_marks(&mut reader, slot_count)?;
        let mut owned = FixedBitSet::with_capacity(vertices.len());
        owned.extend((0..vertices.len()).filter(|&slot| vertices[slot].place.owner() == rank));
        let reverse_edges = ReverseEdges::new(slot_count);
        Ok((Self { reader, rank, owned, reverse_edges, weights: Vec::new() }, vertices, marks))
    }

    /// Whose base it is.
    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// Once every list has been read, the parts that have the [activities](super::take_activity).
    pub fn finish(self) -> Result<Parts<'parts>, FormatError> {
        self.reader.finish()
    }

    /// Appends a vertex's neighbours, by their numbers. It must be asked for every vertex, in order.
    #[inline]
    pub fn read_list(&mut self, slot: Slot, list: &mut Vec<Neighbour>) -> Result<(), FormatError> {
        let Self { reader, owned, reverse_edges, weights, .. } = self;
        read_neighbours(reader, slot, owned.len() as Slot, weights)?;
        reverse_edges.reach(slot);
        for &(other, weights) in weights.iter().filter(|(other, _)| owned.contains(*other as usize)) {
            if other <= slot {
                return Err(MALFORMED);
            }
            reverse_edges.pass_on(slot, (other, weights));
        }
        weights.append(reverse_edges.of(slot));
        for (other, Weights { made, received }) in weights.drain(..) {
            list.push(Neighbour { other, edges: EdgePair { made: read_times(reader, made)?, received } });
        }
        Ok(())
    }
}

fn read_vertex(reader: &mut Reader<'_>) -> Result<VertexRef, FormatError> {
    let (low, high) = (reader.take(Column::IdsLow)?, reader.take(Column::IdsHigh)?);
    let place = Place::from_bits(reader.take(Column::Places)?.try_into().map_err(|_| MALFORMED)?);
    Ok(VertexRef { id: VertexId::from(high) << u32::BITS | VertexId::from(low), place })
}

fn read_marks(reader: &mut Reader<'_>, slot_count: Slot) -> Result<Vec<(Slot, Mark)>, FormatError> {
    let mut marks = Vec::new();
    for mark in super::MARKS {
        for _ in 0..reader.take(Column::Other)? {
            let slot = Some(reader.take(Column::Other)?).filter(|&slot| slot < slot_count).ok_or(MALFORMED)?;
            marks.push((slot, mark));
        }
    }
    Ok(marks)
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
