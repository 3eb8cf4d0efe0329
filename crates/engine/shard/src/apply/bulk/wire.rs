//! Imported rows on their way to their owners. The links bound an import, so a row leaves out whatever the last one had.
//!
//! ```text
//! run    count << 2 | NEW_CALLER | NEW_CALLEE, [caller, place], [callee, place], then its rows, or with none a weight
//! row    time, then weight << 1, or outcome << 3 | NEW_CELL | NEW_HANDSET | HAS_FIELDS, [handset], [cell]
//! ```

use tidewater_lanes::{Place, VertexRef};
use tidewater_model::format::FormatError;
use tidewater_model::{Edge, Fields, Time};

const NEW_CALLER: u64 = 1;
const NEW_CALLEE: u64 = 2;
const HAS_FIELDS: u64 = 1;
const NEW_HANDSET: u64 = 2;
const NEW_CELL: u64 = 4;
const MALFORMED: FormatError = FormatError::Malformed("message");

/// What both ends remember of a message so far.
#[derive(Clone, Copy, Default)]
struct Last {
    ends: [Option<VertexRef>; 2],
    time: Time,
    imei: u64,
    cell: u64,
}

/// What follows the two ends of a run.
pub(super) enum Run {
    /// So many rows, for the caller's owner.
    Rows(usize),
    /// Their weight, for the callee's if that is another worker.
    Received(u32),
}

/// The message for one worker.
#[derive(Default)]
pub(super) struct Writer {
    pub bytes: Vec<u8>,
    last: Last,
}

impl Writer {
    #[inline]
    pub(super) fn run(&mut self, ends: [VertexRef; 2], run: Run) {
        let is_new = [0, 1].map(|end| self.last.ends[end].is_none_or(|last| last.id != ends[end].id));
        let count = if let Run::Rows(count) = run { count as u64 } else { 0 };
        self.put(count << 2 | (u64::from(is_new[0]) * NEW_CALLER) | (u64::from(is_new[1]) * NEW_CALLEE));
        for end in (0..2).filter(|&end| is_new[end]) {
            let VertexRef { id, place } = ends[end];
            let last = self.last.ends[end].replace(ends[end]);
            self.put(id ^ last.map_or(0, |last| last.id));
            self.put((place.owner() as u64) << 1 | u64::from(place.is_hub()));
        }
        if let Run::Received(weight) = run {
            self.put(weight.into());
        }
    }

    #[inline]
    pub(super) fn row(&mut self, Edge { time, weight, .. }: Edge, fields: Option<Fields>) {
        let step = time.wrapping_sub(std::mem::replace(&mut self.last.time, time));
        self.put((step << 1 ^ (step.cast_signed() >> 31).cast_unsigned()).into());
        let Some(fields @ Fields { imei, cell, .. }) = fields else { return self.put(u64::from(weight) << 1) };
        let [handset_change, cell_change] = [imei ^ self.last.imei, cell ^ self.last.cell];
        (self.last.imei, self.last.cell) = (imei, cell);
        let news = (u64::from(handset_change != 0) * NEW_HANDSET) | (u64::from(cell_change != 0) * NEW_CELL);
        self.put(u64::from(fields.outcome_bits()) << 3 | news | HAS_FIELDS);
        [handset_change, cell_change].into_iter().filter(|&change| change != 0).for_each(|change| self.put(change));
    }

    /// The first byte's lowest set bit gives the length, so that no branch depends on it. With none, eight bytes follow.
    #[inline(always)]
    fn put(&mut self, number: u64) {
        let length = (number | 1).ilog2() as usize / 7 + 1;
        if length > 8 {
            self.bytes.push(0);
            return self.bytes.extend_from_slice(&number.to_le_bytes());
        }
        self.bytes.extend_from_slice(&((number << 1 | 1) << (length - 1)).to_le_bytes());
        self.bytes.truncate(self.bytes.len() - 8 + length);
    }
}

/// Reads what one [`Writer`] wrote.
pub(super) struct Reader<'a> {
    bytes: &'a [u8],
    last: Last,
}

