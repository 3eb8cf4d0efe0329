//! Who set a mark, when and why.

use serde::{Deserialize, Serialize};

use crate::format::{append, take};

/// No activity begins so, since its second byte would then have a bit for its first bucket.
const PREFIX: [u8; 2] = [0, 0];
/// A shorter note fits in the memory that is budgeted for its mark.
const LONG_NOTE_BYTES: usize = 128;

/// What a gateway notes on a batch with marks. A vertex keeps the note of the mark that it has, packed in front of its
/// [activity](crate::Activity), so that whatever moves, saves or checks those bytes does the same for the note.
///
/// ```
/// # use tidewater_model::MarkNote;
/// let note = MarkNote { token: Some("ann".into()), time: 1_800_000_000, reason: None };
/// let stored = [&note.pack()[..], b"an activity"].concat();
/// let (packed, activity) = MarkNote::split(&stored);
/// assert_eq!((MarkNote::unpack(packed), activity), (Some(note), &b"an activity"[..]));
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkNote {
    /// The name of the writer's token, if the gateway used tokens.
    pub token: Option<String>,
    /// By the gateway's clock.
    pub time: crate::Time,
    /// The writer's own words.
    pub reason: Option<String>,
}

impl MarkNote {
    /// The bytes that a vertex keeps, and checkpoints store.
    pub fn pack(&self) -> Vec<u8> {
        let mut body = Vec::new();
        append(&mut body, self);
        let mut packed = PREFIX.to_vec();
        append(&mut packed, &body);
        packed
    }

    /// The inverse. No bytes are no note.
    pub fn unpack(packed: &[u8]) -> Option<Self> {
        take::<(usize, Self)>(&mut packed.strip_prefix(&PREFIX)?).ok().map(|(_, note)| note)
    }

    /// Divides a vertex's bytes into its packed note and its activity. Either may be empty.
    #[inline]
    pub fn split(stored: &[u8]) -> (&[u8], &[u8]) {
        let Some(mut rest) = stored.strip_prefix(&PREFIX) else { return (&[], stored) };
        let activity_bytes = take::<&[u8]>(&mut rest).map_or(0, |_| rest.len());
        stored.split_at(stored.len() - activity_bytes)
    }

    /// A checksum of the whole note.
    pub fn checksum(&self) -> u64 {
        crate::hash::checksum(0, &self.pack())
    }

    /// As how many marks one with this packed note counts.
    pub fn weight(packed: &[u8]) -> u64 {
        1 + u64::from(packed.len() >= LONG_NOTE_BYTES)
    }

    /// What budgets know its token by.
    pub fn token_hash(&self) -> Option<u64> {
        self.token.as_ref().map(|name| crate::hash::checksum(0, name.as_bytes()))
    }

    /// The size of its texts.
    pub fn heap_bytes(&self) -> usize {
        self.token.iter().chain(&self.reason).map(String::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packed_note_keeps_its_layout() {
        let note = MarkNote { token: Some("a".into()), time: 5, reason: Some("b".into()) };
        assert_eq!(note.pack(), [0, 0, 7, 1, 1, b'a', 5, 1, 1, b'b']);
    }
}
