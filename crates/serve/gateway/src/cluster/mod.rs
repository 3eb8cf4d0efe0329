//! A gateway's connection to its cluster, through which all reads and writes go.

pub mod arrivals;
pub mod backups_begun;
pub mod entries;
pub mod exported_log;
pub mod health;
pub mod named_writes;
pub mod orders;
pub mod replicas;
mod voters;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_api::{ReplicaStatus, Wanted};
use tidewater_cluster::control::Control;
use tidewater_cluster::store::SharedStore;
use tidewater_frontend::{
    Answer, DefaultProgram, Frontend, Health, Monitor, Outcomes, ReadError, ReadSources, Reader, Screener,
    ScreeningFigures, Writer,
};
use tidewater_host::{Host, Log, LogVoter, PerLog};
use tidewater_model::{ClusterId, Position, Time};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::ControlError;
use tidewater_protocol::results::{Layout, Summary};
use tokio::sync::SetOnce;
use tokio::time::timeout;

use self::arrivals::Ticks;
use self::replicas::{deciding, is_in_step};
use crate::limits::{ORDER_LIMIT, WAIT_MAX};
use crate::parse::Clock;
use crate::refusal::Refusal;

const VOTERS_PAUSE: Duration = Duration::from_secs(1);
/// How long a write waits for a cluster that is just starting.
pub const START_WAIT: Duration = Duration::from_secs(5);

/// The logs, the workers and their health, as this gateway sees them. Requests wait until it has connected.
pub struct Cluster {
    host: Host,
    frontend: SetOnce<Frontend>,
    monitor: SetOnce<Monitor>,
    /// The voters, until there is a monitor to ask them.
    early_voters: Mutex<Option<PerLog<Vec<LogVoter>>>>,
    outcomes: SetOnce<Outcomes>,
    screener: SetOnce<Screener>,
    default_program: DefaultProgram,
    screening_bytes: u64,
    read_sources: ReadSources,
    /// Whether the last batch found no agreement among the clocks, so that the next need not wait for one.
    are_clocks_in_doubt: AtomicBool,
    ticks: Ticks,
}

impl Cluster {
    pub fn new(host: Host, default_program: DefaultProgram, screening_bytes: u64, read_sources: ReadSources) -> Self {
        Self {
            ticks: Ticks::begin(host.runtime.uptime()),
            host,
            frontend: SetOnce::new(),
            monitor: SetOnce::new(),
            early_voters: Mutex::default(),
            outcomes: SetOnce::new(),
            screener: SetOnce::new(),
            default_program,
            screening_bytes,
            read_sources,
            are_clocks_in_doubt: AtomicBool::new(false),
        }
    }

    pub async fn connect(&self, admission: impl Future<Output = ()>) -> Result<Frontend, ControlError> {
        let frontend = tokio::select! {
            frontend = Frontend::connect(self.host.clone()) => frontend?,
            never = self.watch_voters() => match never {},
        };
        *self.early_voters.lock() = None;
        admission.await;
        let screener = Screener::start(&frontend.reader, self.default_program.clone(), self.screening_bytes);
        let is_first = self.monitor.set(Monitor::start(&self.host, &frontend.reader)).is_ok()
            && self.outcomes.set(Outcomes::follow(&frontend.reader, self.read_sources)).is_ok()
            && self.screener.set(screener).is_ok();
        assert!(is_first && self.frontend.set(frontend.clone()).is_ok(), "a gateway joins its cluster once");
        Ok(frontend)
    }

    /// Finds out why the control log does not answer a gateway that is starting.
    async fn watch_voters(&self) -> Infallible {
        loop {
            tokio::time::sleep(VOTERS_PAUSE).await;
            let (updates, control) = tokio::join!(self.host.updates.voters(), self.host.control.voters());
            *self.early_voters.lock() = updates.zip(control).map(|(updates, control)| PerLog { updates, control });
        }
    }

