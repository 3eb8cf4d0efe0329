//! Real processes are harmed under load, and the checker judges what their clients sent and got.
//!
//! Each test is a list of harms. After most, it waits until the cluster has carried on, and at the end it asks for the
//! verdict. docs/internals/testing.md says how to run them.
#![cfg(test)]
#![cfg(target_os = "linux")]

mod checkpoints;
mod disks;
mod falsified;
mod fixture;
mod full_disks;
mod lanes;
mod nodes;
mod overload;
mod partitions;
mod repairs;
mod replicas;
mod resizing;
mod seat_disks;
mod seats;
mod site;
mod storm;
mod zones;

const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");
