//! A copy of one vertex's ties, as a run of words.
//!
//! ```text
//! words   1        1             3         length       length       length / 2   11 for each
//!         length   heavy count   degrees   neighbours   calls made   metas        position and calls of a heavy tie
//! ```

use bytemuck::{cast_slice, cast_slice_mut};
use tidewater_model::Weights;

use crate::heavy::{Words, edge_pair_of};
use crate::tie::HEAVY;
use crate::{Degrees, EdgePair, Slot, Ties};

const HEADER_WORDS: usize = 5;

/// One vertex's ties in an [excerpt](crate::Excerpt).
#[derive(Clone, Copy, Debug, Default)]
pub struct FrozenTies<'a> {
    /// Their neighbours are slots of the snapshot.
    pub ties: Ties<'a>,
    pub(crate) degrees: Degrees,
    heavy: &'a [[u32; 1 + size_of::<Words>() / 4]],
    pub(super) is_windowed: bool,
}

impl<'a> FrozenTies<'a> {
    #[inline]
    pub(crate) fn write(ties: Ties<'_>, degrees: Degrees, heavy: impl Fn(Slot) -> Words, words: &mut Vec<u32>) {
        let heavy_count = ties.made.iter().map(|&made| u32::from(made == HEAVY)).sum();
        words.reserve(HEADER_WORDS + 3 * ties.len());
        words.extend([ties.len() as u32, heavy_count, degrees.all, degrees.incoming, degrees.outgoing]);
        words.extend_from_slice(ties.others);
        words.extend_from_slice(ties.made);
        let metas = words.len();
        words.resize(metas + ties.len().div_ceil(2), 0);
        cast_slice_mut(&mut words[metas..])[..ties.len()].copy_from_slice(ties.metas);
        for (tie, at) in ties.iter().zip(0..).filter(|(tie, _)| tie.is_heavy()).take(heavy_count as usize) {
            words.push(at);
            words.extend(heavy(tie.other));
        }
    }

    /// More words may follow the record.
    #[inline]
    pub(crate) fn read(words: &'a [u32]) -> Self {
        let (&[length, heavy_count, all, incoming, outgoing], rest) =
            words.split_first_chunk::<HEADER_WORDS>().expect("a record has a header");
        let (others, rest) = rest.split_at(length as usize);
        let (made, rest) = rest.split_at(others.len());
        let (metas, rest) = rest.split_at(others.len().div_ceil(2));
        Self {
            ties: Ties { others, made, metas: &cast_slice(metas)[..others.len()] },
            degrees: Degrees { all, incoming, outgoing },
            heavy: &rest.as_chunks().0[..heavy_count as usize],
            is_windowed: false,
        }
    }

    /// The weights of the tie at a position.
    #[inline(always)]
    pub fn weights(&self, at: usize) -> Weights {
        let tie = self.ties.get(at);
        if tie.is_heavy() { self.heavy(at).weights() } else { tie.light_weights(self.is_windowed) }
    }

    /// The same with the times of its calls.
    #[inline(always)]
    pub fn edge_pair(&self, at: usize) -> EdgePair {
        let tie = self.ties.get(at);
        if tie.is_heavy() { self.heavy(at) } else { tie.light_edge_pair(self.is_windowed) }
    }

    #[cold]
    fn heavy(&self, at: usize) -> EdgePair {
        let [_, words @ ..] = self.heavy[self.heavy.partition_point(|it| (it[0] as usize) < at)];
        edge_pair_of(words)
    }
}
