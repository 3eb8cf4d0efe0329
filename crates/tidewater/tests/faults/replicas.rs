//! Two replicas, each harmed in turn.

use serde_json::Value;
use tidewater_checker::history::{self, Event, Notice};
use tidewater_checker::{Check, Judge, Plan};
use tidewater_harness::{Node, wait_for};

use crate::fixture::{FRAUD, Fixture, SUSPICION, WINDOW, get};
use crate::resizing::{add_worker_with, await_status};

fn await_both_in_step(fixture: &Fixture) {
    wait_for("both replicas to be in step", || {
        let status = get(&format!("{}/v1/status", fixture.cluster.gateways()[0])).ok()?;
        let replicas = status["replicas"].as_array()?;
        replicas.iter().all(|replica| replica["in_step"] == true && replica["worker_count"] == 2).then_some(())
    });
}

#[test]
fn each_replica_is_killed_frozen_and_wiped_and_alerts_are_right_at_their_own_cutoffs() {
    harm_each_replica(FRAUD);
}

#[test]
fn each_replica_is_harmed_under_the_learned_score() {
    harm_each_replica(SUSPICION);
}

#[test]
fn each_replica_refills_lost_workers_in_its_own_epoch_and_agrees_with_the_other() {
    let fixture = Fixture::start(&["--workers=3", "--replicas=2", "--threads=2", SUSPICION, WINDOW]);
    let of_each = |status: &Value, field: &str| [0, 1].map(|replica| status["replicas"][replica][field].clone());
    // Both have agreed on what was written after the last repair, and have saved a base since.
    let await_whole = |repairs: u64| {
        await_status(&fixture, "the repair", |status| {
            status["repairs"]["completed"] == repairs || status["epoch"].as_u64() > Some(2)
        });
        let cutoff = fixture.progress().acknowledged;
        await_status(&fixture, "both replicas to agree", |status| {
            of_each(status, "agreed_cutoff").iter().all(|agreed| agreed.as_u64() > Some(cutoff))
                && of_each(status, "in_step") == [true; 2]
                && of_each(status, "worker_count") == [3; 2]
                && of_each(status, "protected_workers") == [3; 2]
        })
    };
    let epochs = of_each(&await_whole(0), "epoch");
    let mut repairs = 0;
    let mut assert_refilled = |what: &str| {
        fixture.carry_on(what);
        repairs += 1;
        let status = await_whole(repairs);
        assert_eq!(
            (of_each(&status, "epoch"), &status["differences"]),
            (epochs.clone(), &0.into()),
            "{what}: {status}"
        );
    };
    for (name, harm) in [("worker-1", Node::kill as fn(&Node)), ("worker-3", Node::wipe)] {
        fixture.end(name, harm);
        assert_refilled(&format!("losing {name}"));
    }
    let mut spares = Vec::new();
    for (name, spare) in [("worker-5", "spare-1"), ("worker-0", "spare-0")] {
        spares.push(add_worker_with(&fixture, spare, &["--spare"]));
        await_status(&fixture, "the spare", |status| status["left_out"][spare] == "standby");
        let frozen = fixture.node(name);
        frozen.freeze();
        assert_refilled(&format!("freezing {name}"));
        let status = await_status(&fixture, "a status", |_| true);
        assert!(status["left_out"][spare].is_null(), "{status}");
        frozen.thaw();
        await_status(&fixture, "it to stand by", |status| status["left_out"][name] == "standby");
    }
    fixture.order(&["verify"]);
    fixture.assert_promises_held();
}

fn harm_each_replica(programs: &str) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let fixture = Fixture::start_with(&["--workers=2", "--replicas=2", programs, WINDOW], |cluster| Plan {
        history: Some(file.path().into()),
        ..Plan::new(cluster.gateways())
    });
    fixture.carry_on("the start");
    let replicas = [["worker-0", "worker-1"], ["worker-2", "worker-3"]];
    for harm in [Node::kill, Node::wipe] {
        for workers in replicas {
            await_both_in_step(&fixture);
            fixture.end(workers[1], harm);
            fixture.carry_on(&format!("losing {}", workers[1]));
        }
    }
    for workers in replicas {
        await_both_in_step(&fixture);
        // A replica that is frozen whole cannot recover, so only the other can carry on.
        let frozen = workers.map(|name| fixture.node(name));
        frozen.iter().for_each(Node::freeze);
        fixture.carry_on(&format!("freezing {workers:?}"));
        fixture.endure(400);
        workers.iter().for_each(|name| fixture.end(name, Node::kill));
    }
    await_both_in_step(&fixture);
    // Events of two replicas alternate also where a feed only adds the other's brief crossings, so ask the gateways too.
    let logs = ["gateway-0", "gateway-1"].map(|name| fixture.cluster.log(name));
    let service = fixture.assert_promises_held().service;
    assert!(logs.iter().any(|log| log.contains("has changed replica with no gap")), "the feed never left its replica");
    assert!(service.feed_switches > 0, "the feed never changed replica without a gap");
    assert!(service.alerts_recomputed > 0, "no alert was judged at its own cutoff");

    // Scores on the right side of the threshold pass every comparison with exports, however wrong they are.
    let mut judge = Judge::default();
    for mut event in history::load(file.path()).unwrap().map(Result::unwrap) {
        if let Event::Notice(Notice::Alerts { alerts, .. }) = &mut event {
            alerts[0].score ^= 1;
        }
        judge.observe(event);
    }
    assert_eq!(judge.verdict().broken(), [Check::Alerts]);
}
