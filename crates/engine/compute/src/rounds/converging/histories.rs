//! Each vertex's value in every round, kept as the rounds in which it changed. Nothing else knows how they are stored.
//!
//! Most vertices change once or not at all, so the first and the last value are packed by slot. Any changes between
//! those go to the end of one shared list, which is swept whenever it has doubled. Each edit copies them there anew, so a
//! history with many changes has a list of its own instead, which is searched by halves and edited in place.

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::SendBuffers;
use tidewater_graph::{Checked, PREFETCH_BATCH, Slot};
use tidewater_model::format::FormatError;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::{Word, is_same};
use tidewater_protocol::error::EpochError;

use crate::limits::rounds_converging_histories::SHARED_CHANGES_MAX;
use crate::rounds::slot_vec::{SlotVec, SlotView};
use crate::rounds::view::Ids;
use crate::rounds::wire::{MALFORMED, known_slot, take_plain};

pub(super) type Round = u32;

/// Later than any round.
pub(super) const NEVER: Round = Round::MAX;

/// A sweep reads every slot, so it also waits for one new entry for each so many slots.
const SLOTS_PER_UNSWEPT_ENTRY: usize = 4;

/// A value, and the round from which it holds.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Entry<Value> {
    round: Round,
    value: Value,
}

/// An entry as the lists keep it.
type Kept<Value> = Checked<Entry<Value>, u32>;

/// What is kept by slot. Each number has a word to itself, so that its high zeros take no room.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Head<Value> {
    last_round: u64,
    /// A packed [`Place`].
    changes: u64,
    first: Value,
    last: Value,
}

impl<Value: Word> Head<Value> {
    fn of(entries: &[Kept<Value>], place: Place) -> Self {
        let [first, last] = [entries[0].get(), entries[entries.len() - 1].get()];
        Self { last_round: last.round.into(), changes: place.pack(), first: first.value, last: last.value }
    }
}

/// Where a history's changes are.
enum Place {
    /// There is at most one, and its head has that.
    Head,
    /// From this position of the shared list.
    Shared(usize),
    /// In the list with this number, which begins with round 0.
    Own(usize),
}

impl Place {
    fn pack(self) -> u64 {
        match self {
            Self::Head => 0,
            Self::Shared(position) => 2 * position as u64 + 1,
            Self::Own(number) => 2 * number as u64 + 2,
        }
    }

    #[inline(always)]
    fn unpack(packed: u64) -> Self {
        match packed as usize {
            0 => Self::Head,
            odd if odd % 2 == 1 => Self::Shared(odd / 2),
            even => Self::Own(even / 2 - 1),
        }
    }
}

/// The changes that do not fit in heads.
struct Lists<Value> {
    shared: Vec<Kept<Value>>,
    own: Vec<Vec<Kept<Value>>>,
    /// How many entries those of `own` have room for.
    own_capacity: usize,
}

impl<Value> Lists<Value> {
    fn new() -> Self {
        Self { shared: Vec::new(), own: Vec::new(), own_capacity: 0 }
    }

    fn size(&self) -> usize {
        self.shared.len() + self.own_capacity
    }
}

/// One vertex's values.
#[derive(Clone, Copy)]
pub(super) struct History<'a, Value: Copy> {
    head: Head<Value>,
    lists: &'a Lists<Value>,
}

impl<'a, Value: Word> History<'a, Value> {
    /// The value after a round, and the next round in which it changes.
    #[inline(always)]
    pub(super) fn at(&self, round: Round) -> (Value, Round) {
        if round >= self.last_round() {
            return (self.head.last, NEVER);
        }
        let mut value = self.head.first;
        match Place::unpack(self.head.changes) {
            Place::Head => {}
            Place::Shared(position) => {
                for entry in self.lists.shared[position..].iter().map(|entry| entry.get()) {
                    if entry.round > round {
                        return (value, entry.round);
                    }
                    value = entry.value;
                }
            }
            Place::Own(number) => return search(&self.lists.own[number], round),
        }
        (value, self.last_round())
    }

    #[inline(always)]
    pub(super) fn last(&self) -> Value {
        self.head.last
    }

    /// The round of the last change, or 0.
    #[inline(always)]
    pub(super) fn last_round(&self) -> Round {
        self.head.last_round as Round
    }

