//! The rule for calls that cannot wait: the rows of a file or a chunk. They are at hand all at once, so those that would
//! wait, and would otherwise end much of the graph, can be refused.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Count, ENDED_CALLS_PER_CALL, ENDED_CALLS_PER_CALL_IN_ORDER, Rule, contradicts, is_in_order, late_calls_max,
    slice_length, stride,
};
use crate::{Time, Window};

/// What the leader has counted, up to some position. The default is that of an empty cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamCounts {
    /// Stream time.
    pub time: Time,
    /// Whether it has ever been at the present.
    pub is_live: bool,
    /// See [`Support::counted`](super::Support::counted).
    pub counted: u64,
    /// The recent calls, by the number of their slice of time.
    pub slices: BTreeMap<Time, Count>,
}

/// How many of some rows are dated in each slice of time, for a cluster with some window.
#[derive(Clone, Debug)]
pub struct CallTimes {
    window: Time,
    slices: BTreeMap<Time, Count>,
    /// Each slice's [evidence](super::Support::evidence). A row takes from the latest that it [`contradicts`].
    evidence: BTreeMap<Time, u64>,
    previous: Time,
    /// Whether any row has been far ahead of the last. Until then the file may simply be sorted latest first.
    has_jumped: bool,
}

/// The rows after some time, which are too few for the calls that they would end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Strays {
    pub after: Time,
    pub rows: u64,
    pub ended_calls: u64,
}

impl CallTimes {
    /// No rows yet.
    pub fn new(window: Time) -> Self {
        Self { window, slices: BTreeMap::new(), evidence: BTreeMap::new(), previous: 0, has_jumped: false }
    }

    /// Counts the next row.
    #[inline]
    pub fn add(&mut self, time: Time) {
        let (window, previous) = (self.window, std::mem::replace(&mut self.previous, time));
        let in_order = is_in_order(window, previous, time).into();
        *self.slices.entry(time / slice_length(window)).or_default() += Count { calls: 1, in_order };
        self.has_jumped |= previous > 0 && contradicts(window, time, previous);
        if let Some(mut latest) = self.evidence.last_entry().filter(|_| self.has_jumped)
            && contradicts(window, latest.key() * slice_length(window), time)
        {
            *latest.get_mut() -= 1;
            if *latest.get() == 0 {
                latest.remove();
            }
        }
        *self.evidence.entry(time / slice_length(window)).or_default() += ENDED_CALLS_PER_CALL;
    }

    /// These rows and those.
    pub fn merge(mut self, other: Self) -> Self {
        other.slices.into_iter().for_each(|(slice, count)| *self.slices.entry(slice).or_default() += count);
        other.evidence.into_iter().for_each(|(slice, rows)| *self.evidence.entry(slice).or_default() += rows);
        self
    }

    /// The latest so many slices that have rows, by their numbers.
    pub fn latest_slices(&self, count_max: usize) -> BTreeMap<Time, Count> {
        self.slices.iter().rev().take(count_max).map(|(slice, count)| (*slice, *count)).collect()
    }

    /// The rows from the first that the [`Rule`] does not allow, if they would end over a third of the graph.
    pub fn strays(&self, cluster: &StreamCounts) -> Option<Strays> {
        let (window, length) = (self.window, slice_length(self.window));
        // The cluster may have these very rows, so the two counts are not added.
        let count = |slice| {
            let [own, other] = [&self.slices, &cluster.slices].map(|it| it.get(&slice).copied().unwrap_or_default());
            Count { calls: own.calls.max(other.calls), in_order: own.in_order.max(other.in_order) }
        };
        let credible = |(slice, _): (&Time, &Count)| self.evidence.get(slice).copied().unwrap_or(0);
        let ahead = || self.slices.iter().filter(|(slice, _)| **slice > cluster.time / length);
        let mut rows: u64 = ahead().map(|(_, count)| count.calls).sum();
        let mut evidence: u64 = ahead().map(credible).sum();
        let (latest, mut strays) = (self.slices.last_key_value()?.0 * length, None);
        let mut gaps = Vec::new();
        let mut rule = Rule { window, now: cluster.time, count };
        for entry @ (slice, count) in ahead() {
            let time = slice * length;
            let from_here =
                || Strays { after: (rule.now / length + 1) * length - 1, rows, ended_calls: rule.ended_by(latest) };
            // The first steps of a climb are allowed, but they are as stray as the rest if a gap sets them apart.
            gaps.retain(|gap: &Strays| rule.now.saturating_sub(gap.after) <= 2 * stride(window));
            gaps.extend((*slice > rule.now / length + 1).then(from_here));
            if !rule.allows(time, evidence) {
                let climb = gaps.iter().find(|gap| gap.ended_calls > ENDED_CALLS_PER_CALL_IN_ORDER * gap.rows);
                strays.get_or_insert_with(|| climb.copied().unwrap_or_else(from_here));
                if rule.is_ruinous(time, evidence) {
                    return strays;
                }
            }
            (rule.now, rows, evidence) = (time, rows - count.calls, evidence - credible(entry));
        }
        None
    }

