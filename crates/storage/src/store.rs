//! Objects in a folder or on S3, through the `object_store` crate.
//!
//! A frozen S3 server accepts connections and never answers, so every call has a short limit on silence and moves on
//! to the next endpoint. The one that last answered is asked first. A read does not wait for that limit to try again:
//! behind a sound endpoint there may be a dead server, which some requests are sent to and others are not.

mod transfer;

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, GetResult, ObjectStore, ObjectStoreExt, RetryConfig};
use tidewater_host::{Store, StoreError};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::transfer::{SILENCE_LIMIT, Uploader, download, in_time};
use crate::OpenError;
use crate::reserve::{CACHE_MARGIN, Reserve, STORE_MARGIN};

/// A read is hedged once it has taken this many times as long to begin as the last one did, so that a store which is
/// merely busy is not given more to do.
const HEDGE_LATENCIES: u32 = 3;
const HEDGE_PAUSE_MIN: Duration = Duration::from_millis(100);

/// Where a cluster's checkpoints are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreSpec {
    /// In a folder, synced to disk.
    Folder(PathBuf),
    /// At `s3://BUCKET/PREFIX`. Region and credentials come from the usual `AWS_` environment variables.
    S3 {
        /// It must exist already.
        bucket: String,
        /// What every key starts with. It may be empty.
        prefix: String,
        /// Equivalent servers, from `?endpoints=URL,URL`. With none, `AWS_ENDPOINT_URL` names them, or else it is AWS.
        endpoints: Vec<String>,
    },
}

impl FromStr for StoreSpec {
    type Err = OpenError;

    fn from_str(text: &str) -> Result<Self, OpenError> {
        let wrong =
            || OpenError::new(format!("the store {text:?}"), "give a folder or s3://BUCKET/PREFIX[?endpoints=URL,URL]");
        match text.split_once("://") {
            None if !text.is_empty() => Ok(Self::Folder(text.into())),
            Some(("s3", rest)) => {
                let (path, endpoints) = rest.split_once("?endpoints=").unwrap_or((rest, ""));
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                if bucket.is_empty() || path.contains('?') {
                    return Err(wrong());
                }
                Ok(Self::S3 { bucket: bucket.into(), prefix: prefix.into(), endpoints: split_list(endpoints) })
            }
            _ => Err(wrong()),
        }
    }
}

impl StoreSpec {
    /// Whether this is a bucket of Amazon's own S3, of the kind that keeps its copies in three zones.
    pub fn spans_zones(&self) -> bool {
        let Self::S3 { bucket, endpoints, .. } = self else { return false };
        let from_env = AmazonS3Builder::from_env();
        // Directory buckets are in one zone, and those on Outposts in one rack. An alias may stand for either.
        let is_in_one_zone = ["--x-s3", "--xa-s3", "--op-s3"].iter().any(|suffix| bucket.ends_with(suffix))
            || from_env.get_config_value(&AmazonS3ConfigKey::S3Express).is_some_and(|word| is_yes(&word));
        !is_in_one_zone && urls(&from_env, endpoints).iter().all(|url| is_of_s3_itself(url))
    }
}

/// Load balancers and EC2 machines have names under `amazonaws.com` too, and any server may be behind those.
fn is_of_s3_itself(url: &str) -> bool {
    let is_region = |label: &str| {
        let words = Vec::from_iter(label.split('-'));
        words.len() >= 3 && words[0].len() == 2 && words[words.len() - 1].parse::<u8>().is_ok()
    };
    let host = url.split('/').nth(2).unwrap_or_default().to_ascii_lowercase();
    let host = host.strip_suffix(":443").unwrap_or(&host);
    let Some(name) = host.strip_suffix(".amazonaws.com").or(host.strip_suffix(".amazonaws.com.cn")) else {
        return false;
    };
    // What comes before the service's own label is a bucket or a private endpoint.
    let labels = Vec::from_iter(name.split('.').rev().filter(|label| !["dualstack", "vpce"].contains(label)));
    match labels[..] {
        [region, "s3" | "s3-fips", ..] if is_region(region) => true,
        ["s3" | "s3-accelerate" | "s3-external-1", ..] => true,
        [service, ..] => service.strip_prefix("s3-").is_some_and(is_region),
        [] => false,
    }
}

fn is_yes(word: &str) -> bool {
    ["1", "true", "on", "yes", "y"].contains(&&*word.to_ascii_lowercase())
}

/// Opens the store that a cluster shares.
///
/// ```
/// use tidewater_storage::{StoreSpec, open_store};
///
/// # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// let folder = tempfile::tempdir()?;
/// let spec: StoreSpec = folder.path().display().to_string().parse()?;
/// let store = open_store(&spec, &tokio::runtime::Handle::current())?;
/// store.put("notes/first", "hello".into()).await?;
/// assert_eq!(store.get("notes/first").await?, "hello");
/// # Ok(()) }
/// ```
pub fn open_store(spec: &StoreSpec, runtime: &Handle) -> Result<Arc<dyn Store>, OpenError> {
    let (endpoints, reserve) = match spec {
        StoreSpec::Folder(folder) => (vec![local(folder, true)?], Some(Reserve::new(folder, STORE_MARGIN))),
        StoreSpec::S3 { bucket, prefix, endpoints } => (s3(bucket, prefix, endpoints)?, None),
    };
    Ok(Arc::new(Objects::over(endpoints, reserve, runtime)))
}