impl<'a> Reader<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, last: Last::default() }
    }

    /// The next run's caller and callee, unless the message is over. The rows of the last must have been read.
    #[inline]
    pub(super) fn run(&mut self) -> Result<Option<([VertexRef; 2], Run)>, FormatError> {
        if self.bytes.is_empty() {
            return Ok(None);
        }
        let head = self.take()?;
        for (end, bit) in [NEW_CALLER, NEW_CALLEE].into_iter().enumerate() {
            if head & bit != 0 {
                let id = self.take()? ^ self.last.ends[end].map_or(0, |last| last.id);
                let bits = u16::try_from(self.take()?).or(Err(MALFORMED))?;
                self.last.ends[end] = Some(VertexRef { id, place: Place::new(usize::from(bits >> 1), bits & 1 == 1) });
            }
        }
        let [Some(caller), Some(callee)] = self.last.ends else { return Err(MALFORMED) };
        let run = match head >> 2 {
            0 => Run::Received(self.take()? as u32),
            count => Run::Rows(count as usize),
        };
        Ok(Some(([caller, callee], run)))
    }

    /// The time, the weight and the fields of the run's next row.
    #[inline]
    pub(super) fn row(&mut self) -> Result<(Time, u32, Option<Fields>), FormatError> {
        let step = self.take()? as u32;
        self.last.time = self.last.time.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
        let head = self.take()?;
        if head & HAS_FIELDS == 0 {
            return Ok((self.last.time, (head >> 1) as u32, None));
        }
        if head & NEW_HANDSET != 0 {
            self.last.imei ^= self.take()?;
        }
        if head & NEW_CELL != 0 {
            self.last.cell ^= self.take()?;
        }
        Ok((self.last.time, 1, Some(Fields::from_outcome_bits((head >> 3) as u32, self.last.imei, self.last.cell))))
    }

    #[inline(always)]
    fn take(&mut self) -> Result<u64, FormatError> {
        let near_the_end = || self.bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        let word = self.bytes.first_chunk().map_or_else(near_the_end, |&word| u64::from_le_bytes(word));
        let length = (word as u8).trailing_zeros() as usize + 1;
        let taken = self.bytes.split_off(..length).ok_or(MALFORMED)?;
        match taken.last_chunk() {
            Some(&whole) if length > 8 => Ok(u64::from_le_bytes(whole)),
            _ => Ok(word << (64 - 8 * length) >> (64 - 7 * length)),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn number() -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..=64_u32).prop_map(|(bits, shift)| bits.unbounded_shr(shift))
    }

    proptest! {
        #[test]
        fn what_is_written_is_read(rows in vec(([number(), number(), number(), number()], any::<[u32; 2]>(), 0..3), 0..40)) {
            let rows = Vec::from_iter(rows.into_iter().map(|([src, dst, imei, cell], [time, weight], kind)| {
                let ends = [src, dst].map(|id| VertexRef { id, place: Place::new(id as usize % 700, id % 3 == 0) });
                let fields = (kind == 1).then(|| Fields::from_outcome_bits(weight % (1 << 18), imei, cell));
                (ends, kind == 2, Edge { src, dst, time, weight: if kind == 1 { 1 } else { weight } }, fields)
            }));
            let mut writer = Writer::default();
            for &(ends, is_received, edge, fields) in &rows {
                writer.run(ends, if is_received { Run::Received(edge.weight) } else { Run::Rows(1) });
                (!is_received).then(|| writer.row(edge, fields));
            }
            let mut reader = Reader::new(&writer.bytes);
            for (ends, is_received, edge, fields) in rows {
                let (read_ends, run) = reader.run()?.unwrap();
                prop_assert_eq!(read_ends, ends);
                match run {
                    Run::Received(weight) => prop_assert!(is_received && weight == edge.weight),
                    Run::Rows(count) => prop_assert_eq!((count, reader.row()?), (1, (edge.time, edge.weight, fields))),
                }
            }
            prop_assert!(reader.run()?.is_none());
        }

        #[test]
        fn garbage_ends_in_an_error_or_in_nothing(garbage in vec(any::<u8>(), 0..100)) {
            let mut reader = Reader::new(&garbage);
            while let Ok(Some(_)) = reader.run() {
                drop(reader.row());
            }
        }
    }
}
