//! One file of a folder log.
//!
//! ```text
//! header:  magic (8)  version (8)  position before (8)  full at (8)  mark's offset (8)  mark's position (8)  checksum (8)
//! ```
//!
//! Its [records](super::frame) follow. Numbers are little-endian. The *mark* is the end of what was known to be durable.
//! It reached the disk only with the next sync, so after a power cut acknowledged records may lie above it.
//!
//! A segment may have a *mirror*: a second file that got every write, and is read where the first is damaged.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use tidewater_host::{Entry, LogError};
use tidewater_model::Position;
use tidewater_model::hash::checksum;

use super::frame::{FRAME_BYTES, take_mended_record, take_record};

/// The second is that of a segment which was left behind with a frozen writer.
const MAGICS: [&[u8]; 2] = [b"TIDELOG\n", b"TIDELOG!"];
const VERSION: u64 = 3;
pub(super) const HEADER_BYTES: usize = 56;
const EXTENSIONS: [&str; 2] = ["log", "mirror"];

pub(super) struct Segment {
    /// Those of its file and its mirror that exist, in that order.
    files: Vec<PathBuf>,
    /// The position before its first record.
    pub before: Position,
    /// That of the last record which it must have.
    marked: Position,
}

/// The numbers of a folder's segments, in order. A folder that is not there has none.
pub(super) fn numbers(folder: &Path) -> Result<Vec<u64>, LogError> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.and_then(Iterator::collect::<io::Result<Vec<_>>>).map_err(|error| damaged(folder, error))?,
    };
    let number = |entry: &fs::DirEntry| match entry.file_name().to_str()?.split_once('.')? {
        (number, "log") => number.parse().ok(),
        // A mirror was made before its segment, which may never have followed.
        (number, "mirror") if entry.metadata().ok()?.len() > HEADER_BYTES as u64 => number.parse().ok(),
        _ => None,
    };
    let mut numbers = Vec::from_iter(entries.iter().filter_map(number));
    numbers.sort_unstable();
    numbers.dedup();
    Ok(numbers)
}

impl Segment {
    pub fn open(folder: &Path, number: u64) -> Result<Self, LogError> {
        let paths = EXTENSIONS.map(|extension| folder.join(format!("{number:020}.{extension}")));
        let files = Vec::from_iter(paths.iter().filter(|path| path.exists()).cloned());
        let header = files.iter().map(|file| read_header(file)).reduce(Result::or);
        let (before, marked) = header.unwrap_or_else(|| Err(damaged(&paths[0], "it has gone")))?;
        Ok(Self { files, before, marked })
    }

    /// Its whole records, up to the first that is not. The rest may be a write that was torn, so the caller must judge.
    pub fn records(&self) -> Vec<Entry> {
        let copies = Vec::from_iter(self.files.iter().flat_map(fs::read).map(Bytes::from));
        let (mut entries, mut offset) = (Vec::new(), HEADER_BYTES);
        for position in self.before + 1.. {
            let rests = || copies.iter().filter(|copy| copy.len() > offset).map(|copy| copy.slice(offset..));
            let whole = rests().find_map(|mut rest| take_record(&mut rest, position));
            let Some(payload) = whole.or_else(|| rests().find_map(|mut rest| take_mended_record(&mut rest, position)))
            else {
                break;
            };
            offset += FRAME_BYTES + payload.len();
            entries.push(Entry { position, payload });
        }
        entries
    }

    /// The same for the newest segment, which has all that is under its mark unless it is damaged.
    pub fn newest_records(&self) -> Result<Vec<Entry>, LogError> {
        let entries = self.records();
        let end = self.before + entries.len() as u64;
        if end < self.marked { Err(self.lacks(end + 1)) } else { Ok(entries) }
    }

    pub fn lacks(&self, position: Position) -> LogError {
        damaged(&self.files[0], format!("record {position} is damaged or missing"))
    }
}

/// The position before the first record, and that of the mark. One flipped bit is put right.
fn read_header(file: &Path) -> Result<(Position, Position), LogError> {
    let mut stored = [0; HEADER_BYTES];
    File::open(file).and_then(|mut opened| opened.read_exact(&mut stored)).map_err(|error| damaged(file, error))?;
    let flipped = (0..HEADER_BYTES * 8).map(|bit| {
        let mut header = stored;
        header[bit / 8] ^= 1 << (bit % 8);
        header
    });
    let is_sound = |header: &[u8; HEADER_BYTES]| {
        MAGICS.contains(&&header[..8]) && header[48..] == checksum(0, &header[8..48]).to_le_bytes()
    };
    let header =
        [stored].into_iter().chain(flipped).find(is_sound).ok_or_else(|| damaged(file, "its header is damaged"))?;
    let mut words = &header[8..];
    match std::array::from_fn(|_| words.get_u64_le()) {
        [VERSION, before, _full_at, _offset, marked] => Ok((before, marked)),
        [version, ..] => Err(damaged(file, format!("it has format version {version}, and this build reads {VERSION}"))),
    }
}

fn damaged(path: &Path, why: impl std::fmt::Display) -> LogError {
    LogError::Untrustworthy(format!("{}: {why}", path.display()))
}

/// A segment as the releases wrote it, with the mark after so many of its records.
#[cfg(test)]
pub(super) fn encode(before: Position, payloads: &[Bytes], marked: u64) -> Vec<u8> {
    let words = [VERSION, before, 0, 0, before + marked].map(u64::to_le_bytes).concat();
    [MAGICS[0], &words, &checksum(0, &words).to_le_bytes(), &super::frame::encode_records(before, payloads)].concat()
}
