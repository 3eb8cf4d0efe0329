//! `tidewater skip`: going on without a record that has halted the cluster.

use anyhow::Result;
use tidewater_model::Position;

use crate::connection::Connection;
use crate::output::Output;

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
    let skipped = connection.client()?.skip(position, accept_loss).await?;
    output
        .print(&skipped, |_| format!("Position {position} is skipped for good. The cluster goes on after a recovery."))
}
