//! A worker: it offers itself to the coordinators, and takes part in each epoch that names it.

mod checks;
mod recovery;
mod report;
mod service;
mod superstep;
mod timing;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidewater_graph::Partition;
use tidewater_host::{Address, Host, Service};
use tidewater_model::Rank;
use tidewater_placement::Policy;

pub(crate) use self::report::MEMORY_FULL_PERCENT;
use self::superstep::Driver;
use self::timing::Pace;
use crate::calls::ask;
use crate::control::EpochAssignment;
use crate::error::EpochError;
use crate::leader::LeaderRequests;
use crate::peers::{Mailbox, Peers};
use crate::protocol::{Heartbeat, HeartbeatReply, ToCoordinator, Trouble};
use crate::publish::{Pins, ResultVersions};
use crate::semaphore::Semaphore;
use crate::shared_store::SharedStore;
use crate::sickness::CheckResults;
use crate::tasks::{RETRY_PAUSE, Task, race};
use crate::watched::Watched;
use crate::{Catalog, ControlState, Member};

const HEARTBEAT_LIMIT: Duration = Duration::from_secs(3);
/// How long a starting worker waits to learn whether its store is the cluster's, before it offers itself regardless.
const STORE_CHECK_LIMIT: Duration = Duration::from_millis(500);
const STORE_RECHECK_PAUSE: Duration = Duration::from_secs(2);

/// Makes a worker's placement policy, given its rank and a seed.
pub type PolicyMaker = Arc<dyn Fn(Rank, u64) -> Box<dyn Policy<Partition>> + Send + Sync>;

/// What is particular to one worker. Everything else comes with the epoch.
#[derive(Clone)]
pub struct WorkerConfig {
    /// Who it is.
    pub member: Member,
    /// Every coordinator.
    pub coordinators: Vec<Address>,
    /// A spare joins only to take a lost worker's place.
    pub is_spare: bool,
    /// Near this many resident bytes, it has the cluster refuse inserts.
    pub memory_limit: Option<u64>,
    /// The programs that it can run.
    pub catalog: Catalog,
    /// A policy to use instead of the one that the settings name. Every worker must be given the same.
    pub policy: Option<PolicyMaker>,
}

impl WorkerConfig {
    fn make_policy(&self, peers: &Peers) -> Box<dyn Policy<Partition>> {
        let (rank, epoch) = (peers.rank(), peers.epoch());
        match &self.policy {
            Some(make) => make(rank, epoch.nonce),
            None => epoch.settings.placement.policy(rank, epoch.nonce),
        }
    }
}

/// One worker.
///
/// ```
/// use futures::FutureExt;
/// use tidewater_engine::{Catalog, Control, Member, Worker, WorkerConfig, example_cluster};
/// use tidewater_programs::Cdlp;
///
/// let cluster = example_cluster(2);
/// let config = WorkerConfig {
///     member: Member { name: "third".into(), machine: "m".into(), address: "third".into(), incarnation: 7 },
///     coordinators: vec!["coordinator".into()],
///     is_spare: false,
///     memory_limit: None,
///     catalog: Catalog::default().with(|rounds| Cdlp { rounds: rounds.unwrap_or(3) }),
///     policy: None,
/// };
/// let worker = Worker::new(cluster.host(), config);
/// cluster.serve("third".into(), worker.service());
/// cluster.host().runtime.spawn(worker.run().map(drop).boxed());
///
/// // The coordinator hears its heartbeats, and claims an epoch that has it.
/// let control = cluster.block_on(Control::connect(&cluster.host()))?;
/// cluster.block_on(control.until(|state| (state.replica.members().len() == 3).then_some(())))?;
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Worker(Arc<Shared>);

/// What the computing thread shares with the network's. All of it outlives epochs.
struct Shared {
    host: Host,
    /// The host's store.
    store: Arc<SharedStore>,
    config: WorkerConfig,
    status: Watched<Status>,
    mailbox: Arc<Mailbox>,
    pin_queue: Arc<LeaderRequests>,
    versions: Arc<ResultVersions>,
    pins: Arc<Pins>,
    /// Readers' long questions take one background thread between them, and feeds of alerts another. So neither waits
    /// for the other, and checkpoints wait for neither.
    scans: Semaphore,
    alert_searches: Semaphore,
}

#[derive(Default)]
struct Status {
    /// The control log as of the newest epoch that a coordinator has told of.
    control: ControlState,
    /// Why this worker has given up that epoch, if it has.
    trouble: Option<Trouble>,
    pace: Pace,
    checks: CheckResults,
    /// Whether a coordinator has asked for a trial of the processor since the last one.
    is_trial_wanted: bool,
}

