//! Follows a folder log from segment to segment, never past the mark or the end of a sealed segment.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_host::{Entry, LogError};
use tidewater_model::Position;

use super::segment::{Commit, Place, Segment};
use super::segments::Segments;
use super::watch::FolderWatch;
use crate::tail::Cursor;

pub(super) struct FolderCursor {
    segments: Segments,
    watch: Arc<FolderWatch>,
    /// The last position that the reader has, or did not want.
    delivered: Position,
    /// The record at that position, by which a file that has taken another's place is known to go on from it.
    last_record: Option<Entry>,
    open: Option<OpenSegment>,
}

struct OpenSegment {
    segment: Segment,
    place: Place,
    /// Where it ends, if it was sealed when it was opened. The file may have more, which nobody has acknowledged.
    sealed_end: Option<Position>,
}

impl OpenSegment {
    /// Some of the next durable records, perhaps none. `None` if the reader must seek again. Damage to the
    /// records up to `unwanted` is stepped over.
    fn read(&mut self, unwanted: Position) -> Result<Option<Vec<Entry>>, LogError> {
        let header = self.segment.header()?;
        let (last, limit) = match self.sealed_end {
            Some(end) if self.place.position >= end => return Ok(None),
            Some(end) => (end, u64::MAX),
            None if header.is_sealed => return Ok(None),
            None if header.mark < self.place => {
                let last = header.mark.position;
                return Err(self.segment.untrustworthy(&format!("it has lost the records after {last}")));
            }
            None if header.mark == self.place && self.segment.is_full_at(self.place) => return Ok(None),
            None if header.mark == self.place => return Ok((!self.segment.is_displaced()?).then(Vec::new)),
            None => (header.mark.position, header.mark.offset),
        };
        let (mut entries, end) = match self.segment.read_durable(self.place, limit) {
            Err(damage @ LogError::Untrustworthy(_)) if self.place.position < unwanted => {
                let end = Place { offset: limit, position: last };
                self.place =
                    if unwanted >= last { end } else { self.segment.find(self.place, unwanted, end)?.ok_or(damage)? };
                return self.read(unwanted);
            }
            outcome => outcome?,
        };
        entries.retain(|entry| entry.position <= last);
        self.place = end;
        Ok(Some(entries))
    }
}

impl FolderCursor {
    pub fn new(segments: Segments, watch: Arc<FolderWatch>, delivered: Position) -> Self {
        Self { segments, watch, delivered, last_record: None, open: None }
    }

    /// Opens the segment that holds the next record, or will. There is none while the newest is full.
    fn seek(&self) -> Result<Option<OpenSegment>, LogError> {
        let wanted = self.delivered + 1;
        let (segment, is_newest) = self.segments.holding(wanted)?;
        let place = segment.start();
        let (end, sealed_end) = match segment.settle()? {
            Commit::Full(end) if is_newest && end.position == self.delivered => return Ok(None),
            Commit::After(end) | Commit::Full(end) => (end.position, None),
            Commit::Sealed(_) => match self.segments.end_of_sealed(&segment)? {
                Some(end) if end >= wanted => (end, Some(end)),
                // The record is in a segment that has only now been made, or a trim has taken it.
                _ => return self.seek(),
            },
        };
        if end >= wanted || (is_newest && end == self.delivered) {
            return Ok(Some(OpenSegment { segment, place, sealed_end }));
        }
        if !is_newest && end == place.position {
            // A writer that was frozen for long has started a segment that others had since filled and trimmed.
            return Err(LogError::Trimmed(wanted));
        }
        Err(segment.untrustworthy(&format!("the records after {end} are missing")))
    }

    /// The next records, or `None` at the end of the log.
    fn advance(&mut self) -> Result<Option<Vec<Entry>>, LogError> {
        loop {
            if self.open.is_none() {
                self.open = self.seek()?;
            }
            let Some(open) = &mut self.open else { return Ok(None) };
            let Some(mut entries) = open.read(self.delivered)? else {
                self.open = None;
                continue;
            };
            let Some(last) = entries.last().map(|entry| entry.position) else { return Ok(None) };
            if let Some(known) = &self.last_record
                && entries.iter().any(|entry| entry.position == known.position && entry != known)
            {
                return Err(open.segment.untrustworthy(&format!("record {} has changed", known.position)));
            }
            entries.retain(|entry| entry.position > self.delivered);
            if let Some(Entry { position, payload }) = entries.last() {
                // A copy, so as not to keep all that was read with it.
                self.last_record = Some(Entry { position: *position, payload: Bytes::copy_from_slice(payload) });
            }
            self.delivered = self.delivered.max(last);
            return Ok(Some(entries));
        }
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
