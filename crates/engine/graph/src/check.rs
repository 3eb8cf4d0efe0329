//! The codes by which containers notice that their memory has changed. In none of them do two changed bits cancel.
//!
//! All are linear: zeros have a check of zero, and the check of an exclusive or is the exclusive or of the checks.
//!
//! | Code | Bits | Data | Changed bits that are always noticed, those of the check included |
//! |---|---|---|---|
//! | Extended Hamming, [`of_word`] | 8 | Up to 15 bytes | 3 |
//! | Half of CRC-32C, [`half_crc`] | 16 | Up to 48 bytes | 2 |
//! | CRC-32C, [`crc`] | 32 | Up to 255 MiB | 3 |

use std::hash::Hasher;

use bytemuck::{Pod, bytes_of};

/// The most bytes that an extended Hamming code of eight bits covers.
pub(crate) const HAMMING_BYTES_MAX: usize = 15;

/// A part of a CRC has no distance of its own. Of the 17 runs of 16 bits, the one from this bit up covers most data.
const HALF_SHIFT: u32 = 14;
const HALF_BYTES_MAX: usize = 48;

const WORD_BYTES: usize = size_of::<u64>();
const CASTAGNOLI: u32 = 0x82F6_3B78;

/// The check of each single bit: the bytes that have three, five or seven bits set. They rise, so a narrow number has a
/// narrow check.
const HAMMING_COLUMNS: [u8; 8 * HAMMING_BYTES_MAX] = {
    let mut columns = [0; 8 * HAMMING_BYTES_MAX];
    let mut count = 0;
    let mut byte = 0_u8;
    while count < columns.len() {
        byte += 1;
        if matches!(byte.count_ones(), 3 | 5 | 7) {
            columns[count] = byte;
            count += 1;
        }
    }
    columns
};

/// The check of each byte at each position.
static HAMMING_TABLES: [[u8; 256]; HAMMING_BYTES_MAX] = {
    let mut tables = [[0; 256]; HAMMING_BYTES_MAX];
    let mut position = 0;
    while position < HAMMING_BYTES_MAX {
        let mut byte = 1_usize;
        while byte < 256 {
            let lowest = HAMMING_COLUMNS[8 * position + byte.trailing_zeros() as usize];
            tables[position][byte] = tables[position][byte & (byte - 1)] ^ lowest;
            byte += 1;
        }
        position += 1;
    }
    tables
};

static CRC_TABLE: [u32; 256] = {
    let mut table = [0; 256];
    let mut byte = 0;
    while byte < 256 {
        let mut crc = byte as u32;
        let mut bit = 0;
        while bit < 8 {
            crc = (crc >> 1) ^ ((crc & 1) * CASTAGNOLI);
            bit += 1;
        }
        table[byte] = crc;
        byte += 1;
    }
    table
};

#[inline(always)]
pub(crate) fn hamming(bytes: &[u8]) -> u8 {
    bytes.iter().enumerate().fold(0, |check, (position, &byte)| check ^ HAMMING_TABLES[position][usize::from(byte)])
}

/// A byte for a word.
#[inline(always)]
pub fn of_word(word: u64) -> u8 {
    hamming(&word.to_le_bytes())
}

/// Sixteen bits for up to 48 bytes.
#[inline(always)]
pub fn half_crc(bytes: &[u8]) -> u16 {
    assert!(bytes.len() <= HALF_BYTES_MAX);
    (crc(0, bytes) >> HALF_SHIFT) as u16
}

/// The shortest cheap check of a type: 8 bits for a word, 16 for up to 48 bytes, and 32 beyond.
#[inline(always)]
pub fn of_item<T: Pod>(item: &T) -> u32 {
    if size_of::<T>() <= WORD_BYTES {
        hamming(bytes_of(item)).into()
    } else if size_of::<T>() <= HALF_BYTES_MAX {
        half_crc(bytes_of(item)).into()
    } else {
        crc(0, bytes_of(item))
    }
}

