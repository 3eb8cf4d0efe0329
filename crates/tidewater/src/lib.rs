//! Tidewater's command line, as a library, so that a binary with vertex programs of its own is one call to [`main`].

mod commands;
mod logging;
mod workload;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Keeps communities and fraud scores exact and fresh on a graph that never stops changing.
#[derive(Debug, Parser)]
#[command(name = "tidewater", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::Options,
}

/// Does what this process's command line asks.
pub fn main() -> ExitCode {
    let CommandLine { command, logging } = CommandLine::parse();
    logging.install();
    match command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
