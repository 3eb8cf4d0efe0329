//! `tidewater rebuild`: new logs for a cluster whose logs have lost acknowledged updates.
//!
//! A checkpoint and the records after it are what a backup holds. So the command makes a backup from the store and the
//! witnesses' disks, without the old logs, and restores that. It deletes and overwrites nothing of the old cluster's.

pub mod disks;
mod history;
mod merge;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tidewater_cluster::control::Control;
use tidewater_model::ClusterId;
use tidewater_protocol::control::Held;
use tidewater_storage::{LogSpec, StoreSpec};

use self::disks::{Disk, DiskService};
use self::history::History;
use super::backup::Plan;
use super::backup::archive::{Archive, Backup, Manifest};
use super::{backup, restore, up};
use crate::node;
use crate::settings::{self, Settings, Written, required};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The folder of a `tidewater up` that has been stopped. It needs no other option
    #[arg(long, conflicts_with_all = ["into", "witness"])]
    dir: Option<PathBuf>,
    /// The new logs, which must be unused: kafka://HOST:PORT,.../PREFIX, or a folder
    #[arg(long, value_name = "LOG", required_unless_present = "dir")]
    into: Option<Written<LogSpec>>,
    /// Read a stopped coordinator's `dir`, and do not ask the coordinators. Give it once for each
    #[arg(long, value_name = "DIR")]
    witness: Vec<PathBuf>,
    /// Make do with the witnesses that can be read, though acknowledged updates may then be missing
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    common: settings::CommonFlags,
}

pub async fn run(Arguments { dir, into, witness, accept_loss, common }: Arguments) -> Result<()> {
    let Some(into) = into else { return up::rebuilt::prepare(&dir.unwrap_or_default(), accept_loss).await };
    let mut settings = common.resolve(Settings::default())?;
    let old_log = settings.cluster.log.replace(into.clone());
    node::prepare(&into, node::KAFKA_PATIENCE)?;
    let is_old = old_log.is_some_and(|old| *old == *into);
    ensure!(!is_old, "--into must name other logs than `log` does: the old ones are left as they are");
    let control = Control::connect(&node::host(&settings, None)?).await?;
    let is_unused = control.read(|state| state.term() == 0);
    ensure!(is_unused, "a cluster has run on {into}, and a rebuild never replaces data; choose other logs");

    let (place, backup, held) = back_up(&settings, &witness, accept_loss).await?;
    restore::ensure_unused(&control, &backup).await?;
    control.inherit(&held).await?;
    let cluster = restore::restore(&control, &backup).await?;
    println!("Rebuilt the logs to position {} in {into}, as cluster {cluster}.", backup.manifest.cutoff);
    println!("Stop every node, set `log` to {into}, and start them again. Then restart the clients.");
    println!("The old logs are as they were. Once the cluster runs, you may delete them and the backup in {place}.");
    Ok(())
}

/// Backs the cluster up into its own store, from the witnesses in `folders`, or else from the coordinators. From then on
/// the old logs acknowledge nothing.
pub async fn back_up(
    settings: &Settings,
    folders: &[PathBuf],
    accepts_loss: bool,
) -> Result<(Written<StoreSpec>, Backup, Held)> {
    let host = node::host(settings, None)?;
    let coordinators = required(&settings.cluster.coordinators, "cluster", "coordinators")?;
    loop {
        let disks = match folders {
            [] => coordinators
                .iter()
                .map(|it| Disk::Coordinator { address: it.0.clone(), network: host.network.clone() })
                .collect(),
            _ => try_join_all(folders.iter().map(|folder| open_folder(folder))).await?.into_iter().flatten().collect(),
        };
        let history = History::gather(&host, disks, coordinators.len(), accepts_loss).await?;
        let held = &history.held;
        let place = place_in(required(&settings.cluster.store, "cluster", "store")?, held.cluster)?;
        let archive = Archive::create(place.clone())?;
        // A command that was interrupted has left this backup, and only the same one can finish its restore.
        let earlier = Archive::open(place.clone())?.read().await.ok();
        let is_current =
            |it: &Manifest| (it.cutoff, it.superstep, &it.skipped) == (held.log_end, held.superstep, &held.skipped);
        if !earlier.is_some_and(|it| is_current(&it.manifest)) {
            let plan =
                Plan { id: getrandom::u64()?, held, vouched: history.vouched(), cutoff: held.log_end, accepts_loss };
            backup::write(&history, &archive, &archive.occupant().await?, plan, async |_| Ok(())).await?;
        }
        if history.seal().await? {
            return Ok((place, archive.read().await?, held.clone()));
        }
    }
}

/// `None` if it is not there.
async fn open_folder(folder: &Path) -> Result<Option<Disk>> {
    let path = folder.display().to_string();
    if !folder.is_dir() {
        eprintln!("Going on without {path}, which is not a folder");
        return Ok(None);
    }
    let disk = disks::open(folder).await?;
    let disk = disk.with_context(|| format!("{path} is in use, or was given twice; stop its coordinator"))?;
    Ok(Some(Disk::Folder { path, service: DiskService::new(disk)? }))
}

fn place_in(store: &StoreSpec, cluster: ClusterId) -> Result<Written<StoreSpec>> {
    let own = format!("rebuilds/{cluster}");
    match store {
        StoreSpec::Folder(folder) => Written::of(folder.join(own).display()),
        StoreSpec::S3 { bucket, prefix, endpoints } => {
            let path = format!("{bucket}/{}", prefix.trim_matches('/'));
            let endpoints =
                if endpoints.is_empty() { String::new() } else { format!("?endpoints={}", endpoints.join(",")) };
            Written::of(format!("s3://{}/{own}{endpoints}", path.trim_end_matches('/')))
        }
    }
}
