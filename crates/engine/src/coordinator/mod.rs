//! A coordinator: it hears workers' heartbeats, and claims a new epoch when the present one cannot go on.
//!
//! Every coordinator hears every worker, so a standby is always ready. One is *active* only so that they do not work
//! against each other; two that both think so can waste an epoch, and nothing worse. Supersteps go on without any.

mod backoff;
mod diagnosis;
mod failure_detector;
mod garbage_collector;
mod membership;
mod quarantine;
mod service;
mod worker_pool;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use tidewater_host::{Address, Host, Service};
use tidewater_model::Time;
use tidewater_model::hash::mix_all;

use self::backoff::Backoff;
use self::garbage_collector::{GarbageCollector, check_control_log};
use self::membership::{Decision, Membership};
use self::service::CoordinatorState;
use self::worker_pool::WorkerPool;
use crate::calls::ask;
use crate::protocol::ToCoordinator;
use crate::tasks::race;
use crate::{Control, ControlError, ControlRecord, Epoch, Member, REPLICAS_MAX, Settings, SharedStore};

const TICK: Duration = Duration::from_millis(50);
const COLLECTION_INTERVAL: Duration = Duration::from_secs(5);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// A coordinator's configuration.
#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    /// Where the other coordinators reach it.
    pub address: Address,
    /// How many replicas the cluster should have, from 1 to [`REPLICAS_MAX`].
    pub replicas: usize,
    /// How many workers each should have. More are welcome; spares make up for fewer.
    pub expected_workers: usize,
    /// How long a worker may be silent before the cluster goes on without it. Two seconds suits most networks.
    pub failure_timeout: Duration,
    /// The settings for the epochs that it claims.
    pub settings: Settings,
    /// Drawn at random for each run.
    pub seed: u64,
}

/// Why a coordinator has stopped.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum CoordinatorError {
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error("this cluster was created with {}, and cannot be restarted with {}", describe(*.logged), describe(*.configured))]
    WindowChanged { logged: Option<Time>, configured: Option<Time> },
    #[error(
        "the store has checkpoints of epoch {stored}, but the control log ends at epoch {logged}: \
         it was wiped or rolled back, or the store belongs to another cluster"
    )]
    ControlLogChanged { logged: u64, stored: u64 },
}

fn describe(window: Option<Time>) -> String {
    window.map_or("no window".into(), |seconds| format!("a window of {seconds}s"))
}

/// One coordinator.
///
/// ```
/// use futures::FutureExt;
/// use tidewater_engine::{Control, Coordinator, CoordinatorConfig, Settings};
///
/// let cluster = tidewater_host::MemoryCluster::default();
/// let config = CoordinatorConfig {
///     address: "coordinator".into(),
///     replicas: 1,
///     expected_workers: 3,
///     failure_timeout: std::time::Duration::from_secs(2),
///     settings: Settings::default(),
///     seed: 7,
/// };
/// let coordinator = Coordinator::new(cluster.host(), config);
/// cluster.serve("coordinator".into(), coordinator.service());
/// cluster.host().runtime.spawn(coordinator.run().map(drop).boxed());
///
/// // With no other, it becomes the active one. It will claim the first epoch once it hears from workers.
/// let control = cluster.block_on(Control::connect(&cluster.host()))?;
/// let active = cluster.block_on(control.until(|state| state.coordinator.clone()))?;
/// assert_eq!((&*active, control.read(|state| state.epoch_number())), ("coordinator", 0));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Coordinator {
    host: Host,
    config: CoordinatorConfig,
    state: Arc<CoordinatorState>,
    created: Duration,
}

impl Coordinator {
    /// A coordinator that has not started yet.
    pub fn new(host: Host, config: CoordinatorConfig) -> Self {
        assert!((1..=REPLICAS_MAX).contains(&config.replicas), "a cluster cannot have {} replicas", config.replicas);
        let state = Arc::new(CoordinatorState::new(&host, config.replicas, config.failure_timeout));
        Self { created: host.runtime.now(), host, config, state }
    }

    /// What to serve at the coordinator's address.
    pub fn service(&self) -> Arc<dyn Service> {
        Arc::clone(&self.state) as Arc<dyn Service>
    }

    /// Coordinates until it meets something that only an operator can mend.
    pub async fn run(self) -> Result<Infallible, CoordinatorError> {
        let control = &Control::connect(&self.host).await?;
        self.check_window(control)?;
        check_control_log(&self.host, control, self.config.failure_timeout).await?;
        let store = self.state.connect(control);
        let deciding =
            select_all((0..self.config.replicas).map(|replica| Box::pin(self.decide_epochs(control, replica))));
        let deciding = race(async { deciding.await.0 }, self.notice_own_pauses());
        let assisting =
            race(self.stand_by(control), race(self.collect_garbage(control, store), self.log_statuses(control)));
        race(async { Err(control.failure().await.into()) }, race(deciding, assisting)).await
    }

    fn is_active(&self, control: &Control) -> bool {
        control.read(|state| state.coordinator.as_ref() == Some(&self.config.address))
    }

