//! Certificates, tokens and roles; what is audited, and what is kept out of the other logs.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tempfile::TempDir;
use tidewater_client::{Credentials, Error};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::*;

const SUBSCRIBER: u64 = 447_700_900_123;
const HANDSHAKE_RECORD: u8 = 22;

fn make(folder: &Path, arguments: &[&str]) -> String {
    let output = Command::new(BINARY).args(arguments).current_dir(folder).output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// A cluster behind HTTPS and tokens.
struct Guarded {
    cluster: Cluster,
    secrets: TempDir,
    /// A reader's, a writer's and an admin's.
    tokens: [String; 3],
    analyst: String,
}

impl Guarded {
    async fn start() -> Self {
        let secrets = TempDir::new().unwrap();
        let folder = secrets.path();
        make(folder, &["certificates", "--out", "."]);
        let token = |(name, role)| make(folder, &["token", name, "--role", role, "--tokens", "tokens"]);
        let tokens = [("Rae", "reader"), ("Wil", "writer"), ("Ada", "admin")].map(token);
        let analyst = token(("Ann", "analyst"));
        let [certificate, key, file] = ["gateway.pem", "gateway.key", "tokens"].map(|name| folder.join(name));
        let settings = format!("[gateway]\ncertificate = {certificate:?}\nkey = {key:?}\ntokens = {file:?}");
        fs::write(folder.join("settings"), settings).unwrap();
        let cluster =
            Cluster::start(BINARY, &["--workers", "2", "--config", folder.join("settings").to_str().unwrap()]);
        let guarded = Self { cluster, secrets, tokens, analyst };
        guarded.client(Some(&guarded.tokens[0])).status(Wanted::LATEST).await.unwrap();
        guarded
    }

    fn authority(&self) -> Vec<u8> {
        fs::read(self.secrets.path().join("authority.pem")).unwrap()
    }

    fn client(&self, token: Option<&str>) -> Client {
        let credentials = Credentials { token: token.map(Into::into), authorities: Some(self.authority()) };
        Client::with_credentials(&self.cluster.gateways()[..1], &credentials).unwrap().with_patience(PATIENCE)
    }

    fn http(&self) -> reqwest::Client {
        self.any_http().http1_only().build().unwrap()
    }

    fn any_http(&self) -> reqwest::ClientBuilder {
        let authority = reqwest::Certificate::from_pem(&self.authority()).unwrap();
        reqwest::Client::builder().no_proxy().tls_certs_only([authority])
    }

    fn request(&self, method: Method, path: &str, token: &str) -> RequestBuilder {
        self.http().request(method, format!("{}{path}", self.cluster.gateways()[0])).bearer_auth(token)
    }

    async fn write(&self, token: &str, rows: &str) -> Reply {
        let request = self.request(Method::POST, "/v1/updates", token).header("content-type", "text/csv");
        Reply::to(request.body(format!("{CSV_HEADER}{rows}"))).await
    }

    /// The first gateway's audit log.
    fn audit_log(&self) -> Vec<Value> {
        let text = fs::read_to_string(self.cluster.dir().join("data/gateway-0.audit")).unwrap();
        text.split_inclusive('\n').filter(|line| line.ends_with('\n')).map(|line| line.parse().unwrap()).collect()
    }
}

#[tokio::test]
async fn every_documented_operation_needs_its_role() {
    let guarded = Guarded::start().await;
    let (http, url) = (guarded.http(), &guarded.cluster.gateways()[0]);
    let document = Reply::to(http.get(format!("{url}/openapi.json"))).await.json();
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.len() > 10);
    for (path, operations) in paths {
        for (method, operation) in operations.as_object().unwrap() {
            let status = async |token: Option<&str>| {
                let request = http.request(method.to_uppercase().parse().unwrap(), format!("{url}{path}"));
                Reply::to(token.into_iter().fold(request, RequestBuilder::bearer_auth)).await.status
            };
            let least_role = match operation["tags"][0].as_str().unwrap() {
                "Operations" => {
                    assert_eq!(status(None).await, 200, "{path}");
                    continue;
                }
                tag => ["Reads", "Writes", "Administration"].iter().position(|known| *known == tag).unwrap(),
            };
            assert_eq!([status(None).await, status(Some("tw_guess")).await], [401, 401], "{path}");
            for (role, token) in guarded.tokens.iter().enumerate() {
                let status = status(Some(token)).await;
                assert!(status != 401 && (status == 403) == (role < least_role), "{path}, role {role}: {status}");
            }
        }
    }
}

