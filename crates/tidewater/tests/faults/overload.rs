//! More comes in than the cluster can take.

use std::fmt::Write;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tidewater_checker::Plan;
use tidewater_client::{Client, Wanted};
use tidewater_harness::{Cluster, Node, PATIENCE, wait_for};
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
