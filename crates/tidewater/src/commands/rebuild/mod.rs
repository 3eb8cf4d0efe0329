//! `tidewater rebuild`: new logs for a cluster whose voters cannot mend themselves.
//!
//! A checkpoint and the records after it are what a backup holds. So the command makes a backup from the store and
//! whichever voters are left, and restores that. It deletes and overwrites nothing of the old cluster's.

mod history;
mod salvage;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tidewater_backup::Plan;
use tidewater_backup::archive::{Archive, Backup, INHERITANCE, LOST_WRITES, Manifest, persist};
use tidewater_backup::{self as backup, restore};
use tidewater_coordinator::REPLACEMENT_WAIT;
use tidewater_model::Position;
use tidewater_model::hash::Digest;
use tidewater_protocol::anchor::replacement_key;
use tidewater_protocol::control::Held;
use tidewater_settings::{self as settings, LogPlace, Settings, Written, required};
use tidewater_storage::{LogLabel, LogSpec, StoreSpec};

use self::history::History;
use self::salvage::SeatFolder;
use super::up;
use tidewater_node as node;
use tidewater_node::seat::folder::seat_dirs;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The folder of a `tidewater up` that has been stopped. It needs no other option
    #[arg(long, conflicts_with_all = ["into", "seat"])]
    dir: Option<PathBuf>,
    /// The new logs, which must be unused: a folder, or replicated://LABEL, for which the coordinators must run with that
    /// --log and --log-only
    #[arg(long, value_name = "LOG", required_unless_present = "dir")]
    into: Option<Written<LogSpec>>,
    /// A coordinator's `dir`, or a copy that was made since it last ran on the old logs. Give it once for each, unless
    /// `log` is a folder
    #[arg(long = "voter", alias = "witness", value_name = "DIR")]
    seat: Vec<PathBuf>,
    /// Make do with the voters that can be read, though acknowledged updates may then be missing
    ///
    /// It is also your word that every other coordinator is stopped. Any that run on out of reach could acknowledge writes.
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    common: settings::CommonFlags,
}

/// The voters that a rebuild reads.
pub struct OldSeats {
    pub folders: Vec<PathBuf>,
    /// If so, their locks do not show that the old cluster has stopped.
    pub may_be_copies: bool,
}

pub async fn run(Arguments { dir, into, seat, accept_loss, common }: Arguments) -> Result<()> {
    let Some(into) = into else { return up::rebuilt::prepare(&dir.unwrap_or_default(), accept_loss).await };
    let mut settings = common.resolve(Settings::default())?;
    let (label, dirs) = match settings.cluster.log_place()? {
        LogPlace::Coordinators(label) => (label, seat),
        LogPlace::Folder(folder) => (LogLabel::default(), seat.into_iter().chain(seat_dirs(&folder)).collect()),
    };
    let old = OldSeats { folders: dirs.iter().map(|dir| label.folder_in(dir)).collect(), may_be_copies: true };
    let old_log = settings.cluster.log.replace(into.clone()).map_or_else(|| Written::of("replicated"), Ok)?;
    ensure!(*old_log != *into, "--into must name other logs than `log` does: the old ones are left as they are");
    let logs = node::connect_to_new_logs(&settings).await?;
    let control = &logs.control;
    let is_unused = control.read(|state| state.term() == 0);
    ensure!(is_unused, "a cluster has run on {into}, and a rebuild never replaces data; choose other logs");

    let may_restore = async |backup: &Backup| restore::ensure_unused(control, backup).await;
    let (place, backup, _) = back_up(&settings, old, accept_loss, may_restore).await?;
    let cluster = restore::restore(control, &backup, None).await?;
    println!("Rebuilt the logs to position {} in {into}, as cluster {cluster}.", backup.manifest.cutoff);
    println!("Stop every node, set `log` to {into}, and start them again. Then restart the clients.");
    println!("The old logs have lost nothing. Once the cluster runs, you may delete them and the backup in {place}.");
    logs.leave().await.map(drop)
}

