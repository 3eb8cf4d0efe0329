//! `tidewater mark`: who flagged or cleared a number, when and why.

use anyhow::Result;
use tidewater_client::{MarkDetails, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::fields::Region;
use tidewater_command::output::{Output, listing, utc};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The subscriber's number
    number: String,
    #[command(flatten)]
    region: Region,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { number, region, output, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    let id = region.subscriber(&client, number).await?;
    output.print(&client.mark_of(id, Wanted::LATEST).await?, |answer| {
        let headline = |state: &str| format!("Subscriber {id} is {state} in superstep {}.", answer.superstep);
        let Some(MarkDetails { state, set_by, set_at, reason }) = answer.value.mark.clone() else {
            return headline("unmarked");
        };
        let details = [("By", set_by), ("At", set_at.map(utc)), ("Reason", reason)];
        let details = details.map(|(name, text)| (name, text.unwrap_or_else(|| "not recorded".into())));
        format!("{}\n{}", headline(&state), listing(details))
    })
}
