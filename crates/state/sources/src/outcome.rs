//! What becomes of a record, as far as its ids and its times go.
//!
//! The leader applies records by these rules. Each gateway follows the log by the same ones, to tell writers the outcome.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::{
    Attributed, Batch, BulkChunk, Change, Forgotten, Imported, KnownFile, Position, Record, Source, SourceChange, Time,
};

use super::closed::count_ids;
use super::{Appendix, FileHistory, Losses, Sources, Supply, Timeline};

/// Why a record has no effect at all, and uses no id.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Void {
    /// Its writer has been shut out of one of its sources, by a handover or by a feed.
    ShutOut,
    /// An undo, or an earlier release's feed, had not seen the latest files.
    Outdated,
    /// A new call is dated within the span of the file that has this name. `index` is its place in a batch.
    MeetsFile { index: Option<usize>, name: String, span: [Time; 2] },
    /// Streams have supplied these seconds, which the file of this name was to take.
    MeetsStreams { name: String, streamed: [Time; 2] },
}

/// How many of a record's updates did not simply apply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Those whose ids had been used or closed.
    pub repeats: u64,
    /// Whether any of those ids may have been closed before an update had used it.
    pub has_closed_ids: bool,
    /// The new calls of a batch that are dated within files' spans, whether they were skipped or counted.
    pub imported: u64,
}

/// What has become of a record.
pub type Outcome = Result<Tally, Void>;

/// All that [`Sources`] are, for a node that is to go on from them.
#[derive(Clone, Serialize, Deserialize)]
pub struct SourcesCopy(Sources, Losses, Appendix, Supply, FileHistory, Timeline, Option<Arc<Forgotten>>);

impl SourcesCopy {
    /// The sources as they were copied.
    pub fn restore(self) -> Sources {
        let Self(mut sources, losses, appendix, supply, files, timeline, forgotten) = self;
        sources.restore(losses, appendix, Some(supply), files);
        sources.timeline = timeline.with_forgotten(forgotten);
        sources
    }
}

impl Sources {
    /// For another node.
    pub fn copy(&self) -> SourcesCopy {
        SourcesCopy(
            self.clone(),
            self.losses.clone(),
            self.appendix.clone(),
            self.supply.clone(),
            self.file_history.clone(),
            self.timeline.clone(),
            self.timeline.forgotten().cloned(),
        )
    }

    /// Stream time, and the forgotten numbers.
    pub fn timeline(&self) -> &Timeline {
        &self.timeline
    }

    /// The same, for whoever knows the window or applies the log.
    pub fn timeline_mut(&mut self) -> &mut Timeline {
        &mut self.timeline
    }

    /// Takes these in again, after [all else](Self::restore) from a checkpoint at this stream time.
    pub fn restore_timeline(&mut self, timeline: Option<Timeline>, forgotten: Option<Arc<Forgotten>>, time: Time) {
        let presumed = || {
            let files = self.imports.indexed().map(|(source, index)| (source.clone(), index.latest));
            let streamed = [self.supply.streamed(), self.appendix.streamed.spans()];
            Timeline::presumed(time, files, streamed.iter().filter_map(|spans| Some(spans.last()?[1])).max())
        };
        self.timeline = timeline.unwrap_or_else(presumed).with_forgotten(forgotten);
    }

    fn note_latest_call(&mut self, position: Position, source: &Source, time: Time) {
        let file = KnownFile::source_of_file(source).filter(|file| self.imports.is_known(file));
        let stage = KnownFile::staged_under(source).map(|_| source.clone());
        self.timeline.note_call(position, file.or(stage), time);
    }

    /// Takes in the next record as the leader does, without applying its updates to anything.
    pub fn take_in(&mut self, position: Position, logged: Attributed) -> Outcome {
        self.take_in_noting(position, logged, |_| ())
    }

