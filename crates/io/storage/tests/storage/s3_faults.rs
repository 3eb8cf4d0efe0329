//! The store on endpoints that are slow, or do not tell the truth.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_host::{Store, StoreError};
use tidewater_storage::open_store;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::sleep;

const OBJECT: &[u8] = b"an object that is sent a byte at a time";
/// Sent at this pace, the object takes longer than an endpoint may be silent.
const BYTE_TIME: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
enum Endpoint {
    /// It answers every request with this status and code.
    Failing(u16, &'static str),
    /// It sends the object, and takes one, at a crawl.
    Slow,
    /// It falls silent in the middle of every download that starts from the beginning.
    Stalling,
    /// It does not know the request that deletes many objects, which is a POST.
    WithoutBulkDelete,
    /// Every session token but this one has expired.
    WithToken(&'static str),
}

impl Endpoint {
    async fn start(self) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((connection, _)) = listener.accept().await {
                tokio::spawn(self.answer(BufReader::new(connection)));
            }
        });
        url
    }

    async fn answer(self, mut connection: BufReader<TcpStream>) -> std::io::Result<()> {
        let mut request = String::new();
        while connection.read_line(&mut request).await? > 2 {}
        let number = |name: &str| {
            let value = request.lines().find_map(|line| line.strip_prefix(name))?;
            value.trim_end_matches('-').parse::<usize>().ok()
        };
        let (size, from) = (OBJECT.len(), number("range: bytes="));
        for _ in 0..number("content-length: ").unwrap_or(0) {
            connection.read_u8().await?;
            if !matches!(self, Self::WithoutBulkDelete) {
                sleep(BYTE_TIME).await;
            }
        }
        let (status, extra, body) = match (self, from) {
            (Self::Failing(status, code), _) => (status, String::new(), format!("<Code>{code}</Code>").into_bytes()),
            (Self::WithoutBulkDelete, _) if request.starts_with("POST") => (400, String::new(), Vec::new()),
            (Self::WithToken(token), _) if !request.contains(&format!("x-amz-security-token: {token}\r")) => {
                (400, String::new(), "<Code>ExpiredToken</Code>".into())
            }
            _ if request.starts_with("DELETE") => (204, String::new(), Vec::new()),
            _ if request.starts_with("PUT") => (200, String::new(), Vec::new()),
            (_, Some(from)) => {
                (206, format!("Content-Range: bytes {from}-{}/{size}\r\n", size - 1), OBJECT[from..].into())
            }
            (_, None) => (200, String::new(), OBJECT.into()),
        };
        let about = "Connection: close\r\nETag: \"1\"\r\nLast-Modified: Thu, 01 Jan 2026 00:00:00 GMT";
        let head = format!("HTTP/1.1 {status} X\r\n{about}\r\n{extra}Content-Length: {}\r\n\r\n", body.len());
        connection.write_all(head.as_bytes()).await?;
        for (at, byte) in body.into_iter().enumerate().filter(|_| !request.starts_with("HEAD")) {
            match self {
                Self::Slow => sleep(BYTE_TIME).await,
                Self::Stalling if from.is_none() && at == size / 2 => std::future::pending().await,
                _ => {}
            }
            connection.write_u8(byte).await?;
        }
        Ok(())
    }
}

/// Credentials come from the environment, so `test` runs in a copy of this process that has them.
async fn on(name: &str, endpoints: &[Endpoint], test: impl AsyncFnOnce(Arc<dyn Store>)) {
    if std::env::var("AWS_ACCESS_KEY_ID").as_deref() != Ok(name) {
        return run_copy(name, &[("AWS_ACCESS_KEY_ID", name), ("AWS_SECRET_ACCESS_KEY", "none")]);
    }
    let urls = futures::future::join_all(endpoints.iter().map(|endpoint| endpoint.start())).await;
    let spec = format!("s3://tide?endpoints={}", urls.join(",")).parse().unwrap();
    test(open_store(&spec, &Handle::current()).unwrap()).await;
}

