//! A feed that cannot go on without dropping calls stops, and says what to do.

use rdkafka::admin::{AlterConfig, ResourceSpecifier};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use tidewater_gateway::Role;

use super::*;
use crate::admission::Site;

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_stops_rather_than_drop_a_call() {
    let kafka = Kafka::start();
    in_parallel(0..14, async |scene| match scene {
        0 => on_a_topic_that_was_made_anew(&kafka).await,
        1 => on_records_that_kafka_has_deleted(&kafka).await,
        2 => on_a_letter_that_kafka_will_not_take(&kafka).await,
        3 => letters_are_given_up_only_once_tried_and_are_then_not_called_recovered(&kafka).await,
        4 => on_ids_that_another_writer_has_used(&kafka).await,
        5 => on_another_record_than_it_read_at_an_offset(&kafka).await,
        6 => on_a_partition_that_grew_again_around_markers(&kafka).await,
        7 => on_marks_that_another_token_has_left(&kafka).await,
        8 => on_an_offset_that_compaction_may_have_emptied(&kafka).await,
        9 => on_calls_that_were_compacted_while_it_was_away(&kafka).await,
        10 => no_transaction_is_taken_for_a_hole(&kafka).await,
        11 => before_it_applies_a_record_of_a_topic_that_was_made_anew(&kafka).await,
        12 => on_used_ids_without_a_pause_for_each_batch_of_letters(&kafka).await,
        _ => on_more_letters_than_can_stay_open(&kafka).await,
    });
}

pub(super) const MAPPING: &str = "--src from.number --dst to";

#[track_caller]
pub(super) fn assert_stops(feed: &mut Process, words: &str) {
    assert_eq!(feed.wait().code(), Some(78), "a supervisor must not restart it");
    assert!(feed.output().contains(words), "{}", feed.output());
}

