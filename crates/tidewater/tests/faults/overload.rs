//! More comes in than the cluster can take.

use std::fmt::Write;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tidewater_checker::Plan;
use tidewater_client::{Client, Wanted};
use tidewater_harness::{Cluster, Node, PATIENCE, wait_for};
use tidewater_model::hash::mix;
use tidewater_model::{Batch, Change, Edge, Source};

use crate::BINARY;
use crate::fixture::{Fixture, agent, get, on_five_seats};
use crate::site::CoreShare;

const BATCH: u64 = 10_000;

#[test]
fn writes_are_taken_through_a_stall_that_outlasts_what_supersteps_may_lag() {
    let fixture = Fixture::start(&["--workers=2"]);
    let workers = ["worker-0", "worker-1"].map(|name| fixture.node(name));
    workers.iter().for_each(Node::freeze);
    fixture.endure(20);
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(32) {
        fixture.endure(20);
    }
    workers.iter().for_each(Node::thaw);
    fixture.carry_on("thawing every worker");
    assert_eq!(fixture.progress().throttled, 0);
    fixture.assert_promises_held();
}

/// So many calls, or the answer's status, `Retry-After` and detail if they are not taken.
pub fn send_calls(url: &str, seqs: Range<u64>) -> Result<u64, (u16, Option<u64>, String)> {
    let rows = seqs.map(|seq| format!("switch,{seq},insert,{},{},,\n", 1 + mix(seq) % 300, 301 + mix(!seq) % 300));
    let csv = format!("source,seq,op,src,dst,weight,time\n{}", String::from_iter(rows));
    let sending = || agent().post(format!("{url}/v1/updates")).content_type("text/csv").send(&csv).ok();
    let mut response = wait_for("an answer", sending);
    let body: serde_json::Value = serde_json::from_reader(response.body_mut().as_reader()).unwrap();
    let retry_after = response.headers().get("retry-after").map(|it| it.to_str().unwrap().parse().unwrap());
    body["position"].as_u64().ok_or_else(|| (response.status().as_u16(), retry_after, body["detail"].to_string()))
}

/// How many calls the graph has, once it shows this position.
pub fn calls_at(url: &str, position: u64) -> u64 {
    let exporting = || agent().get(format!("{url}/v1/export/edges?min_cutoff={position}")).call().ok();
    let csv = wait_for("an export", || exporting().filter(|it| it.status() == 200)?.body_mut().read_to_string().ok());
    csv.lines().skip(1).map(|row| row.split(',').nth(2).unwrap().parse::<u64>().unwrap()).sum()
}

