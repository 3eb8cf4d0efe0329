//! Finds files that a log loses after it has been inspected, and before Kafka has loaded it.
//!
//! Kafka rewrites all that would show such a loss. So what each log had is noted on the disk before Kafka starts, and is
//! held against what Kafka says that it found. A file that goes after that may have been trimmed.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::ending::LogMark;
use crate::{Error, at, segments};

const FILE: &str = "manifest1.json";

/// The logs that one process of Kafka must find, by name.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    logs: BTreeMap<String, Contents>,
    /// Where that process begins to write in `kafka.log`.
    mark: usize,
    /// How that file began.
    #[serde(default)]
    head: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    /// The first offset of each.
    segments: Vec<i64>,
    /// The log reaches at least this far.
    end: i64,
}

impl Manifest {
    /// That of a process which ended before it was known to have found everything.
    pub fn recall(folder: &Path) -> Self {
        fs::read(folder.join(FILE)).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.logs.is_empty()
    }

    /// Notes the segments that a log has now.
    pub fn add(&mut self, folder: &Path, name: &str) {
        let segments = segments_of(folder, name);
        match segments.last() {
            Some(&end) => self.logs.insert(name.into(), Contents { segments, end }),
            None => self.logs.remove(name),
        };
    }

    /// Notes how far the other brokers have been told that a log reaches.
    pub fn promise(&mut self, name: &str, end: i64) {
        self.logs.entry(name.into()).and_modify(|contents| contents.end = contents.end.max(end));
    }

    /// Puts it on the disk, for a process that is about to start.
    pub fn seal(&mut self, folder: &Path) -> Result<(), Error> {
        let path = folder.join(FILE);
        LogMark { length: self.mark, head: self.head, .. } = LogMark::new(folder);
        if self.logs.is_empty() && !path.exists() {
            return Ok(());
        }
        let bytes = serde_json::to_vec(self).expect("a manifest is plain data");
        let synced = |path: &Path| fs::File::open(path)?.sync_all();
        fs::write(&path, bytes).and_then(|()| synced(&path)).and_then(|()| synced(folder)).map_err(at(&path))
    }

    /// Forgets it, once Kafka is known to have loaded every log and none has fallen short.
    pub fn settle(&mut self, folder: &Path) {
        if !std::mem::take(&mut self.logs).is_empty() {
            // One that is left behind says the same again.
            drop(fs::remove_file(folder.join(FILE)));
        }
    }

    /// Whether a log that Kafka has not yet been shown lacks a segment.
    pub fn misses(&self, folder: &Path, name: &str) -> bool {
        self.logs.get(name).is_some_and(|contents| {
            let found = segments_of(folder, name);
            contents.segments.iter().any(|start| found.binary_search(start).is_err())
        })
    }

    /// The logs of which Kafka has found less, or will. It is settled if Kafka has found them all.
    pub fn shortfalls(&mut self, folder: &Path) -> Vec<String> {
        if self.logs.is_empty() {
            return Vec::new();
        }
        // The files come first, since Kafka may delete some once it has said what it found.
        let logs = Vec::from_iter(self.logs.iter().map(|(name, contents)| (name, contents, self.misses(folder, name))));
        let said = LogMark { folder: folder.into(), length: self.mark, head: self.head.clone() }.since();
        let falls_short = |&(name, contents, misses): &(&String, &Contents, bool)| match loaded(&said, name) {
            Some([count, start, end]) => {
                count < contents.segments.len() as i64 || start > contents.segments[0] || end < contents.end
            }
            None => misses,
        };
        let short = Vec::from_iter(logs.into_iter().filter(falls_short).map(|(name, ..)| name.clone()));
        if short.is_empty() && self.logs.keys().all(|name| loaded(&said, name).is_some()) {
            self.settle(folder);
        }
        short
    }
}

fn segments_of(folder: &Path, name: &str) -> Vec<i64> {
    segments::list(&folder.join("data").join(name)).unwrap_or_default().iter().map(|segment| segment.start).collect()
}

/// How many segments Kafka has `said` that it found in a log, and where that starts and ends.
fn loaded(said: &str, name: &str) -> Option<[i64; 3]> {
    let folder = format!("/data/{name}, ");
    let line = said.lines().find(|line| line.contains("Completed load of Log(") && line.contains(&folder))?;
    let number = |label| line.rsplit_once(label)?.1.split_once(' ')?.0.parse().ok();
    Some([number(") with ")?, number(" local-log-start-offset ")?, number(" log-end-offset ")?])
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use tempfile::TempDir;

    use super::*;
    use crate::segments::tests::write;

    /// Nine records in three segments, all of which an earlier process found.
    fn sealed() -> (TempDir, [PathBuf; 3]) {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join("data/calls-0");
        fs::create_dir_all(&log).unwrap();
        let files = [0, 3, 6].map(|start| write(&log, start, &[1; 3]));
        load(folder.path(), [3, 0, 9]);
        let mut manifest = Manifest::default();
        manifest.add(folder.path(), "calls-0");
        manifest.promise("calls-0", 9);
        manifest.seal(folder.path()).unwrap();
        assert!(!falls_short(folder.path()));
        (folder, files)
    }

    fn load(folder: &Path, [count, start, end]: [i64; 3]) {
        let line = format!(
            "12:00 INFO Completed load of Log(dir=/disk/data/calls-0, topic=calls, partition=0) with {count} segments, \
             local-log-start-offset {start} and log-end-offset {end} in 9ms (1/1 completed in /disk/data)\n"
        );
        let path = folder.join("kafka.log");
        fs::write(&path, fs::read_to_string(&path).unwrap_or_default() + &line).unwrap();
    }

    fn falls_short(folder: &Path) -> bool {
        Manifest::recall(folder).shortfalls(folder) == ["calls-0"]
    }

    #[test]
    fn a_segment_that_goes_before_kafka_loads_the_log_is_missed_before_and_after() {
        for (index, found) in [[2, 3, 9], [2, 0, 9], [2, 0, 6]].into_iter().enumerate() {
            let (folder, files) = sealed();
            fs::remove_file(&files[index]).unwrap();
            assert!(falls_short(folder.path()), "{index}");
            load(folder.path(), found);
            assert!(falls_short(folder.path()), "{index}");
        }
    }

    #[test]
    fn a_log_must_reach_as_far_as_the_others_were_told() {
        let (folder, _) = sealed();
        load(folder.path(), [3, 0, 8]);
        assert!(falls_short(folder.path()));
    }

    #[test]
    fn an_earlier_start_is_not_held_against_a_log_after_a_power_cut_has_shortened_what_kafka_said() {
        let (folder, _) = sealed();
        let path = folder.path().join("kafka.log");
        fs::remove_file(&path).unwrap();
        load(folder.path(), [1, 0, 2]);
        let synced = fs::read(&path).unwrap();
        load(folder.path(), [2, 0, 5]);
        Manifest::recall(folder.path()).seal(folder.path()).unwrap();
        fs::write(&path, synced).unwrap();
        assert!(!falls_short(folder.path()));
    }

    #[test]
    fn a_segment_that_goes_afterwards_may_have_been_trimmed() {
        let (folder, files) = sealed();
        load(folder.path(), [3, 0, 9]);
        fs::remove_file(&files[0]).unwrap();
        assert!(!falls_short(folder.path()) && !folder.path().join(FILE).exists());
    }
}
