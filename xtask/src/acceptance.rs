//! The black-box checks, which live outside this repository and know only Tidewater's contract.

use std::num::NonZero;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

const CALLS: &str = "target/calls";
const CORES_PER_RUN: usize = 4;

/// The arguments of each run.
const RUNS: &[&[&str]] = &[
    &["bad-input"],
    &[CALLS, "--workers", "1"],
    &[CALLS, "--workers", "4", "--require", "moves>=1"],
    &[CALLS, "--workers", "13", "--require", "moves>=1"],
    &[CALLS, "--workers", "5", "--window", "200000", "--sliding"],
    &["sliding", "--workers", "5"],
    &[CALLS, "--workers", "4", "--faults", "crash"],
    &[CALLS, "--log", "kafka", "--faults", "kill:broker,freeze:broker,kill:controller,crash,wipe:broker"],
];

/// Runs them all, as many side by side as the machine has room for.
pub fn run(shell: &Shell, checker: &Path) -> Result<()> {
    ensure!(checker.exists(), "there is no {}", checker.display());
    cmd!(shell, "cargo build --release --locked --package tidewater").run()?;
    shell.remove_path(CALLS)?;
    let workload = ["--subscribers", "20000", "--seed", "1", "--rate", "2000", "--duration", "60"];
    cmd!(shell, "target/release/tidewater simulate {workload...} --out {CALLS}").run()?;

    let (next, passed, root) = (AtomicUsize::new(0), AtomicUsize::new(0), shell.current_dir());
    let take_runs = || {
        while let Some(arguments) = RUNS.get(next.fetch_add(1, Ordering::Relaxed)) {
            let verdict = check(Command::new("python3").arg(checker).args(*arguments).current_dir(&root));
            passed.fetch_add(verdict.is_ok().into(), Ordering::Relaxed);
            println!("accept {}\n    {}", arguments.join(" "), verdict.unwrap_or_else(|why| format!("FAILED: {why}")));
        }
    };
    let lanes = thread::available_parallelism().map_or(1, NonZero::get).div_ceil(CORES_PER_RUN);
    thread::scope(|scope| (0..lanes).for_each(|_| drop(scope.spawn(take_runs))));

    let passed = passed.into_inner();
    println!("acceptance: {passed} passed, {} failed", RUNS.len() - passed);
    ensure!(passed == RUNS.len(), "an acceptance run failed");
    Ok(())
}

/// What a run printed, if it passed.
fn check(accept: &mut Command) -> Result<String> {
    let output = accept.output()?;
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim().to_owned();
    ensure!(output.status.success(), "{printed}");
    Ok(printed)
}
