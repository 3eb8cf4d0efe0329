//! A few calls with wrong dates never empty a windowed graph.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use tidewater_client::Status;
use tidewater_model::BulkChunk;

use super::*;

const DAY: u32 = 86_400;
const OPTIONS: [&str; 4] = ["--workers=2", "--window=7d", "--trim-after=10ms", "--checkpoint-interval=100ms"];

fn now() -> u32 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as u32
}

fn calls(callers: Range<u64>, time: u32) -> Vec<Change> {
    callers.map(|src| insert(src, src + 1, 1, time)).collect()
}

async fn status(cluster: &Cluster) -> Status {
    cluster.client().status(Wanted::LATEST).await.unwrap().value
}

/// Waits until only checkpoints tell what has been logged so far. That is so once a later chunk has been collected.
async fn await_trim(cluster: &Cluster, name: &str) {
    import(cluster, name, &[Edge { src: 0, dst: 0, weight: 1, time: 0 }]).await;
    let store = cluster.dir().join("data/store");
    let mut round = 0;
    eventually("the log to be trimmed", async || {
        round += 1;
        outgrow_base(cluster, &format!("{name}-{round}")).await;
        !restore::files(&store).iter().any(|file| file.to_str().unwrap().contains("/imports/"))
    })
    .await;
}

/// Changes more than a base of the graph holds, and leaves the graph as it was.
async fn outgrow_base(cluster: &Cluster, source: &str) {
    let marks = (10_000..14_000).flat_map(|id| [Change::Flag(id), Change::Unflag(id)]);
    restore::await_checkpoint(cluster, apply(cluster, source, &Vec::from_iter(marks)).await).await;
}

#[tokio::test]
async fn a_live_call_during_a_replay_waits_in_plain_sight_and_through_a_crash_until_the_time_is_confirmed() {
    let mut cluster = start(&OPTIONS).await;
    let then = now() - 30 * DAY;
    apply(&cluster, "archive-1", &calls(0..1000, then)).await;
    let live = post_rows(&cluster, "switch,1,insert,5000,5001,1,").await.json();
    assert_eq!(live["early"], 1);
    apply(&cluster, "archive-2", &calls(1000..2000, then + 60)).await;
    assert!(get(&cluster, "/metrics").await.text().contains("tidewater_waiting_calls 1.0\n"));
    assert!(run(&cluster, &["status"]).unwrap().contains("WAITING: 1 call"));

    await_trim(&cluster, "trim").await;
    cluster.crash();
    cluster.resume(&OPTIONS);
    assert_eq!(edges(&cluster).await.len(), 2000);
    assert_eq!(status(&cluster).await.waiting_calls.map(|calls| calls.count), Some(1));

    eventually("the clocks to be read", async || run(&cluster, &["confirm-time"]).is_ok()).await;
    assert_eq!(Vec::from_iter(edges(&cluster).await.iter().map(|edge| edge[0])), [5000]);
    assert_eq!(status(&cluster).await.waiting_calls, None);
    let verdict = run(&cluster, &["verify"]).unwrap();
    assert!(verdict.contains("is exact") && verdict.contains("taken on trust"), "{verdict}");
}

#[tokio::test]
async fn a_stream_that_has_been_at_the_present_needs_no_evidence() {
    let cluster = start(&["--workers=1", "--window=7s"]).await;
    apply(&cluster, "a", &calls(0..1000, now() - 20)).await;
    let live = post_rows(&cluster, "b,1,insert,5000,5001,1,").await.json();
    assert_eq!((live.get("early"), edges(&cluster).await.len()), (None, 1));
}

#[tokio::test]
async fn the_graph_from_before_a_leap_can_be_restored_although_the_log_is_trimmed() {
    let cluster = start(&OPTIONS).await;
    apply(&cluster, "archive", &calls(0..1000, now() - 30 * DAY)).await;
    await_trim(&cluster, "trim").await;
    let before = edges(&cluster).await;
    let leap = apply(&cluster, "wrong", &calls(5000..5200, now())).await;
    // These make more bases than a replica keeps.
    for round in 0..12 {
        outgrow_base(&cluster, &format!("more-{round}")).await;
    }
    assert_eq!(status(&cluster).await.position_before_leap, Some(leap - 1));
    run(&cluster, &["backup", "--out", "backup", "--up-to", &(leap - 1).to_string()]).unwrap();
    assert_eq!(edges(&start_restored(&cluster, "backup", &["--workers=1"]).await).await, before);

    run(&cluster, &["confirm-time"]).unwrap();
    eventually("the hold to end", async || status(&cluster).await.position_before_leap.is_none()).await;
}

/// Logs these calls as a chunk, and gives its position.
async fn import(cluster: &Cluster, name: &str, calls: &[Edge]) -> u64 {
    let ((chunk, object), client) = (BulkChunk::pack(Source::new(name).unwrap(), 0, calls), cluster.client());
    client.log_chunk(&client.store_chunk(&chunk, object).await.unwrap()).await.unwrap()
}

#[tokio::test]
async fn the_log_is_trimmed_past_two_leaps_and_both_ways_back_stay_until_the_time_is_confirmed() {
    let cluster = start(&OPTIONS).await;
    let (client, mut time, mut ways) = (cluster.client(), now() - 100 * DAY, Vec::new());
    for (round, days) in [1, 20].into_iter().enumerate() {
        // The status names a second leap if the stream before it has lasted a window, and outweighs the first graph.
        for step in 0..days {
            time += DAY / 2;
            apply(&cluster, &format!("calls-{round}-{step}"), &calls(step * 500..(step + 1) * 500, time)).await;
        }
        // So the oldest checkpoint that is held comes before the chunk.
        for base in 0..3 {
            outgrow_base(&cluster, &format!("base-{round}-{base}")).await;
        }
        let chunk =
            import(&cluster, &format!("chunk-{round}"), &[Edge { src: 50_000, dst: 50_001, weight: 1, time }]).await;
        client.status(Wanted::including(chunk)).await.unwrap();
        let graph = edges(&cluster).await;
        time += 30 * DAY;
        let leap = apply(&cluster, &format!("wrong-{round}"), &calls(60_000..62_000, time)).await;
        await_trim(&cluster, &format!("trim-{round}")).await;
        assert_eq!(status(&cluster).await.position_before_leap, Some(leap - 1));
        ways.push((chunk, leap - 1, graph));
    }
    run(&cluster, &["verify"]).unwrap();
    for (chunk, last, graph) in ways {
        // A checkpoint may have come just before the leap, and the backup would then read no record.
        let entry = client.log_after(chunk - 1, last).await.unwrap().next_entry().await.unwrap().unwrap();
        assert!(entry.object.is_some(), "the chunk at {chunk} is gone");
        let backup = format!("backup-{last}");
        run(&cluster, &["backup", "--out", &backup, "--up-to", &last.to_string()]).unwrap();
        assert_eq!(edges(&start_restored(&cluster, &backup, &["--workers=1"]).await).await, graph);
    }

    run(&cluster, &["confirm-time"]).unwrap();
    let is_copy = |file: &std::path::PathBuf| file.to_str().unwrap().contains("/before-leaps/");
    let store = cluster.dir().join("data/store");
    eventually("the copies to be collected", async || !restore::files(&store).iter().any(is_copy)).await;
}
