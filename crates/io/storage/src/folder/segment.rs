//! One file of a folder log.
//!
//! ```text
//! header:  magic (8)  version (8)  position before (8)  full at (8)  mark's offset (8)  mark's position (8)  checksum (8)
//! ```
//!
//! Its [records](super::frame) follow. Numbers are little-endian. The header lies within one sector, so a power cut leaves the old one or the new one. A
//! segment whose records reach its *full at* offset takes no more. Sealing changes the last byte of the magic, which
//! nothing else writes and the checksum does not cover.
//!
//! A segment may have a *mirror*: a second file that gets every write, and is read where the first is damaged. Durability
//! rests on the first alone, so the system syncs the mirror in its own time and no append waits for it.

mod mending;

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tidewater_host::{Entry, LogError};
use tidewater_model::Position;
use tidewater_model::hash::checksum;

use super::frame::{FRAME_BYTES, encode_records, take_mended_record, take_record};
use crate::RECORD_BYTES_MAX;

const MAGIC: [u8; 8] = *b"TIDELOG\n";
const SEALED_MAGIC: [u8; 8] = *b"TIDELOG!";
const VERSION: u64 = 3;
pub(super) const HEADER_BYTES: usize = 56;
/// One read holds any whole record of a log. A witness's batch may be longer, and takes a second read.
const READ_BYTES_MAX: u64 = (FRAME_BYTES + RECORD_BYTES_MAX) as u64;
/// In a search for a record, so many lengths in a row must fit before a checksum is worth computing.
const FRAMES_FOLLOWED: u64 = 8;
/// The lock is held for microseconds. Giving up on a holder that was only slow costs a new file, and nothing else.
const LOCK_PATIENCE: Duration = Duration::from_millis(100);
const LOCK_PAUSE: Duration = Duration::from_micros(50);

/// A boundary between records: its offset in the file, and the position of the record before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub offset: u64,
    pub position: Position,
}

/// What became of some records.
pub(super) enum Commit {
    /// They are durable and visible, and follow this place.
    After(Place),
    /// They were not written, since the segment is full. It ends here.
    Full(Place),
    /// The segment is sealed. If they were written, they follow this place, and count if its end turns out to be
    /// beyond them.
    Sealed(Option<Place>),
}

pub(super) struct Header {
    before: Position,
    full_at: u64,
    /// The end of what is known to be durable.
    pub mark: Place,
    pub is_sealed: bool,
}

/// Each has its own descriptor, so its lock excludes other threads as it does other processes.
pub(super) struct Segment {
    file: File,
    mirror: Option<File>,
    path: PathBuf,
    number: u64,
    before: Position,
    full_at: u64,
    /// Whether its last sync succeeded. From then on the kernel tells this descriptor of any write that is lost.
    has_synced: AtomicBool,
    /// Only tests have another.
    sync_data: fn(&File) -> io::Result<()>,
}

