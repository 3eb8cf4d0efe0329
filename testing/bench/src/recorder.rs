//! Everything that was observed, reduced as it comes in, so that a long run needs little memory.
//!
//! An update is fresh at the first *sighting*, by any read, of a cutoff at or past its batch's position. The sighting
//! can come before the acknowledgement that tells the position, so either may be recorded first.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use crate::latency::Latencies;
use crate::{OutOfStep, Periods};

/// Results that lag by more than this are stale.
const FRESH_LIMIT: Duration = Duration::from_secs(1);

/// One second of a session. Updates and reads count in the second in which they were due.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Second {
    /// From the start of the stream in a report, so that loading and settling come before 0.
    pub second: i64,
    pub updates: u64,
    pub freshness_max_ms: Option<f64>,
    pub acknowledgement_max_ms: Option<f64>,
    /// The slowest request alone, without the wait of its updates for their writer's earlier batches.
    pub write_max_ms: Option<f64>,
    pub refused_writes: u64,
    pub reads: u64,
    pub read_max_ms: Option<f64>,
    pub refused_reads: u64,
    /// The gateways that showed a new superstep, by their places in the list of URLs.
    pub gateways: BTreeSet<usize>,
    /// This and the next eight are as of the second's start, and absent if the cluster did not answer.
    pub superstep: Option<u64>,
    pub edges: Option<u64>,
    pub cut: Option<f64>,
    pub imbalance: Option<f64>,
    pub moves: Option<u64>,
    /// The replicas that were not in step, or were over a second behind.
    pub out_of_step: Option<Vec<usize>>,
    /// How many supersteps each replica has begun in all. Readers see only the quickest, so this shows what that hides.
    pub supersteps: Option<Vec<u64>>,
    /// The replicas whose placement was not at rest.
    pub placing: Option<Vec<usize>>,
    /// How many zones there are without any one of which writes and results would go on.
    pub dispensable_zones: Option<usize>,
    /// The workers' resident memory, in all replicas.
    pub memory_bytes: Option<u64>,
}

/// What has happened in some stretch of time, however long before it was due.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The updates that reads have come to show.
    pub shown_updates: u64,
    /// The longest that any of those had been due.
    pub freshness_max: Duration,
    /// The reads that were given up.
    pub unanswered_reads: u64,
}

/// When a batch's updates were due, in order, each time with a count.
pub(crate) type DueTimes = Vec<(Duration, u64)>;

/// All times count from the start of the session.
#[derive(Default)]
pub(crate) struct Recorder {
    pub periods: Periods,
    pub acknowledgement: Latencies,
    pub timeline: Vec<Second>,
    pub progress: Progress,
    /// Both rise.
    sightings: Vec<(Position, Duration)>,
    unseen: Vec<(Position, DueTimes)>,
    /// From when a batch was due until it was seen, where that was too long.
    stale: Vec<Range<Duration>>,
}

impl Recorder {
    pub fn second(&mut self, at: Duration) -> &mut Second {
        let index = at.as_secs() as usize;
        let missing = self.timeline.len()..=index;
        self.timeline.extend(missing.map(|second| Second { second: second as i64, ..Second::default() }));
        &mut self.timeline[index]
    }

    pub fn acknowledged(&mut self, position: Position, due_times: DueTimes, at: Duration) {
        for &(due, count) in &due_times {
            self.acknowledgement.record(at.saturating_sub(due), count);
            let second = self.second(due);
            second.updates += count;
            raise(&mut second.acknowledgement_max_ms, at.saturating_sub(due));
        }
        match self.sightings.get(self.sightings.partition_point(|&(cutoff, _)| cutoff < position)) {
            Some(&(_, seen)) => self.fresh(&due_times, seen),
            None => self.unseen.push((position, due_times)),
        }
    }

    pub fn wrote(&mut self, sent: Duration, answered: Duration) {
        raise(&mut self.second(sent).write_max_ms, answered - sent);
    }

    pub fn sighted(&mut self, cutoff: Position, at: Duration) {
        if self.sightings.last().is_none_or(|&(latest, _)| latest < cutoff) {
            self.sightings.push((cutoff, at));
            let shown: Vec<_> = self.unseen.extract_if(.., |(position, _)| *position <= cutoff).collect();
            shown.iter().for_each(|(_, due_times)| self.fresh(due_times, at));
        }
    }

    pub fn read(&mut self, due: Duration, answered: Option<Duration>) {
        match answered {
            Some(at) => self.periods.at(due).reads.record(at.saturating_sub(due), 1),
            None => self.periods.at(due).reads.miss(1),
        }
        self.progress.unanswered_reads += u64::from(answered.is_none());
        let second = self.second(due);
        second.reads += 1;
        match answered {
            Some(at) => raise(&mut second.read_max_ms, at.saturating_sub(due)),
            None => second.refused_reads += 1,
        }
    }

    pub fn has_seen_everything(&self) -> bool {
        self.unseen.is_empty()
    }

