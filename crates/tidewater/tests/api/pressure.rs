//! A cluster that cannot keep up says so, and no client can starve the others.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use tidewater_client::CHUNK_ROWS_MAX;
use tidewater_harness::Node;
use tidewater_model::BulkChunk;
use tidewater_protocol::control::{ControlRecord, Halt};

use super::*;

#[tokio::test]
async fn writes_are_refused_while_supersteps_lag_and_taken_again_after() {
    let cluster = start(&["--workers", "1"]).await;
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(Duration::ZERO);
    let self_calls = vec![Edge { src: 1, dst: 1, weight: 1, time: 0 }; CHUNK_ROWS_MAX];
    let (chunk, object) = BulkChunk::pack(Source::new("bulk").unwrap(), 0, &self_calls);
    let stored = client.store_chunk(&chunk, object).await.unwrap();

    cluster.node("worker-0").freeze();
    let (mut taken, began) = (0, Instant::now());
    while client.log_chunk(&stored).await.is_ok() {
        taken += 1;
        assert!(taken <= 16, "there is no end to what the gateway takes");
    }
    // Only on a very slow machine does the limit on the backlog's age come before the one on its size.
    assert!(taken == 16 || began.elapsed() > Duration::from_secs(30), "only {taken} chunks were taken");
    let refused = post_rows(&cluster, "a,1,expire,1,2,,").await;
    refused.assert_refused(429, "behind");
    assert_eq!(refused.number("retry-after"), 1);
    let ids = client.reserve(1).await.unwrap();
    client.write(&Batch::numbered(ids.source, ids.first_seq, [Change::Flag(7)])).await.unwrap();
    cluster.node("worker-0").thaw();
    client.with_patience(PATIENCE).write(&Batch::default()).await.unwrap();
}

#[tokio::test]
async fn gateways_together_take_no_more_of_an_import_than_the_workers_have_room_for() {
    const ROWS: u64 = 400_000;
    let cluster = start(&["--workers", "2", "--memory-limit", "256MiB"]).await;
    let gateways = Vec::from_iter(cluster.client().with_patience(Duration::ZERO).for_each_gateway());
    let log_chunk = async |number: u64| {
        let calls = (number * ROWS..).take(ROWS as usize).map(|row| Edge {
            src: row % 100,
            dst: row % 101,
            weight: 1,
            time: 0,
        });
        let (chunk, object) = BulkChunk::pack(Source::new("bulk").unwrap(), number * ROWS, &Vec::from_iter(calls));
        let stored = cluster.client().store_chunk(&chunk, object).await.unwrap();
        gateways[number as usize % 2].log_chunk(&stored).await
    };

    // No superstep completes meanwhile, as in an import that outruns them.
    let workers = ["worker-0", "worker-1"].map(|name| cluster.node(name));
    workers.iter().for_each(Node::freeze);
    let (mut taken, mut last) = (0, 0);
    while let Ok(position) = log_chunk(taken).await {
        (taken, last) = (taken + 1, position);
        // Each row may be a new edge, of over 200 bytes.
        assert!(taken <= 5, "the workers cannot hold what was acknowledged");
    }
    assert!(taken >= 3, "only {taken} chunks were taken");
    for number in [taken, taken + 1] {
        assert!(log_chunk(number).await.unwrap_err().to_string().contains("memory has room for"));
    }

    workers.iter().for_each(Node::thaw);
    await_position(&cluster, last).await;
    assert_eq!(log_chunk(taken).await.unwrap(), last + 1);
}

#[tokio::test]
async fn a_halted_cluster_says_why() {
    let cluster = start(&["--workers", "1"]).await;
    let control = halts::log(&cluster, "control");
    loop {
        let status = get(&cluster, "/v1/status").await.json();
        if status["halted"] == "the log has changed" {
            break;
        }
        let halt = ControlRecord::Halt {
            epoch: status["epoch"].as_u64().unwrap(),
            halt: Halt { reason: "the log has changed".into(), unreadable: None, is_shared: false },
        };
        control.append(halt.encode()).await.unwrap();
    }
    post_rows(&cluster, "a,1,flag,1,,,").await.assert_refused(503, "halted: the log has changed");
    get(&cluster, "/v1/status?min_cutoff=1000000&wait_ms=0").await.assert_refused(503, "halted: the log has changed");
    get(&cluster, "/readyz").await.assert_refused(503, "halted");
}

fn send_raw(cluster: &Cluster, bytes: &str) -> TcpStream {
    let mut stream = TcpStream::connect(cluster.gateways()[0].trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all(bytes.as_bytes()).unwrap();
    stream
}

fn status_line(stream: &mut TcpStream) -> String {
    let mut start = [0; 12];
    stream.read_exact(&mut start).unwrap();
    String::from_utf8_lossy(&start).into()
}

#[tokio::test]
async fn slow_and_huge_requests_starve_nobody_and_are_dropped() {
    let cluster = start(&["--workers", "1"]).await;
    let promise =
        |bytes: u64| format!("POST /v1/updates HTTP/1.1\r\nContent-Type: text/csv\r\nContent-Length: {bytes}\r\n\r\n");
    let hundred = |bytes: &str| Vec::from_iter((0..100).map(|_| send_raw(&cluster, bytes)));
    let mut slow_heads = hundred("GET /v1/sta");
    let mut slow_bodies = hundred(&(promise(4_000_000) + CSV_HEADER));
    let _far_future = hundred("GET /v1/export/edges?min_cutoff=999&wait_ms=600000 HTTP/1.1\r\n\r\n");
    let mut endless = send_raw(&cluster, &promise(1 << 40));
    let sent = std::iter::repeat_with(|| endless.write_all(&[b'1'; 1 << 20])).take(1000).take_while(Result::is_ok);
    assert!(sent.count() < 100, "the gateway went on reading a body that is far too large");

    let position = &post_rows(&cluster, "a,1,insert,1,2,1,0").await.json()["position"];
    assert_eq!(get(&cluster, &format!("/v1/subscribers/1?min_cutoff={position}&wait_ms=180000")).await.status, 200);
    assert_eq!(get(&cluster, "/v1/export/edges").await.status, 200);

    assert!(slow_bodies.iter_mut().all(|stream| status_line(stream) == "HTTP/1.1 408"));
    assert!(slow_heads.iter_mut().all(|stream| stream.read_to_end(&mut Vec::new()).is_ok()));
}
