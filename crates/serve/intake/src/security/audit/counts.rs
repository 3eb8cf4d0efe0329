//! What is too frequent for a line each time. Each caller's activity costs one line a period, however much it does.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use super::Action;
use crate::limits::{AUDIT_COUNT_PERIOD, AUDIT_COUNTS_MAX, AUDIT_STRANGER_COUNTS_MAX};
use crate::security::Caller;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Activity {
    /// To this method and route.
    Requests(String),
    /// Requests to this method and route that were refused with this status.
    Refusals(String, u16),
    Expiries,
}

/// What one count is of.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Subject {
    pub who: Option<Arc<str>>,
    pub from: IpAddr,
    activity: Activity,
}

impl Subject {
    pub fn new(caller: &Caller, activity: Activity) -> Self {
        Self { who: caller.name.clone(), from: caller.address, activity }
    }

    pub fn refusal(who: Option<Arc<str>>, from: IpAddr, route: String, status: u16) -> Self {
        Self { who, from, activity: Activity::Refusals(route, status) }
    }

    /// How many counts there may be before its address is left out. Strangers must not crowd out those with tokens.
    fn counts_max(&self) -> usize {
        let is_stranger = self.who.is_none() && matches!(self.activity, Activity::Refusals(..));
        if is_stranger { AUDIT_STRANGER_COUNTS_MAX } else { AUDIT_COUNTS_MAX }
    }

    pub fn action(&self, Count { times, bytes }: Count) -> Action<'_> {
        match &self.activity {
            Activity::Requests(route) => Action::Request { route, requests: times, answer_bytes: bytes },
            Activity::Refusals(route, status) => Action::Refused { route, status: *status, requests: times },
            Activity::Expiries => Action::Expire { edges: times },
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    pub times: u64,
    pub bytes: u64,
}

/// What has not been written yet, and when it is due.
#[derive(Default)]
pub struct Counts(HashMap<Subject, (Count, Instant)>);

impl Counts {
    /// Whether this subject has been active lately.
    pub fn knows(&self, subject: &Subject) -> bool {
        self.0.contains_key(subject)
    }

    /// Adds to a count. If it is a new one, it falls due at `first_due`.
    pub fn add(&mut self, subject: &Subject, more: Count, first_due: Instant) {
        let (count, _) = if let Some(known) = self.0.get_mut(subject) {
            known
        } else {
            // One holder of a token may have any number of IPv6 addresses.
            let from = if self.0.len() < subject.counts_max() { subject.from } else { IpAddr::from([0; 4]) };
            self.0.entry(Subject { from, ..subject.clone() }).or_insert((Count::default(), first_due))
        };
        count.times += more.times;
        count.bytes += more.bytes;
    }

    /// Takes the counts that are due, and forgets the subjects that have been idle for a period.
    pub fn take_due(&mut self, now: Instant) -> Vec<(Subject, Count)> {
        let mut taken = Vec::new();
        self.0.retain(|subject, (count, due)| {
            if *due <= now && *count != Count::default() {
                taken.push((subject.clone(), std::mem::take(count)));
                *due = now + AUDIT_COUNT_PERIOD;
            }
            *due > now
        });
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: Count = Count { times: 1, bytes: 10 };

    fn from(address: u128) -> Subject {
        Subject { who: Some("Rae".into()), from: address.to_be_bytes().into(), activity: Activity::Expiries }
    }

    #[test]
    fn any_traffic_takes_a_line_a_period_and_none_goes_uncounted() {
        let (mut counts, start, mut lines) = (Counts::default(), Instant::now(), Vec::new());
        for tick in 0..3000 {
            let now = start + AUDIT_COUNT_PERIOD * tick / 1000;
            counts.add(&from(1), ONE, now);
            lines.extend(counts.take_due(now));
        }
        lines.extend(counts.take_due(start + 3 * AUDIT_COUNT_PERIOD));
        assert_eq!(Vec::from_iter(lines.iter().map(|(_, count)| count.times)), [1, 1000, 1000, 999]);
        assert!(counts.take_due(start + 4 * AUDIT_COUNT_PERIOD).is_empty() && !counts.knows(&from(1)));
    }

    #[test]
    fn endless_addresses_share_one_count() {
        let (mut counts, now) = (Counts::default(), Instant::now());
        (0..100_000).for_each(|address| counts.add(&from(address), ONE, now));
        let lines = counts.take_due(now);
        assert_eq!(lines.len(), AUDIT_COUNTS_MAX + 1);
        assert_eq!(lines.iter().map(|(_, count)| count.times).sum::<u64>(), 100_000);
    }
}