    /// Counts as misses all of `planned` updates that have not been acknowledged, or not seen. They go to the
    /// steady period, whose target is the strictest.
    pub fn give_up(&mut self, planned: u64) {
        self.acknowledgement.miss(planned - self.acknowledgement.count());
        let seen = self.periods.freshness().count();
        self.periods.steady.freshness.miss(planned - seen);
    }

    /// How long after a fault results were fresh again, counting every stale spell that began before `until`.
    pub fn recovery(&self, fault: Duration, until: Duration) -> Duration {
        let spells = self.stale.iter().filter(|spell| spell.end > fault && spell.start + FRESH_LIMIT < until);
        spells.map(|spell| spell.end - fault).max().unwrap_or_default()
    }

    /// The spells in which a replica was not in step, to the second, counted from `start`.
    pub fn out_of_step(&self, start: Duration) -> Vec<OutOfStep> {
        let mut spells = Vec::<OutOfStep>::new();
        for (second, at_s) in self.timeline.iter().skip(start.as_secs() as usize).zip(0..) {
            let Some(replicas) = &second.out_of_step else { continue };
            for spell in spells.iter_mut().filter(|it| it.until_s.is_none() && !replicas.contains(&it.replica)) {
                spell.until_s = Some(at_s);
            }
            for &replica in replicas {
                if !spells.iter().any(|spell| spell.replica == replica && spell.until_s.is_none()) {
                    spells.push(OutOfStep { replica, from_s: at_s, until_s: None });
                }
            }
        }
        spells
    }

    fn fresh(&mut self, due_times: &DueTimes, seen: Duration) {
        for &(due, count) in due_times {
            let lag = seen.saturating_sub(due);
            self.periods.at(due).freshness.record(lag, count);
            raise(&mut self.second(due).freshness_max_ms, lag);
            self.progress.shown_updates += count;
            self.progress.freshness_max = self.progress.freshness_max.max(lag);
        }
        self.stale
            .extend(due_times.first().map(|&(due, _)| due..seen).filter(|spell| spell.start + FRESH_LIMIT < seen));
    }
}

fn raise(worst_ms: &mut Option<f64>, latency: Duration) {
    *worst_ms = Some(worst_ms.unwrap_or_default().max(latency.as_micros() as f64 / 1e3));
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn freshness_runs_from_when_due_to_the_first_sighting_in_either_order() {
        let mut recorder = Recorder::default();
        recorder.sighted(4, ms(999));
        recorder.sighted(5, ms(1_002));
        recorder.sighted(6, ms(1_050));
        recorder.acknowledged(5, vec![(ms(1_000), 1)], ms(1_060));
        assert_eq!(recorder.timeline[1].freshness_max_ms, Some(2.0));

        recorder.acknowledged(9, vec![(ms(2_000), 3), (ms(3_000), 1)], ms(3_001));
        recorder.sighted(8, ms(3_100));
        assert!(!recorder.has_seen_everything());
        recorder.sighted(12, ms(4_500));
        let worst: Vec<_> = recorder.timeline.iter().map(|second| second.freshness_max_ms).collect();
        assert_eq!(worst, [None, Some(2.0), Some(2_500.0), Some(1_500.0)]);
        assert_eq!(recorder.recovery(ms(2_000), ms(60_000)), ms(2_500));
        assert_eq!(recorder.recovery(ms(5_000), ms(60_000)), ms(0));
    }

    #[test]
    fn a_second_with_no_answer_neither_begins_a_spell_out_of_step_nor_ends_one() {
        let mut recorder = Recorder::default();
        let seen = [Some(vec![0]), Some(vec![]), Some(vec![1]), None, Some(vec![0, 1]), Some(vec![0])];
        seen.into_iter().zip(0..).for_each(|(replicas, at)| recorder.second(ms(1000 * at)).out_of_step = replicas);
        let spells = recorder.out_of_step(ms(1000)).into_iter().map(|it| (it.replica, it.from_s, it.until_s));
        assert_eq!(Vec::from_iter(spells), [(1, 1, Some(4)), (0, 3, None)]);
    }

    #[test]
    fn updates_that_show_minutes_after_they_were_due_are_progress() {
        let mut recorder = Recorder::default();
        recorder.acknowledged(1, vec![(ms(1_000), 7)], ms(200_000));
        assert_eq!(recorder.progress, Progress::default());
        recorder.sighted(1, ms(201_000));
        recorder.read(ms(100_000), None);
        assert_eq!(recorder.progress, Progress { shown_updates: 7, freshness_max: ms(200_000), unanswered_reads: 1 });
    }

    #[test]
    fn what_is_never_sent_or_never_seen_is_missed() {
        let mut recorder = Recorder::default();
        recorder.acknowledged(1, vec![(ms(0), 7)], ms(1));
        recorder.give_up(10);
        assert_eq!((recorder.acknowledgement.summary().misses, recorder.periods.freshness().summary().misses), (3, 10));
    }
}
