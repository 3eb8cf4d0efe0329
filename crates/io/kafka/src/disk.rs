//! Finds out whether a disk is full or slow. Kafka shows the one as it shows damage, and the other as a lost controller.

use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

/// Two of a follower's largest fetches. With less to spare, Kafka may have run out since the disk was last looked at.
const ROOM_BYTES_MIN: u64 = 16 << 20;

/// Whether the disk of a folder says that it is full, or all but. Some file systems give no figures.
pub(crate) fn is_short(folder: &Path) -> bool {
    let figures = rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_blocks > 0);
    figures.is_some_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) < ROOM_BYTES_MIN)
}

/// The same, with a trial write for what the figures miss, such as a quota.
pub(crate) fn is_full(folder: &Path) -> bool {
    let trial = || tempfile::tempfile_in(folder)?.write_all(&[1; 4096]);
    is_short(folder) || trial().is_err_and(|error| is_for_lack_of_room(&error))
}

pub(crate) fn is_for_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Times one sync, whether or not that succeeds.
pub(crate) fn sync_time(folder: &Path) -> Duration {
    let began = Instant::now();
    drop(tempfile::tempfile_in(folder).and_then(|mut file| file.write_all(&[1]).and_then(|()| file.sync_all())));
    began.elapsed()
}
