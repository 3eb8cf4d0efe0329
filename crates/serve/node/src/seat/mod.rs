//! A coordinator's seat in the replicated log: its voter, on threads of its own.
//!
//! The voter shares the coordinator's port, but nothing that the rest of the coordinator does can hold it up or end it.

mod anchoring;
pub mod copy;
pub mod folder;
mod own;
mod route;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use itertools::Itertools;
use prometheus_client::registry::Registry;
use tidewater_host::{Address, Disk, Host, LogName, PerLog, RETRY_PAUSE, Service};
use tidewater_model::Position;
use tidewater_quorum::rules::elections;
use tidewater_quorum::{Anchoring, Config, Standing, Status, Voter, is_for_voter};
use tidewater_settings::{LogPlace, Settings, required};
use tidewater_storage::{CoordinatorFolder, FolderDisk, open_store};
use tidewater_transport::{Server, TokioRuntime};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep};

use self::anchoring::{AnchorCheck, BlankStore};
pub use self::own::{OwnSeats, Placing};
pub use self::route::Route;
use tidewater_process::monitoring::{Readiness, gauge};

/// A process that was killed a moment ago may let go of its port before its folder.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// On a small disk the margin and a segment are at most these parts of it.
const MARGINS_PER_DISK_MIN: u64 = 8;
const SEGMENTS_PER_DISK_MIN: u64 = 64;

/// The threads of a seat, which also serve its port.
pub struct SeatThreads(Option<Runtime>);

impl SeatThreads {
    /// They idle until a seat is taken.
    pub fn start() -> Result<Self> {
        let threads = Builder::new_multi_thread().worker_threads(1).thread_name("log").enable_all().build();
        Ok(Self(Some(threads.context("cannot start threads")?)))
    }

    /// [`crate::listen`], on these threads.
    pub fn listen(
        &self,
        settings: &Settings,
        address: SocketAddr,
        advertise: Option<&str>,
    ) -> Result<(Server, Address)> {
        let _entered = self.handle().enter();
        crate::listen(settings, address, advertise)
    }

    fn handle(&self) -> &Handle {
        self.0.as_ref().expect("only stopping takes them").handle()
    }
}

