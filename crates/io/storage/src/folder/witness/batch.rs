//! What one sync of a witness writes, as a record of a segment.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_host::{Entry, LogError, LogName, PerLog, WitnessSummary, WitnessedRecord};
use tidewater_model::Position;

use crate::folder::segment::{Commit, Place, Segment, new_header, unavailable};

pub(super) const VERSION: u8 = 1;

/// What each batch begins with: the state of the disk once that batch is on it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Heading {
    pub summary: WitnessSummary,
    /// How often each log's copy has begun anew.
    pub generations: PerLog<u64>,
}

impl Heading {
    /// How far a log's copy has come. Unlike the position alone, it never falls from one batch to the next.
    pub fn progress(&self, log: LogName) -> (u64, Position) {
        (self.generations[log], self.summary.anchors[log].position)
    }
}

pub(super) type Records = PerLog<Vec<WitnessedRecord>>;

/// The batches of one segment that were durable when it was opened, still encoded.
pub(super) struct Batches {
    segment: Segment,
    next: Place,
    end: Place,
    read: std::vec::IntoIter<Entry>,
}

impl Batches {
    pub fn of(segment: Segment) -> Result<Self, LogError> {
        Ok(Self { next: segment.start(), end: segment.header()?.mark, read: Vec::new().into_iter(), segment })
    }

    /// The part of the segment that has yet to be read.
    pub fn unread(&self) -> (Place, Place) {
        (self.next, self.end)
    }
}

impl Iterator for Batches {
    type Item = Result<Entry, LogError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.read.len() == 0 && self.next < self.end {
            match self.segment.read_durable(self.next, self.end.offset) {
                Ok((entries, next)) => (self.read, self.next) = (entries.into_iter(), next),
                Err(error) => return Some(Err(error)),
            }
        }
        self.read.next().map(Ok)
    }
}

/// Makes a segment with this one batch appear whole at `path`. The trimmer's lock must be held, since there is one draft.
pub(super) fn write_alone(path: &Path, before: Position, batch: Bytes) -> Result<(), LogError> {
    let draft = path.with_file_name("draft");
    let write = || {
        fs::write(&draft, new_header(before, batch.len() as u64)).map_err(|error| unavailable(&draft, &error))?;
        match Segment::open(draft.clone(), 0)?.commit(&[batch])? {
            Commit::After(_) => fs::rename(&draft, path).map_err(|error| unavailable(&draft, &error)),
            _ => Err(LogError::Unavailable(format!("another process has locked {}", draft.display()))),
        }
    };
    // Half a draft would keep the last of a full disk.
    write().inspect_err(|_| drop(fs::remove_file(&draft)))
}

pub(super) fn encode(heading: &Heading, records: &Records) -> Bytes {
    postcard::to_stdvec(&(VERSION, heading, records)).expect("these types always serialize").into()
}

/// A batch's heading, and its records, still encoded.
pub(super) fn decode(batch: &[u8]) -> Result<(Heading, &[u8]), LogError> {
    match postcard::take_from_bytes(batch).map_err(unreadable)? {
        (VERSION, rest) => postcard::take_from_bytes(rest).map_err(unreadable),
        (version, _) => Err(unreadable(format!("it has format version {version}, and this build reads {VERSION}"))),
    }
}

pub(super) fn decode_whole(batch: &[u8]) -> Result<(Heading, Records), LogError> {
    let (heading, records) = decode(batch)?;
    Ok((heading, postcard::from_bytes(records).map_err(unreadable)?))
}

pub(super) fn unreadable(why: impl std::fmt::Display) -> LogError {
    LogError::Untrustworthy(format!("a batch on the witness's disk cannot be read: {why}"))
}
