//! What a lane's vertices were when each open [snapshot](crate::Snapshot) was taken.
//!
//! A head, a list or an activity is copied just before it first changes, into the newest snapshot's *generation* only.
//! So an older snapshot looks in its own generation, then in the later ones, and last in the lane itself.

use bytemuck::cast_slice;
use tidewater_model::VertexId;
use tidewater_model::hash::Map;

use super::Lane;
use super::lists::crc_of_words;
use crate::snapshot::{FrozenTies, Needs};
use crate::{Checked, Degrees, Head, Slot, Table, ensure_parity};

#[derive(Default)]
pub(super) struct Copies {
    /// Oldest first.
    generations: Vec<Generation>,
    /// Of all open snapshots together.
    needs: Needs,
    /// A buffer for the next copy.
    record: Vec<u32>,
}

#[derive(Default)]
struct Generation {
    number: u64,
    /// Later slots were not in use.
    local_count: usize,
    heads: Records,
    /// The slots of the vertices that have been freed. A key that has changed in memory is noticed by the search that
    /// should have found it.
    freed: Map<Checked<VertexId>, Checked<Slot>>,
    ties: Records,
    /// Each is its length in bytes, and those.
    stored: Records,
}

/// Records of words by slots' numbers. They lie end to end, so that millions are freed at once, each after its length and
/// its CRC.
#[derive(Default)]
struct Records {
    /// A bit for each, which stays in the cache where the map does not. Each shows if the other has changed in memory.
    present: Vec<u64>,
    starts: Map<u32, u32>,
    /// Records start at even words, which doubles how many a start can reach.
    words: Table<u32>,
}

impl Records {
    #[inline(always)]
    fn has(&self, local: usize) -> bool {
        self.present.get(local / 64).is_some_and(|bits| bits >> (local % 64) & 1 == 1)
    }

    fn get(&self, local: usize) -> &[u32] {
        let start = self.starts.get(&(local as u32));
        ensure_parity(start.is_some());
        let words = &self.words[start.map_or(0, |&start| 2 * start as usize)..];
        let record = &words[2..][..words[0] as usize];
        ensure_parity(crc_of_words(local as u32, record) == words[1]);
        record
    }

    fn add(&mut self, local: usize, record: &[u32]) {
        let start = self.words.len().next_multiple_of(2);
        self.words.grow(start + 2 + record.len());
        self.words[start..start + 2].copy_from_slice(&[record.len() as u32, crc_of_words(local as u32, record)]);
        self.words[start + 2..].copy_from_slice(record);
        let start = u32::try_from(start / 2).expect("a lane's copies are no larger than the lane");
        ensure_parity(self.starts.insert(local as u32, start).is_none());
        if local / 64 >= self.present.len() {
            self.present.resize(local / 64 + 1, 0);
        }
        self.present[local / 64] |= 1 << (local % 64);
    }

    fn inherit(&mut self, later: &Self) {
        for local in later.starts.keys().map(|&local| local as usize) {
            if !self.has(local) {
                self.add(local, later.get(local));
            }
        }
    }

    fn check(&self) {
        ensure_parity(self.present.iter().map(|bits| bits.count_ones() as usize).sum::<usize>() == self.starts.len());
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.present[..]) + self.starts.allocation_size() + self.words.bytes()
    }
}

impl Copies {
    pub(super) fn bytes(&self) -> usize {
        let of = |it: &Generation| it.heads.bytes() + it.freed.allocation_size() + it.ties.bytes() + it.stored.bytes();
        self.generations.iter().map(of).sum()
    }

    /// Panics if it has changed in memory which slots have copies.
    pub(super) fn check(&self) {
        self.generations.iter().flat_map(|it| [&it.heads, &it.ties, &it.stored]).for_each(Records::check);
    }

    fn keep(&mut self, record: Vec<u32>) {
        const KEPT_WORDS_MAX: usize = 1 << 12;
        if record.capacity() <= KEPT_WORDS_MAX {
            self.record = record;
        }
    }

    /// The generation that a copy of this slot would go to.
    #[inline]
    fn newest(&mut self, local: usize) -> Option<&mut Generation> {
        self.generations.last_mut().filter(|newest| local < newest.local_count)
    }
}

impl Lane {
    pub(crate) fn begin_generation(&mut self, number: u64) {
        self.copies.generations.push(Generation { number, local_count: self.heads.len(), ..Generation::default() });
    }

    /// Gives what the one before it still needs to that one.
    pub(crate) fn end_generation(&mut self, number: u64) {
        let generations = &mut self.copies.generations;
        let position = generations.partition_point(|it| it.number < number);
        let ended = generations.remove(position);
        if let Some(earlier) = generations[..position].last_mut() {
            earlier.heads.inherit(&ended.heads);
            ended.freed.into_iter().for_each(|(id, slot)| _ = earlier.freed.entry(id).or_insert(slot));
            earlier.ties.inherit(&ended.ties);
            earlier.stored.inherit(&ended.stored);
        }
    }

    pub(crate) fn set_needs(&mut self, needs: Needs) {
        self.copies.needs = needs;
        if needs.ties_from == Slot::MAX {
            self.copies.generations.iter_mut().for_each(|generation| generation.ties = Records::default());
        }
    }

