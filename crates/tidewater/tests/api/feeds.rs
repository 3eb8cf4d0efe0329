//! `tidewater feed`, between a real cluster and a real Kafka.

mod foreign_ids;
mod histories;
mod imported;
mod large_records;
mod losses;
mod mistakes;
mod neighbours;
mod odd_records;
mod remedies;
mod rows;
mod rules;
mod selections;
mod stale_brokers;
mod stops;

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::client::DefaultClientContext;
use rdkafka::consumer::{Consumer, StreamConsumer};
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::message::{Headers, OwnedMessage};
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};
use rdkafka::util::Timeout;
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use rustix::process::{Signal, kill_process};
use serde_json::json;
use tidewater_harness::{Folder, Ports, Process, await_page, wait_for};
use tidewater_kafka::{Jars, Node, Voter};

use super::*;

const PARTITIONS: i32 = 3;
const CALLERS: u64 = 1_000;

/// A user's own Kafka: one controller and one broker.
struct Kafka {
    /// Where the test itself connects.
    address: String,
    /// Where feeds do, with TLS and a password.
    guarded_url: String,
    _processes: [tidewater_kafka::Process; 2],
    controller: Node,
    ports: Ports,
    folder: Folder,
}

impl Kafka {
    fn start() -> Self {
        Self::start_with("broker.session.timeout.ms=300000")
    }

    /// A broker that restarts may have to wait until its old session has ended.
    fn start_with(session_timeout: &str) -> Self {
        let (jars, ports, folder) = (Jars::fetch().unwrap(), Ports::reserve(), Folder::default());
        let settings = [
            // There is only one broker, so feeds have to make their topics with fewer.
            "default.replication.factor=4",
            "group.initial.rebalance.delay.ms=0",
            session_timeout,
        ];
        let [address, guarded] = [1, 2].map(|offset| format!("127.0.0.1:{}", ports.at(offset)));
        let (listeners, properties) = guard(folder.path(), &address, &guarded);
        let nodes = [0, 1].map(|id: u16| Node {
            cluster: "feeds".into(),
            controllers: vec![Voter { id: 0, address: format!("127.0.0.1:{}", ports.at(0)) }],
            id: id.into(),
            host: "127.0.0.1".into(),
            port: ports.at(id),
            folder: folder.path().join(id.to_string()),
            settings: [&settings.map(String::from)[..], if id == 0 { &[] } else { &listeners }].concat(),
        });
        let processes = nodes.each_ref().map(|node| {
            node.format(&jars, true).unwrap();
            node.start(&jars).unwrap()
        });
        let [controller, _] = nodes;
        let guarded_url = format!("kafka://{guarded}?properties={}", properties.display());
        Self { address, guarded_url, _processes: processes, controller, ports, folder }
    }

    fn config(&self) -> ClientConfig {
        ClientConfig::from_iter([("bootstrap.servers".into(), self.address.clone())])
    }

    fn admin(&self) -> AdminClient<DefaultClientContext> {
        self.config().create().unwrap()
    }

