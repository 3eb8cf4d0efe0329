//! When to call for a barrier, and when a checkpoint is whole. The leader decides, from an aggregate in every
//! superstep.
//!
//! A base is written once the deltas would cost a load about as much as the last base does: to replay, or to fetch. For a
//! large graph that is about hourly. `journal/small-store.md` has the figures.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_cluster::control::Control;
use tidewater_model::Position;
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::ControlError;

use super::checkpointer::SaveProgress;

/// To fetch `deltas_max` deltas takes about as long as to fetch so much of a base.
const BASE_BYTES_PER_DELTAS_MAX: u64 = 16 << 20;
/// However large a base is, it has at most this many times `deltas_max`, since every object is listed from time to time.
const DELTAS_FACTOR_MAX: u64 = 6;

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
    /// The cutoff of the barrier before the base's.
    cutoff_before_base: Position,
}

impl Commit {
    /// Logs the checkpoint. Once for each base it logs the count by which others can tell that the store still has all of
    /// it, and lets go of what is not needed behind it.
    pub(crate) async fn log(self, control: Control) -> Result<(), ControlError> {
        let Self { epoch, term, base, head, cutoff, base_parts, cutoff_before_base } = self;
        control.propose(&ControlRecord::Checkpoint { epoch, term, base, head, cutoff }).await?;
        if let Some(record) = control.read(|state| state.due_base_parts(epoch, base, base_parts)) {
            control.propose(&record).await?;
        }
        if control.read(|state| state.replicas().iter().any(|replica| replica.keeps_surplus_behind(epoch, base))) {
            control.propose(&ControlRecord::Fallback { epoch, base, cutoff: cutoff_before_base }).await?;
        }
        Ok(())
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
    /// How many parts all workers' bases have between them, for each `deltas_max` deltas that may follow.
    parts_per_deltas_max: u64,
    /// The last barrier: its number, its cutoff, and when it was made.
    head: u64,
    head_cutoff: Position,
    head_time: Option<Duration>,
    is_head_saved: bool,
    /// The last barrier with a base, and the last whose base is saved.
    base: u64,
    saved_base: u64,
    saved_base_parts: u64,
    /// The cutoffs of the barriers before those two.
    cutoff_before_base: Position,
    cutoff_before_saved_base: Position,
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
        let parts_of_each = BASE_BYTES_PER_DELTAS_MAX.div_ceil(epoch.settings.limits.base_part_bytes as u64);
        Self {
            epoch: epoch.number,
            term: epoch.term.number,
            interval: epoch.settings.checkpoint_interval,
            deltas_max: epoch.settings.limits.deltas_max,
            parts_per_deltas_max: parts_of_each * epoch.members.len() as u64,
            head,
            head_cutoff: 0,
            head_time: None,
            is_head_saved: true,
            base: 0,
            saved_base: 0,
            saved_base_parts: 0,
            cutoff_before_base: 0,
            cutoff_before_saved_base: 0,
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
        let cutoff_before = std::mem::replace(&mut self.head_cutoff, cutoff);
        (self.head_time, self.has_moves) = (Some(now), false);
        let deltas_max =
            self.deltas_max * (self.saved_base_parts / self.parts_per_deltas_max).clamp(1, DELTAS_FACTOR_MAX);
        let wants_base = self.last_gap > self.base || self.are_bases_outgrown || self.head - self.base > deltas_max;
        let paced = (wants_base && self.saved_base == self.base).then_some(Urgency::Paced);
        let base = self.is_urgent().then_some(Urgency::Urgent).or(paced);
        if let Some(urgency) = base {
            (self.base, self.is_base_urgent, self.has_import) = (self.head, urgency == Urgency::Urgent, false);
            self.cutoff_before_base = cutoff_before;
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
            self.cutoff_before_saved_base = self.cutoff_before_base;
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
            let (base_parts, cutoff_before_base) = (self.saved_base_parts, self.cutoff_before_saved_base);
            Commit { epoch: self.epoch, term: self.term, base, head, cutoff, base_parts, cutoff_before_base }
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
    fn a_large_graph_gets_a_base_every_hour_and_a_small_one_every_ten_minutes() {
        for (mebibytes, minutes) in [(4, 10), (48, 30), (400, 60)] {
            let (planner, progress) = (&mut planner(), SaveProgress { base_parts: mebibytes / 2, ..SAVED });
            let mut bases = (3..).step_by(3).filter(|&second| superstep(planner, second, progress).0.is_some());
            assert_eq!(bases.nth(1).unwrap() / 60, minutes);
        }
    }

    #[test]
    fn a_commit_names_the_cutoff_before_its_own_base_while_the_next_is_on_its_way() {
        let (planner, outgrown) = (&mut planner(), SaveProgress { outgrown_bases: 1, ..SAVED });
        let steps = [outgrown, outgrown, SAVING, SAVING, SAVED].into_iter().zip(1..).map(|(progress, step)| {
            planner.barrier(10 * step, Duration::from_secs(10 * step));
            planner.observe(progress).map(|commit| (commit.base, commit.cutoff_before_base)).unwrap()
        });
        assert_eq!(Vec::from_iter(steps), [(1, 0), (2, 10), (2, 10), (2, 10), (3, 20)]);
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
