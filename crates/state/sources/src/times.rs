//! Sets of seconds, as spans.

use serde::{Deserialize, Serialize};
use tidewater_model::Time;

/// How many spans a [rough](Times::add_roughly) set keeps. The graph that a log gives depends on this number.
const ROUGH_SPANS_MAX: usize = 1024;

/// Spans of time, each with its first and last second, in order. No two touch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Times(Vec<[Time; 2]>);

impl Times {
    pub(super) fn add(&mut self, [first, last]: [Time; 2]) {
        let start = self.0.partition_point(|span| span[1].saturating_add(1) < first);
        let end = start + self.0[start..].iter().take_while(|span| span[0] <= last.saturating_add(1)).count();
        if start < end {
            self.0[start] = [first.min(self.0[start][0]), last.max(self.0[end - 1][1])];
            self.0.drain(start + 1..end);
        } else {
            self.0.insert(start, [first, last]);
        }
    }

    /// The same, but once the spans are too many, the nearest are joined.
    #[inline]
    pub(super) fn add_roughly(&mut self, [first, last]: [Time; 2]) {
        if self.0.last().is_some_and(|newest| newest[0] <= first && last <= newest[1]) {
            return;
        }
        self.add([first, last]);
        if self.0.len() > ROUGH_SPANS_MAX {
            let mut gaps = Vec::from_iter(self.0.windows(2).map(|pair| pair[1][0] - pair[0][1]));
            let median = *gaps.select_nth_unstable(ROUGH_SPANS_MAX / 2).1;
            self.0.dedup_by(|next, span| (next[0] - span[1] <= median).then(|| span[1] = next[1]).is_some());
        }
    }

    /// From the first to the last second that it has within this span, if it has any.
    #[inline]
    pub(super) fn within(&self, [first, last]: [Time; 2]) -> Option<[Time; 2]> {
        // A live stream's calls come after every file's.
        if self.0.last()?[1] < first {
            return None;
        }
        let later = &self.0[self.0.partition_point(|span| span[1] < first)..];
        let met = &later[..later.partition_point(|span| span[0] <= last)];
        Some([met.first()?[0].max(first), met.last()?[1].min(last)])
    }

    /// Its seconds that are also in one of these spans, which are in order and do not touch.
    pub(super) fn common(&self, others: &[[Time; 2]]) -> Self {
        let parts = |&[first, last]: &[Time; 2]| {
            let later = &others[others.partition_point(|other| other[1] < first)..];
            let met = later.iter().take_while(move |other| other[0] <= last);
            met.map(move |other| [other[0].max(first), other[1].min(last)])
        };
        Self(self.0.iter().flat_map(parts).collect())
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
        let mut times = Times::default();
        [[9, 9], [3, 3], [5, 6], [4, 4], [Time::MAX; 2]].into_iter().for_each(|span| times.add_roughly(span));
        assert_eq!(times.spans(), [[3, 6], [9, 9], [Time::MAX; 2]]);
        let met = [[0, 2], [7, 8], [6, 8], [0, 20], [4, 5]].map(|span| times.within(span));
        assert_eq!(met, [None, None, Some([6, 6]), Some([3, 9]), Some([4, 5])]);

        let mut drawn = (0..20_000).map(|number| mix(number) as Time % 1_000_000);
        drawn.clone().for_each(|time| times.add_roughly([time; 2]));
        assert!(times.spans().len() <= ROUGH_SPANS_MAX && times.spans().as_flattened().is_sorted());
        assert!(drawn.all(|time| times.within([time; 2]).is_some()));
    }
}
