//! A connection that brings many screenings is served by other code, which its client must not be able to tell.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use tidewater_gateway::Role;

use super::admission::Site;
use super::*;

const FLAGGED: u64 = 447_400_123_456;

/// A connection to the first gateway.
struct Line(BufReader<TcpStream>);

/// The lines of its head, sorted, and its body. What changes with time is left out.
#[derive(Debug, PartialEq)]
struct Answer(Vec<String>, String);

impl Line {
    fn open(cluster: &Cluster) -> Self {
        let socket = TcpStream::connect(cluster.gateways()[0].trim_start_matches("http://")).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).and(socket.set_nodelay(true)).unwrap();
        Self(BufReader::new(socket))
    }

    /// It has been answered often enough to be on the fast path.
    fn warm(cluster: &Cluster, headers: &str) -> Self {
        let mut line = Self::open(cluster);
        (0..10).for_each(|_| assert_eq!(line.ask(&asking("screen/7", headers)).status(), 200));
        line
    }

    fn send(&mut self, bytes: &str) {
        self.0.get_mut().write_all(bytes.as_bytes()).unwrap();
    }

    fn ask(&mut self, request: &str) -> Answer {
        self.send(request);
        self.receive()
    }

    fn receive(&mut self) -> Answer {
        let mut head = Vec::from_iter((&mut self.0).lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("Content-Length: ")).unwrap();
        let mut body = vec![0; length.parse().unwrap()];
        self.0.read_exact(&mut body).unwrap();
        let mut body: Value = serde_json::from_slice(&body).unwrap();
        for (field, header) in [("superstep", "Tidewater-Superstep"), ("cutoff", "Tidewater-Cutoff")] {
            let value = body.as_object_mut().unwrap().remove(field);
            assert!(value.is_none_or(|value| head.contains(&format!("{header}: {value}"))), "{head:?}");
        }
        for line in &mut head {
            let changing = ["Date", "Content-Length", "Tidewater-Superstep", "Tidewater-Cutoff"];
            if let Some(name) = changing.into_iter().find(|name| line.starts_with(name)) {
                line.truncate(name.len());
            }
        }
        head[1..].sort();
        Answer(head, body.to_string())
    }
}

impl Answer {
    fn status(&self) -> u16 {
        self.0[0].split(' ').nth(1).unwrap().parse().unwrap()
    }
}

fn asking(path: &str, headers: &str) -> String {
    format!("GET /v1/{path} HTTP/1.1\r\n{headers}\r\n")
}

fn assert_fast_path_was_used(cluster: &Cluster) {
    let threads = std::fs::read_dir(format!("/proc/{}/task", cluster.node("gateway-0").pid)).unwrap();
    let mut names = threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("comm")).ok());
    assert!(names.any(|name| name == "screening\n"));
}