#[tokio::test]
async fn only_an_admin_replaces_a_file_which_may_be_another_tokens_and_the_audit_log_names_it() {
    let guarded = Guarded::start().await;
    let (cluster, [_, writer, admin]) = (&guarded.cluster, &guarded.tokens);
    let authority = guarded.secrets.path().join("authority.pem");
    let import = |token, weight, more: &[&str]| {
        fs::write(cluster.dir().join("calls"), format!("src,dst,weight,time\n1,2,{weight},50\n")).unwrap();
        let access = ["--url", &cluster.gateways()[0], "--ca", authority.to_str().unwrap(), "--token", token];
        run(cluster, &[&["import", "calls"], more, &access].concat())
    };
    import(writer, 1, &[]).unwrap();
    assert!(import(writer, 2, &["--replaces=calls"]).unwrap_err().contains("needs the role admin"));
    assert!(import(admin, 2, &["--replaces=calls"]).unwrap().contains("Imported 1 rows"));
    let lines = guarded.audit_log().into_iter().filter(|line| line["action"] == "undo_import");
    let lines = Vec::from_iter(lines.map(|line| format!("{} {} {}", line["who"], line["file"], line["rows"])));
    assert_eq!(lines, [r#""Ada" "calls" 1"#]);
}

#[tokio::test]
async fn an_analyst_may_unflag_a_number_but_only_a_writer_may_forget_it() {
    let guarded = Guarded::start().await;
    let send = async |token: &str, source: &str, change| {
        guarded.client(Some(token)).write(&Batch::numbered(Source::new(source).unwrap(), 0, [change])).await
    };
    let forget = Change::Forget(tidewater_model::Forget::all(SUBSCRIBER));
    assert!(matches!(send(&guarded.analyst, "Ann", forget).await, Err(Error::Refused(it)) if it.status == 403));
    send(&guarded.analyst, "Ann", Change::Unflag(SUBSCRIBER)).await.unwrap();
    send(&guarded.tokens[1], "billing", forget).await.unwrap();
}

/// The first record that a TLS client sends.
async fn tls_greeting(client: reqwest::Client) -> Vec<u8> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    tokio::spawn(client.get(format!("https://{}", listener.local_addr().unwrap())).send());
    let (mut stream, _) = listener.accept().await.unwrap();
    let mut record = vec![0; 5];
    stream.read_exact(&mut record).await.unwrap();
    record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
    stream.read_exact(&mut record[5..]).await.unwrap();
    record
}

#[tokio::test]
async fn a_stranger_who_repeats_a_tls_greeting_is_answered_500_times_a_second_at_most() {
    let guarded = Guarded::start().await;
    let greeting = tls_greeting(guarded.http()).await;
    let gateway = guarded.cluster.gateways()[0].trim_start_matches("https://").parse().unwrap();
    let greet_often = async |_| {
        for _ in 0..100 {
            // No token is connected from this address.
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
            let mut stream = socket.connect(gateway).await.unwrap();
            stream.write_all(&greeting).await.unwrap();
            assert_eq!(stream.read_u8().await.unwrap(), HANDSHAKE_RECORD);
        }
    };
    let began = Instant::now();
    join_all((0..6).map(greet_often)).await;
    assert!(began.elapsed() > Duration::from_secs(1), "600 were answered in {:?}", began.elapsed());
}

/// The same greeting with an extension of this much padding, in records of 100 bytes.
fn padded(greeting: &[u8], padding: u16) -> Vec<u8> {
    let (header, mut message) = (&greeting[..3], greeting[5..].to_vec());
    message.extend([0, 21].into_iter().chain(padding.to_be_bytes()).chain((0..padding).map(|_| 0)));
    // The length of the extensions comes after a session's id, the ciphers and the one method of compression.
    let ciphers = 39 + usize::from(message[38]);
    let extensions = ciphers + 2 + usize::from(message[ciphers + 1]) + 2;
    for at in [2, extensions] {
        let length = u16::try_from(message.len() - at - 2).unwrap();
        message[at..at + 2].copy_from_slice(&length.to_be_bytes());
    }
    message.chunks(100).flat_map(|part| [header, &[0, part.len() as u8], part].concat()).collect()
}

#[tokio::test]
async fn a_tls_greeting_may_come_in_pieces_but_a_gateway_keeps_no_more_than_32_kib_of_one() {
    let guarded = Guarded::start().await;
    let greeting = tls_greeting(guarded.http()).await;
    for (padding, answer) in [(0, Some(HANDSHAKE_RECORD)), (25_000, Some(HANDSHAKE_RECORD)), (35_000, None)] {
        let mut stream =
            TcpStream::connect(guarded.cluster.gateways()[0].trim_start_matches("https://")).await.unwrap();
        stream.write_all(&padded(&greeting, padding)).await.ok();
        assert_eq!(stream.read_u8().await.ok(), answer, "with {padding} bytes of padding");
    }
}

#[tokio::test]
async fn unknown_clients_get_no_connection_and_a_deleted_token_stops_working() {
    let guarded = Guarded::start().await;
    let (url, token) = (&guarded.cluster.gateways()[0], &guarded.tokens[0]);
    make(guarded.secrets.path(), &["certificates", "--out", "other"]);
    let other_authority = fs::read(guarded.secrets.path().join("other/authority.pem")).unwrap();
    for (url, authorities) in [(url.clone(), Some(other_authority)), (url.replace("https", "http"), None)] {
        let credentials = Credentials { token: Some(token.clone()), authorities };
        let client = Client::with_credentials([url], &credentials).unwrap().with_patience(Duration::ZERO);
        assert!(matches!(client.status(Wanted::LATEST).await, Err(Error::Unreachable { .. })));
    }

    let file = guarded.secrets.path().join("tokens");
    let text = fs::read_to_string(&file).unwrap();
    assert!(guarded.tokens.iter().all(|token| !text.contains(token.trim_start_matches("tw_"))));
    fs::write(file.with_extension("new"), text.split_once('\n').unwrap().1).unwrap();
    fs::rename(file.with_extension("new"), file).unwrap();
    let revoked = guarded.client(Some(token));
    let refusal = tokio::time::timeout(PATIENCE, async {
        loop {
            if let Err(error) = revoked.status(Wanted::LATEST).await {
                break error;
            }
        }
    });
    assert!(refusal.await.unwrap().to_string().contains("revoked"));
    guarded.client(Some(&guarded.tokens[1])).status(Wanted::LATEST).await.unwrap();
}

#[tokio::test]
async fn tokens_share_a_connection_of_http_2_and_a_revoked_one_loses_only_its_own_streams() {
    let guarded = Guarded::start().await;
    let (http, [reader, writer, _]) = (guarded.any_http().build().unwrap(), &guarded.tokens);
    let get = |path: &str, token| http.get(format!("{}/v1/{path}", guarded.cluster.gateways()[0])).bearer_auth(token);
    let mut revoked = get("alerts?threshold=1", reader).send().await.unwrap();
    let mut kept = get("alerts?threshold=1", writer).send().await.unwrap();
    assert_eq!((revoked.version(), revoked.status().as_u16()), (reqwest::Version::HTTP_2, 200));
    let screenings = join_all((0..600).map(|id| Reply::to(get(&format!("screen/{id}?wait_ms=120000"), writer)))).await;
    assert!(screenings.iter().zip(0..).all(|(reply, id)| reply.status == 429 || reply.json()["id"] == id));

    let file = guarded.secrets.path().join("tokens");
    fs::write(file.with_extension("new"), fs::read_to_string(&file).unwrap().split_once('\n').unwrap().1).unwrap();
    fs::rename(file.with_extension("new"), file).unwrap();
    let breaking = async { while revoked.chunk().await.transpose().expect("it must not end well").is_ok() {} };
    tokio::time::timeout(PATIENCE, breaking).await.unwrap();
    assert_eq!(guarded.write(writer, "a,0,flag,7788,,,").await.status, 200);
    while !String::from_utf8_lossy(&kept.chunk().await.unwrap().unwrap()).contains("7788") {}
    assert_eq!(Reply::to(get("export/flags", writer)).await.text(), "subscriber\n7788\n");
}

#[tokio::test]
async fn a_stream_of_http_2_counts_as_a_connection_until_its_answer_has_been_read() {
    let guarded = Guarded::start().await;
    let (url, mut unread) = (format!("{}/v1/screen/7", guarded.cluster.gateways()[0]), Vec::new());
    // Ten connections have more streams than a token may, and each has room for one byte of its answer.
    for _ in 0..10 {
        let http = guarded.any_http().http2_initial_stream_window_size(1).build().unwrap();
        for _ in 0..250 {
            let answer = http.get(&url).bearer_auth(&guarded.tokens[0]).send().await.unwrap();
            if answer.status() == 429 {
                assert!(unread.len() > 2000 && answer.text().await.unwrap().contains("connections"));
                drop(unread);
                let is_answered = async || {
                    Reply::to(guarded.request(Method::GET, "/v1/screen/7", &guarded.tokens[0])).await.status == 200
                };
                return eventually("there is room again", is_answered).await;
            }
            unread.push(answer);
        }
    }
    panic!("a token has left {} answers unread", unread.len());
}

#[tokio::test]
async fn screenings_go_on_under_tls_as_their_connection_moves_to_the_fast_path_and_back() {
    let guarded = Guarded::start().await;
    let (http, url) = (guarded.http(), &guarded.cluster.gateways()[0]);
    for id in 0..100 {
        let number = if id % 10 == 9 { "anonymous".into() } else { id.to_string() };
        let reply = Reply::to(http.get(format!("{url}/v1/screen/{number}")).bearer_auth(&guarded.tokens[0])).await;
        assert!(if id % 10 == 9 { reply.status == 400 } else { reply.json()["id"] == id }, "{}", reply.text());
    }
}

#[tokio::test]
async fn without_tokens_a_gateway_answers_to_no_other_name_in_http_2_either() {
    let secrets = TempDir::new().unwrap();
    make(secrets.path(), &["certificates", "--out", "."]);
    let [certificate, key, settings] = ["gateway.pem", "gateway.key", "settings"].map(|name| secrets.path().join(name));
    fs::write(&settings, format!("[gateway]\ncertificate = {certificate:?}\nkey = {key:?}")).unwrap();
    let cluster = Cluster::start(BINARY, &["--workers", "1", "--config", settings.to_str().unwrap()]);
    let address: std::net::SocketAddr = cluster.gateways()[0].trim_start_matches("https://").parse().unwrap();
    let http =
        reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true).resolve("rebound.test", address);
    let http = http.build().unwrap();
    for (name, status) in [("127.0.0.1", 200), ("rebound.test", 403)] {
        let answer = http.get(format!("https://{name}:{}/openapi.json", address.port())).send().await.unwrap();
        assert_eq!((answer.version(), answer.status().as_u16()), (reqwest::Version::HTTP_2, status));
    }
}

