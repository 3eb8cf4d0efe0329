//! Where an import's rows come from.

use std::collections::VecDeque;

use async_trait::async_trait;
use tidewater_model::Inserts;
use tidewater_protocol::error::EpochError;

/// The chunks of an import that one worker is to read.
#[async_trait]
pub trait RowSource: Send {
    /// About how many rows the next has, if any is left.
    fn next_rows(&self) -> Option<u64>;

    /// The rows of the next, and of as many more as stay within `rows_max`.
    async fn take(&mut self, rows_max: u64) -> Result<Vec<Inserts>, EpochError>;

    /// Whether all have been taken.
    fn is_empty(&self) -> bool {
        self.next_rows().is_none()
    }
}

#[async_trait]
impl RowSource for VecDeque<Inserts> {
    fn next_rows(&self) -> Option<u64> {
        self.front().map(|rows| rows.edges.len() as u64)
    }

    async fn take(&mut self, _: u64) -> Result<Vec<Inserts>, EpochError> {
        Ok(Vec::from_iter(self.pop_front()))
    }
}
