//! Finding stray dates in a replay that was given no end, where any date up to the present moves the window.
//!
//! Only the calls can speak against one. Gateways and importers both ask what the last of some calls would do to the
//! others, and each has its own patience. `journal/stray-dates.md` has the reasons.

use std::collections::BTreeMap;

use crate::{Time, Window};

/// A window with fewer calls than this shows nothing about where the last one should end.
pub const TELLING_CALLS_MIN: u64 = 100;
/// Calls are few beside so many times their number.
const FEW_TIMES: u64 = 10;
/// A window's times are counted in so many parts.
const GRAINS: Time = 100;

/// How many calls there are at about each time.
///
/// ```
/// use tidewater_model::{CallTimes, Window};
///
/// let mut times = CallTimes::new(Window::new(700));
/// (1_000..1_500).chain([9_000]).for_each(|time| times.add(time));
/// let stray = times.tails(None, 0).find(|tail| tail.follows_a_gap).unwrap();
/// assert_eq!((stray.from, stray.calls, stray.ended), (1_499, 1, 500));
/// ```
#[derive(Clone, Debug)]
pub struct CallTimes {
    window: Window,
    grain: Time,
    grains: BTreeMap<Time, Grain>,
}

#[derive(Clone, Copy, Debug)]
struct Grain {
    calls: u64,
    first: Time,
    last: Time,
}

/// The calls that are dated after some time, and what they would do to those up to then.
#[derive(Clone, Copy, Debug)]
pub struct Tail {
    /// That time, which is a call's.
    pub from: Time,
    /// The time of the first of them.
    pub first: Time,
    /// And of the last.
    pub last: Time,
    /// Whether even the first is over a window later.
    pub follows_a_gap: bool,
    /// How many they are.
    pub calls: u64,
    /// How many others came with them.
    pub others: u64,
    /// About how many calls the window has at that time, with the graph's.
    pub counting: u64,
    /// And how many of those they would end.
    pub ended: u64,
}

impl CallTimes {
    /// Of no call.
    pub fn new(window: Window) -> Self {
        Self { window, grain: window.length().div_ceil(GRAINS), grains: BTreeMap::new() }
    }

    /// Counts a call.
    pub fn add(&mut self, time: Time) {
        let grain = self.grains.entry(time / self.grain).or_insert(Grain { calls: 0, first: time, last: time });
        *grain = Grain { calls: grain.calls + 1, first: grain.first.min(time), last: grain.last.max(time) };
    }

    /// For the latest call of each part, in order: about how many calls a window has that ends there, and its time.
    pub fn windows(&self) -> Vec<(u64, Time)> {
        let calls_up_to = |end: Time| -> u64 {
            let first = end.saturating_sub(self.window.length()) / self.grain;
            self.grains.range(first..=end / self.grain).map(|(_, grain)| grain.calls).sum()
        };
        self.grains.values().map(|grain| (calls_up_to(grain.last), grain.last)).collect()
    }

    /// Every tail that lies after a graph's stream time, longest first. Its edges are taken to be spread over its window.
    pub fn tails(&self, stream_time: Option<Time>, edges: u64) -> impl Iterator<Item = Tail> {
        let (grains, length) = (Vec::from_iter(self.grains.values().copied()), self.window.length());
        let mut sums = vec![0];
        grains.iter().for_each(|grain| sums.push(sums[sums.len() - 1] + grain.calls));
        (0..grains.len()).filter_map(move |at| {
            let from = at.checked_sub(1).map(|before| grains[before].last).max(stream_time)?;
            let (first, last) = (grains[at].first, grains[grains.len() - 1].last);
            let counting_at = |now: Time| {
                let left = grains[..at].partition_point(|grain| now - grain.last >= length);
                let seconds = stream_time.map_or(0, |time| length.saturating_sub(now - time));
                sums[at] - sums[left] + (u128::from(edges) * u128::from(seconds) / u128::from(length)) as u64
            };
            (first > from).then(|| Tail {
                from,
                first,
                last,
                follows_a_gap: first - from > length,
                calls: sums[grains.len()] - sums[at],
                others: sums[at],
                counting: counting_at(from),
                ended: counting_at(from) - counting_at(last),
            })
        })
    }

    /// The tail that surely has wrong dates though no gap sets it off, if any: it has few calls beside the others, and
    /// would end most of the window.
    pub fn thin_tail(&self, stream_time: Option<Time>, edges: u64) -> Option<Tail> {
        let is_thin = |tail: &Tail| {
            let are_few = FEW_TIMES * tail.calls <= tail.others.min(tail.ended);
            are_few && tail.ended >= TELLING_CALLS_MIN && 2 * tail.ended > tail.counting
        };
        // One that begins among the right calls may be thin too, but has more calls for what it ends.
        self.tails(stream_time, edges).filter(is_thin).max_by_key(|tail| tail.ended - FEW_TIMES * tail.calls)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::mix;

    const WEEK: Time = 7 * 86_400;

    fn thin_tail(times: impl Iterator<Item = Time>, stream_time: Option<Time>, edges: u64) -> Option<Time> {
        let mut counted = CallTimes::new(Window::new(WEEK));
        times.for_each(|time| counted.add(time));
        counted.thin_tail(stream_time, edges).map(|tail| tail.from)
    }

    #[test]
    fn scattered_dates_are_a_thin_tail_that_begins_where_the_right_ones_end() {
        for (weeks, wrong, days) in [(1, 1, 5), (1, 500, 9), (9, 50, 30), (2, 200, 300)] {
            let right = (0..weeks * WEEK).step_by(30);
            let strays = (1..wrong).map(|number| mix(number) as Time % (days * 86_400)).chain([days * 86_400]);
            let from = thin_tail(right.chain(strays.map(|time| time + weeks * WEEK)), None, 0).unwrap();
            assert!(from.abs_diff(weeks * WEEK) <= WEEK / GRAINS, "{from} for {wrong} in {days} days");
        }
        assert_eq!(thin_tail((WEEK..WEEK + 400).chain([2 * WEEK - 40_000]), Some(WEEK), 70_000), Some(WEEK + 399));
    }

    #[test]
    fn steady_calls_have_none_however_few_they_are_beside_the_graph() {
        for (pause, edges) in [(30, 0), (5_000, 0), (86_400, 0), (5_000, 1_000_000), (WEEK / 2, 1_000_000)] {
            assert_eq!(thin_tail((WEEK..3 * WEEK).step_by(pause as usize), Some(WEEK), edges), None, "{pause}");
        }
    }
}
