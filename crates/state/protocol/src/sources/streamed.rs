//! The times of the calls that came from no file. No index has those, so an importer must know where they may be.

use serde::{Deserialize, Serialize};
use tidewater_model::Time;

const SPANS_MAX: usize = 1024;

/// Spans of time, each with its first and last second, in order. Once they are too many, the nearest are joined.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct StreamedTimes(Vec<[Time; 2]>);

impl StreamedTimes {
    #[inline]
    pub(super) fn add(&mut self, first: Time, last: Time) {
        if !self.0.last().is_some_and(|newest| newest[0] <= first && last <= newest[1]) {
            self.join(first, last);
        }
    }

    fn join(&mut self, first: Time, last: Time) {
        let start = self.0.partition_point(|span| span[1].saturating_add(1) < first);
        let end = start + self.0[start..].iter().take_while(|span| span[0] <= last.saturating_add(1)).count();
        if start < end {
            self.0[start] = [first.min(self.0[start][0]), last.max(self.0[end - 1][1])];
            self.0.drain(start + 1..end);
            return;
        }
        self.0.insert(start, [first, last]);
        if self.0.len() > SPANS_MAX {
            let mut gaps = Vec::from_iter(self.0.windows(2).map(|pair| pair[1][0] - pair[0][1]));
            let median = *gaps.select_nth_unstable(SPANS_MAX / 2).1;
            self.0.dedup_by(|next, span| (next[0] - span[1] <= median).then(|| span[1] = next[1]).is_some());
        }
    }

    /// Drops the spans that end at this time or earlier.
    pub(super) fn forget_through(&mut self, expired: Time) {
        self.0.retain(|span| span[1] > expired);
    }

    pub(super) fn spans(&self) -> &[[Time; 2]] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix;

    use super::*;

    #[test]
    fn few_times_are_kept_exactly_and_none_of_many_is_left_out() {
        let mut times = StreamedTimes::default();
        [[9, 9], [3, 3], [5, 6], [4, 4], [Time::MAX; 2]].into_iter().for_each(|[first, last]| times.add(first, last));
        assert_eq!(times.spans(), [[3, 6], [9, 9], [Time::MAX; 2]]);

        let drawn = (0..20_000).map(|number| mix(number) as Time % 1_000_000);
        drawn.clone().for_each(|time| times.add(time, time));
        assert!(times.spans().len() <= SPANS_MAX && times.spans().as_flattened().is_sorted());
        assert!(drawn.into_iter().all(|time| times.spans().iter().any(|span| (span[0]..=span[1]).contains(&time))));
    }
}