    /// Each value with the round from which it holds.
    fn entries(self) -> impl Iterator<Item = Entry<Value>> + use<'a, Value> {
        let mut round = 0;
        std::iter::from_fn(move || {
            let (value, end) = (round != NEVER).then(|| self.at(round))?;
            Some(Entry { round: std::mem::replace(&mut round, end), value })
        })
    }
}

/// How many entries are from earlier rounds. A full run asks only about the last few, so those are tried first.
fn count_before<Value: Word>(entries: &[Kept<Value>], round: Round) -> usize {
    let last_few = entries.len().saturating_sub(4);
    let start = if entries[last_few].get().round < round { last_few } else { 0 };
    start + entries[start..].partition_point(|entry| entry.get().round < round)
}

/// [`History::at`] for a list of all its entries.
#[inline(never)]
fn search<Value: Word>(entries: &[Kept<Value>], round: Round) -> (Value, Round) {
    let next = count_before(entries, round + 1);
    (entries[next - 1].get().value, entries.get(next).map_or(NEVER, |entry| entry.get().round))
}

/// [`Histories::set`] for a list of all its entries. Only those around the round can become equal, and be merged.
fn edit<Value: Word>(entries: &mut Vec<Kept<Value>>, round: Round, value: Value) {
    let start = count_before(entries, round);
    let next = start + usize::from(entries.get(start).is_some_and(|entry| entry.get().round == round));
    let has_value = |position: usize| entries.get(position).is_some_and(|entry| is_same(entry.get().value, value));
    let end = next + usize::from(has_value(next));
    let is_change = !start.checked_sub(1).is_some_and(has_value);
    entries.splice(start..end, is_change.then(|| Checked::new(Entry { round, value })));
}

/// A borrowed [`Histories`], which a loop can keep in registers.
#[derive(Clone, Copy)]
pub(super) struct HistoriesView<'a, Value: Copy> {
    heads: SlotView<'a, Head<Value>>,
    lists: &'a Lists<Value>,
}

impl<'a, Value: Word> HistoriesView<'a, Value> {
    #[inline(always)]
    pub(super) fn of(self, slot: Slot) -> History<'a, Value> {
        History { head: self.heads.get(slot), lists: self.lists }
    }

    #[inline(always)]
    pub(super) fn prefetch(self, slot: Slot) {
        self.heads.prefetch(slot);
    }
}

/// A vertex's value has changed in the rounds from the present one up to `end`.
#[derive(Clone, Copy)]
pub(super) struct Edit<Value> {
    pub old: Value,
    pub new: Value,
    pub end: Round,
}

/// The histories of owned vertices and mirrors. A slot that was never set has zeros, and one that is used again has its
/// former vertex's history until that is replaced.
pub(super) struct Histories<Value: Copy> {
    heads: SlotVec<Head<Value>>,
    lists: Lists<Value>,
    /// The size of the lists after the last sweep.
    swept_size: usize,
    /// The history that is being written.
    draft: Vec<Kept<Value>>,
}

impl<Value: Word> Histories<Value> {
    pub(super) fn new() -> Self {
        Self { heads: SlotVec::zeroed(), lists: Lists::new(), swept_size: 0, draft: Vec::new() }
    }

