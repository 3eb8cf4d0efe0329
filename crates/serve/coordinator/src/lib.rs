//! A coordinator: it hears workers' heartbeats, resizes or repairs the present epoch, and claims a new one when that cannot go on.
//!
//! Every coordinator hears every worker, so a standby is always ready. One is *active* only so that they do not work
//! against each other; two that both think so can waste an epoch, and nothing worse.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod anchors;
mod backoff;
mod bucket_moves;
mod chunk_collector;
mod consistency_check_scheduler;
mod diagnosis;
mod event_times;
mod failure_detector;
mod fitness;
mod garbage_collector;
mod halts;
mod limits;
mod losses;
mod membership;
mod outages;
mod patience;
mod prober;
mod processor_trials;
mod provenance;
mod quarantine;
mod recall;
mod repairing;
mod resizing;
mod roster;
mod service;
mod settings;
mod starvation;
mod stuck_trials;
mod time_jump_copier;
mod undo_points;
mod worker_pool;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::BoxFuture;
use futures::future::select_all;
use parking_lot::Mutex;
use tidewater_cluster::control::Control;
use tidewater_cluster::log::Appends;
use tidewater_cluster::store::SharedStore;
use tidewater_host::{Address, Host, LogError, PerLog, Service, Watched, race};
use tidewater_model::hash::mix_all;
use tidewater_model::{ClusterId, Record, Time};
use tidewater_protocol::control::{
    Configuration, ControlRecord, ControlState, Declaration, REPLICAS_MAX, Role, SettingsConflict, Start, Supervision,
};
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::error::ControlError;
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::rpc::ask;
use tidewater_protocol::settings::Settings;
use tidewater_protocol::site::Site;
use tidewater_protocol::term::{Amendment, Term};

use crate::anchors::AnchorWatch;
use crate::backoff::Backoff;
use crate::consistency_check_scheduler::ConsistencyCheckScheduler;
use crate::garbage_collector::GarbageCollector;
use crate::limits::node::{COLLECTION_INTERVAL, CONSISTENCY_CHECK_TICK, STATUS_INTERVAL, TICK, TRIAL_PAUSE};
use crate::membership::{Decision, Membership};
pub use crate::provenance::find_cluster_in_store;
use crate::roster::Target;
use crate::service::CoordinatorState;
pub use crate::settings::DateSettings;
use crate::settings::Policy;
use crate::stuck_trials::StuckTrials;

/// A coordinator takes a quarter of its failure timeout without a tick for a pause of its own, after which it starts
/// its waits again. So that must be a few ticks, or no wait would ever end.
pub const FAILURE_TIMEOUT_MIN: Duration = TICK.saturating_mul(10);

/// How long running coordinators are given to find a rebuild's word in the store, and their gateways to hear of it.
pub const REPLACEMENT_WAIT: Duration = limits::anchors::INTERVAL.saturating_mul(4);

/// A coordinator's configuration. What concerns the whole cluster counts only if it differs from that of its last start.
#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    /// Where the other coordinators reach it.
    pub address: Address,
    /// Nodes with the same machine have one vote between them on what the store holds.
    pub machine: String,
    /// The group of machines that may all be lost at once, if it has been given one.
    pub zone: Option<String>,
    /// How many replicas the cluster should have, from 1 to [`REPLICAS_MAX`].
    pub replicas: usize,
    /// How many workers each should have. More are welcome; spares make up for fewer.
    pub expected_workers: usize,
    /// How long a worker may be silent before the cluster goes on without it. Two seconds suits most networks,
    /// and it must be at least [`FAILURE_TIMEOUT_MIN`].
    pub failure_timeout: Duration,
    /// Whether the epochs that it claims are repaired in place when they lose workers.
    pub repairs: bool,
    /// Whether the settings' `trim_after` is an operator's, and not the default for this store.
    pub is_trim_after_given: bool,
    /// The settings for the epochs that it claims.
    pub settings: Settings,
    /// Any text that changes when an operator names other programs or another model, and not when a release has other
    /// defaults. Only such a change displaces programs that were promoted from a shadow.
    pub programs_as_written: String,
    /// Drawn at random for each run.
    pub seed: u64,
}

