//! Giving a local cluster its voters, whatever log it had.
//!
//! The folder's notes name the new voters only once all of them have the whole log. So after a crash at any point the next
//! start has either the old logs, which it converts again, or the new ones.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewater_host::{Address, Host};
use tidewater_settings::{SEATS_FOR_THREE_COPIES, Settings, Written};
use tidewater_storage::kafka::StoppedTopic;
use tidewater_storage::{LogLabel, LogSpec};
use tokio::task::spawn_blocking;

use super::SETTINGS_FILE;
use super::folder::Folder;
use super::nodes::{Addresses, COORDINATORS, coordinator_dir};
use super::rebuilt::Rebuilds;
use tidewater_node as node;
use tidewater_node::convert::{Conversion, Target, Witnesses, old_host};
use tidewater_node::seat::{OwnSeats, Placing};

const NOTE_FILE: &str = "data/seats.toml";
/// An earlier release kept each record on three of five brokers, and did not start with fewer than this.
const BROKERS_MIN: usize = 3;

/// What the folder says of its voters.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seating {
    count: usize,
    /// How often the count has changed. Each time the logs were converted, into folders beside the last.
    changes: u32,
}

impl Seating {
    /// Their logs, before any rebuild.
    fn log(self) -> Result<Written<LogSpec>> {
        match self.changes {
            0 => Written::of("replicated"),
            changes => Written::of(format!("replicated://resized-{changes}")),
        }
    }
}

/// The logs that a folder has.
#[derive(Clone, Copy)]
pub enum Present {
    None,
    Seats(Seating),
    /// An earlier release's, as are the next two.
    Local,
    OwnKafka,
    OutsideKafka,
}

impl Present {
    pub fn in_folder(folder: &Folder) -> Result<Self> {
        let (note, place) = (folder.join(NOTE_FILE), folder.path().display());
        Ok(match &*folder.log_kind() {
            "" if !folder.join("data/log").exists() => Self::None,
            "" | "local" => Self::Local,
            "kafka" => Self::OwnKafka,
            "kafka://..." => Self::OutsideKafka,
            "replicated" => {
                let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(&note)?)?);
                Self::Seats(read().with_context(|| format!("cannot read {}; put it back", note.display()))?)
            }
            other => bail!("the cluster in {place} has a log that this release does not know: {other}"),
        })
    }

    /// How many voters keep as many copies as there are now.
    pub fn seats_wanted(self) -> usize {
        match self {
            Self::None | Self::Local => COORDINATORS,
            Self::Seats(seating) => seating.count,
            Self::OwnKafka | Self::OutsideKafka => SEATS_FOR_THREE_COPIES,
        }
    }
}

/// What a folder's voters are provided in.
pub struct Surroundings<'a> {
    pub folder: &'a Folder,
    /// The first gateway's.
    pub port: u16,
    pub accepts_loss: bool,
    pub rebuilds: &'a Rebuilds,
}

