//! What the control log says of backups: which checkpoints are being copied, and which copy this cluster came from.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_model::format::{Format, FormatError};
use tidewater_model::hash::Digest;
use tidewater_model::{ClusterId, Omission, Position, Superstep, Time};

use super::claims::Configuration;
use super::past_programs::PastPrograms;
use super::replica::{Checkpoint, Declaration};
use super::state::ControlState;
use super::switches::SwitchOff;
use super::time_note::TimeNote;
use crate::limits::control_backups::HOLDS_MAX;
use crate::settings::Settings;

const HELD: Format = Format { name: "description of a hold", tag: *b"TWho", version: 5 };
/// If the newest checkpoint turns out to be damaged, a backup takes an older one.
const CHECKPOINTS_HELD: usize = 3;

/// Keeps some checkpoints, and the log after them, for a backup or a verification that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub(super) checkpoints: Vec<Checkpoint>,
    /// The position of the record that last asked for it. The coordinator ends a hold that is no longer renewed.
    pub renewed: Position,
}

impl Hold {
    /// The update log is kept after this.
    pub(super) fn position(&self) -> Position {
        self.checkpoints.last().map_or(0, |oldest| oldest.cutoff)
    }
}

/// A backup that has been written and read back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishedBackup {
    /// The last position that it holds.
    pub cutoff: Position,
    /// When it was finished, in Unix seconds. It is for operators: no decision rests on it.
    pub time: Time,
}

/// What the taker of a hold is told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    /// Whose it is.
    pub cluster: ClusterId,
    /// The backup that it was restored from, if any.
    pub restored_from: Option<Digest>,
    /// The cluster's settings, with the programs that it serves.
    pub settings: Settings,
    /// What the coordinators were told, which may name other programs.
    pub configuration: Configuration,
    /// Newest first.
    pub checkpoints: Vec<Checkpoint>,
    /// The highest superstep so far.
    pub superstep: Superstep,
    /// How far the update log goes.
    pub log_end: Position,
    /// The positions that operators have skipped.
    pub skipped: BTreeMap<Position, Omission>,
    /// The programs that are off.
    pub switched_off: Vec<SwitchOff>,
    /// What a restored cluster is to hold its clocks against.
    pub time_note: Option<TimeNote>,
    /// What was served at each cutoff.
    pub past_programs: PastPrograms,
}

/// The start of a cluster from a backup. It is logged twice: before the first object is stored, and after the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    /// The new cluster's identity.
    pub cluster: ClusterId,
    /// Tells the backup from any other.
    pub backup: Digest,
    /// The window, which the new cluster must have too.
    pub window: Option<Time>,
    /// The backup's checkpoint, until the first epoch takes it over.
    pub checkpoint: Option<Checkpoint>,
    /// That checkpoint's cutoff, or 0. The records after it are in the store.
    pub saved: Position,
    /// The backup's last position, which the first superstep must reach, and a superstep that it must pass.
    pub declared: Declaration,
    /// The positions that the backup lacks.
    pub skipped: BTreeMap<Position, Omission>,
    /// The programs that were off, and stay so.
    pub switched_off: Vec<SwitchOff>,
    /// The highest generation of its chunks.
    pub generation: u64,
    /// Whether every object is in the store. Until then no epoch may be claimed.
    pub is_complete: bool,
}

impl Held {
    /// As a gateway sends it.
    pub fn encode(&self) -> bytes::Bytes {
        HELD.encode(self)
    }

    /// The inverse of [`Held::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        HELD.decode(bytes)
    }
}

impl ControlState {
    /// What the hold with this id has, or else would have. `None` until the cluster has started.
    pub fn held(&self, id: u64, log_end: Position) -> Option<Held> {
        let configuration = self.configured.clone()?;
        Some(Held {
            cluster: self.cluster?,
            restored_from: self.restoration.as_ref().map(|restoration| restoration.backup),
            settings: Settings { programs: self.served.programs.clone(), ..configuration.settings.clone() },
            configuration,
            checkpoints: self.holds.get(&id).map_or_else(|| self.checkpoints_to_hold(), |it| it.checkpoints.clone()),
            superstep: self.declared.superstep,
            log_end: log_end.max(self.declared.cutoff),
            skipped: self.skipped.clone(),
            switched_off: self.switched_off().collect(),
            time_note: self.time_note.clone(),
            past_programs: self.past_programs(),
        })
    }

