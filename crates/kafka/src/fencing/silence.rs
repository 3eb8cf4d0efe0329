//! An active controller that has stopped answering a watcher.
//!
//! A thread goes on asking it, so that the watcher is free to call an election and to act on its result at once.
//! Another times a sync. Where disks are slow the silent controller is probably syncing, and an election would take longer.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread::{JoinHandle, sleep, spawn};
use std::time::{Duration, Instant};

use super::SEARCH_PAUSE;
use crate::wire::Wire;
use crate::{disk, metadata};

/// About how many syncs follow one another before a new controller has decided anything.
const ELECTION_SYNCS: u32 = 16;

/// Dropping it ends the thread, once any question that is out has come back.
pub(super) struct Silence {
    pub controller: i32,
    pub epoch: i32,
    /// When the controller last answered.
    pub heard: Instant,
    /// How long a sync of this watcher's own disk has taken since.
    sync_time: Arc<OnceLock<Duration>>,
    /// When an election was first seen to be needed.
    urgent_since: Option<Instant>,
    has_called_election: bool,
    asking: JoinHandle<()>,
    _in_use: Arc<()>,
}

impl Silence {
    pub fn begin(wire: Wire, controller: i32, address: String, epoch: i32, heard: Instant, folder: PathBuf) -> Self {
        let in_use = Arc::new(());
        let user = Arc::downgrade(&in_use);
        let asking = spawn(move || {
            while user.strong_count() > 0 && metadata::known_leader(&wire, &address).is_err() {
                sleep(SEARCH_PAUSE);
            }
        });
        let sync_time = Arc::<OnceLock<_>>::default();
        let timed = sync_time.clone();
        spawn(move || timed.set(disk::sync_time(&folder)));
        Self {
            controller,
            epoch,
            heard,
            sync_time,
            urgent_since: None,
            has_called_election: false,
            asking,
            _in_use: in_use,
        }
    }

    /// Call it while an election is needed. It says yes once, when that has been so for `delay` and the silence has
    /// lasted as long as an election would.
    pub fn is_election_due(&mut self, delay: Duration) -> bool {
        self.sync_time.get().is_some_and(|&sync| self.heard.elapsed() >= sync * ELECTION_SYNCS)
            && self.urgent_since.get_or_insert_with(Instant::now).elapsed() >= delay
            && !std::mem::replace(&mut self.has_called_election, true)
    }

    /// Whether the controller has answered again.
    pub fn is_over(&self) -> bool {
        self.asking.is_finished()
    }
}
