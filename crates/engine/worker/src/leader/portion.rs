//! How much of a backlog one superstep takes. It does no I/O.
//!
//! Results stand still for as long as a superstep lasts, so it takes about a quarter of a second's work. But some
//! supersteps cost much the same whatever they take, as on hundreds of workers or with a program that every change reaches
//! everywhere. Small portions would then never catch up. So a portion is only as small as one that has been seen to
//! cost little more for each update than larger ones. See `journal/superstep-size.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::limits::leader_portion::{MEMORY, TIME};

/// A size is efficient if its updates go at least at this share of the pace of any larger one.
const PACE_SHARE_MIN: f64 = 0.75;
/// Until a size is known to be efficient, portions grow by this factor.
const GROWTH: u64 = 4;

#[derive(Clone, Copy)]
struct Sample {
    updates: u64,
    took: Duration,
    ended: Duration,
}

impl Sample {
    fn pace(self) -> f64 {
        self.updates as f64 / self.took.as_secs_f64()
    }
}

/// Learns what supersteps cost from those that have been run.
#[derive(Default)]
pub(super) struct Portions {
    /// The latest superstep of each size, by the logarithm of its updates.
    samples: BTreeMap<u32, Sample>,
    /// The updates of the present superstep, and when it began.
    present: Option<(u64, Duration)>,
}

impl Portions {
    /// Takes note that a superstep has had its last wave. A full run says nothing of the others, and is left out.
    pub(super) fn note_superstep(&mut self, updates: u64, began: Duration) {
        self.present = (updates > 0).then_some((updates, began));
    }

    /// Takes note that it is over, and its migration too.
    pub(super) fn note_idle(&mut self, now: Duration) {
        if let Some((updates, began)) = self.present.take() {
            self.samples.retain(|_, sample| now < sample.ended + MEMORY);
            self.samples.insert(updates.ilog2(), Sample { updates, took: now - began, ended: now });
        }
    }

    /// About the most updates that the next superstep is to take.
    pub(super) fn updates_max(&self) -> u64 {
        let samples = || self.samples.values().copied();
        let timely = samples().rfind(|sample| sample.took <= TIME).map_or(0.0, |it| it.pace() * TIME.as_secs_f64());
        let largest = samples().next_back().map_or(0, |sample| sample.updates);
        let is_efficient = |sample: &Sample| {
            let mut larger = samples().filter(|other| other.updates > sample.updates);
            largest >= sample.updates * (GROWTH - 1) && larger.all(|it| sample.pace() >= PACE_SHARE_MIN * it.pace())
        };
        samples().find(is_efficient).map_or(largest * GROWTH, |sample| sample.updates).max(timely as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds of each superstep that works off a million updates, after a few lone ones.
    fn supersteps(cost: impl Fn(u64) -> Duration) -> Vec<u128> {
        let (mut portions, mut now, mut times) = (Portions::default(), Duration::ZERO, Vec::new());
        for mut backlog in [1, 1, 1_000_000] {
            times.clear();
            while backlog > 0 {
                let updates = backlog.min(portions.updates_max().max(10_000));
                portions.note_superstep(updates, now);
                (backlog, now) = (backlog - updates, now + cost(updates));
                portions.note_idle(now);
                times.push(cost(updates).as_millis());
            }
        }
        times
    }

    #[test]
    fn a_backlog_is_worked_off_a_quarter_of_a_second_at_a_time() {
        let times = supersteps(|updates| Duration::from_micros(5_000 + 5 * updates));
        assert!(times[2..times.len() - 1].iter().all(|time| (240..=250).contains(time)), "{times:?}");
    }

    #[test]
    fn supersteps_that_cost_much_whatever_they_take_grow_until_they_are_efficient() {
        for (fixed_millis, supersteps_max) in [(240, 5), (3_000, 5)] {
            let times = supersteps(|updates| Duration::from_micros(1_000 * fixed_millis + updates));
            assert!(times.len() <= supersteps_max, "{times:?}");
        }
    }
}
