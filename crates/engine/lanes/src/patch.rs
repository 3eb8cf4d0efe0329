//! Keeping a block's CRC as single words of it change, without reading the others.
//!
//! A CRC is linear, so it changes by the CRC of the difference followed by as many zeros as there are words after it. That
//! is one carry-less multiplication. A block that has been damaged stays unlike its CRC, whatever is written to it.

/// No word has more than this many after it in its block.
pub(crate) const DISTANCE_MAX: usize = 640;
const CASTAGNOLI: u32 = 0x82F6_3B78;

/// For each distance, x^(32 × distance − 1) modulo the polynomial, with its bits in the CRC's order. A product in that
/// order has one more factor of x.
static POWERS: [u32; DISTANCE_MAX] = {
    let mut powers = [0; DISTANCE_MAX];
    let (mut power, mut bit) = ((CASTAGNOLI ^ 1 << 31) << 1 | 1, 0);
    while bit < 32 * DISTANCE_MAX {
        if bit % 32 == 0 {
            powers[bit / 32] = power;
        }
        power = (power >> 1) ^ ((power & 1) * CASTAGNOLI);
        bit += 1;
    }
    powers
};

/// How a CRC changes, given the bits that have changed in some words, each with the number of words after it.
#[inline(always)]
pub(crate) fn change_of_crc<const N: usize>(differences: [(u32, usize); N]) -> u32 {
    let factors = differences.map(|(bits, distance)| [bits, POWERS[distance]]);
    crate::crc(0, &by_instruction(factors).unwrap_or_else(|| by_shifts(factors)).to_le_bytes())
}

/// The sum of some carry-less products.
fn by_shifts<const N: usize>(factors: [[u32; 2]; N]) -> u64 {
    let mut sum = 0;
    for [mut bits, power] in factors {
        while bits != 0 {
            sum ^= u64::from(power) << bits.trailing_zeros();
            bits &= bits - 1;
        }
    }
    sum
}

/// The instruction is written out, since its intrinsic is not inlined into code for every x86-64 processor.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[allow(unsafe_code)]
fn by_instruction<const N: usize>(factors: [[u32; 2]; N]) -> Option<u64> {
    if !std::arch::is_x86_feature_detected!("pclmulqdq") {
        std::hint::cold_path();
        return None;
    }
    let mut sum = 0;
    for [bits, power] in factors {
        let mut product = u64::from(bits);
        // SAFETY: the processor has the instruction, which touches only these two registers.
        unsafe {
            std::arch::asm!(
                "pclmulqdq {}, {}, 0",
                inout(xmm_reg) product,
                in(xmm_reg) u64::from(power),
                options(pure, nomem, nostack, preserves_flags),
            );
        }
        sum ^= product;
    }
    Some(sum)
}

#[cfg(target_arch = "aarch64")]
#[inline(always)]
#[allow(unsafe_code)]
fn by_instruction<const N: usize>(factors: [[u32; 2]; N]) -> Option<u64> {
    #[target_feature(enable = "neon,aes")]
    fn sum<const N: usize>(factors: [[u32; 2]; N]) -> u64 {
        factors
            .iter()
            .fold(0, |sum, &[bits, power]| sum ^ std::arch::aarch64::vmull_p64(bits.into(), power.into()) as u64)
    }
    // SAFETY: the processor has the instruction, which comes with those for AES.
    std::arch::is_aarch64_feature_detected!("aes").then(|| unsafe { sum(factors) })
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
#[inline(always)]
fn by_instruction<const N: usize>(_factors: [[u32; 2]; N]) -> Option<u64> {
    None
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_patched_crc_is_that_of_the_new_words(
            mut words in prop::collection::vec(any::<u32>(), 1..=DISTANCE_MAX),
            changes: [(u32, prop::sample::Index); 2],
        ) {
            let before = crate::crc(7, bytemuck::cast_slice(&words));
            let differences = changes.map(|(bits, at)| {
                *at.get_mut(&mut words) ^= bits;
                (bits, words.len() - 1 - at.index(words.len()))
            });
            prop_assert_eq!(before ^ change_of_crc(differences), crate::crc(7, bytemuck::cast_slice(&words)));
            let factors = differences.map(|(bits, distance)| [bits, POWERS[distance]]);
            prop_assert!(by_instruction(factors).is_none_or(|sum| sum == by_shifts(factors)));
        }
    }
}
