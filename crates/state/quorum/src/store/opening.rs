//! What a start makes of a log's files.
//!
//! A power cut tears the last write, on all voters at once, and that must stop nothing. So a bad frame at the end is
//! taken for a tear unless something shows that it had been synced. If that is wrong, the disk is merely old.

use std::collections::BTreeMap;

use tidewater_host::{Disk, DiskError, LogName};
use tidewater_model::Position;
use tidewater_model::format::FormatError;

use super::summary::{NOTE, parse_segment_name};
use super::{Change, Store, Summary, log_name, segment_name, summary_name};
use crate::config::Config;
use crate::rules::{Note, Standing};

/// The later of a log's two summaries, if either is sound.
pub async fn read_summary(disk: &dyn Disk, log: LogName) -> Result<Option<Summary>, DiskError> {
    let mut summaries = Vec::new();
    for (name, length) in disk.list().await? {
        if [0, 1].into_iter().any(|sequence| summary_name(log, sequence) == name) {
            match Summary::decode(&disk.read(&name, 0, length).await?) {
                Err(error @ FormatError::Version { .. }) => return Err(DiskError(error.to_string())),
                decoded => summaries.extend(decoded),
            }
        }
    }
    Ok(summaries.into_iter().max_by_key(|summary| summary.sequence))
}

/// The length of each segment, by its first position.
type Files = BTreeMap<Position, u64>;

impl Store {
    /// Reads the log, and changes nothing. The store's first batch must be written before the voter says anything.
    pub async fn open(disk: &dyn Disk, log: LogName, config: &Config, new_lineage: u64) -> Result<Self, DiskError> {
        let listed = disk.list().await?.into_iter();
        let mut files =
            Files::from_iter(listed.filter_map(|(name, length)| Some((parse_segment_name(log, &name)?, length))));
        let found = read_summary(disk, log).await?;
        // What has been read may be only in the system's cache, after a kill or a failed sync. So it is written again.
        let rewrite = found.as_ref().map(|it| Change::Write {
            name: summary_name(log, it.sequence),
            offset: 0,
            bytes: it.encode(),
        });
        let summary = found.unwrap_or_else(|| {
            let standing = if files.is_empty() { Standing::Empty } else { Standing::Damaged };
            Summary::new(config.seat, config.seats.len(), standing)
        });
        if summary.markers.len() != config.seats.len() {
            let (found, set) = (summary.markers.len(), config.seats.len());
            return Err(DiskError(format!(
                "this folder belongs to a log with {found} voters, and {set} are configured"
            )));
        }

        let mut store = Self::new(log, summary, config.segment_bytes, config.cache_bytes);
        store.cuts.extend(rewrite);
        store.seat = config.seat;
        let mut is_damaged = false;
        if store.summary.standing == Standing::Damaged && store.summary.origin == 0 && store.summary.settled == 0 {
            store.orphans.extend(files.keys());
        } else {
            is_damaged |= store.summary.segments.last().is_some_and(|it| files.get(&it.first) < Some(&it.bytes));
            store.read_tail(disk, &files).await?;
            store.summary.segments.iter().for_each(|segment| _ = files.remove(&segment.first));
            is_damaged |= files.keys().any(|first| *first > store.last() + 1);
            let stale = files.split_off(&(store.summary.base.index + 1));
            store.cuts.extend(stale.keys().rev().map(|first| Change::Remove(segment_name(log, *first))));
            store.trimmed.extend(files.keys().map(|first| (1, *first)));
        }

        let note = disk.note(log_name(log)).and_then(|bytes| NOTE.decode::<Option<Note>>(&bytes).ok()?);
        let is_sound = !is_damaged && !store.is_misplaced();
        match note.filter(|note| is_sound && note.covers(store.note(store.last()).progress)) {
            Some(note) => {
                // Nobody has been told of anything later, and its sync may have failed.
                store.marker = note.marker;
                store.cut_from(note.progress.last.max(store.summary.settled) + 1);
            }
            None => {
                store.summary.lineage = new_lineage;
                store.cuts.insert(0, Change::Note(None));
            }
        }
        if is_damaged {
            store.summary.standing = Standing::Damaged;
        }
        if store.end().term > store.summary.term {
            store.set_vote(store.end().term, 0);
        }
        store.truncate_last_segment();
        (store.handed, store.must_save) = (store.summary.settled, true);
        Ok(store)
    }

    /// Reads on from the last settled frame, as far as the frames are sound.
    async fn read_tail(&mut self, disk: &dyn Disk, files: &Files) -> Result<(), DiskError> {
        let mut place = self.summary.segments.last().map_or((self.last() + 1, 0), |it| (it.first, it.bytes));
        loop {
            let (first, offset) = place;
            let length = files.get(&first).map_or(0, |length| length.saturating_sub(offset));
            let bytes = disk.read(&segment_name(self.log, first), offset, length).await?;
            for frame in Self::parse(self.last() + 1, bytes) {
                if frame.at().term < self.end().term {
                    break;
                }
                let begins_segment = frame.at().index == first;
                self.push(frame, begins_segment);
            }
            if self.last() < first || !files.contains_key(&(self.last() + 1)) {
                (self.handed, self.synced) = (self.last(), self.last());
                return Ok(());
            }
            place = (self.last() + 1, 0);
        }
    }
}
