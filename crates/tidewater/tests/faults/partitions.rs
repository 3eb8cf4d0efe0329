//! The network is cut, both ways or only one, between nodes that each have a network namespace of their own.
//!
//! Clients can always reach both gateways, so that whatever a cut-off side believes comes out.

mod learned_score;
mod stale_broker;
mod stale_leader;

use std::process::Command;

use tidewater_checker::Plan;
use tidewater_harness::{Folder, Process, post_mortem, wait_for};

use crate::BINARY;
use crate::fixture::{ALWAYS_CHECKPOINTING, Clients, FRAUD, WINDOW};
use crate::site::{in_namespaces, shell};

const COORDINATORS: [&str; 5] = ["coordinator-0", "coordinator-1", "coordinator-2", "coordinator-3", "coordinator-4"];
const WORKERS: [&str; 4] = ["worker-0", "worker-1", "worker-2", "worker-3"];
const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];
/// Kafka's machines, which are idle unless a test has a feed.
const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];
const BROKERS: [&str; 4] = ["broker-0", "broker-1", "broker-2", "broker-3"];
/// At 80 batches a second, several times what any node takes to give up on another.
const LONG_ENOUGH: u64 = 500;

#[test]
fn workers_coordinators_and_gateways_are_cut_off() {
    in_namespaces(|| {
        let (_machines, clients) = start();
        let whole = || {
            heal();
            clients.carry_on("healing");
            clients.await_workers(4)
        };
        let leader = &*whole().remove(0);
        cut(&[leader], &everyone());
        clients.carry_on("isolating the leader");

        let leader = &*whole().remove(0);
        deafen(&[leader], &everyone());
        clients.carry_on("the leader hears nobody");

        let worker = &*whole().remove(2);
        deafen(&everyone(), &[worker]);
        clients.carry_on("nobody hears a worker");

        let leader = &*whole().remove(0);
        cut(&[leader], &COORDINATORS);
        clients.carry_on("the leader has all but the coordinators");
        clients.endure(LONG_ENOUGH);

        // From here on, supersteps are allowed to pause until the cut heals.
        let leader = &*whole().remove(0);
        deafen(&[leader], &COORDINATORS);
        clients.endure(LONG_ENOUGH);

        let workers = whole();
        deafen(&[&workers[1]], &[&workers[2]]);
        clients.endure(LONG_ENOUGH);

        // Each half has a coordinator, a gateway, two workers, and the other three coordinators.
        let workers = whole();
        let half = |side: usize| [COORDINATORS[side], GATEWAYS[side], &workers[side], &workers[side + 2]];
        cut(&half(0), &half(1));
        clients.endure(2 * LONG_ENOUGH);

        // A gateway and the leader that it knows cannot learn that the others have gone on.
        let leader = &*whole().remove(0);
        let past = [GATEWAYS[0], leader];
        cut(&past, &Vec::from_iter(everyone().into_iter().filter(|name| !past.contains(name))));
        clients.carry_on_somewhere("isolating a gateway with the leader");
        whole();
        clients.assert_promises_held();
    });
}

#[test]
fn seats_are_cut_off_from_each_other() {
    in_namespaces(|| {
        let (_machines, clients) = start();
        for name in COORDINATORS {
            // A leader that only its clients can reach must acknowledge nothing.
            cut(&[name], &COORDINATORS);
            clients.carry_on(&format!("cutting {name} off from the other voters"));
            heal();
            clients.carry_on("healing");
        }
        clients.assert_promises_held();
    });
}

#[test]
fn seats_are_cut_off_one_way() {
    in_namespaces(|| {
        let (_machines, clients) = start();
        for name in COORDINATORS {
            deafen(&everyone(), &[name]);
            clients.carry_on(&format!("nobody hears {name}"));
            heal();
            clients.carry_on("healing");
        }
        // Its writes reach the log, and it never learns of it.
        deafen(&GATEWAYS[..1], &COORDINATORS);
        clients.carry_on_somewhere("a gateway hears no voter");
        heal();
        clients.carry_on("healing");
        clients.assert_promises_held();
    });
}

fn everyone() -> Vec<&'static str> {
    [&COORDINATORS[..], &WORKERS, &GATEWAYS, &CONTROLLERS, &BROKERS].concat()
}

fn number(name: &str) -> usize {
    everyone().iter().position(|&other| other == name).unwrap() + 1
}

