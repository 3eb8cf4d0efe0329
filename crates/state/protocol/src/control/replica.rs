//! What the control log says of one replica: a whole set of workers, through all its epochs.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::{Omission, Position, Superstep};

use super::disputes::Dispute;
use super::shadows::Promotion;
use super::terms::Transition;
use crate::epoch::{Epoch, Member};
use crate::record_id::RecordId;

/// Checkpoints that share a base share its fate, so only the newest of each base is kept, for at most this many bases.
const CHECKPOINTS_KEPT: usize = 3;

/// Why an epoch has stopped for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halt {
    /// For people to read.
    pub reason: String,
    /// The position of the update log that could not be read, if that is why.
    pub unreadable: Option<(Position, Omission)>,
    /// Whether the update log itself has changed, which no replica can go on from.
    pub is_shared: bool,
}

/// Why the control log's own rules have ended an epoch. Unlike after a [`Halt`], another is claimed at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Dismissal {
    ProgramsChanged,
    TrialEnded,
    Disputed,
    Trusted,
    StayedDown,
    SwitchedOff,
    WriteLost,
    MissedSkip,
    Renumbered,
    Undone,
}

impl fmt::Display for Dismissal {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::ProgramsChanged => "other programs are served now",
            Self::TrialEnded => "its trial as a shadow has ended",
            Self::Disputed => "its results differed from another replica's",
            Self::Trusted => "an operator has chosen to trust its checkpoints",
            Self::StayedDown => "it was down for so long that the log was trimmed without it",
            Self::SwitchedOff => "a program has been switched off",
            Self::WriteLost => "the update log had lost a write",
            Self::MissedSkip => "a position of the update log was skipped while it was down",
            Self::Renumbered => "the whole cluster has started again",
            Self::Undone => "an import has been undone",
        })
    }
}

/// A superstep and its cutoff.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    /// Its number.
    pub superstep: Superstep,
    /// The last record of the update log that it reflects.
    pub cutoff: Position,
    /// A running checksum of the update log up to there, by which a changed log is noticed.
    pub log_checksum: u64,
    /// The last record up to there that has updates, by which one is noticed without reading all of it.
    pub record_id: Option<RecordId>,
}

/// A graph in the store: for each worker of an epoch, a base and the deltas after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The epoch that wrote it, without its programs and buckets: a graph does not depend on them, and they are large.
    pub epoch: Arc<Epoch>,
    /// The number of the barrier at which the bases were taken.
    pub base: u64,
    /// The number of the last barrier; there is a delta for each one after the base.
    pub head: u64,
    /// The cutoff of the last barrier.
    pub cutoff: Position,
}

/// A replica's newest epoch, and what its epochs have logged. A record from any but the newest epoch changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaState {
    /// The newest epoch, in its newest term.
    pub epoch: Option<Arc<Epoch>>,
    /// Its newest superstep, or the cluster's highest as of its newest claim. It may never complete.
    pub declared: Declaration,
    /// How many supersteps its epochs have declared.
    pub declarations: u64,
    /// How many of those came before its newest epoch.
    pub earlier_declarations: u64,
    /// Newest first. Some may have been borrowed from another replica.
    pub checkpoints: Vec<Checkpoint>,
    /// Why the newest epoch has stopped for good, if it has.
    pub halted: Option<Halt>,
    /// Why the newest epoch has ended without a later claim, if it has.
    pub dismissal: Option<Dismissal>,
    /// The last consistency check that the newest epoch has reached, or 0.
    pub met: Position,
    /// The last consistency check that does not count for it: it was late, stopped afterwards, or had not begun.
    pub missed: Position,
    /// Set while readers refuse it because its results have differed from another replica's.
    pub dispute: Option<Dispute>,
    /// The last of its shadow epochs that was promoted.
    pub promotion: Option<Promotion>,
    /// Set until the newest term has completed a superstep, unless a claim began it.
    pub transition: Option<Transition>,
}

impl ReplicaState {
    /// That of a replica which has had no epoch.
    pub(super) const UNSTARTED: &Self = &Self {
        epoch: None,
        declared: Declaration { superstep: 0, cutoff: 0, log_checksum: 0, record_id: None },
        declarations: 0,
        earlier_declarations: 0,
        checkpoints: Vec::new(),
        halted: None,
        dismissal: None,
        met: 0,
        missed: 0,
        dispute: None,
        promotion: None,
        transition: None,
    };

    /// The number of the newest epoch, or 0.
    pub fn epoch_number(&self) -> u64 {
        self.epoch.as_ref().map_or(0, |epoch| epoch.number)
    }

    /// The workers of the newest epoch in the order of their ranks, with any that are just leaving it.
    pub fn members(&self) -> &[Member] {
        let former = self.transition.as_ref().and_then(|transition| transition.former_members.as_deref());
        former.unwrap_or(self.epoch.as_ref().map_or(&[], |epoch| &epoch.members))
    }