impl Surroundings<'_> {
    /// Makes sure that the folder has a voter for each of the coordinators in `settings`, and returns their log.
    pub async fn provide_seats(&self, present: Present, settings: &Settings) -> Result<Written<LogSpec>> {
        let count = settings.cluster.seats()?.len();
        let seating = match present {
            Present::Seats(seating) if seating.count == count => return self.rebuilds.current(seating.log()?),
            Present::Seats(seating) => Seating { count, changes: seating.changes + 1 },
            _ => Seating { count, changes: 0 },
        };
        let log = self.rebuilds.current(seating.log()?)?;
        // All that counts of logs which are being rebuilt is in a backup.
        if let (LogSpec::Replicated(label), false) = (&*log, self.rebuilds.is_pending()) {
            self.copy(present, settings, label).await.context("cannot convert this cluster's logs")?;
        }
        self.folder.replace_durably(NOTE_FILE, toml::to_string(&seating)?)?;
        self.folder.note_replicated_log().map(|()| log)
    }

    /// Hosts the voters of these settings, until the coordinators can.
    pub async fn take_seats(&self, settings: &Settings) -> Result<OwnSeats> {
        let placing = |(number, address): (usize, &Address)| {
            let listen: SocketAddr = address.parse()?;
            anyhow::Ok(Placing { dir: coordinator_dir(self.folder, number), listen, advertise: None })
        };
        let placings = settings.cluster.seats()?.iter().enumerate().map(placing).collect::<Result<Vec<_>>>()?;
        OwnSeats::take(settings, &placings, self.accepts_loss).await
    }

    async fn copy(&self, present: Present, settings: &Settings, label: &LogLabel) -> Result<()> {
        let &Self { folder, rebuilds, accepts_loss, .. } = self;
        let (mut old_seats, mut name, mut witnesses) = (None, None, Witnesses::InSeats);
        let old = match present {
            Present::None => return Ok(()),
            Present::Local => old_host(settings, &*rebuilds.current(Written::of(folder.join("data/log").display())?)?)?,
            Present::OwnKafka => self.stopped_kafka(settings).await?,
            Present::OutsideKafka => {
                // Only the settings that `up` last wrote know where that is. They have the number of any rebuild already.
                let last = Settings::default().over_file(Some(&folder.join(SETTINGS_FILE)));
                let last = last.context("cannot tell which Kafka it had; run the earlier release once more")?;
                name = Some(node::logged_name(&last));
                old_host(settings, last.cluster.log.as_deref().context("its last settings name no log")?)?
            }
            Present::Seats(seating) => {
                let mut settings = settings.clone();
                settings.cluster.coordinators = Some(Addresses::from_port(self.port, seating.count).await?.listed()?);
                settings.cluster.log = Some(rebuilds.current(seating.log()?)?);
                let host = node::host(&settings, None)?;
                old_seats.insert(self.take_seats(&settings).await?).await_leaders(&host).await?;
                witnesses = Witnesses::None;
                host
            }
        };
        let dirs = Vec::from_iter((0..settings.cluster.seats()?.len()).map(|number| coordinator_dir(folder, number)));
        tracing::info!("converting the logs to {} voters", dirs.len());
        let seats = try_join_all(dirs.iter().map(|dir| Target::folder(dir, label))).await?;
        Conversion { old: &old, name, witnesses, seats: &seats, label, accepts_loss }.run().await?;
        tracing::info!("converted the logs. The old ones are kept, and once the cluster runs you may delete them");
        drop(old);
        try_join_all(old_seats.map(OwnSeats::leave)).await.map(drop)
    }

    /// The logs on the disks of the folder's own brokers.
    async fn stopped_kafka(&self, settings: &Settings) -> Result<Host> {
        let (home, prefix) = (self.folder.join("kafka"), format!("tidewater{}", self.rebuilds.suffix()));
        let disks = broker_disks(&home).with_context(|| format!("cannot read {}", home.display()))?;
        // A Kafka that never came to start has nothing to lose.
        let has_run = self.folder.join(SETTINGS_FILE).exists();
        ensure!(
            disks.len() >= BROKERS_MIN || self.accepts_loss || !has_run,
            "only {} of the brokers in {} have their disks, and those may lack acknowledged writes. Put the others \
             back, or give --accept-loss",
            disks.len(),
            home.display()
        );
        let open = async |log: &str| -> Result<StoppedTopic> {
            let copies = disks.iter().map(|disk| disk.join(format!("{prefix}-{log}-0")));
            let copies = Vec::from_iter(copies.filter(|copy| copy.is_dir()));
            Ok(spawn_blocking(move || StoppedTopic::open(&copies)).await??)
        };
        let (updates, control) = (open("updates").await?, open("control").await?);
        node::host_on(settings, Arc::new(updates), Arc::new(control))
    }
}

/// The data of each broker's latest member. Earlier ones were replaced because their disks were bad.
fn broker_disks(home: &Path) -> io::Result<Vec<PathBuf>> {
    let numbered = |folder: &Path, prefix: &str| -> io::Result<Vec<(u32, PathBuf)>> {
        let entries = match fs::read_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<Result<Vec<_>, _>>()?,
        };
        let number = |entry: &fs::DirEntry| entry.file_name().to_str()?.strip_prefix(prefix)?.parse().ok();
        Ok(entries.iter().filter_map(|entry| Some((number(entry)?, entry.path()))).collect())
    };
    let mut disks = Vec::new();
    for (_, broker) in numbered(home, "broker-")? {
        disks.extend(numbered(&broker, "member-")?.into_iter().max().map(|(_, member)| member.join("data")));
    }
    disks.retain(|disk| disk.join("meta.properties").exists());
    Ok(disks)
}
