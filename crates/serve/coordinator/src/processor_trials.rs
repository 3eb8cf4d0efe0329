//! When a replica's workers are to try their processors. A trial takes time from supersteps, so it needs a cause: they are
//! slow anyway, or keep waiting for one worker.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::messages::Heartbeat;

use crate::diagnosis::LAGGING_WAIT;
use crate::limits::failure_detector::SLOW_SUPERSTEP;
use crate::limits::processor_trials::{LATENESS_MAX, PAUSE, PERIOD};

/// A worker is late if it is waited for during more than one part in so many of the time.
const TIME_PER_LATENESS: u32 = 5;

#[derive(Debug, Default)]
pub(crate) struct ProcessorTrials {
    wanted_until: Duration,
    /// The worker with a hub is late for ever, so lateness alone is no cause again before this time.
    next_look: Duration,
    by_name: BTreeMap<String, Lateness>,
}

#[derive(Debug)]
struct Lateness {
    /// What the worker last reported, and when.
    milliseconds: u64,
    at: Duration,
    /// How much of that has lately been beyond its share of the time.
    excess: Duration,
}

impl ProcessorTrials {
    /// Takes in the heartbeat of a worker that follows this replica.
    pub(crate) fn hear(&mut self, heartbeat: &Heartbeat, now: Duration) {
        let is_late = self.note_lateness(heartbeat, now);
        let waits = heartbeat.checks.processor.is_some_and(|wait| wait >= LAGGING_WAIT);
        let is_worth_a_look = is_late && (waits || now >= self.next_look);
        if is_worth_a_look {
            self.next_look = now + PAUSE;
        }
        if is_worth_a_look || heartbeat.pace >= SLOW_SUPERSTEP {
            self.wanted_until = now + PERIOD;
        }
    }

    pub(crate) fn are_wanted(&self, now: Duration) -> bool {
        now < self.wanted_until
    }

    pub(crate) fn forget_all_but(&mut self, is_known: impl Fn(&str) -> bool) {
        self.by_name.retain(|name, _| is_known(name));
    }

    fn note_lateness(&mut self, heartbeat: &Heartbeat, now: Duration) -> bool {
        let milliseconds = heartbeat.term.late_milliseconds;
        let first = Lateness { milliseconds, at: now, excess: Duration::ZERO };
        let last = self.by_name.entry(heartbeat.member.name.clone()).or_insert(first);
        let added = Duration::from_millis(milliseconds.saturating_sub(last.milliseconds));
        let excess = last.excess.saturating_add(added).saturating_sub((now - last.at) / TIME_PER_LATENESS);
        *last = Lateness { milliseconds, at: now, excess: excess.min(LATENESS_MAX * 2) };
        excess >= LATENESS_MAX
    }
}
