//! The packed [activities](tidewater_model::Activity) of owned slots, each after the [note](MarkNote) of its slot's mark.
//!
//! The activities of a few neighbouring slots lie end to end in a page, and a change replaces the whole page. So a clone
//! shares whatever has not changed since, and a graph without activities has no pages.

pub(crate) mod parts;
mod patch;

use std::sync::Arc;

use tidewater_model::MarkNote;

pub(crate) use self::parts::{ActivityEncoder, decode_part};
pub use self::patch::ActivityPatch;
use crate::note_counts::NoteCounts;
use crate::{Slot, check, ensure_parity, prefetch, prefetch_all};

/// A page of about a kilobyte is quick to copy, and its allocation costs each slot only a few bytes.
const PAGE_SLOTS: usize = 8;
const GROUP_PAGES: usize = 126;
const GROUP_SLOTS: usize = GROUP_PAGES * PAGE_SLOTS;
const HEADER_BYTES: usize = PAGE_SLOTS * size_of::<u16>();

/// The length of each slot's entry, and then the entries. An entry is empty, or a checksum and an activity.
type Page = Option<Arc<[u8]>>;
type Group = Option<Arc<[Page; GROUP_PAGES]>>;

/// A byte string for each slot, which is checked whenever it is read.
#[derive(Clone, Debug, Default)]
pub(crate) struct Activities {
    groups: Vec<Group>,
    is_used: bool,
    note_counts: NoteCounts,
}

/// One slot's bytes, with their checksum.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct StoredActivity<'a> {
    pub bytes: &'a [u8],
    pub checksum: u32,
}

impl<'a> StoredActivity<'a> {
    /// The most that an entry holds. No true activity has a third of that.
    pub const BYTES_MAX: usize = u16::MAX as usize - size_of::<u32>();

    /// Works out the checksum.
    #[inline]
    pub fn of(bytes: &'a [u8]) -> Self {
        if bytes.is_empty() { Self::default() } else { Self { bytes, checksum: check::crc(!0, bytes) } }
    }
}

impl Activities {
    /// Whether any slot may have an activity. Notes do not count.
    #[inline]
    pub(crate) fn is_used(&self) -> bool {
        self.is_used
    }

    pub(crate) fn note_counts(&self) -> &NoteCounts {
        &self.note_counts
    }

    #[inline]
    pub(crate) fn has(&self, slot: Slot) -> bool {
        self.page(slot).is_some_and(|page| !entry_range(page, slot).is_empty())
    }

    #[inline]
    pub(crate) fn get(&self, slot: Slot) -> StoredActivity<'_> {
        let entry = self.page(slot).and_then(|page| page[entry_range(page, slot)].split_first_chunk());
        let Some((&expected, bytes)) = entry else { return StoredActivity::default() };
        let stored = StoredActivity::of(bytes);
        ensure_parity(stored.checksum == u32::from_le_bytes(expected));
        stored
    }

    #[inline]
    pub(crate) fn set(&mut self, slot: Slot, activity: StoredActivity<'_>) {
        if !activity.bytes.is_empty() || self.has(slot) {
            let old = self.page(slot).and_then(|page| page[entry_range(page, slot)].get(size_of::<u32>()..));
            let (old_note, note) = (MarkNote::split(old.unwrap_or_default()).0, MarkNote::split(activity.bytes).0);
            if old_note.len() + note.len() > 0 && old_note != note {
                let old_note = old_note.to_vec();
                self.note_counts.replace(&old_note, note);
            }
            self.is_used |= !MarkNote::split(activity.bytes).1.is_empty();
            let page = self.page_mut(slot);
            *page = with_entry(page.as_deref().unwrap_or(&[0; HEADER_BYTES]), slot, activity);
        }
    }

    /// Prepares for reading or changing the activities of a batch of slots.
    pub(crate) fn prefetch(&self, slots: impl Iterator<Item = Slot> + Clone) {
        /// A busy caller's page is long, and the processor fetches the rest of it unasked.
        const BYTES_MAX: usize = 1536;
        slots.clone().filter_map(|slot| self.page_pointer(slot)).for_each(prefetch);
        slots.filter_map(|slot| self.page(slot)).for_each(|page| prefetch_all(&page[..page.len().min(BYTES_MAX)]));
    }

    /// Prepares for reading the activities of some slots one after another. It is called with those that are left, before
    /// each, and takes a few of them one step further along their pointers.
    #[inline]
    pub(crate) fn prefetch_ahead(&self, slots: &[Slot]) {
        const STRIDE: usize = 2;
        const BYTES_MAX: usize = 320;
        let ahead = |strides: usize| slots.get(strides * STRIDE).copied();
        ahead(3).and_then(|slot| self.page_pointer(slot)).into_iter().for_each(prefetch);
        ahead(2).and_then(|slot| self.page(slot)).into_iter().for_each(|page| prefetch(&page[0]));
        if let Some((slot, page)) = ahead(1).and_then(|slot| Some((slot, self.page(slot)?))) {
            let entry = &page[entry_range(page, slot)];
            prefetch_all(&entry[..entry.len().min(BYTES_MAX)]);
        }
    }

    /// The same activities in other slots, given the old slot for each new one.
    pub(crate) fn renumbered(self, old_slots: &[Slot]) -> Self {
        let mut renumbered = Self::default();
        if !self.groups.is_empty() {
            old_slots.iter().zip(0..).for_each(|(&old, slot)| renumbered.set(slot, self.get(old)));
        }
        renumbered
    }

    #[inline]
    fn page_pointer(&self, slot: Slot) -> Option<&Page> {
        let group = self.groups.get(slot as usize / GROUP_SLOTS)?.as_ref()?;
        Some(&group[slot as usize % GROUP_SLOTS / PAGE_SLOTS])
    }

    #[inline]
    fn page(&self, slot: Slot) -> Option<&[u8]> {
        self.page_pointer(slot)?.as_deref()
    }

    fn page_mut(&mut self, slot: Slot) -> &mut Page {
        let number = slot as usize / GROUP_SLOTS;
        if number >= self.groups.len() {
            self.groups.resize(number + 1, None);
        }
        let group = self.groups[number].get_or_insert_with(|| Arc::new([const { None }; GROUP_PAGES]));
        &mut Arc::make_mut(group)[slot as usize % GROUP_SLOTS / PAGE_SLOTS]
    }
}

