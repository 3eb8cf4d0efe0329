//! An earlier release's log, read from the disks of its stopped brokers. Nothing on them is changed.
//!
//! Kafka is not started, since it could elect an old disk and erase the others to match. The copies are compared instead.
//! An acknowledged record is on three of at most five, so wherever they differ, most have the right one. Any tail that
//! was never acknowledged is taken too, which is harmless: its writers were told "maybe".

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{Entry, Log, LogError, LogReader};
use tidewater_model::Position;

use super::batches::{self, Header, PREFIX_BYTES};
use crate::tail::{self, Cursor};
use crate::{OpenError, read_only};

/// About so much is read at once.
const STRETCH_BYTES: usize = 1 << 20;

/// One topic's only partition.
pub struct StoppedTopic {
    /// In order, with no gap.
    stretches: Arc<[Stretch]>,
    end: Position,
}

/// Sound batches that follow each other in one file.
#[derive(Clone)]
struct Stretch {
    file: Arc<Path>,
    start: u64,
    bytes: usize,
    /// Offsets, of its first record and of the one after its last.
    first: u64,
    end: u64,
}

impl StoppedTopic {
    /// Reads and compares all that these folders have, each of which is a broker's copy of the partition. It blocks.
    pub fn open(copies: &[PathBuf]) -> Result<Self, OpenError> {
        let open = |folder: &PathBuf| Replica::open(folder).map_err(|error| OpenError::new(folder.display(), error));
        let mut replicas = copies.iter().map(open).collect::<Result<Vec<_>, _>>()?;
        // One may have lost its oldest file, and one that lags may end before the others begin.
        let mut firsts = Vec::from_iter(replicas.iter().filter_map(|replica| Some(replica.next.as_ref()?.0.first)));
        firsts.sort_unstable_by(|a, b| b.cmp(a));
        let mut end = firsts.get(1).or(firsts.first()).copied().unwrap_or(0);

        let mut stretches = Vec::<Stretch>::new();
        loop {
            replicas.iter_mut().for_each(|replica| replica.skip_to(end));
            let offered = Vec::from_iter(replicas.iter().filter_map(|replica| replica.batch_at(end)));
            let support = |header: &Header| (offered.iter().filter(|it| it.0 == *header).count(), header.epoch);
            let Some((header, batch)) = offered.iter().max_by_key(|(header, _)| support(header)).copied().cloned()
            else {
                break;
            };
            // Whatever follows another record was written by a leader that the rest did not follow.
            replicas.retain(|replica| replica.batch_at(end).is_none_or(|(own, _)| *own == header));
            end = batch.end;
            match stretches.last_mut() {
                Some(last) if last.goes_on_with(&batch) => (last.bytes, last.end) = (last.bytes + batch.bytes, end),
                _ => stretches.push(batch),
            }
        }
        // A lone copy beyond a gap is that of a leader which was never followed, or has a damaged offset.
        let beyond = Vec::from_iter(replicas.iter().filter_map(|replica| replica.next.as_ref()));
        match beyond[..] {
            [(_, batch), _, ..] => {
                Err(OpenError::new(batch.file.display(), format!("no broker has a sound record at offset {end}")))
            }
            _ => Ok(Self { stretches: stretches.into(), end }),
        }
    }
}

impl Stretch {
    fn goes_on_with(&self, next: &Self) -> bool {
        self.bytes < STRETCH_BYTES && self.file == next.file && self.start + self.bytes as u64 == next.start
    }

    fn read(&self) -> io::Result<Vec<Entry>> {
        let (mut bytes, mut payloads) = (vec![0; self.bytes], Vec::new());
        File::open(&self.file)?.read_exact_at(&mut bytes, self.start)?;
        let mut bytes = Bytes::from(bytes);
        while let Some(length) = batches::length(&bytes) {
            let batch = bytes.split_to(length.min(bytes.len()));
            let offset = self.first + payloads.len() as u64;
            let read = Header::of(&batch).ok_or("has changed").and_then(|header| header.payloads(&batch));
            payloads.extend(read.map_err(|why| io::Error::other(format!("the batch at offset {offset} {why}")))?);
        }
        Ok((self.first + 1..).zip(payloads).map(|(position, payload)| Entry { position, payload }).collect())
    }
}

/// Goes through one copy's sound batches. What is damaged or cannot be read is passed over, since others have it too.
struct Replica {
    /// Those that have not been begun, the newest first.
    files: Vec<PathBuf>,
    segment: Option<Segment>,
    next: Option<(Header, Stretch)>,
}

impl Replica {
    fn open(folder: &Path) -> io::Result<Self> {
        let mut files = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        files.retain(|file| file.extension().is_some_and(|it| it == "log"));
        files.sort_unstable_by(|a, b| b.cmp(a));
        let mut replica = Self { files, segment: None, next: None };
        replica.advance();
        Ok(replica)
    }

    fn batch_at(&self, offset: u64) -> Option<&(Header, Stretch)> {
        self.next.as_ref().filter(|(header, _)| header.first == offset)
    }

    fn skip_to(&mut self, offset: u64) {
        while self.next.as_ref().is_some_and(|(header, _)| header.first < offset) {
            self.advance();
        }
    }

