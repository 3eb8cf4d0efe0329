//! `tidewater skip`: going on without a record that has halted the cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use itertools::Itertools;
use tidewater_client::Client;
use tidewater_command::connection::Connection;
use tidewater_command::output::Output;
use tidewater_model::{Position, Record, Source, SourceChange};
use tokio::time::timeout;

/// How long the command waits for the recovery, which alone shows the gaps.
const RECOVERY_WAIT: Duration = Duration::from_secs(10);
const LOG_WAIT: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The position that `tidewater status` names
    position: Position,
    /// Skip it even though it may hold acknowledged updates, which are then lost unless they are sent again
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { position, accept_loss, output, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    let skipped = client.skip(position, accept_loss).await?;
    output.print(&skipped, |_| {
        format!("Position {position} is skipped for good. The cluster goes on after a recovery.")
    })?;
    if let Some(loss) = skipped.iter().find(|it| it.position == position && it.may_lose_updates) {
        eprintln!("What is known of it: {}.", loss.reason.escape_debug());
        name_affected_sources(&client, position).await;
    }
    Ok(())
}

/// Nobody can read whose the record was. But its ids are missing, so they are a gap unless they were the last, or were closed.
async fn name_affected_sources(client: &Client, position: Position) {
    match timeout(LOG_WAIT, sources_closed_after(client, position)).await {
        Ok(Ok(closed)) if closed.is_empty() => {}
        Ok(Ok(closed)) => eprintln!(
            "These sources have closed ids since. Files and feeds bring their calls back all the same, but any other \
             writer must send what it lost under new ids:\n  {}",
            closed.iter().join("\n  ")
        ),
        _ => eprintln!("The later records could not be read. What was lost under ids that are closed needs new ones."),
    }
    match timeout(RECOVERY_WAIT, client.sources(None, 0)).await {
        Ok(Ok(sources)) => {
            for status in sources.iter().filter(|it| it.gaps > 0 || it.lost_rows.is_some() || it.read_again.is_some()) {
                eprintln!("{} may lack updates: it has {} gaps.", status.source, status.gaps);
            }
            eprintln!(
                "A source whose last updates were lost has no gap, so compare `tidewater sources list` with what was sent."
            );
        }
        _ => eprintln!("After the recovery, `tidewater sources list` shows which sources lack ids."),
    }
}

async fn sources_closed_after(client: &Client, position: Position) -> Result<BTreeSet<Source>> {
    let (end, mut closed) = (client.log_end().await?.position, BTreeSet::new());
    if end > position {
        let mut log = client.log_after(position, end).await?;
        while let Some(entry) = log.next_entry().await? {
            if let Record::Source(SourceChange::Close { source, .. } | SourceChange::CloseRuns { source, .. }) =
                entry.record
            {
                closed.insert(source);
            }
        }
    }
    // A feed's marks have no updates.
    closed.retain(|it| !it.as_str().starts_with("kafka:") || it.as_str().ends_with(|last: char| last.is_ascii_digit()));
    Ok(closed)
}
