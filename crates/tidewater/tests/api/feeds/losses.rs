//! After a loss or a restore, a feed and its letters bring each call back once.

use tidewater_model::{BulkChunk, Record};

use super::remedies::{assert_each_once, closed_below};
use super::stops::MAPPING;
use super::*;
use crate::halts::{await_halt, log};

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_the_cluster_has_lost_come_back_once() {
    let kafka = Kafka::start();
    after_a_skip(&kafka).await;
}

/// The test itself logs a record that cannot be read in the place of five calls, and then the feed's mark of them.
async fn after_a_skip(kafka: &Kafka) {
    kafka.create("skipped", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed = || kafka.feed(&cluster, &format!("calls --topic skipped {MAPPING}"));
    let (mut first, mark) = (feed(), "kafka:skipped:0:read");
    kafka.send_to("skipped", 0, ["junk".into()].into_iter().chain(calls(0..2))).await;
    eventually("a round", async || closed_below(&cluster, mark).await == Some(3)).await;
    assert!(first.stop().success());

    kafka.send_to("skipped", 0, calls(2..9)).await;
    let (missing, _) = BulkChunk::pack(Source::new("gone").unwrap(), 0, &[Edge { src: 1, dst: 2, weight: 1, time: 1 }]);
    let lost = log(&cluster, "updates").append(Record::Bulk(missing).encode()).await.unwrap();
    await_halt(&cluster, lost).await;
    run(&cluster, &["skip", &lost.to_string(), "--accept-loss"]).unwrap();
    for mark in ["kafka:skipped:0:skip", mark] {
        cluster.client().for_feed().close(Source::new(mark).unwrap(), 8).await.unwrap();
    }
    let _second = feed();
    assert_each_once(&cluster, 9).await;
}
