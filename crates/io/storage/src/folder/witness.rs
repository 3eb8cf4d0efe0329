//! A witness's disk in a folder. It is a folder log in which each record is one whole batch, so a batch takes one sync
//! and a torn one is cut off like any other record.

mod batch;
mod patches;
mod salvage;
mod trimmer;

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{KeptRecords, LogError, LogName, Room, WitnessDisk, WitnessSummary, WitnessedRecord};
use tidewater_model::Position;
use tokio::runtime::Handle;
use tokio::sync::Mutex;

use self::batch::{Batches, Heading, Records, decode, encode, unreadable};
use self::salvage::{last_sound_heading, sound_batches};
use self::trimmer::Trimmer;
use super::SEGMENT_BYTES;
use super::segment::{Segment, unavailable};
use super::segments::{Layout, Segments};
use super::writer::commit;
use crate::OpenError;
use crate::reserve::size_and_free;

const LOCK_FILE: &str = "lock";
const RECORDS_FOLDER: &str = "records";
const SET_ASIDE_PREFIX: &str = "records.old-";
/// A read ends at the first batch that brings it to this size.
const READ_BYTES: usize = 8 << 20;
/// Room is made a segment at a time, so a small disk gets small segments.
const SEGMENTS_PER_DISK_MIN: u64 = 32;

/// A witness's disk in a folder, which only one process can have open.
pub struct FolderWitnessDisk {
    copy: Arc<Mutex<OpenCopy>>,
    /// It has a lock of its own, so that no append waits for a trim.
    trimmer: Arc<Mutex<Trimmer>>,
    /// The disk's size and its free bytes, as of the end of the last turn.
    space: Arc<parking_lot::Mutex<(u64, u64)>>,
    segment_bytes: u64,
    runtime: Handle,
}

struct OpenCopy {
    dir: PathBuf,
    segments: Segments,
    awaits_first_segment: bool,
    writing: Option<Segment>,
    /// The last batch's. It is read again after a failed append, which may yet have reached the disk.
    heading: Option<Heading>,
    lock: File,
}

impl Drop for OpenCopy {
    /// Closing the file would not do: a child that is being started shares the lock until it runs its program.
    fn drop(&mut self) {
        drop(self.lock.unlock());
    }
}

impl FolderWitnessDisk {
    /// Opens the disk in `dir`, which is made if need be. `None` while another process has it.
    pub fn open(dir: &Path, runtime: &Handle) -> Result<Option<Self>, OpenError> {
        Self::with_segment_bytes(dir, SEGMENT_BYTES, runtime)
    }

    /// [`FolderWitnessDisk::open`], choosing the size at which a segment is full.
    pub fn with_segment_bytes(dir: &Path, segment_bytes: u64, runtime: &Handle) -> Result<Option<Self>, OpenError> {
        let open = || -> io::Result<Option<(OpenCopy, Layout)>> {
            let Some(lock) = lock(dir)? else { return Ok(None) };
            let share = Some(size_and_free(dir).0 / SEGMENTS_PER_DISK_MIN).filter(|&bytes| bytes > 0);
            let layout = Layout { segment_bytes: segment_bytes.min(share.unwrap_or(u64::MAX)), is_mirrored: false };
            let segments = Segments::at(&dir.join(RECORDS_FOLDER), layout)?;
            let mut copy =
                OpenCopy { dir: dir.into(), segments, awaits_first_segment: false, writing: None, heading: None, lock };
            copy.prepare().map(|()| Some((copy, layout)))
        };
        let copy = open().map_err(|error| OpenError::new(format!("the folder {}", dir.display()), error))?;
        Ok(copy.map(|(copy, layout)| Self {
            copy: Arc::new(Mutex::new(copy)),
            trimmer: Arc::default(),
            space: Arc::new(size_and_free(dir).into()),
            segment_bytes: layout.segment_bytes,
            runtime: runtime.clone(),
        }))
    }

    /// The disk's size and its free bytes, as of the last append or summary.
    pub fn size_and_free(&self) -> (u64, u64) {
        *self.space.lock()
    }

    /// Takes no more records until it is reset, through any restart, and returns what it has. Once a majority of the
    /// witnesses are sealed, their logs acknowledge nothing, and other logs can safely take their place.
    pub async fn seal(&self) -> Result<WitnessSummary, LogError> {
        self.in_turn(|copy| {
            let path = copy.seal_path();
            File::create(&path).and_then(|file| file.sync_all()).map_err(|error| unavailable(&path, &error))?;
            copy.segments.sync()?;
            Ok(copy.remaining_heading()?.summary)
        })
        .await
    }

    /// How far a damaged disk can still be read. It may have had more.
    pub async fn remains(&self) -> Result<WitnessSummary, LogError> {
        self.in_turn(|copy| Ok(copy.remaining_heading()?.summary)).await
    }

