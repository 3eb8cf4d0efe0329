//! Adding calls to their callers' activities, and ending what has left those as stream time passes.

mod notes;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use tidewater_model::{Activity, ActivityEditor, CallRecord, Edited, MarkNote, Time};

use super::Partition;
use super::compaction::MissedChange;
use super::undo::UndoRecord;
use crate::activities::{ActivityPatch, StoredActivity};
use crate::counts::Sign;
use crate::journal::Entry;
use crate::{Checked, Graph, PREFETCH_BATCH, Slot};

/// So many pages of activities fit in the nearest cache together.
const PREFETCH_PAGES: usize = 8;

/// The owned slots that have recent calls, by the second at which the next of those ends. It may list others too.
#[derive(Debug, Default)]
pub(super) struct RecentEnds(BTreeMap<Checked<Time>, Vec<Checked<Slot>>>);

impl RecentEnds {
    pub(super) fn of(graph: &Graph) -> Self {
        let mut ends = Self::default();
        if graph.activities().is_used() {
            graph.owned().for_each(|slot| ends.add(slot, graph.activity(slot).next_recent_end()));
        }
        ends
    }

    fn add(&mut self, slot: Slot, end: Option<u64>) {
        // Stream time never reaches an end that is no `Time`.
        if let Some(end) = end.and_then(|end| Time::try_from(end).ok()) {
            self.0.entry(Checked::new(end)).or_default().push(Checked::new(slot));
        }
    }

    fn take_due(&mut self, now: Time, due: &mut Vec<Slot>) {
        while let Some(entry) = self.0.first_entry().filter(|entry| entry.key().get() <= now) {
            due.extend(entry.remove().into_iter().map(Checked::get));
        }
    }
}

impl Partition {
    /// Adds calls to their callers' activities, in any order. Their inserts must have been added or staged since the
    /// last commit. Returns whether every caller is owned here.
    ///
    /// ```
    /// # use tidewater_graph::{Graph, Partition, Place};
    /// # use tidewater_model::{CallRecord, Edge, GivenFields, Window};
    /// let mut partition = Partition::new(Graph::new(0), Some(Window::new(86_400)));
    /// let call = Edge { src: 7, dst: 8, weight: 1, time: 0 };
    /// let fields = GivenFields { duration: Some(95), ..GivenFields::default() }.resolve().unwrap();
    /// partition.add_calls(call, Place::new(0, false), Place::new(1, false));
    /// assert!(partition.add_call_records(&[CallRecord::new(call, fields)]));
    /// assert_eq!(partition.activity(partition.index().slot(7).unwrap()).totals().seconds, 95);
    /// ```
    #[must_use]
    pub fn add_call_records(&mut self, calls: &[CallRecord]) -> bool {
        let mut order = Vec::with_capacity(calls.len());
        for batch in calls.chunks(PREFETCH_BATCH) {
            self.index().prefetch(batch.iter().map(|call| call.src), drop);
            for call in batch {
                let Some(slot) = self.index().slot(call.src).filter(|&slot| self.owns(slot)) else { return false };
                order.push((slot, call));
            }
        }
        // A busy caller's activity is made anew once, for all of its calls.
        order.sort_unstable_by_key(|&(slot, _)| slot);
        let callers = Vec::from_iter(order.chunk_by(|one, next| one.0 == next.0));
        let mut editor = ActivityEditor::default();
        let mut own_calls = Vec::new();
        for batch in callers.chunks(PREFETCH_PAGES) {
            self.prefetch_for_editing(batch.iter().map(|run| run[0].0));
            for run in batch {
                own_calls.clear();
                own_calls.extend(run.iter().map(|&(_, call)| call));
                self.edit_activity(&mut editor, run[0].0, &own_calls);
            }
        }
        true
    }

    /// Prepares for reading the activities of these slots in turn. It is to be called before each, with those that are left.
    #[inline]
    pub fn prefetch_activities(&self, slots: &[Slot]) {
        if self.activities().is_used() {
            self.activities().prefetch_ahead(slots);
        }
    }

