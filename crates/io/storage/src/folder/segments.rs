//! The row of segments in a folder. They are numbered from 1, and each one's header says where the one before it ends.
//!
//! A file can be created only once under a name, so all processes agree on that end without any lock.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewater_host::LogError;
use tidewater_model::Position;

use super::segment::{Commit, HEADER_BYTES, Segment, mirror_path, new_header, unavailable};

/// Time for a write that was under way to reach the mirror, and for whoever is replacing both files to finish.
const RESTORE_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(super) struct Segments {
    folder: PathBuf,
    layout: Layout,
}

/// What the segments that this process starts are like.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    pub segment_bytes: u64,
    pub is_mirrored: bool,
}

/// What a search for a position came to.
#[derive(Default)]
struct Search {
    /// The last segment that is known to start before it.
    found: Option<Segment>,
    /// Why the one after that could not be opened. It may start before the position too.
    unreadable_next: Option<LogError>,
}

impl Segments {
    pub fn open(folder: &Path, layout: Layout) -> io::Result<Self> {
        let segments = Self::at(folder, layout)?;
        segments.prepare().map(|()| segments)
    }

    /// Unlike [`open`](Self::open), it writes nothing.
    pub fn at(folder: &Path, layout: Layout) -> io::Result<Self> {
        Ok(Self { folder: std::path::absolute(folder)?, layout })
    }