    async fn on_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, LogError> + Send + 'static,
    ) -> Result<T, LogError> {
        self.runtime.spawn_blocking(work).await.map_err(|error| LogError::Unavailable(error.to_string()))?
    }

    /// The thread keeps the turn, so calls take effect in order even if their futures are dropped.
    async fn in_turn<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut OpenCopy) -> Result<T, LogError> + Send + 'static,
    ) -> Result<T, LogError> {
        let mut copy = Arc::clone(&self.copy).lock_owned().await;
        let space = Arc::clone(&self.space);
        self.on_thread(move || {
            let outcome = work(&mut copy);
            let measured = size_and_free(&copy.dir);
            *space.lock() = measured;
            outcome
        })
        .await
    }
}

#[async_trait]
impl WitnessDisk for FolderWitnessDisk {
    async fn summary(&self) -> Result<WitnessSummary, LogError> {
        self.in_turn(|copy| Ok(copy.heading()?.summary)).await
    }

    async fn append(&self, records: Records, note: Bytes) -> Result<(), LogError> {
        self.in_turn(move |copy| copy.append(&records, note)).await
    }

    async fn read_after(&self, log: LogName, position: Position) -> Result<Vec<WitnessedRecord>, LogError> {
        let (segments, heading) = self.in_turn(|copy| Ok((copy.segments.clone(), copy.remaining_heading()?))).await?;
        if position >= heading.summary.anchors[log].position {
            return Ok(Vec::new());
        }
        let generation = heading.generations[log];
        self.on_thread(move || {
            let found = read_after(&segments, log, generation, position)?;
            patches::merge_into(found, segments.folder(), log, generation, position)
        })
        .await
    }

    async fn fill_gap(&self, log: LogName, records: Vec<WitnessedRecord>) -> Result<(), LogError> {
        let trimmer = Arc::clone(&self.trimmer).lock_owned().await;
        let (segments, heading) = self.in_turn(|copy| Ok((copy.segments.clone(), copy.heading()?))).await?;
        self.on_thread(move || {
            let _keeps_resets_out = trimmer;
            patches::write(segments.folder(), log, &heading, records)
        })
        .await
    }

    async fn keep_only(&self, kept: KeptRecords) -> Result<(), LogError> {
        let mut trimmer = Arc::clone(&self.trimmer).lock_owned().await;
        let look = |copy: &mut OpenCopy| Ok((copy.segments.clone(), copy.heading()?, copy.segments.numbers()?));
        let (segments, last, numbers) = self.in_turn(look).await?;
        self.on_thread(move || trimmer.trim(&segments, &numbers, &last, &kept)).await
    }

    fn room(&self) -> Room {
        let (size, free) = self.size_and_free();
        Room::of_disk(size, free)
    }

    fn step_bytes(&self) -> usize {
        self.segment_bytes as usize
    }

    async fn reset(&self) -> Result<(), LogError> {
        let mut trimmer = self.trimmer.lock().await;
        *trimmer = Trimmer::default();
        self.in_turn(|copy| copy.reset().map_err(|error| unavailable(&copy.dir, &error))).await
    }

    async fn delete_set_aside(&self, is_superseded: &(dyn Fn(Bytes) -> bool + Sync)) -> Result<(), LogError> {
        let dir = self.copy.lock().await.dir.clone();
        for (folder, note) in self.on_thread(move || set_aside(&dir).map_err(|error| unavailable(&dir, &error))).await?
        {
            if is_superseded(note) {
                tracing::info!("deleting {} to make room", folder.display());
                self.on_thread(move || fs::remove_dir_all(&folder).map_err(|error| unavailable(&folder, &error)))
                    .await?;
            } else {
                tracing::warn!("this disk is filling: move or delete {}, which is another cluster's", folder.display());
            }
        }
        Ok(())
    }
}

impl OpenCopy {
    fn heading(&mut self) -> Result<Heading, LogError> {
        if let Some(heading) = &self.heading {
            return Ok(heading.clone());
        }
        let folder = self.segments.folder().display();
        if matches!(self.segments.folder().try_exists(), Ok(false)) {
            return Err(LogError::Untrustworthy(format!("{folder} has been removed")));
        }
        let end = self.segments.end()?;
        let (position, heading) = last_sound_heading(&self.segments)?;
        if position != end {
            return Err(LogError::Untrustworthy(format!("the last batch in {folder} is damaged or missing")));
        }
        Ok(self.heading.insert(heading).clone())
    }

    /// The last heading, or on a damaged disk the last that can be read.
    fn remaining_heading(&mut self) -> Result<Heading, LogError> {
        self.heading().or_else(|error| {
            last_sound_heading(&self.segments).ok().filter(|(position, _)| *position > 0).map(|it| it.1).ok_or(error)
        })
    }

