//! What only its owner keeps of a vertex: its margins, its outcome, and where the digest of its activity is.

use std::marker::PhantomData;
use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice, cast_slice_mut, pod_read_unaligned};
use tidewater_lanes::{
    CannotUndo, Checked, Layout, Slot, Table, UndoLog, UndoStep, crc, ensure_parity, fetch, fetch_bytes, prefetch,
};
use tidewater_programs::{ActivityDigest, Margin, Program};

/// A record for each slot of one lane. Its length depends on the number of rounds, and it is 32 bytes for both scores.
///
/// | Bytes | What |
/// |---|---|
/// | 4 | The CRC of the record with zeros here |
/// | 4, if the program reads activities | The number of its digest, or 0 |
/// | 1 | Flags |
/// | Its size | The outcome |
/// | 2 for each round | The margin, and whether the vertex is due |
pub(super) struct Records<P> {
    layout: Layout,
    rounds: usize,
    record_words: usize,
    words: Table<u64>,
    /// By round from 1 on, the vertices that are to be computed, each once.
    due: Vec<Vec<Slot>>,
    /// The slots whose records have been opened, and those records as they were, end to end.
    undo: UndoLog<Slot>,
    replaced: Vec<u64>,
    program: PhantomData<P>,
}

/// A record whose CRC has been checked. It is given a new one when this is dropped.
pub(super) struct Record<'a, P: Program> {
    slot: Slot,
    words: &'a mut [u64],
    due: &'a mut [Vec<Slot>],
    program: PhantomData<P>,
}

const CHECK_BYTES: usize = size_of::<u32>();
/// An emptied list of replaced records keeps this much of its room.
const KEPT_WORDS: usize = 1 << 18;

/// Its outcome has been amended in this superstep, and the one that it had is on a list.
pub(super) const AMENDED: u8 = 1;
/// Other vertices use some of its handsets.
pub(super) const SHARES: u8 = 2;

impl<P: Program> Records<P> {
    const FLAGS_AT: usize = CHECK_BYTES + if P::READS_ACTIVITY { size_of::<u32>() } else { 0 };
    const OUTCOME_AT: usize = Self::FLAGS_AT + 1;
    const ROUNDS_AT: usize = Self::OUTCOME_AT + size_of::<P::Outcome>();

    pub(super) fn new(layout: Layout, rounds: usize) -> Self {
        let (record_words, due) = (Self::slot_bytes(rounds) / size_of::<u64>(), vec![Vec::new(); rounds]);
        let (words, undo, replaced) = Default::default();
        Self { layout, rounds, record_words, words, due, undo, replaced, program: PhantomData }
    }

    pub(super) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        let Self { layout, record_words, words, due, undo, replaced, .. } = self;
        let mut records = replaced.rchunks_exact(*record_words);
        *undo = std::mem::take(undo).step(step, |slot| {
            let old = records.next().expect("each slot has its record");
            words[layout.local(slot) * old.len()..][..old.len()].copy_from_slice(old);
        })?;
        replaced.clear();
        replaced.shrink_to(KEPT_WORDS);
        due.iter_mut().filter(|_| step == UndoStep::Undo).for_each(Vec::clear);
        Ok(())
    }

    pub(super) fn slot_bytes(rounds: usize) -> usize {
        (Self::ROUNDS_AT + 2 * rounds).next_multiple_of(size_of::<u64>())
    }

    /// Makes room for a lane with so many slots. The new ones have zeros.
    pub(super) fn grow(&mut self, slots: usize) {
        self.words.grow(slots * self.record_words);
    }

    #[inline(always)]
    pub(super) fn open(&mut self, slot: Slot) -> Record<'_, P> {
        if self.undo.is_recording() {
            let words = &self.words[self.layout.local(slot) * self.record_words..][..self.record_words];
            // The usual length is copied without a call.
            match <&[u64; 4]>::try_from(words) {
                Ok(words) => self.replaced.extend_from_slice(words),
                Err(_) => self.replaced.extend_from_slice(words),
            }
            self.undo.record_with_heap(size_of_val(words), || slot);
        }
        self.open_unrecorded(slot)
    }

    /// A vertex's outcome, for a reader that changes nothing.
    pub(super) fn outcome(&mut self, slot: Slot) -> P::Outcome {
        self.open_unrecorded(slot).outcome()
    }

    #[inline(always)]
    fn open_unrecorded(&mut self, slot: Slot) -> Record<'_, P> {
        let start = self.layout.local(slot) * self.record_words;
        let words = &mut self.words[start..][..self.record_words];
        // This one test stands for those of all fields before the rounds.
        assert!(size_of_val(words) > Self::ROUNDS_AT);
        let check = u64::from_le(words[0]) as u32;
        words[0] ^= u64::from(check).to_le();
        ensure_parity(crc_of(words) == check);
        Record { slot, words, due: &mut self.due, program: PhantomData }
    }

    /// The vertices that are due in a round. Each must then be [settled](Record::settle).
    pub(super) fn take_due(&mut self, round: usize) -> Vec<Slot> {
        let due = &mut self.due[round - 1];
        // The next superstep is likely to need about as much room, unless this one is very large.
        std::mem::replace(due, Vec::with_capacity(due.len().min(1 << 14)))
    }

    pub(super) fn rounds(&self) -> usize {
        self.rounds
    }

    pub(super) fn due_count(&self, round: usize) -> usize {
        self.due[round - 1].len()
    }

    #[inline(always)]
    pub(super) fn fetch(&self, slot: Slot) {
        let start = self.layout.local(slot) * self.record_words;
        let first = self.words.as_ptr().wrapping_add(start);
        if self.record_words == 4 { fetch(first) } else { fetch_bytes(first, self.record_words * size_of::<u64>()) }
    }

    /// The number of a vertex's digest, without a check. [`Digests::get`] notices another's, and none is always right.
    #[inline(always)]
    pub(super) fn peek_digest(&self, slot: Slot) -> u32 {
        if P::READS_ACTIVITY {
            (u64::from_le(self.words[self.layout.local(slot) * self.record_words]) >> 32) as u32
        } else {
            0
        }
    }
}

