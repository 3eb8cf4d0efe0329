//! The log on a healthy Kafka: what it does, what it refuses, and how it connects.

use std::process::Command;
use std::time::{Duration, SystemTime};

use rdkafka::admin::{AdminClient, AdminOptions, AlterConfig, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};
use tidewater_host::{LogError, LogReader};
use tidewater_kafka::{Jars, Node, Voter};
use tidewater_storage::{KafkaSpec, LogSpec, open_log};
use tokio::runtime::Handle;

use crate::any_log::{self, insist};
use crate::servers::{PATIENCE, Site, until, updates};

#[tokio::test(flavor = "multi_thread")]
async fn conforms_and_refuses_what_it_cannot_trust() {
    let site = Site::new().await;
    let (_kafka, spec) = site.kafka().await;
    let named = |prefix: &str| KafkaSpec { prefix: prefix.into(), ..spec.clone() };
    tokio::join!(any_log::conforms(|| updates(&spec)), notices_a_replaced_topic(named("replaced")));
    tokio::join!(reads_past_transactions(named("strays")), notices_a_missing_record(named("holed")));
    takes_records_from_a_fast_clock(&spec).await;
    tokio::join!(stops_while_its_topic_is_weakened(named("weakened")), refuses_weak_topics(named));
}

#[test]
fn no_property_undoes_a_fixed_setting_by_any_of_its_names() {
    let undoing = [
        ("max.in.flight.requests.per.connection", "5"),
        ("request.required.acks", "1"),
        ("topic.acks", "1"),
        ("topic.message.timeout.ms", "5"),
        ("message.send.max.retries", "1"),
        ("retries", "1"),
        ("topic.auto.offset.reset", "latest"),
        ("metadata.broker.list", "elsewhere:9092"),
    ];
    let plain: KafkaSpec = "kafka://ash:9092".parse().unwrap();
    let spec = KafkaSpec { properties: undoing.map(|(key, value)| (key.into(), value.into())).into(), ..plain.clone() };
    let value = |config: rdkafka::ClientConfig, key| config.create_native_config().unwrap().get(key).unwrap();
    // The library is given its settings in a random order, and the last of two names wins.
    for _ in 0..100 {
        for key in ["max.in.flight", "acks", "message.timeout.ms", "retries", "bootstrap.servers"] {
            assert_eq!(value(spec.producer_config(), key), value(plain.producer_config(), key), "{key}");
        }
        assert_eq!(value(spec.consumer_config(), "auto.offset.reset"), "error");
    }
}

/// Sets `min.insync.replicas` of the update log.
pub async fn require_copies(spec: &KafkaSpec, count: &str) {
    let topic = format!("{}-updates", spec.prefix);
    let settings = [("flush.messages", "1"), ("retention.ms", "-1"), ("max.message.bytes", "9000000")];
    let change = AlterConfig::new(ResourceSpecifier::Topic(&topic)).set("min.insync.replicas", count);
    let change = settings.into_iter().fold(change, |change, (key, value)| change.set(key, value));
    let options = AdminOptions::new().request_timeout(Some(Duration::from_secs(5)));
    let is_changed = async || {
        let outcomes = admin(spec).alter_configs([&change], &options).await;
        outcomes.is_ok_and(|outcomes| outcomes[0].is_ok())
    };
    until("the topic is changed", is_changed).await;
}

async fn stops_while_its_topic_is_weakened(spec: KafkaSpec) {
    spec.prepare(PATIENCE).unwrap();
    let log = updates(&spec);
    insist(&*log, "sound".into()).await;
    require_copies(&spec, "1").await;
    let is_refused = |error: LogError| error.to_string().contains("min.insync.replicas=1");
    until("appends are refused", async || log.append("weak".into()).await.is_err_and(is_refused)).await;
    require_copies(&spec, "3").await;
    insist(&*log, "sound again".into()).await;
}

async fn takes_records_from_a_fast_clock(spec: &KafkaSpec) {
    let tomorrow = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() + 86_400_000) as i64;
    let producer: FutureProducer = spec.producer_config().create().unwrap();
    let record = FutureRecord::<(), str>::to("tidewater-control").partition(0).payload("early").timestamp(tomorrow);
    producer.send(record, PATIENCE).await.unwrap();
}

pub fn admin(spec: &KafkaSpec) -> AdminClient<rdkafka::client::DefaultClientContext> {
    spec.client_config().set("socket.timeout.ms", "60000").create().unwrap()
}

