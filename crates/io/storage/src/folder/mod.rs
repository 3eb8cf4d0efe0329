//! The log that an earlier release kept in a folder. It is only read, and nothing in the folder is changed.
//!
//! It is a row of [`segment`] files. Each one's header says where the one before it ends, whatever more that holds.

mod frame;
mod segment;
#[cfg(test)]
mod tests;
mod witness;

use std::path::{Path, PathBuf};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{Entry, Log, LogError, LogReader};
use tidewater_model::Position;

use crate::read_only;
use crate::tail::{self, Cursor};
use segment::Segment;
pub use witness::CoordinatorFolder;

/// How long a reader at the end waits before it looks again.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Its calls block, which a conversion can afford.
pub(crate) struct FolderLog(pub PathBuf);

/// The segments that count, in order.
fn segments(folder: &Path) -> Result<Vec<Segment>, LogError> {
    let mut numbers = segment::numbers(folder)?;
    // A writer that was frozen for long may have started a segment that others had since filled and trimmed.
    while let [first, second, ..] = numbers[..]
        && first + 1 < second
        && Segment::open(folder, first)?.newest_records()?.is_empty()
    {
        numbers.remove(0);
    }
    numbers.into_iter().map(|number| Segment::open(folder, number)).collect()
}

struct FolderCursor {
    folder: PathBuf,
    delivered: Position,
}

impl Cursor for FolderCursor {
    fn fetch(&mut self) -> Result<Vec<Entry>, LogError> {
        let (segments, wanted) = (segments(&self.folder)?, self.delivered + 1);
        let (begun, later) = segments.split_at(segments.partition_point(|segment| segment.before < wanted));
        let mut entries = match (begun.last(), later.first()) {
            (None, None) => Vec::new(),
            (None, Some(_)) => return Err(LogError::Trimmed(wanted)),
            (Some(newest), None) => newest.newest_records()?,
            (Some(segment), Some(next)) => {
                let entries = Vec::from_iter(segment.records().into_iter().take_while(|it| it.position <= next.before));
                if segment.before + (entries.len() as u64) < wanted {
                    return Err(segment.lacks(segment.before + entries.len() as u64 + 1));
                }
                entries
            }
        };
        entries.retain(|entry| entry.position >= wanted);
        match entries.last() {
            Some(last) => self.delivered = last.position,
            None => std::thread::sleep(POLL_INTERVAL),
        }
        Ok(entries)
    }
}

#[async_trait]
impl Log for FolderLog {
    async fn append(&self, _: Bytes) -> Result<Position, LogError> {
        read_only()
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        let Some(newest) = segments(&self.0)?.pop() else { return Ok(0) };
        Ok(newest.before + newest.newest_records()?.len() as u64)
    }

    /// There is one copy, so its end is never out of date.
    async fn proven_end(&self, _: Bytes) -> Result<Position, LogError> {
        self.end_hint().await
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        read_only()
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        tail::follow(FolderCursor { folder: self.0.clone(), delivered: position })
    }

    async fn trim_before(&self, _: Position) -> Result<(), LogError> {
        read_only()
    }
}
