//! The example's own binary as a cluster, read over HTTP.
#![cfg(test)]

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

#[tokio::test]
async fn distances_follow_calls_and_flags_and_survive_a_crash() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_hops"), &["--workers", "3", "--programs", "fraud,hops:4"]);
    let chain = (0..6).map(|src| Change::Insert(Edge { src, dst: src + 1, weight: 1, time: 0 }));
    assert_eq!(hops_after(&cluster, "a", chain.chain([Change::Flag(0)])).await, [0, 1, 2, 3, 4, FAR, FAR]);
    assert_eq!(hops_after(&cluster, "b", [Change::Flag(6)]).await, [0, 1, 2, 3, 2, 1, 0]);
    assert_eq!(hops_after(&cluster, "c", [Change::Expire { src: 1, dst: 2 }]).await, [0, 1, 4, 3, 2, 1, 0]);
    cluster.node("worker-1").kill();
    assert_eq!(hops_after(&cluster, "d", [Change::Unflag(0)]).await, [FAR, FAR, 4, 3, 2, 1, 0]);
}
