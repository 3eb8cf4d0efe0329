//! A worker owns one partition and computes. It offers itself to the coordinators, and takes part in each epoch that
//! names it.
//!
//! Start reading at `superstep.rs`, then `recovery.rs`. The worker of the lowest rank is also the [`Leader`]: it reads the update log, and
//! declares each superstep.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod alert_searches;
pub mod checkpoint;
mod checks;
mod chunks;
mod heartbeats;
mod kept_graph;
mod leader;
mod limits;
mod log_watch;
mod own_logs;
mod recovery;
mod release_0_1;
mod report;
mod report_log;
mod scans;
mod service;
mod status;
mod store_proxy;
mod superstep;
mod timing;
mod watchdog;
mod waves;

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::future::join;
use parking_lot::Mutex;
use tidewater_cluster::control::Control;
use tidewater_cluster::log::{Appends, BeforeTimeJumps, Prefix, with_whole_log};
use tidewater_cluster::store::{MissingObjects, SharedStore};
use tidewater_compute::Catalog;
use tidewater_compute::CoreMaker;
pub use tidewater_compute::PolicyMaker;
use tidewater_exchange::{Mailbox, Peers};
use tidewater_host::{Address, Host, Service, Store, Task, race};
use tidewater_model::Position;
use tidewater_protocol::containment::contain_async;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::error::{EpochError, OUT_OF_MEMORY};
use tidewater_publish::{Pins, ResultVersions};
use tidewater_shard::migrate::LastPlan;

pub use self::leader::{Leader, LeaderRequests, Placing, Sequencer};
use crate::checks::{Findings, SelfChecks};
use crate::heartbeats::Heartbeats;
use crate::kept_graph::KeptGraph;
use crate::limits::node::{CONTROL_LOG_LIMIT, OUT_OF_MEMORY_PAUSE, STORE_CHECK_LIMIT};
use crate::service::WorkerService;
use crate::status::EpochStatus;
use crate::store_proxy::StoreProxy;
use crate::superstep::Driver;

/// What is particular to one worker. Everything else comes with the epoch.
#[derive(Clone)]
pub struct WorkerConfig {
    /// Who it is.
    pub member: Member,
    /// Every coordinator.
    pub coordinators: Vec<Address>,
    /// A spare joins only to take a lost worker's place.
    pub is_spare: bool,
    /// The replica that it works for. A spare joins whichever needs it, and so may a worker whose place a spare has taken.
    pub replica: usize,
    /// Near this many resident bytes it has the cluster refuse inserts, and not far beyond them it stops.
    pub memory_limit: Option<u64>,
    /// The programs that it can run.
    pub catalog: Catalog,
    /// Tells its code from any other. Workers share an epoch only if they have the same, since two builds may compute
    /// different things under one program's name, and together they would give the results of neither.
    pub build: u64,
    /// A policy to use instead of the one that the settings name. Every worker must be given the same.
    pub policy: Option<PolicyMaker>,
}

/// What a worker can tell a monitor of itself.
#[derive(Clone, Debug)]
pub struct WorkerVitals {
    /// The newest epoch that it has been told of, or 0.
    pub epoch: u64,
    /// Whether it takes part in that epoch.
    pub is_at_work: bool,
    /// Its memory.
    pub resident_bytes: u64,
    /// Whether it is at work with its peers or offering itself to a coordinator, as a spare does, or else why not.
    pub readiness: Result<(), String>,
}

