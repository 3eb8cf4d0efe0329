//! One program's part of a history. Each program has its own room, so that busy counters do not push out scores.

use std::ops::Bound::{Excluded, Included};

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use tidewater_model::hash::{checksum, mix_all};
use tidewater_model::{Superstep, Time};
use tidewater_protocol::results::Stamp;

use crate::seal::ensure_whole;

/// What it takes to keep a superstep, besides its changes.
const ENTRY_BYTES: usize = 200;

#[derive(Clone, Default)]
pub(super) struct ProgramHistory {
    /// Every change after this superstep is kept. `None` during a table's first, which has nothing to compare with.
    complete_after: Option<Superstep>,
    /// Each with its seal.
    past: RedBlackTreeMapSync<Superstep, (Changes, u64)>,
    past_bytes: usize,
    /// The items of the superstep in progress.
    present: Vec<u8>,
}

/// One superstep's changes to one program's rows.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Changes {
    pub(super) stamp: Stamp,
    pub(super) stream_time: Time,
    /// A run of: an id, the packed row before, and the packed row after.
    pub(super) items: Vec<u8>,
}

impl ProgramHistory {
    pub(super) fn complete_after(&self) -> Option<Superstep> {
        self.complete_after
    }

    /// Notes that the changes up to a superstep are not all known, and that later ones will be.
    pub(super) fn forget_through(&mut self, superstep: Superstep) {
        self.complete_after = self.complete_after.max(Some(superstep));
    }

    #[inline]
    pub(super) fn has_room(&self, bytes_max: usize) -> bool {
        self.complete_after.is_some() && self.present.len() <= bytes_max
    }

    #[inline]
    pub(super) fn note(&mut self, item: [&[u8]; 3]) {
        item.into_iter().for_each(|part| self.present.extend_from_slice(part));
    }

    pub(super) fn close(&mut self, stamp: Stamp, stream_time: Time) {
        self.complete_after.get_or_insert(stamp.superstep);
        if !self.present.is_empty() {
            let items = std::mem::take(&mut self.present);
            self.add(Changes { stamp, stream_time, items });
        }
    }

    /// Adds to the changes of a completed superstep.
    pub(super) fn add(&mut self, mut changes: Changes) {
        let superstep = changes.stamp.superstep;
        self.past_bytes += changes.items.len();
        match self.past.get_key_value(&superstep) {
            Some(entry) => changes.items.extend_from_slice(&checked(entry).items),
            None => self.past_bytes += ENTRY_BYTES,
        }
        changes.items.shrink_to_fit();
        let seal = seal_of(superstep, &changes);
        self.past.insert_mut(superstep, (changes, seal));
    }

    /// Forgets the oldest superstep for as long as the rest take more than `room` allows while that one is the oldest.
    pub(super) fn trim(&mut self, room: impl Fn(Superstep) -> usize) {
        while let Some((&oldest, (changes, _))) = self.past.first()
            && self.past_bytes > room(oldest)
        {
            self.past_bytes -= ENTRY_BYTES + changes.items.len();
            self.past.remove_mut(&oldest);
            self.forget_through(oldest);
        }
    }

    pub(super) fn between(&self, after: Superstep, through: Superstep) -> impl Iterator<Item = &Changes> {
        self.past.range((Excluded(after), Included(through))).map(checked)
    }

    #[cfg(test)]
    pub(super) fn flip_bit(&mut self, superstep: Superstep, byte: usize) {
        self.past.get_mut(&superstep).unwrap().0.items[byte] ^= 1;
    }
}

fn checked<'a>((&superstep, (changes, seal)): (&Superstep, &'a (Changes, u64))) -> &'a Changes {
    ensure_whole(seal_of(superstep, changes) == *seal);
    changes
}

/// The seal of the changes that are kept under a superstep's number.
fn seal_of(number: Superstep, Changes { stamp, stream_time, items }: &Changes) -> u64 {
    let time = u64::from(*stream_time);
    checksum(mix_all([number, stamp.superstep, stamp.cutoff, stamp.vertices, stamp.unconverged.0, time]), items)
}
