//! A log in a folder, shared by the processes of one machine with no server between them.
//!
//! The log is a row of [`segment`] files. A writer appends in three steps: it copies its records to the end of the
//! newest segment, syncs the file, and raises the *mark* in the segment's header. Readers stop at the mark, so they see
//! only durable records. The first and last steps hold a file lock for some microseconds; the sync holds nothing, so a
//! writer that is frozen there delays nobody, and the next writer's sync and mark cover its records too.
//!
//! A writer can still be frozen while it holds the lock. Whoever has waited a moment for it then *seals* the segment,
//! which needs no lock, and starts the next one after the last whole record. Every writer looks for the seal after it
//! has written, and acknowledges only what lies before that end. So a holder that thaws writes where nobody reads.
//!
//! The mark also tells accidents from damage. A broken record above it was never acknowledged and is cut off. A broken
//! record below it was, and the log says that it cannot be trusted. One flipped bit does not break a record or a header.

mod frame;
mod reader;
mod segment;
mod segments;
mod watch;
mod witness;
mod writer;

use std::path::Path;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{Log, LogError, LogReader};
use tidewater_model::Position;
use tokio::runtime::Handle;

use crate::{OpenError, check_size, in_time, on_thread, tail};
use reader::FolderCursor;
use segments::{Layout, Segments};
use watch::FolderWatch;
pub use witness::CoordinatorFolder;
use writer::Writer;

/// A seek scans at most this much, and a trim frees this much at a time.
const SEGMENT_BYTES: u64 = 32 << 20;

/// A log in a folder. It is durable, but it is one copy.
///
/// ```
/// use tidewater_host::Log;
/// use tidewater_storage::FolderLog;
///
/// # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// let folder = tempfile::tempdir()?;
/// let log = FolderLog::open(folder.path(), &tokio::runtime::Handle::current())?;
/// assert_eq!(log.append("first".into()).await?, 1);
/// assert_eq!(log.append("second".into()).await?, 2);
/// assert_eq!(log.read_after(1).next().await?.payload, "second");
/// # Ok(()) }
/// ```
pub struct FolderLog {
    segments: Segments,
    runtime: Handle,
    writer: OnceLock<Writer>,
    watch: OnceLock<Arc<FolderWatch>>,
}

impl FolderLog {
    /// Opens the log in `folder`, which is made if need be.
    pub fn open(folder: &Path, runtime: &Handle) -> Result<Self, OpenError> {
        Self::with_segment_bytes(folder, SEGMENT_BYTES, runtime)
    }

    /// [`FolderLog::open`], choosing the size at which the segments that this process starts are full.
    pub fn with_segment_bytes(folder: &Path, segment_bytes: u64, runtime: &Handle) -> Result<Self, OpenError> {
        Self::with_layout(folder, Layout { segment_bytes, is_mirrored: false }, runtime)
    }

    /// [`FolderLog::open`], with a second file for each new segment, which is read where the first is damaged.
    pub fn mirrored(folder: &Path, runtime: &Handle) -> Result<Self, OpenError> {
        Self::with_layout(folder, Layout { segment_bytes: SEGMENT_BYTES, is_mirrored: true }, runtime)
    }

    fn with_layout(folder: &Path, layout: Layout, runtime: &Handle) -> Result<Self, OpenError> {
        let segments = Segments::open(folder, layout)
            .map_err(|error| OpenError::new(format!("the log in {}", folder.display()), error))?;
        Ok(Self { segments, runtime: runtime.clone(), writer: OnceLock::new(), watch: OnceLock::new() })
    }
}

#[async_trait]
impl Log for FolderLog {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        check_size(&payload)?;
        let writer = self.writer.get_or_init(|| Writer::start(self.segments.clone()));
        in_time(&self.runtime, writer.append(payload)).await
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        let segments = self.segments.clone();
        on_thread(&self.runtime, move || segments.end()).await
    }

    /// There is one copy, so its end is never out of date. This works on a full disk too.
    async fn proven_end(&self, _filler: Bytes) -> Result<Position, LogError> {
        self.end_hint().await
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        let segments = self.segments.clone();
        on_thread(&self.runtime, move || segments.ensure_room()).await
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        let watch = self.watch.get_or_init(|| Arc::new(FolderWatch::watch(self.segments.folder())));
        tail::follow(FolderCursor::new(self.segments.clone(), watch.clone(), position))
    }

    async fn trim_before(&self, position: Position) -> Result<(), LogError> {
        let segments = self.segments.clone();
        on_thread(&self.runtime, move || segments.trim_before(position)).await
    }
}