    #[inline(always)]
    pub(super) fn view(&self) -> HistoriesView<'_, Value> {
        HistoriesView { heads: self.heads.view(), lists: &self.lists }
    }

    /// Gives a vertex one value in every round.
    pub(super) fn reset(&mut self, slot: Slot, value: Value) {
        self.heads.set(slot, Head { last_round: 0, changes: 0, first: value, last: value });
    }

    /// Gives a vertex a value from a round until its next change. What comes after that stays as it is.
    #[inline]
    pub(super) fn set(&mut self, slot: Slot, round: Round, new: Value) -> Edit<Value> {
        let history = History { head: self.heads.view().get(slot), lists: &self.lists };
        let (old, end) = history.at(round);
        if let Place::Own(number) = Place::unpack(history.head.changes) {
            let entries = &mut self.lists.own[number];
            self.lists.own_capacity -= entries.capacity();
            edit(entries, round, new);
            self.lists.own_capacity += entries.capacity();
            self.heads.set(slot, Head::of(entries, Place::Own(number)));
        } else {
            self.draft.clear();
            self.draft.extend(history.entries().map(Checked::new));
            edit(&mut self.draft, round, new);
            self.store_draft(slot);
        }
        Edit { old, new, end }
    }

    fn store_draft(&mut self, slot: Slot) {
        let (lists, changes) = (&mut self.lists, &self.draft[1..]);
        let place = if changes.len() <= 1 {
            Place::Head
        } else if changes.len() <= SHARED_CHANGES_MAX {
            lists.shared.extend_from_slice(changes);
            Place::Shared(lists.shared.len() - changes.len())
        } else {
            let entries = self.draft.clone();
            lists.own_capacity += entries.capacity();
            lists.own.push(entries);
            Place::Own(lists.own.len() - 1)
        };
        self.heads.set(slot, Head::of(&self.draft, place));
    }

    /// Writes whole histories, each for a worker that starts to mirror the vertex or to which it moves.
    pub(super) fn write(&self, mut wanted: Vec<(Slot, Rank)>, index: &impl Ids) -> SendBuffers {
        wanted.sort_unstable();
        wanted.dedup();
        let (mut buffers, view) = (SendBuffers::default(), self.view());
        for (position, &(slot, rank)) in wanted.iter().enumerate() {
            if let Some(&(ahead, _)) = wanted.get(position + PREFETCH_BATCH / 4) {
                index.prefetch_id(ahead);
                view.prefetch(ahead);
            }
            let history = view.of(slot);
            buffers.write_plain(rank, &index.id(slot));
            buffers.write_plain(rank, &(history.entries().count() as u32));
            history.entries().for_each(|entry| buffers.write_plain(rank, &entry));
        }
        buffers.with_item_bytes(0)
    }

    /// Takes in one message from [`Histories::write`].
    pub(super) fn read(&mut self, mut message: &[u8], index: &impl Ids) -> Result<(), EpochError> {
        let mut batch = Vec::with_capacity(PREFETCH_BATCH);
        while !message.is_empty() {
            batch.push((take_plain::<VertexId>(&mut message)?, take_entries(&mut message)?));
            if batch.len() == PREFETCH_BATCH || message.is_empty() {
                index.prefetch(batch.iter().map(|&(id, _)| id), |slot| self.view().prefetch(slot));
                for (id, entries) in batch.drain(..) {
                    self.draft.clear();
                    self.draft.extend(entries.iter().copied().map(Checked::new));
                    self.store_draft(known_slot(index, id)?);
                }
            }
        }
        Ok(())
    }

    /// What the lists take. Growing or sweeping them may take as much again for a moment.
    pub(super) fn list_bytes(&self) -> u64 {
        (self.lists.size() * size_of::<Kept<Value>>()) as u64
    }

    /// The part of that which is for histories with lists of their own.
    pub(super) fn own_list_bytes(&self) -> u64 {
        (self.lists.own_capacity * size_of::<Kept<Value>>()) as u64
    }

    /// Drops the entries that no slot in use refers to, if there may be many.
    pub(super) fn sweep_if_due(&mut self, index: &impl Ids) {
        if self.lists.size() <= 2 * self.swept_size + index.slot_count() as usize / SLOTS_PER_UNSWEPT_ENTRY {
            return;
        }
        let mut lists = std::mem::replace(&mut self.lists, Lists::new());
        for slot in 0..index.slot_count() {
            let head = self.heads.view().get(slot);
            match Place::unpack(head.changes) {
                Place::Head => {}
                _ if !index.is_used(slot) => self.reset(slot, Value::zeroed()),
                // It keeps its spare room, or else its next edit would double it and bring on the next sweep.
                Place::Own(number) if lists.own[number].len() > lists.own[number].capacity() / 4 => {
                    let entries = std::mem::take(&mut lists.own[number]);
                    self.heads.set(slot, Head::of(&entries, Place::Own(self.lists.own.len())));
                    self.lists.own_capacity += entries.capacity();
                    self.lists.own.push(entries);
                }
                _ => {
                    self.draft.clear();
                    self.draft.extend(History { head, lists: &lists }.entries().map(Checked::new));
                    self.store_draft(slot);
                }
            }
        }
        self.swept_size = self.lists.size();
    }

    pub(super) fn ensure_layout(&self) {
        self.heads.ensure_layout();
    }
}

