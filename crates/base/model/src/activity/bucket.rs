//! The tallies of the calls that end at one of their caller's ticks.

use super::varint;
use crate::{CallKind, CallRecord, VertexId};

const HOURS: usize = 24;
/// Most hours have a few records or none, so an hour's count is packed in unary up to this. The rest is a varint.
const UNARY_MAX: u32 = 12;
const UNARY_BYTES_MAX: usize = (HOURS * (UNARY_MAX as usize + 1)).div_ceil(8);
/// Texts and unanswered calls share a byte up to this count. The rest of each is a varint.
const NIBBLE_MAX: u64 = 15;

/// What a caller did in one step of the window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bucket {
    /// The voice calls and texts that began in each hour of the day, in UTC.
    pub records_by_hour: [u32; HOURS],
    /// How many of those were texts.
    pub texts: u64,
    /// The voice calls that were not answered.
    pub unanswered: u64,
    /// The answered voice calls that lasted less than [`Bucket::SHORT_SECONDS`].
    pub short_calls: u64,
    /// The sum of the durations.
    pub seconds: u64,
    /// The voice calls that were [international](CallRecord::is_international).
    pub international_calls: u64,
    /// The sum of their durations.
    pub international_seconds: u64,
    /// The greatest duration and callee among them, or zeros.
    pub longest_international: (u16, VertexId),
}

impl Bucket {
    /// An answered call is short if it lasts less than this.
    pub const SHORT_SECONDS: u16 = 10;

    /// Voice calls and texts together.
    #[inline]
    pub fn records(&self) -> u64 {
        self.records_by_hour.iter().map(|&count| u64::from(count)).sum()
    }

    /// The voice calls, answered or not.
    #[inline]
    pub fn voice_calls(&self) -> u64 {
        self.records().saturating_sub(self.texts)
    }

    #[inline]
    pub(super) fn add(&mut self, call: CallRecord) {
        let hour = &mut self.records_by_hour[hour_of(call)];
        *hour = hour.saturating_add(1);
        self.add_to_sums(call);
    }

    /// Packs a packed bucket with one more call, and decodes no hour for that. `None`, with nothing written, if the day
    /// has many records.
    #[inline]
    pub(super) fn repack_with(old: &[u8], call: CallRecord, bytes: &mut Vec<u8>) -> Option<()> {
        let word = if old.is_empty() { (1 << HOURS) - 1 } else { first_word(old)? };
        let without_ones = |word: u64, count| (0..count).fold(word, |word, _| word & word.wrapping_sub(1));
        let from_hour = without_ones(word, hour_of(call));
        let [at, last] = [from_hour, without_ones(from_hour, HOURS - 1 - hour_of(call))].map(u64::trailing_zeros);
        if last + 2 >= u64::BITS {
            return None;
        }
        let unary = word & !(u64::MAX << at) | (word & !(u64::MAX << (last + 1))) >> at << (at + 1);
        // A bit is left wherever as many zeros begin as an hour that is clipped has.
        const { assert!(1 + 1 + 2 + 4 + 4 == UNARY_MAX) };
        if [1, 2, 4, 4].into_iter().fold(!(unary | u64::MAX << (last + 2)), |zeros, step| zeros & zeros >> step) != 0 {
            return None;
        }
        let mut sums = Self::with_sums([0; HOURS], old.get((last + 1).div_ceil(8) as usize..).unwrap_or_default());
        sums.add_to_sums(call);
        let end = bytes.len() + (last + 2).div_ceil(8) as usize;
        bytes.extend_from_slice(&unary.to_le_bytes());
        bytes.truncate(end);
        sums.pack_sums(bytes);
        Some(())
    }

    #[inline(always)]
    fn add_to_sums(&mut self, call: CallRecord) {
        let add = |sum: &mut u64, amount: u64| *sum = sum.saturating_add(amount);
        if call.fields.kind == CallKind::Sms {
            return add(&mut self.texts, 1);
        }
        let duration = call.fields.duration;
        add(&mut self.unanswered, (!call.fields.is_answered).into());
        add(&mut self.short_calls, (call.fields.is_answered && duration < Self::SHORT_SECONDS).into());
        add(&mut self.seconds, duration.into());
        if call.is_international() {
            add(&mut self.international_calls, 1);
            add(&mut self.international_seconds, duration.into());
            self.longest_international = self.longest_international.max((duration, call.dst));
        }
    }

    /// Each hour is as many zero bits as it has records, and then a one. The sums follow, without the zeros at their end.
    pub(super) fn pack(&self, bytes: &mut Vec<u8>) {
        let mut unary = [0; UNARY_BYTES_MAX];
        let mut bits = 0;
        for count in self.records_by_hour {
            bits += count.min(UNARY_MAX) as usize;
            unary[bits / 8] |= 1 << (bits % 8);
            bits += 1;
        }
        bytes.extend_from_slice(&unary[..bits.div_ceil(8)]);
        for rest in self.records_by_hour.iter().filter_map(|count| count.checked_sub(UNARY_MAX)) {
            varint::put(bytes, rest.into());
        }
        self.pack_sums(bytes);
    }

