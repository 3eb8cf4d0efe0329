//! Room that all writers of a log share, and that only its leader sees them take.
//!
//! A writer knows what the records up to some position have taken. It cannot know what others are appending at the same
//! moment, so it tells the leader how much those may take, and the leader adds up what each has said of its own. A new
//! leader has heard none of that, and has writers count its predecessors' records for themselves. So nothing is stored.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

/// Beyond this many totals, the older ones are kept more coarsely.
const TOTALS_MAX: usize = 1 << 16;

/// So much of each kind of room. Only the writers know what they are.
pub type Amounts = [u64; 2];

/// The condition on which a record is to be appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// What it takes.
    pub cost: Amounts,
    /// Its writer has allowed for the records up to here,
    pub counted: Position,
    /// and it fits if the later ones have taken no more than this.
    pub slack: Amounts,
}

/// What the records that one leader has appended have taken.
///
/// ```
/// use tidewater_host::{Quota, Spending};
///
/// let (mut spending, quota) = (Spending::after(4), Quota { cost: [3, 0], counted: 4, slack: [5, 0] });
/// assert_eq!([5, 6, 7].map(|position| spending.take(quota, position)), [true, true, false]);
/// assert!(spending.take(Quota { counted: 5, ..quota }, 7));
/// assert!(!spending.take(Quota { counted: 3, slack: [u64::MAX; 2], ..quota }, 8), "it knows nothing of position 4");
/// ```
#[derive(Clone, Debug)]
pub struct Spending {
    /// Running totals, which may wrap, each up to a position. There is always one.
    totals: VecDeque<(Position, Amounts)>,
}

impl Spending {
    /// For a leader that appends all records after this position.
    pub fn after(position: Position) -> Self {
        Self { totals: [(position, Amounts::default())].into() }
    }

    /// Whether a record may be appended at this position. If so, it is counted.
    pub fn take(&mut self, Quota { cost, counted, slack }: Quota, position: Position) -> bool {
        let Some(index) = self.totals.partition_point(|(at, _)| *at <= counted).checked_sub(1) else { return false };
        let ((_, before), (_, total)) = (self.totals[index], self.totals[self.totals.len() - 1]);
        if (0..slack.len()).any(|kind| total[kind].wrapping_sub(before[kind]) > slack[kind]) {
            return false;
        }
        if self.totals.len() == TOTALS_MAX {
            // A sum that begins at an earlier total is only greater.
            let mut indexes = 0..;
            self.totals.retain(|_| indexes.next().is_some_and(|index| index % 2 == 0 || index > TOTALS_MAX / 2));
        }
        self.totals.push_back((position, std::array::from_fn(|kind| total[kind].wrapping_add(cost[kind]))));
        true
    }
}

impl Default for Spending {
    fn default() -> Self {
        Self::after(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_term_takes_bounded_memory_and_understates_no_sum() {
        let (mut spending, end) = (Spending::default(), 5 * TOTALS_MAX as Position);
        let unbounded = Quota { cost: [1, 0], counted: 0, slack: [u64::MAX; 2] };
        assert!((1..=end).all(|position| spending.take(unbounded, position)));
        assert!(spending.totals.len() <= TOTALS_MAX);
        let fits = |counted, slack| spending.clone().take(Quota { counted, slack: [slack, 0], ..unbounded }, end + 1);
        assert!((0..end).step_by(9_973).all(|counted| !fits(counted, end - counted - 1) && fits(counted, end)));
        assert!(fits(end - 30_001, 30_001), "recent sums are exact");
    }
}
