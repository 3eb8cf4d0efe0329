//! Nodes outlast a Kafka that is slow to start, and so does `tidewater kafka node` itself.

use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use tidewater_harness::{Ports, Process, wait_for};
use tidewater_kafka::{Jars, LocalKafka};

use crate::roles::{Site, await_output};
use crate::{extend_and_check, tidewater};

const CONTROLLER: u16 = 1;
const BROKER: u16 = 2;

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

#[test]
fn a_broker_that_gives_up_on_its_controllers_is_started_again_until_they_come() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::reserve());
    let impatient = ["--new", "--set=initial.broker.registration.timeout.ms=5000"];
    let mut broker = Process::spawn(kafka_node(BROKER, folder.path(), &ports).args(impatient));
    await_while_running(&mut broker, "starting it again in 500ms");
    await_while_running(&mut broker, "starting it again in 1s");
    assert!(broker.output().contains("waiting for the controller"));

    let _controller = Process::spawn(kafka_node(CONTROLLER, folder.path(), &ports).arg("--new"));
    wait_for("the broker to listen", || TcpStream::connect(("127.0.0.1", ports.at(BROKER))).ok());
    assert!(broker.stop().success());
}

#[test]
fn a_setting_that_can_never_work_or_a_missing_disk_ends_the_command_with_the_reason() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::reserve());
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
