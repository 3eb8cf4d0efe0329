//! What one token can make the cluster keep, and which sources are its business.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use futures::future::join_all;
use reqwest::Response;
use serde_json::json;
use tempfile::TempDir;
use tidewater_client::Credentials;
use tidewater_gateway::{Role, issue_token};
use tidewater_model::{BulkChunk, Record, SourceChange};

use super::*;

pub const ROLES: [Role; 5] = [Role::Monitor, Role::Reader, Role::Analyst, Role::Writer, Role::Admin];

/// A cluster with a token for each role, which is named for it.
pub struct Site {
    pub cluster: Cluster,
    tokens: [String; 5],
    secrets: TempDir,
}

impl Site {
    pub async fn start(options: &[&str]) -> Self {
        let secrets = TempDir::new().unwrap();
        let [file, settings] = ["tokens", "settings"].map(|name| secrets.path().join(name));
        let tokens = ROLES.map(|role| issue_token(&file, &role.to_string(), role).unwrap());
        std::fs::write(&settings, format!("[gateway]\ntokens = {file:?}")).unwrap();
        let cluster = Cluster::start(BINARY, &[options, &["--config", settings.to_str().unwrap()]].concat());
        let site = Self { cluster, tokens, secrets };
        site.await_position(0).await;
        site
    }

    pub fn token(&self, role: Role) -> &str {
        &self.tokens[ROLES.iter().position(|known| *known == role).unwrap()]
    }

    pub fn revoke_all(&self) {
        std::fs::write(self.secrets.path().join("tokens"), "").unwrap();
    }

    /// It uses both gateways.
    pub fn client(&self, role: Role) -> Client {
        let credentials = Credentials { token: Some(self.token(role).into()), authorities: None };
        Client::with_credentials(self.cluster.gateways(), &credentials).unwrap().with_patience(PATIENCE)
    }

    pub async fn await_position(&self, position: Position) {
        for client in self.client(Role::Admin).for_each_gateway() {
            client.status(Wanted::including(position)).await.unwrap();
        }
    }

    fn request(&self, role: Role, method: Method, path: &str) -> RequestBuilder {
        request(&self.cluster, method, path).bearer_auth(self.token(role))
    }

    async fn get(&self, role: Role, path: &str) -> Response {
        self.request(role, Method::GET, path).send().await.unwrap()
    }

    async fn post(&self, role: Role, path: &str, media_type: &str, body: impl Into<reqwest::Body>) -> Reply {
        Reply::to(self.request(role, Method::POST, path).header("content-type", media_type).body(body)).await
    }

    async fn write(&self, role: Role, rows: &str) -> Reply {
        self.post(role, "/v1/updates", "text/csv", format!("{CSV_HEADER}{rows}")).await
    }

    pub async fn log_end(&self) -> Position {
        self.client(Role::Admin).log_end().await.unwrap().position
    }

    /// How many bytes have been logged since `position`.
    pub async fn logged_after(&self, position: Position) -> usize {
        let end = self.log_end().await;
        if end == position {
            return 0;
        }
        let log = self.get(Role::Admin, &format!("/v1/log?after={position}&cutoff={end}")).await;
        log.error_for_status().unwrap().bytes().await.unwrap().len()
    }
}

#[tokio::test]
async fn names_reach_the_log_only_with_updates_that_are_taken() {
    let site = Site::start(&["--workers", "1", "--sources-per-token", "100"]).await;
    assert_eq!(site.write(Role::Writer, "feed,0,insert,1,2,1,").await.status, 200);
    let (before, names) = (site.log_end().await, || (0..9_999).map(|number| format!("analyst.{number:056}")));
    let rows = String::from_iter(names().map(|name| format!("{name},0,unflag,1,,,\n")));
    site.write(Role::Analyst, &format!("feed,1,unflag,1,,,\n{rows}")).await.assert_refused(403, "not this token's");
    site.write(Role::Analyst, &rows).await.assert_refused(422, "sources_per_token");
    assert_eq!(site.logged_after(before).await, 0);

    let unused = Batch {
        sources: names().map(|name| Source::new(name).unwrap()).collect(),
        updates: Vec::new(),
        ..Batch::default()
    };
    let body = Record::Batch(unused).encode();
    assert_eq!(site.post(Role::Analyst, "/v1/updates", "application/vnd.tidewater", body).await.status, 200);
    assert!(site.logged_after(before).await < 200);
}

