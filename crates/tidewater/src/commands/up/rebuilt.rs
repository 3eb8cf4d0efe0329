//! A local cluster whose logs have been rebuilt. The new logs lie beside the old ones, under a number.
//!
//! `tidewater rebuild` makes the backup, and the next `up` restores it, since only that has the folder's Kafka running.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_cluster::control::Control;
use tidewater_protocol::control::Held;
use tidewater_storage::{LogSpec, StoreSpec};

use super::SETTINGS_FILE;
use super::folder::Folder;
use super::nodes::coordinator_dirs;
use crate::commands::backup::archive::Archive;
use crate::commands::rebuild::back_up;
use crate::commands::restore::{ensure_unused, restore};
use crate::settings::{Settings, Written};

const NOTE_FILE: &str = "data/rebuilds.toml";
/// What the old control log said, for the sake of the programs that it served.
const HELD_FILE: &str = "data/rebuilt-from";

/// What the folder says of its rebuilds.
#[derive(Default, Serialize, Deserialize)]
pub struct Rebuilds {
    count: u32,
    /// The backup that the newest logs have yet to be given.
    pending: Option<Written<StoreSpec>>,
}

/// Has the next start of the cluster in `dir` go on with new logs.
pub async fn prepare(dir: &Path, accepts_loss: bool) -> Result<()> {
    ensure!(dir.join(SETTINGS_FILE).exists(), "`tidewater up` has never run in {}", dir.display());
    let (folder, _lock) = Folder::claim(dir).await?;
    let rebuilds = Rebuilds::read(&folder)?;
    let settings = Settings::default().over_file(Some(&folder.join(SETTINGS_FILE)))?;
    let (place, backup, held) = back_up(&settings, &coordinator_dirs(&folder), accepts_loss).await?;
    folder.replace_durably(HELD_FILE, held.encode())?;
    let count = rebuilds.count + u32::from(rebuilds.pending.is_none());
    Rebuilds { count, pending: Some(place.clone()) }.write(&folder)?;
    println!("The updates to position {} are in {place}.", backup.manifest.cutoff);
    println!("Run `tidewater up` as before, which goes on from there with new logs. Then restart the clients.");
    Ok(())
}

impl Rebuilds {
    pub fn read(folder: &Folder) -> Result<Self> {
        let path = folder.join(NOTE_FILE);
        let read = || match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            text => anyhow::Ok(toml::from_str(&text?)?),
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Where the logs now are, if they were first at `log`.
    pub fn current(&self, log: Written<LogSpec>) -> Result<Written<LogSpec>> {
        let suffix = format!("-rebuilt-{}", self.count);
        match &*log {
            _ if self.count == 0 => Ok(log),
            LogSpec::Folder(folder) => Written::of(format!("{}{suffix}", folder.display())),
            LogSpec::Kafka(kafka) => {
                let login = log.to_string().split_once('?').map(|(_, query)| format!("?{query}"));
                Written::of(format!("{kafka}{suffix}{}", login.unwrap_or_default()))
            }
        }
    }

    /// Restores the backup that is waiting, if one is. That is done only once, so logs that are lost later are missed.
    pub async fn finish(self, folder: &Folder, control: &Control) -> Result<()> {
        let Some(place) = self.pending else { return Ok(()) };
        let backup = Archive::open(place.clone())?.read().await?;
        ensure_unused(control, &backup).await?;
        let held = fs::read(folder.join(HELD_FILE)).with_context(|| format!("cannot read {HELD_FILE}"))?;
        control.inherit(&Held::decode(&held)?).await?;
        let cluster = restore(control, &backup).await?;
        tracing::info!(
            "rebuilt the logs to position {}, as cluster {cluster}; the old logs and {place} are no longer used",
            backup.manifest.cutoff
        );
        Self { count: self.count, pending: None }.write(folder)
    }

    fn write(&self, folder: &Folder) -> Result<()> {
        folder.replace_durably(NOTE_FILE, toml::to_string(self)?)
    }
}
