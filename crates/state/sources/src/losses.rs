//! What an importer or a feed must send again, because a position has been skipped with its calls.
//!
//! Both take closed ids and marks for proof that calls were applied, and those may have been logged before the loss. Only
//! a reading of the log that lacks the position shows what they claim too much.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_model::{Position, ReadAgain, RowClaim, Source};

use super::seen::Seen;

/// Each skipped position loses one stretch, so only a writer that makes gaps on purpose comes near this.
const STRETCHES_PER_FILE_MAX: usize = 1024;

/// The losses that the ids of their sources do not show.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Losses {
    /// By file, in order, the claimed rows that were not applied when their ids were closed.
    rows: BTreeMap<Source, Vec<Range<u64>>>,
    /// By the source of a partition's calls.
    readings: BTreeMap<Source, Vec<ReadAgain>>,
}

impl Losses {
    /// Takes note that these ids of a file are being closed, from its lowest open one on. Returns the id after the last
    /// that was applied. A claim can give up only its end, so the gaps before that are lost rows.
    pub(super) fn note_closing(&mut self, file: &Source, claim: &RowClaim, seen: &Seen, ids: Range<u64>) -> u64 {
        let (mut next, end) = (ids.start, ids.end.min(claim.seq_offset.saturating_add(claim.rows)));
        if !(claim.seq_offset..end).contains(&next) {
            return next;
        }
        for applied in seen.among(&(next..=end - 1)) {
            if !self.add(file, next - claim.seq_offset..applied.start() - claim.seq_offset) {
                break;
            }
            next = applied.end() + 1;
        }
        next
    }

    /// Takes note that a claim replaces one that a closing may have cut short. Its offset tells how many rows its importer
    /// took for applied by that closing.
    pub(super) fn note_claim(&mut self, file: &Source, old: &RowClaim, new: &RowClaim) {
        let believed = old.seq_offset.saturating_add(old.rows).checked_sub(new.seq_offset);
        let Some(believed) = believed.filter(|&rows| rows <= new.rows) else { return };
        if believed > old.rows {
            self.add(file, old.rows..believed);
        } else if let Some(lost) = self.rows.get_mut(file) {
            lost.retain(|rows| rows.start < believed);
        }
    }

    /// Returns whether there was room.
    fn add(&mut self, file: &Source, rows: Range<u64>) -> bool {
        let lost = self.rows.entry(file.clone()).or_default();
        let has_room = lost.len() < STRETCHES_PER_FILE_MAX;
        lost.extend(has_room.then_some(rows));
        has_room
    }

    pub(super) fn has_rows_of(&self, file: &Source) -> bool {
        self.rows.contains_key(file)
    }

    /// The first stretch of a file's lost rows, from the first that has not been `sent_again`.
    pub(super) fn rows<'a>(&self, file: &Source, sent_again: impl FnOnce() -> &'a Seen) -> Option<Range<u64>> {
        let (lost, sent_again) = (self.rows.get(file)?, sent_again());
        lost.iter().find_map(|rows| {
            let after_run = sent_again.runs_down_from(rows.start).next().map_or(0, |(_, last)| last.saturating_add(1));
            Some(after_run.max(rows.start)..rows.end).filter(|rest| !rest.is_empty())
        })
    }

    /// Takes note that a position was skipped when a feed had read a partition up to this offset.
    pub(super) fn note_skip(&mut self, partition: Source, skipped: Position, from: u64) {
        self.readings.entry(partition).or_default().push(ReadAgain { skipped, from });
    }

    /// The first of a partition's readings whose position is not `done`.
    pub(super) fn reading<'a>(&self, partition: &Source, done: impl FnOnce() -> &'a Seen) -> Option<ReadAgain> {
        let (readings, done) = (self.readings.get(partition)?, done());
        readings.iter().copied().find(|it| done.among(&(it.skipped..=it.skipped)).is_empty())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::{KnownFile, SourceChange};

    use super::*;
    use crate::{SourcePage, SourceReport, Sources};

    const ROWS: u64 = 6;

    enum Step {
        Change(SourceChange),
        Row { number: u64, seq: u64 },
    }

    fn report(sources: &Sources, source: &Source) -> SourceReport {
        sources.list(&SourcePage { prefix: Some(source.clone()), after: None, owner: None, limit: 1 }).remove(0)
    }

    /// The log of a file that is imported in three parts, after some of which its ids are closed.
    fn history(source: &Source, closings: u64) -> Vec<Step> {
        let (mut steps, mut seq_offset) = (Vec::new(), 0);
        for part in 0..3 {
            let rows = 2 * part + 2;
            let claim = Some(RowClaim { rows, seq_offset, ..RowClaim::default() });
            let file = KnownFile {
                name: "calls".into(),
                versions: vec![],
                provenance: None,
                samples: None,
                index: None,
                claim,
            };
            steps.push(Step::Change(SourceChange::Files { based_on: u64::MAX, files: vec![(source.clone(), file)] }));
            steps.extend((rows - 2..rows).map(|number| Step::Row { number, seq: number + seq_offset }));
            if closings >> part & 1 == 1 {
                steps.push(Step::Change(SourceChange::Close { source: source.clone(), below: seq_offset + 100 }));
                seq_offset += 100 - rows;
            }
        }
        steps
    }

    #[test]
    fn an_importer_is_told_to_send_just_the_lost_rows_whichever_they_are_and_whenever_ids_were_closed() {
        let source = Source::new("import:calls").unwrap();
        for (closings, lost) in itertools::iproduct!(0..8, 0..1 << ROWS) {
            let (mut sources, mut applied) = (Sources::default(), Vec::new());
            for (step, position) in history(&source, closings).into_iter().zip(1..) {
                match step {
                    Step::Change(change) => sources.apply(position, change),
                    Step::Row { number, .. } if lost >> number & 1 == 1 => {}
                    Step::Row { number, seq } => {
                        applied.extend(sources.admit(&source, seq..=seq).is_empty().then_some(number));
                    }
                }
            }
            while let Some(rows) = report(&sources, &source).lost_rows {
                let again = KnownFile::source_of_lost_rows(&source).unwrap();
                assert_eq!(sources.admit(&again, rows.start..=rows.start), []);
                applied.push(rows.start);
            }
            let seq_offset = report(&sources, &source).file.unwrap().claim.as_ref().unwrap().seq_offset;
            applied.extend((0..ROWS).filter(|it| sources.admit(&source, it + seq_offset..=it + seq_offset).is_empty()));
            applied.sort_unstable();
            assert_eq!(applied, Vec::from_iter(0..ROWS), "closings {closings:b}, lost rows {lost:b}");
        }
    }

    #[test]
    fn a_feed_is_told_to_read_again_from_each_skipped_position_until_it_has() {
        let [calls, read, redo] = ["", ":read", ":redo"].map(|it| Source::new(format!("kafka:calls:0{it}")).unwrap());
        let mut sources = Sources::default();
        for (position, below) in [(1, 0), (3, 20)] {
            sources.apply(position, SourceChange::Close { source: calls.clone(), below: 5 });
            sources.apply(position, SourceChange::Close { source: read.clone(), below });
            sources.note_skipped_updates(position + 1);
        }
        for (skipped, from) in [(2, 5), (4, 20)] {
            assert_eq!(report(&sources, &calls).read_again, Some(ReadAgain { skipped, from }));
            sources.apply(5, SourceChange::CloseRuns { source: redo.clone(), runs: vec![skipped..=skipped] });
        }
        assert_eq!(report(&sources, &calls).read_again, None);
    }
}