    fn advance(&mut self) {
        loop {
            self.next = self.segment.as_mut().and_then(Segment::next_sound);
            if self.next.is_some() {
                return;
            }
            let Some(file) = self.files.pop() else { return };
            self.segment = Segment::open(&file).inspect_err(|error| tracing::warn!("{}: {error}", file.display())).ok();
        }
    }
}

struct Segment {
    path: Arc<Path>,
    reader: io::Take<BufReader<File>>,
    read: u64,
}

impl Segment {
    fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        Ok(Self { path: path.into(), reader: BufReader::with_capacity(STRETCH_BYTES, file).take(length), read: 0 })
    }

    fn next_sound(&mut self) -> Option<(Header, Stretch)> {
        loop {
            let mut batch = vec![0; PREFIX_BYTES];
            self.reader.read_exact(&mut batch).ok()?;
            let bytes = batches::length(&batch).filter(|&it| (it - PREFIX_BYTES) as u64 <= self.reader.limit())?;
            batch.resize(bytes, 0);
            self.reader.read_exact(&mut batch[PREFIX_BYTES..]).ok()?;
            let start = self.read;
            self.read += bytes as u64;
            if let Some(header @ Header { first, count, .. }) = Header::of(&batch) {
                let end = first.saturating_add(count);
                return Some((header, Stretch { file: Arc::clone(&self.path), start, bytes, first, end }));
            }
        }
    }
}

struct StoppedCursor {
    stretches: Arc<[Stretch]>,
    delivered: Position,
}

impl Cursor for StoppedCursor {
    fn fetch(&mut self) -> Result<Vec<Entry>, LogError> {
        let Some(stretch) = self.stretches.get(self.stretches.partition_point(|it| it.end <= self.delivered)) else {
            std::thread::sleep(Duration::from_secs(1));
            return Ok(Vec::new());
        };
        if stretch.first > self.delivered {
            return Err(LogError::Trimmed(self.delivered + 1));
        }
        let unreadable = |error| LogError::Untrustworthy(format!("{}: {error}", stretch.file.display()));
        let mut entries = stretch.read().map_err(unreadable)?;
        entries.retain(|entry| entry.position > self.delivered);
        self.delivered = stretch.end;
        Ok(entries)
    }
}

#[async_trait]
impl Log for StoppedTopic {
    async fn append(&self, _: Bytes) -> Result<Position, LogError> {
        read_only()
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        Ok(self.end)
    }

    async fn proven_end(&self, _: Bytes) -> Result<Position, LogError> {
        Ok(self.end)
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        read_only()
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        tail::follow(StoppedCursor { stretches: Arc::clone(&self.stretches), delivered: position })
    }

    async fn trim_before(&self, _: Position) -> Result<(), LogError> {
        read_only()
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    /// Each digit is a record, and names the epoch in which it was written. A dot is one that the copy lacks, a `!` one
    /// that is damaged, and a `/` begins a new file. The outcome is written in the same way.
    fn read(copies: &[&str]) -> Result<String, OpenError> {
        let top = tempfile::tempdir().unwrap();
        let write = |(number, copy): (usize, &&str)| {
            let (folder, mut offset) = (top.path().join(number.to_string()), 0);
            fs::create_dir(&folder).unwrap();
            for file in copy.split('/') {
                let (path, mut bytes) = (folder.join(format!("{offset:020}.log")), Vec::new());
                for record in file.chars() {
                    let mut batch = batches::encode(offset, record as i32, &[&record.to_string()]);
                    *batch.last_mut().unwrap() ^= u8::from(record == '!');
                    bytes.extend(batch.iter().filter(|_| record != '.'));
                    offset += 1;
                }
                // A crash has torn the last write.
                fs::write(path, [&bytes[..], &batches::encode(offset, 0, &["torn"])[..40]].concat()).unwrap();
            }
            folder
        };
        let log = StoppedTopic::open(&Vec::from_iter(copies.iter().enumerate().map(write)))?;
        let record = |position| match block_on(log.read_after(position).next()) {
            Ok(entry) if entry.position == position + 1 => entry.payload[0] as char,
            Err(LogError::Trimmed(_)) => '.',
            outcome => panic!("{outcome:?}"),
        };
        Ok((0..log.end).map(record).collect())
    }

    #[test]
    fn no_old_empty_or_damaged_disk_and_no_deposed_leader_hides_an_acknowledged_record() {
        for (copies, log) in [
            (&["1", "11/22", "1122", ""][..], "1122"),
            (&["111111", "1122", "112", "112"], "1122"),
            (&["1113", "1113", "1122", "1122", "112"], "1122"),
            (&["112", "111", "111", "1"], "111"),
            (&["111", "112"], "112"),
            (&["1!1/1", "!111", "11!1"], "1111"),
            (&["../11", "1111", "1111"], "1111"),
            (&["1", "../11", "../11", "./111"], "..11"),
            (&["", ""], ""),
        ] {
            assert_eq!(read(copies).unwrap(), log, "{copies:?}");
        }
    }

    #[test]
    fn a_record_that_every_copy_has_lost_is_not_taken_for_the_end() {
        assert!(read(&["1!1", "1!1", "1"]).unwrap_err().to_string().contains("a sound record at offset 1"));
    }
}