    /// How many rows would count but for the cluster's stream time, if they are [too many](late_calls_max) for it to be
    /// believed.
    pub fn voided_by(&self, cluster: &StreamCounts) -> Option<u64> {
        let length = slice_length(self.window);
        let oldest_kept = Window::new(self.window).latest_expired(cluster.time)? / length;
        let oldest_own = self.slices.last_key_value()?.0.saturating_sub(self.window / length);
        let rows_from = |oldest: Time| self.slices.range(oldest..).map(|(_, count)| count.calls).sum::<u64>();
        let timely = rows_from(oldest_kept.max(oldest_own));
        Some(rows_from(oldest_own) - timely)
            .filter(|&late| late > late_calls_max(cluster.counted.saturating_add(timely)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Time = 3600;
    const DAY: Time = 24 * HOUR;
    const START: Time = 20_000 * DAY;

    fn times(groups: impl IntoIterator<Item = (Time, usize)>) -> CallTimes {
        let mut times = CallTimes::new(7 * DAY);
        groups.into_iter().flat_map(|(time, rows)| std::iter::repeat_n(time, rows)).for_each(|time| times.add(time));
        times
    }

    fn week() -> impl Iterator<Item = (Time, usize)> {
        (0..7 * 24).rev().map(|hour| (START - hour * HOUR, 100))
    }

    fn cluster_with(time: Time, calls: &CallTimes) -> StreamCounts {
        StreamCounts {
            time,
            is_live: false,
            counted: calls.slices.values().map(|it| it.calls).sum(),
            slices: calls.slices.clone(),
        }
    }

    /// How many rows are stray, if a week of a hundred calls an hour has these too. That is the same whether the week is
    /// in the file, in the cluster or in both.
    fn strays_beside_a_week(others: impl IntoIterator<Item = (Time, usize)> + Clone) -> Option<u64> {
        let (both, cluster) = (times(week().chain(others.clone())), cluster_with(START, &times(week())));
        let rows = |strays: Option<Strays>| strays.map(|strays| strays.rows);
        let found = rows(both.strays(&StreamCounts::default()));
        assert_eq!([rows(both.strays(&cluster)), rows(times(others).strays(&cluster))], [found; 2]);
        found
    }

    #[test]
    fn a_few_rows_far_ahead_are_stray_whether_they_leap_or_climb() {
        assert_eq!(strays_beside_a_week([(START + 30 * DAY, 3), (START + 300 * DAY, 1)]), Some(4));
        assert_eq!(strays_beside_a_week([(START + 13 * DAY / 2, 1)]), Some(1));
        assert_eq!(strays_beside_a_week((1..=20).map(|half_days| (START + half_days * DAY / 2, 1))), Some(20));
        assert_eq!(strays_beside_a_week((1..=108).map(|step| (START + 2 * step * HOUR, 1))), Some(91));
    }

    #[test]
    fn rows_that_are_many_or_old_or_end_little_are_not() {
        assert_eq!(strays_beside_a_week([]), None);
        assert_eq!(strays_beside_a_week([(START + 30 * DAY, 1680)]), None);
        assert_eq!(strays_beside_a_week([(0, 1), (START - 30 * DAY, 1)]), None);
        assert_eq!(strays_beside_a_week([(START + 2 * DAY, 1)]), None);
        assert_eq!(strays_beside_a_week((1..500).map(|hour| (START + hour * HOUR, 2))), None);
    }

    #[test]
    fn a_whole_file_is_stray_if_it_is_tiny_beside_the_graph_that_it_would_end() {
        let strays = |time, calls| {
            times([(START, 3)]).strays(&cluster_with(time, &times([(time, calls)]))).map(|strays| strays.rows)
        };
        assert_eq!([1000, 30].map(|calls| strays(START - 30 * DAY, calls)), [Some(3), None]);
        assert_eq!([START - DAY, START + 30 * DAY].map(|stream_time| strays(stream_time, 1000)), [None, None]);
    }

    #[test]
    fn a_few_calls_do_not_void_a_file_and_many_do() {
        let voided = |time, calls| times(week()).voided_by(&cluster_with(time, &times([(time, calls)])));
        assert_eq!([1, 1680].map(|calls| voided(START + 30 * DAY, calls)), [Some(16_800), None]);
        assert_eq!(voided(START + 3 * DAY, 1), None);
    }
}
