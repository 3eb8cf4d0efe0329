//! `tidewater rebuild`: new logs for a cluster whose logs have lost acknowledged updates.
//!
//! A checkpoint and the records after it are what a backup holds. So the command makes a backup from the store and the
//! witnesses' disks, without the old logs, and restores that. It deletes and overwrites nothing of the old cluster's.

pub mod disks;
mod history;
mod merge;
mod seal;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tidewater_backup::Plan;
use tidewater_backup::archive::{Archive, Backup, INHERITANCE, Manifest};
use tidewater_backup::{self as backup, restore};
use tidewater_host::Host;
use tidewater_model::Position;
use tidewater_model::hash::Digest;
use tidewater_protocol::control::Held;
use tidewater_settings::{self as settings, Settings, Written, required};
use tidewater_storage::{LogSpec, StoreSpec};

use self::disks::{Disk, DiskService};
use self::history::History;
use self::seal::{OldCluster, seal};
use super::up;
use crate::node;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The folder of a `tidewater up` that has been stopped. It needs no other option
    #[arg(long, conflicts_with_all = ["into", "witness"])]
    dir: Option<PathBuf>,
    /// The new logs, which must be unused: a folder, or replicated://LABEL, for which the
    /// coordinators must run with that --log and --log-only
    #[arg(long, value_name = "LOG", required_unless_present = "dir")]
    into: Option<Written<LogSpec>>,
    /// Read a stopped coordinator's `dir`, and do not ask the coordinators. Give it once for each. A copy will do, if
    /// its coordinator has been stopped since before it was made
    #[arg(long, value_name = "DIR")]
    witness: Vec<PathBuf>,
    /// Make do with the witnesses that can be read, though acknowledged updates may then be missing
    ///
    /// It is also your word that every other coordinator is stopped. One that runs on out of reach could acknowledge writes.
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    common: settings::CommonFlags,
}

pub async fn run(Arguments { dir, into, witness, accept_loss, common }: Arguments) -> Result<()> {
    let Some(into) = into else { return up::rebuilt::prepare(&dir.unwrap_or_default(), accept_loss).await };
    let mut settings = common.resolve(Settings::default())?;
    let old_log = settings.cluster.log.replace(into.clone());
    let is_old = old_log.as_deref() == Some(&*into);
    ensure!(!is_old, "--into must name other logs than `log` does: the old ones are left as they are");
    let logs = node::connect_to_new_logs(&settings).await?;
    let control = logs.control.clone();
    let is_unused = control.read(|state| state.term() == 0);
    ensure!(is_unused, "a cluster has run on {into}, and a rebuild never replaces data; choose other logs");

    let old = OldCluster { coordinators: coordinators_disks(&settings, control.host())?, log: old_log.as_deref() };
    let may_restore = async |backup: &Backup| restore::ensure_unused(&control, backup).await;
    let (place, backup, _) = back_up(&settings, &witness, accept_loss, Some(&old), may_restore).await?;
    let cluster = restore::restore(&control, &backup, None).await?;
    println!("Rebuilt the logs to position {} in {into}, as cluster {cluster}.", backup.manifest.cutoff);
    println!("Stop every node, set `log` to {into}, and start them again. Then restart the clients.");
    println!("The old logs have lost nothing. Once the cluster runs, you may delete them and the backup in {place}.");
    Ok(())
}

/// Backs the cluster up into its own store, from the witnesses in `folders`, or else from the coordinators. Once
/// `approve` has passed the backup, the old logs acknowledge nothing.
pub async fn back_up(
    settings: &Settings,
    folders: &[PathBuf],
    accepts_loss: bool,
    old: Option<&OldCluster<'_>>,
    approve: impl AsyncFn(&Backup) -> Result<()>,
) -> Result<(Written<StoreSpec>, Backup, Held)> {
    let host = node::host(settings, None)?;
    let coordinators = required(&settings.cluster.coordinators, "cluster", "coordinators")?;
    let store = required(&settings.cluster.store, "cluster", "store")?;
    let region = settings.gateway.region.as_ref().map(ToString::to_string);
    loop {
        let disks = match folders {
            [] => coordinators_disks(settings, &host)?,
            _ => try_join_all(folders.iter().map(|folder| open_folder(folder))).await?.into_iter().flatten().collect(),
        };
        let history = History::gather(&host, disks, coordinators.len(), region.clone(), accepts_loss).await?;
        let plan @ Plan { held, .. } = history.plan()?;
        let place = place_in(store, &format!("rebuilds/{}", held.cluster))?;
        let archive = Archive::create(place.clone())?;
        // A command that was interrupted has left this backup, and only the same one can finish its restore.
        let earlier = Archive::open(place.clone())?.read().await.ok();
        let is_current = |it: &Manifest| {
            (it.cutoff, it.superstep, &it.skipped) == (held.log_end, held.superstep, &held.skipped)
                && it.objects.get(INHERITANCE).copied() == plan.inheritance.map(|own| Digest::of(&own.encode()))
        };
        if !earlier.is_some_and(|it| is_current(&it.manifest)) {
            write(&history, &archive, plan).await?;
        }
        let backup = archive.read().await?;
        approve(&backup).await?;
        for before in history.positions_before_leaps() {
            keep_graph_before_leap(&history, store, before).await?;
        }
        if seal(&history, old).await? {
            if history.has_operators_trial() {
                println!("The shadow's trial ends with the old logs. Begin it again with `tidewater shadow start`.");
            }
            return Ok((place, backup, held.clone()));
        }
    }
}

fn coordinators_disks(settings: &Settings, host: &Host) -> Result<Vec<Disk>> {
    let coordinators = required(&settings.cluster.coordinators, "cluster", "coordinators")?.iter();
    Ok(coordinators.map(|it| Disk::Coordinator { address: it.0.clone(), network: host.network.clone() }).collect())
}

/// Only a rebuild of this very cluster writes to the place, and it goes back with a cold copy's store. So whatever is
/// there is of the same history.
async fn write(history: &History, archive: &Archive, plan: Plan<'_>) -> Result<()> {
    backup::write(history, archive, &archive.occupant().await?, plan, async |_| Ok(())).await.map(drop)
}

/// The new logs begin after any leap of stream time that an earlier release made. So the way back from each is kept as a backup of its own.
///
/// Witnesses on new disks may lack the last records before the leap. That must not keep the logs from being rebuilt.
async fn keep_graph_before_leap(history: &History, store: &StoreSpec, before: Position) -> Result<()> {
    let held = history.plan()?.held;
    let place = place_in(store, &format!("before-leaps/{}-{before}", held.cluster))?;
    let saved = held.checkpoints.iter().map(|checkpoint| checkpoint.cutoff).find(|&cutoff| cutoff < before);
    for cutoff in [before].into_iter().chain(saved) {
        let plan = Plan { cutoff, inheritance: None, ..history.plan()? };
        if let Err(error) = write(history, &Archive::create(place.clone())?, plan).await {
            eprintln!("The graph at position {cutoff}, from before a leap of stream time, cannot be kept: {error:#}");
            continue;
        }
        println!(
            "Stream time leapt after position {before}. If the dates were wrong, restore the graph at position {cutoff}, \
             which is backed up in {place}"
        );
        break;
    }
    Ok(())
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

fn place_in(store: &StoreSpec, own: &str) -> Result<Written<StoreSpec>> {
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
