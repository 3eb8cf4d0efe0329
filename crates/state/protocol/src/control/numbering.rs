//! How supersteps are numbered, so that a number means one cutoff for ever and a greater one never has a lower cutoff.
//!
//! A lone replica counts. Several cannot, since none waits for another. So each listed cutoff has a thousand numbers,
//! its [`Turns`], and a number's last digit is its replica's.
//!
//! Every start of a whole cluster *jumps* to the present in microseconds, and numbers then rise more slowly than the clock.
//! So they rise even after a restore, or if the control log has gone back further than anybody remembers.
//! See `journal/superstep-numbers.md`.

#[cfg(test)]
mod tests;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_model::{Position, Superstep};

use super::replica::{Declaration, Dismissal};
use super::state::{ControlRecord, ControlState};
use crate::epoch::Epoch;

/// The most replicas that a cluster can have: one for each last digit of a superstep's number.
pub const REPLICAS_MAX: usize = 10;
const PER_TURN: u64 = REPLICAS_MAX as u64;
const PER_CUTOFF: u64 = 100 * PER_TURN;
/// No renumbering goes further, whatever the clocks say. That leaves as many numbers again below 2^53, which JavaScript can hold.
const RENUMBERING_MAX: Superstep = 1 << 52;
/// How far ahead of the clock every renumbering goes. Under control records of version 15, numbers gained 2^40 on the clock with each
/// restore, and up to a thousand with each logged record. This passes 64 such restores, or 70 billion records.
const LEAD: Superstep = 1 << 46;
/// How far a restored cluster passes its backup if the clocks are of no use: twelve days of the old cluster's numbers.
const RESTORE_MARGIN: Superstep = 1 << 40;

/// The number that an epoch's supersteps are to be above.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renumbering {
    pub(super) epoch: u64,
    pub(super) present: Superstep,
}

/// The rule in force. It changes only with a claim that leaves no epoch running under the old one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Numbering {
    #[default]
    Counted,
    /// Every position of the update log has its turns, so over a thousand records a second outrun the clock. Only a claim
    /// without a [`ControlRecord::Renumber`] begins this.
    ByCutoff { origin: Superstep },
    /// Only the listed cutoffs have turns, and those of the last one begin at `newest`.
    ByListedCutoff { newest: Superstep },
}

impl Numbering {
    /// The rule for so many replicas from now on, if `highest` is the highest number so far.
    pub(super) fn for_replicas(self, count: usize, highest: Superstep) -> Self {
        match self {
            _ if count == 1 => Self::Counted,
            Self::Counted => Self::ByCutoff { origin: highest.next_multiple_of(PER_CUTOFF) },
            _ => self,
        }
    }

    /// Among several replicas, the lowest number that can have the same cutoff as this one.
    pub fn first_of_same_cutoff(superstep: Superstep) -> Superstep {
        superstep - superstep % PER_CUTOFF
    }

    /// Among several replicas, the highest number that can have the same cutoff as this one.
    pub fn last_of_same_cutoff(superstep: Superstep) -> Superstep {
        Self::first_of_same_cutoff(superstep).saturating_add(PER_CUTOFF - 1)
    }

    /// The replica whose number this is, in a cluster of so many.
    pub fn replica_of(superstep: Superstep, replicas: usize) -> usize {
        if replicas > 1 { (superstep % PER_TURN) as usize } else { 0 }
    }
}

/// The numbers that several replicas may give to one cutoff: `first + turn × 10 + replica`, for a hundred turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turns {
    first: Superstep,
}

impl Turns {
    /// The least of a replica's numbers above `last`. `None` if its turns are used up.
    pub fn next(self, last: Superstep, replica: usize) -> Option<Superstep> {
        (self.first + replica as u64..self.first + PER_CUTOFF).step_by(REPLICAS_MAX).find(|&number| number > last)
    }

    /// Whether this is one of a replica's numbers.
    pub fn allows(self, superstep: Superstep, replica: usize) -> bool {
        superstep.checked_sub(1).and_then(|last| self.next(last, replica)) == Some(superstep)
    }
}

impl ControlState {
    /// The numbers of a cutoff. `None` for a lone replica, and for a cutoff that is not listed, or no longer.
    pub fn turns_of(&self, cutoff: Position) -> Option<Turns> {
        let first = match self.numbering {
            Numbering::Counted => return None,
            Numbering::ByCutoff { origin } => origin + cutoff * PER_CUTOFF,
            Numbering::ByListedCutoff { .. } if !self.cutoffs.contains(cutoff) => return None,
            Numbering::ByListedCutoff { newest } => newest.checked_sub(self.numbers_listed_after(cutoff))?,
        };
        Some(Turns { first })
    }

