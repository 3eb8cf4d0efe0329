//! Whether supersteps are keeping up well enough to take a write.
//!
//! The log takes updates faster than supersteps apply them, so something must push back. That goes by the time which they
//! need for all that is waiting: imports are refused first, then streams, and flags never. A stall is no reason
//! to refuse a stream, whose sender may have nowhere to keep it.
//!
//! A gateway also bounds what it has acknowledged itself. An import may run much further ahead than batches, so the two are
//! counted apart.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_frontend::Drain;
use tidewater_model::Position;

use crate::limits::{
    DRAIN_MAX, FIRST_IMPORT_ROWS_PER_WORKER_MAX, IMPORT_DRAIN_MAX, LAG_BYTES_MAX, LAG_ROWS_MIN, LAG_ROWS_PER_WORKER_MAX,
};
use crate::refusal::Refusal;

/// What a gateway knows of the cluster's ability to take more.
#[derive(Default)]
pub struct Admission {
    /// By [`Kind`].
    backlogs: [Backlog; 2],
    workers: u64,
    edges: u64,
    /// The rows that the largest import among the waiting writes has declared.
    declared_rows: u64,
}

/// How far a write may run ahead of the supersteps.
#[derive(Clone, Copy)]
pub enum Kind {
    Batch,
    /// A chunk, or a batch of a first import.
    Import,
}

/// How long a write can be put off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Import,
    Stream,
    /// Marks, and the ids for them.
    Flags,
}

#[derive(Default)]
struct Backlog {
    waiting: VecDeque<Waiting>,
    updates: u64,
    bytes: u64,
}

struct Waiting {
    position: Position,
    updates: u64,
    bytes: u64,
    since: Instant,
}

impl Admission {
    pub fn admit(&self, kind: Kind, urgency: Urgency, drain: Drain, now: Instant) -> Result<(), Refusal> {
        let (needed, allowed) = match (urgency, drain) {
            (Urgency::Flags, _) => return Ok(()),
            (Urgency::Import, Drain::In(time) | Drain::AfterStall { all: time, .. }) => (time, IMPORT_DRAIN_MAX),
            (Urgency::Stream, Drain::In(time) | Drain::AfterStall { unexcused: time, .. }) => (time, DRAIN_MAX),
            // Not a chunk, since the supersteps may be waiting for that very import.
            (Urgency::Import, Drain::Unmeasured(time)) if matches!(kind, Kind::Batch) => (time, DRAIN_MAX),
            (_, Drain::Unmeasured(_)) => (Duration::ZERO, DRAIN_MAX),
        };
        if let Some(excess) = needed.checked_sub(allowed).filter(|excess| !excess.is_zero()) {
            let (needed, allowed) = (needed.as_secs(), allowed.as_secs());
            let refusal = Refusal::busy(format!("supersteps are {needed} s behind, and this write allows {allowed} s"));
            // Nobody knows when a stall will end.
            let wait = if matches!(drain, Drain::Unmeasured(_)) { 0 } else { excess.min(DRAIN_MAX).as_secs() as u16 };
            return Err(Refusal { retry_after: wait + 1, ..refusal });
        }
        let [batches, imports] = &self.backlogs;
        // A batch would wait behind an import's rows, so they count against it too.
        let budget = if imports.updates > self.rows_max() {
            format!("{} imported rows", self.rows_max())
        } else if matches!(kind, Kind::Batch) && batches.bytes > LAG_BYTES_MAX {
            format!("{LAG_BYTES_MAX} bytes")
        } else {
            return Ok(());
        };
        let (age, updates) = self.lag(now);
        let behind = format!("supersteps are {} s and {updates} updates behind", age.as_secs());
        Err(Refusal::busy(format!("{behind}, which passes this gateway's budget of {budget}")))
    }

    pub fn acknowledged(&mut self, kind: Kind, position: Position, updates: u64, bytes: u64, now: Instant) {
        let backlog = &mut self.backlogs[kind as usize];
        backlog.waiting.push_back(Waiting { position, updates, bytes, since: now });
        backlog.updates += updates;
        backlog.bytes += bytes;
    }

    /// Takes note of a superstep that so many workers have completed.
    pub fn completed(&mut self, cutoff: Position, workers: usize, edges: u64) {
        for backlog in &mut self.backlogs {
            while let Some(done) = backlog.waiting.pop_front_if(|waiting| waiting.position <= cutoff) {
                backlog.updates -= done.updates;
                backlog.bytes -= done.bytes;
            }
        }
        if self.backlogs[Kind::Import as usize].waiting.is_empty() {
            self.declared_rows = 0;
        }
        self.workers = workers as u64;
        self.edges = edges;
    }

    /// How long the oldest acknowledged update has waited for a superstep, and how many are waiting.
    pub fn lag(&self, now: Instant) -> (Duration, u64) {
        let [(batch_age, updates), (chunk_age, rows)] = self.backlogs.each_ref().map(|backlog| backlog.lag(now));
        (batch_age.max(chunk_age), updates + rows)
    }

    /// Takes note of a write of an import that has declared so many rows, and says whether that is a first import.
    pub fn note_import(&mut self, declared_rows: u64) -> bool {
        self.declared_rows = self.declared_rows.max(declared_rows);
        self.is_first_import(declared_rows)
    }

    /// A first import outweighs the graph, and is taken as a whole. A lone worker has nothing to place.
    fn is_first_import(&self, declared_rows: u64) -> bool {
        self.workers > 1 && declared_rows > self.edges
    }

