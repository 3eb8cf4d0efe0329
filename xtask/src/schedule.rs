//! When each stage of `cargo xtask test` runs, and on which cores. journal/ci-time.md has the figures.
//!
//! Most of the cores build the tests, and then run those that have time limits. The other stages have the rest. The
//! simulator can fill any number of cores, so it comes last and alone. A small machine runs one stage at a time.

use std::path::Path;
use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use anyhow::{Result, bail};
use xshell::Shell;

use crate::cores::Cores;
use crate::{acceptance, console, install, open_bugs, python, root_shell, rust_tests, scratch};

/// With fewer, the smaller share could not carry one cluster.
const CORES_TO_SHARE_MIN: usize = 12;
/// The timed tests' share of the cores.
const TIMED_PERCENT: usize = 66;

/// A name, and the work.
type Stage<'a> = (&'a str, &'a (dyn Fn(&Shell) -> Result<()> + Sync));

/// Runs every stage, even after one has failed, and names those that failed.
pub fn run(shell: &Shell, checker: Option<&Path>, graphs: Option<&Path>) -> Result<()> {
    let (cores, folder) = (Cores::given()?, scratch::folder()?);
    let run = Run { began: Instant::now(), failures: Mutex::default() };
    install::system_tools(shell)?;
    shell.remove_path(rust_tests::POST_MORTEMS)?;

    let for_tests: [Stage; 2] = [("test build", &rust_tests::build), ("test tools", &install::test_tools)];
    let other_builds: [Stage; 2] = [("release build", &acceptance::build), ("lint", &lint_apart)];
    let graphalytics = |shell: &Shell| outside(shell, "graphalytics", graphs, crate::compare_with_graphalytics);
    let accept = |shell: &Shell| outside(shell, "acceptance", checker, acceptance::run);
    let timed: [Stage; 1] = [("timed tests", &rust_tests::timed)];
    let untimed: [Stage; 1] = [("untimed tests", &rust_tests::untimed)];
    // These have time limits too, but mostly wait.
    let clients: [Stage; 3] =
        [("console", &console::test), ("python", &python::check), ("open bugs", &|shell| open_bugs::run(shell, false))];
    let last: [Stage; 3] =
        [("acceptance", &accept), ("graphalytics", &graphalytics), ("examples", &rust_tests::examples)];

    let (on_disk, in_memory) = (std::env::temp_dir(), folder.path());
    if cores.count() < CORES_TO_SHARE_MIN {
        run.in_turn(&[&for_tests[..], &other_builds, &untimed].concat(), &on_disk);
        run.in_turn(&[&timed[..], &clients, &last].concat(), in_memory);
    } else {
        let (timed_cores, other_cores) = cores.split(cores.count() * TIMED_PERCENT / 100);
        thread::scope(|scope| {
            let building = scope.spawn(|| {
                timed_cores.confine_this_thread();
                run.side_by_side(&for_tests, &on_disk);
                // A thread starts on the cores of the one that starts it.
                scope.spawn(|| run.in_turn(&timed, in_memory));
            });
            scope.spawn(|| {
                other_cores.confine_this_thread();
                run.in_turn(&other_builds, &on_disk);
                building.join().expect("a stage does not panic");
                run.side_by_side(&clients, in_memory);
                run.in_turn(&last, &on_disk);
            });
        });
        run.in_turn(&untimed, &on_disk);
    }

    let failures = run.failures.into_inner()?;
    if failures.is_empty() {
        return Ok(());
    }
    if let Err(error) = scratch::keep(shell, folder) {
        eprintln!("the failed tests' files could not be moved: {error}");
    }
    eprint!("{}", shell.read_file(rust_tests::POST_MORTEMS).unwrap_or_default());
    bail!("{}", failures.join("\n"))
}

struct Run {
    began: Instant,
    failures: Mutex<Vec<String>>,
}

impl Run {
    fn side_by_side(&self, stages: &[Stage], temporary_folder: &Path) {
        thread::scope(|scope| {
            for stage in stages.chunks(1) {
                scope.spawn(|| self.in_turn(stage, temporary_folder));
            }
        });
    }

    fn in_turn(&self, stages: &[Stage], temporary_folder: &Path) {
        for (name, work) in stages {
            let started = Instant::now();
            eprintln!("==> {name}");
            let outcome = root_shell().and_then(|shell| {
                shell.set_var("TMPDIR", temporary_folder);
                work(&shell)
            });
            let (verdict, so_far) = (if outcome.is_ok() { "done" } else { "FAILED" }, self.began.elapsed());
            eprintln!("==> {name}: {verdict} in {:.0?}, {so_far:.0?} from the start", started.elapsed());
            if let Err(error) = outcome {
                self.failures.lock().expect("no panic").push(format!("the {name} stage failed: {error:#}"));
            }
        }
    }
}

/// Cargo locks the folder that it builds in, so the lints need their own to run beside the tests' build.
fn lint_apart(shell: &Shell) -> Result<()> {
    install::lint_tools(shell)?;
    shell.set_var("CARGO_TARGET_DIR", "target/lint");
    crate::lint(shell)
}

/// Runs a check that needs something from outside the repository, which a fresh clone does not have.
fn outside(shell: &Shell, name: &str, needed: Option<&Path>, work: fn(&Shell, &Path) -> Result<()>) -> Result<()> {
    match needed {
        Some(path) if path.exists() => return work(shell, path),
        Some(path) => eprintln!("==> {name}: NOT RUN, as there is no {}", path.display()),
        None => eprintln!("==> {name}: NOT RUN, as --{name} was not given"),
    }
    Ok(())
}
