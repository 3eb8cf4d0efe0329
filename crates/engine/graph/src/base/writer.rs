//! Writing all of a base but its activities: every vertex, then the marks, then every vertex's list.

use tidewater_model::{Mark, Rank};

use super::columns::{Column, Writer};
use crate::{EdgePair, Slot, TimedWeight, VertexRef};

/// Turns those into parts. A vertex's number is its position among the vertices.
pub struct BaseWriter {
    writer: Writer,
    /// The list's edges to earlier owned vertices, as numbers that sort quickly and end in positions.
    backward: Vec<u64>,
}

impl BaseWriter {
    /// For so many vertices and mirrors of the worker `rank`, in parts of about `part_bytes`.
    pub fn new(rank: Rank, count: usize, part_bytes: usize) -> Self {
        let mut writer = Writer::new(part_bytes);
        writer.put(Column::Other, rank as u32);
        writer.put(Column::Other, count as u32);
        Self { writer, backward: Vec::new() }
    }

    /// Writes the next vertex or mirror.
    #[inline]
    pub fn write_vertex(&mut self, VertexRef { id, place }: VertexRef) {
        self.writer.put(Column::IdsLow, id as u32);
        self.writer.put(Column::IdsHigh, (id >> u32::BITS) as u32);
        self.writer.put(Column::Places, place.to_bits().into());
    }

    /// Writes all the marks.
    pub fn write_marks(&mut self, marked: &[(Slot, Mark)]) {
        for mark in super::MARKS {
            let numbers = marked.iter().filter(|it| it.1 == mark);
            self.writer.put(Column::Other, numbers.clone().count() as u32);
            numbers.for_each(|&(number, _)| self.writer.put(Column::Other, number));
        }
    }

    /// Writes the next vertex's list: each neighbour's number, whether that is owned, and the edges. Each number is
    /// written as a step from the one before, so a list is smallest if they rise from the vertex's own.
    #[inline]
    pub fn write_list(&mut self, number: Slot, list: &[(Slot, bool, EdgePair)]) {
        let Self { writer, backward } = self;
        let is_backward = |&(other, is_owned, _): &(Slot, bool, EdgePair)| (other < number) & is_owned;
        let forward = || list.iter().filter(|it| !is_backward(it));
        writer.put(Column::Degrees, forward().count() as u32);
        let mut previous = number;
        for &(other, _, edges) in forward() {
            let weights = edges.weights();
            writer.put(Column::Steps, other.wrapping_sub(std::mem::replace(&mut previous, other)));
            writer.put(Column::Weights, weights.made);
            writer.put(Column::Weights, weights.received);
        }
        forward().for_each(|it| write_times(writer, it.2.made));
        // The reader has these from their other ends, and so in the order of those.
        let with_times = list.iter().zip(0..).filter(|(it, _)| is_backward(it) && it.2.made != TimedWeight::default());
        backward.clear();
        backward.extend(with_times.map(|(it, position): (_, u64)| u64::from(it.0) << u32::BITS | position));
        backward.sort_unstable();
        backward.iter().for_each(|&key| write_times(writer, list[key as u32 as usize].2.made));
    }

    /// The oldest full part. If `is_finished`, the last one follows those.
    pub fn take_part(&mut self, is_finished: bool) -> Option<Vec<u8>> {
        (is_finished || self.writer.has_full_part()).then(|| self.writer.take_part())?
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
