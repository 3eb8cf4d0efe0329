//! Where each batch is in the log, as far as a client can know. This is also the check of order.
//!
//! A batch is after everything acknowledged before it was sent, and no later than its own first acknowledgement. If
//! every attempt was answered, it is exactly there. Otherwise it is in doubt between the two, until a read shows more.

use std::collections::BTreeMap;

use crate::history::{Attempt, BatchName, Failure};

/// Whether a batch counts at some cutoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inclusion {
    In,
    Out,
    Doubtful,
}

#[derive(Debug)]
struct Entry {
    /// The greatest position acknowledged before it was sent.
    sent_after: u64,
    out_until: u64,
    in_from: u64,
}

#[derive(Default)]
pub struct Positions {
    entries: BTreeMap<BatchName, Entry>,
    /// The batch under way, for each writer that has one.
    under_way: BTreeMap<usize, BatchName>,
    batch_at: BTreeMap<u64, BatchName>,
    acknowledged: u64,
}

impl Positions {
    pub fn starting_at(cutoff: u64) -> Self {
        Self { acknowledged: cutoff, ..Self::default() }
    }

    pub fn sending(&mut self, name: BatchName) {
        let floor = self.acknowledged;
        let entry = Entry { sent_after: floor, out_until: floor, in_from: u64::MAX };
        self.entries.insert(name, entry);
        self.under_way.insert(name.writer, name);
    }

    pub fn sent(&mut self, name: BatchName, attempts: &[Attempt]) -> Result<(), String> {
        self.under_way.remove(&name.writer);
        let entry = self.entries.get_mut(&name).ok_or_else(|| format!("{name:?} was answered but never sent"))?;
        let outcomes = || attempts.iter().filter(|attempt| !attempt.spoiled).map(|attempt| &attempt.position);
        let all_answered = outcomes().all(|outcome| matches!(outcome, Ok(_) | Err(Failure::Unreachable)));
        let mut judgement = Ok(());
        for &position in outcomes().flatten() {
            if position <= entry.sent_after {
                judgement = Err(format!("{name:?} got {position}, after {} was acknowledged", entry.sent_after));
            } else if position <= entry.out_until {
                judgement = Err(format!("{name:?} got {position}, but cutoff {} was without it", entry.out_until));
            }
            if let Some(other) = self.batch_at.insert(position, name).filter(|&other| other != name) {
                judgement = Err(format!("{name:?} and {other:?} both got position {position}"));
            }
            entry.in_from = entry.in_from.min(position);
            self.acknowledged = self.acknowledged.max(position);
        }
        if let (true, Some(first)) = (all_answered, outcomes().flatten().min()) {
            if entry.in_from < *first {
                judgement = Err(format!("{name:?} got {first}, but cutoff {} already had it", entry.in_from));
            }
            entry.out_until = entry.in_from.saturating_sub(1);
        }
        judgement
    }

    pub fn inclusion(&self, name: BatchName, cutoff: u64) -> Inclusion {
        match self.entries.get(&name) {
            Some(entry) if entry.in_from <= cutoff => Inclusion::In,
            Some(entry) if entry.out_until < cutoff => Inclusion::Doubtful,
            _ => Inclusion::Out,
        }
    }

    /// Takes a read's word on a batch that was in doubt, and holds all other reads to it.
    pub fn learn(&mut self, name: BatchName, cutoff: u64, is_in: bool) {
        if let (Inclusion::Doubtful, Some(entry)) = (self.inclusion(name, cutoff), self.entries.get_mut(&name)) {
            *(if is_in { &mut entry.in_from } else { &mut entry.out_until }) = cutoff;
        }
    }

    /// The first cutoff that is known to have the batch.
    pub fn in_from(&self, name: BatchName) -> u64 {
        self.entries.get(&name).map_or(u64::MAX, |entry| entry.in_from)
    }

    /// Whether no answer that is still to come could bear on this cutoff.
    pub fn is_settled(&self, cutoff: u64) -> bool {
        self.under_way.values().all(|&name| self.inclusion(name, cutoff) == Inclusion::Out)
    }

    /// The greatest position acknowledged.
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }
}
