//! Plain data as a row of 64-bit words, which is all that the packed layouts know of a program's types.
//!
//! The size of the type is a constant, so these loops are unrolled.

use bytemuck::{Pod, bytes_of, bytes_of_mut};

pub(super) const WORD_BYTES: usize = size_of::<u64>();

/// How many words a type has. The last may be short.
pub(super) const fn count<T>() -> usize {
    size_of::<T>().div_ceil(WORD_BYTES)
}

#[inline(always)]
pub(super) fn word<T: Pod>(item: &T, index: usize) -> u64 {
    let rest = &bytes_of(item)[index * WORD_BYTES..];
    let (length, mut word) = (rest.len().min(WORD_BYTES), [0; WORD_BYTES]);
    word[..length].copy_from_slice(&rest[..length]);
    u64::from_le_bytes(word)
}

/// Asks for each word in turn.
#[inline(always)]
pub(super) fn from_words<T: Pod>(mut word: impl FnMut(usize) -> u64) -> T {
    let mut item = T::zeroed();
    for index in 0..count::<T>() {
        let rest = &mut bytes_of_mut(&mut item)[index * WORD_BYTES..];
        let length = rest.len().min(WORD_BYTES);
        rest[..length].copy_from_slice(&word(index).to_le_bytes()[..length]);
    }
    item
}

/// The bits in which two items differ.
#[inline(always)]
pub(super) fn difference<T: Pod>(first: &T, second: &T) -> T {
    from_words(|index| word(first, index) ^ word(second, index))
}

/// How many bits a word has, up to its highest one.
#[inline(always)]
pub(super) fn width(word: u64) -> u32 {
    u64::BITS - word.leading_zeros()
}
