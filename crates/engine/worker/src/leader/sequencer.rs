//! The two decisions that need the whole order of the log: which updates were seen before, and what time it is.

use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_graph::CrossChecked;
use tidewater_model::format::{FormatError, take};
use tidewater_model::time_jump::TimeJumpState;
use tidewater_model::{
    Batch, BulkChunk, Change, Dating, Edge, Fields, Forgotten, Inserts, KnownFile, Position, Record, Sender, Source,
    SourceChange, Time, UndoneFile, Window,
};
use tidewater_protocol::control::LoggedUndo;
use tidewater_protocol::log_mismatch::running_checksum;
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::results::StreamTime;
use tidewater_protocol::settings::Settings;
use tidewater_protocol::sources::{Appendix, FileHistory, Losses, OpenImport, Sources, Supply, Timeline, is_among};

use super::read_ahead::Logged;
use super::time_jump_guard::TimeJumpGuard;

/// Which calls are inside the window at some stream time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Horizon {
    pub window: Option<Time>,
    pub time: Time,
}

impl Horizon {
    pub(super) fn counts(self, call: Edge) -> bool {
        self.window.is_none_or(|length| Window::new(length).counts(call.src, call.time, self.time))
    }

    /// Whether a call at `time` counts for any caller.
    fn may_count(self, time: Time) -> bool {
        let lasts = |length| u64::from(length) + u64::from(Window::new(length).step());
        self.window.is_none_or(|length| u64::from(time) + lasts(length) > self.time.into())
    }
}

/// A bulk chunk, with what the worker that reads it must know of the log before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AdmittedChunk {
    pub chunk: BulkChunk,
    pub position: Position,
    /// Whether it is replayed for an undo, and so may have been collected in favour of the store's copy of the log.
    pub is_before_undo: bool,
    /// The numbers of the rows that were seen before: as a rule none, or one run where an import was interrupted.
    repeats: Vec<RangeInclusive<u64>>,
    /// Leaves out nothing, except in a preview.
    horizon: Horizon,
    /// A wave brings this once for all its chunks.
    #[serde(skip)]
    forgotten: Option<Arc<Forgotten>>,
}

impl AdmittedChunk {
    /// Without the calls that are outside the window.
    pub(super) fn within(self, horizon: Horizon) -> Self {
        Self { horizon, ..self }
    }

    /// Without the late calls of these numbers.
    pub(crate) fn ignoring(self, forgotten: Option<Arc<Forgotten>>) -> Self {
        Self { forgotten, ..self }
    }

    /// Those of the chunk's rows that are to be applied.
    pub(crate) fn sequence(&self, mut rows: Inserts) -> Inserts {
        let mut seqs = self.chunk.seq..=u64::MAX;
        rows.retain(|row| {
            seqs.next().is_some_and(|seq| !is_among(&self.repeats, seq))
                && row.src != row.dst
                && self.horizon.counts(row)
                && self.forgotten.as_ref().is_none_or(|forgotten| !forgotten.ignores(row))
        });
        rows
    }
}

/// The latest call of the files that the first of these undos brings, as far as the others leave or replace those.
fn latest_replacing(undos: &[LoggedUndo]) -> Time {
    let new = undos[0].files.iter().filter_map(|stage| {
        let file = KnownFile::staged_under(&stage.source)?;
        let next =
            undos.iter().position(|undo| undo.files.iter().any(|it| it.source.as_str() == file)).filter(|&at| at > 0);
        Some((stage.closed_below as Time).min(next.map_or(Time::MAX, |at| latest_replacing(&undos[at..]))))
    });
    new.max().unwrap_or(0)
}

fn new_rows(chunk: &BulkChunk, repeats: &[RangeInclusive<u64>]) -> u64 {
    chunk.rows - repeats.iter().map(|run| run.end() - run.start() + 1).sum::<u64>()
}

/// How far the log has been applied, and what must be remembered of it. It is part of every checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Sequencer {
    position: CrossChecked,
    /// Of the record at `position`, and of all records up to it.
    last_checksum: u64,
    log_checksum: u64,
    /// The last record that had updates, since the checkpoint. The control log has the one before.
    #[serde(skip)]
    record_id: Option<RecordId>,
    /// The greatest time of any insert that has been applied.
    stream_time: CrossChecked,
    /// Where a logged advance last took it.
    advanced_to: Option<Time>,
    /// Copied on write, so that a checkpoint costs the superstep only a pointer.
    sources: Arc<Sources>,
    /// Only with a window, and if an earlier release has logged a dated record.
    time_jump_guard: Option<TimeJumpGuard>,
    /// The undos that are still to be reached, in order. The rows of their files use their ids, and do nothing else.
    #[serde(skip)]
    undos_ahead: Arc<[LoggedUndo]>,
}

