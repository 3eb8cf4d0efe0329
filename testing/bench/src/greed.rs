//! The worst reader that we could write, to measure what one client can do to the rest.
//!
//! It has a reader's token, ignores every refusal, and never pauses. It runs on threads of its own, so that it does not
//! delay the measuring.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::{Certificate, Method, RequestBuilder, Response, Url};
use serde_json::{Value, json};
use tidewater_client::Credentials;
use tidewater_workload::World;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};

use crate::Error;

const THREADS: usize = 2;
/// For how long it sits on what it has been given.
const HOLD: Duration = Duration::from_secs(10);

/// One way of asking too much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Abuse {
    /// Point reads, rings and status, on a thousand connections
    Reads,
    /// Long polls, for the next superstep and for one that never comes
    Waits,
    /// Pins that are held, and tiny inquiries that each need a new one
    Pins,
    /// Exports at full speed
    Exports,
    /// The largest inquiries that there are
    Inquiries,
    /// Queries that scan whole tables, and the longest walks
    Queries,
    /// The largest inquiries and exports, given up within milliseconds
    Abandoned,
    /// Large answers and exports that are never read
    Unread,
    /// Feeds of every alert, each begun as far back as possible
    Feeds,
    /// With no token: silent connections, and requests for what needs none
    Anonymous,
    /// All of those at once
    All,
    /// None of them, for comparison
    None,
}

/// Each abuse, and how many tasks keep it up against each gateway.
const TASKS: [(Abuse, usize); 10] = [
    (Abuse::Reads, 1000),
    (Abuse::Waits, 400),
    (Abuse::Pins, 16),
    (Abuse::Exports, 16),
    (Abuse::Inquiries, 32),
    (Abuse::Queries, 32),
    (Abuse::Abandoned, 16),
    (Abuse::Unread, 64),
    (Abuse::Feeds, 64),
    (Abuse::Anonymous, 5000),
];

/// How many requests had each status. Those that were given up or got no answer are under 0.
pub type Statuses = BTreeMap<u16, u64>;

/// A greedy reader at work, until it is dropped.
pub struct Greed {
    threads: Option<Runtime>,
    statuses: Arc<Mutex<Statuses>>,
}

