//! Whoever does just what a stopped feed prints ends with every call once. `stops.rs` follows the other remedies.

use rdkafka::admin::{AlterConfig, ResourceSpecifier};

use super::stops::{MAPPING, assert_stops, transactional_producer};
use super::*;

/// Runs the commands that a feed has printed, of which there must be some.
pub(super) fn run_printed(cluster: &Cluster, feed: &Process) {
    let output = feed.output();
    let commands = Vec::from_iter(output.lines().filter_map(|line| line.trim().strip_prefix("tidewater sources ")));
    assert!(!commands.is_empty(), "{output}");
    for command in commands {
        let words = command.split_whitespace().take_while(|&word| word != "#");
        run(cluster, &Vec::from_iter(["sources"].into_iter().chain(words))).unwrap();
    }
}

/// The option that a feed has printed on a line of its own.
pub(super) fn printed_option(feed: &Process) -> String {
    feed.output().lines().map(str::trim).find(|line| line.starts_with("--")).expect("it prints an option").into()
}

/// Waits for so many of [`calls`], and checks that no caller has two.
pub(super) async fn assert_each_once(cluster: &Cluster, count: u64) {
    eventually("every caller", async || edges(cluster).await.len() as u64 >= count).await;
    assert_eq!(Vec::from_iter(edges(cluster).await.iter().map(|edge| edge[2])), vec![1; count as usize]);
}

pub(super) async fn closed_below(cluster: &Cluster, source: &str) -> Option<u64> {
    let sources = cluster.client().sources(Source::new(source).ok(), 0).await.unwrap();
    sources.iter().find(|it| it.source.as_str() == source)?.lowest_open
}

impl Kafka {
    pub(super) async fn send_to(&self, topic: &str, partition: i32, records: impl IntoIterator<Item = String>) {
        let producer: FutureProducer = self.config().set("enable.idempotence", "true").create().unwrap();
        let records = Vec::from_iter(records);
        let record = |payload| FutureRecord::<(), _>::to(topic).partition(partition).payload(payload);
        try_join_all(records.iter().map(|payload| producer.send(record(payload), Timeout::Never))).await.unwrap();
    }
}

/// A second broker, which has one partition of a topic and no group.
struct Leader {
    node: Node,
    process: tidewater_kafka::Process,
}

impl Leader {
    fn start(kafka: &Kafka) -> Self {
        let (port, folder) = (kafka.ports.at(3), kafka.folder.path().join("2"));
        let (node, jars) = (Node { id: 2, port, folder, ..kafka.controller.clone() }, Jars::fetch().unwrap());
        node.format(&jars, true).unwrap();
        Self { process: node.start(&jars).unwrap(), node }
    }

    fn segment(&self, topic: &str) -> PathBuf {
        self.node.folder.join(format!("data/{topic}-0/00000000000000000000.log"))
    }

    /// Restarts it as after a power cut, with only so many bytes of each of these segments.
    fn lose_ends(&mut self, kept: &[(PathBuf, u64)]) {
        self.process.ask_to_stop().unwrap();
        wait_for("the broker to stop", || self.process.ended().unwrap());
        for (segment, bytes) in kept {
            fs::File::options().write(true).open(segment).unwrap().set_len(*bytes).unwrap();
        }
        for proof_of_sync in [".kafka_cleanshutdown", "recovery-point-offset-checkpoint"] {
            fs::remove_file(self.node.folder.join("data").join(proof_of_sync)).unwrap();
        }
        self.process = self.node.start(&Jars::fetch().unwrap()).unwrap();
    }
}

