//! Counting votes.

use std::cmp::Reverse;

use smallvec::SmallVec;

/// The size of the table in which a few votes find the earlier ones for the same key. More votes than this are sorted.
const BUCKETS: usize = 256;
const HASHED_VOTES_MAX: usize = BUCKETS / 2;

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
    // Gathering first lets the reads of neighbours' values overlap.
    let mut cast = SmallVec::<[Vote; HASHED_VOTES_MAX]>::new();
    cast.extend(votes);
    let (amount, Reverse(key)) =
        if cast.len() <= HASHED_VOTES_MAX { by_hashing(&mut cast) } else { by_sorting(&mut cast) };
    (amount > 0).then_some(key)
}

/// Adds each vote to the first for its key. Whether a key is new is a toss-up, so that takes no branch.
fn by_hashing(votes: &mut [Vote]) -> (u64, Reverse<u64>) {
    const NONE: u8 = u8::MAX;
    let (mut firsts, mut best) = ([NONE; BUCKETS], 0_u128);
    for index in 0..votes.len() {
        let Vote { key, amount } = votes[index];
        let mut bucket = (key.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 56) as u8;
        let first = loop {
            let first = firsts[usize::from(bucket)].min(index as u8);
            if votes[usize::from(first)].key == key {
                break first;
            }
            bucket = bucket.wrapping_add(1);
        };
        firsts[usize::from(bucket)] = first;
        votes[index].amount = 0;
        votes[usize::from(first)].amount += amount;
        best = best.max(u128::from(votes[usize::from(first)].amount) << 64 | u128::from(!key));
    }
    ((best >> 64) as u64, Reverse(!(best as u64)))
}

fn by_sorting(votes: &mut [Vote]) -> (u64, Reverse<u64>) {
    votes.sort_unstable_by_key(|vote| vote.key);
    let sum = |votes: &[Vote]| (votes.iter().map(|vote| vote.amount).sum(), Reverse(votes[0].key));
    votes.chunk_by(|first, second| first.key == second.key).map(sum).max().unwrap_or_default()
}
