//! The black-box checks, which live outside this repository and know only Tidewater's contract.

use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use crate::parallel;

const CALLS: &str = "target/calls";
const CORES_PER_RUN: usize = 2;

/// The arguments of each run, the longest first.
const RUNS: &[&[&str]] = &[
    &[
        CALLS,
        "--replicas",
        "2",
        "--heal",
        "--speed",
        "0.5",
        "--faults",
        "kill:worker,freeze:worker,slow:worker,kill:replica",
    ],
    &[CALLS, "--coordinators", "5", "--faults", "kill:voter,freeze:voter,kill:voter,crash,wipe:voter"],
    &[CALLS, "--workers", "1"],
    &[CALLS, "--workers", "4", "--require", "moves>=1"],
    &[CALLS, "--workers", "13", "--require", "moves>=1"],
    &[CALLS, "--workers", "5", "--window", "200000", "--sliding"],
    &["sliding", "--workers", "5"],
    &[CALLS, "--workers", "4", "--faults", "crash"],
    &["bad-input"],
];

/// Makes the binary that is checked.
pub fn build(shell: &Shell) -> Result<()> {
    Ok(cmd!(shell, "cargo build --release --locked").run()?)
}

/// Runs them all, as many side by side as the machine has room for.
pub fn run(shell: &Shell, checker: &Path) -> Result<()> {
    ensure!(checker.exists(), "there is no {}", checker.display());
    build(shell)?;
    shell.remove_path(CALLS)?;
    let workload = ["--subscribers", "20000", "--seed", "1", "--rate", "2000", "--duration", "60"];
    cmd!(shell, "target/release/tidewater simulate {workload...} --out {CALLS}").run()?;

    let root = shell.current_dir();
    let verdicts = parallel::run(RUNS, CORES_PER_RUN, |arguments| {
        let verdict = parallel::output(Command::new("python3").arg(checker).args(*arguments).current_dir(&root));
        let has_passed = verdict.is_ok();
        println!("accept {}\n    {}", arguments.join(" "), verdict.unwrap_or_else(|why| format!("FAILED: {why}")));
        has_passed
    })?;
    let passed = verdicts.into_iter().filter(|&has_passed| has_passed).count();
    println!("acceptance: {passed} passed, {} failed", RUNS.len() - passed);
    ensure!(passed == RUNS.len(), "an acceptance run failed");
    Ok(())
}
