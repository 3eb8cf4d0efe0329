//! The files of a folder log, each named for the position of its first record.
//!
//! ```text
//! header:  magic (8)  version (8)  full at (8)  mark's offset (8)  mark's position (8)  checksum (8)
//! record:  length (4)  checksum of the payload, seeded with the position (8)  payload
//! ```
//!
//! Numbers are little-endian. The header lies within one sector, so a power cut leaves the old one or the new one. A
//! segment whose records reach its *full at* offset takes no more, so all processes agree where the next one starts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes};
use tidewater_host::{Entry, LogError};
use tidewater_model::Position;
use tidewater_model::hash::checksum;

use crate::RECORD_BYTES_MAX;

const MAGIC: u64 = u64::from_le_bytes(*b"TIDELOG\n");
const VERSION: u64 = 1;
const HEADER_BYTES: usize = 48;
const FRAME_BYTES: usize = 12;
/// One read always holds a whole record.
const READ_BYTES_MAX: u64 = (FRAME_BYTES + RECORD_BYTES_MAX) as u64;

/// A boundary between records: its offset in the file, and the position of the record before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub offset: u64,
    pub position: Position,
}

/// The folder.
#[derive(Clone)]
pub(super) struct Segments {
    folder: PathBuf,
    segment_bytes: u64,
}

impl Segments {
    pub fn open(folder: &Path, segment_bytes: u64) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        fs::create_dir_all(&folder)?;
        let segments = Self { folder, segment_bytes };
        if segments.firsts().map_err(io::Error::other)?.is_empty() {
            // Any of these folders may be new. One that we may not read is not ours to sync.
            segments.folder.ancestors().flat_map(File::open).try_for_each(|folder| folder.sync_all())?;
            segments.create(1)?;
        }
        Ok(segments)
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The first position of each segment, in order.
    pub fn firsts(&self) -> Result<Vec<Position>, LogError> {
        let list = || fs::read_dir(&self.folder)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>();
        let names = list().map_err(|error| unavailable(&self.folder, &error))?;
        let mut firsts: Vec<Position> =
            names.iter().filter_map(|name| name.to_str()?.strip_suffix(".log")?.parse().ok()).collect();
        firsts.retain(|&first| first > 0);
        firsts.sort_unstable();
        Ok(firsts)
    }

    pub fn segment(&self, first: Position) -> Result<Segment, LogError> {
        let path = self.path(first);
        let file = File::options().read(true).write(true).open(&path).map_err(|error| unavailable(&path, &error))?;
        let mut segment = Segment { file, path, first, full_at: 0 };
        segment.full_at = segment.header()?.0;
        Ok(segment)
    }

    pub fn newest(&self) -> Result<Segment, LogError> {
        let gone = || LogError::Untrustworthy(format!("{} has been emptied", self.folder.display()));
        self.segment(self.firsts()?.pop().ok_or_else(gone)?)
    }

    /// The newest segment, once its name is as durable as what will be written in it.
    pub fn newest_for_writing(&self) -> Result<Segment, LogError> {
        let segment = self.newest()?;
        File::open(&self.folder).and_then(|folder| folder.sync_all()).map_err(|error| segment.unavailable(&error))?;
        Ok(segment)
    }

    /// Starts the segment after the full one that ends at `position`, unless another process has.
    pub fn continue_after(&self, position: Position) -> Result<(), LogError> {
        if self.firsts()?.last().is_some_and(|&newest| newest <= position) {
            self.create(position + 1).map_err(|error| unavailable(&self.folder, &error))?;
        }
        Ok(())
    }

    pub fn trim_before(&self, position: Position) -> Result<(), LogError> {
        for pair in self.firsts()?.windows(2).take_while(|pair| pair[1] <= position) {
            match fs::remove_file(self.path(pair[0])) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(unavailable(&self.folder, &error)),
                _ => {}
            }
        }
        Ok(())
    }

    /// Makes a segment appear whole, and never over one that another process made first.
    fn create(&self, first: Position) -> io::Result<()> {
        let start = Place { offset: HEADER_BYTES as u64, position: first - 1 };
        let mut draft = tempfile::Builder::new().make_in(&self.folder, |path| File::create_new(path))?;
        draft.write_all(&encode_header(start.offset + self.segment_bytes.max(1), start))?;
        draft.as_file().sync_all()?;
        match draft.persist_noclobber(self.path(first)) {
            Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
            _ => Ok(()),
        }
    }

    fn path(&self, first: Position) -> PathBuf {
        self.folder.join(format!("{first:020}.log"))
    }
}

/// One file. Each has its own descriptor, so its lock excludes other threads as it does other processes.
pub(super) struct Segment {
    file: File,
    path: PathBuf,
    first: Position,
    full_at: u64,
}

impl Segment {
    pub fn start(&self) -> Place {
        Place { offset: HEADER_BYTES as u64, position: self.first - 1 }
    }

    pub fn is_full_at(&self, place: Place) -> bool {
        place.offset >= self.full_at
    }

    /// The end of what is known to be durable.
    pub fn mark(&self) -> Result<Place, LogError> {
        Ok(self.header()?.1)
    }

    /// Some of the records between `from` and the mark, at least one, and the place after them.
    pub fn read_durable(&self, from: Place, mark: Place) -> Result<(Vec<Entry>, Place), LogError> {
        match self.read(from, mark.offset)? {
            (_, end) if end == from => Err(self.untrustworthy(&format!("record {} is damaged", from.position + 1))),
            records => Ok(records),
        }
    }