/// Why a coordinator has stopped.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum CoordinatorError {
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error(transparent)]
    Settings(#[from] SettingsConflict),
    #[error("this cluster was created with {}, and cannot be restarted with {}", describe(*.logged), describe(*.configured))]
    WindowChanged { logged: Option<Time>, configured: Option<Time> },
    #[error(
        "going down to one replica would serve results that are disputed; keep the replicas until they agree, or \
         until one that `tidewater trust` has chosen has saved a checkpoint"
    )]
    LoneReplicaDisputed,
    #[error(
        "the control log is blank, but the store has checkpoints of cluster {0}. If that is this cluster, its log is \
         elsewhere, or it was wiped or rolled back: correct `log`, run `tidewater rebuild`, or restore a backup. If \
         it is another cluster, give this one a store or a prefix of its own"
    )]
    StoreInUse(ClusterId),
    #[error("a restore into this cluster has not finished; run it again, and start the nodes when it says so")]
    RestoreUnfinished,
    #[error(
        "the control log is blank, but the update log is that of a restored cluster, and lacks all that its backup \
         held: put the control log back, or restore a backup"
    )]
    LogLacksBackup,
}

fn describe(window: Option<Time>) -> String {
    window.map_or("no window".into(), |seconds| format!("a window of {seconds}s"))
}

/// What a coordinator can tell a monitor of itself.
#[derive(Clone, Debug)]
pub struct CoordinatorVitals {
    /// Whether it is the one that decides.
    pub is_active: bool,
    /// The workers whose heartbeats reach it. A spare counts once for each replica.
    pub workers_heard: usize,
    /// How far it has read the control log.
    pub control_position: u64,
    /// Whether the store keeps it from trimming the update log and deleting old checkpoints.
    pub is_collection_failing: bool,
    /// Whether it could decide, or else why not.
    pub readiness: Result<(), String>,
}

/// One coordinator.
///
/// ```
/// use futures::FutureExt;
/// use tidewater_cluster::control::Control;
/// use tidewater_coordinator::{Coordinator, CoordinatorConfig};
/// use tidewater_protocol::settings::Settings;
///
/// let cluster = tidewater_host::MemoryCluster::default();
/// let config = CoordinatorConfig {
///     address: "coordinator".into(),
///     machine: "m".into(),
///     zone: None,
///     replicas: 1,
///     expected_workers: 3,
///     failure_timeout: std::time::Duration::from_secs(2),
///     repairs: true,
///     is_trim_after_given: false,
///     settings: Settings::default(),
///     programs_as_written: String::new(),
///     seed: 7,
/// };
/// let coordinator = Coordinator::new(cluster.host(), config);
/// cluster.serve("coordinator".into(), coordinator.service());
/// cluster.host().runtime.spawn(coordinator.run().map(drop).boxed());
///
/// // With no other, it becomes the active one. It will claim the first epoch once it hears from workers.
/// let control = cluster.block_on(Control::connect(&cluster.host()))?;
/// let active = cluster.block_on(control.until(|state| state.coordinator().cloned()))?;
/// assert_eq!((&*active, control.read(|state| state.epoch_number())), ("coordinator", 0));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Coordinator {
    host: Host,
    config: CoordinatorConfig,
    /// The part of it that goes into the control log.
    start: Start,
    dates: DateSettings,
    state: Arc<CoordinatorState>,
    created: Duration,
}

impl Coordinator {
    /// A coordinator that has not started yet.
    pub fn new(host: Host, config: CoordinatorConfig) -> Self {
        assert!((1..=REPLICAS_MAX).contains(&config.replicas), "a cluster cannot have {} replicas", config.replicas);
        assert!(config.failure_timeout >= FAILURE_TIMEOUT_MIN, "the failure timeout is too short");
        let (host, appends) = Appends::observe(host);
        let anchors = AnchorWatch::new(config.address.clone());
        let CoordinatorConfig { settings, replicas, programs_as_written, failure_timeout, repairs, .. } =
            config.clone();
        let CoordinatorConfig { expected_workers: workers, is_trim_after_given, .. } = config;
        let supervision = Supervision { workers, failure_timeout, repairs, is_trim_after_given };
        let state = Arc::new(CoordinatorState::new(&host, appends, anchors, &config, Policy { replicas, supervision }));
        let configuration = Configuration { settings, replicas, programs_as_written };
        let start = Start { coordinator: config.address.clone(), configuration, supervision, site: None };
        Self { created: host.runtime.now(), host, config, start, dates: DateSettings::default(), state }
    }

