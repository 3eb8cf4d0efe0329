//! The project's own chores. `cargo xtask test` is all that CI runs, so passing here predicts passing there.

mod acceptance;
mod architecture;
mod console;
mod cores;
mod failures;
mod install;
mod licences;
mod links;
mod monitoring;
mod mutants;
mod open_bugs;
mod parallel;
mod python;
mod rust_tests;
mod schedule;
mod scratch;
mod wheel;

use std::path::{self, Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use xshell::{Shell, cmd};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Install what is missing, then lint, run every test, and run the outside checks whose files are given
    Test {
        /// The acceptance checker, as for `accept`
        #[arg(long, value_name = "CHECKER", value_parser = absolute)]
        acceptance: Option<PathBuf>,
        /// LDBC Graphalytics' files, as for `graphalytics`
        #[arg(long, value_name = "FOLDER", value_parser = absolute)]
        graphalytics: Option<PathBuf>,
    },
    /// Install the tools that the tests need, if they are missing
    Install,
    /// Check formatting, lints, documentation, the architecture, links, licences, the planted bugs and the monitoring files
    Lint,
    /// Make only those checks of `lint` that compile nothing
    Tidy,
    /// Write the manual's pages on commands, settings, routes and metrics anew, from the binary
    Reference,
    /// Check the web console, and test it in a browser
    Console,
    /// Lint the Python client, check its types, and test it against real clusters; then run the black-box test's own tests
    Python,
    /// Build a wheel of the Python client that has the binary too, in target/wheels
    Wheel {
        /// Pack this binary, and not a release build
        #[arg(long, value_name = "FILE", value_parser = absolute)]
        binary: Option<PathBuf>,
    },
    /// Run the scripts that show the known issues, each of which is expected to fail
    OpenBugs {
        /// Also run those that take minutes, judge by time, or need root
        #[arg(long)]
        all: bool,
    },
    /// Run the acceptance checks against a release build
    Accept {
        /// The checker, a Python program that is kept outside this repository
        #[arg(value_parser = absolute)]
        checker: PathBuf,
    },
    /// Compare the six algorithms of LDBC Graphalytics with its outputs
    Graphalytics {
        /// The graphs and their expected outputs; crates/tidewater/tests/graphalytics.rs says where to get them
        #[arg(value_parser = absolute)]
        folder: PathBuf,
    },
    /// Plant bugs in a scratch copy, and report which of the simulator's checks catches each
    Mutants {
        /// Plant only the bugs whose names contain one of these, in any case
        names: Vec<String>,
    },
}

/// An error is one line, since a backtrace of this program would only push the failing test's words out of sight.
fn main() -> ExitCode {
    run().inspect_err(|error| eprintln!("error: {error:#}")).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn root_shell() -> Result<Shell> {
    let shell = Shell::new()?;
    shell.change_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
    Ok(shell)
}

fn run() -> Result<()> {
    let shell = root_shell()?;
    match Task::parse() {
        Task::Install => install::missing_tools(&shell),
        Task::Lint => lint(&shell),
        Task::Tidy => tidy(&shell),
        Task::Reference => rust_tests::write_reference(&shell),
        Task::Console => console::test(&shell),
        Task::Python => python::check(&shell),
        Task::Wheel { binary } => wheel::release(&shell, binary),
        Task::OpenBugs { all } => open_bugs::run(&shell, all),
        Task::Accept { checker } => acceptance::run(&shell, &checker),
        Task::Graphalytics { folder } => compare_with_graphalytics(&shell, &folder),
        Task::Mutants { names } => mutants::run(&shell, &names),
        Task::Test { acceptance, graphalytics } => {
            schedule::run(&shell, acceptance.as_deref(), graphalytics.as_deref())
        }
    }
}

/// The tasks run in the repository's root, wherever they were called from.
fn absolute(path: &str) -> std::io::Result<PathBuf> {
    path::absolute(path)
}

fn tidy(shell: &Shell) -> Result<()> {
    cmd!(shell, "cargo fmt --all --check").run()?;
    architecture::check(shell)?;
    links::check(shell)?;
    licences::check(shell)?;
    mutants::check(shell)?;
    monitoring::check(shell)?;
    open_bugs::check(shell)
}

fn lint(shell: &Shell) -> Result<()> {
    tidy(shell)?;
    cmd!(shell, "cargo clippy --workspace --all-targets --test graphalytics --locked -- -D warnings").run()?;
    Ok(cmd!(shell, "cargo doc --workspace --no-deps --locked").env("RUSTDOCFLAGS", "-D warnings").run()?)
}

fn compare_with_graphalytics(shell: &Shell, folder: &Path) -> Result<()> {
    Ok(cmd!(shell, "cargo test --workspace --locked --test graphalytics").env("GRAPHALYTICS", folder).run()?)
}
