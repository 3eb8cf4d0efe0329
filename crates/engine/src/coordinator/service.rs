//! What a coordinator answers, whether or not it is the active one.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_host::{Host, Service};

use super::worker_pool::WorkerPool;
use crate::calls::{respond, serve};
use crate::control::EpochAssignment;
use crate::protocol::{Heartbeat, HeartbeatReply, ToCoordinator};
use crate::shared_store::Voters;
use crate::{Control, ControlState, SharedStore, WorkerStatus, WorkerStatuses};

/// A worker sends its next heartbeat when the last is answered, so answers are held back to give this many.
const HEARTBEATS_PER_TIMEOUT: u32 = 8;
/// A worker repeats that its store is foreign after each new look at it, which may wait for a vote.
const FOREIGN_STORE_MEMORY: Duration = Duration::from_secs(30);

/// What a coordinator's own loops share with the network's threads.
pub(super) struct CoordinatorState {
    host: Host,
    heartbeat_hold: Duration,
    /// By replica. Spares are in all of them.
    pools: Vec<Mutex<WorkerPool>>,
    /// Until when each worker counts as staying away for its foreign store. Only the statuses rest on this.
    foreign_stores: Mutex<BTreeMap<String, Duration>>,
    /// Set once it has caught up with the control log.
    connected: OnceLock<(Control, SharedStore)>,
    /// The assignment of the newest epoch that a worker has been told of, with its number.
    assignment: Mutex<Option<(u64, EpochAssignment)>>,
}

impl CoordinatorState {
    pub(super) fn new(host: &Host, replicas: usize, failure_timeout: Duration) -> Self {
        Self {
            host: host.clone(),
            heartbeat_hold: failure_timeout / HEARTBEATS_PER_TIMEOUT,
            pools: (0..replicas).map(|_| Mutex::new(WorkerPool::new(failure_timeout, host.runtime.now()))).collect(),
            foreign_stores: Mutex::default(),
            connected: OnceLock::new(),
            assignment: Mutex::default(),
        }
    }

    /// From now on it answers from this view of the control log. Returns the store, as checked against that.
    pub(super) fn connect(&self, control: &Control) -> &SharedStore {
        &self.connected.get_or_init(|| (control.clone(), SharedStore::following(&self.host, control))).1
    }

    /// Lends a replica's pool, with the time. That is read once the lock is held, or another thread might have noted a
    /// later one.
    pub(super) fn with_pool<R>(&self, replica: usize, use_pool: impl FnOnce(&mut WorkerPool, Duration) -> R) -> R {
        use_pool(&mut self.pools[replica].lock(), self.host.runtime.now())
    }

    /// Whether this is the only one of several replicas that is in step.
    pub(super) fn is_last_in_step(&self, replica: usize, state: &ControlState) -> bool {
        let is_in_step = |&other: &usize| self.with_pool(other, |pool, now| pool.is_in_step(state.replica(other), now));
        self.pools.len() > 1 && (0..self.pools.len()).filter(is_in_step).eq([replica])
    }

    /// What to tell operators. Of a spare, the replica that has it at work knows best.
    pub(super) fn statuses(&self, state: &ControlState) -> Option<WorkerStatuses> {
        let mut all = WorkerStatuses::new();
        for replica in 0..self.pools.len() {
            let statuses = self.with_pool(replica, |pool, now| pool.statuses(state, now))?;
            let is_elsewhere = |name: &str| !state.replica(replica).has_member(name) && state.has_member(name);
            all.extend(statuses.into_iter().filter(|(name, _)| !is_elsewhere(name)));
        }
        let mut foreign_stores = self.foreign_stores.lock();
        foreign_stores.retain(|_, until| self.host.runtime.now() < *until);
        let foreign = foreign_stores.keys().filter(|name| !state.orders.retired.contains(*name));
        all.extend(foreign.map(|name| (name.clone(), WorkerStatus::ForeignStore)));
        Some(all)
    }

    /// It can do nothing for the workers before it has caught up with the control log, and can collect no garbage with
    /// a foreign store. So then it counts none, and a standby takes over.
    pub(super) fn workers_heard(&self) -> usize {
        match self.connected.get() {
            Some((_, store)) if !store.is_foreign() => {
                let heard = |replica| self.with_pool(replica, |pool, now| pool.detector().responsive(now).count());
                (0..self.pools.len()).map(heard).sum()
            }
            _ => 0,
        }
    }

    fn control(&self) -> Option<&Control> {
        self.connected.get().map(|(control, _)| control)
    }

    async fn hear(&self, heartbeat: Heartbeat) -> HeartbeatReply {
        let Heartbeat { member, is_spare, replica: last, epoch: known, .. } = &heartbeat;
        self.foreign_stores.lock().remove(&member.name);
        for replica in (0..self.pools.len()).filter(|replica| *is_spare || replica == last) {
            self.with_pool(replica, |pool, now| pool.hear(heartbeat.clone(), now));
        }
        let newer = |state: &ControlState| {
            let joined = state.epochs().find(|epoch| *is_spare && epoch.members.contains(member));
            let replica = joined.map_or(*last, |epoch| epoch.replica);
            (state.replica(replica).epoch_number() > *known).then(|| (replica, self.assignment(state)))
        };
        let newer = async {
            let Some(control) = self.control() else { return std::future::pending().await };
            control.until_claimed(newer).await
        };
        let assignment = self.host.runtime.within(self.heartbeat_hold, newer).await;
        let is_trial_wanted =
            *last < self.pools.len() && self.with_pool(*last, |pool, now| pool.detector().are_supersteps_slow(now));
        HeartbeatReply { assignment, is_trial_wanted }
    }

    /// Made once for each epoch, since any state from its claim onwards will do.
    fn assignment(&self, state: &ControlState) -> EpochAssignment {
        let mut kept = self.assignment.lock();
        kept.take_if(|(epoch, _)| *epoch != state.epoch_number());
        kept.get_or_insert_with(|| (state.epoch_number(), EpochAssignment::new(state))).1.clone()
    }
}

#[async_trait]
impl Service for CoordinatorState {
    fn receive(&self, _message: Bytes) {}

    async fn answer(&self, request: Bytes) -> Bytes {
        serve(request, |request| async move {
            match request {
                ToCoordinator::Heartbeat(heartbeat) => respond(&self.hear(heartbeat).await),
                ToCoordinator::ForeignStore(name) => {
                    self.foreign_stores.lock().insert(name, self.host.runtime.now() + FOREIGN_STORE_MEMORY);
                    respond(&())
                }
                ToCoordinator::WorkersHeard => respond(&self.workers_heard()),
                ToCoordinator::UnixTime => respond(&self.host.runtime.unix_time()),
                ToCoordinator::Voters => respond(&self.control().map(|control| control.read(Voters::of))),
                ToCoordinator::Search(search) => respond(&search.run(&*self.host.store).await),
            }
        })
        .await
    }
}