    pub(crate) fn has_member(&self, name: &str) -> bool {
        self.members().iter().any(|member| member.name == name)
    }

    /// Whether its newest epoch has declared a second superstep, and so has completed its first.
    pub fn has_recovered(&self) -> bool {
        self.declarations >= self.earlier_declarations + 2
    }

    /// Whether its newest epoch was claimed as a shadow, and has not been promoted.
    pub fn is_shadow(&self) -> bool {
        let is_promoted = self.promotion.is_some_and(|promotion| promotion.epoch == self.epoch_number());
        self.epoch.as_ref().is_some_and(|epoch| epoch.is_shadow) && !is_promoted
    }

    /// Whether this is its newest epoch, and has neither halted nor been dismissed.
    pub fn is_running(&self, epoch: u64) -> bool {
        self.epoch.is_some() && epoch == self.epoch_number() && self.halted.is_none() && self.dismissal.is_none()
    }

    /// The position that it has halted on because it could not read it, if it has.
    pub fn unreadable(&self) -> Option<&(Position, Omission)> {
        self.halted.as_ref()?.unreadable.as_ref()
    }

    pub(super) fn is_halted_by_dispute(&self) -> bool {
        self.halted.is_some() && self.dispute.is_some_and(|dispute| dispute.is_repeated)
    }

    /// Whether it has neither reached this consistency check nor been found absent from it.
    pub fn may_reach(&self, consistency_check: Position) -> bool {
        self.met.max(self.missed) < consistency_check
    }

    /// Whether the log must be kept for it. If not, its next epoch borrows another replica's checkpoints.
    pub fn holds_log(&self) -> bool {
        self.epoch.is_some() && self.dismissal != Some(Dismissal::StayedDown)
    }

    /// The cutoff of the oldest kept checkpoint, if the checkpoints can stand in for the log behind it even after losing
    /// any one object.
    pub fn trim_point(&self) -> Option<Position> {
        let [newest, .., oldest] = &self.checkpoints[..] else { return None };
        let were_read_back = self.checkpoints.iter().all(|checkpoint| checkpoint.epoch.settings.trim_after.is_some());
        (are_independent(oldest, newest) && were_read_back).then_some(oldest.cutoff)
    }

    /// The cutoff of its newest checkpoint.
    pub fn saved_cutoff(&self) -> Option<Position> {
        self.checkpoints.first().map(|newest| newest.cutoff)
    }

    /// The epoch goes on from the cluster's `highest` declaration, so that its first superstep passes every floor.
    pub(super) fn begin(&mut self, epoch: Arc<Epoch>, highest: Declaration, newest_consistency_check: Position) {
        self.epoch = Some(epoch);
        self.declared = highest;
        self.earlier_declarations = self.declarations;
        self.halted = None;
        self.dismissal = None;
        self.transition = None;
        self.met = 0;
        self.missed = newest_consistency_check;
    }

    /// The next epoch has other programs or orders, so a halt need not recur, unless a serving replica found the log at fault.
    pub(super) fn dismiss(&mut self, dismissal: Dismissal) {
        self.dismissal.get_or_insert(dismissal);
        let is_shadow = self.is_shadow();
        self.halted.take_if(|halt| is_shadow || !halt.is_shared);
    }

    pub(super) fn note_absence(&mut self, epoch: u64, consistency_check: Position) {
        if epoch == self.epoch_number() {
            self.missed = self.missed.max(consistency_check);
        }
    }

    /// This replica's own checkpoints may be damaged, so those of one that is dropped stay until it commits another.
    pub(super) fn take_checkpoints_of(&mut self, mut dropped: Self) {
        if (dropped.dispute.is_some() || dropped.is_shadow()) && !self.checkpoints.is_empty() {
            return;
        }
        dropped.checkpoints.retain(|checkpoint| !self.checkpoints.contains(checkpoint));
        self.checkpoints.extend(dropped.checkpoints);
        self.checkpoints.sort_by_key(|checkpoint| std::cmp::Reverse(checkpoint.cutoff));
    }

    pub(super) fn declare(&mut self, epoch: u64, declaration: Declaration) {
        let is_later = declaration.superstep > self.declared.superstep && declaration.cutoff >= self.declared.cutoff;
        if is_later && self.is_running(epoch) {
            self.declared = declaration;
            self.declarations += 1;
        }
    }

    pub(super) fn halt(&mut self, epoch: u64, halt: Halt) {
        if self.is_running(epoch) {
            self.halted = Some(halt);
        }
    }