    /// Makes `payloads` durable and visible, and returns the place before them. If the segment is full at that place,
    /// they were not written.
    pub fn commit(&self, payloads: &[Bytes]) -> Result<Place, LogError> {
        let mut frames = Vec::with_capacity(payloads.iter().map(|payload| FRAME_BYTES + payload.len()).sum());
        let (before, after) = self.locked(|| {
            let before = self.repair_tail()?;
            if self.is_full_at(before) {
                return Ok((before, before));
            }
            for (payload, position) in payloads.iter().zip(before.position + 1..) {
                frames.put_u32_le(payload.len() as u32);
                frames.put_u64_le(checksum(position, payload));
                frames.put_slice(payload);
            }
            self.file.write_all_at(&frames, before.offset).map_err(|error| self.unavailable(&error))?;
            let (bytes, records) = (frames.len() as u64, payloads.len() as u64);
            Ok((before, Place { offset: before.offset + bytes, position: before.position + records }))
        })?;
        // After a failed sync the kernel may drop the pages and call the next sync a success.
        self.file.sync_data().map_err(|error| self.untrustworthy(&format!("a sync failed: {error}")))?;
        self.locked(|| {
            let header = encode_header(self.full_at, after.max(self.header_now()?.1));
            self.file.write_all_at(&header, 0).map_err(|error| self.unavailable(&error))
        })?;
        Ok(before)
    }

    /// The mark, raised over any whole records above it. The mark itself reaches the disk only with the next sync, so
    /// after a power cut the last acknowledged records may lie there.
    pub fn settle(&self) -> Result<Place, LogError> {
        let mark = self.mark()?;
        if self.length()? == mark.offset { Ok(mark) } else { self.commit(&[]) }
    }

    /// Finds the end of the whole records, and cuts off what a dead writer left after them. The lock must be held.
    fn repair_tail(&self) -> Result<Place, LogError> {
        let (mut end, length) = (self.header_now()?.1, self.length()?);
        if length < end.offset {
            return Err(self.untrustworthy(&format!("it has been cut short of record {}", end.position)));
        }
        while end.offset < length {
            let next = self.read(end, length)?.1;
            if next == end {
                self.file.set_len(end.offset).map_err(|error| self.unavailable(&error))?;
                break;
            }
            end = next;
        }
        Ok(end)
    }

    /// The whole, undamaged records that one read finds between `from` and `limit`, and the place after them.
    fn read(&self, from: Place, limit: u64) -> Result<(Vec<Entry>, Place), LogError> {
        let mut buffer = vec![0; (limit - from.offset).min(READ_BYTES_MAX) as usize];
        self.read_exactly(&mut buffer, from.offset)?;
        let (mut rest, mut entries, mut end) = (Bytes::from(buffer), Vec::new(), from);
        while let Some(payload) = take_record(&mut rest, end.position + 1) {
            end = Place { offset: end.offset + (FRAME_BYTES + payload.len()) as u64, position: end.position + 1 };
            entries.push(Entry { position: end.position, payload });
        }
        Ok((entries, end))
    }

    /// A read without the lock can catch the header half-written. Only one that fails under the lock is damaged.
    fn header(&self) -> Result<(u64, Place), LogError> {
        self.header_now().or_else(|_| self.locked(|| self.header_now()))
    }

    fn header_now(&self) -> Result<(u64, Place), LogError> {
        let mut header = [0; HEADER_BYTES];
        self.read_exactly(&mut header, 0)?;
        let mut words = &header[..];
        let [magic, version, full_at, offset, position, sum] = std::array::from_fn(|_| words.get_u64_le());
        if magic == MAGIC && version != VERSION {
            return Err(self.untrustworthy(&format!("it has format version {version}, and this build reads {VERSION}")));
        }
        if magic != MAGIC || sum != checksum(0, &header[..HEADER_BYTES - 8]) {
            return Err(self.untrustworthy("its header is damaged"));
        }
        Ok((full_at, Place { offset, position }))
    }

    fn read_exactly(&self, buffer: &mut [u8], offset: u64) -> Result<(), LogError> {
        self.file.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => self.untrustworthy("it has been cut short"),
            _ => self.unavailable(&error),
        })
    }

    fn length(&self) -> Result<u64, LogError> {
        Ok(self.file.metadata().map_err(|error| self.unavailable(&error))?.len())
    }

    fn locked<T>(&self, work: impl FnOnce() -> Result<T, LogError>) -> Result<T, LogError> {
        self.file.lock().map_err(|error| self.unavailable(&error))?;
        let outcome = work();
        self.file.unlock().map_err(|error| self.unavailable(&error))?;
        outcome
    }

    pub fn untrustworthy(&self, why: &str) -> LogError {
        LogError::Untrustworthy(format!("{}: {why}", self.path.display()))
    }

    fn unavailable(&self, error: &io::Error) -> LogError {
        unavailable(&self.path, error)
    }
}

fn unavailable(path: &Path, error: &io::Error) -> LogError {
    LogError::Unavailable(format!("{}: {error}", path.display()))
}

fn encode_header(full_at: u64, mark: Place) -> Vec<u8> {
    let mut header = [MAGIC, VERSION, full_at, mark.offset, mark.position].map(u64::to_le_bytes).concat();
    header.put_u64_le(checksum(0, &header));
    header
}

fn take_record(bytes: &mut Bytes, position: Position) -> Option<Bytes> {
    let (length, sum) = (bytes.try_get_u32_le().ok()? as usize, bytes.try_get_u64_le().ok()?);
    let payload = (length <= bytes.len()).then(|| bytes.split_to(length))?;
    (checksum(position, &payload) == sum).then_some(payload)
}