    fn voters(&self) -> Option<PerLog<Vec<LogVoter>>> {
        self.monitor.get().map_or_else(|| self.early_voters.lock().clone(), Monitor::voters)
    }

    /// Unknown until this gateway has read the control log, and the cluster has had its first epoch.
    pub fn id(&self) -> Option<ClusterId> {
        self.connected()?.control().read(|state| state.cluster())
    }

    pub fn known_id(&self) -> Result<ClusterId, Refusal> {
        self.id().ok_or_else(|| Refusal::unavailable("this gateway does not yet know which cluster it belongs to"))
    }

    /// Only the control log knows where its positions begin, so this waits for a gateway that is just starting.
    pub async fn update_log(&self) -> Result<&dyn Log, Refusal> {
        Ok(self.writer(START_WAIT).await?.log())
    }

    /// A position at or after every write that any gateway has acknowledged. Every answer that a client takes as final
    /// rests on it: a backup, a list, or a refusal other than 503.
    pub async fn confirmed_end(&self) -> Result<Position, Refusal> {
        Ok(self.writer(START_WAIT).await?.confirmed_end().await?)
    }

    /// Waits until this gateway has read all that the control log had when this was called.
    pub async fn current_control(&self) -> Result<&Control, Refusal> {
        let reader = self.reader(START_WAIT).await?;
        reader.common_floor(START_WAIT).await.map_err(|_| Refusal::unavailable("the control log does not answer"))?;
        Ok(reader.control())
    }

    /// The same for an answer that comes from the control log alone, which must not be one that has gone back.
    pub async fn own_control(&self) -> Result<&Control, Refusal> {
        let writer = self.writer(ORDER_LIMIT).await?;
        writer.ensure_own_control_log().await?;
        orders::in_time(writer.control().catch_up()).await?;
        Ok(writer.control())
    }

    pub fn control_log(&self) -> &dyn Log {
        &*self.host.control
    }

    pub async fn frontend(&self, wait: Duration) -> Result<&Frontend, Refusal> {
        if let Some(frontend) = self.frontend.get() {
            return Ok(frontend);
        }
        let frontend = timeout(wait, self.frontend.wait()).await;
        frontend.map_err(|_| match self.health() {
            halted @ Health::Halted(_) => Refusal::unavailable(halted),
            _ => Refusal::unavailable("this gateway has not yet been able to read the cluster's control log"),
        })
    }

    pub async fn reader(&self, wait: Duration) -> Result<&Reader, Refusal> {
        Ok(&self.frontend(wait).await?.reader)
    }

    pub async fn writer(&self, wait: Duration) -> Result<&Writer, Refusal> {
        Ok(&self.frontend(wait).await?.writer)
    }

    pub async fn outcomes(&self) -> Result<&Outcomes, Refusal> {
        self.frontend(START_WAIT).await?;
        Ok(self.outcomes.wait().await)
    }

    pub async fn screener(&self, wait: Duration) -> Result<&Screener, Refusal> {
        self.frontend(wait).await?;
        Ok(self.screener.get().expect("it is set before the frontend"))
    }

    pub fn default_program(&self) -> &DefaultProgram {
        &self.default_program
    }

    /// The name of the first program that finds rings, or else of the first.
    pub fn ring_program(&self, layout: &Layout) -> String {
        let first = self.default_program.first(layout, |schema| !schema.group_columns.is_empty());
        layout.schemas[first.unwrap_or(0)].name.clone()
    }

    pub fn screening_figures(&self) -> ScreeningFigures {
        self.screener.get().map(Screener::figures).unwrap_or_default()
    }

    pub async fn store(&self) -> Result<&SharedStore, Refusal> {
        Ok(self.writer(START_WAIT).await?.store())
    }

