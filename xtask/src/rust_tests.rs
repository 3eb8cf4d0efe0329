//! The Rust tests. Cargo runs one test binary at a time, which leaves most cores idle.
//!
//! Work that a busy machine cannot fail runs side by side. Tests that have time limits come after it, a binary at a time,
//! except that a large machine runs the fault tests, which mostly wait, beside the others. Every command selects the
//! whole workspace, or Cargo would choose other features and build again.

use std::process::Command;

use anyhow::{Context, Result, bail};
use serde_json::Value;
use xshell::{Shell, cmd};

use crate::parallel;

const TEST: &str = "test --workspace --locked --no-fail-fast";
/// The packages whose tests read no real clock.
const UNTIMED: [&str; 2] = ["tidewater-placement", "tidewater-sim"];
const FAULT_TESTS: &str = "faults";
const CORES_PER_JOB: usize = 4;
const CORES_PER_TIMED_JOB: usize = 24;

/// Runs them all. `other_job` holds the arguments of one more Cargo command, to run beside the tests without time limits.
pub fn run(shell: &Shell, other_job: &str) -> Result<()> {
    cmd!(shell, "cargo test --workspace --locked --no-run").run()?;

    let mut untimed = vec![other_job.into(), format!("{TEST} --doc")];
    let mut timed = format!("{TEST} --lib --bins");
    let metadata: Value = cmd!(shell, "cargo metadata --no-deps --format-version 1").read()?.parse()?;
    for package in metadata["packages"].as_array().context("the workspace has no packages")? {
        for target in package["targets"].as_array().into_iter().flatten().filter(|target| target["test"] == true) {
            let (Some(kind @ ("test" | "example" | "bench")), Some(name)) =
                (target["kind"][0].as_str(), target["name"].as_str())
            else {
                continue;
            };
            if UNTIMED.iter().any(|untimed| package["name"] == *untimed) {
                untimed.push(format!("{TEST} --{kind} {name}"));
            } else if name != FAULT_TESTS {
                timed += &format!(" --{kind} {name}");
            }
        }
    }

    let root = shell.current_dir();
    // The harness adds a report to this file for each cluster whose test fails. They belong in the last lines.
    let post_mortems = root.join("target/post-mortems.txt");
    shell.remove_path(&post_mortems)?;
    let failure_of = |arguments: &String, _| {
        let mut cargo = Command::new("cargo");
        cargo.args(arguments.split(' ')).current_dir(&root).env("TIDEWATER_POST_MORTEMS", &post_mortems);
        let outcome = parallel::output(&mut cargo);
        let failure = outcome.is_err().then(|| format!("cargo {arguments}"));
        println!("$ cargo {arguments}\n{}", outcome.unwrap_or_else(|printed| printed.to_string()));
        failure
    };
    let mut failed = parallel::run(&untimed, CORES_PER_JOB, failure_of)?;
    failed.extend(parallel::run(&[timed, format!("{TEST} --test {FAULT_TESTS}")], CORES_PER_TIMED_JOB, failure_of)?);
    let failed = Vec::from_iter(failed.into_iter().flatten());
    if !failed.is_empty() {
        eprint!("{}", shell.read_file(&post_mortems).unwrap_or_default());
        bail!("these failed:\n{}", failed.join("\n"));
    }
    Ok(())
}
