//! Getting each mark's note to its vertex's owner.
//!
//! A batch has one note for up to thousands of marks. So the leader sends a wave's notes to everyone, and each mark
//! carries only its note's index.

use tidewater_exchange::{Channel, Inbox, Outbox, SendBuffers};
use tidewater_model::format::FormatError;
use tidewater_model::{Change, MarkNote};
use tidewater_protocol::epoch::Homes;

use super::routed::RoutedUpdate;

/// The notes of the wave that the leader is making.
#[derive(Default)]
pub struct MarkNotes(Vec<MarkNote>);

impl MarkNotes {
    /// Like [`address`](super::address), for a mark that has a note. If its `condition` is numbered, the leader
    /// hears of that number on [`Channel::MetConditions`] if it holds.
    pub fn address(
        &mut self,
        mark: Change,
        note: &MarkNote,
        condition: Option<u32>,
        updates: &mut SendBuffers,
        homes: &Homes,
    ) {
        if self.0.last() != Some(note) {
            self.0.push(note.clone());
        }
        let update = RoutedUpdate::new(mark).with_note(self.0.len() - 1);
        updates.write_plain(homes.of(mark.ends().1), &condition.map_or(update, |number| update.with_condition(number)));
    }

    /// Sends them with their wave, and begins the next one's.
    pub fn send(&mut self, outbox: &mut Outbox) {
        if !self.0.is_empty() {
            outbox.broadcast(Channel::MarkNotes, &std::mem::take(&mut self.0));
        }
    }
}

pub(super) fn received(inbox: &Inbox) -> Result<Vec<MarkNote>, FormatError> {
    Ok(inbox.items(Channel::MarkNotes).next().transpose()?.map(|(_, notes)| notes).unwrap_or_default())
}