#[tokio::test]
async fn only_the_audit_log_names_a_subscriber() {
    let guarded = Guarded::start().await;
    let (cluster, [reader, writer, _]) = (&guarded.cluster, &guarded.tokens);
    let authority = guarded.secrets.path().join("authority.pem");
    let command = |token, words: &[&str]| {
        let access = ["--url", &cluster.gateways()[0], "--ca", authority.to_str().unwrap(), "--token", token];
        run(cluster, &[words, &access].concat())
    };
    let number = SUBSCRIBER.to_string();
    assert!(command(reader, &["flag", &number]).unwrap_err().contains("needs the role analyst"));
    for words in [["flag", &number], ["get", &number], ["clear", &number], ["unflag", &number]] {
        command(writer, &words).unwrap();
    }
    command(writer, &["clear", &number, "--only-if", "flagged"]).unwrap();
    command(reader, &["export", "edges"]).unwrap();
    let stray = guarded.http().get(format!("{}/v1/{number}", cluster.gateways()[0])).bearer_auth(reader);
    Reply::to(stray).await.assert_refused(404, "no such path");

    let audit = cluster.dir().join("data/gateway-0.audit");
    let is_later =
        |line: &Value| ["request", "refused", "applied", "skipped"].iter().any(|action| line["action"] == *action);
    let lines = Vec::from_iter(guarded.audit_log().into_iter().filter(|line| !is_later(line)));
    let actions: Vec<_> = lines.iter().map(|line| [&line["who"], &line["action"]]).collect();
    assert_eq!(actions, [["Wil", "flag"], ["Wil", "clear"], ["Wil", "unflag"], ["Wil", "clear"], ["Rae", "export"]]);
    assert_eq!([&lines[1]["only_if"], &lines[3]["only_if"]], [&Value::Null, &"flagged".into()]);
    assert_eq!(lines[0]["subscriber"], SUBSCRIBER);
    let with = |action: &str| Vec::from_iter(guarded.audit_log().into_iter().filter(|line| line["action"] == action));
    eventually("the marks' outcomes", async || with("applied").len() == 4).await;
    assert_eq!(Vec::from_iter(with("skipped").iter().map(|line| &line["request"])), [&lines[3]["request"]]);

    let metrics = Reply::to(guarded.http().get(format!("{}/metrics", cluster.gateways()[0]))).await;
    let everything_else =
        cluster.nodes().iter().map(|node| cluster.log(&node.name)).collect::<String>() + metrics.text();
    assert!([&number, reader, writer].iter().all(|secret| !everything_else.contains(*secret)));

    fs::remove_file(&audit).unwrap();
    fs::create_dir(&audit).unwrap();
    let flag = Batch::numbered(Source::new("a").unwrap(), 0, [Change::Flag(1)]);
    let unaudited = guarded.client(Some(writer)).with_patience(Duration::ZERO).write(&flag).await;
    assert!(unaudited.unwrap_err().to_string().contains("audit log"));
    Reply::to(guarded.request(Method::GET, "/v1/suspects", reader)).await.assert_refused(503, "audit log");
    let close =
        async || guarded.client(Some(writer)).with_patience(Duration::ZERO).close(flag.sources[0].clone(), 9).await;
    assert!(close().await.unwrap_err().to_string().contains("audit log"));
    let written = guarded.write(writer, "a,1,insert,1,2,1,\na,2,expire,3,4,,").await;
    assert_eq!(written.status, 200);
    let caller = format!("/v1/subscribers/1?min_cutoff={}", written.json()["position"]);
    assert_eq!(Reply::to(guarded.request(Method::GET, &caller, reader)).await.status, 200);
    fs::remove_dir(&audit).unwrap();
    let is_counted = async || audit.exists() && guarded.audit_log().iter().any(|line| line["action"] == "expire");
    eventually("the expiry is recorded once it can be", is_counted).await;
    eventually("the ids are closed", async || close().await.is_ok()).await;
    let closing = &with("close_ids")[0];
    assert!(closing["source"] == "a" && closing["below"] == 9, "{closing}");
}

