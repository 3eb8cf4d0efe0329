//! A broker that is cut off from the rest of Kafka goes on telling a feed what it last knew.
//!
//! No Kafka is started. Two of the library's mock clusters stand for the two views: broker 1 is the stale one's, broker 2
//! is the true one's, and each names the other's.

use std::ffi::{CStr, CString};
use std::net::TcpListener;

use rdkafka::bindings as native;
use rdkafka::message::Header;
use rdkafka::producer::{BaseProducer, Producer};
use rdkafka::types::RDKafkaApiKey;
use tidewater_harness::Ports;

use super::remedies::{assert_each_once, printed_option, run_printed};
use super::stops::{MAPPING, assert_stops};
use super::*;

const STALE: i32 = 1;
const SOUND: i32 = 2;
const CALLS: &CStr = c"calls";
const LETTERS: &CStr = c"calls-dead-letters";

/// What some brokers believe, and the records that they have.
struct View {
    mock: *mut native::rd_kafka_mock_cluster_t,
    addresses: Vec<String>,
    /// The mock uses this client for as long as it lives.
    _owner: BaseProducer,
}

// SAFETY, for all of these: the mock is alive, and copies each string.
#[allow(unsafe_code)]
impl View {
    /// The `favourite` broker gets the questions that any might, and has the first group and the dead letters.
    fn new(leaders: &[i32], favourite: i32) -> Self {
        Self::of_brokers(2, leaders, favourite)
    }

    fn of_brokers(brokers: i32, leaders: &[i32], favourite: i32) -> Self {
        let owner: BaseProducer = ClientConfig::new().create().unwrap();
        unsafe {
            let mock = native::rd_kafka_mock_cluster_new(owner.client().native_ptr(), brokers);
            let addresses = CStr::from_ptr(native::rd_kafka_mock_cluster_bootstraps(mock)).to_str().unwrap();
            let view = Self { mock, addresses: addresses.split(',').map(String::from).collect(), _owner: owner };
            // Fetches then name their topic, so the library need not first settle on one of two ids.
            view.limit(RDKafkaApiKey::Fetch, 12);
            native::rd_kafka_mock_group_initial_rebalance_delay_ms(mock, 0);
            native::rd_kafka_mock_set_controller_id(mock, favourite);
            for (group, broker) in [(c"first", favourite), (c"second", STALE)] {
                native::rd_kafka_mock_coordinator_set(mock, c"group".as_ptr(), group.as_ptr(), broker);
            }
            for (topic, leaders) in [(CALLS, leaders), (LETTERS, &[favourite])] {
                native::rd_kafka_mock_topic_create(mock, topic.as_ptr(), leaders.len() as i32, 2);
                (0..).zip(leaders).for_each(|(partition, &leader)| view.elect(topic, partition, leader));
            }
            view
        }
    }

    fn limit(&self, request: RDKafkaApiKey, newest_version: i16) {
        unsafe { native::rd_kafka_mock_set_apiversion(self.mock, request.into(), 0, newest_version) };
    }

    /// It raises the partition's epoch.
    fn elect(&self, topic: &CStr, partition: i32, leader: i32) {
        unsafe { native::rd_kafka_mock_partition_set_leader(self.mock, topic.as_ptr(), partition, leader) };
    }

    /// The broker stays in the list, at an address where nothing answers.
    fn cut_off(&self, broker: i32, silent: &TcpListener) {
        let port = silent.local_addr().unwrap().port().into();
        unsafe { native::rd_kafka_mock_broker_set_host_port(self.mock, broker, c"127.0.0.1".as_ptr(), port) };
    }

    fn delay(&self, broker: i32, delay: Duration) {
        unsafe { native::rd_kafka_mock_broker_set_rtt(self.mock, broker, delay.as_millis() as i32) };
    }

    /// From now on, a client that wants this broker is sent to the other view's.
    fn defer(&self, broker: i32, other: &Self) {
        let (host, port) = other.address(broker).split_once(':').unwrap();
        let (host, port) = (CString::new(host).unwrap(), port.parse().unwrap());
        unsafe { native::rd_kafka_mock_broker_set_host_port(self.mock, broker, host.as_ptr(), port) };
    }

    fn address(&self, broker: i32) -> &str {
        &self.addresses[broker as usize - 1]
    }

