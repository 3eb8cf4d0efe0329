//! What a coordinator answers, whether or not it is the active one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use tidewater_cluster::control::Control;
use tidewater_cluster::log::{Appends, is_free_of};
use tidewater_cluster::store::SharedStore;
use tidewater_host::{Address, Host, LogName, PerLog, Service, Watched};
use tidewater_model::{ClusterId, Position};
use tidewater_protocol::anchor::Doubt;
use tidewater_protocol::control::{ControlState, EpochAssignment, Need, REPLICAS_MAX, WorkerStatus, WorkerStatuses};
use tidewater_protocol::epoch::Member;
use tidewater_protocol::messages::{CoordinatorClock, Heartbeat, HeartbeatReply, Standing, ToCoordinator};
use tidewater_protocol::rpc::serve;
use tidewater_protocol::store::{Vote, Voters};

use crate::anchors::AnchorWatch;
use crate::fitness::Fitness;
use crate::limits::service::FOREIGN_STORE_MEMORY;
use crate::settings::Policy;
use crate::worker_pool::WorkerPool;
use crate::{CoordinatorConfig, CoordinatorVitals};

/// A worker sends its next heartbeat when the last is answered, so answers are held back to give this many.
const HEARTBEATS_PER_TIMEOUT: u32 = 8;

/// What a coordinator's own loops share with the network's threads.
pub(crate) struct CoordinatorState {
    host: Host,
    appends: Appends,
    machine: String,
    zone: Option<String>,
    /// The coordinators in its own settings.
    listed: Mutex<BTreeSet<Address>>,
    policy: Mutex<Policy>,
    /// More than are wanted, while the cluster still has some that are to be dropped.
    replicas: AtomicUsize,
    /// By replica. Each hears every worker of a wanted replica, since an idle one may stand in anywhere.
    pools: Vec<Mutex<WorkerPool>>,
    /// Until when each worker counts as staying away for its foreign store. Only the statuses rest on this.
    foreign_stores: Mutex<BTreeMap<String, Duration>>,
    anchors: AnchorWatch,
    is_collection_failing: AtomicBool,
    fitness: Mutex<Fitness>,
    /// Whether probes have found workers lost since the last decision.
    has_loss: Watched<bool>,
    /// Set while it follows the control log.
    connected: Mutex<Option<(Control, Arc<SharedStore>)>>,
    /// The last assignment that a worker was given, with the revision of its state.
    assignment: Mutex<Option<(u64, EpochAssignment)>>,
}

impl CoordinatorState {
    pub(crate) fn new(
        host: &Host,
        appends: Appends,
        anchors: AnchorWatch,
        config: &CoordinatorConfig,
        policy: Policy,
    ) -> Self {
        let pool = |replica| Mutex::new(WorkerPool::new(replica, config.failure_timeout, host.runtime.now()));
        Self {
            host: host.clone(),
            appends,
            machine: config.machine.clone(),
            zone: config.zone.clone(),
            listed: Mutex::default(),
            policy: Mutex::new(policy),
            replicas: policy.replicas.into(),
            pools: (0..REPLICAS_MAX).map(pool).collect(),
            foreign_stores: Mutex::default(),
            anchors,
            is_collection_failing: false.into(),
            fitness: Mutex::default(),
            has_loss: Watched::default(),
            connected: Mutex::default(),
            assignment: Mutex::default(),
        }
    }

    /// From now on it answers from this view of the control log. Returns the store, as checked against that.
    pub(crate) fn connect(&self, control: &Control) -> Arc<SharedStore> {
        let store = Arc::new(SharedStore::following(&self.host, control));
        *self.connected.lock() = Some((control.clone(), Arc::clone(&store)));
        store
    }

    /// From now on it goes by this policy, in a cluster that has so many replicas.
    pub(crate) fn adopt(&self, policy: Policy, present_replicas: usize) {
        let (replicas, timeout) = (present_replicas.max(policy.replicas), policy.supervision.failure_timeout);
        let has_heard_all = policy.replicas <= self.policy().replicas && replicas <= self.replicas();
        *self.policy.lock() = policy;
        self.replicas.store(replicas, Ordering::Relaxed);
        for replica in 0..REPLICAS_MAX {
            self.with_pool(replica, |pool, now| {
                pool.set_failure_timeout(timeout);
                if !has_heard_all {
                    pool.listen_anew(now);
                }
            });
        }
    }

