//! A long run of numbers, compressed in parts.
//!
//! A compressor makes little of records whose fields alternate. So within a part each kind of number has a column, and
//! each of a column's four bytes is compressed by itself. Numbers must be taken in the order in which they were put.

use std::collections::VecDeque;

use tidewater_host::Lanes;
use tidewater_model::format::{FormatError, append, take};
use zstd::bulk::{Compressor, Decompressor};

use super::MALFORMED;
use crate::Slot;

/// Nearly all of the gain is from coding common bytes briefly, which the quickest level does as well as any.
const LEVEL: i32 = 1;
/// About what a number takes once compressed, at most.
const BYTES_PER_NUMBER: usize = 2;
/// The first part has the rank and the count of slots.
const PART_NUMBERS_MIN: usize = 2;
const PART_NUMBERS_MAX: usize = 1 << 24;
/// A small part of what a slot takes in memory.
const GROUP_BYTES_PER_SLOT: usize = 8;
const COLUMNS: usize = Column::Other as usize + 1;

#[derive(Clone, Copy)]
pub(super) enum Column {
    IdsLow,
    IdsHigh,
    Places,
    Degrees,
    Steps,
    Weights,
    Ticks,
    Counts,
    Minutes,
    Other,
}

pub(super) struct Writer {
    columns: [Vec<u32>; COLUMNS],
    count: usize,
    count_max: usize,
    parts: VecDeque<Vec<u8>>,
    compressor: Compressor<'static>,
}

impl Writer {
    pub(super) fn new(part_bytes: usize) -> Self {
        let count_max = (part_bytes / BYTES_PER_NUMBER).clamp(PART_NUMBERS_MIN, PART_NUMBERS_MAX);
        let compressor = Compressor::new(LEVEL).expect("the level exists");
        Self { columns: Default::default(), count: 0, count_max, parts: VecDeque::new(), compressor }
    }

    #[inline]
    pub(super) fn put(&mut self, column: Column, number: u32) {
        if self.count == self.count_max {
            self.close_part();
        }
        self.columns[column as usize].push(number);
        self.count += 1;
    }

    pub(super) fn has_full_part(&self) -> bool {
        !self.parts.is_empty()
    }

    /// The oldest part, full or not. `None` once every number has been taken.
    pub(super) fn take_part(&mut self) -> Option<Vec<u8>> {
        if self.parts.is_empty() && self.count > 0 {
            self.close_part();
        }
        self.parts.pop_front()
    }

    #[cold]
    fn close_part(&mut self) {
        let mut part = Vec::new();
        for column in &mut self.columns {
            // Higher bytes that are zero throughout are left out.
            let width = (u32::BITS - column.iter().fold(0, |bits, number| bits | number).leading_zeros()).div_ceil(8);
            append(&mut part, &(column.len(), width));
            for byte in 0..width {
                let plane: Vec<u8> = column.iter().map(|number| (number >> (8 * byte)) as u8).collect();
                let compressed = self.compressor.compress(&plane).expect("any bytes can be compressed");
                append(&mut part, &compressed.len());
                part.extend(compressed);
            }
            column.clear();
        }
        part.shrink_to_fit();
        self.parts.push_back(part);
        self.count = 0;
    }
}

type Columns = [Vec<u32>; COLUMNS];

/// The next parts to open side by side: one for each lane, unless that is much for a base of so many slots.
pub fn next_group<T: AsRef<[u8]>>(parts: &mut impl Iterator<Item = T>, lanes: &Lanes, slot_count: Slot) -> Vec<T> {
    let (mut group, mut bytes) = (Vec::new(), 0);
    while group.len() < lanes.count()
        && bytes <= slot_count as usize * GROUP_BYTES_PER_SLOT
        && let Some(part) = parts.next()
    {
        bytes += part.as_ref().len();
        group.push(part);
    }
    group
}

/// Each column as one run of numbers, whatever parts they are in.
pub(super) struct Reader<Parts: Iterator> {
    lanes: Lanes,
    /// That of the base, once it is known.
    pub slot_count: Slot,
    columns: Columns,
    taken: [usize; COLUMNS],
    /// Nothing says which part is the last to have numbers. So those that were opened ahead are kept until they are needed.
    ahead: VecDeque<(Parts::Item, Result<Columns, FormatError>)>,
    later: Parts,
}

impl<Parts: Iterator<Item: AsRef<[u8]>>> Reader<Parts> {
    pub(super) fn new(later: Parts, lanes: &Lanes) -> Self {
        let (columns, taken, ahead) = Default::default();
        Self { lanes: lanes.clone(), slot_count: 0, columns, taken, ahead, later }
    }

    /// Opens parts until a column has so many numbers that have not been taken.
    pub(super) fn ensure(&mut self, column: Column, count: usize) -> Result<(), FormatError> {
        while self.peek(column).len() < count {
            if self.ahead.is_empty() {
                let group = next_group(&mut self.later, &self.lanes, self.slot_count);
                let bytes = Vec::from_iter(group.iter().map(AsRef::as_ref));
                let opened = self.lanes.map(0..self.lanes.count(), |lane, _| bytes.get(lane).copied().map(open_part));
                self.ahead.extend(group.into_iter().zip(opened.into_iter().flatten()));
            }
            let (_, opened) = self.ahead.pop_front().ok_or(MALFORMED)?;
            for ((column, taken), more) in self.columns.iter_mut().zip(&mut self.taken).zip(opened?) {
                column.drain(..std::mem::take(taken));
                if column.is_empty() { *column = more } else { column.extend(more) }
            }
        }
        Ok(())
    }

    /// Those that have been opened, and not taken.
    pub(super) fn peek(&self, column: Column) -> &[u32] {
        &self.columns[column as usize][self.taken[column as usize]..]
    }

    /// Takes so many of those.
    pub(super) fn skip(&mut self, column: Column, count: usize) {
        self.taken[column as usize] += count;
    }

    pub(super) fn take(&mut self, column: Column) -> Result<u32, FormatError> {
        self.ensure(column, 1)?;
        let number = self.peek(column)[0];
        self.skip(column, 1);
        Ok(number)
    }

    /// The parts that follow the last number, if every number before them has been taken.
    pub(super) fn finish(self) -> Result<impl Iterator<Item = Parts::Item>, FormatError> {
        let is_all_taken = self.columns.iter().map(Vec::len).eq(self.taken);
        let rest = self.ahead.into_iter().map(|(part, _)| part).chain(self.later);
        is_all_taken.then_some(rest).ok_or(MALFORMED)
    }
}

fn open_part(mut part: &[u8]) -> Result<Columns, FormatError> {
    let (mut columns, mut decompressor) = (Columns::default(), Decompressor::default());
    for column in &mut columns {
        let (length, width): (usize, u32) = take(&mut part)?;
        if length > PART_NUMBERS_MAX || width > u32::BITS / 8 {
            return Err(MALFORMED);
        }
        *column = vec![0; length];
        for byte in 0..width {
            let plane = decompressor.decompress(take(&mut part)?, length);
            let plane = plane.ok().filter(|plane| plane.len() == length).ok_or(MALFORMED)?;
            column.iter_mut().zip(plane).for_each(|(number, bits)| *number |= u32::from(bits) << (8 * byte));
        }
    }
    if part.is_empty() { Ok(columns) } else { Err(MALFORMED) }
}
