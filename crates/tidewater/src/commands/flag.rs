//! `tidewater flag`, `clear` and `unflag`: marking subscribers as fraud or as honest, and taking the mark away.

use anyhow::{Result, ensure};
use tidewater_client::{Acknowledgement, ReservedIds, Wanted};
use tidewater_model::{BATCH_UPDATES_MAX, Batch, Change, VertexId};

use crate::connection::Connection;
use crate::output::Output;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The subscribers' numbers
    #[arg(required = true)]
    ids: Vec<VertexId>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { ids, output, connection }: Arguments, change: fn(VertexId) -> Change) -> Result<()> {
    ensure!(ids.len() <= BATCH_UPDATES_MAX, "give at most {BATCH_UPDATES_MAX} subscribers at a time");
    let client = connection.client()?;
    // Every run is a new decision, even about the same subscriber, so it needs ids that no other run has had.
    let ReservedIds { source, first_seq } = client.reserve(ids.len() as u32).await?;
    let position = client.write(&Batch::numbered(source, first_seq, ids.into_iter().map(change))).await?;
    // Waiting lets the next command see the effect. The write is durable whether or not a superstep comes in time.
    let effect = match client.status(Wanted::including(position)).await {
        Ok(status) => format!("scores include it from superstep {}", status.superstep),
        Err(_) => "scores do not include it yet".into(),
    };
    output.print(&Acknowledgement { position }, |_| format!("Saved at position {position}; {effect}."))
}