/// How many bits [`of_item`] can have, for items in which only the bits of `mask` can be set.
pub fn width<T: Pod>(mask: &T) -> usize {
    let bytes = bytes_of(mask);
    match bytes.iter().rposition(|&byte| byte != 0) {
        None => 0,
        Some(last) if bytes.len() <= WORD_BYTES => {
            HAMMING_COLUMNS[8 * last + bytes[last].ilog2() as usize].ilog2() as usize + 1
        }
        Some(_) if bytes.len() <= HALF_BYTES_MAX => 16,
        Some(_) => 32,
    }
}

/// CRC-32C without its inversions, at a cycle or three for eight bytes. `seed` is the CRC of what came before, or zero.
///
/// ```
/// use tidewater_graph::check::crc;
/// assert_eq!(crc(crc(0, b"tide"), b"water"), crc(0, b"tidewater"));
/// ```
#[inline(always)]
pub fn crc(seed: u32, bytes: &[u8]) -> u32 {
    crc_by_instruction(seed, bytes).unwrap_or_else(|| crc_by_table(seed, bytes))
}

/// The [`crc`] of whatever is hashed into it, for settings that are compared once in each superstep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CrcHasher(u32);

impl Hasher for CrcHasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.0 = crc(self.0, bytes);
    }

    fn finish(&self) -> u64 {
        self.0.into()
    }
}

#[inline(always)]
fn crc_by_table(seed: u32, bytes: &[u8]) -> u32 {
    bytes.iter().fold(seed, |crc, &byte| crc >> 8 ^ CRC_TABLE[usize::from(crc as u8 ^ byte)])
}

/// The instruction is written out, since its intrinsic is not inlined into code for every x86-64 processor, and
/// libraries choose theirs in a call. For a short list, a call costs more than the check.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[allow(unsafe_code)]
fn crc_by_instruction(seed: u32, bytes: &[u8]) -> Option<u32> {
    use std::arch::asm;

    if !std::arch::is_x86_feature_detected!("sse4.2") {
        std::hint::cold_path();
        return None;
    }
    let (words, rest) = bytes.as_chunks();
    let mut crc = u64::from(seed);
    let mut add = |&word: &[u8; 8]| {
        let word = u64::from_le_bytes(word);
        // SAFETY: the processor has the instruction, which touches only these two registers.
        unsafe { asm!("crc32 {}, {}", inout(reg) crc, in(reg) word, options(pure, nomem, nostack, preserves_flags)) };
    };
    // The compiler unrolls no loop with assembly in it, unless it knows the length.
    let (fours, others) = words.as_chunks::<4>();
    for [first, second, third, fourth] in fours {
        add(first);
        add(second);
        add(third);
        add(fourth);
    }
    for word in others {
        add(word);
    }
    for &byte in rest {
        // SAFETY: as above.
        unsafe {
            asm!("crc32 {:e}, {}", inout(reg) crc, in(reg_byte) byte, options(pure, nomem, nostack, preserves_flags));
        }
    }
    Some(crc as u32)
}

