//! The store on a mock that does what S3 is documented to do, where other servers do not.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_host::Store;
use tidewater_storage::open_store;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::s3_faults::{in_some_attempt, run_copy};

/// Every object has one time and one tag, as an object and its replica have.
#[derive(Default)]
struct Mock {
    /// By `BUCKET/KEY`.
    objects: BTreeMap<String, Vec<u8>>,
    /// The bucket's policy forbids every key and listing that has this in it.
    forbidden: Option<&'static str>,
    /// Each listing begins with so many pages, which are empty and take a second.
    empty_pages: u32,
    /// So many puts get 500.
    failing_puts: u32,
    /// The body of every put.
    puts: Vec<Vec<u8>>,
}

#[derive(Clone)]
struct S3 {
    url: String,
    mock: Arc<Mutex<Mock>>,
}

impl S3 {
    /// Credentials come from the environment, so the test is run in a copy of this process that has them.
    async fn start(test: &str) -> Option<Self> {
        if std::env::var("AWS_ACCESS_KEY_ID").as_deref() != Ok(test) {
            run_copy(test, &[("AWS_ACCESS_KEY_ID", test), ("AWS_SECRET_ACCESS_KEY", "none")]);
            return None;
        }
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let s3 = Self { url: format!("http://{}", listener.local_addr().unwrap()), mock: Arc::default() };
        let server = s3.clone();
        tokio::spawn(async move {
            while let Ok((connection, _)) = listener.accept().await {
                tokio::spawn(server.clone().answer(BufReader::new(connection)));
            }
        });
        Some(s3)
    }

    fn open(&self, place: &str) -> Arc<dyn Store> {
        open_store(&format!("s3://{place}?endpoints={}", self.url).parse().unwrap(), &Handle::current()).unwrap()
    }

    fn keys(&self) -> Vec<String> {
        self.mock.lock().objects.keys().cloned().collect()
    }

    async fn answer(self, mut connection: BufReader<TcpStream>) -> std::io::Result<()> {
        let mut head = String::new();
        while connection.read_line(&mut head).await? > 2 {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        connection.read_exact(&mut body).await?;
        let [method, target, ..] = Vec::from_iter(head.split(' '))[..] else { return Ok(()) };
        if target.contains("list-type") && self.mock.lock().empty_pages > 0 {
            sleep(Duration::from_secs(1)).await;
        }
        let (status, body) = self.mock.lock().respond(method, target, body);
        let about = "Connection: close\r\nETag: \"1\"\r\nLast-Modified: Thu, 01 Jan 2026 00:00:00 GMT";
        let head = format!("HTTP/1.1 {status} X\r\n{about}\r\nContent-Length: {}\r\n\r\n", body.len());
        connection.write_all(&[head.as_bytes(), if method == "HEAD" { &[] } else { &body }].concat()).await
    }
}

impl Mock {
    fn respond(&mut self, method: &str, target: &str, body: Vec<u8>) -> (u16, Vec<u8>) {
        let (path, query) = target[1..].split_once('?').unwrap_or((&target[1..], ""));
        let query = BTreeMap::from_iter(query.split('&').filter_map(|pair| pair.split_once('=')));
        let key = decode(path);
        let prefix = query.get("prefix").map_or(String::new(), |prefix| decode(&prefix.replace('+', " ")));
        match method {
            _ if self.forbidden.is_some_and(|it| key.contains(it) || prefix.contains(it)) => (403, Vec::new()),
            "GET" if query.contains_key("list-type") => {
                let page = query.get("continuation-token").map_or(0, |token| token.parse().unwrap());
                (200, format!("<ListBucketResult>{}</ListBucketResult>", self.page(&key, &prefix, page)).into())
            }
            "PUT" => {
                self.puts.push(body.clone());
                if self.puts.len() <= self.failing_puts as usize {
                    return (500, "<Code>InternalError</Code>".into());
                }
                self.objects.insert(key, body);
                (200, Vec::new())
            }
            "DELETE" => {
                self.objects.remove(&key);
                (204, Vec::new())
            }
            _ => self.objects.get(&key).map_or((404, "<Code>NoSuchKey</Code>".into()), |object| (200, object.clone())),
        }
    }

