//! Trying again on any gateway, and never reading backwards.
//!
//! Every request is safe to repeat, so one loop serves them all. Each read asks for at least the latest superstep seen,
//! and its cutoff. In a cluster that has gone back to a copy, a greater number can have a lower cutoff.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_api::{FEED_HEADER, Lookup, ORDERS_REVISION_HEADER, Stamped, Wanted};
use tidewater_model::{ClusterId, Position, Superstep, VertexId};

use crate::gateways::{Condition, Failure, Gateway, Gateways};
use crate::warnings::Warnings;
use crate::{Download, Error};

const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// How long a gateway may take over an ordinary request, besides any wait that the request asks for.
pub const ANSWER_LIMIT: Duration = Duration::from_secs(10);

/// Clones share their connections, and the latest superstep and cutoff that any of them has seen.
#[derive(Clone)]
pub struct Session {
    gateways: Arc<Gateways>,
    patience: Duration,
    latest_seen: Arc<AtomicU64>,
    cutoff_seen: Arc<AtomicU64>,
    warnings: Arc<Warnings>,
    is_feed: bool,
    orders_revision: Option<u64>,
}

impl Session {
    pub fn new(gateways: Gateways) -> Self {
        Self {
            gateways: Arc::new(gateways),
            patience: Duration::from_secs(60),
            latest_seen: Arc::default(),
            cutoff_seen: Arc::default(),
            warnings: Arc::default(),
            is_feed: false,
            orders_revision: None,
        }
    }

    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    pub fn for_feed(&self) -> Self {
        Self { is_feed: true, ..self.clone() }
    }

    /// A clone whose orders are refused at any other revision.
    pub fn at_orders_revision(&self, revision: u64) -> Self {
        Self { orders_revision: Some(revision), ..self.clone() }
    }

    /// A session that has seen no superstep, and is held to this cluster, or to whichever answers first.
    pub fn for_cluster(&self, cluster: Option<ClusterId>) -> Self {
        Self { patience: self.patience, is_feed: self.is_feed, ..Self::new(self.gateways.for_cluster(cluster)) }
    }

    pub(crate) fn warnings(&self) -> &Warnings {
        &self.warnings
    }

    pub fn gateways(&self) -> &[Arc<Gateway>] {
        self.gateways.all()
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.gateways.cluster()
    }

    /// A clone that uses one gateway alone.
    pub fn only(&self, gateway: Arc<Gateway>, patience_max: Duration) -> Self {
        Self { gateways: Arc::new(Gateways::only(gateway)), ..self.with_patience(self.patience.min(patience_max)) }
    }

    pub fn for_each_gateway(&self) -> impl Iterator<Item = Self> {
        self.gateways.all().iter().map(|gateway| self.only(gateway.clone(), self.patience))
    }

