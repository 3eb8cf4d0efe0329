//! A coordinator: it hears workers' heartbeats, and claims a new epoch when the present one cannot go on.
//!
//! Every coordinator hears every worker, so a standby is always ready. One is *active* only so that they do not work
//! against each other; two that both think so can waste an epoch, and nothing worse. Supersteps go on without any.

mod diagnosis;
mod failure_detector;
mod janitor;
mod membership;
mod quarantine;

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidewater_host::{Address, Host, Service};
use tidewater_model::Time;
use tidewater_model::hash::mix_all;

use self::failure_detector::FailureDetector;
use self::janitor::{Janitor, check_control_log};
use self::membership::{Decision, Membership};
use crate::calls::{ask, respond, serve};
use crate::control::EpochAssignment;
use crate::protocol::{Heartbeat, HeartbeatReply, ToCoordinator};
use crate::shared_store::{Panel, SharedStore};
use crate::tasks::race;
use crate::{Control, ControlError, ControlRecord, ControlState, Epoch, Member, Settings};

const TICK: Duration = Duration::from_millis(50);
/// A worker sends its next heartbeat when the last is answered, so answers are held back to give this many.
const HEARTBEATS_PER_TIMEOUT: u32 = 8;
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
const ROSTER_INTERVAL: Duration = Duration::from_secs(1);
/// Epochs and takeovers that follow each other quickly are spaced out, up to this.
const BACKOFF_MAX: Duration = Duration::from_secs(4);

/// A coordinator's configuration.
#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    /// Where the other coordinators reach it.
    pub address: Address,
    /// How many workers the cluster should have. More are welcome; spares make up for fewer.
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
pub struct Coordinator(Arc<Shared>);

struct Shared {
    host: Host,
    config: CoordinatorConfig,
    membership: Mutex<Membership>,
    /// Set once it has caught up with the control log.
    control: OnceLock<Control>,
    /// Set along with it.
    store: OnceLock<SharedStore>,
    /// The summons to the newest epoch that a worker has been told of, with its number.
    assignment: Mutex<Option<(u64, EpochAssignment)>>,
}

impl Coordinator {
    /// A coordinator that has not started yet.
    pub fn new(host: Host, config: CoordinatorConfig) -> Self {
        let membership = Membership::new(config.expected_workers, config.failure_timeout, host.runtime.now());
        let (control, store, assignment) = Default::default();
        Self(Arc::new(Shared { host, config, membership: Mutex::new(membership), control, store, assignment }))
    }

    /// What to serve at the coordinator's address.
    pub fn service(&self) -> Arc<dyn Service> {
        Arc::clone(&self.0) as Arc<dyn Service>
    }

    /// Coordinates until it meets something that only an operator can mend.
    pub async fn run(self) -> Result<Infallible, CoordinatorError> {
        let shared = &*self.0;
        let control = Control::connect(&shared.host).await?;
        shared.check_window(&control)?;
        check_control_log(&shared.host, &control, shared.config.failure_timeout).await?;
        let control = shared.control.get_or_init(|| control);
        let deciding = race(shared.decide_epochs(control), shared.notice_own_pauses());
        let assisting =
            race(shared.stand_by(control), race(shared.keep_house(control), shared.publish_roster(control)));
        race(async { Err(control.failure().await.into()) }, race(deciding, assisting)).await
    }
}

impl Shared {
    fn is_active(&self, control: &Control) -> bool {
        control.read(|state| state.coordinator.as_ref() == Some(&self.config.address))
    }