/// One worker.
///
/// ```
/// use futures::FutureExt;
/// use tidewater_cluster::control::Control;
/// use tidewater_compute::Catalog;
/// use tidewater_protocol::epoch::Member;
/// use tidewater_testkit::example_cluster;
/// use tidewater_worker::{Worker, WorkerConfig};
/// use tidewater_programs::Cdlp;
///
/// let cluster = example_cluster(2);
/// let config = WorkerConfig {
///     member: Member { name: "third".into(), machine: "m".into(), address: "third".into(), incarnation: 7, zone: None },
///     coordinators: vec!["coordinator".into()],
///     is_spare: false,
///     replica: 0,
///     memory_limit: None,
///     catalog: Catalog::default().with("cdlp", |_| Ok(Cdlp { rounds: 3 })),
///     build: 0,
///     policy: None,
/// };
/// let worker = Worker::new(cluster.host(), config);
/// cluster.serve("third".into(), worker.service());
/// cluster.host().runtime.spawn(worker.run().map(drop).boxed());
///
/// // The coordinator hears its heartbeats, and claims an epoch that has it.
/// let control = cluster.block_on(Control::connect(&cluster.host()))?;
/// cluster.block_on(control.until(|state| (state.members().count() == 3).then_some(())))?;
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Worker {
    state: Arc<WorkerState>,
    service: Arc<WorkerService>,
}

/// What the computing thread shares with the network's. Each part guards its own state, and outlives epochs.
struct WorkerState {
    host: Host,
    /// The host's store.
    store: Arc<SharedStore>,
    /// The way to that store.
    store_proxy: Arc<StoreProxy>,
    findings: Arc<Mutex<Findings>>,
    config: WorkerConfig,
    status: Arc<EpochStatus>,
    mailbox: Arc<Mailbox>,
    leader_requests: Arc<LeaderRequests>,
    versions: Arc<ResultVersions>,
    pins: Arc<Pins>,
    cores: CoreMaker,
    /// From the end of one epoch until the next begins.
    kept_graph: Mutex<Option<Box<KeptGraph>>>,
}

impl Worker {
    /// A worker that has not started yet.
    pub fn new(host: Host, config: WorkerConfig) -> Self {
        let (host, _) = Appends::observe(host);
        let store_proxy = StoreProxy::new(&host);
        let host = Host { store: store_proxy.clone(), ..host };
        let store = Arc::new(SharedStore::asking(&host, &config.coordinators));
        let state = Arc::new(WorkerState {
            status: Arc::new(EpochStatus::new(&host.runtime, &config.member, config.replica)),
            mailbox: Arc::default(),
            leader_requests: Arc::default(),
            versions: Arc::default(),
            cores: CoreMaker {
                catalog: config.catalog.clone(),
                policy: config.policy.clone(),
                last_plan: LastPlan::default(),
            },
            kept_graph: Mutex::default(),
            pins: Arc::new(Pins::new(&host.runtime, config.memory_limit)),
            host: Host { store: store.clone(), ..host },
            store,
            store_proxy,
            findings: Arc::default(),
            config,
        });
        Self { service: Arc::new(WorkerService::new(&state)), state }
    }

    /// What to serve at the worker's address. It answers reads and probes however busy [`Worker::run`] is.
    pub fn service(&self) -> Arc<dyn Service> {
        self.service.clone()
    }

    /// Returns if a coordinator with other logs has drawn this worker into its cluster. All that a worker holds goes by
    /// that cluster's numbers, so only a new run of it can join the right one.
    pub fn wrong_cluster(&self) -> impl Future<Output = ()> + use<> {
        let state = Arc::clone(&self.state);
        async move { own_logs::await_proof_of_wrong_cluster(&state).await }
    }

    /// A way to look at the worker, however busy [`Worker::run`] is.
    pub fn vitals(&self) -> impl Fn() -> WorkerVitals + use<> {
        let state = Arc::clone(&self.state);
        move || {
            let is_at_work = state.status.is_at_work().is_ok();
            let readiness = if state.store.is_foreign() {
                Err("its store is not the cluster's".into())
            } else if state.status.is_heard() {
                Ok(())
            } else if !is_at_work {
                Err("it is not at work, and no coordinator answers it".into())
            } else if state.findings.lock().is_isolated() {
                // An idle leader waits for no peer, so without a coordinator nothing would end its epoch.
                Err("neither a peer nor a coordinator answers it".into())
            } else {
                Ok(())
            };
            let epoch = state.status.epoch().map_or(0, |epoch| epoch.number);
            WorkerVitals { epoch, is_at_work, resident_bytes: state.host.runtime.resident_bytes(), readiness }
        }
    }

