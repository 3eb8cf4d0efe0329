//! `tidewater up`: a whole cluster on this machine, each node its own process.

mod converted;
mod folder;
mod nodes;
mod overruled;
pub mod rebuilt;
mod remembered;
mod restored;
pub mod scratch;
mod security;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde_json::json;
use tidewater_backup::archive::{Archive, Backup};
use tidewater_backup::restore::ensure_window;
use tidewater_client::BUILT_IN_MODEL;
use tidewater_cluster::control::Control;
use tidewater_cluster::log::await_refusal;
use tidewater_cluster::site;
use tidewater_compute::Catalog;
use tidewater_model::hash::checksum;
use tidewater_protocol::control::{ControlState, REPLICAS_MAX};
use tidewater_records::Numbering;
use tidewater_settings::{self as settings, Settings, Threads, Written};
use tidewater_storage::StoreSpec;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::sleep;

use self::converted::{Present, Surroundings};
use self::folder::Folder;
use self::nodes::{Addresses, Planner};
use self::rebuilt::Rebuilds;
use super::coordinator::FAILURE_TIMEOUT;
use tidewater_node as node;
use tidewater_process::supervisor::{RunningNodes, Supervisor, stdin_closed, stop_requested};

const SETTINGS_FILE: &str = "tidewater.toml";
const STORE_FOLDER: &str = "data/store";
const MODEL_FILE: &str = "model.json";
pub const REPORT_FILE: &str = "cluster.json";
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const WORKERS_PER_CORE_UNNOTICED: usize = 8;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Where everything is kept. Given the same folder again, the cluster resumes with its window and region
    #[arg(long, default_value = "tidewater-data")]
    dir: PathBuf,
    /// The gateways listen on this port and the next, and other nodes on the ones after
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..=64_537))]
    port: u16,
    /// How many workers share the graph. It may differ from one run to the next
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=4096))]
    workers: u32,
    /// How many whole sets of that many workers to run. With two or more, results go on through a failure in one
    #[arg(long, default_value_t = 1, default_value_if("zones", "3", "2"))]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=REPLICAS_MAX as i64))]
    replicas: u8,
    /// With 3, the nodes pose as being in three zones, and there are two replicas unless --replicas is given. The
    /// cluster then survives the loss of any zone
    #[arg(long, value_enum, default_value = "1")]
    zones: Zones,
    /// How many more stand by, to take the place of one that is lost
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=4096))]
    spares: u32,
    /// Earlier releases chose their log by this. `local` has no effect, and Kafka is refused
    #[arg(long, hide = true, value_parser = former_log)]
    log: Option<String>,
    /// Each keeps a copy of the log. Three acknowledge a write once two have it, and five once three have
    /// [default: 3, or as many as keep the copies that the folder has]
    #[arg(long, value_enum)]
    coordinators: Option<Coordinators>,
    /// Where checkpoints are kept, if not in the folder: s3://BUCKET/PREFIX or another folder
    #[arg(long)]
    store: Option<Written<StoreSpec>>,
    /// The memory that one worker may use, as in 4GiB. Near it, inserts are refused
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<Written<ByteSize>>,
    /// How many threads each worker computes on, up to 32 [default: an equal share of the cores]
    #[arg(long, env = "TIDEWATER_THREADS", value_name = "N")]
    threads: Option<Threads>,
    /// The country whose national numbers the console shows and finds, such as GB, or `none` if ids are no phone numbers
    #[arg(long, env = "TIDEWATER_REGION", value_name = "COUNTRY")]
    region: Option<Written<Numbering>>,
    /// Start an empty --dir from what `tidewater backup` wrote. The backup's settings hold unless others are given
    #[arg(long, value_name = "BACKUP")]
    restore: Option<Written<StoreSpec>>,
    /// If most coordinators have lost their folders, take the log as it is, though it may lack acknowledged writes
    #[arg(long)]
    accept_loss: bool,
    /// A TOML file with further settings for the nodes, such as certificates and tokens
    #[arg(long, env = "TIDEWATER_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Stop when standard input ends, so that a notebook's cluster does not outlive it
    #[arg(long, hide = true)]
    stop_with_stdin: bool,
    #[command(flatten)]
    engine: settings::Engine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Zones {
    #[value(name = "1")]
    One,
    #[value(name = "3")]
    Three,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Coordinators {
    #[value(name = "3")]
    Three = 3,
    #[value(name = "5")]
    Five = 5,
}

fn former_log(text: &str) -> Result<String, &'static str> {
    match text {
        "local" | "replicated" => Ok(text.into()),
        _ if text.starts_with("kafka") => Err(
            "the coordinators now keep the log. Leave --log out: `up` converts a folder that had Kafka by itself, and \
             --coordinators 5 keeps three copies. On several machines, run `tidewater convert`",
        ),
        _ => Err("the coordinators keep the log; leave --log out"),
    }
}

