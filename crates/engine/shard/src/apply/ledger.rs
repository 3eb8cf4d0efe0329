//! What is kept up to date beside one lane of the store.

use tidewater_lanes::{Counts, EntryBuffer, Lane, NoteCounts, Sign, Slot, Store};
use tidewater_model::{MarkNote, Rank};

use super::wheel::{RecentEnds, Wheel};

/// An owned end of a tie that has come or gone.
#[derive(Clone, Copy)]
pub(super) struct Reshaped {
    pub slot: Slot,
    pub other: Slot,
    pub is_cut: bool,
}

/// Aligned, so that no two lanes write one line of the cache.
#[repr(align(128))]
pub(crate) struct Ledger {
    pub rank: Rank,
    /// Only their sum over the lanes means anything.
    pub counts: Counts,
    pub(super) marks: u64,
    pub(super) notes: NoteCounts,
    /// Only with a window.
    pub(super) wheel: Option<Wheel>,
    pub(super) recent_ends: RecentEnds,
    /// The slots whose activities may have something that has ended in this wave.
    pub(super) due: Vec<Slot>,
    /// The ties that have come or gone since the last sweep.
    pub(super) reshaped: Vec<Reshaped>,
    /// The owned slots that exist and did not at the last commit, or the reverse.
    pub(super) flipped: Vec<Slot>,
    /// The owned slots that have nothing to remember.
    pub(super) forgotten: Vec<Slot>,
    /// The only mirrors that may have no owned neighbour.
    pub maybe_unused: Vec<Slot>,
    /// The entries for the journal since the last phase, if it is being kept.
    pub(super) entries: Option<EntryBuffer>,
}

impl Ledger {
    pub(super) fn new(store: &Store) -> Self {
        Self {
            rank: store.rank(),
            counts: Counts::default(),
            marks: 0,
            notes: NoteCounts::default(),
            wheel: store.window().map(|window| Wheel::new(window, store.layout())),
            recent_ends: RecentEnds::default(),
            due: Vec::new(),
            reshaped: Vec::new(),
            flipped: Vec::new(),
            forgotten: Vec::new(),
            maybe_unused: Vec::new(),
            entries: None,
        }
    }

    #[inline(always)]
    pub(crate) fn record(&mut self, write: impl FnOnce(&mut EntryBuffer)) {
        if let Some(entries) = &mut self.entries {
            write(entries);
        }
    }

    /// Accounts for a slot that comes to be owned here or ceases to be, with its mark and what it has stored.
    pub(crate) fn count_slot(&mut self, sign: Sign, lane: &Lane, slot: Slot) {
        let (head, stored) = (lane.head(slot).check(), lane.stored_with_checksum(slot));
        let (id, note) = (head.id(), MarkNote::split(stored.bytes).0);
        self.counts.count_owned(sign, id, self.rank);
        self.counts.count_mark(sign, id, head.mark());
        self.counts.count_activity(sign, id, stored);
        sign.apply(&mut self.marks, head.mark().is_some().into());
        if sign == Sign::ADD {
            self.notes.replace(&[], note);
            self.wheel.iter_mut().for_each(|wheel| wheel.insert(slot, id));
            self.recent_ends.add(slot, lane.activity(slot).next_recent_end());
        } else {
            self.notes.replace(note, &[]);
            self.wheel.iter_mut().for_each(|wheel| wheel.remove(slot, id));
        }
    }
}
