//! A cluster's gateways, and choosing one.

mod gateway;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::redirect::Policy;
use reqwest::{Certificate, Url};
use tidewater_model::ClusterId;

pub use self::gateway::{Condition, Failure, Gateway};
use crate::{Credentials, Error};

const CONNECT_LIMIT: Duration = Duration::from_secs(3);
/// Shorter than a gateway's own limit, so that a request is never sent on a connection that is about to close.
const IDLE_LIMIT: Duration = Duration::from_secs(20);

pub struct Gateways {
    all: Vec<Arc<Gateway>>,
    next: AtomicUsize,
}

impl Gateways {
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>, credentials: &Credentials) -> Result<Self, Error> {
        let urls: Vec<_> = urls.into_iter().map(|url| checked(url.as_ref())).collect::<Result<_, _>>()?;
        if urls.is_empty() {
            return Err(Error::Setup("give the URL of at least one gateway".into()));
        }
        if let Some(plain) = urls.iter().find(|url| credentials.authorities.is_some() && !url.starts_with("https:")) {
            return Err(Error::Setup(format!(
                "a certificate authority was given, so {plain} must begin with https://"
            )));
        }
        let http = http_client(credentials, urls.iter().any(|url| url.starts_with("https:")))?;
        let cluster = Arc::default();
        let all = urls
            .into_iter()
            .map(|url| Arc::new(Gateway::new(url, http.clone(), credentials.clone(), Arc::clone(&cluster))));
        Ok(Self { all: all.collect(), next: AtomicUsize::new(0) })
    }

    /// The same gateways, held to this cluster, or to whichever answers first.
    pub fn for_cluster(&self, cluster: Option<ClusterId>) -> Self {
        let cluster = Arc::new(cluster.map_or_else(OnceLock::new, OnceLock::from));
        let all = self.all.iter().map(|gateway| Arc::new(gateway.for_cluster(Arc::clone(&cluster))));
        Self { all: all.collect(), next: AtomicUsize::new(0) }
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.all[0].cluster()
    }

    pub fn only(gateway: Arc<Gateway>) -> Self {
        Self { all: vec![gateway], next: AtomicUsize::new(0) }
    }

    pub fn all(&self) -> &[Arc<Gateway>] {
        &self.all
    }

    /// Where a request starts, so that requests go round all gateways.
    pub fn rotate(&self) -> usize {
        self.next.fetch_add(1, Ordering::Relaxed)
    }

    /// The first gateway from `next` on that is not being avoided.
    pub fn choose(&self, next: usize) -> &Arc<Gateway> {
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
    // No gateway redirects, and whoever does could send a request's body on to anyone, in the clear.
    let mut builder = reqwest::Client::builder()
        .no_proxy()
        .redirect(Policy::none())
        // On a connection of its own, a download that is not read holds up nothing else.
        .http1_only()
        .connect_timeout(CONNECT_LIMIT)
        .pool_idle_timeout(IDLE_LIMIT);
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
