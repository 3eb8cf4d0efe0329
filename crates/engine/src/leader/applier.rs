//! From the update log to the workers: which records a superstep takes, and sending them in waves of bounded size.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_host::{Host, LogError};
use tidewater_model::{Change, Position, Record, Update};
use tidewater_placement::Strategy;

use super::full_run::{FullRun, is_large_backlog};
use super::read_ahead::{Logged, ReadAhead};
use super::{Preview, Purpose, Sequencer, Wave};
use crate::epoch::Homes;
use crate::error::EpochError;
use crate::peers::SendBuffers;
use crate::tasks::RETRY_PAUSE;
use crate::{ControlState, Declaration, Epoch, SourceFigures, StreamTime};

/// A log's end may briefly seem to go back.
/// One that stays short for this many checks, a second apart, has lost records.
const SHORT_LOG_CHECKS_MAX: usize = 30;

/// Reads the update log, and divides it into supersteps and waves. It knows nothing of what else a superstep does.
///
/// Each superstep is one call of [`begin`](Self::begin), and then [`wave`](Self::wave) and
/// [`finish`](Self::finish) in turn, with [`gather`](Self::gather) before every wave but the first.
pub(super) struct LogApplier {
    host: Host,
    epoch: Arc<Epoch>,
    /// The last superstep that an earlier epoch declared. The first of this epoch must reach as far.
    inherited: Declaration,
    /// A position that is known to be in the log, and that the next superstep must reach.
    cutoff_min: Position,
    read_ahead: ReadAhead,
    sequencer: Sequencer,
    phase: Phase,
    /// The records that the present superstep has taken and not sent yet.
    backlog: VecDeque<Logged>,
    /// How many updates the backlog had when it was last filled.
    backlog_updates: u64,
    /// Set if the present superstep is a full run.
    full_run: Option<FullRun>,
    /// The last record of the import that has been previewed. The superstep that begins it must reach as far.
    previewed: Position,
}

/// Where the next wave is to come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// No superstep is under way.
    Idle,
    /// From the backlog.
    Applying,
    /// From whatever has been logged by this time.
    Gathering(Duration),
}

/// What a superstep has taken from the log.
#[derive(Clone, Debug, Default)]
pub(super) struct Applied {
    pub cutoff: Position,
    pub log_checksum: u64,
    pub sources: SourceFigures,
    pub stream_time: StreamTime,
    pub is_full_run: bool,
    /// Whether it is a full run with bulk chunks among its records.
    pub has_import: bool,
    /// Whether replaying it would take about as long as loading the whole graph.
    pub is_large: bool,
}

impl LogApplier {
    /// Starts to read the log after the sequencer's position.
    pub(super) fn start(host: &Host, epoch: &Arc<Epoch>, control: &ControlState, sequencer: Sequencer) -> Self {
        Self {
            host: host.clone(),
            epoch: Arc::clone(epoch),
            inherited: control.declared,
            cutoff_min: control.declared.cutoff,
            read_ahead: ReadAhead::start(host, &sequencer, control, epoch.settings.limits.wave_updates_max),
            sequencer,
            phase: Phase::Idle,
            backlog: VecDeque::new(),
            backlog_updates: 0,
            full_run: None,
            previewed: 0,
        }
    }

    /// Its state as of the last record that has been sent.
    pub(super) fn sequencer(&self) -> &Sequencer {
        &self.sequencer
    }

    /// Whether the last superstep has had its last wave.
    pub(super) fn is_idle(&self) -> bool {
        self.phase == Phase::Idle
    }

    /// Logs a record that changes nothing, through any outage, so that the next superstep has a new cutoff.
    pub(super) async fn move_cutoff(&mut self) -> Result<(), EpochError> {
        self.cutoff_min = loop {
            match self.host.updates.append(Record::Advance(0).encode()).await {
                Err(LogError::Unavailable(_)) => self.host.runtime.sleep(RETRY_PAUSE).await,
                outcome => break outcome?.max(self.cutoff_min),
            }
        };
        Ok(())
    }

    /// Fails if no record can follow those that have been taken.
    pub(super) fn check(&self) -> Result<(), EpochError> {
        self.read_ahead.check()
    }

    /// Waits until there is a record to take.
    pub(super) async fn await_record(&self) -> Result<(), EpochError> {
        self.read_ahead.wait(Position::MAX).await
    }

