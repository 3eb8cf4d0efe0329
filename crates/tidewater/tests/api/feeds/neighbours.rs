//! Feeds of other clusters, sources and topics take nothing from a feed, and give it nothing twice.

use super::remedies::{assert_each_once, closed_below, printed_option, run_printed};
use super::stops::{MAPPING, assert_stops};
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn every_cluster_gets_all_of_its_topic_once_whoever_else_reads_it() {
    let kafka = Kafka::start();
    in_parallel(0..5, async |scene| match scene {
        0 => beside_another_clusters_feed_in_the_same_group(&kafka).await,
        1 => beside_a_consumer_that_joins_its_group(&kafka).await,
        2 => beside_letters_of_the_history_that_it_skips(&kafka).await,
        3 => after_the_restore_of_a_backup_from_before_its_skip(&kafka).await,
        _ => or_stops_if_another_topic_was_put_forward_for_its_source(&kafka).await,
    });
}

async fn beside_another_clusters_feed_in_the_same_group(kafka: &Kafka) {
    kafka.create("shared", PARTITIONS).await;
    let (production, trial) = (start(&["--workers", "1"]).await, start(&["--workers", "1"]).await);
    let feed = |cluster| kafka.feed(cluster, &format!("calls --topic shared {MAPPING}"));
    kafka.send("shared", "none", calls(0..30)).await;
    let mut first = feed(&production);
    await_calls(&production, 30).await;
    run(&production, &["backup", "--out", "backup"]).unwrap();
    let restored = start_restored(&production, "backup", &["--workers", "1"]).await;
    let others = [feed(&trial), feed(&restored)];
    for total in [60, 90] {
        kafka.send("shared", "none", calls(total - 30..total)).await;
        for cluster in [&trial, &restored, &production] {
            assert_each_once(cluster, total).await;
        }
    }
    assert_eq!(first.output().matches("following").count(), 1, "it keeps its group");

    assert!(first.stop().success());
    let has_taken_over = |feed: &Process| feed.output().contains("in the group tidewater-feed-shared\n");
    wait_for("another feed to take the group over", || others.iter().any(has_taken_over).then_some(()));
    kafka.send("shared", "none", calls(90..120)).await;
    assert_each_once(&trial, 120).await;
    assert_each_once(&restored, 120).await;
}

/// It commits without a note, as the feed of an earlier release does.
async fn beside_a_consumer_that_joins_its_group(kafka: &Kafka) {
    kafka.create("joined", PARTITIONS).await;
    let cluster = start(&["--workers", "1"]).await;
    let _feed = kafka.feed(&cluster, &format!("calls --topic joined {MAPPING}"));
    kafka.send("joined", "none", calls(0..30)).await;
    await_calls(&cluster, 30).await;
    let stranger: StreamConsumer = kafka.config().set("group.id", "tidewater-feed-joined").create().unwrap();
    stranger.subscribe(&["joined"]).unwrap();
    let checking = async {
        eventually("it to get a partition", async || stranger.assignment().unwrap().count() > 0).await;
        kafka.send("joined", "none", calls(30..60)).await;
        assert_each_once(&cluster, 60).await;
    };
    tokio::select! {
        () = checking => {}
        () = futures::StreamExt::for_each(stranger.stream(), async |_| ()) => unreachable!("its stream never ends"),
    }
}

async fn beside_letters_of_the_history_that_it_skips(kafka: &Kafka) {
    for topic in ["skipped", "skipped-dead-letters"] {
        kafka.create(topic, 1).await;
    }
    let production = start(&["--workers", "1"]).await;
    kafka.send_to("skipped", 0, calls(0..25)).await;
    run(&production, &["sources", "close", "kafka:skipped:0:read", "--below", "20"]).unwrap();
    let (next, producer) = (kafka.reader("skipped-dead-letters"), kafka.config().create::<FutureProducer>().unwrap());
    for source in ["skipped", "trial"] {
        let trial = start(&["--workers", "1"]).await;
        let _mistyped = kafka.feed(&trial, &format!("calls --topic skipped --group {source} --source {source}"));
        let mark = format!("kafka:{source}:0:read");
        eventually("the trial's letters", async || closed_below(&trial, &mark).await == Some(25)).await;
    }
    // A letter of an earlier release names no cluster.
    let letter = next().await;
    let headers = letter
        .headers()
        .unwrap()
        .clone()
        .insert(rdkafka::message::Header { key: "tidewater-cluster", value: Some("") });
    let nameless =
        FutureRecord::<(), _>::to("skipped-dead-letters").payload(letter.payload().unwrap()).headers(headers);
    producer.send(nameless, PATIENCE).await.unwrap();

    let feed = kafka.feed(&production, &format!("calls --topic skipped {MAPPING}"));
    wait_for("the letters to be tried", || feed.output().contains(" other records").then_some(()));
    assert_each_once(&production, 5).await;
    assert!(
        kafka.feed(&production, &format!("calls --topic skipped-dead-letters --recover {MAPPING}")).wait().success()
    );
    assert_each_once(&production, 5).await;
}

async fn after_the_restore_of_a_backup_from_before_its_skip(kafka: &Kafka) {
    kafka.create("forgetful", 1).await;
    let mut cluster = start(&["--workers", "1"]).await;
    let feed = |cluster: &Cluster, options: &str| {
        kafka.feed(cluster, format!("calls --topic forgetful {MAPPING} {options}").trim())
    };
    kafka.send_to("forgetful", 0, calls(0..25)).await;
    run(&cluster, &["backup", "--out", "first"]).unwrap();
    run(&cluster, &["sources", "close", "kafka:forgetful:0:read", "--below", "20"]).unwrap();
    let mut running = feed(&cluster, "");
    assert_each_once(&cluster, 5).await;

    restore_under(std::slice::from_ref(&running), &mut cluster, "first");
    assert_stops(&mut running, "skipped records");
    run_printed(&cluster, &running);
    let mut reminded = feed(&cluster, "");
    assert_each_once(&cluster, 5).await;
    assert!(reminded.stop().success());

    // This backup knows the source, and the feed that meets it is a new one.
    kafka.send_to("forgetful", 0, calls(25..40)).await;
    run(&cluster, &["backup", "--out", "second"]).unwrap();
    run(&cluster, &["sources", "close", "kafka:forgetful:0:read", "--below", "35"]).unwrap();
    let skipping = feed(&cluster, "");
    let committed = kafka.progress("tidewater-feed-forgetful", "forgetful");
    wait_for("it to read on", || (committed() == 40).then_some(()));
    drop(skipping);
    restore_under(&[], &mut cluster, "second");
    let mut restarted = feed(&cluster, "");
    assert_stops(&mut restarted, "--below 35");
    let _unskipping = feed(&cluster, &printed_option(&restarted));
    assert_each_once(&cluster, 20).await;
}

/// The other topic's feed has yet to make the closing that binds the source.
async fn or_stops_if_another_topic_was_put_forward_for_its_source(kafka: &Kafka) {
    kafka.create("rivalled", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    for (name, other) in [("lesser", 1), ("greater", 1 << 63)] {
        let source = Source::new(format!("kafka:{name}")).unwrap();
        cluster.client().for_feed().close_runs(source, &[other..=other]).await.unwrap();
        assert_stops(&mut kafka.feed(&cluster, &format!("calls --topic rivalled --source {name}")), "another topic");
    }
}
