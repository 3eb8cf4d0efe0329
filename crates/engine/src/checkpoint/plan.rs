//! When to cut, and when a checkpoint is whole. The lead decides, from sums that ride on every superstep.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use crate::exchange::{Inbox, Sum};
use crate::{ControlRecord, Epoch};

/// A cut that every worker is to make at the end of a superstep.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Cut {
    /// Counted from 1 in each epoch.
    pub number: u64,
    pub with_base: bool,
}

/// At most one delta and one base are on their way at a time, so a slow store makes cuts rarer and queues nothing.
#[derive(Debug)]
pub(crate) struct Planner {
    epoch: u64,
    interval: Duration,
    deltas_max: u64,
    /// The last cut: its number, its cutoff, and when it was made.
    head: u64,
    head_cutoff: Position,
    head_time: Option<Duration>,
    is_head_saved: bool,
    /// The last cut with a base, and the last whose base is saved.
    base: u64,
    saved_base: u64,
    /// The last cut for which some worker had no delta. Only a base from then or later is any use.
    last_gap: u64,
    are_bases_worn: bool,
    has_moves: bool,
    committed: (u64, u64),
}

impl Planner {
    pub(crate) fn new(epoch: &Epoch) -> Self {
        Self {
            epoch: epoch.number,
            interval: epoch.settings.checkpoint_interval,
            deltas_max: epoch.settings.limits.deltas_max,
            head: 0,
            head_cutoff: 0,
            head_time: None,
            is_head_saved: true,
            base: 0,
            saved_base: 0,
            // No journal is kept until the first cut.
            last_gap: 1,
            are_bases_worn: false,
            has_moves: false,
            committed: (0, 0),
        }
    }

    /// Whether the lead is waiting to hear that something has been saved, which it hears only in a superstep.
    pub(crate) fn is_waiting(&self) -> bool {
        !self.is_head_saved || self.saved_base < self.base
    }

    pub(crate) fn is_due(&self, cutoff: Position, now: Duration) -> bool {
        let has_news = cutoff > self.head_cutoff || self.has_moves || self.last_gap > self.base;
        has_news && self.is_head_saved && self.head_time.is_none_or(|time| now >= time + self.interval)
    }

    /// The cut to make in the superstep with this cutoff, if one is due.
    pub(crate) fn cut(&mut self, cutoff: Position, now: Duration) -> Option<Cut> {
        if !self.is_due(cutoff, now) {
            return None;
        }
        self.head += 1;
        (self.head_cutoff, self.head_time, self.has_moves) = (cutoff, Some(now), false);
        let wants_base = self.last_gap > self.base || self.are_bases_worn || self.head - self.base > self.deltas_max;
        let with_base = wants_base && self.saved_base == self.base;
        if with_base {
            self.base = self.head;
        }
        Some(Cut { number: self.head, with_base })
    }

    pub(crate) fn note_moves(&mut self) {
        self.has_moves = true;
    }

    /// Takes in the workers' progress. Returns the record that commits a checkpoint, if a new one is whole.
    pub(crate) fn observe(&mut self, inbox: &Inbox) -> Option<ControlRecord> {
        self.is_head_saved = inbox.sum(Sum::UnsavedDeltas) == 0;
        self.are_bases_worn = inbox.sum(Sum::WornBases) > 0;
        if inbox.sum(Sum::UnsavedBases) == 0 {
            self.saved_base = self.base;
        }
        if inbox.sum(Sum::Gaps) > 0 {
            self.last_gap = self.head;
        }
        let (base, head) = (self.saved_base, self.head);
        (self.is_head_saved && base >= self.last_gap && (base, head) != self.committed).then(|| {
            self.committed = (base, head);
            ControlRecord::Checkpoint { epoch: self.epoch, base, head, cutoff: self.head_cutoff }
        })
    }
}
