//! `tidewater restore`: a backup's records into a new cluster's log, each at the position that it had.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tidewater_engine::Control;
use tidewater_host::Host;
use tidewater_model::export::LogEntry;
use tidewater_model::{Record, Time};

use super::backup::file::{Backup, Heading};
use crate::node;
use crate::settings::{self, Settings};

const START_LIMIT: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// What `tidewater backup` wrote
    file: PathBuf,
    #[command(flatten)]
    common: settings::CommonFlags,
}

pub async fn run(Arguments { file, common }: Arguments) -> Result<()> {
    let Heading { window, cutoff } = Backup::check(&file).with_context(|| format!("cannot use {}", file.display()))?;
    let host = node::host(&common.resolve(Settings::default())?, None)?;
    let wanted = window.map_or("no --window".into(), |seconds| format!("--window {seconds}s"));
    let found = tokio::time::timeout(START_LIMIT, window_of(&host)).await.context("start the new cluster first")??;
    ensure!(found == window, "this backup needs a new cluster with {wanted}");

    // A restore that was interrupted has left the start of the backup, and any other cluster something else.
    let (present, mut reader) = (host.updates.end().await?, host.updates.read_after(0));
    let mut backup = Backup::open(&file)?.1;
    for position in 1..=cutoff {
        let LogEntry { record, bytes, object } = backup.next()?;
        if let Record::Omitted(omission) = &record {
            println!("Position {position} was left out of this backup: {}.", omission.reason);
        }
        if position <= present {
            ensure!(reader.next().await?.payload == bytes, "this cluster holds other updates; restore to a new one");
            continue;
        }
        let interrupted = "the restore stopped part way; run it again";
        if let (Record::Bulk(chunk), Some(object)) = (record, object) {
            host.store.put(&chunk.key(), object).await.context(interrupted)?;
        }
        let appended = host.updates.append(bytes).await.context(interrupted)?;
        ensure!(appended == position, "something else is writing to this cluster; stop it, and restore to a new one");
    }
    println!("Restored {} records. Reads with min_cutoff={cutoff} show them.", HumanCount(cutoff));
    Ok(())
}

async fn window_of(host: &Host) -> Result<Option<Time>> {
    let control = Control::connect(host).await?;
    Ok(control.until(|state| state.newest_epoch().map(|epoch| epoch.settings.window)).await?)
}
