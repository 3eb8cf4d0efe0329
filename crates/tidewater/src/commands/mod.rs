//! One module a command. Each has its `Arguments`, and a `run` that takes them.

mod completions;
mod simulate;

use anyhow::{Context, Result};

/// Everything that `tidewater` can be asked to do.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write a synthetic call graph and its stream to a folder
    Simulate(Box<simulate::Arguments>),
    /// Print a completion script for a shell
    Completions(completions::Arguments),
}

impl Command {
    /// Carries the command out.
    pub fn run(self) -> Result<()> {
        match self {
            Self::Simulate(arguments) => simulate::run(*arguments),
            Self::Completions(arguments) => block_on(async { completions::run(arguments) }),
        }
    }
}

/// Runs an asynchronous command on all cores. Nodes lay out their own threads instead.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Runtime::new().context("cannot start threads")?.block_on(command)
}
