//! `tidewater program`: switching one of a cluster's programs off, or on again.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use tidewater_client::{Client, Serving, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::Output;

/// The program is computed from scratch, which takes as long as a recovery.
const START_LIMIT: Duration = Duration::from_secs(900);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Run a program again that was switched off, and wait until it can be read or has failed again
    On(Which),
    /// Stop running a program. Reads of it are refused, and the others go on after one full run
    Off(Which),
}

#[derive(Debug, clap::Args)]
pub struct Which {
    /// The program's name, without its parameters
    name: String,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let is_on = matches!(arguments, Arguments::On(_));
    let (Arguments::On(Which { name, output, connection }) | Arguments::Off(Which { name, output, connection })) =
        arguments;
    let client = connection.client()?;
    let order = client.switch_program(&name, is_on).await?;
    if is_on {
        let starting = tokio::time::timeout(START_LIMIT, start(client.with_patience(START_LIMIT), &name)).await;
        starting.context("the order stands, but the program has no results yet; see `tidewater status`")??;
    }
    output.print(&order, |_| format!("{name} is {}.", if is_on { "on" } else { "off" }))
}

/// Waits for a superstep that has the program.
async fn start(client: Client, name: &str) -> Result<()> {
    loop {
        // In this order, a status that has the program off is no older than the news that nobody is trying it.
        let serving = client.serving().await?;
        let status = client.status(Wanted::LATEST).await?.value;
        let program = status.programs.iter().find(|program| program.name == name);
        let Some(off) = &program.context("the cluster no longer has this program")?.switched_off else { return Ok(()) };
        let is_named =
            |listed: &String| listed.split([':', ' ']).next() == Some(name) && !listed.ends_with(Serving::OFF);
        let on_trial = serving.shadow.iter().filter(|shadow| shadow.halted.is_none()).flat_map(|it| &it.programs);
        if !serving.programs.iter().chain(on_trial).any(is_named) {
            if let Some(halt) = serving.shadow.and_then(|shadow| shadow.halted) {
                bail!("the shadow that was to try {name} has halted: {halt}");
            }
            bail!("{name} is off again: it {}", off.reason);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
