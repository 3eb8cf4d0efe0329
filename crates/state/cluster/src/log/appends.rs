//! Whether a node can append to the logs, which is more than reaching them.
//!
//! A full disk, a login that may only read, and a Kafka that is short of replicas all answer questions. Only an append
//! is sure to find them out, but an idle cluster's logs must not grow. So a node makes a *trial*, which is an append that changes
//! nothing, only while its last append has failed, or when a node that has failed asks for a second opinion.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join;
use tidewater_host::{Host, Log, LogCopies, LogError, LogName, LogReader, LogVoter, Quota};
use tidewater_model::Position;
use tidewater_protocol::log_fault::{LogFault, PROBE_LIMIT, probe, trial};

/// Probes both logs.
pub async fn find_fault(host: &Host) -> Option<LogFault> {
    let (updates, control) = join(probe(host, LogName::Updates), probe(host, LogName::Control)).await;
    updates.and(control).err()
}

/// Whether this node can do what another could not.
pub async fn is_free_of(host: &Host, fault: LogFault) -> bool {
    let attempt = async {
        match fault {
            LogFault::Silent => matches!(join(host.updates.end_hint(), host.control.end_hint()).await, (Ok(_), Ok(_))),
            // A full disk may yet have room for a trial in the log's last block.
            LogFault::RefusesAppends(name) => {
                name.of(host).check_appends().await.is_ok() && name.of(host).append(trial(name)).await.is_ok()
            }
        }
    };
    host.runtime.within(PROBE_LIMIT, attempt).await == Some(true)
}

/// What became of a node's last append to each log.
pub struct Appends([Arc<ObservedLog>; 2]);

impl Appends {
    /// Returns the host through which the node must append from now on. Its logs' [`Log::check_appends`] make trials.
    pub fn observe(host: Host) -> (Host, Self) {
        let [updates, control] = LogName::BOTH
            .map(|name| Arc::new(ObservedLog { name, log: Arc::clone(name.of(&host)), has_failed: false.into() }));
        (Host { updates: updates.clone(), control: control.clone(), ..host }, Self([updates, control]))
    }

    /// Whether this node's last append to that log failed.
    pub fn has_failed(&self, name: LogName) -> bool {
        self.0[name as usize].has_failed.load(Ordering::Relaxed)
    }

    /// Makes a trial of each log whose last append has failed.
    pub async fn try_again(&self) {
        for log in self.0.iter().filter(|log| self.has_failed(log.name)) {
            drop(log.check_appends().await);
        }
    }
}

struct ObservedLog {
    name: LogName,
    log: Arc<dyn Log>,
    has_failed: AtomicBool,
}

#[async_trait]
impl Log for ObservedLog {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        let outcome = self.log.append(payload).await;
        self.has_failed.store(outcome.is_err(), Ordering::Relaxed);
        outcome
    }

    async fn append_within(&self, payload: Bytes, quota: Quota) -> Result<Option<Position>, LogError> {
        let outcome = self.log.append_within(payload, quota).await;
        self.has_failed.store(outcome.is_err(), Ordering::Relaxed);
        outcome
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        self.log.end_hint().await
    }

    /// It need not append, so its success says nothing about appends.
    async fn proven_end(&self, filler: Bytes) -> Result<Position, LogError> {
        self.log.proven_end(filler).await.inspect_err(|_| self.has_failed.store(true, Ordering::Relaxed))
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        self.log.check_appends().await?;
        if self.has_failed.load(Ordering::Relaxed) {
            self.append(trial(self.name)).await?;
        }
        Ok(())
    }

    async fn copies(&self) -> Option<LogCopies> {
        self.log.copies().await
    }

    async fn is_filling(&self) -> bool {
        self.log.is_filling().await
    }

    async fn voters(&self) -> Option<Vec<LogVoter>> {
        self.log.voters().await
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        self.log.read_after(position)
    }

    async fn trim_before(&self, position: Position) -> Result<(), LogError> {
        self.log.trim_before(position).await
    }
}
