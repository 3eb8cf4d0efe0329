//! Writing a base, a part at a time.

use std::ops::Range;

use tidewater_model::Rank;

use super::BaseWriter;
use crate::activities::ActivityEncoder;
use crate::adjacency::Adjacency;
use crate::bits::Bits;
use crate::counts::Sign;
use crate::index::Ids;
use crate::lists::Item;
use crate::marks::Marks;
use crate::{Checked, Counts, EdgePair, IdIndex, Neighbour, Place, Slot, VertexRef};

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
    writer: BaseWriter,
    /// Of the marks and edges that have been written.
    written: Counts,
    ids: Ids,
    adjacency: Adjacency,
    owned: Bits,
    dense: DenseNumbers,
    unwritten: Range<Slot>,
    /// The list being written.
    list: Vec<(Slot, bool, EdgePair)>,
    /// The same as it is stored, and its order, as numbers that sort quickly and end in positions.
    unsorted: Vec<Neighbour>,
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
        let (mut writer, mut written) = (BaseWriter::new(rank, index.used_count(), part_bytes), Counts::default());
        let dense = DenseNumbers::of(index);
        for slot in index.slots_from(0) {
            writer.write_vertex(VertexRef { id: index.id(slot), place: places[slot as usize].get() });
        }
        let marked = || Marks::KINDS.into_iter().flat_map(|mark| marks.slots(mark).map(move |slot| (slot, mark)));
        writer.write_marks(&Vec::from_iter(marked().map(|(slot, mark)| (dense.get(slot), mark))));
        marked().for_each(|(slot, mark)| written.count_mark(Sign::ADD, index.id(slot), Some(mark)));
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
            unsorted: Vec::new(),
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
        let Self { writer, written, ids, adjacency, owned, dense, list, unsorted, order, .. } = self;
        unsorted.clear();
        adjacency.iter(slot).for_each(|neighbour| unsorted.push(neighbour));
        // Compaction puts neighbours close together, so the steps between them are small once they are sorted.
        let key = |(it, position): (&Neighbour, u64)| u64::from(it.other.wrapping_sub(slot)) << u32::BITS | position;
        order.clear();
        order.extend(unsorted.iter().zip(0..).map(key));
        order.sort_unstable();
        list.clear();
        for Neighbour { other, edges } in order.iter().map(|&key| unsorted[key as u32 as usize]) {
            written.count_edges(Sign::ADD, ids.get(slot), ids.get(other), edges, false);
            list.push((dense.get(other), owned.contains(other), edges));
        }
        writer.write_list(dense.get(slot), list);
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
        self.writer.take_part(true).or_else(|| {
            self.activities.as_mut()?.next_part(|slot, activity| {
                let id = self.ids.get(slot);
                self.written.count_activity(Sign::ADD, id, activity);
                id
            })
        })
    }
}