    /// Read the time only once this lock is held, or another thread may have noted a later one.
    fn detector(&self) -> MappedMutexGuard<'_, FailureDetector> {
        MutexGuard::map(self.membership.lock(), |membership| &mut membership.detector)
    }

    /// With a foreign store it can do no housekeeping, so it counts no workers, and a standby takes over.
    fn audience(&self) -> usize {
        if self.store.get().is_some_and(SharedStore::is_foreign) {
            return 0;
        }
        self.detector().lively(self.host.runtime.now()).count()
    }

    fn check_window(&self, control: &Control) -> Result<(), CoordinatorError> {
        let configured = self.config.settings.window;
        match control.read(|state| state.replica.epoch.as_ref().map(|epoch| epoch.settings.window)) {
            Some(logged) if logged != configured => Err(CoordinatorError::WindowChanged { logged, configured }),
            _ => Ok(()),
        }
    }

    async fn decide_epochs(&self, control: &Control) -> Result<Infallible, CoordinatorError> {
        let (runtime, mut backoff) = (&self.host.runtime, Backoff::default());
        loop {
            runtime.sleep(TICK).await;
            if !self.is_active(control) || !backoff.allows(runtime.now()) {
                continue;
            }
            let (epoch, decision) =
                control.read(|state| (state.epoch_number(), self.membership.lock().decide(state, runtime.now())));
            match decision {
                Decision::Wait => {}
                Decision::Claim { members, reason } => {
                    self.check_window(control)?;
                    tracing::info!(epoch = epoch + 1, workers = members.len(), "claiming an epoch: {reason}");
                    control.propose(&self.claim(control, epoch + 1, members, reason)).await?;
                    backoff.note_attempt(runtime.now());
                }
                Decision::Halt(halt) => {
                    tracing::error!("the cluster has stopped: {}", halt.reason);
                    control.propose(&ControlRecord::Halt { epoch, halt }).await?;
                }
            }
        }
    }

    fn claim(&self, control: &Control, number: u64, members: Vec<Member>, reason: String) -> ControlRecord {
        let (nonce, settings) = (mix_all([self.config.seed, number]), self.config.settings.clone());
        // It is kept, so that vertices which were placed at their homes are still there after a recovery.
        let home_key =
            control.read(|state| state.replica.epoch.as_ref().map_or(self.config.seed, |epoch| epoch.home_key));
        ControlRecord::Claim(Arc::new(Epoch { number, nonce, home_key, members, settings, reason }))
    }

    async fn notice_own_pauses(&self) -> Result<Infallible, CoordinatorError> {
        loop {
            self.detector().note_running(self.host.runtime.now());
            self.host.runtime.sleep(TICK).await;
        }
    }

    /// Takes over from an active coordinator that is gone, or that hears fewer workers than this one does.
    async fn stand_by(&self, control: &Control) -> Result<Infallible, CoordinatorError> {
        let (runtime, patience) = (&self.host.runtime, self.config.failure_timeout / 2);
        let (mut last_content, mut backoff) = (runtime.now(), Backoff::default());
        loop {
            let (term, active) = control.read(|state| (state.term, state.coordinator.clone()));
            let is_content = match &active {
                None => false,
                Some(active) if *active == self.config.address => true,
                Some(active) => {
                    let theirs = ask(&self.host, active, &ToCoordinator::Audience, patience).await.unwrap_or(0);
                    self.audience() <= theirs
                }
            };
            if is_content {
                last_content = runtime.now();
            } else if active.is_none() || (runtime.now() - last_content >= patience && backoff.allows(runtime.now())) {
                tracing::info!(term = term + 1, "taking over as the active coordinator");
                control
                    .propose(&ControlRecord::TakeOver { term: term + 1, coordinator: self.config.address.clone() })
                    .await?;
                last_content = runtime.now();
                backoff.note_attempt(last_content);
            }
            runtime.sleep(TICK * 2).await;
        }
    }

    async fn keep_house(&self, control: &Control) -> Result<Infallible, CoordinatorError> {
        let store = self.store.get_or_init(|| SharedStore::following(&self.host, control));
        let mut janitor = Janitor::new(&self.host, control);
        loop {
            self.host.runtime.sleep(SWEEP_INTERVAL).await;
            let is_store_shared = store.check().await.is_ok();
            if self.is_active(control) {
                janitor.sweep(is_store_shared).await?;
            }
        }
    }

    async fn publish_roster(&self, control: &Control) -> Result<Infallible, CoordinatorError> {
        loop {
            self.host.runtime.sleep(ROSTER_INTERVAL).await;
            let change = control.read(|state| {
                let worker_statuses = self.membership.lock().worker_statuses(state, self.host.runtime.now())?;
                (worker_statuses != state.worker_statuses)
                    .then_some(ControlRecord::WorkerStatuses { term: state.term, worker_statuses })
            });
            if let Some(record) = change.filter(|_| self.is_active(control)) {
                control.propose(&record).await?;
            }
        }
    }

    async fn hear(&self, heartbeat: Heartbeat) -> HeartbeatReply {
        let (runtime, known) = (&self.host.runtime, heartbeat.epoch);
        self.detector().hear(heartbeat, runtime.now());
        let newer = async {
            let Some(control) = self.control.get() else { return std::future::pending().await };
            control.epoch_after(known).await;
            control.read(|state| self.assignment(state))
        };
        let assignment = runtime.within(self.config.failure_timeout / HEARTBEATS_PER_TIMEOUT, newer).await;
        HeartbeatReply { assignment, is_trial_wanted: self.detector().are_supersteps_slow(runtime.now()) }
    }

    /// Made once for each epoch, since any state from its claim onwards will do.
    fn assignment(&self, state: &ControlState) -> EpochAssignment {
        let mut kept = self.assignment.lock();
        kept.take_if(|(epoch, _)| *epoch != state.epoch_number());
        kept.get_or_insert_with(|| (state.epoch_number(), EpochAssignment::new(state))).1.clone()
    }
}

#[async_trait]
impl Service for Shared {
    fn receive(&self, _message: Bytes) {}

    async fn answer(&self, request: Bytes) -> Bytes {
        serve(request, |request| async move {
            match request {
                ToCoordinator::Heartbeat(heartbeat) => respond(&self.hear(heartbeat).await),
                // One that has not caught up with the control log can do nothing for the workers that it hears.
                ToCoordinator::Audience => respond(&self.control.get().map_or(0, |_| self.audience())),
                ToCoordinator::UnixTime => respond(&self.host.runtime.unix_time()),
                ToCoordinator::Panel => respond(&self.control.get().map(|control| control.read(Panel::of))),
                ToCoordinator::Search(search) => respond(&search.run(&*self.host.store).await),
            }
        })
        .await
    }
}

/// A pause that doubles while attempts come close together.
#[derive(Default)]
struct Backoff {
    last_attempt: Duration,
    pause: Duration,
}

impl Backoff {
    fn allows(&self, now: Duration) -> bool {
        now >= self.last_attempt + self.pause
    }

    fn note_attempt(&mut self, now: Duration) {
        let is_repeat = now < self.last_attempt + self.pause + BACKOFF_MAX;
        self.pause = if is_repeat { (self.pause * 2).clamp(TICK * 4, BACKOFF_MAX) } else { Duration::ZERO };
        self.last_attempt = now;
    }
}