    /// Puts a question to the cluster, and explains any failure.
    pub async fn read<'a, T, Reading: Future<Output = Result<T, ReadError>>>(
        &'a self,
        wanted: Wanted,
        question: impl FnOnce(&'a Reader, tidewater_frontend::Wanted) -> Reading,
    ) -> Result<T, Refusal> {
        let (began, wait) = (Instant::now(), wanted.wait().min(WAIT_MAX));
        let reader = self.reader(wait).await?;
        let Wanted { min_superstep, min_cutoff, .. } = wanted;
        let wanted =
            tidewater_frontend::Wanted { min_superstep, min_cutoff, wait: wait.saturating_sub(began.elapsed()) };
        question(reader, wanted).await.map_err(|error| match (&error, self.health()) {
            (ReadError::UnknownProgram(_) | ReadError::NoScore | ReadError::SwitchedOff(_), _)
            | (_, Health::Running) => error.into(),
            (_, health) => Refusal::unavailable(format!("{error}; {health}")),
        })
    }

    /// The newest figures at hand. They are for gauges and back-pressure, never for an answer.
    pub fn latest(&self) -> Option<Answer<Arc<Summary>>> {
        self.connected()?.latest()
    }

    /// Whether a read would have to wait for a superstep.
    pub fn is_yet_to_come(&self, wanted: Wanted) -> bool {
        let latest = self.latest().map(|latest| latest.stamp).unwrap_or_default();
        wanted.min_superstep > latest.superstep || wanted.min_cutoff > latest.cutoff
    }

    /// The newest figures, waiting for a cluster that is just starting.
    pub async fn figures(&self) -> Result<Arc<Summary>, Refusal> {
        let wanted = tidewater_frontend::Wanted { min_superstep: 0, min_cutoff: 0, wait: START_WAIT };
        Ok(self.reader(START_WAIT).await?.summary(wanted).await?.value)
    }

    pub fn health(&self) -> Health {
        match self.monitor.get().map_or(Health::Starting, Monitor::health) {
            Health::Running => Health::Running,
            health => self.voters().as_ref().and_then(voters::halt).map_or(health, Health::Halted),
        }
    }

    /// Each replica's figures and health, as of now.
    pub fn replicas(&self) -> Vec<ReplicaStatus> {
        let (Some(reader), Some(monitor)) = (self.connected(), self.monitor.get()) else { return Vec::new() };
        monitor
            .replicas()
            .iter()
            .enumerate()
            .map(|(replica, health)| replicas::describe(reader, replica, health))
            .collect()
    }

    /// How long the oldest update that no superstep has is known to have waited.
    pub fn behind(&self) -> Duration {
        self.monitor.get().map_or(Duration::ZERO, Monitor::behind)
    }

    /// The copies of the log, if the coordinators keep it.
    pub fn log_status(&self) -> Option<tidewater_api::LogStatus> {
        Some(voters::describe(&self.voters()?))
    }

    /// The voters of the update log, as of a second ago.
    pub fn update_voters(&self) -> Vec<LogVoter> {
        self.monitor.get().and_then(Monitor::voters).map_or_else(Vec::new, |voters| voters.updates)
    }

    /// What the loss of each zone would cost.
    pub fn zone_losses(&self) -> Vec<tidewater_frontend::ZoneLoss> {
        self.monitor.get().map(Monitor::zone_losses).unwrap_or_default()
    }

    /// The newest epoch, whether or not it has completed a superstep.
    pub fn claimed_epoch(&self) -> u64 {
        self.connected().map_or(0, |reader| reader.control().read(|state| state.epoch_number()))
    }

    /// The newest epoch, once this gateway has seen a superstep. Until then it could be one that came with a cold copy.
    pub async fn started_epoch(&self) -> Result<Arc<Epoch>, Refusal> {
        if self.latest().is_none() {
            self.figures().await?;
        }
        let epoch = self.reader(START_WAIT).await?.control().read(|state| state.newest_epoch().cloned());
        epoch.ok_or_else(|| Refusal::unavailable("the cluster has not started"))
    }