    /// The same, and each mark that is to be applied goes to `note_mark`.
    pub fn take_in_noting(
        &mut self,
        position: Position,
        logged: Attributed,
        mut note_mark: impl FnMut(Change),
    ) -> Outcome {
        self.ensure_effect(&logged.record, logged.token.as_deref(), logged.yields_to_feeds)?;
        match logged.record {
            Record::Batch(batch) => {
                let mut forgets = Vec::new();
                let tally = self.admit_batch(position, &batch, 0, |_, change| {
                    if let Change::Forget(forget) = change {
                        forgets.push(forget);
                    }
                    if change.is_mark() {
                        note_mark(change);
                    }
                });
                self.timeline.forget(position, &forgets, batch.forgetting, self.timeline.stream_time());
                return Ok(tally);
            }
            Record::Bulk(chunk) => return Ok(self.admit_chunk(position, &chunk).1),
            Record::Source(change) if change.undo().is_some() => {
                self.apply(position, change);
                self.timeline.date_again();
            }
            Record::Source(change) => self.apply(position, change),
            Record::Advance(time) => self.timeline.advance(time),
            Record::Omitted(_) | Record::ConsistencyCheck | Record::Restored => {}
        }
        Ok(Tally::default())
    }

    /// Fails if a record that is [attributed](Attributed) so would have no effect, if it came next.
    pub fn ensure_effect(&self, record: &Record, token: Option<&str>, yields_to_feeds: bool) -> Result<(), Void> {
        if token.is_some_and(|token| self.is_shut_out(token, record)) || (yields_to_feeds && self.meets_a_feed(record))
        {
            return Err(Void::ShutOut);
        }
        let void = match record {
            _ if self.is_outdated(record) => Some(Void::Outdated),
            Record::Batch(batch) if batch.imported == Some(Imported::Refuse) => self.file_met_by_batch(batch),
            Record::Bulk(chunk @ BulkChunk { imported: Some((Imported::Refuse, span)), .. }) => {
                self.file_met_by_chunk(chunk, *span)
            }
            Record::Source(change) => (change.undo().and_then(|undo| self.void_of_undo(undo)))
                .or_else(|| streams_met_by(change, |span| self.supply.streamed_within(span))),
            _ => None,
        };
        void.map_or(Ok(()), Err)
    }

    /// Fails if a span that this change takes meets any streamed call. That includes those from before there were spans,
    /// which the log's own rule leaves to this check: no more of them come, so no race can defeat it.
    pub fn ensure_unstreamed(&self, change: &SourceChange) -> Result<(), Void> {
        let streamed = self.streamed_times();
        streams_met_by(change, |span| streamed.within(span)).map_or(Ok(()), Err)
    }

    fn file_met_by_batch(&self, batch: &Batch) -> Option<Void> {
        let is_file = Vec::from_iter(batch.sources.iter().map(|source| self.imports.brings_a_file(source)));
        batch.updates.iter().enumerate().find_map(|(index, update)| {
            let (source, time) = (usize::from(update.source), update.change.call_time()?);
            let is_new = || self.repeats_among(&batch.sources[source], &(update.seq..=update.seq)).is_empty();
            (!is_file[source] && self.supply.is_held([time; 2]) && is_new())
                .then(|| self.consistency_check([time; 2], Some(index)))?
        })
    }

    fn file_met_by_chunk(&self, chunk: &BulkChunk, span: [Time; 2]) -> Option<Void> {
        let seqs = seqs_of(chunk).filter(|_| !self.imports.brings_a_file(&chunk.source))?;
        (self.repeats_among(&chunk.source, &seqs) != [seqs]).then(|| self.consistency_check(span, None))?
    }

    fn consistency_check(&self, times: [Time; 2], index: Option<usize>) -> Option<Void> {
        let (source, span) = self.supply.holder(times)?;
        Some(Void::MeetsFile { index, name: self.imports.name_of(source), span })
    }

