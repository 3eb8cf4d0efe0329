//! A writer that poses as the feed, and closes or uses its ids, does not make it drop calls in silence.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_gets_every_call_in_or_stops_though_another_holder_of_its_token_takes_its_ids() {
    let (kafka, cluster) = (Kafka::start(), start(&["--workers", "1"]).await);
    kafka.create("calls", PARTITIONS).await;
    let follow = || kafka.feed(&cluster, "calls --topic calls --src from.number --dst to");
    let (impostor, ids) = (cluster.client().for_feed(), Source::new("kafka:calls:0").unwrap());
    let mut feed = follow();
    kafka.send("calls", "none", calls(0..30)).await;
    await_calls(&cluster, 30).await;
    assert!(impostor.close(ids.clone(), 15).await.is_err());
    kafka.send("calls", "none", calls(30..60)).await;
    await_calls(&cluster, 60).await;

    impostor.write(&Batch::numbered(ids, 24, [Change::Unflag(1)])).await.unwrap();
    assert_eq!(feed.wait().code(), Some(78));
    kafka.send("calls", "none", calls(60..90)).await;
    let mut feed = follow();
    assert_eq!(feed.wait().code(), Some(78));
    assert!(feed.output().contains("sources close kafka:calls:0:used --below 25"), "{}", feed.output());
    run(&cluster, &["sources", "close", "kafka:calls:0:used", "--below", "25"]).unwrap();
    let _feed = follow();
    assert_eq!(await_calls(&cluster, 89).await, 89);
}

/// The fault model assumes that nobody does this. The cluster gets the very requests that a feed would send.
#[tokio::test(flavor = "multi_thread")]
async fn a_holder_of_a_feeds_token_that_forges_its_marks_can_take_the_id_of_a_call() {
    let (kafka, cluster) = (Kafka::start(), start(&["--workers", "1"]).await);
    kafka.create("calls", PARTITIONS).await;
    let _feed = kafka.feed(&cluster, "calls --topic calls --src from.number --dst to");
    kafka.send_to("calls", 0, calls(0..1)).await;
    await_calls(&cluster, 1).await;
    let (impostor, source) = (cluster.client().for_feed(), |name| Source::new(name).unwrap());
    impostor.close(source("kafka:calls:0:used"), 2).await.unwrap();
    impostor.write(&Batch::numbered(source("kafka:calls:0"), 1, [Change::Unflag(1)])).await.unwrap();
    kafka.send_to("calls", 0, calls(1..3)).await;
    let has_last = async || edges(&cluster).await.iter().any(|edge| edge[0] % CALLERS == 2);
    eventually("the last call", has_last).await;
    assert_eq!(await_calls(&cluster, 2).await, 2, "only the call whose id was taken is lost");
}
