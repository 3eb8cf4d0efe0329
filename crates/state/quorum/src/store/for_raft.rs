//! Raft's view of a [`Store`]. It never waits for the disk: what is not in memory is asked for, and sent later.

use raft::prelude::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Result, Storage, StorageError};

use super::{Store, Summary};
use crate::frame::Frame;
use crate::wire::{conf_state, snapshot};

impl Storage for Store {
    fn initial_state(&self) -> Result<RaftState> {
        let Summary { term, vote, settled, .. } = self.summary;
        let hard_state = HardState { term, vote, commit: settled, ..HardState::default() };
        Ok(RaftState::new(hard_state, conf_state(self.seats())))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> Result<Vec<Entry>> {
        let frames = self.frames(low, high - 1, bytes_max.into().unwrap_or(u64::MAX));
        if frames.is_empty() {
            self.wanted.set(Some(low));
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        Ok(frames.iter().map(Frame::to_entry).collect())
    }

    fn term(&self, index: u64) -> Result<u64> {
        let error = if index < self.summary.base.index { StorageError::Compacted } else { StorageError::Unavailable };
        self.term_of(index).ok_or(error.into())
    }

    fn first_index(&self) -> Result<u64> {
        Ok(self.summary.base.index + 1)
    }

    fn last_index(&self) -> Result<u64> {
        Ok(self.last())
    }

    fn snapshot(&self, _: u64, _: u64) -> Result<Snapshot> {
        Ok(snapshot(self.summary.base, self.seats()))
    }
}
