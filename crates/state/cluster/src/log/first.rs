//! Telling a log that nobody has appended to from one that has only records of its own.

use bytes::Bytes;
use tidewater_host::{Log, LogError};
use tidewater_model::Position;

/// The first record after `position` that somebody has appended, if the log seems to have one.
pub async fn first_appended(log: &dyn Log, position: Position) -> Result<Option<Bytes>, LogError> {
    let (end, mut reader) = (log.end_hint().await?, log.read_after(position));
    for _ in position..end {
        let entry = reader.next().await?;
        if !entry.payload.is_empty() {
            return Ok(Some(entry.payload));
        }
    }
    Ok(None)
}
