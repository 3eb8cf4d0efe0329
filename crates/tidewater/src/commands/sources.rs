//! `tidewater sources`: who writes under which name, closing gaps, and handing a source over.

use anyhow::Result;
use indicatif::HumanCount;
use tidewater_client::{Acknowledgement, SourceStatus};
use tidewater_command::connection::Connection;
use tidewater_command::output::{Output, table};
use tidewater_model::{InvalidSource, Source};

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Show each source's owner, gaps, and updates skipped as repeats
    List {
        /// Only names that begin with this
        #[arg(value_parser = source)]
        prefix: Option<Source>,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        connection: Connection,
    },
    /// Close a source's gaps. Updates that come later with those ids are skipped, and this cannot be undone
    Close {
        /// Its name
        #[arg(value_parser = source)]
        source: Source,
        /// Every seq below this one counts as seen
        #[arg(long, value_name = "SEQ")]
        below: u64,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        connection: Connection,
    },
    /// Give a source to another token
    HandOver {
        /// Its name
        #[arg(value_parser = source)]
        source: Source,
        /// The name that the token was made with
        #[arg(long, value_name = "NAME")]
        to: String,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        connection: Connection,
    },
}

fn source(name: &str) -> Result<Source, InvalidSource> {
    Source::new(name)
}

pub async fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::List { prefix, output, connection } => {
            output.print(&connection.client()?.sources(prefix, 0).await?, |sources| by_source(sources))
        }
        Arguments::Close { source, below, output, connection } => {
            // Those marks are how an operator has a feed pass over records.
            let client = connection.client()?;
            let is_mark = [":read", ":used"].iter().any(|mark| source.as_str().ends_with(mark));
            let client = if is_mark { client.for_feed() } else { client };
            let position = client.close(source.clone(), below).await?;
            output.print(&Acknowledgement { position }, |_| format!("The ids of {source} below {below} are closed."))
        }
        Arguments::HandOver { source, to, output, connection } => {
            let position = connection.client()?.hand_over(source.clone(), &to).await?;
            output.print(&Acknowledgement { position }, |_| format!("{source} belongs to {to}."))
        }
    }
}

fn by_source(sources: &[SourceStatus]) -> String {
    let number = |seq: Option<u64>| seq.map(|seq| seq.to_string()).unwrap_or_default();
    let rows = sources.iter().map(|status| {
        [
            status.source.to_string(),
            status.owner.clone().unwrap_or_default(),
            number(status.lowest_open),
            number(status.highest),
            HumanCount(status.gaps).to_string(),
            HumanCount(status.repeats).to_string(),
        ]
    });
    table(["source", "owner", "lowest open", "highest", "gaps", "repeats"], rows)
}
