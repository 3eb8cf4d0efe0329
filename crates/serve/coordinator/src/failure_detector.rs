//! What a coordinator has heard from workers, and when.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_host::Address;
use tidewater_protocol::epoch::Member;
use tidewater_protocol::messages::Heartbeat;

use crate::limits::failure_detector::{GRACE_TIMEOUTS_MAX, MEMORY, SLOW_SUPERSTEP};
use crate::starvation::Starvation;

/// A displaced run that has been silent for so many failure timeouts is forgotten when its name next changes hands.
const DISPLACED_TIMEOUTS: u32 = 2;

#[derive(Debug)]
pub(crate) struct FailureDetector {
    failure_timeout: Duration,
    /// Silence means nothing from before this, since the coordinator itself was not listening.
    listening_since: Duration,
    /// When a worker last turned up that was new, or had been silent.
    last_arrival: Duration,
    last_running: Duration,
    starvation: Starvation,
    /// How many workers a standby coordinator last said that it hears, and when.
    second_opinion: Option<(usize, Duration)>,
    heard: BTreeMap<String, Heard>,
}

#[derive(Debug)]
struct Heard {
    heartbeat: Heartbeat,
    at: Duration,
    /// What has been found out about it since.
    verdict: Option<Verdict>,
    /// When this run was first heard.
    since: Duration,
    /// When it was last heard again after a silence.
    returned_at: Option<Duration>,
    /// The runs that had this name before it, by incarnation. They are not listened to while it is heard. One that has
    /// ended may have last heartbeats on their way, and one that has not is another worker with the same name.
    displaced: BTreeMap<u64, Displaced>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    /// It has failed the coordinator's and its peers' probes. That is enough for a repair, but not for a new epoch.
    Unreachable,
    /// The same, and at once, so its process has ended and may be about to start again.
    Ended,
    /// A repair has left it out, so it counts as silent without waiting for the timeout.
    Lost,
}

#[derive(Debug)]
struct Displaced {
    address: Address,
    since: Duration,
    heard_at: Duration,
}

impl FailureDetector {
    pub(crate) fn new(failure_timeout: Duration, now: Duration) -> Self {
        Self {
            failure_timeout,
            listening_since: now,
            last_arrival: now,
            last_running: now,
            starvation: Starvation::default(),
            second_opinion: None,
            heard: BTreeMap::new(),
        }
    }

    pub(crate) fn set_failure_timeout(&mut self, failure_timeout: Duration) {
        self.failure_timeout = failure_timeout;
    }

    pub(crate) fn listen_anew(&mut self, now: Duration) {
        self.listening_since = now;
    }

    pub(crate) fn failure_timeout(&self) -> Duration {
        self.failure_timeout
    }

    /// How long this coordinator has been listening without a pause.
    pub(crate) fn listened_for(&self, now: Duration) -> Duration {
        now - self.listening_since
    }

    pub(crate) fn since_last_arrival(&self, now: Duration) -> Duration {
        now - self.last_arrival
    }

    pub(crate) fn hear(&mut self, heartbeat: Heartbeat, now: Duration) {
        let Member { name, incarnation, .. } = heartbeat.member.clone();
        let mut displaced = BTreeMap::new();
        match self.heard.get_mut(&name).filter(|known| now - known.at < self.failure_timeout) {
            Some(known) => {
                if let Some(run) = known.displaced.get_mut(&incarnation) {
                    run.heard_at = now;
                    return;
                }
                displaced = std::mem::take(&mut known.displaced);
                let last = &known.heartbeat.member;
                if last.incarnation != incarnation {
                    displaced.retain(|_, run| now - run.heard_at < self.failure_timeout * DISPLACED_TIMEOUTS);
                    let run = Displaced { address: last.address.clone(), since: now, heard_at: now };
                    displaced.insert(last.incarnation, run);
                }
            }
            None => self.last_arrival = now,
        }
        let same_run = self.heard.get(&name).filter(|known| known.heartbeat.member.incarnation == incarnation);
        let since = same_run.map_or(now, |known| known.since);
        let returned_at = same_run
            .and_then(|known| if now - known.at >= self.failure_timeout { Some(now) } else { known.returned_at });
        self.heard.insert(name, Heard { heartbeat, at: now, verdict: None, since, returned_at, displaced });
    }

    /// The heartbeat of each worker whose name a living one has too, with the address of that one.
    pub(crate) fn namesakes(&self, now: Duration) -> impl Iterator<Item = (&Heartbeat, &Address)> {
        let timeout = self.failure_timeout;
        let lives = move |run: &&Displaced| run.heard_at >= run.since + timeout && now - run.heard_at < timeout;
        self.heard
            .values()
            .flat_map(move |heard| heard.displaced.values().filter(lives).map(|run| (&heard.heartbeat, &run.address)))
    }

    pub(crate) fn note_second_opinion(&mut self, workers_heard: usize, now: Duration) {
        self.second_opinion = Some((workers_heard, now));
    }

    /// Whether a standby has just said that it hears no more workers than this coordinator does.
    pub(crate) fn does_standby_agree(&self, now: Duration) -> bool {
        self.second_opinion
            .is_some_and(|(heard, at)| now < at + self.failure_timeout / 4 && heard <= self.responsive(now).count())
    }

