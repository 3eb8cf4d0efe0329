//! Writing calls, each under the id of its record, whether that was read from its topic or from a dead letter.
//!
//! The calls of a record with several rows have ids in a [source of their own](rows_of). The record's id is used after
//! them, and only if it has no bad row, so that it stays open for the letter like any other's.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use tidewater_client::{Client, WriteOptions, Written};
use tidewater_model::{BATCH_UPDATES_MAX, Batch, Change, Edge, Fields, Imported, Source, SourceChange, Time, Update};

use crate::dates::without_effect;
use crate::kafka::RETRY_PAUSE;
use crate::ledger::{row_ids, rows_of};
use crate::mapping::{Contents, Flaw};
use crate::{Error, Reminder, persist};

/// What a record holds, and its id.
pub(crate) struct Entry {
    pub source: Source,
    pub offset: u64,
    pub contents: Contents,
    pub ids: Ids,
}

/// Which ids a record uses up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ids {
    /// Its own, and those of its rows if it has several.
    Plain,
    /// Those of rows in any case. The source's [rows](rows_of) are in use, so even a plain record would leave a gap.
    AmongRows,
    /// Only those of its calls, which are [taken later](crate::retake). The source is one of rows.
    Retaken,
}

impl Ids {
    pub fn of_source(has_rows: bool) -> Self {
        if has_rows { Self::AmongRows } else { Self::Plain }
    }
}

impl Entry {
    /// Takes out the calls that are `is_bad`, which have this flaw.
    pub fn refuse(&mut self, flaw: Flaw, is_bad: impl Fn(Edge) -> bool) {
        if self.contents.calls.extract_if(.., |call| is_bad(call.edge)).count() > 0 {
            self.contents.flaw.get_or_insert(flaw);
        }
    }

    pub fn has_rows(&self) -> bool {
        self.ids == Ids::Retaken || self.contents.calls.iter().any(|call| call.row.is_some())
    }
}

/// What came of a write.
pub(crate) enum Outcome {
    /// All is logged. So many calls were left out, since an imported file supplies their times.
    Written { imported: u64 },
    /// The cluster takes no call from some time on. Those are now flaws, and the rest must be written again.
    TooLate,
}

#[derive(Clone, Copy)]
pub(crate) struct CallWriter<'a> {
    pub client: &'a Client,
    /// What becomes of calls at the times of an imported file. If they are refused, the feed stops.
    pub imported: Imported,
}

