//! Starting, stopping and securing real processes, as an operator would.
#![cfg(test)]

mod anchors;
#[cfg(target_os = "linux")]
mod audit_pipes;
#[cfg(target_os = "linux")]
mod clocks;
mod conversions;
mod exchanged_store;
#[cfg(target_os = "linux")]
mod exits;
#[cfg(target_os = "linux")]
mod power_cuts;
mod rebuild;
mod replaced_logs;
mod roles;
#[cfg(target_os = "linux")]
mod seats;
mod secrets;
mod secured_up;
mod security;
#[cfg(target_os = "linux")]
mod shared_folder;
mod starting_gateways;
#[cfg(target_os = "linux")]
mod syncs;
mod up;

use std::process::Command;

use tidewater_client::{Client, Wanted};
use tidewater_harness::Process;
use tidewater_model::{Batch, Change, Edge, Position, Source};

const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");
const BATCH_EDGES: u64 = 100;

/// Writes a batch of edges that no batch of another number has.
async fn write(client: &Client, number: u64) -> Position {
    let first = number * BATCH_EDGES;
    let edges = (first..first + BATCH_EDGES).map(|src| Edge { src, dst: src / 7 + 1_000_000, weight: 1, time: 1 });
    client.write(&Batch::numbered(Source::new("test").unwrap(), first, edges.map(Change::Insert))).await.unwrap()
}

/// Writes batch `number`, and checks that the graph then holds it and every earlier one.
async fn extend_and_check(client: &Client, number: u64) {
    let position = write(client, number).await;
    assert_eq!(client.status(Wanted::including(position)).await.unwrap().value.edges, (number + 1) * BATCH_EDGES);
}

fn tidewater(arguments: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments);
    command
}

/// Checks that a command fails, and that all it prints is one line which says `expected`.
#[track_caller]
fn assert_refused(command: &mut Command, expected: &str) {
    let mut process = Process::spawn(command);
    assert!(!process.wait().success());
    let output = process.output();
    assert!(output.starts_with("error: ") && output.contains(expected) && output.lines().count() == 1, "{output}");
}
