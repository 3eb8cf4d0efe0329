//! The standard algorithms as clients see them. The Python client's tests compare their values with networkx.

use std::fs;

use serde_json::json;
use tokio::time::timeout;

use super::*;

/// An export's lines in order, without the column of workers.
async fn export(cluster: &Cluster, program: &str) -> Vec<String> {
    let reply = get(cluster, &format!("/v1/export/subscribers?program={program}")).await;
    let mut lines = Vec::from_iter(reply.text().lines().map(|line| line.rsplit_once(',').unwrap().0.to_owned()));
    lines[1..].sort();
    lines
}

async fn result(cluster: &Cluster, id: u64, program: &str) -> Value {
    let mut object = get(cluster, &format!("/v1/subscribers/{id}?program={program}")).await.json();
    object.as_object_mut().unwrap().retain(|name, _| !["superstep", "cutoff", "id"].contains(&name.as_str()));
    object
}

#[tokio::test]
async fn five_algorithms_are_read_exported_and_verified_before_and_after_a_recovery() {
    read_five_algorithms(false).await;
}

#[tokio::test]
async fn five_algorithms_are_read_exported_and_verified_before_and_after_a_refill() {
    read_five_algorithms(true).await;
}

async fn read_five_algorithms(has_repairs: bool) {
    let repairs = format!("--repairs={has_repairs}");
    let cluster = start(&["--workers", "3", "--programs", "wcc,bfs:source=2,sssp:source=2,lcc,kcore", &repairs]).await;
    apply(&cluster, "calls", &test_vector()).await;
    for is_recovered in [false, true] {
        if is_recovered {
            outlast_a_kill(&cluster, "worker-1", has_repairs).await;
        }
        assert_eq!(result(&cluster, 7, "bfs").await, json!({"depth": 5}));
        assert_eq!(result(&cluster, 7, "sssp").await, json!({"distance": 15}));
        assert_eq!(result(&cluster, 9, "sssp").await, json!({"distance": null}));
        assert_eq!(result(&cluster, 3, "lcc").await, json!({"clustering": 0.5}));
        assert_eq!(result(&cluster, 3, "kcore").await, json!({"core": 2}));
        assert_eq!(result(&cluster, 9, "wcc").await, json!({"component": 9}));
        assert_eq!(result(&cluster, 1, "wcc").await, result(&cluster, 7, "wcc").await);
    }
    let depths = export(&cluster, "bfs").await;
    assert_eq!(depths, ["id,depth", "1,1", "2,0", "3,1", "4,2", "5,3", "6,4", "7,5", "9,"]);
    let verdict = run(&cluster, &["verify"]).unwrap();
    assert!(verdict.contains("all of wcc, all of bfs, all of sssp, all of lcc, all of kcore"), "{verdict}");

    // One machine writes what the export holds.
    fs::write(cluster.dir().join("calls.csv"), get(&cluster, "/v1/export/edges").await.text()).unwrap();
    fs::write(cluster.dir().join("flags.csv"), "subscriber\n9\n").unwrap();
    let files = ["--edges", "calls.csv", "--flags", "flags.csv", "--out", "depths.csv"];
    run(&cluster, &[&["run", "--programs", "bfs:source=2"], &files[..]].concat()).unwrap();
    assert_eq!(Vec::from_iter(fs::read_to_string(cluster.dir().join("depths.csv")).unwrap().lines()), depths);
}

