mod holders;

use std::net::TcpListener;
use std::path::Path;
use std::sync::mpsc::{self, Receiver};

use bytes::Bytes;
use kafka_protocol::messages::{
    AlterPartitionResponse, ApiKey, BrokerHeartbeatResponse, BrokerRegistrationResponse, DescribeQuorumResponse,
    FetchResponse, RequestHeader, ResponseHeader, UnregisterBrokerResponse, describe_quorum_response as described,
    fetch_response as fetched,
};
use kafka_protocol::protocol::{Decodable, Encodable};

use super::*;
use crate::admin::Controllers;
use crate::keeper::Mandate;
use crate::wire::{Wire, read_frame, write_frame};
use crate::{Jars, Node, Voter, segments};

fn post(folder: &Path, controllers: Vec<Voter>) -> Post {
    let (cluster, host, settings) = Default::default();
    Post {
        node: Node { cluster, controllers: Vec::new(), id: 1, host, port: 1, folder: folder.into(), settings },
        jars: Jars::none(),
        mandate: Mandate::default(),
        controllers: Controllers::new(Wire::default(), controllers),
        shared: Default::default(),
        damage: Damage::None,
        is_afresh: false,
    }
}

/// Broker 2 led it last.
fn vacant() -> PartitionState {
    PartitionState { leader: -1, replicas: vec![1, 2, 3, 4], last_leader: vec![2], ..PartitionState::default() }
}

fn fit(partition: &PartitionState, log: History) -> Vacancy {
    Vacancy {
        fitness: Fitness::Best,
        ..Vacancy::new(partition, Outline { epoch: 1, log: Some(log), ..Outline::default() })
    }
}

#[test]
fn a_broker_stays_fit_only_while_its_log_stays_the_same() {
    let log = |end| History { epoch_ends: [(1, end)].into(), start: 0 };
    let mut vacancy = fit(&PartitionState::default(), log(9));
    vacancy.note(Some(log(9)));
    assert!(vacancy.may_lead());
    vacancy.note(Some(log(4)));
    assert!(!vacancy.may_lead());
}

#[test]
fn a_broker_that_discards_its_log_under_a_lone_leader_is_fit_no_more() {
    let top = tempfile::tempdir().unwrap();
    let (mut post, log) = (post(top.path(), Vec::new()), top.path().join("data/calls-0"));
    fs::create_dir_all(&log).unwrap();
    // Its first segment has gone.
    segments::tests::write(&log, 3, &[1; 3]);
    let (topic, replicas, in_sync) = ("calls".into(), vec![1, 2, 3, 4], vec![2]);
    let partition = PartitionState { topic, leader: 2, replicas, in_sync, ..PartitionState::default() };
    let mut broker = Broker::new(&mut post);
    broker.vacancies.insert(outline_key(&partition), fit(&partition, History::default()));
    broker.metadata.image = Image::of(partition);

    broker.discard_incomplete(&post).unwrap();
    assert!(!log.exists() && !broker.vacancies.values().any(Vacancy::may_lead));
}

#[test]
fn a_process_that_is_unregistered_starts_again_unless_it_has_been_replaced() {
    let top = tempfile::tempdir().unwrap();
    let mut broker = Broker::new(&mut post(top.path(), Vec::new()));
    (broker.admitted, broker.has_registered) = (Some(10), true);
    for (epoch, is_own) in [(9, false), (10, true)] {
        broker.metadata.image.enter(1, epoch, true);
        assert_eq!(broker.is_in_the_way(), None);
        broker.metadata.image.remove(1);
        assert_eq!(broker.is_in_the_way().is_some(), is_own);
    }
    broker.metadata.image.set_note(1, repair::LOST_KEY, "true");
    assert_eq!(broker.is_in_the_way(), None);

    // The note may be as late as the order.
    broker.metadata.image = Image::of(vacant());
    broker.metadata.image.enter(1, 10, true);
    broker.metadata.image.set_note(1, repair::LOST_KEY, "true");
    broker.metadata.image.remove(1);
    assert!(broker.is_in_the_way().is_some());
}

#[test]
fn a_broker_starts_again_if_it_stays_out_after_its_date_was_set_back() {
    let (top, began, date) = (tempfile::tempdir().unwrap(), Instant::now(), SystemTime::now());
    for (step_back_s, is_fenced, restarts) in
        [(1800, true, true), (1800, false, false), (20, true, false), (0, true, false)]
    {
        let mut broker = Broker::new(&mut post(top.path(), Vec::new()));
        (broker.admitted, broker.has_registered) = (Some(10), true);
        broker.metadata.image.enter(1, 10, true);
        broker.date_watch.note(date + Duration::from_secs(step_back_s), began, false);
        let is_in_the_way = |passed: Duration| {
            broker.date_watch.note(date + passed, began + passed, is_fenced && broker.is_out());
            broker.is_in_the_way().is_some()
        };
        assert_eq!((0..60).map(Duration::from_secs).position(is_in_the_way), restarts.then_some(15), "{step_back_s}");
    }
}

