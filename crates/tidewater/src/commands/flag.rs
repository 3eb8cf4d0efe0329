//! `tidewater flag`, `clear` and `unflag`: marking subscribers as fraud or as honest, and taking the mark away.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tidewater_client::{Acknowledgement, Client, LOOKUP_IDS_MAX, MarkReason, ReservedIds, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::fields::Region;
use tidewater_command::output::Output;
use tidewater_model::{BATCH_UPDATES_MAX, Batch, Change, Mark, Position, RESERVED_IDS_MAX, VertexId};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The subscribers' numbers
    #[arg(required_unless_present = "file")]
    numbers: Vec<String>,
    /// A file with more of them, one a line
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// Why, in one line. Each mark keeps it, and `tidewater mark` shows it
    #[arg(long, value_name = "TEXT", value_parser = MarkReason::checked)]
    reason: Option<String>,
    /// Change only the numbers that are in this state when the change is applied, so that a colleague's newer mark stays
    #[arg(long, value_name = "STATE", value_parser = Mark::STATES.map(|(name, _)| name))]
    only_if: Option<String>,
    #[command(flatten)]
    region: Region,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(
    Arguments { numbers, file, reason, only_if, region, output, connection }: Arguments,
    change: fn(VertexId) -> Change,
) -> Result<()> {
    let client = connection.client()?;
    let ids = match change(0) {
        // A mark may be all that the cluster has of a number.
        Change::Unflag(_) => region.subscribers_to_remove(&client, &numbers, file.as_deref()).await?,
        _ => region.subscribers(&client, &numbers, file.as_deref()).await?,
    };
    let condition = Mark::STATES.into_iter().find(|(name, _)| only_if.as_deref() == Some(name));
    let change = |id| condition.map_or(change(id), |(_, expected)| change(id).only_if(expected));
    let changes = Vec::from_iter(ids.iter().copied().map(change));
    let position = send(&client, &changes, reason.as_deref().unwrap_or_default()).await?;
    let effect = await_effect(&client, position).await;
    if effect.is_ok() {
        warn_if_none_has_calls(&client, &ids).await;
    }
    let effect = effect.unwrap_or_else(|not_yet| not_yet);
    let scope = only_if.map(|state| format!(", for the numbers that were {state} at that point")).unwrap_or_default();
    output.print(&Acknowledgement { position }, |_| format!("Saved at position {position}{scope}; {effect}."))
}

/// Waiting lets the next command see the effect. The write is durable whether or not a superstep comes in time.
pub(super) async fn await_effect(client: &Client, position: Position) -> Result<String, String> {
    let status = client.status(Wanted::including(position)).await.map_err(|_| "scores do not include it yet")?;
    Ok(format!("scores include it from superstep {}", status.superstep))
}

/// Returns the position of the last batch, once all are durable.
pub(super) async fn send(client: &Client, marks: &[Change], reason: &str) -> Result<Position> {
    ensure!(
        (1..=RESERVED_IDS_MAX as usize).contains(&marks.len()),
        "give from 1 to {RESERVED_IDS_MAX} subscribers at a time"
    );
    // Every run is a new decision, even about the same subscriber, so it needs ids that no other run has had.
    let ReservedIds { source, first_seq } = client.reserve(marks.len() as u32).await?;
    let mut position = 0;
    for (marks, seq) in marks.chunks(BATCH_UPDATES_MAX).zip((first_seq..).step_by(BATCH_UPDATES_MAX)) {
        position = client.mark(&Batch::numbered(source.clone(), seq, marks.iter().copied()), reason).await?;
    }
    Ok(position)
}

/// Marks that meet no call often mean that the numbers were not read as they were meant. A failure to look is no
/// failure of the command.
pub(super) async fn warn_if_none_has_calls(client: &Client, ids: &[VertexId]) {
    let sample = &ids[..ids.len().min(LOOKUP_IDS_MAX)];
    let found = client.neighbourhoods(sample, 0, Wanted::LATEST).await;
    if found.is_ok_and(|found| found.value.subscribers.iter().all(|subscriber| subscriber.degree == 0)) {
        let first = ids[0];
        eprintln!("The graph has no calls of these numbers, the first of which was read as {first}. See --region.");
    }
}
