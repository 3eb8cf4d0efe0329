//! The example's own binary as a cluster, read over HTTP.
#![cfg(test)]

use std::fs;
use std::process::Command;

use tidewater_client::{Export, ExportOptions, Wanted};
use tidewater_harness::Cluster;
use tidewater_model::{Batch, Change, Edge, Source};

const FAR: u64 = 255;

/// Every subscriber's hops after these changes, by number.
async fn hops_after(cluster: &Cluster, source: &str, changes: impl IntoIterator<Item = Change>) -> Vec<u64> {
    let client = cluster.client();
    let position = client.write(&Batch::numbered(Source::new(source).unwrap(), 0, changes)).await.unwrap();
    let options = ExportOptions { program: Some("hops".into()), ..ExportOptions::default() };
    let mut rows = Vec::new();
    let table = client.export(Export::Subscribers, &options, Wanted::including(position)).await.unwrap();
    table.for_each_row(|row| rows.push((row[0], row[1]))).await.unwrap();
    rows.sort_unstable();
    rows.into_iter().map(|(_, hops)| hops).collect()
}

/// What the binary prints: as an error if it fails.
fn run(arguments: &[&str]) -> Result<String, String> {
    let output = Command::new(env!("CARGO_BIN_EXE_hops")).args(arguments).output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(printed) } else { Err(printed) }
}

#[tokio::test]
async fn distances_follow_calls_and_flags_and_survive_a_crash() {
    let cluster =
        Cluster::start(env!("CARGO_BIN_EXE_hops"), &["--workers", "3", "--programs", "fraud,hops:4,distance"]);
    let chain = (0..6).map(|src| Change::Insert(Edge { src, dst: src + 1, weight: 1, time: 0 }));
    assert_eq!(hops_after(&cluster, "a", chain.chain([Change::Flag(0)])).await, [0, 1, 2, 3, 4, FAR, FAR]);
    assert_eq!(hops_after(&cluster, "b", [Change::Flag(6)]).await, [0, 1, 2, 3, 2, 1, 0]);
    assert_eq!(hops_after(&cluster, "c", [Change::Expire { src: 1, dst: 2 }]).await, [0, 1, 4, 3, 2, 1, 0]);
    cluster.node("worker-1").kill();
    assert_eq!(hops_after(&cluster, "d", [Change::Unflag(0)]).await, [FAR, FAR, 4, 3, 2, 1, 0]);

    let verdict = run(&["verify", "--url", &cluster.gateways().join(",")]).unwrap();
    assert!(verdict.contains("is exact") && verdict.contains("all of hops, all of distance"), "{verdict}");
}

#[test]
fn either_program_runs_on_a_file_and_a_wrong_parameter_is_refused_with_the_choices() {
    let folder = tempfile::tempdir().unwrap();
    let [calls, flags, out] = ["calls", "flags", "out"].map(|name| folder.path().join(name).display().to_string());
    fs::write(&calls, "src,dst,weight,time\n1,2,1,9\n3,2,1,9\n").unwrap();
    fs::write(&flags, "id\n1\n").unwrap();
    let compute = |program| {
        let outcome = run(&["run", "--edges", &calls, "--flags", &flags, "--programs", program, "--out", &out]);
        outcome.map(|_| fs::read_to_string(&out).unwrap())
    };
    assert_eq!(compute("hops:1").unwrap(), "id,hops\n1,0\n2,1\n3,255\n");
    assert_eq!(compute("distance:along=calls").unwrap(), "id,distance\n1,0\n2,1\n3,\n");
    assert!(compute("distance:along=roads").unwrap_err().contains("it is one of ties, calls"));
    let refusal = run(&["up", "--dir", &folder.path().join("data").display().to_string(), "--programs", "hop"]);
    assert!(refusal.unwrap_err().contains("distance, fraud, hops"));
}
