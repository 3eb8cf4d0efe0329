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

/// The first to stand is refused by a controller that still follows, and the second if its log is shorter. So each stands
/// again after this pause, a few times.
const ATTEMPT_PAUSE: Duration = Duration::from_millis(500);
const ATTEMPTS_MAX: u32 = 8;

/// Dropping it ends the thread, once any question that is out has come back.
pub(super) struct Silence {
    pub controller: i32,
    pub epoch: i32,
    /// When the controller last answered.
    pub heard: Instant,
    /// How long a sync of this watcher's own disk has taken since.
    sync_time: Arc<OnceLock<Duration>>,
    /// When to call an election next, once one has been seen to be needed.
    due: Option<Instant>,
    attempts: u32,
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
        Self { controller, epoch, heard, sync_time, due: None, attempts: 0, asking, _in_use: in_use }
    }

    /// Call it while an election is needed. It gives the number of each attempt as that falls due. The first does when
    /// the silence has lasted as long as an election would, and then for `delay`.
    pub fn due_attempt(&mut self, delay: Duration) -> Option<u32> {
        let election_time =
            Some(*self.sync_time.get()? * ELECTION_SYNCS).filter(|&time| self.heard.elapsed() >= time)?;
        let due = self.due.get_or_insert_with(|| Instant::now() + delay);
        if Instant::now() < *due || self.attempts == ATTEMPTS_MAX {
            return None;
        }
        (*due, self.attempts) = (Instant::now() + ATTEMPT_PAUSE + election_time, self.attempts + 1);
        Some(self.attempts - 1)
    }

    /// Whether the controller has answered again.
    pub fn is_over(&self) -> bool {
        self.asking.is_finished()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn silence(sync_time: Duration) -> Silence {
        Silence {
            controller: 1,
            epoch: 1,
            heard: Instant::now(),
            sync_time: Arc::new(sync_time.into()),
            due: None,
            attempts: 0,
            asking: spawn(|| ()),
            _in_use: Arc::default(),
        }
    }

    #[test]
    fn an_election_is_called_again_while_the_silence_lasts_but_not_soon_on_a_slow_disk() {
        assert_eq!(silence(Duration::from_secs(3600)).due_attempt(Duration::ZERO), None);
        let mut silence = silence(Duration::ZERO);
        let attempts = std::iter::from_fn(|| {
            silence.due = Some(Instant::now());
            silence.due_attempt(Duration::ZERO)
        });
        assert!(attempts.eq(0..ATTEMPTS_MAX));
    }
}
