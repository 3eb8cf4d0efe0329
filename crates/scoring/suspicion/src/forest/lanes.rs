//! Many trees at once, each in one lane of a vector register.
//!
//! A shuffle gives every tree the feature that it asks for, and one comparison answers all their questions.

use std::arch::x86_64::{
    __m128i, _mm256_add_epi8, _mm256_broadcastsi128_si256, _mm256_cmpgt_epi8, _mm256_set1_epi8, _mm256_setzero_si256,
    _mm256_shuffle_epi8, _mm256_sub_epi8, _mm256_xor_si256,
};

use bytemuck::{Zeroable, cast};

use super::{DEPTH, LEAVES, Tree};
use crate::features::{self, CONTACT_FEATURES, FEATURES, Features};

const LANES: usize = 32;
/// A shuffle picks from so many bytes.
const CHUNK_FEATURES: usize = 16;
const _: () = assert!(FEATURES.is_multiple_of(CHUNK_FEATURES) && CONTACT_FEATURES.is_multiple_of(CHUNK_FEATURES));
/// In a pick, it asks for nothing. In a number, it turns an unsigned order into the signed one that AVX2 compares by.
const SIGN: u8 = 0x80;

/// Some trees. Only a processor with AVX2 can have one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Lanes {
    /// The features of fields are all 0 for these trees, which is what a tree that picks nothing gets.
    without_fields: Vec<Block<{ CONTACT_FEATURES / CHUNK_FEATURES }>>,
    with_fields: Vec<Block<{ FEATURES / CHUNK_FEATURES }>>,
}

/// Spare lanes have trees whose leaves are all 0.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[repr(C, align(32))]
struct Block<const CHUNKS: usize> {
    /// Which byte of each chunk of the features a tree asks for at each depth.
    picks: [[[u8; LANES]; CHUNKS]; DEPTH],
    thresholds: [[u8; LANES]; DEPTH],
    leaves: [[i16; LEAVES]; LANES],
}

impl Lanes {
    pub(super) fn new(trees: &[Tree]) -> Option<Self> {
        is_x86_feature_detected!("avx2")
            .then(|| Self { without_fields: blocks(trees, false), with_fields: blocks(trees, true) })
    }

    #[inline]
    #[allow(unsafe_code)]
    pub(super) fn points(&self, features: &Features) -> i32 {
        // SAFETY: `Lanes::new` has found that the processor has these instructions.
        unsafe {
            if features::has_fields(features) {
                points(&self.with_fields, features)
            } else {
                points(&self.without_fields, features)
            }
        }
    }
}

fn blocks<const CHUNKS: usize>(trees: &[Tree], has_fields: bool) -> Vec<Block<CHUNKS>> {
    let asked = Vec::from_iter(trees.iter().filter(|tree| tree.audience.includes(has_fields)));
    asked.chunks(LANES).map(Block::new).collect()
}

impl<const CHUNKS: usize> Block<CHUNKS> {
    fn new(trees: &[&Tree]) -> Self {
        let mut block = Self {
            picks: [[[SIGN; LANES]; CHUNKS]; DEPTH],
            thresholds: Default::default(),
            leaves: Default::default(),
        };
        for (lane, tree) in trees.iter().enumerate() {
            block.leaves[lane] = tree.leaves;
            for (depth, split) in tree.splits.iter().enumerate() {
                if let Some(picks) = block.picks[depth].get_mut(usize::from(split.feature) / CHUNK_FEATURES) {
                    picks[lane] = split.feature % CHUNK_FEATURES as u8;
                }
                block.thresholds[depth][lane] = split.threshold ^ SIGN;
            }
        }
        block
    }
}

#[target_feature(enable = "avx2")]
fn points<const CHUNKS: usize>(blocks: &[Block<CHUNKS>], features: &Features) -> i32 {
    let mut chunks = [__m128i::zeroed(); CHUNKS];
    bytemuck::cast_slice_mut(&mut chunks).copy_from_slice(&features[..CHUNKS * CHUNK_FEATURES]);
    let mut sum = 0;
    for block in blocks {
        let mut leaves = _mm256_setzero_si256();
        for (picks, thresholds) in block.picks.iter().zip(&block.thresholds) {
            let mut asked = _mm256_set1_epi8(SIGN as i8);
            for (&chunk, &picks) in chunks.iter().zip(picks) {
                asked = _mm256_xor_si256(asked, _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(chunk), cast(picks)));
            }
            leaves = _mm256_sub_epi8(_mm256_add_epi8(leaves, leaves), _mm256_cmpgt_epi8(asked, cast(*thresholds)));
        }
        // Loading each lane from memory is quicker than extracting it from the register.
        let leaves: [u8; LANES] = cast(leaves);
        let reached = block.leaves.iter().zip(std::hint::black_box(&leaves));
        sum += reached.map(|(points, &leaf)| i32::from(points[usize::from(leaf) % LEAVES])).sum::<i32>();
    }
    sum
}
