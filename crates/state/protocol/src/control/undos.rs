//! The undos that the update log has, and the checkpoints that are kept so that imports can be undone.
//!
//! An undo cannot be subtracted. It ends every epoch, and the next ones recover from a checkpoint that precedes its files,
//! without their rows. `journal/undoing-an-import.md` has the reasons.

use serde::{Deserialize, Serialize};
use tidewater_model::{Omission, Position, Time, UndoneFile};

use super::replica::{Checkpoint, Dismissal, Halt};
use super::state::ControlState;
use super::time_jump_hold::WayBack;
use crate::limits::control_undos::{POINTS_MAX, RECENT_KEPT};
use crate::record_id::RecordId;

/// An undo that has had its effect in the update log. A leader that meets one which the control log lacks adds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct LoggedUndo {
    pub record: RecordId,
    pub files: Vec<UndoneFile>,
}

impl LoggedUndo {
    /// The first position after which the graph may have had a row of its files.
    pub fn began(&self) -> Position {
        self.files.iter().map(|file| file.began).min().unwrap_or(self.record.position)
    }
}

/// A graph from which the files that came after it can be undone. The log after it is kept too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoPoint {
    /// `None` stands for the empty graph before the first record.
    pub checkpoint: Option<Checkpoint>,
    /// The [time](ControlState::undo_time) at which it is to be closed.
    pub until: Time,
    /// What `until` was when the point was made.
    first_until: Time,
    /// The control record since which no undo may begin from it.
    pub closed_at: Option<Position>,
}

impl UndoPoint {
    /// The last position that its graph has.
    pub fn cutoff(&self) -> Position {
        self.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.cutoff)
    }
}

/// What happens to the points, each of which is named by its cutoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum PointChange {
    /// A file is about to be imported, and is to be undoable for so long. All points and the log after them are to take no
    /// more of the store than this.
    Keep { seconds: Time, bytes_max: u64 },
    /// The [time](ControlState::undo_time) has come this far.
    Tick(Time),
    /// The point before this one takes its place, which costs only a longer replay.
    Merge { cutoff: Position },
    /// It has no effect if the point has been kept for longer meanwhile.
    Close { cutoff: Position, until: Time },
    /// Gives up the points that were closed by this control record. A superstep must have passed a
    /// [fence](tidewater_model::SourceChange::FENCE) that was logged after it, so that no undo of theirs is still to come.
    Release { closed_by: Position },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Undos {
    /// In the order of the update log.
    logged: Vec<LoggedUndo>,
    /// Oldest first. None is outdated.
    points: Vec<UndoPoint>,
    bytes_max: u64,
    time: Time,
}

impl Undos {
    /// The files of a point that has no predecessor can no longer be undone.
    fn merge(&mut self, index: usize) {
        let merged = self.points.remove(index);
        if let Some(earlier) = index.checked_sub(1).filter(|_| merged.closed_at.is_none()) {
            self.points[earlier].keep_until(merged.until);
        }
    }
}

impl UndoPoint {
    fn keep_until(&mut self, until: Time) {
        (self.until, self.closed_at) = (self.until.max(until), None);
    }
}

impl ControlState {
    /// The undos that a replay may meet, and a few earlier ones, in the order of the update log.
    pub fn undos(&self) -> &[LoggedUndo] {
        &self.undos.logged
    }

    /// Those after a position.
    pub fn undos_after(&self, position: Position) -> &[LoggedUndo] {
        &self.undos()[self.undos().partition_point(|undo| undo.record.position <= position)..]
    }

    /// Whether the graph at this cutoff may have rows that have since been undone, so that nothing can go on from it.
    pub fn has_undone_rows(&self, cutoff: Position) -> bool {
        self.undos_after(cutoff).iter().any(|undo| undo.began() <= cutoff)
    }

