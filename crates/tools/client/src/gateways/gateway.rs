//! One gateway: sending it a request, and telling whether it is frozen or cut off, or the request is just slow.
//!
//! A request may rightly take long, waiting for a superstep or for the log, so its own time limit has to be generous.
//! But a gateway that runs answers `/readyz` at once. So a request that is overdue has its gateway probed.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::select_ok;
use parking_lot::Mutex;
use reqwest::header::RETRY_AFTER;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::de::DeserializeOwned;
use tidewater_api::{CLUSTER_HEADER, Problem};
use tidewater_model::ClusterId;

use crate::{Credentials, Error};

/// How often a request that is overdue considers leaving its gateway.
const INTERVAL: Duration = Duration::from_millis(300);
/// A request is overdue after this long, and the result of a probe stands for this long.
const OVERDUE: Duration = Duration::from_millis(75);
/// A probe is late after this long, and twice what another gateway's takes at that time. The gateway's own earlier probes
/// are no measure, since one that it answered on thawing would hide its next freeze.
const LATE_PROBE: Duration = Duration::from_millis(100);
const PROBE_LIMIT: Duration = Duration::from_secs(1);

/// How a gateway is, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Silent,
    Unready,
    Ready,
}

/// What is known of how one gateway is.
#[derive(Default)]
struct Probe {
    /// Locked during a probe, so that overdue requests share its result.
    latest: tokio::sync::Mutex<Option<ProbeResult>>,
    /// Set while others are preferred: when to ask again.
    avoided_until: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy)]
struct ProbeResult {
    condition: Condition,
    took: Duration,
    ended: Instant,
}

/// A failed attempt.
pub struct Failure {
    pub error: Error,
    pub retry_after: Option<Duration>,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, retry_after: None }
    }
}

pub struct Gateway {
    url: String,
    http: reqwest::Client,
    credentials: Credentials,
    /// The first cluster that any of the client's gateways named. Every later request is for that one alone.
    cluster: Arc<OnceLock<ClusterId>>,
    probe: Probe,
}

impl Gateway {
    pub fn new(
        url: String,
        http: reqwest::Client,
        credentials: Credentials,
        cluster: Arc<OnceLock<ClusterId>>,
    ) -> Self {
        Self { url, http, credentials, cluster, probe: Probe::default() }
    }

