//! Wakes a folder's readers when any process writes there, so that they need not poll.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use notify::{RecommendedWatcher, RecursiveMode, Watcher};
use parking_lot::{Condvar, Mutex};

/// How long a reader sleeps when it will be woken. No record waits for this.
const WATCHED_SLEEP: Duration = Duration::from_secs(1);
/// How long it sleeps when the system has no watches left to give.
const UNWATCHED_SLEEP: Duration = Duration::from_millis(2);

pub(super) struct FolderWatch {
    changes: Arc<(Mutex<u64>, Condvar)>,
    watcher: Option<RecommendedWatcher>,
}

impl FolderWatch {
    pub fn watch(folder: &Path) -> Self {
        let changes = Arc::new((Mutex::new(0), Condvar::new()));
        let shared = changes.clone();
        let on_event = move |event: notify::Result<notify::Event>| {
            // Readers open files themselves, and must not wake themselves by it.
            if !event.is_ok_and(|event| event.kind.is_access()) {
                *shared.0.lock() += 1;
                shared.1.notify_all();
            }
        };
        let watcher = notify::recommended_watcher(on_event)
            .and_then(|mut watcher| watcher.watch(folder, RecursiveMode::NonRecursive).map(|()| watcher))
            .inspect_err(|error| tracing::warn!("polling {}, which cannot be watched: {error}", folder.display()));
        Self { changes, watcher: watcher.ok() }
    }

    /// How many changes it has seen. Ask before looking at the folder, and no change can slip in before the wait.
    pub fn changes(&self) -> u64 {
        *self.changes.0.lock()
    }

    /// Waits a while for there to have been more than `seen` changes.
    pub fn wait_past(&self, seen: u64) {
        let limit = if self.watcher.is_some() { WATCHED_SLEEP } else { UNWATCHED_SLEEP };
        self.changes.1.wait_while_for(&mut self.changes.0.lock(), |changes| *changes == seen, limit);
    }
}
