//! An active controller that has stopped answering a watcher.
//!
//! A thread goes on asking it, so that the watcher is free to call an election and to act on its result at once.

use std::sync::Arc;
use std::thread::{JoinHandle, sleep, spawn};
use std::time::{Duration, Instant};

use super::SEARCH_PAUSE;
use crate::metadata;
use crate::wire::Wire;

/// Dropping it ends the thread, once any question that is out has come back.
pub(super) struct Silence {
    pub controller: i32,
    pub epoch: i32,
    /// When a broker was first seen to need fencing.
    urgent_since: Option<Instant>,
    has_called_election: bool,
    asking: JoinHandle<()>,
    _in_use: Arc<()>,
}

impl Silence {
    pub fn begin(wire: Wire, controller: i32, address: String, epoch: i32) -> Self {
        let in_use = Arc::new(());
        let user = Arc::downgrade(&in_use);
        let asking = spawn(move || {
            while user.strong_count() > 0 && metadata::known_leader(&wire, &address).is_err() {
                sleep(SEARCH_PAUSE);
            }
        });
        Self { controller, epoch, urgent_since: None, has_called_election: false, asking, _in_use: in_use }
    }

    /// Call it while a broker needs fencing. It says yes once, when that has been so for `delay`.
    pub fn is_election_due(&mut self, delay: Duration) -> bool {
        self.urgent_since.get_or_insert_with(Instant::now).elapsed() >= delay
            && !std::mem::replace(&mut self.has_called_election, true)
    }

    /// Whether the controller has answered again.
    pub fn is_over(&self) -> bool {
        self.asking.is_finished()
    }
}