#[tokio::test]
async fn an_import_beside_a_stream_is_answered_while_the_audit_log_fails() {
    let guarded = Guarded::start().await;
    let (writer, folder) = (&guarded.tokens[1], guarded.cluster.dir());
    assert_eq!(guarded.write(writer, "a,1,insert,8,9,1,1700000000").await.status, 200);
    let audit = folder.join("data/gateway-0.audit");
    fs::remove_file(&audit).unwrap();
    fs::create_dir(&audit).unwrap();
    guarded.write(writer, "a,2,flag,8,,,").await.assert_refused(503, "audit log");
    for (time, code) in [(1_700_000_000, 1), (1_700_000_001, 0)] {
        fs::write(folder.join("calls"), format!("src,dst,time\n1,2,{time}\n")).unwrap();
        let mut command = super::imports::import_command(&guarded.cluster.gateways()[0], folder, &["calls"]);
        command.env("TIDEWATER_TOKEN", writer).env("TIDEWATER_CA", guarded.secrets.path().join("authority.pem"));
        let output = command.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(code) && said.contains("--not-streamed") == (code == 1), "{said}");
    }
}

#[tokio::test]
async fn an_audit_log_that_stalls_stops_only_what_must_be_audited() {
    let mut guarded = Guarded::start().await;
    let [reader, writer, _] = guarded.tokens.clone();
    let file = fs::File::open(guarded.cluster.dir().join("data/gateway-0.audit")).unwrap();
    file.lock_shared().unwrap();
    let ask = |path| Reply::to(guarded.request(Method::GET, path, &reader).timeout(PATIENCE));
    ask("/v1/rings").await.assert_refused(503, "audit log");
    let is_reported = async || ask("/metrics").await.text().contains("tidewater_gateway_audit_failing 1");
    eventually("the stall is reported", is_reported).await;
    // There are more of these than the gateway has threads that may block.
    let (http, url) = (guarded.http(), format!("{}/v1/rings", guarded.cluster.gateways()[0]));
    for _ in 0..600 {
        Reply::to(http.get(&url).bearer_auth(&reader)).await.assert_refused(503, "audit log");
    }
    let call = Batch::numbered(Source::new("a").unwrap(), 0, [insert(1, 2, 1, 0)]);
    let position = guarded.client(Some(&writer)).write(&call).await.unwrap();
    guarded.client(Some(&reader)).subscriber(1, Wanted::including(position)).await.unwrap();

    file.unlock().unwrap();
    eventually("it is served again", async || ask("/v1/rings").await.status == 200).await;
    guarded.cluster.supervisor().stop();
    assert!(guarded.audit_log().iter().any(|line| line["who"] == "Wil" && line["route"] == "POST /v1/updates"));
}