    pub(super) fn before_head_changes(&mut self, slot: Slot) {
        let (local, head) = (self.local(slot), *self.head(slot));
        if let Some(newest) = self.copies.newest(local).filter(|newest| !newest.heads.has(local)) {
            newest.heads.add(local, &bytemuck::cast::<_, [u32; 8]>(head));
        }
    }

    pub(super) fn before_slot_is_freed(&mut self, slot: Slot) {
        self.before_head_changes(slot);
        let (local, id) = (self.local(slot), self.head(slot).id());
        if let Some(newest) = self.copies.newest(local) {
            newest.freed.entry(Checked::new(id)).or_insert(Checked::new(slot));
        }
    }

    #[inline(always)]
    pub(super) fn before_ties_change(&mut self, slot: Slot) {
        if slot >= self.copies.needs.ties_from {
            self.copy_ties(slot);
        }
    }

    #[inline(always)]
    pub(super) fn before_common_changes(&mut self, slot: Slot) {
        if self.copies.needs.common {
            self.copy_ties(slot);
        }
    }

    #[inline(always)]
    pub(super) fn before_stored_changes(&mut self, slot: Slot) {
        if slot >= self.copies.needs.stored_from {
            self.copy_stored(slot);
        }
    }

    #[inline(never)]
    fn copy_ties(&mut self, slot: Slot) {
        let local = self.local(slot);
        if self.copies.newest(local).is_some_and(|newest| !newest.ties.has(local)) {
            let mut record = std::mem::take(&mut self.copies.record);
            record.clear();
            self.freeze_ties(slot, &mut record);
            self.copies.newest(local).into_iter().for_each(|newest| newest.ties.add(local, &record));
            self.copies.keep(record);
        }
    }

    #[inline(never)]
    fn copy_stored(&mut self, slot: Slot) {
        let local = self.local(slot);
        if self.copies.newest(local).is_some_and(|newest| !newest.stored.has(local)) {
            let (mut record, bytes) = (std::mem::take(&mut self.copies.record), self.stored(slot));
            record.resize(1 + bytes.len().div_ceil(size_of::<u32>()), 0);
            record[0] = bytes.len() as u32;
            bytemuck::cast_slice_mut(&mut record[1..])[..bytes.len()].copy_from_slice(bytes);
            self.copies.newest(local).into_iter().for_each(|newest| newest.stored.add(local, &record));
            self.copies.keep(record);
        }
    }

    /// Appends a slot's ties as they are now, having checked them.
    #[inline]
    fn freeze_ties(&self, slot: Slot, words: &mut Vec<u32>) {
        self.check(slot);
        FrozenTies::write(self.ties(slot), self.degrees(slot), |other| self.heavy.words(slot, other), words);
    }

    /// The lane as the snapshot with this number has it.
    pub(crate) fn as_of(&self, number: u64) -> PastLane<'_> {
        let generations = &self.copies.generations;
        let generations = &generations[generations.partition_point(|it| it.number < number)..];
        assert_eq!(generations[0].number, number, "the snapshot is open");
        PastLane { lane: self, generations }
    }
}

/// A lane as it was. All that it gives has been checked.
#[derive(Clone, Copy)]
pub(crate) struct PastLane<'a> {
    pub(crate) lane: &'a Lane,
    generations: &'a [Generation],
}

impl<'a> PastLane<'a> {
    /// Only its id, place, mark and ownership are as they were. `None` if the slot was not in use.
    #[inline]
    pub(crate) fn head(self, slot: Slot) -> Option<Head> {
        let live = self.lane.heads[..self.generations[0].local_count].get(self.lane.local(slot))?;
        let head = self.copied(|it| &it.heads, slot).map_or(*live, |it| bytemuck::pod_read_unaligned(cast_slice(it)));
        head.check().is_used().then_some(head)
    }

    pub(crate) fn find(self, id: VertexId) -> Option<(Slot, Head)> {
        let freed = self.generations.iter().filter_map(|it| Some(it.freed.get(&Checked::new(id))?.get()));
        let mut candidates = self.lane.find(id).into_iter().chain(freed);
        candidates.find_map(|slot| Some((slot, self.head(slot).filter(|head| head.id() == id)?)))
    }

    #[inline]
    pub(crate) fn degrees(self, slot: Slot) -> Degrees {
        self.copied(|it| &it.ties, slot).map_or_else(|| self.lane.degrees(slot), |it| FrozenTies::read(it).degrees)
    }

    #[inline]
    pub(crate) fn freeze_ties(self, slot: Slot, words: &mut Vec<u32>) {
        match self.copied(|it| &it.ties, slot) {
            Some(record) => words.extend_from_slice(record),
            None => self.lane.freeze_ties(slot, words),
        }
    }

    #[inline]
    pub(crate) fn stored(self, slot: Slot) -> &'a [u8] {
        match self.copied(|it| &it.stored, slot) {
            Some(record) => &cast_slice(&record[1..])[..record[0] as usize],
            None => self.lane.stored(slot),
        }
    }

    #[inline]
    fn copied(self, kind: impl Fn(&Generation) -> &Records, slot: Slot) -> Option<&'a [u32]> {
        let local = self.lane.local(slot);
        self.generations.iter().map(kind).find(|records| records.has(local)).map(|records| records.get(local))
    }
}
