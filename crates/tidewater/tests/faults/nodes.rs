//! Tidewater's own nodes are killed, frozen, wiped and given old disks.

use tidewater_harness::{Node, wait_for};

use crate::site::{copy_folder, hold_still};
use crate::trial::{ALWAYS_CHECKPOINTING, Trial, WINDOW, get};

#[test]
fn workers_die_freeze_and_come_back_with_empty_or_old_disks() {
    let trial = Trial::start(&["--workers=4", WINDOW, ALWAYS_CHECKPOINTING]);
    let old_disks = tempfile::tempdir().unwrap();
    for name in trial.named("worker") {
        let node = trial.node(&name);
        hold_still(&node);
        copy_folder(&node.dir, &old_disks.path().join(name));
        node.thaw();
    }
    let restore = |node: &Node| {
        hold_still(node);
        copy_folder(&old_disks.path().join(&node.name), &node.dir);
        node.kill();
    };

    for (rank, who) in [(0, "the leader"), (2, "a worker")] {
        for (harm, what) in
            [(&Node::kill as &dyn Fn(&Node), "killing"), (&Node::wipe, "wiping"), (&restore, "restoring")]
        {
            trial.end(&trial.await_workers(4)[rank], harm);
            trial.carry_on(&format!("{what} {who}"));
        }
        let frozen = trial.node(&trial.await_workers(4)[rank]);
        frozen.freeze();
        trial.carry_on(&format!("freezing {who}"));
        frozen.thaw();
        trial.carry_on(&format!("thawing {who}"));
    }
    trial.await_workers(4);
    trial.named("worker").iter().for_each(|name| trial.end(name, restore));
    trial.carry_on("restoring every worker");
    assert!(trial.acquit().service.moves > 0, "nothing migrated");
}

#[test]
fn stale_coordinators_leads_and_gateways_thaw() {
    let trial = Trial::start(&["--workers=3", "--spares=1", ALWAYS_CHECKPOINTING]);
    // One of the two was in charge when it froze. It wakes beside the leader that it chose, epochs later.
    for coordinator in trial.named("coordinator") {
        let stale = [trial.node(&coordinator), trial.node(&trial.workers()[0])];
        stale.iter().for_each(Node::freeze);
        trial.carry_on(&format!("freezing {coordinator} and the leader"));
        trial.end(&trial.await_workers(3)[1], Node::kill);
        trial.carry_on("killing a worker as well");
        stale.iter().for_each(Node::thaw);
        trial.carry_on("thawing them");
    }
    for coordinator in trial.named("coordinator") {
        trial.node(&trial.workers()[0]).kill();
        trial.end(&coordinator, Node::wipe);
        trial.carry_on(&format!("wiping {coordinator} during a recovery"));
    }

    let stale = [trial.node("gateway-0"), trial.node(&trial.workers()[0])];
    stale.iter().for_each(Node::freeze);
    trial.carry_on_somewhere("freezing a gateway and the leader");
    stale.iter().for_each(Node::thaw);
    trial.carry_on("thawing them");

    // A gateway that starts with no memory, beside a worker that wakes with old results, must not go back.
    let stale = trial.node(&trial.workers()[0]);
    stale.freeze();
    trial.carry_on("freezing the leader");
    trial.end("gateway-0", Node::kill);
    trial.end("gateway-1", Node::wipe);
    stale.thaw();
    trial.carry_on("restarting both gateways as it thaws");
    trial.acquit();
}

#[test]
fn scores_and_rings_are_served_without_any_one_worker_and_with_no_recovery() {
    let trial = Trial::start(&["--workers=3"]);
    let coordinators = ["coordinator-0", "coordinator-1"].map(|name| trial.node(name));
    for (rank, is_killed) in [(0, true), (1, true), (2, true), (0, false), (1, false)] {
        let lost = trial.node(&trial.await_workers(3)[rank]);
        trial.carry_on("all workers are back");
        // With no coordinator there is no new epoch, so the answers can only come from the surviving copies.
        coordinators.iter().for_each(Node::freeze);
        if is_killed {
            lost.kill()
        } else {
            lost.freeze()
        }
        for url in trial.cluster.gateways() {
            for path in (0..30).map(|id| format!("subscribers/{id}")).chain(["rings".into()]) {
                wait_for(&format!("{url}/v1/{path} without {}", lost.name), || get(&format!("{url}/v1/{path}")).ok());
            }
        }
        coordinators.iter().for_each(Node::thaw);
        if !is_killed {
            lost.thaw();
        }
        trial.carry_on(&format!("losing {}", lost.name));
    }
    trial.acquit();
}
