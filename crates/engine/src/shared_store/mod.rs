//! Making sure that a node's store is the cluster's.
//!
//! A share that failed to mount, a wrong bucket and a stale copy all take writes and give them back, and a copy has any
//! name or marker that the original had. So a node takes its own store's word for neither of the two things on which
//! data depends: that an object is saved, and that one is gone. Other nodes must find the same in theirs.

mod vote;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidewater_host::{Address, Host, Store, StoreError};

use self::vote::{Finding, decide};
pub(crate) use self::vote::{Panel, Search};
use crate::Control;
use crate::calls::ask;
use crate::protocol::{ToCoordinator, ToWorker};

/// A witness may have to ask a slow store several times.
const SEARCH_LIMIT: Duration = Duration::from_secs(10);
const PANEL_LIMIT: Duration = Duration::from_secs(1);

const FOREIGN: &str = "this node's store is not the cluster's (is the share mounted, and the bucket right?)";
const REPLACED: &str = "it has none of the checkpoints behind which the log is trimmed";
const UNCONFIRMED: &str = "too few other nodes agree on what it holds; do they all reach the same store?";

/// A node's store, which fails as unavailable wherever the cluster's store would have answered differently.
pub struct SharedStore {
    /// With the store as it is, unchecked.
    host: Host,
    panels: Panels,
    /// Workers whose word is enough, if they all have an object. That spares a large cluster a vote on each.
    guarantors: Mutex<Vec<Address>>,
    /// An object that only one of the two stores has, while this node's is known to be foreign.
    evidence: Mutex<Option<String>>,
}

/// Where a node learns whom to ask.
enum Panels {
    Log(Control),
    /// Workers do not follow the control log. They keep the newest panel that a coordinator has given them.
    Coordinators(Vec<Address>, Arc<Mutex<Panel>>),
}

impl SharedStore {
    pub(crate) fn following(host: &Host, control: &Control) -> Self {
        Self::new(host, Panels::Log(control.clone()))
    }

    pub(crate) fn asking(host: &Host, coordinators: &[Address]) -> Self {
        Self::new(host, Panels::Coordinators(coordinators.into(), Arc::default()))
    }

    fn new(host: &Host, panels: Panels) -> Self {
        Self { host: host.clone(), panels, guarantors: Mutex::default(), evidence: Mutex::default() }
    }

    pub(crate) fn rely_on(&self, guarantors: Vec<Address>) {
        *self.guarantors.lock() = guarantors;
    }

    pub(crate) fn is_foreign(&self) -> bool {
        self.evidence.lock().is_some()
    }

    /// Succeeds if the cluster's store holds an object that this node's does.
    pub async fn confirm(&self, key: &str) -> Result<(), StoreError> {
        let guarantors = self.guarantors.lock().clone();
        let search = ToWorker::Search(Search { key: key.into(), landmarks: Vec::new() });
        let findings = guarantors.iter().map(|to| ask::<Option<Finding>>(&self.host, to, &search, SEARCH_LIMIT));
        let has_object = |finding: Option<Option<Finding>>| finding.flatten().is_some_and(|found| found.has_object);
        if !guarantors.is_empty() && join_all(findings).await.into_iter().all(has_object) {
            return Ok(());
        }
        let panel = self.panel().await;
        if matches!(self.panels, Panels::Log(_)) && !self.hears_any(&panel.workers).await {
            return self.confirm_by_coordinator(key, panel).await;
        }
        ensure_not_replaced(self.compare(key, true, &panel).await?, &panel)
    }

    async fn hears_any(&self, workers: &[Address]) -> bool {
        let answers = workers.iter().map(|to| ask::<u64>(&self.host, to, &ToWorker::Incarnation, PANEL_LIMIT));
        FuturesUnordered::from_iter(answers).any(async |answer| answer.is_some()).await
    }

    /// Writes are taken while workers are away. The coordinator is then the only witness, and the newest checkpoint
    /// is what ties its store to theirs.
    async fn confirm_by_coordinator(&self, key: &str, panel: Panel) -> Result<(), StoreError> {
        let search = Search { key: key.into(), landmarks: panel.landmarks.clone() };
        let findings = self.vote(&search, &Panel { workers: Vec::new(), ..panel }).await;
        let is_confirmed = decide(&findings) == Some(Finding { has_object: true, lag: 0 });
        if is_confirmed { Ok(()) } else { Err(unavailable(UNCONFIRMED)) }
    }

    /// Succeeds if this store has the newest checkpoint, and no longer differs where it was found to. It writes nothing.
    pub(crate) async fn check(&self) -> Result<(), StoreError> {
        let panel = self.panel().await;
        let evidence = self.evidence.lock().clone();
        if let Some(key) = &evidence {
            self.compare(key, self.host.store.contains(key).await?, &panel).await?;
        }
        if let Some(newest) = panel.landmarks.first()
            && !self.host.store.contains(newest).await?
        {
            ensure_not_replaced(self.compare(newest, false, &panel).await?, &panel)?;
        }
        if evidence.is_some() {
            tracing::info!("this node's store is the cluster's again");
            *self.evidence.lock() = None;
        }
        Ok(())
    }