/// Backs the cluster up into its own store. Once `approve` has passed the backup, the old logs acknowledge nothing.
pub async fn back_up(
    settings: &Settings,
    old: OldSeats,
    accepts_loss: bool,
    approve: impl AsyncFnOnce(&Backup) -> Result<()>,
) -> Result<(Written<StoreSpec>, Backup, Held)> {
    let (host, folders) = (node::host(settings, None)?, SeatFolder::open_all(old.folders).await?);
    let store = required(&settings.cluster.store, "cluster", "store")?;
    let region = settings.gateway.region.as_ref().map(ToString::to_string);
    let history = History::gather(&host, &folders, region, accepts_loss).await?;
    let plan @ Plan { held, .. } = history.plan()?;
    let place = place_in(store, &format!("rebuilds/{}", held.cluster))?;
    let archive = Archive::create(place.clone())?;
    // A command that was interrupted has left this backup, and only the same one can finish its restore.
    let earlier = Archive::open(place.clone())?.read().await.ok();
    let is_current = |it: &Manifest| {
        (it.cutoff, it.superstep, &it.skipped) == (held.log_end, held.superstep, &held.skipped)
            && it.objects.contains_key(LOST_WRITES) != plan.lost_writes.is_empty()
            && it.objects.get(INHERITANCE).copied() == plan.inheritance.map(|own| Digest::of(&own.encode()))
    };
    if !earlier.is_some_and(|it| is_current(&it.manifest)) {
        write(&history, &archive, plan).await?;
    }
    let backup = archive.read().await?;
    approve(&backup).await?;
    for before in history.positions_before_time_jumps() {
        keep_graph_before_time_jump(&history, store, before).await?;
    }

    // Every coordinator looks for this at its start, and each second.
    persist(async || host.store.put(&replacement_key(held.cluster), Bytes::new()).await).await?;
    if old.may_be_copies {
        tokio::time::sleep(REPLACEMENT_WAIT).await;
        ensure!(
            accepts_loss || history.lacking().await?.is_empty(),
            "the old cluster has gone on meanwhile. Stop its coordinators, and run this again with their newest disks"
        );
    }
    if history.has_operators_trial() {
        println!("The shadow's trial ends with the old logs. Begin it again with `tidewater shadow start`.");
    }
    Ok((place, backup, held.clone()))
}

/// Only a rebuild of this very cluster writes to the place, and it goes back with a cold copy's store. So whatever is
/// there is of the same history.
async fn write(history: &History, archive: &Archive, plan: Plan<'_>) -> Result<()> {
    backup::write(history, archive, &archive.occupant().await?, plan, async |_| Ok(())).await.map(drop)
}

/// The new logs begin after any jump of stream time that an earlier release made. So the way back from each is kept as a backup of its own.
///
/// The last records before the time jump may be damaged. That must not keep the logs from being rebuilt.
async fn keep_graph_before_time_jump(history: &History, store: &StoreSpec, before: Position) -> Result<()> {
    let held = history.plan()?.held;
    let place = place_in(store, &format!("before-leaps/{}-{before}", held.cluster))?;
    let saved = held.checkpoints.iter().map(|checkpoint| checkpoint.cutoff).find(|&cutoff| cutoff < before);
    for cutoff in [before].into_iter().chain(saved) {
        let plan = Plan { cutoff, inheritance: None, ..history.plan()? };
        if let Err(error) = write(history, &Archive::create(place.clone())?, plan).await {
            eprintln!("The graph at position {cutoff}, from before a jump of stream time, cannot be kept: {error:#}");
            continue;
        }
        println!(
            "Stream time jumped after position {before}. If the dates were wrong, restore the graph at position {cutoff}, \
             which is backed up in {place}"
        );
        break;
    }
    Ok(())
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
