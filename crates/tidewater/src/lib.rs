//! Tidewater's command line, as a library, so that a binary with vertex programs of its own is one call to [`main`].
//! Such a program implements [`programs::Program`]; `examples/hops` is a whole one.
//!
//! ```
//! use tidewater::programs::PageRank;
//!
//! // A binary's `main` would return `tidewater::main(catalog)`.
//! let catalog = tidewater::Catalog::default().with(|rounds| PageRank { rounds: rounds.unwrap_or(20) });
//! assert_eq!(catalog.schemas(&["pagerank".into()])?[0].name, "pagerank");
//! assert!(catalog.schemas(&["fraud".into()]).is_err());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod allocator;
mod commands;
mod connection;
mod fatal;
mod files;
mod logging;
mod node;
mod output;
mod settings;
mod supervisor;
mod workload;

use std::process::ExitCode;

use clap::Parser;
use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};
pub use tidewater_engine::Catalog;
use tidewater_inquiry::Scorers;
use tidewater_model::hash::TableKey;
pub use {
    tidewater_builtin as builtin, tidewater_inquiry as inquiry, tidewater_model as model,
    tidewater_programs as programs,
};

/// Keeps communities and fraud scores exact and fresh on a graph that never stops changing.
#[derive(Debug, Parser)]
#[command(name = "tidewater", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::Options,
}

/// Does what this process's command line asks, with the vertex programs in `catalog` and their `scorers`.
pub fn main(catalog: Catalog, scorers: Scorers) -> ExitCode {
    let CommandLine { command, logging } = CommandLine::parse();
    logging.install();
    keep_files_private();
    allow_more_files();
    match key_tables().and_then(|()| command.run(catalog, scorers)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            logging::last_words(&error);
            if error.is::<fatal::Fatal>() { fatal::EXIT_CODE.into() } else { ExitCode::FAILURE }
        }
    }
}

/// Nearly every file that Tidewater writes names subscribers. A mask covers those of libraries and of Kafka too.
fn keep_files_private() {
    umask(Mode::RWXG | Mode::RWXO);
}

/// Before any table is made, so that nobody can choose numbers that collide in it.
fn key_tables() -> anyhow::Result<()> {
    TableKey::set_default(getrandom::u64()?);
    Ok(())
}

/// The usual soft limit of 1,024 open files is too few for a node with a thousand peers.
fn allow_more_files() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::debug!("cannot raise the limit on open files: {error}");
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn no_two_flags_of_a_command_clash() {
        super::CommandLine::command().debug_assert();
    }
}