/// The new topic is longer than the old, so its offsets alone do not give it away.
async fn on_a_topic_that_was_made_anew(kafka: &Kafka) {
    kafka.create("anew", PARTITIONS).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed = |options| kafka.feed(&cluster, &format!("calls --topic anew {MAPPING} --group {options}"));
    let mut running = feed("running");
    kafka.send("anew", "none", calls(0..30).chain(["not a call".into()])).await;
    await_calls(&cluster, 30).await;
    kafka.reader("anew-dead-letters")().await;

    kafka.admin().delete_topics(&["anew"], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
    kafka.create("anew", PARTITIONS).await;
    assert_stops(&mut running, "made anew");
    kafka.send("anew", "none", calls(30..120)).await;
    assert_stops(&mut feed("restarted"), "made anew");
    let _renamed = feed("renamed --source second");
    assert_eq!(await_calls(&cluster, 120).await, 120);
}

/// The feed is frozen meanwhile, so that it finds the new topic where the old one was, and already longer.
async fn before_it_applies_a_record_of_a_topic_that_was_made_anew(kafka: &Kafka) {
    kafka.create("swapped", PARTITIONS).await;
    let cluster = start(&["--workers", "1"]).await;
    let mut running = kafka.feed(&cluster, &format!("calls --topic swapped {MAPPING}"));
    kafka.send("swapped", "none", calls(0..3)).await;
    await_calls(&cluster, 3).await;

    kill_process(running.pid(), Signal::STOP).unwrap();
    let options = AdminOptions::new().request_timeout(Some(PATIENCE));
    kafka.admin().delete_topics(&["swapped"], &options).await.unwrap();
    kafka.create("swapped", PARTITIONS).await;
    let consumer: StreamConsumer = kafka.config().create().unwrap();
    wait_for("the new topic", || consumer.fetch_watermarks("swapped", 0, PATIENCE).ok().filter(|it| it.1 == 0));
    kafka.send("swapped", "none", calls(3..33)).await;
    kill_process(running.pid(), Signal::CONT).unwrap();
    assert_stops(&mut running, "made anew");
    assert_eq!(await_calls(&cluster, 3).await, 3, "a new --source would apply them again");
}

/// A partition that has lost its end and grown again looks like this. Only a broker's disk could make it so, and so it
/// is what the cluster knows of the record that is changed here.
async fn on_another_record_than_it_read_at_an_offset(kafka: &Kafka) {
    kafka.create("regrown", PARTITIONS).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed = |group| kafka.feed(&cluster, &format!("calls --topic regrown {MAPPING} --group {group}"));
    let (client, mark) = (cluster.client().for_feed(), Source::new("kafka:regrown:0:last").unwrap());
    let known = async || client.sources(Some(mark.clone()), 0).await.unwrap().pop().and_then(|it| it.lowest_open);
    for (group, last) in [("first", 9), ("second", 19)] {
        kafka.send("regrown", "none", calls(0..30)).await;
        let _running = feed(group);
        eventually("the last record to be known", async || known().await.is_some_and(|it| it >> 20 == last)).await;
    }
    // No hash is greater than the greatest, which one record in a million has.
    let other = known().await.unwrap() + 1;
    client.close(mark.clone(), other).await.unwrap();
    if other >> 20 == 19 {
        assert_stops(&mut feed("third"), "has gone back to offset 19");
    }
}

/// As above, it is the cluster's marks that are changed. Each of two transactions has two calls, so the markers are at
/// the offsets 2 and 5.
async fn on_a_partition_that_grew_again_around_markers(kafka: &Kafka) {
    kafka.create("marked", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let producer: FutureProducer = kafka.config().set("transactional.id", "marked").create().unwrap();
    producer.init_transactions(PATIENCE).unwrap();
    let consumer: StreamConsumer = kafka.config().create().unwrap();
    let transact = async |end| {
        producer.begin_transaction().unwrap();
        for call in calls(0..2) {
            producer.send(FutureRecord::<(), _>::to("marked").payload(&call), PATIENCE).await.unwrap();
        }
        producer.commit_transaction(PATIENCE).unwrap();
        wait_for("the marker", || consumer.fetch_watermarks("marked", 0, PATIENCE).ok().filter(|it| it.1 == end));
    };
    let feed = |name, group| {
        kafka.feed(
            &cluster,
            &format!("calls --topic marked {MAPPING} --source {name} --count-again --group marked-{group}"),
        )
    };
    let (client, mark) = (cluster.client().for_feed(), |name| Source::new(format!("kafka:{name}")).unwrap());
    let known = async |name| client.sources(Some(mark(name)), 0).await.unwrap().pop().and_then(|it| it.lowest_open);

    transact(3).await;
    let running = feed("a", 1);
    await_calls(&cluster, 2).await;
    assert_eq!(known("a:0:last").await.map(|it| it >> 20), Some(1), "a feed may be killed at any moment");
    eventually("the marker to be passed", async || known("a:0:void").await == Some(3)).await;
    drop(running);

    // There is a call where an aborted transaction was.
    transact(6).await;
    client.close(mark("a:0:void"), 4).await.unwrap();
    assert_stops(&mut feed("a", 2), "has gone back to offset 3");
    // There is a marker where a call was, in the midst of the partition and at its end.
    for (name, last, offset) in [("b", "b:0:last", 2), ("c", "c:0:last", 5)] {
        client.close(mark(last), offset << 20).await.unwrap();
        assert_stops(&mut feed(name, offset + 1), &format!("has gone back to offset {offset}"));
    }

    // Nothing has been lost here.
    let running = feed("d", 7);
    eventually("the last marker to be passed", async || known("d:0:void").await == Some(6)).await;
    drop(running);
    transact(9).await;
    let _running = feed("d", 8);
    assert_eq!(await_calls(&cluster, 8).await, 8);
}

async fn on_marks_that_another_token_has_left(kafka: &Kafka) {
    kafka.create("forged", PARTITIONS).await;
    let site = Site::start(&["--workers", "1"]).await;
    let (admin, mark) = (site.client(Role::Admin), Source::new("kafka:forged:1:read").unwrap());
    admin.close(mark.clone(), 4).await.unwrap();
    kafka.send("forged", "none", calls(0..30)).await;
    let feed = |options| {
        let token = site.token(Role::Writer);
        kafka.feed(&site.cluster, &format!("calls --topic forged {MAPPING} --token {token} --group {options}"))
    };
    let await_edges = async |count| {
        eventually("the calls", async || admin.status(Wanted::LATEST).await.unwrap().value.edges == count).await;
    };
    assert_stops(&mut feed("forged"), "kafka:forged:1:read, of the token admin, up to 3");

    admin.hand_over(mark, "writer").await.unwrap();
    let heir = feed("heir");
    await_edges(26).await;
    drop(heir);
    let _renamed = feed("unforged --source unforged --count-again");
    await_edges(30).await;
}

async fn on_records_that_kafka_has_deleted(kafka: &Kafka) {
    kafka.create("brief", PARTITIONS).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed = |group| kafka.feed(&cluster, &format!("calls --topic brief {MAPPING} --group {group}"));
    let delete_below = async |offset| {
        let mut offsets = TopicPartitionList::new();
        offsets.add_partition_offset("brief", 0, Offset::Offset(offset)).unwrap();
        kafka.admin().delete_records(&offsets, &AdminOptions::new()).await.unwrap();
    };
    // What was gone before any feed began is no loss.
    kafka.send("brief", "none", calls(0..30)).await;
    delete_below(5).await;
    let mut running = feed("running");
    assert_eq!(await_calls(&cluster, 25).await, 25);

    // A fetch that is already waiting takes the first batch that comes, so the loss begins after that one.
    kill_process(running.pid(), Signal::STOP).unwrap();
    for first in [30, 60, 90] {
        kafka.send("brief", "none", calls(first..first + 30)).await;
    }
    delete_below(35).await;
    kill_process(running.pid(), Signal::CONT).unwrap();
    let remedy = "sources close kafka:brief:0:read --below 35";
    assert_stops(&mut running, remedy);
    assert_stops(&mut feed("restarted"), remedy);

    run(&cluster, &Vec::from_iter(remedy.split(' '))).unwrap();
    let _mended = feed("mended");
    kafka.send("brief", "none", calls(999..1_000)).await;
    eventually("it goes on", async || edges(&cluster).await.iter().any(|edge| edge[0] == 447_700_900_999)).await;
}

/// Kafka compacts when it likes, so it is a transaction's marker that leaves the offset without a record here.
async fn on_an_offset_that_compaction_may_have_emptied(kafka: &Kafka) {
    let options = AdminOptions::new().request_timeout(Some(PATIENCE));
    let topic = NewTopic::new("compacted", 1, TopicReplication::Fixed(1)).set("cleanup.policy", "compact");
    kafka.admin().create_topics([&topic], &options).await.unwrap();
    let cluster = start(&["--workers", "1"]).await;
    let producer: FutureProducer = kafka.config().set("transactional.id", "compacted").create().unwrap();
    producer.init_transactions(PATIENCE).unwrap();
    for call in calls(0..2) {
        producer.begin_transaction().unwrap();
        producer.send(FutureRecord::to("compacted").key(&call).payload(&call), PATIENCE).await.unwrap();
        producer.commit_transaction(PATIENCE).unwrap();
    }
    let feed = |group| kafka.feed(&cluster, &format!("calls --topic compacted {MAPPING} --group compacted-{group}"));
    for group in ["first", "restarted"] {
        assert_stops(&mut feed(group), "has no record at offset 1 of partition 0");
    }

    let (admin, resource) = (kafka.admin(), || ResourceSpecifier::Topic("compacted"));
    admin.alter_configs([&AlterConfig::new(resource()).set("cleanup.policy", "delete")], &options).await.unwrap();
    eventually("the broker to have the new policy", async || {
        let described = admin.describe_configs([&resource()], &options).await.unwrap().remove(0).unwrap();
        described.get("cleanup.policy").unwrap().value.as_deref() == Some("delete")
    })
    .await;
    let (_mended, mark) = (feed("mended"), Source::new("kafka:compacted:0:read").unwrap());
    let read = async || cluster.client().sources(Some(mark.clone()), 0).await.unwrap().pop()?.lowest_open;
    eventually("the offset to be passed", async || read().await >= Some(3)).await;
    assert_eq!(await_calls(&cluster, 2).await, 2);
}

/// The topic's policy is `delete` whenever a feed looks. In the first partition a call is removed from between two
/// markers, and in the second one from between two calls.
async fn on_calls_that_were_compacted_while_it_was_away(kafka: &Kafka) {
    let (admin, options) = (kafka.admin(), AdminOptions::new().request_timeout(Some(PATIENCE)));
    let set_policy = async |policy| {
        let resource = || ResourceSpecifier::Topic("thinned");
        let settings = AlterConfig::new(resource()).set("cleanup.policy", policy).set("segment.ms", "600000");
        let settings = settings.set("min.cleanable.dirty.ratio", "0");
        eventually("the broker to have the new policy", async || {
            admin.alter_configs([&settings], &options).await.unwrap();
            let described = admin.describe_configs([&resource()], &options).await.unwrap().remove(0).unwrap();
            let value = |key| described.get(key)?.value.as_deref();
            [value("cleanup.policy"), value("segment.ms")] == [Some(policy), Some("600000")]
        })
        .await;
    };
    kafka.create("thinned", 2).await;
    set_policy("delete").await;
    let cluster = start(&["--workers", "1"]).await;
    let plain: FutureProducer = kafka.config().set("enable.idempotence", "true").create().unwrap();
    let transactional = transactional_producer(kafka, "thinned");
    let send = async |partition, key, src: u64, time_ms| {
        let call = json!({"src": src, "dst": 0, "time": 1}).to_string();
        let record = FutureRecord::<str, _>::to("thinned").partition(partition).key(key).payload(&call);
        if partition == 0 {
            transactional.begin_transaction().unwrap();
            transactional.send(record.timestamp(time_ms), Timeout::Never).await.unwrap();
            transactional.commit_transaction(PATIENCE).unwrap();
        } else {
            plain.send(record.timestamp(time_ms), Timeout::Never).await.unwrap();
        }
    };
    let feed = |source: &str, run: &str| {
        kafka.feed(
            &cluster,
            &format!("calls --topic thinned --source {source} --count-again --group thinned-{source}-{run}"),
        )
    };
    let now_ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;

    // One feed leaves before the calls that will be removed, and the other just after them.
    for (source, key, src, total) in [("behind", "kept", 1, 2), ("level", "repeated", 2, 6)] {
        for partition in [0, 1] {
            send(partition, key, src, now_ms()).await;
        }
        let _running = feed(source, "first");
        await_calls(&cluster, total).await;
    }
    // Kafka compacts only segments that it has ended, and a record that is so much later ends one.
    for partition in [0, 1] {
        send(partition, "repeated", 3, now_ms()).await;
        send(partition, "late", 4, now_ms() + 1_800_000).await;
    }
    set_policy("compact").await;
    let consumer: StreamConsumer = kafka.config().set("group.id", "test").create().unwrap();
    for (partition, offset) in [(0, 2), (1, 1)] {
        let mut place = TopicPartitionList::new();
        place.add_partition_offset("thinned", partition, Offset::Offset(offset)).unwrap();
        eventually("Kafka to compact the partition", async || {
            consumer.assign(&place).unwrap();
            consumer.recv().await.is_ok_and(|record| record.offset() > offset)
        })
        .await;
    }
    set_policy("delete").await;

    let between_markers = "what was at offset 2 of partition 0";
    assert_stops(&mut feed("behind", "second --accept-holes-below 0:2,1:2"), between_markers);
    assert_stops(&mut feed("new", "second --accept-holes-below 0:3"), "what was at offset 1 of partition 1");
    let mut level = feed("level", "second");
    assert_stops(&mut level, between_markers);
    let output = level.output();
    let remedy = output[output.find("--accept-holes-below").unwrap()..].lines().next().unwrap();
    for source in ["behind", "new", "level"] {
        let mut mended = feed(source, &format!("mended {remedy}"));
        await_ids_used(&cluster, &mut mended, &format!("kafka:{source}:0"), 7).await;
        await_ids_used(&cluster, &mut mended, &format!("kafka:{source}:1"), 4).await;
    }
    let weights = Vec::from_iter(edges(&cluster).await.iter().map(|edge| [edge[0], edge[2]]));
    assert_eq!(weights, [[1, 6], [2, 2], [3, 6], [4, 6]]);
}

async fn await_ids_used(cluster: &Cluster, feed: &mut Process, source: &str, below: u64) {
    eventually("the feed to close its gaps", async || {
        assert_eq!(feed.ended(), None, "{}", feed.output());
        let sources = cluster.client().sources(Source::new(source).ok(), 0).await.unwrap();
        sources.iter().any(|it| it.source.as_str() == source && it.lowest_open >= Some(below))
    })
    .await;
}

pub(super) fn transactional_producer(kafka: &Kafka, id: &str) -> FutureProducer {
    let mut config = kafka.config();
    let producer: FutureProducer =
        config.set("transactional.id", id).set("transaction.timeout.ms", "900000").create().unwrap();
    producer.init_transactions(PATIENCE).unwrap();
    producer
}

/// The transactions overlap and every other one is aborted, so markers and aborted records stand side by side.
async fn no_transaction_is_taken_for_a_hole(kafka: &Kafka) {
    kafka.create("woven", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let producers = ["woven-0", "woven-1", "woven-2"].map(|id| transactional_producer(kafka, id));
    let mut feed = kafka.feed(&cluster, &format!("calls --topic woven {MAPPING}"));
    let consumer: StreamConsumer = kafka.config().create().unwrap();
    for round in 1..=2_i64 {
        for producer in &producers {
            producer.begin_transaction().unwrap();
            for call in calls(0..2) {
                producer.send(FutureRecord::<(), _>::to("woven").payload(&call), Timeout::Never).await.unwrap();
            }
        }
        producers[0].commit_transaction(PATIENCE).unwrap();
        producers[1].abort_transaction(PATIENCE).unwrap();
        producers[2].commit_transaction(PATIENCE).unwrap();
        // A feed that has had no record since it resumed passes no marker, so each round ends with one.
        wait_for("the markers", || {
            consumer.fetch_watermarks("woven", 0, PATIENCE).ok().filter(|it| it.1 >= 10 * round - 1)
        });
        kafka.send("woven", "none", calls(0..1)).await;
        await_ids_used(&cluster, &mut feed, "kafka:woven:0", 10 * round.cast_unsigned()).await;
    }
    assert_eq!(await_calls(&cluster, 10).await, 10);
}

/// The topic of letters has no room even for a pointer.
async fn on_a_letter_that_kafka_will_not_take(kafka: &Kafka) {
    kafka.create("bulky", PARTITIONS).await;
    let small = NewTopic::new("small", 1, TopicReplication::Fixed(1)).set("max.message.bytes", "100");
    kafka.admin().create_topics([&small], &AdminOptions::new()).await.unwrap();
    let cluster = start(&["--workers", "1"]).await;
    kafka.send("bulky", "none", [json!({"from": {"number": 1}, "to": 2, "note": "x".repeat(2_000)}).to_string()]).await;
    assert_stops(&mut kafka.feed(&cluster, "calls --topic bulky --dead-letters small"), "max.message.bytes");
    let _mended = kafka.feed(&cluster, &format!("calls --topic bulky {MAPPING} --group mended"));
    await_calls(&cluster, 1).await;
}

async fn on_ids_that_another_writer_has_used(kafka: &Kafka) {
    kafka.create("taken", PARTITIONS).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed = |options| kafka.feed(&cluster, &format!("calls --topic taken {MAPPING} --group {options}"));
    apply(&cluster, "kafka:taken:1", &[Change::Unflag(1); 4]).await;
    kafka.send("taken", "none", calls(0..30)).await;
    let remedy = "sources close kafka:taken:1:read --below 0";
    assert_stops(&mut feed("first"), remedy);
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    let copy = start_restored(&cluster, "backup", &["--workers", "1"]).await;
    let _advised = kafka.feed(&copy, &format!("calls --topic taken {MAPPING} --source advised"));
    super::remedies::assert_each_once(&copy, 30).await;

    run(&cluster, &Vec::from_iter(remedy.split(' '))).unwrap();
    let resigned = feed("resigned");
    assert_eq!(await_calls(&cluster, 26).await, 26);
    drop(resigned);
    assert_stops(&mut feed("renamed --source untaken"), "Give --count-again");
    let _renamed = feed("renamed --source untaken --count-again");
    assert_eq!(await_calls(&cluster, 56).await, 56);
}

/// It looks for a letter that has those ids. Each batch fills its queue, for which the library would rest a second.
async fn on_used_ids_without_a_pause_for_each_batch_of_letters(kafka: &Kafka) {
    for topic in ["lettered", "lettered-dead-letters"] {
        kafka.create(topic, 1).await;
    }
    let mut config = kafka.config();
    config.set("batch.num.messages", "2000").set("linger.ms", "1000").set("queue.buffering.max.messages", "0");
    let producer: BaseProducer = config.create().unwrap();
    for _ in 0..2_000 * (PATIENCE.as_secs() + 20) {
        producer.send(BaseRecord::<(), _>::to("lettered-dead-letters").payload("no letter")).unwrap();
    }
    producer.flush(PATIENCE).unwrap();
    let cluster = start(&["--workers", "1"]).await;
    producer.send(BaseRecord::<(), _>::to("lettered").payload(r#"{"src": 1, "dst": 2}"#)).unwrap();
    producer.flush(PATIENCE).unwrap();
    let mut feed = kafka.feed(&cluster, "calls --topic lettered");
    await_calls(&cluster, 1).await;
    let batch = Batch::numbered(Source::new("kafka:lettered:0").unwrap(), 4, [Change::Unflag(1)]);
    cluster.client().for_feed().write(&batch).await.unwrap();
    assert_stops(&mut feed, "kafka:lettered:0:used --below 5");
}

/// Every other record lacks the field that the first mapping wants, so each leaves a gap.
async fn on_more_letters_than_can_stay_open(kafka: &Kafka) {
    kafka.create("halved", PARTITIONS).await;
    let cluster = start(&["--workers", "1", "--gaps-per-source", "20000"]).await;
    let total = 90_000 * PARTITIONS as u64;
    let record = |number| json!({"from": {"number": 1}, "to": 2, "src": (number % 2 == 0).then_some(1)}).to_string();
    kafka.send("halved", "lz4", (0..total).map(record)).await;
    assert_stops(&mut kafka.feed(&cluster, "calls --topic halved --dst to"), "--give-up-after");
    let _mended = kafka.feed(&cluster, &format!("calls --topic halved {MAPPING} --group mended"));
    assert_eq!(await_calls(&cluster, total).await, total);
}

async fn letters_are_given_up_only_once_tried_and_are_then_not_called_recovered(kafka: &Kafka) {
    for topic in ["mixed", "mixed-dead-letters"] {
        kafka.create(topic, PARTITIONS).await;
    }
    // A feed that fetches one batch at a time is slow to get past these, and meanwhile has the time to give letters up.
    let producer: FutureProducer = kafka.config().set("linger.ms", "0").create().unwrap();
    for partition in (0..PARTITIONS).cycle().take(150) {
        let older = FutureRecord::<(), _>::to("mixed-dead-letters").partition(partition).payload("older");
        producer.send(older, PATIENCE).await.unwrap();
    }
    let cluster = start(&["--workers", "1"]).await;
    let properties = cluster.dir().join("slow.properties");
    fs::write(&properties, "max.partition.fetch.bytes=1\nfetch.min.bytes=1000000\nfetch.wait.max.ms=100").unwrap();
    let slowly = format!("--kafka kafka://{}?properties={}", kafka.address, properties.display());
    let feed = |options: &str| kafka.feed(&cluster, &format!("calls --topic mixed --group {options}"));
    let record = |number| json!({"from": {"number": 1}, "to": 2, "src": (number % 2 == 0).then_some(1)}).to_string();
    let await_sources = async |suffix: &str, lowest_open| {
        let has_reached = async || {
            let mut sources = cluster.client().sources(None, 0).await.unwrap();
            sources.retain(|it| it.source.as_str().ends_with(suffix) && it.lowest_open == Some(lowest_open));
            sources.len() == PARTITIONS as usize
        };
        eventually("the feed to settle", has_reached).await;
    };

    kafka.send("mixed", "none", (0..600).map(record)).await;
    let mistaken = feed("mistaken --dst to");
    await_sources(":read", 200).await;
    drop(mistaken);
    let mended = feed(&format!("mended {MAPPING} --give-up-after 10 {slowly}"));
    wait_for("the letters to be tried", || mended.output().contains(" other records").then_some(()));
    assert_eq!(edges(&cluster).await[0][2], 600);
    drop(mended);

    kafka.send("mixed", "none", (0..600).map(record)).await;
    let _hasty = feed("hasty --dst to --give-up-after 10");
    await_sources(":lost", 400).await;
    let mut recovery = kafka.feed(&cluster, &format!("calls --topic mixed-dead-letters --recover {MAPPING}"));
    assert!(!recovery.wait().success() && recovery.output().contains("may have given up"), "{}", recovery.output());
}
