//! After a loss or a restore, a feed and its letters bring each call back once.

use tidewater_model::{BulkChunk, Record};

use super::remedies::{assert_each_once, closed_below, run_printed};
use super::stops::{MAPPING, assert_stops};
use super::*;
use crate::gate::Gate;
use crate::halts::{await_halt, log};

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_the_cluster_has_lost_come_back_once() {
    let kafka = Kafka::start();
    in_parallel(0..7, async |scene| match scene {
        0 => after_a_skip(&kafka).await,
        1 => from_the_letters_of_records_that_were_deleted_before_the_first(&kafka).await,
        2 => though_a_new_source_reads_the_records_of_recovered_letters(&kafka).await,
        3 => though_letters_are_recovered_while_a_new_source_is_behind_them(&kafka, "behind", "").await,
        4 => though_letters_are_recovered_while_a_new_source_is_behind_them(&kafka, "twice", MAPPING).await,
        5 => after_a_return_to_a_copy_that_lacks_only_the_last_batch(&kafka).await,
        _ => though_two_feeds_set_each_others_calls_aside(&kafka).await,
    });
}

/// A feed of a topic, once it has begun. On a starved machine that alone can take most of one wait's patience.
fn following(kafka: &Kafka, cluster: &Cluster, topic_and_options: &str) -> Process {
    let feed = kafka.feed(cluster, &format!("calls --topic {topic_and_options}"));
    wait_for("the feed to begin", || feed.output().contains("following").then_some(()));
    feed
}

