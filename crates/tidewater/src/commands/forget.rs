//! `tidewater forget`: dropping all that the graph has of a number.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use tidewater_client::{Acknowledgement, MarkReason};
use tidewater_command::connection::Connection;
use tidewater_command::fields::Region;
use tidewater_command::output::Output;
use tidewater_model::{Change, Forget, Until};

use super::flag;

/// A write needs no worker, so it does not wait long for a look that does.
const LOOK_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The subscribers' numbers
    #[arg(required_unless_present = "file")]
    numbers: Vec<String>,
    /// A file with more of them, one a line
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// Keep the calls from this time on, as in 2026-03-09T00:00:00Z. It is refused if they cannot be told from the earlier ones
    #[arg(long, value_name = "TIME")]
    before: Option<tidewater_settings::Until>,
    /// Why, in one line, for the audit file
    #[arg(long, value_name = "TEXT", value_parser = MarkReason::checked)]
    reason: Option<String>,
    #[command(flatten)]
    region: Region,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { numbers, file, before, reason, region, output, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    let ids = region.subscribers_to_remove(&client, &numbers, file.as_deref()).await?;
    let forget = |&id| match before {
        Some(tidewater_settings::Until(Until::Date(time))) => Change::Forget(Forget::before(id, time)),
        _ => Change::Forget(Forget::all(id)),
    };
    // Afterwards a number that was misread would look just like one that has been forgotten.
    flag::warn_if_none_has_calls(&client.clone().with_patience(LOOK_PATIENCE), &ids).await;
    let position = flag::send(&client, &Vec::from_iter(ids.iter().map(forget)), &reason.unwrap_or_default()).await?;
    let effect = flag::await_effect(&client, position).await.unwrap_or_else(|not_yet| not_yet);
    let kept = "Snapshots, cases, the log and backups keep what they have.";
    output.print(&Acknowledgement { position }, |_| format!("Saved at position {position}; {effect}. {kept}"))
}
