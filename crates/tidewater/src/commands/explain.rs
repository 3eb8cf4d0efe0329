//! `tidewater explain`: why a subscriber has its score.

use anyhow::{Result, anyhow};
use itertools::Itertools;
use tidewater_client::{Client, Reason, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::fields::Region;
use tidewater_command::output::Output;
use tidewater_model::VertexId;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The subscriber's number
    number: String,
    #[command(flatten)]
    region: Region,
    /// Whose score to explain. By default the cluster's first
    #[arg(long)]
    program: Option<String>,
    /// How many contacts to name for each reason
    #[arg(long, default_value_t = 5)]
    limit: usize,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { number, region, program, limit, output, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    let id = region.subscriber(&client, number).await?;
    let answer = client.reasons(id, program.as_deref(), limit, Wanted::LATEST).await?;
    let superstep = answer.superstep;
    let Some(found) = &answer.value else { return Err(missing(&client, id, superstep).await) };
    let line = |Reason { text, points, contacts }: &Reason| match contacts.as_slice() {
        [] => format!("{points:+6}  {text}"),
        contacts => format!("{points:+6}  {text}\n        Above all: {}", contacts.iter().join(", ")),
    };
    let reasons = found.reasons.iter().map(line).join("\n");
    let verdict = if found.scored { format!("scores {}", found.score) } else { "is not scored".into() };
    output.print(&answer, |_| format!("Subscriber {id} {verdict} in superstep {superstep}.\n{reasons}"))
}

/// Says that the graph lacks a number, and whether an analyst has cleared it all the same.
pub async fn missing(client: &Client, id: VertexId, superstep: u64) -> anyhow::Error {
    let found = client.lookup(&[id], Wanted::LATEST).await;
    let is_cleared = found.is_ok_and(|found| !found.value.cleared.is_empty());
    let mark = if is_cleared { ": it has no calls, and an analyst has cleared it" } else { "" };
    anyhow!("the graph has no subscriber {id} in superstep {superstep}{mark}")
}
