//! Taking eight ties apart at once.

use crate::Tie;
#[cfg(target_arch = "x86_64")]
pub(crate) use by_vectors::{equal_bytes, equal_words, split};
#[cfg(not(target_arch = "x86_64"))]
pub(crate) use one_by_one::{equal_bytes, equal_words, split};

/// Up to eight ties. Those that are [loud](Tie::LOUD) or have heavy weights are left out, and have zeros in their places.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Eight {
    pub made: [i16; 8],
    pub received: [i16; 8],
    pub common: [i16; 8],
    /// A bit for each that is left out.
    pub loud: u32,
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod by_vectors {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::*;
    use crate::tie::{MINUTE_BITS, RECEIVED_MAX, RECEIVED_SHIFT};

    /// Only the first `count` ties are in use, or all if that is more.
    #[inline(always)]
    pub(crate) fn split(made: &[u32; 8], metas: &[u16; 8], count: usize, is_windowed: bool) -> Eight {
        const { assert!(Tie::LOUD == 1 << 15) };
        let ([low, high], metas): ([__m128i; 2], __m128i) = (cast(*made), cast(*metas));
        // SAFETY: every x86-64 processor has SSE2, and these touch only registers.
        unsafe {
            let used = _mm_cmpgt_epi16(_mm_set1_epi16(count.min(8) as i16), cast([0_i16, 1, 2, 3, 4, 5, 6, 7]));
            let sum = |ticks| {
                let nibbles = _mm_set1_epi8(15);
                let bytes =
                    _mm_add_epi8(_mm_and_si128(ticks, nibbles), _mm_and_si128(_mm_srli_epi16::<4>(ticks), nibbles));
                _mm_madd_epi16(_mm_srli_epi16::<8>(_mm_mullo_epi16(bytes, _mm_set1_epi16(0x0101))), _mm_set1_epi16(1))
            };
            let weight = |made| if is_windowed { sum(made) } else { _mm_srli_epi32::<{ MINUTE_BITS as i32 }>(made) };
            let heavy = _mm_cmpeq_epi16(_mm_packs_epi32(low, high), _mm_set1_epi16(-1));
            let loud = _mm_and_si128(used, _mm_or_si128(_mm_srai_epi16::<15>(metas), heavy));
            let quiet = _mm_andnot_si128(loud, used);
            let metas = _mm_and_si128(metas, quiet);
            let received = _mm_srli_epi16::<{ RECEIVED_SHIFT as i32 }>(metas);
            Eight {
                made: cast(_mm_and_si128(_mm_packs_epi32(weight(low), weight(high)), quiet)),
                received: cast(_mm_and_si128(received, _mm_set1_epi16(RECEIVED_MAX as i16))),
                common: cast(_mm_and_si128(metas, _mm_set1_epi16(0xFF))),
                loud: _mm_movemask_epi8(_mm_packs_epi16(loud, _mm_setzero_si128())) as u32,
            }
        }
    }

    /// A bit for each of some bytes that is this one.
    #[inline(always)]
    pub(crate) fn equal_bytes(bytes: [u8; 16], byte: u8) -> u32 {
        // SAFETY: as above.
        unsafe { _mm_movemask_epi8(_mm_cmpeq_epi8(cast(bytes), _mm_set1_epi8(byte as i8))) as u32 }
    }

    /// The same for words.
    #[inline(always)]
    pub(crate) fn equal_words(words: &[u32; 8], word: u32) -> u32 {
        // SAFETY: as above.
        unsafe {
            let [low, high] =
                cast::<_, [__m128i; 2]>(*words).map(|it| _mm_cmpeq_epi32(it, _mm_set1_epi32(word as i32)));
            _mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(low, high), _mm_setzero_si128())) as u32
        }
    }
}

#[cfg(any(test, not(target_arch = "x86_64")))]
mod one_by_one {
    use super::*;

    #[inline(always)]
    pub(crate) fn split(made: &[u32; 8], metas: &[u16; 8], count: usize, is_windowed: bool) -> Eight {
        let mut eight = Eight::default();
        for place in 0..8 {
            let tie = Tie { other: 0, made: made[place], meta: metas[place] };
            let (is_used, is_loud) = (place < count, tie.has(Tie::LOUD) | tie.is_heavy());
            let (weights, factor) = (tie.light_weights(is_windowed), i16::from(is_used & !is_loud));
            eight.made[place] = weights.made as i16 * factor;
            eight.received[place] = weights.received as i16 * factor;
            eight.common[place] = i16::from(tie.common()) * factor;
            eight.loud |= u32::from(is_used & is_loud) << place;
        }
        eight
    }

    #[inline(always)]
    pub(crate) fn equal_bytes(bytes: [u8; 16], byte: u8) -> u32 {
        bytes.iter().rfold(0, |bits, &it| bits << 1 | u32::from(it == byte))
    }

    #[inline(always)]
    pub(crate) fn equal_words(words: &[u32; 8], word: u32) -> u32 {
        words.iter().rfold(0, |bits, &it| bits << 1 | u32::from(it == word))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_processor_takes_ties_apart_alike(
            made in prop::array::uniform8(prop_oneof![any::<u32>(), 0..3_u32, u32::MAX - 2.., Just(0xFFFF)]),
            metas: [u16; 8],
            count in 0..12_usize,
            is_windowed: bool,
            bytes in prop::array::uniform16(0..3_u8),
        ) {
            prop_assert_eq!(split(&made, &metas, count, is_windowed), one_by_one::split(&made, &metas, count, is_windowed));
            prop_assert_eq!(equal_bytes(bytes, 1), one_by_one::equal_bytes(bytes, 1));
            prop_assert_eq!(equal_words(&made, made[3]), one_by_one::equal_words(&made, made[3]));
        }
    }
}
