//! The id in each slot, in as few bytes as the largest on its page needs.
//!
//! Any 64 bits make an id, but a phone number of twelve digits takes five bytes, and one of fourteen takes six. A
//! larger id widens only its own page.

use std::sync::Arc;

use tidewater_model::VertexId;

use crate::{Pages, Slot, check, ensure_parity, prefetch};

/// From four bytes an id, a page then just fits one of the allocator's sizes, which are 512 bytes apart.
const PAGE_IDS: usize = 508;
const WORD_BYTES: usize = size_of::<VertexId>();

/// A page's length tells its width. Each id follows its byte of parity, and padding lets a whole word be read at the last.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ids(Pages<u8>);

impl Ids {
    pub(super) fn new(mut source: impl Iterator<Item = VertexId>) -> Self {
        let mut ids = Vec::with_capacity(PAGE_IDS);
        let next_page = || {
            ids.clear();
            ids.extend(source.by_ref().take(PAGE_IDS));
            (!ids.is_empty()).then(|| page_of(&ids))
        };
        Self(std::iter::from_fn(next_page).collect())
    }

    #[inline]
    pub(crate) fn get(&self, slot: Slot) -> VertexId {
        read(&self.0[slot as usize / PAGE_IDS], slot as usize % PAGE_IDS)
    }

    #[inline]
    pub(crate) fn prefetch(&self, slot: Slot) {
        let page = &self.0[slot as usize / PAGE_IDS];
        let start = slot as usize % PAGE_IDS * (1 + width(page));
        // One id in eight lies across two cache lines.
        prefetch(&page[start]);
        prefetch(&page[start + WORD_BYTES]);
    }

    /// `slot` is at most one beyond the highest so far.
    pub(super) fn set(&mut self, slot: Slot, id: VertexId) {
        let (number, position) = (slot as usize / PAGE_IDS, slot as usize % PAGE_IDS);
        match self.0.get(number) {
            Some(page) if bytes_for(id) <= width(page) => write(self.0.edit(number), position, id),
            Some(page) => {
                let mut ids = Vec::from_iter((0..PAGE_IDS).map(|position| read(page, position)));
                ids[position] = id;
                self.0.replace(number, page_of(&ids));
            }
            None => self.0.push(page_of(&[id])),
        }
    }

    pub(super) fn catch_up(&mut self, source: &Self) {
        self.0.catch_up(&source.0);
    }
}

fn page_of(ids: &[VertexId]) -> Arc<[u8]> {
    let width = bytes_for(ids.iter().fold(0, |bits, id| bits | id));
    let mut page = vec![0; PAGE_IDS * (1 + width) + WORD_BYTES - width];
    ids.iter().enumerate().for_each(|(position, &id)| write(&mut page, position, id));
    page.into()
}

fn bytes_for(id: VertexId) -> usize {
    (id | 1).ilog2() as usize / 8 + 1
}

/// The length is about 512 bytes for the parity, and as many for each byte of width.
#[inline]
fn width(page: &[u8]) -> usize {
    (page.len() + 256) / 512 - 1
}

#[inline]
fn read(page: &[u8], position: usize) -> VertexId {
    let stored = page[position * (1 + width(page))..].first_chunk().expect("a page is padded");
    let [parity, word @ ..]: [u8; 1 + WORD_BYTES] = *stored;
    let id = VertexId::from_le_bytes(word) & VertexId::MAX >> (8 * (WORD_BYTES - width(page)));
    ensure_parity(parity == check::of_word(id));
    id
}

fn write(page: &mut [u8], position: usize, id: VertexId) {
    let width = width(page);
    let stored = &mut page[position * (1 + width)..][..1 + width];
    stored[0] = check::of_word(id);
    stored[1..].copy_from_slice(&id.to_le_bytes()[..width]);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::parity::tests::{flip, is_noticed, one_or_two};

    fn id() -> impl Strategy<Value = VertexId> {
        (any::<VertexId>(), 0..64_u32).prop_map(|(bits, shift)| bits >> shift)
    }

    #[test]
    fn a_large_id_widens_only_its_own_page() {
        let mut ids = Ids::new((447_700_900_000..).take(3 * PAGE_IDS));
        ids.set(PAGE_IDS as Slot, VertexId::MAX);
        assert!(ids.0.iter().map(|page| width(page)).eq([5, 8, 5]));
    }

    #[test]
    fn an_id_that_has_changed_is_neither_read_nor_widened() {
        for bits in one_or_two(48..96) {
            let mut ids = Ids::new((447_700_900_000..).take(3));
            bits.iter().for_each(|&bit| flip(ids.0.edit(0), bit));
            assert_eq!(ids.get(2), 447_700_900_002);
            assert!(is_noticed(|| ids.get(1)) && is_noticed(|| ids.set(3, VertexId::MAX)));
        }
    }

    proptest! {
        #[test]
        fn ids_of_every_width_are_kept_exactly_and_a_clone_is_left_alone(
            first in id(),
            count in 0..3 * PAGE_IDS,
            steps in prop::collection::vec((prop_oneof![0..3 * PAGE_IDS, Just(usize::MAX)], id()), 0..40),
        ) {
            let mut model = Vec::from_iter((0..count as u64).map(|number| first ^ number));
            let mut ids = Ids::new(model.iter().copied());
            let pinned = (ids.clone(), model.clone());
            for (slot, id) in steps {
                let slot = slot.min(model.len());
                model.resize(model.len().max(slot + 1), 0);
                model[slot] = id;
                ids.set(slot as Slot, id);
            }
            for (ids, model) in [(ids, model), pinned] {
                prop_assert_eq!(Vec::from_iter((0..model.len() as Slot).map(|slot| ids.get(slot))), model);
            }
        }
    }
}
