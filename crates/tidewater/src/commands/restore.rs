//! `tidewater restore`: puts a backup into the store, and waits for the workers to load it.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use itertools::Itertools;
use tidewater_backup::archive::{Archive, MODEL, SETTINGS, TIME};
use tidewater_backup::restore::{ensure_unused, ensure_window, has_loaded, inherit_served, restore, settings_to_reuse};
use tidewater_cluster::control::Control;
use tidewater_compute::Catalog;
use tidewater_protocol::control::ControlState;
use tidewater_settings::{self as settings, LogPlace, Settings, Written};
use tidewater_storage::StoreSpec;
use tokio::net::TcpStream;
use tokio::time::timeout;

use tidewater_node as node;

/// How long a coordinator that has not been stopped may take to show it.
const ANSWER_LIMIT: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// What `tidewater backup` wrote: a folder, or s3://BUCKET/PREFIX
    backup: Written<StoreSpec>,
    /// End once the backup is in the store, without waiting to see that the workers find it there
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    common: settings::CommonFlags,
}

pub async fn run(Arguments { backup: place, no_wait, common }: Arguments, catalog: &Catalog) -> Result<()> {
    let settings = common.resolve(Settings::default())?;
    let backup = Archive::open(place.clone())?.read().await?;
    ensure_window(&backup, settings.engine.window.as_ref().map(|window| window.0))?;
    let is_in_folder = matches!(settings.cluster.log_place()?, LogPlace::Folder(_));
    let logs = node::connect_to_new_logs(&settings).await?;
    let control = &logs.control;
    ensure_unused(control, &backup).await?;
    // Coordinators that keep unused logs are not the old cluster's, and without its voters that acknowledges nothing.
    if is_in_folder {
        ensure_old_cluster_is_stopped(control, &settings).await?;
    }
    let earlier_epoch = control.read(ControlState::epoch_number);
    inherit_served(control, &backup, catalog).await?;
    let cluster = restore(control, &backup, settings.gateway.past.as_ref()).await?;
    let control = logs.leave().await?;

    let old_settings = settings_to_reuse(&backup.get(SETTINGS).await?);
    println!("The backup is in the store, as cluster {cluster}. The old cluster had these settings:\n");
    println!("{old_settings}");
    if backup.manifest.objects.contains_key(MODEL) {
        println!("Its model is {}/{MODEL} in {place}.", backup.manifest.run);
    }
    println!(
        "These programs and this model are served, unless the coordinators' settings name others. If a shadow was ever \
         promoted, those may be out of date: take `programs` and `model` out of them."
    );
    if backup.manifest.objects.contains_key(TIME) {
        println!(
            "If the backup is older than a tenth of the window, live calls may be refused until you have checked the \
             machines' date and run `tidewater advance now`."
        );
    }
    if !is_in_folder {
        println!("Restart the coordinators without --log-only.");
    }
    if no_wait {
        println!("Start the nodes now. If they have another store than this command had, they will halt.");
        return Ok(());
    }
    println!("Start the nodes now. Waiting for the workers to load it...");
    let outcome = |state: &ControlState| match state.halt_in_force() {
        _ if has_loaded(state) => Some(Ok(())),
        // An earlier attempt may have left a halt, which lasts until the nodes are started again.
        Some(halt) if state.epoch_number() > earlier_epoch => Some(Err(halt.reason.clone())),
        _ => None,
    };
    if let Err(reason) = control.until(outcome).await? {
        bail!(
            "the cluster has halted: {reason}. If its nodes have another store than this command had, \
             stop them, and run this again with theirs"
        );
    }
    println!("Restored cluster {cluster} to position {}.", backup.manifest.cutoff);
    Ok(())
}

/// An old gateway goes on acknowledging writes into the old logs for as long as an old coordinator keeps those. Before a
/// restore has begun on unused logs, no coordinator can be the new cluster's.
async fn ensure_old_cluster_is_stopped(control: &Control, settings: &Settings) -> Result<()> {
    if control.read(|state| state.restoration().is_some()) {
        return Ok(());
    }
    // One of another release, name or authority would refuse any request, so it is enough that it listens.
    let probes = settings.cluster.coordinators.iter().flatten().map(|it| it.0.to_string()).map(|address| async move {
        matches!(timeout(ANSWER_LIMIT, TcpStream::connect(&address)).await, Ok(Ok(_))).then_some(address)
    });
    let running = join_all(probes).await.into_iter().flatten().join(", ");
    ensure!(
        running.is_empty(),
        "coordinators still listen at {running}, so their gateways may acknowledge writes that the restored cluster \
         would lack. Stop every old node, and run this again"
    );
    Ok(())
}
