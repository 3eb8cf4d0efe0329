//! The one door into the update log: whether a write may be logged, and logging it.
//!
//! Every write meets the same budgets, whatever its kind: the [backlog](admission) that supersteps have yet to apply,
//! the workers' [memory](memory_admission), its token's [sources and gaps](owners), and an analyst's allowance of the log.
//! An [order](Writes::admit_order) is spared the backlog, and pays more of the allowance.

mod admission;
mod chunks;
mod dating;
mod declared;
mod forgets;
pub mod indexes;
mod left_out;
mod log_tail;
mod memory_admission;
mod owners;
mod reserved;
mod spans;
mod too_late;
mod unlogged;
mod unsent_credits;
mod unsent_nodes;

use std::convert::Infallible;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidewater_model::{
    Attributed, BATCH_UPDATES_MAX, ChunkPiece, Imported, Position, Record, Sender, SourceChange, Time, TimeBasis,
};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::graph_sketch::GraphSketch;
use tidewater_protocol::memory::{Demand, EndCounts, GraphShape, are_ids_over_share};
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::sources::{Intent, Tally};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub use self::admission::Kind;
use self::admission::{Admission, Urgency};
use self::chunks::Chunks;
pub use self::chunks::Description;
pub use self::dating::{CallDates, Dating};
use self::declared::Declarations;
pub use self::forgets::{Forgets, forgetting};
use self::memory_admission::{MemoryAdmission, Reservation};
use self::owners::Owners;
use self::reserved::ReservedUse;
pub use self::reserved::reserved_source;
pub use self::too_late::RecentEnds;
pub use self::unlogged::UnloggedChunks;
use self::unsent_credits::UnsentCredits;
pub use self::unsent_nodes::UnsentNodes;
use crate::GatewayConfig;
use crate::cluster::orders::in_time;
use crate::cluster::{Cluster, START_WAIT};
use crate::http::offload;
use crate::limits::{
    Allowance, COUNTING_PAUSE, ORDER_BYTES, QUOTA_ATTEMPTS_MAX, RECORD_OVERHEAD_BYTES, UNDO_BYTES, UNDO_FOR,
};
use crate::refusal::Refusal;
use crate::security::Caller;
use crate::status::metrics::Metrics;
use crate::status::timeline::Timeline;

/// How long a request waits for one answer from the leader.
pub const LEADER_LIMIT: Duration = Duration::from_secs(4);

/// A record that a caller wants logged, with all that the budgets need to know of it.
pub struct Write {
    record: Bytes,
    demand: Demand,
    sketch: Option<GraphSketch>,
    intent: Intent,
    reserved: ReservedUse,
    is_of_import: bool,
    is_first_import: bool,
    has_forgets: bool,
    /// From its earliest call to its latest, if one within a file's span would make it void.
    guarded_times: Option<[Time; 2]>,
    /// Whether its calls within files' spans are to be left out.
    skips_imported: bool,
}

impl Write {
    pub fn new(record: &Record, intent: Intent) -> Self {
        let encoded = record.encode_for(intent.token());
        // Ids that count upwards open no gap, so each source's first run is free.
        let gaps = intent.sources().map(|(_, runs)| runs.saturating_sub(1)).sum();
        Self {
            demand: Demand::of(record, encoded.len()).with_gaps(gaps),
            record: encoded,
            sketch: None,
            intent,
            reserved: ReservedUse::of(record),
            is_of_import: matches!(record, Record::Bulk(_)),
            is_first_import: false,
            has_forgets: matches!(record, Record::Batch(batch) if batch.forgetting.is_some()),
            guarded_times: record.guarded_times(),
            skips_imported: matches!(record, Record::Batch(batch) if batch.imported == Some(Imported::Skip)),
        }
    }

    /// A batch or a chunk. With a [key](Writes::sketch_key) its vertices are counted, and not taken to be all new.
    pub fn of_updates(record: &Record, intent: Intent, key: Option<u64>) -> Self {
        Self { sketch: key.and_then(|key| GraphSketch::of_record(record, key)), ..Self::new(record, intent) }
    }

