//! Whether supersteps are keeping up well enough to take a write.
//!
//! The log takes updates faster than supersteps apply them, so something must push back. Each gateway remembers what it
//! has acknowledged and no superstep yet includes, and refuses more once that is too old or too much.
//! An import may run much further ahead than batches, so the two are counted apart.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_model::Position;

use crate::limits::{
    FIRST_IMPORT_ROWS_PER_WORKER_MAX, LAG_BYTES_MAX, LAG_MAX, LAG_ROWS_PER_WORKER_MAX, LAG_UPDATES_MAX,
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
    pub fn admit(&self, kind: Kind, now: Instant) -> Result<(), Refusal> {
        let [batches, imports] = &self.backlogs;
        let is_batch = matches!(kind, Kind::Batch);
        // A batch would wait behind an import's rows, so they count against it too.
        let budget = if imports.updates > self.rows_max() {
            format!("{} imported rows", self.rows_max())
        } else if is_batch && batches.lag(now).0 > LAG_MAX {
            format!("{} s", LAG_MAX.as_secs())
        } else if is_batch && batches.updates > LAG_UPDATES_MAX {
            format!("{LAG_UPDATES_MAX} updates")
        } else if is_batch && batches.bytes > LAG_BYTES_MAX {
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
        LAG_UPDATES_MAX.max(self.workers * each).max(self.edges)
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

    #[test]
    fn writes_are_refused_while_supersteps_lag_in_time_or_in_number() {
        let (mut admission, start) = (Admission::default(), Instant::now());
        let late = start + 2 * LAG_MAX;
        admission.acknowledged(Kind::Batch, 1, 1, 0, start);
        assert_eq!(admission.admit(Kind::Batch, start + LAG_MAX), Ok(()));
        assert!(admission.admit(Kind::Batch, late).is_err());
        admission.acknowledged(Kind::Batch, 2, LAG_UPDATES_MAX + 1, 0, late);
        admission.completed(1, 1, 0);
        assert!(admission.admit(Kind::Batch, late).is_err());
        admission.completed(2, 1, 0);
        assert_eq!(admission.admit(Kind::Batch, late + 2 * LAG_MAX), Ok(()));
    }

    #[test]
    fn an_import_may_run_ahead_by_so_much_for_each_worker_before_it_holds_up_any_write() {
        let (mut admission, start) = (Admission::default(), Instant::now());
        let late = start + 2 * LAG_MAX;
        admission.completed(0, 100, 1_000_000);
        admission.acknowledged(Kind::Import, 1, 100 * LAG_ROWS_PER_WORKER_MAX, 0, start);
        assert_eq!(admission.admit(Kind::Import, late), Ok(()));
        assert_eq!(admission.admit(Kind::Batch, late), Ok(()));
        admission.acknowledged(Kind::Import, 2, 1, 0, late);
        assert!(admission.admit(Kind::Import, late).is_err());
        assert!(admission.admit(Kind::Batch, late).is_err());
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
            admission.admit(Kind::Import, now).is_ok()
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
            assert_eq!(admission.admit(Kind::Batch, now), Ok(()));
            admission.acknowledged(Kind::Batch, position, 10_000, 10_000 * 110, now);
        }
    }

    #[test]
    fn records_without_updates_count_by_their_bytes() {
        let (mut admission, now) = (Admission::default(), Instant::now());
        admission.acknowledged(Kind::Batch, 1, 0, LAG_BYTES_MAX + 1, now);
        assert!(admission.admit(Kind::Batch, now).unwrap_err().detail.contains("bytes"));
        admission.completed(1, 1, 0);
        assert_eq!(admission.admit(Kind::Batch, now), Ok(()));
    }
}