    pub(crate) fn set_listed(&self, coordinators: BTreeSet<Address>) {
        *self.listed.lock() = coordinators;
    }

    pub(crate) fn policy(&self) -> Policy {
        *self.policy.lock()
    }

    /// How many replicas it looks after.
    pub(crate) fn replicas(&self) -> usize {
        self.replicas.load(Ordering::Relaxed)
    }

    /// From now on it looks after no replica from this number up.
    pub(crate) fn forget_replicas(&self, first: usize) {
        self.replicas.fetch_min(first, Ordering::Relaxed);
    }

    /// From now on it answers as one that has just started.
    pub(crate) fn disconnect(&self) {
        *self.connected.lock() = None;
    }

    pub(crate) fn appends(&self) -> &Appends {
        &self.appends
    }

    pub(crate) fn anchors(&self) -> &AnchorWatch {
        &self.anchors
    }

    /// Lends a replica's pool, with the time. That is read once the lock is held, or another thread might have noted a
    /// later one.
    pub(crate) fn with_pool<R>(&self, replica: usize, use_pool: impl FnOnce(&mut WorkerPool, Duration) -> R) -> R {
        use_pool(&mut self.pools[replica].lock(), self.host.runtime.now())
    }

    /// Notes that this coordinator is running, and means to say so again after this long.
    pub(crate) fn note_tick(&self, interval: Duration) {
        // A pool that is not in use has the ticks too, or their absence would look like starvation once it is.
        (0..REPLICAS_MAX).for_each(|replica| self.with_pool(replica, |pool, now| pool.note_tick(now, now + interval)));
        (0..self.replicas()).for_each(|replica| self.with_pool(replica, WorkerPool::note_running));
    }

    /// How long a silence counts for that began at this time.
    pub(crate) fn silence_since(&self, time: Duration) -> Duration {
        self.with_pool(0, |pool, now| pool.detector().silence_since(time, now))
    }

    /// How long apart a worker's heartbeats are.
    pub(crate) fn heartbeat_hold(&self) -> Duration {
        self.policy().supervision.failure_timeout / HEARTBEATS_PER_TIMEOUT
    }

    /// Notes that probes have found these workers of a lone replica lost, and has that decided on at once.
    pub(crate) fn note_unreachable(&self, members: &[&Member], have_ended: bool) {
        self.with_pool(0, |pool, _| members.iter().for_each(|member| pool.note_unreachable(member, have_ended)));
        self.has_loss.update(|has_loss| *has_loss = true);
    }

    /// Waits for the next call of [`CoordinatorState::note_unreachable`].
    pub(crate) async fn await_loss(&self) {
        self.has_loss.until(|has_loss| std::mem::take(has_loss).then_some(())).await;
    }

    /// By replica, whether something is known that stops its supersteps.
    pub(crate) fn stopped(&self, state: &ControlState) -> Vec<bool> {
        let has_stopped = |replica| self.with_pool(replica, |pool, now| pool.has_stopped(state.replica(replica), now));
        (0..self.replicas()).map(has_stopped).collect()
    }

    /// Whether no replica is at work.
    pub(crate) fn is_none_at_work(&self, state: &ControlState) -> bool {
        !(0..self.replicas()).any(|replica| self.is_at_work(state, replica))
    }

    pub(crate) fn is_at_work(&self, state: &ControlState, replica: usize) -> bool {
        self.with_pool(replica, |pool, now| pool.is_at_work(state.replica(replica), now))
    }

    /// The coordinators in the settings of the first worker that it hears.
    pub(crate) fn listed_by_workers(&self) -> Option<Vec<Address>> {
        self.with_pool(0, |pool, now| Some(pool.detector().responsive(now).next()?.coordinators.clone()))
    }

    /// The median of these workers' clocks, so that no one wrong clock decides.
    pub(crate) fn present(&self, replica: usize, members: &[Member]) -> Option<Duration> {
        self.with_pool(replica, |pool, _| {
            let heartbeats = members.iter().filter_map(|member| pool.detector().latest(&member.name));
            let times = Vec::from_iter(heartbeats.map(|heartbeat| heartbeat.unix_time).sorted());
            times.get(times.len().checked_sub(1)? / 2).copied()
        })
    }

