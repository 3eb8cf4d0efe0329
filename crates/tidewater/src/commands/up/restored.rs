//! A local cluster that comes from a backup. It keeps the backup's settings, as the defaults of every later start.

use anyhow::Result;
use tidewater_backup::archive::{Backup, MODEL, SETTINGS};
use tidewater_backup::restore::{ensure_unused, inherit_served, restore, settings_to_reuse};
use tidewater_cluster::control::Control;
use tidewater_compute::Catalog;
use tidewater_settings::{Settings, Written};

use super::folder::Folder;

const SETTINGS_FILE: &str = "data/restored-settings.toml";

pub async fn restore_into(
    folder: &Folder,
    control: &Control,
    backup: &Backup,
    settings: &Settings,
    catalog: &Catalog,
) -> Result<()> {
    ensure_unused(control, backup).await?;
    // If the backup's programs take no model, one that is given brings its own, as in a new cluster.
    if settings.engine.model.is_none() || backup.manifest.objects.contains_key(MODEL) {
        inherit_served(control, backup, catalog).await?;
    }
    folder.replace_durably(SETTINGS_FILE, settings_to_reuse(&backup.get(SETTINGS).await?))?;
    let past = settings.gateway.past.clone().map_or_else(|| Written::of(folder.past().display()), Ok)?;
    let cluster = restore(control, backup, Some(&past)).await?;
    tracing::info!("restored the backup to position {}, as cluster {cluster}", backup.manifest.cutoff);
    Ok(())
}

/// These settings, with the gaps filled from the backup's, if the cluster came from one. It knows its programs by itself.
pub fn over_restored(given: Settings, folder: &Folder) -> Result<Settings> {
    let (file, programs) = (folder.join(SETTINGS_FILE), given.engine.programs.clone());
    let mut settings = given.over_file(file.exists().then_some(&*file))?;
    settings.engine.programs = programs;
    Ok(settings)
}
