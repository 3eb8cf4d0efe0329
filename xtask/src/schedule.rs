//! Which stages of `cargo xtask test` run side by side. journal/ci-time.md has the figures.

use std::path::Path;
use std::time::Instant;

use anyhow::{Result, bail};
use xshell::Shell;

use crate::{acceptance, console, install, open_bugs, parallel, python, root_shell, rust_tests, scratch};

const CORES_PER_UNTIMED_STAGE: usize = 4;
const CORES_PER_TIMED_STAGE: usize = 24;

/// A name, and the work.
type Stage<'a> = (&'a str, &'a (dyn Fn(&Shell) -> Result<()> + Sync));

/// Runs every stage, even after one has failed, and names those that failed.
pub fn run(shell: &Shell, checker: Option<&Path>, graphs: Option<&Path>) -> Result<()> {
    install::missing_tools(shell)?;
    shell.remove_path(rust_tests::POST_MORTEMS)?;

    // A busy machine cannot fail these, and each build has long stretches on few cores.
    let untimed: [Stage; 3] =
        [("lint", &lint_apart), ("untimed tests", &rust_tests::untimed), ("release build", &acceptance::build)];
    let mut failures = side_by_side(&untimed, CORES_PER_UNTIMED_STAGE, &std::env::temp_dir())?;

    // These have time limits, but mostly wait. The first takes as long as the others together.
    let timed: [Stage; 4] = [
        ("timed tests", &rust_tests::timed),
        ("fault tests", &rust_tests::faults),
        ("console", &console::test),
        ("python", &python::check),
    ];
    let folder = scratch::folder()?;
    let timed_failures = side_by_side(&timed, CORES_PER_TIMED_STAGE, folder.path())?;
    if !timed_failures.is_empty()
        && let Err(error) = scratch::keep(shell, folder)
    {
        eprintln!("the failed tests' files could not be moved: {error}");
    }
    failures.extend(timed_failures);

    // Each of the rest fills the machine by itself, and has the disk to itself.
    failures.extend(failure_of(("open bugs", &|shell| open_bugs::run(shell, false))));
    failures.extend(outside_stage("graphalytics", graphs, crate::compare_with_graphalytics));
    failures.extend(outside_stage("acceptance", checker, acceptance::run));
    if !failures.is_empty() {
        eprint!("{}", shell.read_file(rust_tests::POST_MORTEMS).unwrap_or_default());
        bail!("{}", failures.join("\n"));
    }
    Ok(())
}

/// Cargo locks the folder that it builds in, so the lints need their own to run beside the tests' build.
fn lint_apart(shell: &Shell) -> Result<()> {
    shell.set_var("CARGO_TARGET_DIR", "target/lint");
    crate::lint(shell)
}

fn side_by_side(stages: &[Stage], cores_per_stage: usize, temporary_folder: &Path) -> Result<Vec<String>> {
    let run = |&(name, work): &Stage, _| {
        failure_of((name, &|shell| {
            shell.set_var("TMPDIR", temporary_folder);
            work(shell)
        }))
    };
    Ok(parallel::run(stages, cores_per_stage, run)?.into_iter().flatten().collect())
}

fn failure_of((name, work): Stage) -> Option<String> {
    let started = Instant::now();
    eprintln!("==> {name}");
    let outcome = root_shell().and_then(|shell| work(&shell));
    eprintln!("==> {name}: {} in {:.0?}", if outcome.is_ok() { "done" } else { "FAILED" }, started.elapsed());
    outcome.err().map(|error| format!("the {name} stage failed: {error:#}"))
}

/// A stage that needs something from outside the repository, which a fresh clone does not have.
fn outside_stage(name: &str, needed: Option<&Path>, work: fn(&Shell, &Path) -> Result<()>) -> Option<String> {
    match needed {
        Some(path) if path.exists() => return failure_of((name, &|shell| work(shell, path))),
        Some(path) => eprintln!("==> {name}: NOT RUN, as there is no {}", path.display()),
        None => eprintln!("==> {name}: NOT RUN, as --{name} was not given"),
    }
    None
}