#[tokio::test]
async fn attempts_that_a_token_does_not_allow_are_audited() {
    let guarded = Guarded::start().await;
    assert_eq!(guarded.write(&guarded.tokens[0], "a,1,unflag,1,,,").await.status, 403);
    assert_eq!(guarded.write(&guarded.analyst, "a,1,insert,1,2,1,").await.status, 403);
    assert_eq!(guarded.write("tw_guess", "a,1,unflag,1,,,").await.status, 401);
    assert_eq!(Reply::to(guarded.request(Method::GET, "/v1/log?cutoff=1", &guarded.tokens[1])).await.status, 403);
    for (who, route, status) in [
        (Some("Rae"), "POST /v1/updates", 403),
        (Some("Ann"), "POST /v1/updates", 403),
        (None, "POST /v1/updates", 401),
        (Some("Wil"), "GET /v1/log", 403),
    ] {
        let is_it = |line: &Value| {
            line["action"] == "refused"
                && line["who"].as_str() == who
                && line["route"] == route
                && line["status"] == status
        };
        eventually(route, async || guarded.audit_log().iter().any(is_it)).await;
    }
}

#[tokio::test]
async fn the_audit_log_tells_a_mark_that_was_skipped_from_one_that_applied() {
    let guarded = Guarded::start().await;
    let closing = guarded.client(Some(&guarded.tokens[1])).close(Source::new("a").unwrap(), 5).await.unwrap();
    let rows = "a,9,insert,1,2,1,\na,4,flag,7,,,\na,5,clear,8,,,\na,5,flag,8,,,\na,6,flag,9,,,";
    assert_eq!(guarded.write(&guarded.tokens[1], rows).await.json()["position"], closing + 1);
    let lines = |action: &str| Vec::from_iter(guarded.audit_log().into_iter().filter(|line| line["action"] == action));
    eventually("the outcome", async || !lines("applied").is_empty()).await;

    let (applied, skipped) = (&lines("applied")[0], lines("skipped"));
    assert_eq!([&applied["marks"], &applied["position"]], [2, closing + 1]);
    assert_eq!(Vec::from_iter(skipped.iter().map(|line| [&line["subscriber"], &line["seq"]])), [[7, 4], [8, 5]]);
    assert!(skipped.iter().chain(&lines("flag")).all(|line| line["request"] == applied["request"]));
}

