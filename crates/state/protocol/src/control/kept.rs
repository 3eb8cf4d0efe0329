//! What keeps a copy of the graph from being given up before its successor is known to be whole.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use super::replica::{Checkpoint, ReplicaState};
use super::state::{ControlRecord, ControlState};

/// What is known of checkpoints beside the replicas' lists of them. No rule of the fold reads it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Kept {
    /// By replica, its own checkpoints from before it borrowed another's, until it saves one. Newest first.
    reserves: BTreeMap<usize, Vec<Checkpoint>>,
    /// By epoch and barrier, how many parts all workers' bases have between them.
    base_parts: BTreeMap<(u64, u64), u64>,
}

impl ControlState {
    /// The checkpoints that a replica's recovery tries, in order.
    pub fn checkpoints_to_load(&self, replica: usize) -> impl Iterator<Item = &Checkpoint> + Clone {
        let reserve = self.kept.reserves.get(&replica).into_iter().flatten();
        self.without_outdated(self.replica(replica).checkpoints.iter().chain(reserve))
    }

    /// The checkpoints that replicas fall back on if they cannot read the ones that they have borrowed, and the one
    /// that a backup falls back on if they differ. The log after each is kept too.
    pub fn reserved_checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.kept.reserves.values().flatten().chain(&self.agreed)
    }

    /// The cutoff that every [carrying replica](Self::carrying_replicas) has saved, or 0.
    pub fn carried_cutoff(&self) -> Position {
        self.carrying_replicas().filter_map(ReplicaState::saved_cutoff).min().unwrap_or(0)
    }

    /// The replicas on whose checkpoints the cluster rests: those that serve and are in step. While none is, it is all that
    /// have any, but for those that have long been left behind.
    pub fn carrying_replicas(&self) -> impl Iterator<Item = &ReplicaState> {
        let savers = || self.replicas.iter().enumerate().filter(|(_, replica)| !replica.checkpoints.is_empty());
        let carries = |&(number, replica): &(usize, &ReplicaState)| self.is_in_step(number) && !replica.is_shadow();
        let does_any = savers().any(|saver| carries(&saver));
        let trusted = self.replicas.iter().filter(|replica| replica.dispute.is_none() && !replica.is_shadow());
        let recent = trusted.filter_map(|replica| Some(replica.checkpoints.last()?.cutoff)).max();
        let carrying = savers().filter(move |it| if does_any { carries(it) } else { it.1.saved_cutoff() >= recent });
        carrying.map(|(_, replica)| replica)
    }

    /// Whether a listing of the store is known to have every object of a checkpoint.
    pub fn is_whole_in(&self, checkpoint: &Checkpoint, listed: &BTreeSet<String>) -> bool {
        self.base_parts(checkpoint).is_some_and(|parts| checkpoint.is_whole_in(listed, parts))
    }

    /// The same, but a checkpoint whose count of parts has not been logged need only have its first ones.
    pub fn may_be_whole_in(&self, checkpoint: &Checkpoint, listed: &BTreeSet<String>) -> bool {
        match self.base_parts(checkpoint) {
            Some(parts) => checkpoint.is_whole_in(listed, parts),
            None => checkpoint.first_names().iter().all(|name| listed.contains(&checkpoint.key_of(name))),
        }
    }

    /// How many parts a checkpoint's bases have between them, if that has been logged.
    pub fn base_parts(&self, checkpoint: &Checkpoint) -> Option<u64> {
        self.kept.base_parts.get(&(checkpoint.epoch.number, checkpoint.base)).copied()
    }

    /// What a leader must log after a checkpoint with this base, unless that has been done.
    pub fn due_base_parts(&self, epoch: u64, base: u64, parts: u64) -> Option<ControlRecord> {
        (!self.kept.base_parts.contains_key(&(epoch, base))).then_some(ControlRecord::BaseParts { epoch, base, parts })
    }

    pub(super) fn note_base_parts(&mut self, epoch: u64, base: u64, parts: u64) {
        let kept = self.checkpoints().chain(self.reserved_checkpoints()).chain(self.held_checkpoints());
        let bases = BTreeSet::from_iter(kept.map(|checkpoint| (checkpoint.epoch.number, checkpoint.base)));
        self.kept.base_parts.insert((epoch, base), parts);
        self.kept.base_parts.retain(|base, _| bases.contains(base));
    }

    /// Keeps the checkpoints of a replica that is about to take `borrowed` ones, which nobody may have read yet. A
    /// shadow's graph is not kept, since its release is on trial.
    pub(super) fn reserve_checkpoints(&mut self, replica: usize, borrowed: &[Checkpoint]) {
        let state = self.replica(replica);
        let own = Vec::from_iter(state.checkpoints.iter().filter(|own| !borrowed.contains(own)).cloned());
        if !own.is_empty() && !state.is_shadow() {
            self.kept.reserves.entry(replica).or_insert(own);
        }
    }

    /// Gives up the reserves that would bring a skipped position back.
    pub(super) fn skip_in_reserves(&mut self, position: Position) {
        self.kept.reserves.values_mut().for_each(|reserve| reserve.retain(|kept| kept.cutoff < position));
        self.agreed.take_if(|agreed| agreed.cutoff >= position);
    }

    /// Gives up the reserves of replicas that have saved a checkpoint, or are disputed, released or dropped.
    pub(super) fn end_reserves(&mut self) {
        let needs_them = |replica: &ReplicaState| {
            let has_saved = replica.checkpoints.first().is_some_and(|it| it.epoch.number == replica.epoch_number());
            !has_saved && replica.dispute.is_none() && replica.holds_log()
        };
        self.kept.reserves.retain(|&replica, _| self.replicas.get(replica).is_some_and(needs_them));
        // A replica that is not compared with any other would hold the log for ever. It can be in no new dispute either.
        let is_disputed = self.replicas.iter().any(|replica| replica.dispute.is_some());
        if !is_disputed && self.serving().filter(|(_, replica)| replica.holds_log()).count() < 2 {
            self.agreed = None;
        }
    }
}
