//! Whether to take a write.
//!
//! The log takes updates faster than supersteps apply them, so something must push back. Each gateway remembers what it
//! has acknowledged and no superstep yet includes, and refuses more once that is too old or too much.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_model::{Position, Time};

use crate::limits::{LAG_MAX, LAG_UPDATES_MAX};
use crate::refusal::Refusal;

const ADVANCE_EVERY: Duration = Duration::from_secs(1);

/// What a gateway knows of the cluster's ability to take more.
#[derive(Default)]
pub struct Admission {
    waiting: VecDeque<Waiting>,
    waiting_updates: u64,
    memory_full: bool,
    advanced_at: Option<Instant>,
}

struct Waiting {
    position: Position,
    updates: u64,
    since: Instant,
}

/// Why a write must wait.
#[derive(Debug, PartialEq, Eq)]
pub enum Denial {
    Lagging {
        age: Duration,
        updates: u64,
    },
    /// `advance` is a time to log in place of the inserts, so that a window goes on freeing memory.
    MemoryFull {
        advance: Option<Time>,
    },
}

impl Admission {
    /// Judges a write. `latest_insert` is the greatest time among its inserts, self-calls aside.
    pub fn admit(&mut self, latest_insert: Option<Time>, now: Instant) -> Result<(), Denial> {
        let (age, updates) = self.lag(now);
        if age > LAG_MAX || updates > LAG_UPDATES_MAX {
            return Err(Denial::Lagging { age, updates });
        }
        if self.memory_full && latest_insert.is_some() {
            let due = self.advanced_at.is_none_or(|at| now - at >= ADVANCE_EVERY);
            if due {
                self.advanced_at = Some(now);
            }
            return Err(Denial::MemoryFull { advance: latest_insert.filter(|_| due) });
        }
        Ok(())
    }

    pub fn acknowledged(&mut self, position: Position, updates: u64, now: Instant) {
        self.waiting.push_back(Waiting { position, updates, since: now });
        self.waiting_updates += updates;
    }

    /// Takes note of a completed superstep.
    pub fn completed(&mut self, cutoff: Position, memory_full: bool) {
        while let Some(done) = self.waiting.pop_front_if(|waiting| waiting.position <= cutoff) {
            self.waiting_updates -= done.updates;
        }
        self.memory_full = memory_full;
    }

    /// How long the oldest acknowledged update has waited for a superstep, and how many are waiting.
    pub fn lag(&self, now: Instant) -> (Duration, u64) {
        (self.waiting.front().map_or(Duration::ZERO, |oldest| now - oldest.since), self.waiting_updates)
    }
}

impl From<Denial> for Refusal {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Lagging { age, updates } => {
                Self::busy(format!("supersteps are {} s and {updates} updates behind", age.as_secs()))
            }
            Denial::MemoryFull { .. } => Self::busy(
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
        admission.acknowledged(1, 1, start);
        assert_eq!(admission.admit(None, start + LAG_MAX), Ok(()));
        assert!(admission.admit(None, late).is_err());
        admission.acknowledged(2, LAG_UPDATES_MAX + 1, late);
        admission.completed(1, false);
        assert!(admission.admit(None, late).is_err());
        admission.completed(2, false);
        assert_eq!(admission.admit(None, late + 2 * LAG_MAX), Ok(()));
    }

    #[test]
    fn a_full_cluster_refuses_only_inserts_and_advances_time_once_a_second() {
        let (mut admission, start) = (Admission::default(), Instant::now());
        admission.completed(0, true);
        assert_eq!(admission.admit(None, start), Ok(()));
        assert_eq!(admission.admit(Some(7), start), Err(Denial::MemoryFull { advance: Some(7) }));
        assert_eq!(admission.admit(Some(8), start + ADVANCE_EVERY / 2), Err(Denial::MemoryFull { advance: None }));
        assert_eq!(admission.admit(Some(9), start + ADVANCE_EVERY), Err(Denial::MemoryFull { advance: Some(9) }));
        admission.completed(0, false);
        assert_eq!(admission.admit(Some(9), start + ADVANCE_EVERY), Ok(()));
    }
}