/// The test itself logs a record that cannot be read in the place of five calls, and then the feed's mark of them.
async fn after_a_skip(kafka: &Kafka) {
    kafka.create("skipped", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed = || following(kafka, &cluster, &format!("skipped {MAPPING}"));
    let (mut first, mark) = (feed(), "kafka:skipped:0:read");
    kafka.send_to("skipped", 0, ["junk".into()].into_iter().chain(calls(0..2))).await;
    eventually("a round", async || closed_below(&cluster, mark).await == Some(3)).await;
    assert!(first.stop().success());

    kafka.send_to("skipped", 0, calls(2..9)).await;
    let (missing, _) = BulkChunk::pack(Source::new("gone").unwrap(), 0, &[Edge { src: 1, dst: 2, weight: 1, time: 1 }]);
    let mut damaged = Record::Batch(Batch::default()).encode().to_vec();
    *damaged.last_mut().unwrap() ^= 1;
    for (record, may_be_the_feeds) in [(Record::Bulk(missing).encode(), false), (damaged.into(), true)] {
        let lost = log(&cluster, "updates").append(record).await.unwrap();
        await_halt(&cluster, lost).await;
        eventually("the skip", async || run(&cluster, &["skip", &lost.to_string(), "--accept-loss"]).is_ok()).await;
        let sources = cluster.client().sources(None, lost).await.unwrap();
        assert_eq!(sources.iter().any(|it| it.read_again.is_some()), may_be_the_feeds);
    }
    for mark in ["kafka:skipped:0:skip", mark] {
        cluster.client().for_feed().close(Source::new(mark).unwrap(), 8).await.unwrap();
    }
    let _second = feed();
    assert_each_once(&cluster, 9).await;
}

/// Records that are calls by the default mapping, and letters by [`MAPPING`].
fn other_calls(callers: Range<u64>) -> impl Iterator<Item = String> {
    callers.map(|src| json!({"src": src, "dst": 0}).to_string())
}

fn recover(kafka: &Kafka, cluster: &Cluster, topic: &str) {
    let mut recovery = kafka.feed(cluster, &format!("calls --topic {topic}-dead-letters --recover"));
    assert!(recovery.wait().success(), "{}", recovery.output());
}

/// A cluster that has read so many calls, has been backed up, and has then read a call, five letters and a call.
async fn backed_up_after(kafka: &Kafka, topic: &str, first: u64) -> Cluster {
    kafka.create(topic, 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let mut feed = following(kafka, &cluster, &format!("{topic} {MAPPING}"));
    kafka.send_to(topic, 0, calls(0..first)).await;
    await_calls(&cluster, first).await;
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    kafka.send_to(topic, 0, calls(10..11).chain(other_calls(1..6)).chain(calls(11..12))).await;
    let mark = format!("kafka:{topic}:0:read");
    eventually("a round", async || closed_below(&cluster, &mark).await == Some(first + 7)).await;
    assert!(feed.stop().success());
    cluster
}

async fn from_the_letters_of_records_that_were_deleted_before_the_first(kafka: &Kafka) {
    let mut cluster = backed_up_after(kafka, "early", 0).await;
    let feed = |cluster: &Cluster| kafka.feed(cluster, &format!("calls --topic early {MAPPING}"));
    let mut offsets = TopicPartitionList::new();
    offsets.add_partition_offset("early", 0, Offset::Offset(6)).unwrap();
    kafka.admin().delete_records(&offsets, &AdminOptions::new()).await.unwrap();
    restore_under(&[], &mut cluster, "backup");
    let mut stopped = feed(&cluster);
    assert_stops(&mut stopped, "has deleted");
    run_printed(&cluster, &stopped);
    let _resigned = feed(&cluster);
    await_calls(&cluster, 1).await;
    recover(kafka, &cluster, "early");
    assert_eq!(edges(&cluster).await.len(), 6);
}

async fn though_a_new_source_reads_the_records_of_recovered_letters(kafka: &Kafka) {
    let mut cluster = backed_up_after(kafka, "ahead", 1).await;
    restore_under(&[], &mut cluster, "backup");
    recover(kafka, &cluster, "ahead");
    run(&cluster, &["sources", "close", "kafka:heir:0:read", "--below", "1"]).unwrap();
    let _mended = kafka.feed(&cluster, "calls --topic ahead --source heir");
    kafka.send_to("ahead", 0, other_calls(6..7)).await;
    assert_each_once(&cluster, 7).await;
}

/// The new source has started, and is held before its first batch. By its `mapping` it reads the letters' records as
/// calls, or else sets them aside again, and reads those letters once it is restarted.
async fn though_letters_are_recovered_while_a_new_source_is_behind_them(kafka: &Kafka, topic: &str, mapping: &str) {
    let mut cluster = backed_up_after(kafka, topic, 1).await;
    restore_under(&[], &mut cluster, "backup");
    let (gate, mark) = (Gate::to(&cluster), format!("kafka:heir-{topic}:0:read"));
    run(&cluster, &["sources", "close", &mark, "--below", "1"]).unwrap();
    let heir = |options: &str| following(kafka, &cluster, format!("{topic} --source heir-{topic} {options}").trim());
    gate.hold("POST /v1/updates");
    let mut first = heir(&format!("--url {} {mapping}", gate.url));
    gate.await_request().await;
    let mut recovery = kafka.feed(&cluster, &format!("calls --topic {topic}-dead-letters --recover"));
    recovery.wait();
    assert!(edges(&cluster).await.len() == 6, "{}", recovery.output());
    gate.open();
    eventually("the heir to read on", async || closed_below(&cluster, &mark).await == Some(8)).await;
    assert!(first.stop().success());

    let restarted = heir("");
    wait_for("the letters to be tried", || restarted.output().contains(" other records").then_some(()));
    assert_each_once(&cluster, if mapping.is_empty() { 6 } else { 8 }).await;
}

/// The copy is taken while a batch is on its way, and put back before the feed has looked at the cluster again. A letter
/// comes first, so that only the feed's marks say how far it has read.
async fn after_a_return_to_a_copy_that_lacks_only_the_last_batch(kafka: &Kafka) {
    kafka.create("copied", 1).await;
    let mut cluster = start(&["--workers", "1"]).await;
    let (gate, [data, copy]) = (Gate::to(&cluster), ["data", "copy"].map(|name| cluster.dir().join(name)));
    let _feed = following(kafka, &cluster, &format!("copied {MAPPING} --url {}", gate.url));
    kafka.send_to("copied", 0, ["junk".into()].into_iter().chain(calls(0..1))).await;
    eventually("both records", async || closed_below(&cluster, "kafka:copied:0:read").await == Some(2)).await;

    gate.hold("POST /v1/updates");
    kafka.send_to("copied", 0, calls(1..2)).await;
    gate.await_request().await;
    assert!(cluster.supervisor().stop().success());
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    cluster.resume(&["--workers", "1"]);
    gate.hold("GET /v1/sources");
    assert_each_once(&cluster, 2).await;

    assert!(cluster.supervisor().stop().success());
    fs::remove_dir_all(&data).unwrap();
    fs::rename(copy, data).unwrap();
    cluster.resume(&["--workers", "1"]);
    gate.open();
    kafka.send_to("copied", 0, calls(2..3)).await;
    assert_each_once(&cluster, 3).await;
}

async fn though_two_feeds_set_each_others_calls_aside(kafka: &Kafka) {
    kafka.create("mixed", 1).await;
    kafka.send_to("mixed", 0, calls(0..3).chain(other_calls(1..4))).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed = |options: &str| following(kafka, &cluster, &format!("mixed {options}"));
    for (source, options) in [("mixed", MAPPING), ("texts", "--source texts --group texts --count-again")] {
        let (mut feed, mark) = (feed(options), format!("kafka:{source}:0:read"));
        eventually("a round", async || closed_below(&cluster, &mark).await == Some(6)).await;
        assert!(feed.stop().success());
    }
    let restarted = feed(MAPPING);
    wait_for("the letters to be tried", || restarted.output().contains(" other records").then_some(()));
    assert_each_once(&cluster, 6).await;
}
