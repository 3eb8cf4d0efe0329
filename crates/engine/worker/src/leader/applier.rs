//! From the update log to the workers: which records a superstep takes, and sending them in waves of bounded size.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_exchange::{Channel, Outbox, SendBuffers};
use tidewater_host::{Host, LogError, LogName, RETRY_PAUSE};
use tidewater_model::{CallRecord, Change, Omission, Position, Record, Update};
use tidewater_protocol::control::{ControlState, LoggedUndo, Turns};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::log_fault::trial;
use tidewater_protocol::log_mismatch::{LogMismatch, Stretch};
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::results::StreamTime;
use tidewater_protocol::sources::SourceFigures;
use tidewater_shard::directory::{MarkNotes, address, send_call_record};

use super::conditions::SentConditions;
use super::full_run::{FullRun, is_large_backlog};
use super::log_end::LogEnd;
use super::plan::{Purpose, Wave};
use super::portion::Portions;
use super::preview::{Preview, first_imported};
use super::read_ahead::{Logged, ReadAhead, UPDATE_BYTES};
use super::sequencer::Sequencer;
use super::shared_cutoffs::SharedCutoffs;
use crate::chunks::read_chunk;
use crate::limits::leader_applier::{BACKLOG_UPDATES_MIN, SHORT_LOG_CHECKS_MAX};
use crate::limits::leader_portion::PARTS_OF_FULL_RUN_MAX;

/// Reads the update log, and divides it into supersteps and waves. It knows nothing of what else a superstep does.
///
/// Each superstep is one call of [`begin`](Self::begin), and then [`wave`](Self::wave) and
/// [`finish`](Self::finish) in turn, with [`gather`](Self::gather) before every wave but the first.
pub(super) struct LogApplier {
    host: Host,
    epoch: Arc<Epoch>,
    /// The records from the checkpoint to the last superstep that an earlier epoch declared. The first of this epoch must
    /// reach as far.
    inherited: Stretch,
    inherited_record_id: Option<RecordId>,
    /// The last records that are known to be in the log, and that the next superstep must reach.
    awaited: Stretch,
    /// Set while the superstep must go on to the log's end.
    log_end: Option<LogEnd>,
    read_ahead: ReadAhead,
    wave_bytes_max: u64,
    sequencer: Sequencer,
    phase: Phase,
    portions: Portions,
    /// When the present superstep began, and how many updates its records have had so far.
    began: Duration,
    updates: u64,
    /// Whether as much as can be read ahead was waiting when it began.
    is_behind: bool,
    /// The records that the present superstep has taken and not sent yet.
    backlog: VecDeque<Logged>,
    /// Set if the present superstep is a full run.
    full_run: Option<FullRun>,
    /// The last record of the import that has been previewed. The superstep that begins it must reach as far.
    previewed: Position,
    /// Where the present superstep must end, once the replicas have agreed on that.
    cutoff: Option<Position>,
    /// The last consistency check that the present superstep has taken.
    consistency_check: Option<Position>,
    /// The last chunk whose rows were read here, to learn how far they move stream time.
    examined: Position,
    /// The fields of the last wave's inserts, addressed to their callers' homes.
    call_records: SendBuffers,
    mark_notes: MarkNotes,
    conditions: SentConditions,
    /// The undo that has ended this epoch, since its files are in the graph.
    unforeseen_undo: Option<LoggedUndo>,
}

/// Where the next wave is to come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// No superstep is under way.
    Idle,
    /// From the backlog.
    Applying,
    /// From nowhere: the superstep takes no records.
    InPlace,
    /// From whatever has been logged by this time.
    Gathering(Duration),
}

/// What a superstep has taken from the log.
#[derive(Clone, Debug, Default)]
pub(super) struct Applied {
    /// The numbers of its cutoff, among several replicas.
    pub turns: Option<Turns>,
    pub cutoff: Position,
    /// How many its records have, repeats included.
    pub updates: u64,
    pub log_checksum: u64,
    pub record_id: Option<RecordId>,
    pub sources: SourceFigures,
    pub stream_time: StreamTime,
    pub is_full_run: bool,
    /// Whether it is a full run with the rows of an import among its updates.
    pub has_import: bool,
    /// Whether replaying it would take about as long as loading the whole graph.
    pub is_large: bool,
    /// Whether it leaves about as many updates as one superstep takes, or more.
    pub is_portion: bool,
    /// Whether it began with a backlog that is too long to be read ahead.
    pub is_behind: bool,
    /// Whether its last record is a consistency check.
    pub is_consistency_check: bool,
    /// Whether it passes over a cutoff that another replica may show.
    pub skips_cutoffs: bool,
}