    fn config(&self, broker: i32) -> ClientConfig {
        ClientConfig::from_iter([("bootstrap.servers".into(), self.address(broker).into())])
    }

    /// A feed that first turns to this broker.
    fn feed(&self, broker: i32, cluster: &Cluster, arguments: &str) -> Process {
        Self::feed_at(self.address(broker), cluster, arguments)
    }

    fn feed_at(address: &str, cluster: &Cluster, arguments: &str) -> Process {
        let mut command = Command::new(BINARY);
        command.args(format!("feed calls {MAPPING} {arguments}").split(' '));
        command.env("TIDEWATER_URL", cluster.gateways().join(","));
        // Unlike Kafka, the mock times out a member that waits to rejoin, and never answers it. So no session may end.
        let properties = cluster.dir().join("feed.properties");
        fs::write(&properties, "session.timeout.ms=300000").unwrap();
        let url = format!("kafka://{address}?properties={}", properties.display());
        Process::spawn(command.env("TIDEWATER_KAFKA", url))
    }
}

#[allow(unsafe_code)]
impl Drop for View {
    fn drop(&mut self) {
        // SAFETY: its owner is dropped only after this.
        unsafe { native::rd_kafka_mock_cluster_destroy(self.mock) }
    }
}

async fn send(producer: &FutureProducer, partition: i32, records: impl Iterator<Item = String>) {
    for record in records {
        let record = FutureRecord::<(), _>::to("calls").partition(partition).payload(&record);
        producer.send(record, Timeout::Never).await.unwrap();
    }
}

