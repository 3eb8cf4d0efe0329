//! Objects in a folder or on S3, through the `object_store` crate.

mod bucket;
mod credentials;
mod drafts;
mod endpoints;
mod objects;
mod server;
mod transfer;

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::{ClientConfigKey, RetryConfig};
use tidewater_host::Store;
use tokio::runtime::{Builder, Handle, Runtime};

use self::bucket::Bucket;
use self::credentials::CredentialsFile;
use self::drafts::Drafts;
use self::endpoints::Endpoint;
use self::objects::{Disk, Objects};
use self::transfer::SILENCE_LIMIT;
use crate::OpenError;
use crate::reserve::{CACHE_MARGIN, Margin, Reserve, STORE_MARGIN};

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

/// A call on a share that hangs keeps its thread, also once it is given up. So these calls have threads of their own,
/// and cannot use up those on which a node parses batches or writes its own disk.
static FOLDERS: LazyLock<std::io::Result<Runtime>> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(1).thread_name("store").enable_time().build());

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
    match spec {
        StoreSpec::Folder(folder) => {
            let own = FOLDERS.as_ref().map_err(|error| OpenError::new("threads for the store", error))?;
            local(folder, true, STORE_MARGIN, own.handle())
        }
        StoreSpec::S3 { bucket, prefix, endpoints } => {
            Ok(Arc::new(Objects::over(s3(bucket, prefix, endpoints)?, None, runtime)))
        }
    }
}

/// Opens a node's own cache. It is never synced, and goes on working if its folder is deleted.
pub fn open_cache(folder: &Path, runtime: &Handle) -> Result<Arc<dyn Store>, OpenError> {
    local(folder, false, CACHE_MARGIN, runtime)
}

fn local(folder: &Path, synced: bool, margin: Margin, runtime: &Handle) -> Result<Arc<dyn Store>, OpenError> {
    let what = format!("the folder {}", folder.display());
    std::fs::create_dir_all(folder).map_err(|error| OpenError::new(&what, error))?;
    let store = LocalFileSystem::new_with_prefix(folder).map_err(|error| OpenError::new(&what, error))?;
    let store: Endpoint = Arc::new(store.with_fsync(synced).with_automatic_cleanup(true));
    let disk = Disk { folder: folder.into(), reserve: Reserve::new(folder, margin), drafts: Drafts::new(folder) };
    Ok(Arc::new(Objects::over(vec![store], Some(disk), runtime)))
}

fn s3(bucket: &str, prefix: &str, endpoints: &[String]) -> Result<Vec<Endpoint>, OpenError> {
    let what = format!("the bucket {bucket}");
    let mut base = AmazonS3Builder::from_env()
        .with_bucket_name(bucket)
        // Objects are deleted one at a time, and not every server takes the request that deletes many.
        .with_disable_bulk_delete(true)
        .with_retry(RetryConfig { max_retries: 2, retry_timeout: SILENCE_LIMIT, ..RetryConfig::default() })
        // The library's one limit cannot suit both small and large objects, so ours take its place.
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h");
    if let Some(file) = CredentialsFile::from_env() {
        base = base.with_credentials(Arc::new(file));
    }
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
        Ok(client) => Ok(Arc::new(Bucket::new(client, bucket, prefix)) as Endpoint),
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