impl LogApplier {
    /// Starts to read the log after the sequencer's position.
    pub(super) fn start(
        host: &Host,
        epoch: &Arc<Epoch>,
        control: &ControlState,
        mut sequencer: Sequencer,
        read_ahead_bytes_max: u64,
    ) -> Self {
        let wave_bytes_max = read_ahead_bytes_max.min(epoch.settings.limits.wave_updates_max * UPDATE_BYTES);
        let declared = control.inherited_by(epoch);
        let inherited = Stretch {
            until: declared.cutoff,
            checksum: declared.log_checksum,
            ..Stretch::empty(sequencer.position(), sequencer.log_checksum())
        };
        sequencer.foresee(control.undos_after(sequencer.position()));
        // Before the last undo, a graph without its files is no cutoff's.
        let undo = control.undos_after(inherited.until.max(sequencer.position())).last();
        Self {
            host: host.clone(),
            epoch: Arc::clone(epoch),
            inherited,
            inherited_record_id: declared.record_id,
            awaited: undo.map_or(inherited, |undo| Stretch::of(undo.record)),
            log_end: None,
            read_ahead: ReadAhead::start(host, &sequencer, control, wave_bytes_max),
            wave_bytes_max,
            conditions: SentConditions::after(sequencer.position()),
            sequencer,
            phase: Phase::Idle,
            portions: Portions::default(),
            began: Duration::ZERO,
            updates: 0,
            is_behind: false,
            backlog: VecDeque::new(),
            full_run: None,
            previewed: 0,
            cutoff: None,
            consistency_check: None,
            examined: 0,
            call_records: SendBuffers::default(),
            mark_notes: MarkNotes::default(),
            unforeseen_undo: None,
        }
    }

    /// Addresses updates to the homes of a new term from now on.
    pub(super) fn begin_term(&mut self, epoch: &Arc<Epoch>) {
        self.epoch = Arc::clone(epoch);
    }

    /// Takes the log up to `cutoff` and sends nothing, since the workers have applied it.
    pub(super) async fn pass_over(&mut self, cutoff: Position) -> Result<(), EpochError> {
        self.cutoff = Some(cutoff);
        while self.sequencer.position() < cutoff {
            if self.backlog.is_empty() {
                self.await_declared_records().await?;
                self.await_record().await?;
                self.fill_backlog();
            }
            self.examine_next_chunk().await?;
            self.wave(&mut SendBuffers::default())?;
            self.send_details(&mut Outbox::default());
            self.take_conditions();
        }
        self.phase = Phase::Idle;
        self.cutoff = None;
        Ok(())
    }

    /// Its state as of the last record that has been sent.
    pub(super) fn sequencer(&self) -> &Sequencer {
        &self.sequencer
    }

    /// Whether the last superstep has had its last wave.
    pub(super) fn is_idle(&self) -> bool {
        self.phase == Phase::Idle
    }

    /// Takes note that the last superstep is over, and its migration too.
    pub(super) fn note_idle(&mut self) {
        self.portions.note_idle(self.host.runtime.now());
    }

    /// Logs a record that changes nothing, through any outage, so that the next superstep has a new cutoff.
    pub(super) async fn move_cutoff(&mut self) -> Result<(), EpochError> {
        let payload = Record::Advance(0).encode();
        let position = loop {
            match self.host.updates.append(payload.clone()).await {
                Err(LogError::Unavailable(_)) => self.host.runtime.sleep(RETRY_PAUSE).await,
                outcome => break outcome?,
            }
        };
        if position > self.awaited.until {
            self.awaited = Stretch::of(RecordId::new(position, &payload));
        }
        Ok(())
    }

    /// Has the next superstep take every record that the log has by then.
    pub(super) fn take_whole_log(&mut self, log_end: LogEnd) {
        self.log_end = Some(log_end);
    }

    /// Fails if no record can follow those that have been taken.
    pub(super) fn check(&self) -> Result<(), EpochError> {
        self.read_ahead.check()
    }