/// One gateway, as the reader sees it.
struct Target {
    url: Url,
    http: reqwest::Client,
    token: Option<String>,
    ids: Vec<u64>,
    /// Made once, so that they cost the reader less than they cost the cluster.
    large_inquiries: [(&'static str, bytes::Bytes); 4],
    statuses: Arc<Mutex<Statuses>>,
}

impl Greed {
    /// Sets upon every gateway.
    pub fn start(abuses: &[Abuse], urls: &[String], credentials: &Credentials, world: &World) -> Result<Self, Error> {
        let setup = |why: &dyn std::error::Error| Error::Client(tidewater_client::Error::Setup(why.to_string()));
        let threads = Builder::new_multi_thread().worker_threads(THREADS).thread_name("greed").enable_all().build();
        let greed = Self { threads: Some(threads.map_err(|why| setup(&why))?), statuses: Arc::default() };
        let authorities = Certificate::from_pem_bundle(credentials.authorities.as_deref().unwrap_or_default());
        let http = reqwest::Client::builder().no_proxy().tls_certs_only(authorities.map_err(|why| setup(&why))?);
        let http = http.build().map_err(|why| setup(&why))?;
        let ids = Vec::from_iter(world.reads(u32::MAX).take(10_000));
        let body = |ids: &[u64]| json!({ "ids": ids }).to_string().into();
        for url in urls {
            let target = Arc::new(Target {
                url: url.parse().map_err(|why| setup(&why))?,
                http: http.clone(),
                token: credentials.token.clone(),
                ids: ids.clone(),
                large_inquiries: [
                    ("/v1/neighbourhoods?limit=100", body(&ids)),
                    ("/v1/neighbourhoods?limit=1000", body(&ids[..1000])),
                    ("/v1/neighbourhoods?limit=100", body(&[ids[0]; 10_000])),
                    ("/v1/lookup", body(&ids)),
                ],
                statuses: greed.statuses.clone(),
            });
            let chosen = TASKS.iter().filter(|(abuse, _)| abuses.contains(abuse) || abuses.contains(&Abuse::All));
            for (abuse, task) in chosen.flat_map(|&(abuse, tasks)| (0..tasks).map(move |task| (abuse, task))) {
                greed.threads.iter().for_each(|threads| drop(threads.spawn(target.clone().keep_up(abuse, task))));
            }
        }
        Ok(greed)
    }

    /// Ends it, and says how it was answered.
    pub fn stop(self) -> Statuses {
        self.statuses.lock().clone()
    }
}

impl Drop for Greed {
    fn drop(&mut self) {
        self.threads.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Target {
    async fn keep_up(self: Arc<Self>, abuse: Abuse, task: usize) {
        let mut superstep = 0;
        for turn in task.. {
            let id = self.ids[turn % self.ids.len()];
            match abuse {
                Abuse::Reads if turn % 8 == 0 => self.fetch(self.get("/v1/rings?limit=1000")).await,
                Abuse::Reads if turn % 8 == 1 => self.fetch(self.get("/v1/status?workers=true")).await,
                Abuse::Reads => self.fetch(self.get(&format!("/v1/subscribers/{id}"))).await,
                Abuse::Waits if task.is_multiple_of(2) => {
                    self.fetch(self.get("/v1/rings?limit=1001&min_cutoff=999999999999&wait_ms=600000")).await;
                }
                Abuse::Waits => {
                    let answer = self.json(self.get(&format!("/v1/subscribers/{id}?min_superstep={}", superstep + 1)));
                    superstep = answer.await["superstep"].as_u64().unwrap_or(superstep);
                }
                Abuse::Pins if task < 4 => {
                    if let Some(pin) = self.json(self.request(Method::POST, "/v1/pins")).await["pin"].as_str() {
                        sleep(if task == 0 { HOLD } else { HOLD / 100 }).await;
                        self.fetch(self.request(Method::DELETE, &format!("/v1/pins/{pin}"))).await;
                    }
                }
                Abuse::Pins => self.fetch(self.get(&format!("/v1/subscribers/{id}/contacts?limit=1"))).await,
                Abuse::Exports => self.fetch(self.export(turn)).await,
                Abuse::Inquiries => self.fetch(self.inquiry(turn, id)).await,
                Abuse::Queries => self.fetch(self.query(turn, id)).await,
                Abuse::Abandoned => {
                    let request = if task.is_multiple_of(2) { self.export(turn) } else { self.inquiry(turn, id) };
                    if timeout(Duration::from_millis(1 << (turn % 7)), self.fetch(request)).await.is_err() {
                        self.note(0);
                    }
                }
                Abuse::Unread => {
                    let answer = self.send(if task < 2 { self.export(turn) } else { self.inquiry(turn % 3, id) }).await;
                    if answer.as_ref().is_some_and(|answer| answer.status().is_success()) {
                        sleep(HOLD).await;
                    }
                }
                Abuse::Feeds => drop(timeout(HOLD / 30, self.fetch(self.get("/v1/alerts?threshold=1&after=0"))).await),
                Abuse::Anonymous if task < 200 => {
                    let path = ["/openapi.json", "/readyz", "/", "/v1/status"][turn % 4];
                    self.fetch(self.http.get(self.at(path))).await;
                }
                Abuse::Anonymous => {
                    let _silent = TcpStream::connect(self.url.authority()).await;
                    sleep(HOLD).await;
                }
                Abuse::All | Abuse::None => unreachable!("they have no tasks"),
            }
        }
    }

    fn export(&self, turn: usize) -> RequestBuilder {
        let tables = ["edges", "subscribers", "edges?format=parquet", "rings"];
        self.get(&format!("/v1/export/{}", tables[turn % tables.len()]))
    }

    fn inquiry(&self, turn: usize, id: u64) -> RequestBuilder {
        match turn % 8 {
            4 => self.get("/v1/suspects?limit=1024"),
            5 => self.get("/v1/rings?limit=1000000000"),
            6 => self.get(&format!("/v1/subscribers/{id}/explanation?limit=1024")),
            7 => self.get(&format!("/v1/subscribers/{id}/ring?limit=1024")),
            number => {
                let (path, body) = self.large_inquiries[number].clone();
                self.request(Method::POST, path).header("content-type", "application/json").body(body)
            }
        }
    }

    fn query(&self, turn: usize, id: u64) -> RequestBuilder {
        let sql = match turn % 8 {
            0 => "SELECT * FROM edges".into(),
            1 => "SELECT * FROM subscribers WHERE id % 7 <> 0 ORDER BY 3 DESC LIMIT 1000".into(),
            2 => "SELECT src, sum(weight) AS n, max(time) FROM edges GROUP BY src ORDER BY n DESC LIMIT 100".into(),
            3 => "SELECT dst % 99991, count(*), min(first_time) FROM edges GROUP BY 1".into(),
            4 => format!("SELECT * FROM neighbours({id}, hops => 4) ORDER BY 4 DESC LIMIT 100"),
            5 => format!("SELECT * FROM path({id}, {}, max_hops => 12)", self.ids[0]),
            6 => "SELECT max(time) FROM edges WHERE dst IN (SELECT id FROM subscribers LIMIT 100000)".into(),
            _ => format!("SELECT count(*) FROM edges WHERE {}false", "src * dst % (weight + 7) = 99 OR ".repeat(400)),
        };
        let body = json!({ "sql": sql, "stream": turn.is_multiple_of(8) }).to_string();
        self.request(Method::POST, "/v1/query").header("content-type", "application/json").body(body)
    }

    fn at(&self, path: &str) -> Url {
        self.url.join(path).expect("these paths are well formed")
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.request(Method::GET, path)
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.token.iter().fold(self.http.request(method, self.at(path)), RequestBuilder::bearer_auth)
    }

    async fn send(&self, request: RequestBuilder) -> Option<Response> {
        let answer = request.send().await.ok();
        self.note(answer.as_ref().map_or(0, |answer| answer.status().as_u16()));
        answer
    }

    async fn fetch(&self, request: RequestBuilder) {
        if let Some(mut answer) = self.send(request).await {
            while let Ok(Some(_)) = answer.chunk().await {}
        }
    }

    async fn json(&self, request: RequestBuilder) -> Value {
        let Some(answer) = self.send(request).await else { return Value::Null };
        serde_json::from_slice(&answer.bytes().await.unwrap_or_default()).unwrap_or_default()
    }

    fn note(&self, status: u16) {
        *self.statuses.lock().entry(status).or_default() += 1;
    }
}