/// Opens a node's own cache. It is never synced, and goes on working if its folder is deleted.
pub fn open_cache(folder: &Path, runtime: &Handle) -> Result<Arc<dyn Store>, OpenError> {
    let cache = Objects::over(vec![local(folder, false)?], Some(Reserve::new(folder, CACHE_MARGIN)), runtime);
    Ok(Arc::new(cache))
}

type Endpoint = Arc<dyn ObjectStore>;

fn local(folder: &Path, synced: bool) -> Result<Endpoint, OpenError> {
    let what = format!("the folder {}", folder.display());
    std::fs::create_dir_all(folder).map_err(|error| OpenError::new(&what, error))?;
    let store = LocalFileSystem::new_with_prefix(folder).map_err(|error| OpenError::new(&what, error))?;
    Ok(Arc::new(store.with_fsync(synced).with_automatic_cleanup(true)))
}

fn s3(bucket: &str, prefix: &str, endpoints: &[String]) -> Result<Vec<Endpoint>, OpenError> {
    let what = format!("the bucket {bucket}");
    let base = AmazonS3Builder::from_env()
        .with_bucket_name(bucket)
        // Objects are deleted one at a time, and not every server takes the request that deletes many.
        .with_disable_bulk_delete(true)
        .with_retry(RetryConfig { max_retries: 2, retry_timeout: SILENCE_LIMIT, ..RetryConfig::default() })
        // The library's one limit cannot suit both small and large objects, so ours take its place.
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h");
    let urls = urls(&base, endpoints);
    if let Some(url) = urls.iter().find(|url| !url.starts_with("http://") && !url.starts_with("https://")) {
        return Err(OpenError::new(what, format!("the endpoint {url} must start with http:// or https://")));
    }
    // An endpoint that is written with http:// is leave enough, unless the environment says otherwise.
    let is_plain_forbidden = std::env::var("AWS_ALLOW_HTTP").is_ok_and(|word| !is_yes(&word));
    if let Some(url) = urls.iter().find(|url| is_plain_forbidden && url.starts_with("http://")) {
        return Err(OpenError::new(what, format!("AWS_ALLOW_HTTP forbids the endpoint {url}; give one with https://")));
    }
    let at = |url| base.clone().with_config(AmazonS3ConfigKey::S3Endpoint, url).with_allow_http(true);
    let builders = if urls.is_empty() { vec![base.clone()] } else { urls.iter().map(at).collect() };
    let build = |builder: AmazonS3Builder| match builder.build() {
        Ok(store) => Ok(Arc::new(PrefixStore::new(store, prefix)) as Endpoint),
        Err(error) => Err(OpenError::new(&what, error)),
    };
    builders.into_iter().map(build).collect()
}

/// The endpoints that were given, or else those of the environment.
fn urls(from_env: &AmazonS3Builder, given: &[String]) -> Vec<String> {
    let inherited = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    match given {
        [] => split_list(&inherited.iter().find_map(|key| from_env.get_config_value(key)).unwrap_or_default()),
        given => given.to_vec(),
    }
}

fn split_list(list: &str) -> Vec<String> {
    list.split(',').filter(|item| !item.is_empty()).map(String::from).collect()
}

struct Objects {
    endpoints: Vec<Endpoint>,
    favourite: AtomicUsize,
    hedger: Arc<Hedger>,
    uploader: Arc<Uploader>,
    reserve: Option<Reserve>,
    runtime: Handle,
}

impl Objects {
    fn over(endpoints: Vec<Endpoint>, reserve: Option<Reserve>, runtime: &Handle) -> Self {
        let hedger = Arc::new(Hedger { endpoints: endpoints.clone(), latency_micros: AtomicU64::new(0) });
        let (favourite, uploader) = Default::default();
        Self { endpoints, favourite, hedger, uploader, reserve, runtime: runtime.clone() }
    }

