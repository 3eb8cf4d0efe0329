//! Which positions of the update log operators may skip, and reading it as they have decided that it is to be read.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidewater_host::Entry;
use tidewater_model::format::FormatError;
use tidewater_model::{Attributed, Omission, Position, Record};

use super::replica::{Dismissal, ReplicaState};
use super::state::{ControlState, SkipError};
use super::worker_status::WorkerStatus;

/// The positions of the update log that had been skipped at one point of the control log.
pub struct Skips {
    records: BTreeMap<Position, Omission>,
    strays: Vec<RangeInclusive<Position>>,
}

impl Skips {
    /// As far as `control` has read.
    pub fn of(control: &ControlState) -> Self {
        Self { records: control.skipped.clone(), strays: control.skipped_strays.clone() }
    }

    /// What the cluster applies at this entry's position.
    pub fn decode(&self, Entry { position, payload }: &Entry) -> Result<Attributed, FormatError> {
        if let Some(omission) = self.records.get(position) {
            return Ok(Record::Omitted(omission.clone()).into());
        }
        match Attributed::decode(payload) {
            Err(error @ FormatError::Foreign(_)) if self.strays.iter().any(|stretch| stretch.contains(position)) => {
                Ok(Record::Omitted(Omission { is_accepted: true, ..Omission::of_record(&error) }).into())
            }
            outcome => outcome,
        }
    }
}

impl ControlState {
    /// What has come of a skip that has been logged. `None` if it is allowed by now, and so came just before the halt.
    pub fn outcome_of_skip(&self, position: Position, accepts_loss: bool) -> Option<Result<(), SkipError>> {
        if self.lost_writes.is_open_at(position) {
            let refusal = SkipError::WouldLose(position, "the update log has lost a write there".into());
            return (!accepts_loss).then_some(Err(refusal));
        }
        let is_loss_accepted = self.lost_writes.accepted().any(|write| write.position == position);
        match self.may_skip(position, accepts_loss) {
            _ if self.skipped.contains_key(&position) => Some(Ok(())),
            Err(SkipError::NotHaltedOn(_)) if is_loss_accepted => Some(Ok(())),
            outcome => outcome.err().map(Err),
        }
    }

    /// What would be left out by skipping this position, if that is allowed.
    ///
    /// Every replica must have halted on something that it cannot read, and one on this. Those epochs apply nothing more,
    /// and every later one starts from a state that has the decision and a checkpoint from before the position. So no two
    /// recoveries can differ over it. A replica that halted on it has failed to read its own later checkpoints, so those
    /// may be given up.
    ///
    /// A replica that is down is not waited for, if it has declared nothing that far. It may only seem to be down, so the
    /// skip ends its epoch, which can then never declare, show or save the position.
    pub fn may_skip(&self, position: Position, accepts_loss: bool) -> Result<&Omission, SkipError> {
        let has_not_halted = |(_, it): &(usize, &ReplicaState)| it.epoch.is_some() && it.unreadable().is_none();
        let others = Vec::from_iter(self.replicas.iter().enumerate().filter(has_not_halted));
        let on_it =
            self.replicas.iter().filter_map(|it| Some((it, it.unreadable().filter(|(at, _)| *at == position)?)));
        // A shadow's release is on trial, so its word alone overrules nobody.
        let is_attested = others.is_empty() || on_it.clone().any(|(witness, _)| !witness.is_shadow());
        let worst = on_it.map(|(_, (_, omission))| omission).max_by_key(|omission| omission.may_lose_updates);
        let are_others_down = others.iter().all(|(_, other)| self.is_down(other));
        let omission = worst.filter(|_| is_attested && are_others_down).ok_or(SkipError::NotHaltedOn(position))?;
        // The log that is put back may have updates at this position.
        if let Some((number, _)) = self.serving().find(|(_, it)| it.halted.as_ref().is_some_and(|halt| halt.is_shared))
        {
            return Err(SkipError::LogChanged(number));
        }
        let keeps_it = |replica: &ReplicaState| {
            let has_tried_them = replica.unreadable().is_some_and(|(at, _)| *at <= position);
            replica.checkpoints.iter().any(|kept| kept.cutoff >= position) && !(accepts_loss && has_tried_them)
        };
        let is_kept = self.replicas.iter().any(keeps_it);
        let reader = others.iter().find(|(_, other)| other.declared.cutoff >= position);
        // The refusal over a checkpoint ends by advising to accept the loss, which does not give up an absent replica's.
        if let Some((number, _)) = reader.filter(|_| accepts_loss || !is_kept) {
            Err(SkipError::MayHaveBeenRead(position, *number))
        } else if is_kept {
            Err(SkipError::Checkpointed(position))
        } else if omission.may_lose_updates && !accepts_loss {
            Err(SkipError::WouldLose(position, omission.reason.clone()))
        } else {
            Ok(omission)
        }
    }

    /// Whether its newest epoch has lost a worker, and so will come to no further record.
    fn is_down(&self, replica: &ReplicaState) -> bool {
        let mut statuses = replica.members().iter().filter_map(|member| self.worker_statuses.get(&member.name));
        statuses.any(|status| matches!(status, WorkerStatus::Silent | WorkerStatus::Retired))
    }

    pub(super) fn skip(&mut self, position: Position, accepts_loss: bool, log_end: Position) {
        let Ok(omission) = self.may_skip(position, accepts_loss).cloned() else { return };
        if !omission.may_lose_updates {
            self.skipped_strays.push(position..=log_end);
        }
        for replica in &mut self.replicas {
            replica.checkpoints.retain(|kept| kept.cutoff < position);
            if replica.is_running(replica.epoch_number()) {
                replica.dismiss(Dismissal::MissedSkip);
                self.revision += 1;
            }
        }
        self.skip_in_reserves(position);
        self.skip_in_undo_points(position);
        self.forget_undeclared_undos();
        self.skipped.insert(position, Omission { is_accepted: true, ..omission });
    }
}
