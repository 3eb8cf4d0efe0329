//! `tidewater up`: a whole cluster on this machine, each node its own process.

mod folder;
mod log;
mod nodes;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Error, Result};
use serde_json::json;
use tidewater_model::hash::checksum;
use tidewater_storage::StoreSpec;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::sleep;

use self::folder::Folder;
use self::log::LogChoice;
use self::nodes::Addresses;
use crate::settings::{self, Settings, Written};
use crate::supervisor::{Roster, Supervisor, stop_requested};

const SETTINGS_FILE: &str = "tidewater.toml";
const REPORT_FILE: &str = "cluster.json";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Where everything is kept. Given the same folder again, the cluster resumes
    #[arg(long, default_value = "tidewater-data")]
    dir: PathBuf,
    /// The gateways listen on this port and the next, and other nodes on the ones after
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..=64_537))]
    port: u16,
    /// How many workers share the graph. It may differ from one run to the next
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=4096))]
    workers: u32,
    /// How many more stand by, to take the place of one that is lost
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=4096))]
    spares: u32,
    /// Where updates are kept: local (one copy in the folder), kafka (started here) or kafka://HOST:PORT,...
    #[arg(long, default_value = "local")]
    log: LogChoice,
    /// Where checkpoints are kept, if not in the folder: s3://BUCKET/PREFIX or another folder
    #[arg(long)]
    store: Option<Written<StoreSpec>>,
    /// A TOML file with further settings for the nodes, such as certificates and tokens
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    engine: settings::Engine,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let stop = stop_requested()?;
    let given = Settings { engine: arguments.engine.clone(), ..Settings::default() };
    let settings = given.over_file(arguments.config.as_deref())?;
    let (folder, lock) = Folder::claim(&arguments.dir).await?;
    folder.remove(REPORT_FILE)?;

    let mut supervisor = Supervisor::new(Some(lock));
    let outcome = tokio::select! {
        Err(error) = operate(arguments, settings, &folder, &mut supervisor) => Err(error),
        () = stop => Ok(()),
    };
    tracing::info!("stopping");
    supervisor.stop().await;
    outcome
}

async fn operate(
    arguments: Arguments,
    mut settings: Settings,
    folder: &Folder,
    supervisor: &mut Supervisor,
) -> Result<Infallible> {
    let Arguments { port, workers, spares, log, store, .. } = arguments;
    let addresses = Addresses::from_port(port)?;
    settings.cluster.log = Some(log.provide(folder)?);
    settings.cluster.store = store.or(settings.cluster.store);
    write_settings(settings, folder, &addresses)?;

    for node in nodes::plan(folder, &addresses, workers, spares)? {
        supervisor.keep(node);
    }
    supervisor.await_start(listening(&addresses.gateways)).await?;
    let gateways = addresses.gateways.map(|address| format!("http://{address}"));
    tracing::info!("{workers} workers are up in {}, behind {}", folder.path().display(), gateways.join(" and "));

    let roster = supervisor.roster();
    tokio::select! {
        error = supervisor.run() => Err(error),
        outcome = keep_reporting(folder, &gateways, roster) => outcome,
    }
}

fn write_settings(mut settings: Settings, folder: &Folder, addresses: &Addresses) -> Result<()> {
    let cluster = &mut settings.cluster;
    // Clusters side by side reuse each other's ports, so each needs a name of its own.
    let name = format!("local-{:016x}", checksum(0, folder.path().as_os_str().as_encoded_bytes()));
    cluster.name.get_or_insert(name.parse().map_err(Error::msg)?);
    cluster.store.get_or_insert(folder.join("data/store").to_string_lossy().parse().map_err(Error::msg)?);
    let coordinators = addresses.coordinators.iter().map(|address| address.to_string().parse());
    cluster.coordinators = Some(coordinators.collect::<Result<_, String>>().map_err(Error::msg)?);

    let heading =
        "# Written by `tidewater up` at each start. To add a worker: tidewater worker --config THIS --dir DIR";
    folder.replace(SETTINGS_FILE, &format!("{heading}\n\n{}", toml::to_string(&settings)?))
}

async fn listening(addresses: &[SocketAddr]) -> Result<()> {
    for address in addresses {
        while TcpStream::connect(address).await.is_err() {
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

async fn keep_reporting(
    folder: &Folder,
    gateways: &[String],
    mut roster: watch::Receiver<Roster>,
) -> Result<Infallible> {
    loop {
        let report = json!({ "gateways": gateways, "nodes": Vec::from_iter(roster.borrow_and_update().values()) });
        // It is only a report: a full disk is no reason to stop serving reads.
        if let Err(error) = folder.replace(REPORT_FILE, &format!("{report:#}\n")) {
            tracing::warn!("{error:#}");
        }
        roster.changed().await?;
    }
}
