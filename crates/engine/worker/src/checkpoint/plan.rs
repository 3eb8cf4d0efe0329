//! When to call for a barrier, and when a checkpoint is whole. The leader decides, from an aggregate in every
//! superstep.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_cluster::control::Control;
use tidewater_model::Position;
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::ControlError;

use super::checkpointer::SaveProgress;

/// The end of a superstep at which every worker saves its state.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Barrier {
    /// Counted from 1 in each epoch, and from far higher after each repair.
    pub number: u64,
    /// Set if each worker is to save a base besides its delta.
    pub base: Option<Urgency>,
}

/// How a base is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Urgency {
    /// With rests, which leave the links and cores to supersteps.
    Paced,
    /// Without, because until it is saved a failure would replay an import.
    Urgent,
}

/// A checkpoint that is whole in the store, and is to be logged.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Commit {
    epoch: u64,
    term: u64,
    base: u64,
    head: u64,
    cutoff: Position,
    base_parts: u64,
}

impl Commit {
    /// Logs the checkpoint and, once for each base, the count by which others can tell that the store still has all of it.
    pub(crate) async fn log(self, control: Control) -> Result<(), ControlError> {
        let Self { epoch, term, base, head, cutoff, base_parts } = self;
        control.propose(&ControlRecord::Checkpoint { epoch, term, base, head, cutoff }).await?;
        match control.read(|state| state.due_base_parts(epoch, base, base_parts)) {
            Some(record) => control.propose(&record).await,
            None => Ok(()),
        }
    }
}

/// At most one delta and one base are on their way at a time, so a slow store makes barriers rarer and queues nothing.
#[derive(Debug)]
pub(crate) struct Planner {
    epoch: u64,
    /// The term since which the workers have been the present ones.
    term: u64,
    interval: Duration,
    deltas_max: u64,
    /// The last barrier: its number, its cutoff, and when it was made.
    head: u64,
    head_cutoff: Position,
    head_time: Option<Duration>,
    is_head_saved: bool,
    /// The last barrier with a base, and the last whose base is saved.
    base: u64,
    saved_base: u64,
    saved_base_parts: u64,
    /// The last barrier for which some worker had no delta. No later barrier can be reached from an earlier base.
    last_gap: u64,
    /// The number and cutoff of the last barrier that can be reached from the newest base, without crossing a gap.
    reach: (u64, Position),
    /// Whether an import awaits its base, and whether the newest base is an import's.
    has_import: bool,
    is_base_urgent: bool,
    are_bases_outgrown: bool,
    has_moves: bool,
    committed: (u64, u64),
}

impl Planner {
    pub(crate) fn new(epoch: &Epoch) -> Self {
        let head = epoch.term.first_serial();
        Self {
            epoch: epoch.number,
            term: epoch.term.number,
            interval: epoch.settings.checkpoint_interval,
            deltas_max: epoch.settings.limits.deltas_max,
            head,
            head_cutoff: 0,
            head_time: None,
            is_head_saved: true,
            base: 0,
            saved_base: 0,
            saved_base_parts: 0,
            // No journal is kept until the first barrier.
            last_gap: head + 1,
            reach: (0, 0),
            has_import: false,
            is_base_urgent: false,
            are_bases_outgrown: false,
            has_moves: false,
            committed: (0, 0),
        }
    }

    /// Every barrier of a checkpoint has the same workers. So when they change, what is on its way is given up, and the
    /// next barrier has a base.
    pub(crate) fn begin_term(&mut self, epoch: &Epoch) {
        if epoch.term.has_new_members() {
            *self = Self {
                head: self.head,
                is_head_saved: self.is_head_saved,
                last_gap: self.head + 1,
                has_import: self.has_import || (self.is_base_urgent && self.saved_base < self.base),
                ..Self::new(epoch)
            };
        }
    }

    /// Whether the leader is waiting to hear that something has been saved, which it hears only in a superstep.
    pub(crate) fn is_waiting(&self) -> bool {
        !self.is_head_saved || self.saved_base < self.base
    }

    pub(crate) fn is_due(&self, cutoff: Position, now: Duration) -> bool {
        let has_news = cutoff > self.head_cutoff || self.has_moves || self.last_gap > self.base;
        let is_time = has_news && self.head_time.is_none_or(|time| now >= time + self.interval);
        self.is_head_saved && (is_time || self.is_urgent())
    }

    /// Whether an import's base can be begun. It takes the place of a paced one that is on its way, but not of another
    /// import's, or a series of them would never finish any.
    pub(crate) fn is_urgent(&self) -> bool {
        self.has_import && (self.saved_base == self.base || !self.is_base_urgent)
    }

    /// Notes that this superstep has applied so much that its journals are unlikely to hold it, or to be worth
    /// replaying.
    pub(crate) fn note_import(&mut self) {
        self.has_import = true;
    }

