//! `tidewater convert`: gives each coordinator all that a stopped cluster's old logs have.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tidewater_host::{Log, LogError, RETRY_PAUSE};
use tidewater_model::Position;
use tidewater_node as node;
use tidewater_node::convert::{Conversion, Target, Witnesses, old_host};
use tidewater_settings::{self as settings, LogPlace, Settings, Written};
use tidewater_storage::LogSpec;
use tokio::time::{Instant, sleep};

/// How long the old logs may take to answer at all.
const ANSWER_LIMIT: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The old logs, as `log` named them: kafka://HOST:PORT,... or a folder
    ///
    /// Stop every node but Kafka. In the settings, list five coordinators, of which three are the old ones, and take
    /// out `log`. Start those five with --await-conversion, run this, and then start all nodes as usual.
    #[arg(long, value_name = "LOG")]
    from: Written<LogSpec>,
    /// Write to a stopped coordinator's `dir`, and do not ask the coordinators. Give it once for each, in their order
    #[arg(long, value_name = "DIR")]
    into: Vec<PathBuf>,
    /// Take the old logs as they are, though they may lack acknowledged writes
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    common: settings::CommonFlags,
}

pub async fn run(Arguments { from, into, accept_loss, common }: Arguments) -> Result<()> {
    let settings = common.resolve(Settings::default())?;
    let Ok(LogPlace::Coordinators(label)) = settings.cluster.log_place() else {
        bail!("the settings must be those that the cluster is to have; take out `log` under [cluster]");
    };
    let seats = settings.cluster.seats()?;
    ensure!(into.is_empty() || into.len() == seats.len(), "give --into for each of the {} coordinators", seats.len());
    if let LogSpec::Folder(folder) = &*from {
        ensure!(folder.join("control").is_dir(), "there are no logs of an earlier release in {from}");
    }
    let old = old_host(&settings, &from)?;
    ensure!(first_answer(&*old.control).await? > 0, "no cluster has run on {from}");
    let targets = match into.is_empty() {
        true => {
            seats.into_iter().map(|address| Target::Coordinator { address, network: old.network.clone() }).collect()
        }
        false => try_join_all(into.iter().map(|dir| Target::folder(dir, &label))).await?,
    };
    let (name, witnesses) = (Some(node::logged_name(&settings)), Witnesses::InSeats);
    let conversion =
        Conversion { old: &old, name, witnesses, seats: &targets, label: &label, accepts_loss: accept_loss };
    let ends = conversion.run().await?;
    println!("{} coordinators now have the updates to position {}.", targets.len(), ends.updates);
    println!("Start them without --await-conversion, and start the other nodes, all with these settings.");
    println!(
        "The old logs have lost nothing, but start no node on them again. Once the cluster runs, you may delete them."
    );
    Ok(())
}

/// Where a log ends, once it says so. A Kafka that has just been started takes a while.
async fn first_answer(log: &dyn Log) -> Result<Position> {
    let deadline = Instant::now() + ANSWER_LIMIT;
    loop {
        match log.end_hint().await {
            Err(LogError::Unavailable(_)) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
            outcome => return outcome.context("cannot reach the old logs"),
        }
    }
}