#[test]
fn a_replica_counts_as_lost_when_it_is_declared_so_and_not_when_it_is_unregistered() {
    let mut image = Image::default();
    image.set_note(4, repair::LOST_KEY, "true");
    let lost = replicas(&image, &vacant()).into_iter().filter(|it| matches!(it.evidence, Evidence::Lost));
    assert_eq!(Vec::from_iter(lost.map(|replica| replica.id)), [4]);
}

#[test]
fn an_usher_that_undoes_every_election_gives_way_to_a_placeholder() {
    let (top, (controller, orders)) = (tempfile::tempdir().unwrap(), controller_without_news());
    let mut post = post(top.path(), vec![controller]);
    let mut broker = heir(&mut post);
    let quorum = persist(|| post.controllers.quorum());
    let began = Instant::now();
    // On a starved machine an order may time out, which leaves an attempt unfinished.
    let attempt = |broker: &mut Broker, seconds| {
        persist(|| broker.elect(&post, &quorum, began + Duration::from_secs(seconds)));
        Vec::from_iter(orders.try_iter())
    };

    assert!((0..=30).all(|seconds| !attempt(&mut broker, seconds).contains(&ApiKey::UnregisterBroker)));
    assert!(attempt(&mut broker, 31).contains(&ApiKey::UnregisterBroker));
    broker.metadata.image.remove(2);
    assert!(attempt(&mut broker, 32).contains(&ApiKey::BrokerRegistration));
}

#[test]
fn a_keeper_has_no_process_elected_but_its_own() {
    let (top, (controller, orders)) = (tempfile::tempdir().unwrap(), controller_without_news());
    let mut post = post(top.path(), vec![controller]);
    let mut broker = heir(&mut post);
    let quorum = persist(|| post.controllers.quorum());
    let gives_orders = |broker: &mut Broker| {
        persist(|| broker.elect(&post, &quorum, Instant::now()));
        orders.try_iter().any(|kind| kind == ApiKey::BrokerHeartbeat)
    };

    broker.admitted = Some(11);
    assert!(!gives_orders(&mut broker), "that process registered before this one started");
    broker.admitted = Some(10);
    broker.disk = Some(Uuid::from_u128(700));
    assert!(!gives_orders(&mut broker), "that process does not have this disk");
    broker.disk = None;
    assert!(gives_orders(&mut broker));
}

#[test]
fn a_process_serves_only_if_it_registers_before_another_start_under_its_id() {
    let top = tempfile::tempdir().unwrap();
    let started = || {
        let mut broker = Broker::new(&mut post(top.path(), Vec::new()));
        broker.metadata.image.enter(1, 5, true);
        broker.metadata.image.set_note(1, START_KEY, &broker.token);
        broker.admitted = Some(10);
        assert!(broker.needs_gate(), "its disk is empty, but its id has been in use");
        broker
    };
    let (mut early, mut late) = (started(), started());
    assert!(!early.may_pass(true));
    early.metadata.image.enter(1, 10, true);
    assert!(early.may_pass(true));
    early.metadata.image.set_note(1, START_KEY, "another");
    assert_eq!(early.is_in_the_way(), None);

    assert_eq!(late.is_in_the_way(), None);
    late.metadata.image.set_note(1, START_KEY, "another");
    late.metadata.image.enter(1, 10, true);
    assert!(!late.may_pass(true) && late.is_in_the_way().is_some());
}

#[test]
fn the_first_start_of_an_id_is_held_until_it_has_registered_and_no_longer() {
    let top = tempfile::tempdir().unwrap();
    let mut broker = admitted(top.path());
    assert!(broker.needs_gate() && !broker.may_pass(false));
    broker.metadata.image.enter(1, 10, true);
    assert!(broker.may_pass(false));

    // One that has a log waits until that has been loaded, too.
    let log = top.path().join("data/calls-0");
    fs::create_dir_all(&log).unwrap();
    segments::tests::write(&log, 0, &[1; 3]);
    broker.manifest.add(top.path(), "calls-0");
    assert!(!broker.may_pass(false) && broker.may_pass(true));
}

