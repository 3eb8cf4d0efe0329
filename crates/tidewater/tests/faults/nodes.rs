//! Tidewater's own nodes are killed, frozen, wiped and given old disks.

use tidewater_checker::Plan;
use tidewater_harness::{Cluster, Node, wait_for};

use crate::BINARY;
use crate::fixture::{ALWAYS_CHECKPOINTING, Clients, Fixture, WINDOW, get};
use crate::site::copy_folder;

/// Gateways write the update log and the leader the control log. Each stays frozen until the others have carried on.
#[test]
fn nodes_freeze_while_they_append() {
    freeze_the_writers("--replicas=1");
}

/// With one replica a frozen leader is replaced. With two, the other's leader must go on meanwhile.
#[test]
fn nodes_of_two_replicas_freeze_while_they_append() {
    freeze_the_writers("--replicas=2");
}

fn freeze_the_writers(replicas: &str) {
    let cluster = Cluster::start(BINARY, &["--workers=2", replicas, WINDOW]);
    let clients = Clients::start(Plan::new(cluster.gateways()));
    clients.carry_on("the start");
    let leader = clients.await_workers(2).remove(0);
    for name in ["gateway-0", "gateway-1", &leader] {
        let node = cluster.node(name);
        node.freeze();
        clients.carry_on_somewhere(&format!("freezing {name}"));
        node.thaw();
        clients.carry_on(&format!("thawing {name}"));
        assert_eq!(cluster.node(name).pid, node.pid, "{name} was restarted");
    }
    clients.assert_promises_held();
}

#[test]
fn workers_die_freeze_and_come_back_with_empty_or_old_disks() {
    let fixture = Fixture::start(&["--workers=4", WINDOW, ALWAYS_CHECKPOINTING]);
    let old_disks = tempfile::tempdir().unwrap();
    for name in fixture.named("worker") {
        let node = fixture.node(&name);
        node.freeze();
        copy_folder(&node.dir, &old_disks.path().join(name));
        node.thaw();
    }
    let restore = |node: &Node| {
        node.freeze();
        copy_folder(&old_disks.path().join(&node.name), &node.dir);
        node.kill();
    };

    for (rank, who) in [(0, "the leader"), (2, "a worker")] {
        for (harm, what) in
            [(&Node::kill as &dyn Fn(&Node), "killing"), (&Node::wipe, "wiping"), (&restore, "restoring")]
        {
            fixture.end(&fixture.await_workers(4)[rank], harm);
            fixture.carry_on(&format!("{what} {who}"));
        }
        let frozen = fixture.node(&fixture.await_workers(4)[rank]);
        frozen.freeze();
        fixture.carry_on(&format!("freezing {who}"));
        frozen.thaw();
        fixture.carry_on(&format!("thawing {who}"));
    }
    fixture.await_workers(4);
    fixture.named("worker").iter().for_each(|name| fixture.end(name, restore));
    fixture.carry_on("restoring every worker");
    assert!(fixture.assert_promises_held().service.moves > 0, "nothing migrated");
}

#[test]
fn stale_coordinators_leads_and_gateways_thaw() {
    let fixture = Fixture::start(&["--workers=3", "--spares=1", ALWAYS_CHECKPOINTING]);
    // One of them was in charge when it froze. It wakes beside the leader that it chose, epochs later.
    for coordinator in fixture.named("coordinator") {
        let stale = [fixture.node(&coordinator), fixture.node(&fixture.workers()[0])];
        stale.iter().for_each(Node::freeze);
        fixture.carry_on(&format!("freezing {coordinator} and the leader"));
        fixture.end(&fixture.await_workers(3)[1], Node::kill);
        fixture.carry_on("killing a worker as well");
        stale.iter().for_each(Node::thaw);
        fixture.carry_on("thawing them");
    }
    for coordinator in fixture.named("coordinator") {
        fixture.node(&fixture.workers()[0]).kill();
        fixture.end(&coordinator, Node::wipe);
        fixture.carry_on(&format!("wiping {coordinator} during a recovery"));
    }

    let stale = [fixture.node("gateway-0"), fixture.node(&fixture.workers()[0])];
    stale.iter().for_each(Node::freeze);
    fixture.carry_on_somewhere("freezing a gateway and the leader");
    stale.iter().for_each(Node::thaw);
    fixture.carry_on("thawing them");

    // A gateway that starts with no memory, beside a worker that wakes with old results, must not go back.
    let stale = fixture.node(&fixture.workers()[0]);
    stale.freeze();
    fixture.carry_on("freezing the leader");
    fixture.end("gateway-0", Node::kill);
    fixture.end("gateway-1", Node::wipe);
    stale.thaw();
    fixture.carry_on("restarting both gateways as it thaws");
    fixture.assert_promises_held();
}

/// With no coordinator there is no log and no new epoch, so the answers can only come from the surviving copies.
#[test]
fn scores_and_rings_are_served_without_any_one_worker_and_with_no_coordinator() {
    let fixture = Fixture::start(&["--workers=3"]);
    let coordinators = fixture.cluster.coordinators();
    for (rank, is_killed) in [(0, true), (1, true), (2, true), (0, false), (1, false)] {
        let lost = fixture.node(&fixture.await_workers(3)[rank]);
        fixture.carry_on("all workers are back");
        let floor = status(&fixture)["superstep"].clone();
        coordinators.iter().for_each(Node::freeze);
        read_without(&fixture, &lost, is_killed, &format!("?min_superstep={floor}"));
        coordinators.iter().for_each(Node::thaw);
        if !is_killed {
            lost.thaw();
        }
        fixture.carry_on(&format!("losing {}", lost.name));
    }
    fixture.assert_promises_held();
}

/// Reads without a floor need the log. So here the coordinators run, and are too patient to replace a frozen worker.
/// A dead one they would replace at once.
#[test]
fn scores_and_rings_are_served_without_any_one_worker_and_with_no_recovery() {
    let settings = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&settings, "[coordinator]\nfailure_timeout = '1h'").unwrap();
    let fixture = Fixture::start(&["--workers=3", "--config", settings.path().to_str().unwrap()]);
    for rank in 0..3 {
        let lost = fixture.node(&fixture.await_workers(3)[rank]);
        let epoch = status(&fixture)["epoch"].clone();
        read_without(&fixture, &lost, false, "");
        let after = status(&fixture);
        assert_eq!([&after["epoch"], &after["worker_count"]], [&epoch, &3.into()], "there has been a recovery");
        lost.thaw();
        fixture.carry_on(&format!("losing {}", lost.name));
    }
    fixture.assert_promises_held();
}

fn status(fixture: &Fixture) -> serde_json::Value {
    wait_for("a status", || get(&format!("{}/v1/status", fixture.cluster.gateways()[0])).ok())
}

fn read_without(fixture: &Fixture, lost: &Node, is_killed: bool, query: &str) {
    if is_killed {
        lost.kill()
    } else {
        lost.freeze()
    }
    for url in fixture.cluster.gateways() {
        for path in (0..30).map(|id| format!("subscribers/{id}")).chain(["rings".into()]) {
            wait_for(&format!("{url}/v1/{path} without {}", lost.name), || {
                get(&format!("{url}/v1/{path}{query}")).ok()
            });
        }
    }
}
