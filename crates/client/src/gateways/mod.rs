//! Choosing a gateway, and trying again. Every request is safe to repeat, so one loop serves them all.

mod probe;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue, RETRY_AFTER};
use reqwest::{Certificate, Method, RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;
use tidewater_api::Problem;

use self::probe::{Condition, Probe};
use crate::{Client, Credentials, Error};

const CONNECT_LIMIT: Duration = Duration::from_secs(3);
const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// Shorter than a gateway's own limit, so that a request is never sent on a connection that is about to close.
const IDLE_LIMIT: Duration = Duration::from_secs(20);

/// How long a gateway may take over an ordinary request, besides any wait that the request asks for.
pub const ANSWER_LIMIT: Duration = Duration::from_secs(10);

pub struct Gateways {
    all: Vec<Arc<Gateway>>,
    next: AtomicUsize,
}

pub struct Gateway {
    url: String,
    http: reqwest::Client,
    probe: Probe,
}

/// A failed attempt.
pub struct Failure {
    error: Error,
    retry_after: Option<Duration>,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, retry_after: None }
    }
}

impl Gateways {
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>, credentials: &Credentials) -> Result<Self, Error> {
        let urls: Vec<_> = urls.into_iter().map(|url| checked(url.as_ref())).collect::<Result<_, _>>()?;
        if urls.is_empty() {
            return Err(Error::Setup("give the URL of at least one gateway".into()));
        }
        let http = http_client(credentials, urls.iter().any(|url| url.starts_with("https:")))?;
        let all = urls.into_iter().map(|url| Arc::new(Gateway { url, http: http.clone(), probe: Probe::default() }));
        Ok(Self { all: all.collect(), next: AtomicUsize::new(0) })
    }

    pub fn only(gateway: Arc<Gateway>) -> Self {
        Self { all: vec![gateway], next: AtomicUsize::new(0) }
    }

    /// The first gateway from `next` on that is not being avoided.
    fn choose(&self, next: usize) -> &Arc<Gateway> {
        let at = |offset: usize| &self.all[next.wrapping_add(offset) % self.all.len()];
        (0..self.all.len()).map(at).find(|gateway| !gateway.is_avoided()).unwrap_or(at(0))
    }
}

fn checked(url: &str) -> Result<String, Error> {
    match Url::parse(url) {
        Ok(parsed) if matches!(parsed.scheme(), "http" | "https") => Ok(parsed.as_str().trim_end_matches('/').into()),
        _ => Err(Error::Setup(format!("{url} is not a gateway's URL, which looks like http://127.0.0.1:7400"))),
    }
}

fn http_client(credentials: &Credentials, uses_tls: bool) -> Result<reqwest::Client, Error> {
    let mut builder =
        reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_LIMIT).pool_idle_timeout(IDLE_LIMIT);
    if let Some(token) = &credentials.token {
        let mut value = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| Error::Setup("the token has characters that no token has".into()))?;
        value.set_sensitive(true);
        builder = builder.default_headers(HeaderMap::from_iter([(AUTHORIZATION, value)]));
    }
    if let Some(pem) = &credentials.authorities {
        let authorities = Certificate::from_pem_bundle(pem).ok().filter(|found| !found.is_empty());
        let authorities = authorities.ok_or_else(|| Error::Setup("the CA file holds no PEM certificate".into()))?;
        builder = builder.tls_certs_only(authorities);
    } else if !uses_tls {
        // Loading the system's certificates is slow, and fails on machines that have none.
        builder = builder.tls_certs_only([]);
    }
    builder.build().map_err(|error| Error::Setup(format!("cannot set up HTTP: {error}")))
}

impl Gateway {
    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url))
    }

    /// The head of a successful answer.
    pub async fn send(&self, request: RequestBuilder) -> Result<Response, Failure> {
        let response = request.send().await.map_err(|error| Error::unreachable(&self.url, &error))?;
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
        });
        Err(Failure { error: Error::Refused(Box::new(problem)), retry_after: retry_after.map(Duration::from_secs) })
    }

    /// The whole of a successful answer.
    pub async fn fetch<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Failure> {
        let body = self.body(self.send(request).await?).await?;
        Ok(serde_json::from_slice(&body).map_err(|error| Error::Unexpected(error.to_string()))?)
    }

    async fn body(&self, response: Response) -> Result<Bytes, Error> {
        response.bytes().await.map_err(|error| Error::unreachable(&self.url, &error))
    }
}

impl Client {
    /// A clone for each gateway, which uses no other.
    pub fn for_each_gateway(&self) -> impl Iterator<Item = Self> {
        let alone = |gateway: &Arc<Gateway>| Arc::new(Gateways::only(gateway.clone()));
        self.gateways.all.iter().map(move |gateway| Self { gateways: alone(gateway), ..self.clone() })
    }

    /// Tries gateways in turn, each for at most `limit`, until one gives a final answer or patience runs out.
    pub(crate) async fn persist<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        limit: Duration,
        attempt: impl Fn(Arc<Gateway>) -> Attempt,
    ) -> Result<T, Error> {
        let began = Instant::now();
        let first = self.gateways.next.fetch_add(1, Ordering::Relaxed);
        // A frozen gateway can use up all patience by itself, and the others still deserve an attempt.
        let attempts_min = if self.patience.is_zero() { 1 } else { self.gateways.all.len() };
        let (mut attempts, mut pause) = (0, PAUSE_MIN);
        loop {
            let gateway = self.gateways.choose(first.wrapping_add(attempts));
            attempts += 1;
            let silent = |reason: &str| Error::Unreachable { url: gateway.url.clone(), reason: reason.into() }.into();
            let Failure { error, retry_after } = tokio::select! {
                biased;
                outcome = attempt(gateway.clone()) => match outcome {
                    Ok(answer) => return Ok(answer),
                    Err(failure) => failure,
                },
                condition = gateway.until_another_is_better(&self.gateways.all) => {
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
}