#[tokio::test]
async fn the_audit_log_keeps_a_reason_that_cannot_pass_for_another_line() {
    let guarded = Guarded::start().await;
    let authority = guarded.secrets.path().join("authority.pem");
    let access =
        ["--ca", authority.to_str().unwrap(), "--token", &guarded.analyst, "--url", &guarded.cluster.gateways()[0]];
    let mark = |words: &[&str]| run(&guarded.cluster, &[words, &access].concat());
    let forgery = r#"case 7 & "é"}{"who":"Ada","action":"clear"}\n"#;
    mark(&["flag", "8", "9", "--reason", forgery]).unwrap();
    mark(&["clear", "8", "--reason", "a taxi firm"]).unwrap();
    mark(&["unflag", "9"]).unwrap();
    for line_end in ["\n", "\r", "\u{85}", "\u{2028}", "\u{202e}", "\u{1b}[2K"] {
        assert!(mark(&["flag", "7", "--reason", &format!("a{line_end}b")]).unwrap_err().contains("one line"));
    }
    let writer = guarded.client(Some(&guarded.tokens[1]));
    for (change, reason, words) in [
        (Change::Flag(7), "x".repeat(501), "at most 500"),
        (Change::Flag(7), "a\u{2028}b".into(), "one line"),
        (insert(7, 8, 1, 0), "x".into(), "has none"),
    ] {
        let batch = Batch::numbered(Source::new("a").unwrap(), 0, [change]);
        assert!(writer.mark(&batch, &reason).await.unwrap_err().to_string().contains(words));
    }
    mark(&["evidence", "8"]).unwrap_err();
    mark(&["flag", "6"]).unwrap();
    mark(&["evidence", "6"]).unwrap();

    let lines = guarded.audit_log();
    let marks = lines.iter().filter_map(|line| Some((line["subscriber"].as_u64()?, line["reason"].as_str())));
    let expected = [(8, Some(forgery)), (9, Some(forgery)), (8, Some("a taxi firm")), (9, None), (6, None)];
    assert_eq!(Vec::from_iter(marks), expected);
    assert!(lines.iter().all(|line| line["who"] != "Ada"));
    assert!(lines.iter().any(|line| line["action"] == "evidence" && line["label"] == 6 && line["who"] == "Ann"));
}

#[tokio::test]
async fn revocation_ends_what_is_open_whatever_else_is_wrong_with_the_file() {
    let guarded = Guarded::start().await;
    let [reader, writer, _] = &guarded.tokens;
    let ask = |method, path: &str, token| Reply::to(guarded.request(method, path, token));
    let long_poll = tokio::spawn(ask(Method::GET, "/v1/status?min_cutoff=99&wait_ms=600000", reader));
    let pin = ask(Method::POST, "/v1/pins", reader).await.json()["pin"].as_str().unwrap().to_owned();
    let follow = async |token| guarded.request(Method::GET, "/v1/alerts?threshold=1", token).send().await.unwrap();
    let (feed, mut others_feed) = (follow(reader).await, follow(writer).await);

    let file = guarded.secrets.path().join("tokens");
    let text = fs::read_to_string(&file).unwrap();
    fs::write(&file, format!("a slip\n{}", text.split_once('\n').unwrap().1)).unwrap();
    assert!(tokio::time::timeout(PATIENCE, feed.bytes()).await.unwrap().is_err());
    tokio::time::timeout(PATIENCE, long_poll).await.unwrap().unwrap().assert_refused(401, "revoked");
    let pinned = format!("/v1/export/edges?pin={pin}");
    eventually("the pin goes", async || ask(Method::GET, &pinned, writer).await.status == 410).await;
    assert!(others_feed.chunk().await.unwrap().is_some());
    let ready = ask(Method::GET, "/readyz", "").await;
    assert!(ready.status == 200 && ready.text().contains("line 1"), "{}", ready.text());
    assert!(ask(Method::GET, "/metrics", "").await.text().contains("tidewater_gateway_tokens_faulty 1"));

    fs::remove_file(&file).unwrap();
    assert!(tokio::time::timeout(PATIENCE, others_feed.bytes()).await.unwrap().is_err());
    for path in ["/v1/status", "/readyz"] {
        ask(Method::GET, path, writer).await.assert_refused(503, "file of tokens");
    }
}

