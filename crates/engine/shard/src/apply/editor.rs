//! Every change that an update makes to one lane, with all that must change with it.

use tidewater_host::Mail;
use tidewater_lanes::{Edit, Entry, Lane, Sign, Slot, StoredActivity, Tie, VertexRef};
use tidewater_model::{Activity, Edited, Mark, MarkNote, Weights};
use tidewater_protocol::error::EpochError;

use super::ledger::Reshaped;
use super::{Changes, Ledger, Link, TieEdit};

/// One lane, in a phase that writes it.
pub(crate) struct Editor<'a> {
    pub lane: &'a mut Lane,
    pub ledger: &'a mut Ledger,
    pub changes: &'a mut Changes,
    /// For the lanes of mirrors.
    pub links: &'a mut Mail<Link>,
    /// Every rank is below this.
    pub ranks: usize,
}

/// The other end of a tie, which may be in any lane.
#[derive(Clone, Copy)]
pub(super) struct OtherEnd {
    pub slot: Slot,
    pub vertex: VertexRef,
}

impl Editor<'_> {
    /// The slot of a vertex, with its place brought up to date. A new one is a mirror.
    #[inline]
    pub(crate) fn admit_as_mirror(&mut self, vertex: VertexRef) -> Result<(Slot, bool), EpochError> {
        self.check_place(vertex)?;
        let (slot, is_new) = self.lane.find_or_insert(vertex.id, vertex.place);
        self.lane.set_place(slot, vertex.place);
        if is_new && vertex.place.owner() != self.ledger.rank {
            self.ledger.maybe_unused.push(slot);
            self.note(|changes| changes.new_mirrors.push(slot));
        } else if is_new {
            self.note(|changes| changes.new_owned.push(slot));
        }
        Ok((slot, is_new))
    }

    /// Programs and policies keep tables by rank, so a place that a peer made up must not reach them.
    #[inline]
    pub(crate) fn check_place(&self, vertex: VertexRef) -> Result<(), EpochError> {
        let is_known = vertex.place.owner() < self.ranks;
        is_known.then_some(()).ok_or(EpochError::Inconsistent("a vertex is placed on no worker"))
    }

    /// The slot of one end of an update. An end that its home has placed here is created if need be. Its home hears
    /// that it is gone again only if it has been here.
    #[inline]
    pub(super) fn admit(&mut self, vertex: VertexRef) -> Result<Slot, EpochError> {
        let (slot, is_new) = self.admit_as_mirror(vertex)?;
        if (vertex.place.owner() == self.ledger.rank) != self.lane.head(slot).is_owned() {
            if !is_new {
                return Err(EpochError::Inconsistent("a vertex is not where its home says"));
            }
            self.lane.make_owned(slot);
            self.ledger.count_slot(Sign::ADD, self.lane, slot);
            self.touch(slot);
        }
        Ok(slot)
    }

    /// Changes the calls of one direction at an owned end of a tie. Returns the weights that it had.
    #[inline]
    pub(super) fn edit_tie(&mut self, slot: Slot, other: OtherEnd, edit: Edit) -> Weights {
        let is_cut = other.vertex.place.owner() != self.ledger.rank;
        let adds =
            matches!(edit, Edit::Made { calls: 1.., .. } | Edit::MadeAt { calls: 1.., .. } | Edit::Received(1..));
        let at = match self.lane.find_tie(slot, other.slot) {
            Some(at) => at,
            None if adds => self.push_tie(slot, other.slot, is_cut),
            None => return Weights::default(),
        };
        let vertex = self.lane.head(slot).vertex_ref();
        let is_at_callee = matches!(edit, Edit::Received(_) | Edit::LimitReceived(_));
        let old_made = (!is_at_callee).then(|| self.lane.edge_pair(slot, self.lane.ties(slot).get(at)).made);
        let edited = self.lane.edit_calls(slot, at, edit);
        let (before, after, new) = (edited.before, edited.after, || self.lane.edge_pair(slot, edited.tie));
        let (counts, [id, other_id]) = (&mut self.ledger.counts, [vertex.id, other.vertex.id]);
        match old_made.map(|old| (old, new().made)) {
            None if before != after => counts.replace_received([other_id, id], [before.received, after.received]),
            Some((old, new)) if before != after || old != new => {
                counts.replace_made([id, other_id], [(before.made, old), (after.made, new)], is_cut);
            }
            _ => return before,
        }
        self.ledger.record(|entries| entries.push_edge_pair(vertex, other.vertex, new()));
        if edited.tie.is_gone() {
            self.ledger.reshaped.push(Reshaped { slot, other: other.slot, is_cut });
        }
        if before.edges() != after.edges() {
            self.touch(slot);
        }
        let other_place = other.vertex.place;
        self.note(|changes| changes.ties.push(TieEdit { slot, other: other.slot, before, after, other_place }));
        before
    }

    fn push_tie(&mut self, slot: Slot, other: Slot, is_cut: bool) -> usize {
        if is_cut {
            self.links.send(self.lane.layout().lane_of(other), Link { mirror: other, owned: slot, is_tied: true });
        }
        if self.changes.is_everything {
            return self.lane.push_tie(slot, other, 0);
        }
        self.ledger.reshaped.push(Reshaped { slot, other, is_cut });
        self.lane.push_tie(slot, other, Tie::NEW)
    }

    /// Sets or removes an owned slot's mark and its note. A mark that is only repeated keeps its note unless the new one
    /// gives a reason, so a nightly list of flags erases nobody's reason.
    pub(super) fn set_mark(&mut self, slot: Slot, mark: Option<Mark>, note: Option<&MarkNote>) {
        let head = *self.lane.head(slot).check();
        if head.mark() != mark {
            for (sign, mark) in [(Sign::REMOVE, head.mark()), (Sign::ADD, mark)] {
                self.ledger.counts.count_mark(sign, head.id(), mark);
                sign.apply(&mut self.ledger.marks, mark.is_some().into());
            }
            self.lane.set_mark(slot, mark);
            self.ledger.record(|entries| entries.push(&Entry::Mark(head.vertex_ref(), mark)));
            self.touch(slot);
            self.note(|changes| changes.remarked.push(slot));
        } else if note.is_none_or(|note| note.reason.is_none()) {
            return;
        }
        let mut bytes = mark.and(note).map(MarkNote::pack).unwrap_or_default();
        let (old_note, activity) = MarkNote::split(self.lane.stored(slot));
        self.ledger.notes.replace(old_note, &bytes);
        bytes.extend_from_slice(activity);
        self.replace_stored(slot, |_, _| Edited::whole(&bytes));
    }

    /// `edit` is given an owned slot's packed note and its activity, and makes the bytes of both.
    #[inline]
    pub(super) fn replace_stored<'a>(&mut self, slot: Slot, edit: impl FnOnce(&[u8], Activity<'_>) -> Edited<'a>) {
        let Self { lane, ledger, changes, .. } = self;
        let (vertex, window, old) = (lane.head(slot).vertex_ref(), lane.window(), lane.stored_with_checksum(slot));
        let view = |bytes| window.map_or_else(Activity::default, |window| Activity::new(vertex.id, window, bytes));
        let (note, before) = MarkNote::split(old.bytes);
        let before = view(before);
        let edited = edit(note, before);
        if edited.bytes == old.bytes {
            return;
        }
        let after = view(MarkNote::split(edited.bytes).1);
        let may_vanish = before.stands() && !after.stands();
        if !changes.is_everything && before.bytes() != after.bytes() {
            changes.note_activity(slot, [before, after], &edited);
        }
        ledger.recent_ends.add(slot, edited.new_recent_end);
        ledger.counts.count_activity(Sign::REMOVE, vertex.id, old);
        ledger.record(|entries| entries.push_activity(vertex, old.bytes, &edited));
        let checksum = lane.set_stored(slot, edited.bytes);
        ledger.counts.count_activity(Sign::ADD, vertex.id, StoredActivity { bytes: edited.bytes, checksum });
        // A slot that only its activity kept must be freed, and its home must hear of that.
        if may_vanish || (edited.bytes.is_empty() && !lane.is_remembered(slot)) {
            self.touch(slot);
        }
    }

    #[inline(always)]
    fn touch(&mut self, slot: Slot) {
        self.note(|changes| changes.touched.push(slot));
    }

    /// A full run keeps no account of changes.
    #[inline(always)]
    fn note(&mut self, note: impl FnOnce(&mut Changes)) {
        if !self.changes.is_everything {
            note(self.changes);
        }
    }
}
