//! Decides from the timing of one watcher's probes which brokers have failed. It does no I/O and reads no clock.
//!
//! A broker is compared with the three quickest others, since those would take the writes without it. When all of them
//! are slow, as on a starved machine, none is suspected.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::REPLICAS_SYNCED_MIN;

/// How long a probe may go unanswered in calm. A broker's collector pauses for about a quarter of this.
const SILENCE_LIMIT: Duration = Duration::from_millis(80);
/// A silence must also be this many times the other brokers' longest recent delay.
const SILENCE_FACTOR: u32 = 3;
/// A silence that ends sooner than this was a false alarm.
const FALSE_ALARM_MAX: Duration = Duration::from_millis(1500);
/// How long a probe's delay is remembered.
const WINDOW: Duration = Duration::from_secs(3);
/// A broker is slow if its median delay passes `SLOW_FACTOR` times the others' mean by this margin.
const SLOW_MARGIN: Duration = Duration::from_millis(20);
const SLOW_FACTOR: u32 = 4;
/// Fewer delays than this within the window are a pause, and no steady slowness.
const SLOW_SAMPLES_MIN: usize = 8;
/// How long a slow broker stays suspected after it last looked slow, so that it does not come and go.
const SLOW_HOLD: Duration = Duration::from_secs(3);
const DOUBLINGS_MAX: u32 = 4;
/// How long it takes for one doubling of a limit to wear off.
const DOUBLING_LIFE: Duration = Duration::from_secs(10);

/// What became of a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Event {
    Sent,
    Answered,
    /// The connection was refused, was reset, or timed out.
    Failed,
}

/// Why a broker is suspected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Symptom {
    Silent,
    Slow,
}

/// Doubles a time limit after each false alarm, and halves it again as time passes without one.
#[derive(Default)]
pub(super) struct Backoff {
    /// The number of doublings just after the last false alarm, and when that was.
    last: Option<(u32, Instant)>,
}

impl Backoff {
    pub fn raise(&mut self, now: Instant) {
        self.last = Some((DOUBLINGS_MAX.min(self.doublings(now) + 1), now));
    }

    pub fn apply(&self, limit: Duration, now: Instant) -> Duration {
        limit * (1 << self.doublings(now))
    }

    fn doublings(&self, now: Instant) -> u32 {
        self.last.map_or(0, |(count, at)| count.saturating_sub((now - at).div_duration_f32(DOUBLING_LIFE) as u32))
    }
}

/// The recent probes of one process of a broker.
#[derive(Default)]
struct Record {
    /// When the first probe since the last answer was sent.
    waiting_since: Option<Instant>,
    has_failed: bool,
    /// A broker that has never answered may be starting, or may demand a login that this watcher lacks.
    has_answered: bool,
    /// When each answer came, and how long it had taken.
    delays: VecDeque<(Instant, Duration)>,
    /// Whether the watcher has voted against the broker since its last answer.
    is_accused: bool,
    backoff: Backoff,
    slow_until: Option<Instant>,
}

impl Record {
    fn silence(&self, now: Instant) -> Duration {
        self.waiting_since.map_or(Duration::ZERO, |since| now - since)
    }

    fn longest_delay(&self, now: Instant) -> Duration {
        self.delays.iter().map(|&(_, delay)| delay).fold(self.silence(now), Duration::max)
    }

    /// A mean rises sooner than a median, so the first broker to feel a starved machine does not stand out.
    fn mean_delay(&self) -> Option<Duration> {
        self.delays.iter().map(|&(_, delay)| delay).sum::<Duration>().checked_div(self.delays.len() as u32)
    }

    fn median_delay(&self) -> Option<Duration> {
        let mut delays = Vec::from_iter(self.delays.iter().map(|&(_, delay)| delay));
        (delays.len() >= SLOW_SAMPLES_MIN).then(|| *delays.select_nth_unstable(self.delays.len() / 2).1)
    }
}

/// One watcher's view of the brokers.
#[derive(Default)]
pub(super) struct Detector {
    records: BTreeMap<i32, Record>,
}

impl Detector {
    pub fn note(&mut self, broker: i32, event: Event, at: Instant) {
        let record = self.records.entry(broker).or_default();
        match event {
            Event::Sent => record.waiting_since = record.waiting_since.or(Some(at)),
            Event::Failed => record.has_failed = true,
            Event::Answered => self.note_answer(broker, at),
        }
    }

    /// Notes the watcher's vote against a broker, so that a prompt answer counts as a false alarm.
    pub fn note_vote(&mut self, broker: i32) {
        self.records.entry(broker).or_default().is_accused = true;
    }

    /// Drops what is known of a broker's process, which has ended.
    pub fn forget(&mut self, broker: i32) {
        self.records.remove(&broker);
    }

    /// Whether a probe is late but not yet long overdue, so that a verdict may be near.
    pub fn is_alert(&self, now: Instant) -> bool {
        self.records.values().any(|record| (SILENCE_LIMIT / 3..FALSE_ALARM_MAX).contains(&record.silence(now)))
    }

    pub fn suspects(&self, now: Instant) -> BTreeMap<i32, Symptom> {
        let symptom = |(&broker, record): (&i32, &Record)| {
            let silence = record.silence(now);
            let stands_out = || {
                let usual = self.among_others(broker, |other| Some(other.longest_delay(now)));
                usual.is_some_and(|usual| silence > usual * SILENCE_FACTOR)
            };
            if record.has_failed || silence > record.backoff.apply(SILENCE_LIMIT, now) && stands_out() {
                return Some((broker, Symptom::Silent));
            }
            record.slow_until.filter(|&until| now < until).map(|_| (broker, Symptom::Slow))
        };
        self.records.iter().filter(|(_, record)| record.has_answered).filter_map(symptom).collect()
    }

