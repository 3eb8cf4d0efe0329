//! What a memory limit has admitted is loaded again under that limit, whatever takes the memory.

use std::time::Instant;

use tidewater_model::hash::mix;

use super::*;

const OPTIONS: [&str; 3] = ["--workers=1", "--window=7d", "--memory-limit=128MiB"];
const ROWS: u64 = BATCH_UPDATES_MAX as u64;
const NOW: u64 = 1_700_000_000;

/// Calls with every field, of which each caller makes so many within the last hour.
fn calls(batch: u64, each: u64) -> String {
    let rows = (batch * ROWS..(batch + 1) * ROWS).map(|seq| {
        let (caller, drawn) = (1_000 + seq / each, mix(seq));
        let (callee, time, imei) = (caller + 1 + seq % 3, NOW - drawn % 3_000, 350_000_000_000_000 + caller);
        format!("switch,{seq},insert,{caller},{callee},1,{time},{},voice,1,{imei},{}\n", drawn % 500, drawn % 7)
    });
    "source,seq,op,src,dst,weight,time,duration,kind,answered,imei,cell\n".to_owned() + &String::from_iter(rows)
}

async fn fill_and_restart(calls_each: u64) {
    let mut cluster = start(&OPTIONS).await;
    let (mut batches, mut last_taken) = (0, Instant::now());
    loop {
        let reply = post(&cluster, "/v1/updates", "text/csv", calls(batches, calls_each)).await;
        match reply.status {
            200 => (batches, last_taken) = (batches + 1, Instant::now()),
            429 if reply.text().contains("memory is full") => break,
            429 | 503 if last_taken.elapsed() < PATIENCE => tokio::time::sleep(Duration::from_millis(50)).await,
            _ => panic!("{}", reply.text()),
        }
    }
    restore::await_checkpoint(&cluster, apply(&cluster, "analyst", &[Change::Unflag(1)]).await).await;
    let before = cluster.client().status(Wanted::LATEST).await.unwrap().value;
    cluster.supervisor().stop();
    cluster.resume(&OPTIONS);
    let position = apply(&cluster, "later", &[Change::Unflag(1)]).await;
    let after = cluster.client().status(Wanted::including(position)).await.unwrap().value;
    assert_eq!(after.edges, before.edges);
    restore::await_checkpoint(&cluster, position).await;
    assert!(mebibytes(&cluster.node("worker-0"), "VmHWM") <= 160);
}

#[tokio::test]
async fn a_worker_that_a_few_busy_callers_have_filled_starts_again() {
    fill_and_restart(1_000).await;
}

#[tokio::test]
async fn a_worker_that_many_quiet_callers_have_filled_starts_again() {
    fill_and_restart(5).await;
}