    /// Waits for more of the records that an earlier epoch declared, and tells a slow log from one that has lost them.
    pub(super) async fn await_declared_records(&self) -> Result<(), EpochError> {
        let (cutoff, mut short_checks) = (self.cutoff_min, 0);
        loop {
            if let Some(outcome) = self.host.runtime.within(Duration::from_secs(1), self.read_ahead.wait(cutoff)).await
            {
                return outcome;
            }
            short_checks =
                if self.host.updates.end().await.is_ok_and(|end| end < cutoff) { short_checks + 1 } else { 0 };
            if short_checks > SHORT_LOG_CHECKS_MAX {
                return Err(EpochError::LogChanged(format!("it ends before position {cutoff}, which has been served")));
            }
        }
    }

    /// Begins a superstep with all that has been read. It is a full run if it must be, or if that is quicker for a
    /// graph of so many edges.
    pub(super) fn begin(&mut self, needs_full_run: bool, edges: u64) {
        self.fill_backlog();
        let is_full_run = needs_full_run || is_large_backlog(self.backlog_updates, edges, &self.epoch);
        self.full_run = is_full_run.then(|| FullRun::new(edges, self.host.runtime.now()));
    }

    /// A first reading of the import that the superstep begins with, if there is one that may be worth placing.
    pub(super) fn preview(&self, control: &ControlState, edges: u64) -> Option<Preview> {
        let (Self { host, epoch, sequencer, .. }, limits) = (self, self.epoch.settings.limits);
        let is_large_import =
            |logged: &Logged| logged.record.is_import() && logged.record.updates() >= limits.previewed_rows_min;
        let is_placing = matches!(epoch.settings.placement, Strategy::Adaptive | Strategy::Frozen)
            && epoch.members.len() > 1
            && control.orders.migration_bytes_per_s != Some(0);
        // Hints move no vertex that exists, so they are of use only while few do.
        (is_placing && edges <= limits.full_run_updates_min && self.backlog.iter().any(is_large_import))
            .then(|| Preview::new(host, epoch, ReadAhead::start(host, sequencer, control, limits.wave_updates_max)))
    }

    /// Makes the superstep a full run that takes in the import up to `position`, without waiting for it again.
    pub(super) fn take_import(&mut self, position: Position, edges: u64) {
        (self.previewed, self.full_run) = (position, Some(FullRun::new(edges, self.host.runtime.now())));
    }

    /// Waits for more records, if this is a full run that has asked for them.
    pub(super) async fn gather(&mut self) {
        let (Phase::Gathering(until), runtime) = (self.phase, &self.host.runtime) else { return };
        // A failure is left for the next superstep, so that this one shows what came before it.
        if let Some(Err(_)) = runtime.within(until.saturating_sub(runtime.now()), self.await_record()).await {
            runtime.sleep(until.saturating_sub(runtime.now())).await;
        }
        self.fill_backlog();
    }

    /// Takes one wave from the backlog: a run of batches, and then up to one bulk chunk for each worker. Batches are
    /// applied before chunks, so only one that touches no edge may follow a chunk.
    pub(super) fn wave(&mut self, updates: &mut SendBuffers) -> Result<Wave, EpochError> {
        let homes = self.epoch.homes();
        let (mut chunks, time_before) = (Vec::new(), self.sequencer.stream_time());
        let is_mark = |update: &Update| update.change.is_mark();
        let fits = |logged: &Logged, chunks: usize| match &logged.record {
            Record::Bulk(_) => chunks < homes.count(),
            Record::Batch(batch) => chunks == 0 || batch.updates.iter().all(is_mark),
            Record::Advance(_) | Record::Source(_) | Record::Omitted(_) => true,
        };
        while let Some(logged) = self.backlog.pop_front_if(|logged| fits(logged, chunks.len())) {
            self.sequencer.reach(logged.position, logged.checksum);
            if logged.position == self.inherited.cutoff && self.sequencer.log_checksum() != self.inherited.log_checksum
            {
                return Err(EpochError::LogChanged(format!("the records up to position {} differ", logged.position)));
            }
            self.full_run.iter_mut().for_each(|full_run| full_run.note_updates(logged.record.updates()));
            if let Some(full_run) = &mut self.full_run {
                match &logged.record {
                    record if logged.position <= self.previewed => full_run.note_previewed(record.updates()),
                    Record::Bulk(chunk) => full_run.note_import(chunk.rows, self.host.runtime.now()),
                    _ => {}
                }
            }
            match logged.record {
                Record::Batch(batch) => {
                    self.sequencer.admit_batch(&batch, |update| address(update, updates, homes));
                }
                Record::Bulk(chunk) => chunks.extend(self.sequencer.admit_chunk(chunk)),
                Record::Source(change) => self.sequencer.change_source(change),
                Record::Advance(time) => self.sequencer.advance(time),
                Record::Omitted(_) => {}
            }
        }
        let times = time_before..self.sequencer.stream_time();
        Ok(Wave { purpose: Purpose::Apply, is_full_run: self.full_run.is_some(), chunks, times, plan: None })
    }