    /// Makes the folder and a first segment, if need be.
    pub fn prepare(&self) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        if self.layout.is_mirrored {
            self.mend()?;
        }
        if self.numbers().map_err(io::Error::other)?.is_empty() {
            // Any of these folders may be new. One that we may not read is not ours to sync.
            self.folder.ancestors().flat_map(File::open).try_for_each(|folder| folder.sync_all())?;
            self.create(1, 0)?;
        }
        Ok(())
    }

    /// Makes each segment and its mirror whole again. What cannot be mended is reported by whoever needs it.
    fn mend(&self) -> io::Result<()> {
        let [firsts, mirrors] = [".log", ".mirror"].map(|suffix| self.numbers_of(suffix).map_err(io::Error::other));
        let numbers = BTreeSet::from_iter(firsts?.into_iter().chain(mirrors?));
        for &number in &numbers {
            let (first, mirror) = (self.path(number), mirror_path(&self.path(number)));
            // A mirror is made before its segment, and trimmed before it too.
            let restored = if !first.exists() {
                self.restore(&mirror, &first)
            } else if !mirror.exists() && numbers.last() == Some(&number) {
                self.restore(&first, &mirror)
            } else {
                Ok(())
            };
            let mended =
                restored.map_err(|error| unavailable(&first, &error)).and_then(|()| self.segment(number)?.mend());
            _ = mended.inspect_err(|error| tracing::debug!("a segment is not mended: {error}"));
        }
        Ok(())
    }

    /// Puts a copy of a file in the place of its `missing` twin, if it has any record.
    fn restore(&self, twin: &Path, missing: &Path) -> io::Result<()> {
        let bytes = fs::read(twin)?;
        if bytes.len() <= HEADER_BYTES {
            return Ok(());
        }
        tracing::warn!("{} is missing, and is copied from {}", missing.display(), twin.display());
        self.create_file(missing, &bytes)
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The last segment that starts before a position, and whether it is the newest.
    pub fn holding(&self, position: Position) -> Result<(Segment, bool), LogError> {
        let numbers = self.numbers_with_newest()?;
        let newest = *numbers.last().ok_or_else(|| self.emptied())?;
        let Search { found, unreadable_next } = self.search(&numbers, position);
        if let Some(error) = unreadable_next
            && !found.as_ref().is_some_and(|segment| segment.header().is_ok_and(|it| it.mark.position >= position))
        {
            return Err(error);
        }
        let segment = found.ok_or(LogError::Trimmed(position))?;
        let is_newest = segment.number() == newest;
        Ok((segment, is_newest))
    }

    /// It steps over segments that cannot be opened, since nobody may need their records any more.
    fn search(&self, numbers: &[u64], position: Position) -> Search {
        let (mut begun, mut later, mut search) = (0, numbers.len(), Search::default());
        while begun < later {
            let (middle, mut failure) = (begun.midpoint(later), None);
            let readable = (middle..later).find_map(|index| {
                let opened = self.segment(numbers[index]).map_err(|error| _ = failure.get_or_insert(error));
                Some((index, opened.ok()?))
            });
            match readable.filter(|(_, segment)| segment.start().position < position) {
                Some((index, segment)) => (begun, search.found) = (index + 1, Some(segment)),
                None => (later, search.unreadable_next) = (middle, failure),
            }
        }
        search
    }

    /// The newest segment, once its name is as durable as what will be written in it.
    pub fn newest_for_writing(&self) -> Result<Segment, LogError> {
        let segment = self.newest()?;
        self.sync()?;
        Ok(segment)
    }

    /// The position of the last durable record.
    pub fn end(&self) -> Result<Position, LogError> {
        loop {
            let segment = self.newest()?;
            match segment.settle()? {
                Commit::After(end) | Commit::Full(end) => return Ok(end.position),
                Commit::Sealed(_) => self.end_of_sealed(&segment).map(drop)?,
            }
        }
    }

    /// Fails if the disk is full. Some file systems give no figures, and some keep room for the superuser, so one that
    /// says that it has none is tried.
    pub fn ensure_room(&self) -> Result<(), LogError> {
        if rustix::fs::statvfs(&self.folder).is_ok_and(|disk| disk.f_bavail > 0) {
            return Ok(());
        }
        let trial = tempfile::tempfile_in(&self.folder).and_then(|mut file| file.write_all(&[1; 4096]));
        trial.map_err(|error| unavailable(&self.folder, &error))
    }

    /// Starts the segment after one that ends at `position`, unless another process has.
    pub fn continue_after(&self, segment: &Segment, position: Position) -> Result<(), LogError> {
        if self.is_newest(segment)? {
            self.create(segment.number() + 1, position).map_err(|error| unavailable(&self.folder, &error))?;
        }
        Ok(())
    }

    /// Where a sealed segment ends, which this decides if nobody has. It is unknown once a trim has taken the segment.
    ///
    /// Whatever was whole in the file when it was sealed lies before that end.
    pub fn end_of_sealed(&self, sealed: &Segment) -> Result<Option<Position>, LogError> {
        if self.is_newest(sealed)? {
            self.continue_after(sealed, sealed.sync_whole_records()?)?;
        }
        let next = sealed.number() + 1;
        let successor = if self.numbers()?.contains(&next) { Some(self.segment(next)?) } else { None };
        // Trims go in order, so until this one is taken, the file after it is the one that was first made.
        if sealed.is_removed()? {
            return Ok(None);
        }
        let successor = successor.ok_or_else(|| sealed.untrustworthy("the segment after it is missing"))?;
        self.sync()?;
        Ok(Some(successor.start().position))
    }

    pub fn trim_before(&self, position: Position) -> Result<(), LogError> {
        let numbers = self.numbers()?;
        // One that cannot be opened goes once a later one shows that it has ended.
        let readable = numbers.iter().filter_map(|&number| self.segment(number).ok());
        let Some(first_kept) = readable.take_while(|it| it.start().position < position).last() else { return Ok(()) };
        let trimmed = numbers.iter().take_while(|&&number| number < first_kept.number());
        for path in trimmed.flat_map(|&number| [mirror_path(&self.path(number)), self.path(number)]) {
            match fs::remove_file(path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(unavailable(&self.folder, &error)),
                _ => {}
            }
        }
        Ok(())
    }

    /// In order.
    pub fn numbers(&self) -> Result<Vec<u64>, LogError> {
        self.numbers_of(".log")
    }

    /// The same, once the newest segment has been copied from its mirror, if it has been deleted while in use.
    fn numbers_with_newest(&self) -> Result<Vec<u64>, LogError> {
        let numbers = self.numbers()?;
        let mirrored = if self.layout.is_mirrored { self.numbers_of(".mirror")?.pop() } else { None };
        let Some(first) = mirrored.filter(|it| Some(it) > numbers.last()).map(|it| self.path(it)) else {
            return Ok(numbers);
        };
        if fs::metadata(mirror_path(&first)).is_ok_and(|mirror| mirror.len() > HEADER_BYTES as u64) {
            std::thread::sleep(RESTORE_DELAY);
        }
        if !first.exists() {
            // What is still missing is reported by whoever needs it.
            drop(self.restore(&mirror_path(&first), &first));
        }
        self.numbers()
    }

    fn numbers_of(&self, suffix: &str) -> Result<Vec<u64>, LogError> {
        let list = || fs::read_dir(&self.folder)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>();
        let names = list().map_err(|error| unavailable(&self.folder, &error))?;
        let mut numbers: Vec<u64> =
            names.iter().filter_map(|name| name.to_str()?.strip_suffix(suffix)?.parse().ok()).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn segment(&self, number: u64) -> Result<Segment, LogError> {
        Segment::open(self.path(number), number)
    }

    fn newest(&self) -> Result<Segment, LogError> {
        self.segment(self.numbers_with_newest()?.pop().ok_or_else(|| self.emptied())?)
    }

    /// No trim takes the newest segment.
    fn emptied(&self) -> LogError {
        LogError::Untrustworthy(format!("{} has been emptied", self.folder.display()))
    }

    fn is_newest(&self, segment: &Segment) -> Result<bool, LogError> {
        Ok(self.numbers()?.last().is_some_and(|&newest| newest <= segment.number()))
    }

    /// The mirror comes first, so that whoever opens the segment finds it.
    fn create(&self, number: u64, after: Position) -> io::Result<()> {
        let header = new_header(after, self.layout.segment_bytes);
        if self.layout.is_mirrored {
            self.create_file(&mirror_path(&self.path(number)), &header)?;
        }
        self.create_file(&self.path(number), &header)
    }

    /// Makes a file appear whole, and never over one that another process made first.
    fn create_file(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let mut draft = tempfile::Builder::new().make_in(&self.folder, |path| File::create_new(path))?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        match draft.persist_noclobber(path) {
            Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
            _ => Ok(()),
        }
    }

    pub fn sync(&self) -> Result<(), LogError> {
        File::open(&self.folder).and_then(|folder| folder.sync_all()).map_err(|error| unavailable(&self.folder, &error))
    }

    pub fn path(&self, number: u64) -> PathBuf {
        self.folder.join(format!("{number:020}.log"))
    }
}
