//! Topics as people have them: behind a schema registry, with other records among the calls, or with no call at all.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use super::remedies::{assert_each_once, closed_below};
use super::stops::assert_stops;
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_finds_the_calls_in_a_topic_or_stops() {
    let kafka = Kafka::start();
    in_parallel(0..10, async |scene| match scene {
        0 => avro_stops_a_feed_until_it_is_given_the_registry(&kafka).await,
        1 => what_a_condition_leaves_out_leaves_no_gap(&kafka).await,
        2 => letters_after_calls_stop_a_feed_only_if_no_call_follows(&kafka).await,
        3 => a_corrected_condition_takes_what_was_left_out(&kafka).await,
        4 => letters_and_a_corrected_condition_take_each_row_once(&kafka).await,
        5 => a_field_that_has_moved_is_never_dropped(&kafka).await,
        6 => a_header_in_another_order_stops_a_feed(&kafka).await,
        7 => a_restart_does_not_pass_a_renamed_weight(&kafka).await,
        8 => a_record_that_was_left_out_whole_is_taken_by_any_array(&kafka).await,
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
            let schema =
                &schemas[usize::from(head.iter().any(|it| it.starts_with("GET /schemas/ids/2?subject=framed-value ")))];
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

/// Each caller has one row, whose kind goes by its number.
async fn a_corrected_condition_takes_what_was_left_out(kafka: &Kafka) {
    const KINDS: [&str; 5] = ["A", "B", "C", "D", "never"];
    kafka.create("mixed", 2).await;
    let cluster = start(&["--workers", "1"]).await;
    let row = |src: u64| typed(src, KINDS[src as usize % KINDS.len()]);
    let (mut sent, mut expected) = ([0; 2], std::collections::BTreeSet::new());
    // The kinds that each run selects. The fourth has no condition, and so takes only what is new.
    for (run, kinds) in (0..).zip([&[0][..], &[0, 1], &[2], &[], &[1, 0], &[3, 2, 1]]) {
        let callers = run * 3_000 + 1..(run + 1) * 3_000 + 1;
        kafka.send_to("mixed", 0, callers.clone().take(2_100).map(row)).await;
        let threes = callers.clone().skip(2_100).step_by(3).map(|src| [src, src + 1, src + 2].map(row).join("\n"));
        kafka.send_to("mixed", 1, threes).await;
        sent = [sent[0] + 2_100, sent[1] + 300];
        let list = Vec::from_iter(kinds.iter().map(|&kind| format!("'{}'", KINDS[kind]))).join(",");
        let condition = if kinds.is_empty() { String::new() } else { format!(r#" --where "type"IN({list})"#) };
        expected.extend((1..callers.end).filter(|&src| kinds.contains(&(src as usize % KINDS.len()))));
        expected.extend(callers.filter(|_| kinds.is_empty()));
        let feed = |life| kafka.feed(&cluster, &format!("calls --topic mixed --group mixed-{run}-{life}{condition}"));
        let is_new = !matches!(run, 0 | 3);
        if is_new {
            let killed = feed(0);
            wait_for("a second look", || killed.output().contains("is read again").then_some(()));
        }
        let _feed = feed(1);
        assert_each_once(&cluster, expected.len() as u64).await;
        for (partition, sent) in sent.into_iter().enumerate() {
            let mark = format!("kafka:mixed:{partition}:read");
            eventually("all to be read", async || closed_below(&cluster, &mark).await == Some(sent)).await;
        }
    }
    assert!(edges(&cluster).await.iter().map(|edge| (edge[0], edge[2])).eq(expected.into_iter().map(|src| (src, 1))));
    let gaps = gaps(&cluster).await;
    assert!(gaps < 10, "only the stretches that a look has passed over are gaps, and there are {gaps}");
}

async fn a_record_that_was_left_out_whole_is_taken_by_any_array(kafka: &Kafka) {
    kafka.create("nested", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let calls = [2, 3, 4].map(|src| json!({"src": src, "dst": 0, "kind": src}));
    // The second is a call too, if it is read without its array.
    kafka
        .send_to("nested", 0, [typed(1, "A"), json!({"type": "B", "src": 9, "dst": 0, "calls": calls}).to_string()])
        .await;
    let each = "--each calls --src calls.src --dst calls.dst";
    let runs = [
        ("type='A'".into(), 1),
        (format!("type='B'AND(calls.kind<4) {each}"), 3),
        ("type='B'".into(), 3),
        (format!("type='B' {each}"), 4),
    ];
    for (run, (options, total)) in runs.into_iter().enumerate() {
        let feed = kafka.feed(&cluster, &format!("calls --topic nested --group nested-{run} --where {options}"));
        wait_for("the second look", || (run == 0 || feed.output().contains("tried on all")).then_some(()));
        assert_each_once(&cluster, total).await;
        eventually("all to be read", async || closed_below(&cluster, "kafka:nested:0:read").await == Some(2)).await;
    }
}

async fn letters_and_a_corrected_condition_take_each_row_once(kafka: &Kafka) {
    kafka.create("both", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let other = |src: u64, kind| json!({"type": kind, "from": src, "dst": 0}).to_string();
    let records = [
        typed(1, "A"),
        // A letter from the start, with a row that is left out.
        [other(2, "A"), typed(3, "B")].join("\n"),
        // One once its kind is selected, with a row that is applied by then, and one that is still left out.
        [typed(4, "A"), other(5, "B"), typed(6, "B"), typed(7, "C")].join("\n"),
        other(8, "B"),
        typed(9, "B"),
        // A letter, which a later condition leaves out, and the one after that selects.
        json!({"sort": "C", "src": 10, "dst": 0}).to_string(),
    ];
    kafka.send_to("both", 0, records).await;
    for (run, (options, total)) in [
        ("type='A'", 2),
        ("(type='A'OR(type='B'))AND(dst=0)", 5),
        ("(type='B'OR(type='C'))AND(src<10)", 6),
        ("type>=''OR(sort='C') --src src,from", 10),
    ]
    .into_iter()
    .enumerate()
    {
        let feed = kafka.feed(&cluster, &format!("calls --topic both --group both-{run} --where {options}"));
        let is_done =
            |output: String| output.contains(" other records") && (run == 0 || output.contains("tried on all"));
        wait_for("the letters and the topic", || is_done(feed.output()).then_some(()));
        assert_each_once(&cluster, total).await;
    }
}

async fn a_field_that_has_moved_is_never_dropped(kafka: &Kafka) {
    kafka.create("moved", 1).await;
    let cluster = start(&["--workers", "1", "--window", "7d", "--programs", "activity"]).await;
    let feed =
        |run, names| kafka.feed(&cluster, &format!("calls --topic moved --group moved-{run} --duration {names}"));
    let record = |src: u64, is_new: bool| {
        let (secs, length) = if is_new { (None, Some(60)) } else { (Some(60), None) };
        json!({"src": src, "dst": 0, "secs": secs, "length": length}).to_string()
    };
    // One of two producers changes, and then the other.
    kafka.send_to("moved", 0, (1..=41).map(|src| record(src, src % 2 == 0))).await;
    let mut first = feed(1, "secs");
    assert_each_once(&cluster, 21).await;
    kafka.send_to("moved", 0, (42..=200).map(|src| record(src, true))).await;
    assert_stops(&mut first, "may have been renamed");
    assert_stops(&mut feed(2, "secs"), "may have been renamed");
    let _mended = feed(3, "secs,length");
    assert_each_once(&cluster, 200).await;
    let answer = run(&cluster, &["query", "SELECT sum(seconds) FROM subscribers", "--json"]).unwrap();
    assert_eq!(answer.parse::<Value>().unwrap()["rows"][0][0], 200 * 60);
}

async fn a_header_in_another_order_stops_a_feed(kafka: &Kafka) {
    kafka.create("headed", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed = |run, columns| {
        kafka.feed(&cluster, &format!("calls --topic headed --group headed-{run} --csv {columns} --where src>0"))
    };
    kafka.send_to("headed", 0, ["src,dst", "1,0", "0,9", "2,0", "dst,src", "0,3", "0,4"].map(String::from)).await;
    for run in 0..2 {
        assert_stops(&mut feed(run, "src,dst"), "a header with other columns");
        assert_each_once(&cluster, 2).await;
    }
    let mended = feed(2, "dst,src");
    wait_for("the second look", || mended.output().contains("tried on all").then_some(()));
    kafka.send_to("headed", 0, ["0,5".into()]).await;
    eventually("the last call", async || edges(&cluster).await.iter().any(|edge| edge[0] == 5)).await;
    assert_each_once(&cluster, 5).await;
    assert!(edges(&cluster).await.iter().all(|edge| edge[1] == 0));
}

async fn a_restart_does_not_pass_a_renamed_weight(kafka: &Kafka) {
    kafka.create("totals", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let total = |name: &'static str| move |src: u64| json!({"src": src, "dst": 0, name: 5}).to_string();
    kafka.send_to("totals", 0, (1..=10).map(total("weight"))).await;
    let first = kafka.feed(&cluster, "calls --topic totals --group totals-1");
    await_calls(&cluster, 50).await;
    drop(first);
    kafka.send_to("totals", 0, (11..=200).map(total("calls"))).await;
    assert_stops(&mut kafka.feed(&cluster, "calls --topic totals --group totals-2"), "may have been renamed");
    assert_eq!(await_calls(&cluster, 50).await, 50);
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
