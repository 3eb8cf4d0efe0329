//! Whether to take a write.
//!
//! The log takes updates faster than supersteps apply them, so something must push back. Each gateway remembers what it
//! has acknowledged and no superstep yet includes, and refuses more once that is too old or too much.
//! An import may run much further ahead than batches, so the two are counted apart.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_model::Position;

use crate::limits::{
    FIRST_IMPORT_EDGES_MAX, FIRST_IMPORT_ROWS_PER_WORKER_MAX, LAG_MAX, LAG_ROWS_PER_WORKER_MAX, LAG_UPDATES_MAX,
};
use crate::refusal::Refusal;

/// What a gateway knows of the cluster's ability to take more.
#[derive(Default)]
pub struct Admission {
    /// By [`Kind`].
    backlogs: [Backlog; 2],
    workers: u64,
    edges: u64,
    memory_full: bool,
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
}

struct Waiting {
    position: Position,
    updates: u64,
    since: Instant,
}

/// Why a write must wait.
#[derive(Debug, PartialEq, Eq)]
pub enum Denial {
    Lagging { age: Duration, updates: u64 },
    MemoryFull,
}

impl Admission {
    /// Judges a write. Self-calls do not count as inserts.
    pub fn admit(&self, kind: Kind, has_inserts: bool, now: Instant) -> Result<(), Denial> {
        let [(batch_age, updates), (_, rows)] = self.backlogs.each_ref().map(|backlog| backlog.lag(now));
        let are_batches_behind = batch_age > LAG_MAX || updates > LAG_UPDATES_MAX;
        // A batch would wait behind those rows, so they count against it too.
        let is_import_behind = rows > self.rows_max();
        if is_import_behind || (are_batches_behind && matches!(kind, Kind::Batch)) {
            let (age, updates) = self.lag(now);
            return Err(Denial::Lagging { age, updates });
        }
        if self.memory_full && has_inserts { Err(Denial::MemoryFull) } else { Ok(()) }
    }

    pub fn acknowledged(&mut self, kind: Kind, position: Position, updates: u64, now: Instant) {
        let backlog = &mut self.backlogs[kind as usize];
        backlog.waiting.push_back(Waiting { position, updates, since: now });
        backlog.updates += updates;
    }

    /// Takes note of a superstep that so many workers have completed.
    pub fn completed(&mut self, cutoff: Position, workers: usize, edges: u64, memory_full: bool) {
        for backlog in &mut self.backlogs {
            while let Some(done) = backlog.waiting.pop_front_if(|waiting| waiting.position <= cutoff) {
                backlog.updates -= done.updates;
            }
        }
        (self.workers, self.edges, self.memory_full) = (workers as u64, edges, memory_full);
    }

    /// How long the oldest acknowledged update has waited for a superstep, and how many are waiting.
    pub fn lag(&self, now: Instant) -> (Duration, u64) {
        let [(batch_age, updates), (chunk_age, rows)] = self.backlogs.each_ref().map(|backlog| backlog.lag(now));
        (batch_age.max(chunk_age), updates + rows)
    }

    /// Whether an import would be the first, and so be placed as a whole. A lone worker has nothing to place.
    pub fn would_place_import(&self) -> bool {
        self.workers > 1 && self.edges <= FIRST_IMPORT_EDGES_MAX
    }

    /// Each piece of an import costs a full run of the whole graph, so the pieces grow with it.
    fn rows_max(&self) -> u64 {
        let each = if self.would_place_import() { FIRST_IMPORT_ROWS_PER_WORKER_MAX } else { LAG_ROWS_PER_WORKER_MAX };
        LAG_UPDATES_MAX.max(self.workers * each).max(self.edges)
    }
}

impl Backlog {
    fn lag(&self, now: Instant) -> (Duration, u64) {
        (self.waiting.front().map_or(Duration::ZERO, |oldest| now - oldest.since), self.updates)
    }
}

impl From<Denial> for Refusal {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Lagging { age, updates } => {
                Self::busy(format!("supersteps are {} s and {updates} updates behind", age.as_secs()))
            }
            Denial::MemoryFull => Self::busy(
                "the workers' memory is full, so inserts are refused until edges expire or workers are added \
                 (batches without inserts are still taken)",
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_refused_while_supersteps_lag_in_time_or_in_number() {
        let (mut admission, start) = (Admission::default(), Instant::now());
        let late = start + 2 * LAG_MAX;
        admission.acknowledged(Kind::Batch, 1, 1, start);
        assert_eq!(admission.admit(Kind::Batch, false, start + LAG_MAX), Ok(()));
        assert!(admission.admit(Kind::Batch, false, late).is_err());
        admission.acknowledged(Kind::Batch, 2, LAG_UPDATES_MAX + 1, late);
        admission.completed(1, 1, 0, false);
        assert!(admission.admit(Kind::Batch, false, late).is_err());
        admission.completed(2, 1, 0, false);
        assert_eq!(admission.admit(Kind::Batch, false, late + 2 * LAG_MAX), Ok(()));
    }

    #[test]
    fn an_import_may_run_ahead_by_so_much_for_each_worker_before_it_holds_up_any_write() {
        let (mut admission, start) = (Admission::default(), Instant::now());
        let late = start + 2 * LAG_MAX;
        admission.completed(0, 100, 1_000_000, false);
        admission.acknowledged(Kind::Import, 1, 100 * LAG_ROWS_PER_WORKER_MAX, start);
        assert_eq!(admission.admit(Kind::Import, false, late), Ok(()));
        assert_eq!(admission.admit(Kind::Batch, false, late), Ok(()));
        admission.acknowledged(Kind::Import, 2, 1, late);
        assert!(admission.admit(Kind::Import, false, late).is_err());
        assert!(admission.admit(Kind::Batch, false, late).is_err());
    }

    #[test]
    fn a_large_workers_import_is_not_cut_into_pieces() {
        let is_taken = |edges| {
            let (mut admission, now) = (Admission::default(), Instant::now());
            admission.completed(0, 2, edges, false);
            admission.acknowledged(Kind::Import, 1, 150_000_000, now);
            admission.admit(Kind::Import, true, now).is_ok()
        };
        assert_eq!([0, 1_000_000, 150_000_000].map(is_taken), [true, false, true]);
    }

    #[test]
    fn a_full_cluster_refuses_only_inserts() {
        let (mut admission, now) = (Admission::default(), Instant::now());
        admission.completed(0, 1, 0, true);
        assert_eq!(admission.admit(Kind::Batch, false, now), Ok(()));
        assert_eq!(admission.admit(Kind::Batch, true, now), Err(Denial::MemoryFull));
        admission.completed(0, 1, 0, false);
        assert_eq!(admission.admit(Kind::Batch, true, now), Ok(()));
    }
}
