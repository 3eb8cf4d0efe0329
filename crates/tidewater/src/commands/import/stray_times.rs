//! Finds the few rows whose dates are so far ahead of the others that they would empty a windowed graph.
//!
//! An import's rows move stream time at once. But its files are read whole first, so it can refuse such rows, which is
//! plainer than having them wait.

use std::collections::BTreeMap;

use tidewater_client::Status;
use tidewater_model::Time;
use tidewater_model::leap::{
    ENDED_CALLS_PER_EARLY_CALL, ENDED_CALLS_PER_NEAR_CALL, SLICES_PER_WINDOW, slice_length, stride,
};

/// How many calls were made in each slice of time, for a cluster with some window.
#[derive(Clone, Debug)]
pub struct CallTimes {
    window: Time,
    calls_by_slice: BTreeMap<Time, u64>,
}

/// The rows after some time, which are few, and would end most of the calls before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Strays {
    pub after: Time,
    pub rows: u64,
    pub ended_calls: u64,
}

impl CallTimes {
    /// `None` if no date can harm the cluster. Once its stream has been at the present, none may be ahead of that.
    pub fn for_cluster(status: &Status) -> Option<Self> {
        status.window_s.filter(|_| !status.stream_time_live).map(Self::new)
    }

    pub fn new(window: Time) -> Self {
        Self { window, calls_by_slice: BTreeMap::new() }
    }

    #[inline]
    pub fn add(&mut self, time: Time, calls: u64) {
        *self.calls_by_slice.entry(time / slice_length(self.window)).or_default() += calls;
    }

    pub fn merge(mut self, other: Self) -> Self {
        other
            .calls_by_slice
            .into_iter()
            .for_each(|(slice, calls)| *self.calls_by_slice.entry(slice).or_default() += calls);
        self
    }

    /// The cluster's own edges count too, each as one call at stream time.
    pub fn strays(mut self, stream_time: Time, edges: u64) -> Option<Strays> {
        self.add(stream_time, edges);
        let length = slice_length(self.window);
        let calls_in = |slices| self.calls_by_slice.range(slices).map(|(_, calls)| calls).sum::<u64>();
        let oldest_kept = self.calls_by_slice.last_key_value()?.0.saturating_sub(SLICES_PER_WINDOW);
        let slices = Vec::from_iter(self.calls_by_slice.range(stream_time / length..));
        let mut rows: u64 = slices.iter().map(|(_, calls)| *calls).sum();
        for [(slice, calls), (next, _)] in slices.array_windows() {
            rows -= *calls;
            let gap = (*next - *slice - 1) * length;
            if gap == 0 {
                continue;
            }
            let oldest = slice.saturating_sub(SLICES_PER_WINDOW);
            let graph = calls_in(oldest..*slice + 1);
            let ended_calls = calls_in(oldest..oldest_kept.min(*slice + 1));
            let per_row =
                if gap >= stride(self.window) { ENDED_CALLS_PER_EARLY_CALL } else { ENDED_CALLS_PER_NEAR_CALL };
            if ended_calls > (graph / 2).max(rows * per_row) {
                return Some(Strays { after: (*slice + 1) * length - 1, rows, ended_calls });
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Time = 3600;
    const DAY: Time = 24 * HOUR;
    const START: Time = 20_000 * DAY;

    /// How many rows are stray, if a week of a hundred calls an hour has these too.
    fn strays_beside_a_week(others: impl IntoIterator<Item = (Time, u64)>) -> Option<u64> {
        let mut times = CallTimes::new(7 * DAY);
        (0..7 * 24).for_each(|hour| times.add(START - hour * HOUR, 100));
        others.into_iter().for_each(|(time, calls)| times.add(time, calls));
        times.strays(0, 0).map(|strays| strays.rows)
    }

    #[test]
    fn a_few_rows_far_ahead_are_stray_whether_they_leap_or_climb() {
        assert_eq!(strays_beside_a_week([(START + 30 * DAY, 3), (START + 300 * DAY, 1)]), Some(4));
        assert_eq!(strays_beside_a_week((1..=20).map(|half_days| (START + half_days * DAY / 2, 1))), Some(20));
    }

    #[test]
    fn rows_that_are_many_or_old_or_end_little_are_not() {
        assert_eq!(strays_beside_a_week([]), None);
        assert_eq!(strays_beside_a_week([(START + 30 * DAY, 1680)]), None);
        assert_eq!(strays_beside_a_week([(0, 1), (START - 30 * DAY, 1)]), None);
        assert_eq!(strays_beside_a_week([(START + 2 * DAY, 1)]), None);
    }

    #[test]
    fn a_whole_file_is_stray_if_it_is_tiny_beside_the_graph_that_it_would_end() {
        let strays = |stream_time, edges| {
            let mut times = CallTimes::new(7 * DAY);
            times.add(START, 3);
            times.strays(stream_time, edges).map(|strays| strays.rows)
        };
        assert_eq!([1000, 30].map(|edges| strays(START - 30 * DAY, edges)), [Some(3), None]);
        assert_eq!([START - DAY, START + 30 * DAY].map(|stream_time| strays(stream_time, 1000)), [None, None]);
    }
}
