//! More calls come than supersteps can take, and then the surge ends.

use futures::future::join_all;
use tidewater_client::{Error, State};
use tidewater_model::hash::mix;

use super::*;

/// Calls among so few pairs that the graph soon stops growing.
fn calls(batch: u64) -> Batch {
    let first = batch * BATCH_UPDATES_MAX as u64;
    let call = |row: u64| insert(mix(row) % 20_000, mix(row) % 20_000 + 1 + mix(!row) % 8, 1, 0);
    Batch::numbered(Source::new("switch").unwrap(), first, (first..).take(BATCH_UPDATES_MAX).map(call))
}

#[tokio::test]
async fn a_surge_is_held_back_and_then_results_catch_up_with_every_program_on() {
    const BATCHES_AT_ONCE: u64 = 32;
    let cluster = start(&["--workers=2", "--programs=fraud,lcc,wcc", "--memory-limit=128MiB"]).await;
    let (client, hasty) = (cluster.client(), cluster.client().with_patience(Duration::ZERO));
    let (mut sent, mut refused, mut position) = (0, Vec::new(), 0);
    eventually("the surge to be refused", async || {
        let batches = Vec::from_iter((sent..sent + BATCHES_AT_ONCE).map(calls));
        sent += BATCHES_AT_ONCE;
        let mut is_held_back = false;
        for (outcome, batch) in join_all(batches.iter().map(|batch| hasty.write(batch))).await.into_iter().zip(&batches)
        {
            match outcome {
                Ok(logged) => position = position.max(logged),
                Err(error) => {
                    assert!(error.is_temporary(), "{error}");
                    is_held_back |= matches!(error, Error::Refused(problem) if problem.status == 429);
                    refused.push(batch.clone());
                }
            }
        }
        is_held_back
    })
    .await;

    for batch in &refused {
        position = position.max(client.write(batch).await.unwrap());
    }
    let status = async || client.status(Wanted::including(position)).await.unwrap().value;
    eventually("results to be up to date", async || status().await.health.state == State::Running).await;
    assert!(status().await.programs.iter().all(|program| program.switched_off.is_none()));
    let weight: u64 = edges(&cluster).await.iter().map(|edge| edge[2]).sum();
    assert_eq!(weight, sent * BATCH_UPDATES_MAX as u64);
    assert!(!cluster.log("worker-0").contains("out of memory"));
    run(&cluster, &["verify"]).unwrap();
}
