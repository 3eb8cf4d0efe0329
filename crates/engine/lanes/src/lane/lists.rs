//! An owned vertex's ties. A short list is one block of the arena, in columns, so that a search reads only neighbours.
//!
//! ```text
//! words   1     room          room         room / 2
//!         CRC   neighbours    calls made   metas
//! ```
//!
//! The CRC starts from the slot, so another vertex's block would not pass for this one's.

use bytemuck::{cast_slice, cast_slice_mut};

use super::{Lane, Record};
use crate::head::LONG;
use crate::long::LongList;
use crate::patch::{DISTANCE_MAX, change_of_crc};
use crate::{Degrees, EdgePair, Eight, Head, Slot, Tie, Ties, crc, eight, ensure_parity, fetch_bytes};

const HEADER_WORDS: usize = 1;
/// A long list is made short again once it has no more ties than this.
pub(super) const LONG_MIN: usize = Head::SHORT_MAX / 2;
const _: () = assert!(block_words(Head::SHORT_MAX) <= DISTANCE_MAX && cfg!(target_endian = "little"));

#[inline(always)]
pub(super) const fn block_words(room: usize) -> usize {
    HEADER_WORDS + room * 5 / 2
}

/// Always even. Few sizes make a block that is given back useful to more lists.
#[inline(always)]
pub(super) fn room_for(length: usize) -> usize {
    length.next_multiple_of(if length <= 32 { 2 } else { 8 }).min(Head::SHORT_MAX)
}

/// Whether a list that has shrunk is to move. Some room is left, or one that hovers at a size would move all the time.
#[inline(always)]
pub(super) fn is_too_roomy(length: usize, room: usize) -> bool {
    length == 0 || room_for(length + 1 + length / 8) < room
}

impl Lane {
    /// Prepares for anything to do with a slot's ties, or with a mirror's list. It reads the head.
    #[inline(always)]
    pub fn fetch_ties(&self, slot: Slot) {
        let head = self.head(slot);
        match (head.room, head.is_owned()) {
            (0, _) => {}
            (LONG, _) => fetch_bytes(self.longs.get(head.addresses[0]), size_of::<LongList>()),
            (room, true) => fetch_bytes(self.lists.pointer(head.addresses[0]), 4 * block_words(room.into())),
            (room, false) => fetch_bytes(self.lists.pointer(head.addresses[0]), 4 + 4 * usize::from(room)),
        }
    }