    /// Returns why, if a program has taken the [watched](tidewater_compute::rounds::watch) thread for good: it does not
    /// return, or `has_overflowed` its stack. It is then switched off, and the process must be restarted.
    pub fn watchdog(&self, has_overflowed: fn() -> bool) -> impl Future<Output = String> + use<> {
        let state = Arc::clone(&self.state);
        async move { watchdog::watch(&state, has_overflowed).await }
    }

    /// Does the worker's computing, for ever. It blocks for long stretches, so it needs a thread of its own.
    pub fn run(self) -> BoxFuture<'static, Infallible> {
        Box::pin(self.follow_epochs())
    }

    async fn follow_epochs(self) -> Infallible {
        let WorkerState { host, store, status, leader_requests, .. } = &*self.state;
        host.runtime.within(STORE_CHECK_LIMIT, store.check()).await;
        let _tasks = self.spawn_tasks();
        let mut assigned = status.next_assignment().await;
        loop {
            // A newer epoch ends this one, wherever it has got to.
            let (epoch, control) = assigned;
            let missing = MissingObjects::about(&host.store);
            status.note_store(&epoch, &missing);
            assigned = race(status.next_assignment(), async {
                let taking_part = async {
                    self.take_part(Arc::clone(&epoch), control, missing.clone()).await;
                    KeptGraph::serve(&self.state.kept_graph, &*host.runtime).await;
                };
                join(taking_part, self.watch(&epoch, &missing)).await;
                std::future::pending().await
            })
            .await;
            leader_requests.open_for(None);
        }
    }

    /// What goes on beside the network, in an epoch or out of one.
    fn spawn_tasks(&self) -> Vec<Task> {
        let (state, runtime) = (&self.state, &*self.state.host.runtime);
        let checks = Arc::new(SelfChecks::new(state));
        let heartbeats = |to: &Address| Task::spawn(runtime, Heartbeats::new(state, &checks).send_to(to.clone()));
        let mut tasks: Vec<Task> = state.config.coordinators.iter().map(heartbeats).collect();
        tasks.push(Task::spawn(runtime, Arc::clone(&state.pins).expire_leases()));
        tasks.push(Task::spawn(runtime, checks.run()));
        let receipts = release_0_1::hand_in_receipts(state.host.clone(), state.config.coordinators.clone());
        tasks.push(Task::spawn(runtime, receipts));
        tasks
    }

    /// Tells the coordinators when the store has something that this epoch lacked, so that a halt ends with its cause.
    async fn watch(&self, epoch: &Epoch, missing: &MissingObjects) {
        let WorkerState { host, status, versions, .. } = &*self.state;
        let is_serving = || versions.has_completed_in(epoch.number) && status.is_at_work().is_ok();
        missing.await_better_answer(&*host.runtime, is_serving).await;
        status.note_regained_object(epoch);
    }

    /// Runs an epoch, if it names this worker, until something goes wrong.
    async fn take_part(&self, epoch: Arc<Epoch>, control: ControlState, store: Arc<dyn Store>) {
        let state = &*self.state;
        let rank = epoch.rank_of(&state.config.member);
        let kept = state.kept_graph.lock().take().filter(|kept| kept.suits(&epoch, &control));
        // As a rule only a leader uses the logs. One that has been found with others looks again, in case it was not at fault.
        if rank == Some(epoch.leader()) || state.status.has_foreign_logs() {
            state.status.note_foreign_logs(!own_logs::has_claim(&state.host, &epoch, &control).await);
        }
        let Some(rank) = rank else { return };
        if rank == epoch.leader() && state.status.has_foreign_logs() {
            tracing::error!(epoch = epoch.number, "giving up the epoch: {}", EpochError::ForeignLogs);
            return state.status.give_up(&epoch, &EpochError::ForeignLogs);
        }
        tracing::info!(epoch = epoch.number, rank, workers = epoch.members.len(), "joining an epoch");
        state.store.belong_to(epoch.cluster);
        state.store.rely_on(epoch.addresses(epoch.store_verifiers(rank)));
        let prefix = Prefix::of(&control);
        let host = with_whole_log(&Host { store, ..state.host.clone() }, move || prefix);
        let mut peers = Peers::new(&host, &epoch, rank, &state.mailbox).with_memory_limit(state.config.memory_limit);
        let began = state.host.runtime.now();
        let saved = control.replica(epoch.replica).checkpoints.first().map_or(0, |newest| newest.cutoff);
        let (known, has_undos) = (known_end(&control), !control.undos().is_empty());
        let outcome = contain_async(Driver::run(state, &mut peers, control, kept)).await;
        let outcome = outcome.unwrap_or_else(|failure| Err(failure.into()));
        if !matches!(outcome, Err(EpochError::Superseded | EpochError::Failed(_))) {
            *state.kept_graph.lock() = None;
        }
        let Err(mut error) = outcome else {
            state.store.rely_on(Vec::new());
            return tracing::info!(epoch = epoch.number, "this worker has been drained, and has left the epoch");
        };
        // The error's ranks are those of the last term.
        let epoch = Arc::clone(peers.epoch());
        // The log is trimmed, and its imports are collected, with no regard for a worker that has missed its epoch's end.
        if matches!(error, EpochError::Trimmed(_) | EpochError::Unreadable(..)) && has_ended(&state.host, &epoch).await
        {
            error = EpochError::Superseded;
        }
        tracing::warn!(epoch = epoch.number, "giving up the epoch: {error}");
        state.leader_requests.open_for(None);
        if matches!(error, EpochError::OutOfMemory { .. }) {
            state.pins.release_all();
            // A new epoch starts from a compact graph with no pins, so the first is worth trying at once. So is the
            // one after an epoch that has shown results, which during a pause would look stale and not out of memory.
            if epoch.reason.contains(OUT_OF_MEMORY) && !state.versions.has_completed_in(epoch.number) {
                let runtime = &state.host.runtime;
                runtime.sleep((began + OUT_OF_MEMORY_PAUSE).saturating_sub(runtime.now())).await;
            }
        }
        // The next epoch leaves it out, unless others fail too. It looks at its logs again then.
        if matches!(error, EpochError::CopyOutOfReach(..)) {
            state.status.note_foreign_logs(true);
        }
        state.status.give_up(&epoch, &error);
        // Writes may have been noted since the epoch began, and other replicas have gone on.
        let known = async { connect(&state.host).await.map_or(known, |control| control.read(known_end)) };
        match error {
            EpochError::LogChanged(_, mismatch) => {
                let applied = state.versions.cutoff().filter(|_| state.versions.has_completed_in(epoch.number));
                log_watch::await_change(&host, applied.unwrap_or(saved), known.await, mismatch).await;
            }
            EpochError::Trimmed(position) if has_undos => {
                let copy = BeforeTimeJumps(epoch.cluster).await_record(&host, position);
                race(copy, log_watch::await_return(&host, position, known.await)).await;
            }
            EpochError::Trimmed(position) => log_watch::await_return(&host, position, known.await).await,
            _ => return,
        }
        state.status.note_regained_object(&epoch);
    }
}

/// How far the update log is known to have reached.
fn known_end(control: &ControlState) -> Position {
    control.declared().cutoff.max(control.acknowledged())
}

/// False if the control log does not answer in time.
async fn has_ended(host: &Host, epoch: &Epoch) -> bool {
    let is_over =
        |state: &ControlState| !state.replica(epoch.replica).is_running(epoch.number) || state.has_repaired(epoch);
    connect(host).await.is_some_and(|control| control.read(is_over))
}

async fn connect(host: &Host) -> Option<Control> {
    host.runtime.within(CONTROL_LOG_LIMIT, Control::connect(host)).await?.ok()
}