#[tokio::test]
async fn an_analyst_takes_and_sees_only_sources_of_its_own() {
    let site = Site::start(&["--workers", "1"]).await;
    for name in ["kafka:calls:0", "switch-7", "analyst2"] {
        site.write(Role::Analyst, &format!("{name},0,flag,1,,,")).await.assert_refused(403, "/v1/sources/reserve");
        assert_eq!(site.write(Role::Writer, &format!("{name},0,flag,1,,,")).await.status, 200);
    }
    let many = String::from_iter((0..1_500).map(|number| format!("a{number},0,insert,1,2,1,\n")));
    assert_eq!(site.write(Role::Writer, &many).await.status, 200);
    assert_eq!(site.write(Role::Analyst, "analyst,0,flag,1,,,\nanalyst.desk,0,flag,2,,,").await.status, 200);
    let page = Reply::to(site.request(Role::Analyst, Method::GET, "/v1/sources")).await.json();
    let names = Vec::from_iter(page["sources"].as_array().unwrap().iter().map(|source| &source["source"]));
    assert_eq!(names, ["analyst", "analyst.desk"]);
    assert_eq!(page["next"], Value::Null);
}

#[tokio::test]
async fn an_old_owner_is_refused_once_a_handover_is_acknowledged_though_no_superstep_shows_it() {
    let site = Site::start(&["--workers", "1"]).await;
    let switch = Source::new("switch").unwrap();
    let call = |seq| Batch::numbered(switch.clone(), seq, [insert(1, 2, 1, 0)]);
    for gateway in site.client(Role::Writer).for_each_gateway() {
        site.await_position(gateway.write(&call(0)).await.unwrap()).await;
    }
    let worker = site.cluster.node("worker-0");
    worker.freeze();
    site.client(Role::Admin).hand_over(switch.clone(), "admin").await.unwrap();
    let attempts = site.client(Role::Writer).with_patience(Duration::ZERO);
    let attempts = attempts.for_each_gateway().map(async |gateway| {
        let batch = call(1);
        let (written, closed) = tokio::join!(gateway.write(&batch), gateway.close(switch.clone(), u64::MAX));
        assert!(written.is_err() && closed.is_err(), "{written:?}, {closed:?}");
    });
    join_all(attempts).await;
    worker.thaw();

    let position = site.client(Role::Admin).write(&call(1)).await.unwrap();
    let sources = site.client(Role::Admin).sources(None, position).await.unwrap();
    assert_eq!(sources[0].lowest_open, Some(2));
}

/// A batch with a flag waits for the audit log after it has been admitted, and that waits for the file's lock.
#[tokio::test]
async fn a_write_that_waited_through_a_handover_has_no_effect() {
    let site = Site::start(&["--workers", "1"]).await;
    let switch = Source::new("switch").unwrap();
    let writer = site.client(Role::Writer).for_each_gateway().next().unwrap();
    let admin = site.client(Role::Admin).for_each_gateway().nth(1).unwrap();
    site.await_position(writer.write(&Batch::numbered(switch.clone(), 0, [Change::Flag(1)])).await.unwrap()).await;
    let audit = std::fs::File::open(site.cluster.dir().join("data/gateway-0.audit")).unwrap();
    audit.lock().unwrap();
    let (late, writer) = (Batch::numbered(switch.clone(), 1, [Change::Flag(2)]), writer.with_patience(Duration::ZERO));
    let (written, ()) = tokio::join!(writer.write(&late), async {
        site.await_position(0).await;
        admin.hand_over(switch.clone(), "admin").await.unwrap();
        audit.unlock().unwrap();
    });
    assert!(written.is_err(), "{written:?}");
    assert_eq!(admin.sources(Some(switch), 0).await.unwrap()[0].highest, Some(0));
}

