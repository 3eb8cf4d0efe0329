//! How a worker tells the coordinators that it is alive, and learns of new epochs.

use std::sync::Arc;

use futures::future::join;
use tidewater_cluster::store::SharedStore;
use tidewater_host::{Address, Host, RETRY_PAUSE};
use tidewater_protocol::control::EpochAssignment;
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::rpc::ask;
use tidewater_publish::Pins;

use crate::WorkerState;
use crate::checks::SelfChecks;
use crate::limits::heartbeats::{LIMIT, STORE_RECHECK_PAUSE};
use crate::status::EpochStatus;

pub(crate) struct Heartbeats {
    host: Host,
    store: Arc<SharedStore>,
    name: String,
    build: u64,
    is_spare: bool,
    memory_limit: Option<u64>,
    coordinators: Vec<Address>,
    status: Arc<EpochStatus>,
    checks: Arc<SelfChecks>,
    pins: Arc<Pins>,
}

impl Heartbeats {
    pub(crate) fn new(worker: &WorkerState, checks: &Arc<SelfChecks>) -> Self {
        Self {
            host: worker.host.clone(),
            store: Arc::clone(&worker.store),
            name: worker.config.member.name.clone(),
            build: worker.config.build,
            is_spare: worker.config.is_spare,
            memory_limit: worker.config.memory_limit,
            coordinators: worker.config.coordinators.clone(),
            status: Arc::clone(&worker.status),
            checks: Arc::clone(checks),
            pins: Arc::clone(&worker.pins),
        }
    }

    /// The coordinator holds each answer back for a moment, which both paces this and brings a new epoch at once.
    pub(crate) async fn send_to(self, coordinator: Address) {
        loop {
            // A worker with a foreign store falls silent, so that the cluster goes on without it, but says why.
            while self.store.is_foreign() && self.store.check().await.is_err() {
                let why = to_coordinator::ForeignStore { name: self.name.clone() };
                join(
                    ask(&self.host, &coordinator, &why, STORE_RECHECK_PAUSE),
                    self.host.runtime.sleep(STORE_RECHECK_PAUSE),
                )
                .await;
            }
            let heartbeat = Box::new(self.status.heartbeat(
                self.build,
                self.is_spare,
                self.memory_limit,
                self.checks.results(),
                self.coordinators.clone(),
                &self.pins,
            ));
            let request = to_coordinator::Heartbeat { heartbeat, cluster: self.status.epoch().map(|it| it.cluster) };
            let reply = ask(&self.host, &coordinator, &request, LIMIT).await;
            if let Some(cluster) = reply.as_ref().and_then(|reply| reply.other_cluster) {
                self.status.note_other_cluster(cluster);
                self.host.runtime.sleep(STORE_RECHECK_PAUSE).await;
                continue;
            }
            if reply.is_some() {
                self.status.note_answer();
            }
            if reply.as_ref().is_some_and(|reply| reply.is_trial_wanted) {
                self.status.request_trial();
            }
            let is_answered = reply.is_some_and(|reply| {
                let adopt = |(replica, state): (usize, EpochAssignment)| {
                    state.open().is_ok_and(|control| self.status.adopt(replica, control))
                };
                reply.assignment.is_none_or(adopt)
            });
            if !is_answered {
                self.host.runtime.sleep(RETRY_PAUSE).await;
            }
        }
    }
}