#[tokio::test]
async fn a_write_that_fails_on_its_way_into_the_log_says_that_its_outcome_is_unknown() {
    let guarded = Guarded::start().await;
    let [_, writer, admin] = &guarded.tokens;
    assert_eq!(guarded.write(writer, "Wil,0,flag,1,,,").await.status, 200);
    // With no seat to answer it, a write waits on its way into the log. A mark is audited just before that.
    let coordinators = guarded.cluster.coordinators();
    coordinators.iter().for_each(tidewater_harness::Node::freeze);
    let revoke = async {
        let is_audited = async || guarded.audit_log().iter().any(|line| line.to_string().contains("424242"));
        eventually("the mark's line", is_audited).await;
        let file = guarded.secrets.path().join("tokens");
        let text = fs::read_to_string(&file).unwrap();
        fs::write(&file, String::from_iter(text.split_inclusive('\n').filter(|line| !line.contains("Wil")))).unwrap();
    };
    let (reply, ()) = tokio::join!(guarded.write(writer, "Wil,1,flag,424242,,,"), revoke);
    reply.assert_refused(503, "has taken effect is unknown");

    coordinators.iter().for_each(tidewater_harness::Node::thaw);
    guarded.client(Some(admin)).status(Wanted::LATEST).await.unwrap();
    eventually("the revocation", async || guarded.write(writer, "").await.status == 401).await;
}

#[tokio::test]
async fn an_analyst_flags_but_writes_no_calls() {
    let guarded = Guarded::start().await;
    let analyst = &guarded.analyst;
    for call in ["insert,1,2,1,", "expire,1,2,,"] {
        guarded.write(analyst, &format!("Ann,1,flag,7,,,\nAnn,2,{call}")).await.assert_refused(403, "role writer");
    }
    for path in ["/v1/imports", "/v1/imports/chunks"] {
        Reply::to(guarded.request(Method::POST, path, analyst)).await.assert_refused(403, "role writer");
    }
    let authority = guarded.secrets.path().join("authority.pem");
    let access = ["--ca", authority.to_str().unwrap(), "--token", analyst];
    for words in [["flag", "8"], ["flag", "9"], ["unflag", "9"]] {
        run(&guarded.cluster, &[&words[..], &access].concat()).unwrap();
    }
    assert_eq!(guarded.client(Some(analyst)).status(Wanted::including(3)).await.unwrap().value.vertices, 1);

    // The Python client counts repeats from this list, for whoever numbers their own updates.
    assert_eq!(guarded.write(&guarded.tokens[1], "b,1,flag,7,,,").await.status, 200);
    let listed = guarded.client(Some(analyst)).sources(None, 0).await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|source| source.owner.as_deref())), [Some("Ann")]);
}

#[tokio::test]
async fn every_route_that_shows_or_changes_the_graph_is_audited() {
    let mut guarded = Guarded::start().await;
    let admin = &guarded.tokens[2];
    assert_eq!(guarded.write(admin, "a,1,insert,1,2,1,\na,2,expire,3,4,,\na,3,expire,4,5,,").await.status, 200);
    let document = Reply::to(guarded.request(Method::GET, "/openapi.json", "")).await.json();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let (method, route) = (method.to_uppercase(), format!("{} {path}", method.to_uppercase()));
            let (target, body, action) = match path.as_str() {
                _ if operation["tags"][0] == "Operations" => continue,
                "/v1/status" | "/v1/timeline" | "/v1/pins/{pin}" => continue,
                "/v1/export/{table}" => ("/v1/export/edges", "", "export"),
                "/v1/log" => ("/v1/log?cutoff=1", "", "export_log"),
                "/v1/admin/retire" => (&**path, r#"{"worker": "none", "retired": false}"#, "retire"),
                "/v1/admin/migration" => (&**path, r#"{"bytes_per_s": 1000}"#, "cap_migration"),
                _ => (&**path, "", ""),
            };
            let request = guarded.request(method.parse().unwrap(), target, admin);
            Reply::to(request.header("content-type", "application/json").body(body)).await;
            let is_it = |line: &Value| line["who"] == "Ada" && (line["route"] == *route || line["action"] == action);
            eventually(&route, async || guarded.audit_log().iter().any(is_it)).await;
        }
    }
    assert!(guarded.audit_log().iter().any(|line| line["action"] == "expire" && line["edges"] == 2));

    // Reading one subscriber after another is counted in full, in few lines, even if the gateway then stops.
    let client = guarded.client(Some(&guarded.tokens[0]));
    for id in 0..500 {
        client.subscriber(id, Wanted::LATEST).await.unwrap();
    }
    guarded.cluster.supervisor().stop();
    let counts =
        guarded.audit_log().into_iter().filter(|line| line["who"] == "Rae").map(|line| line["requests"].as_u64());
    let counts = Vec::from_iter(counts.flatten());
    assert!(counts.iter().sum::<u64>() >= 500 && counts.len() < 50, "{counts:?}");
}

#[tokio::test]
async fn without_tokens_no_web_page_is_answered_but_the_console() {
    let cluster = start(&["--workers", "1"]).await;
    let rebound = request(&cluster, Method::GET, "/v1/export/edges").header("host", "evil.example");
    Reply::to(rebound).await.assert_refused(403, "localhost");
    let from = |origin: &str| Reply::to(request(&cluster, Method::POST, "/v1/pins").header("origin", origin));
    from("https://evil.example").await.assert_refused(403, "other site");
    assert_eq!(from(&cluster.gateways()[0]).await.status, 200);
}