/// A gateway that stalls in its append logs the very bytes that it would have, only later.
#[tokio::test]
async fn a_write_that_is_logged_after_a_handover_leaves_the_new_owner_its_ids() {
    let site = Site::start(&["--workers", "1"]).await;
    let (switch, admin) = (Source::new("switch").unwrap(), site.client(Role::Admin));
    let call = |seq, src| Batch::numbered(switch.clone(), seq, [insert(src, 9, 1, 0)]);
    let first = site.client(Role::Writer).write(&call(0, 1)).await.unwrap();
    let logged = admin.log_after(first - 1, first).await.unwrap().next_entry().await.unwrap().unwrap();
    admin.hand_over(switch.clone(), "admin").await.unwrap();

    let closing = Record::Source(SourceChange::Close { source: switch.clone(), below: 99 });
    for late in [Record::Batch(call(1, 2)), closing] {
        super::halts::log(&site.cluster, "updates").append(late.encode_for(logged.token.as_deref())).await.unwrap();
    }
    site.await_position(admin.write(&call(1, 3)).await.unwrap()).await;
    for (id, is_there) in [(1, true), (2, false), (3, true)] {
        let found = site.get(Role::Admin, &format!("/v1/subscribers/{id}?min_superstep=0")).await;
        assert_eq!(found.status(), if is_there { 200 } else { 404 }, "{id}");
    }
    run(&site.cluster, &["verify", "--token", site.token(Role::Admin)]).unwrap();
}

#[tokio::test]
async fn a_feeds_ids_are_its_own_though_another_writer_has_its_token_or_nobody_has_one() {
    let (site, open) = (Site::start(&["--workers", "1"]).await, start(&["--workers", "1"]).await);
    let source = |name: &str| Source::new(name).unwrap();
    let call = |name| Batch::numbered(source(name), 0, [insert(1, 2, 1, 0)]);
    for other in [site.client(Role::Writer), open.client()] {
        let feed = other.for_feed();
        for gateway in other.for_each_gateway() {
            gateway.close(source("kafka:calls:0"), 0).await.unwrap();
        }
        let claimed = feed.close(source("kafka:calls:0:read"), 0).await.unwrap();
        for gateway in other.for_each_gateway() {
            gateway.status(Wanted::including(claimed)).await.unwrap();
            for name in ["kafka:calls", "kafka:calls:0", "kafka:calls:7", "kafka:calls:0:read", "kafka:calls:1:lost"] {
                for outcome in [gateway.close(source(name), 9).await, gateway.write(&call(name)).await] {
                    let refusal = outcome.unwrap_err().to_string();
                    assert!(refusal.contains("belongs to a feed"), "{refusal}");
                }
            }
        }
        // The mark would shut every plain writer out of that topic for good, so a refusal must not leave it behind.
        let refusal = other.close(source("kafka:unfed:0:read"), 0).await.unwrap_err().to_string();
        assert!(refusal.contains("belongs to a feed"), "{refusal}");
        // Each has an edge of its own, so that a refused call which took effect would be a third.
        other.write(&Batch::numbered(source("kafka:unfed:0"), 0, [insert(5, 6, 1, 0)])).await.unwrap();
        let position = feed.write(&Batch::numbered(source("kafka:calls:0"), 0, [insert(3, 4, 1, 0)])).await.unwrap();
        assert_eq!(other.status(Wanted::including(position)).await.unwrap().value.edges, 2);
    }
    run(&open, &["sources", "close", "kafka:calls:0", "--below", "9"]).unwrap_err();
    run(&open, &["sources", "close", "kafka:calls:0:read", "--below", "9"]).unwrap();
}