    /// The same for a rebuild. The voters may lack the records after a replica's older checkpoints, so it is also given
    /// those of the other replicas, disputed ones and shadows apart, and a backup's that no epoch has taken over yet.
    pub fn held_for_rebuild(&self) -> Option<Held> {
        let mut held = self.held(0, 0)?;
        let replicas = self.replicas.iter().filter(|replica| replica.dispute.is_none() && !replica.is_shadow());
        let restored = self.restoration.iter().flat_map(|restoration| &restoration.checkpoint);
        for checkpoint in replicas.flat_map(|replica| &replica.checkpoints).chain(restored) {
            if !held.checkpoints.contains(checkpoint) && !self.has_undone_rows(checkpoint.cutoff) {
                held.checkpoints.push(checkpoint.clone());
            }
        }
        held.checkpoints.sort_by_key(|checkpoint| std::cmp::Reverse(checkpoint.cutoff));
        Some(held)
    }

    /// The checkpoints that are kept for holds and undos, whether or not a replica keeps them too.
    pub fn held_checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        let points = self.undo_points().iter().filter_map(|point| point.checkpoint.as_ref());
        self.holds.values().flat_map(|hold| &hold.checkpoints).chain(self.checkpoints_before_time_jumps()).chain(points)
    }

    /// The update log must be kept from here on, if a backup or a verification is under way.
    pub fn held_position(&self) -> Option<Position> {
        self.holds.values().map(Hold::position).min()
    }

    /// The backup's last position, if this cluster was restored from one. Its own update log begins after that.
    pub fn restored_cutoff(&self) -> Position {
        self.restoration.as_ref().map_or(0, |restoration| restoration.declared.cutoff)
    }

    /// Whether a restore has begun and not finished.
    pub fn is_being_restored(&self) -> bool {
        self.restoration.as_ref().is_some_and(|restoration| !restoration.is_complete)
    }

    pub(super) fn is_restoring(&self, cluster: ClusterId) -> bool {
        self.restoration.as_ref().is_some_and(|begun| begun.cluster == cluster && !begun.is_complete)
    }

    pub(super) fn hold(&mut self, id: u64) {
        if let Some(hold) = self.holds.get_mut(&id) {
            hold.renewed = self.position;
        } else if self.holds.len() < HOLDS_MAX {
            self.holds.insert(id, Hold { checkpoints: self.checkpoints_to_hold(), renewed: self.position });
        }
    }

    pub(super) fn end_hold(&mut self, id: u64, backup: Option<FinishedBackup>) {
        self.holds.remove(&id);
        self.last_backup = self.last_backup.into_iter().chain(backup).max_by_key(|it| (it.cutoff, it.time));
    }

    /// A restore begins only where no coordinator has ever run, and only the last one that began can complete.
    pub(super) fn restore(&mut self, restoration: Restoration) {
        let has_begun = self.restoration.as_ref().is_some_and(|begun| begun.cluster == restoration.cluster);
        if self.cluster.is_some() || (!has_begun && (restoration.is_complete || self.term > 0)) {
            return;
        }
        if !has_begun {
            (self.lost_writes, self.dates, self.rules) = Default::default();
        }
        if restoration.is_complete {
            self.cluster = Some(restoration.cluster);
            self.chunks.generation = restoration.generation;
            self.declared = restoration.declared;
            self.past_programs = PastPrograms::unknown_through(restoration.declared);
            self.skipped = restoration.skipped.clone();
            self.restore_switches(&restoration.switched_off);
        }
        self.restoration = Some(restoration);
    }

    /// The newest, and then those from before a time jump, from which a backup up to an earlier position starts.
    fn checkpoints_to_hold(&self) -> Vec<Checkpoint> {
        let newest = self.newest_checkpoints(Position::MAX);
        let mut checkpoints = Vec::from_iter(self.without_outdated(newest.iter()).take(CHECKPOINTS_HELD).cloned());
        for held in self.checkpoints_before_time_jumps() {
            if checkpoints.last().is_none_or(|oldest| held.cutoff < oldest.cutoff) {
                checkpoints.push(held.clone());
            }
        }
        checkpoints
    }

    /// A graph that is disputed is never copied, and one that a shadow saved only if there is no other.
    pub(super) fn newest_checkpoints(&self, cutoff_max: Position) -> Vec<Checkpoint> {
        let replicas = self.replicas.iter().filter(|it| it.dispute.is_none() && !it.checkpoints.is_empty());
        let best = replicas.max_by_key(|replica| (!replica.is_shadow(), replica.saved_cutoff()));
        let checkpoints = best.into_iter().flat_map(|replica| &replica.checkpoints);
        checkpoints.filter(|checkpoint| checkpoint.cutoff <= cutoff_max).take(CHECKPOINTS_HELD).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::control::state::ControlRecord;
    use crate::epoch::Epoch;
    use crate::store::checkpoint_keys::Origin;

    fn fold(records: impl IntoIterator<Item = ControlRecord>) -> ControlState {
        let mut state = ControlState::default();
        records.into_iter().zip(1..).for_each(|(record, position)| state.apply(position, record));
        state
    }

    fn claim(seed: u64) -> ControlRecord {
        ControlRecord::Claim(Arc::new(Epoch { cluster: ClusterId::from_seed(seed), ..Epoch::on_machines(["m"]) }))
    }

    #[test]
    fn a_rebuild_tries_every_replicas_checkpoints_newest_first() {
        let claim = |replica: usize| {
            let epoch = Epoch::on_machines([replica.to_string()]);
            ControlRecord::Claim(Arc::new(Epoch { number: replica as u64 + 1, replica, replicas: 2, ..epoch }))
        };
        let saved = |epoch, cutoff| ControlRecord::Checkpoint { epoch, term: 0, base: cutoff, head: cutoff, cutoff };
        let mut state = fold([claim(0), claim(1), saved(1, 3), saved(2, 8), saved(1, 9)]);
        state.configured =
            Some(Configuration { settings: Settings::default(), replicas: 2, programs_as_written: String::new() });
        assert_eq!(Vec::from_iter(state.held_for_rebuild().unwrap().checkpoints.iter().map(|it| it.cutoff)), [9, 8, 3]);
    }

    fn restore(seed: u64, is_complete: bool) -> ControlRecord {
        let cluster = ClusterId::from_seed(seed);
        ControlRecord::Restore(Box::new(Restoration {
            cluster,
            backup: Digest::of(b""),
            window: None,
            checkpoint: Some(Checkpoint::restored(cluster, &["a".into()], 4..=6, 70)),
            saved: 70,
            declared: Declaration { superstep: 900, cutoff: 80, ..Declaration::default() },
            skipped: BTreeMap::new(),
            switched_off: Vec::new(),
            generation: 0,
            is_complete,
        }))
    }

    #[test]
    fn a_held_checkpoint_and_the_log_after_it_outlast_any_number_of_newer_ones() {
        let saved = |base| ControlRecord::Checkpoint { epoch: 1, term: 0, base, head: base, cutoff: 10 * base };
        let mut state = fold([claim(1), saved(1), ControlRecord::Hold(7)].into_iter().chain((2..9).map(saved)));
        let object = |barrier| Origin { cluster: ClusterId::from_seed(1), epoch: 1, nonce: 0, barrier };
        assert_eq!([1, 2].map(|barrier| object(barrier).is_garbage(&state)), [false, true]);
        assert_eq!(state.held_position(), Some(10));

        state.apply(99, ControlRecord::EndHold { id: 7, backup: None });
        assert_eq!((object(1).is_garbage(&state), state.held_position()), (true, None));
    }

    #[test]
    fn nothing_runs_on_half_a_restore_and_nothing_is_restored_where_something_has_run() {
        assert_eq!(fold([restore(1, false), claim(1), claim(2)]).cluster, None);
        assert_eq!(fold([restore(1, false), restore(2, false), restore(1, true)]).cluster, None);
        assert_eq!(fold([claim(2), restore(1, false), restore(1, true)]).restoration, None);

        let state = fold([restore(1, false), restore(1, true), restore(1, false), restore(2, false), claim(1)]);
        assert_eq!((state.replica(0).saved_cutoff(), state.replica(0).declared.superstep), (Some(70), 900));
    }
}
