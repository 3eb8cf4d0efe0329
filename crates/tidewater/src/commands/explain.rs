//! `tidewater explain`: why a subscriber has its score.

use anyhow::{Context, Result};
use itertools::Itertools;
use tidewater_client::{Reason, Wanted};

use crate::connection::Connection;
use crate::fields::Region;
use crate::output::Output;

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
    let id = region.parse(&number)?;
    let answer = connection.client()?.reasons(id, program.as_deref(), limit, Wanted::LATEST).await?;
    let superstep = answer.superstep;
    let found =
        answer.value.as_ref().with_context(|| format!("the graph has no subscriber {id} in superstep {superstep}"))?;
    let line = |Reason { text, points, contacts }: &Reason| match contacts.as_slice() {
        [] => format!("{points:+6}  {text}"),
        contacts => format!("{points:+6}  {text}\n        Above all: {}", contacts.iter().join(", ")),
    };
    let reasons = found.reasons.iter().map(line).join("\n");
    output.print(&answer, |_| format!("Subscriber {id} scores {} in superstep {superstep}.\n{reasons}", found.score))
}
