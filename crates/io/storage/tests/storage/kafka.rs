//! Reading an earlier release's log from a real Kafka, and how that connects.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};
use tidewater_host::{Log, LogReader};
use tidewater_kafka::{Jars, Node, Voter};
use tidewater_storage::kafka::StoppedTopic;
use tidewater_storage::{KafkaSpec, LogSpec, open_log};
use tokio::runtime::Handle;

use crate::servers::{PATIENCE, Site, until};

fn updates(spec: &KafkaSpec) -> Arc<dyn Log> {
    open_log(&LogSpec::Kafka(spec.clone()), "updates", &Handle::current()).unwrap()
}

async fn create(spec: &KafkaSpec, settings: &[(&str, &str)]) {
    let (name, options) = (format!("{}-updates", spec.prefix), AdminOptions::new().request_timeout(Some(PATIENCE)));
    let topic = NewTopic::new(&name, 1, TopicReplication::Fixed(1));
    let topic = settings.iter().fold(topic, |topic, (key, value)| topic.set(key, value));
    let admin: AdminClient<_> = spec.layered_config(&[], &[]).create().unwrap();
    until("the topic is made", async || {
        let made = admin.create_topics([&topic], &options).await;
        matches!(made.as_deref(), Ok([Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists))]))
    })
    .await;
    until("the broker has it", async || updates(spec).end_hint().await.is_ok()).await;
}

async fn send(spec: &KafkaSpec, payload: &str) -> u64 {
    let (producer, topic): (FutureProducer, _) =
        (spec.producer_config().create().unwrap(), format!("{}-updates", spec.prefix));
    producer.send(FutureRecord::to(&topic).key(payload).payload(payload), PATIENCE).await.unwrap().offset as u64 + 1
}

#[test]
fn no_property_undoes_a_fixed_setting_by_any_of_its_names() {
    let undoing = [
        ("request.required.acks", "1"),
        ("topic.acks", "1"),
        ("topic.auto.offset.reset", "latest"),
        ("metadata.broker.list", "elsewhere:9092"),
    ];
    let plain: KafkaSpec = "kafka://ash:9092".parse().unwrap();
    let spec = KafkaSpec { properties: undoing.map(|(key, value)| (key.into(), value.into())).into(), ..plain.clone() };
    let value = |config: rdkafka::ClientConfig, key| config.create_native_config().unwrap().get(key).unwrap();
    // The library is given its settings in a random order, and the last of two names wins.
    for _ in 0..100 {
        for key in ["acks", "bootstrap.servers"] {
            assert_eq!(value(spec.producer_config(), key), value(plain.producer_config(), key), "{key}");
        }
        assert_eq!(value(spec.consumer_config(), "auto.offset.reset"), "error");
    }
}

/// Sets `min.insync.replicas` of the update log.
async fn read(reader: &mut dyn LogReader, count: usize) -> Vec<String> {
    let mut payloads = Vec::new();
    while payloads.len() < count {
        let entry = tokio::time::timeout(PATIENCE, reader.next()).await.expect("a position is withheld").unwrap();
        payloads.push(String::from_utf8(entry.payload.into()).unwrap());
    }
    payloads
}

/// Returns what the log then has.
async fn reads_past_transactions(spec: KafkaSpec) -> Vec<String> {
    create(&spec, &[]).await;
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
    // Both are still open.
    let ours = send(&spec, "ours").await;
    until("the end is past them", async || updates(&spec).end_hint().await == Ok(ours)).await;
    let mut expected = read(&mut *reader, ours as usize).await;
    assert_eq!(expected[..3], ["committed", "aborted", "ours"]);

    committed.commit_transaction(PATIENCE).unwrap();
    aborted.abort_transaction(PATIENCE).unwrap();
    assert_eq!(read(&mut *reader, 2).await, ["", ""], "markers at the end of the log");
    send(&spec, "later").await;
    assert_eq!(read(&mut *reader, 1).await, ["later"]);

    // Whoever comes later sees the same, wherever it starts.
    expected.extend(["", "", "later"].map(String::from));
    for after in 0..expected.len() {
        assert_eq!(read(&mut *log.read_after(after as u64), expected.len() - after).await, expected[after..]);
    }
    assert_eq!(log.proven_end("unused".into()).await, Ok(expected.len() as u64 + 1));
    [expected, vec![String::new()]].concat()
}

/// Compaction takes one record from the middle of a topic, which leaves a gap just as wide as a marker's.
async fn notices_a_missing_record(spec: KafkaSpec) {
    let settings = [("cleanup.policy", "compact"), ("segment.ms", "1"), ("min.cleanable.dirty.ratio", "0")];
    create(&spec, &settings).await;
    for key in ["kept", "twice", "twice", "last", "past the last"] {
        // Only a record with a later time starts a new segment, and only old segments are compacted.
        tokio::time::sleep(Duration::from_millis(5)).await;
        send(&spec, key).await;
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
async fn reads_by_tls_and_a_password_and_from_a_stopped_brokers_disk_and_notices_a_gap() {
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
            "broker.session.timeout.ms=300000".into(),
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
    let processes = [0, 1].map(start);

    let login = |mechanism: &str, password: &str| -> KafkaSpec {
        let (file, authority) = (folder.join("client.properties"), folder.join("ca.pem"));
        let tls = format!("# A comment\nsecurity.protocol = SASL_SSL\nssl.ca.location={}\n", authority.display());
        let sasl = format!("sasl.mechanism={mechanism}\nsasl.username=ann\nsasl.password={password}\n");
        std::fs::write(&file, tls + &sasl).unwrap();
        format!("kafka://{}/safe?properties={}", address(11), file.display()).parse().unwrap()
    };
    create(&login("PLAIN", "open"), &[]).await;
    let user = "--entity-type users --entity-name ann --add-config SCRAM-SHA-512=[password=sesame]";
    let order = format!("--bootstrap-server {} --alter {user}", address(1));
    run(jars.java().arg("org.apache.kafka.tools.ConfigCommand"), &order);

    let position = send(&login("PLAIN", "open"), "secret").await;
    let mut reader = updates(&login("SCRAM-SHA-512", "sesame")).read_after(position - 1);
    assert_eq!(reader.next().await.unwrap().payload, "secret");

    let refusal = async || updates(&login("PLAIN", "wrong")).end_hint().await.unwrap_err().to_string();
    until("a wrong password is named as the trouble", async || refusal().await.contains("username or password")).await;

    let named = |prefix: &str| format!("kafka://{}/{prefix}", address(1)).parse().unwrap();
    let (expected, ()) =
        tokio::join!(reads_past_transactions(named("strays")), notices_a_missing_record(named("holed")));
    drop(processes);
    let stopped = StoppedTopic::open(&[folder.join("1/data/strays-updates-0")]).unwrap();
    assert_eq!(stopped.end_hint().await, Ok(expected.len() as u64));
    assert_eq!(read(&mut *stopped.read_after(0), expected.len()).await, expected);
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
