//! Reading a base, on all lanes. Damaged bytes may give an error or a wrong graph, but never a panic.
//!
//! A column has no index, but where a vertex's numbers begin follows from counts that take far less time than reading
//! them. So one thread adds those up for a batch of vertices, and each lane reads a piece of it.

use fixedbitset::FixedBitSet;
use tidewater_host::{Lanes, Post};
use tidewater_model::format::FormatError;
use tidewater_model::{Mark, Rank, VertexId};

use super::MALFORMED;
use super::columns::{Column, Reader};
use super::lists::{BLOCK_SLOTS, Block, Lists, Reverse, Times};
use crate::{Place, Slot, VertexRef};

/// A lane's piece of a batch has about so many ties, which fit its cache.
const PIECE_TIES: usize = 1 << 15;
const VERTICES_AT_ONCE: usize = 1 << 16;

/// How many vertices and mirrors a base has, given its first part.
pub fn slot_count(first_part: &[u8]) -> Result<Slot, FormatError> {
    let mut reader = Reader::new(std::iter::once(first_part), &Lanes::in_turn(1));
    reader.take(Column::Other).and_then(|_rank| reader.take(Column::Other))
}

/// A base whose vertices and marks have been read, with those. A vertex's number is its position among them.
type Opened<Parts> = (BaseReader<Parts>, Vec<VertexRef>, Vec<(Slot, Mark)>);

/// Reads a base's adjacency lists.
pub struct BaseReader<Parts: Iterator> {
    reader: Reader<Parts>,
    lanes: Lanes,
    rank: Rank,
    /// A bit for every slot.
    owned: FixedBitSet,
    /// The blocks of slots, dealt out to the lanes in turn.
    blocks: Vec<Vec<Block>>,
    next_block: usize,
    passed_on: Post<Reverse>,
    pieces: Vec<Lists>,
}

impl<Parts: Iterator<Item: AsRef<[u8]>>> BaseReader<Parts> {
    /// Reads what comes before the lists. It holds only a [few](super::next_group) parts at a time.
    pub fn open(parts: Parts, lanes: &Lanes) -> Result<Opened<Parts>, FormatError> {
        let mut reader = Reader::new(parts, lanes);
        let rank = reader.take(Column::Other)? as Rank;
        reader.slot_count = reader.take(Column::Other)?;
        let vertices = read_vertices(&mut reader)?;
        let marks = read_marks(&mut reader)?;
        let mut owned = FixedBitSet::with_capacity(vertices.len());
        owned.extend((0..vertices.len()).filter(|&slot| vertices[slot].place.owner() == rank));
        let blocks = vec![vec![Block::default(); vertices.len().div_ceil(BLOCK_SLOTS * lanes.count())]; lanes.count()];
        let (passed_on, pieces) = (Post::new(lanes), vec![Lists::default(); lanes.count()]);
        Ok((
            Self { reader, lanes: lanes.clone(), rank, owned, blocks, next_block: 0, passed_on, pieces },
            vertices,
            marks,
        ))
    }

    /// Whose base it is.
    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// Once every list has been read, the parts that have the [activities](super::take_activity).
    pub fn finish(self) -> Result<impl Iterator<Item = Parts::Item>, FormatError> {
        self.reader.finish()
    }