#[cfg(target_arch = "aarch64")]
#[inline(always)]
#[allow(unsafe_code)]
fn crc_by_instruction(seed: u32, bytes: &[u8]) -> Option<u32> {
    use std::arch::aarch64::{__crc32cb, __crc32cd};

    #[target_feature(enable = "crc")]
    fn crc(seed: u32, bytes: &[u8]) -> u32 {
        let (words, rest) = bytes.as_chunks();
        let crc = words.iter().fold(seed, |crc, &word| __crc32cd(crc, u64::from_le_bytes(word)));
        rest.iter().fold(crc, |crc, &byte| __crc32cb(crc, byte))
    }
    // SAFETY: the processor has the instructions.
    std::arch::is_aarch64_feature_detected!("crc").then(|| unsafe { crc(seed, bytes) })
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
#[inline(always)]
fn crc_by_instruction(_seed: u32, _bytes: &[u8]) -> Option<u32> {
    None
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::parity::tests::flip;

    /// What each single bit, of the data or of the check, changes in the comparison. In a linear code, no two bits cancel
    /// if these all differ and none is zero, and no three if each also has an odd number of bits set.
    fn assert_distance(of_data: impl Iterator<Item = u32>, check_bits: usize, noticed_bits: usize) {
        let mut seen = BTreeSet::from([0]);
        for column in of_data.chain((0..check_bits).map(|bit| 1 << bit)) {
            assert!(u64::from(column) >> check_bits == 0 && seen.insert(column));
            assert!(noticed_bits < 3 || column.count_ones() % 2 == 1);
        }
    }

    fn single_bits<const BYTES: usize>() -> impl Iterator<Item = [u8; BYTES]> {
        (0..8 * BYTES).map(|bit| {
            let mut bytes = [0; BYTES];
            flip(&mut bytes, bit);
            bytes
        })
    }

    #[test]
    fn no_three_bits_cancel_in_a_number_of_any_width_or_in_fifteen_bytes() {
        assert_distance(single_bits::<HAMMING_BYTES_MAX>().map(|bytes| hamming(&bytes).into()), 8, 3);
        for bits in 1..=64 {
            assert_distance((0..bits).map(|bit| of_item(&(1_u64 << bit))), width(&(u64::MAX >> (64 - bits))), 3);
        }
    }

    /// Leading zeros do not change a CRC, so the longest item stands for all shorter ones.
    #[test]
    fn no_two_bits_cancel_in_the_longest_item_that_has_half_a_crc() {
        assert_distance(single_bits::<HALF_BYTES_MAX>().map(|item| of_item(&item)), width(&[1_u8; HALF_BYTES_MAX]), 2);
        assert_distance(single_bits::<49>().map(|item| of_item(&item)), width(&[1_u8; 49]), 3);
    }

    /// Two bits cancel only if they lie a multiple of the polynomial's period apart. Moving a bit by 2^31 places is the
    /// same as moving it by one, and 2^31 - 1 is prime, so that is the period.
    #[test]
    fn no_three_bits_cancel_in_a_whole_crc() {
        let of_last_byte = (0..8).map(|bit| crc(0, &[1 << bit]));
        let earlier = |column| std::iter::successors(Some(column), |&column| Some(crc(column, &[0]))).take(1 << 14);
        assert_distance(of_last_byte.flat_map(earlier), 32, 3);

        let by_one: [u32; 32] = std::array::from_fn(|bit| if bit == 0 { CASTAGNOLI } else { 1 << (bit - 1) });
        let twice = |shift: [u32; 32]| {
            shift.map(|moved| (0..32).filter(|bit| moved >> bit & 1 == 1).fold(0, |sum, bit| sum ^ shift[bit]))
        };
        assert_eq!((0..31).fold(by_one, |shift, _| twice(shift)), by_one);
    }

    #[test]
    fn the_crc_is_the_published_one() {
        assert_eq!(!crc(!0, b"123456789"), 0xE306_9283);
    }

    proptest! {
        #[test]
        fn the_codes_are_linear_and_the_table_equals_the_instruction(
            seed: u32,
            pairs in prop::collection::vec(any::<(u8, u8)>(), 0..50),
        ) {
            let both = Vec::from_iter(pairs.iter().map(|(first, second)| first ^ second));
            let (first, second): (Vec<u8>, Vec<u8>) = pairs.into_iter().unzip();
            prop_assert_eq!(crc(seed, &first), crc_by_table(seed, &first));
            prop_assert_eq!(crc(0, &first) ^ crc(0, &second), crc(0, &both));
            let short = |bytes: &[u8]| hamming(&bytes[..bytes.len().min(HAMMING_BYTES_MAX)]);
            prop_assert_eq!(short(&first) ^ short(&second), short(&both));
        }
    }
}