impl Worker {
    /// A worker that has not started yet.
    pub fn new(host: Host, config: WorkerConfig) -> Self {
        let (status, mailbox, pin_queue, versions) = Default::default();
        let pins = Arc::new(Pins::new(&host.runtime, config.memory_limit));
        let (scans, alert_searches) = (Semaphore::new(1), Semaphore::new(1));
        let store = Arc::new(SharedStore::asking(&host, &config.coordinators));
        let host = Host { store: store.clone(), ..host };
        Self(Arc::new(Shared {
            host,
            store,
            config,
            status,
            mailbox,
            pin_queue,
            versions,
            pins,
            scans,
            alert_searches,
        }))
    }

    /// What to serve at the worker's address. It answers reads and probes however busy [`Worker::run`] is.
    pub fn service(&self) -> Arc<dyn Service> {
        Arc::clone(&self.0) as Arc<dyn Service>
    }

    /// Does the worker's computing, for ever. It blocks for long stretches, so it needs a thread of its own.
    pub async fn run(self) -> Infallible {
        let shared = self.0;
        shared.host.runtime.within(STORE_CHECK_LIMIT, shared.store.check()).await;
        let heartbeats = shared.config.coordinators.iter().map(|to| Arc::clone(&shared).send_heartbeats(to.clone()));
        let mut tasks: Vec<Task> =
            heartbeats.map(|heartbeats| Task::spawn(&*shared.host.runtime, heartbeats)).collect();
        tasks.push(Task::spawn(&*shared.host.runtime, Arc::clone(&shared.pins).expire_leases()));
        tasks.push(Task::spawn(&*shared.host.runtime, Arc::clone(&shared).keep_checking()));
        let mut control = ControlState::default();
        loop {
            let number = control.epoch_number();
            let newer = |status: &mut Status| (status.control.epoch_number() > number).then(|| status.control.clone());
            control = race(shared.status.until(newer), async {
                shared.take_part(control).await;
                std::future::pending().await
            })
            .await;
            shared.pin_queue.open_for(None);
        }
    }
}

impl Shared {
    /// Runs an epoch, if it names this worker, until something goes wrong.
    async fn take_part(self: &Arc<Self>, control: ControlState) {
        let Some(epoch) = control.replica.epoch.clone() else { return };
        let Some(rank) = epoch.members.iter().position(|member| *member == self.config.member) else { return };
        tracing::info!(epoch = epoch.number, rank, workers = epoch.members.len(), "joining an epoch");
        self.store.rely_on(epoch.store_verifiers(rank).map(|peer| epoch.members[peer].address.clone()).collect());
        let Err(error) = Driver::run(self, Peers::new(&self.host, &epoch, rank, &self.mailbox), control).await;
        tracing::warn!(epoch = epoch.number, "giving up the epoch: {error}");
        self.pin_queue.open_for(None);
        let suspect = match error {
            EpochError::Silent(peer) => Some(epoch.members[peer].name.clone()),
            EpochError::CutOff => Some(self.config.member.name.clone()),
            _ => None,
        };
        self.status.with(|status| {
            if status.control.epoch_number() == epoch.number {
                status.trouble = Some(Trouble { reason: error.to_string(), suspect, halt: error.halt().map(Box::new) });
            }
        });
    }

    fn note_pace(&self, note: fn(&mut Pace, Duration)) {
        self.status.with(|status| note(&mut status.pace, self.host.runtime.now()));
    }

    /// The coordinator holds each answer back for a moment, which both paces this and brings a new epoch at once.
    async fn send_heartbeats(self: Arc<Self>, coordinator: Address) {
        loop {
            // A worker with a foreign store falls silent, so that the cluster goes on without it.
            while self.store.is_foreign() && self.store.check().await.is_err() {
                self.host.runtime.sleep(STORE_RECHECK_PAUSE).await;
            }
            let heartbeat = self.status.with(|status| Heartbeat {
                member: self.config.member.clone(),
                is_spare: self.config.is_spare,
                epoch: status.control.epoch_number(),
                trouble: status.trouble.clone(),
                pace: status.pace.at(self.host.runtime.now()),
                checks: status.checks,
            });
            let request = ToCoordinator::Heartbeat(heartbeat);
            let reply = ask::<HeartbeatReply>(&self.host, &coordinator, &request, HEARTBEAT_LIMIT).await;
            self.status.with(|status| status.is_trial_wanted |= reply.as_ref().is_some_and(|it| it.is_trial_wanted));
            match reply.map(|reply| reply.assignment.as_ref().map(EpochAssignment::open)) {
                Some(Some(Ok(control))) => self.status.update(|status| {
                    if control.epoch_number() > status.control.epoch_number() {
                        *status = Status { control, checks: status.checks, ..Status::default() };
                    }
                }),
                Some(None) => {}
                None | Some(Some(Err(_))) => self.host.runtime.sleep(RETRY_PAUSE).await,
            }
        }
    }
}
