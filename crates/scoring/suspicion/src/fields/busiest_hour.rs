//! What an activity shows of its caller's busiest hour.
//!
//! A bucket counts records by the hour of the day. Unless it is shorter than a day, some of its counts therefore add up
//! several hours of the clock, and the hour in which it begins is split between it and the bucket before.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_model::{Activity, Time};

use super::calling::HOURS;

const HOUR_SECONDS: u64 = 3_600;

#[derive(Clone, Copy, Debug)]
pub(super) enum BusiestHour {
    /// No hour of the clock has more records than this, and one has so many.
    OfClock(u64),
    /// The buckets cannot tell that. This is the most records that one of them has in one hour of the day.
    OfBucket { records: u64, hour: usize, start: Time },
}

impl BusiestHour {
    /// `None` if the activity has no bucket.
    pub fn of(activity: Activity<'_>) -> Option<Self> {
        let counts = Vec::from_iter(activity.buckets().flat_map(|(start, bucket)| {
            bucket.records_by_hour.into_iter().enumerate().map(move |(hour, records)| (u64::from(records), start, hour))
        }));
        // The fewest and the most records that each hour of the clock may have.
        let mut bounds = BTreeMap::<u64, [u64; 2]>::new();
        for &(records, start, hour) in &counts {
            let [first, last] = hours_of_clock(start.into(), activity.window().step().into(), hour as u64);
            bounds.entry(first).or_default()[1] += records;
            bounds.entry(last).or_default()[usize::from(first != last)] += records;
        }
        let [fewest, most] = [0, 1].map(|side| bounds.values().map(|bounds| bounds[side]).max());
        if fewest == most {
            return most.map(Self::OfClock);
        }
        let (records, start, hour) =
            counts.into_iter().min_by_key(|&(records, start, hour)| (Reverse(records), start, hour))?;
        Some(Self::OfBucket { records, hour, start })
    }
}

/// The first and the last hour since 1970 that overlap a bucket and are this hour of the day.
fn hours_of_clock(start: u64, seconds: u64, hour: u64) -> [u64; 2] {
    const DAY: u64 = HOURS as u64;
    let [earliest, latest] = [start, start + seconds - 1].map(|time| time / HOUR_SECONDS);
    let first = earliest + (hour + DAY - earliest % DAY) % DAY;
    [first, first + latest.saturating_sub(first) / DAY * DAY]
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix_all;
    use tidewater_model::{Edge, Fields, Window};

    use super::*;
    use crate::{ActivitiesBuilder, Input};

    /// So nothing that reads stored activities can always name the busiest hour of the clock.
    #[test]
    fn two_calls_in_one_hour_can_leave_the_same_activity_as_two_that_are_a_day_apart() {
        const NOW: Time = 1_800_000_000;
        let activity = |times: [Time; 2]| {
            let mut activities = ActivitiesBuilder::new(Window::new(28 * 86_400), NOW);
            for time in times {
                let fields = Some(Fields::from_outcome_bits(0, 0, 0));
                activities.add(Input::Call(Edge { src: 1, dst: 2, weight: 1, time }, fields));
            }
            Vec::from_iter(activities.finish().get(1).buckets())
        };
        let mut times = (10..12).map(|days| NOW - days * 86_400);
        assert!(times.any(|time| activity([time, time]) == activity([time, time + 86_400])));
    }

    #[test]
    fn the_busiest_hour_can_be_counted_in_the_calls_under_any_window() {
        const NOW: Time = 1_800_000_000;
        let mut kinds_seen = [0; 2];
        for caller in 0..2_000 {
            let seconds = [6, 24, 7 * 24, 10 * 24, 28 * 24][caller as usize % 5] * 3_600;
            let window = Window::new(seconds);
            let draw = |what: [u64; 2], count: Time| (mix_all([caller, what[0], what[1]]) % u64::from(count)) as Time;
            let times =
                Vec::from_iter((0..90).map(|call| NOW - draw([0, call % 3], seconds / 2) - draw([1, call], 3_000)));
            let mut activities = ActivitiesBuilder::new(window, NOW);
            for &time in &times {
                activities.add(Input::Call(
                    Edge { src: caller, dst: u64::MAX, weight: 1, time },
                    Some(Fields::from_outcome_bits(0, 0, 0)),
                ));
            }
            let count =
                |is_counted: &dyn Fn(Time) -> bool| times.iter().filter(|&&time| is_counted(time)).count() as u64;
            match BusiestHour::of(activities.finish().get(caller)).unwrap() {
                BusiestHour::OfClock(records) => {
                    let by_hour = times.iter().map(|other| count(&|time| time / 3_600 == other / 3_600));
                    assert_eq!(Some(records), by_hour.max(), "caller {caller}");
                    kinds_seen[0] += 1;
                }
                BusiestHour::OfBucket { records, hour, start } => {
                    let bucket = start..start + window.step();
                    assert_eq!(records, count(&|time| bucket.contains(&time) && time as usize / 3_600 % HOURS == hour));
                    kinds_seen[1] += 1;
                }
            }
        }
        assert!(kinds_seen.iter().all(|&count| count > 400), "{kinds_seen:?}");
    }
}