    /// The barrier for the superstep with this cutoff, if one is due.
    pub(crate) fn barrier(&mut self, cutoff: Position, now: Duration) -> Option<Barrier> {
        if !self.is_due(cutoff, now) {
            return None;
        }
        self.head += 1;
        (self.head_cutoff, self.head_time, self.has_moves) = (cutoff, Some(now), false);
        let wants_base =
            self.last_gap > self.base || self.are_bases_outgrown || self.head - self.base > self.deltas_max;
        let paced = (wants_base && self.saved_base == self.base).then_some(Urgency::Paced);
        let base = self.is_urgent().then_some(Urgency::Urgent).or(paced);
        if let Some(urgency) = base {
            (self.base, self.is_base_urgent, self.has_import) = (self.head, urgency == Urgency::Urgent, false);
        }
        Some(Barrier { number: self.head, base })
    }

    /// Has the next barrier begin a checkpoint that shares nothing with this base's, unless another base has followed it.
    pub(crate) fn note_spent_base(&mut self, base: u64) {
        if base == self.base {
            self.last_gap = self.head + 1;
        }
    }

    pub(crate) fn note_moves(&mut self) {
        self.has_moves = true;
    }

    /// Takes in the workers' progress. Returns a new checkpoint, if one is whole.
    pub(crate) fn observe(&mut self, progress: SaveProgress) -> Option<Commit> {
        self.is_head_saved = progress.unsaved_deltas == 0;
        self.are_bases_outgrown = progress.outgrown_bases > 0;
        if progress.unsaved_bases == 0 {
            (self.saved_base, self.saved_base_parts) = (self.base, progress.base_parts);
        }
        if progress.gaps > 0 {
            self.last_gap = self.head;
        }
        if self.base >= self.last_gap {
            self.reach = (self.head, self.head_cutoff);
        }
        // Journals overflow again and again while placement is built. A base that such a gap has overtaken still counts,
        // as far as it reaches, or none might until the building is over.
        let (base, (head, cutoff)) = match self.saved_base {
            base if base >= self.last_gap => (base, (self.head, self.head_cutoff)),
            base if base == self.base => (base, self.reach),
            _ => return None,
        };
        (self.is_head_saved && (base, head) != self.committed).then(|| {
            self.committed = (base, head);
            Commit { epoch: self.epoch, term: self.term, base, head, cutoff, base_parts: self.saved_base_parts }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAVED: SaveProgress =
        SaveProgress { unsaved_deltas: 0, unsaved_bases: 0, failing: 0, gaps: 0, outgrown_bases: 0, base_parts: 0 };
    const SAVING: SaveProgress = SaveProgress { unsaved_bases: 1, ..SAVED };
    const SAVED_WITH_GAP: SaveProgress = SaveProgress { gaps: 1, ..SAVED };
    const SAVING_WITH_GAP: SaveProgress = SaveProgress { gaps: 1, ..SAVING };

    /// A superstep at so many seconds, whose cutoff is the same number, after which the workers report `progress`.
    /// Returns the base that it begins, and the base and cutoff of the checkpoint that it commits.
    fn superstep(
        planner: &mut Planner,
        second: u64,
        progress: SaveProgress,
    ) -> (Option<Urgency>, Option<(u64, Position)>) {
        let barrier = planner.barrier(second, Duration::from_secs(second));
        let committed = planner.observe(progress).map(|commit| (commit.base, commit.cutoff));
        (barrier.and_then(|barrier| barrier.base), committed)
    }

    fn planner() -> Planner {
        Planner::new(&Epoch::on_machines(["m"]))
    }

    #[test]
    fn a_base_counts_as_far_as_the_first_gap_after_it() {
        let planner = &mut planner();
        assert_eq!(superstep(planner, 10, SAVING_WITH_GAP), (Some(Urgency::Paced), None));
        assert_eq!(superstep(planner, 20, SAVING), (None, None));
        assert_eq!(superstep(planner, 30, SAVING_WITH_GAP), (None, None));
        assert_eq!(superstep(planner, 40, SAVED), (None, Some((1, 20))));
        assert_eq!(superstep(planner, 50, SAVING), (Some(Urgency::Paced), None));
        assert_eq!(superstep(planner, 60, SAVED), (None, Some((5, 60))));
    }

    #[test]
    fn an_import_gets_a_base_in_its_own_superstep_unless_another_import_is_being_saved() {
        let planner = &mut planner();
        superstep(planner, 10, SAVING_WITH_GAP);
        planner.note_import();
        assert_eq!(superstep(planner, 11, SAVING_WITH_GAP), (Some(Urgency::Urgent), None));
        planner.note_import();
        assert_eq!(superstep(planner, 20, SAVING_WITH_GAP), (None, None));
        assert_eq!(superstep(planner, 21, SAVED_WITH_GAP), (None, Some((2, 11))));
        assert_eq!(superstep(planner, 22, SAVED), (Some(Urgency::Urgent), Some((4, 22))));
    }
}
