//! Leaving out a worker that seems alive, but with which no epoch lasts.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::limits::quarantine::{FAILURES_MAX, FORGOTTEN_AFTER, LENGTH_MAX, LENGTH_MIN};

/// How a worker ended an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// It restarted or fell silent, which any worker may do now and then.
    Absence,
    /// Its peers cannot reach it, and another epoch would only take seconds to find that out again.
    Unreachable,
}

#[derive(Debug, Default)]
pub(crate) struct Quarantine {
    records: BTreeMap<String, Record>,
    /// The numbers of an epoch and its term.
    last_judged: (u64, u64),
}

#[derive(Debug, Default)]
struct Record {
    failures: u32,
    was_unreachable: bool,
    length: Duration,
    free_from: Duration,
}

impl Quarantine {
    /// Only the first word on each term counts: two workers that cannot reach each other blame each other.
    pub(crate) fn blame(&mut self, term: (u64, u64), name: &str, failure: Failure, now: Duration) {
        if std::mem::replace(&mut self.last_judged, term) == term {
            return;
        }
        self.records.retain(|_, record| now < record.free_from + FORGOTTEN_AFTER);
        let record = self.records.entry(name.into()).or_default();
        record.was_unreachable |= failure == Failure::Unreachable;
        record.failures += if failure == Failure::Unreachable { FAILURES_MAX } else { 1 };
        // A worker that is still left out was only used for want of others, so it has wasted no chance.
        let is_left_out = now < record.free_from && !record.length.is_zero();
        if record.failures >= FAILURES_MAX && !is_left_out {
            record.length = (record.length * 2).clamp(LENGTH_MIN, LENGTH_MAX);
        }
        record.free_from = now + record.length;
    }

    /// Forgets the failures of everyone who has only been absent.
    pub(crate) fn forget_absences(&mut self) {
        self.records.retain(|_, record| record.was_unreachable);
    }

    /// Makes some time that has just passed count neither towards the end of a quarantine nor towards forgetting.
    pub(crate) fn disregard(&mut self, time: Duration) {
        self.records.values_mut().for_each(|record| record.free_from += time);
    }

    pub(crate) fn holds(&self, name: &str, now: Duration) -> bool {
        self.records.get(name).is_some_and(|record| now < record.free_from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quarantine_doubles_only_for_a_chance_that_came_after_its_end() {
        let (mut quarantine, at) = (Quarantine::default(), Duration::from_secs);
        quarantine.blame((1, 0), "a", Failure::Unreachable, at(0));
        quarantine.blame((2, 0), "a", Failure::Absence, at(20));
        assert_eq!([49, 50].map(|time| quarantine.holds("a", at(time))), [true, false]);
        quarantine.blame((3, 0), "a", Failure::Absence, at(55));
        assert_eq!([114, 115].map(|time| quarantine.holds("a", at(time))), [true, false]);
    }
}