fn address(name: &str) -> String {
    format!("10.99.0.{}", number(name))
}

fn list(names: &[&str], entry: impl Fn(&str) -> String) -> String {
    Vec::from_iter(names.iter().map(|name| entry(name))).join(",")
}

/// Drops whatever `speakers` send to `listeners`.
fn deafen(listeners: &[&str], speakers: &[&str]) {
    for listener in listeners {
        let speakers = list(speakers, address);
        shell(&format!("ip netns exec {listener} nft 'add rule ip cuts in iif != lo ip saddr {{ {speakers} }} drop'"));
    }
}

fn cut(these: &[&str], those: &[&str]) {
    deafen(these, those);
    deafen(those, these);
}

fn heal() {
    everyone().iter().for_each(|name| shell(&format!("ip netns exec {name} nft flush chain ip cuts in")));
}

/// The nodes, in the order of [`everyone`], and their disks.
struct Machines {
    nodes: Vec<Process>,
    _disks: Folder,
}

impl Drop for Machines {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        let mut endings = Vec::new();
        for (name, node) in everyone().into_iter().zip(&mut self.nodes) {
            let said = node.show_output();
            let restarts = said.lines().filter(|line| line.contains("starting it again")).map(String::from);
            endings.extend(restarts.chain(node.last_words()).map(|line| format!("{name}: {line}")));
        }
        post_mortem(&endings);
    }
}

fn start() -> (Machines, Clients) {
    start_with(FRAUD, false)
}

/// Wires up the machines, starts each one's node, and puts them under load.
fn start_with(programs: &str, has_kafka: bool) -> (Machines, Clients) {
    shell("mount -t tmpfs tmpfs /run; ip link add hub up type bridge; ip address add 10.99.0.254/24 dev hub");
    for name in everyone() {
        shell(&format!(
            "ip netns add {name}
            ip link add {name} up master hub type veth peer name wire netns {name}
            ip -n {name} address add {address}/24 dev wire
            ip -n {name} link set wire up
            ip -n {name} link set lo up
            ip netns exec {name} nft 'add table ip cuts; add chain ip cuts in {{ type filter hook input priority 0; }}'",
            address = address(name),
        ));
    }
    let disks = Folder::default();
    let launch = |name, arguments: String| {
        let script = format!("PATH=$PATH:/usr/sbin; exec ip netns exec {name} '{BINARY}' {arguments}");
        Process::spawn(Command::new("sh").args(["-c", &script]).current_dir(&disks))
    };
    let used =
        everyone().into_iter().filter(|name| has_kafka || !(CONTROLLERS.contains(name) || BROKERS.contains(name)));
    let nodes = used.map(|name| launch(name, arguments(name, programs))).collect();
    let mut machines = Machines { nodes, _disks: disks };
    wait_for("every node to start", || {
        let nodes = &mut machines.nodes;
        assert!(nodes.iter_mut().all(|node| node.ended().is_none()), "a node has ended");
        let listens = |name: &&str| nodes[number(name) - 1].output().contains("INFO listening");
        COORDINATORS.iter().chain(&GATEWAYS).all(listens).then_some(())
    });
    let urls = GATEWAYS.map(|name| format!("http://{}:7400", address(name)));
    let clients = Clients::start(Plan::new(urls));
    clients.carry_on("the start");
    (machines, clients)
}

fn arguments(name: &str, programs: &str) -> String {
    let (host, (role, _)) = (address(name), name.split_once('-').unwrap());
    let controllers = list(&CONTROLLERS, |name| format!("{}@{}:9092", number(name), address(name)));
    let cluster = format!(
        "--insecure --listen={host}:7400 --store=store --coordinators={}",
        list(&COORDINATORS, |name| format!("{}:7400", address(name))),
    );
    match role {
        "coordinator" => format!("coordinator {cluster} {programs} --workers=4 {WINDOW} {ALWAYS_CHECKPOINTING}"),
        "worker" => format!("worker {cluster} --name={name} --machine={name} --dir={name}"),
        "gateway" => format!("gateway {cluster} --audit={name}"),
        _ => format!(
            "kafka node --insecure --new --id={} --host={host} --dir={name} --controllers={controllers} \
             --set=min.insync.replicas=3 --set=offsets.topic.replication.factor=4",
            number(name)
        ),
    }
}
