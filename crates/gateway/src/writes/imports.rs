//! Whether the workers have the memory for more of an import.
//!
//! Whatever is logged must be applied, by this epoch and by every later one, so a log that outgrows the workers stops
//! the cluster until it is given more. An import can do that between two supersteps, and through many gateways at once.
//! None of them knows what the others have taken, but the log does:
//! before it logs a chunk, a gateway counts all that no superstep has.
//!
//! Gateways do not wait for each other, so those that log a chunk at the same moment may each overdraw by that one.

use std::collections::VecDeque;

use tidewater_engine::Summary;
use tidewater_host::{Log, LogReader};
use tidewater_model::{Position, Record};

use crate::entries::next_entry;
use crate::limits::ROW_BYTES;
use crate::refusal::Refusal;

/// The records that this gateway has counted, and that the last superstep it heard of does not include.
#[derive(Default)]
pub struct Unapplied {
    /// The position of each, and its updates.
    records: VecDeque<(Position, u64)>,
    /// Positions up to here are counted or applied.
    reached: Position,
    /// Kept while records wait, since an import's next chunk is sure to follow.
    reader: Option<Box<dyn LogReader>>,
}

impl Unapplied {
    /// Refuses so many rows if the workers of `summary` have no room for them and for all that was logged after it.
    /// With nothing waiting, a chunk is taken whatever its size, since no wait would make more room.
    pub async fn ensure_room(&mut self, rows: u64, log: &dyn Log, summary: &Summary) -> Result<(), Refusal> {
        let Some(room) = summary.room_bytes().map(|bytes| bytes / ROW_BYTES) else { return Ok(()) };
        self.forget_until(summary.stamp.cutoff);
        self.count_until(log.end().await?, log).await?;
        match self.records.iter().map(|(_, updates)| updates).sum::<u64>() {
            waiting @ 1.. if waiting + rows > room => Err(Refusal::busy(format!(
                "{waiting} updates are waiting for a superstep, and the workers' memory has room for about {room}"
            ))),
            _ => Ok(()),
        }
    }

    pub fn forget_until(&mut self, cutoff: Position) {
        self.records.retain(|&(position, _)| position > cutoff);
        if cutoff >= self.reached {
            (self.reached, self.reader) = (cutoff, None);
        }
    }

    async fn count_until(&mut self, end: Position, log: &dyn Log) -> Result<(), Refusal> {
        while self.reached < end {
            // It is put back only if all went well.
            let mut reader = self.reader.take().unwrap_or_else(|| log.read_after(self.reached));
            let entry = next_entry(&mut *reader).await?;
            // One that cannot be read is never applied.
            let updates = Record::decode(&entry.payload).map_or(0, |record| record.updates());
            self.records.push_back((entry.position, updates));
            (self.reached, self.reader) = (entry.position, Some(reader));
        }
        Ok(())
    }
}