#[tokio::test]
async fn whatever_follows_many_screenings_is_answered_as_on_a_new_connection() {
    const HOST: &str = "Host: localhost\r\n";
    let cluster = start(&["--workers", "1", "--region", "GB", "--programs", "fraud,wcc,suspicion"]).await;
    apply(&cluster, "calls", &[Change::Flag(FLAGGED), insert(FLAGGED, 7, 3, 70)]).await;
    let numbers = [
        "7",
        "8",
        "id:7",
        "07400123456",
        "+447400123456",
        "%2B447400123456",
        "%2b44%207400123456",
        "anonymous",
        "id:",
        "+",
        "7/x",
        &"9".repeat(200),
    ];
    let queries = [
        "min_superstep=0",
        "min_superstep=1&min_cutoff=1&wait_ms=9000",
        "min_cutoff=999999&wait_ms=1",
        "min_superstep=",
        "min_cutof=1",
        "wait_ms=1&wait_ms=2",
        "wait_ms=600001",
        "program=fraud",
        "program=suspicion",
        "program=wcc",
        "program=no%20such",
        "",
    ];
    let headers = [
        "Host: evil.example\r\n".into(),
        format!("{HOST}Origin: https://evil.example\r\n"),
        format!("{HOST}X-Request-Id: 5\r\n"),
        format!("{HOST}Tidewater-Cluster: x\r\n"),
        format!("{HOST}Tidewater-Write: 1-0\r\n"),
    ];
    let hidden = asking("screen/9", HOST);
    let mut requests = Vec::from_iter(numbers.map(|number| asking(&format!("screen/{number}"), HOST)));
    requests.extend(queries.map(|query| asking(&format!("screen/7?{query}"), HOST)));
    requests.extend(headers.map(|headers| asking("screen/7", &headers)));
    requests.push(asking("screen/7", &format!("{HOST}Content-Length: {}\r\n", hidden.len())) + &hidden);
    requests.extend([asking("subscribers/7", HOST), asking("screen/7", HOST).replace("GET", "DELETE")]);
    let expected = Vec::from_iter(requests.iter().map(|request| Line::open(&cluster).ask(request)));
    let statuses = std::collections::BTreeSet::from_iter(expected.iter().map(Answer::status));
    assert!(statuses.is_superset(&[200, 400, 403, 404, 405, 409, 503].into()), "{statuses:?}");

    for (request, expected) in requests.iter().zip(&expected) {
        let mut line = Line::warm(&cluster, HOST);
        assert_eq!(&line.ask(request), expected, "{request}");
        // The same comes behind a screening, and in two parts.
        let (mut line, (first, rest)) = (Line::warm(&cluster, HOST), request.split_at(request.len() / 2));
        assert_eq!(line.ask(&(requests[0].clone() + first)), Line::open(&cluster).ask(&requests[0]));
        assert_eq!(&line.ask(rest), expected, "{request}");
    }
    assert_fast_path_was_used(&cluster);

    // A client that sends far ahead, and reads late, gets every answer once and in order, wherever its connection is.
    let order = Vec::from_iter((0..20_000).map(|turn| if turn % 500 == 0 { 7 } else { turn % 6 }));
    let (mut line, all) = (Line::warm(&cluster, HOST), String::from_iter(order.iter().map(|&it| &*requests[it])));
    let mut sender = line.0.get_ref().try_clone().unwrap();
    let sending = std::thread::spawn(move || sender.write_all(all.as_bytes()).unwrap());
    order.iter().for_each(|&number| assert_eq!(line.receive(), expected[number]));
    sending.join().unwrap();
}

#[tokio::test]
async fn each_screening_needs_its_token_and_is_counted() {
    let site = Site::start(&["--workers", "1"]).await;
    let [reader, monitor] =
        [Role::Reader, Role::Monitor].map(|it| format!("Authorization: Bearer {}\r\n", site.token(it)));
    for (headers, status) in [("", 401), (&monitor, 403), (&reader.replace("tw_", "tx_"), 401)] {
        assert_eq!(Line::warm(&site.cluster, &reader).ask(&asking("screen/7", headers)).status(), status);
    }
    assert_fast_path_was_used(&site.cluster);
    let metrics =
        Reply::to(request(&site.cluster, Method::GET, "/metrics").bearer_auth(site.token(Role::Monitor))).await;
    assert!(metrics.text().contains("request_seconds_count{route=\"/v1/screen/{id}\",status=\"200\"} 30\n"));
    let audited = || {
        let text = std::fs::read_to_string(site.cluster.dir().join("data/gateway-0.audit")).unwrap();
        let lines = text.lines().filter_map(|line| line.parse::<Value>().ok());
        let own = lines.filter(|line| line["who"] == "reader" && line["route"] == "GET /v1/screen/{id}");
        own.map(|line| line["requests"].as_u64().unwrap()).sum::<u64>()
    };
    eventually("all are in the audit file", async || audited() >= 30).await;
    assert_eq!(audited(), 30);

    // Clients that have hung up leave their places among the waiting reads.
    let early = asking("screen/7?min_superstep=999999999&wait_ms=600000", &reader);
    let mut waiting = Vec::from_iter((0..257).map(|_| Line::warm(&site.cluster, &reader)));
    waiting.iter_mut().for_each(|line| line.send(&early));
    waiting.iter().for_each(|line| line.0.get_ref().set_nonblocking(true).unwrap());
    eventually("one too many is refused", async || waiting.iter().any(|line| line.0.get_ref().peek(&mut [0]).is_ok()))
        .await;
    let probe = || Line::warm(&site.cluster, &reader).ask(&early.replace("600000", "0")).status();
    assert_eq!(probe(), 429);
    drop(waiting);
    eventually("there is room", async || probe() == 503).await;

    let mut line = Line::warm(&site.cluster, &reader);
    site.revoke_all();
    assert_eq!(line.0.fill_buf().unwrap(), b"");
}
