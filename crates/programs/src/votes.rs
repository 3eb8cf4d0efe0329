//! Counting votes.

use std::cmp::Reverse;

use smallvec::SmallVec;

/// Up to this many votes, comparing every pair without a branch is quicker than sorting.
const PAIRWISE_VOTES_MAX: usize = 20;

/// Some votes for one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Vote {
    pub key: u64,
    pub amount: u64,
}

/// The key with the most votes, and the smallest such key on a draw. `None` if no vote has any weight.
///
/// ```
/// use tidewater_programs::{Vote, plurality};
///
/// let votes = [(7, 1), (9, 2), (3, 1), (7, 1)].map(|(key, amount)| Vote { key, amount });
/// assert_eq!(plurality(votes.into_iter()), Some(7));
/// ```
#[inline]
pub fn plurality(votes: impl Iterator<Item = Vote>) -> Option<u64> {
    // Gathering first lets the reads of neighbours' values, which mostly miss the cache, overlap.
    let mut cast = SmallVec::<[Vote; 128]>::new();
    votes.for_each(|vote| cast.push(vote));
    let cast = cast.as_mut_slice();
    let best = if cast.len() <= PAIRWISE_VOTES_MAX {
        // The first vote for a key sees the key's whole sum; later ones see less, and so cannot win instead.
        let sum_from = |first: usize| {
            let key = cast[first].key;
            (cast[first..].iter().map(|vote| u64::from(vote.key == key) * vote.amount).sum::<u64>(), Reverse(key))
        };
        (0..cast.len()).map(sum_from).max()
    } else {
        cast.sort_unstable_by_key(|vote| vote.key);
        let sum = |votes: &[Vote]| (votes.iter().map(|vote| vote.amount).sum(), Reverse(votes[0].key));
        cast.chunk_by(|first, second| first.key == second.key).map(sum).max()
    };
    best.filter(|(amount, _)| *amount > 0).map(|(_, Reverse(key))| key)
}