/// A count and so many entries, which must begin with round 0 and be in order.
fn take_entries<'a, Value: Word>(message: &mut &'a [u8]) -> Result<&'a [Entry<Value>], FormatError> {
    let bytes = take_plain::<u32>(message)? as usize * size_of::<Entry<Value>>();
    let entries: &[Entry<Value>] = bytemuck::cast_slice(message.split_off(..bytes).ok_or(MALFORMED)?);
    let is_sound = entries.first().is_some_and(|first| first.round == 0)
        && entries.is_sorted_by(|earlier, later| earlier.round < later.round && later.round != NEVER);
    if is_sound { Ok(entries) } else { Err(MALFORMED) }
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix;

    use super::*;
    use crate::rounds::fixture::{flip, is_noticed, store_of};

    fn values(histories: &Histories<u8>, slot: Slot) -> Vec<u8> {
        (0..8).map(|round| histories.view().of(slot).at(round).0).collect()
    }

    fn falling() -> Histories<u8> {
        let mut histories = Histories::new();
        for (round, value) in [(0, 9), (2, 7), (4, 5), (6, 3)] {
            histories.set(0, round, value);
        }
        histories
    }

    #[test]
    fn an_edit_lasts_until_the_next_change_and_equal_values_merge() {
        let mut histories = falling();
        let Edit { old, end, .. } = histories.set(0, 3, 5);
        assert_eq!((old, end, values(&histories, 0)), (7, 4, vec![9, 9, 7, 5, 5, 5, 3, 3]));
        assert_eq!(histories.view().of(0).at(3), (5, 6));
        histories.set(0, 6, 5);
        assert_eq!(histories.view().of(0).at(3), (5, NEVER));
    }

    #[test]
    fn an_entry_that_has_changed_is_not_read() {
        let (mut short, mut long) = (falling(), falling());
        (7..40).for_each(|round| _ = long.set(0, round, round as u8));
        let last_but_one = short.lists.shared.len() - 2;
        flip(&mut short.lists.shared[last_but_one..], 32);
        flip(&mut long.lists.own[0][2..], 32);
        assert!(is_noticed(|| values(&short, 0)) && is_noticed(|| values(&long, 0)));
    }

    #[test]
    fn a_history_with_many_changes_is_not_copied_by_each_edit() {
        let mut histories = Histories::new();
        (1..=500).for_each(|round| _ = histories.set(0, round, round));
        assert!(histories.list_bytes() < 3 * 500 * 8, "{} bytes", histories.list_bytes());
    }

    #[test]
    fn histories_that_grow_and_shrink_through_sweeps_equal_a_table_of_every_round() {
        const ROUNDS: usize = 80;
        let (mut histories, index) = (Histories::new(), store_of(&[70, 80, 90]));
        let mut tables = [[0_u8; ROUNDS]; 3];
        for turn in 0..12_000 {
            let [slot, round, value] = [0, 1, 2].map(|part| mix(3 * turn + part) as usize);
            // Stretches with a single value merge the histories down again.
            let (slot, round, value) =
                (slot % 3, round % ROUNDS, (value % [200, 3, 1][turn as usize / 1_000 % 3]) as u8);
            let table = &mut tables[slot];
            let end = |table: &[u8], round: usize| (round..ROUNDS).find(|&later| table[later] != table[round]);
            let edited = round..end(table, round).unwrap_or(ROUNDS);
            table[edited].fill(value);
            histories.set(slot as Slot, round as Round, value);
            if turn % 500 == 0 {
                histories.swept_size = 0;
            }
            histories.sweep_if_due(&index);
            for round in 0..ROUNDS {
                let due = (table[round], end(table, round).map_or(NEVER, |end| end as Round));
                assert_eq!(histories.view().of(slot as Slot).at(round as Round), due, "turn {turn}");
            }
        }
    }

    #[test]
    fn a_sweep_keeps_only_what_slots_in_use_refer_to() {
        let (mut histories, mut index) = (falling(), store_of(&[70, 80]));
        (1..5).for_each(|round| _ = histories.set(1, round, round as u8));
        index.lane_mut(1).free(1);
        histories.sweep_if_due(&index);
        assert_eq!((values(&histories, 0), histories.lists.size()), (values(&falling(), 0), 3));
        assert_eq!(values(&histories, 1), [0; 8]);
    }

    #[test]
    fn a_history_travels_whole_and_one_that_is_cut_short_is_refused() {
        let message = falling().write(vec![(0, 1), (0, 1)], &store_of(&[70])).to(1).clone();
        let (mut histories, index) = (Histories::new(), store_of(&[80, 70]));
        assert!(histories.read(&message[..message.len() - 1], &index).is_err());
        histories.read(&message, &index).unwrap();
        assert_eq!(values(&histories, 1), values(&falling(), 0));
    }
}
