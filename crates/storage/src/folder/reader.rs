//! Follows a folder log from segment to segment, never past the mark.

use std::sync::Arc;

use tidewater_host::{Entry, LogError};
use tidewater_model::Position;

use super::segment::{Place, Segment, Segments};
use super::watch::FolderWatch;
use crate::tail::Cursor;

pub(super) struct FolderCursor {
    segments: Segments,
    watch: Arc<FolderWatch>,
    /// The last position that the reader has, or did not want.
    delivered: Position,
    open: Option<(Segment, Place)>,
}

impl FolderCursor {
    pub fn new(segments: Segments, watch: Arc<FolderWatch>, delivered: Position) -> Self {
        Self { segments, watch, delivered, open: None }
    }

    /// Opens the segment that holds the next record, or will. There is none while the newest is full.
    fn seek(&self) -> Result<Option<Segment>, LogError> {
        let wanted = self.delivered + 1;
        let firsts = self.segments.firsts()?;
        let begun = firsts.partition_point(|&first| first <= wanted);
        let segment = self.segments.segment(*firsts[..begun].last().ok_or(LogError::Trimmed(wanted))?)?;
        let end = segment.settle()?;
        let is_newest = begun == firsts.len();
        if is_newest && end.position == self.delivered {
            return Ok((!segment.is_full_at(end)).then_some(segment));
        }
        if end.position >= wanted {
            return Ok(Some(segment));
        }
        if !is_newest && end == segment.start() {
            // A writer that was frozen for long has started a segment that others had since filled and trimmed.
            return Err(LogError::Trimmed(wanted));
        }
        Err(segment.untrustworthy(&format!("the records after {} are missing", end.position)))
    }

    /// The next records, or `None` at the end of the log.
    fn advance(&mut self) -> Result<Option<Vec<Entry>>, LogError> {
        if self.open.as_ref().is_none_or(|(segment, place)| segment.is_full_at(*place) && segment.mark() == Ok(*place))
        {
            self.open = self.seek()?.map(|segment| {
                let start = segment.start();
                (segment, start)
            });
        }
        let Some((segment, place)) = &mut self.open else { return Ok(None) };
        let mark = segment.mark()?;
        if mark < *place {
            return Err(segment.untrustworthy(&format!("it has lost the records after {}", mark.position)));
        }
        if mark == *place {
            return Ok(None);
        }
        let (mut entries, end) = segment.read_durable(*place, mark)?;
        entries.retain(|entry| entry.position > self.delivered);
        *place = end;
        self.delivered = self.delivered.max(end.position);
        Ok(Some(entries))
    }
}

impl Cursor for FolderCursor {
    fn fetch(&mut self) -> Result<Vec<Entry>, LogError> {
        let seen = self.watch.changes();
        Ok(self.advance()?.unwrap_or_else(|| {
            self.watch.wait_past(seen);
            Vec::new()
        }))
    }
}