    /// What the graph needs, as the first replica that is in step has it.
    pub(crate) fn need(&self, state: &ControlState) -> Option<Need> {
        let mut in_step = (0..self.replicas()).filter(|&replica| state.is_in_step(replica));
        in_step.find_map(|replica| self.with_pool(replica, |pool, _| pool.need(state.replica(replica).members())))
    }

    /// What to tell operators.
    pub(crate) fn statuses(&self, state: &ControlState) -> Option<WorkerStatuses> {
        let mut all = WorkerStatuses::new();
        for replica in 0..self.replicas() {
            all.extend(self.with_pool(replica, |pool, now| pool.statuses(state, now))?);
        }
        let mut foreign_stores = self.foreign_stores.lock();
        foreign_stores.retain(|_, until| self.host.runtime.now() < *until);
        let foreign = foreign_stores.keys().filter(|name| !state.orders().retired.contains(*name));
        all.extend(foreign.map(|name| (name.clone(), WorkerStatus::ForeignStore)));
        Some(all)
    }

    /// One that could not decide has the lowest standing, so that a standby takes over.
    pub(crate) fn standing(&self) -> Standing {
        let count = |()| self.with_pool(self.replicas() - 1, |pool, now| pool.detector().responsive(now).count());
        let workers_heard = self.readiness().map_or(0, count);
        Standing {
            workers_heard,
            appends_updates: workers_heard > 0 && !self.appends.has_failed(LogName::Updates),
            can_collect: workers_heard > 0 && !self.fitness.lock().is_surely_unfit(),
        }
    }

    /// Whether it could do more for the cluster than an `active` coordinator of this standing.
    pub(crate) fn outranks(&self, active: Standing) -> bool {
        let own = self.standing();
        Standing { can_collect: own.can_collect && self.fitness.lock().is_surely_fit(), ..own } > active
    }

    pub(crate) fn note_fitness(&self, is_fit: bool) {
        self.fitness.lock().note(is_fit);
    }