    /// The same for a chunk whose rows have these ends, and so many of them fields.
    pub fn with_rows(self, ends: &EndCounts, call_records: u64) -> Self {
        Self { demand: self.demand.with_ends(ends).with_call_records(call_records), ..self }
    }

    pub fn demand(&self) -> Demand {
        self.demand
    }

    pub fn intent(&self) -> &Intent {
        &self.intent
    }
}

/// A write that has met every budget, and has its room until it is logged or dropped.
pub struct Admitted<'a> {
    writes: &'a Writes,
    kind: Kind,
    record: Bytes,
    room: Room<'a>,
    turn: Option<OwnedSemaphorePermit>,
    /// Whether its writer is to be told what has become of it. An order is not, since it must work while nothing else does.
    has_outcome: bool,
}

/// What a write needs of the workers' memory, and what has been set aside for it.
#[derive(Default)]
struct Room<'a> {
    demand: Demand,
    sketch: Option<GraphSketch>,
    is_placed: bool,
    reservation: Option<Reservation<'a>>,
}

/// A write that is durable, and has had its effect.
pub struct Logged {
    pub record: RecordId,
    pub tally: Tally,
    /// Just after it, if it has an outcome.
    pub stream_time: Time,
    bytes: Bytes,
}

impl Admitted<'_> {
    /// The same, with a record that no other request can have logged.
    pub fn of_request(self, request: &str) -> Self {
        let record = Attributed::decode(&self.record).expect("this gateway has encoded it");
        Self { record: record.encode_for_request(request), ..self }
    }

    /// The same, for a chunk whose record is to be logged with the last piece of its copy, if it has one.
    pub fn with_piece(self, piece: Option<ChunkPiece>) -> Self {
        let Some(piece) = piece else { return self };
        let record = Attributed::decode(&self.record).expect("this gateway has encoded it");
        Self { record: piece.encode_after(record), ..self }
    }

    /// What will be logged.
    pub fn record(&self) -> &[u8] {
        &self.record
    }

    /// Logs it. It is durable when this returns, and neither a handover, a feed nor a span has made it void. After a 503 it
    /// may have had its effect all the same.
    pub async fn append(self) -> Result<Position, Refusal> {
        Ok(self.append_and_tally().await?.record.position)
    }

    /// The same, for a writer that is told what its record is known by, and what has become of its updates.
    pub async fn append_and_tally(mut self) -> Result<Logged, Refusal> {
        let (cluster, bytes, has_outcome) = (&self.writes.cluster, self.record.clone(), self.has_outcome);
        let _turn = self.turn.take();
        let record = RecordId::new(self.append_and_count().await?, &bytes);
        if !has_outcome {
            return Ok(Logged { record, tally: Tally::default(), stream_time: 0, bytes });
        }
        let judged = cluster.outcomes().await?.with_time_of(record).await;
        let (outcome, stream_time) = judged.map_err(|why| Refusal::from(why).in_doubt())?;
        Ok(Logged { record, tally: outcome?, stream_time, bytes })
    }

    async fn append_and_count(self) -> Result<Position, Refusal> {
        let Self { writes, kind, record, room, .. } = self;
        let updates = room.demand.updates;
        let (began, bytes) = (Instant::now(), record.len() + RECORD_OVERHEAD_BYTES);
        let position = writes.append_in(room, record).await?;
        writes.timeline.acknowledged(position, updates, began);
        writes.admission().acknowledged(kind, position, updates, bytes as u64, Instant::now());
        writes.metrics.note_append(updates, began.elapsed());
        Ok(position)
    }
}

