//! One group's members, in few bytes.
//!
//! Each 64-bit word of a member is kept as its difference (exclusive or) from the same word of the member before: a
//! byte for the length, and then the bytes up to the highest that differs. So the key, which every outcome repeats,
//! takes one byte, and the engine need not know where in an outcome it is. A CRC comes last.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{check, ensure_parity, prefetch_all};

use super::words::{WORD_BYTES, from_words, width, word};
use crate::rounds::words;

const CRC_BYTES: usize = size_of::<u32>();

/// A packed list of members. Each call borrows a buffer to work in, where whole words can be read and written.
#[derive(Default)]
pub(super) struct Members(Box<[u8]>);

impl Members {
    /// They are empty only if none were ever packed.
    #[inline]
    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub(super) fn prefetch(&self) {
        prefetch_all(&self.0);
    }

    /// Replaces `members` with these.
    #[inline]
    pub(super) fn unpack<Member: Pod>(&self, members: &mut Vec<Member>, buffer: &mut Vec<u8>) {
        buffer.clear();
        buffer.extend_from_slice(&self.0);
        // Bytes that end in their own CRC have a CRC of zero.
        ensure_parity(check::crc(0, buffer) == 0);
        buffer.extend_from_slice(&[0; WORD_BYTES]);
        members.clear();
        let (mut next, mut member) = (0, Member::zeroed());
        while next + CRC_BYTES < self.0.len() {
            member = from_words(|index| {
                let [length, bytes @ ..]: [u8; 1 + WORD_BYTES] = *buffer[next..].first_chunk().expect("it is padded");
                next += 1 + usize::from(length);
                word(&member, index) ^ u64::from_le_bytes(bytes) & ((1_u128 << (8 * length)) - 1) as u64
            });
            members.push(member);
        }
    }

    /// Replaces these with `members`.
    #[inline]
    pub(super) fn pack<Member: Pod>(&mut self, members: impl ExactSizeIterator<Item = Member>, buffer: &mut Vec<u8>) {
        buffer.resize(members.len() * words::count::<Member>() * (1 + WORD_BYTES) + CRC_BYTES, 0);
        let (mut next, mut previous) = (0, Zeroable::zeroed());
        for member in members {
            for index in 0..words::count::<Member>() {
                let difference = word(&member, index) ^ word::<Member>(&previous, index);
                let length = width(difference).div_ceil(8) as usize;
                let room = &mut buffer[next..next + 1 + WORD_BYTES];
                room[0] = length as u8;
                room[1..].copy_from_slice(&difference.to_le_bytes());
                next += 1 + length;
            }
            previous = member;
        }
        let crc = check::crc(0, &buffer[..next]);
        buffer[next..next + CRC_BYTES].copy_from_slice(&crc.to_le_bytes());
        next += CRC_BYTES;
        if next == self.0.len() {
            self.0.copy_from_slice(&buffer[..next]);
        } else {
            self.0 = buffer[..next].into();
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::rounds::fixture::{flip, is_noticed, one_or_two};

    #[test]
    fn a_word_that_all_members_share_is_kept_once() {
        let mut packed = Members::default();
        packed.pack((1..11_u32).map(|id| [id.into(), u64::MAX]), &mut Vec::new());
        assert_eq!(packed.0.len(), 10 * 3 + 8 + CRC_BYTES);
    }

    #[test]
    fn members_of_which_one_or_two_bits_have_changed_are_not_unpacked() {
        for bits in one_or_two(0..8 * (5 + CRC_BYTES)) {
            let mut packed = Members::default();
            packed.pack([7_u64, 700].into_iter(), &mut Vec::new());
            bits.iter().for_each(|&bit| flip(&mut packed.0, bit));
            assert!(is_noticed(|| packed.unpack::<u64>(&mut Vec::new(), &mut Vec::new())));
        }
    }

    proptest! {
        #[test]
        fn members_come_back_exactly(
            lists in prop::collection::vec(prop::collection::vec(prop::array::uniform22(prop_oneof![3 => Just(0), 1 => any::<u8>()]), 0..5), 1..9),
        ) {
            let (mut packed, mut unpacked, mut buffer) = (Members::default(), Vec::<[u8; 22]>::new(), Vec::new());
            for members in lists {
                packed.pack(members.iter().copied(), &mut buffer);
                packed.unpack(&mut unpacked, &mut buffer);
                prop_assert_eq!(&unpacked, &members);
            }
        }
    }
}