pub async fn run(arguments: Arguments, catalog: &Catalog) -> Result<()> {
    let (signalled, stops_with_stdin) = (stop_requested()?, arguments.stop_with_stdin);
    let mut stop = std::pin::pin!(async move {
        tokio::select! {
            () = signalled => {}
            () = stdin_closed(), if stops_with_stdin => {}
        }
    });
    let mut given = Settings { engine: arguments.engine.clone(), ..security::from_environment()? };
    given.cluster.store = arguments.store.clone();
    given.worker.memory_limit = arguments.memory_limit.clone();
    given.worker.threads = arguments.threads;
    given.gateway.region = arguments.region.clone();
    given.coordinator.workers = NonZero::new(arguments.workers as usize);
    given.coordinator.replicas = Some(arguments.replicas);
    let mut settings = given.over_file(arguments.config.as_deref())?;
    // The folder may remember the region that a source needs, so one that cannot be read is refused only later.
    let programs = settings.engine_with_ids().unwrap_or_else(|_| settings.engine.clone()).resolve(catalog)?.programs;
    ensure!(settings.cluster.log.is_none(), "`up` keeps its log in --dir; remove `log` from the file");
    let mut backup = None;
    if let Some(place) = &arguments.restore {
        let checked = backup.insert(Archive::open(place.clone())?.read().await?);
        ensure_window(checked, settings.engine.window.as_ref().map(|window| window.0))?;
    }
    let (folder, lock) = tokio::select! {
        claimed = Folder::claim(&arguments.dir) => claimed?,
        () = &mut stop => return Ok(()),
    };
    folder.remove(REPORT_FILE)?;
    security::secure(&mut settings, &folder)?;
    let model_file = settings.engine.model.as_mut().filter(|path| path.as_os_str() != BUILT_IN_MODEL);
    if let (Some(path), Some(model)) = (model_file, programs.iter().find_map(|it| it.model.as_ref())) {
        // A coordinator that restarts reads the model again, and the user's file may have been replaced by then.
        folder.replace_durably(MODEL_FILE, model.text()?)?;
        *path = folder.join(MODEL_FILE);
    }

    let mut supervisor = Supervisor::new(Some(lock));
    let outcome = tokio::select! {
        Err(error) = operate(arguments, settings, backup, catalog, &folder, &mut supervisor) => Err(error),
        () = stop => Ok(()),
    };
    supervisor.stop().await;
    outcome
}

