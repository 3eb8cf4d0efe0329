//! Whose figures decide whether there is room for a write, and what a refusal may do.

use std::time::{Duration, Instant};

use super::memory::strangers;
use super::*;

const TIME: u32 = 1_700_000_000;

fn impatient(cluster: &Cluster) -> Client {
    Client::new(&cluster.gateways()[..1]).unwrap().with_patience(Duration::ZERO)
}

/// Sends calls until a refusal has these words. Returns the number of the next batch, and the last position.
async fn send_until(cluster: &Cluster, words: &str, batches: std::ops::Range<u64>) -> (u64, Position) {
    let (client, began, mut batch, mut position) = (impatient(cluster), Instant::now(), batches.start, 0);
    loop {
        match client.write(&strangers(batch, TIME)).await {
            Ok(logged) => (batch, position) = (batch + 1, logged),
            Err(refusal) if refusal.to_string().contains(words) => return (batch, position),
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
        assert!(batches.contains(&batch) && began.elapsed() < PATIENCE, "{batch} batches were taken");
    }
}

#[tokio::test]
async fn refusals_during_an_outage_do_not_move_the_window_of_a_cluster_that_has_room() {
    let cluster = start(&["--workers=1", "--window=700s", "--memory-limit=256MiB"]).await;
    apply(&cluster, "first", &[insert(1, 2, 1, TIME)]).await;
    cluster.node("worker-0").freeze();
    let (batch, _) = send_until(&cluster, "memory_limit", 0..300).await;
    let is_out = async || get(&cluster, "/readyz").await.status != 200;
    eventually("the gateway to notice the outage", is_out).await;
    // The window of a full cluster would move by a second at each of these.
    for _ in 0..3 {
        impatient(&cluster).write(&strangers(batch, TIME)).await.unwrap_err();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    cluster.node("worker-0").thaw();
    let position = apply(&cluster, "last", &[Change::Unflag(1)]).await;
    assert_eq!(cluster.client().status(Wanted::including(position)).await.unwrap().value.stream_time, TIME);
}

#[tokio::test]
async fn a_shadow_with_more_room_lets_in_no_more_than_the_serving_replica_can_hold() {
    let size = ["--workers=1", "--replicas=2", "--memory-limit=128MiB", "--threads=1"];
    let cluster = start(&[&size[..], &["--programs=degrees,pagerank,cdlp,wcc,kcore"]].concat()).await;
    let drops = ["--drop=pagerank", "--drop=cdlp", "--drop=wcc", "--drop=kcore"];
    run(&cluster, &[&["shadow", "start"], &drops[..]].concat()).unwrap();
    let (_, position) = send_until(&cluster, "memory is full", 0..300).await;
    assert!(!cluster.log("worker-0").contains("out of memory") && !cluster.log("worker-1").contains("out of memory"));
    assert!(cluster.client().status(Wanted::including(position)).await.unwrap().value.memory_full);
}

#[tokio::test]
async fn a_gateway_that_starts_amid_a_superstep_that_cannot_end_keeps_to_the_limit() {
    let cluster = start(&["--workers=2", "--memory-limit=128MiB", "--threads=1"]).await;
    let position = apply(&cluster, "first", &[insert(1, 2, 1, TIME)]).await;
    let status = cluster.client().status_by_worker(Wanted::including(position)).await.unwrap().value;
    let (follower, gateway) = (cluster.node(&status.workers[1].name), cluster.node("gateway-0"));
    follower.freeze();
    let client = impatient(&cluster).with_patience(PATIENCE);
    client.write(&strangers(0, TIME)).await.unwrap();
    gateway.kill();
    cluster.successor(&gateway);
    client.write(&strangers(1, TIME)).await.unwrap();
    let (_, position) = send_until(&cluster, "room", 2..100).await;
    follower.thaw();
    cluster.client().status(Wanted::including(position)).await.unwrap();
}