#[tokio::test]
async fn a_program_that_reaches_its_limit_says_so_in_every_read_until_it_converges() {
    let cluster = start(&["--workers", "2", "--programs", "wcc,bfs:source=1:limit=2"]).await;
    let mut feed = request(&cluster, Method::GET, "/v1/alerts?program=bfs&threshold=3").send().await.unwrap();
    apply(&cluster, "chain", &[insert(1, 2, 1, 70), insert(2, 3, 1, 70), insert(3, 4, 1, 70)]).await;

    assert_eq!(result(&cluster, 4, "bfs").await, json!({"depth": null, "converged": false}));
    assert_eq!(export(&cluster, "bfs").await, ["id,depth,converged", "1,0,0", "2,1,0", "3,2,0", "4,,0"]);
    assert_eq!(export(&cluster, "wcc").await[0], "id,component");
    let found = post(&cluster, "/v1/lookup?program=bfs", "application/json", r#"{"ids": [2, 9]}"#).await.json();
    assert_eq!(found["subscribers"], json!([{"id": 2, "converged": false, "depth": 1}]), "{found}");
    let programs = cluster.client().status(Wanted::LATEST).await.unwrap().value.programs;
    assert_eq!(Vec::from_iter(programs.iter().map(|program| program.converged)), [true, false]);
    assert!(run(&cluster, &["status"]).unwrap().contains("source=1 (NOT converged)"));
    assert!(run(&cluster, &["get", "4", "--program", "bfs"]).unwrap().contains("converged"));
    assert!(run(&cluster, &["verify"]).unwrap().contains("not converged within its limit: bfs"));
    let mut events = String::new();
    while !events.contains(r#""id":3,"converged":false,"depth":2"#) {
        events += str::from_utf8(&timeout(PATIENCE, feed.chunk()).await.expect(&events).unwrap().unwrap()).unwrap();
    }

    apply(&cluster, "shortcuts", &[insert(1, 3, 1, 70), insert(1, 4, 1, 70)]).await;
    assert_eq!(result(&cluster, 4, "bfs").await, json!({"depth": 1}));
    assert_eq!(export(&cluster, "bfs").await[0], "id,depth");
}

#[tokio::test]
async fn alerts_take_a_number_that_is_not_in_the_graph_for_unreachable_and_not_for_the_source() {
    let cluster = start(&["--workers", "2", "--programs", "bfs:source=1"]).await;
    apply(&cluster, "chain", &[insert(1, 2, 1, 70), insert(1, 3, 1, 70), insert(3, 4, 1, 70)]).await;
    let mut feed = request(&cluster, Method::GET, "/v1/alerts?program=bfs&threshold=2").send().await.unwrap();
    let leaving = [Change::Expire { src: 1, dst: 2 }, Change::Expire { src: 3, dst: 4 }];
    apply(&cluster, "changes", &[&leaving[..], &[insert(1, 5, 1, 70), insert(8, 9, 1, 70)]].concat()).await;

    let mut events = String::new();
    while !events.contains("]}\n") {
        events += str::from_utf8(&timeout(PATIENCE, feed.chunk()).await.expect(&events).unwrap().unwrap()).unwrap();
    }
    let told = r#"[{"id":2,"depth":null,"previous_depth":1},{"id":5,"depth":1,"previous_depth":null}]"#;
    assert!(events.contains(told), "{events}");
}

#[tokio::test]
async fn a_program_that_chosen_calls_would_keep_busy_is_switched_off_beside_a_score() {
    let hashed = |place: u64| tidewater_model::hash::unmix(place + 1);
    let chain = Vec::from_iter((0..4_000).map(|place| insert(hashed(place), hashed(place + 1), 1, 0)));
    let clique = Vec::from_iter((0..140).flat_map(|src| (0..src).map(move |dst| insert(src, dst, 1, 0))));
    for (program, callers_each, calls) in [("wcc", 10, chain), ("lcc", 6_000, clique)] {
        let cluster = start(&["--workers=1", &format!("--programs=fraud,{program}")]).await;
        let ordinary = Vec::from_iter((0..140 * callers_each).map(|src| insert(10_000 + src, src % 140, 1, 0)));
        apply(&cluster, "ordinary", &ordinary).await;
        apply(&cluster, "chosen", &calls).await;
        let programs = cluster.client().status(Wanted::LATEST).await.unwrap().value.programs;
        let causes = Vec::from_iter(programs.iter().map(|it| Some(&*it.switched_off.as_ref()?.cause)));
        assert_eq!(causes, [None, Some("stall")], "{program}");
    }
}
