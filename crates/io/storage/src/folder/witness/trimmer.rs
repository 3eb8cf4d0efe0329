//! Freeing what a witness's disk need not keep.
//!
//! Both logs share the segments, and either may stand still while the other grows. So a segment goes wherever it lies.
//! On a disk that is filling, one that is needed for only one log is written again without the other. Otherwise a few
//! control records would keep many old updates, and a few updates would let old control records use up the margin.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::RangeInclusive;

use tidewater_host::{KeptRecords, LogError, LogName, PerLog, Room};
use tidewater_model::Position;

use super::batch::{Batches, Heading, Records, decode_whole, encode, write_alone};
use super::patches;
use crate::folder::segment::{overwrite, unavailable};
use crate::folder::segments::Segments;
use crate::reserve::size_and_free;

/// One trim reads at most so many whole segments, so that the next one comes soon.
const COMPACTIONS_MAX: usize = 8;
/// What a file system may need for a draft, beyond its contents.
const DRAFT_SLACK_BYTES: u64 = 1 << 20;

/// A generation of a log's copy, and a position in it.
type Progress = (u64, Position);

#[derive(Default)]
pub(super) struct Trimmer {
    /// By segment, the first place that it can have a record for, and how far its first batch reaches.
    beginnings: BTreeMap<u64, PerLog<(Progress, Progress)>>,
    /// The segments that have been compacted, or found not to be worth it.
    compacted: BTreeSet<u64>,
}

impl Trimmer {
    /// Trims the segments with these `numbers`, whose `last` batch has this heading.
    pub(super) fn trim(
        &mut self,
        segments: &Segments,
        numbers: &[u64],
        last: &Heading,
        kept: &KeptRecords,
    ) -> Result<(), LogError> {
        self.learn(segments, numbers);
        patches::trim(segments.folder(), last, kept)?;
        let mut half_needed = Vec::new();
        let needs = Vec::from_iter(numbers.iter().filter_map(|&it| Some((it, self.needs(it, last, kept)?))));
        for (number, PerLog { updates, control }) in needs {
            let path = segments.path(number);
            if !control && !updates {
                fs::remove_file(&path).map_err(|error| unavailable(&path, &error))?;
            } else if control != updates && !self.compacted.contains(&number) {
                half_needed.push((number, if updates { LogName::Updates } else { LogName::Control }));
            }
        }
        let (size, free) = size_and_free(segments.folder());
        // Updates are nearly always the bulk of a segment, so those that must keep theirs are read only as a last resort.
        let due_at = PerLog { updates: Room::Margin, control: Room::Low };
        half_needed.retain(|&(_, log)| Room::of_disk(size, free) >= due_at[log]);
        for (number, log) in half_needed.into_iter().rev().take(COMPACTIONS_MAX) {
            match compact(segments, number, log, last.generations[log]) {
                Err(error @ LogError::Unavailable(_)) => return Err(error),
                // A damaged segment stays as it is.
                _ => self.compacted.insert(number),
            };
        }
        Ok(())
    }

    fn learn(&mut self, segments: &Segments, numbers: &[u64]) {
        self.beginnings.retain(|number, _| numbers.binary_search(number).is_ok());
        self.compacted.retain(|number| numbers.binary_search(number).is_ok());
        let unknown = numbers.iter().filter(|number| !self.beginnings.contains_key(number));
        let found = Vec::from_iter(unknown.filter_map(|&number| Some((number, beginning(segments, number)?))));
        self.beginnings.extend(found);
    }

    /// Whether a segment may have records that are kept. One that cannot be read is judged by its neighbours. `None`
    /// unless a later one has a batch, since the last batch has the summary.
    fn needs(&self, number: u64, last: &Heading, kept: &KeptRecords) -> Option<PerLog<bool>> {
        let (_, next) = self.beginnings.range(number + 1..).next()?;
        let own = self.beginnings.range(..=number).next_back().map(|(_, own)| *own).unwrap_or_default();
        let is_needed = |log: LogName| {
            let generation = last.generations[log];
            let overlaps = |range: &RangeInclusive<Position>| {
                own[log].0.max((generation, *range.start())) <= next[log].1.min((generation, *range.end()))
            };
            kept[log].iter().any(overlaps)
        };
        Some(PerLog::from_fn(is_needed))
    }
}

fn beginning(segments: &Segments, number: u64) -> Option<PerLog<(Progress, Progress)>> {
    let batch = segments.segment(number).and_then(Batches::of).ok()?.next()?.ok()?.payload;
    let (heading, records) = decode_whole(&batch).ok()?;
    Some(PerLog::from_fn(|log| {
        let reach @ (generation, position) = heading.progress(log);
        ((generation, records[log].first().map_or(position + 1, |first| first.anchor.position)), reach)
    }))
}

/// Replaces a segment with one batch of its records of this log and generation, if that frees at least half of it.
fn compact(segments: &Segments, number: u64, log: LogName, generation: u64) -> Result<(), LogError> {
    let segment = segments.segment(number)?;
    let (before, mut old_bytes) = (segment.start().position, 0);
    let (mut last, mut kept) = (Heading::default(), Records::default());
    for batch in Batches::of(segment)? {
        let batch = batch?.payload;
        let (heading, mut records) = decode_whole(&batch)?;
        kept[log].extend(records[log].drain(..).filter(|_| heading.generations[log] == generation));
        (last, old_bytes) = (heading, old_bytes + batch.len());
    }
    let batch = encode(&last, &kept);
    if batch.len() > old_bytes / 2 {
        return Ok(());
    }
    let path = segments.path(number);
    write_alone(&path, before, batch.clone()).or_else(|error| {
        let is_full = size_and_free(segments.folder()).1 < batch.len() as u64 + DRAFT_SLACK_BYTES;
        // A crash in the middle of this leaves a gap, which the witness fills from the log. No updates are put at that risk.
        if is_full && log == LogName::Control { overwrite(&path, before, batch) } else { Err(error) }
    })
}