    /// Each piece of an import costs a full run of the whole graph, so the pieces grow with it.
    fn rows_max(&self) -> u64 {
        let each = if self.is_first_import(self.declared_rows) {
            FIRST_IMPORT_ROWS_PER_WORKER_MAX
        } else {
            LAG_ROWS_PER_WORKER_MAX
        };
        LAG_ROWS_MIN.max(self.workers * each).max(self.edges)
    }
}

impl Backlog {
    fn lag(&self, now: Instant) -> (Duration, u64) {
        (self.waiting.front().map_or(Duration::ZERO, |oldest| now - oldest.since), self.updates)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Admission {
        /// As if no stream's batch were waiting.
        fn admit_alone(&self, kind: Kind, now: Instant) -> Result<(), Refusal> {
            let urgency = if matches!(kind, Kind::Batch) { Urgency::Stream } else { Urgency::Import };
            self.admit(kind, urgency, Drain::Unmeasured(Duration::ZERO), now)
        }
    }

    #[test]
    fn imports_are_refused_first_and_flags_never_and_each_is_told_when_to_come_back() {
        let (mut admission, now, seconds) = (Admission::default(), Instant::now(), Duration::from_secs);
        let writes = [
            (Kind::Import, Urgency::Import),
            (Kind::Batch, Urgency::Import),
            (Kind::Batch, Urgency::Stream),
            (Kind::Batch, Urgency::Flags),
        ];
        let waits = |admission: &Admission, drain| {
            writes.map(|(kind, urgency)| {
                admission.admit(kind, urgency, drain, now).map_or_else(|it| it.retry_after, |()| 0)
            })
        };
        assert_eq!(waits(&admission, Drain::In(seconds(5))), [0, 0, 0, 0]);
        assert_eq!(waits(&admission, Drain::In(seconds(12))), [8, 8, 0, 0]);
        assert_eq!(waits(&admission, Drain::In(seconds(40))), [31, 31, 11, 0]);
        assert_eq!(waits(&admission, Drain::Unmeasured(seconds(30))), [0, 0, 0, 0]);
        assert_eq!(waits(&admission, Drain::Unmeasured(seconds(31))), [0, 1, 0, 0]);
        let after_stall = |unexcused| Drain::AfterStall { all: seconds(200), unexcused: seconds(unexcused) };
        assert_eq!([30, 40].map(|it| waits(&admission, after_stall(it))), [[31, 31, 0, 0], [31, 31, 11, 0]]);
        admission.acknowledged(Kind::Import, 1, u64::MAX, 0, now);
        assert_eq!(waits(&admission, Drain::Unmeasured(Duration::ZERO)), [1, 1, 1, 0]);
    }

    #[test]
    fn an_import_may_run_ahead_by_so_much_for_each_worker_before_it_holds_up_any_write() {
        let (mut admission, start) = (Admission::default(), Instant::now());
        let late = start + 2 * DRAIN_MAX;
        admission.completed(0, 100, 1_000_000);
        admission.acknowledged(Kind::Import, 1, 100 * LAG_ROWS_PER_WORKER_MAX, 0, start);
        assert_eq!(admission.admit_alone(Kind::Import, late), Ok(()));
        assert_eq!(admission.admit_alone(Kind::Batch, late), Ok(()));
        admission.acknowledged(Kind::Import, 2, 1, 0, late);
        assert!(admission.admit_alone(Kind::Import, late).is_err());
        assert!(admission.admit_alone(Kind::Batch, late).is_err());
    }

    #[test]
    fn a_large_workers_import_is_not_cut_into_pieces() {
        // A week's calls make two rows for each edge.
        let rows = 6_400_000_000;
        let is_taken = |(edges, declared_rows)| {
            let (mut admission, now) = (Admission::default(), Instant::now());
            admission.completed(0, 40, edges);
            admission.note_import(declared_rows);
            admission.acknowledged(Kind::Import, 1, rows, 0, now);
            admission.admit_alone(Kind::Import, now).is_ok()
        };
        let scenes = [(0, 3_000_000_000), (0, 0), (1_000_000, 1_000_000), (rows, 0)];
        assert_eq!(scenes.map(is_taken), [true, false, false, true]);
    }

    #[test]
    fn a_stream_of_200_000_a_second_with_the_longest_names_is_taken_right_through_a_recovery() {
        let (mut admission, start) = (Admission::default(), Instant::now());
        // Each update has a source of its own, and the largest numbers.
        for position in 1..=20 * 60 {
            let now = start + Duration::from_millis(50 * position);
            if !(200..200 + 20 * 29).contains(&position) {
                admission.completed(position.saturating_sub(10), 56, 3_000_000_000);
            }
            assert_eq!(admission.admit_alone(Kind::Batch, now), Ok(()));
            admission.acknowledged(Kind::Batch, position, 10_000, 10_000 * 110, now);
        }
    }

    #[test]
    fn records_without_updates_count_by_their_bytes() {
        let (mut admission, now) = (Admission::default(), Instant::now());
        admission.acknowledged(Kind::Batch, 1, 0, LAG_BYTES_MAX + 1, now);
        assert!(admission.admit_alone(Kind::Batch, now).unwrap_err().detail.contains("bytes"));
        admission.completed(1, 1, 0);
        assert_eq!(admission.admit_alone(Kind::Batch, now), Ok(()));
    }
}
