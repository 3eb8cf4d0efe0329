//! The two decisions that need the whole order of the log: which updates were seen before, and what time it is.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::hash::mix_all;
use tidewater_model::{Batch, BulkChunk, Change, Edge, Position, SourceChange, Time};

use crate::sources::Sources;

/// A bulk chunk, with what the worker that reads it must know of the log before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AdmittedChunk {
    pub chunk: BulkChunk,
    pub position: Position,
    /// The numbers of the rows that were seen before: as a rule none, or one run where an import was interrupted.
    repeats: Vec<RangeInclusive<u64>>,
}

impl AdmittedChunk {
    /// With every row, seen before or not.
    pub(super) fn whole(chunk: BulkChunk, position: Position) -> Self {
        Self { chunk, position, repeats: Vec::new() }
    }

    /// The updates that are to be applied, given the chunk's rows.
    pub(crate) fn sequence(&self, edges: Vec<Edge>) -> impl Iterator<Item = Change> {
        let rows = edges.into_iter().zip(self.chunk.seq..=u64::MAX);
        rows.filter(|&(edge, seq)| edge.src != edge.dst && !is_among(&self.repeats, seq))
            .map(|(edge, _)| Change::Insert(edge))
    }
}

/// `runs` are in order.
fn is_among(runs: &[RangeInclusive<u64>], seq: u64) -> bool {
    runs.get(runs.partition_point(|run| *run.end() < seq)).is_some_and(|run| run.contains(&seq))
}

/// How far the log has been applied, and what must be remembered of it. It is part of every checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sequencer {
    position: Position,
    /// Of the record at `position`, and of all records up to it.
    last_checksum: u64,
    log_checksum: u64,
    /// The greatest time of any insert so far.
    stream_time: Time,
    /// Where a logged advance last took it.
    advanced_to: Option<Time>,
    /// Copied on write, so that a checkpoint costs the superstep only a pointer.
    sources: Arc<Sources>,
}

impl Sequencer {
    pub(crate) fn position(&self) -> Position {
        self.position
    }

    pub(super) fn last_checksum(&self) -> u64 {
        self.last_checksum
    }

    pub(super) fn log_checksum(&self) -> u64 {
        self.log_checksum
    }

    pub(super) fn sources(&self) -> &Arc<Sources> {
        &self.sources
    }

    pub(crate) fn stream_time(&self) -> Time {
        self.stream_time
    }

    pub(crate) fn is_advanced(&self) -> bool {
        self.advanced_to == Some(self.stream_time)
    }

    pub(crate) fn advance(&mut self, time: Time) {
        if time > self.stream_time {
            (self.stream_time, self.advanced_to) = (time, Some(time));
        }
    }

    pub(crate) fn reach(&mut self, position: Position, checksum: u64) {
        (self.position, self.last_checksum) = (position, checksum);
        self.log_checksum = mix_all([self.log_checksum, position, checksum]);
    }

    pub(crate) fn admit_batch(&mut self, batch: &Batch, mut apply: impl FnMut(Change)) {
        let sources = Arc::make_mut(&mut self.sources);
        for (source, seqs, run) in batch.runs() {
            let repeats = sources.admit(source, seqs);
            for update in run.iter().filter(|update| !is_among(&repeats, update.seq)) {
                match update.change {
                    Change::Insert(Edge { src, dst, .. }) | Change::Expire { src, dst } if src == dst => continue,
                    Change::Insert(edge) => self.stream_time = self.stream_time.max(edge.time),
                    _ => {}
                }
                apply(update.change);
            }
        }
    }

    /// `None` if every row was seen before.
    pub(crate) fn admit_chunk(&mut self, chunk: BulkChunk) -> Option<AdmittedChunk> {
        let seqs = chunk.seqs().expect("decoding checks the numbers of a chunk");
        let seqs = seqs.start..=seqs.max()?;
        let repeats = Arc::make_mut(&mut self.sources).admit(&chunk.source, seqs.clone());
        (repeats != [seqs]).then(|| {
            self.stream_time = self.stream_time.max(chunk.latest.unwrap_or(0));
            AdmittedChunk { chunk, position: self.position, repeats }
        })
    }

    pub(crate) fn change_source(&mut self, change: SourceChange) {
        Arc::make_mut(&mut self.sources).apply(self.position, change);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::Source;

    use super::*;

    fn chunk(seq: u64, rows: u64) -> BulkChunk {
        BulkChunk { rows, ..BulkChunk::pack(Source::new("import").unwrap(), seq, &[]).0 }
    }

    #[test]
    fn billions_of_rows_are_remembered_as_ranges() {
        let mut sequencer = Sequencer::default();
        let chunks = || (0..5_000).map(|number| chunk(number * 1_000_000, 1_000_000));
        assert!(chunks().all(|chunk| sequencer.admit_chunk(chunk).unwrap().repeats.is_empty()));
        assert!(chunks().all(|chunk| sequencer.admit_chunk(chunk).is_none()));
        assert_eq!(sequencer.admit_chunk(chunk(4_999_999_990, 20)).unwrap().repeats, [4_999_999_990..=4_999_999_999]);
        assert_eq!(sequencer.sources.figures(crate::SourceBudgets::default()).gaps, 0);
    }
}
