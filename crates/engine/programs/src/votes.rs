//! Counting votes.

use std::hint::select_unpredictable;

use smallvec::SmallVec;
use tidewater_model::hash::Map;

use crate::Margin;

/// The size of the table in which a few votes find the earlier ones for the same key.
const BUCKETS: usize = 256;
const FEW_VOTES_MAX: usize = BUCKETS / 2;

/// Some votes for one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Vote {
    pub key: u64,
    pub amount: u64,
}

/// The key with the most votes, and the smallest such key on a draw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Winner {
    /// The key.
    pub key: u64,
    /// It takes at least this many votes, lost by the winner or gained by another key, to change the winner.
    pub margin: Margin,
}

impl Winner {
    /// The margin that is left once one vote has been replaced by another.
    #[inline]
    pub fn margin_after(self, [old, new]: [Vote; 2]) -> Margin {
        let amount_for = |key, vote: Vote| if vote.key == key { vote.amount } else { 0 };
        let rival_gain = if new.key == self.key { 0 } else { new.amount.saturating_sub(amount_for(new.key, old)) };
        let (gain, loss) = (amount_for(self.key, new), amount_for(self.key, old).saturating_add(rival_gain));
        as_margin(gain.saturating_add(self.margin.into()).saturating_sub(loss))
    }
}

/// Finds the winner. `None` if no vote has any weight.
///
/// ```
/// use tidewater_programs::{Vote, Winner, plurality};
///
/// let votes = [(7, 1), (9, 2), (3, 1), (7, 1)].map(|(key, amount)| Vote { key, amount });
/// assert_eq!(plurality(votes.into_iter()), Some(Winner { key: 7, margin: 1 }));
/// ```
#[inline]
pub fn plurality(votes: impl Iterator<Item = Vote>) -> Option<Winner> {
    // Gathering first lets the reads of neighbours' values overlap.
    let mut cast = SmallVec::<[Vote; FEW_VOTES_MAX]>::new();
    // `extend` would ask for one vote at a time, and a chain of iterators is then not inlined.
    votes.for_each(|vote| cast.push(vote));
    if cast.len() <= FEW_VOTES_MAX { count_few(&mut cast) } else { count_many(&cast) }.winner()
}

/// Adds each vote to the first for its key. Whether a key is new is a toss-up, so that takes no branch.
///
/// The table is not keyed. It is so small that keys which all collide cost at most 64 probes each on average, in the
/// nearest cache.
fn count_few(votes: &mut [Vote]) -> TopTwo {
    const NONE: u8 = u8::MAX;
    let (mut firsts, mut top) = ([NONE; BUCKETS], TopTwo::START);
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
        top.advance(key, votes[usize::from(first)].amount);
    }
    top
}

fn count_many(votes: &[Vote]) -> TopTwo {
    let (mut totals, mut top) = (Map::with_capacity_and_hasher(votes.len(), Default::default()), TopTwo::START);
    for &Vote { key, amount } in votes {
        let total = totals.entry(key).or_insert(0);
        *total += amount;
        top.advance(key, *total);
    }
    top
}

/// The two leading keys' scores. A score is one number, a key's votes and then its inverse, so it settles draws too.
struct TopTwo {
    first: u128,
    second: u128,
}

impl TopTwo {
    /// The highest score that a key with no votes can have.
    const UNSEEN: u128 = u64::MAX as u128;
    const START: Self = Self { first: Self::UNSEEN, second: Self::UNSEEN };

    /// Notes that a key's votes have risen to `total`.
    #[inline]
    fn advance(&mut self, key: u64, total: u64) {
        let score = u128::from(total) << 64 | u128::from(!key);
        let beaten = select_unpredictable(self.first as u64 == !key, 0, self.first.min(score));
        (self.first, self.second) = (self.first.max(score), self.second.max(beaten));
    }

    #[inline]
    fn winner(self) -> Option<Winner> {
        let margin = || as_margin(((self.first - self.second - 1) >> 64) as u64 + 1);
        (self.first > Self::UNSEEN).then(|| Winner { key: !(self.first as u64), margin: margin() })
    }
}

#[inline]
fn as_margin(votes: u64) -> Margin {
    votes.min(Margin::MAX.into()) as Margin
}
