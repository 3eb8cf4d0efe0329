//! A log's files. Each *segment* is a run of frames, named by its first position. The *summary* has the vote, and what
//! the committed frames add up to, so a start reads only the frames after those.
//!
//! The summary has two files, which are overwritten in turn. So a torn write leaves the other, and a full disk can vote.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_host::LogName;
use tidewater_model::Position;
use tidewater_model::format::{Format, FormatError};

use crate::frame::Marker;
use crate::rules::{Point, Standing};

/// Its version is that of the frames too.
const SUMMARY: Format = Format { name: "summary of a log", tag: *b"TWqs", version: 1 };
pub const NOTE: Format = Format { name: "voter's note", tag: *b"TWqn", version: 1 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub first: Position,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub lineage: u64,
    /// Raised each time that it is written.
    pub sequence: u64,
    pub seat: usize,
    /// The start that the log's first marker names, or 0 while that is unknown. Logs of two origins never mix.
    pub origin: u64,
    /// The standing in which the voter would start, without a note.
    pub standing: Standing,
    pub term: u64,
    /// Raft's id of the candidate, or 0.
    pub vote: u64,
    /// A client has allowed the records before this to be deleted. It is never inferred from what a disk lacks.
    pub trim: Position,
    /// The last entry that has been deleted.
    pub base: Point,
    /// The last entry that is both committed and synced here.
    pub settled: Position,
    /// The first entry of each term, after `base`.
    pub terms: Vec<Point>,
    /// Each seat's last committed marker.
    pub markers: Vec<Marker>,
    pub segments: Vec<Segment>,
}

impl Summary {
    pub fn new(seat: usize, seats: usize, standing: Standing) -> Self {
        Self {
            lineage: 0,
            sequence: 0,
            seat,
            origin: 0,
            standing,
            term: 0,
            vote: 0,
            trim: 0,
            base: Point::default(),
            settled: 0,
            terms: Vec::new(),
            markers: vec![Marker::default(); seats],
            segments: Vec::new(),
        }
    }

    /// With its length in front, since it may be written over a longer one.
    pub fn encode(&self) -> Bytes {
        let sealed = SUMMARY.encode(self);
        [&(sealed.len() as u32).to_le_bytes()[..], &sealed].concat().into()
    }

    pub fn decode(file: &[u8]) -> Result<Self, FormatError> {
        let sealed =
            file.split_first_chunk().and_then(|(length, rest)| rest.get(..u32::from_le_bytes(*length) as usize));
        SUMMARY.decode(sealed.unwrap_or_default())
    }
}

pub fn log_name(log: LogName) -> &'static str {
    match log {
        LogName::Updates => "updates",
        LogName::Control => "control",
    }
}

pub fn summary_name(log: LogName, sequence: u64) -> String {
    format!("{}-{}.summary", log_name(log), sequence % 2)
}

pub fn segment_name(log: LogName, first: Position) -> String {
    format!("{}-{first:020}.segment", log_name(log))
}

/// The first position of the segment that has this name.
pub fn parse_segment_name(log: LogName, name: &str) -> Option<Position> {
    let first = name.strip_prefix(log_name(log))?.strip_prefix('-')?.strip_suffix(".segment")?.parse().ok()?;
    (segment_name(log, first) == name).then_some(first)
}