#[tokio::test]
async fn only_its_own_token_ends_an_import_and_orders_are_bounded() {
    let site = Site::start(&["--workers", "1"]).await;
    let order = async |role, path: &str, body: Value| site.post(role, path, "application/json", body.to_string()).await;
    let begun = order(Role::Admin, "/v1/imports/begin", json!({ "sources": ["file"], "rows": 9 })).await.json();
    let end = async |role| order(role, "/v1/imports/end", json!({ "import": begun["position"] })).await;
    let before = site.log_end().await;
    end(Role::Writer).await.assert_refused(403, "another token");
    // This would end the import that is declared next, if that came before it in the log.
    order(Role::Writer, "/v1/imports/end", json!({ "import": before + 1 })).await;
    assert_eq!(site.log_end().await, before);
    assert_eq!(end(Role::Admin).await.json()["position"], before + 1);

    // The allowance grows meanwhile, but not by so many at once.
    let is_spent = async |path: &str, body: Value| {
        let replies = join_all((0..64).map(|_| order(Role::Admin, path, body.clone()))).await;
        replies.iter().any(|reply| reply.status == 429 && reply.text().contains("allowance of the update log"))
    };
    while !is_spent("/v1/imports/end", json!({ "import": begun["position"] })).await {
        assert!(site.log_end().await < before + 10_000, "there is no end to the ends");
    }
    assert!(is_spent("/v1/admin/hand-over", json!({ "source": "other", "token": "writer" })).await);
    assert!(is_spent("/v1/admin/holds", json!({ "id": 1, "mark_end": true })).await);
    assert_eq!(site.write(Role::Admin, "file,0,insert,1,2,1,").await.status, 200);
}

#[tokio::test]
async fn a_tokens_gaps_are_bounded_over_all_its_sources() {
    let site = Site::start(&["--workers", "1"]).await;
    let runs = Vec::from_iter((0..10_000).map(|number| [2 * number + 1; 2]));
    let mut sources = 0;
    let refusal = loop {
        let closing = json!({ "source": format!("switch-{sources}"), "runs": runs }).to_string();
        let reply = site.post(Role::Writer, "/v1/sources/close", "application/json", closing).await;
        if reply.status != 200 {
            break reply;
        }
        sources += 1;
        assert!(sources < 150, "there is no end to the gaps");
    };
    refusal.assert_refused(422, "budget of 1000000 gaps");
    assert!(sources >= 100);
    assert_eq!(site.write(Role::Writer, "switch-0,2,insert,1,2,1,").await.status, 200);
    assert_eq!(site.write(Role::Admin, "other,5,insert,1,2,1,").await.status, 200);
}

#[tokio::test]
async fn gaps_that_come_one_to_a_source_leave_room_for_calls() {
    let site = Site::start(&["--workers", "1", "--memory-limit", "128MiB"]).await;
    let mut batch = 0;
    let refusal = loop {
        let rows = (0..10_000).map(|source| format!("analyst.{source},{},unflag,1,,,\n", 2 * batch + 1));
        let reply = site.write(Role::Analyst, &String::from_iter(rows)).await;
        if reply.status != 200 {
            break reply;
        }
        site.await_position(reply.json()["position"].as_u64().unwrap()).await;
        batch += 1;
        assert!(batch < 40, "the gaps have passed a fifth of the limit");
    };
    refusal.assert_refused(429, "share of the leader's memory");
    assert_eq!(site.write(Role::Analyst, "analyst.0,2,unflag,1,,,").await.status, 200, "it fills a gap");
    assert_eq!(site.write(Role::Writer, "switch,7,expire,1,2,,").await.status, 200);
    assert_eq!(site.write(Role::Writer, "switch,9,insert,1,2,1,").await.status, 200);
}

#[tokio::test]
async fn chunks_that_are_never_logged_are_bounded_for_each_token_through_all_gateways() {
    let site = Site::start(&["--workers", "1"]).await;
    let store = async |role, row: u64| {
        let (chunk, object) = BulkChunk::pack(
            Source::new(format!("{role}")).unwrap(),
            row,
            &[Edge { src: 0, dst: row, weight: 1, time: 0 }],
        );
        let gateways = Vec::from_iter(site.client(role).with_patience(Duration::ZERO).for_each_gateway());
        gateways[row as usize % 2].store_chunk(&chunk, object).await
    };
    let first = store(Role::Writer, 0).await.unwrap();
    for row in 0..64 {
        store(Role::Writer, row).await.unwrap();
    }
    assert!(store(Role::Writer, 64).await.unwrap_err().to_string().contains("budget of 64 chunks"));
    store(Role::Admin, 64).await.unwrap();
    site.client(Role::Writer).log_chunk(&first).await.unwrap();
    store(Role::Writer, 65).await.unwrap();
}