#[tokio::test]
async fn with_tokens_a_proxy_may_use_any_name() {
    let guarded = Guarded::start().await;
    for (method, path) in [(Method::GET, "/console/console.js"), (Method::POST, "/v1/pins")] {
        let request = guarded.request(method, path, &guarded.tokens[0]).header("host", "upstream");
        assert_eq!(Reply::to(request.header("origin", "https://fraud.example")).await.status, 200);
    }
}

#[tokio::test]
async fn every_route_refuses_a_parameter_that_it_does_not_know() {
    let cluster = start(&["--workers", "1"]).await;
    for (path, operations) in get(&cluster, "/openapi.json").await.json()["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            let request = request(&cluster, method.to_uppercase().parse().unwrap(), &format!("{path}?min_cutof=9"));
            Reply::to(request).await.assert_refused(400, "min_cutof");
        }
    }
    get(&cluster, "/v1/subscribers/1?id=2").await.assert_refused(400, "min_superstep, min_cutoff");
    get(&cluster, "/openapi.json?x").await.assert_refused(400, "takes none");
    get(&cluster, "/v1/updates?x").await.assert_refused(405, "");
    assert_eq!(Reply::to(request(&cluster, Method::HEAD, "/v1/status?min%5Fcutoff=0&")).await.status, 200);
}

#[tokio::test]
async fn every_file_is_for_its_owner_alone() {
    let mut cluster = start(&["--workers", "2", "--checkpoint-interval", "100ms"]).await;
    let position = apply(&cluster, "a", &test_vector()).await;
    run(&cluster, &["export", "edges", "--out", "edges.csv"]).unwrap();
    super::restore::await_checkpoint(&cluster, position).await;
    run(&cluster, &["backup", "--out", "calls.backup"]).unwrap();
    cluster.supervisor().stop();

    let mut paths = Vec::from(["calls.backup", "edges.csv", "data", "nodes", "logs"].map(|it| cluster.dir().join(it)));
    while let Some(path) = paths.pop() {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
        paths.extend(fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path()));
    }
}

#[tokio::test]
async fn a_source_is_its_first_writers_through_races_restarts_and_restores_until_it_is_handed_over() {
    let (mut guarded, mut restored) = tokio::join!(Guarded::start(), Guarded::start());
    let source = |number: usize| Source::new(format!("switch-{number}")).unwrap();
    // Wil goes through one gateway, and Ada through the other.
    let clients = |guarded: &Guarded| {
        [0, 1].map(|writer| {
            let token = Some(guarded.tokens[1 + writer].clone());
            let credentials = Credentials { token, authorities: Some(guarded.authority()) };
            Client::with_credentials([&guarded.cluster.gateways()[writer]], &credentials)
                .unwrap()
                .with_patience(PATIENCE)
        })
    };
    let accepted = async |guarded: &Guarded, number| {
        let writes = clients(guarded).map(async |client| {
            let outcome = client.write(&Batch::numbered(source(number), 0, [insert(1, 2, 1, 0)])).await;
            outcome.inspect_err(|error| assert!(error.to_string().contains("another token"), "{error}")).is_ok()
        });
        join_all(writes).await
    };
    let winners = join_all((0..20).map(|number| accepted(&guarded, number))).await;
    assert!(winners.iter().all(|accepted| accepted[0] != accepted[1]), "{winners:?}");

    let (loser, [_, admin]) = (usize::from(winners[0][0]), clients(&guarded));
    assert!(clients(&guarded)[loser].close(source(0), 9).await.unwrap_err().to_string().contains("another token"));
    let position = admin.hand_over(source(0), ["Wil", "Ada"][loser]).await.unwrap();
    join_all(clients(&guarded).map(async |client| client.status(Wanted::including(position)).await.unwrap())).await;
    assert_eq!(accepted(&guarded, 0).await, [loser == 0, loser == 1]);

    let [authority, settings] = ["authority.pem", "settings"].map(|name| guarded.secrets.path().join(name));
    let access = ["--ca", authority.to_str().unwrap(), "--token", &guarded.tokens[2]];
    run(
        &guarded.cluster,
        &[&["backup", "--out", "backup", "--min-cutoff", &position.to_string()], &access[..]].concat(),
    )
    .unwrap();
    let backup = guarded.cluster.dir().join("backup");
    restored.cluster.crash();
    fs::remove_dir_all(restored.cluster.dir().join("data")).unwrap();
    let its_settings = restored.secrets.path().join("settings");
    restored.cluster.resume(&["--config", its_settings.to_str().unwrap(), "--restore", backup.to_str().unwrap()]);
    guarded.cluster.crash();
    guarded.cluster.resume(&["--workers", "2", "--config", settings.to_str().unwrap()]);
    for guarded in [&guarded, &restored] {
        assert_eq!(accepted(guarded, 0).await, [loser == 0, loser == 1]);
        assert_eq!(accepted(guarded, 1).await, winners[1]);
    }
}