    #[inline(always)]
    fn pack_sums(&self, bytes: &mut Vec<u8>) {
        bytes.push((self.texts.min(NIBBLE_MAX) << 4 | self.unanswered.min(NIBBLE_MAX)) as u8);
        for rest in [self.texts, self.unanswered].into_iter().filter_map(|count| count.checked_sub(NIBBLE_MAX)) {
            varint::put(bytes, rest);
        }
        let sums = [
            self.seconds,
            self.short_calls,
            self.international_calls,
            self.international_seconds,
            self.longest_international.0.into(),
            self.longest_international.1,
        ];
        let used = sums.iter().rposition(|&sum| sum > 0).map_or(0, |last| last + 1);
        sums[..used].iter().for_each(|&sum| varint::put(bytes, sum));
    }

    #[inline(always)]
    pub(super) fn unpack(mut bytes: &[u8]) -> Self {
        let mut records_by_hour = take_unary(&mut bytes);
        if records_by_hour.contains(&UNARY_MAX) {
            for count in records_by_hour.iter_mut().filter(|count| **count == UNARY_MAX) {
                *count = count.saturating_add(varint::take(&mut bytes) as u32);
            }
        }
        Self::with_sums(records_by_hour, bytes)
    }

    /// Gives `visit` each record's hour, in order, and returns the rest of the bucket with no records in it. Most days have
    /// far fewer records than hours. `None`, with nothing visited, if the day may have many.
    #[inline(always)]
    pub(super) fn unpack_few(bytes: &[u8], mut visit: impl FnMut(usize)) -> Option<Self> {
        let word = first_word(bytes)?;
        // With the ones of all hours in these bits, there are too few zeros between them for any hour to be clipped.
        if (word % (1 << (HOURS as u32 + UNARY_MAX - 1))).count_ones() < HOURS as u32 {
            return None;
        }
        let (mut zeros, mut records) = (!word, 0);
        while let hour @ ..HOURS = zeros.trailing_zeros() as usize - records {
            visit(hour);
            (zeros, records) = (zeros & (zeros - 1), records + 1);
        }
        Some(Self::with_sums([0; HOURS], bytes.get((HOURS + records).div_ceil(8)..).unwrap_or_default()))
    }

    #[inline(always)]
    fn with_sums(records_by_hour: [u32; HOURS], mut bytes: &[u8]) -> Self {
        let nibbles = u64::from(varint::take_byte(&mut bytes));
        let mut next = || varint::take(&mut bytes);
        let mut with_rest = |count: u64| if count == NIBBLE_MAX { count.saturating_add(next()) } else { count };
        Self {
            records_by_hour,
            texts: with_rest(nibbles >> 4),
            unanswered: with_rest(nibbles & NIBBLE_MAX),
            seconds: next(),
            short_calls: next(),
            international_calls: next(),
            international_seconds: next(),
            longest_international: (next() as u16, next()),
        }
    }
}

#[inline(always)]
fn hour_of(call: CallRecord) -> usize {
    call.time as usize / 3600 % HOURS
}

/// The first eight bytes, or all if there are four or more.
#[inline(always)]
fn first_word(bytes: &[u8]) -> Option<u64> {
    let start = &bytes[..bytes.len().min(size_of::<u64>())];
    let (&low, &high) = start.first_chunk().zip(start.last_chunk())?;
    Some(u64::from(u32::from_le_bytes(low)) | u64::from(u32::from_le_bytes(high)) << (8 * start.len() - 32))
}

/// Up to 40 records fit one word, whose hours are found without a branch.
#[inline(always)]
fn take_unary(bytes: &mut &[u8]) -> [u32; HOURS] {
    let Some(mut word) = first_word(bytes) else { return take_long_unary(bytes) };
    let mut counts = [0; HOURS];
    let mut taken_bits = 0;
    for count in &mut counts {
        let one = word.trailing_zeros();
        *count = one.wrapping_sub(taken_bits);
        taken_bits = one + 1;
        word &= word.wrapping_sub(1);
    }
    if taken_bits > u64::BITS {
        return take_long_unary(bytes);
    }
    *bytes = &bytes[taken_bits.div_ceil(8) as usize..];
    counts
}

fn take_long_unary(bytes: &mut &[u8]) -> [u32; HOURS] {
    let mut counts = [0; HOURS];
    let mut hour = 0;
    let mut taken_bits = 0;
    for (chunk, first_bit) in bytes.chunks(size_of::<u64>()).zip((0..).step_by(u64::BITS as usize)) {
        let mut word = chunk.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        while word != 0 && hour < HOURS {
            let one = first_bit + word.trailing_zeros();
            counts[hour] = one - taken_bits;
            taken_bits = one + 1;
            hour += 1;
            word &= word - 1;
        }
        if hour == HOURS {
            break;
        }
    }
    *bytes = &bytes[taken_bits.div_ceil(8) as usize..];
    counts
}
