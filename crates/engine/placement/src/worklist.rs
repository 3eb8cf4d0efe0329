//! The vertices that deserve another look.

use std::collections::VecDeque;

use crate::Slot;

/// A list that has been longer than this gives its memory back when it is empty.
const KEPT_SLOTS_MAX: usize = 1 << 18;

/// A queue that holds each slot at most once.
#[derive(Debug, Default)]
pub(crate) struct Worklist {
    queue: VecDeque<Slot>,
    queued: Vec<bool>,
}

impl Worklist {
    pub(crate) fn len(&self) -> usize {
        self.queue.len()
    }

    pub(crate) fn push(&mut self, slot: Slot) {
        let index = slot as usize;
        if self.queued.len() <= index {
            self.queued.resize(index + 1, false);
        }
        if !std::mem::replace(&mut self.queued[index], true) {
            self.queue.push_back(slot);
        }
    }

    pub(crate) fn pop(&mut self) -> Option<Slot> {
        let slot = self.queue.pop_front()?;
        self.queued[slot as usize] = false;
        // After an import every vertex has been here.
        if self.queue.is_empty() && self.queue.capacity() > KEPT_SLOTS_MAX {
            *self = Self::default();
        }
        Some(slot)
    }
}