#[inline(always)]
fn crc_of(words: &[u64]) -> u32 {
    #[inline(never)]
    fn crc_of_any(words: &[u64]) -> u32 {
        crc(0, cast_slice(words))
    }
    // The usual length has its loop unrolled.
    match <&[u64; 4]>::try_from(words) {
        Ok(words) => crc(0, bytes_of(words)),
        Err(_) => crc_of_any(words),
    }
}

impl<P: Program> Record<'_, P> {
    /// Makes it that of a slot without a vertex.
    pub(super) fn clear(&mut self) {
        self.words.fill(0);
    }

    #[inline(always)]
    pub(super) fn outcome(&self) -> P::Outcome {
        self.read(Records::<P>::OUTCOME_AT)
    }

    #[inline(always)]
    pub(super) fn set_outcome(&mut self, outcome: P::Outcome) {
        self.write(Records::<P>::OUTCOME_AT, outcome);
    }

    #[inline(always)]
    pub(super) fn has(&self, flag: u8) -> bool {
        self.read::<u8>(Records::<P>::FLAGS_AT) & flag != 0
    }

    #[inline(always)]
    pub(super) fn set_flag(&mut self, flag: u8, is_set: bool) {
        let flags: u8 = self.read(Records::<P>::FLAGS_AT);
        self.write(Records::<P>::FLAGS_AT, flags & !flag | (flag * u8::from(is_set)));
    }

    #[inline(always)]
    pub(super) fn digest(&self) -> u32 {
        if P::READS_ACTIVITY { u32::from_le(self.read(CHECK_BYTES)) } else { 0 }
    }

    #[inline(always)]
    fn set_digest(&mut self, number: u32) {
        assert!(P::READS_ACTIVITY, "only a program that reads activities has digests");
        self.write(CHECK_BYTES, number.to_le());
    }

    /// Lets a change use up the margins of some rounds. `update` is given each that has some left, and must return what is
    /// left then. Nothing makes the vertex due.
    #[inline(always)]
    pub(super) fn use_margins(&mut self, rounds: Range<usize>, mut update: impl FnMut(usize, Margin) -> Margin) {
        let states = cast_slice_mut::<_, u8>(self.words)[Records::<P>::ROUNDS_AT..].as_chunks_mut().0;
        let (states, due) = (&mut states[..rounds.end - 1], &mut self.due[..rounds.end - 1]);
        for index in rounds.start - 1..rounds.end - 1 {
            let [margin, is_due] = &mut states[index];
            if *margin != 0 {
                *margin = update(index + 1, *margin);
            }
            if *margin | *is_due == 0 {
                *is_due = 1;
                due[index].push(self.slot);
            }
        }
    }

    /// The same for every round, with a change that is alike in all.
    #[inline(always)]
    pub(super) fn use_all_margins(&mut self, update: impl Fn(Margin) -> Margin) {
        self.use_margins(1..self.due.len() + 1, |_, margin| update(margin));
    }

    #[inline(always)]
    pub(super) fn make_due(&mut self, round: usize) {
        self.use_margins(round..round + 1, |_, _| 0);
    }

    /// Gives a round its margin, and has the vertex no longer due in it.
    #[inline(always)]
    pub(super) fn settle(&mut self, round: usize, margin: Margin) {
        self.write(Records::<P>::ROUNDS_AT + 2 * (round - 1), [margin, 0]);
    }

    #[inline(always)]
    fn read<T: Pod>(&self, at: usize) -> T {
        pod_read_unaligned(&cast_slice(self.words)[at..at + size_of::<T>()])
    }

    #[inline(always)]
    fn write<T: Pod>(&mut self, at: usize, item: T) {
        cast_slice_mut(self.words)[at..at + size_of::<T>()].copy_from_slice(bytes_of(&item));
    }
}