async fn refuses_weak_topics(named: impl Fn(&str) -> KafkaSpec) {
    let sound = [("flush.messages", "1"), ("retention.ms", "-1"), ("max.message.bytes", "9000000")];
    let weak_settings = [
        ("min.insync.replicas", "2"),
        ("flush.messages", "2"),
        ("unclean.leader.election.enable", "true"),
        ("retention.ms", "604800000"),
        ("retention.bytes", "1000000000"),
        ("cleanup.policy", "compact"),
        ("max.message.bytes", "1000000"),
    ];
    let weak_shapes = [(2, 4, None, "2 partitions".into()), (1, 3, None, "replication.factor=3".into())];
    let cases = weak_settings.map(|(key, value)| (1, 4, Some((key, value)), format!("{key}={value}")));
    for (number, (partitions, replicas, weak, complaint)) in cases.into_iter().chain(weak_shapes).enumerate() {
        let (spec, name) = (named(&format!("weak{number}")), format!("weak{number}-updates"));
        let topic = NewTopic::new(&name, partitions, TopicReplication::Fixed(replicas));
        let topic = sound.into_iter().chain(weak).fold(topic, |topic, (key, value)| topic.set(key, value));
        admin(&spec).create_topics([&topic], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
        let refusal = spec.prepare(PATIENCE).unwrap_err();
        assert!(matches!(&refusal, LogError::Untrustworthy(why) if why.contains(&complaint)), "{refusal}");
    }
}

/// The new topic is as long as the old, so only its contents give it away.
async fn notices_a_replaced_topic(spec: KafkaSpec) {
    spec.prepare(PATIENCE).unwrap();
    let log = updates(&spec);
    insist(&*log, "old".into()).await;
    let mut reader = log.read_after(0);
    reader.next().await.unwrap();

    admin(&spec).delete_topics(&["replaced-updates"], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
    until("the topic is new", async || spec.prepare(PATIENCE).is_ok() && updates(&spec).end_hint().await == Ok(0))
        .await;
    for _ in 0..2 {
        insist(&*log, "new".into()).await;
    }
    let outcome = reader.next().await;
    assert!(matches!(outcome, Err(LogError::Untrustworthy(_))), "{outcome:?}");
}

async fn read(reader: &mut dyn LogReader, count: usize) -> Vec<String> {
    let mut payloads = Vec::new();
    while payloads.len() < count {
        let entry = tokio::time::timeout(PATIENCE, reader.next()).await.expect("a position is withheld").unwrap();
        payloads.push(String::from_utf8(entry.payload.into()).unwrap());
    }
    payloads
}

async fn reads_past_transactions(spec: KafkaSpec) {
    spec.prepare(PATIENCE).unwrap();
    let log = updates(&spec);
    let begin = async |name: &str| {
        let mut config = rdkafka::ClientConfig::new();
        config.set("bootstrap.servers", &spec.brokers).set("transactional.id", name);
        let producer: FutureProducer = config.set("transaction.timeout.ms", "900000").create().unwrap();
        producer.init_transactions(PATIENCE).unwrap();
        producer.begin_transaction().unwrap();
        producer.send(FutureRecord::<(), _>::to("strays-updates").payload(name), PATIENCE).await.unwrap();
        producer
    };
    let (committed, aborted) = (begin("committed").await, begin("aborted").await);
    let mut reader = log.read_after(0);
    // Both are still open. Retries may have logged the record more than once.
    let ours = insist(&*log, "ours".into()).await;
    until("the end is past them", async || updates(&spec).end_hint().await == Ok(ours)).await;
    let mut expected = read(&mut *reader, ours as usize).await;
    assert_eq!(expected[..3], ["committed", "aborted", "ours"]);

    committed.commit_transaction(PATIENCE).unwrap();
    aborted.abort_transaction(PATIENCE).unwrap();
    assert_eq!(read(&mut *reader, 2).await, ["", ""], "markers at the end of the log");
    insist(&*log, "later".into()).await;
    assert_eq!(read(&mut *reader, 1).await, ["later"]);

    // Whoever comes later sees the same, wherever it starts.
    expected.extend(["", "", "later"].map(String::from));
    for after in 0..expected.len() {
        assert_eq!(read(&mut *log.read_after(after as u64), expected.len() - after).await, expected[after..]);
    }
}

/// Compaction takes one record from the middle of a topic, which leaves a gap just as wide as a marker's.
async fn notices_a_missing_record(spec: KafkaSpec) {
    let settings = [("cleanup.policy", "compact"), ("segment.ms", "1"), ("min.cleanable.dirty.ratio", "0")];
    let topic = NewTopic::new("holed-updates", 1, TopicReplication::Fixed(4));
    let topic = settings.into_iter().fold(topic, |topic, (key, value)| topic.set(key, value));
    admin(&spec).create_topics([&topic], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
    let producer: FutureProducer = spec.producer_config().create().unwrap();
    for key in ["kept", "twice", "twice", "last", "past the last"] {
        // Only a record with a later time starts a new segment, and only old segments are compacted.
        tokio::time::sleep(Duration::from_millis(5)).await;
        producer.send(FutureRecord::to("holed-updates").key(key).payload(key), PATIENCE).await.unwrap();
    }
    until("the loss is noticed", async || {
        let mut reader = updates(&spec).read_after(0);
        assert_eq!(read(&mut *reader, 1).await, ["kept"]);
        match reader.next().await {
            Ok(entry) => assert_eq!(entry.payload, "twice"),
            Err(error) => return error.to_string().contains("has lost the record after position 1"),
        }
        false
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn connects_with_tls_and_a_password() {
    let (site, jars) = (Site::new().await, Jars::fetch().unwrap());
    let folder = site.folder.path();
    let run = |command: &mut Command, arguments: &str| {
        let output = command.args(arguments.split(' ')).current_dir(folder).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    let keys = "-keystore keys.p12 -storepass password -alias kafka";
    run(&mut Command::new("keytool"), &format!("-genkeypair {keys} -keyalg EC -dname CN=kafka -ext SAN=IP:127.0.0.1"));
    run(&mut Command::new("keytool"), &format!("-exportcert {keys} -rfc -file ca.pem"));

    let address = |step: u16| format!("127.0.0.1:{}", site.first_port + step);
    let start = |id: u16| {
        let listeners = format!("PLAINTEXT://{},SAFE://{}", address(id), address(10 + id));
        let security = "org.apache.kafka.common.security";
        let broker_settings = vec![
            format!("listeners={listeners}"),
            format!("advertised.listeners={listeners}"),
            "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SAFE:SASL_SSL".into(),
            format!("ssl.keystore.location={}", folder.join("keys.p12").display()),
            "ssl.keystore.password=password".into(),
            "sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-512".into(),
            format!(
                "listener.name.safe.plain.sasl.jaas.config={security}.plain.PlainLoginModule required user_ann=open;"
            ),
            format!("listener.name.safe.scram-sha-512.sasl.jaas.config={security}.scram.ScramLoginModule required;"),
            "initial.broker.registration.timeout.ms=300000".into(),
        ];
        let node = Node {
            cluster: "secure".into(),
            controllers: vec![Voter { id: 0, address: address(0) }],
            id: id.into(),
            host: "127.0.0.1".into(),
            port: site.first_port + id,
            folder: folder.join(id.to_string()),
            settings: if id == 0 { Vec::new() } else { broker_settings },
        };
        assert!(node.start(&jars).is_err(), "a node must not start on an empty disk");
        node.format(&jars, true).unwrap();
        node.start(&jars).unwrap()
    };
    let _processes = [0, 1, 2, 3, 4].map(start);

    let login = |mechanism: &str, password: &str| -> KafkaSpec {
        let (file, authority) = (folder.join("client.properties"), folder.join("ca.pem"));
        let tls = format!("# A comment\nsecurity.protocol = SASL_SSL\nssl.ca.location={}\n", authority.display());
        let sasl = format!("sasl.mechanism={mechanism}\nsasl.username=ann\nsasl.password={password}\n");
        std::fs::write(&file, tls + &sasl).unwrap();
        format!("kafka://{}/safe?properties={}", address(11), file.display()).parse().unwrap()
    };
    login("PLAIN", "open").prepare(PATIENCE).unwrap();
    let user = "--entity-type users --entity-name ann --add-config SCRAM-SHA-512=[password=sesame]";
    let order = format!("--bootstrap-server {} --alter {user}", address(1));
    run(jars.java().arg("org.apache.kafka.tools.ConfigCommand"), &order);

    let position = insist(&*updates(&login("PLAIN", "open")), "secret".into()).await;
    let mut reader = updates(&login("SCRAM-SHA-512", "sesame")).read_after(position - 1);
    assert_eq!(reader.next().await.unwrap().payload, "secret");

    let refusal = async || login("PLAIN", "wrong").prepare(Duration::ZERO).unwrap_err().to_string();
    until("a wrong password is named as the trouble", async || refusal().await.contains("username or password")).await;
}

#[tokio::test]
async fn a_misnamed_kafka_is_explained_without_its_secrets() {
    for text in ["kafka://", "kafka://host", "kafka://a:1,b", "kafka://a:1/no spaces", "kafka://a:1?x=y", "nats://a:1"]
    {
        assert!(text.parse::<LogSpec>().unwrap_err().to_string().contains("kafka://HOST:PORT"), "{text}");
    }
    let mut spec: KafkaSpec = "kafka://a:1".parse().unwrap();
    spec.properties.insert("sasl.pasword".into(), "sesame".into());
    let error = open_log(&LogSpec::Kafka(spec.clone()), "updates", &Handle::current()).err().unwrap();
    let said = format!("{error} {spec:?}");
    assert!(said.contains("sasl.pasword") && !said.contains("sesame"), "{said}");
}