/// Runs one test in a process that has these of AWS's variables, and no others.
pub fn run_copy(test: &str, variables: &[(&str, &str)]) {
    let mut copy = Command::new(std::env::current_exe().unwrap());
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("AWS_")) {
        copy.env_remove(name);
    }
    let output = copy.arg(test).envs(variables.iter().copied()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains("1 passed"), "{said}");
}

/// A crowded machine may fail an attempt. A store that cannot do this fails them all.
pub async fn in_some_attempt<T>(attempt: impl AsyncFn() -> Result<T, StoreError>) -> T {
    for _ in 0..4 {
        if let Ok(outcome) = attempt().await {
            return outcome;
        }
    }
    attempt().await.unwrap()
}

#[tokio::test]
async fn a_missing_bucket_is_no_missing_object() {
    on("a_missing_bucket_is", &[Endpoint::Failing(404, "NoSuchBucket")], async |store| {
        assert!(matches!(store.get("a").await, Err(StoreError::Unavailable(_))));
        assert!(matches!(store.contains("a").await, Err(StoreError::Unavailable(_))));
        assert!(matches!(store.size("a").await, Err(StoreError::Unavailable(_))));
    })
    .await;
}

#[tokio::test]
async fn an_object_is_not_missing_until_every_endpoint_has_said_so() {
    let endpoints = [Endpoint::Failing(503, "SlowDown"), Endpoint::Failing(404, "NoSuchKey")];
    on("an_object_is_not_missing", &endpoints, async |store| {
        assert!(matches!(store.get("a").await, Err(StoreError::Unavailable(_))));
    })
    .await;
}

#[tokio::test]
async fn a_slow_download_is_not_given_up() {
    on("a_slow_download", &[Endpoint::Slow], async |store| {
        assert_eq!(in_some_attempt(async || store.get("a").await).await, OBJECT);
    })
    .await;
}

#[tokio::test]
async fn a_slow_upload_is_not_given_up() {
    on("a_slow_upload", &[Endpoint::Slow], async |store| {
        in_some_attempt(async || store.put("a", Bytes::from_static(OBJECT)).await).await;
    })
    .await;
}

#[tokio::test]
async fn a_stalled_download_goes_on_from_where_it_was() {
    on("a_stalled_download", &[Endpoint::Stalling], async |store| {
        assert_eq!(in_some_attempt(async || store.get("a").await).await, OBJECT);
    })
    .await;
}

#[tokio::test]
async fn one_object_is_deleted_by_a_plain_request() {
    on("one_object_is_deleted", &[Endpoint::WithoutBulkDelete], async |store| {
        in_some_attempt(async || store.delete("a").await).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_token_that_is_renewed_in_the_credentials_file_is_taken_up() {
    const FILE: &str = "AWS_SHARED_CREDENTIALS_FILE";
    let Some(file) = std::env::var_os(FILE).filter(|_| std::env::var("AWS_PROFILE").as_deref() == Ok("renewed")) else {
        let file = tempfile::NamedTempFile::new().unwrap();
        // A store that passed over the file would ask here for a role, and not the machine's own service.
        let roles = Endpoint::Failing(404, "NoRole").start().await;
        let variables =
            [(FILE, file.path().to_str().unwrap()), ("AWS_PROFILE", "renewed"), ("AWS_METADATA_ENDPOINT", &roles)];
        return run_copy("a_session_token_that_is_renewed", &variables);
    };
    let keys = |token| format!("aws_access_key_id = key\naws_secret_access_key=secret\naws_session_token = {token}\n");
    let renew =
        |token| std::fs::write(&file, format!("# Keys\n[renewed]\n{}[default]\n{}", keys(token), keys("other")));
    renew("old==").unwrap();
    let spec = format!("s3://tide?endpoints={}", Endpoint::WithToken("new==").start().await).parse().unwrap();
    let store = open_store(&spec, &Handle::current()).unwrap();
    assert!(store.get("a").await.unwrap_err().to_string().contains("ExpiredToken"));
    renew("new==").unwrap();
    assert_eq!(in_some_attempt(async || store.get("a").await).await, OBJECT);
    std::fs::write(&file, "[renewed]\n").unwrap();
    assert_eq!(in_some_attempt(async || store.get("a").await).await, OBJECT);
}
