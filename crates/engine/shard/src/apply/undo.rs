//! Taking a shard back to the last superstep that every worker has staged.

use tidewater_host::Post;
use tidewater_lanes::{CannotUndo, Counts, Journal, Lane, UndoStep};
use tidewater_model::Time;

use super::{Changes, Shard};

/// What a shard must have again after it has been undone.
#[derive(Clone, Copy)]
pub(super) struct Settled {
    now: Time,
    counts: Counts,
}

impl Shard {
    /// Makes the present state, which must be committed, the one to which [`Shard::undo`] goes back.
    pub fn settle(&mut self) {
        let bytes_max = self.memory.undo_bytes_max() / self.lanes.count();
        self.store.lanes_mut().iter_mut().for_each(|lane| lane.settle(bytes_max));
        self.directory.undo_step(UndoStep::Settle { bytes_max }).expect("only undoing can fail");
        self.settled = Some(Settled { now: self.store.now(), counts: self.counts() });
    }

    /// Until it is next settled, undoing does not bring back what programs keep in the store.
    pub fn stop_recording_derived(&mut self) {
        self.store.lanes_mut().iter_mut().for_each(Lane::stop_recording_derived);
    }

    /// Goes back to the state that was last settled, wherever the work since then was dropped. Its journal has a gap
    /// afterwards. Returns whether what programs keep in the store has come back too, which it does not after a full run.
    pub fn undo(&mut self) -> Result<bool, CannotUndo> {
        let settled = self.settled.take().ok_or(CannotUndo::NotRecording)?;
        let by_lane = self.lanes.map(self.store.lanes_mut(), |_, lane| Lane::undo(lane));
        let has_derived = by_lane.into_iter().try_fold(true, |all, lane| lane.map(|lane| all && lane))?;
        self.directory.undo_step(UndoStep::Undo)?;
        self.directory.follow(None);
        self.store.set_now(settled.now);

        self.changes.fill_with(Changes::default);
        (self.is_concluded, self.journal, self.links) = (true, Journal::default(), Post::new(&self.lanes));
        (self.mails, self.met_conditions) = Default::default();
        // Counting from nothing spares the ledgers undo records of their own, and checks those of the store.
        self.recount();
        if self.counts() != settled.counts {
            return Err(CannotUndo::Mismatch);
        }
        self.settled = Some(settled);
        Ok(has_derived)
    }
}
