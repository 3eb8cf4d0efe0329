//! A folder in which an earlier release kept its logs gets seats beside them, at the first start of a coordinator.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tidewater_command::fatal::fatal;
use tidewater_settings::Settings;
use tidewater_storage::{LogLabel, LogSpec};

use super::draft::Step;
use super::{Conversion, Target, Witnesses, old_host};
use crate::seat::folder::{seat_dirs, try_lock};

const LOGS: [&str; 2] = ["updates", "control"];
/// The old logs are here until all seats have them. No seat runs meanwhile.
const ASIDE: &str = "converting";
/// And here afterwards.
const KEPT: &str = "before-seats";
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns once the folder has no logs that its seats lack. `witness` is the `dir` of one of the old coordinators.
pub async fn convert_folder(
    settings: &Settings,
    folder: &Path,
    witness: Option<&Path>,
    accepts_loss: bool,
) -> Result<()> {
    let _lock = loop {
        match try_lock(folder, "conversion.lock")? {
            Some(lock) => break lock,
            None => tokio::time::sleep(LOCK_POLL_INTERVAL).await,
        }
    };
    let aside = folder.join(ASIDE);
    if !aside.exists() && !LOGS.iter().any(|name| folder.join(name).is_dir()) {
        return Ok(());
    }
    let converting = async {
        let has_seats =
            !aside.exists() && (seat_dirs(folder).iter().any(|dir| dir.exists()) || folder.join(KEPT).exists());
        ensure!(
            !has_seats,
            "it has had voters, and has an earlier release's logs again. Take away whichever are out of date"
        );
        set_aside(folder)?;
        if let Err(error) = copy(settings, folder, witness, accepts_loss).await {
            put_back(folder)?;
            return Err(error);
        }
        fs::rename(&aside, folder.join(KEPT))?;
        Ok(File::open(folder)?.sync_all()?)
    };
    converting.await.with_context(|| format!("cannot convert the logs in {}", folder.display())).map_err(fatal)
}

async fn copy(settings: &Settings, folder: &Path, witness: Option<&Path>, accepts_loss: bool) -> Result<()> {
    let (label, dirs) = (LogLabel::default(), seat_dirs(folder));
    let mut notes = Vec::new();
    if let Some(dir) = witness.filter(|dir| dir.exists()) {
        notes.push(Target::folder(dir, &label).await?.take(0, Step::ShowAnchors).await?);
    }
    let old = old_host(settings, &LogSpec::Folder(folder.join(ASIDE)))?;
    let seats = try_join_all(dirs.iter().map(|dir| Target::folder(dir, &label))).await?;
    let witnesses = Witnesses::Some(notes);
    Conversion { old: &old, name: None, witnesses, seats: &seats, label: &label, accepts_loss }.run().await.map(drop)
}

/// A file takes each log's place, so that a node of the earlier release, running or started later, can write nothing more.
fn set_aside(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder.join(ASIDE))?;
    for name in LOGS {
        let place = folder.join(name);
        if place.is_dir() {
            fs::rename(&place, folder.join(ASIDE).join(name))?;
        }
        fs::write(place, "A later release keeps this log in the voters beside this file.\n")?;
    }
    [&folder.join(ASIDE), folder].into_iter().try_for_each(|folder| File::open(folder)?.sync_all())
}

/// Leaves the folder as the earlier release had it. No seat has run, so none has anything of its own.
fn put_back(folder: &Path) -> io::Result<()> {
    seat_dirs(folder).iter().filter(|dir| dir.exists()).try_for_each(fs::remove_dir_all)?;
    for name in LOGS {
        let (place, aside) = (folder.join(name), folder.join(ASIDE).join(name));
        fs::remove_file(&place)?;
        if aside.exists() {
            fs::rename(aside, place)?;
        }
    }
    fs::remove_dir(folder.join(ASIDE))
}