#[test]
fn a_process_that_has_not_heard_of_its_registration_does_not_serve() {
    let top = tempfile::tempdir().unwrap();
    let mut broker = admitted(top.path());
    say(
        top.path(),
        "Incarnation FDCLTXPCTkymTasBsV7ZUA of broker 1 in cluster L6ViEFzzNmvhDnEToDP4Fg is now STARTING.",
    );
    broker.metadata.image.enter(1, 10, true);
    assert!(!broker.may_pass(true));

    say(top.path(), "Successfully registered broker 1 with broker epoch 105");
    assert!(!broker.may_pass(true), "it has asked again, and the keeper has yet to see what came between");
    broker.metadata.image.enter(1, 105, true);
    assert!(broker.may_pass(true));
}

#[test]
fn a_process_that_gives_up_at_its_gate_is_started_again_at_once() {
    const WORDS: &str = "Shutting down because we were unable to register with the controller quorum.";
    let top = tempfile::tempdir().unwrap();
    let mut broker = admitted(top.path());
    say(top.path(), WORDS);
    assert!(!broker.may_pass(false) && broker.is_in_the_way().is_none(), "it can end by itself");
    assert!(!broker.may_pass(true) && broker.is_in_the_way().is_some());

    let mut next = admitted(top.path());
    next.loaded = Some(Instant::now() + Duration::from_secs(86_400));
    assert_eq!(next.is_in_the_way(), None, "those were an earlier process's words");
}

/// It has just been allowed to start, under an id that has never been in use.
fn admitted(folder: &Path) -> Broker {
    let mut broker = Broker::new(&mut post(folder, Vec::new()));
    broker.metadata.image.set_note(1, START_KEY, &broker.token);
    broker.admitted = Some(10);
    broker
}

/// Adds a line to Kafka's log.
fn say(folder: &Path, words: &str) {
    let path = folder.join("kafka.log");
    let earlier = fs::read_to_string(&path).unwrap_or_default();
    fs::write(&path, format!("{earlier}12:00 INFO [BrokerLifecycleManager id=1] {words}\n")).unwrap();
}

/// It is fit to lead the [`vacant`] partition, whose last leader has registered too.
fn heir(post: &mut Post) -> Broker {
    let mut broker = Broker::new(post);
    (broker.metadata.image, broker.metadata.reach) = (Image::of(vacant()), (1, 20));
    broker.metadata.image.enter(1, 10, true);
    broker.metadata.image.enter(2, 11, true);
    broker.metadata.image.set_note(1, START_KEY, &broker.token);
    broker.vacancies.insert(outline_key(&vacant()), fit(&vacant(), History::default()));
    broker.admitted = Some(10);
    broker
}

fn persist<T>(mut call: impl FnMut() -> Result<T, Error>) -> T {
    (0..100).find_map(|_| call().ok()).expect("the controller answers")
}

/// It accepts every request and passes on its kind, but a look never finds that anything has come of one.
fn controller_without_news() -> (Voter, Receiver<ApiKey>) {
    let (listener, (sender, kinds)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let voter = Voter { id: 9, address: listener.local_addr().unwrap().to_string() };
    std::thread::spawn(move || {
        for mut keeper in listener.incoming().flatten() {
            let Ok(request) = read_frame(&mut keeper, u32::MAX) else { continue };
            let header = RequestHeader::decode(&mut Bytes::from(request), 1).unwrap();
            let (kind, version) = (ApiKey::try_from(header.request_api_key).unwrap(), header.request_api_version);
            let mut answer = Vec::new();
            ResponseHeader::default().encode(&mut answer, 1).unwrap();
            let encoded = match kind {
                ApiKey::DescribeQuorum => {
                    let log = described::TopicData::default().with_partitions(vec![Default::default()]);
                    DescribeQuorumResponse::default().with_topics(vec![log]).encode(&mut answer, version)
                }
                ApiKey::Fetch => {
                    let log = fetched::PartitionData::default().with_high_watermark(1);
                    let topic = fetched::FetchableTopicResponse::default().with_partitions(vec![log]);
                    FetchResponse::default().with_responses(vec![topic]).encode(&mut answer, version)
                }
                ApiKey::AlterPartition => AlterPartitionResponse::default().encode(&mut answer, version),
                ApiKey::BrokerHeartbeat => BrokerHeartbeatResponse::default().encode(&mut answer, version),
                ApiKey::BrokerRegistration => BrokerRegistrationResponse::default().encode(&mut answer, version),
                _ => UnregisterBrokerResponse::default().encode(&mut answer, version),
            };
            encoded.unwrap();
            _ = (sender.send(kind), write_frame(&mut keeper, &answer));
        }
    });
    (voter, kinds)
}
