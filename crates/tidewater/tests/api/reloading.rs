//! What a memory limit has admitted is loaded again under that limit, whatever takes the memory.

use std::time::Instant;

use tidewater_model::hash::mix;

use super::*;

const OPTIONS: [&str; 2] = ["--window=7d", "--memory-limit=128MiB"];
const ROWS: u64 = BATCH_UPDATES_MAX as u64;
const NOW: u64 = 1_700_000_000;
const HEADER: &str = "source,seq,op,src,dst,weight,time,duration,kind,answered,imei,cell\n";

/// A call with every field, of which each caller makes so many within the last hour.
fn call_with_fields(seq: u64, each: u64) -> String {
    let (caller, drawn) = (1_000 + seq / each, mix(seq));
    let (callee, time, imei) = (caller + 1 + seq % 3, NOW - drawn % 3_000, 350_000_000_000_000 + caller);
    format!("switch,{seq},insert,{caller},{callee},1,{time},{},voice,1,{imei},{}\n", drawn % 500, drawn % 7)
}

fn call(seq: u64, caller: u64, callee: u64) -> String {
    format!("switch,{seq},insert,{},{},1,{NOW},,,,,\n", 10 + caller, 10 + callee)
}

fn call_of_strangers(seq: u64) -> String {
    call(seq, 2 * seq, 2 * seq + 1)
}

fn workers(cluster: &Cluster) -> Vec<tidewater_harness::Node> {
    cluster.nodes().into_iter().filter(|node| node.role == "worker").collect()
}

/// The workers stand still until the first refusal, so that they then get at once all that was taken on estimates.
async fn fill(cluster: &Cluster, row: fn(u64) -> String) {
    apply(cluster, "first", &[insert(1, 2, 1, NOW as u32)]).await;
    let (path, workers) = (format!("/v1/updates?reason={}", "why".repeat(160)), workers(cluster));
    workers.iter().for_each(|worker| worker.freeze());
    let (mut batches, mut last_taken) = (0, Instant::now());
    loop {
        let rows = String::from_iter((batches * ROWS..(batches + 1) * ROWS).map(row));
        let path = if rows.contains("flag") { &path } else { "/v1/updates" };
        let reply = post(cluster, path, "text/csv", HEADER.to_owned() + &rows).await;
        if reply.status != 200 {
            workers.iter().for_each(|worker| worker.thaw());
        }
        match reply.status {
            200 => (batches, last_taken) = (batches + 1, Instant::now()),
            429 if reply.text().contains("memory is full") || reply.text().contains("marks that") => break,
            429 | 503 if last_taken.elapsed() < PATIENCE => tokio::time::sleep(Duration::from_millis(50)).await,
            _ => panic!("{}", reply.text()),
        }
        assert_never_out_of_memory(cluster);
    }
}

#[track_caller]
fn assert_never_out_of_memory(cluster: &Cluster) {
    for worker in workers(cluster) {
        let log = cluster.log(&worker.name);
        assert_eq!(log.lines().find(|line| line.contains("out of memory")), None);
        assert!(mebibytes(&worker, "VmHWM") <= 160, "{} reached {} MiB", worker.name, mebibytes(&worker, "VmHWM"));
    }
}

async fn edges_after_a_write(cluster: &Cluster, source: &str) -> u64 {
    let position = apply(cluster, source, &[Change::Unflag(1)]).await;
    restore::await_checkpoint(cluster, position).await;
    cluster.client().status(Wanted::including(position)).await.unwrap().value.edges
}

/// Fills the workers, restarts the cluster, and then kills one of them.
async fn fill_and_reload(options: &[&str], row: fn(u64) -> String) {
    let options = [&OPTIONS, options].concat();
    let mut cluster = start(&options).await;
    fill(&cluster, row).await;
    let edges = edges_after_a_write(&cluster, "full").await;
    assert_never_out_of_memory(&cluster);

    cluster.supervisor().stop();
    cluster.resume(&options);
    assert_eq!(edges_after_a_write(&cluster, "restarted").await, edges);
    assert_never_out_of_memory(&cluster);

    let lost = workers(&cluster).pop().unwrap();
    lost.kill();
    cluster.successor(&lost);
    assert_eq!(edges_after_a_write(&cluster, "recovered").await, edges);
    assert!(workers(&cluster).iter().all(|worker| mebibytes(worker, "VmHWM") <= 160));
}

#[tokio::test]
async fn a_worker_that_a_few_busy_callers_have_filled_starts_again() {
    fill_and_reload(&["--workers=1"], |seq| call_with_fields(seq, 1_000)).await;
}

#[tokio::test]
async fn a_worker_that_many_quiet_callers_have_filled_starts_again() {
    fill_and_reload(&["--workers=1"], |seq| call_with_fields(seq, 5)).await;
}

#[tokio::test]
async fn workers_that_strangers_have_filled_start_again() {
    fill_and_reload(&["--workers=3"], call_of_strangers).await;
}

#[tokio::test]
async fn workers_that_a_graph_without_communities_has_filled_start_again() {
    fill_and_reload(&["--workers=2"], |seq| call(seq, mix(seq) % 400_000, mix(!seq) % 400_000)).await;
}

#[tokio::test]
async fn workers_that_a_hub_has_filled_start_again() {
    fill_and_reload(&["--workers=2"], |seq| call(seq, 0, 1 + seq)).await;
}

#[tokio::test]
async fn workers_that_calls_and_marks_with_long_reasons_have_filled_start_again() {
    let row = |seq| {
        if seq % 12 == 0 { format!("switch,{seq},flag,{},,,,,,,,\n", 10 + 2 * seq) } else { call_of_strangers(seq) }
    };
    fill_and_reload(&["--workers=2"], row).await;
}

#[tokio::test]
async fn workers_that_calls_with_gaps_in_their_ids_have_filled_start_again() {
    fill_and_reload(&["--workers=2"], |seq| format!("{}.{}", seq / 50_000, call_of_strangers(2 * seq))).await;
}

#[tokio::test]
async fn workers_that_many_programs_have_filled_start_again() {
    let programs = "--programs=suspicion,fraud,wcc,kcore,lcc,cdlp:40,pagerank:40";
    fill_and_reload(&["--workers=2", programs], call_of_strangers).await;
}