    /// A disk that is too full for a first segment is an empty one, so that its witness gets as far as making room.
    fn prepare(&mut self) -> io::Result<()> {
        let outcome = self.segments.prepare();
        self.awaits_first_segment = outcome.is_err();
        match outcome {
            Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                self.heading = Some(Heading::default());
                Ok(())
            }
            outcome => outcome,
        }
    }

    fn append(&mut self, records: &Records, note: Bytes) -> Result<(), LogError> {
        if self.seal_path().exists() {
            return Err(LogError::Unavailable(format!(
                "`tidewater rebuild` has replaced these logs. Give every node the new `log`, or to go on with the old \
                 logs after all, delete {}",
                self.seal_path().display()
            )));
        }
        if self.awaits_first_segment {
            self.segments.prepare().map_err(|error| unavailable(&self.dir, &error))?;
            self.awaits_first_segment = false;
        }
        let mut heading = self.heading()?;
        for log in LogName::BOTH {
            let (Some(first), Some(last)) = (records[log].first(), records[log].last()) else { continue };
            heading.generations[log] += u64::from(first.anchor.position <= heading.summary.anchors[log].position);
            heading.summary.anchors[log] = last.anchor;
        }
        heading.summary.note = note;
        self.heading = None;
        commit(&self.segments, &mut self.writing, &[encode(&heading, records)])?;
        self.heading = Some(heading);
        Ok(())
    }

    /// It lies among the records, so a reset sets it aside with them.
    fn seal_path(&self) -> PathBuf {
        self.segments.folder().join("sealed")
    }

    fn reset(&mut self) -> io::Result<()> {
        self.writing = None;
        self.heading = None;
        let records = self.dir.join(RECORDS_FOLDER);
        if records.exists() && !self.awaits_first_segment {
            let names = (1..=u32::MAX).map(|number| self.dir.join(format!("{SET_ASIDE_PREFIX}{number}")));
            let aside = names.into_iter().find(|path| !path.exists()).ok_or(io::ErrorKind::AlreadyExists)?;
            fs::rename(&records, &aside)?;
            tracing::warn!("this witness begins again; what it had is in {}, which may be deleted", aside.display());
        }
        if !self.dir.join(LOCK_FILE).exists() {
            self.lock = lock(&self.dir)?.ok_or(io::ErrorKind::ResourceBusy)?;
        }
        self.prepare()
    }
}

/// The copies that have been set aside, each with its last note that can be read.
fn set_aside(dir: &Path) -> io::Result<Vec<(PathBuf, Bytes)>> {
    let mut copies = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|it| it.strip_prefix(SET_ASIDE_PREFIX)?.parse::<u32>().ok());
        if number.is_some() {
            let segments = Segments::at(&entry.path(), Layout { segment_bytes: SEGMENT_BYTES, is_mirrored: false })?;
            let (_, heading) = last_sound_heading(&segments).map_err(io::Error::other)?;
            copies.push((entry.path(), heading.summary.note));
        }
    }
    Ok(copies)
}

/// Locks a witness's folder, which is made if need be. `None` while another process has it.
fn lock(dir: &Path) -> io::Result<Option<File>> {
    fs::create_dir_all(dir)?;
    let lock = File::options().append(true).create(true).open(dir.join(LOCK_FILE))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(None),
        outcome => Ok(outcome.map(|()| Some(lock))?),
    }
}

/// The numbers of the segments, from the last one whose first batch `is_early`, or all of them if none has such a batch.
fn segments_from_last(segments: &Segments, is_early: impl Fn(&Heading) -> bool) -> Result<Vec<u64>, LogError> {
    let mut numbers = segments.numbers()?;
    // A segment whose first batch cannot be read counts as late, so that the rest of it is not passed over.
    let begins_early = |&number: &u64| {
        let first = segments.segment(number).and_then(Batches::of).ok().and_then(|mut batches| batches.next()?.ok());
        first.is_some_and(|batch| decode(&batch.payload).is_ok_and(|(heading, _)| is_early(&heading)))
    };
    let early = numbers.partition_point(begins_early);
    Ok(numbers.split_off(early.saturating_sub(1)))
}

fn read_after(
    segments: &Segments,
    log: LogName,
    generation: u64,
    position: Position,
) -> Result<Vec<WitnessedRecord>, LogError> {
    let is_early = |heading: &Heading| heading.progress(log) <= (generation, position);
    let mut found = Vec::new();
    let mut found_bytes = 0;
    for number in segments_from_last(segments, is_early)? {
        for batch in sound_batches(segments, number) {
            let batch = batch?.payload;
            let (heading, records) = decode(&batch)?;
            if found_bytes >= READ_BYTES || heading.generations[log] > generation {
                return Ok(found);
            }
            if !is_early(&heading) {
                let mut records: Records = postcard::from_bytes(records).map_err(unreadable)?;
                found.extend(records[log].drain(..).filter(|record| record.anchor.position > position));
                found_bytes += if found.is_empty() { 0 } else { batch.len() };
            }
        }
    }
    Ok(found)
}