    fn check_window(&self, control: &Control) -> Result<(), CoordinatorError> {
        let configured = self.config.settings.window;
        match control.read(|state| state.newest_epoch().map(|epoch| epoch.settings.window)) {
            Some(logged) if logged != configured => Err(CoordinatorError::WindowChanged { logged, configured }),
            _ => Ok(()),
        }
    }

    async fn decide_epochs(&self, control: &Control, replica: usize) -> Result<Infallible, CoordinatorError> {
        let (runtime, mut backoff) = (&self.host.runtime, Backoff::default());
        let mut membership = Membership::new(replica, self.config.replicas, self.config.expected_workers, self.created);
        loop {
            runtime.sleep(TICK).await;
            if !self.is_active(control) || !backoff.allows(runtime.now()) {
                continue;
            }
            let (newest, epoch, decision) = control.read(|state| {
                let is_last = self.state.is_last_in_step(replica, state);
                let decision = self.state.with_pool(replica, |pool, now| membership.decide(pool, state, is_last, now));
                (state.epoch_number(), state.replica(replica).epoch_number(), decision)
            });
            match decision {
                Decision::Wait => {}
                Decision::Claim { members, reason } => {
                    self.check_window(control)?;
                    tracing::info!(epoch = newest + 1, replica, workers = members.len(), "claiming an epoch: {reason}");
                    control.propose(&self.claim(control, newest + 1, replica, members, reason)).await?;
                    // A claim that lost its number to another replica's is made again at once.
                    if control
                        .read(|state| state.replica(replica).epoch_number() > epoch || state.epoch_number() == newest)
                    {
                        backoff.note_attempt(runtime.now());
                    }
                }
                Decision::Halt(halt) => {
                    tracing::error!(replica, "the cluster has stopped: {}", halt.reason);
                    control.propose(&ControlRecord::Halt { epoch, halt }).await?;
                }
            }
        }
    }

    fn claim(
        &self,
        control: &Control,
        number: u64,
        replica: usize,
        members: Vec<Member>,
        reason: String,
    ) -> ControlRecord {
        let (nonce, settings) = (mix_all([self.config.seed, number]), self.config.settings.clone());
        // It is kept, so that vertices which were placed at their homes are still there after a recovery.
        let home_key = control.read(|state| state.newest_epoch().map_or(self.config.seed, |epoch| epoch.home_key));
        let replicas = self.config.replicas;
        ControlRecord::Claim(Arc::new(Epoch { number, replica, replicas, nonce, home_key, members, settings, reason }))
    }

    async fn notice_own_pauses(&self) -> Result<Infallible, CoordinatorError> {
        loop {
            (0..self.config.replicas).for_each(|replica| self.state.with_pool(replica, WorkerPool::note_running));
            self.host.runtime.sleep(TICK).await;
        }
    }

    /// Takes over from an active coordinator that is gone, or that hears fewer workers than this one does.
    async fn stand_by(&self, control: &Control) -> Result<Infallible, CoordinatorError> {
        let (runtime, patience) = (&self.host.runtime, self.config.failure_timeout / 2);
        let (mut last_satisfied, mut backoff) = (runtime.now(), Backoff::default());
        loop {
            let (term, active) = control.read(|state| (state.term, state.coordinator.clone()));
            let is_satisfied = match &active {
                None => false,
                Some(active) if *active == self.config.address => true,
                Some(active) => {
                    let theirs = ask(&self.host, active, &ToCoordinator::WorkersHeard, patience).await.unwrap_or(0);
                    self.state.workers_heard() <= theirs
                }
            };
            if is_satisfied {
                last_satisfied = runtime.now();
            } else if active.is_none() || (runtime.now() - last_satisfied >= patience && backoff.allows(runtime.now()))
            {
                tracing::info!(term = term + 1, "taking over as the active coordinator");
                control
                    .propose(&ControlRecord::TakeOver { term: term + 1, coordinator: self.config.address.clone() })
                    .await?;
                last_satisfied = runtime.now();
                backoff.note_attempt(last_satisfied);
            }
            runtime.sleep(TICK * 2).await;
        }
    }

    async fn collect_garbage(&self, control: &Control, store: &SharedStore) -> Result<Infallible, CoordinatorError> {
        let mut collector = GarbageCollector::new(&self.host, control);
        loop {
            self.host.runtime.sleep(COLLECTION_INTERVAL).await;
            let is_store_shared = store.check().await.is_ok();
            if self.is_active(control) {
                collector.run(is_store_shared).await?;
            }
        }
    }

    async fn log_statuses(&self, control: &Control) -> Result<Infallible, CoordinatorError> {
        loop {
            self.host.runtime.sleep(STATUS_INTERVAL).await;
            let change = control.read(|state| {
                let worker_statuses = self.state.statuses(state)?;
                (worker_statuses != state.worker_statuses)
                    .then_some(ControlRecord::WorkerStatuses { term: state.term, worker_statuses })
            });
            if let Some(record) = change.filter(|_| self.is_active(control)) {
                control.propose(&record).await?;
            }
        }
    }
}
