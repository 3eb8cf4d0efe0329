//! Real clusters whose replicas run different releases, or compute different results.
#![cfg(test)]

mod differences;
mod failures;
mod namesakes;
mod upgrades;

use std::process::Command;
use std::time::Duration;

use tidewater_client::{Client, Error, Export, ExportOptions, Status, Wanted};
use tidewater_harness::{Cluster, PATIENCE};
use tidewater_model::{Batch, Change, Edge, Position, Source};

const BINARY: &str = env!("CARGO_BIN_EXE_tidewater-releases");
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Has subscriber 0 call subscriber `number`. After calls 1 to n, its degree is n.
async fn call(client: &Client, number: u64) -> Position {
    let edge = Edge { src: 0, dst: number, weight: 1, time: 0 };
    client.write(&Batch::numbered(Source::new("calls").unwrap(), number, [Change::Insert(edge)])).await.unwrap()
}

/// Subscriber 0's degree, as of a position or later.
async fn degree(client: &Client, position: Position) -> Result<u64, Error> {
    let mut degree = 0;
    let table = client.export(Export::Subscribers, &ExportOptions::default(), Wanted::including(position)).await?;
    table.for_each_row(|row| degree = if row[0] == 0 { row[1] } else { degree }).await?;
    Ok(degree)
}

async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.unwrap_or_else(|_| panic!("waited in vain for {what}"));
}

async fn status(cluster: &Cluster) -> Status {
    cluster.client().status(Wanted::LATEST).await.unwrap().value
}

/// Waits until every replica is in step, each in an epoch above its own in `after`, and returns those epochs.
async fn all_in_step(cluster: &Cluster, after: &[u64]) -> Vec<u64> {
    let mut epochs = Vec::new();
    eventually("every replica to be in step", async || {
        let replicas = status(cluster).await.replicas;
        epochs = replicas.iter().map(|replica| replica.epoch).collect();
        replicas.len() == after.len() && replicas.iter().zip(after).all(|(it, after)| it.in_step && it.epoch > *after)
    })
    .await;
    epochs
}

/// Runs a command against a cluster. It gives what was printed: as an error if the command failed.
fn run(cluster: &Cluster, arguments: &[&str]) -> Result<String, String> {
    let url = cluster.gateways().join(",");
    let output = Command::new(BINARY).args(arguments).env("TIDEWATER_URL", url).output().unwrap();
    let [out, errors] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(out) } else { Err(out + &errors) }
}