    /// Ends the superstep, unless another wave must follow the one that was just taken.
    pub(super) async fn finish(&mut self) -> Result<Option<Applied>, EpochError> {
        if !self.backlog.is_empty() {
            return Ok(None);
        }
        if self.sequencer.position() < self.cutoff_min {
            self.await_declared_records().await?;
            self.fill_backlog();
            return Ok(None);
        }
        if self.sequencer.position() < self.previewed {
            self.await_record().await?;
            self.fill_backlog();
            return Ok(None);
        }
        let (now, full_run) = (self.host.runtime.now(), self.full_run.as_mut());
        let until = full_run.and_then(|full_run| full_run.ask_for_more(self.backlog_updates, &self.epoch, now));
        self.phase = until.map_or(Phase::Idle, Phase::Gathering);
        Ok(self.is_idle().then(|| self.applied()))
    }

    fn applied(&self) -> Applied {
        let (sequencer, full_run) = (&self.sequencer, self.full_run.as_ref());
        Applied {
            cutoff: sequencer.position(),
            log_checksum: sequencer.log_checksum(),
            sources: sequencer.sources().figures(self.epoch.settings.source_budgets),
            stream_time: StreamTime { time: sequencer.stream_time(), is_advanced: sequencer.is_advanced() },
            is_full_run: full_run.is_some(),
            has_import: full_run.is_some_and(FullRun::has_import),
            is_large: full_run.is_some_and(|full_run| full_run.is_large(&self.epoch)),
        }
    }

    fn fill_backlog(&mut self) {
        self.read_ahead.take(&mut self.backlog);
        self.backlog_updates = self.backlog.iter().map(|logged| logged.record.updates()).sum();
        self.phase = Phase::Applying;
    }
}

/// Starts an update on its way to its owners, by way of the home of its callee.
pub(crate) fn address(update: Change, updates: &mut SendBuffers, homes: Homes) {
    updates.write(homes.of(update.ends().1), &update);
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;
    use tidewater_model::{BulkChunk, Source};

    use super::*;

    fn chunk(seq: u64) -> Record {
        Record::Bulk(BulkChunk { rows: 1, ..BulkChunk::pack(Source::new("import").unwrap(), seq, &[]).0 })
    }

    /// The first superstep of an epoch with two workers: how many chunks each of its waves has, and what it took.
    fn first_superstep(records: &[Record], inherited: Declaration) -> Result<(Vec<usize>, Applied), EpochError> {
        let (cluster, mut control) = (MemoryCluster::default(), ControlState::default());
        let (host, epoch) = (cluster.host(), Arc::new(Epoch::on_machines(["a", "b"])));
        control.declared = inherited;
        cluster.block_on(async {
            for record in records {
                host.updates.append(record.encode()).await?;
            }
            let (mut applier, mut waves) = (LogApplier::start(&host, &epoch, &control, Sequencer::default()), vec![]);
            applier.await_declared_records().await?;
            applier.begin(false, 0);
            loop {
                waves.push(applier.wave(&mut SendBuffers::default())?.chunks.len());
                if let Some(applied) = applier.finish().await? {
                    return Ok((waves, applied));
                }
                applier.gather().await;
            }
        })
    }

    #[test]
    fn a_wave_has_at_most_one_chunk_for_each_worker_and_none_that_was_seen_before() {
        let (waves, applied) = first_superstep(&[0, 1, 1, 2, 3, 4].map(chunk), Declaration::default()).unwrap();
        assert_eq!((waves, applied.cutoff), (vec![2, 2, 1], 6));
    }

    #[test]
    fn the_log_must_still_hold_what_an_earlier_epoch_declared() {
        let Applied { cutoff, log_checksum, .. } =
            first_superstep(&[0, 1].map(chunk), Declaration::default()).unwrap().1;
        let declared = Declaration { superstep: 1, cutoff, log_checksum };
        assert_eq!(first_superstep(&[0, 1, 2].map(chunk), declared).unwrap().1.cutoff, 3);
        for changed in [&[chunk(0)][..], &[chunk(7), chunk(1)]] {
            assert!(matches!(first_superstep(changed, declared), Err(EpochError::LogChanged(_))));
        }
    }
}