#[test]
fn writes_get_429_while_supersteps_lag_and_are_taken_when_it_says() {
    let (_turn, settings) = (CoreShare::take(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&settings, "[coordinator]\nfailure_timeout = '1h'").unwrap();
    let config = format!("--config={}", settings.path().display());
    let cluster = Cluster::start(BINARY, &on_five_seats(&["--workers=2", &config]));
    let (url, mut sent) = (&cluster.gateways()[0], 1);
    calls_at(url, wait_for("a first write", || send_calls(url, 0..1).ok()));
    let mut send = |count| send_calls(url, sent..sent + count).inspect(|_| sent += count);

    // The workers never run at the same time, so each superstep takes several turns. This is the harm's shape, not a wait.
    let mut workers = ["worker-0", "worker-1"].map(|name| cluster.node(name));
    let (status, retry_after, detail) = wait_for("a refusal", || {
        let trickle = (0..40).try_for_each(|_| {
            workers.reverse();
            workers[0].freeze();
            workers[1].thaw();
            std::thread::sleep(Duration::from_millis(300));
            send(1).map(drop)
        });
        trickle.and_then(|()| (0..100).try_for_each(|_| send(5).map(drop))).err()
    });
    assert!(status == 429 && detail.contains("this write allows 30 s"), "{status}: {detail}");
    workers[0].thaw();
    std::thread::sleep(Duration::from_secs(retry_after.unwrap()));
    let position = send(5).unwrap();
    assert_eq!(calls_at(url, position), sent);
}

#[test]
fn full_memory_refuses_inserts_until_expiry_frees_it() {
    let mut fixture = Fixture::start_with(&["--workers=2", "--window=1h", "--memory-limit=128MiB"], |cluster| {
        fill_and_empty(cluster);
        let export_every = std::time::Duration::from_secs(3);
        Plan { subscribers: 2_000_000, rate: 50_000, export_every, ..Plan::new(cluster.gateways()) }
    });
    let url = &fixture.cluster.gateways()[0];
    wait_for("full memory", || get(&format!("{url}/v1/status")).ok().filter(|status| status["memory_full"] == true));
    let before = fixture.progress().throttled;
    wait_for("refusals", || (fixture.progress().throttled > before + 50).then_some(()));
    fixture.crash(&["--workers=3", "--window=1h"]);
    assert!(fixture.assert_promises_held().service.throttled_writes > 0);
}

#[tokio::test]
async fn downloads_of_the_log_cost_a_gateway_little_memory() {
    const RECORDS: u64 = 400;
    const DOWNLOADS: u64 = 8;
    let (_turn, cluster) = (CoreShare::take(), Cluster::start(BINARY, &on_five_seats(&["--workers=1"])));
    let [writer, reader] = [0, 1].map(|at| Client::new([&cluster.gateways()[at]]).unwrap().with_patience(PATIENCE));
    let self_calls = [Change::Insert(Edge { src: u64::MAX, dst: u64::MAX, weight: 1, time: 0 }); 4000];
    for number in 0..RECORDS {
        writer.write(&Batch::numbered(Source::new("a").unwrap(), number << 20, self_calls)).await.unwrap();
    }
    reader.status(Wanted::including(RECORDS)).await.unwrap();
    let peak_mebibytes = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.node("gateway-1").pid)).unwrap();
        let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        kibibytes.unwrap().trim().parse::<u64>().unwrap() >> 10
    };

    // Each is read to its end in turn, while the others wait with all that the gateway has read ahead.
    let before = peak_mebibytes();
    for mut log in try_join_all((0..DOWNLOADS).map(|_| reader.log(RECORDS))).await.unwrap() {
        while log.next_entry().await.unwrap().is_some() {}
    }
    let each = (peak_mebibytes() - before) / DOWNLOADS;
    println!("each took {each} MiB");
    assert!(each < 20);
}

/// The checker's writers never give up on an insert, so they cannot show that expiries get past one.
fn fill_and_empty(cluster: &Cluster) {
    let url = &cluster.gateways()[0];
    let send = |op: &str, batch: u64| {
        let mut csv = String::from("source,seq,op,src,dst,weight,time\n");
        for seq in batch * BATCH..(batch + 1) * BATCH {
            writeln!(csv, "{op},{seq},{op},{},{},,", 2 * seq + 1, 2 * seq + 2).unwrap();
        }
        wait_for("an answer", || {
            let mut response = agent().post(format!("{url}/v1/updates")).content_type("text/csv").send(&csv).ok()?;
            let body: serde_json::Value = serde_json::from_reader(response.body_mut().as_reader()).ok()?;
            match response.status().as_u16() {
                200 => Some(Some(body["position"].as_u64().unwrap())),
                429 if body["detail"].as_str().unwrap().contains("memory") => Some(None),
                _ => None,
            }
        })
    };
    let edges_at = |position: u64| {
        let status = wait_for("a superstep", || get(&format!("{url}/v1/status?min_cutoff={position}")).ok());
        status["edges"].as_u64().unwrap()
    };
    let pids = || ["worker-0", "worker-1"].map(|name| cluster.node(name).pid);

    let (first_pids, mut batches) = (pids(), 0);
    while let Some(position) = send("insert", batches) {
        batches += 1;
        assert_eq!(edges_at(position), batches * BATCH);
        assert!(batches < 1000, "ten million edges cannot fit in that memory");
    }
    assert!(batches > 0, "an empty cluster is already full");
    assert_eq!(pids(), first_pids, "a worker died instead of refusing");

    let killed = cluster.node("worker-1");
    killed.kill();
    cluster.successor(&killed);
    let second_pids = pids();
    for batch in 0..batches {
        let position = send("expire", batch).expect("an expiry was refused");
        assert_eq!(edges_at(position), (batches - batch - 1) * BATCH);
    }
    let position = wait_for("inserts to be taken again", || send("insert", batches));
    assert_eq!(edges_at(position), BATCH);
    assert_eq!(pids(), second_pids, "a worker died while it was full");
}