    /// The same coordinator, with the list of coordinators and the store that its settings name.
    pub fn at_site(mut self, site: Site) -> Self {
        self.start.site = Some(site);
        self.state.set_listed(self.start.listed());
        self
    }

    /// The same coordinator, with what its settings say of the dates of calls.
    pub fn with_dates(self, dates: DateSettings) -> Self {
        Self { dates, ..self }
    }

    /// What to serve at the coordinator's address.
    pub fn service(&self) -> Arc<dyn Service> {
        Arc::clone(&self.state) as Arc<dyn Service>
    }

    /// A way to look at the coordinator while it runs.
    pub fn vitals(&self) -> impl Fn() -> CoordinatorVitals + use<> {
        let (state, address) = (Arc::clone(&self.state), self.config.address.clone());
        move || state.vitals(&address)
    }

    /// Gives a way to ask how far the committed control records let each log be trimmed, in the voters' own positions.
    pub fn trim_limits(&self) -> impl Fn() -> PerLog<u64> + use<> {
        let state = Arc::clone(&self.state);
        move || state.trim_limits()
    }

    /// Coordinates until it meets something that only an operator can mend.
    pub fn run(self) -> BoxFuture<'static, Result<Infallible, CoordinatorError>> {
        Box::pin(self.keep_coordinating())
    }

    async fn keep_coordinating(self) -> Result<Infallible, CoordinatorError> {
        let mut trimmed = 0;
        loop {
            match self.coordinate().await {
                // It was paused or cut off for so long that the log moved on without it, and left a snapshot.
                Err(CoordinatorError::Control(ControlError::Log(LogError::Trimmed(position))))
                    if position > trimmed =>
                {
                    tracing::warn!(position, "the control log was trimmed past this coordinator, which starts again");
                    trimmed = position;
                    self.state.disconnect();
                }
                outcome => return outcome,
            }
        }
    }

    async fn coordinate(&self) -> Result<Infallible, CoordinatorError> {
        let control = &Control::connect(&self.host).await?;
        settings::check_window(control, &self.start)?;
        provenance::check(&self.host, control).await?;
        // The store may have been out until now, and a coordinator that restarts goes on only beside one that has a mark.
        let is_new = control.read(|state| state.cluster().is_none());
        if let Some(site) = self.start.site.as_ref().filter(|site| is_new && !site.store.is_empty()) {
            tidewater_cluster::site::mark(site, control).await;
        }
        settings::begin_window(control, &self.start, self.dates.until).await?;
        control.read(|state| settings::explain(state, &self.start));
        let is_replaced = control.read(|state| state.has_replaced(&self.start));
        // One that has served must go on confirming the logs while it waits. A newcomer that enrolled now would pass for a replaced one.
        if !control.read(|state| state.enrolled_coordinators().contains(&self.config.address)) {
            recall::await_voters(control, &self.start).await;
        }
        let may_ask = !is_replaced && recall::could_vote(control, &self.start).await;
        if may_ask {
            settings::ask_for(control, &self.start, self.dates).await?;
        }
        self.adopt_policy(control);
        let store = &self.state.connect(control);
        let returning = recall::keep_watching(control, &self.start, self.dates, may_ask);
        let deciding = race(Box::pin(self.decide_by_logged_policy(control)), Box::pin(returning));
        let deciding = race(deciding, race(self.notice_own_pauses(), self.try_failed_logs()));
        let is_probing = || self.state.policy().supervision.repairs && self.is_active(control);
        let probing = Box::pin(prober::keep_probing(control, &self.state, is_probing));
        let deciding = race(deciding, async { Ok(probing.await) });
        let consistency_checks = &Mutex::default();
        let deciding = race(
            deciding,
            race(
                self.call_consistency_checks(control, consistency_checks),
                self.follow_consistency_checks(control, consistency_checks),
            ),
        );
        let reporting =
            race(self.log_statuses(control), event_times::keep_logging(control, || self.is_active(control)));
        let anchoring = Box::pin(self.state.anchors().run(control, store)).err_into();
        let tending = race(Box::pin(self.collect_garbage(control, store)), reporting);
        let assisting = race(self.stand_by(control), race(anchoring, tending));
        race(async { Err(control.failure().await.into()) }, race(deciding, assisting)).await
    }

    fn is_active(&self, control: &Control) -> bool {
        control.read(|state| state.coordinator() == Some(&self.config.address))
    }

    fn adopt_policy(&self, control: &Control) {
        control.read(|state| self.state.adopt(Policy::of(state, &self.start), state.replicas().len()));
    }

    /// Decides for every replica, and begins anew whenever the cluster is given another policy.
    async fn decide_by_logged_policy(&self, control: &Control) -> Result<Infallible, CoordinatorError> {
        let at_start = control.read(|state| (state.epoch_number(), state.declared()));
        let (mut since, repairs) = (self.created, &futures::lock::Mutex::new(()));
        loop {
            let decide = |replica| Box::pin(self.decide_epochs(control, replica, since, at_start, repairs));
            let deciding = select_all((0..self.state.replicas()).map(decide));
            let policy = self.state.policy();
            let change = control.until(|state| (Policy::of(state, &self.start) != policy).then_some(()));
            race(change.err_into(), async { deciding.await.0.map(|never| match never {}) }).await?;
            self.adopt_policy(control);
            since = self.host.runtime.now();
        }
    }

    /// `at_start` is how far the cluster had come when this coordinator first looked. `repairs` is held while one is proposed.
    async fn decide_epochs(
        &self,
        control: &Control,
        replica: usize,
        since: Duration,
        at_start: (u64, Declaration),
        repairs: &futures::lock::Mutex<()>,
    ) -> Result<Infallible, CoordinatorError> {
        let (runtime, mut backoff) = (&self.host.runtime, Backoff::default());
        let Policy { replicas: wanted, supervision } = self.state.policy();
        let is_wanted = replica < wanted;
        let replicas = if is_wanted { wanted } else { self.state.replicas() };
        let target = Target { replicas, workers: supervision.workers };
        let mut membership = Membership::new(replica, target, since).with_repairs(supervision.repairs);
        loop {
            runtime.within(TICK, self.state.await_loss()).await;
            if !is_wanted && control.read(|state| replica >= state.replicas().len()) {
                self.state.forget_replicas(replica);
                return std::future::pending().await;
            }
            if !self.is_active(control) || !backoff.allows(runtime.now()) {
                continue;
            }
            if wanted == 1 {
                settings::check_replicas(control, &self.start)?;
            }
            let is_configured = control.read(|state| state.configured().is_some());
            if !is_configured || !(is_wanted || self.have_wanted_replicas_stopped(control)) {
                continue;
            }
            let (newest, epoch, decision) = control.read(|state| {
                let decision = self.state.with_pool(replica, |pool, now| {
                    // Another replica's repair may be on its way to the log.
                    let is_last = state.is_last_in_step(replica) || repairs.try_lock().is_none();
                    let is_last = is_last && !pool.has_stopped(state.replica(replica), now);
                    membership.decide(pool, state, is_last, now)
                });
                (state.epoch_number(), state.replica(replica).epoch_number(), decision)
            });
            match decision {
                Decision::Wait => {}
                // On a log that has gone back, a new epoch would give old superstep numbers new meanings.
                Decision::Claim { .. } | Decision::Amend(_) if !self.state.anchors().trusts_control_log() => {}
                Decision::Claim { .. } if control.read(|state| state.lost_writes().halt().is_some()) => {}
                Decision::Claim { members, reason } => {
                    let Some(is_start) = control.read(|state| self.is_start(state, replica, at_start)) else {
                        continue;
                    };
                    tracing::info!(epoch = newest + 1, replica, workers = members.len(), "claiming an epoch: {reason}");
                    let claim = control.read(|state| self.claim(state, newest + 1, replica, members, reason));
                    let now = self.state.present(replica, &claim.members).unwrap_or_default();
                    if let Some(record) = control.read(|state| state.renumbering(&claim, is_start, now)) {
                        control.propose(&record).await?;
                    }
                    control.propose(&ControlRecord::Claim(Arc::new(claim))).await?;
                    // A claim that lost its number to another replica's is made again at once.
                    if control
                        .read(|state| state.replica(replica).epoch_number() > epoch || state.epoch_number() == newest)
                    {
                        backoff.note_attempt(runtime.now());
                    }
                }
                Decision::Amend(amendment) => {
                    let Amendment { term, joining, draining, resizing, is_repair, .. } = &amendment;
                    match resizing {
                        Some(reason) if *is_repair => tracing::info!(
                            epoch,
                            term,
                            replica,
                            replacements = joining.len(),
                            "repairing an epoch: {reason}"
                        ),
                        None => tracing::info!(epoch, term, replica, "finishing a resize"),
                        Some(_) if joining.is_empty() && draining.is_empty() => {}
                        Some(reason) => tracing::info!(epoch, term, replica, "resizing an epoch: {reason}"),
                    }
                    let _turn = if *is_repair { Some(repairs.lock().await) } else { None };
                    control.propose(&ControlRecord::Amend(Box::new(amendment))).await?;
                }
                Decision::Halt(halt) => {
                    tracing::error!(replica, "the cluster has stopped: {}", halt.reason);
                    control.propose(&ControlRecord::Halt { epoch, halt }).await?;
                }
                Decision::Fail(failure) => {
                    tracing::error!(epoch, replica, "{failure}");
                    control.propose(&ControlRecord::Failed { epoch, failure }).await?;
                }
            }
        }
    }

    /// Whether a claim for this replica starts the whole cluster, so that numbers jump. That ends the other replicas'
    /// epochs, so nothing must have happened since this coordinator started. `None` until it knows whether those run.
    fn is_start(&self, state: &ControlState, replica: usize, at_start: (u64, Declaration)) -> Option<bool> {
        let stopped = self.state.stopped(state);
        let mut others = (0..stopped.len()).filter(|&other| other != replica && !stopped[other]).peekable();
        match others.peek() {
            _ if (state.epoch_number(), state.declared()) != at_start => Some(false),
            None => Some(stopped.get(replica) != Some(&false)),
            Some(_) => others.any(|other| self.state.is_at_work(state, other)).then_some(false),
        }
    }

    /// If so, a replica that is to be dropped is all that the cluster has, and must still recover from its faults.
    fn have_wanted_replicas_stopped(&self, control: &Control) -> bool {
        control
            .read(|state| self.state.stopped(state))
            .into_iter()
            .take(self.state.policy().replicas)
            .all(|stopped| stopped)
    }

    fn claim(&self, state: &ControlState, number: u64, replica: usize, members: Vec<Member>, reason: String) -> Epoch {
        let role = state.next_role(replica, self.state.is_none_at_work(state));
        let Role { settings, replicas, is_shadow } = role.expect("settings are logged before any claim");
        Epoch {
            cluster: state.cluster().unwrap_or_else(|| ClusterId::from_seed(self.config.seed)),
            number,
            replica,
            replicas,
            is_shadow,
            is_voluntary: self.state.stopped(state).get(replica) == Some(&false)
                && state.required_change(replica).is_none(),
            is_repairable: self.state.policy().supervision.repairs,
            nonce: mix_all([self.config.seed, number]),
            // It is kept, so that vertices which were placed at their homes are still there after a recovery.
            home_key: state.newest_epoch().map_or(self.config.seed, |epoch| epoch.home_key),
            members,
            settings,
            reason,
            term: Term::default(),
        }
    }

    /// Calls consistency checks. They go to the update log, whose outages must not hold up anything else.
    async fn call_consistency_checks(
        &self,
        control: &Control,
        consistency_checks: &Mutex<ConsistencyCheckScheduler>,
    ) -> Result<Infallible, CoordinatorError> {
        let runtime = &self.host.runtime;
        loop {
            runtime.sleep(CONSISTENCY_CHECK_TICK).await;
            let is_due = |state: &_| {
                consistency_checks.lock().is_consistency_check_due(state, &self.state.stopped(state), runtime.now())
            };
            if self.state.policy().replicas > 1
                && self.is_active(control)
                && self.state.anchors().doubt(control).is_none()
                && control.read(is_due)
            {
                // After a failure the next attempt waits its turn too, since the record may have been logged.
                let position = control.host().updates.append(Record::ConsistencyCheck.encode()).await.unwrap_or(0);
                consistency_checks.lock().note_call(position, runtime.now());
            }
        }
    }

    /// Logs what follows from the consistency checks: who is out of step, and that new programs are ready to be served.
    async fn follow_consistency_checks(
        &self,
        control: &Control,
        consistency_checks: &Mutex<ConsistencyCheckScheduler>,
    ) -> Result<Infallible, CoordinatorError> {
        let mut refused = control.read(|state| state.refused_epochs().clone());
        let mut stuck_trials = StuckTrials::default();
        loop {
            self.host.runtime.sleep(CONSISTENCY_CHECK_TICK).await;
            if self.state.policy().replicas == 1 || !self.is_active(control) {
                continue;
            }
            let records = control.read(|state| {
                for epoch in state.refused_epochs().iter().filter(|&&epoch| refused.insert(epoch)) {
                    tracing::error!(epoch, "the replicas' results differ, so readers are refusing this epoch");
                }
                let mut records =
                    consistency_checks.lock().absences(state, &self.state.stopped(state), self.host.runtime.now());
                if state.served().trial.as_ref().is_some_and(|trial| trial.is_automatic) {
                    records.extend(state.may_promote().map(|epoch| ControlRecord::Promote { epoch }));
                }
                records.extend(stuck_trials.way_on(state, &self.state.stopped(state), self.host.runtime.now()));
                records
            });
            for record in records {
                control.propose(&record).await?;
            }
        }
    }

    async fn notice_own_pauses(&self) -> Result<Infallible, CoordinatorError> {
        loop {
            self.state.note_tick(TICK);
            self.host.runtime.sleep(TICK).await;
        }
    }

    /// One that has made way appends nothing more of its own accord, and would never learn that it can again.
    async fn try_failed_logs(&self) -> Result<Infallible, CoordinatorError> {
        loop {
            self.host.runtime.sleep(TRIAL_PAUSE).await;
            self.state.appends().try_again().await;
        }
    }

    /// Takes over from an active coordinator that is gone, cannot append or collect, or hears fewer workers than this one does.
    async fn stand_by(&self, control: &Control) -> Result<Infallible, CoordinatorError> {
        let (runtime, patience) = (&self.host.runtime, self.config.failure_timeout / 2);
        let (mut last_satisfied, mut backoff) = (runtime.now(), Backoff::default());
        loop {
            let (term, active) = control.read(|state| (state.term(), state.coordinator().cloned()));
            let is_satisfied = match &active {
                None => false,
                Some(active) if *active == self.config.address => true,
                Some(active) => {
                    let question = to_coordinator::Standing { heard_by_asker: self.state.second_opinion() };
                    let theirs = ask(&self.host, active, &question, patience).await.unwrap_or_default();
                    !self.state.outranks(theirs)
                }
            };
            if is_satisfied {
                last_satisfied = runtime.now();
            } else if active.is_none()
                || (self.state.silence_since(last_satisfied) >= patience && backoff.allows(runtime.now()))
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
        let mut collector = GarbageCollector::new(control.host(), control, self.state.anchors());
        let last_check = Watched::new(None);
        // The checks go on while a failing store holds a collection up.
        let checking = async {
            loop {
                self.host.runtime.sleep(COLLECTION_INTERVAL).await;
                let is_store_shared = store.check().await.is_ok();
                self.state.note_fitness(is_store_shared && self.state.anchors().trusts_control_log());
                last_check.update(|last| *last = Some(is_store_shared));
            }
        };
        let collecting = async {
            loop {
                let is_store_shared = last_check.until(Option::take).await;
                if self.is_active(control) && self.state.anchors().doubt(control).is_none() {
                    collector.run(is_store_shared, &control.read(|state| self.state.stopped(state))).await?;
                }
                self.state.note_collection(self.is_active(control) && collector.has_store_failed());
                // A run goes only by a check that has just been made.
                last_check.update(Option::take);
            }
        };
        race(checking, collecting).await
    }

    async fn log_statuses(&self, control: &Control) -> Result<Infallible, CoordinatorError> {
        loop {
            self.host.runtime.sleep(STATUS_INTERVAL).await;
            let change = control.read(|state| {
                let worker_statuses = self.state.statuses(state)?;
                (worker_statuses != *state.worker_statuses())
                    .then_some(ControlRecord::WorkerStatuses { term: state.term(), worker_statuses })
            });
            let listed = self.state.listed_by_workers();
            let adoption = listed.and_then(|listed| control.read(|state| state.adoption_of_coordinators(&listed)));
            let need = control.read(|state| state.due_need(self.state.need(state)?));
            for record in change.into_iter().chain(adoption).chain(need).filter(|_| self.is_active(control)) {
                control.propose(&record).await?;
            }
        }
    }
}