impl<P: Program> Drop for Record<'_, P> {
    #[inline(always)]
    fn drop(&mut self) {
        let check = crc_of(self.words);
        self.words.first_mut().into_iter().for_each(|first| *first |= u64::from(check).to_le());
    }
}

/// What the program has [made](Program::digest_activity) of the activities of one lane's vertices.
#[derive(Default)]
pub(super) struct Digests {
    entries: Table<Entry>,
    free: Vec<Checked<u32>>,
    undo: UndoLog<DigestChange>,
}

/// What has been done to the entry with some number.
enum DigestChange {
    Freed(u32),
    Taken(u32),
    Replaced(u32, Entry),
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    digest: ActivityDigest,
    check: u32,
}

impl Digests {
    pub(super) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.undo = std::mem::take(&mut self.undo).step(step, |change| match change {
            DigestChange::Freed(number) => ensure_parity(self.free.pop().map(Checked::get) == Some(number)),
            DigestChange::Taken(number) => self.free.push(Checked::new(number)),
            DigestChange::Replaced(number, old) => self.entries[number as usize - 1] = old,
        })?;
        Ok(())
    }

    /// The digest that a slot's [record](Record::digest) names. Its CRC starts from the slot.
    #[inline(always)]
    pub(super) fn get(&self, slot: Slot, number: u32) -> Option<&ActivityDigest> {
        let Entry { digest, check } = &self.entries[(number as usize).checked_sub(1)?];
        ensure_parity(crc(slot, digest) == *check);
        Some(digest)
    }

    #[inline(always)]
    pub(super) fn fetch(&self, number: u32) {
        self.entries.get((number as usize).wrapping_sub(1)).into_iter().for_each(prefetch);
    }

    /// Gives a vertex a digest, or none. Returns whether it had that very digest.
    #[inline]
    pub(super) fn replace<P: Program>(&mut self, record: &mut Record<P>, digest: Option<ActivityDigest>) -> bool {
        let mut number = record.digest();
        let Some(digest) = digest else {
            if number != 0 {
                self.free.push(Checked::new(number));
                self.undo.record(|| DigestChange::Freed(number));
                record.set_digest(0);
            }
            return false;
        };
        if self.get(record.slot, number) == Some(&digest) {
            return true;
        }
        if number == 0 {
            number = self.free.pop().map_or(self.entries.len() as u32 + 1, Checked::get);
            self.entries.grow(number as usize);
            self.undo.record(|| DigestChange::Taken(number));
            record.set_digest(number);
        }
        self.undo.record(|| DigestChange::Replaced(number, self.entries[number as usize - 1]));
        self.entries[number as usize - 1] = Entry { digest, check: crc(record.slot, &digest) };
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rounds::fixture::{flip, is_noticed, one_or_two};
    use crate::rounds::tests::probe::Probe;

    fn records() -> Records<Probe<true, 0>> {
        let mut records = Records::new(Layout::new(1), 3);
        records.grow(2);
        records
    }

    #[test]
    fn a_vertex_is_due_once_in_each_round_whose_margin_is_used_up() {
        let mut records = records();
        [(1, 2), (2, 1)].into_iter().for_each(|(round, margin)| records.open(1).settle(round, margin));
        records.open(1).use_all_margins(|margin| margin - 1);
        assert_eq!([1, 2, 3].map(|round| records.due_count(round)), [0, 1, 1]);
        records.open(1).use_all_margins(|margin| margin - 1);
        assert_eq!([1, 2, 3].map(|round| records.take_due(round)), [[1]; 3]);
    }

    #[test]
    fn a_record_or_a_digest_that_has_changed_is_not_read() {
        for bits in one_or_two(0..8 * 32).step_by(7) {
            let (mut records, mut digests) = (records(), Digests::default());
            digests.replace(&mut records.open(0), Some([7; 48]));
            bits.iter().for_each(|&bit| flip(&mut records.words, bit));
            bits.iter().for_each(|&bit| flip(&mut digests.entries, bit + 8 * 20));
            assert!(is_noticed(|| records.open(0).digest()) && is_noticed(|| digests.get(0, 1).copied()));
        }
    }
}
