//! `tidewater get`: one subscriber's results.

use anyhow::Result;
use serde_json::{Map, Value};
use tidewater_client::Wanted;
use tidewater_command::connection::Connection;
use tidewater_command::fields::Region;
use tidewater_command::output::{Output, listing};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The subscriber's number
    number: String,
    #[command(flatten)]
    region: Region,
    /// Whose results to show. By default those of the cluster's first program
    #[arg(long)]
    program: Option<String>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { number, region, program, output, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    let id = region.subscriber(&client, number).await?;
    let answer = client.results::<Map<String, Value>>(id, program.as_deref(), Wanted::LATEST).await?;
    if answer.value.is_none() {
        return Err(super::explain::missing(&client, id, answer.superstep).await);
    }
    output.print(&answer, |answer| {
        let is_scored = answer.value.iter().all(|fields| fields.get("scored") != Some(&false.into()));
        let results =
            answer.value.iter().flatten().filter(|(name, _)| *name != "id" && (is_scored || *name != "score"));
        let results = results.map(|(name, value)| (name.as_str(), value.to_string()));
        format!("Subscriber {id} in superstep {}\n{}", answer.superstep, listing(results))
    })
}
