//! `tidewater rebuild` for nodes that are started one by one, and for a Kafka that Tidewater does not run.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use rdkafka::ClientConfig;
use rdkafka::consumer::{BaseConsumer, Consumer};
use tidewater_client::Wanted;
use tidewater_harness::{Cluster, Folder, Ports, Process, wait_for};
use tidewater_kafka::{Jars, Node, Voter};
use tidewater_model::{Batch, Position};

use crate::roles::{Site, await_output};
use crate::{BATCH_EDGES, BINARY, assert_refused, extend_and_check, tidewater, write};

pub fn copy(from: &Path, to: &Path) {
    drop(fs::remove_dir_all(to));
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

pub fn succeed(command: &mut Command) -> String {
    let mut process = Process::spawn(command);
    assert!(process.wait().success(), "{}", process.output());
    process.output()
}

#[tokio::test]
async fn coordinators_give_their_records_over_the_network_and_then_vote_for_the_old_logs_no_more() {
    let site = Site::new("");
    let addresses = [1, 2, 3].map(|offset| format!("127.0.0.1:{}", site.ports.at(offset)));
    let listed = format!("--coordinators={}", addresses.join(","));
    let [log, old, newest, rebuilt] = ["log", "old", "newest", "rebuilt"].map(|name| site.folder.path().join(name));
    let start = |log: &Path| {
        let log = format!("--log={}", log.display());
        let coordinators = addresses.each_ref().map(|it| site.start(&["coordinator", &listed, &log, "--listen", it]));
        (Vec::from(coordinators), ["gateway", "worker"].map(|role| site.start(&[role, &listed, &log])))
    };
    let rebuild = |into: &Path| site.command(&["rebuild", &listed, "--into", into.to_str().unwrap()]);

    let nodes = start(&log);
    extend_and_check(&site.client(), 0).await;
    drop(nodes);
    copy(&log.join("updates"), &old);
    let nodes = start(&log);
    extend_and_check(&site.client(), 1).await;
    drop(nodes);
    copy(&log.join("updates"), &newest);
    copy(&old, &log.join("updates"));
    let mut refused = Process::spawn(&mut rebuild(&rebuilt));
    assert!(!refused.wait().success() && refused.output().contains("2 of the 3"), "{}", refused.output());

    let (mut coordinators, others) = start(&log);
    await_output(&coordinators[0], "`tidewater rebuild`");
    coordinators.pop();
    assert_refused(&mut rebuild(&log), "other logs");
    assert!(succeed(&mut rebuild(&rebuilt)).contains("Rebuilt the logs"));
    drop((coordinators, others));

    // Whatever the old logs acknowledged now would be missing from the new ones.
    // Their seals go with the old records once the coordinators have run on the new logs, and then only the store knows.
    // A start on the old logs must not cost the new ones their witnesses' disks.
    copy(&newest, &log.join("updates"));
    for batch in [2, 3] {
        let nodes = start(&log);
        await_output(&nodes.0[0], "has replaced these logs");
        site.client().with_patience(Duration::from_secs(2)).write(&Batch::default()).await.unwrap_err();
        drop(nodes);

        let _nodes = start(&rebuilt);
        extend_and_check(&site.client(), batch).await;
    }
}

#[tokio::test]
async fn rebuilt_logs_that_are_lost_before_their_first_epoch_are_rebuilt_again() {
    let site = Site::new("");
    let logs = ["log", "second", "third"].map(|name| site.folder.path().join(name).display().to_string());
    let start = |log: &str| ["coordinator", "gateway", "worker"].map(|role| site.start(&[role, "--log", log]));
    let [coordinator, gateway, worker] = start(&logs[0]);
    let position = write(&site.client(), 0).await;
    site.await_control(|state| state.rebuilt_cutoff() >= position).await;
    extend_and_check(&site.client(), 1).await;
    drop((gateway, worker));
    succeed(&mut site.command(&["rebuild", "--into", &logs[1]]));
    drop(coordinator);

    fs::remove_dir_all(&logs[0]).and_then(|()| fs::rename(&logs[1], &logs[0])).unwrap();
    let coordinator = site.start(&["coordinator"]);
    site.await_control(|state| !state.enrolled_witnesses().is_empty()).await;
    succeed(&mut site.command(&["rebuild", "--into", &logs[2]]));
    drop(coordinator);
    let _nodes = start(&logs[2]);
    extend_and_check(&site.client(), 2).await;
}

#[tokio::test]
async fn programs_that_wait_for_their_promotion_are_served_after_a_rebuild() {
    let site = Site::new("");
    let [coordinator, gateway, worker] = ["coordinator", "gateway", "worker"].map(|role| site.start(&[role]));
    extend_and_check(&site.client(), 0).await;
    drop(coordinator);
    let coordinator = site.start(&["coordinator", "--programs=degrees"]);
    site.await_control(|state| state.served().trial.is_some()).await;
    extend_and_check(&site.client(), 1).await;
    let rebuilt = site.folder.path().join("rebuilt").display().to_string();
    succeed(&mut site.command(&["rebuild", "--into", &rebuilt]));
    drop((coordinator, gateway, worker));

    let _coordinator = site.start(&["coordinator", "--programs=degrees", "--log", &rebuilt]);
    let _others = ["gateway", "worker"].map(|role| site.start(&[role, "--log", &rebuilt]));
    extend_and_check(&site.client(), 2).await;
    assert_eq!(site.client().status(Wanted::LATEST).await.unwrap().value.programs[0].name, "degrees");
}

#[tokio::test]
async fn a_coordinator_with_the_old_logs_keeps_no_worker_from_the_rebuilt_cluster() {
    let site = Site::new("");
    let addresses = [1, 2, 3].map(|offset| format!("127.0.0.1:{}", site.ports.at(offset)));
    let listed = format!("--coordinators={}", addresses.join(","));
    let node = |role, log| site.start(&[role, &listed, "--log", log]);
    let coordinator =
        |number: usize, log| site.start(&["coordinator", &listed, "--log", log, "--listen", &addresses[number]]);
    let [first, second, third] = [0, 1, 2].map(|number| coordinator(number, "log"));
    // Each start takes an epoch, so the old numbers are the higher ones.
    for batch in 0..3 {
        let _nodes = ["gateway", "worker"].map(|role| node(role, "log"));
        extend_and_check(&site.client(), batch).await;
    }
    drop(third);
    succeed(&mut site.command(&["rebuild", &listed, "--into", "rebuilt"]));

    let early = node("worker", "rebuilt");
    await_output(&early, "giving up the epoch");
    drop((first, second));
    let _nodes = [coordinator(0, "rebuilt"), coordinator(1, "rebuilt"), node("gateway", "rebuilt")];
    extend_and_check(&site.client(), 3).await;

    let _late = coordinator(2, "log");
    await_output(&early, "a coordinator is of cluster");
    extend_and_check(&site.client(), 4).await;
}

/// One controller and four brokers, which are Kafka's own processes with nothing to guard their disks.
struct PlainKafka {
    running: Vec<tidewater_kafka::Process>,
    nodes: Vec<Node>,
    jars: Jars,
    _ports: Ports,
    folder: Folder,
}

impl PlainKafka {
    fn found() -> Self {
        let (jars, ports, folder) = (Jars::fetch().unwrap(), Ports::reserve(), Folder::default());
        let node = |id: u16| Node {
            cluster: "plain".into(),
            controllers: vec![Voter { id: 0, address: format!("127.0.0.1:{}", ports.at(0)) }],
            id: id.into(),
            host: "127.0.0.1".into(),
            port: ports.at(id),
            folder: folder.path().join(id.to_string()),
            settings: vec!["initial.broker.registration.timeout.ms=300000".into()],
        };
        let nodes = Vec::from_iter((0..5).map(node));
        std::thread::scope(|scope| {
            nodes.iter().for_each(|node| drop(scope.spawn(|| node.format(&jars, true).unwrap())))
        });
        let mut kafka = Self { running: Vec::new(), nodes, jars, _ports: ports, folder };
        kafka.start();
        wait_for("four brokers", || {
            kafka.ask(|client| (client.fetch_metadata(None, ASKING).ok()?.brokers().len() == 4).then_some(()))
        });
        kafka
    }

    fn start(&mut self) {
        self.running = self.nodes.iter().map(|node| node.start(&self.jars).unwrap()).collect();
    }

    /// The first broker, which the test has Kafka elect.
    fn victim(&self) -> &Node {
        &self.nodes[1]
    }

    fn ask<T>(&self, question: impl FnOnce(&BaseConsumer) -> Option<T>) -> Option<T> {
        question(&ClientConfig::new().set("bootstrap.servers", self.victim().address()).create().unwrap())
    }

    fn await_in_sync(&self, count: usize) {
        wait_for(&format!("{count} replicas in sync"), || {
            let metadata = self.ask(|client| client.fetch_metadata(None, ASKING).ok())?;
            let logs = metadata.topics().iter().filter(|topic| topic.name().starts_with("tidewater-"));
            let partitions = Vec::from_iter(logs.flat_map(|topic| topic.partitions()));
            (partitions.len() == 2 && partitions.iter().all(|it| it.isr().len() == count)).then_some(())
        });
    }

    fn end_of_updates(&self) -> Position {
        let ask = |client: &BaseConsumer| client.fetch_watermarks("tidewater-updates", 0, ASKING).ok();
        wait_for("the end of the updates", || self.ask(ask)).1 as Position
    }
}

const ASKING: Duration = Duration::from_secs(2);

/// After a full stop Kafka elects the broker that it missed last, whatever its log holds, and the others erase their
/// records to match.
#[tokio::test(flavor = "multi_thread")]
async fn no_acknowledged_update_is_missing_after_kafka_has_elected_an_old_disk() {
    const BATCHES: u64 = 40;
    let mut kafka = PlainKafka::found();
    let brokers = Vec::from_iter(kafka.nodes[1..].iter().map(Node::address)).join(",");
    let options = ["--workers=1", "--log", &format!("kafka://{brokers}")];
    let mut cluster = Cluster::start(BINARY, &options);
    extend_and_check(&cluster.client(), 0).await;
    kafka.await_in_sync(4);
    let old_disk = kafka.folder.path().join("old disk");
    // Files may come and go meanwhile, as with any copy of a running disk.
    Command::new("cp").arg("-r").args([&kafka.victim().folder, &old_disk]).output().unwrap();
    let shown = cluster.client().status(Wanted::LATEST).await.unwrap().superstep;
    let client = cluster.client();
    let positions = futures::future::join_all((1..BATCHES).map(|number| write(&client, number))).await;
    let last = positions.into_iter().max().unwrap();
    cluster.crash();

    kafka.running.truncate(2);
    kafka.await_in_sync(1);
    kafka.running.clear();
    copy(&old_disk, &kafka.victim().folder);
    kafka.start();
    kafka.await_in_sync(4);
    assert!(kafka.end_of_updates() < last, "the scene was not set: Kafka has kept the records");

    // `up` would end with the first coordinator that finds the loss, and leave no gateway to refuse anything.
    let settings: toml::Table = fs::read_to_string(cluster.dir().join("tidewater.toml")).unwrap().parse().unwrap();
    let start = |arguments: String| {
        let mut command = tidewater(&Vec::from_iter(arguments.split(' ')));
        Process::spawn(command.arg("--config=tidewater.toml").current_dir(cluster.dir()))
    };
    let addresses = settings["cluster"]["coordinators"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
    let coordinator =
        |(number, address)| start(format!("coordinator --listen={address} --dir=data/coordinator-{number}"));
    let (coordinators, url) = (Vec::from_iter(addresses.enumerate().map(coordinator)), &cluster.gateways()[0]);
    let gateway = start(format!("gateway --audit=audit --listen={}", url.trim_start_matches("http://")));
    let worker = start("worker --name=worker-0 --dir=data/worker-0".into());
    await_output(&gateway, "listening");
    let http = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build());
    wait_for("the loss to be found", || {
        let is_found = coordinators.iter().any(|it| it.output().contains("`tidewater rebuild`"));
        let rows = "source,seq,op,src,dst,weight,time\nlate,0,expire,1,2,,\n";
        let written = http.post(format!("{url}/v1/updates")).content_type("text/csv").send(rows).unwrap();
        assert_eq!(written.status(), 503, "logs that lack updates acknowledged another");
        let read = http.get(format!("{url}/v1/status?min_superstep=0")).call().unwrap();
        assert_eq!(read.status(), 503, "a graph that lacks updates was shown");
        is_found.then_some(())
    });
    drop((coordinators, gateway, worker));

    succeed(tidewater(&["rebuild", "--dir"]).arg(cluster.dir()));
    cluster.resume(&options);
    let status = cluster.client().status(Wanted::including(last)).await.unwrap();
    assert_eq!(status.value.edges, BATCHES * BATCH_EDGES);
    assert!(status.superstep > shown);
    extend_and_check(&cluster.client(), BATCHES).await;
}