/// The way into the update log. A write is [admitted](Self::admit), then [appended](Admitted::append).
pub struct Writes {
    cluster: Arc<Cluster>,
    timeline: Arc<Timeline>,
    metrics: Arc<Metrics>,
    /// Half the cores, so that parsing leaves room for reads.
    parsers: Semaphore,
    pub chunks: Chunks,
    admission: Mutex<Admission>,
    owners: Owners,
    declarations: Declarations,
    room: MemoryAdmission,
    unsent_credits: UnsentCredits,
    /// The inserts and marks that came before any superstep's figures.
    taken_unheard: AtomicU64,
    import_shape: GraphShape,
    undo_for: Duration,
    undo_bytes: u64,
}

impl Writes {
    pub fn new(cluster: Arc<Cluster>, timeline: Arc<Timeline>, metrics: Arc<Metrics>, config: &GatewayConfig) -> Self {
        Self {
            cluster,
            timeline,
            metrics,
            parsers: Semaphore::new(std::thread::available_parallelism().map_or(1, NonZero::get).div_ceil(2)),
            chunks: Chunks::new(config.imports_in_store_only),
            admission: Mutex::default(),
            owners: Owners::default(),
            declarations: Declarations::default(),
            room: MemoryAdmission::default(),
            unsent_credits: UnsentCredits::default(),
            taken_unheard: AtomicU64::new(0),
            import_shape: if config.imports_have_communities { GraphShape::Communities } else { GraphShape::Unknown },
            undo_for: config.undo_for.unwrap_or(UNDO_FOR),
            undo_bytes: config.undo_bytes.unwrap_or(UNDO_BYTES),
        }
    }

    /// Parses a large batch where it cannot hold up reads.
    pub async fn parse<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Result<T, Refusal> {
        let _permit = self.parsers.acquire().await;
        offload(work).await
    }

