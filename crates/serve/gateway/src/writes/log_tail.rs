//! Reading what all gateways have logged since the last superstep. Every budget's uses meet there.

use tidewater_host::{Entry, Log, LogReader};
use tidewater_model::Position;

use crate::cluster::entries::next_entry;
use crate::refusal::Refusal;

/// A reader that is kept between looks, since more records are sure to follow, and the position that it is at.
#[derive(Default)]
pub struct LogTail(Option<(Position, Box<dyn LogReader>)>);

impl LogTail {
    pub async fn entry_after(&mut self, position: Position, log: &dyn Log) -> Result<Entry, Refusal> {
        // It is put back only if all went well.
        let usable = self.0.take().filter(|(at, _)| *at == position);
        let mut reader = usable.map_or_else(|| log.read_after(position), |(_, reader)| reader);
        let entry = next_entry(&mut *reader).await?;
        self.0 = Some((entry.position, reader));
        Ok(entry)
    }

    /// Drops the reader, unless it is past this cutoff.
    pub fn forget_until(&mut self, cutoff: Position) {
        self.0.take_if(|(position, _)| *position <= cutoff);
    }
}