    /// Waits until there is a record to take.
    pub(super) async fn await_record(&self) -> Result<(), EpochError> {
        self.read_ahead.wait(Position::MAX).await
    }

    /// Waits until about so many updates have been read, or as many as a wave takes.
    pub(super) async fn await_updates(&self, count: u64) {
        self.read_ahead.wait_for_bytes(self.wave_bytes_max.min(count.saturating_mul(UPDATE_BYTES))).await;
    }

    /// Waits for more of the records that an earlier epoch declared, and tells a slow log from one that has lost them.
    pub(super) async fn await_declared_records(&self) -> Result<(), EpochError> {
        let (cutoff, mut short_checks) = (self.awaited.until, 0);
        loop {
            if let Some(outcome) = self.host.runtime.within(Duration::from_secs(1), self.read_ahead.wait(cutoff)).await
            {
                return outcome;
            }
            short_checks =
                if self.host.updates.end_hint().await.is_ok_and(|end| end < cutoff) { short_checks + 1 } else { 0 };
            // A deposed leader of the log goes on giving its own end.
            if short_checks > SHORT_LOG_CHECKS_MAX
                && self.host.updates.proven_end(trial(LogName::Updates)).await.is_ok_and(|end| end < cutoff)
            {
                let how = format!("it {} {cutoff}, which has been served", LogError::SHORTFALL);
                return Err(EpochError::LogChanged(how, LogMismatch::Lacks(self.awaited)));
            }
        }
    }

    /// Reads past the records that come before a log's first calls, such as an import's declaration, so that a replay
    /// from the start finds the import and previews it.
    pub(super) async fn await_first_calls(&mut self) -> Result<(), EpochError> {
        let limits = self.epoch.settings.limits;
        loop {
            self.await_declared_records().await?;
            self.read_ahead.take(&mut self.backlog);
            let Some(last) = self.backlog.back() else { return Ok(()) };
            let weight: u64 = self.backlog.iter().map(|logged| 1 + logged.record.updates()).sum();
            let is_full = self.backlog.iter().map(|logged| logged.bytes).sum::<u64>() >= self.wave_bytes_max;
            if is_full || last.position >= self.awaited.until || weight >= limits.previewed_rows_min {
                return Ok(());
            }
        }
    }

    /// Begins a superstep with all that has been read. It is a full run if it must be, or if that is quicker for a
    /// graph of so many edges. Any other superstep takes a portion of those records, and ends at the last consistency check in it.
    pub(super) fn begin(&mut self, needs_full_run: bool, edges: u64) {
        self.is_behind = self.read_ahead.bytes() >= self.wave_bytes_max.max(BACKLOG_UPDATES_MIN * UPDATE_BYTES);
        self.fill_backlog();
        let is_large = |count: &dyn Fn(&Record) -> u64| {
            is_large_backlog(self.backlog.iter().map(|logged| count(&logged.record)).sum(), edges, &self.epoch)
        };
        let effective = |record: &Record| self.sequencer.count_effective(record, self.epoch.settings.window);
        // The first count is nearly free, and spares an ordinary superstep the second.
        let is_full_run = needs_full_run || (is_large(&Record::updates) && is_large(&effective));
        self.full_run = is_full_run.then(|| FullRun::new(edges, self.host.runtime.now()));
        (self.consistency_check, self.began, self.updates) = (None, self.host.runtime.now(), 0);
        if !is_full_run {
            // A replica that is behind the others must be able to skip.
            let updates_max = if self.epoch.replicas > 1 { u64::MAX } else { self.portion() };
            let kept = self.records_within(updates_max);
            self.read_ahead.put_back(self.backlog.split_off(kept));
        }
    }

    fn portion(&self) -> u64 {
        self.portions.updates_max().max(self.epoch.settings.limits.full_run_updates_min / PARTS_OF_FULL_RUN_MAX)
    }

    /// How many of the backlog's records it takes to reach so many updates that have an effect, or the last consistency check before that.
    fn records_within(&self, updates_max: u64) -> usize {
        let (may_end, mut updates) = (|logged: &Logged| logged.position >= self.awaited.until, 0);
        let is_last = |logged: &Logged| {
            updates += self.sequencer.count_effective(&logged.record, self.epoch.settings.window);
            updates >= updates_max && may_end(logged)
        };
        // As in `begin`, a count that is nearly free spares an ordinary superstep the other.
        let is_long = self.backlog.iter().map(|logged| logged.record.updates()).sum::<u64>() > updates_max;
        let last = if is_long { self.backlog.iter().position(is_last) } else { None };
        let count = last.map_or(self.backlog.len(), |last| last + 1);
        let consistency_check =
            self.backlog.range(..count).rposition(|it| it.record == Record::ConsistencyCheck && may_end(it));
        consistency_check.map_or(count, |consistency_check| consistency_check + 1)
    }

