//! A long run of numbers, compressed in parts.
//!
//! A compressor makes little of records whose fields alternate. So within a part each kind of number has a column, and
//! each of a column's four bytes is compressed by itself. Numbers must be taken in the order in which they were put.

use std::collections::VecDeque;

use tidewater_model::format::{FormatError, append, take};
use zstd::bulk::{Compressor, Decompressor};

use super::MALFORMED;

/// Nearly all of the gain is from coding common bytes briefly, which the quickest level does as well as any.
const LEVEL: i32 = 1;
/// About what a number takes once compressed, at most.
const BYTES_PER_NUMBER: usize = 2;
/// The first part has the rank and the count of slots.
const PART_NUMBERS_MIN: usize = 2;
const PART_NUMBERS_MAX: usize = 1 << 24;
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

/// The parts of a base. Each is dropped once it has been read.
pub(crate) type Parts<'a> = Box<dyn Iterator<Item = Box<dyn AsRef<[u8]> + 'a>> + 'a>;

pub(super) struct Reader<'a> {
    /// What is left of the present part, last number first.
    columns: [Vec<u32>; COLUMNS],
    later: Parts<'a>,
    decompressor: Decompressor<'static>,
}

impl<'a> Reader<'a> {
    pub(super) fn new(parts: Parts<'a>) -> Self {
        Self { columns: Default::default(), later: parts, decompressor: Decompressor::default() }
    }

    #[inline]
    pub(super) fn take(&mut self, column: Column) -> Result<u32, FormatError> {
        if self.columns[column as usize].is_empty() {
            self.open_part()?;
        }
        self.columns[column as usize].pop().ok_or(MALFORMED)
    }

    /// The parts that follow the last number, if every number before them has been taken.
    pub(super) fn finish(self) -> Result<Parts<'a>, FormatError> {
        if self.columns.iter().all(Vec::is_empty) { Ok(self.later) } else { Err(MALFORMED) }
    }

    #[cold]
    fn open_part(&mut self) -> Result<(), FormatError> {
        let whole = self.later.next().ok_or(MALFORMED)?;
        let mut part = (*whole).as_ref();
        for column in &mut self.columns {
            let (length, width): (usize, u32) = take(&mut part)?;
            if !column.is_empty() || length > PART_NUMBERS_MAX || width > u32::BITS / 8 {
                return Err(MALFORMED);
            }
            column.resize(length, 0);
            for byte in 0..width {
                let plane = self.decompressor.decompress(take(&mut part)?, length);
                let plane = plane.ok().filter(|plane| plane.len() == length).ok_or(MALFORMED)?;
                column.iter_mut().zip(plane).for_each(|(number, bits)| *number |= u32::from(bits) << (8 * byte));
            }
            column.reverse();
        }
        if part.is_empty() { Ok(()) } else { Err(MALFORMED) }
    }
}
