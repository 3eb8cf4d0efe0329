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

/// Keys have parity, so one that has changed in memory is noticed by the search that should have found it.
type BySlot<T> = Map<Checked<Slot>, T>;

#[derive(Default)]
pub(super) struct Copies {
    /// Oldest first.
    generations: Vec<Generation>,
    /// Of all open snapshots together.
    needs: Needs,
}

#[derive(Default)]
struct Generation {
    number: u64,
    /// Later slots were not in use.
    local_count: usize,
    heads: BySlot<[u64; 4]>,
    /// The slots of the vertices that have been freed.
    freed: Map<Checked<VertexId>, Checked<Slot>>,
    ties: Records,
    /// Each is its length in bytes, and those.
    stored: Records,
}

/// Records of words, which lie end to end so that millions are freed at once. Each follows its length and its CRC.
#[derive(Default)]
struct Records {
    starts: BySlot<usize>,
    words: Table<u32>,
}

impl Records {
    fn get(&self, slot: Slot) -> Option<&[u32]> {
        let start = *self.starts.get(&Checked::new(slot))?;
        let record = &self.words[start + 2..][..self.words[start] as usize];
        ensure_parity(crc_of_words(slot, record) == self.words[start + 1]);
        Some(record)
    }

    #[inline]
    fn has(&self, slot: Slot) -> bool {
        self.starts.contains_key(&Checked::new(slot))
    }

    fn add(&mut self, slot: Slot, record: &[u32]) {
        let start = self.words.len();
        self.words.grow(start + 2 + record.len());
        self.words[start..start + 2].copy_from_slice(&[record.len() as u32, crc_of_words(slot, record)]);
        self.words[start + 2..].copy_from_slice(record);
        self.starts.insert(Checked::new(slot), start);
    }

    fn inherit(&mut self, later: &Self) {
        for slot in later.starts.keys().map(|slot| slot.get()) {
            if !self.has(slot) {
                self.add(slot, later.get(slot).unwrap_or_default());
            }
        }
    }

    fn bytes(&self) -> usize {
        self.starts.allocation_size() + self.words.bytes()
    }
}

impl Copies {
    pub(super) fn bytes(&self) -> usize {
        let of = |it: &Generation| {
            it.heads.allocation_size() + it.freed.allocation_size() + it.ties.bytes() + it.stored.bytes()
        };
        self.generations.iter().map(of).sum()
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
            ended.heads.into_iter().for_each(|(slot, head)| _ = earlier.heads.entry(slot).or_insert(head));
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
        if let Some(newest) = self.copies.newest(local) {
            newest.heads.entry(Checked::new(slot)).or_insert(bytemuck::cast(head));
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
        if self.copies.newest(local).is_some_and(|newest| !newest.ties.has(slot)) {
            let mut record = Vec::new();
            self.freeze_ties(slot, &mut record);
            self.copies.newest(local).into_iter().for_each(|newest| newest.ties.add(slot, &record));
        }
    }

    #[inline(never)]
    fn copy_stored(&mut self, slot: Slot) {
        let local = self.local(slot);
        if self.copies.newest(local).is_some_and(|newest| !newest.stored.has(slot)) {
            let bytes = self.stored(slot);
            let mut record = vec![bytes.len() as u32; 1 + bytes.len().div_ceil(size_of::<u32>())];
            bytemuck::cast_slice_mut(&mut record[1..])[..bytes.len()].copy_from_slice(bytes);
            self.copies.newest(local).into_iter().for_each(|newest| newest.stored.add(slot, &record));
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
        let mut copied = self.generations.iter().map(|it| &it.heads).filter(|heads| !heads.is_empty());
        let head = copied.find_map(|heads| heads.get(&Checked::new(slot))).map_or(*live, |&it| bytemuck::cast(it));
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
        self.generations.iter().map(kind).filter(|it| !it.starts.is_empty()).find_map(|records| records.get(slot))
    }
}
