//! Rereads a running node's logs, slowly and for ever, since Kafka serves what is on its disk without checking it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use super::demand;
use crate::inventory;
use crate::segments::{self, Segment};

/// It rests after each stretch, and so reads at most 32 MiB a second.
const STRETCH_BYTES: u64 = 4 << 20;
const REST: Duration = Duration::from_millis(125);
const ROUND_PAUSE: Duration = Duration::from_secs(5);
/// Time for a write or a truncation that was under way to finish.
const SECOND_LOOK_AFTER: Duration = Duration::from_secs(2);

/// Its thread ends when it is dropped.
pub(super) struct Scrubber {
    state: Arc<Mutex<State>>,
    _alive: Sender<()>,
}

#[derive(Default)]
struct State {
    /// The name of each log's folder, and whether its offsets have no gaps.
    logs: Vec<(String, bool)>,
    damaged: BTreeSet<String>,
}

impl Scrubber {
    pub fn start(data: PathBuf) -> Self {
        let (state, (alive, dropped)) = (Arc::<Mutex<State>>::default(), mpsc::channel());
        let shared = Arc::downgrade(&state);
        std::thread::spawn(move || scrub(&data, &shared, &dropped));
        Self { state, _alive: alive }
    }

    /// Sets the logs to read, and gives those that have been found damaged.
    pub fn watch(&self, logs: Vec<(String, bool)>) -> BTreeSet<String> {
        let mut state = self.state.lock();
        state.damaged.retain(|damaged| logs.iter().any(|(name, _)| name == damaged));
        state.logs = logs;
        state.damaged.clone()
    }
}

/// Each round takes every log's last segment, which is what readers mostly want, one of its others that is being read,
/// and one of the rest.
fn scrub(data: &Path, state: &Weak<Mutex<State>>, dropped: &Receiver<()>) -> Option<()> {
    let rest = |time| dropped.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
    // For each log, the start of the older segment that was taken last: of those in demand, and of all.
    let mut places = BTreeMap::<String, [i64; 2]>::new();
    loop {
        let folders = Vec::from_iter(state.upgrade()?.lock().logs.iter().map(|(name, _)| data.join(name)));
        let in_demand = demand::files_read(folders.iter().map(PathBuf::as_path), || _ = rest(ROUND_PAUSE));
        let logs = state.upgrade()?.lock().logs.clone();
        for (name, is_dense) in logs {
            let has_lost_a_file = || is_dense && inventory::has_lost_a_file(&data.join(&name));
            if has_lost_a_file() && rest(SECOND_LOOK_AFTER) && has_lost_a_file() {
                state.upgrade()?.lock().damaged.insert(name.clone());
            }
            let list = || segments::list(&data.join(&name)).unwrap_or_default();
            let mut older = list();
            let Some(last) = older.pop() else { continue };
            let [wanted_place, place] = places.entry(name.clone()).or_insert([i64::MAX; 2]);
            let wanted = next_in_turn(older.iter().filter(|segment| in_demand.contains(&segment.path)), wanted_place);
            for segment in [wanted, next_in_turn(older.iter(), place), Some(&last)].into_iter().flatten() {
                let mut bytes = 0;
                let mut flaw = || {
                    segment.scan_with_index(is_dense, |batch| {
                        bytes += batch.bytes;
                        bytes < STRETCH_BYTES || rest(REST * (std::mem::take(&mut bytes) / STRETCH_BYTES) as u32)
                    })
                };
                let first = flaw();
                if first.is_some() && rest(SECOND_LOOK_AFTER) && flaw() == first && list().contains(segment) {
                    state.upgrade()?.lock().damaged.insert(name.clone());
                }
            }
        }
    }
}

/// Goes round some segments from the newest to the oldest. `place` is the start of the one that was taken last.
fn next_in_turn<'a>(
    mut segments: impl DoubleEndedIterator<Item = &'a Segment> + Clone,
    place: &mut i64,
) -> Option<&'a Segment> {
    let next = segments.clone().rfind(|segment| segment.start < *place).or_else(|| segments.next_back());
    *place = next.map_or(i64::MAX, |segment| segment.start);
    next
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;
    use std::time::Instant;

    use super::*;
    use crate::segments::tests::write;

    /// Taken in turn, the damaged segment would be reached after 42 minutes.
    #[test]
    fn damage_that_a_reader_keeps_meeting_is_found_however_long_the_log() {
        let data = tempfile::tempdir().unwrap();
        let log = data.path().join("calls-0");
        fs::create_dir(&log).unwrap();
        let files = Vec::from_iter((0..1000).map(|start| write(&log, start, &[1])));
        fs::write(&files[500], "damaged").unwrap();
        let (scrubber, began) = (Scrubber::start(data.path().into()), Instant::now());
        while scrubber.watch(vec![("calls-0".into(), true)]).is_empty() {
            assert!(began.elapsed() < Duration::from_secs(300), "the damage was not found");
            fs::read(&files[500]).unwrap();
            std::thread::sleep(REST);
        }
    }
}