    /// Tries gateways in turn, each for at most `limit`, until one gives a final answer or patience runs out.
    pub async fn persist<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        limit: Duration,
        attempt: impl Fn(Arc<Gateway>) -> Attempt,
    ) -> Result<T, Error> {
        let began = Instant::now();
        let first = self.gateways.rotate();
        // A frozen gateway can use up all patience by itself, and the others still deserve an attempt.
        let attempts_min = if self.patience.is_zero() { 1 } else { self.gateways.all().len() };
        let (mut attempts, mut pause) = (0, PAUSE_MIN);
        loop {
            let gateway = self.gateways.choose(first.wrapping_add(attempts));
            attempts += 1;
            let silent = |reason: &str| Error::Unreachable { url: gateway.url().into(), reason: reason.into() }.into();
            // A gateway that is late may only have paused, so the first attempt goes on, and only its failure counts.
            let hedge = async { Box::pin(attempt(gateway.until_late(self.gateways.all()).await.clone())).await };
            let Failure { error, retry_after } = tokio::select! {
                biased;
                outcome = attempt(gateway.clone()) => match outcome {
                    Ok(answer) => return Ok(answer),
                    Err(failure) => failure,
                },
                Ok(answer) = hedge => return Ok(answer),
                condition = gateway.until_another_is_better(self.gateways.all()) => {
                    silent(if condition == Condition::Silent { "it seems to be frozen" } else { "it is not ready" })
                }
                () = tokio::time::sleep(limit) => silent("timed out"),
            };
            if matches!(error, Error::Unreachable { .. }) {
                gateway.avoid();
            }
            if !error.is_temporary() || (attempts >= attempts_min && began.elapsed() >= self.patience) {
                return Err(error);
            }
            tokio::time::sleep(retry_after.unwrap_or(pause).min(PAUSE_MAX)).await;
            pause = (2 * pause).min(PAUSE_MAX);
        }
    }

    pub async fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        limit: Duration,
    ) -> Result<T, Error> {
        let body = serde_json::to_vec(body).expect("plain data always serialises");
        self.post(path, "application/json", body.into(), limit).await
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        kind: &str,
        body: Bytes,
        limit: Duration,
    ) -> Result<T, Error> {
        Ok(self.post_counted(path, &(), kind, body, limit).await?.0)
    }

    /// The same with further parameters. It also says how many attempts were begun.
    pub async fn post_counted<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &(impl Serialize + Sync),
        kind: &str,
        body: Bytes,
        limit: Duration,
    ) -> Result<(T, u64), Error> {
        let (body, attempts) = (&body, &AtomicU64::new(0));
        let posting = self.persist(limit, |gateway| async move {
            attempts.fetch_add(1, Ordering::Relaxed);
            let request = gateway.request(Method::POST, path).query(query);
            let mut request = request.header(CONTENT_TYPE, kind).body(body.clone());
            if let Some(revision) = self.orders_revision {
                request = request.header(ORDERS_REVISION_HEADER, revision);
            }
            gateway.fetch(if self.is_feed { request.header(FEED_HEADER, "1") } else { request }).await
        });
        Ok((posting.await?, attempts.load(Ordering::Relaxed)))
    }

    /// Reads something that a superstep may not have.
    pub async fn find<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
        wanted: Wanted,
    ) -> Result<Stamped<Option<T>>, Error> {
        self.find_within(answer_limit(wanted), path, query, wanted).await
    }

    /// The same, where a gateway may take as long as `limit`.
    pub async fn find_within<T: DeserializeOwned>(
        &self,
        limit: Duration,
        path: &str,
        query: &[(&str, &str)],
        wanted: Wanted,
    ) -> Result<Stamped<Option<T>>, Error> {
        match self.read_within(limit, path, query, wanted).await {
            Ok(answer) => Ok(answer.map(Some)),
            Err(Error::Refused(problem)) => match problem.superstep.zip(problem.cutoff) {
                Some((superstep, cutoff)) if problem.status == 404 => {
                    self.saw(superstep, cutoff);
                    Ok(Stamped { superstep, cutoff, value: None })
                }
                _ => Err(Error::Refused(problem)),
            },
            Err(error) => Err(error),
        }
    }

    pub async fn read<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
        wanted: Wanted,
    ) -> Result<Stamped<T>, Error> {
        self.read_within(answer_limit(wanted), path, query, wanted).await
    }

    async fn read_within<T: DeserializeOwned>(
        &self,
        limit: Duration,
        path: &str,
        query: &[(&str, &str)],
        wanted: Wanted,
    ) -> Result<Stamped<T>, Error> {
        let answer = self.persist(limit, |gateway| async move {
            gateway.fetch(gateway.request(Method::GET, path).query(query).query(&self.not_behind(wanted))).await
        });
        let answer: Stamped<T> = answer.await?;
        self.saw(answer.superstep, answer.cutoff);
        Ok(answer)
    }

    pub fn not_behind(&self, wanted: Wanted) -> Wanted {
        Wanted {
            min_superstep: wanted.min_superstep.max(self.latest_seen.load(Ordering::SeqCst)),
            min_cutoff: wanted.min_cutoff.max(self.cutoff_seen.load(Ordering::SeqCst)),
            ..wanted
        }
    }

    /// The cutoff is 0 if it was not told.
    pub fn saw(&self, superstep: Superstep, cutoff: Position) {
        self.cutoff_seen.fetch_max(cutoff, Ordering::SeqCst);
        self.latest_seen.fetch_max(superstep, Ordering::SeqCst);
    }

    pub async fn ask_about<T: DeserializeOwned>(
        &self,
        ids: &[VertexId],
        path: &str,
        wanted: Wanted,
    ) -> Result<Stamped<T>, Error> {
        let body = serde_json::to_vec(&Lookup { ids: ids.into() }).map_err(|error| Error::Setup(error.to_string()))?;
        let body = &bytes::Bytes::from(body);
        let answer = self.persist(answer_limit(wanted), |gateway| async move {
            let request = gateway.request(Method::POST, path).query(&self.not_behind(wanted));
            gateway.fetch(request.header(CONTENT_TYPE, "application/json").body(body.clone())).await
        });
        let answer: Stamped<T> = answer.await?;
        self.saw(answer.superstep, answer.cutoff);
        Ok(answer)
    }

    pub async fn download_log(&self, after: Position, cutoff: Position) -> Result<Download, Error> {
        self.persist(ANSWER_LIMIT, |gateway| async move {
            let request = gateway.request(Method::GET, "/v1/log").query(&[("after", after), ("cutoff", cutoff)]);
            Ok(Download::new(gateway.url(), gateway.send(request).await?))
        })
        .await
    }
}

pub fn answer_limit(wanted: Wanted) -> Duration {
    wanted.wait().saturating_add(ANSWER_LIMIT)
}
