//! The settings that give a cluster's data its meaning, and so hold until others are given.

use std::fs;
use std::io::ErrorKind;
use std::time::SystemTime;

use anyhow::{Context, Result};
use tidewater_cluster::control::Control;
use tidewater_model::Time;
use tidewater_settings::{Settings, Written};

use super::folder::Folder;

const REGION_FILE: &str = "data/region";

/// Fills in the window that the cluster has and the region that it was last given, or notes a new region.
pub fn fill_in(settings: &mut Settings, folder: &Folder, control: &Control) -> Result<()> {
    // A cluster that has just been restored or rebuilt has had no epoch yet.
    let restored = control.read(|state| state.restoration()?.window);
    if let Some(seconds) = control.read(|state| state.cluster_settings()?.window).or(restored) {
        settings.engine.window.get_or_insert(Written::of(format!("{seconds}s"))?);
    }
    if let Some(region) = &settings.gateway.region {
        return folder.replace_durably(REGION_FILE, region.to_string());
    }
    let path = folder.join(REGION_FILE);
    let cannot = || format!("cannot read {}; give --region again", path.display());
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        text => settings.gateway.region = Some(Written::of(text.with_context(cannot)?.trim()).with_context(cannot)?),
    }
    Ok(())
}

/// A service may be started with the same `--until` for ever, so one that is out of date is no error.
pub fn explain_until(settings: &Settings, control: &Control) {
    if let Some((given, logged)) = settings.engine.until.as_ref().zip(control.read(|state| state.window_end()))
        && given.0.to_string() != logged.until.to_string()
    {
        let present = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs() as Time);
        let way =
            logged.advanced(given.0, present).map(|_| format!(". To move that, run `tidewater advance {}`", given.0));
        let (end, way) = (logged.until, way.unwrap_or_default());
        tracing::warn!("--until is only for a new cluster, and this one's window ends at `{end}`{way}");
    }
}
