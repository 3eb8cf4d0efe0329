//! Giving a local cluster a replicated log, whatever it had.
//!
//! The folder's notes name the new seats only once all of them have the whole log. So after a crash at any point the next
//! start has either the old logs, which it converts again, or the new ones.

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use tidewater_settings::{SEATS_FOR_THREE_COPIES, Settings, Written};
use tidewater_storage::LogSpec;
use tokio::task::spawn_blocking;

use super::SETTINGS_FILE;
use super::folder::Folder;
use super::log::{LogChoice, Surroundings, await_ready};
use super::nodes::{Addresses, COORDINATORS, coordinator_dir};
use super::seats::{OwnSeats, Seating};
use crate::commands::convert::{Target, convert};
use crate::node;

/// The logs that a folder has.
pub enum Present {
    None,
    Seats(Seating),
    Other(LogChoice),
}

impl Present {
    pub fn in_folder(folder: &Folder) -> Result<Self> {
        Ok(match &*folder.log_kind() {
            "" if !folder.join("data/log").exists() => Self::None,
            "" | "local" => Self::Other(LogChoice::Local),
            "kafka" => Self::Other(LogChoice::Kafka),
            "kafka://..." => Self::Other(LogChoice::External(last_log(folder)?)),
            "replicated" => Self::Seats(Seating::read(folder)?.context("data/seats.toml is missing; put it back")?),
            other => {
                bail!("the cluster in {} has a log that this release does not know: {other}", folder.path().display())
            }
        })
    }

    /// How many seats keep as many copies as there are now.
    pub fn seats_wanted(&self) -> usize {
        match self {
            Self::None | Self::Other(LogChoice::Local) => COORDINATORS,
            Self::Seats(seating) => seating.count,
            Self::Other(_) => SEATS_FOR_THREE_COPIES,
        }
    }
}

/// Makes sure that the folder has a seat for each of the coordinators in `settings`, and returns their log.
pub async fn provide_seats(around: &Surroundings<'_>, settings: &Settings) -> Result<Written<LogSpec>> {
    let (Surroundings { folder, rebuilds, .. }, count) = (around, settings.cluster.seats()?.len());
    let present = Present::in_folder(folder)?;
    let seating = match present {
        Present::Seats(seating) if seating.count == count => return rebuilds.current(seating.log()?),
        Present::Seats(seating) => Seating { count, changes: seating.changes + 1 },
        _ => Seating { count, changes: 0 },
    };
    let log = rebuilds.current(seating.log()?)?;
    // All that counts of logs which are being rebuilt is in a backup.
    if rebuilds.pending_number().is_none() {
        copy(around, present, settings.clone(), &log).await.context("cannot convert this cluster's logs")?;
    }
    seating.write(folder)?;
    folder.note_log_kind("replicated")?;
    Ok(log)
}

async fn copy(around: &Surroundings<'_>, present: Present, mut settings: Settings, log: &LogSpec) -> Result<()> {
    let (&Surroundings { folder, port, rebuilds, accepts_loss, .. }, mut kafka) = (around, None);
    let (LogSpec::Replicated(label), count) = (log, settings.cluster.seats()?.len()) else { bail!("it has no seats") };
    let old_log = match present {
        Present::None => return Ok(()),
        Present::Seats(seating) => {
            settings.cluster.coordinators = Some(Addresses::from_port(port, seating.count).await?.listed()?);
            rebuilds.current(seating.log()?)?
        }
        // Its name has the number of any rebuild already.
        Present::Other(LogChoice::External(log)) => await_ready(log, false).await?,
        Present::Other(choice) => Box::pin(choice.provide(around, &settings, &mut kafka)).await?,
    };
    tracing::info!("converting the logs in {old_log} to {count} seats");
    settings.cluster.log = Some(old_log);
    let (old, old_seats) = (node::host(&settings, None)?, OwnSeats::take(folder, &settings, accepts_loss).await?);
    let control = old_seats.connect(&old).await?;
    let dirs = Vec::from_iter((0..count).map(|number| coordinator_dir(folder, number)));
    let targets = try_join_all(dirs.iter().map(|dir| Target::folder(dir, label))).await?;
    convert(&old, &control, &targets, label, accepts_loss).await?;
    tracing::info!("converted the logs. The old ones are kept, and once the cluster runs you may delete them");
    drop((control, old));
    old_seats.leave().await?;
    Ok(spawn_blocking(|| drop(kafka)).await?)
}

/// Where the logs were when `up` last ran. Only the settings that it wrote know that of somebody else's Kafka.
fn last_log(folder: &Folder) -> Result<Written<LogSpec>> {
    let last = Settings::default()
        .over_file(Some(&folder.join(SETTINGS_FILE)))
        .and_then(|it| it.cluster.log.context("no log"));
    last.context("cannot tell which Kafka this cluster has; start it once more with its --log kafka://...")
}