#[tokio::test]
async fn feeds_of_alerts_count_while_they_wait_and_while_they_are_unread() {
    const SHARE_MEBIBYTES: u64 = 64;
    let site = Site::start(&["--workers", "2"]).await;
    let send = |role, path: &str| {
        let mut stream = TcpStream::connect(site.cluster.gateways()[0].trim_start_matches("http://")).unwrap();
        write!(stream, "GET {path} HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", site.token(role)).unwrap();
        stream
    };
    let await_refusal = async |role, path: &str, body: &str, budget: &str| {
        let began = Instant::now();
        loop {
            let method = if body.is_empty() { Method::GET } else { Method::POST };
            let request = site.request(role, method, path).header("content-type", "application/json");
            let reply = Reply::to(request.body(body.to_owned())).await;
            if reply.status == 429 && reply.text().contains(budget) {
                break;
            }
            assert!(began.elapsed() < PATIENCE, "there is no end to its {budget}");
        }
    };
    let future = "/v1/alerts?threshold=1&after=999999999";
    let waiting = Vec::from_iter((0..40).map(|_| send(Role::Analyst, &format!("{future}&wait_ms=600000"))));
    // A probe that came among those would take one of their places, and then leave it free.
    waiting.iter().for_each(|feed| feed.set_nonblocking(true).unwrap());
    eventually("a feed is turned away", async || waiting.iter().any(|feed| feed.peek(&mut [0]).is_ok())).await;
    await_refusal(Role::Analyst, &format!("{future}&wait_ms=0"), "", "feeds of alerts").await;

    // One superstep raises 100,000 scores, whose alerts take about 10 MB.
    let (writer, mut position) = (site.client(Role::Writer), 0);
    for first in (0..100_000).step_by(BATCH_UPDATES_MAX) {
        let calls = (first..).take(BATCH_UPDATES_MAX).map(|row| insert(row / 25, u64::MAX - row, 1, 0));
        position = writer.write(&Batch::numbered(Source::new("calls").unwrap(), first, calls)).await.unwrap();
    }
    let after = writer.status(Wanted::including(position)).await.unwrap().superstep;
    let flags = Batch::numbered(Source::new("flags").unwrap(), 0, (0..4_000).map(Change::Flag));
    site.await_position(writer.write(&flags).await.unwrap()).await;
    let gateway = site.cluster.node("gateway-0");
    let before = mebibytes(&gateway, "VmRSS");
    let _unread = Vec::from_iter((0..16).map(|_| send(Role::Reader, &format!("/v1/alerts?threshold=1&after={after}"))));
    let large_question = json!({ "ids": vec![1; 100] }).to_string();
    await_refusal(Role::Reader, "/v1/neighbourhoods", &large_question, "unread answers").await;
    let held = mebibytes(&gateway, "VmHWM") - before;
    println!("unread feeds took {held} MiB");
    assert!(held < 3 * SHARE_MEBIBYTES, "unread feeds took {held} MiB");
}

#[tokio::test]
async fn probes_do_not_queue_behind_the_strangers_at_their_address() {
    let site = Site::start(&["--workers", "1"]).await;
    let address = site.cluster.gateways()[0].trim_start_matches("http://");
    let strangers = Vec::from_iter((0..500).map(|_| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(b"GET /console/console.js HTTP/1.1\r\n\r\n").unwrap();
        stream.set_nonblocking(true).unwrap();
        stream
    }));
    for path in ["/healthz", "/readyz"] {
        assert_eq!(get(&site.cluster, path).await.status, 200);
    }
    // They are served in the order of their coming, so a probe that had queued would have come after them all.
    let unanswered = strangers.iter().filter(|stream| stream.peek(&mut [0]).is_err()).count();
    assert!(unanswered > 50, "the probes overtook only {unanswered} strangers");
}
