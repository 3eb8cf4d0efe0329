//! Tells which segments of a log are being read. A reader that meets a damaged record asks for it again and again, so
//! the scrubber looks there first.

use std::path::{Path, PathBuf};

/// The files in these folders that are read while `wait` runs. If the system will not tell, there are none.
#[cfg(target_os = "linux")]
pub(super) fn files_read<'a>(folders: impl Iterator<Item = &'a Path>, wait: impl FnOnce()) -> Vec<PathBuf> {
    use std::collections::BTreeMap;
    use std::mem::MaybeUninit;

    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

    let queue = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).ok();
    let watch = |folder| Some((inotify::add_watch(queue.as_ref()?, folder, WatchFlags::ACCESS).ok()?, folder));
    let watches = BTreeMap::<i32, &Path>::from_iter(folders.filter_map(watch));
    wait();
    let Some(queue) = &queue else { return Vec::new() };
    // Or busy readers could keep the queue from ever being empty.
    watches.keys().for_each(|&watch| _ = inotify::remove_watch(queue, watch));
    let (mut buffer, mut files) = ([MaybeUninit::uninit(); 4096], Vec::new());
    let mut events = inotify::Reader::new(queue, &mut buffer);
    while let Ok(event) = events.next() {
        let name = event.file_name().and_then(|name| name.to_str().ok());
        files.extend(watches.get(&event.wd()).zip(name).map(|(folder, name)| folder.join(name)));
    }
    files.sort();
    files.dedup();
    files
}

/// Other systems do not tell.
#[cfg(not(target_os = "linux"))]
pub(super) fn files_read<'a>(_folders: impl Iterator<Item = &'a Path>, wait: impl FnOnce()) -> Vec<PathBuf> {
    wait();
    Vec::new()
}
