//! The notes of marks, which are kept in front of their vertices' activities.

use tidewater_model::{Edited, Mark, MarkNote};

use crate::{Graph, Partition, Slot, VertexRef};

impl Graph {
    /// Who set an owned slot's mark, when and why, if that is known.
    pub fn mark_note(&self, slot: Slot) -> Option<MarkNote> {
        MarkNote::unpack(self.activities().get(slot).bytes)
    }

    /// How many marks have a note so long that they take the memory of two.
    pub fn long_notes(&self) -> u64 {
        self.activities().note_counts().long()
    }

    /// How many marks each token has set, by [its hash](MarkNote::token_hash). Those with long notes count twice.
    pub fn marks_by_token(&self) -> impl Iterator<Item = (u64, u64)> {
        self.activities().note_counts().by_token()
    }
}

impl Partition {
    /// Sets or removes a mark and its note, if `condition` accepts the mark that the vertex has. A mark that is only
    /// repeated keeps its note unless the new one gives a reason, so a nightly list of flags erases nobody's reason.
    pub fn set_noted_mark(
        &mut self,
        vertex: VertexRef,
        condition: impl FnOnce(Option<Mark>) -> bool,
        mark: Option<Mark>,
        note: Option<&MarkNote>,
    ) {
        let slot = self.admit(vertex);
        let old = self.mark(slot);
        if !self.owns(slot) || !condition(old) || (old == mark && note.is_none_or(|note| note.reason.is_none())) {
            return;
        }
        self.set_mark(vertex, mark);
        let mut bytes = mark.and(note).map(MarkNote::pack).unwrap_or_default();
        bytes.extend_from_slice(self.activity_bytes(slot));
        self.replace_activity(slot, |_, _| Edited::whole(&bytes));
    }
}