impl Drop for SeatThreads {
    fn drop(&mut self) {
        // A plain drop would wait for them, which asynchronous code may not do.
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// A running voter.
pub struct Seat {
    voter: Arc<Voter>,
    threads: SeatThreads,
    /// Whether the store has shown that the cluster is not new.
    has_past: AtomicBool,
    anchor_check: JoinSet<()>,
}

impl Seat {
    /// Takes the seat that has this `number`, with the copy of the log that is in `dir`.
    pub async fn take(threads: SeatThreads, settings: &Settings, number: usize, dir: &Path) -> Result<Self> {
        Self::take_beside(BlankStore::Wait, threads, settings, number, dir).await
    }

    async fn take_beside(
        blank_store: BlankStore,
        threads: SeatThreads,
        settings: &Settings,
        number: usize,
        dir: &Path,
    ) -> Result<Self> {
        let route = Route::of(settings)?;
        let mut config = Config::new(route.label.as_str(), route.seats.clone(), number);
        config.zone = settings.cluster.zone.as_ref().map(ToString::to_string);
        let disk = open_disk(&route.label.folder_in(dir), threads.handle()).await?;
        if let Some(size) = disk.size_bytes() {
            config.margin_bytes = config.margin_bytes.min(size / MARGINS_PER_DISK_MIN);
            config.segment_bytes = config.segment_bytes.min(size / SEGMENTS_PER_DISK_MIN);
        }
        // A folder's seats share one disk, so they go back and are put back together.
        let store = match settings.cluster.log_place()? {
            LogPlace::Folder(_) => None,
            LogPlace::Coordinators(_) => {
                Some(open_store(required(&settings.cluster.store, "cluster", "store")?, &Handle::current())?)
            }
        };
        config.is_anchored = store.is_some();
        let (disk, mut anchor_check): (Arc<dyn Disk>, _) = (Arc::new(disk), JoinSet::new());
        let voter = {
            let _entered = threads.handle().enter();
            let runtime = Arc::new(TokioRuntime::new()?);
            Arc::new(Voter::start(config, runtime, route.network(), Arc::clone(&disk), getrandom::u64()?))
        };
        if let Some(store) = store {
            LogName::BOTH.into_iter().for_each(|log| voter.limit_trims(log, 0));
            // On the caller's threads, since folding the control log would hold the voter up.
            anchor_check.spawn(AnchorCheck { voter: Arc::clone(&voter), disk, store, blank_store }.run());
        }
        Ok(Self { voter, threads, has_past: AtomicBool::new(false), anchor_check })
    }

    /// What keeps its copy.
    pub fn voter(&self) -> &Voter {
        &self.voter
    }

    /// Gives an operator's word that its disk lacks nothing, as soon as it has read that.
    pub fn vouch(&self) {
        let voter = Arc::clone(&self.voter);
        self.threads.handle().spawn(async move {
            while voter.vouch().is_err() {
                sleep(POLL_INTERVAL).await;
            }
        });
    }

    /// Adds the figures of a process's seats, and says whether each counts in both logs.
    pub fn describe(seats: &[Self], registry: &mut Registry) -> Readiness {
        let logs = Vec::from_iter(seats.iter().map(|seat| LogName::BOTH.map(|log| seat.voter.status(log))));
        let sum = |figure: fn(&Status) -> u64| logs.iter().flatten().map(figure).sum();
        let position = logs.iter().map(|[updates, _]| updates.committed).max().unwrap_or(0);
        gauge(registry, "coordinator_log_leads", "How many of the two logs it leads", sum(|it| it.is_in_office.into()));
        gauge(registry, "coordinator_log_terms", "Counts the elections of both logs", sum(|it| elections(it.term)));
        gauge(registry, "coordinator_log_bytes", "The size of its copy of both logs", sum(|it| it.bytes));
        gauge(registry, "coordinator_log_position", "The last update that it knows to be durable", position);
        seats.iter().find_map(Self::trouble).map_or(Ok(()), Err)
    }

    /// Says from time to time why it does not count, for as long as it does not.
    pub async fn report_trouble(&self) -> Infallible {
        let mut earlier = None;
        loop {
            sleep(crate::REMINDER_INTERVAL / 2).await;
            earlier = match (earlier, self.trouble()) {
                (Some(_), Some(trouble)) => {
                    tracing::warn!("{trouble}");
                    None
                }
                (_, trouble) => trouble,
            };
        }
    }

    fn trouble(&self) -> Option<String> {
        let has_past = self.has_past.load(Ordering::Relaxed) || self.voter.status(LogName::Control).origin != 0;
        LogName::BOTH.into_iter().find_map(|log| trouble(&self.voter.status(log), has_past))
    }

    /// Serves its port until it stops. What is not for the voter goes to `others`, on the caller's threads.
    pub fn serve(&self, server: Server, others: Option<Arc<dyn Service>>) {
        let port = SharedPort { voter: Arc::clone(&self.voter), others, their_threads: Handle::current() };
        self.threads.handle().spawn(server.serve(Arc::new(port)));
    }

    /// Lets empty seats begin a log, once the store has shown that no cluster has had one. Until then they could be those
    /// of a cluster that has lost its disks, or whose log is elsewhere.
    pub async fn found_if_new(&self, host: &Host) -> Infallible {
        match tidewater_coordinator::find_cluster_in_store(host).await {
            None => self.voter.allow_founding(),
            Some(_) => self.has_past.store(true, Ordering::Relaxed),
        }
        std::future::pending().await
    }

    /// Lets clients trim its logs as far as `limits` says that the control log allows. Until then they can trim nothing.
    pub async fn allow_trims(&self, limits: impl Fn() -> PerLog<Position>) -> Infallible {
        loop {
            let limits = limits();
            LogName::BOTH.into_iter().for_each(|log| self.voter.limit_trims(log, limits[log]));
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Returns once its port and its folder are free.
    pub async fn stop(self) -> Result<()> {
        let Self { voter, mut threads, mut anchor_check, .. } = self;
        anchor_check.shutdown().await;
        drop(voter);
        Ok(spawn_blocking(move || drop(threads.0.take())).await?)
    }
}

fn trouble(status: &Status, has_past: bool) -> Option<String> {
    let silent = status.peers.iter().enumerate().filter(|(seat, peer)| !peer.is_live && *seat != status.seat);
    let silent = silent.map(|(_, peer)| &peer.address).join(", ");
    Some(match status {
        // A newer log may well be with those, so to start them comes before any remedy.
        Status { problem: Some(problem), awaits_newer_log: true, .. } if !silent.is_empty() => {
            format!("the log has no leader, and these coordinators do not answer: {silent}. As for this one, {problem}")
        }
        Status { problem: Some(problem), .. } => format!("this voter of the log is not at work: {problem}"),
        Status { leader: Some(_), standing, .. } if standing.is_sure() => return None,
        Status { leader: Some(_), .. } => "this voter of the log is catching up".into(),
        _ if !silent.is_empty() => format!("the log has no leader, and these coordinators do not answer: {silent}"),
        Status { anchoring: Anchoring::Unanswered, standing: Standing::InDoubt | Standing::Vouched, .. } => {
            "the log elects a leader once the coordinators have reached the store".into()
        }
        Status { origin: 0, .. } if !has_past => "the log begins once the coordinators have reached the store".into(),
        _ => "the log has no leader, since too few of the coordinators' disks have it. If it is still in Kafka or a \
              folder, run `tidewater convert`. If the disks are lost, put them back, or restore a backup"
            .into(),
    })
}

/// Opens a coordinator's `dir`. `None` if another process has it, and does not let go soon.
pub async fn lock_dir(dir: &Path) -> Result<Option<CoordinatorFolder>> {
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        match CoordinatorFolder::open(dir)? {
            None if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            folder => return Ok(folder),
        }
    }
}

/// Opens a seat's folder, unless another process keeps it.
pub async fn open_disk(folder: &Path, threads: &Handle) -> Result<FolderDisk> {
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        match FolderDisk::open(folder, threads)? {
            None if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            disk => return disk.with_context(|| format!("another process uses {}", folder.display())),
        }
    }
}

struct SharedPort {
    voter: Arc<Voter>,
    others: Option<Arc<dyn Service>>,
    their_threads: Handle,
}

#[async_trait]
impl Service for SharedPort {
    /// Coordinators take only calls.
    fn receive(&self, message: Bytes) {
        if is_for_voter(&message) {
            self.voter.receive(message);
        }
    }

    async fn answer(&self, request: Bytes) -> Bytes {
        if is_for_voter(&request) {
            return self.voter.answer(request).await;
        }
        // If the caller gives up, dropping this ends the task.
        let mut answering = JoinSet::new();
        if let Some(others) = self.others.clone() {
            answering.spawn_on(async move { others.answer(request).await }, &self.their_threads);
        }
        match answering.join_next().await {
            Some(Ok(answer)) => answer,
            _ => std::future::pending().await,
        }
    }
}