    /// Refuses a write that the cluster cannot take now, or whose ids are not its sender's to use. Nothing is logged for
    /// a write that is refused, unless its claim to a new source has just lost a race.
    pub async fn admit(&self, caller: &Caller, kind: Kind, write: Write) -> Result<Admitted<'_>, Refusal> {
        let Write {
            mut record,
            demand,
            sketch,
            mut intent,
            reserved,
            is_of_import,
            is_first_import,
            has_forgets,
            guarded_times,
            skips_imported,
        } = write;
        self.cluster.ensure_running()?;
        self.await_first_figures(demand).await?;
        reserved.ensure_not_ahead(&self.cluster).await?;
        // Calls are exempt, so that they never wait for the leader. Their gaps are charged with them.
        if demand.inserts == 0 && self.cluster.latest().is_some_and(|latest| are_ids_over_share(&latest.value)) {
            intent.ration();
        }
        if !caller.is_feed {
            intent.keep_off_feeds();
        }
        let is_placed = is_first_import && self.is_placing_imports();
        let room = self.reserve_room(demand, sketch, is_placed).await?;
        // A forget is work for every worker, and no urgent decision.
        let urgency = if (demand.updates > 0 && demand.is_only_marks() && !has_forgets) || reserved.is_reservation() {
            Urgency::Flags
        } else if is_of_import {
            Urgency::Import
        } else {
            Urgency::Stream
        };
        let outcomes = self.cluster.outcomes().await?;
        self.admission().admit(kind, urgency, outcomes.drain(), Instant::now())?;
        let mut budgets = owners::budgets(&self.cluster).await?;
        // A token takes only one source for these in an epoch, and without it could not even flag a number.
        if reserved.is_reservation() {
            budgets.sources_per_token = u64::MAX;
        }
        let turn = self.owners.take_turn(&intent).await;
        outcomes.await_current().await?;
        if let Some(claim) = self.owners.ensure(caller, &intent, &self.cluster, budgets).await? {
            let encoded = claim.encode();
            let room = self.reserve_room(Demand::of(&claim, encoded.len()), None, false).await?;
            spend_allowance(caller, &encoded)?;
            let position = self.append_in(room, encoded).await?;
            owners::confirm(caller, &intent, &self.cluster, position, budgets).await?;
        }
        // A large import's rows lie within their own files' spans, and are too many to be read twice.
        if let Some(times) = guarded_times.filter(|_| matches!(kind, Kind::Batch)) {
            spans::ensure_outside(&self.cluster, &record, times).await?;
            record = spans::outlasting_undos(&self.cluster, record, times).await?;
        }
        if skips_imported {
            spans::ensure_files_finished(&self.cluster, &record).await?;
        }
        spend_allowance(caller, &record)?;
        let record = if intent.may_meet_a_feed() { self.parse(move || yield_to_feeds(&record)).await? } else { record };
        Ok(Admitted { writes: self, kind, record, room, turn, has_outcome: true })
    }

    /// Whether a write is part of a declared import that outweighs the graph. If so, admission lets
    /// the import run far enough ahead to be taken as a whole, and the write is charged as part of it.
    pub async fn note_import(&self, import: Option<Position>, write: &mut Write) -> Result<bool, Refusal> {
        let Some(position) = import else { return Ok(false) };
        let Some(import) = self.declarations.get(position, self.cluster.update_log().await?).await? else {
            return Ok(false);
        };
        let sources = Vec::from_iter(write.intent.sources());
        let is_declared = matches!(sources[..], [(source, _)] if import.sources.contains(source));
        write.is_of_import |= is_declared;
        write.is_first_import = is_declared && self.admission().note_import(import.rows);
        Ok(write.is_first_import)
    }

    /// How many rows the import that began at this position has declared, or 0 if that is not known.
    pub async fn declared_rows(&self, import: Option<Position>) -> Result<u64, Refusal> {
        let Some(position) = import else { return Ok(0) };
        Ok(self.declarations.get(position, self.cluster.update_log().await?).await?.map_or(0, |import| import.rows))
    }

    /// Admits an order: a small record that must be logged however far the supersteps lag, since they may be waiting
    /// for just that. So the sender's allowance bounds it in place of the backlog, whatever its role.
    pub async fn admit_order(&self, caller: &Caller, record: &Record) -> Result<Admitted<'_>, Refusal> {
        let encoded = record.encode();
        let room = self.reserve_room(Demand::of(record, encoded.len()), None, false).await?;
        caller.account.spend(Allowance::UpdateLog, ORDER_BYTES)?;
        Ok(Admitted { writes: self, kind: Kind::Import, record: encoded, room, turn: None, has_outcome: false })
    }

    /// Logs the second record of an order that has been admitted. No budget may leave that half done.
    pub async fn complete_order(&self, record: &Record) -> Result<Position, Refusal> {
        self.append_unbudgeted(record.encode()).await
    }

    /// If an earlier release has left calls waiting, logs an operator's word that those up to `time_max` are to count.
    pub async fn release_waiting_calls(&self, time_max: Time) -> Result<Option<Position>, Refusal> {
        if self.cluster.figures().await?.stream_time.waiting.is_none() {
            return Ok(None);
        }
        let dating = tidewater_model::Dating { time_max, basis: TimeBasis::SurelyReached, sender: Sender::Operator };
        self.append_unbudgeted(Record::Advance(0).encode_dated(None, Some(dating))).await.map(Some)
    }

    async fn append_unbudgeted(&self, record: Bytes) -> Result<Position, Refusal> {
        Admitted { writes: self, kind: Kind::Import, record, room: Room::default(), turn: None, has_outcome: false }
            .append()
            .await
    }

    /// Keeps the graph as it is before a new file, so that the file can be undone.
    pub async fn keep_undo_point(&self) -> Result<(), Refusal> {
        if self.undo_bytes == 0 {
            return Ok(());
        }
        let seconds = self.undo_for.as_secs().try_into().unwrap_or(Time::MAX);
        in_time(self.cluster.writer(START_WAIT).await?.keep_undo_point(seconds, self.undo_bytes)).await
    }

    /// Ends an import for the token that owns its sources.
    pub async fn end_import(&self, caller: &Caller, began: Position) -> Result<Position, Refusal> {
        self.cluster.ensure_running()?;
        let log = self.cluster.update_log().await?;
        if let Some(token) = caller.name.as_deref() {
            // Without its declaration nobody can tell whose it is. It is left to lapse, which delays results by 20 s.
            let Some(import) = self.declarations.get(began, log).await? else { return Ok(log.end_hint().await?) };
            let intent = Intent::without_ids(Some(token), import.sources.first().cloned());
            self.cluster.outcomes().await?.look(began, |_| ()).await?;
            self.owners.ensure(caller, &intent, &self.cluster, owners::budgets(&self.cluster).await?).await?;
        }
        self.admit_order(caller, &Record::Source(SourceChange::EndImport { began })).await?.append().await
    }

    /// The secret by which all gateways sketch an import's vertices. There is none before the first superstep.
    ///
    /// Workers without a memory limit need sketches too, or every row would be charged four of their slots.
    pub fn sketch_key(&self) -> Option<u64> {
        let reader = self.cluster.connected()?;
        let mut replicas = reader.control().read(ControlState::replica_numbers);
        Some(replicas.find_map(|replica| reader.last_heard_of(replica))?.layout.epoch.home_key)
    }

    fn has_memory_limit(&self) -> bool {
        self.cluster.connected().is_some_and(|reader| {
            let replicas = reader.control().read(ControlState::replica_numbers);
            replicas.filter_map(|replica| reader.last_heard_of(replica)).any(|it| it.value.limit_bytes().is_some())
        })
    }

    /// What tokens may store of indexes before their budgets are looked at again.
    pub fn unsent_credits(&self) -> &UnsentCredits {
        &self.unsent_credits
    }

    /// Counts acknowledged calls that had left the window before they came.
    pub fn note_late(&self, inserts: u64) {
        self.metrics.note_late(inserts);
    }

    /// How many calls of a write that has been logged are too late for any rule on `recent`.
    pub fn note_too_late(&self, write: &RecentEnds, logged: &Logged) -> u64 {
        let calls = write.count_too_late(&self.cluster, logged.stream_time);
        self.metrics.note_too_late(calls);
        calls
    }

    /// How long the oldest acknowledged update has waited for a superstep, and how many are waiting.
    pub fn lag(&self) -> (Duration, u64) {
        self.admission().lag(Instant::now())
    }

    /// Drops what is known of records that a superstep now includes, and counts the others while supersteps are behind. A
    /// new leader of the log has every write wait for that count, so little must be left to it.
    pub async fn keep_counting(&self) -> Infallible {
        let mut logged = 0;
        loop {
            tokio::time::sleep(COUNTING_PAUSE).await;
            if let Some((summary, _)) = self.cluster.memory() {
                self.room.forget_until(summary.stamp.cutoff);
                if summary.stamp.cutoff < logged {
                    // A write that needs it tries again, and is told what is wrong.
                    drop(self.count_room().await);
                }
            }
            if let Ok(outcomes) = self.cluster.outcomes().await {
                logged = outcomes.position();
            }
        }
    }

    async fn count_room(&self) -> Result<(), Refusal> {
        let Some((summary, _)) = self.cluster.memory() else { return Ok(()) };
        self.room.count(self.cluster.update_log().await?, &summary, self.sketch_key().unwrap_or_default()).await
    }

    /// A gateway that has heard of no superstep knows nothing of the room, and the workers may be recovering at their
    /// limit. It takes one batch's worth on trust, and the rest must wait.
    async fn await_first_figures(&self, demand: Demand) -> Result<(), Refusal> {
        let rows = demand.inserts + demand.marks;
        if rows > 0
            && self.cluster.memory().is_none()
            && self.taken_unheard.fetch_add(rows, Ordering::Relaxed) + rows > BATCH_UPDATES_MAX as u64
        {
            let why = "no superstep has told this gateway how much room the workers have, and it has used its budget \
                       of one batch until then";
            self.cluster.figures().await.map_err(|_| Refusal::busy(why))?;
        }
        Ok(())
    }

    /// Whether the workers would place an import before they load it.
    fn is_placing_imports(&self) -> bool {
        let Some((reader, latest)) = self.cluster.connected().zip(self.cluster.latest()) else { return false };
        reader.control().read(|state| latest.layout.epoch.places_imports(state, latest.value.edges()))
    }

    /// Logs a record, if the log's leader finds that other gateways have left it its room.
    async fn append_in<'a>(&'a self, mut room: Room<'a>, record: Bytes) -> Result<Position, Refusal> {
        let (writer, in_doubt) = (self.cluster.writer(START_WAIT).await?, |error| Refusal::from(error).in_doubt());
        for _ in 0..QUOTA_ATTEMPTS_MAX {
            let Some(reservation) = room.reservation else { return writer.append(record).await.map_err(in_doubt) };
            if let Some(position) = writer.append_within(record.clone(), reservation.quota).await.map_err(in_doubt)? {
                reservation.logged_at(position);
                return Ok(position);
            }
            drop(reservation);
            self.count_room().await?;
            room = self.reserve_room(room.demand, room.sketch, room.is_placed).await?;
        }
        Err(Refusal::busy("other writes keep taking the last room in the workers' memory (memory_limit)"))
    }

    async fn reserve_room(
        &self,
        demand: Demand,
        sketch: Option<GraphSketch>,
        is_placed: bool,
    ) -> Result<Room<'_>, Refusal> {
        Ok(Room { reservation: self.reserve(demand, sketch.clone(), is_placed).await?, demand, sketch, is_placed })
    }

    /// When an insert is refused and no superstep is about to make room, this moves the window on in its stead.
    async fn reserve(
        &self,
        demand: Demand,
        sketch: Option<GraphSketch>,
        is_placed: bool,
    ) -> Result<Option<Reservation<'_>>, Refusal> {
        let is_limited = self.has_memory_limit();
        if !is_limited && demand.inserts + demand.marks == 0 {
            return Ok(None);
        }
        let Some((summary, is_at_work)) = self.cluster.memory() else { return Ok(None) };
        let demand = if summary.is_memory_full { demand.with_window(self.cluster.window(), &summary) } else { demand };
        let has_run_out = !is_at_work && self.cluster.is_out_of_memory();
        let outcome = if has_run_out && demand.inserts + demand.marks > 0 {
            Err(Refusal::busy("no replica is in step, and one has run out of memory (memory_limit); add workers"))
        } else {
            self.room.reserve(demand, sketch, is_placed.then_some(self.import_shape), &summary)
        };
        let is_refused = outcome.as_ref().is_err_and(|refusal| refusal.status == StatusCode::TOO_MANY_REQUESTS);
        // Where only the waiting writes have used the room up, ending calls early would free none of it.
        if is_refused && (summary.is_memory_full || (has_run_out && demand.inserts > 0)) {
            self.cluster.frontend(Duration::ZERO).await?.advance_window().await?;
        }
        outcome
    }

    /// The admission of writes, brought up to date.
    fn admission(&self) -> MutexGuard<'_, Admission> {
        let latest = self.cluster.latest();
        let mut admission = self.admission.lock();
        if let Some(latest) = latest {
            let summary = &latest.value;
            admission.completed(latest.stamp.cutoff, summary.workers.len(), summary.edges());
        }
        admission
    }
}

fn yield_to_feeds(record: &[u8]) -> Bytes {
    Attributed { yields_to_feeds: true, ..Attributed::decode(record).expect("this gateway has encoded it") }.encode()
}

fn spend_allowance(caller: &Caller, record: &Bytes) -> Result<(), Refusal> {
    if caller.is_analyst() {
        caller.account.spend(Allowance::UpdateLog, record.len() + RECORD_OVERHEAD_BYTES)
    } else {
        Ok(())
    }
}