/// The layout of a checkpoint's object. What was added after a release comes last.
/// The upload appends the checkpoint's ranks to this, so a further field must follow those.
#[derive(Serialize, Deserialize)]
struct Stored(
    #[serde(with = "Sequencer")] Sequencer,
    Option<Losses>,
    Option<Appendix>,
    Option<Supply>,
    Option<FileHistory>,
    Option<Arc<Forgotten>>,
    Option<Timeline>,
);

impl Serialize for Sequencer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (losses, appendix) = (self.sources.losses().clone(), self.sources.appendix().clone());
        let (supply, files) = (self.supply().clone(), self.sources.file_history().clone());
        let (forgotten, timeline) = (self.forgotten().cloned(), Some(self.sources.timeline().clone()));
        Stored(self.clone(), Some(losses), Some(appendix), Some(supply), Some(files), forgotten, timeline)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Sequencer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Stored(mut sequencer, losses, appendix, supply, files, forgotten, timeline) =
            Stored::deserialize(deserializer)?;
        let (StreamTime { time, waiting, .. }, has_appendix) = (sequencer.describe_time(), appendix.is_some());
        let sources = Arc::make_mut(&mut sequencer.sources);
        sources.restore(losses.unwrap_or_default(), appendix.unwrap_or_default(), supply, files.unwrap_or_default());
        if !has_appendix {
            sources.presume_streamed(waiting.map_or(time, |waiting| waiting.latest.max(time)));
        }
        sources.restore_timeline(timeline, forgotten, time);
        Ok(sequencer)
    }
}

impl Sequencer {
    /// Reads the contents of a checkpoint's object.
    pub(crate) fn decode(mut bytes: Vec<u8>) -> Result<Self, FormatError> {
        // Version 7 ends before the jump guard, and version 8 before that guard's last field. These bytes say `None` for
        // either, and for all that `Stored` has after it, and are otherwise left unread.
        bytes.extend([0; 7]);
        take(&mut &*bytes)
    }

    pub(crate) fn position(&self) -> Position {
        self.position.get()
    }

    pub(super) fn last_checksum(&self) -> u64 {
        self.last_checksum
    }

    pub(super) fn record_id(&self) -> Option<RecordId> {
        self.record_id
    }

    /// A running checksum of every record so far.
    pub fn log_checksum(&self) -> u64 {
        self.log_checksum
    }

    pub(crate) fn sources(&self) -> &Arc<Sources> {
        &self.sources
    }

    /// Every id that has been seen, as runs.
    pub fn seen(&self) -> impl Iterator<Item = (Source, RangeInclusive<u64>)> {
        self.sources.seen()
    }

    /// The handovers that still decide whose records count, in order for each source: its name, the position, the token,
    /// and whether the earlier owners have been shut out.
    pub fn handovers(&self) -> impl Iterator<Item = (&Source, Position, &str, bool)> {
        self.sources.handovers()
    }

    /// The marks by whose closing feeds have announced themselves.
    pub fn announced_feeds(&self) -> impl Iterator<Item = &Source> {
        self.sources.announced_feeds()
    }

    /// When the imported files last changed, and the sources of those that have a claim.
    pub fn claims(&self) -> (Position, impl Iterator<Item = &Source>) {
        (self.sources.imports().files_changed_at(), self.sources.imports().claimed())
    }

    /// The sources of the imported files that have an index, with that.
    pub fn indexed_files(&self) -> impl Iterator<Item = (&Source, tidewater_model::FileIndex)> {
        self.sources.imports().indexed()
    }

    /// Who has supplied each second of call time.
    pub fn supply(&self) -> &Supply {
        self.sources.supply()
    }

    /// The files within whose spans streams have skipped calls.
    pub fn files_relied_on(&self) -> impl Iterator<Item = &Source> {
        self.sources.file_history().relied_on()
    }

    /// The sources of all imported files.
    pub fn known_files(&self) -> impl Iterator<Item = &Source> {
        self.sources.imports().known()
    }

    /// The numbers whose late calls are ignored, if any has ever been forgotten.
    pub fn forgotten(&self) -> Option<&Arc<Forgotten>> {
        self.sources.timeline().forgotten()
    }