    /// The lists of the next vertices, in their order, until there are no more.
    pub fn next_lists(&mut self) -> Result<Option<&[Lists]>, FormatError> {
        if self.next_block * BLOCK_SLOTS >= self.owned.len() {
            return Ok(None);
        }
        let steps = self.plan_batch()?;
        let Self { reader, lanes, owned, blocks, passed_on, pieces, .. } = self;
        let (first, count) = (pieces[0].numbers.start, lanes.count());
        let [degrees, all_steps, weights] = [Column::Degrees, Column::Steps, Column::Weights].map(|it| reader.peek(it));
        lanes.try_each(pieces.iter_mut().zip(passed_on.senders()), |lane, (piece, mail)| {
            let (degrees, own) = (&degrees[piece.numbers.start - first..], steps[lane]..steps[lane + 1]);
            let weights = weights[2 * own.start..2 * own.end].as_chunks().0;
            let pass_on = |edge: Reverse| mail.send(edge.block() % count, edge);
            piece.read_forward(degrees, (&all_steps[own], weights), owned, pass_on)
        })?;
        lanes.each(&mut *blocks, |lane, blocks| passed_on.to(lane).for_each(|&it| blocks[it.block() / count].push(it)));
        reader.skip(Column::Degrees, pieces[count - 1].numbers.end - first);
        reader.skip(Column::Steps, steps[count]);
        reader.skip(Column::Weights, 2 * steps[count]);

        // Where each piece's times begin, and where the last one's end.
        let mut starts = vec![[0; 3]];
        for piece in &mut *pieces {
            let [ticks, counts, minutes] = starts[starts.len() - 1];
            let end = ticks + piece.take_reverse(|block| std::mem::take(&mut blocks[block % count][block / count]));
            reader.ensure(Column::Ticks, end)?;
            let [more_counts, more_minutes] = Times::numbers_after(&reader.peek(Column::Ticks)[ticks..end]);
            starts.push([end, counts + more_counts, minutes + more_minutes]);
        }
        let ends = std::iter::zip(Times::COLUMNS, starts[count]);
        ends.clone().try_for_each(|(column, end)| reader.ensure(column, end))?;
        let times = Times::COLUMNS.map(|column| reader.peek(column));
        lanes.try_each(&mut *pieces, |lane, piece| {
            piece.complete(Times::new(std::array::from_fn(|column| &times[column][starts[lane][column]..])))
        })?;
        ends.for_each(|(column, end)| reader.skip(column, end));
        Ok(Some(pieces))
    }

    /// Gives each piece its vertices. Returns where each one's steps begin, and where the last one's end.
    fn plan_batch(&mut self) -> Result<Vec<usize>, FormatError> {
        let Self { reader, owned, blocks, next_block, pieces, .. } = self;
        let (slot_count, count) = (owned.len(), pieces.len());
        let start_of = |block: usize| slot_count.min(block * BLOCK_SLOTS);
        let (first, mut steps) = (start_of(*next_block), vec![0]);
        // A small worker's batch is small too, since it may be short of memory.
        let ties_max = PIECE_TIES.min(slot_count / 4 / count);
        for piece in pieces {
            let (start, mut forward, mut reverse) = (start_of(*next_block), 0, 0);
            while start_of(*next_block) < slot_count && forward + reverse <= ties_max {
                let block = start_of(*next_block) - first..start_of(*next_block + 1) - first;
                reader.ensure(Column::Degrees, block.end)?;
                forward += reader.peek(Column::Degrees)[block].iter().map(|&degree| degree as usize).sum::<usize>();
                // A block without ties counts too, since every lane looks at its vertices.
                reverse += blocks[*next_block % count][*next_block / count].len() + BLOCK_SLOTS / 4;
                *next_block += 1;
            }
            piece.numbers = start..start_of(*next_block);
            steps.push(steps[steps.len() - 1] + forward);
        }
        reader.ensure(Column::Steps, steps[count])?;
        reader.ensure(Column::Weights, 2 * steps[count])?;
        Ok(steps)
    }
}

fn read_vertices(reader: &mut Reader<impl Iterator<Item: AsRef<[u8]>>>) -> Result<Vec<VertexRef>, FormatError> {
    const COLUMNS: [Column; 3] = [Column::IdsLow, Column::IdsHigh, Column::Places];
    let mut vertices = Vec::new();
    while let count @ 1.. = VERTICES_AT_ONCE.min(reader.slot_count as usize - vertices.len()) {
        COLUMNS.into_iter().try_for_each(|column| reader.ensure(column, count))?;
        let [lows, highs, places] = COLUMNS.map(|column| &reader.peek(column)[..count]);
        for ((&low, &high), &place) in lows.iter().zip(highs).zip(places) {
            let place = Place::from_bits(place.try_into().map_err(|_| MALFORMED)?);
            vertices.push(VertexRef { id: VertexId::from(high) << u32::BITS | VertexId::from(low), place });
        }
        COLUMNS.into_iter().for_each(|column| reader.skip(column, count));
    }
    Ok(vertices)
}

fn read_marks(reader: &mut Reader<impl Iterator<Item: AsRef<[u8]>>>) -> Result<Vec<(Slot, Mark)>, FormatError> {
    let mut marks = Vec::new();
    for mark in super::MARKS {
        for _ in 0..reader.take(Column::Other)? {
            let slot = Some(reader.take(Column::Other)?).filter(|&slot| slot < reader.slot_count).ok_or(MALFORMED)?;
            marks.push((slot, mark));
        }
    }
    Ok(marks)
}
