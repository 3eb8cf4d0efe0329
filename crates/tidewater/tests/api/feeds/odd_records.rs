//! Whatever a producer sends, and whatever Kafka forgets, a feed goes on and hides nothing.

use std::os::unix::fs::FileExt;

use rdkafka::message::{Header, OwnedHeaders};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn no_record_ends_a_feed_and_no_lost_place_goes_untold() {
    let kafka = Kafka::start();
    in_parallel(0..6, async |scene| match scene {
        0 => batches_that_cannot_be_unpacked_are_set_aside_and_read_later(&kafka).await,
        1 => a_record_that_is_too_large_for_a_letter_is_read_from_its_topic(&kafka).await,
        2 => a_header_may_have_any_name(&kafka).await,
        3 => batches_that_unpack_to_much_are_not_all_held_at_once(&kafka).await,
        4 => a_damaged_batch_is_set_aside_and_read_once_it_is_mended(&kafka).await,
        _ => a_feed_of_alerts_without_its_place_tells_a_gap(&kafka).await,
    });
}

async fn callers(cluster: &Cluster) -> Vec<u64> {
    let edges = edges(cluster).await;
    assert!(edges.iter().all(|edge| edge[2] == 1), "{edges:?}");
    edges.iter().map(|edge| edge[0]).collect()
}

/// Sends one batch, of calls from these numbers that each have so much padding.
async fn send_batch(kafka: &Kafka, topic: &str, callers: Range<u64>, padding: usize) {
    let mut config = kafka.config();
    config.set("enable.idempotence", "true").set("compression.type", "zstd");
    config.set("message.max.bytes", "100000000").set("batch.size", "100000000").set("linger.ms", "250000");
    let producer: FutureProducer =
        config.set("batch.num.messages", callers.clone().count().to_string()).create().unwrap();
    let records = Vec::from_iter(callers.map(|src| json!({"src": src, "dst": 0}).to_string() + &" ".repeat(padding)));
    let sends = records
        .iter()
        .map(|record| producer.send(FutureRecord::<(), _>::to(topic).partition(0).payload(record), Timeout::Never));
    try_join_all(sends).await.unwrap();
}