/// The first of three partitions loses its last 10 records, and then has fewer new ones than that, or more. Each feed has
/// resumed in a lull, and is frozen meanwhile, in a session that outlasts this.
#[tokio::test(flavor = "multi_thread")]
async fn a_lost_end_stops_a_feed_and_its_remedy_counts_every_partition_once() {
    const REGROWN: [u64; 3] = [0, 5, 30];
    let kafka = Kafka::start_with("broker.session.timeout.ms=30000");
    let (mut leader, mut kept, mut scenes) = (Leader::start(&kafka), Vec::new(), Vec::new());
    let properties = kafka.folder.path().join("patient.properties");
    fs::write(&properties, "session.timeout.ms=300000").unwrap();
    let feed = |cluster: &Cluster, topic: &str, options: &str| {
        let url = format!("kafka://{}?properties={}", kafka.address, properties.display());
        kafka.feed(cluster, format!("calls --kafka {url} --topic {topic} {MAPPING} {options}").trim())
    };
    let create = async |topic: &str, brokers: &[&[i32]]| {
        let new = NewTopic::new(topic, brokers.len() as i32, TopicReplication::Variable(brokers));
        eventually("both brokers to take a topic", async || {
            let made = kafka.admin().create_topics([&new], &AdminOptions::new()).await.unwrap().remove(0);
            matches!(made, Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists)))
        })
        .await;
    };
    create("__consumer_offsets", &[&[1]]).await;
    for topic in REGROWN.map(|count| format!("regrown-by-{count}")) {
        create(&topic, &[&[2], &[1], &[1]]).await;
        kafka.send(&topic, "none", calls(0..60)).await;
        kept.push((leader.segment(&topic), fs::metadata(leader.segment(&topic)).unwrap().len()));
        kafka.send_to(&topic, 0, calls(60..70)).await;
        let (cluster, ports) = (start(&["--workers", "1"]).await, Ports::reserve());
        let first = feed(&cluster, &topic, &format!("--group first-{topic}"));
        await_calls(&cluster, 70).await;
        drop(first);
        let metrics = format!("127.0.0.1:{}", ports.at(0));
        let resumed = feed(&cluster, &topic, &format!("--metrics {metrics}"));
        await_page(&metrics, "/metrics", "lag_records{");
        scenes.push((topic, cluster, resumed, ports));
    }

    scenes.iter().for_each(|(_, _, feed, _)| kill_process(feed.pid(), Signal::STOP).unwrap());
    leader.lose_ends(&kept);
    for ((topic, cluster, stopped, _), count) in scenes.iter_mut().zip(REGROWN).rev() {
        kafka.send_to(topic, 0, calls(70..70 + count)).await;
        kill_process(stopped.pid(), Signal::CONT).unwrap();
        assert_stops(stopped, "has gone back");
        let source = printed_option(stopped);
        assert_stops(&mut feed(cluster, topic, &source), "would count twice");
        run_printed(cluster, stopped);
        let _successor = feed(cluster, topic, &source);
        kafka.send(topic, "none", calls(200..203)).await;
        assert_each_once(cluster, 73 + count).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_remedy_that_is_followed_to_the_letter_leaves_every_call_once() {
    let kafka = Kafka::start();
    in_parallel(0..10, async |scene| match scene {
        0 => for_a_mirrored_topic(&kafka).await,
        1 => for_a_topic_of_letters_that_is_too_small(&kafka).await,
        2 => for_junk_that_uses_up_the_gaps_before_any_partition_has_reached_its_limit(&kafka).await,
        3 => for_ambiguous_numbers_which_are_never_given_up(&kafka).await,
        4 => none_is_needed_for_a_skip_into_an_open_transaction(&kafka).await,
        5 => none_is_needed_for_a_return_to_a_cold_copy(&kafka).await,
        6 => for_deleted_records_whose_letters_are_left(&kafka).await,
        7 => for_a_new_source_beside_the_old_ones_letters(&kafka).await,
        8 => for_a_lost_end_that_was_noted_and_never_written(&kafka).await,
        _ => none_is_needed_for_markers_that_a_killed_feed_left_open(&kafka).await,
    });
}

async fn for_a_mirrored_topic(kafka: &Kafka) {
    let cluster = start(&["--workers", "1"]).await;
    for (topic, count) in [("original", 10), ("mirror", 15)] {
        kafka.create(topic, 1).await;
        kafka.send_to(topic, 0, calls(0..count)).await;
    }
    let feed = |options| kafka.feed(&cluster, &format!("calls {MAPPING} --topic {options}"));
    let _original = feed("original");
    await_calls(&cluster, 10).await;
    assert_stops(&mut feed("mirror --source original"), "below the first record that is no copy");
    run(&cluster, &["sources", "close", "kafka:copied:0:read", "--below", "10"]).unwrap();
    let _mirror = feed("mirror --source copied");
    assert_each_once(&cluster, 15).await;
}

async fn for_a_topic_of_letters_that_is_too_small(kafka: &Kafka) {
    let (admin, options) = (kafka.admin(), AdminOptions::new().request_timeout(Some(PATIENCE)));
    let small = NewTopic::new("tight-dead-letters", 1, TopicReplication::Fixed(1)).set("max.message.bytes", "100");
    admin.create_topics([&small], &options).await.unwrap();
    kafka.create("tight", 1).await;
    kafka.send_to("tight", 0, ["not a call".into()].into_iter().chain(calls(0..3))).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed = || kafka.feed(&cluster, &format!("calls --topic tight {MAPPING}"));
    assert_stops(&mut feed(), "Raise its max.message.bytes");
    let resource = || ResourceSpecifier::Topic("tight-dead-letters");
    admin.alter_configs([&AlterConfig::new(resource()).set("max.message.bytes", "9999")], &options).await.unwrap();
    eventually("the broker to have the new limit", async || {
        let described = admin.describe_configs([&resource()], &options).await.unwrap().remove(0).unwrap();
        described.get("max.message.bytes").unwrap().value.as_deref() == Some("9999")
    })
    .await;
    let _mended = feed();
    kafka.reader("tight-dead-letters")().await;
    assert_each_once(&cluster, 3).await;
}

/// So many gaps: a call after each record of the other kind.
fn alternating(other: &str, gaps: usize) -> impl Iterator<Item = String> {
    [other, "+12125550100,+12125550101"].into_iter().cycle().take(2 * gaps).map(String::from)
}

async fn for_junk_that_uses_up_the_gaps_before_any_partition_has_reached_its_limit(kafka: &Kafka) {
    kafka.create("junky", 2).await;
    let cluster = start(&["--workers", "1", "--gaps-per-source", "20000"]).await;
    let feed = |options| kafka.feed(&cluster, &format!("calls --topic junky --csv src,dst{options}"));
    kafka.send_to("junky", 1, alternating("junk", 15_000)).await;
    let mut plain = feed("");
    await_calls(&cluster, 15_000).await;
    // A gateway learns only from a later superstep that a source has passed its budget.
    kafka.send_to("junky", 0, alternating("junk", 20_001)).await;
    await_calls(&cluster, 35_001).await;
    apply(&cluster, "idle", &[Change::Unflag(1)]).await;
    kafka.send_to("junky", 0, alternating("junk", 9_999)).await;
    assert_stops(&mut plain, "or with --give-up-after");
    assert_stops(&mut feed(" --give-up-after 50000"), "a lower --give-up-after");
    let _lower = feed(" --give-up-after 32000");
    assert_eq!(await_calls(&cluster, 45_000).await, 45_000);
}

async fn for_ambiguous_numbers_which_are_never_given_up(kafka: &Kafka) {
    kafka.create("foreign", 1).await;
    let cluster = start(&["--workers", "1", "--gaps-per-source", "20000", "--region", "US"]).await;
    let feed =
        |options| kafka.feed(&cluster, &format!("calls --topic foreign --csv src,dst --give-up-after {options}"));
    kafka.send_to("foreign", 0, alternating("6598765432,12125550100", 20_001)).await;
    let mut unsure = feed("10");
    assert_eq!(await_calls(&cluster, 20_001).await, 20_001);
    apply(&cluster, "idle", &[Change::Unflag(1)]).await;
    kafka.send_to("foreign", 0, alternating("6598765432,12125550100", 9_999)).await;
    assert_stops(&mut unsure, "with --if-ambiguous");
    let _told = feed("10 --if-ambiguous international");
    await_calls(&cluster, 60_000).await;
    let callers = Vec::from_iter(edges(&cluster).await.iter().map(|edge| [edge[0], edge[2]]));
    assert_eq!(callers, [[6_598_765_432, 30_000], [12_125_550_100, 30_000]]);
}

/// The test itself writes the calls between the markers, as a feed does just before it is killed.
async fn none_is_needed_for_markers_that_a_killed_feed_left_open(kafka: &Kafka) {
    kafka.create("unsettled", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed =
        |group| kafka.feed(&cluster, &format!("calls --topic unsettled {MAPPING} --give-up-after 3 --group {group}"));
    kafka.send_to("unsettled", 0, [json!({"src": 1, "dst": 2}).to_string()].into_iter().chain(calls(0..1))).await;
    let await_read = async |below| {
        eventually("a round", async || closed_below(&cluster, "kafka:unsettled:0:read").await >= Some(below)).await;
    };
    let killed = feed("unsettled-killed");
    await_read(2).await;
    drop(killed);
    let (client, source) = (cluster.client().for_feed(), Source::new("kafka:unsettled:0").unwrap());
    // A real feed would have noted its last record, which Kafka does not have yet.
    client.close(Source::new("kafka:unsettled:0:used").unwrap(), 21).await.unwrap();
    for offset in (2..22).step_by(2) {
        client.write(&Batch::numbered(source.clone(), offset, [insert(offset, 0, 1, 1)])).await.unwrap();
    }

    // Kafka gets those records only once the successor has tried the letters, and all but one after its next round.
    let successor = feed("unsettled-successor");
    wait_for("the letters to be tried", || successor.output().contains(" other records").then_some(()));
    let producer = transactional_producer(kafka, "unsettled");
    for call in calls(1..11) {
        producer.begin_transaction().unwrap();
        producer.send(FutureRecord::<(), _>::to("unsettled").payload(&call), PATIENCE).await.unwrap();
        producer.commit_transaction(PATIENCE).unwrap();
        await_read(3).await;
    }
    await_read(21).await;
    let mut recovery = kafka.feed(&cluster, "calls --topic unsettled-dead-letters --recover");
    assert!(recovery.wait().success(), "{}", recovery.output());
    assert_each_once(&cluster, 12).await;
}

async fn none_is_needed_for_a_skip_into_an_open_transaction(kafka: &Kafka) {
    kafka.create("open", 1).await;
    let (cluster, ports) = (start(&["--workers", "1"]).await, Ports::reserve());
    let producer = transactional_producer(kafka, "open");
    producer.begin_transaction().unwrap();
    producer.send(FutureRecord::<(), _>::to("open").payload("history"), PATIENCE).await.unwrap();
    run(&cluster, &["sources", "close", "kafka:open:0:read", "--below", "1"]).unwrap();
    let metrics = format!("127.0.0.1:{}", ports.at(0));
    let _feed = kafka.feed(&cluster, &format!("calls --topic open {MAPPING} --metrics {metrics}"));
    await_page(&metrics, "/metrics", "lag_records{");
    producer.commit_transaction(PATIENCE).unwrap();
    kafka.send_to("open", 0, calls(0..3)).await;
    assert_each_once(&cluster, 3).await;
}

/// The feed is frozen as soon as it has sent the calls that the copy lacks, which is nearly always before its next round.
async fn none_is_needed_for_a_return_to_a_cold_copy(kafka: &Kafka) {
    kafka.create("cold", 1).await;
    let mut cluster = start(&["--workers", "1"]).await;
    let feed = kafka.feed(&cluster, &format!("calls --topic cold {MAPPING}"));
    let [data, copy] = ["data", "copy"].map(|name| cluster.dir().join(name));
    let send = async |cluster: &Cluster, total| {
        kafka.send_to("cold", 0, calls(total - 10..total)).await;
        assert_each_once(cluster, total).await;
    };
    send(&cluster, 10).await;
    assert!(cluster.supervisor().stop().success());
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    cluster.resume(&["--workers", "1"]);
    send(&cluster, 20).await;

    kill_process(feed.pid(), Signal::STOP).unwrap();
    assert!(cluster.supervisor().stop().success());
    fs::remove_dir_all(&data).unwrap();
    fs::rename(copy, data).unwrap();
    cluster.resume(&["--workers", "1"]);
    kill_process(feed.pid(), Signal::CONT).unwrap();
    send(&cluster, 30).await;
}

/// A cluster that has read one call, five letters and another call, with a backup from after the first.
async fn with_letters_since_a_backup(kafka: &Kafka, topic: &str) -> Cluster {
    kafka.create(topic, 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let mut feed = kafka.feed(&cluster, &format!("calls --topic {topic} {MAPPING}"));
    kafka.send_to(topic, 0, calls(0..1)).await;
    await_calls(&cluster, 1).await;
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    kafka.send_to(topic, 0, (1..=5).map(|src| json!({"src": src, "dst": 0}).to_string()).chain(calls(1..2))).await;
    eventually("a round", async || closed_below(&cluster, &format!("kafka:{topic}:0:read")).await == Some(7)).await;
    assert!(feed.stop().success());
    cluster
}

async fn for_deleted_records_whose_letters_are_left(kafka: &Kafka) {
    let mut cluster = with_letters_since_a_backup(kafka, "expired").await;
    let mut offsets = TopicPartitionList::new();
    offsets.add_partition_offset("expired", 0, Offset::Offset(6)).unwrap();
    kafka.admin().delete_records(&offsets, &AdminOptions::new()).await.unwrap();
    restore_under(&[], &mut cluster, "backup");
    let feed = || kafka.feed(&cluster, &format!("calls --topic expired {MAPPING}"));
    let mut stopped = feed();
    assert_stops(&mut stopped, "has deleted");
    run_printed(&cluster, &stopped);
    let _resigned = feed();
    await_calls(&cluster, 2).await;
    assert!(kafka.feed(&cluster, "calls --topic expired-dead-letters --recover").wait().success());
    assert_each_once(&cluster, 7).await;
}

async fn for_a_new_source_beside_the_old_ones_letters(kafka: &Kafka) {
    let mut cluster = with_letters_since_a_backup(kafka, "renamed").await;
    let succeed = |cluster: &Cluster, mapping: &str| {
        let feed = || kafka.feed(cluster, &format!("calls --topic renamed --source heir {mapping}"));
        let mut stopped = feed();
        assert_stops(&mut stopped, "would count twice");
        run_printed(cluster, &stopped);
        feed()
    };
    let mut mended = succeed(&cluster, "--src src");
    assert_each_once(&cluster, 7).await;
    assert!(mended.stop().success());

    restore_under(&[], &mut cluster, "backup");
    let recover = || assert!(kafka.feed(&cluster, "calls --topic renamed-dead-letters --recover").wait().success());
    recover();
    let _unmended = succeed(&cluster, MAPPING);
    await_calls(&cluster, 7).await;
    recover();
    assert_each_once(&cluster, 7).await;
}

/// The test itself notes a record beyond the partition's end, as a feed did that was killed before it wrote the batch.
async fn for_a_lost_end_that_was_noted_and_never_written(kafka: &Kafka) {
    kafka.create("unwritten", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed = |options: &str| kafka.feed(&cluster, format!("calls --topic unwritten {MAPPING} {options}").trim());
    kafka.send_to("unwritten", 0, calls(0..1)).await;
    let mut first = feed("");
    await_calls(&cluster, 1).await;
    assert!(first.stop().success());
    kafka.send_to("unwritten", 0, calls(1..10)).await;
    cluster.client().for_feed().close(Source::new("kafka:unwritten:0:last").unwrap(), 12 << 20).await.unwrap();
    let mut stopped = feed("");
    assert_stops(&mut stopped, "has gone back");
    run_printed(&cluster, &stopped);
    let _successor = feed(&printed_option(&stopped));
    assert_each_once(&cluster, 10).await;
}
