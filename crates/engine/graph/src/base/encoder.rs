//! Writing a base, a part at a time.

use std::ops::Range;

use tidewater_model::Rank;

use super::columns::{Column, Writer};
use crate::activities::ActivityEncoder;
use crate::adjacency::Adjacency;
use crate::bits::Bits;
use crate::clock::TimedWeight;
use crate::counts::Sign;
use crate::index::{Ids, SLOT_BITS};
use crate::lists::Item;
use crate::marks::Marks;
use crate::{Checked, Counts, IdIndex, Neighbour, Place, Slot, VertexRef};

/// Each slot's number in the base, which has no free slots. Every neighbour's is looked up, and at two bits a slot that
/// seldom misses the cache.
struct DenseNumbers(Vec<Block>);

#[derive(Clone, Copy, Default)]
struct Block {
    /// The number of the first slot in use.
    first: Slot,
    /// A bit for each slot in use.
    used: u32,
}

impl DenseNumbers {
    fn of(index: &IdIndex) -> Self {
        let mut blocks = vec![Block::default(); index.slot_count().div_ceil(u32::BITS) as usize];
        for (slot, number) in index.slots_from(0).zip(0..) {
            let block = &mut blocks[(slot / u32::BITS) as usize];
            if block.used == 0 {
                block.first = number;
            }
            block.used |= 1 << (slot % u32::BITS);
        }
        Self(blocks)
    }

    #[inline]
    fn is_used(&self, slot: Slot) -> bool {
        self.0[(slot / u32::BITS) as usize].used >> (slot % u32::BITS) & 1 == 1
    }

    #[inline]
    fn get(&self, slot: Slot) -> Slot {
        let Block { first, used } = self.0[(slot / u32::BITS) as usize];
        first + (used & ((1 << (slot % u32::BITS)) - 1)).count_ones()
    }
}

/// Yields the parts of a base, and frees each page of adjacency lists once it is written.
pub struct Encoder {
    writer: Writer,
    /// Of the marks and edges that have been written.
    written: Counts,
    ids: Ids,
    adjacency: Adjacency,
    owned: Bits,
    dense: DenseNumbers,
    unwritten: Range<Slot>,
    /// The list being written.
    list: Vec<Neighbour>,
    /// Its order, as numbers that sort quickly and end in positions.
    order: Vec<u64>,
    activities: Option<ActivityEncoder>,
}

impl Encoder {
    /// Writes the vertices at once, so that only their ids and edges need be kept.
    pub(crate) fn new(
        rank: Rank,
        index: &IdIndex,
        places: &crate::column::Column<Checked<Place>>,
        marks: &Marks,
        owned: Bits,
        adjacency: Adjacency,
        part_bytes: usize,
    ) -> Self {
        let (mut writer, mut written) = (Writer::new(part_bytes), Counts::default());
        let dense = DenseNumbers::of(index);
        writer.put(Column::Other, rank as u32);
        writer.put(Column::Other, index.used_count() as u32);
        for slot in index.slots_from(0) {
            write_vertex(&mut writer, VertexRef { id: index.id(slot), place: places[slot as usize].get() });
        }
        for mark in Marks::KINDS {
            writer.put(Column::Other, marks.slots(mark).count() as u32);
            for slot in marks.slots(mark) {
                writer.put(Column::Other, dense.get(slot));
                written.count_mark(Sign::ADD, index.id(slot), Some(mark));
            }
        }
        let (ids, unwritten) = (index.ids().clone(), 0..index.slot_count());
        Self {
            writer,
            written,
            ids,
            adjacency,
            owned,
            unwritten,
            dense,
            list: Vec::new(),
            order: Vec::new(),
            activities: None,
        }
    }

    /// Has the parts of the activities follow.
    pub(crate) fn with_activities(self, activities: ActivityEncoder) -> Self {
        Self { activities: Some(activities), ..self }
    }

    /// Once all parts have been taken, the [seal](Counts::seal) of what is in them.
    pub fn seal(&self) -> u64 {
        self.written.seal()
    }

    /// Whether every part with edges has been taken. Those that are left have activities, which are no smaller than in
    /// the graph.
    pub fn has_given_all_edges(&self) -> bool {
        self.unwritten.is_empty() && self.writer.is_empty()
    }

    fn write_list(&mut self, slot: Slot) {
        let Self { writer, written, ids, adjacency, owned, dense, list, order, .. } = self;
        // In the order in which the decoder comes by them: those written here, and then those written at their other
        // end.
        let is_written = |neighbour: &Neighbour| (neighbour.other < slot) & owned.contains(neighbour.other);
        list.clear();
        adjacency.iter(slot).for_each(|neighbour| list.push(neighbour));
        order.clear();
        order.extend(list.iter().zip(0..).map(|(neighbour, position): (_, u64)| {
            u64::from(is_written(neighbour)) << 63
                | u64::from(neighbour.other.wrapping_sub(slot)) << SLOT_BITS
                | position
        }));
        order.sort_unstable();
        let sorted = order.iter().map(|key| &list[(key % (1 << SLOT_BITS)) as usize]);
        write_neighbours(writer, slot, sorted.clone().take(order.partition_point(|key| key >> 63 == 0)), dense);
        for &Neighbour { other, edges } in sorted {
            write_times(writer, edges.made);
            written.count_edges(Sign::ADD, ids.get(slot), ids.get(other), edges, false);
        }
    }
}

impl Iterator for Encoder {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        while !self.writer.has_full_part()
            && let Some(slot) = self.unwritten.next()
        {
            if let Some(ahead) = self.unwritten.clone().nth(1) {
                self.adjacency.lists().peek(ahead).iter().for_each(|neighbour| self.ids.prefetch(neighbour.key()));
            }
            if self.dense.is_used(slot) {
                self.write_list(slot);
            }
            self.adjacency.release(slot);
        }
        self.writer.take_part().or_else(|| {
            self.activities.as_mut()?.next_part(|slot, activity| {
                let id = self.ids.get(slot);
                self.written.count_activity(Sign::ADD, id, activity);
                id
            })
        })
    }
}

fn write_vertex(writer: &mut Writer, VertexRef { id, place }: VertexRef) {
    writer.put(Column::IdsLow, id as u32);
    writer.put(Column::IdsHigh, (id >> u32::BITS) as u32);
    writer.put(Column::Places, place.to_bits().into());
}

/// Compaction puts neighbours close together, so each is written as a step from the one before.
fn write_neighbours<'a>(
    writer: &mut Writer,
    slot: Slot,
    neighbours: impl ExactSizeIterator<Item = &'a Neighbour>,
    dense: &DenseNumbers,
) {
    writer.put(Column::Degrees, neighbours.len() as u32);
    let mut previous = dense.get(slot);
    for neighbour in neighbours {
        let (other, weights) = (dense.get(neighbour.other), neighbour.edges.weights());
        writer.put(Column::Steps, other.wrapping_sub(std::mem::replace(&mut previous, other)));
        writer.put(Column::Weights, weights.made);
        writer.put(Column::Weights, weights.received);
    }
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