/// The stale broker still has the old topic's first partition. The sound one serves the new topic's second.
#[tokio::test(flavor = "multi_thread")]
async fn a_stale_broker_hides_no_topic_that_was_made_anew() {
    let [old, new] = [(); 2].map(|()| View::new(&[STALE, SOUND], STALE));
    let producer: FutureProducer = old.config(STALE).create().unwrap();
    send(&producer, 0, ["not a call".into()].into_iter().chain(calls(0..3))).await;
    old.defer(SOUND, &new);
    new.defer(STALE, &old);
    let cluster = start(&["--workers", "1"]).await;
    let mut feed = old.feed(STALE, &cluster, "--topic calls --group first");
    await_calls(&cluster, 3).await;

    send(&new.config(SOUND).create().unwrap(), 1, calls(3..4)).await;
    eventually("the feed to stop", async || {
        assert_eq!(await_calls(&cluster, 3).await, 3, "a new --source would apply it again");
        feed.ended().is_some()
    })
    .await;
    assert_stops(&mut feed, "made anew");

    // Nor is the new record taken for one that a pointer of the old topic stands for.
    let consumer: StreamConsumer = old.config(STALE).set("group.id", "second").create().unwrap();
    let mut first = TopicPartitionList::new();
    first.add_partition_offset("calls-dead-letters", 0, Offset::Beginning).unwrap();
    consumer.assign(&first).unwrap();
    let mut headers = consumer.recv().await.unwrap().headers().unwrap().detach();
    for (key, value) in [("tidewater-partition", "1"), ("tidewater-points-to", "0")] {
        headers = headers.insert(Header { key, value: Some(value) });
    }
    producer.send(FutureRecord::<(), ()>::to("calls-dead-letters").headers(headers), Timeout::Never).await.unwrap();
    old.feed(STALE, &cluster, "--topic calls-dead-letters --recover").wait();
    apply(&cluster, "last", &[Change::Unflag(1)]).await;
    assert_eq!(await_calls(&cluster, 3).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_is_fetched_again_if_its_broker_does_not_name_its_topic() {
    let kafka = View::new(&[2], 1);
    let cluster = start(&["--workers", "1"]).await;
    let mut feed = kafka.feed(1, &cluster, "--topic calls --group first");
    let producer = kafka.config(2).create().unwrap();
    send(&producer, 0, calls(0..1)).await;
    await_calls(&cluster, 1).await;

    // That is long enough for a question to be given up, but not a fetch. A feed that is starved meanwhile may find
    // the answer there when it looks, and gets another call. Or it may be asking something else.
    kafka.delay(2, Duration::from_secs(4));
    let mut sent = 1;
    eventually("the feed to give up a question", async || {
        assert_eq!(feed.ended(), None, "{}", feed.output());
        if await_calls(&cluster, 1).await == sent {
            send(&producer, 0, calls(sent..sent + 1)).await;
            sent += 1;
        }
        ["must be fetched again", "waiting for Kafka"].iter().any(|words| feed.output().contains(words))
    })
    .await;
    kafka.delay(2, Duration::ZERO);
    assert_eq!(await_calls(&cluster, sent).await, sent);
}

/// The stale view and the sound one. The first has one record of the three that a feed has read, and the second four.
async fn replace_a_leader(brokers: i32) -> ([View; 2], Cluster) {
    let [stale, sound] = [STALE, SOUND].map(|broker| View::of_brokers(brokers, &[broker], broker));
    sound.elect(CALLS, 0, SOUND);
    for (view, broker, count) in [(&stale, STALE, 1), (&sound, SOUND, 3)] {
        // This version has leaders' epochs, but no ids to tell the two topics apart.
        view.limit(RDKafkaApiKey::Metadata, 9);
        send(&view.config(broker).create().unwrap(), 0, calls(0..count)).await;
    }
    let cluster = start(&["--workers", "1"]).await;
    let mut first = sound.feed(SOUND, &cluster, "--topic calls --group first");
    await_calls(&cluster, 3).await;
    first.crash();

    send(&sound.config(SOUND).create().unwrap(), 0, calls(3..4)).await;
    ([stale, sound], cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_that_reaches_only_two_brokers_which_are_cut_off_together_waits() {
    let ([stale, _sound], cluster) = replace_a_leader(3).await;
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    stale.cut_off(3, &silent);
    let mut feed = stale.feed(STALE, &cluster, "--topic calls --group second");
    wait_for("the feed to wait", || {
        assert_eq!(feed.ended(), None, "{}", feed.output());
        feed.output().contains("waiting for every broker").then_some(())
    });
}

/// Here they know of no other broker, so nothing tells them from a Kafka that has lost the partition's end.
#[tokio::test(flavor = "multi_thread")]
async fn the_remedy_for_an_end_that_only_seemed_lost_counts_no_call_twice() {
    let ([stale, sound], cluster) = replace_a_leader(2).await;
    let mut misled = stale.feed(STALE, &cluster, "--topic calls --group second");
    assert_stops(&mut misled, "gone back");
    run_printed(&cluster, &misled);
    let healed = || sound.feed(SOUND, &cluster, &format!("--topic calls --group third {}", printed_option(&misled)));
    let mut wary = healed();
    assert_stops(&mut wary, "would count twice");
    run_printed(&cluster, &wary);
    let _feed = healed();
    assert_each_once(&cluster, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_was_replaced_is_not_taken_for_a_partition_that_lost_its_end() {
    let ([stale, sound], cluster) = replace_a_leader(2).await;
    stale.defer(SOUND, &sound);
    sound.defer(STALE, &stale);
    let mut second = stale.feed(STALE, &cluster, "--topic calls --group second");
    eventually("the feed to wait, unless it has found the true leader by itself", async || {
        assert_eq!(second.ended(), None, "{}", second.output());
        second.output().contains("waiting for a broker that has offset 2") || await_calls(&cluster, 3).await > 3
    })
    .await;
    stale.elect(CALLS, 0, SOUND);
    assert_eq!(await_calls(&cluster, 4).await, 4);
}

/// Passes each connection to one address on to another.
async fn relay(from: String, to: String) {
    let listener = tokio::net::TcpListener::bind(from).await.unwrap();
    while let Ok((mut client, _)) = listener.accept().await {
        let mut server = tokio::net::TcpStream::connect(&to).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server).await });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_that_starts_while_kafka_is_away_waits_for_it() {
    let (kafka, cluster) = (View::new(&[1], 1), start(&["--workers", "1"]).await);
    send(&kafka.config(1).create().unwrap(), 0, calls(0..1)).await;
    // The mock cannot be taken down: it aborts if a child that another test has just forked still holds its port.
    let ports = Ports::reserve();
    let address = format!("127.0.0.1:{}", ports.at(0));
    let mut feed = View::feed_at(&address, &cluster, "--topic calls --group first");
    wait_for("the feed to ask again", || {
        assert_eq!(feed.ended(), None, "{}", feed.output());
        feed.output().contains("waiting for Kafka").then_some(())
    });
    tokio::spawn(relay(address, kafka.address(1).into()));
    await_calls(&cluster, 1).await;
}
