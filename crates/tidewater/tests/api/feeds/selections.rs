//! Topics as people have them: behind a schema registry, with other records among the calls, or with no call at all.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use super::remedies::{assert_each_once, closed_below};
use super::stops::assert_stops;
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_finds_the_calls_in_a_topic_or_stops() {
    let kafka = Kafka::start();
    in_parallel(0..4, async |scene| match scene {
        0 => avro_stops_a_feed_until_it_is_given_the_registry(&kafka).await,
        1 => what_a_condition_leaves_out_leaves_no_gap(&kafka).await,
        2 => letters_after_calls_stop_a_feed_only_if_no_call_follows(&kafka).await,
        _ => recovering_by_one_condition_leaves_the_other_rows_open(&kafka).await,
    });
}

/// The schema 1 is Avro of the calls of one caller, and 2 is the same in Protobuf.
fn registry() -> String {
    let fields = json!([{"name": "src", "type": "long"}, {"name": "to", "type": {"type": "array", "items": "long"}}]);
    let schemas = [
        json!({"schema": json!({"type": "record", "name": "Calls", "fields": fields}).to_string()}),
        json!({"schemaType": "PROTOBUF", "schema": "syntax = 'proto3'; message Calls { int64 src = 1; repeated int64 to = 2; }"}),
    ];
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let head =
                Vec::from_iter(BufReader::new(&stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
            let schema = &schemas[usize::from(head.iter().any(|it| it.starts_with("GET /schemas/ids/2 ")))];
            drop(write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{schema}"));
        }
    });
    url
}

async fn gaps(cluster: &Cluster) -> u64 {
    cluster.client().sources(None, 0).await.unwrap().iter().map(|source| source.gaps).sum()
}

async fn avro_stops_a_feed_until_it_is_given_the_registry(kafka: &Kafka) {
    kafka.create("framed", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed =
        |run: u32, options: &str| kafka.feed(&cluster, &format!("calls --topic framed --group framed-{run}{options}"));
    // Every number is small enough for one byte, and so each record is text.
    let avro = |src: u8| vec![0, 0, 0, 0, 1, 2 * src, 4, 2 * 61, 2 * 62, 0];
    let protobuf = |src: u8| vec![0, 0, 0, 0, 2, 0, 0x08, src, 0x12, 1, 63];
    let text = |bytes| String::from_utf8(bytes).unwrap();
    kafka.send_to("framed", 0, (1..=60).flat_map(|src| [avro(src), protobuf(src)]).map(text)).await;
    assert_stops(&mut feed(1, ""), "give --registry");
    assert_stops(&mut feed(2, ""), "give --registry");

    let options = format!(" --registry {} --each to --dst to", registry());
    let mut trial = feed(3, &format!("{options} --dry-run"));
    assert!(trial.wait().success() && trial.output().contains("120 in all, have 180 calls"), "{}", trial.output());
    let mended = feed(3, &options);
    kafka.send_to("framed", 0, [text(protobuf(100)), json!({"src": 101, "to": [1]}).to_string()]).await;
    assert_each_once(&cluster, 182).await;
    drop(mended);
    let again = feed(4, &options);
    wait_for("the letters to be tried", || again.output().contains(" other records").then_some(()));
    assert_each_once(&cluster, 182).await;
    assert_eq!(gaps(&cluster).await, 0);
}

fn typed(src: u64, kind: &str) -> String {
    json!({"type": kind, "src": src, "dst": 0}).to_string()
}

async fn what_a_condition_leaves_out_leaves_no_gap(kafka: &Kafka) {
    kafka.create("typed", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed =
        |run: u32, options: &str| kafka.feed(&cluster, &format!("calls --topic typed --group typed-{run}{options}"));
    let heartbeat = || json!({"type": "heartbeat"}).to_string();
    kafka.send_to("typed", 0, [typed(1, "MOC"), heartbeat(), typed(2, "MOC")]).await;
    let unfiltered = feed(1, "");
    await_calls(&cluster, 2).await;
    assert_eq!(gaps(&cluster).await, 1);
    drop(unfiltered);

    kafka.send_to("typed", 0, (3..=200).flat_map(|src| [typed(src, "MOC"), typed(src, "MTC"), heartbeat()])).await;
    let misspelt = feed(2, " --where type='moc'");
    wait_for("a doubt", || misspelt.output().contains("holding the calls").then_some(()));
    assert_eq!(closed_below(&cluster, "kafka:typed:0:read").await, Some(3));
    drop(misspelt);
    assert_eq!(feed(2, " --where type='moc' --dry-run").wait().code(), Some(1));

    let filtered = feed(3, " --where type='MOC'");
    eventually("every id to be used", async || closed_below(&cluster, "kafka:typed:0").await == Some(3 + 3 * 198))
        .await;
    assert_each_once(&cluster, 200).await;

    // Its producer renames the value.
    kafka.send_to("typed", 0, (201..=1_300).map(|src| typed(src, "MO"))).await;
    wait_for("a doubt", || filtered.output().contains("may have renamed").then_some(()));
    assert!(closed_below(&cluster, "kafka:typed:0").await < Some(3 + 3 * 198 + 1_000));
    kafka.send_to("typed", 0, [typed(201, "MOC")]).await;
    assert_each_once(&cluster, 201).await;
}

async fn letters_after_calls_stop_a_feed_only_if_no_call_follows(kafka: &Kafka) {
    kafka.create("turned", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let junk = || (0..150).map(|_| "not a call".to_owned());
    kafka.send_to("turned", 0, junk()).await;
    kafka.send_to("turned", 0, [typed(1, "MOC")]).await;
    let mut feed = kafka.feed(&cluster, "calls --topic turned");
    await_calls(&cluster, 1).await;
    kafka.send_to("turned", 0, junk()).await;
    assert_stops(&mut feed, "in a row are dead letters");
    assert!(feed.output().contains("unless a call comes"), "{}", feed.output());
}

async fn recovering_by_one_condition_leaves_the_other_rows_open(kafka: &Kafka) {
    kafka.create("kinds", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let records = [typed(1, "MOC"), typed(2, "SMS"), [typed(3, "MOC"), typed(4, "SMS")].join("\n")];
    kafka.send_to("kinds", 0, records).await;
    let mistaken = kafka.feed(&cluster, "calls --topic kinds --src caller");
    eventually("the letters", async || closed_below(&cluster, "kafka:kinds:0:read").await == Some(3)).await;
    drop(mistaken);
    for (kind, total) in [("MOC", 2), ("SMS", 4)] {
        let mut run =
            kafka.feed(&cluster, &format!("calls --topic kinds-dead-letters --recover --where type='{kind}'"));
        assert!(!run.wait().success() && run.output().contains("Another may still read them"), "{}", run.output());
        assert_each_once(&cluster, total).await;
    }
}
