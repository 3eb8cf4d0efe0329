//! `tidewater evidence`: a ring as one document, for a case file.

use anyhow::{Context, Result, ensure};
use serde_json::{Map, Value};
use tidewater_client::Wanted;
use tidewater_command::connection::Connection;
use tidewater_command::fields::Region;
use tidewater_command::output::Output;
use tidewater_model::VertexId;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The number of any member
    #[arg(required_unless_present = "label")]
    number: Option<String>,
    /// The ring's label, as `tidewater rings` shows it, in place of a number
    #[arg(long, conflicts_with = "number")]
    label: Option<VertexId>,
    /// Whose scores. By default those of the cluster's first program that gives any
    #[arg(long)]
    program: Option<String>,
    #[command(flatten)]
    region: Region,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { number, label, program, region, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    let program = program.as_deref();
    let answer = match label {
        Some(label) => client.evidence::<Map<String, Value>>(label, program, Wanted::LATEST).await?,
        None => {
            client
                .evidence_of(
                    region.subscriber(&client, number.context("give a number")?).await?,
                    program,
                    Wanted::LATEST,
                )
                .await?
        }
    };
    ensure!(answer.value.is_some(), "superstep {} has no such subscriber or label", answer.superstep);
    let text = serde_json::to_string_pretty(&answer)?;
    Output { json: false }.print(&answer, |_| text)
}