    /// The time from which the window is counted.
    pub fn stream_time(&self) -> Time {
        self.stream_time.get() as Time
    }

    /// The calls that wait, and all else that decides whether stream time may jump.
    pub fn time_jump_state(&self) -> Option<TimeJumpState> {
        self.time_jump_guard.clone().map(Into::into)
    }

    pub(super) fn describe_time(&self) -> StreamTime {
        let guard = self.time_jump_guard.as_ref();
        StreamTime {
            time: self.stream_time(),
            is_advanced: self.advanced_to == Some(self.stream_time()),
            is_live: guard.is_some_and(TimeJumpGuard::is_live),
            waiting: guard.and_then(TimeJumpGuard::waiting),
        }
    }

    pub(crate) fn advance(&mut self, time: Time) {
        if time > self.sources.timeline().lasting_time() {
            Arc::make_mut(&mut self.sources).timeline_mut().advance(time);
        }
        if time > self.stream_time() {
            (self.stream_time, self.advanced_to) = (CrossChecked::new(time.into()), Some(time));
        }
    }

    /// Takes in the undos after its position. Its graph must precede all of their files.
    pub(super) fn foresee(&mut self, undos: &[LoggedUndo]) {
        self.undos_ahead = undos.into();
    }

    pub(super) fn undos_ahead(&self) -> &[LoggedUndo] {
        &self.undos_ahead
    }

    /// Whether what this source inserts at the present position is undone later, or only staged.
    fn is_withheld(&self, source: &Source) -> bool {
        UndoneFile::withhold(source, self.position(), self.undos_ahead.iter().flat_map(|undo| &undo.files))
    }

    /// How far the files that are to be replaced have come. A replacement stands where they stood, so they still date a
    /// forget, but no later than its own latest call.
    fn time_of_replaced(&self) -> Time {
        let times = self.undos_ahead.iter().enumerate().flat_map(|(at, undo)| {
            let is_old =
                |file: &&UndoneFile| KnownFile::staged_under(&file.source).is_none() && file.began <= self.position();
            let latest =
                undo.files.iter().filter(is_old).map(|file| self.sources.timeline().latest_of(&file.source)).max();
            latest.map(|latest| latest.min(latest_replacing(&self.undos_ahead[at..])))
        });
        times.max().unwrap_or(0)
    }

    /// Moves on to the next record, whose bytes have this checksum.
    pub fn reach(&mut self, position: Position, checksum: u64) {
        (self.position, self.last_checksum) = (CrossChecked::new(position), checksum);
        self.log_checksum = running_checksum(self.log_checksum, position, checksum);
    }

    /// Moves on to the next record, and empties it if it is [void](tidewater_protocol::sources::Void).
    pub(super) fn enter(&mut self, logged: &mut Logged, settings: &Settings) {
        if self.undos_ahead.first().is_some_and(|undo| undo.record.position < logged.position) {
            self.undos_ahead = self.undos_ahead[1..].into();
        }
        self.reach(logged.position, logged.checksum);
        if self.sources.ensure_effect(&logged.record, logged.token.as_deref(), logged.yields_to_feeds).is_err() {
            if let Record::Batch(batch) = &logged.record {
                let marks = (0..).zip(&batch.updates).filter(|(_, it)| it.change.is_mark()).map(|(index, _)| index);
                Arc::make_mut(&mut self.sources).note_skipped_marks(
                    logged.position,
                    marks.collect(),
                    settings.limits.skipped_marks_max,
                );
            }
            (logged.record, logged.dating) = (Record::Advance(0), None);
        }
    }

    /// The open import that the next record is part of.
    pub(super) fn import_of(&self, record: &Record) -> Option<OpenImport> {
        self.sources.imports().of(record.first_source()?)
    }

    /// How many of a record's updates would be neither repeats nor outside the window, if it came next.
    /// A chunk's rows are not known here, so all count as being as late as its latest.
    pub(super) fn count_effective(&self, record: &Record, window: Option<Time>) -> u64 {
        let horizon = Horizon { window, time: self.stream_time() };
        match record {
            _ if record.first_source().is_some_and(|source| self.is_withheld(source)) => 0,
            Record::Batch(batch) => {
                let has_effect = |change| match change {
                    Change::Insert(call) => call.src != call.dst && horizon.counts(call),
                    _ => true,
                };
                let counts = batch.runs().map(|(source, seqs, run)| {
                    let repeats = self.sources.repeats_among(source, &seqs);
                    run.iter().filter(|update| !is_among(&repeats, update.seq) && has_effect(update.change)).count()
                });
                counts.sum::<usize>() as u64
            }
            Record::Bulk(chunk) if chunk.rows > 0 && chunk.latest.is_some_and(|time| horizon.may_count(time)) => {
                let repeats = self.sources.repeats_among(&chunk.source, &(chunk.seq..=chunk.seq + (chunk.rows - 1)));
                new_rows(chunk, &repeats)
            }
            _ => 0,
        }
    }