    pub(super) fn commit(&mut self, epoch: u64, base: u64, head: u64, cutoff: Position) {
        let Some(newest) = self.epoch.as_ref().filter(|newest| newest.number == epoch && self.holds_log()) else {
            return;
        };
        let epoch = match self.checkpoints.first() {
            Some(last) if last.epoch.version() == newest.version() => Arc::clone(&last.epoch),
            _ => {
                let mut writer = Epoch::clone(newest);
                writer.settings.programs.clear();
                writer.term.buckets = None;
                Arc::new(writer)
            }
        };
        let checkpoint = Checkpoint { epoch, base, head, cutoff };
        let generation = |checkpoint: &Checkpoint| (checkpoint.epoch.number, checkpoint.base);
        let age = |checkpoint: &Checkpoint| (generation(checkpoint), checkpoint.head);
        if self.checkpoints.first().is_none_or(|newest| age(newest) < age(&checkpoint)) {
            self.checkpoints.retain(|kept| generation(kept) != generation(&checkpoint));
            self.checkpoints.insert(0, checkpoint);
            self.checkpoints.truncate(CHECKPOINTS_KEPT);
        }
    }

    /// Whether this is the newest base, and more is kept behind it than one checkpoint that shares nothing with it.
    pub fn keeps_surplus_behind(&self, epoch: u64, base: u64) -> bool {
        let [newest, older, rest @ ..] = &self.checkpoints[..] else { return false };
        (newest.epoch.number, newest.base) == (epoch, base) && (!rest.is_empty() || !are_independent(older, newest))
    }

    /// The older checkpoint went on growing while the newest base was being saved. Without those deltas it can stand in
    /// for any object of the newest, so a third is not needed, nor the log before it.
    pub(super) fn keep_one_fallback(&mut self, epoch: u64, base: u64, cutoff_before_base: Position) {
        if self.is_running(epoch) && self.keeps_surplus_behind(epoch, base) {
            self.checkpoints.truncate(2);
            if let [newest, older] = &mut self.checkpoints[..]
                && older.epoch.number == epoch
                && !are_independent(older, newest)
            {
                (older.head, older.cutoff) = (base - 1, cutoff_before_base);
            }
        }
    }
}

/// Whether two checkpoints share no object. Neighbours share the deltas that were saved while the newer base was on its way.
fn are_independent(older: &Checkpoint, newer: &Checkpoint) -> bool {
    older.epoch.number < newer.epoch.number || older.head < newer.base
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_epoch(number: u64) -> ReplicaState {
        let mut replica = ReplicaState::default();
        replica.begin(Arc::new(Epoch { number, ..Epoch::on_machines(["m"]) }), Declaration::default(), 0);
        replica
    }

    #[test]
    fn an_earlier_epoch_changes_nothing() {
        let mut replica = in_epoch(2);
        replica.declare(1, Declaration { superstep: 1, cutoff: 1, ..Declaration::default() });
        replica.commit(1, 1, 1, 1);
        replica.halt(1, Halt { reason: String::new(), unreadable: None, is_shared: false });
        assert_eq!(replica, in_epoch(2));
    }

    #[test]
    fn the_newest_checkpoint_of_each_recent_base_is_kept() {
        let mut replica = in_epoch(1);
        for (base, head) in [(1, 1), (2, 2), (2, 3), (4, 4), (2, 3), (5, 6), (5, 7), (5, 6)] {
            replica.commit(1, base, head, 0);
        }
        let kept = replica.checkpoints.iter().map(|kept| (kept.base, kept.head));
        assert_eq!(kept.collect::<Vec<_>>(), [(5, 7), (4, 4), (2, 3)]);
    }

    #[test]
    fn one_fallback_is_kept_which_shares_nothing_with_the_newest_and_a_late_record_changes_nothing() {
        let mut replica = in_epoch(1);
        Arc::make_mut(replica.epoch.as_mut().unwrap()).settings.trim_after = Some(std::time::Duration::ZERO);
        // Each step commits a checkpoint whose cutoff is ten times its head, and then names a base.
        for (base, head, named, kept, trim_point) in [
            (1, 6, 1, &[(1, 6)][..], None),
            (4, 7, 4, &[(4, 7), (1, 3)], Some(30)),
            (4, 12, 4, &[(4, 12), (1, 3)], Some(30)),
            (10, 13, 4, &[(10, 13), (4, 12), (1, 3)], Some(30)),
            (10, 14, 10, &[(10, 14), (4, 9)], Some(90)),
            (20, 20, 20, &[(20, 20), (10, 14)], Some(140)),
        ] {
            replica.commit(1, base, head, 10 * head);
            replica.keep_one_fallback(1, named, 10 * (named - 1));
            assert_eq!(Vec::from_iter(replica.checkpoints.iter().map(|kept| (kept.base, kept.head))), kept);
            assert_eq!((replica.trim_point(), replica.keeps_surplus_behind(1, named)), (trim_point, false));
        }
    }
}
