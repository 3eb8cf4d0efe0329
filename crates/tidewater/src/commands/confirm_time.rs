//! `tidewater confirm-time`: an operator's word that the cluster's clocks are right, and so are the dates of the calls
//! that wait for stream time.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use tidewater_command::connection::Connection;
use tidewater_command::output::Output;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { output, connection }: Arguments) -> Result<()> {
    let confirmed = connection.client()?.confirm_time().await?;
    let present = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(confirmed.present.into()));
    output.print(&confirmed, |_| {
        format!("The cluster takes the time to be {present}. No call that is dated up to then waits any longer.")
    })
}
