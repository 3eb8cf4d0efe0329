//! A record that cannot be read halts the cluster, which stays up, says why, backs up the rest and can go on.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_host::Log;
use tidewater_model::hash::mix;
use tidewater_model::{BulkChunk, ChunkPiece, Record};
use tidewater_settings::Settings;

use super::*;

const OPTIONS: [&str; 2] = ["--workers", "2"];

pub fn log(cluster: &Cluster, name: &str) -> Arc<dyn Log> {
    let settings = Settings::default().over_file(Some(&cluster.dir().join("tidewater.toml"))).unwrap();
    let host = tidewater_node::host(&settings, None).unwrap();
    if name == "control" { host.control } else { host.updates }
}

fn call(source: &str, src: u64) -> Record {
    Record::Batch(Batch::numbered(Source::new(source).unwrap(), 0, [insert(src, src + 1, 1, 50)]))
}

pub async fn await_halt(cluster: &Cluster, position: Position) {
    let (began, words) = (Instant::now(), format!("position {position} of the update log cannot be read"));
    // A command may ask either gateway.
    for url in cluster.gateways() {
        while !reqwest::get(format!("{url}/readyz")).await.unwrap().text().await.unwrap().contains(&words) {
            assert!(began.elapsed() < PATIENCE, "it does not halt");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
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

/// It hardly compresses, and makes few edges.
fn dense_call(row: u64) -> Edge {
    Edge { src: mix(mix(row) % 200), dst: mix(200 + mix(!row) % 200), weight: 1, time: mix(!row) as u32 }
}

/// As when every node has had a copy of the store for a while, and is then given the original.
#[tokio::test]
async fn an_import_that_the_store_has_lost_is_read_from_the_log_by_workers_and_by_a_backup() {
    let options = ["--workers", "2", "--placement", "hash", "--checkpoint-interval", "1h"];
    let mut cluster = start(&options).await;
    super::restore::await_checkpoint(&cluster, 0).await;
    cluster.supervisor().stop();
    let [store, original] = ["data/store", "original"].map(|name| cluster.dir().join(name));
    assert!(Command::new("cp").arg("-a").args([&store, &original]).status().unwrap().success());
    cluster.resume(&options);

    let client = cluster.client();
    for (rows, is_in_pieces) in [(0..10, false), (10..150_000, true)] {
        let (chunk, object) =
            BulkChunk::pack(Source::new("import").unwrap(), rows.start, &Vec::from_iter(rows.map(dense_call)));
        assert_eq!(object.len() > ChunkPiece::BYTES_MAX, is_in_pieces);
        client.log_chunk(&client.store_chunk(&chunk, object).await.unwrap()).await.unwrap();
    }
    cluster.supervisor().stop();
    for lost in [&store, &cluster.dir().join("nodes")] {
        fs::remove_dir_all(lost).unwrap();
    }
    fs::rename(original, store).unwrap();
    cluster.resume(&options);

    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    for cluster in [&cluster, &start_restored(&cluster, "backup", &["--workers", "1"]).await] {
        assert_eq!(edges(cluster).await.iter().map(|edge| edge[2]).sum::<u64>(), 150_000);
    }
    assert!(run(&cluster, &["verify"]).unwrap().contains("is exact"));
}

#[tokio::test]
async fn an_import_that_is_kept_in_the_store_only_leaves_no_copy_in_the_log_and_is_exact() {
    let settings = tempfile::NamedTempFile::new().unwrap();
    fs::write(&settings, "[gateway]\nimports_in_store_only = true").unwrap();
    let cluster = start(&["--workers", "1", "--config", settings.path().to_str().unwrap()]).await;
    let client = cluster.client();
    let (chunk, object) = BulkChunk::pack(Source::new("import").unwrap(), 0, &Vec::from_iter((0..100).map(dense_call)));
    await_position(&cluster, client.log_chunk(&client.store_chunk(&chunk, object).await.unwrap()).await.unwrap()).await;
    assert_eq!(pieces_in_log(&cluster).await, 0);
    assert_eq!(edges(&cluster).await.iter().map(|edge| edge[2]).sum::<u64>(), 100);
    assert!(run(&cluster, &["verify"]).unwrap().contains("is exact"));
}

pub async fn pieces_in_log(cluster: &Cluster) -> usize {
    let updates = log(cluster, "updates");
    let mut reader = updates.read_after(0);
    let mut pieces = 0;
    for _ in 0..updates.end_hint().await.unwrap() {
        pieces += usize::from(ChunkPiece::decode(&reader.next().await.unwrap().payload).is_ok());
    }
    pieces
}

/// As when the store's disk has filled up during an import.
#[tokio::test]
async fn a_chunk_that_the_store_refuses_to_keep_is_not_copied_into_the_log_at_every_attempt() {
    let cluster = start(&["--workers", "1"]).await;
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(PATIENCE);
    let calls = Vec::from_iter((0..150_000).map(dense_call));
    let (chunk, object) = BulkChunk::pack(Source::new("import").unwrap(), 0, &calls);
    let stored = client.store_chunk(&chunk, object).await.unwrap();
    let identity = fs::read_dir(cluster.dir().join("data/store/log")).unwrap().next().unwrap().unwrap().file_name();
    let marker = cluster.dir().join("data/store").join(chunk.marker_key(identity.to_str().unwrap().parse().unwrap()));
    let obstacle = marker.parent().unwrap();
    fs::write(obstacle, "a file where the markers' folder should be").unwrap();
    let (began, mut refusals) = (Instant::now(), 0);
    while refusals < 4 {
        let refusal = client.with_patience(Duration::ZERO).log_chunk(&stored).await.unwrap_err().to_string();
        refusals += usize::from(refusal.contains("/logged"));
        assert!(began.elapsed() < PATIENCE, "{refusal}");
    }

    let pieces = pieces_in_log(&cluster).await;
    assert!(pieces <= 1, "the refusals have left {pieces} pieces in the log");
    fs::remove_file(obstacle).unwrap();
    await_position(&cluster, client.log_chunk(&stored).await.unwrap()).await;
    assert_eq!(edges(&cluster).await.iter().map(|edge| edge[2]).sum::<u64>(), 150_000);
}

#[tokio::test]
async fn an_import_that_the_store_cannot_give_just_now_is_read_from_the_log() {
    let cluster = start(&["--workers", "1"]).await;
    let (client, worker) = (cluster.client(), cluster.node("worker-0"));
    let calls = [Edge { src: 1, dst: 2, weight: 1, time: 50 }];
    let (chunk, object) = BulkChunk::pack(Source::new("import").unwrap(), 0, &calls);
    let stored = client.store_chunk(&chunk, object).await.unwrap();
    super::restore::await_checkpoint(&cluster, 0).await;
    worker.freeze();
    let position = client.log_chunk(&stored).await.unwrap();

    // A link to itself is not missing, and cannot be read.
    let files = super::restore::files(&cluster.dir().join("data/store/log"));
    let object = files.iter().find(|file| file.to_str().unwrap().contains("/imports/")).unwrap();
    fs::remove_file(object).unwrap();
    std::os::unix::fs::symlink(object, object).unwrap();
    worker.thaw();
    assert_eq!(callers_up_to(&cluster, position).await, [1]);
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    assert!(run(&cluster, &["verify"]).unwrap().contains("is exact"));
}

#[tokio::test]
async fn a_write_of_which_only_a_receipt_of_the_first_release_on_a_workers_disk_tells_is_looked_for() {
    let mut cluster = start(&OPTIONS).await;
    let (identity, disk) =
        (cluster.client().status(Wanted::LATEST).await.unwrap().value.cluster, cluster.node("worker-1").dir);
    let position = log(&cluster, "updates").append(call("a", 1).encode()).await.unwrap();
    for (acknowledged, is_lost) in [(call("a", 1), false), (call("b", 3), true)] {
        cluster.supervisor().stop();
        let checksum = tidewater_model::hash::checksum(0, &acknowledged.encode());
        let receipt = disk.join(format!("milestones/entrusted/{identity}-1-{:016x}-0-{position}_{checksum:016x}", 7));
        fs::create_dir_all(receipt.parent().unwrap()).and_then(|()| fs::write(&receipt, "")).unwrap();
        cluster.resume(&OPTIONS);
        let is_judged = async || match is_lost {
            true => get(&cluster, "/readyz").await.text().contains(&format!("acknowledged at position {position}")),
            false => !receipt.exists(),
        };
        eventually("the receipt to be compared with the log", is_judged).await;
    }
}
