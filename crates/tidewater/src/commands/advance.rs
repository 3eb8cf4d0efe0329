//! `tidewater advance`: an operator's word on where a cluster's window ends.

use anyhow::{Result, bail};
use tidewater_client::{Advance, Advanced};
use tidewater_command::connection::Connection;
use tidewater_command::output::Output;
use tidewater_model::date;
use tidewater_settings::Until;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// `now`, a time such as 2026-03-31T23:59:59Z, or a day such as 2026-04-01, which means its beginning in UTC
    #[arg(value_name = "DATE|now")]
    until: Until,
    /// Also free the graphs that an earlier release has kept from before jumps of stream time
    #[arg(long)]
    forget_leaps: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { until, forget_leaps, output, connection }: Arguments) -> Result<()> {
    let advanced = connection.client()?.advance_with(Advance { until: until.0.into(), forget_leaps }).await?;
    output.print(&advanced, |&Advanced { until, is_now, .. }| {
        if is_now {
            format!("The window ends now, which the cluster takes to be {}.", date(until))
        } else {
            format!("The window ends at {}. Later calls are refused until you advance it again.", date(until))
        }
    })
}

pub fn confirm_time() -> Result<()> {
    bail!("`confirm-time` has been replaced. Run `tidewater advance now`, or `tidewater advance DATE` during a replay")
}
