//! Nodes outlast a Kafka that is slow to start, and so does `tidewater kafka node` itself.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;

use tidewater_harness::{Folder, Ports, Process, wait_for};
use tidewater_kafka::{Jars, LocalKafka};

use crate::roles::{Site, await_output};
use crate::{extend_and_check, tidewater};

const CONTROLLER: u16 = 1;
const BROKER: u16 = 2;
const DETOUR: u16 = 3;

fn kafka_node(id: u16, folder: &Path, ports: &Ports) -> Command {
    let mut command = tidewater(&["kafka", "node", "--host=127.0.0.1"]);
    command.args([format!("--id={id}"), format!("--port={}", ports.at(id))]);
    command.arg(format!("--controllers={CONTROLLER}@127.0.0.1:{}", ports.at(CONTROLLER)));
    command.arg("--dir").arg(folder.join(id.to_string()));
    command
}

/// Waits until a process says something, and fails at once if it ends instead.
#[track_caller]
fn await_while_running(process: &mut Process, expected: &str) {
    wait_for(expected, || {
        assert_eq!(process.ended(), None);
        process.output().contains(expected).then_some(())
    });
}

/// From now on, whoever connects to the one port reaches the other.
fn forward(from: u16, to: u16) {
    let listener = TcpListener::bind(("127.0.0.1", from)).unwrap();
    let pipe = |mut source: TcpStream, mut sink: TcpStream| {
        std::thread::spawn(move || drop((std::io::copy(&mut source, &mut sink), sink.shutdown(Shutdown::Both))));
    };
    std::thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let Ok(callee) = TcpStream::connect(("127.0.0.1", to)) else { continue };
            pipe(caller.try_clone().unwrap(), callee.try_clone().unwrap());
            pipe(callee, caller);
        }
    });
}

#[test]
fn a_broker_that_gives_up_on_its_controllers_is_started_again_until_they_come() {
    let (folder, ports) = (Folder::default(), Ports::reserve());
    // The command starts Kafka only once it has heard from the controllers, so Kafka alone is sent the wrong way.
    let detour = format!("--set=controller.quorum.bootstrap.servers=127.0.0.1:{}", ports.at(DETOUR));
    let impatient = ["--new", "--set=initial.broker.registration.timeout.ms=5000", &detour];
    let mut broker = Process::spawn(kafka_node(BROKER, folder.path(), &ports).args(impatient));
    await_while_running(&mut broker, "waits to start: the controllers have no leader");
    let _controller = Process::spawn(kafka_node(CONTROLLER, folder.path(), &ports).arg("--new"));
    await_while_running(&mut broker, "starting it again in 500ms");
    await_while_running(&mut broker, "starting it again in 1s");
    assert!(broker.output().contains("waiting for the controller"));

    forward(ports.at(DETOUR), ports.at(CONTROLLER));
    wait_for("the broker to listen", || TcpStream::connect(("127.0.0.1", ports.at(BROKER))).ok());
    assert!(broker.stop().success());
}

#[test]
fn a_setting_that_can_never_work_or_a_missing_disk_ends_the_command_with_the_reason() {
    let (folder, ports) = (Folder::default(), Ports::reserve());
    let _controller = Process::spawn(kafka_node(CONTROLLER, folder.path(), &ports).arg("--new"));
    let ends_with = |arguments: &[&str], reason: &str| {
        let mut broker = Process::spawn(kafka_node(BROKER, folder.path(), &ports).args(arguments));
        assert!(!broker.wait().success());
        assert!(broker.output().lines().last().unwrap().contains(reason));
    };
    ends_with(&[], "has no data of node");
    ends_with(&["--new", "--set=authorizer.class.name=no.Such"], "no.Such");
    ends_with(&["--set=num.io.threads=many"], "num.io.threads");
}

#[tokio::test]
async fn every_role_waits_for_kafka_and_says_so() {
    let (site, ports, jars) = (Site::new(""), Ports::reserve(), Jars::fetch().unwrap());
    let brokers = Vec::from_iter((0..8).map(|offset| format!("127.0.0.1:{}", ports.at(offset))));
    let log = format!("--log=kafka://{}", brokers[3..].join(","));
    let mut nodes = ["coordinator", "gateway", "worker"].map(|role| site.start(&[role, &log]));

    let mut stopped = site.start(&["gateway", &log]);
    await_output(&stopped, "waiting for Kafka");
    assert!(stopped.stop().success());

    let [coordinator, gateway, worker] = &mut nodes;
    for node in [coordinator, gateway] {
        await_while_running(node, "waiting for Kafka, for over 40s");
    }
    await_while_running(worker, "no coordinator answers it");

    let kafka = LocalKafka::start(&site.folder.path().join("kafka"), ports.at(0), jars).unwrap();
    assert_eq!(kafka.brokers(), brokers[3..].join(","));
    extend_and_check(&site.client(), 0).await;
}
