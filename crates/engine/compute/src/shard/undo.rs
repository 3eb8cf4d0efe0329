//! Taking a shard back to the last settled superstep.

use tidewater_graph::{CannotUndo, UndoStep};

use super::Shard;

impl Shard {
    /// Makes the present state the one to which [`Shard::undo`] goes back. The shard must have been committed.
    ///
    /// A compacted copy is to be adopted right after this, since no undo record outlasts the slots that it names.
    pub fn settle(&mut self) {
        self.settle_within(self.memory.undo_bytes_max());
    }

    /// Frees the undo records, and makes none until the next [`Shard::settle`].
    pub fn stop_recording(&mut self) {
        self.settle_within(0);
    }

    /// Goes back to the state that was last settled, wherever the work since then was dropped. It calls off a
    /// compaction, so every worker must do it.
    pub fn undo(&mut self) -> Result<(), CannotUndo> {
        self.compactor.abandon(&mut self.partition);
        self.staging = None;
        self.directory.follow(None);
        self.undo_step(UndoStep::Undo)
    }

    /// A hash of all that undoing must bring back, for tests. It reads the whole shard.
    pub fn undo_digest(&self) -> u64 {
        self.partition.undo_digest().wrapping_add(self.directory.digest())
    }

    fn settle_within(&mut self, bytes_max: usize) {
        self.undo_step(UndoStep::Settle { bytes_max }).expect("only undoing can fail");
    }

    fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.partition.undo_step(step)?;
        self.directory.undo_step(step)
    }
}
