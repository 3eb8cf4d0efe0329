//! A broker that is cut off from the rest of Kafka goes on telling its clients that it leads. A feed must find out.

use std::process::Command;
use std::time::Duration;

use futures::FutureExt;
use futures::executor::block_on;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::client::DefaultClientContext;
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::producer::{FutureProducer, FutureRecord};
use tidewater_harness::{PATIENCE, Process, wait_for};
use tidewater_storage::KafkaSpec;

use super::{BROKERS, CONTROLLERS, GATEWAYS, address, cut, heal, list, number, start_with};
use crate::BINARY;
use crate::fixture::FRAUD;
use crate::site::in_namespaces;

const QUESTION_LIMIT: Duration = Duration::from_secs(2);

/// A bad record tries the feed's consumer and its producer, and writes nothing that the checker would not expect.
#[test]
fn a_feed_moves_on_without_it() {
    // There is no way out to Maven from in there.
    tidewater_kafka::Jars::fetch().unwrap();
    in_namespaces(|| {
        let (_machines, clients) = start_with(FRAUD, true);
        wait_for("every broker", || {
            let metadata = admin(&BROKERS).inner().fetch_metadata(None, QUESTION_LIMIT).ok()?;
            (metadata.brokers().len() == BROKERS.len()).then_some(())
        });
        let replicas = BROKERS.map(|name| number(name) as i32);
        for topic in ["calls", "rejects"] {
            let assignment = [&replicas[..]];
            let new = NewTopic::new(topic, 1, TopicReplication::Variable(&assignment));
            // Without the second limit, the request would have only the 1.5 s that the logs give theirs.
            let options = AdminOptions::new().request_timeout(Some(PATIENCE)).operation_timeout(Some(PATIENCE));
            let made = block_on(admin(&BROKERS).create_topics([&new], &options)).unwrap().remove(0);
            // A starved Kafka can time out, try again, and find what it made the first time.
            assert!(matches!(made, Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists))), "{made:?}");
        }
        let mut feed = Command::new(BINARY);
        feed.args(["feed", "calls", "--topic=calls", "--dead-letters=rejects"]);
        feed.env("TIDEWATER_URL", format!("http://{}:7400", address(GATEWAYS[0])));
        let _feed = Process::spawn(feed.env("TIDEWATER_KAFKA", spec(&BROKERS).to_string()));

        send_a_bad_record(&BROKERS);
        let stale = cut_off_the_leader_of("calls");
        send_a_bad_record(&all_but(stale));
        heal();
        clients.carry_on("healing");
        clients.assert_promises_held();
    });
}

/// Returns its name once all the others have heard that it no longer leads.
fn cut_off_the_leader_of(topic: &str) -> &'static str {
    let stale = wait_for("every broker to agree, and be in sync", || {
        let views = BROKERS.map(|name| view_of(name, topic));
        let (leader, in_sync) = views[0]?;
        (in_sync == BROKERS.len() && views.iter().all(|&view| view == views[0])).then_some(leader)
    });
    cut(&[stale], &[&CONTROLLERS[..], &BROKERS].concat());
    for name in all_but(stale) {
        wait_for("a new leader", || view_of(name, topic).filter(|&(leader, _)| leader != stale));
    }
    assert_eq!(view_of(stale, topic).unwrap().0, stale);
    stale
}

/// Which broker leads a topic and how many are in sync, in the opinion of this one.
fn view_of(broker: &str, topic: &str) -> Option<(&'static str, usize)> {
    let metadata = wait_for(&format!("an answer from {broker}"), || {
        let metadata = admin(&[broker]).inner().fetch_metadata(Some(topic), QUESTION_LIMIT).ok()?;
        // A new client may already have wandered off to another broker.
        metadata.orig_broker_name().starts_with(&format!("{}:", address(broker))).then_some(metadata)
    });
    let partition = metadata.topics().first()?.partitions().first()?;
    let leader = BROKERS.into_iter().find(|name| number(name) as i32 == partition.leader())?;
    Some((leader, partition.isr().len()))
}

/// Waits until the feed has set it aside.
fn send_a_bad_record(brokers: &[&str]) {
    let rejects = || Some(admin(brokers).inner().fetch_watermarks("rejects", 0, QUESTION_LIMIT).ok()?.1);
    let before = wait_for("a count of the rejects", rejects);
    let producer: FutureProducer = spec(brokers).producer_config().create().unwrap();
    let mut delivery = producer.send_result(FutureRecord::<(), _>::to("calls").payload("not a call")).unwrap();
    wait_for("Kafka to take a record", || (&mut delivery).now_or_never()).unwrap().unwrap();
    wait_for("the feed to set a record aside", || rejects().filter(|&count| count > before));
}

fn all_but(broker: &str) -> Vec<&'static str> {
    BROKERS.into_iter().filter(|&name| name != broker).collect()
}

fn admin(brokers: &[&str]) -> AdminClient<DefaultClientContext> {
    spec(brokers).client_config().create().unwrap()
}

fn spec(brokers: &[&str]) -> KafkaSpec {
    format!("kafka://{}", list(brokers, |name| format!("{}:9092", address(name)))).parse().unwrap()
}