    fn page(&self, bucket: &str, prefix: &str, number: u32) -> String {
        if number < self.empty_pages {
            return format!("<NextContinuationToken>{}</NextContinuationToken>", number + 1);
        }
        let keys = self.objects.keys().filter_map(|key| key.strip_prefix(bucket)?.strip_prefix('/'));
        let about = "<Size>0</Size><LastModified>2026-01-01T00:00:00Z</LastModified>";
        let listed = keys.filter(|key| key.starts_with(prefix));
        Vec::from_iter(listed.map(|key| format!("<Contents><Key>{key}</Key>{about}</Contents>"))).concat()
    }
}

fn decode(text: &str) -> String {
    let mut parts = text.split('%');
    let mut bytes = Vec::from(parts.next().unwrap());
    for part in parts {
        bytes.push(u8::from_str_radix(&part[..2], 16).unwrap());
        bytes.extend(part[2..].bytes());
    }
    String::from_utf8(bytes).unwrap()
}

#[tokio::test]
async fn objects_go_where_the_operator_said_and_those_under_the_escaped_prefix_are_still_found() {
    let Some(s3) = S3::start("objects_go_where_the_operator_said").await else { return };
    for (prefix, escaped) in [("~ops/a", "%7Eops/a"), ("50%", "50%25"), ("#1[x]*", "%231%5Bx%5D%2A"), ("é", "%C3%A9")]
    {
        let old = ["old", "both"].map(|name| (format!("tide/{escaped}/f/{name}"), "old".into()));
        s3.mock.lock().objects = old.into();
        let store = s3.open(&format!("tide/{prefix}/"));
        for key in ["f/new", "f/both"] {
            store.put(key, "new".into()).await.unwrap();
            assert!(s3.keys().contains(&format!("tide/{prefix}/{key}")), "{:?}", s3.keys());
        }
        assert_eq!(store.list("f").await.unwrap(), ["f/both", "f/new", "f/old"]);
        for (key, object) in [("f/old", "old"), ("f/both", "new"), ("f/new", "new")] {
            assert_eq!((store.get(key).await.unwrap(), store.size(key).await), (object.into(), Ok(3)));
            store.delete(key).await.unwrap();
            assert_eq!(store.contains(key).await, Ok(false));
        }
        assert_eq!(s3.keys(), [""; 0]);
    }
}

#[tokio::test]
async fn a_policy_that_allows_only_the_named_prefix_is_enough() {
    let Some(s3) = S3::start("a_policy_that_allows_only").await else { return };
    s3.mock.lock().forbidden = Some("%7E");
    let store = s3.open("tide/~ops");
    store.put("f/new", "new".into()).await.unwrap();
    assert_eq!(store.list("f").await.unwrap(), ["f/new"]);
    store.delete("f/new").await.unwrap();
    assert_eq!(store.contains("f/new").await, Ok(false));

    s3.mock.lock().forbidden = Some("ops");
    assert!(store.list("f").await.is_err() && store.contains("f/new").await.is_err());
}

#[tokio::test]
async fn a_listing_outlasts_a_long_run_of_empty_pages() {
    let Some(s3) = S3::start("a_listing_outlasts").await else { return };
    let store = s3.open("tide");
    store.put("f/last", "".into()).await.unwrap();
    s3.mock.lock().empty_pages = 5;
    assert_eq!(in_some_attempt(async || store.list("f").await).await, ["f/last"]);
}

#[tokio::test]
async fn a_replica_in_another_bucket_has_another_fingerprint() {
    let Some(s3) = S3::start("a_replica_in_another_bucket").await else { return };
    s3.mock.lock().objects = ["tide/mark", "replica/mark"].map(|key| (key.into(), Vec::new())).into();
    let fingerprint = async |bucket| s3.open(bucket).fingerprint("mark").await.unwrap().unwrap();
    assert_eq!(fingerprint("tide").await, fingerprint("tide").await);
    assert_ne!(fingerprint("tide").await, fingerprint("replica").await);
}

#[tokio::test]
async fn a_put_that_the_server_fails_is_repeated_with_the_same_bytes() {
    let Some(s3) = S3::start("a_put_that_the_server_fails").await else { return };
    s3.mock.lock().failing_puts = 2;
    s3.open("tide").put("key", "object".into()).await.unwrap();
    assert_eq!(s3.mock.lock().puts, [b"object"; 3]);
}
