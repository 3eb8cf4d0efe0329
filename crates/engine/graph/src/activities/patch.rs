//! One change to an activity, as the journal and a compaction's copy get it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_model::Edited;

use super::StoredActivity;

/// The new bytes in terms of the old ones. A call leaves the older buckets and the other recent calls as they are, so its
/// patch has a few dozen bytes however busy its caller is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActivityPatch {
    /// So many of the old bytes come first,
    kept_head: u16,
    /// then these,
    middle: Box<[u8]>,
    /// and then this stretch of the old ones.
    kept_tail: Range<u16>,
}

impl ActivityPatch {
    /// The patch that an edit of the `old` bytes amounts to.
    pub fn between(old: &[u8], new: &Edited<'_>) -> Self {
        let (head, middle) = Self::head_and_middle(old, new);
        Self {
            kept_head: head as u16,
            middle: middle.into(),
            kept_tail: new.kept_tail.start as u16..new.kept_tail.end as u16,
        }
    }

    /// How many of the old bytes such a patch keeps in front, and the bytes that follow those.
    #[inline]
    pub(crate) fn head_and_middle<'a>(old: &[u8], new: &Edited<'a>) -> (usize, &'a [u8]) {
        let before_tail = &new.bytes[..new.bytes.len() - new.kept_tail.len()];
        let words = old.as_chunks::<8>().0.iter().zip(before_tail.as_chunks::<8>().0);
        let whole = 8 * words.take_while(|(old, new)| old == new).count();
        let head = whole + old[whole..].iter().zip(&before_tail[whole..]).take_while(|(old, new)| old == new).count();
        (head, &before_tail[head..])
    }

    /// The patch that leads back to the `old` bytes for which this one was made.
    pub fn inverse(&self, old: &[u8]) -> Self {
        let Self { kept_head, ref middle, ref kept_tail } = *self;
        let is_suffix = usize::from(kept_tail.end) == old.len() && kept_head <= kept_tail.start;
        let tail_bytes = if is_suffix { kept_tail.len() } else { 0 };
        let tail_start = kept_head + middle.len() as u16;
        Self {
            kept_head,
            middle: old[kept_head.into()..old.len() - tail_bytes].into(),
            kept_tail: tail_start..tail_start + tail_bytes as u16,
        }
    }

    /// One that gives these bytes, whatever there was.
    pub fn whole(bytes: &[u8]) -> Self {
        Self { kept_head: 0, middle: bytes.into(), kept_tail: 0..0 }
    }

    /// The new bytes, unless this cannot have been made for the old ones.
    pub fn apply(&self, old: &[u8]) -> Option<Vec<u8>> {
        let tail = old.get(self.kept_tail.start.into()..self.kept_tail.end.into())?;
        let new = [old.get(..self.kept_head.into())?, &self.middle, tail].concat();
        (new.len() <= StoredActivity::BYTES_MAX).then_some(new)
    }
}
