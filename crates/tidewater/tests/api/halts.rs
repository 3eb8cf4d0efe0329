//! A record that cannot be read halts the cluster, which stays up, says why, backs up the rest and can go on.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_host::Log;
use tidewater_model::{BulkChunk, Record};
use tidewater_storage::{LogSpec, open_log};

use super::*;

const OPTIONS: [&str; 2] = ["--workers", "2"];

pub fn log(cluster: &Cluster, name: &str) -> Arc<dyn Log> {
    open_log(&LogSpec::Folder(cluster.dir().join("data/log")), name, &tokio::runtime::Handle::current()).unwrap()
}

fn call(source: &str, src: u64) -> Record {
    Record::Batch(Batch::numbered(Source::new(source).unwrap(), 0, [insert(src, src + 1, 1, 50)]))
}

async fn await_halt(cluster: &Cluster, position: Position) {
    let (began, words) = (Instant::now(), format!("position {position} of the update log cannot be read"));
    while !get(cluster, "/readyz").await.text().contains(&words) {
        assert!(began.elapsed() < PATIENCE, "it does not halt");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn callers_up_to(cluster: &Cluster, position: Position) -> Vec<u64> {
    await_position(cluster, position).await;
    edges(cluster).await.iter().map(|edge| edge[0]).collect()
}

async fn restored(cluster: &Cluster) -> Cluster {
    let mut new = start_restored(cluster, "backup", &["--workers", "1"]).await;
    let said = new.supervisor().output();
    assert!(said.contains("was left out"), "{said}");
    new
}

#[tokio::test]
async fn a_stray_record_halts_a_cluster_that_stays_up_is_backed_up_and_skips_it() {
    let mut cluster = start(&OPTIONS).await;
    apply(&cluster, "a", &[insert(1, 2, 1, 50)]).await;
    log(&cluster, "control").append("hello".into()).await.unwrap();
    let stray = log(&cluster, "updates").append("hello".into()).await.unwrap();
    // One skip covers a whole transaction: its other records, and the empty position that its marker leaves.
    log(&cluster, "updates").append(call("b", 3).encode()).await.unwrap();
    log(&cluster, "updates").append("hello again".into()).await.unwrap();
    let last = log(&cluster, "updates").append("".into()).await.unwrap();
    await_halt(&cluster, stray).await;
    assert!(cluster.supervisor().stop().success());
    cluster.resume(&OPTIONS);
    await_position(&cluster, stray - 1).await;
    await_halt(&cluster, stray).await;
    assert_eq!(get(&cluster, "/v1/subscribers/1").await.status, 200);
    assert!(run(&cluster, &["status"]).unwrap().contains("HALTED"));

    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    assert!(run(&cluster, &["skip", &last.to_string(), "--accept-loss"]).unwrap_err().contains("is not one"));
    run(&cluster, &["skip", &stray.to_string()]).unwrap();
    for cluster in [&cluster, &restored(&cluster).await] {
        assert_eq!(callers_up_to(cluster, last).await, [1, 3]);
        let verdict = run(cluster, &["verify"]).unwrap();
        assert!(verdict.contains(&format!("position {stray}")) && !verdict.contains("exact"), "{verdict}");
    }
    await_halt(&cluster, log(&cluster, "updates").append("a later stray".into()).await.unwrap()).await;
}

#[tokio::test]
async fn a_lost_import_is_left_out_only_on_an_operators_word_and_can_be_sent_again() {
    let (cluster, source) = (start(&OPTIONS).await, Source::new("import").unwrap());
    let (chunk, object) = BulkChunk::pack(source, 0, &[Edge { src: 1, dst: 2, weight: 1, time: 50 }]);
    let lost = log(&cluster, "updates").append(Record::Bulk(chunk.clone()).encode()).await.unwrap();
    let last = log(&cluster, "updates").append(call("b", 3).encode()).await.unwrap();
    await_halt(&cluster, lost).await;

    assert!(run(&cluster, &["backup", "--out", "backup"]).unwrap_err().contains(&chunk.digest.to_string()));
    assert_eq!(fs::read_dir(cluster.dir().join("backup")).unwrap().count(), 0);
    run(&cluster, &["backup", "--out", "backup", "--up-to", &(lost - 1).to_string()]).unwrap();
    run(&cluster, &["backup", "--out", "backup", "--accept-loss", "--overwrite"]).unwrap();
    assert_eq!(callers_up_to(&restored(&cluster).await, last).await, [3]);

    assert!(run(&cluster, &["skip", &lost.to_string()]).unwrap_err().contains("acknowledged updates"));
    run(&cluster, &["skip", &lost.to_string(), "--accept-loss"]).unwrap();
    assert_eq!(callers_up_to(&cluster, last).await, [3]);
    assert!(run(&cluster, &["status"]).unwrap().contains("updates may be lost"));

    // The decision outlasts the object's return.
    let client = cluster.client();
    let stored = client.store_chunk(&chunk, object).await.unwrap();
    run(&cluster, &["verify"]).unwrap();
    assert_eq!(callers_up_to(&cluster, client.log_chunk(&stored).await.unwrap()).await, [1, 3]);
    run(&cluster, &["verify"]).unwrap();
}
