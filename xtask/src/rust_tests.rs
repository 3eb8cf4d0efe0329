//! The Rust tests. Cargo runs one test binary at a time, which leaves most cores idle.
//!
//! Tests that have time limits still run that way, so that nothing competes with them. Work that a busy machine cannot
//! fail runs side by side before them. Every command selects the whole workspace, or Cargo would choose other features
//! and build again.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::{Shell, cmd};

use crate::parallel;

const TEST: &str = "test --workspace --locked --no-fail-fast";
/// The packages whose tests read no real clock.
const UNTIMED: [&str; 2] = ["tidewater-placement", "tidewater-sim"];
const CORES_PER_JOB: usize = 4;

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
            } else {
                timed += &format!(" --{kind} {name}");
            }
        }
    }

    let root = shell.current_dir();
    let mut failed: Vec<_> = parallel::run(&untimed, CORES_PER_JOB, |arguments, _| {
        let outcome = parallel::output(Command::new("cargo").args(arguments.split(' ')).current_dir(&root));
        let failure = outcome.is_err().then(|| arguments.clone());
        println!("$ cargo {arguments}\n{}", outcome.unwrap_or_else(|printed| printed.to_string()));
        failure
    })?;
    // The harness adds a report to this file for each cluster whose test fails. They belong in the last lines.
    let post_mortems = root.join("target/post-mortems.txt");
    shell.remove_path(&post_mortems)?;
    let outcome = cmd!(shell, "cargo").args(timed.split(' ')).env("TIDEWATER_POST_MORTEMS", &post_mortems).run();
    if outcome.is_err() {
        eprint!("{}", shell.read_file(&post_mortems).unwrap_or_default());
        failed.push(Some(timed));
    }
    let failed: Vec<_> = failed.into_iter().flatten().map(|arguments| format!("cargo {arguments}")).collect();
    ensure!(failed.is_empty(), "these failed:\n{}", failed.join("\n"));
    Ok(())
}
