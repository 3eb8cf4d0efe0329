//! A folder in which an earlier release kept its logs gets seats beside them, once most of its coordinators have started.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use tidewater_command::fatal::fatal;
use tidewater_model::hash::checksum;
use tidewater_settings::Settings;
use tidewater_storage::{LogLabel, LogSpec};

use super::anchors::TooFewWitnesses;
use super::draft::Step;
use super::{Conversion, Target, Witnesses, old_host};
use crate::seat::folder::{seat_dirs, try_lock};

const LOGS: [&str; 2] = ["updates", "control"];
/// The old logs are here until all seats have them. No seat runs meanwhile.
const ASIDE: &str = "converting";
/// And here afterwards.
const KEPT: &str = "before-seats";
/// Where the old coordinators show how far the logs had come.
const NOTES: &str = "witnesses";
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns once the folder has no logs that its seats lack. `witness` is an old coordinator's address and `dir`.
///
/// Any one of those may have missed the last writes. So each shows its note in the folder, and waits until most have.
pub async fn convert_folder(
    settings: &Settings,
    folder: &Path,
    witness: Option<(&str, &Path)>,
    accepts_loss: bool,
) -> Result<()> {
    let converting = async {
        let (mut own_note, mut tried_with) = (None, None);
        loop {
            if let Some(_lock) = try_lock(folder, "conversion.lock")? {
                if !folder.join(ASIDE).exists() && !LOGS.iter().any(|name| folder.join(name).is_dir()) {
                    return Ok(());
                }
                if let (Some((address, dir)), None) = (witness, &own_note) {
                    own_note = Some(show_note(folder, address, dir).await?);
                }
                let notes = shown_notes(folder)?;
                let shown = notes.len();
                if tried_with.replace(shown) != Some(shown) {
                    let Err(error) = convert(settings, folder, notes, accepts_loss).await else { return Ok(()) };
                    match error.downcast_ref::<TooFewWitnesses>() {
                        Some(few) if witness.is_some() && shown < few.listed => tracing::warn!(
                            "waiting for more coordinators before the logs are converted: {few}. Start the others with \
                             their old `dir`s, or if those are gone, give --accept-loss"
                        ),
                        _ => return Err(error),
                    }
                }
            }
            tokio::time::sleep(LOCK_POLL_INTERVAL).await;
        }
    };
    converting.await.with_context(|| format!("cannot convert the logs in {}", folder.display())).map_err(fatal)
}

/// The note counts for as long as the file that is returned stays open. The earlier release may run again after that.
async fn show_note(folder: &Path, address: &str, dir: &Path) -> Result<File> {
    let note = if dir.exists() {
        Target::folder(dir, &LogLabel::default()).await?.take(0, Step::ShowAnchors).await?
    } else {
        Bytes::new()
    };
    // In containers, every coordinator's own `dir` may have the same path.
    let name = format!("{:016x}", checksum(0, address.as_bytes()));
    let file = try_lock(&folder.join(NOTES), &name)?;
    let mut file = file.with_context(|| format!("another coordinator has the address {address}"))?;
    file.set_len(0).and_then(|()| file.write_all(&note))?;
    Ok(file)
}

/// Those of the coordinators that are running.
fn shown_notes(folder: &Path) -> Result<Vec<Bytes>> {
    let (place, mut notes) = (folder.join(NOTES), Vec::new());
    fs::create_dir_all(&place)?;
    for entry in fs::read_dir(&place)? {
        let entry = entry?;
        if try_lock(&place, &entry.file_name().to_string_lossy())?.is_none() {
            notes.push(fs::read(entry.path())?.into());
        }
    }
    Ok(notes)
}

async fn convert(settings: &Settings, folder: &Path, notes: Vec<Bytes>, accepts_loss: bool) -> Result<()> {
    let aside = folder.join(ASIDE);
    let has_seats = !aside.exists() && (seat_dirs(folder).iter().any(|dir| dir.exists()) || folder.join(KEPT).exists());
    ensure!(
        !has_seats,
        "it has had voters, and has an earlier release's logs again. Take away whichever are out of date"
    );
    set_aside(folder)?;
    if let Err(error) = copy(settings, folder, notes, accepts_loss).await {
        put_back(folder)?;
        return Err(error);
    }
    fs::remove_dir_all(folder.join(NOTES))?;
    fs::rename(&aside, folder.join(KEPT))?;
    Ok(File::open(folder)?.sync_all()?)
}

async fn copy(settings: &Settings, folder: &Path, notes: Vec<Bytes>, accepts_loss: bool) -> Result<()> {
    let (label, dirs) = (LogLabel::default(), seat_dirs(folder));
    let old = old_host(settings, &LogSpec::Folder(folder.join(ASIDE)))?;
    let seats = try_join_all(dirs.iter().map(|dir| Target::folder(dir, &label))).await?;
    let witnesses = Witnesses::Shown(notes);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn coordinators_whose_dirs_have_one_path_each_show_a_note() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, mut shown) = (folder.path().join("own"), Vec::new());
        for address in ["ash:7402", "birch:7402"] {
            shown.push(show_note(folder.path(), address, &dir).await.unwrap());
        }
        assert_eq!(shown_notes(folder.path()).unwrap().len(), shown.len());
    }
}