    async fn create(&self, topic: &str, partitions: i32) {
        let options = AdminOptions::new().request_timeout(Some(PATIENCE));
        let new = NewTopic::new(topic, partitions, TopicReplication::Fixed(1));
        // A starved Kafka can time out, try again, and find what it made the first time.
        let made = self.admin().create_topics([&new], &options).await.unwrap().remove(0);
        assert!(matches!(made, Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists))), "{made:?}");
        // The controller answers before the broker has heard, and a feed ends if the broker denies its topic.
        let consumer: StreamConsumer = self.config().create().unwrap();
        wait_for("the broker to have the topic", || consumer.fetch_watermarks(topic, 0, PATIENCE).ok());
    }

    async fn send(&self, topic: &str, compression: &str, records: impl IntoIterator<Item = String>) {
        let mut config = self.config();
        config.set("enable.idempotence", "true").set("compression.type", compression);
        let (producer, records): (FutureProducer, Vec<_>) = (config.create().unwrap(), records.into_iter().collect());
        let sends = records.iter().zip((0..PARTITIONS).cycle()).map(|(record, partition)| {
            producer.send(FutureRecord::<(), _>::to(topic).partition(partition).payload(record), Timeout::Never)
        });
        try_join_all(sends).await.unwrap();
    }

    /// Reads a topic of one partition from its start.
    fn reader(&self, topic: &str) -> impl AsyncFn() -> OwnedMessage + use<> {
        let consumer: StreamConsumer = self.config().set("group.id", "test").create().unwrap();
        let mut start = TopicPartitionList::new();
        start.add_partition_offset(topic, 0, Offset::Beginning).unwrap();
        consumer.assign(&start).unwrap();
        async move || tokio::time::timeout(PATIENCE, consumer.recv()).await.unwrap().unwrap().detach()
    }

    /// Gives the sum of a group's committed offsets.
    fn progress(&self, group: &str, topic: &str) -> impl Fn() -> u64 + use<> {
        let consumer: StreamConsumer = self.config().set("group.id", group).create().unwrap();
        let mut partitions = TopicPartitionList::new();
        partitions.add_partition_range(topic, 0, PARTITIONS - 1);
        move || {
            let committed = consumer.committed_offsets(partitions.clone(), PATIENCE).unwrap();
            let offsets = committed.elements().into_iter().filter_map(|partition| partition.offset().to_raw());
            offsets.filter_map(|offset| u64::try_from(offset).ok()).sum()
        }
    }

    fn feed(&self, cluster: &Cluster, arguments: &str) -> Process {
        let mut command = Command::new(BINARY);
        command.arg("feed").args(arguments.split(' ')).env("TIDEWATER_URL", cluster.gateways().join(","));
        Process::spawn(command.env("TIDEWATER_KAFKA", &self.guarded_url))
    }
}

/// A broker's settings for a second listener with TLS and SASL, and a client's file of properties for it.
fn guard(folder: &Path, open: &str, guarded: &str) -> (Vec<String>, PathBuf) {
    assert!(Command::new(BINARY).args(["certificates", "--out"]).arg(folder).output().unwrap().status.success());
    let [key, certificate] = ["gateway.key", "gateway.pem"].map(|name| fs::read(folder.join(name)).unwrap());
    let (keys, properties) = (folder.join("keys.pem"), folder.join("client.properties"));
    fs::write(&keys, [key, certificate].concat()).unwrap();
    let login = "security.protocol=SASL_SSL\nsasl.mechanism=PLAIN\nsasl.username=ann\nsasl.password=open";
    fs::write(&properties, format!("{login}\nssl.ca.location={}", folder.join("authority.pem").display())).unwrap();

    let users = "org.apache.kafka.common.security.plain.PlainLoginModule required user_ann=open;";
    let settings = vec![
        format!("listeners=PLAINTEXT://{open},SAFE://{guarded}"),
        format!("advertised.listeners=PLAINTEXT://{open},SAFE://{guarded}"),
        "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SAFE:SASL_SSL".into(),
        "ssl.keystore.type=PEM".into(),
        format!("ssl.keystore.location={}", keys.display()),
        "sasl.enabled.mechanisms=PLAIN".into(),
        format!("listener.name.safe.plain.sasl.jaas.config={users}"),
    ];
    (settings, properties)
}

/// Plays each scene on a thread of its own, since the harness blocks.
fn in_parallel(scenes: Range<u64>, play: impl AsyncFn(u64) + Sync) {
    let (runtime, play) = (&tokio::runtime::Handle::current(), &play);
    std::thread::scope(|threads| scenes.for_each(|scene| _ = threads.spawn(move || runtime.block_on(play(scene)))));
}

/// Puts a cluster back to a backup, behind the same gateways, while these feeds go on running.
fn restore_under(feeds: &[Process], cluster: &mut Cluster, backup: &str) {
    // The feeds are frozen, so that they meet the new cluster without having seen the old one go.
    feeds.iter().for_each(|feed| kill_process(feed.pid(), Signal::STOP).unwrap());
    assert!(cluster.supervisor().stop().success());
    fs::remove_dir_all(cluster.dir().join("data")).unwrap();
    let backup = cluster.dir().join(backup);
    cluster.resume(&["--workers", "1", "--restore", backup.to_str().unwrap()]);
    feeds.iter().for_each(|feed| kill_process(feed.pid(), Signal::CONT).unwrap());
}

