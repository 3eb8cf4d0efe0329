//! Forgetting a number, so that its next owner begins with nothing. `journal/forgetting.md` has the reasons.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Edge, Time, VertexId};

/// Drops a number's mark, its calls in both directions, and its activity. The calls go at the end of its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forget {
    /// The number.
    pub id: VertexId,
    /// Its calls that are logged later have no effect if they are dated before this.
    pub before: Time,
    /// Whether the calls that it has from that time on stay. If not, all that it has goes, whatever its date.
    pub keeps_later: bool,
}

impl Forget {
    /// Drops all that a number has. A gateway dates it.
    pub fn all(id: VertexId) -> Self {
        Self { id, before: 0, keeps_later: false }
    }

    /// Drops what a number has from before a time.
    pub fn before(id: VertexId, before: Time) -> Self {
        Self { id, before, keeps_later: true }
    }

    /// Whether it drops calls whose time is kept as `rounded`. Times are rounded down, so some later calls go too.
    pub fn drops(self, rounded: Time) -> bool {
        !self.keeps_later || rounded < self.before
    }
}

/// The numbers that have been forgotten, each with the time before which its late calls are ignored.
///
/// ```
/// use tidewater_model::{Edge, Forget, Forgotten};
///
/// let mut forgotten = Forgotten::default();
/// forgotten.add(&[Forget::before(7, 100)]);
/// let call = |time| Edge { src: 8, dst: 7, weight: 1, time };
/// assert!(forgotten.ignores(call(99)) && !forgotten.ignores(call(100)));
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forgotten {
    times: BTreeMap<VertexId, Time>,
    /// No time is later, so a live call needs no search.
    latest: Time,
}

impl Forgotten {
    /// So many are remembered, since the leader saves and sends them all. Those with the latest times stay.
    pub const NUMBERS_MAX: usize = 100_000;

    /// Takes in the forgets of one record.
    pub fn add(&mut self, forgets: &[Forget]) {
        for forget in forgets {
            let time = self.times.entry(forget.id).or_default();
            *time = forget.before.max(*time);
            self.latest = self.latest.max(forget.before);
        }
        if let Some(excess @ 1..) = self.times.len().checked_sub(Self::NUMBERS_MAX) {
            let mut all = Vec::from_iter(self.times.iter().map(|(&id, &time)| (time, id)));
            all.select_nth_unstable(excess).0.iter().for_each(|(_, id)| _ = self.times.remove(id));
        }
    }

    /// Whether a call that is logged now has no effect.
    #[inline]
    pub fn ignores(&self, call: Edge) -> bool {
        call.time < self.latest
            && [call.src, call.dst].iter().any(|id| self.times.get(id).is_some_and(|&before| call.time < before))
    }

    /// Lets go of the numbers whose times have left the window, which ignores such calls by itself.
    pub fn expire(&mut self, latest_expired: Time) {
        self.times.retain(|_, before| *before > latest_expired);
    }

    /// Each number and its time.
    pub fn iter(&self) -> impl Iterator<Item = (VertexId, Time)> {
        self.times.iter().map(|(&id, &before)| (id, before))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_numbers_time_never_goes_back_and_beyond_the_limit_the_earliest_times_go() {
        let (mut forgotten, count) = (Forgotten::default(), Forgotten::NUMBERS_MAX as u64);
        forgotten.add(&Vec::from_iter((0..count).map(|id| Forget::before(id, 10 + id as Time))));
        forgotten.add(&[Forget::before(0, 500), Forget::before(3, 1), Forget::before(count, 400)]);
        assert_eq!(Vec::from_iter(forgotten.iter().take(3)), [(0, 500), (2, 12), (3, 13)]);
        assert_eq!(forgotten.iter().count(), Forgotten::NUMBERS_MAX);

        forgotten.expire(12);
        assert_eq!(Vec::from_iter(forgotten.iter().take(2)), [(0, 500), (3, 13)]);
    }
}