    /// The same gateway and connections, for a client with another idea of its cluster.
    pub fn for_cluster(&self, cluster: Arc<OnceLock<ClusterId>>) -> Self {
        Self::new(self.url.clone(), self.http.clone(), self.credentials.clone(), cluster)
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.url));
        match self.cluster() {
            Some(cluster) => request.header(CLUSTER_HEADER, cluster.to_string()),
            None => request,
        }
    }

    /// The head of a successful answer.
    pub async fn send(&self, request: RequestBuilder) -> Result<Response, Failure> {
        let response = request.send().await.map_err(|error| Error::unreachable(&self.url, &error))?;
        self.ensure_same_cluster(&response)?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let retry_after = response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        let problem = serde_json::from_slice(&self.body(response).await?).unwrap_or_else(|_| Problem {
            status: status.as_u16(),
            title: status.canonical_reason().unwrap_or_default().into(),
            detail: format!("{} did not answer as a Tidewater gateway does", self.url),
            row: None,
            superstep: None,
            cutoff: None,
            cleared: false,
            conflict: None,
        });
        Err(Failure { error: Error::Refused(Box::new(problem)), retry_after: retry_after.map(Duration::from_secs) })
    }

    /// The whole of a successful answer.
    pub async fn fetch<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Failure> {
        let body = self.fetch_bytes(request).await?;
        Ok(serde_json::from_slice(&body).map_err(|error| Error::Unexpected(error.to_string()))?)
    }

    /// The same, for an answer that is not JSON.
    pub async fn fetch_bytes(&self, request: RequestBuilder) -> Result<Bytes, Failure> {
        Ok(self.body(self.send(request).await?).await?)
    }

    fn ensure_same_cluster(&self, response: &Response) -> Result<(), Error> {
        let named = response.headers().get(CLUSTER_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        let Some(found) = named else { return Ok(()) };
        let expected = *self.cluster.get_or_init(|| found);
        if found == expected { Ok(()) } else { Err(Error::OtherCluster { expected, found }) }
    }

    async fn body(&self, response: Response) -> Result<Bytes, Error> {
        response.bytes().await.map_err(|error| Error::unreachable(&self.url, &error))
    }

    /// Prefers other gateways until this one is ready again.
    pub fn avoid(&self) {
        *self.probe.avoided_until.lock() = Some(Instant::now() + PROBE_LIMIT);
    }

    /// Now and then this also asks an avoided gateway, in the background, so that no request is staked on it.
    pub fn is_avoided(self: &Arc<Self>) -> bool {
        let mut avoided_until = self.probe.avoided_until.lock();
        let Some(until) = avoided_until.as_mut() else { return false };
        if *until <= Instant::now() {
            *until = Instant::now() + PROBE_LIMIT;
            let gateway = Arc::clone(self);
            tokio::spawn(async move { gateway.condition().await });
        }
        true
    }

    /// Returns how this gateway is, once one of `all` is better. If none is, it may be the client that is slow.
    pub async fn until_another_is_better(&self, all: &[Arc<Self>]) -> Condition {
        let others = || all.iter().filter(|other| !std::ptr::eq(other.as_ref(), self));
        loop {
            tokio::time::sleep(INTERVAL).await;
            if others().next().is_some()
                && let own @ (Condition::Silent | Condition::Unready) = self.condition().await
            {
                for other in others() {
                    if other.condition().await > own {
                        return own;
                    }
                }
            }
        }
    }

    /// Returns another of `all` that is ready, once this gateway is late with a probe. It is then avoided.
    pub async fn until_late<'a>(&self, all: &'a [Arc<Self>]) -> &'a Arc<Self> {
        let others = Vec::from_iter(all.iter().filter(|other| !std::ptr::eq(other.as_ref(), self)));
        if others.is_empty() {
            return std::future::pending().await;
        }
        let began = Instant::now();
        loop {
            // A request that waits on purpose, as for alerts, would otherwise be probed all the while.
            tokio::time::sleep((began.elapsed() / 4).clamp(OVERDUE, INTERVAL)).await;
            let ready_other = async {
                tokio::time::sleep(LATE_PROBE).await;
                // All are asked at once, since some may have been lost together with this one.
                let probes = others.iter().map(|&other| {
                    Box::pin(async move {
                        let ProbeResult { condition, took, .. } = other.probe().await;
                        if condition == Condition::Ready { Ok((other, took)) } else { Err(()) }
                    })
                });
                let (other, took) = select_ok(probes).await.ok()?.0;
                tokio::time::sleep(took).await;
                Some(other)
            };
            tokio::select! {
                biased;
                Condition::Ready | Condition::Unready = self.condition() => {}
                Some(other) = ready_other => {
                    self.avoid();
                    return other;
                }
                else => {}
            }
        }
    }

    async fn condition(&self) -> Condition {
        self.probe().await.condition
    }

    /// Whether it fails to answer a probe.
    pub async fn is_silent(&self) -> bool {
        self.condition().await == Condition::Silent
    }

    async fn probe(&self) -> ProbeResult {
        let mut latest = self.probe.latest.lock().await;
        if let Some(result) = latest.filter(|result| result.ended.elapsed() < OVERDUE) {
            return result;
        }
        let asked = Instant::now();
        let condition = match self.request(Method::GET, "/readyz").timeout(PROBE_LIMIT).send().await {
            Err(_) => Condition::Silent,
            Ok(answer) if answer.status() == StatusCode::SERVICE_UNAVAILABLE => Condition::Unready,
            Ok(_) => Condition::Ready,
        };
        if condition == Condition::Ready {
            *self.probe.avoided_until.lock() = None;
        } else {
            self.avoid();
        }
        *latest.insert(ProbeResult { condition, took: asked.elapsed(), ended: Instant::now() })
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use tidewater_model::{Batch, Change, Source};

    use super::*;
    use crate::Client;
    use crate::gateways::Gateways;
    use crate::session::{ANSWER_LIMIT, Session};

    #[tokio::test]
    async fn a_frozen_gateway_is_left_for_one_that_runs() {
        // The system accepts connections for a frozen process, and that is all.
        let [frozen, running] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let urls = [&frozen, &running].map(|listener| format!("http://{}", listener.local_addr().unwrap()));
        std::thread::spawn(move || {
            for mut stream in running.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                stream.write_all(b"HTTP/1.1 418 Teapot\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").unwrap();
            }
        });
        let client = Client::new(urls).unwrap().with_patience(std::time::Duration::ZERO);
        let batch = Batch::numbered(Source::new("test").unwrap(), 0, [Change::Flag(1)]);
        let outcome = client.write(&batch).await;
        assert!(matches!(&outcome, Err(Error::Unreachable { reason, .. }) if reason.contains("frozen")), "{outcome:?}");
        for _ in 0..4 {
            assert!(matches!(client.status(crate::Wanted::LATEST).await, Err(Error::Refused(it)) if it.status == 418));
        }
    }

    /// Answers `/readyz` with one status, and anything else with another, or never.
    fn gateway(ready: u16, other: Option<u16>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            let mut unanswered = Vec::new();
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head: String = lines.take_while(|line| !line.is_empty()).collect();
                match if head.contains("/readyz") { Some(ready) } else { other } {
                    Some(status) => write!(stream, "HTTP/1.1 {status} \r\nconnection: close\r\n\r\n").unwrap(),
                    None => unanswered.push(stream),
                }
            }
        });
        url
    }

    /// Without patience, a request that had waited for the probe to time out would fail.
    #[tokio::test]
    async fn a_request_is_repeated_elsewhere_before_its_gateway_counts_as_frozen() {
        let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
        let urls = [format!("http://{}", frozen.local_addr().unwrap()), gateway(200, Some(200))];
        let session = Session::new(Gateways::new(urls, &Default::default()).unwrap()).with_patience(Duration::ZERO);
        let ask = |it: Arc<Gateway>| async move { it.fetch_bytes(it.request(Method::GET, "/")).await };
        session.persist(ANSWER_LIMIT, ask).await.unwrap();
    }

    #[tokio::test]
    async fn a_probe_that_was_answered_on_thawing_does_not_hide_the_next_freeze() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let urls = [format!("http://{}", listener.local_addr().unwrap()), gateway(200, Some(200))];
        let session = Session::new(Gateways::new(urls, &Default::default()).unwrap()).with_patience(Duration::ZERO);
        let thawing = std::thread::spawn(move || {
            let mut stream = listener.accept().unwrap().0;
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            std::thread::sleep(PROBE_LIMIT / 2);
            write!(stream, "HTTP/1.1 200 \r\nconnection: close\r\n\r\n").unwrap();
            listener
        });
        assert_eq!(session.gateways()[0].condition().await, Condition::Ready);
        let _frozen = thawing.join().unwrap();
        let ask = |it: Arc<Gateway>| async move { it.fetch_bytes(it.request(Method::GET, "/")).await };
        session.persist(ANSWER_LIMIT, ask).await.unwrap();
    }

    #[tokio::test]
    async fn a_second_frozen_gateway_does_not_hide_one_that_runs() {
        let frozen = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let urls = frozen.iter().map(|listener| format!("http://{}", listener.local_addr().unwrap()));
        let gateways = Gateways::new(urls.chain([gateway(200, Some(200))]), &Default::default()).unwrap();
        let all = gateways.all();
        tokio::select! {
            other = all[0].until_late(all) => assert_eq!(other.url(), all[3].url()),
            _ = all[0].until_another_is_better(all) => panic!("the frozen gateways' probes have timed out"),
        }
    }

    #[tokio::test]
    async fn a_gateway_that_is_cut_off_is_left_for_one_that_is_ready() {
        let client = Client::new([gateway(503, None), gateway(200, Some(418))]).unwrap();
        let client = client.with_patience(std::time::Duration::ZERO);
        let outcome = client.status(crate::Wanted::LATEST).await;
        assert!(matches!(&outcome, Err(Error::Unreachable { reason, .. }) if reason.contains("ready")), "{outcome:?}");
        for _ in 0..4 {
            assert!(matches!(client.status(crate::Wanted::LATEST).await, Err(Error::Refused(it)) if it.status == 418));
        }
    }
}