async fn operate(
    arguments: Arguments,
    mut settings: Settings,
    backup: Option<Backup>,
    catalog: &Catalog,
    folder: &Folder,
    supervisor: &mut Supervisor,
) -> Result<Infallible> {
    let Arguments { port, workers, replicas, spares, zones, accept_loss: accepts_loss, .. } = arguments;
    let present = Present::in_folder(folder)?;
    let coordinators = arguments.coordinators.map_or(present.seats_wanted(), |count| count as usize);
    let addresses = Addresses::from_port(port, coordinators).await?;
    let mut rebuilds = Rebuilds::read(folder)?;
    let backup = rebuilds.begin(folder, backup)?;
    complete(&mut settings, folder, &addresses, workers * u32::from(replicas))?;
    let around = Surroundings { folder, port, accepts_loss, rebuilds: &rebuilds };
    settings.cluster.log = Some(around.provide_seats(present, &settings).await?);
    tracing::warn!("every copy of the log is on this machine: it survives crashes, but not the loss of this disk");
    // The log is needed to settle the settings that the coordinators are then started with.
    let (host, seats) = (node::host(&settings, None)?, around.take_seats(&settings).await?);
    seats.await_leaders(&host).await?;
    let control = Control::connect(&host).await?;
    // The log is this cluster's wherever the folder has been moved. By the new name a copy is told from the original.
    control.rename(&node::logged_name(&settings)).await?;
    let site = node::site(&settings)?;
    site::impose(&site, &control).await?;
    // No rebuild can leave its word in this store without sealing the disks beside it, so an emptied one is the cluster's too.
    if settings.cluster.store.as_deref() == Some(&StoreSpec::Folder(folder.join(STORE_FOLDER))) {
        drop(host.store.put(&site.mark_key(), Default::default()).await);
    }
    if let Some(backup) = backup {
        restored::restore_into(folder, &control, &backup, &settings, catalog).await?;
    }
    rebuilds.finish(folder, &control).await?;
    remembered::fill_in(&mut settings, folder, &control)?;
    let settings = restored::over_restored(settings, folder)?;
    overruled::ensure_none(&settings, catalog, &control)?;
    settings.engine_with_ids()?.ensure_window_to_end()?;
    remembered::explain_until(&settings, &control);
    settings.announce_trimming();
    let heading =
        "# Written by `tidewater up` at each start. To add a worker: tidewater worker --config THIS --dir DIR";
    folder.replace_durably(SETTINGS_FILE, format!("{heading}\n\n{}", toml::to_string(&settings)?))?;

    let old_epoch = control.read(ControlState::epoch_number);
    seats.leave().await?;
    let planner = Planner::new(folder, &settings, zones == Zones::Three, accepts_loss)?;
    planner.initial_nodes(&addresses, replicas, workers).for_each(|node| supervisor.keep(node));
    if spares > 0 {
        // Started any sooner, a spare could take the place of a worker that is merely a moment late.
        let begun = |state: &ControlState| state.epochs().filter(|epoch| epoch.number > old_epoch).count();
        let has_begun = control.until(|state| (begun(state) == usize::from(replicas)).then_some(()));
        let beginning = async {
            tokio::select! {
                outcome = has_begun => Ok(outcome?),
                reason = await_refusal(&control) => Err(anyhow::anyhow!(reason)),
            }
        };
        supervisor.await_start(beginning).await?;
        planner.spares(spares, replicas).for_each(|node| supervisor.keep(node));
    }
    supervisor.await_start(listening(&addresses.gateways)).await?;
    let scheme = if settings.gateway.certificate.is_some() { "https" } else { "http" };
    let gateways = addresses.gateways.map(|address| format!("{scheme}://{address}"));
    tracing::info!("{workers} workers are up in {}, behind {}", folder.path().display(), gateways.join(" and "));
    tracing::info!("the console is at {}/", gateways[0]);

    let running_nodes = supervisor.running_nodes();
    tokio::select! {
        error = supervisor.run() => Err(error),
        reason = await_refusal(&control) => Err(anyhow::anyhow!(reason)),
        outcome = report_halts(&control, old_epoch) => outcome,
        outcome = keep_reporting(folder, &gateways, running_nodes) => outcome,
    }
}

/// Fills in what follows from the cluster being on this machine.
fn complete(settings: &mut Settings, folder: &Folder, addresses: &Addresses, workers: u32) -> Result<()> {
    let Settings { cluster, coordinator, worker, .. } = settings;
    // Clusters side by side reuse each other's ports, so each needs a name of its own.
    let name = format!("local-{:016x}", checksum(0, folder.path().as_os_str().as_encoded_bytes()));
    cluster.name.get_or_insert(Written::of(name)?);
    cluster.store.get_or_insert(Written::of(folder.join(STORE_FOLDER).display())?);
    cluster.coordinators = Some(addresses.listed()?);
    coordinator.dir = None;

    // Workers that share a core wait their turn to send a heartbeat.
    let crowding =
        (workers as usize).div_ceil(std::thread::available_parallelism()?.get() * WORKERS_PER_CORE_UNNOTICED);
    coordinator
        .failure_timeout
        .get_or_insert(Written::of(humantime::format_duration(FAILURE_TIMEOUT * crowding as u32))?);
    let limit_bytes = worker.memory_limit.as_ref().map(|limit| limit.as_u64());
    worker.threads.get_or_insert(Threads::share_of_cores(workers as usize, limit_bytes)?);
    (worker.processes, worker.spare, worker.replica, worker.listen) = (None, None, None, None);
    Ok(())
}

/// No process dies when the cluster halts, so only the control log tells. The nodes stay up: they still answer reads,
/// and an operator needs the gateways for a backup and for a way on.
async fn report_halts(control: &Control, mut reported_epoch: u64) -> Result<Infallible> {
    loop {
        let halt = |state: &ControlState| Some((state.epoch_number(), state.halt_in_force()?.clone()));
        let (epoch, halt) = control.until(|state| halt(state).filter(|(epoch, _)| *epoch > reported_epoch)).await?;
        tracing::error!("the cluster has halted: {}", halt.reason);
        reported_epoch = epoch;
    }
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
    mut running_nodes: watch::Receiver<RunningNodes>,
) -> Result<Infallible> {
    loop {
        let nodes = Vec::from_iter(running_nodes.borrow_and_update().values().cloned());
        let report = json!({ "gateways": gateways, "nodes": nodes });
        // It is only a report: a full disk is no reason to stop serving reads.
        if let Err(error) = folder.replace_report(REPORT_FILE, &format!("{report:#}\n")) {
            tracing::warn!("{error:#}");
        }
        running_nodes.changed().await?;
    }
}
