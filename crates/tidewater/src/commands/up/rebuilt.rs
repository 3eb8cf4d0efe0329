//! A local cluster whose logs have been rebuilt. The new logs lie beside the old ones, under a number.
//!
//! `tidewater rebuild` makes the backup, and the next `up` restores it.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_backup::archive::{Archive, Backup, INHERITANCE};
use tidewater_backup::restore::{ensure_unused, inherit, restore};
use tidewater_cluster::control::Control;
use tidewater_protocol::control::{Held, Inheritance};
use tidewater_settings::{Security, Settings, Written};
use tidewater_storage::{LogLabel, LogSpec, StoreSpec};

use super::folder::Folder;
use super::nodes::{COORDINATORS, coordinator_dir};
use super::{SETTINGS_FILE, STORE_FOLDER};
use crate::commands::rebuild::{OldSeats, back_up};

const NOTE_FILE: &str = "data/rebuilds.toml";
/// What the old control log said, where an earlier release has prepared the rebuild.
const HELD_FILE: &str = "data/rebuilt-from";

/// What the folder says of its rebuilds.
#[derive(Default, Serialize, Deserialize)]
pub struct Rebuilds {
    count: u32,
    /// The backup that the newest logs have yet to be given. A path is relative to the folder if it lies in it.
    pending: Option<Written<StoreSpec>>,
    /// The logs that it was made from. A rebuild that is repeated meanwhile reads the same.
    source: Option<Written<LogSpec>>,
    /// Whether no `up` has opened the newest logs, so that they are sure to be empty.
    #[serde(default)]
    is_untouched: bool,
    /// The digest of the backup that `up --restore` first started the folder from.
    restored_from: Option<String>,
}

/// Has the next start of the cluster in `dir` go on with new logs.
pub async fn prepare(dir: &Path, accepts_loss: bool) -> Result<()> {
    ensure!(dir.join(SETTINGS_FILE).exists(), "`tidewater up` has never run in {}", dir.display());
    let (folder, _lock) = Folder::claim(dir).await?;
    let mut rebuilds = Rebuilds::read(&folder)?;
    let mut settings = Settings::default().over_file(Some(&folder.join(SETTINGS_FILE)))?;
    settings.cluster.store = moved_store(&settings, &folder)?.or(settings.cluster.store.take());
    let source = rebuilds.source.take().filter(|_| rebuilds.is_pending()).or(settings.cluster.log.take());
    let label =
        if let Some(LogSpec::Replicated(label)) = source.as_deref() { label.clone() } else { LogLabel::default() };
    // The other paths may be out of date too, and neither the old logs nor the network is needed.
    (settings.cluster.log, settings.security) = (None, Security::default());

    let count = settings.cluster.coordinators.as_ref().map_or(COORDINATORS, Vec::len);
    let folders = (0..count).map(|number| label.folder_in(&coordinator_dir(&folder, number))).collect();
    let old = OldSeats { folders, may_be_copies: false };
    let (place, backup, held) = back_up(&settings, old, accepts_loss, async |_| Ok(())).await?;
    if rebuilds.count == 0 {
        rebuilds.restored_from = held.restored_from.map(|digest| digest.to_string());
    }
    let pending = match &*place {
        StoreSpec::Folder(path) => Written::of(within(&folder, &std::path::absolute(path)?).display())?,
        StoreSpec::S3 { .. } => place.clone(),
    };
    let count = rebuilds.count + u32::from(!rebuilds.is_untouched);
    Rebuilds { count, pending: Some(pending), source, is_untouched: true, ..rebuilds }.write(&folder)?;
    println!("The updates to position {} are in {place}.", backup.manifest.cutoff);
    println!("Run `tidewater up` as before, which goes on from there with new logs. Then restart the clients.");
    Ok(())
}

/// Where the store is now, if it was in the folder when `up` wrote these settings. The folder may have been moved or copied.
fn moved_store(written: &Settings, folder: &Folder) -> Result<Option<Written<StoreSpec>>> {
    let Some(StoreSpec::Folder(store)) = written.cluster.store.as_deref() else { return Ok(None) };
    let in_data = match written.cluster.log.as_deref() {
        Some(LogSpec::Folder(log)) => Some(log),
        _ => Some(store).filter(|store| store.ends_with(STORE_FOLDER)),
    };
    let old_folder = in_data.and_then(|path| path.ancestors().nth(2));
    let moved = old_folder.and_then(|old| store.strip_prefix(old).ok()).map(|rest| folder.join(rest));
    moved.filter(|path| path.is_dir()).map(|path| Written::of(path.display())).transpose()
}

fn within<'a>(folder: &Folder, path: &'a Path) -> &'a Path {
    path.strip_prefix(folder.path()).unwrap_or(path)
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
        let suffix = self.suffix();
        match &*log {
            _ if self.count == 0 => Ok(log),
            LogSpec::Folder(folder) => Written::of(format!("{}{suffix}", folder.display())),
            LogSpec::Replicated(label) => {
                Written::of(format!("replicated://{}", format!("{}{suffix}", label.as_str()).trim_start_matches('-')))
            }
            LogSpec::Kafka(_) => Ok(log),
        }
    }

    /// What follows the first logs' name in that of the newest.
    pub fn suffix(&self) -> String {
        if self.count == 0 { String::new() } else { format!("-rebuilt-{}", self.count) }
    }

    /// Whether the newest logs have yet to be given their backup.
    pub fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    /// To be called before the logs are opened. Returns the backup that `--restore` has `given`, unless a rebuild that is
    /// pending has gone on from it.
    pub fn begin(&mut self, folder: &Folder, given: Option<Backup>) -> Result<Option<Backup>> {
        if self.pending.is_none() {
            return Ok(given);
        }
        if let Some(backup) = given {
            ensure!(
                self.restored_from == Some(backup.digest.to_string()),
                "this cluster has been used and rebuilt, and a restore never replaces data; leave --restore out, or give \
                 a new --dir"
            );
            tracing::warn!("passing over --restore: this cluster has gone on from that backup, and has been rebuilt");
        }
        self.is_untouched = false;
        self.write(folder).map(|()| None)
    }

    /// Restores the backup that is waiting, if one is. That is done only once, so logs that are lost later are missed.
    pub async fn finish(mut self, folder: &Folder, control: &Control) -> Result<()> {
        let Some(mut place) = self.pending.take() else { return Ok(()) };
        if let StoreSpec::Folder(path) = &*place {
            place = Written::of(folder.join(path).display())?;
        }
        let backup = Archive::open(place.clone())?.read().await?;
        ensure_unused(control, &backup).await.context("run `tidewater rebuild` again, which takes other logs")?;
        if !backup.manifest.objects.contains_key(INHERITANCE) {
            let held = fs::read(folder.join(HELD_FILE)).with_context(|| format!("cannot read {HELD_FILE}"))?;
            inherit(control, &Inheritance::of_held(Held::decode(&held)?)).await?;
        }
        let cluster = restore(control, &backup, None).await?;
        tracing::info!(
            "rebuilt the logs to position {}, as cluster {cluster}; the old logs and {place} are no longer used",
            backup.manifest.cutoff
        );
        self.write(folder)
    }

    fn write(&self, folder: &Folder) -> Result<()> {
        folder.replace_durably(NOTE_FILE, toml::to_string(self)?)
    }
}
