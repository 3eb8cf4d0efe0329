//! The place in which snapshots and cases are kept, if the gateway has been given one.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use axum::http::StatusCode;
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_host::{Store, StoreError};
use tidewater_model::{ClusterId, VertexId};
use tidewater_past::SavedFile;
use tidewater_past::case::{self, Case, CaseId, CaseSummary};
use tidewater_past::snapshot::{self, Entry, History, Moment};

use crate::http::offload;
use crate::limits::PAST_FILE_BYTES_MAX;
use crate::refusal::Refusal;

pub struct Past {
    store: Option<Arc<dyn Store>>,
    /// A case's file is large and never changes, so it is read for the list only once.
    summaries: Mutex<BTreeMap<CaseId, CaseSummary>>,
    /// Likewise, whose a snapshot is.
    clusters: Mutex<BTreeMap<Moment, ClusterId>>,
}

impl Past {
    pub fn new(store: Option<Arc<dyn Store>>) -> Self {
        Self { store, summaries: Mutex::default(), clusters: Mutex::default() }
    }

    /// What the latest `limit` snapshots say of a number, after passing over the `skip` latest.
    pub async fn history(&self, id: VertexId, skip: usize, limit: usize) -> Result<History, Refusal> {
        let keys = self.store()?.list(snapshot::FOLDER).await?;
        let mut history = Vec::new();
        let moments = Moment::in_order(&keys, |moment| self.cluster_of(moment)).await;
        for moment in moments.into_iter().rev().skip(skip).take(limit) {
            let (metadata, row) = self.read(&moment.key(), move |file| snapshot::find(file, id)).await?;
            history.push(Entry { moment, metadata, row });
        }
        history.reverse();
        Ok(History { id, history })
    }

    async fn cluster_of(&self, moment: Moment) -> Option<ClusterId> {
        if let Some(&cluster) = self.clusters.lock().get(&moment) {
            return Some(cluster);
        }
        let cluster = self.read(&moment.key(), snapshot::metadata).await.ok()?.cluster;
        self.clusters.lock().insert(moment, cluster);
        Some(cluster)
    }

    pub async fn case(&self, id: &CaseId) -> Result<Case, Refusal> {
        self.read(&id.key(), Case::decode).await.map_err(|refusal| match refusal.status {
            StatusCode::NOT_FOUND => Refusal::new(refusal.status, format!("there is no case {id}")),
            _ => refusal,
        })
    }

    /// Newest first, and what is wrong with any that cannot be read.
    pub async fn cases(&self) -> Result<(Vec<CaseSummary>, Vec<String>), Refusal> {
        let (mut cases, mut unreadable) = (Vec::new(), Vec::new());
        for id in CaseId::among(&self.store()?.list(case::FOLDER).await?) {
            if !self.summaries.lock().contains_key(&id) {
                match self.case(&id).await {
                    Ok(case) => _ = self.summaries.lock().insert(id.clone(), case.summary()),
                    Err(refusal) => unreadable.push(format!("case {id}: {}", refusal.detail)),
                }
            }
            cases.extend(self.summaries.lock().get(&id).cloned());
        }
        cases.sort_by_key(|it| std::cmp::Reverse((it.opened_at, it.superstep)));
        Ok((cases, unreadable))
    }

    /// Saves a case, unless the very same one is there already, and can be read.
    pub async fn save(&self, id: &CaseId, file: Bytes) -> Result<(), Refusal> {
        match self.case(id).await {
            Err(refusal) if [StatusCode::NOT_FOUND, StatusCode::UNPROCESSABLE_ENTITY].contains(&refusal.status) => {
                Ok(self.store()?.put(&id.key(), file).await?)
            }
            outcome => outcome.map(drop),
        }
    }

    pub fn store(&self) -> Result<&dyn Store, Refusal> {
        let advice = "this gateway has no place for snapshots and cases; an operator can give it one with --past";
        self.store.as_deref().ok_or_else(|| Refusal::new(StatusCode::CONFLICT, advice))
    }

    async fn read<T: Send + 'static, E: Display>(
        &self,
        key: &str,
        parse: impl FnOnce(SavedFile) -> Result<T, E> + Send + 'static,
    ) -> Result<T, Refusal> {
        let unreadable = |why| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, format!("cannot read {key}: {why}"));
        let bytes = match self.store()?.size(key).await {
            Err(error @ StoreError::Missing(_)) => return Err(Refusal::new(StatusCode::NOT_FOUND, error)),
            outcome => outcome?,
        };
        if bytes > PAST_FILE_BYTES_MAX {
            let limit = PAST_FILE_BYTES_MAX >> 20;
            return Err(unreadable(format!("a gateway reads files of up to {limit} MiB; use the command line")));
        }
        let (file, name) = (self.store()?.get(key).await?, key.to_owned());
        let reading = move || {
            let file = SavedFile::check(&name, file).map_err(|why| format!("{why:#}"))?;
            parse(file).map_err(|why| format!("{why:#}"))
        };
        offload(reading).await?.map_err(unreadable)
    }
}
