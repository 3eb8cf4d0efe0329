//! Neither one compressed batch nor large keys and headers fill a feed's memory.

use rdkafka::message::{Header, OwnedHeaders};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn no_producer_fills_a_feeds_memory() {
    let kafka = Kafka::start();
    in_parallel(0..3, async |scene| match scene {
        0 => a_batch_of_gzip_that_unpacks_to_too_much_is_set_aside_and_read_later(&kafka).await,
        1 => records_do_not_pile_up(&kafka, "keyed").await,
        _ => records_do_not_pile_up(&kafka, "headed").await,
    });
}

fn peak_mebibytes(feed: &Process) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", feed.pid().as_raw_nonzero())).unwrap();
    status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
}

/// Each of its batches has just so many records.
fn producer(kafka: &Kafka, compression: &str, records: u64) -> FutureProducer {
    let mut config = kafka.config();
    config.set("enable.idempotence", "true").set("compression.type", compression).set("linger.ms", "250000");
    config.set("message.max.bytes", "1000000000").set("batch.size", "1000000000");
    config.set("batch.num.messages", records.to_string()).create().unwrap()
}

async fn a_batch_of_gzip_that_unpacks_to_too_much_is_set_aside_and_read_later(kafka: &Kafka) {
    kafka.create("zipped", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let call = json!({"src": 1, "dst": 0}).to_string() + &" ".repeat(1 << 20);
    for records in [250, 10] {
        let producer = producer(kafka, "gzip", records);
        let send = |_| producer.send(FutureRecord::<(), _>::to("zipped").payload(&call), Timeout::Never);
        try_join_all((0..records).map(send)).await.unwrap();
    }
    let feed = kafka.feed(&cluster, "calls --topic zipped");
    let applied = await_calls(&cluster, 10).await;
    assert!(applied == 10 && peak_mebibytes(&feed) < 200, "{applied} calls took {} MiB", peak_mebibytes(&feed));

    let properties = cluster.dir().join("high.properties");
    fs::write(&properties, "receive.message.max.bytes=300000000").unwrap();
    let high_limit = format!("--kafka kafka://{}?properties={}", kafka.address, properties.display());
    let mut recovery = kafka.feed(&cluster, &format!("calls --topic zipped-dead-letters --recover {high_limit}"));
    assert!(recovery.wait().success(), "{}", recovery.output());
    assert_eq!(await_calls(&cluster, 260).await, 260);
}

/// They come to 2 GB, while the cluster takes none of them.
async fn records_do_not_pile_up(kafka: &Kafka, topic: &str) {
    kafka.create(topic, 1).await;
    let (cluster, producer) = (start(&["--workers", "1"]).await, producer(kafka, "zstd", 1));
    let padding = " ".repeat(1 << 20);
    let send = async || {
        let record = FutureRecord::to(topic).payload(r#"{"src": 1, "dst": 0}"#);
        let header = || OwnedHeaders::new().insert(Header { key: "trace", value: Some(&padding) });
        let record = if topic == "keyed" { record.key(&padding) } else { record.headers(header()) };
        producer.send(record, Timeout::Never).await.unwrap();
    };
    let feed = kafka.feed(&cluster, &format!("calls --topic {topic}"));
    send().await;
    await_calls(&cluster, 1).await;
    let gateways = ["gateway-0", "gateway-1"].map(|name| cluster.node(name));
    gateways.iter().for_each(tidewater_harness::Node::freeze);
    for _ in 0..2_000 {
        send().await;
    }
    gateways.iter().for_each(tidewater_harness::Node::thaw);
    assert_eq!(await_calls(&cluster, 2_001).await, 2_001);
    assert!(peak_mebibytes(&feed) < 1_200, "{topic} records took {} MiB", peak_mebibytes(&feed));
}
