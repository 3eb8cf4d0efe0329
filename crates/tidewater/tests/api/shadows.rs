//! Changing what a cluster with replicas computes.

use std::fs;
use std::time::Duration;

use tidewater_client::{AlertEvent, Status, Subscription};

use super::models::{ring_and_victims, shortened_model};
use super::*;

pub async fn status_once(cluster: &Cluster, holds: impl Fn(&Status) -> bool) -> Status {
    let client = cluster.client();
    let waiting = async {
        loop {
            let status = client.status(Wanted::LATEST).await.unwrap().value;
            if holds(&status) {
                return status;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.unwrap()
}

fn are_all_in_step(status: &Status) -> bool {
    status.replicas.iter().all(|replica| replica.in_step)
}

/// The first program of the supersteps that show each of some writes.
async fn programs_after_writes(cluster: &Cluster, name: &str) -> Vec<String> {
    let mut programs = Vec::new();
    for number in 0..20 {
        let position = apply(cluster, &format!("{name}{number}"), &[Change::Unflag(1)]).await;
        programs
            .push(cluster.client().status(Wanted::including(position)).await.unwrap().value.programs.remove(0).name);
    }
    programs.dedup();
    programs
}

#[tokio::test]
async fn a_model_is_tried_unseen_then_compared_and_promoted_for_good() {
    let options = ["--workers", "2", "--replicas", "2", "--repairs=false", "--programs", "fraud"];
    let mut cluster = start(&options).await;
    apply(&cluster, "calls", &ring_and_victims()).await;
    fs::write(cluster.dir().join("model.json"), shortened_model()).unwrap();
    assert!(run(&cluster, &["shadow", "promote"]).unwrap_err().contains("no replica is a shadow"));
    assert!(run(&cluster, &["shadow", "start", "--model", "model.json"]).unwrap_err().contains("0 of the programs"));

    let started = run(&cluster, &["shadow", "start", "--programs", "suspicion", "--model", "model.json"]).unwrap();
    assert!(started.contains("Replica 1 is a shadow with suspicion"), "{started}");
    assert_eq!(programs_after_writes(&cluster, "a").await, ["fraud"]);
    let epoch = status_once(&cluster, are_all_in_step).await.replicas[0].epoch;
    cluster.node("worker-0").kill();
    status_once(&cluster, |status| status.replicas[0].epoch > epoch && are_all_in_step(status)).await;
    assert_eq!(programs_after_writes(&cluster, "b").await, ["fraud"], "a recovery keeps the served programs");

    let comparison = run(&cluster, &["shadow", "compare"]).unwrap();
    for words in ["2,412 of 2,412", "The graphs are the same", "The largest changes in fraud to suspicion score"] {
        assert!(comparison.contains(words), "{comparison}");
    }
    let boundary = cluster.client().promote_shadow().await.unwrap().boundary;
    let first = cluster.client().status(Wanted::after(boundary)).await.unwrap();
    assert_eq!(first.value.programs[0].name, "suspicion");
    status_once(&cluster, are_all_in_step).await;
    assert_eq!(programs_after_writes(&cluster, "c").await, ["suspicion"]);
    assert!(run(&cluster, &["verify"]).unwrap().contains("suspicion"));

    // The same settings as before do not undo it, and new ones are served from the start.
    let coordinators = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "coordinator"));
    coordinators.iter().for_each(|node| node.kill());
    coordinators.iter().for_each(|node| drop(cluster.successor(node)));
    assert_eq!(programs_after_writes(&cluster, "d").await, ["suspicion"]);
    cluster.supervisor().stop();
    let mut attempt = cluster.attempt(&options);
    assert!(!attempt.wait().success() && attempt.output().contains("to serve suspicion"), "{}", attempt.output());
    cluster.resume(&[&options[..6], &["cdlp"]].concat());
    assert_eq!(programs_after_writes(&cluster, "e").await, ["cdlp"]);
}

#[tokio::test]
async fn three_lanes_are_tried_as_a_shadow_of_one_and_then_serve_beside_it() {
    let cluster =
        start(&["--workers", "2", "--replicas", "2", "--programs", "suspicion,fraud", "--threads", "1"]).await;
    apply(&cluster, "calls", &ring_and_victims()).await;
    run(&cluster, &["shadow", "start"]).unwrap();
    let file = cluster.dir().join("tidewater.toml");
    let settings = fs::read_to_string(&file).unwrap().replace("threads = 1", "threads = 3");
    fs::write(&file, settings).unwrap();
    let epoch = status_once(&cluster, are_all_in_step).await.replicas[1].epoch;
    let shadows = ["worker-2", "worker-3"].map(|name| cluster.node(name));
    shadows.iter().for_each(|node| node.kill());
    shadows.iter().for_each(|node| drop(cluster.successor(node)));
    status_once(&cluster, |status| status.replicas[1].epoch > epoch && are_all_in_step(status)).await;
    let has_lanes = |name| cluster.log(name).contains("on 3 lanes");
    assert_eq!(["worker-0", "worker-1", "worker-2", "worker-3"].map(has_lanes), [false, false, true, true]);

    for round in 0..20 {
        let calls = (0..200).map(|call| insert((round * 31 + call * 7) % 2_500, (round + call * call) % 97, 1, 70));
        let changes = Vec::from_iter(calls.chain([Change::Flag(round * 5), Change::Expire { src: round, dst: 0 }]));
        apply(&cluster, &format!("round-{round}"), &changes).await;
    }
    let comparison = cluster.client().compare_shadow(None).await.unwrap();
    assert!(comparison.same_graph && comparison.columns.iter().all(|column| column.different == 0), "{comparison:?}");
    run(&cluster, &["shadow", "promote"]).unwrap();
    assert_eq!(status_once(&cluster, are_all_in_step).await.differences, 0);
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test]
async fn outcomes_say_whether_the_shadow_or_the_served_score_is_better() {
    let cluster = start(&["--workers", "2", "--replicas", "2", "--programs", "fraud"]).await;
    apply(&cluster, "calls", &ring_and_victims()).await;
    run(&cluster, &["shadow", "start", "--programs", "suspicion"]).unwrap();
    let compare = |outcomes: std::ops::Range<u64>| {
        let lines = String::from_iter(outcomes.map(|id| format!("{id}\n")));
        fs::write(cluster.dir().join("outcomes.csv"), format!("subscriber\n{lines}")).unwrap();
        run(&cluster, &["shadow", "compare", "--outcomes", "outcomes.csv", "--subscribers", "1000"])
    };
    // Without a flag, `fraud` finds nobody.
    assert!(compare(0..12).unwrap().contains("Neither score is better"), "one ring is too little to go by");
    let inside = (12..72).flat_map(|src| (src / 12 * 12..src).map(move |dst| insert(src, dst, 9, 70)));
    let outside = (2_500..8_500).map(|stranger| insert(12 + stranger % 60, stranger, 1, 70));
    apply(&cluster, "five-more-rings", &Vec::from_iter(inside.chain(outside))).await;
    let comparison = compare(0..72).unwrap();
    assert!(
        comparison.contains("Of 72 unflagged outcomes") && comparison.contains("The shadow's score is better"),
        "{comparison}"
    );
    assert!(compare(100..200).unwrap().contains("Neither score is better"));
    assert!(compare(9_000..9_010).unwrap_err().contains("outcomes that are in the graph"));
}

#[tokio::test]
async fn programs_that_are_changed_in_the_settings_take_over_once_with_no_other_step() {
    let cluster = start(&["--workers", "1", "--replicas", "2", "--programs", "fraud"]).await;
    status_once(&cluster, |status| status.replicas.len() == 2 && are_all_in_step(status)).await;
    let file = cluster.dir().join("tidewater.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(r#"["fraud"]"#, r#"["cdlp"]"#)).unwrap();
    cluster.coordinators().iter().for_each(|node| node.kill());

    let (mut seen, mut round) = (vec!["fraud".to_owned()], 0);
    let watching = async {
        while seen.len() == 1 || !are_all_in_step(&status_once(&cluster, |_| true).await) {
            round += 1;
            seen.extend(programs_after_writes(&cluster, &format!("r{round}-")).await);
            seen.dedup();
        }
    };
    tokio::time::timeout(PATIENCE, watching).await.unwrap();
    seen.extend(programs_after_writes(&cluster, "last").await);
    seen.dedup();
    assert_eq!(seen, ["fraud", "cdlp"]);
}

#[tokio::test]
async fn one_replica_takes_up_other_programs_when_it_is_told_to_and_loads_nothing() {
    let cluster = start(&["--workers", "3", "--programs", "fraud"]).await;
    apply(&cluster, "calls", &ring_and_victims()).await;
    let file = cluster.dir().join("tidewater.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(r#"["fraud"]"#, r#"["suspicion"]"#)).unwrap();
    cluster.coordinators().iter().for_each(|node| node.kill());
    let waiting = async {
        while cluster.client().serving().await.unwrap().shadow.is_none() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.unwrap();
    assert_eq!(programs_after_writes(&cluster, "before").await, ["fraud"]);

    run(&cluster, &["shadow", "promote"]).unwrap();
    assert_eq!(programs_after_writes(&cluster, "after").await, ["suspicion"]);
    for worker in ["worker-0", "worker-1", "worker-2"] {
        assert!(cluster.log(worker).contains("kept the graph"), "{}", cluster.log(worker));
    }
    assert!(run(&cluster, &["verify"]).unwrap().contains("suspicion"));
}

#[tokio::test]
async fn a_feed_that_names_no_program_follows_the_score_that_reads_show() {
    let cluster = start(&["--workers", "1", "--replicas", "2", "--programs", "fraud"]).await;
    let client = cluster.client();
    let position = apply(&cluster, "calls", &ring_and_victims()).await;
    let start = client.status(Wanted::including(position)).await.unwrap().superstep;
    let subscription = Subscription { column: Some("flagged".into()), ..Subscription::at(1) };
    let mut feed = client.alerts_for::<serde_json::Value>(subscription, start);
    feed.next().await.unwrap();
    status_once(&cluster, |status| status.replicas.len() == 2 && are_all_in_step(status)).await;
    run(&cluster, &["shadow", "start", "--programs", "suspicion,fraud"]).unwrap();
    let boundary = client.promote_shadow().await.unwrap().boundary;
    let first_alert = async {
        while feed.next().await.unwrap().superstep() <= boundary {}
        apply(&cluster, "flags", &[Change::Flag(1)]).await;
        loop {
            if let AlertEvent::Alerts { mut alerts, .. } = feed.next().await.unwrap() {
                return alerts.remove(0);
            }
        }
    };
    let alert = tokio::time::timeout(PATIENCE, first_alert).await.unwrap();
    assert!(alert.get("level").is_some(), "{alert} is not of `suspicion`");
}

#[tokio::test]
async fn a_lone_replica_cannot_be_a_shadow() {
    let cluster = start(&["--workers", "1"]).await;
    assert!(run(&cluster, &["shadow", "start"]).unwrap_err().contains("--replicas 2"));
}

#[tokio::test]
async fn a_comparison_names_a_program_that_has_not_converged_and_leaves_the_unreachable_out_of_its_means() {
    let cluster = start(&["--workers", "1", "--replicas", "2", "--programs", "bfs:source=1"]).await;
    apply(&cluster, "chain", &[insert(1, 2, 1, 70), insert(2, 3, 1, 70), insert(3, 4, 1, 70)]).await;
    status_once(&cluster, are_all_in_step).await;
    run(&cluster, &["shadow", "start", "--programs", "bfs:source=1:limit=1"]).unwrap();
    let comparison = run(&cluster, &["shadow", "compare"]).unwrap();
    for words in ["NOT converged within its limit: the shadow's bfs", " 1.50 ", " 0.50"] {
        assert!(comparison.contains(words), "{comparison}");
    }
}

#[tokio::test]
async fn no_model_is_judged_by_the_outcomes_that_it_has_learned_from() {
    let cluster = start(&["--workers", "1", "--replicas", "2", "--programs", "suspicion"]).await;
    let inside = (0..72).flat_map(|src| (src / 12 * 12..src).map(move |dst| (src, dst, 9)));
    let calls = Vec::from_iter(inside.chain((1_000..3_000).map(|stranger| (stranger % 72, stranger, 1))));
    apply(&cluster, "calls", &Vec::from_iter(calls.iter().map(|&(src, dst, weight)| insert(src, dst, weight, 70))))
        .await;
    let rows = String::from_iter(calls.iter().map(|(src, dst, weight)| format!("{src},{dst},{weight},1700000000\n")));
    fs::write(cluster.dir().join("calls.csv"), format!("src,dst,weight,time\n{rows}")).unwrap();
    for (name, ids) in [("one", 0..1), ("early", 0..24), ("later", 24..36), ("all", 0..72)] {
        let lines = String::from_iter(ids.map(|id| format!("{id}\n")));
        fs::write(cluster.dir().join(name), format!("subscriber\n{lines}")).unwrap();
    }
    let run = |command: &str| run(&cluster, &Vec::from_iter(command.split(' '))).unwrap();
    let compare = |options: &str| {
        let said: Value = serde_json::from_str(&run(&format!("shadow compare --json --outcomes {options}"))).unwrap();
        (said["learned_outcomes"].as_u64().unwrap(), said["verdict"]["fraud"].as_u64())
    };

    run("train --edges calls.csv --flags one --outcomes early --out first.json");
    run("shadow start --model first.json");
    assert_eq!(
        ["all", "later", "early", "early --held-out"].map(compare),
        [(24, Some(48)), (0, Some(12)), (24, None), (24, None)]
    );
    let said = run("shadow compare --outcomes early");
    assert!(said.contains("was trained on all of these") && !said.contains("recall"), "{said}");

    // The served model's examples are left out too, and flags are examples even where the cluster has not got them.
    run("shadow promote");
    status_once(&cluster, are_all_in_step).await;
    run("train --edges calls.csv --flags later --passes 1 --out second.json");
    run("shadow start --model second.json");
    assert_eq!(compare("all"), (36, Some(36)));

    let mut released: Value = serde_json::from_slice(&fs::read(cluster.dir().join("second.json")).unwrap()).unwrap();
    released.as_object_mut().unwrap().remove("examples").unwrap();
    fs::write(cluster.dir().join("released.json"), released.to_string()).unwrap();
    run("shadow stop");
    status_once(&cluster, are_all_in_step).await;
    run("shadow start --model released.json");
    assert_eq!(["all", "all --held-out"].map(compare), [(0, None), (24, Some(48))]);
    assert!(run("shadow compare --outcomes all").contains("give --held-out"));
}