    /// Whether a chunk that came next could take stream time to the time of a row that is a repeat. Its `latest` must then
    /// be replaced by [that of its new rows](Self::latest_new) before it is admitted.
    pub(super) fn doubts_latest(&self, chunk: &BulkChunk) -> bool {
        let Some(last) = chunk.seqs().and_then(Iterator::max) else { return false };
        let repeats = self.sources.repeats_among(&chunk.source, &(chunk.seq..=last));
        let is_partly_new = !repeats.is_empty() && repeats != [chunk.seq..=last];
        chunk.latest > Some(self.stream_time()) && is_partly_new && !self.is_withheld(&chunk.source)
    }

    /// The latest time among those of a chunk's rows that would be applied if it came next.
    pub(super) fn latest_new(&self, chunk: &BulkChunk, rows: &[Edge]) -> Option<Time> {
        let repeats = self.sources.repeats_among(&chunk.source, &(chunk.seq..=chunk.seqs()?.max()?));
        let new = rows.iter().zip(chunk.seqs()?).filter(|(row, seq)| row.src != row.dst && !is_among(&repeats, *seq));
        new.map(|(row, _)| row.time).max()
    }

    /// Takes in the record that has just been [reached](Self::reach). A batch's new updates go to `apply` with their
    /// fields, as do calls that stop waiting. A chunk with any new row is returned.
    pub(super) fn admit(
        &mut self,
        record: Record,
        dating: Option<Dating>,
        settings: &Settings,
        mut apply: impl FnMut(Change, Option<Fields>),
    ) -> Option<AdmittedChunk> {
        if record.updates() > 0 {
            self.record_id = Some(RecordId { position: self.position(), checksum: self.last_checksum });
        }
        let (time_before, forgotten, mut forgets) = (self.stream_time(), self.forgotten().cloned(), Vec::new());
        let forgetting = if let Record::Batch(batch) = &record { batch.forgetting } else { None };
        let mut apply = |mut change, fields| {
            match &mut change {
                Change::Insert(call) if forgotten.as_ref().is_some_and(|it| it.ignores(*call)) => return,
                Change::Forget(forget) => {
                    forgets.push(*forget);
                    if forgetting.is_some() {
                        *forget = forget.sparing_later(settings.window.map(Window::new), time_before);
                    }
                }
                _ => {}
            }
            apply(change, fields);
        };
        if let Some((window, Dating { sender, .. })) = settings.window.zip(dating) {
            let is_new = self.time_jump_guard.is_none();
            let guard = self.time_jump_guard.get_or_insert_with(|| TimeJumpGuard::new(window, time_before));
            if !sender.is_released() {
                guard.leave_released_rule(window, time_before, &self.sources, is_new);
            }
            if let Sender::Census { edges } = sender {
                guard.take_census(edges);
            }
        }
        let mut admitted = None;
        match record {
            Record::Batch(batch) => self.admit_batch(&batch, dating, settings, &mut apply),
            Record::Bulk(mut chunk) => admitted = Some(std::mem::take(&mut chunk.slices)).zip(self.admit_chunk(chunk)),
            Record::Source(change) => self.change_source(change),
            Record::Advance(time) => self.advance(time),
            Record::Omitted(omission) if omission.may_lose_a_batch() => {
                Arc::make_mut(&mut self.sources).note_skipped_updates(self.position.get());
            }
            Record::Omitted(_) | Record::ConsistencyCheck | Record::Restored => {}
        }
        let time = self.stream_time();
        if let Some((guard, window)) = self.time_jump_guard.as_mut().zip(settings.window) {
            let mut judge = guard.judge(window, if admitted.is_some() { time_before } else { time }, dating);
            if let Some((slices, AdmittedChunk { chunk, repeats, .. })) = &admitted {
                judge.count_chunk(slices, new_rows(chunk, repeats), time);
            }
            self.stream_time = CrossChecked::new(judge.finish(apply).into());
            if self.sources.timeline().lasting_time() > self.stream_time() {
                let time = self.stream_time();
                Arc::make_mut(&mut self.sources).timeline_mut().hold_at(time);
            }
        }
        drop(forgotten);
        if !forgets.is_empty() {
            let (position, time) = (self.position(), time_before.max(self.time_of_replaced()));
            Arc::make_mut(&mut self.sources).timeline_mut().forget(position, &forgets, forgetting, time);
        }
        self.expire_indexes(time_before, settings.window.map(Window::new));
        admitted.map(|(_, chunk)| chunk)
    }

