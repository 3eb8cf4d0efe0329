//! The reverse of the cut edges: for each mirror, the owned vertices that are tied to it.
//!
//! This is how a change to a mirror's value finds the vertices that read it. Most mirrors have one or two, which fit in
//! the head. More are a block of a CRC and their slots, and hundreds are a long list of ties without calls.

use super::lists::{LONG_MIN, crc_of_words, is_too_roomy, replace_word, room_for};
use super::{Lane, Record};
use crate::long::LongList;
use crate::patch::change_of_crc;
use crate::{Degrees, Head, Slot, Tie};

const IN_HEAD_MAX: usize = 2;

impl Lane {
    /// The owned vertices that are tied to a mirror, in no particular order. Any other slot has none.
    #[inline(always)]
    pub fn tied(&self, mirror: Slot) -> &[Slot] {
        let head = self.head(mirror);
        if head.is_owned() {
            &[]
        } else if head.room == 0 {
            &head.addresses[..head.length.into()]
        } else if head.is_long() {
            self.longs.get(head.addresses[0]).ties().others()
        } else {
            &self.lists.from(head.addresses[0])[1..=head.length.into()]
        }
    }

    /// Adds one that is not among them.
    #[inline]
    pub fn add_tied(&mut self, mirror: Slot, owned: Slot) {
        let head = *self.head(mirror);
        let length = usize::from(head.length);
        assert!(head.is_used() && !head.is_owned(), "only a mirror has such a list");
        debug_assert!(head.is_long() || !self.tied(mirror).contains(&owned));
        self.undo.record(|| Record::Link { mirror, owned, was_tied: false });
        if head.is_long() {
            self.longs.resize(head.addresses[0], |long| long.push(without_calls(owned)));
        } else if length < usize::from(head.room).max(IN_HEAD_MAX) {
            self.put_tied(mirror, length, owned);
            self.edit_head(mirror, |head| head.length += 1);
        } else {
            self.check(mirror);
            self.write_tied(mirror, &[self.tied(mirror), &[owned]].concat());
        }
    }

    /// Removes one. Returns whether it was among them.
    #[inline]
    pub fn remove_tied(&mut self, mirror: Slot, owned: Slot) -> bool {
        let head = *self.head(mirror);
        if head.is_long() && !head.is_owned() {
            let Some(at) = self.longs.get(head.addresses[0]).find(owned) else { return false };
            self.longs.resize(head.addresses[0], |long| long.remove(at));
        } else {
            let tied = self.tied(mirror);
            let Some(at) = tied.iter().position(|&it| it == owned) else { return false };
            self.put_tied(mirror, at, tied[tied.len() - 1]);
            self.edit_head(mirror, |head| head.length -= 1);
        }
        self.undo.record(|| Record::Link { mirror, owned, was_tied: true });
        let length = self.tied(mirror).len();
        if if head.is_long() { length <= LONG_MIN } else { head.room > 0 && is_too_roomy(length, head.room.into()) } {
            self.check(mirror);
            self.write_tied(mirror, &Vec::from(self.tied(mirror)));
        }
        true
    }

    /// Replaces them all.
    pub fn set_tied(&mut self, mirror: Slot, tied: &[Slot]) {
        assert!(self.head(mirror).is_used() && !self.head(mirror).is_owned(), "only a mirror has such a list");
        self.record_tied(mirror);
        self.write_tied(mirror, tied);
    }

    /// Leaves a mirror without a list.
    pub(super) fn drop_tied(&mut self, mirror: Slot) {
        if !self.tied(mirror).is_empty() {
            self.record_tied(mirror);
        }
        self.drop_list(mirror);
    }

    fn write_tied(&mut self, mirror: Slot, tied: &[Slot]) {
        if tied.len() > Head::SHORT_MAX {
            return self.make_long(mirror, LongList::of(tied.iter().copied().map(without_calls), Degrees::default()));
        }
        self.drop_list(mirror);
        let (mut addresses, mut room) = ([0; IN_HEAD_MAX], 0);
        if tied.len() <= IN_HEAD_MAX {
            addresses[..tied.len()].copy_from_slice(tied);
        } else {
            room = room_for(tied.len());
            addresses[0] = self.lists.take(1 + room);
            let block = self.lists.block_mut(addresses[0], 1 + room);
            block[1..=tied.len()].copy_from_slice(tied);
            block[0] = crc_of_words(mirror, &block[1..]);
        }
        self.edit_head(mirror, |head| {
            (head.addresses, head.length, head.room) = (addresses, tied.len() as u8, room as u8)
        });
    }

    #[inline]
    fn put_tied(&mut self, mirror: Slot, at: usize, owned: Slot) {
        let head = self.head(mirror);
        if head.room == 0 {
            return self.edit_head(mirror, |head| head.addresses[at] = owned);
        }
        let block = self.lists.block_mut(head.addresses[0], 1 + usize::from(head.room));
        block[0] ^= change_of_crc([replace_word(block, 1 + at, owned)]);
    }
}

fn without_calls(other: Slot) -> Tie {
    Tie { other, made: 0, meta: 0 }
}