    /// Must be called often, so that the coordinator does not take a pause of its own for everyone else's death.
    pub(crate) fn note_running(&mut self, now: Duration) {
        if now - self.last_running > self.longest_stall() {
            self.listening_since = now;
        }
        self.last_running = now;
        self.heard.retain(|_, heard| now - heard.at < MEMORY);
    }

    /// Notes a tick of this coordinator's, and when the next is `due`.
    pub(crate) fn note_tick(&mut self, now: Duration, due: Duration) {
        self.starvation.tick(now, due, self.longest_stall());
    }

    /// How long a silence counts for that began at this time. Every verdict on another node goes by this, and so leaves
    /// out what this coordinator's own pauses and starvation could explain.
    pub(crate) fn silence_since(&self, time: Duration, now: Duration) -> Duration {
        now.saturating_sub(time.max(self.listening_since) + self.starvation.slack(now, self.longest_stall()))
    }

    /// The workers that were heard well within the timeout, by name. A machine's workers fall silent a heartbeat apart,
    /// and the epoch that the first of them ends should not count on the rest.
    pub(crate) fn responsive(&self, now: Duration) -> impl Iterator<Item = &Heartbeat> {
        self.heard.values().filter(move |heard| self.is_recent(heard, now)).map(|heard| &heard.heartbeat)
    }

    /// Every worker that is remembered, however long it has been silent.
    pub(crate) fn known(&self) -> impl Iterator<Item = &Heartbeat> {
        self.heard.values().map(|heard| &heard.heartbeat)
    }

    pub(crate) fn is_responsive(&self, name: &str, now: Duration) -> bool {
        self.heard.get(name).is_some_and(|heard| self.is_recent(heard, now))
    }

    /// Whether a worker has gone unheard for most of the timeout, and not just for as long as starvation could explain.
    pub(crate) fn is_missed(&self, name: &str, now: Duration) -> bool {
        let slack = self.starvation.slack(now, self.longest_stall());
        self.heard.get(name).is_none_or(|heard| now - heard.at >= self.recency(heard) + slack)
    }

    pub(crate) fn was_heard_since(&self, name: &str, time: Duration) -> bool {
        self.heard.get(name).is_some_and(|heard| heard.at >= time)
    }

    pub(crate) fn is_silent(&self, name: &str, now: Duration) -> bool {
        let (last_heard, grace) = self.heard.get(name).map(|heard| (heard.at, self.grace(heard))).unwrap_or_default();
        self.silence_since(last_heard, now) >= self.failure_timeout + grace || self.verdict(name) == Some(Verdict::Lost)
    }

    /// It holds until this run of the worker is heard again.
    pub(crate) fn note_verdict(&mut self, member: &Member, verdict: Verdict) {
        if let Some(heard) = self.heard.get_mut(&member.name).filter(|heard| heard.heartbeat.member == *member) {
            heard.verdict = heard.verdict.max(Some(verdict));
        }
    }

    pub(crate) fn verdict(&self, name: &str) -> Option<Verdict> {
        self.heard.get(name)?.verdict
    }

    /// Whether a worker has not been heard for this long, or for longer if its supersteps were slow.
    pub(crate) fn is_overdue(&self, name: &str, limit: Duration, now: Duration) -> bool {
        let grace =
            |heard: &Heard| if heard.heartbeat.pace < SLOW_SUPERSTEP { Duration::ZERO } else { self.grace(heard) };
        self.heard.get(name).is_some_and(|heard| self.silence_since(heard.at, now) > limit + grace(heard))
    }

    /// Whether most of a replica's own workers and the spares have only just been started.
    pub(crate) fn have_most_just_started(&self, replica: usize, now: Duration) -> bool {
        let workers = self.heard.values().filter(|heard| heard.heartbeat.is_meant_for(replica));
        workers.clone().filter(|heard| now - heard.since < self.failure_timeout).count() * 2 > workers.count()
    }

    /// How long ago the present run of a worker was first heard.
    pub(crate) fn known_for(&self, name: &str, now: Duration) -> Option<Duration> {
        self.heard.get(name).map(|heard| now - heard.since)
    }

    /// Whether the present run of a worker has come back from a silence within this time.
    pub(crate) fn has_returned_within(&self, name: &str, time: Duration, now: Duration) -> bool {
        self.heard.get(name).and_then(|heard| heard.returned_at).is_some_and(|at| now - at < time)
    }

    pub(crate) fn has_restarted(&self, member: &Member) -> bool {
        self.latest(&member.name).is_some_and(|heartbeat| heartbeat.member != *member)
    }

    pub(crate) fn latest(&self, name: &str) -> Option<&Heartbeat> {
        self.heard.get(name).map(|heard| &heard.heartbeat)
    }

    fn is_recent(&self, heard: &Heard, now: Duration) -> bool {
        now - heard.at < self.recency(heard)
    }

    fn recency(&self, heard: &Heard) -> Duration {
        self.failure_timeout * 2 / 3 + self.grace(heard)
    }

    /// A longer one is a pause of this coordinator's, after which it listens anew.
    fn longest_stall(&self) -> Duration {
        self.failure_timeout / 4
    }

    /// Long supersteps mean full links, on which heartbeats get lost too, and a needless recovery would fill them
    /// further. So a worker that was already slow when it was last heard is given longer. One that was quick is not.
    fn grace(&self, heard: &Heard) -> Duration {
        heard.heartbeat.pace.saturating_mul(2).min(self.failure_timeout * GRACE_TIMEOUTS_MAX)
    }
}