    /// Takes in a batch that [has an effect](Self::ensure_effect). Each update that is to be applied goes to `apply`, with
    /// its index. So many of the marks that are repeats are [remembered](Self::skipped_marks).
    pub fn admit_batch(
        &mut self,
        position: Position,
        batch: &Batch,
        skipped_marks_max: usize,
        mut apply: impl FnMut(usize, Change),
    ) -> Tally {
        let (mut tally, mut skipped_marks, mut indexes) = (Tally::default(), Vec::new(), 0..);
        let mut skipped_times = None;
        for (source, seqs, run) in batch.runs() {
            let repeats = self.admit_counted(source, seqs, &mut tally);
            let (is_streamed, mut latest) = (!self.imports.brings_a_file(source), None);
            for (update, index) in run.iter().zip(&mut indexes) {
                if is_among(&repeats, update.seq) {
                    skipped_marks.extend(update.change.is_mark().then_some(index));
                    continue;
                }
                if let Some(time) = update.change.call_time().filter(|_| is_streamed) {
                    let is_imported = batch.imported.is_some() && self.supply.is_held([time; 2]);
                    tally.imported += u64::from(is_imported);
                    if is_imported && batch.imported == Some(Imported::Skip) {
                        let [first, last] = skipped_times.unwrap_or([time; 2]);
                        skipped_times = Some([first.min(time), last.max(time)]);
                        continue;
                    }
                    self.note_streamed([time; 2], batch.imported);
                }
                latest = latest.max(update.change.call_time());
                apply(index as usize, update.change);
            }
            match latest {
                Some(time) if is_streamed => self.timeline.note_call(position, None, time),
                Some(time) => self.note_latest_call(position, source, time),
                None => {}
            }
        }
        skipped_times.into_iter().for_each(|times| self.note_skipped_calls(times));
        self.note_skipped_marks(position, skipped_marks, skipped_marks_max);
        batch.closings.iter().for_each(|closing| self.apply(position, closing.clone()));
        tally
    }

    /// The same for a chunk. Returns the numbers of the rows that are repeats, unless no row is new.
    pub fn admit_chunk(&mut self, position: Position, chunk: &BulkChunk) -> (Option<Vec<RangeInclusive<u64>>>, Tally) {
        let mut tally = Tally::default();
        let Some(seqs) = seqs_of(chunk) else { return (None, tally) };
        let repeats = Some(self.admit_counted(&chunk.source, seqs.clone(), &mut tally)).filter(|it| *it != [seqs]);
        if let Some(latest) = chunk.latest.filter(|_| repeats.is_some()) {
            self.note_latest_call(position, &chunk.source, latest);
        }
        if repeats.is_some() && !self.imports.brings_a_file(&chunk.source) {
            match (chunk.imported, chunk.latest) {
                (Some((rule, span)), _) => self.note_streamed(span, Some(rule)),
                (None, Some(latest)) => self.note_streamed([chunk.earliest.min(latest), latest], None),
                (None, None) => {}
            }
        }
        (repeats, tally)
    }

    fn admit_counted(
        &mut self,
        source: &Source,
        seqs: RangeInclusive<u64>,
        tally: &mut Tally,
    ) -> Vec<RangeInclusive<u64>> {
        let repeats = self.admit(source, seqs);
        if let Some(first) = repeats.first() {
            tally.repeats += count_ids(&repeats);
            tally.has_closed_ids |= self.appendix.closed.of(source).is_some_and(|it| *first.start() <= it.through);
        }
        repeats
    }

    #[inline]
    fn note_streamed(&mut self, span: [Time; 2], rule: Option<Imported>) {
        match rule {
            Some(_) => self.supply.note_streamed(span),
            None => self.appendix.streamed.add_roughly(span),
        }
    }
}

fn streams_met_by(change: &SourceChange, streamed_within: impl Fn([Time; 2]) -> Option<[Time; 2]>) -> Option<Void> {
    let (SourceChange::FilesWithSpans { files, spans, .. } | SourceChange::Replace { files, spans, .. }) = change
    else {
        return None;
    };
    let (source, streamed) = spans.iter().find_map(|(source, span)| Some((source, streamed_within(*span)?)))?;
    let name = files.iter().find(|(own, _)| own == source).map(|(_, file)| file.name.clone());
    Some(Void::MeetsStreams { name: name.unwrap_or_default(), streamed })
}

fn seqs_of(chunk: &BulkChunk) -> Option<RangeInclusive<u64>> {
    Some(chunk.seq..=chunk.seqs()?.max()?)
}

/// Whether a number is in one of these runs, which are in order.
pub fn is_among(runs: &[RangeInclusive<u64>], seq: u64) -> bool {
    runs.get(runs.partition_point(|run| *run.end() < seq)).is_some_and(|run| run.contains(&seq))
}