    /// Tries the endpoints in turn, from the favourite. Any one's word that there is no such object will do.
    async fn in_turn<T, F>(&self, key: &str, call: impl Fn(Endpoint, Key) -> F) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        self.in_turn_from(self.favourite.load(Ordering::Relaxed), key, call).await.map_err(|failures| {
            let is_missing = failures.len() < self.endpoints.len();
            if is_missing { StoreError::Missing(key.into()) } else { StoreError::Unavailable(failures.join("; ")) }
        })
    }

    /// Some stores tell each other of new objects late, so a miss moves on as well. The error has a reason for each
    /// endpoint that failed in some other way.
    async fn in_turn_from<T, F>(
        &self,
        first: usize,
        key: &str,
        call: impl Fn(Endpoint, Key) -> F,
    ) -> Result<T, Vec<String>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let mut failures = Vec::new();
        for index in (first..self.endpoints.len()).chain(0..first) {
            let call = self.runtime.spawn(call(self.endpoints[index].clone(), Key::from(key)));
            let _abort = AbortOnDrop(call.abort_handle());
            match call.await {
                Ok(Ok(answer)) => {
                    self.favourite.store(index, Ordering::Relaxed);
                    return Ok(answer);
                }
                Ok(Err(StoreError::Missing(_))) => {}
                Ok(Err(StoreError::Unavailable(reason))) => failures.push(reason),
                Err(cancelled) => failures.push(cancelled.to_string()),
            }
        }
        Err(failures)
    }

    /// Callers take a missing object for lost, so every endpoint must have said that it is.
    async fn get_from(&self, first: usize, key: &str) -> Result<Bytes, StoreError> {
        let get = |store: Endpoint, key: Key| {
            let hedger = Arc::clone(&self.hedger);
            async move { download(&store, &key, in_time(hedger.begin(&store, &key)).await?).await }
        };
        self.in_turn_from(first, key, get).await.map_err(|failures| match failures.is_empty() {
            true => StoreError::Missing(key.into()),
            false => StoreError::Unavailable(failures.join("; ")),
        })
    }
}

/// A transfer may go on for long, and must not keep its share of the link once nobody wants it.
struct AbortOnDrop(AbortHandle);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[async_trait]
impl Store for Objects {
    async fn put(&self, key: &str, object: Bytes) -> Result<(), StoreError> {
        let put = |store: Endpoint, key: Key| {
            let (object, reserve, uploader) = (object.clone(), self.reserve.clone(), Arc::clone(&self.uploader));
            async move {
                if let Some(reserve) = reserve {
                    in_time(reserve.ensure_room(object.len() as u64)).await?;
                }
                uploader.put(&store, &key, object).await
            }
        };
        self.in_turn(key, put).await.map_err(no_such_bucket)
    }

    async fn get(&self, key: &str) -> Result<Bytes, StoreError> {
        self.get_from(self.favourite.load(Ordering::Relaxed), key).await
    }

    async fn get_again(&self, key: &str, attempt: usize) -> Result<Bytes, StoreError> {
        self.get_from(attempt % self.endpoints.len(), key).await
    }

    async fn size(&self, key: &str) -> Result<u64, StoreError> {
        Ok(self.in_turn(key, |store, key| async move { in_time(store.head(&key)).await }).await?.size)
    }

    async fn contains(&self, key: &str) -> Result<bool, StoreError> {
        match self.size(key).await {
            Err(StoreError::Missing(_)) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let list = |store: Endpoint, folder: Key| async move {
            let (mut objects, mut keys) = (store.list(Some(&folder)), Vec::new());
            while let Some(object) = in_time(objects.try_next()).await? {
                keys.push(object.location.into());
            }
            Ok(keys)
        };
        self.in_turn(folder, list).await.map_err(no_such_bucket)
    }

    async fn delete(&self, key: &str) -> Result<(), StoreError> {
        match self.in_turn(key, |store, key| async move { in_time(store.delete(&key)).await }).await {
            Err(StoreError::Missing(_)) => Ok(()),
            outcome => outcome,
        }
    }
}

/// Repeats reads that are slow to begin.
struct Hedger {
    endpoints: Vec<Endpoint>,
    /// How long the last read took to begin.
    latency_micros: AtomicU64,
}

impl Hedger {
    /// What `first` answers, unless a repeat of the request finds the object sooner, there or at another endpoint.
    async fn begin(&self, first: &Endpoint, key: &Key) -> object_store::Result<GetResult> {
        let ask = async |store: &Endpoint| {
            let began = Instant::now();
            let found = store.get(key).await?;
            self.latency_micros.store(began.elapsed().as_micros() as u64, Ordering::Relaxed);
            Ok(found)
        };
        let repeats = async {
            let (mut pending, mut pause) = (FuturesUnordered::new(), HEDGE_PAUSE_MIN);
            // Others come first: SeaweedFS, for one, lets a repeat wait on the download that the first request began.
            let mut endpoints = self.endpoints.iter().cycle().skip_while(|other| !Arc::ptr_eq(other, first)).skip(1);
            loop {
                let latency = Duration::from_micros(self.latency_micros.load(Ordering::Relaxed));
                let due = Instant::now() + pause.max(latency * HEDGE_LATENCIES);
                while let Ok(Some(outcome)) = timeout_at(due, pending.next()).await {
                    if let Ok(found) = outcome {
                        return found;
                    }
                }
                sleep_until(due).await;
                pending.extend(endpoints.next().map(&ask));
                pause += pause / 4;
            }
        };
        tokio::select! {
            outcome = ask(first) => outcome,
            found = repeats => Ok(found),
        }
    }
}

/// What "not found" means for a call that names no existing object.
fn no_such_bucket(error: StoreError) -> StoreError {
    match error {
        StoreError::Missing(_) => StoreError::Unavailable("its bucket does not exist".into()),
        other => other,
    }
}