/// The feed's limit is lowered, so that the batches need not pass 100 MB.
async fn batches_that_cannot_be_unpacked_are_set_aside_and_read_later(kafka: &Kafka) {
    kafka.create("packed", PARTITIONS).await;
    kafka.create("packed-dead-letters", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let properties = cluster.dir().join("low.properties");
    fs::write(&properties, "fetch.max.bytes=1000000\nreceive.message.max.bytes=2000000").unwrap();
    let low_limit = format!("--kafka kafka://{}?properties={}", kafka.address, properties.display());
    send_batch(kafka, "packed-dead-letters", 90..91, 3_000_000).await;
    for (callers, padding) in [(1..3, 0), (3..9, 500_000), (9..10, 3_000_000), (10..11, 0), (11..13, 2_000_000)] {
        send_batch(kafka, "packed", callers, padding).await;
    }
    let mut feed = kafka.feed(&cluster, &format!("calls --topic packed {low_limit}"));
    let is_read = async || {
        assert_eq!(feed.ended(), None, "{}", feed.output());
        let marks = cluster.client().sources(Source::new("kafka:packed:0:read").ok(), 0).await.unwrap();
        marks.iter().any(|mark| mark.lowest_open == Some(12)) && feed.output().contains(" other records")
    };
    eventually("the feed to get past them all", is_read).await;
    send_batch(kafka, "packed", 13..14, 0).await;
    await_calls(&cluster, 4).await;
    assert_eq!(callers(&cluster).await, [1, 2, 10, 13]);

    let mut recovery = kafka.feed(&cluster, "calls --topic packed-dead-letters --recover");
    recovery.wait();
    assert!(recovery.output().contains("9 letters are calls"), "{}", recovery.output());
    assert_eq!(callers(&cluster).await, Vec::from_iter(1..14));
}

async fn a_damaged_batch_is_set_aside_and_read_once_it_is_mended(kafka: &Kafka) {
    kafka.create("damaged", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    send_batch(kafka, "damaged", 1..3, 0).await;
    send_batch(kafka, "damaged", 3..6, 0).await;
    let segment = kafka.folder.path().join("1/data/damaged-0/00000000000000000000.log");
    let bytes = fs::read(&segment).unwrap();
    send_batch(kafka, "damaged", 6..7, 0).await;
    let (file, last) = (fs::OpenOptions::new().write(true).open(segment).unwrap(), bytes.len() - 1);
    file.write_all_at(&[bytes[last] ^ 1], last as u64).unwrap();
    let _feed = kafka.feed(&cluster, "calls --topic damaged");
    await_calls(&cluster, 3).await;
    assert_eq!(callers(&cluster).await, [1, 2, 6]);

    file.write_all_at(&bytes[last..], last as u64).unwrap();
    assert!(kafka.feed(&cluster, "calls --topic damaged-dead-letters --recover").wait().success());
    assert_eq!(callers(&cluster).await, Vec::from_iter(1..7));
}

/// Together they fit in one fetch of the library's usual size, and unpack to 1.5 GB.
async fn batches_that_unpack_to_much_are_not_all_held_at_once(kafka: &Kafka) {
    kafka.create("padded", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let mut config = kafka.config();
    config.set("enable.idempotence", "true").set("compression.type", "zstd").set("message.max.bytes", "100000000");
    let (producer, padding): (FutureProducer, _) = (config.create().unwrap(), " ".repeat(10_000_000));
    for src in 1..=150 {
        let record = json!({"src": src, "dst": 0}).to_string() + &padding;
        producer.send(FutureRecord::<(), _>::to("padded").payload(&record), Timeout::Never).await.unwrap();
    }
    let feed = kafka.feed(&cluster, "calls --topic padded");
    for count in (10..=150).step_by(10) {
        await_calls(&cluster, count).await;
    }
    let status = fs::read_to_string(format!("/proc/{}/status", feed.pid().as_raw_nonzero())).unwrap();
    let peak_kb: u64 = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap();
    assert!(peak_kb < 1_200_000, "the feed took {peak_kb} kB");
}

async fn a_record_that_is_too_large_for_a_letter_is_read_from_its_topic(kafka: &Kafka) {
    kafka.create("large", PARTITIONS).await;
    let small = NewTopic::new("large-dead-letters", 1, TopicReplication::Fixed(1)).set("max.message.bytes", "1000");
    kafka.admin().create_topics([&small], &AdminOptions::new().request_timeout(Some(PATIENCE))).await.unwrap();
    let cluster = start(&["--workers", "1"]).await;
    let records = [json!({"from": 1, "dst": 0, "note": "x".repeat(2_000)}), json!({"from": 2, "dst": 0})];
    kafka.send("large", "none", records.map(|record| record.to_string())).await;
    let (mut feed, next) = (kafka.feed(&cluster, "calls --topic large"), kafka.reader("large-dead-letters"));
    let mut has_values = BTreeSet::new();
    while has_values.len() < 2 {
        has_values.insert(next().await.payload().is_some());
    }
    assert_eq!(feed.ended(), None);

    assert!(kafka.feed(&cluster, "calls --topic large-dead-letters --recover --src from").wait().success());
    assert_eq!(callers(&cluster).await, [1, 2]);
}

async fn a_header_may_have_any_name(kafka: &Kafka) {
    kafka.create("headed", PARTITIONS).await;
    let cluster = start(&["--workers", "1"]).await;
    let headers = OwnedHeaders::new();
    // SAFETY: the binding has no other way to send such a name. Borrowed headers are the library's own, as it is they that
    // `as_borrowed` points to, and the library copies the name.
    #[allow(unsafe_code)]
    unsafe {
        let native = std::ptr::from_ref(headers.as_borrowed()).cast_mut().cast();
        rdkafka::bindings::rd_kafka_header_add(native, c"trac\xe9".as_ptr(), -1, std::ptr::null(), 0);
    }
    let forged = headers.insert(Header { key: "tidewater-points-to", value: Some("7") });
    let record = FutureRecord::<(), _>::to("headed").payload(r#"{"from": 1, "dst": 0}"#).headers(forged);
    kafka.config().create::<FutureProducer>().unwrap().send(record, PATIENCE).await.unwrap();
    let feed = kafka.feed(&cluster, "calls --topic headed");
    wait_for("the letter", || feed.output().contains("have gone to").then_some(()));

    let mut recovery = kafka.feed(&cluster, "calls --topic headed-dead-letters --recover --src from");
    assert!(recovery.wait().success(), "{}", recovery.output());
    assert_eq!(callers(&cluster).await, [1]);
}

/// The first feed has nothing to tell, so the topic is still empty. A group that Kafka has forgotten is like a new one.
async fn a_feed_of_alerts_without_its_place_tells_a_gap(kafka: &Kafka) {
    kafka.create("forgotten", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let begin = |group| {
        let feed = kafka.feed(&cluster, &format!("alerts --topic forgotten --threshold 900 --group {group}"));
        wait_for("the feed to begin", || feed.output().contains("sending the alerts").then_some(()));
        feed
    };
    begin("first").crash();
    apply(&cluster, "missed", &[Change::Flag(1)]).await;
    let _feed = begin("second");
    apply(&cluster, "told", &[Change::Flag(2)]).await;
    let first: Value = serde_json::from_slice(kafka.reader("forgotten")().await.payload().unwrap()).unwrap();
    assert_eq!((&first["type"], &first["after"]), (&json!("gap"), &json!(0)), "{first}");
}