    /// It can do nothing for the workers without the control log, and can collect no garbage with a foreign store.
    fn readiness(&self) -> Result<(), &'static str> {
        match &*self.connected.lock() {
            None => Err("it has not yet read the control log"),
            Some((_, store)) if store.is_foreign() => Err("its store is not the cluster's"),
            Some(_) if self.anchors.has_lost_control_log() => Err("the control log lacks what has been anchored"),
            Some(_) if self.appends.has_failed(LogName::Control) => Err("it cannot append to the control log"),
            Some(_) => Ok(()),
        }
    }

    /// How many workers it hears, once it has listened for long enough to have heard all that it can.
    pub(crate) fn second_opinion(&self) -> Option<usize> {
        self.with_pool(0, |pool, now| {
            let detector = pool.detector();
            (detector.listened_for(now) >= detector.failure_timeout()).then(|| detector.responsive(now).count())
        })
    }

    pub(crate) fn vitals(&self, address: &Address) -> CoordinatorVitals {
        let standing = |state: &ControlState| (state.coordinator() == Some(address), state.position());
        let (is_active, control_position) = self.control().map(|control| control.read(standing)).unwrap_or_default();
        // An outage of the store must not lower its standing this far, since epochs are claimed without the store.
        let fitness = if self.fitness.lock().is_surely_unfit() { Err("its store fails") } else { Ok(()) };
        let readiness = self.readiness().and(fitness).map_err(Into::into);
        CoordinatorVitals {
            is_active,
            workers_heard: self.standing().workers_heard,
            control_position,
            is_collection_failing: self.is_collection_failing.load(Ordering::Relaxed)
                || (is_active && self.fitness.lock().is_surely_unfit()),
            readiness,
        }
    }

    pub(crate) fn trim_limits(&self) -> PerLog<Position> {
        let limits = |state: &ControlState| PerLog {
            updates: state.retention().due().saturating_sub(state.restored_cutoff()),
            control: state.snapshot_position(),
        };
        self.control().map(|control| control.read(limits)).unwrap_or_default()
    }

    pub(crate) fn note_collection(&self, has_failed: bool) {
        self.is_collection_failing.store(has_failed, Ordering::Relaxed);
    }

    fn control(&self) -> Option<Control> {
        self.connected.lock().as_ref().map(|(control, _)| control.clone())
    }

    async fn hear(&self, heartbeat: Heartbeat, cluster: Option<ClusterId>) -> HeartbeatReply {
        let logged = self.control().and_then(|control| control.read(ControlState::cluster));
        if logged.zip(cluster).is_some_and(|(own, other)| own != other) {
            return HeartbeatReply { other_cluster: logged, ..HeartbeatReply::default() };
        }
        let Heartbeat { member, own_replica, replica: last, .. } = &heartbeat;
        self.foreign_stores.lock().remove(&member.name);
        let (own, wanted) = (own_replica.unwrap_or(0), self.policy().replicas);
        if own < self.replicas() {
            for replica in (if own < wanted { 0 } else { wanted })..self.replicas() {
                self.with_pool(replica, |pool, now| pool.hear(heartbeat.clone(), now));
            }
        }
        let newer = |state: &ControlState| {
            let is_newer = |replica: &usize| state.replica(*replica).is_news_to(&heartbeat);
            let replica = match state.replicas().iter().position(|replica| replica.members().contains(member)) {
                Some(joined) => Some(joined).filter(is_newer),
                None => [*last, own].into_iter().find(is_newer),
            };
            replica.map(|replica| (replica, self.assignment(state)))
        };
        let newer = async {
            // An epoch of a control log that has gone back must not run.
            let control = self.control().filter(|_| self.anchors.trusts_control_log());
            let Some(control) = control else { return std::future::pending().await };
            control.until_claimed(newer).await
        };
        let assignment = self.host.runtime.within(self.heartbeat_hold(), newer).await;
        let is_trial_wanted = *last < self.replicas() && self.with_pool(*last, |pool, now| pool.are_trials_wanted(now));
        HeartbeatReply { other_cluster: None, assignment, is_trial_wanted }
    }

    /// Made once for each claim or amendment, since any state from then onwards will do.
    fn assignment(&self, state: &ControlState) -> EpochAssignment {
        let mut kept = self.assignment.lock();
        kept.take_if(|(revision, _)| *revision != state.revision());
        kept.get_or_insert_with(|| (state.revision(), EpochAssignment::new(state))).1.clone()
    }
}

#[async_trait]
impl Service for CoordinatorState {
    fn receive(&self, _message: Bytes) {}

    async fn answer(&self, request: Bytes) -> Bytes {
        serve(request, |request| async move {
            match request {
                ToCoordinator::Heartbeat { heartbeat, cluster, reply } => {
                    reply.with(self.hear(*heartbeat, cluster).await)
                }
                ToCoordinator::Compare { read, last_write, reply } => reply.with(match self.control() {
                    Some(control) => self.anchors.answer(&control, read, last_write).await,
                    None => Err(Doubt::Unconfirmed),
                }),
                ToCoordinator::ForeignStore { name, reply } => {
                    self.foreign_stores.lock().insert(name, self.host.runtime.now() + FOREIGN_STORE_MEMORY);
                    reply.with(())
                }
                ToCoordinator::Standing { heard_by_asker, reply } => {
                    if let Some(heard) = heard_by_asker {
                        for replica in 0..self.replicas() {
                            self.with_pool(replica, |pool, now| pool.note_second_opinion(heard, now));
                        }
                    }
                    reply.with(self.standing())
                }
                ToCoordinator::IsFreeOf { fault, reply } => reply.with(is_free_of(&self.host, fault).await),
                ToCoordinator::Listed { reply } => reply.with(self.listed.lock().clone()),
                ToCoordinator::Zone { reply } => reply.with(self.zone.clone()),
                ToCoordinator::Clock { reply } => {
                    let (unix_time, uptime) = (self.host.runtime.unix_time(), self.host.runtime.uptime());
                    reply.with(CoordinatorClock { machine: self.machine.clone(), unix_time, uptime })
                }
                ToCoordinator::Voters { reply } => reply.with(self.control().map(|control| control.read(Voters::of))),
                ToCoordinator::Search { search, reply } => {
                    reply.with(Vote { machine: self.machine.clone(), finding: search.run(&*self.host.store).await })
                }
            }
        })
        .await
    }
}