    /// What to log before a claim, if anything. `is_start` says that no other replica is running, and `now` is Unix time.
    pub fn renumbering(&self, claim: &Epoch, is_start: bool, now: Duration) -> Option<ControlRecord> {
        let present = Superstep::try_from(now.as_micros() + u128::from(LEAD)).ok().filter(|&it| it <= RENUMBERING_MAX);
        let above = match (claim.number, &self.restoration) {
            // Nobody has been shown a number of a new cluster.
            (1, None) => None,
            (1, Some(_)) => {
                let backed_up = self.declared.superstep;
                present.filter(|&present| present > backed_up).or(Some(backed_up + RESTORE_MARGIN))
            }
            _ => present,
        };
        let is_due = match claim.replicas {
            1 => above.is_some(),
            _ => is_start || !matches!(self.numbering, Numbering::ByListedCutoff { .. }),
        };
        is_due.then_some(ControlRecord::Renumber { epoch: claim.number, above })
    }

    /// The number that this epoch's supersteps are to be above, if it has jumped.
    pub fn renumbering_of(&self, epoch: u64) -> Option<Superstep> {
        let is_sane =
            |renumbering: &Renumbering| renumbering.present <= RENUMBERING_MAX || self.renumbered_epoch == epoch;
        self.renumbering
            .filter(|renumbering| renumbering.epoch == epoch && is_sane(renumbering))
            .map(|renumbering| renumbering.present)
    }

    /// Whether this epoch's first superstep may be the first after a renumbering.
    pub fn follows_renumbering(&self, epoch: u64) -> bool {
        self.renumbering
            .is_some_and(|renumbering| renumbering.epoch == epoch || renumbering.present > self.declared.superstep)
    }

    /// Whether a replica may give this number to this cutoff.
    pub(super) fn is_numbered_rightly(&self, declaration: Declaration, replica: usize) -> bool {
        let Declaration { superstep, cutoff, .. } = declaration;
        match self.turns_of(cutoff) {
            Some(turns) => turns.allows(superstep, replica),
            None if self.numbering == Numbering::Counted => superstep > 0,
            // Its leader took the cutoff from the list, which has moved on during a long superstep.
            None => {
                let oldest = self.cutoffs.from(0).next().filter(|&oldest| cutoff < oldest);
                oldest.and_then(|oldest| self.turns_of(oldest)).is_some_and(|turns| superstep < turns.first)
                    && Numbering::replica_of(superstep, REPLICAS_MAX) == replica
            }
        }
    }

    pub(super) fn note_renumbering(&mut self, epoch: u64, above: Option<Superstep>) {
        self.renumbered_epoch = epoch;
        self.renumbering = above.map(|present| Renumbering { epoch, present });
    }

    /// Among replicas a renumbering gives the cutoffs other numbers, and ends the epochs that still go by the old ones.
    pub(super) fn renumber_with(&mut self, claimed: &Epoch) {
        let (present, highest) = (self.renumbering_of(claimed.number).unwrap_or(0), self.declared.superstep);
        let first = present.max(highest).next_multiple_of(PER_CUTOFF);
        self.numbering = match self.numbering {
            Numbering::Counted => return,
            Numbering::ByListedCutoff { .. } if present <= highest => return,
            _ if self.renumbered_epoch == claimed.number => {
                Numbering::ByListedCutoff { newest: first + self.numbers_listed_after(self.declared.cutoff) }
            }
            Numbering::ByCutoff { origin } if present > highest.max(origin) => Numbering::ByCutoff { origin: first },
            _ => return,
        };
        self.dismiss_running(Dismissal::Renumbered);
    }

    /// Gives the cutoff that has just been listed its numbers.
    pub(super) fn number_newest_cutoff(&mut self) {
        if let Numbering::ByListedCutoff { newest } = &mut self.numbering {
            *newest += PER_CUTOFF;
        }
    }

    /// Drops the cutoffs that no superstep has had. Others will get their numbers, so no leader may go on to them.
    pub(super) fn forget_undeclared_cutoffs(&mut self) {
        let freed = self.numbers_listed_after(self.declared.cutoff);
        self.cutoffs.forget_after(self.declared.cutoff);
        if let (Numbering::ByListedCutoff { newest }, 1..) = (&mut self.numbering, freed) {
            *newest -= freed;
            self.dismiss_running(Dismissal::WriteLost);
        }
    }

    fn numbers_listed_after(&self, cutoff: Position) -> u64 {
        self.cutoffs.from(cutoff + 1).len() as u64 * PER_CUTOFF
    }

    pub(super) fn dismiss_running(&mut self, dismissal: Dismissal) {
        let running = self.replicas.iter_mut().filter(|replica| replica.is_running(replica.epoch_number()));
        running.for_each(|replica| replica.dismiss(dismissal));
    }
}
