//! A cluster that trims its log: what it deletes, and that it can still be verified.

use std::fs;

use rustix::fs::{CWD, RenameFlags};
use tidewater_model::{Attributed, BulkChunk, Record};

use super::restore::{await_checkpoint, files};
use super::*;

/// Calls are spread over the window, so that parts of a checkpoint's edges end after it. Each batch is half repeats.
fn batch(number: u64) -> Batch {
    let change = |seq: u64| match seq % 50 {
        0 => Change::Flag(seq % 43),
        1 => Change::Clear(seq % 43),
        _ => insert(seq % 13, 20 + seq % 17, 1 + seq as u32 % 3, (seq / 20) as u32),
    };
    Batch::numbered(Source::new("switch").unwrap(), number * 20, (number * 20..number * 20 + 40).map(change))
}

#[tokio::test]
async fn old_imports_are_collected_and_what_is_left_is_enough_to_verify_and_to_recover() {
    let options = ["--workers=2", "--window=140s", "--trim-after=10ms", "--checkpoint-interval=100ms"];
    let mut cluster = start(&options).await;
    let client = cluster.client();
    client.for_feed().close(Source::new("kafka:calls:0:lost").unwrap(), 0).await.unwrap();
    fs::write(cluster.dir().join("calls"), "src,dst,weight,time\n900,901,3,0\n").unwrap();
    run(&cluster, &["import", "--bulk", "calls"]).unwrap();
    let (chunk, object) = BulkChunk::pack(Source::new("unlogged").unwrap(), 0, &[]);
    let unlogged = client.store_chunk(&chunk, object).await.unwrap();
    let store = cluster.dir().join("data/store");
    let chunks = || files(&store).iter().filter(|file| file.to_str().unwrap().contains("/imports/")).count();
    assert_eq!(chunks(), 2);

    let mut sent = 0;
    eventually("the chunks to be collected", async || {
        client.write_with(&batch(sent), counting()).await.unwrap();
        sent += 1;
        chunks() == 0
    })
    .await;
    assert!(client.log_chunk(&unlogged).await.unwrap_err().to_string().contains("store it first"));
    // Only checkpoints still tell of the feed that this record yields to.
    let late = Batch::numbered(Source::new("kafka:calls:0").unwrap(), 0, [insert(904, 905, 1, sent as u32)]);
    let late = Attributed { yields_to_feeds: true, ..Record::Batch(late).into() };
    await_position(&cluster, super::halts::log(&cluster, "updates").append(late.encode()).await.unwrap()).await;
    let verdict = run(&cluster, &["verify"]).unwrap();
    assert!(verdict.contains("is exact") && verdict.contains("taken on trust"), "{verdict}");

    fs::write(cluster.dir().join("later"), format!("src,dst,weight,time\n902,903,3,{sent}\n")).unwrap();
    run(&cluster, &["import", "--bulk", "--not-streamed", "later"]).unwrap();
    let expected = edges(&cluster).await;
    cluster.crash();
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await, expected);
}

#[tokio::test]
async fn a_request_to_trim_what_the_control_log_has_not_given_up_trims_nothing() {
    let cluster = start(&["--workers=1"]).await;
    apply(&cluster, "a", &test_vector()).await;
    let refusals = ["updates", "control"].map(async |name| {
        let log = super::halts::log(&cluster, name);
        log.trim_before(log.end_hint().await.unwrap()).await.is_err()
    });
    assert_eq!(futures::future::join_all(refusals).await, [true; 2]);
}

/// Writes until the log no longer has this position.
pub async fn trim_past(cluster: &Cluster, position: Position) {
    // The local log is trimmed a file at a time, and these repeats fill one.
    let expire = Change::Expire { src: 1 << 63, dst: (1 << 63) + 1 };
    let filler = Batch::numbered(Source::new("filler").unwrap(), 1 << 63, vec![expire; BATCH_UPDATES_MAX]);
    let mut calls = 10;
    eventually("the log to be trimmed", async || {
        for _ in 0..8 {
            cluster.client().write(&filler).await.unwrap();
        }
        calls += 1;
        apply(cluster, &format!("call-{calls}"), &[insert(calls, calls + 1, 1, 1)]).await;
        get(cluster, &format!("/v1/log?after={}&cutoff={position}", position - 1)).await.status == 410
    })
    .await;
}

