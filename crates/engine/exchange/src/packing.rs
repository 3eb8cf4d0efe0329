//! Leaving out of a message the bytes that its receiver can do without.
//!
//! In a large cluster most messages have only a few items, so there is no room for a table of what they share. Instead
//! each word of eight bytes has a *code* of four bits, which says how it is made from the few bytes that are sent of it.
//! Every byte of two codes is followed by the bytes of those two words.

use tidewater_model::format::FormatError;

const WORD_BYTES: usize = size_of::<u64>();
const ITEM_WORDS_MAX: usize = (u8::MAX as usize).div_ceil(WORD_BYTES);
const MALFORMED: FormatError = FormatError::Malformed("message");

/// A code below this is the number of bytes of the word itself. From here up, it counts the bytes of its difference
/// (exclusive or) from the same word of the item before.
const DIFFERENCE: usize = WORD_BYTES + 1;
/// The word is the one before it in its item, as when a vertex has its own id for a label. An item's first word has none
/// before it, so there this fills the last byte of codes.
const AGAIN: usize = 15;

/// `None` if the body is not made of such items.
pub(super) fn pack(body: &[u8], item_bytes: u8) -> Option<Vec<u8>> {
    let item_bytes = usize::from(item_bytes);
    if body.is_empty() || !body.len().is_multiple_of(item_bytes) {
        return None;
    }
    let words = item_bytes.div_ceil(WORD_BYTES);
    let mut packed = Vec::with_capacity(body.len() * 2 / 3 + 2 * WORD_BYTES);
    // Where the last byte of codes is, if it has room for another.
    let mut half_full = None;
    let mut previous = [0; ITEM_WORDS_MAX];
    for start in (0..body.len()).step_by(item_bytes) {
        let mut last = 0;
        for (index, above) in previous[..words].iter_mut().enumerate() {
            let word = read(&body[start + index * WORD_BYTES..], WORD_BYTES.min(item_bytes - index * WORD_BYTES));
            let difference = word ^ *above;
            let (code, sent) = if word == last && word != 0 {
                (AGAIN, 0)
            } else if length(difference) < length(word).min(AGAIN - DIFFERENCE) {
                (DIFFERENCE + length(difference), difference)
            } else {
                (length(word), word)
            };
            match half_full.take() {
                Some(position) => packed[position] ^= ((AGAIN ^ code) << 4) as u8,
                None => {
                    half_full = Some(packed.len());
                    packed.push((AGAIN << 4 | code) as u8);
                }
            }
            write(&mut packed, sent, length(sent));
            *above = word;
            last = word;
        }
    }
    Some(packed)
}

/// The inverse of [`pack`].
pub(super) fn unpack(mut packed: &[u8], item_bytes: u8) -> Result<Vec<u8>, FormatError> {
    let item_bytes = usize::from(item_bytes);
    let words = item_bytes.div_ceil(WORD_BYTES);
    let mut body = Vec::with_capacity(packed.len() * 2 + WORD_BYTES);
    let mut item = [0; ITEM_WORDS_MAX];
    let mut index = 0;
    while let Some(&codes) = packed.split_off_first() {
        for code in [codes & 0xf, codes >> 4].map(usize::from) {
            let (base, sent_bytes) = match code {
                AGAIN if index == 0 => return if packed.is_empty() { Ok(body) } else { Err(MALFORMED) },
                AGAIN => (item[index - 1], 0),
                DIFFERENCE.. => (item[index], code - DIFFERENCE),
                _ => (0, code),
            };
            item[index] = base ^ read(packed, sent_bytes);
            packed = packed.get(sent_bytes..).ok_or(MALFORMED)?;
            write(&mut body, item[index], WORD_BYTES.min(item_bytes - index * WORD_BYTES));
            index = if index + 1 < words { index + 1 } else { 0 };
        }
    }
    if index == 0 { Ok(body) } else { Err(MALFORMED) }
}

/// How many bytes a word has, without its leading zeros.
#[inline]
fn length(word: u64) -> usize {
    WORD_BYTES - word.leading_zeros() as usize / 8
}

/// Reads a whole word and drops some of it, which is quicker than copying so many bytes.
#[inline]
fn read(bytes: &[u8], count: usize) -> u64 {
    let near_the_end = || bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    bytes.first_chunk().map_or_else(near_the_end, |&word| u64::from_le_bytes(word))
        & ((1_u128 << (8 * count)) - 1) as u64
}

#[inline]
fn write(bytes: &mut Vec<u8>, word: u64, count: usize) {
    bytes.extend_from_slice(&word.to_le_bytes());
    bytes.truncate(bytes.len() - WORD_BYTES + count);
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn what_is_packed_comes_back_and_no_part_of_it_passes_for_the_whole(
            item_bytes in prop_oneof![1..40_u8, Just(u8::MAX)],
            mut body in prop_oneof![Just(0), Just(7)]
                .prop_flat_map(|usual| vec(prop_oneof![8 => Just(usual), 1 => any::<u8>()], 255..2000)),
            cut: prop::sample::Index,
        ) {
            body.truncate(body.len() - body.len() % usize::from(item_bytes));
            let packed = pack(&body, item_bytes).unwrap();
            let part = &packed[..cut.index(packed.len())];
            prop_assert!(unpack(part, item_bytes).ok().is_none_or(|part| part.len() < body.len()));
            prop_assert_eq!(unpack(&packed, item_bytes), Ok(body));
        }

        #[test]
        fn garbage_yields_little_or_nothing(item_bytes: u8, garbage in vec(any::<u8>(), 0..100)) {
            let length = unpack(&garbage, item_bytes).map_or(0, |body| body.len());
            prop_assert!(length <= garbage.len() * 2 * WORD_BYTES);
        }
    }

    #[test]
    fn phone_numbers_lose_their_shared_digits_and_odd_lengths_are_left_alone() {
        let numbers = Vec::from_iter((0..1000_u64).flat_map(|index| (447_700_000_000 + index * 99_991).to_le_bytes()));
        assert!(pack(&numbers, 8).unwrap().len() < 4 * 1000);
        assert_eq!([0, 3].map(|item_bytes| pack(&numbers, item_bytes)), [None, None]);
    }

    #[test]
    fn a_label_that_is_the_vertexs_own_id_or_the_last_items_label_takes_only_its_code() {
        let [first, second] = [0x11_2233_4455_u64, 0x66_7788_99aa];
        assert_eq!(pack(bytemuck::bytes_of(&[first, first, second, first]), 16).unwrap().len(), 2 * (1 + 5));
    }
}