    fn note_answer(&mut self, broker: i32, at: Instant) {
        let mut record = self.records.remove(&broker).unwrap_or_default();
        let delay = record.silence(at);
        if record.is_accused && delay < FALSE_ALARM_MAX {
            record.backoff.raise(at);
        }
        while record.delays.front().is_some_and(|&(answered, _)| at - answered > WINDOW) {
            record.delays.pop_front();
        }
        // The length of an outage says nothing of how quick the broker is now.
        if !record.has_failed {
            record.delays.push_back((at, delay));
        }
        if delay > SLOW_MARGIN
            && let Some(usual) = self.among_others(broker, Record::mean_delay)
            && record.median_delay().is_some_and(|own| own > usual * SLOW_FACTOR + SLOW_MARGIN)
        {
            record.slow_until = Some(at + SLOW_HOLD);
        }
        let record = Record { waiting_since: None, has_failed: false, has_answered: true, is_accused: false, ..record };
        self.records.insert(broker, record);
    }

    /// A measure of the third quickest of the other brokers, for which every write would still wait.
    fn among_others(&self, broker: i32, measure: impl Fn(&Record) -> Option<Duration>) -> Option<Duration> {
        let others = self.records.iter().filter(|&(&other, record)| other != broker && record.has_answered);
        let mut measures = Vec::from_iter(others.filter_map(|(_, record)| measure(record)));
        measures.sort_unstable();
        measures.get(REPLICAS_SYNCED_MIN - 1).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Five brokers, each probed 40 ms after its last answer. Times are in milliseconds.
    struct Scene {
        detector: Detector,
        start: Instant,
        now: u64,
        /// Each broker's next event, and its time.
        next: [(Event, u64); 5],
    }

    impl Scene {
        fn calm() -> Self {
            let mut scene =
                Self { detector: Detector::default(), start: Instant::now(), now: 0, next: [(Event::Sent, 0); 5] };
            assert_eq!(scene.run(4200, |_, _| 2), []);
            scene
        }

        /// Lets time pass, in which a probe takes `delay(broker, time)`. Gives each vote's time, broker and symptom.
        fn run(&mut self, length: u64, delay: impl Fn(i32, u64) -> u64) -> Vec<(u64, i32, Symptom)> {
            let mut votes = Vec::new();
            let mut before = self.detector.suspects(self.instant());
            for time in 0..length {
                let at = self.instant();
                for (broker, next) in (0..).zip(&mut self.next).filter(|(_, next)| next.1 == self.now) {
                    self.detector.note(broker, next.0, at);
                    *next = match next.0 {
                        Event::Sent => (Event::Answered, self.now + delay(broker, time)),
                        _ => (Event::Sent, self.now + 40),
                    };
                }
                let suspects = self.detector.suspects(at);
                for (&broker, &symptom) in suspects.iter().filter(|(broker, _)| !before.contains_key(broker)) {
                    self.detector.note_vote(broker);
                    votes.push((time, broker, symptom));
                }
                before = suspects;
                self.now += 1;
            }
            votes
        }

        fn instant(&self) -> Instant {
            self.start + Duration::from_millis(self.now)
        }
    }

    #[test]
    fn one_or_two_silent_brokers_of_five_are_suspected_but_three_are_not() {
        let votes = |silent: i32| Scene::calm().run(1000, |broker, _| if broker < silent { 5000 } else { 2 });
        assert_eq!(votes(1), [(81, 0, Symptom::Silent)]);
        assert_eq!(votes(2), [(81, 0, Symptom::Silent), (81, 1, Symptom::Silent)]);
        assert_eq!(votes(3), []);
    }

    #[test]
    fn a_refused_connection_counts_at_once_unless_the_broker_has_never_answered() {
        let mut scene = Scene::calm();
        let now = scene.instant();
        scene.detector.forget(1);
        for broker in [0, 1] {
            scene.detector.note(broker, Event::Sent, now);
            scene.detector.note(broker, Event::Failed, now);
        }
        assert_eq!(scene.detector.suspects(now), [(0, Symptom::Silent)].into());
    }

    #[test]
    fn nobody_is_suspected_where_all_are_slow_and_uneven() {
        let uneven = |broker: i32, time: u64| 150 + (time * 7 + broker as u64 * 131) % 290;
        assert_eq!(Scene::calm().run(20_000, uneven), []);
    }

    #[test]
    fn false_alarms_double_the_limit_and_calm_restores_it() {
        let mut scene = Scene::calm();
        let pausing = |broker: i32, time: u64| if broker == 0 && time % 1000 < 42 { 300 } else { 2 };
        assert_eq!(scene.run(9000, pausing).len(), 2, "the limit passes 300 ms after two alarms");
        assert_eq!(scene.run(20_000, |_, _| 2), []);
        let votes = scene.run(1000, |broker, _| if broker == 0 { 5000 } else { 2 });
        assert!(matches!(votes[..], [(81..=123, 0, Symptom::Silent)]), "{votes:?}");
    }

    #[test]
    fn a_steadily_slow_broker_is_suspected_until_it_has_been_quick_for_a_while() {
        let mut scene = Scene::calm();
        let votes = scene.run(20_000, |broker, _| if broker == 3 { 50 } else { 2 });
        assert!(matches!(votes[..], [(1500..=3000, 3, Symptom::Slow)]), "{votes:?}");
        scene.run(2000, |_, _| 2);
        assert_eq!(scene.detector.suspects(scene.instant()), [(3, Symptom::Slow)].into());
        scene.run(2000, |_, _| 2);
        assert_eq!(scene.detector.suspects(scene.instant()), [].into());
    }
}
