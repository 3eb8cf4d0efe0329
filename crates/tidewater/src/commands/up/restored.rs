//! A local cluster that comes from a backup. It keeps the backup's settings, as the defaults of every later start.
//! The backup's programs and model are only for the first, since the cluster then knows what it serves.

use anyhow::Result;
use tidewater_backup::archive::{Backup, MODEL, SETTINGS};
use tidewater_backup::restore::{ensure_unused, restore, settings_to_reuse};
use tidewater_cluster::control::Control;
use tidewater_compute::Catalog;
use tidewater_settings::{Settings, Written};

use super::folder::Folder;

const SETTINGS_FILE: &str = "data/restored-settings.toml";
const MODEL_FILE: &str = "data/restored-model.json";

pub async fn restore_into(folder: &Folder, control: &Control, backup: &Backup, settings: &Settings) -> Result<()> {
    ensure_unused(control, backup).await?;
    for (name, file) in [(SETTINGS, SETTINGS_FILE), (MODEL, MODEL_FILE)] {
        folder.remove(file)?;
        if let Some(text) = backup.get_if_listed(name).await? {
            folder.replace_durably(file, if name == SETTINGS { settings_to_reuse(&text).into() } else { text })?;
        }
    }
    let past = settings.gateway.past.clone().map_or_else(|| Written::of(folder.past().display()), Ok)?;
    let cluster = restore(control, backup, Some(&past)).await?;
    tracing::info!("restored the backup to position {}, as cluster {cluster}", backup.manifest.cutoff);
    Ok(())
}

/// These settings, with the gaps filled from the backup's, if the cluster came from one.
pub fn over_restored(given: Settings, folder: &Folder, catalog: &Catalog, control: &Control) -> Result<Settings> {
    let (file, model) = (folder.join(SETTINGS_FILE), folder.join(MODEL_FILE));
    let programs = given.engine.programs.clone();
    let mut settings = given.over_file(file.exists().then_some(&*file))?;
    if control.read(|state| !state.served().programs.is_empty()) {
        settings.engine.programs = programs;
        return Ok(settings);
    }
    if settings.engine.model.is_some() && !model.exists() {
        // The backup's programs take no model, so one that is given brings its own, as in any other cluster.
        settings.engine.programs = programs;
    }
    if settings.engine.model.is_none() && model.exists() {
        settings.engine.model = Some(model);
        // The programs that were given may be ones that take no model.
        let without = tidewater_settings::Engine { model: None, ..settings.engine_with_ids()? };
        if without.programs(catalog)?.iter().all(|program| program.model.is_none()) {
            settings.engine.model = None;
        }
    }
    Ok(settings)
}
