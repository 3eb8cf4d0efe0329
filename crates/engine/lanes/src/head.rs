//! What every slot has: half a cache line.

use bytemuck::{Pod, Zeroable};
use tidewater_model::{Mark, VertexId};

use crate::{Place, VertexRef, crc, ensure_parity};

/// The bits of a head that the store's users may set. A slot that comes into use has none.
pub mod flag {
    /// Those of the code that applies updates.
    pub const APPLY: [u16; 6] = [1 << 4, 1 << 5, 1 << 6, 1 << 7, 1 << 8, 1 << 9];
    /// Those of the code that runs programs.
    pub const ROUNDS: [u16; 6] = [1 << 10, 1 << 11, 1 << 12, 1 << 13, 1 << 14, 1 << 15];

    pub(crate) const USED: u16 = 1;
    pub(crate) const OWNED: u16 = 2;
    pub(crate) const FLAGGED: u16 = 4;
    pub(crate) const CLEARED: u16 = 8;
    pub(crate) const OF_STORE: u16 = USED | OWNED | FLAGGED | CLEARED;
}

/// In place of the room: the list is a long one, and the first address is its number.
pub(crate) const LONG: u8 = u8::MAX;
/// These 16 bits of a CRC-32C notice any two changed bits in 48 bytes, as the tests of [`crate::check`] show.
const CHECK_SHIFT: u32 = 14;

/// A slot's head. That of a free slot is all zeros. Its methods do not check it; [`Head::check`] does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(32))]
pub struct Head {
    pub(crate) id: VertexId,
    /// Those of a short list, [packed](crate::Degrees::packed).
    pub(crate) degrees: u32,
    /// The length of the note and the activity.
    pub(crate) stored_bytes: u32,
    /// Of the ties and the activity. A mirror has its list in the first, or in both if it is no longer than that.
    pub(crate) addresses: [u32; 2],
    pub(crate) place: Place,
    pub(crate) flags: u16,
    /// Of a short list.
    pub(crate) length: u8,
    pub(crate) room: u8,
    check: u16,
}

impl Head {
    /// The vertex.
    #[inline(always)]
    pub fn id(&self) -> VertexId {
        self.id
    }

    /// Who owns it, or is about to.
    #[inline(always)]
    pub fn place(&self) -> Place {
        self.place
    }

    /// The vertex, as other workers know it.
    #[inline(always)]
    pub fn vertex_ref(&self) -> VertexRef {
        VertexRef { id: self.id, place: self.place }
    }

    /// Whether the slot has a vertex.
    #[inline(always)]
    pub fn is_used(&self) -> bool {
        self.has(flag::USED)
    }

    /// Whether its edges are here. That agrees with its place except while vertices are being handed over.
    #[inline(always)]
    pub fn is_owned(&self) -> bool {
        self.has(flag::OWNED)
    }

    /// Whether it is known fraud.
    #[inline(always)]
    pub fn is_flagged(&self) -> bool {
        self.has(flag::FLAGGED)
    }

    /// Whether it is known to be honest.
    #[inline(always)]
    pub fn is_cleared(&self) -> bool {
        self.has(flag::CLEARED)
    }

    /// An owned vertex's mark.
    #[inline]
    pub fn mark(&self) -> Option<Mark> {
        self.is_flagged().then_some(Mark::Flagged).or(self.is_cleared().then_some(Mark::Cleared))
    }

    /// All its [flags](flag).
    #[inline(always)]
    pub fn flags(&self) -> u16 {
        self.flags
    }

    /// Whether it has any of these flags.
    #[inline(always)]
    pub fn has(&self, flags: u16) -> bool {
        self.flags & flags != 0
    }

    /// Whether its list has outgrown the arena. Only then can it have over [`Head::SHORT_MAX`] ties.
    #[inline(always)]
    pub fn is_long(&self) -> bool {
        self.room == LONG
    }

    /// The most ties that a list has before it is long.
    pub const SHORT_MAX: usize = LONG as usize - 1;

    /// How many ties an owned vertex has, those that are gone included, unless its list is long.
    #[inline(always)]
    pub fn short_length(&self) -> usize {
        self.length.into()
    }

    /// Whether it has an activity or a note.
    #[inline(always)]
    pub fn has_stored(&self) -> bool {
        self.stored_bytes > 0
    }

    /// Panics if it has changed in memory.
    #[inline(always)]
    pub fn check(&self) -> &Self {
        ensure_parity(self.is_whole());
        self
    }

    #[inline(always)]
    pub(crate) fn is_whole(&self) -> bool {
        Self::check_of(bytemuck::cast(*self)) == self.check
    }

    /// Changes the check by the difference, so that earlier damage still shows.
    #[inline(always)]
    pub(crate) fn edit(&mut self, edit: impl FnOnce(&mut Self)) {
        let before: [u64; 4] = bytemuck::cast(*self);
        edit(self);
        let after: [u64; 4] = bytemuck::cast(*self);
        self.check ^= Self::check_of(std::array::from_fn(|word| before[word] ^ after[word]));
    }

    #[inline(always)]
    fn check_of(mut words: [u64; 4]) -> u16 {
        words[3] &= u64::from_ne_bytes([!0, !0, !0, !0, !0, !0, 0, 0]);
        (crc(0, bytemuck::bytes_of(&words)) >> CHECK_SHIFT) as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_or_two_changed_bits_are_noticed_even_after_an_edit() {
        let mut head = Head::default();
        head.edit(|head| (head.id, head.flags, head.length) = (447_700_900_123, flag::USED, 9));
        assert!(head.is_whole());
        for (first, second) in (0..256).flat_map(|first| (first..256).map(move |second| (first, second))) {
            let mut bytes: [u8; 32] = bytemuck::cast(head);
            bytes[first / 8] ^= 1 << (first % 8);
            bytes[second / 8] ^= u8::from(second != first) << (second % 8);
            let mut damaged: Head = bytemuck::cast(bytes);
            damaged.edit(|head| head.degrees = 7);
            assert!(!damaged.is_whole(), "{first}, {second}");
        }
    }
}
