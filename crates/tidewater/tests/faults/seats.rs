//! The coordinators that keep the log fail, and so do their disks.

mod in_turn;

use serde_json::Value;
use tidewater_checker::Plan;
use tidewater_harness::{Node, wait_for};

use crate::fixture::{Fixture, WINDOW, get};
use crate::full_disks::SmallDisk;
use crate::site::{copy_folder, in_namespaces};

const THREE_SEATS: [&str; 3] = ["--coordinators=3", "--workers=2", WINDOW];
const FIVE_SEATS: [&str; 3] = ["--coordinators=5", "--workers=2", WINDOW];

/// Waits until some gateway's status has seats of which `look` makes something.
#[track_caller]
fn await_seats<T>(fixture: &Fixture, what: &str, look: impl Fn(&[Value]) -> Option<T>) -> T {
    wait_for(what, || {
        let mut statuses =
            fixture.cluster.gateways().iter().flat_map(|url| get(&format!("{url}/v1/status?min_superstep=0")));
        look(statuses.next()?["log"]["voters"].as_array()?)
    })
}

/// Waits until every seat is at work, and gives the coordinator that leads this log.
#[track_caller]
fn await_leader(fixture: &Fixture, log: &str) -> Node {
    let seat = await_seats(fixture, "every voter to be at work", |seats| {
        let leader = seats.iter().position(|seat| seat["leads"].as_array().is_some_and(|it| it.contains(&log.into())));
        leader.filter(|_| seats.iter().all(|seat| seat["state"] == "at_work"))
    });
    fixture.node(&format!("coordinator-{seat}"))
}

#[track_caller]
fn await_state(fixture: &Fixture, node: &Node, state: &str) {
    let seat = fixture.named("coordinator").iter().position(|name| *name == node.name).unwrap();
    await_seats(fixture, &format!("{} to be {state}", node.name), |seats| {
        (seats[seat]["state"] == state).then_some(())
    });
}

fn other_than(fixture: &Fixture, node: &Node) -> Node {
    fixture.cluster.coordinators().into_iter().rfind(|other| other.name != node.name).unwrap()
}

#[test]
fn leaders_are_killed_and_frozen_and_five_seats_go_on_without_any_two() {
    let fixture = Fixture::start(&FIVE_SEATS);
    for log in ["updates", "control"] {
        fixture.end(&await_leader(&fixture, log).name, Node::kill);
        fixture.carry_on(&format!("killing the leader of {log}"));

        let leader = await_leader(&fixture, log);
        let frozen = [other_than(&fixture, &leader), leader];
        for node in &frozen {
            node.freeze();
            fixture.carry_on(&format!("freezing {}", node.name));
            await_state(&fixture, node, "silent");
        }
        frozen.iter().for_each(Node::thaw);
        fixture.carry_on("thawing them");
    }
    await_leader(&fixture, "updates");
    fixture.assert_promises_held();
}

/// After each harm another seat is frozen, so that writes go on only if the harmed one has caught up and counts again.
#[test]
fn each_of_three_seats_may_return_with_an_empty_or_old_disk() {
    let (mut fixture, old_disk) = (Fixture::start(&THREE_SEATS), tempfile::tempdir().unwrap());
    let depend_on = |fixture: &Fixture, harmed: &Node, harm: &str| {
        fixture.carry_on(harm);
        await_leader(fixture, "updates");
        let other = other_than(fixture, harmed);
        other.freeze();
        fixture.carry_on(&format!("{harm}, and freezing another"));
        other.thaw();
    };
    let leader = await_leader(&fixture, "updates");
    fixture.end(&leader.name, Node::wipe);
    depend_on(&fixture, &leader, "wiping the leader");

    let leader = await_leader(&fixture, "updates");
    leader.freeze();
    copy_folder(&leader.dir, old_disk.path());
    leader.thaw();
    fixture.endure(100);
    let restore = |node: &Node| {
        node.freeze();
        copy_folder(old_disk.path(), &node.dir);
    };
    await_leader(&fixture, "updates");
    fixture.end(&leader.name, |node| {
        restore(node);
        node.kill();
    });
    depend_on(&fixture, &leader, "giving a voter an old disk");

    await_leader(&fixture, "updates");
    restore(&fixture.node(&leader.name));
    fixture.crash(&THREE_SEATS);
    depend_on(&fixture, &leader, "a crash of everything that left a voter an old disk");
    fixture.assert_promises_held();
}

#[test]
fn a_leader_whose_disk_is_full_stops_nobody_and_catches_up_when_it_has_room() {
    in_namespaces(|| {
        let mut disks = Vec::new();
        let fixture = Fixture::start_with(&THREE_SEATS, |cluster| {
            let coordinators = cluster.coordinators();
            cluster.supervisor().stop();
            disks.extend(coordinators.iter().map(|node| SmallDisk::under(&node.dir)));
            cluster.resume(&THREE_SEATS);
            Plan::new(cluster.gateways())
        });
        fixture.carry_on("the start");
        let leader = await_leader(&fixture, "updates");
        let disk = disks.iter().find(|disk| disk.0 == leader.dir).unwrap();
        disk.fill();
        await_state(&fixture, &leader, "failing");
        fixture.endure(200);
        fixture.carry_on("filling the leader's disk");
        disk.free();
        await_leader(&fixture, "updates");
        other_than(&fixture, &leader).freeze();
        fixture.carry_on("freeing it, and freezing another");
        other_than(&fixture, &leader).thaw();
        assert_eq!(fixture.node(&leader.name).pid, leader.pid, "it died of a full disk");
        fixture.assert_promises_held();
    });
}