    /// That takes a pass over all files and forgotten numbers, so it is done once for each step of the window.
    fn expire_indexes(&mut self, time_before: Time, window: Option<Window>) {
        let has_stepped = |window: &Window| self.stream_time() / window.step() > time_before / window.step();
        if let Some(expired) = window.filter(has_stepped).and_then(|it| it.latest_expired(self.stream_time())) {
            Arc::make_mut(&mut self.sources).expire_indexes(expired);
            Arc::make_mut(&mut self.sources).timeline_mut().expire(expired);
        }
    }

    fn admit_batch(
        &mut self,
        batch: &Batch,
        dating: Option<Dating>,
        settings: &Settings,
        mut apply: impl FnMut(Change, Option<Fields>),
    ) {
        let (mut now, position) = (self.stream_time(), self.position());
        let withheld = Vec::from_iter(batch.sources.iter().positions(|source| self.is_withheld(source)));
        let guard = self.time_jump_guard.as_mut().zip(settings.window);
        let mut judge = guard.map(|(guard, window)| guard.judge(window, now, dating));
        let marks_max = settings.limits.skipped_marks_max;
        Arc::make_mut(&mut self.sources).admit_batch(position, batch, marks_max, |index, change| {
            let fields = batch.fields.get(index);
            match change {
                Change::Insert(Edge { src, dst, .. }) | Change::Expire { src, dst } if src == dst => return,
                Change::Insert(_) if withheld.contains(&batch.updates[index].source.into()) => return,
                Change::Insert(call) if judge.as_mut().is_some_and(|judge| !judge.admit(call, fields)) => return,
                Change::Insert(call) => now = now.max(call.time),
                Change::Expire { src, dst } => judge.iter_mut().for_each(|judge| judge.expire(src, dst)),
                _ => {}
            }
            apply(change, fields);
        });
        self.stream_time = CrossChecked::new(now.into());
    }

    /// `None` if every row was seen before, or is to be undone.
    pub(crate) fn admit_chunk(&mut self, chunk: BulkChunk) -> Option<AdmittedChunk> {
        let position = self.position();
        let repeats = Arc::make_mut(&mut self.sources).admit_chunk(position, &chunk).0?;
        if self.is_withheld(&chunk.source) {
            return None;
        }
        self.stream_time = CrossChecked::new(self.stream_time().max(chunk.latest.unwrap_or(0)).into());
        let (chunk, is_before_undo) = (chunk.without_sketch(), !self.undos_ahead.is_empty());
        Some(AdmittedChunk { chunk, position, is_before_undo, repeats, horizon: Horizon::default(), forgotten: None })
    }

    pub(crate) fn change_source(&mut self, change: SourceChange) {
        Arc::make_mut(&mut self.sources).apply(self.position.get(), change);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chunk(seq: u64, rows: u64) -> BulkChunk {
        BulkChunk { rows, ..BulkChunk::pack(Source::new("import").unwrap(), seq, &[]).0 }
    }

    #[test]
    #[should_panic = "has changed in memory"]
    fn a_position_that_has_changed_in_memory_is_no_cutoff() {
        let mut sequencer = Sequencer::default();
        sequencer.reach(12, 0);
        bytemuck::bytes_of_mut(&mut sequencer.position)[..2].iter_mut().for_each(|byte| *byte ^= 2);
        assert_eq!(sequencer.position(), 12);
    }

    #[test]
    fn billions_of_rows_are_remembered_as_ranges() {
        let mut sequencer = Sequencer::default();
        let chunks = || (0..5_000).map(|number| chunk(number * 1_000_000, 1_000_000));
        assert!(chunks().all(|chunk| sequencer.admit_chunk(chunk).unwrap().repeats.is_empty()));
        assert!(chunks().all(|chunk| sequencer.admit_chunk(chunk).is_none()));
        assert_eq!(sequencer.admit_chunk(chunk(4_999_999_990, 20)).unwrap().repeats, [4_999_999_990..=4_999_999_999]);
        assert_eq!(sequencer.sources.figures(tidewater_protocol::sources::SourceBudgets::default()).gaps, 0);
    }
}