impl CallWriter<'_> {
    /// The entries must be [one batch's](batch_ranges). The marks are logged in one record with their own ids.
    pub async fn try_write(self, entries: &mut [Entry], marks: &[SourceChange]) -> Result<Outcome, Error> {
        let mut imported = 0;
        for batch in batches(entries, marks) {
            match self.send(&batch).await {
                Ok(acknowledgement) => imported += acknowledgement.imported,
                Err(error) if error.meets_a_file() => return Err(stop_at_file(&error)),
                Err(error) => {
                    let time = refused_time(&error, &batch).ok_or(error)?;
                    let is_too_late = |call: Edge| call.time >= time && call.src != call.dst;
                    entries.iter_mut().for_each(|entry| entry.refuse(Flaw::Early, is_too_late));
                    return Ok(Outcome::TooLate);
                }
            }
        }
        Ok(Outcome::Written { imported })
    }

    /// No call is left out for a file until the cluster has that file's rows, since its import may never be finished.
    async fn send(self, batch: &Batch) -> Result<Written, tidewater_client::Error> {
        let send_as = async |imported| {
            // Old calls have been left out, and one that has aged since is no reason to refuse the rest.
            let options = WriteOptions { imported, take_old_calls: true, ..WriteOptions::default() };
            persist(|| self.client.write_with(batch, options)).await
        };
        if self.imported != Imported::Skip {
            return send_as(self.imported).await;
        }
        match send_as(Imported::Refuse).await {
            Err(error) if error.meets_a_file() => self.await_imports(batch).await?,
            outcome => return outcome,
        }
        send_as(Imported::Skip).await
    }

    /// Returns once no unfinished import holds the time of any of these calls.
    async fn await_imports(self, batch: &Batch) -> Result<(), tidewater_client::Error> {
        let mut reminder = Reminder::default();
        loop {
            let files = persist(|| self.client.import_spans(0)).await?.files;
            let awaited = files.iter().find_map(|file| {
                let (below, mut times) = (file.unfinished_below?, batch.updates.iter().map(|it| it.change.call_time()));
                times.any(|time| time.is_some_and(|it| (file.first..=file.last).contains(&it))).then_some((file, below))
            });
            let Some((file, below)) = awaited else { return Ok(()) };
            if reminder.is_due() {
                tracing::warn!(
                    "waiting for the import of {}, which holds the times of the next calls. If it has stopped, run it \
                     again. If the file is gone, `tidewater sources close {} --below {below}` goes on WITHOUT the calls \
                     that it has not sent. If it has sent none, start the feed with --anyway instead",
                    file.name,
                    file.source
                );
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// For records that have their letters already. Returns how many calls were left out for a file's.
    pub async fn write(self, entries: &mut [Entry]) -> Result<u64, Error> {
        let mut left_out = 0;
        for batch in batch_ranges(entries) {
            left_out += loop {
                if let Outcome::Written { imported } = self.try_write(&mut entries[batch.clone()], &[]).await? {
                    break imported;
                }
            };
        }
        Ok(left_out)
    }
}

/// All that the cluster can object to in one call is too late a date, and then it would object to every later one too.
fn refused_time(error: &tidewater_client::Error, batch: &Batch) -> Option<Time> {
    let tidewater_client::Error::Refused(problem) = error else { return None };
    match batch.updates.get(problem.row?.checked_sub(1)?)?.change {
        Change::Insert(call) if call.src != call.dst => Some(call.time),
        _ => None,
    }
}

fn stop_at_file(error: &tidewater_client::Error) -> Error {
    Error::Stuck(format!(
        "the topic has calls at the times of an imported file, which may count twice: {error}\nStart the feed with \
         --skip-imported-times if the files have all calls of their times, or with --anyway if the topic's are other calls"
    ))
}

/// Divides records into as few batches as hold each one whole. One that has too many rows for that is alone.
pub(crate) fn batch_ranges(entries: &[Entry]) -> Vec<Range<usize>> {
    let (mut ranges, mut updates) = (Vec::<Range<usize>>::new(), 0);
    for (index, entry) in entries.iter().enumerate() {
        // A record among rows may also bring a second run to close, and a batch's closings are limited too.
        let needed =
            1 + if entry.has_rows() { entry.contents.calls.len() } else { (entry.ids == Ids::AmongRows).into() };
        match ranges.last_mut() {
            Some(last) if updates + needed <= BATCH_UPDATES_MAX => (last.end, updates) = (index + 1, updates + needed),
            _ => {
                ranges.push(index..index + 1);
                updates = needed;
            }
        }
    }
    ranges
}

/// One batch, after any that take the rows of a record for which it has no room.
fn batches(entries: &[Entry], marks: &[SourceChange]) -> Vec<Batch> {
    let (mut batches, mut batch) = (Vec::new(), Builder::default());
    for entry in entries.iter().filter(|entry| entry.has_rows()) {
        let source = if entry.ids == Ids::Retaken { entry.source.clone() } else { rows_of(&entry.source) };
        let first = *row_ids(entry.offset..=entry.offset).start();
        for call in &entry.contents.calls {
            batch.add(&source, first + u64::from(call.row.unwrap_or(0)), call.edge, call.fields);
            if batch.batch.updates.len() == BATCH_UPDATES_MAX {
                batches.push(std::mem::take(&mut batch).batch);
            }
        }
    }
    let mut finished = BTreeMap::<_, Vec<_>>::new();
    for entry in entries.iter().filter(|entry| entry.contents.flaw.is_none() && entry.ids != Ids::Retaken) {
        match entry.contents.calls[..] {
            [call] if call.row.is_none() => batch.add(&entry.source, entry.offset, call.edge, call.fields),
            _ => batch.add(&entry.source, entry.offset, without_effect(0), None),
        }
        if entry.ids == Ids::AmongRows || entry.has_rows() {
            extend_runs(finished.entry(&entry.source).or_default(), entry.offset);
        }
    }
    let rows = finished.into_iter().map(|(source, runs)| SourceChange::CloseRuns {
        source: rows_of(source),
        runs: runs.into_iter().map(row_ids).collect(),
    });
    batches.push(Batch { closings: marks.iter().cloned().chain(rows).collect(), ..batch.batch });
    batches.retain(|batch| !batch.updates.is_empty() || !batch.closings.is_empty());
    batches
}

/// Adds an offset to the last run if it follows that, and otherwise as a run of its own.
pub(crate) fn extend_runs(runs: &mut Vec<RangeInclusive<u64>>, offset: u64) {
    match runs.last_mut() {
        Some(last) if last.end() + 1 == offset => *last = *last.start()..=offset,
        _ => runs.push(offset..=offset),
    }
}

#[derive(Default)]
struct Builder {
    batch: Batch,
    numbers: BTreeMap<Source, u16>,
}

impl Builder {
    fn add(&mut self, source: &Source, seq: u64, call: Edge, fields: Option<Fields>) {
        let Self { batch, numbers } = self;
        let source = numbers.get(source).copied().unwrap_or_else(|| {
            batch.sources.push(source.clone());
            *numbers.entry(source.clone()).or_insert(batch.sources.len() as u16 - 1)
        });
        batch.fields.add(batch.updates.len(), fields);
        batch.updates.push(Update { source, seq, change: Change::Insert(call) });
    }
}