/// Where a slot's entry is in its page. The lengths must add up to the page's, which shows one that has changed in memory.
#[inline]
fn entry_range(page: &[u8], slot: Slot) -> std::ops::Range<usize> {
    let lengths = bytemuck::pod_read_unaligned::<[u16; PAGE_SLOTS]>(&page[..HEADER_BYTES]).map(usize::from);
    ensure_parity(HEADER_BYTES + lengths.iter().sum::<usize>() == page.len());
    let index = slot as usize % PAGE_SLOTS;
    let start = HEADER_BYTES + lengths[..index].iter().sum::<usize>();
    start..start + lengths[index]
}

/// A copy of a page, in which one slot has another activity.
fn with_entry(old: &[u8], slot: Slot, activity: StoredActivity<'_>) -> Page {
    let replaced = entry_range(old, slot);
    let checksum = if activity.bytes.is_empty() { &[][..] } else { &activity.checksum.to_le_bytes() };
    let entry_bytes = u16::try_from(checksum.len() + activity.bytes.len()).expect("an activity is bounded");
    let page_bytes = old.len() - replaced.len() + usize::from(entry_bytes);
    if page_bytes == HEADER_BYTES {
        return None;
    }
    let mut page: Arc<[u8]> = std::iter::repeat_n(0, page_bytes).collect();
    let bytes = Arc::make_mut(&mut page);
    let mut filled = 0;
    for piece in [&old[..replaced.start], checksum, activity.bytes, &old[replaced.end..]] {
        bytes[filled..filled + piece.len()].copy_from_slice(piece);
        filled += piece.len();
    }
    bytes.as_chunks_mut().0[slot as usize % PAGE_SLOTS] = entry_bytes.to_ne_bytes();
    Some(page)
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;

    #[test]
    fn a_clone_keeps_what_it_had_and_an_empty_page_is_freed() {
        let mut activities = Activities::default();
        activities.set(5_000, StoredActivity::default());
        assert!(!activities.is_used());
        activities.set(5_000, StoredActivity::of(b"first"));
        activities.set(5_001, StoredActivity::of(b"second"));
        let pinned = activities.clone();
        activities.set(5_000, StoredActivity::default());
        assert_eq!([5_000, 5_001].map(|slot| activities.get(slot).bytes), [&b""[..], b"second"]);
        assert_eq!([5_000, 5_001].map(|slot| pinned.get(slot).bytes), [&b"first"[..], b"second"]);
        activities.set(5_001, StoredActivity::default());
        assert_eq!(activities.page(5_001), None);
    }

    #[test]
    fn any_bit_of_a_page_that_changes_in_memory_is_noticed() {
        let mut activities = Activities::default();
        activities.set(3, StoredActivity::of(b"four"));
        for bit in 0..8 * activities.page(3).unwrap().len() {
            let mut changed = activities.clone();
            Arc::make_mut(changed.page_mut(3).as_mut().unwrap())[bit / 8] ^= 1 << (bit % 8);
            assert!(catch_unwind(|| changed.get(3).checksum).is_err(), "bit {bit}");
        }
    }
}