    /// Has the superstep that has just begun end at a cutoff that all replicas share. A full run gets one at its end.
    pub(super) async fn share_cutoff(&mut self, cutoffs: &mut SharedCutoffs) -> Result<(), EpochError> {
        if let (None, Some(last)) = (&self.full_run, self.backlog.back()) {
            let wanted = self.backlog[self.records_within(self.portion()) - 1].position;
            // A repair may have undone a superstep that had been declared.
            let position = self.sequencer.position().max(self.inherited.until.saturating_sub(1));
            let now = self.host.runtime.now();
            self.cutoff = Some(cutoffs.next(position, wanted, last.position, now).await?);
            self.trim_backlog();
        }
        Ok(())
    }

    /// Begins a full run at the last superstep's cutoff.
    pub(super) fn begin_in_place(&mut self, edges: u64) {
        assert!(self.backlog.is_empty(), "the last superstep has sent all that it took");
        self.full_run = Some(FullRun::new(edges, self.host.runtime.now()));
        (self.phase, self.consistency_check, self.updates) = (Phase::InPlace, None, 0);
    }

    /// A first reading of the import that the superstep begins with, if there is one that may be worth placing.
    pub(super) fn preview(&self, control: &ControlState, edges: u64) -> Option<Preview> {
        let (Self { host, epoch, sequencer, .. }, limits) = (self, self.epoch.settings.limits);
        if !epoch.places_imports(control, edges) {
            return None;
        }
        let known = first_imported(&self.backlog, sequencer, epoch.settings.window, limits.previewed_rows_min)?;
        let read_ahead = ReadAhead::start(host, sequencer, control, self.wave_bytes_max);
        Some(Preview::new(host, epoch, read_ahead, sequencer.clone(), known, edges))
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

    /// Takes one wave from the backlog: its batches and its bulk chunks. Batches are applied before chunks, so only one that
    /// removes no edge may follow a chunk. A batch that forgets a number ends the wave.
    pub(super) fn wave(&mut self, updates: &mut SendBuffers) -> Result<Wave, EpochError> {
        let homes = self.epoch.homes();
        let (mut chunks, time_before) = (Vec::new(), self.sequencer.stream_time());
        let examined = self.examined;
        let is_removal = |update: &Update| matches!(update.change, Change::Expire { .. });
        let fits = |logged: &Logged, chunks: usize, sequencer: &Sequencer| match &logged.record {
            Record::Bulk(chunk) => logged.position == examined || !sequencer.doubts_latest(chunk),
            Record::Batch(batch) => chunks == 0 || !batch.updates.iter().any(is_removal),
            Record::Advance(_)
            | Record::Source(_)
            | Record::Omitted(_)
            | Record::ConsistencyCheck
            | Record::Restored => true,
        };
        let (mut forgotten, mut forgets, mut keeps_callers) = (None, Vec::new(), false);
        while forgets.is_empty()
            && let Some(mut logged) = self.backlog.pop_front_if(|logged| fits(logged, chunks.len(), &self.sequencer))
        {
            self.updates += logged.record.updates();
            self.sequencer.enter(&mut logged, &self.epoch.settings);
            if logged.position == self.inherited.until && self.sequencer.log_checksum() != self.inherited.checksum {
                let how = format!("the records up to position {} differ", logged.position);
                return Err(EpochError::LogChanged(how, LogMismatch::Lacks(self.inherited)));
            }
            self.check_undo(&logged)?;
            if let Some(full_run) = &mut self.full_run {
                let effective = self.sequencer.count_effective(&logged.record, self.epoch.settings.window);
                full_run.note_updates(effective);
                let import = self.sequencer.import_of(&logged.record).map(|import| import.began);
                if import.is_some() || matches!(logged.record, Record::Bulk(_)) {
                    // The preview has done all the waiting that its rows have earned, and so has an earlier superstep.
                    let awaited = import.filter(|_| logged.position > self.previewed.max(self.inherited.until));
                    full_run.note_import(awaited, effective, self.host.runtime.now());
                }
            }
            if logged.record == Record::ConsistencyCheck {
                self.consistency_check = Some(logged.position);
            }
            // A forget would have to copy them all while they are held, so they are held only for chunks.
            if chunks.is_empty() && matches!(logged.record, Record::Bulk(_)) {
                forgotten = self.sequencer.forgotten().cloned();
            }
            keeps_callers = matches!(&logged.record, Record::Batch(batch) if batch.forgetting.is_some());
            let note = if let Record::Batch(batch) = &mut logged.record { batch.note.take() } else { None };
            let apply = |update: Change, fields| {
                match &note {
                    Some(note) if update.is_mark() => {
                        let condition =
                            matches!(update, Change::MarkIf { .. }).then(|| self.conditions.add(logged.position));
                        self.mark_notes.address(update, note, condition, updates, &homes)
                    }
                    _ => address(update, updates, &homes),
                }
                match (update, fields) {
                    (Change::Insert(call), Some(fields)) => {
                        send_call_record(CallRecord::new(call, fields), homes.of(call.src), &mut self.call_records);
                    }
                    (Change::Forget(forget), _) => forgets.push(forget),
                    _ => {}
                }
            };
            chunks.extend(self.sequencer.admit(logged.record, logged.dating, &self.epoch.settings, apply));
        }
        let times = time_before..self.sequencer.stream_time();
        let (is_full_run, forgotten) = (self.full_run.is_some(), forgotten.filter(|_| !chunks.is_empty()));
        Ok(Wave { purpose: Purpose::Apply, is_full_run, chunks, forgotten, forgets, keeps_callers, times, plan: None })
    }

    /// Fails unless the record that has just been entered is an undo just if this epoch has foreseen one there.
    fn check_undo(&mut self, logged: &Logged) -> Result<(), EpochError> {
        let record = RecordId { position: logged.position, checksum: logged.checksum };
        let foreseen = self.sequencer.undos_ahead().first().map(|undo| undo.record);
        match (&logged.record, foreseen.filter(|foreseen| foreseen.position == record.position)) {
            (Record::Source(change), None) if change.undo().is_some() => {
                self.unforeseen_undo = Some(LoggedUndo { record, files: change.undone_sources() });
                Err(EpochError::Superseded)
            }
            (Record::Source(change), foreseen) if change.undo().is_some() && foreseen == Some(record) => Ok(()),
            (_, Some(_)) if record.position > self.inherited.until => {
                let reason = "it is not the undo that the control log has there".into();
                Err(EpochError::Unreadable(
                    record.position,
                    Omission { reason, may_lose_updates: true, is_accepted: false },
                ))
            }
            _ => Ok(()),
        }
    }

    /// The undo on which the last wave has failed, if it has. The control log must be told.
    pub(super) fn take_unforeseen_undo(&mut self) -> Option<LoggedUndo> {
        self.unforeseen_undo.take()
    }

    /// Sends the fields and the notes that go with the wave that was just taken.
    pub(super) fn send_details(&mut self, outbox: &mut Outbox) {
        outbox.post_in_parts(Channel::CallRecords, std::mem::take(&mut self.call_records));
        self.mark_notes.send(outbox);
    }

    /// The conditional marks that have been sent since the last call.
    pub(super) fn take_conditions(&mut self) -> SentConditions {
        std::mem::replace(&mut self.conditions, SentConditions::after(self.sequencer.position()))
    }

    /// Ends the superstep, unless another wave must follow the one that was just taken.
    pub(super) async fn finish(
        &mut self,
        mut cutoffs: Option<&mut SharedCutoffs>,
    ) -> Result<Option<Applied>, EpochError> {
        if !self.backlog.is_empty() {
            return self.examine_next_chunk().await.map(|()| None);
        }
        let position = self.sequencer.position();
        let cutoff = match (self.cutoff, &mut cutoffs) {
            (Some(cutoff), _) => cutoff,
            _ if self.take_more().await? => return Ok(None),
            (None, Some(cutoffs)) => cutoffs.at_or_after(position).await?,
            (None, None) => position,
        };
        if position < cutoff {
            self.cutoff = Some(cutoff);
            self.await_record().await?;
            self.fill_backlog();
            return Ok(None);
        }
        (self.phase, self.cutoff) = (Phase::Idle, None);
        let turns = cutoffs.as_ref().map(|cutoffs| cutoffs.turns(cutoff));
        Ok(Some(Applied {
            turns,
            skips_cutoffs: cutoffs.is_some_and(|cutoffs| cutoffs.note_cutoff(cutoff)),
            ..self.applied()
        }))
    }

    /// Prepares another wave, if a superstep without an agreed cutoff needs one. Returns whether it does.
    async fn take_more(&mut self) -> Result<bool, EpochError> {
        if self.sequencer.position() < self.awaited.until {
            self.await_declared_records().await?;
            self.fill_backlog();
            return Ok(true);
        }
        if self.sequencer.position() < self.previewed {
            self.await_record().await?;
            self.fill_backlog();
            return Ok(true);
        }
        if let Some(log_end) = &mut self.log_end
            && log_end.await_record(&self.read_ahead, self.sequencer.position()).await
        {
            self.fill_backlog();
            return Ok(true);
        }
        let (now, full_run) =
            (self.host.runtime.now(), self.full_run.as_mut().filter(|_| self.phase != Phase::InPlace));
        let until =
            full_run.and_then(|full_run| full_run.ask_for_more(self.sequencer.sources().imports(), &self.epoch, now));
        self.phase = until.map_or(Phase::Idle, Phase::Gathering);
        Ok(until.is_some())
    }

    /// A chunk's record gives the time of its latest row, which says nothing if that row may be a repeat.
    async fn examine_next_chunk(&mut self) -> Result<(), EpochError> {
        if let Some(Logged { position, record: Record::Bulk(chunk), .. }) = self.backlog.front_mut()
            && self.sequencer.doubts_latest(chunk)
        {
            let is_before_undo = !self.sequencer.undos_ahead().is_empty();
            let rows = read_chunk(&self.host, self.epoch.cluster, *position, is_before_undo, chunk).await?;
            (chunk.latest, self.examined) = (self.sequencer.latest_new(chunk, &rows.edges), *position);
        }
        Ok(())
    }

    fn applied(&mut self) -> Applied {
        self.log_end = None;
        if self.full_run.is_none() {
            self.portions.note_superstep(self.updates, self.began);
        }
        let (sequencer, full_run) = (&self.sequencer, self.full_run.as_ref());
        Applied {
            turns: None,
            cutoff: sequencer.position(),
            updates: self.updates,
            log_checksum: sequencer.log_checksum(),
            record_id: sequencer.record_id().or(self.inherited_record_id),
            sources: sequencer.sources().figures(self.epoch.settings.source_budgets),
            stream_time: sequencer.describe_time(),
            is_full_run: full_run.is_some(),
            has_import: full_run.is_some_and(FullRun::has_import),
            is_large: full_run.is_some_and(|full_run| full_run.is_large(&self.epoch)),
            is_portion: full_run.is_none() && self.read_ahead.bytes() / UPDATE_BYTES >= self.portion(),
            is_behind: full_run.is_none() && self.is_behind,
            is_consistency_check: self.consistency_check == Some(sequencer.position()),
            skips_cutoffs: false,
        }
    }

    fn fill_backlog(&mut self) {
        self.read_ahead.take(&mut self.backlog);
        self.trim_backlog();
        self.phase = Phase::Applying;
    }

    /// Leaves the records beyond an agreed cutoff for the next superstep.
    fn trim_backlog(&mut self) {
        if let Some(cutoff) = self.cutoff {
            let kept = self.backlog.partition_point(|logged| logged.position <= cutoff);
            self.read_ahead.put_back(self.backlog.split_off(kept));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;
    use tidewater_model::{BulkChunk, Change, Import, Source, SourceChange};
    use tidewater_protocol::control::Declaration;

    use super::*;

    fn chunk(seq: u64) -> Record {
        Record::Bulk(BulkChunk { rows: 1, ..BulkChunk::pack(Source::new("import").unwrap(), seq, &[]).0 })
    }

    /// The first superstep of an epoch with two workers: how many chunks each of its waves has, and what it took.
    fn first_superstep(records: &[Record], inherited: Declaration) -> Result<(Vec<usize>, Applied), EpochError> {
        let cluster = MemoryCluster::default();
        let control = ControlState::default().assuming_declared(inherited);
        let (host, epoch) = (cluster.host(), Arc::new(Epoch::on_machines(["a", "b"])));
        cluster.block_on(async {
            for record in records {
                host.updates.append(record.encode()).await?;
            }
            let (mut applier, mut waves) =
                (LogApplier::start(&host, &epoch, &control, Sequencer::default(), u64::MAX), vec![]);
            applier.await_declared_records().await?;
            applier.begin(false, 0);
            loop {
                waves.push(applier.wave(&mut SendBuffers::default())?.chunks.len());
                if let Some(applied) = applier.finish(None).await? {
                    return Ok((waves, applied));
                }
                applier.gather().await;
            }
        })
    }

    /// Whether each of these records takes a new id, with its token's name.
    fn effects(records: &[(Option<&str>, Record)]) -> Vec<bool> {
        let (cluster, control) = (MemoryCluster::default(), ControlState::default());
        let (host, epoch) = (cluster.host(), Arc::new(Epoch::on_machines(["a", "b"])));
        cluster.block_on(async {
            let mut applier = LogApplier::start(&host, &epoch, &control, Sequencer::default(), u64::MAX);
            let seen = |applier: &LogApplier| Vec::from_iter(applier.sequencer().seen().map(|(_, seqs)| seqs));
            let mut effects = Vec::new();
            for (token, record) in records {
                let before = seen(&applier);
                host.updates.append(record.encode_for(*token)).await.unwrap();
                applier.await_record().await.unwrap();
                applier.begin(false, u64::from(u32::MAX));
                applier.wave(&mut SendBuffers::default()).unwrap();
                effects.push(seen(&applier) != before);
            }
            effects
        })
    }

    #[test]
    fn a_write_counts_unless_its_token_was_shut_out_earlier_in_the_log() {
        let source = || Source::new("import").unwrap();
        let hand_over =
            |token: &str| (None, Record::Source(SourceChange::HandOver { source: source(), token: token.into() }));
        let shut_out = |handed_over| (None, Record::Source(SourceChange::ShutOut { source: source(), handed_over }));
        let flag = |seq| Record::Batch(tidewater_model::Batch::numbered(source(), seq, [Change::Flag(1)]));
        let closing = Record::Source(SourceChange::Close { source: source(), below: 99 });
        let (records, expected): (Vec<_>, Vec<_>) = [
            (hand_over("b"), false),
            ((Some("a"), flag(0)), true),
            (hand_over("c"), false),
            (shut_out(1), false),
            ((Some("a"), flag(1)), false),
            ((Some("a"), chunk(1)), false),
            ((Some("a"), closing), false),
            ((Some("b"), flag(1)), true),
            ((Some("c"), chunk(2)), true),
            (shut_out(3), false),
            // The first handover's gateway has sent this twice.
            (shut_out(1), false),
            ((Some("b"), flag(3)), false),
            ((None, flag(3)), true),
            (hand_over("a"), false),
            ((Some("a"), flag(4)), true),
            ((Some("c"), flag(5)), true),
        ]
        .into_iter()
        .unzip();
        assert_eq!(effects(&records), expected);
    }

    #[test]
    fn a_wave_has_all_chunks_up_to_a_removal_and_none_that_was_seen_before() {
        let batch =
            |seq, change| Record::Batch(tidewater_model::Batch::numbered(Source::new("a").unwrap(), seq, [change]));
        let mut records = Vec::from([0, 1, 1, 2, 3, 4].map(chunk));
        records.insert(1, batch(0, Change::Insert(tidewater_model::Edge { src: 1, dst: 2, weight: 1, time: 0 })));
        records.insert(6, batch(1, Change::Expire { src: 1, dst: 2 }));
        let (waves, applied) = first_superstep(&records, Declaration::default()).unwrap();
        assert_eq!((waves, applied.cutoff), (vec![4, 1], 8));
    }

    /// For each superstep over a graph of `edges`, its cutoff and whether it is a full run. The log gets each group of
    /// records a second after the one before.
    fn supersteps(edges: u64, groups: &[Vec<Record>]) -> Vec<(Position, bool)> {
        let (cluster, control) = (MemoryCluster::default(), ControlState::default());
        let (host, epoch) = (cluster.host(), Arc::new(Epoch::on_machines(["a", "b"])));
        let write = async {
            for records in groups {
                for record in records {
                    host.updates.append(record.encode()).await.unwrap();
                }
                host.runtime.sleep(Duration::from_secs(1)).await;
            }
        };
        let read = async {
            let (mut applier, mut taken) =
                (LogApplier::start(&host, &epoch, &control, Sequencer::default(), u64::MAX), vec![]);
            while applier.sequencer().position() < groups.concat().len() as u64 {
                applier.await_record().await.unwrap();
                host.runtime.sleep(Duration::from_millis(100)).await;
                applier.begin(false, edges);
                while !applier.is_idle() {
                    applier.gather().await;
                    applier.wave(&mut SendBuffers::default()).unwrap();
                    taken.extend(applier.finish(None).await.unwrap().map(|it| (it.cutoff, it.is_full_run)));
                }
            }
            taken
        };
        cluster.block_on(futures::future::join(write, read)).1
    }

    fn large_chunk(number: u64) -> Record {
        let Record::Bulk(chunk) = chunk(number << 20) else { unreachable!() };
        Record::Bulk(BulkChunk { rows: 1 << 20, latest: Some(0), ..chunk })
    }

    fn begin(rows: u64) -> Record {
        let sources = vec![Source::new("import").unwrap()];
        Record::Source(SourceChange::BeginImport(Import { sources, rows, latest: None }))
    }

    #[test]
    fn three_billion_declared_rows_that_take_fifty_minutes_make_one_full_run() {
        let mut groups = Vec::from_iter((0..3_000).map(|number| vec![large_chunk(number)]));
        groups[0].insert(0, begin(3_000 << 20));
        groups.extend([vec![Record::Source(SourceChange::EndImport { began: 1 })], vec![Record::Advance(1)]]);
        assert_eq!(supersteps(0, &groups), [(3_002, true), (3_003, false)]);
    }

    #[test]
    fn a_backlog_is_taken_in_portions_unless_it_calls_for_a_full_run() {
        let backlog = [Vec::from_iter((0..3).map(|number| large_chunk(number << 30)))];
        assert_eq!(supersteps(1 << 40, &backlog), [(1, false), (2, false), (3, false)]);
        assert_eq!(supersteps(0, &backlog), [(3, true)]);
    }

    #[test]
    fn repeated_chunks_neither_begin_a_full_run_nor_hold_one_open() {
        let groups = [vec![large_chunk(0)], vec![begin(1 << 30), large_chunk(0), large_chunk(0)], vec![large_chunk(0)]];
        assert_eq!(supersteps(1 << 20, &groups), [(1, true), (4, false), (5, false)]);

        let mut groups = vec![vec![large_chunk(0)]; 60];
        groups[0].insert(0, begin(1 << 30));
        assert_eq!(supersteps(0, &groups)[0], (22, true));
    }

    #[test]
    fn a_log_that_loses_the_leaders_own_record_is_found_to_lack_just_that() {
        let (cluster, epoch) = (MemoryCluster::default(), Arc::new(Epoch::on_machines(["a"])));
        let (host, control) = (cluster.host(), ControlState::default());
        let mut applier = LogApplier::start(&host, &epoch, &control, Sequencer::default(), u64::MAX);
        // The append goes to a log that is then gone.
        applier.host.updates = MemoryCluster::default().host().updates;
        cluster.block_on(applier.move_cutoff()).unwrap();
        applier.host = host;
        let (outcome, own) = (cluster.block_on(applier.await_declared_records()), Record::Advance(0).encode());
        let wanted = Stretch::of(RecordId::new(1, &own));
        assert!(
            matches!(outcome, Err(EpochError::LogChanged(_, LogMismatch::Lacks(it))) if it == wanted),
            "{outcome:?}"
        );
    }

    #[test]
    fn the_log_must_still_hold_what_an_earlier_epoch_declared() {
        let Applied { cutoff, log_checksum, .. } =
            first_superstep(&[0, 1].map(chunk), Declaration::default()).unwrap().1;
        let declared = Declaration { superstep: 1, cutoff, log_checksum, record_id: None };
        assert_eq!(first_superstep(&[0, 1, 2].map(chunk), declared).unwrap().1.cutoff, 3);
        for changed in [&[chunk(0)][..], &[chunk(7), chunk(1)]] {
            assert!(matches!(first_superstep(changed, declared), Err(EpochError::LogChanged(..))));
        }
    }
}