    /// An owned vertex's ties. A mirror has none.
    #[inline(always)]
    pub fn ties(&self, slot: Slot) -> Ties<'_> {
        let head = self.head(slot);
        if !head.is_owned() {
            return Ties::default();
        } else if head.is_long() {
            return self.longs.get(head.addresses[0]).ties();
        }
        let room = usize::from(head.room);
        let length = usize::from(head.length).min(room);
        let (others, rest) = self.lists.from(head.addresses[0])[HEADER_WORDS..].split_at(room);
        let (made, metas) = rest.split_at(room);
        Ties { others: &others[..length], made: &made[..length], metas: &cast_slice(metas)[..length] }
    }

    /// How many of them have calls.
    #[inline(always)]
    pub fn degrees(&self, slot: Slot) -> Degrees {
        let head = self.head(slot);
        if head.is_long() { self.longs.get(head.addresses[0]).degrees.get() } else { Degrees::unpack(head.degrees) }
    }

    /// Calls `visit` with an owned vertex's ties eight at a time, each time with the position of the first.
    #[inline(always)]
    pub fn visit_eights(&self, slot: Slot, mut visit: impl FnMut(usize, Eight)) {
        let head = self.head(slot);
        let (length, (made, metas)) = if !head.is_owned() {
            return;
        } else if head.is_long() {
            let long = self.longs.get(head.addresses[0]);
            (long.len(), long.filled_columns())
        } else {
            // The last eight reach beyond their columns, into what follows in the arena.
            let made = &self.lists.from(head.addresses[0])[HEADER_WORDS + usize::from(head.room)..];
            (head.length.into(), (made, cast_slice(&made[head.room.into()..])))
        };
        let count = length.div_ceil(8);
        let eights = made.as_chunks().0[..count].iter().zip(&metas.as_chunks().0[..count]);
        let is_windowed = self.window.is_some();
        for (number, (made, metas)) in eights.enumerate() {
            visit(8 * number, eight::split(made, metas, length - 8 * number, is_windowed));
        }
    }

    /// The position of an owned vertex's tie with another.
    #[inline(always)]
    pub fn find_tie(&self, slot: Slot, other: Slot) -> Option<usize> {
        let head = self.head(slot);
        if !head.is_owned() {
            return None;
        } else if head.is_long() {
            return self.longs.get(head.addresses[0]).find(other);
        }
        let length = usize::from(head.length);
        let eights = &self.lists.from(head.addresses[0])[HEADER_WORDS..].as_chunks().0[..length.div_ceil(8)];
        for (number, others) in eights.iter().enumerate() {
            let bits = eight::equal_words(others, other);
            if bits != 0 {
                return Some(8 * number + bits.trailing_zeros() as usize).filter(|&at| at < length);
            }
        }
        None
    }

    /// Panics if a slot's head or list has changed in memory. It reads all of a long list.
    #[inline(always)]
    pub fn check(&self, slot: Slot) {
        let head = self.head(slot).check();
        if head.is_long() {
            self.longs.get(head.addresses[0]).check();
        } else {
            self.check_block(slot, head);
        }
    }

    /// Adds a tie without calls, for a neighbour that has none yet. Returns its position, which is the last.
    #[inline]
    pub fn push_tie(&mut self, slot: Slot, other: Slot, bits: u16) -> usize {
        let (head, tie) = (*self.head(slot), Tie { other, made: 0, meta: bits & Tie::BITS });
        assert!(head.is_owned(), "only an owned vertex has ties");
        self.before_ties_change(slot);
        self.undo.record(|| Record::Pushed { slot, other });
        if usize::from(head.length) == Head::SHORT_MAX {
            self.check(slot);
            self.make_long(slot, LongList::of(self.ties(slot).iter(), self.degrees(slot)));
        }
        if self.head(slot).is_long() {
            return self.longs.resize(self.head(slot).addresses[0], |long| long.push(tie));
        }
        let at = usize::from(head.length);
        if head.length == head.room {
            self.move_block(slot, room_for(at + 1));
        }
        self.edit_head(slot, |head| head.length += 1);
        self.put(slot, at, tie);
        at
    }

    /// Removes a tie, with any calls that it has. The last takes its place.
    #[inline]
    pub fn remove_tie(&mut self, slot: Slot, at: usize) {
        if !self.ties(slot).get(at).is_gone() {
            self.edit_calls(slot, at, super::Edit::Set(EdgePair::default()));
        }
        self.before_ties_change(slot);
        let (head, tie) = (*self.head(slot), self.ties(slot).get(at));
        self.undo.record(|| Record::Removed { slot, tie });
        if head.is_long() {
            self.longs.resize(head.addresses[0], |long| long.remove(at));
            if self.longs.get(head.addresses[0]).len() <= LONG_MIN {
                self.check(slot);
                let long = self.longs.take(head.addresses[0]);
                self.edit_head(slot, |head| (head.addresses[0], head.room) = (0, 0));
                self.write_block(slot, long.ties().iter(), long.degrees.get());
            }
            return;
        }
        let length = usize::from(head.length) - 1;
        self.put(slot, at, self.ties(slot).get(length));
        self.edit_head(slot, |head| head.length -= 1);
        if is_too_roomy(length, head.room.into()) {
            self.move_block(slot, room_for(length));
        }
    }

    /// Sets one tie's count of common neighbours.
    #[inline(always)]
    pub fn set_common(&mut self, slot: Slot, at: usize, count: u8) {
        self.before_common_changes(slot);
        self.edit_meta(slot, at, 0xFF, count.into());
    }

    /// Makes a tie's bits in `mask` those of `bits`.
    #[inline(always)]
    pub fn set_tie_bits(&mut self, slot: Slot, at: usize, mask: u16, bits: u16) {
        self.edit_meta(slot, at, mask & Tie::BITS, bits);
    }

    /// Sets the count and the bits of every tie at once. `edit` is given each with its position.
    pub fn set_all_common_and_bits(&mut self, slot: Slot, mut edit: impl FnMut(usize, Tie) -> (u8, u16)) {
        for at in 0..self.ties(slot).len() {
            let tie = self.ties(slot).get(at);
            let (common, bits) = edit(at, tie);
            let meta = bits & Tie::BITS | u16::from(common);
            if common != tie.common() {
                self.before_common_changes(slot);
            }
            if meta != tie.meta & (Tie::BITS | 0xFF) {
                self.edit_meta(slot, at, Tie::BITS | 0xFF, meta);
            }
        }
    }

    /// Replaces all of an owned vertex's ties: for each a different neighbour, the calls, the common count and the bits.
    pub fn set_ties(&mut self, slot: Slot, ties: &[(Slot, EdgePair, u8, u16)]) {
        assert!(self.head(slot).is_owned(), "only an owned vertex has ties");
        self.before_ties_change(slot);
        self.check(slot);
        self.record_ties(slot);
        let heavy = Vec::from_iter(self.ties(slot).iter().filter(|tie| tie.is_heavy()));
        heavy.into_iter().for_each(|tie| self.heavy.remove(slot, tie.other));
        self.drop_list(slot);
        let (mut degrees, is_windowed) = (Degrees::default(), self.window.is_some());
        let mut packed = Vec::with_capacity(ties.len());
        for &(other, edges, common, bits) in ties {
            let tie = Tie { other, made: 0, meta: bits & Tie::BITS | u16::from(common) }.with_calls(edges, is_windowed);
            if tie.is_heavy() {
                self.heavy.set(slot, other, edges);
            }
            degrees = degrees.replacing(Degrees::default(), Degrees::of(self.weights(slot, tie)));
            packed.push(tie);
        }
        if packed.len() > Head::SHORT_MAX {
            self.make_long(slot, LongList::of(packed.into_iter(), degrees));
        } else {
            self.write_block(slot, packed.into_iter(), degrees);
        }
    }

    /// Checks a head, and the part of its list that has this position.
    #[inline(always)]
    pub fn check_at(&self, slot: Slot, at: usize) {
        let head = self.head(slot).check();
        if head.is_long() {
            self.longs.get(head.addresses[0]).check_at(at);
        } else {
            self.check_block(slot, head);
        }
    }

    /// Writes a tie at a position that exists.
    #[inline(always)]
    fn put(&mut self, slot: Slot, at: usize, tie: Tie) {
        let head = self.head(slot);
        let room = usize::from(head.room);
        let block = self.lists.block_mut(head.addresses[0], block_words(room));
        let changes = [
            replace_word(block, HEADER_WORDS + at, tie.other),
            replace_word(block, HEADER_WORDS + room + at, tie.made),
            replace_meta(block, room, at, u16::MAX, tie.meta),
        ];
        block[0] ^= change_of_crc(changes);
    }

    /// Writes a tie's calls, and exchanges its share of the degrees.
    #[inline(always)]
    pub(super) fn put_calls(&mut self, slot: Slot, at: usize, tie: Tie, [old, new]: [Degrees; 2]) {
        let head = self.head(slot);
        if head.is_long() {
            let long = self.longs.get_mut(head.addresses[0]);
            long.put(at, tie);
            if old != new {
                long.degrees.update(|degrees| degrees.replacing(old, new));
            }
            return;
        }
        let room = usize::from(head.room);
        let block = self.lists.block_mut(head.addresses[0], block_words(room));
        let changes = [
            replace_word(block, HEADER_WORDS + room + at, tie.made),
            replace_meta(block, room, at, u16::MAX, tie.meta),
        ];
        block[0] ^= change_of_crc(changes);
        if old != new {
            self.edit_head(slot, |head| head.degrees = head.degrees + new.packed() - old.packed());
        }
    }

    #[inline(always)]
    fn edit_meta(&mut self, slot: Slot, at: usize, mask: u16, bits: u16) {
        if self.undo.has_derived() {
            let tie = self.ties(slot).get(at);
            self.undo.record(|| Record::Meta { slot, tie });
        }
        let head = self.head(slot);
        if head.is_long() {
            let long = self.longs.get_mut(head.addresses[0]);
            let tie = long.ties().get(at);
            return long.put(at, Tie { meta: tie.meta & !mask | bits & mask, ..tie });
        }
        assert!(head.is_owned() && at < head.length.into(), "there is such a tie");
        let room = usize::from(head.room);
        let block = self.lists.block_mut(head.addresses[0], block_words(room));
        block[0] ^= change_of_crc([replace_meta(block, room, at, mask, bits)]);
    }

    /// The size of a slot's block in the arena of lists, if it has one.
    #[inline(always)]
    pub(super) fn list_words(head: &Head) -> Option<usize> {
        match (head.room, head.is_owned()) {
            (0 | LONG, _) => None,
            (room, true) => Some(block_words(room.into())),
            (room, false) => Some(1 + usize::from(room)),
        }
    }

    #[inline(always)]
    fn check_block(&self, slot: Slot, head: &Head) {
        if let Some(words) = Self::list_words(head) {
            let block = &self.lists.from(head.addresses[0])[..words];
            ensure_parity(crc_of_words(slot, &block[1..]) == block[0]);
        }
    }

    /// Leaves a slot with no list of either kind.
    pub(super) fn drop_list(&mut self, slot: Slot) {
        let head = *self.head(slot).check();
        if head.is_long() {
            self.longs.take(head.addresses[0]);
        } else if let Some(words) = Self::list_words(&head) {
            self.lists.give(head.addresses[0], words);
        }
        let activity = if head.is_owned() { head.addresses[1] } else { 0 };
        self.edit_head(slot, |head| (head.addresses, head.length, head.room, head.degrees) = ([0, activity], 0, 0, 0));
    }

    #[cold]
    pub(super) fn make_long(&mut self, slot: Slot, long: LongList) {
        self.drop_list(slot);
        let number = self.longs.add(long);
        self.edit_head(slot, |head| (head.addresses[0], head.room) = (number, LONG));
    }

    /// Gives a short list to a vertex that has none.
    fn write_block(&mut self, slot: Slot, ties: impl ExactSizeIterator<Item = Tie>, degrees: Degrees) {
        let (length, room) = (ties.len(), room_for(ties.len()));
        if length == 0 {
            return;
        }
        let address = self.lists.take(block_words(room));
        let block = self.lists.block_mut(address, block_words(room));
        let (others, rest) = block[HEADER_WORDS..].split_at_mut(room);
        let (made, metas) = rest.split_at_mut(room);
        for (((other, made), meta), tie) in others.iter_mut().zip(made).zip(cast_slice_mut(metas)).zip(ties) {
            (*other, *made, *meta) = (tie.other, tie.made, tie.meta);
        }
        block[0] = crc_of_words(slot, &block[1..]);
        self.edit_head(slot, |head| {
            (head.addresses[0], head.length, head.room) = (address, length as u8, room as u8);
            head.degrees = degrees.packed();
        });
    }

    /// Moves a short list to a block with another room.
    #[inline(never)]
    fn move_block(&mut self, slot: Slot, room: usize) {
        self.check(slot);
        let head = *self.head(slot);
        let (from, old_room, length) = (head.addresses[0], u32::from(head.room), usize::from(head.length));
        let mut to = 0;
        if room > 0 {
            to = self.lists.take(block_words(room));
            let [old_made, made] = [from + old_room, to + room as u32].map(|it| it + HEADER_WORDS as u32);
            self.lists.copy(from, to, HEADER_WORDS + length);
            self.lists.copy(old_made, made, length);
            self.lists.copy(old_made + old_room, made + room as u32, length.div_ceil(2));
            let block = self.lists.block_mut(to, block_words(room));
            block[0] = crc_of_words(slot, &block[1..]);
        }
        self.lists.give(from, block_words(old_room as usize));
        self.edit_head(slot, |head| (head.addresses[0], head.room) = (to, room as u8));
    }
}

#[inline(always)]
pub(super) fn crc_of_words(seed: u32, words: &[u32]) -> u32 {
    crc(seed, cast_slice(words))
}

/// Returns the bits that have changed, and how many words follow.
#[inline(always)]
pub(super) fn replace_word(block: &mut [u32], index: usize, word: u32) -> (u32, usize) {
    (std::mem::replace(&mut block[index], word) ^ word, block.len() - 1 - index)
}

#[inline(always)]
fn replace_meta(block: &mut [u32], room: usize, at: usize, mask: u16, bits: u16) -> (u32, usize) {
    let (index, shift) = (HEADER_WORDS + 2 * room + at / 2, 16 * (at % 2));
    replace_word(block, index, block[index] & !(u32::from(mask) << shift) | u32::from(bits & mask) << shift)
}