    /// Succeeds if the cluster's store, like this one a moment ago, holds the object or does not.
    async fn compare(&self, key: &str, is_here: bool, panel: &Panel) -> Result<Finding, StoreError> {
        let search = Search { key: key.into(), landmarks: panel.landmarks.clone() };
        let decided = decide(&self.vote(&search, panel).await);
        if let Some(finding) = decided.filter(|finding| finding.has_object == is_here) {
            return Ok(finding);
        }
        // Looking again, after the others have, tells another store from an object that was just saved or collected.
        let own = search.run(&*self.host.store).await.filter(|own| own.has_object == is_here);
        let own = own.ok_or_else(|| unavailable(UNCONFIRMED))?;
        if decided.is_some() {
            return Err(self.note_foreign(key, is_here));
        }
        // A store with no checkpoint at all is foreign however many use it, if a witness has one even after that.
        if own.lag == panel.landmarks.len()
            && let findings = self.vote(&search, panel).await
            && let Some(landmark) = findings.iter().flatten().find_map(|finding| panel.landmarks.get(finding.lag))
        {
            return Err(self.note_foreign(landmark, false));
        }
        Err(unavailable(UNCONFIRMED))
    }

    fn note_foreign(&self, key: &str, is_here: bool) -> StoreError {
        if self.evidence.lock().replace(key.into()).is_none() {
            let difference = if is_here { "the other nodes cannot find" } else { "only other nodes can find" };
            tracing::error!("{FOREIGN}: {difference} {key}. It is not used until that is mended");
        }
        unavailable(FOREIGN)
    }

    /// What each witness finds, as far as is needed for a decision.
    async fn vote(&self, search: &Search, panel: &Panel) -> Vec<Option<Finding>> {
        let (to_worker, to_coordinator) = (ToWorker::Search(search.clone()), ToCoordinator::Search(search.clone()));
        let workers = panel.workers.iter().map(|to| ask(&self.host, to, &to_worker, SEARCH_LIMIT).boxed());
        let coordinator = panel.coordinator.iter().map(|to| ask(&self.host, to, &to_coordinator, SEARCH_LIMIT).boxed());
        let mut answers = FuturesUnordered::new();
        for (witness, answer) in workers.chain(coordinator).enumerate() {
            answers.push(async move { (witness, answer.await.flatten()) });
        }
        let mut findings = vec![None; answers.len()];
        while decide(&findings).is_none()
            && let Some((witness, finding)) = answers.next().await
        {
            findings[witness] = finding;
        }
        findings
    }

    async fn panel(&self) -> Panel {
        let (coordinators, newest) = match &self.panels {
            Panels::Log(control) => return control.read(Panel::of),
            Panels::Coordinators(coordinators, newest) => (coordinators, newest),
        };
        // The first answer will do. Later ones are kept too, in case the quickest coordinator is behind the log.
        let (answered, mut answers) = futures::channel::mpsc::unbounded();
        for to in coordinators.clone() {
            let (host, newest, answered) = (self.host.clone(), Arc::clone(newest), answered.clone());
            self.host.runtime.spawn(Box::pin(async move {
                if let Some(Some(panel)) = ask::<Option<Panel>>(&host, &to, &ToCoordinator::Panel, PANEL_LIMIT).await {
                    let mut newest = newest.lock();
                    if panel.position > newest.position {
                        *newest = panel;
                    }
                    _ = answered.unbounded_send(());
                }
            }));
        }
        drop(answered);
        answers.next().await;
        newest.lock().clone()
    }
}

/// If every witness has the same new store, that is taken to be the operator's doing, unless data would be lost by it.
fn ensure_not_replaced(finding: Finding, panel: &Panel) -> Result<(), StoreError> {
    if panel.is_only_copy && finding.lag == panel.landmarks.len() { Err(unavailable(REPLACED)) } else { Ok(()) }
}

fn unavailable(reason: &str) -> StoreError {
    StoreError::Unavailable(reason.into())
}

#[async_trait]
impl Store for SharedStore {
    async fn put(&self, key: &str, object: Bytes) -> Result<(), StoreError> {
        if self.is_foreign() {
            self.check().await?;
        }
        self.host.store.put(key, object).await?;
        self.confirm(key).await
    }

    /// Callers check what they are given, so an object is good wherever it comes from.
    async fn get(&self, key: &str) -> Result<Bytes, StoreError> {
        let outcome = self.host.store.get(key).await;
        if let Err(StoreError::Missing(_)) = outcome {
            self.compare(key, false, &self.panel().await).await?;
        }
        outcome
    }

    /// This is how other nodes look into this store, so it is not checked.
    async fn contains(&self, key: &str) -> Result<bool, StoreError> {
        self.host.store.contains(key).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.host.store.list(folder).await
    }

    async fn delete(&self, key: &str) -> Result<(), StoreError> {
        self.host.store.delete(key).await
    }
}