impl Segment {
    pub fn open(path: PathBuf, number: u64) -> Result<Self, LogError> {
        let open = |path: &Path| File::options().read(true).write(true).open(path);
        let file = open(&path).map_err(|error| unavailable(&path, &error))?;
        let mirror = match open(&mirror_path(&path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            mirror => Some(mirror.map_err(|error| unavailable(&mirror_path(&path), &error))?),
        };
        let (has_synced, sync_data) = (AtomicBool::new(false), File::sync_data);
        let segment = Self { file, mirror, path, number, before: 0, full_at: 0, has_synced, sync_data };
        let Header { before, full_at, .. } = segment.header()?;
        Ok(Self { before, full_at, ..segment })
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn start(&self) -> Place {
        Place { offset: HEADER_BYTES as u64, position: self.before }
    }

    pub fn is_full_at(&self, place: Place) -> bool {
        place.offset >= self.full_at
    }

    pub fn is_removed(&self) -> Result<bool, LogError> {
        Ok(self.file.metadata().map_err(|error| self.unavailable(&error))?.nlink() == 0)
    }

    /// Whether its name no longer leads to this file, as after a trim, or when a copy has been put in its place.
    pub fn is_displaced(&self) -> Result<bool, LogError> {
        let own = self.file.metadata().map_err(|error| self.unavailable(&error))?;
        match std::fs::metadata(&self.path) {
            Ok(named) => Ok((named.dev(), named.ino()) != (own.dev(), own.ino())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
            Err(error) => Err(self.unavailable(&error)),
        }
    }

    /// A read without the lock can catch the header half-written. One that fails under the lock is damaged, and so is
    /// one that fails while the holder is frozen, since a process freezes only between its writes.
    pub fn header(&self) -> Result<Header, LogError> {
        self.header_in(&self.file).or_else(|_| self.locked(|| self.header_now())?.map_or_else(|| self.header_now(), Ok))
    }

    /// Some of the durable records between `from` and the offset `limit`, at least one, and the place after them.
    pub fn read_durable(&self, from: Place, limit: u64) -> Result<(Vec<Entry>, Place), LogError> {
        self.in_either_file(|file| match self.read(file, from, limit)? {
            (_, end) if end == from => {
                Err(self.untrustworthy(&format!("record {} is damaged or cut short", from.position + 1)))
            }
            records => Ok(records),
        })
    }

    /// The place after the record at `position`, somewhere between damage at `from` and `end`. The damage may have
    /// struck lengths, so every offset is tried. The next record is known by its checksum, which holds its position.
    pub fn find(&self, from: Place, position: Position, end: Place) -> Result<Option<Place>, LogError> {
        let bytes = end.offset.min(self.length()?).saturating_sub(from.offset);
        let rest = Bytes::from(self.read_at(&self.file, from.offset, bytes as usize)?);
        let after_frame = |at: usize| {
            let length = u32::from_le_bytes(*rest.get(at..)?.first_chunk()?) as usize;
            Some(at + FRAME_BYTES + length).filter(|&next| length <= RECORD_BYTES_MAX && next <= rest.len())
        };
        let frames = (end.position - position).min(FRAMES_FOLLOWED);
        let is_start = |&at: &usize| {
            (0..frames).try_fold(at, |at, _| after_frame(at)).is_some()
                && take_record(&mut rest.slice(at..), position + 1).is_some()
        };
        Ok((0..rest.len()).find(is_start).map(|at| Place { offset: from.offset + at as u64, position }))
    }

    /// Makes `payloads` durable and visible, if the segment still takes any.
    pub fn commit(&self, payloads: &[Bytes]) -> Result<Commit, LogError> {
        if self.header()?.is_sealed {
            return Ok(Commit::Sealed(None));
        }
        let Some((before, after)) = self.locked(|| self.write(payloads))? else { return self.seal(None) };
        let written = if self.is_full_at(before) { None } else { Some(before) };
        self.sync()?;
        let is_marked = self.locked(|| {
            // If the seal comes after this look, then whoever makes it finds these records whole, and keeps them.
            let header = self.header_now()?;
            if !header.is_sealed {
                let raised = encode_header(self.before, self.full_at, after.max(header.mark));
                self.write_at(&raised[MAGIC.len()..], MAGIC.len() as u64)?;
            }
            Ok(!header.is_sealed)
        })?;
        match is_marked {
            Some(true) => Ok(written.map_or(Commit::Full(before), Commit::After)),
            Some(false) | None => self.seal(written),
        }
    }

    /// Raises the mark over any whole records above it. The mark itself reaches the disk only with the next sync, so
    /// after a power cut the last acknowledged records may lie there.
    pub fn settle(&self) -> Result<Commit, LogError> {
        let Header { mark, is_sealed, .. } = self.header()?;
        if is_sealed || self.length()? != mark.offset {
            return self.commit(&[]);
        }
        Ok(if self.is_full_at(mark) { Commit::Full(mark) } else { Commit::After(mark) })
    }

    /// Makes all the whole records durable, without the lock, and returns the position of the last.
    pub fn sync_whole_records(&self) -> Result<Position, LogError> {
        let (end, _) = self.whole_records(self.header()?.mark)?;
        self.sync()?;
        Ok(end.position)
    }

    fn seal(&self, written: Option<Place>) -> Result<Commit, LogError> {
        if !self.header()?.is_sealed {
            tracing::info!("leaving {}, whose lock another process has held for too long", self.path.display());
            self.write_at(&SEALED_MAGIC, 0)?;
        }
        Ok(Commit::Sealed(written))
    }

    /// Writes after the whole records unless they fill the segment, and returns the places before and after. The lock
    /// must be held, so nothing that anyone else has written is ever touched, however long this takes.
    fn write(&self, payloads: &[Bytes]) -> Result<(Place, Place), LogError> {
        let (before, length) = self.whole_records(self.header_now()?.mark)?;
        let cut = |file: &File| file.set_len(before.offset).map_err(|error| self.unavailable(&error));
        if before.offset < length {
            // A writer died in the middle of a record.
            self.files().try_for_each(cut)?;
        } else if !self.has_synced.load(Ordering::Relaxed) {
            // A power cut may have left the mirror a record that the segment lost.
            self.mirror.iter().try_for_each(cut)?;
        }
        if self.is_full_at(before) {
            return Ok((before, before));
        }
        let frames = encode_records(before.position, payloads);
        self.write_at(&frames, before.offset)?;
        let (bytes, records) = (frames.len() as u64, payloads.len() as u64);
        Ok((before, Place { offset: before.offset + bytes, position: before.position + records }))
    }

    /// The end of the whole records, which the next sync will make durable, and the length of the file.
    ///
    /// After a failed sync the kernel may keep the pages, never write them, and call the next sync a success. So a
    /// descriptor that has had a failure, or was opened too late to hear of one, writes these records again. So does one
    /// with a mirror, which their writer may not have lived to reach.
    fn whole_records(&self, mark: Place) -> Result<(Place, u64), LogError> {
        if self.length()? < mark.offset {
            self.mend_header().and_then(|()| self.mend_records(mark))?;
        }
        let mut end = mark;
        let length = self.length()?;
        if length < end.offset {
            return Err(self.untrustworthy(&format!("it has been cut short of record {}", end.position)));
        }
        while end.offset < length {
            let (entries, next) = self.read(&self.file, end, length)?;
            if next == end {
                break;
            }
            if !self.has_synced.load(Ordering::Relaxed) || self.mirror.is_some() {
                let payloads = Vec::from_iter(entries.into_iter().map(|entry| entry.payload));
                self.write_at(&encode_records(end.position, &payloads), end.offset)?;
            }
            end = next;
        }
        Ok((end, length))
    }

    /// The whole records that one read finds between `from` and `limit`, and the place after them. Only the first is
    /// mended, since a later one may just have been cut off by the end of the read.
    fn read(&self, file: &File, from: Place, limit: u64) -> Result<(Vec<Entry>, Place), LogError> {
        let read_up_to = |bytes: u64| self.read_at(file, from.offset, (limit - from.offset).min(bytes) as usize);
        let mut buffer = read_up_to(READ_BYTES_MAX)?;
        let first_bytes = buffer.first_chunk().map_or(0, |&it| FRAME_BYTES as u64 + u64::from(u32::from_le_bytes(it)));
        if first_bytes > READ_BYTES_MAX {
            buffer = read_up_to(first_bytes.min(self.length()?))?;
        }
        let (mut rest, mut entries, mut end) = (Bytes::from(buffer), Vec::new(), from);
        let mend = |rest: &mut Bytes, position| {
            take_mended_record(rest, position).inspect(|_| self.warn_of_flipped_bit(&format!("record {position}")))
        };
        while let Some(payload) = take_record(&mut rest, end.position + 1)
            .or_else(|| if end == from { mend(&mut rest, end.position + 1) } else { None })
        {
            end = Place { offset: end.offset + (FRAME_BYTES + payload.len()) as u64, position: end.position + 1 };
            entries.push(Entry { position: end.position, payload });
        }
        Ok((entries, end))
    }

    fn header_now(&self) -> Result<Header, LogError> {
        self.in_either_file(|file| self.header_in(file))
    }

    fn header_in(&self, file: &File) -> Result<Header, LogError> {
        let mut header = self.read_at(file, 0, HEADER_BYTES)?;
        if header.len() < HEADER_BYTES {
            return Err(self.untrustworthy("it has been cut short"));
        }
        if !is_sound(&header)
            && let Some(mended) = mend_header(header.clone())
        {
            self.warn_of_flipped_bit("its header");
            header = mended;
        }
        let (magic, mut words) = header.split_at(MAGIC.len());
        let [version, before, full_at, offset, position] = std::array::from_fn(|_| words.get_u64_le());
        if is_ours(&header) && version != VERSION {
            return Err(self.untrustworthy(&format!("it has format version {version}, and this build reads {VERSION}")));
        }
        if !is_sound(&header) {
            return Err(self.untrustworthy("its header is damaged"));
        }
        Ok(Header { before, full_at, mark: Place { offset, position }, is_sealed: magic == SEALED_MAGIC })
    }

    /// What `read` finds in the segment, or else in its mirror.
    fn in_either_file<T>(&self, read: impl Fn(&File) -> Result<T, LogError>) -> Result<T, LogError> {
        read(&self.file).or_else(|error| {
            let found = self.mirror.as_ref().and_then(|mirror| read(mirror).ok()).ok_or_else(|| error.clone())?;
            warn_of_damage(&self.path, &format!("its mirror is read where it fails ({error})"));
            Ok(found)
        })
    }

    fn warn_of_flipped_bit(&self, part: &str) {
        warn_of_damage(&self.path, &format!("{part} has a flipped bit, which is put right as it is read"));
    }

    fn files(&self) -> impl Iterator<Item = &File> {
        std::iter::once(&self.file).chain(&self.mirror)
    }

    /// So many bytes, or as many as the file has.
    fn read_at(&self, file: &File, offset: u64, bytes: usize) -> Result<Vec<u8>, LogError> {
        let mut buffer = vec![0; bytes];
        let mut filled = 0;
        while filled < bytes {
            match file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(self.unavailable(&error)),
            }
        }
        buffer.truncate(filled);
        Ok(buffer)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> Result<(), LogError> {
        self.files().try_for_each(|file| file.write_all_at(bytes, offset)).map_err(|error| self.unavailable(&error))
    }

    /// A failure loses only what lies above the mark, and none of that has been acknowledged.
    fn sync(&self) -> Result<(), LogError> {
        // What the first write has cut off the mirror must not come back with the next power cut.
        let mirror = self.mirror.as_ref().filter(|_| !self.has_synced.load(Ordering::Relaxed));
        let outcome = (self.sync_data)(&self.file).and_then(|()| mirror.map_or(Ok(()), File::sync_data));
        self.has_synced.store(outcome.is_ok(), Ordering::Relaxed);
        outcome.map_err(|error| self.unavailable(&error))
    }

    fn length(&self) -> Result<u64, LogError> {
        Ok(self.file.metadata().map_err(|error| self.unavailable(&error))?.len())
    }

    /// `None` if another has kept the lock for too long.
    fn locked<T>(&self, work: impl FnOnce() -> Result<T, LogError>) -> Result<Option<T>, LogError> {
        let began = Instant::now();
        while let Err(refusal) = self.file.try_lock() {
            match refusal {
                TryLockError::Error(error) => return Err(self.unavailable(&error)),
                TryLockError::WouldBlock if began.elapsed() >= LOCK_PATIENCE => return Ok(None),
                TryLockError::WouldBlock => std::thread::sleep(LOCK_PAUSE),
            }
        }
        let outcome = work();
        self.file.unlock().map_err(|error| self.unavailable(&error))?;
        outcome.map(Some)
    }

    pub fn untrustworthy(&self, why: &str) -> LogError {
        LogError::Untrustworthy(format!("{}: {why}", self.path.display()))
    }

    fn unavailable(&self, error: &io::Error) -> LogError {
        unavailable(&self.path, error)
    }
}

/// The file is left as it is, since a reader holds no lock and someone may be putting a copy back. So the damage is met
/// again and again, and a process tells of each file once.
pub(super) fn warn_of_damage(path: &Path, what: &str) {
    static TOLD_OF: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    if TOLD_OF.lock().insert(path.into()) {
        tracing::warn!("{}: {what}; the disk may be failing", path.display());
    }
}

pub(super) fn mirror_path(segment: &Path) -> PathBuf {
    segment.with_extension("mirror")
}

pub(super) fn unavailable(path: &Path, error: &io::Error) -> LogError {
    LogError::Unavailable(format!("{}: {error}", path.display()))
}

/// The header of an empty segment that follows a position.
pub(super) fn new_header(before: Position, segment_bytes: u64) -> Vec<u8> {
    let start = Place { offset: HEADER_BYTES as u64, position: before };
    encode_header(before, start.offset + segment_bytes.max(1), start)
}

fn encode_header(before: Position, full_at: u64, mark: Place) -> Vec<u8> {
    let words = [VERSION, before, full_at, mark.offset, mark.position].map(u64::to_le_bytes).concat();
    [&MAGIC[..], &words, &checksum(0, &words).to_le_bytes()].concat()
}

/// A header as it was written, if it has one flipped bit. The two magics are four bits apart.
fn mend_header(mut header: Vec<u8>) -> Option<Vec<u8>> {
    (0..HEADER_BYTES * 8).find_map(|bit| {
        header[bit / 8] ^= 1 << (bit % 8);
        let mended = is_sound(&header).then(|| header.clone());
        header[bit / 8] ^= 1 << (bit % 8);
        mended
    })
}

fn is_sound(header: &[u8]) -> bool {
    let (words, sum) = header[MAGIC.len()..].split_at(HEADER_BYTES - MAGIC.len() - size_of::<u64>());
    is_ours(header) && sum == checksum(0, words).to_le_bytes()
}

fn is_ours(header: &[u8]) -> bool {
    header.starts_with(&MAGIC) || header.starts_with(&SEALED_MAGIC)
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    /// Fails, and dates the file so that [`sync_what_was_written_again`] can tell.
    fn fail_to_sync(file: &File) -> io::Result<()> {
        file.set_modified(SystemTime::UNIX_EPOCH)?;
        Err(io::ErrorKind::StorageFull.into())
    }

    fn sync_what_was_written_again(file: &File) -> io::Result<()> {
        assert_ne!(file.metadata()?.modified()?, SystemTime::UNIX_EPOCH, "the disk may never get the lost record");
        file.sync_data()
    }

    #[test]
    fn a_failed_sync_is_an_outage_and_its_records_are_written_again_before_they_count() {
        for is_reopened in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("segment");
            std::fs::write(&path, new_header(0, 1 << 20)).unwrap();
            let mut segment = Segment::open(path.clone(), 1).unwrap();
            segment.commit(&["first".into()]).unwrap();

            segment.sync_data = fail_to_sync;
            assert!(matches!(segment.commit(&["second".into()]), Err(LogError::Unavailable(_))));
            assert_eq!(segment.header().unwrap().mark.position, 1);

            if is_reopened {
                segment = Segment::open(path, 1).unwrap();
            }
            segment.sync_data = sync_what_was_written_again;
            segment.settle().unwrap();
            assert!(matches!(segment.commit(&["third".into()]), Ok(Commit::After(Place { position: 2, .. }))));
            let (entries, _) = segment.read_durable(segment.start(), segment.header().unwrap().mark.offset).unwrap();
            assert_eq!(Vec::from_iter(entries.into_iter().map(|entry| entry.payload)), ["first", "second", "third"]);
        }
    }
}