    /// How many losses of the update log operators have accepted, as far as this gateway has read.
    pub fn losses_accepted(&self) -> usize {
        self.connected().map_or(0, |reader| reader.control().read(|state| state.lost_writes().accepted_count()))
    }

    /// The reader, if it has connected yet.
    pub fn connected(&self) -> Option<&Reader> {
        self.frontend.get().map(|frontend| &frontend.reader)
    }

    /// The superstep by whose memory writes are judged, and whether any replica is at work on the next one.
    /// A shadow counts for neither, since nobody is answered from it.
    pub fn memory(&self) -> Option<(Arc<Summary>, bool)> {
        let (reader, healths) = (self.connected()?, self.monitor.get()?.replicas());
        let is_shadow = |replica| reader.control().read(|state| state.replica(replica).is_shadow());
        let serving = Vec::from_iter(healths.iter().enumerate().filter(|&(replica, _)| !is_shadow(replica)));
        let replicas = Vec::from_iter(serving.iter().filter_map(|&(replica, health)| {
            Some((reader.last_heard_of(replica)?.value, is_in_step(reader, replica, health)))
        }));
        let is_at_work = serving.iter().any(|(_, health)| health.is_up_to_date() || matches!(health, Health::Stale(_)));
        Some((deciding(replicas)?, is_at_work))
    }

    /// Whether the store refuses the checkpoints of any replica that is in step, whichever readers are answered from.
    pub fn are_checkpoints_failing(&self) -> bool {
        let Some(reader) = self.connected() else { return false };
        let in_step =
            reader.control().read(|state| Vec::from_iter(state.replica_numbers().filter(|&it| state.is_in_step(it))));
        in_step.into_iter().filter_map(|replica| reader.latest_of(replica)).any(|it| it.value.are_checkpoints_failing)
    }

    /// Whether inserts are refused because every replica that could take them is full.
    pub fn is_memory_full(&self) -> bool {
        self.memory().is_some_and(|(summary, _)| summary.is_memory_full)
    }

    /// Whether some replica has yet to recover from running out of memory, so that the room it last reported is not there.
    pub fn is_out_of_memory(&self) -> bool {
        self.monitor.get().is_some_and(|monitor| monitor.replicas().iter().any(Health::is_out_of_memory))
    }

    pub fn ensure_running(&self) -> Result<(), Refusal> {
        match self.health() {
            halted @ Health::Halted(_) => Err(Refusal::unavailable(halted)),
            _ => Ok(()),
        }
    }

    /// The window's length, if the cluster has started and has one.
    pub fn window(&self) -> Option<Time> {
        self.connected()?.control().read(|state| state.cluster_settings()?.window)
    }

    /// Waits a little for the clocks to agree, unless they did not for the last request either.
    pub async fn clock(&self) -> Result<Clock, Refusal> {
        let reader = self.reader(START_WAIT).await?;
        let wait = if self.are_clocks_in_doubt.load(Ordering::Relaxed) { Duration::ZERO } else { START_WAIT };
        let present = reader.present(wait).await;
        let settings = reader.control().read(|state| state.cluster_settings());
        self.are_clocks_in_doubt.store(present.is_none() && settings.is_some(), Ordering::Relaxed);
        let has_window = settings.ok_or_else(|| Refusal::unavailable("the cluster has not started"))?.window.is_some();
        Ok(Clock { now: present.filter(|present| !present.is_unproven).map(|present| present.now), has_window })
    }

    /// The date of what moves no window, such as a mark. A gateway's own clock is never enough for that.
    pub fn likely_time(&self) -> Result<Time, Refusal> {
        let why = "this gateway has yet to read the clock of a worker or a coordinator, and dates nothing by its own";
        self.connected().and_then(Reader::likely_time).ok_or_else(|| Refusal::unavailable(why))
    }
}