    /// Ends the buckets and links of the callers whose ticks have come, and the recent calls that stream time has passed.
    pub(super) fn advance_activities(&mut self, ticking: &[Slot]) {
        if !self.activities().is_used() {
            return;
        }
        let mut due = ticking.to_vec();
        self.recent_ends.take_due(self.graph.clock().now, &mut due);
        due.sort_unstable();
        due.dedup();
        let mut editor = ActivityEditor::default();
        for batch in due.chunks(PREFETCH_PAGES) {
            self.prefetch_for_editing(batch.iter().copied());
            for &slot in batch {
                if self.activities().has(slot) {
                    self.edit_activity(&mut editor, slot, &[]);
                }
            }
        }
    }

    /// Gives a vertex that is arriving its activity. The caller counts it.
    pub(super) fn receive_activity(&mut self, slot: Slot, bytes: &[u8]) {
        if (1..=StoredActivity::BYTES_MAX).contains(&bytes.len()) {
            self.graph.activities_mut().set(slot, StoredActivity::of(bytes));
            self.recent_ends.add(slot, self.graph.activity(slot).next_recent_end());
            self.journal.record(|| Entry::Activity(self.graph.vertex_ref(slot), ActivityPatch::whole(bytes)));
        }
    }

    /// Does to a compacted copy what was done to its original.
    pub(super) fn patch_activity(&mut self, slot: Slot, patch: &ActivityPatch) {
        // A copy that the patch does not fit is not adopted, since its checksums differ.
        let bytes = patch.apply(self.activities().get(slot).bytes).unwrap_or_default();
        self.replace_activity(slot, |_, _| Edited::whole(&bytes));
    }

    fn prefetch_for_editing(&self, slots: impl Iterator<Item = Slot> + Clone) {
        for slot in slots.clone() {
            self.index().prefetch_id(slot);
            self.prefetch_place(slot);
        }
        self.activities().prefetch(slots);
    }

    fn edit_activity(&mut self, editor: &mut ActivityEditor, slot: Slot, calls: &[CallRecord]) {
        let now = self.clock().now;
        self.replace_activity(slot, |note, old| editor.edit_after(note, old, now, calls));
    }

    /// `edit` is given the slot's packed note and its activity, and makes the bytes of both.
    #[inline]
    fn replace_activity<'a>(&mut self, slot: Slot, edit: impl FnOnce(&[u8], Activity<'_>) -> Edited<'a>) {
        let window = self.clock().window;
        let vertex = self.vertex_ref(slot);
        let old = self.graph.activities().get(slot);
        let activity_in = |stored| {
            window.map_or_else(Activity::default, |window| Activity::new(vertex.id, window, MarkNote::split(stored).1))
        };
        let edited = edit(MarkNote::split(old.bytes).0, activity_in(old.bytes));
        if edited.bytes == old.bytes {
            return;
        }
        let new = StoredActivity::of(edited.bytes);
        let [before, after] = [old, new].map(|it| activity_in(it.bytes));
        if before.bytes() != after.bytes() {
            self.changes.note_activity(slot, before, after);
        }
        let [old_end, new_end] = [before, after].map(Activity::next_recent_end);
        if new_end != old_end {
            self.recent_ends.add(slot, new_end);
        }
        let sum = self.counts.sum();
        self.counts.count_activity(Sign::REMOVE, vertex.id, old);
        self.counts.count_activity(Sign::ADD, vertex.id, new);
        self.seals.note(slot, sum, self.counts.sum());
        let patch = ActivityPatch::between(old.bytes, &edited);
        self.undo.log.record_with_heap(old.bytes.len(), || UndoRecord::Activity(slot, patch.inverse(old.bytes)));
        self.note_for_copy(|_| MissedChange::Activity((vertex, slot), patch.clone()));
        self.pieces.note_activity(slot, vertex.id, &patch, self.counts.sum().wrapping_sub(sum));
        self.journal.record(|| Entry::Activity(vertex, patch));
        self.graph.activities_mut().set(slot, new);
        // A slot that only its activity kept is freed as a vertex that came and went, so that its home hears of it.
        if new.bytes.is_empty() && !self.is_remembered(slot) && !self.changes.touched.contains(slot) {
            self.create(slot);
        }
    }
}
