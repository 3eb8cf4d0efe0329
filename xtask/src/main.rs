//! The project's own chores. `cargo xtask test` is all that CI runs, so passing here predicts passing there.

mod acceptance;
mod architecture;
mod console;
mod graphalytics;
mod install;
mod licences;
mod links;
mod monitoring;
mod mutants;
mod python;

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use clap::Parser;
use xshell::{Shell, cmd};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Install what is missing, then lint, run every test, and run the two outside checks if their files are there
    Test,
    /// Install the tools that the tests need, if they are missing
    Install,
    /// Check formatting, lints, documentation, the architecture, links, licences, the planted bugs and the monitoring files
    Lint,
    /// Check the web console, and test it in a browser
    Console,
    /// Lint the Python client, check its types, and test it against real clusters; then run the black-box test's own tests
    Python,
    /// Run the acceptance checks in ../shared/acceptance against a release build
    Accept,
    /// Compare cdlp and pagerank with LDBC Graphalytics' outputs, in the folder that GRAPHALYTICS names
    Graphalytics,
    /// Plant bugs in a scratch copy, and report which of the simulator's checks catches each
    Mutants,
}

fn main() -> Result<()> {
    let shell = Shell::new()?;
    shell.change_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
    match Task::parse() {
        Task::Install => install::missing_tools(&shell),
        Task::Lint => lint(&shell),
        Task::Console => console::test(&shell),
        Task::Python => python::check(&shell),
        Task::Accept => acceptance::run(&shell),
        Task::Graphalytics => graphalytics::run(&shell),
        Task::Mutants => mutants::run(&shell),
        Task::Test => {
            stage("install", || install::missing_tools(&shell))?;
            stage("lint", || lint(&shell))?;
            stage("tests", || Ok(cmd!(shell, "cargo test --workspace --locked --no-fail-fast").run()?))?;
            stage("console", || console::test(&shell))?;
            stage("python", || python::check(&shell))?;
            outside_stage("graphalytics", &graphalytics::folder(&shell), || graphalytics::run(&shell))?;
            outside_stage("acceptance", &acceptance::checker(&shell), || acceptance::run(&shell))
        }
    }
}

fn lint(shell: &Shell) -> Result<()> {
    cmd!(shell, "cargo fmt --all --check").run()?;
    architecture::check(shell)?;
    links::check(shell)?;
    licences::check(shell)?;
    mutants::check(shell)?;
    monitoring::check(shell)?;
    cmd!(shell, "cargo clippy --workspace --all-targets --test graphalytics --locked -- -D warnings").run()?;
    Ok(cmd!(shell, "cargo doc --workspace --no-deps --locked").env("RUSTDOCFLAGS", "-D warnings").run()?)
}

fn stage(name: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let started = Instant::now();
    eprintln!("==> {name}");
    work().with_context(|| format!("the {name} stage failed"))?;
    eprintln!("==> {name}: done in {:.0?}", started.elapsed());
    Ok(())
}

/// A stage that needs something from outside the repository, which a fresh clone does not have.
fn outside_stage(name: &str, needed: &Path, work: impl FnOnce() -> Result<()>) -> Result<()> {
    if needed.exists() {
        return stage(name, work);
    }
    eprintln!("==> {name}: NOT RUN, as there is no {}", needed.display());
    Ok(())
}