    /// The checkpoints that are outdated. They are kept until new ones push them out, in case their undo must be given up.
    pub fn outdated_checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.checkpoints().chain(self.reserved_checkpoints()).filter(|it| self.has_undone_rows(it.cutoff))
    }

    /// Oldest first.
    pub fn undo_points(&self) -> &[UndoPoint] {
        &self.undos.points
    }

    /// For how many seconds coordinators have watched over points. It is counted in monotonic time, so no clock that is set
    /// or wrong changes how long a file can be undone.
    pub fn undo_time(&self) -> Time {
        self.undos.time
    }

    /// The point from which a file that became known at this position can be undone, if one is open.
    pub fn undo_point_before(&self, began: Position) -> Option<&UndoPoint> {
        self.undo_points().iter().rfind(|point| point.cutoff() < began).filter(|point| point.closed_at.is_none())
    }

    /// What the points need of the update log, up to `last`. A replay begins by reading its checkpoint's last record.
    pub fn way_back_to_undo_points(&self, last: Position) -> Option<WayBack> {
        let starts = self.undo_points().iter().flat_map(|point| [point.cutoff().saturating_sub(1), point.cutoff()]);
        Some(WayBack { starts: starts.collect(), last }).filter(|way| !way.starts.is_empty())
    }

    /// Whether a backup or a verification that reads the log after this position has had to begin at a point.
    pub fn holds_undo_point_at(&self, after: Position) -> bool {
        let is_point = |cutoff| self.undo_points().iter().any(|point| point.cutoff() <= cutoff);
        self.held_position().is_some_and(|held| held <= after) && is_point(after) && !self.undos_after(after).is_empty()
    }

    /// The next change that keeps the points within their time and their size, given the bytes of the log's copy.
    /// With `must_give_way` the copy keeps a full log from being trimmed.
    pub fn due_point_change(&self, log_bytes: u64, must_give_way: bool) -> Option<PointChange> {
        let oldest = self.undo_points().iter().find(|point| point.closed_at.is_none())?;
        let closing = PointChange::Close { cutoff: oldest.cutoff(), until: oldest.until };
        if self.undo_time() >= oldest.until || must_give_way {
            return Some(closing);
        }
        let (checkpoint_bytes, bytes_max) = (self.bytes_of_open_points(), self.undos.bytes_max);
        let merged = self.point_to_merge().filter(|_| checkpoint_bytes > bytes_max / 2);
        let merging = merged.map(|index| PointChange::Merge { cutoff: self.undo_points()[index].cutoff() });
        (checkpoint_bytes.saturating_add(log_bytes) > bytes_max).then_some(merging.unwrap_or(closing))
    }

    /// The last closing among the points that nothing needs.
    pub fn last_releasable_closing(&self) -> Option<Position> {
        let unneeded = self.undo_points().iter().enumerate().filter(|&(index, _)| !self.needs_point(index));
        unneeded.filter_map(|(_, point)| point.closed_at).max()
    }

    /// About the most that they take beyond the replicas' own checkpoints: each base, and as much again in deltas.
    fn bytes_of_open_points(&self) -> u64 {
        let base = |checkpoint: &Checkpoint| (checkpoint.epoch.number, checkpoint.base);
        let open = self.undo_points().iter().filter(|point| point.closed_at.is_none());
        let mut extra = Vec::from_iter(open.filter_map(|point| point.checkpoint.as_ref()));
        extra.dedup_by_key(|checkpoint| base(checkpoint));
        extra.retain(|checkpoint| self.checkpoints().all(|kept| base(kept) != base(checkpoint)));
        let bytes = |checkpoint: &Checkpoint| {
            let parts = self.base_parts(checkpoint).unwrap_or(checkpoint.epoch.members.len() as u64);
            2 * parts * checkpoint.epoch.settings.limits.base_part_bytes as u64
        };
        extra.into_iter().map(bytes).sum()
    }

    /// Whether a recovery, a backup or a verification may begin at this point, in place of an outdated checkpoint.
    fn needs_point(&self, index: usize) -> bool {
        let next = self.undo_points().get(index + 1).map_or(Position::MAX, UndoPoint::cutoff);
        let held = self.holds.values().map(|hold| hold.position()).filter(|&it| !self.undos_after(it).is_empty());
        let mut cutoffs = self.outdated_checkpoints().map(|checkpoint| checkpoint.cutoff).chain(held);
        cutoffs.any(|cutoff| (self.undo_points()[index].cutoff()..next).contains(&cutoff))
    }

    /// Of those between two open ones, the point whose merging keeps any file for the least time beyond its own.
    fn point_to_merge(&self) -> Option<usize> {
        let points = self.undo_points();
        let inner = (1..points.len().saturating_sub(1))
            .filter(|&index| points[index - 1].closed_at.is_none() && !self.needs_point(index));
        inner.min_by_key(|&index| points[index].until.saturating_sub(points[index - 1].first_until))
    }

    /// These checkpoints, newest first. Any that is outdated gives way to the points before it.
    pub(super) fn without_outdated<'a>(
        &'a self,
        checkpoints: impl Iterator<Item = &'a Checkpoint> + Clone,
    ) -> impl Iterator<Item = &'a Checkpoint> + Clone {
        let outdated = checkpoints.clone().map(|it| it.cutoff).filter(|&cutoff| self.has_undone_rows(cutoff)).max();
        let usable = checkpoints.filter(|checkpoint| !self.has_undone_rows(checkpoint.cutoff));
        let (first, second) = (usable.clone(), usable);
        let points = self.undo_points().iter().rev().filter_map(|point| point.checkpoint.as_ref());
        let is_wanted = move |point: &&Checkpoint| {
            Some(point.cutoff) < outdated && second.clone().all(|usable| usable.cutoff > point.cutoff)
        };
        first.chain(points.filter(is_wanted))
    }

    pub(super) fn change_points(&mut self, change: PointChange) {
        let index_of = |cutoff| self.undo_points().iter().position(|point| point.cutoff() == cutoff);
        match change {
            PointChange::Keep { seconds, bytes_max } => {
                self.undos.bytes_max = bytes_max;
                self.keep_point(self.undo_time().saturating_add(seconds));
            }
            PointChange::Tick(time) => self.undos.time = self.undos.time.max(time),
            PointChange::Merge { cutoff } => {
                if let Some(index) = index_of(cutoff).filter(|&index| index > 0 && !self.needs_point(index)) {
                    self.undos.merge(index);
                }
            }
            PointChange::Close { cutoff, until } => {
                if let Some(index) = index_of(cutoff).filter(|&index| self.undo_points()[index].until == until) {
                    self.undos.points[index].closed_at.get_or_insert(self.position);
                }
            }
            PointChange::Release { closed_by } => {
                // A point that goes leaves its stretch of the log to the one before it, so all are judged first.
                let is_kept = |(index, point): (usize, &UndoPoint)| {
                    point.closed_at.is_none_or(|closed| closed > closed_by) || self.needs_point(index)
                };
                let kept = self.undo_points().iter().enumerate().filter(|&it| is_kept(it));
                self.undos.points = kept.map(|(_, point)| point.clone()).collect();
            }
        }
    }

    fn keep_point(&mut self, until: Time) {
        // Every replica goes on from a point, so no comparison could show afterwards that it was wrong.
        let mut candidates = self.agreed.iter().cloned().chain(self.newest_checkpoints(Position::MAX));
        let checkpoint = candidates.find(|checkpoint| !self.has_undone_rows(checkpoint.cutoff));
        let is_log_whole =
            self.checkpoints().next().is_none() && self.restoration.as_ref().is_none_or(|backup| backup.saved == 0);
        let is_usable = checkpoint.is_some() || is_log_whole;
        let point = is_usable.then_some(UndoPoint { checkpoint, until, first_until: until, closed_at: None });
        let newest = self.undo_points().last().map(UndoPoint::cutoff);
        if let Some(point) = point.filter(|point| Some(point.cutoff()) > newest) {
            self.undos.points.push(point);
        } else if let Some(newest) = self.undos.points.last_mut() {
            newest.keep_until(until);
        }
        if self.undo_points().len() > POINTS_MAX {
            let index = self.point_to_merge().unwrap_or(POINTS_MAX);
            self.undos.merge(index);
        }
    }

    pub(super) fn note_undo(&mut self, undo: LoggedUndo) {
        let position = undo.record.position;
        let Err(place) = self.undos().binary_search_by_key(&position, |known| known.record.position) else { return };
        if self.skipped.contains_key(&position) {
            return;
        }
        self.undos.logged.insert(place, undo);
        while let Some(index) = self.undo_points().iter().position(|point| self.has_undone_rows(point.cutoff())) {
            self.undos.merge(index);
        }
        if self.agreed.as_ref().is_some_and(|agreed| self.has_undone_rows(agreed.cutoff)) {
            self.agreed = None;
        }
        let readable = self.undo_points().first().map_or(Position::MAX, UndoPoint::cutoff).min(self.chunks.collected);
        let unreadable = self.undos().len() - self.undos_after(readable).len();
        self.undos.logged.drain(..unreadable.min(self.undos.logged.len().saturating_sub(RECENT_KEPT)));
        self.dismiss_running(Dismissal::Undone);
        self.revision += 1;
    }

    /// The update log may no longer mean what it did after the last cutoff. A leader adds any undo that still stands.
    pub(super) fn forget_undeclared_undos(&mut self) {
        self.undos.logged.retain(|undo| undo.record.position <= self.declared.cutoff);
    }

    /// Gives up the points that would bring a skipped position back.
    pub(super) fn skip_in_undo_points(&mut self, position: Position) {
        while self.undo_points().last().is_some_and(|point| point.cutoff() >= position) {
            self.undos.merge(self.undo_points().len() - 1);
        }
    }

    /// A replay that is needed only for an undo halts on that undo. So a skip gives it up, and nothing else.
    pub(super) fn blamed_on_undo(&self, halt: Halt) -> Halt {
        let is_of_replay = halt.unreadable.as_ref().is_none_or(|(position, _)| *position <= self.declared.cutoff);
        let Some(undo) = self.undos_after(self.declared.cutoff).first().filter(|_| is_of_replay && !halt.is_shared)
        else {
            return halt;
        };
        let position = undo.record.position;
        let reason = format!(
            "the undo of an import at position {position} cannot be carried out. Put back what is missing and restart a \
             worker, or give the undo up with `tidewater skip {position} --accept-loss`, which keeps its files and all \
             other updates. The replay has failed thus: {}",
            halt.reason
        );
        let omission =
            Omission { reason: "it undid an import, which stays".into(), may_lose_updates: true, is_accepted: false };
        Halt { reason, unreadable: Some((position, omission)), is_shared: false }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_model::Source;

    use super::*;
    use crate::control::{ControlRecord, Declaration};
    use crate::epoch::Epoch;

    const MEBIBYTE: u64 = 1 << 20;

    fn log(state: &mut ControlState, records: impl IntoIterator<Item = ControlRecord>) {
        records.into_iter().for_each(|record| state.apply(state.position + 1, record));
    }

    fn claim(number: u64) -> ControlRecord {
        ControlRecord::Claim(Arc::new(Epoch { number, ..Epoch::on_machines(["m"]) }))
    }

    /// A superstep at this cutoff, with a base of its own.
    fn save(state: &mut ControlState, cutoff: Position) {
        let (epoch, declaration) = (state.epoch_number(), Declaration { superstep: cutoff, cutoff, ..state.declared });
        let saved = ControlRecord::Checkpoint { epoch, term: 0, base: cutoff, head: cutoff, cutoff };
        log(state, [ControlRecord::Declare { epoch, term: 0, declaration }, saved]);
    }

    fn change(state: &mut ControlState, change: PointChange) {
        log(state, [ControlRecord::UndoPoints(change)]);
    }

    fn undo(began: Position, position: Position) -> ControlRecord {
        let files = vec![UndoneFile { source: Source::new("import:a").unwrap(), began, closed_below: 0 }];
        ControlRecord::Undo(LoggedUndo { record: RecordId { position, checksum: 0 }, files })
    }

    /// A checkpoint at every tenth position up to 80. Those at these are points, each until its cutoff.
    fn with_points(cutoffs: &[Position], bytes_max: u64) -> ControlState {
        let mut state = ControlState::default();
        log(&mut state, [claim(1)]);
        for cutoff in (10..=80).step_by(10) {
            save(&mut state, cutoff);
            if cutoffs.contains(&cutoff) {
                change(&mut state, PointChange::Keep { seconds: cutoff as Time, bytes_max });
            }
        }
        state
    }

    fn to_load(state: &ControlState) -> Vec<Position> {
        state.checkpoints_to_load(0).map(|checkpoint| checkpoint.cutoff).collect()
    }

    fn points(state: &ControlState) -> Vec<(Position, Time)> {
        state.undo_points().iter().map(|point| (point.cutoff(), point.until)).collect()
    }

    #[test]
    fn nothing_goes_on_from_a_graph_that_has_an_undone_file_and_later_files_can_still_be_undone() {
        let mut state = with_points(&[10, 20, 40], u64::MAX);
        assert_eq!(to_load(&state), [80, 70, 60]);
        log(&mut state, [undo(25, 85), claim(2), undo(25, 85), ControlRecord::Hold(1)]);
        assert!(state.replica(0).is_running(2), "a record that comes twice ends no further epoch");
        assert_eq!((to_load(&state), points(&state)), (vec![20, 10], vec![(10, 10), (20, 40)]));
        assert_eq!(state.undo_point_before(45).map(UndoPoint::cutoff), Some(20));
        assert_eq!(Vec::from_iter(state.holds[&1].checkpoints.iter().map(|it| it.cutoff)), [20, 10]);
        save(&mut state, 90);
        assert_eq!(to_load(&state), [90, 20, 10]);
    }

    #[test]
    fn a_point_outlasts_its_time_for_as_long_as_a_recovery_may_need_it() {
        let mut state = with_points(&[10, 20], u64::MAX);
        change(&mut state, PointChange::Tick(100));
        while let Some(due) = state.due_point_change(0, false) {
            change(&mut state, due);
        }
        assert_eq!(state.undo_point_before(25), None);
        // This was logged before the fence.
        log(&mut state, [undo(25, 85), claim(2)]);
        for (cutoff, left) in [(90, 1), (100, 1), (110, 0)] {
            save(&mut state, cutoff);
            change(&mut state, PointChange::Release { closed_by: Position::MAX });
            assert_eq!(state.undo_points().len(), left, "at {cutoff}");
        }
    }

    #[test]
    fn a_point_that_a_new_file_needs_is_neither_closed_nor_released_by_a_late_record() {
        let mut state = with_points(&[80], u64::MAX);
        change(&mut state, PointChange::Tick(80));
        let closing = state.due_point_change(0, false).unwrap();
        change(&mut state, closing);
        let closed_by = state.last_releasable_closing().unwrap();
        let kept = PointChange::Keep { seconds: 120, bytes_max: u64::MAX };
        [kept, closing, PointChange::Release { closed_by }].into_iter().for_each(|late| change(&mut state, late));
        assert_eq!(state.undo_point_before(81).map(|point| point.until), Some(200));
    }

    #[test]
    fn points_that_outgrow_their_size_are_merged_before_any_file_is_given_up() {
        // Each takes 4 MiB, and the last is still the replica's own.
        for (log_bytes, open) in [(0, &[10, 30, 40, 80][..]), (2, &[10, 30, 80]), (7, &[10, 80]), (14, &[])] {
            let mut state = with_points(&[10, 20, 30, 40, 80], 13 * MEBIBYTE);
            while let Some(due) = state.due_point_change(log_bytes * MEBIBYTE, false) {
                change(&mut state, due);
            }
            let left = state.undo_points().iter().filter(|point| point.closed_at.is_none());
            assert_eq!(Vec::from_iter(left.map(UndoPoint::cutoff)), open, "with {log_bytes} MiB of log");
        }
    }

    #[test]
    fn any_number_of_files_take_few_points_and_each_keeps_its_time() {
        let mut state = ControlState::default();
        log(&mut state, [claim(1)]);
        for cutoff in 1..200 {
            save(&mut state, cutoff);
            change(&mut state, PointChange::Keep { seconds: cutoff as Time, bytes_max: u64::MAX });
        }
        assert_eq!(state.undo_points().len(), POINTS_MAX);
        let extra = |began: Position| state.undo_point_before(began).unwrap().until - (began - 1) as Time;
        assert!((2..=200).all(|began| extra(began) < 40));
    }

    #[test]
    fn an_undo_that_cannot_be_carried_out_is_given_up_by_a_skip_that_loses_nothing_else() {
        let mut state = with_points(&[20], u64::MAX);
        let halt = Halt { reason: "no checkpoint can be read".into(), unreadable: None, is_shared: false };
        log(&mut state, [undo(25, 85), claim(2), ControlRecord::Halt { epoch: 2, halt }]);
        assert!(state.halt_in_force().unwrap().reason.contains("`tidewater skip 85 --accept-loss`"));
        log(&mut state, [ControlRecord::Skip { position: 85, accepts_loss: true, log_end: 85 }, undo(25, 85)]);
        assert_eq!((state.halt_in_force(), to_load(&state)), (None, vec![80, 70, 60]));
    }
}
