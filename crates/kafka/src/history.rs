//! Chooses a leader for a partition that Kafka has given up on, by reading the surviving replicas' disks.
//!
//! The longest log is the wrong choice, and so is the newest: a deposed leader can hold many records, or late ones,
//! that nobody else ever had. What is certain is that an acknowledged record was synced on three replicas. With one
//! lost, it is on at least two survivors, so a survivor is safe if it has every record that any two of them share.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::Path;

use bytes::Buf;

use crate::REPLICAS_SYNCED_MIN;

/// A record batch starts: offset (8), length of the rest (4), leader epoch (4), magic (1), checksum (4),
/// attributes (2), last offset's distance from the first (4).
const BATCH_HEAD_BYTES: usize = 27;
const BATCH_UNCOUNTED_BYTES: u64 = 12;

/// The outline of one replica's log. Two logs that have a record of the same epoch and offset agree up to there.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct History {
    /// Where the records of each leader epoch end.
    epoch_ends: BTreeMap<i32, i64>,
    /// What lies before this offset has been trimmed.
    start: i64,
}

impl History {
    /// Reads a partition's folder on a broker that is not running. It may not have one yet.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let mut segments = BTreeMap::new();
        for entry in if folder.exists() { Some(fs::read_dir(folder)?) } else { None }.into_iter().flatten() {
            let path = entry?.path();
            let start = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".log")?.parse::<i64>().ok());
            segments.extend(start.map(|start| (start, path)));
        }
        let mut history = Self { start: segments.keys().next().copied().unwrap_or(0), ..Self::default() };
        segments.values().try_for_each(|path| history.scan(File::open(path)?))?;
        Ok(history)
    }

    fn scan(&mut self, segment: File) -> io::Result<()> {
        let mut left = segment.metadata()?.len();
        let (mut segment, mut head) = (BufReader::new(segment), [0; BATCH_HEAD_BYTES]);
        while left >= BATCH_HEAD_BYTES as u64 {
            segment.read_exact(&mut head)?;
            let mut fields = &head[..];
            let (offset, length, epoch) = (fields.get_i64(), fields.get_u32(), fields.get_i32());
            let bytes = BATCH_UNCOUNTED_BYTES + u64::from(length);
            if !(BATCH_HEAD_BYTES as u64..=left).contains(&bytes) {
                break;
            }
            self.epoch_ends.insert(epoch, offset + i64::from((&fields[7..]).get_i32()) + 1);
            segment.seek_relative(bytes as i64 - BATCH_HEAD_BYTES as i64)?;
            left -= bytes;
        }
        Ok(())
    }

    fn end(&self) -> i64 {
        self.epoch_ends.values().last().copied().unwrap_or(self.start)
    }

    /// The offset up to which the two are known to be the same.
    fn shared_with(&self, other: &Self) -> i64 {
        let ends = self.epoch_ends.iter().filter_map(|(epoch, end)| Some(end.min(other.epoch_ends.get(epoch)?)));
        ends.max().copied().unwrap_or(0)
    }
}

/// The survivor that has every record that may have been acknowledged, if one can be shown to.
pub(crate) fn safe_leader(survivors: &[History], lost: usize) -> Option<usize> {
    let copies_min = REPLICAS_SYNCED_MIN.checked_sub(lost).filter(|&copies| copies > 0)?;
    let is_safe = |leader: &History| {
        survivors.iter().all(|other| {
            // Of the records that the leader would erase from the other, the first has the most copies.
            let erased_from = leader.shared_with(other);
            let copies = survivors.iter().filter(|third| third.shared_with(other) > erased_from).count();
            copies < copies_min && leader.end() >= other.start
        })
    };
    (0..survivors.len()).filter(|&index| is_safe(&survivors[index])).max_by_key(|&index| survivors[index].end())
}

#[cfg(test)]
mod tests {
    use super::{History, safe_leader};

    /// Each digit is a record, and names the epoch in which it was written.
    fn choice(logs: &[&str], lost: usize) -> Option<usize> {
        let history = |log: &&str| History { epoch_ends: log.bytes().map(i32::from).zip(1..).collect(), start: 0 };
        safe_leader(&logs.iter().map(history).collect::<Vec<_>>(), lost)
    }

    #[test]
    fn takes_the_longest_of_logs_that_agree() {
        assert_eq!(choice(&["11", "1122", "112"], 1), Some(1));
        assert_eq!(choice(&["", "11", "1"], 2), Some(1));
    }

    #[test]
    fn passes_over_a_long_log_that_nobody_followed() {
        assert_eq!(choice(&["111111", "1122", "112"], 1), Some(1));
    }

    #[test]
    fn passes_over_a_late_record_that_nobody_followed() {
        assert_eq!(choice(&["1111", "111", "112"], 1), Some(0));
    }

    #[test]
    fn refuses_when_the_survivors_prove_nothing() {
        assert_eq!(choice(&["111", "112"], 2), None);
        assert_eq!(choice(&["111"], 3), None);
    }

    #[test]
    fn passes_over_a_log_that_ends_before_the_others_begin() {
        let trimmed = || History { start: 9, ..History::default() };
        let behind = History { epoch_ends: [(1, 5)].into(), start: 0 };
        assert_eq!(safe_leader(&[trimmed(), behind, trimmed()], 1), Some(2));
    }
}