#[tokio::test]
async fn a_gateway_that_starts_on_a_trimmed_log_while_no_worker_answers_takes_writes_and_knows_the_used_ids() {
    let cluster = start(&["--workers=1", "--trim-after=10ms", "--checkpoint-interval=100ms"]).await;
    trim_past(&cluster, apply(&cluster, "first", &[insert(1, 2, 1, 1)]).await).await;
    cluster.node("worker-0").freeze();
    let gateway = cluster.node("gateway-0");
    gateway.kill();
    cluster.successor(&gateway);
    let batch = Batch::numbered(Source::new("first").unwrap(), 0, [Change::Expire { src: 1, dst: 2 }; 3]);
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(PATIENCE);
    assert_eq!(client.write_with(&batch, counting()).await.unwrap().repeats, 1);
}

/// Until the original is back, a copy of the store is a store that has been moved for good. So the log is trimmed into it.
#[tokio::test]
async fn a_store_that_goes_back_after_a_trim_halts_the_cluster_and_the_newer_one_brings_everything_back() {
    let options = ["--workers=2", "--placement=hash", "--trim-after=10ms", "--checkpoint-interval=100ms"];
    let mut cluster = start(&options).await;
    let [store, original, copy] = ["data/store", "original", "copy"].map(|name| cluster.dir().join(name));
    await_checkpoint(&cluster, apply(&cluster, "first", &[insert(1, 2, 1, 1)]).await).await;
    cluster.crash();
    assert!(Command::new("cp").arg("-r").args([&store, &original]).status().unwrap().success());
    cluster.resume(&options);
    let position = apply(&cluster, "second", &[insert(3, 4, 1, 1)]).await;
    trim_past(&cluster, position).await;
    let expected = edges(&cluster).await;
    cluster.crash();
    fs::rename(&store, &copy).and_then(|()| fs::rename(&original, &store)).unwrap();
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();

    cluster.resume(&options);
    eventually("the cluster to halt", async || get(&cluster, "/readyz").await.text().contains("halted")).await;
    get(&cluster, "/v1/subscribers/1?wait_ms=0").await.assert_refused(503, "gone back to an older copy");
    cluster.crash();
    fs::rename(&store, &original).and_then(|()| fs::rename(&copy, &store)).unwrap();
    cluster.resume(&options);
    eventually("the cluster to run", async || get(&cluster, "/v1/subscribers/1").await.status == 200).await;
    assert_eq!(edges(&cluster).await, expected);
}

#[tokio::test]
async fn a_refill_from_a_trimmed_log_needs_no_store() {
    lose_a_disk_while_the_store_is_out(true).await;
}

/// Without repairs no worker has a copy of another's share, so the store has the only one.
#[tokio::test]
#[should_panic(expected = "results wait for the store")]
async fn open_bug_a_recovery_from_a_trimmed_log_waits_for_all_of_an_outage_of_the_store() {
    lose_a_disk_while_the_store_is_out(false).await;
}

async fn lose_a_disk_while_the_store_is_out(has_repairs: bool) {
    let repairs = format!("--repairs={has_repairs}");
    let cluster =
        start(&["--workers=2", "--placement=hash", "--trim-after=10ms", "--checkpoint-interval=100ms", &repairs]).await;
    trim_past(&cluster, apply(&cluster, "first", &test_vector()).await).await;
    let protected = async || cluster.client().status(Wanted::LATEST).await.unwrap().value.repairs.protected_workers;
    eventually("both workers to be protected", async || !has_repairs || protected().await == 2).await;
    // Nothing can be read under a file.
    let (checkpoints, aside) = (cluster.dir().join("data/store/checkpoints"), cluster.dir().join("aside"));
    fs::write(&aside, "").unwrap();
    let swap = || rustix::fs::renameat_with(CWD, &checkpoints, CWD, &aside, RenameFlags::EXCHANGE).unwrap();
    swap();
    cluster.node("worker-1").wipe();
    let flag = Batch::numbered(Source::new("second").unwrap(), 0, [Change::Flag(2)]);
    let position = cluster.client().write(&flag).await.unwrap();
    let shown = tokio::time::timeout(Duration::from_secs(20), await_position(&cluster, position)).await;
    swap();
    await_position(&cluster, position).await;
    shown.expect("results wait for the store");
}
