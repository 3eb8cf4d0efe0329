//! The last write that a gateway has acknowledged. Every motion on the update log names it, so that the witnesses
//! notice its loss even if their own disks have gone back too.

use tidewater_cluster::quorum::Majority;
use tidewater_host::PerLog;
use tidewater_model::ClusterId;
use tidewater_protocol::anchor::{Anchors, LogRange, Motion};
use tidewater_protocol::control::ControlState;

/// A log that contains this write contains all of this gateway's earlier ones.
#[derive(Default)]
pub(super) struct LastWrite {
    anchors: Option<Anchors>,
    majority: Majority,
}

impl LastWrite {
    /// What the next motion names. A write from before the first epoch takes the identity which that has drawn.
    pub(super) fn anchors(&mut self, state: &ControlState) -> Option<Anchors> {
        let anchors = self.anchors.as_mut()?;
        if anchors.is_of_cluster(state) {
            anchors.cluster = state.cluster();
        }
        Some(*anchors)
    }

    /// Takes note of a majority for a write. Returns false if the write needs another vote: one more has been acknowledged
    /// since this motion was made, and no witness has seen both in one run.
    pub(super) fn note(&mut self, cluster: Option<ClusterId>, motion: Motion, majority: Majority) -> bool {
        let ranges = |anchors: Option<Anchors>| anchors.map(|anchors| anchors.ranges);
        if ranges(motion.last_write) != ranges(self.anchors) && majority.voters.is_disjoint(&self.majority.voters) {
            return false;
        }
        let last = motion.ranges.updates.map(|range| LogRange::of(range.last_record()));
        let ranges = PerLog { updates: last.unwrap_or_default(), control: LogRange::default() };
        let write = Anchors { cluster, losses_accepted: majority.losses_accepted, ranges };
        let order = |anchors: Anchors| (anchors.losses_accepted, anchors.ranges.updates.until);
        if self.anchors.is_none_or(|last| order(last) < order(write)) {
            *self = Self { anchors: Some(write), majority };
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::Position;
    use tidewater_protocol::anchor::Depth;
    use tidewater_protocol::record_id::RecordId;

    use super::*;

    fn motion(last: &LastWrite, position: Position) -> Motion {
        let range = LogRange::of(RecordId::new(position, b"write"));
        Motion { last_write: last.anchors, ..Motion::on_updates(range, Depth::Disk) }
    }

    fn majority(voters: [u64; 2]) -> Majority {
        Majority { voters: voters.into(), ..Majority::default() }
    }

    fn position(last: &LastWrite) -> Option<Position> {
        last.anchors.map(|anchors| anchors.ranges.updates.until)
    }

    #[test]
    fn concurrent_writes_need_a_second_vote_only_if_no_witness_has_seen_both() {
        let mut last = LastWrite::default();
        let [first, second, third] = [7, 8, 9].map(|position| motion(&last, position));
        assert!(last.note(None, second, majority([1, 2])));
        assert!(last.note(None, first, majority([2, 3])));
        assert!(!last.note(None, third, majority([4, 5])));
        assert_eq!(position(&last), Some(8));
        assert!(last.note(None, motion(&last, 9), majority([4, 5])));
        assert_eq!(position(&last), Some(9));
    }

    #[test]
    fn a_write_after_an_accepted_loss_is_the_last_whatever_its_position() {
        let mut last = LastWrite::default();
        assert!(last.note(None, motion(&last, 9), majority([1, 2])));
        assert!(last.note(None, motion(&last, 3), Majority { losses_accepted: 1, ..majority([1, 2]) }));
        assert_eq!(position(&last), Some(3));
    }
}
