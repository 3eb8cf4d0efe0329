//! The Rust tests, in three groups. Cargo runs one test binary at a time, which leaves most cores idle.
//!
//! Every command selects the whole workspace, or Cargo would choose other features and build again.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::{Shell, cmd};

use crate::parallel;

/// The harness adds a report to this file for each cluster whose test fails. They belong in the last lines.
pub const POST_MORTEMS: &str = "target/post-mortems.txt";
const TEST: &str = "test --workspace --locked --no-fail-fast";
/// The packages whose tests read no real clock.
const UNTIMED: [&str; 2] = ["tidewater-placement", "tidewater-sim"];
const FAULT_TESTS: &str = "--test faults";
const CORES_PER_JOB: usize = 4;
/// A test with a cluster has about ten processes. A fault test has Kafka and a load too, and needs writes to flow.
const CORES_PER_TIMED_TEST: usize = 2;
const CORES_PER_FAULT_TEST: usize = 3;

/// Builds all the tests, and runs side by side those that a busy machine cannot fail.
pub fn untimed(shell: &Shell) -> Result<()> {
    cmd!(shell, "cargo test --workspace --locked --no-run").run()?;
    let mut selections = targets(shell, |package| UNTIMED.contains(&package))?;
    selections.push("--doc".into());
    run(shell, &selections)
}

/// Runs the tests that may have time limits, other than the fault tests, a binary at a time.
pub fn timed(shell: &Shell) -> Result<()> {
    let mut targets = targets(shell, |package| !UNTIMED.contains(&package))?;
    targets.retain(|target| target != FAULT_TESTS);
    run(shell, &[format!("--lib --bins {} {}", targets.join(" "), at_once(CORES_PER_TIMED_TEST)?)])
}

pub fn faults(shell: &Shell) -> Result<()> {
    run(shell, &[format!("{FAULT_TESTS} {}", at_once(CORES_PER_FAULT_TEST)?)])
}

/// Cargo's arguments for as many tests at once as the machine has room for.
fn at_once(cores_per_test: usize) -> Result<String> {
    Ok(format!("-- --test-threads={}", (std::thread::available_parallelism()?.get() / cores_per_test).max(1)))
}

/// Cargo's arguments for each target with tests in some packages, other than libraries and binaries.
fn targets(shell: &Shell, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<String>> {
    let metadata: Value = cmd!(shell, "cargo metadata --no-deps --format-version 1").read()?.parse()?;
    let packages = metadata["packages"].as_array().context("the workspace has no packages")?;
    let wanted = packages.iter().filter(|package| package["name"].as_str().is_some_and(&is_wanted));
    let targets = wanted.filter_map(|package| package["targets"].as_array()).flatten();
    let arguments = |target: &Value| {
        let kind = target["kind"][0].as_str().filter(|kind| ["test", "example", "bench"].contains(kind))?;
        Some(format!("--{kind} {}", target["name"].as_str()?))
    };
    Ok(targets.filter(|target| target["test"] == true).filter_map(arguments).collect())
}

fn run(shell: &Shell, selections: &[String]) -> Result<()> {
    let (root, temporary_folder) = (shell.current_dir(), shell.var_os("TMPDIR"));
    let failures = parallel::run(selections, CORES_PER_JOB, |selection, _| {
        let arguments = format!("{TEST} {selection}");
        let mut cargo = std::process::Command::new("cargo");
        cargo.args(arguments.split(' ')).current_dir(&root).env("TIDEWATER_POST_MORTEMS", root.join(POST_MORTEMS));
        cargo.envs(temporary_folder.as_ref().map(|folder| ("TMPDIR", folder)));
        let outcome = parallel::output(&mut cargo);
        let failure = outcome.is_err().then(|| format!("cargo {arguments}"));
        println!("$ cargo {arguments}\n{}", outcome.unwrap_or_else(|printed| printed.to_string()));
        failure
    })?;
    let failed = Vec::from_iter(failures.into_iter().flatten());
    ensure!(failed.is_empty(), "these failed:\n{}", failed.join("\n"));
    Ok(())
}
