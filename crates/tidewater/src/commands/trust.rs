//! `tidewater trust`: choosing among replicas that have halted because their results differ.

use anyhow::Result;
use tidewater_command::connection::Connection;
use tidewater_command::output::Output;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The replica's number
    replica: usize,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { replica, output, connection }: Arguments) -> Result<()> {
    let order = connection.client()?.trust(replica).await?;
    output.print(&order, |_| format!("Replica {replica} is served again after a recovery. Run `tidewater verify` now."))
}