fn calls(numbers: Range<u64>) -> impl Iterator<Item = String> {
    numbers.map(|number| {
        json!({"from": {"number": format!("+447700900{:03}", number % CALLERS)}, "to": 5_000}).to_string()
    })
}

async fn await_calls(cluster: &Cluster, at_least: u64) -> u64 {
    let began = Instant::now();
    loop {
        let applied = edges(cluster).await.iter().map(|edge| edge[2]).sum();
        if applied >= at_least {
            return applied;
        }
        assert!(began.elapsed() < PATIENCE, "only {applied} of {at_least} calls have arrived");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn feeds_carry_calls_in_and_alerts_out() {
    let kafka = Kafka::start();
    for topic in ["calls", "lines", "gappy", "restored", "misread", "watched", "detailed"] {
        kafka.create(topic, PARTITIONS).await;
    }
    kafka.create("alerts", 1).await;
    tokio::join!(
        each_call_applies_once(&kafka),
        bad_records_are_set_aside(&kafka),
        recovered_letters_count_once(&kafka),
        gaps_are_closed(&kafka),
        fields_reach_a_cluster_with_a_window_and_stop_a_feed_without(&kafka),
        a_first_start_takes_the_clusters_region_and_logs_no_error(&kafka),
        monitors_are_told(&kafka),
        what_a_backup_lacks_is_read_again(&kafka),
        no_alert_is_missed(&kafka)
    );
}

async fn fields_reach_a_cluster_with_a_window_and_stop_a_feed_without(kafka: &Kafka) {
    let call = |secs: u64| json!({"src": 1, "dst": 2, "time": 1_700_000_000, "secs": secs, "at": {"cell": "A7"}});
    kafka.send("detailed", "none", (0..10).map(|secs| call(secs).to_string())).await;
    let arguments = "calls --topic detailed --duration secs --cell at.cell";
    let plain = start(&["--workers", "1"]).await;
    let mut refused = kafka.feed(&plain, arguments);
    assert!(!refused.wait().success() && refused.output().contains("--window"), "{}", refused.output());

    let cluster = start(&["--workers", "1", "--window", "7d"]).await;
    let _feed = kafka.feed(&cluster, &format!("{arguments} --group windowed"));
    await_calls(&cluster, 10).await;
    assert_eq!(call_fields::exported(&cluster, &["activity"]).await[0], "1,10,1,45,0,0,1,1,10");
}

async fn each_call_applies_once(kafka: &Kafka) {
    let cluster = start(&["--workers", "2"]).await;
    let feed = |group| kafka.feed(&cluster, &format!("calls --topic calls --src from.number --dst to --group {group}"));
    let mut first = feed("first");
    kafka.send("calls", "zstd", calls(0..20_000)).await;
    await_calls(&cluster, 20_000).await;

    // With the gateways frozen, the feed dies with a batch on its way, which they may yet log.
    let gateways = ["gateway-0", "gateway-1"].map(|name| cluster.node(name));
    gateways.iter().for_each(tidewater_harness::Node::freeze);
    kafka.send("calls", "lz4", calls(20_000..60_000)).await;
    first.crash();
    gateways.iter().for_each(tidewater_harness::Node::thaw);
    let successor = feed("first");
    kafka.send("calls", "snappy", calls(60_000..80_000)).await;
    assert_eq!(await_calls(&cluster, 80_000).await, 80_000);

    // Another group has no offsets, and still applies nothing twice.
    drop(successor);
    let mut second = feed("second");
    kafka.send("calls", "gzip", calls(80_000..81_000)).await;
    await_calls(&cluster, 81_000).await;

    // A feed skips what the cluster had when it began, so only two that run together send the same records.
    let repeats = async || cluster.client().status(Wanted::LATEST).await.unwrap().value.repeats;
    let earlier_repeats = repeats().await;
    let (mut twin, mut total) = (feed("twin"), 81_000);
    let [second_progress, twin_progress] = ["second", "twin"].map(|group| kafka.progress(group, "calls"));
    let began = Instant::now();
    while repeats().await == earlier_repeats {
        assert!(began.elapsed() < PATIENCE, "the twin has sent nothing");
        kafka.send("calls", "none", calls(total..total + CALLERS)).await;
        total += CALLERS;
        await_calls(&cluster, total).await;
    }
    kafka.send("calls", "none", calls(total..total + 80_000)).await;
    total += 80_000;
    while second_progress() < total || twin_progress() < total {
        assert!(began.elapsed() < PATIENCE, "the feeds have not both sent every record");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(second.stop().success() && twin.stop().success());
    let weights = Vec::from_iter(edges(&cluster).await.iter().map(|edge| edge[2]));
    assert_eq!(weights, [total / CALLERS; CALLERS as usize]);
}

async fn a_first_start_takes_the_clusters_region_and_logs_no_error(kafka: &Kafka) {
    let cluster = start(&["--workers", "1", "--region", "GB"]).await;
    kafka.create("national", PARTITIONS).await;
    kafka.send("national", "none", ["07400 123456;7400123457".into()]).await;
    let feed = kafka.feed(&cluster, "calls --topic national --csv src,dst");
    await_calls(&cluster, 1).await;
    assert_eq!(edges(&cluster).await[0][..2], [447_400_123_456, 447_400_123_457]);
    let output = feed.output();
    assert!(output.contains("making national-dead-letters with 1 replicas"), "{output}");
    assert!(!output.contains("AutoOffsetReset"), "{output}");
}

async fn bad_records_are_set_aside(kafka: &Kafka) {
    // A window this short keeps times to the second.
    let cluster = start(&["--workers", "1", "--window", "7s"]).await;
    for (arguments, words) in [("--topic absent", "no topic absent"), ("--topic lines --csv a,b", "no column `src`")] {
        let mut feed = kafka.feed(&cluster, &format!("calls {arguments}"));
        wait_for("a refusal", || feed.output().contains(words).then_some(()));
        assert!(!feed.wait().success());
    }

    let bad = ["447700900123,two,1,50000", "", "447700900123,2,1,4000000000000", "447700900123,2,1,4100000000000"];
    let good = ["1,2,3,65000", "1,2,4,66999", "3,4,1,1970-01-01T00:01:10Z"];
    kafka.send("lines", "none", [&good[..1], &bad, &good[1..]].concat().into_iter().map(String::from)).await;
    let feed =
        kafka.feed(&cluster, "calls --topic lines --csv src,dst,count,at --weight count --time at --milliseconds");
    await_calls(&cluster, 8).await;
    assert_eq!(edges(&cluster).await, [[1, 2, 7, 66], [3, 4, 1, 70]]);

    let (next, mut letters) = (kafka.reader("lines-dead-letters"), BTreeSet::new());
    while letters.len() < bad.len() {
        let letter = next().await;
        let headers = letter.headers().unwrap().iter().take(5).map(|header| header.value);
        let fields = headers.chain([letter.payload()]).map(|bytes| str::from_utf8(bytes.unwrap_or_default()).unwrap());
        letters.insert(Vec::from_iter(fields).join("|"));
    }
    let no_number =
        "`dst` is not a whole number from 0 to 2^64-1, or a phone number with its + (give --region for national ones)";
    let early = "its time is too far ahead, after the end of the window";
    let expected = [
        format!("lines|1|0|kafka:lines:1|{no_number}|{}", bad[0]),
        "lines|2|0|kafka:lines:2|it has 1 columns, not 4|".into(),
        format!("lines|0|1|kafka:lines:0|{early}|{}", bad[2]),
        format!("lines|1|1|kafka:lines:1|{early}|{}", bad[3]),
    ];
    assert_eq!(letters, expected.into());
    assert!(!feed.output().contains("447700900123"));
}

async fn recovered_letters_count_once(kafka: &Kafka) {
    kafka.create("misread-dead-letters", 1).await;
    kafka.send("misread", "none", calls(0..30)).await;
    // Feeds of other clusters set each record aside twice and leave its id open in this one, as two crashes would.
    let next = kafka.reader("misread-dead-letters");
    for group in ["one", "two"] {
        let other = start(&["--workers", "1"]).await;
        let _feed = kafka.feed(&other, &format!("calls --topic misread --group {group}"));
        for _ in 0..30 {
            next().await;
        }
    }

    let cluster = start(&["--workers", "1"]).await;
    let mended = |topic| kafka.feed(&cluster, &format!("calls --topic {topic} --src from.number --dst to"));
    assert!(mended("misread-dead-letters --recover").wait().success());
    assert_eq!(await_calls(&cluster, 30).await, 30);
    let _feed = mended("misread");
    let has_read = kafka.progress("tidewater-feed-misread", "misread");
    kafka.send("misread", "none", calls(30..60)).await;
    let began = Instant::now();
    while has_read() < 60 {
        assert!(began.elapsed() < PATIENCE, "the feed has not read every record");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(await_calls(&cluster, 60).await, 60);
}

async fn monitors_are_told(kafka: &Kafka) {
    let (cluster, ports) = (start(&["--workers", "1"]).await, Ports::reserve());
    let [calls_at, alerts_at] = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.at(offset)));
    let _calls = kafka.feed(&cluster, &format!("calls --topic watched --metrics {calls_at}"));
    let _alerts = kafka.feed(&cluster, &format!("alerts --topic told --threshold 900 --metrics {alerts_at}"));
    let old_call = || json!({"src": 1, "dst": 2, "time": 1}).to_string();
    kafka.send("watched", "none", ["not a call".into(), old_call(), old_call(), old_call()]).await;
    for words in ["records_total 4", "dead_letters_total 1", "open_letters{partition=\"0\"} 1", "tidewater_ready 1"] {
        await_page(&calls_at, "/metrics", words);
    }
    for name in super::monitoring::named_metrics().0 {
        tidewater_harness::await_metric_named(&calls_at, name);
    }
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs().to_string();
    await_page(&calls_at, "/metrics", &format!("newest_call_age_seconds {}", &now[..3]));
    await_page(&alerts_at, "/readyz", "200 OK");
    apply(&cluster, "a", &[Change::Flag(7)]).await;
    await_page(&alerts_at, "/metrics", "feed_alerts_total 1");

    // The lag is measured even while the feed waits for the cluster.
    ["gateway-0", "gateway-1"].iter().for_each(|name| cluster.node(name).freeze());
    kafka.send("watched", "none", [old_call()]).await;
    await_page(&calls_at, "/metrics", "lag_records{partition=\"0\"} 1");

    // An open transaction holds the feed back, so its records count too.
    let producer: FutureProducer = kafka.config().set("transactional.id", "left-open").create().unwrap();
    producer.init_transactions(PATIENCE).unwrap();
    producer.begin_transaction().unwrap();
    producer.send(FutureRecord::<(), _>::to("watched").partition(0).payload(&old_call()), PATIENCE).await.unwrap();
    await_page(&calls_at, "/metrics", "lag_records{partition=\"0\"} 2");
}

/// Each round leaves 1,100 gaps in every partition, and the last finds those of a feed that was killed.
async fn gaps_are_closed(kafka: &Kafka) {
    let cluster = start(&["--workers", "1"]).await;
    let feed = || kafka.feed(&cluster, "calls --topic gappy --src from.number --dst to --give-up-after 1000");
    let (mut running, each_round) = (feed(), 1_100 * PARTITIONS as u64);
    for round in 1..=3 {
        if round == 3 {
            running.crash();
            running = feed();
        }
        kafka.send("gappy", "none", calls(0..each_round).flat_map(|call| ["not a call".into(), call])).await;
        assert_eq!(await_calls(&cluster, round * each_round).await, round * each_round);
    }
    // A feed gives letters up only after the batch that has brought them.
    let are_few = async || cluster.client().sources(None, 0).await.unwrap().iter().all(|source| source.gaps <= 1_000);
    eventually("the letters to be given up", are_few).await;
}

async fn what_a_backup_lacks_is_read_again(kafka: &Kafka) {
    let old = start(&["--workers", "1"]).await;
    let feed = |cluster| kafka.feed(cluster, "calls --topic restored --src from.number --dst to");
    let mut first = feed(&old);
    kafka.send("restored", "none", calls(0..1)).await;
    await_calls(&old, 1).await;
    let claimed = old.client().sources(None, 0).await.unwrap();
    run(&old, &["backup", "--out", "backup"]).unwrap();
    for total in [301, 601] {
        kafka.send("restored", "none", calls(total - 300..total)).await;
        await_calls(&old, total).await;
    }
    assert!(first.stop().success());

    let new = start_restored(&old, "backup", &["--workers", "1"]).await;
    // The group is at the end of the topic, and nothing more comes.
    let _second = feed(&new);
    assert_eq!(await_calls(&new, 601).await, 601);
    let claimed = claimed.iter().filter(|status| status.source.as_str().ends_with(['0', '1', '2'])).count();
    assert_eq!(claimed, PARTITIONS as usize, "even partitions without records are claimed");
}

/// The backup has a gap that is still open in each partition. This runs apart from the rest, whose blocking would give
/// the feed the time to close it.
#[tokio::test(flavor = "multi_thread")]
async fn a_feed_that_runs_across_a_restore_closes_nothing_that_the_backup_lacks() {
    let kafka = Kafka::start();
    kafka.create("outlived", PARTITIONS).await;
    let mut cluster = start(&["--workers", "1"]).await;
    let (feed, each) = (kafka.feed(&cluster, "calls --topic outlived --src from.number --dst to"), PARTITIONS as u64);
    // A feed closes gaps as soon as it has begun, and then not for a while.
    for total in [each, 2 * each] {
        kafka.send("outlived", "none", calls(total - each..total)).await;
        await_calls(&cluster, total).await;
    }
    kafka.send("outlived", "none", (0..each).map(|_| "not a call".into()).chain(calls(0..each))).await;
    await_calls(&cluster, 3 * each).await;
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    kafka.send("outlived", "none", calls(0..each)).await;
    await_calls(&cluster, 4 * each).await;

    restore_under(std::slice::from_ref(&feed), &mut cluster, "backup");
    assert_eq!(await_calls(&cluster, 4 * each).await, 4 * each);
}

async fn no_alert_is_missed(kafka: &Kafka) {
    let mut cluster = start(&["--workers", "2"]).await;
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    let feed = |cluster: &Cluster| kafka.feed(cluster, "alerts --topic alerts --threshold 900");
    let reader = kafka.reader("alerts");
    let (mut seen, mut opened_in) = (BTreeSet::new(), std::collections::BTreeMap::new());
    let mut next = async || loop {
        let record = String::from_utf8(reader().await.payload().unwrap().into()).unwrap();
        if seen.insert(record.clone()) {
            let record: Value = record.parse().unwrap();
            let opened_in = opened_in.entry(record["alert_id"].to_string()).or_insert(record["cluster"].clone());
            // A restore takes the other numbers' flags away, which closes their alerts at any moment after it.
            if record["alert_state"] == "closed" && record["id"] != u64::MAX {
                let is_unflagged = record["closed_by"] == "mark" && record["flagged"] == false;
                assert!(is_unflagged && record["cluster"] != *opened_in, "{record}");
                continue;
            }
            return json!([record["type"], record["id"], record["previous_score"], record["score"]]);
        }
    };
    let mut first = feed(&cluster);
    wait_for("the feed to begin", || {
        assert_eq!(first.ended(), None);
        first.output().contains("sending the alerts").then_some(())
    });
    apply(&cluster, "a", &[Change::Flag(u64::MAX)]).await;
    assert_eq!(next().await, json!(["alert", u64::MAX, 0, 1000]));

    first.crash();
    apply(&cluster, "b", &[Change::Unflag(u64::MAX)]).await;
    let mut second = feed(&cluster);
    assert_eq!(next().await, json!(["alert", u64::MAX, 1000, 0]));

    cluster.node("worker-1").kill();
    assert_eq!(next().await[0], "gap");

    // The place that Kafka keeps is another cluster's after each restore, and is ahead of the new one's supersteps.
    for (id, is_restarted) in [(1, false), (2, true)] {
        for number in 0..20 {
            apply(&cluster, &format!("idle-{number}"), &[Change::Unflag(9)]).await;
        }
        apply(&cluster, "last", &[Change::Flag(10 + id)]).await;
        while next().await[1] != 10 + id {}
        if is_restarted {
            second.crash();
            restore_under(&[], &mut cluster, "backup");
            second = feed(&cluster);
        } else {
            restore_under(std::slice::from_ref(&second), &mut cluster, "backup");
        }
        assert_eq!(next().await[0], "gap");
        apply(&cluster, "c", &[Change::Flag(id)]).await;
        assert_eq!(next().await, json!(["alert", id, 0, 1000]));
    }
}
