//! The seats of a local cluster's replicated log: how many it has, and hosting them until its coordinators can.

use std::fs;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{select_all, try_join_all};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidewater_cluster::control::Control;
use tidewater_host::{Address, Host, LogName};
use tidewater_quorum::Status;
use tidewater_settings::{Settings, Written};
use tidewater_storage::LogSpec;
use tokio::time::{Instant, sleep};

use super::folder::Folder;
use super::nodes::coordinator_dir;
use crate::seat::{Seat, SeatThreads};

const NOTE_FILE: &str = "data/seats.toml";
/// How long seats that seem unable to elect a leader are given to do so all the same.
const OBSTACLE_PATIENCE: Duration = Duration::from_secs(15);
const STATUS_INTERVAL: Duration = Duration::from_millis(5);

/// What the folder says of its seats.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seating {
    pub count: usize,
    /// How often the count has changed. Each time the logs were converted, into folders beside the last.
    pub changes: u32,
}

impl Seating {
    pub fn read(folder: &Folder) -> Result<Option<Self>> {
        let path = folder.join(NOTE_FILE);
        let read = || match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => anyhow::Ok(Some(toml::from_str(&text?)?)),
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write(self, folder: &Folder) -> Result<()> {
        folder.replace_durably(NOTE_FILE, toml::to_string(&self)?)
    }

    /// Their logs, before any rebuild.
    pub fn log(self) -> Result<Written<LogSpec>> {
        match self.changes {
            0 => Written::of("replicated"),
            changes => Written::of(format!("replicated://resized-{changes}")),
        }
    }
}

/// Every seat, in this process. `up` needs the log to settle the settings that the coordinators are then started with.
pub struct OwnSeats(Vec<Seat>);

impl OwnSeats {
    /// Takes the seats of these settings, which are none unless their log is replicated.
    pub async fn take(folder: &Folder, settings: &Settings, accepts_loss: bool) -> Result<Self> {
        let Some(LogSpec::Replicated(label)) = settings.cluster.log.as_deref() else { return Ok(Self(Vec::new())) };
        let addresses = settings.cluster.seats()?;
        let take = async |(number, address): (usize, &Address)| {
            let threads = SeatThreads::start()?;
            let (server, address) = threads.listen(settings, address.parse()?, None)?;
            let seat = Seat::take(threads, settings, label, (&address, &coordinator_dir(folder, number))).await?;
            seat.serve(server, None);
            if accepts_loss {
                seat.vouch();
            }
            anyhow::Ok(seat)
        };
        Ok(Self(try_join_all(addresses.iter().enumerate().map(take)).await?))
    }

    /// [`Control::connect`], which fails if these seats cannot elect leaders. No other will come to help them.
    pub async fn connect(&self, host: &Host) -> Result<Control> {
        if !self.0.is_empty() {
            let founding = select_all(self.0.iter().map(|seat| Box::pin(seat.found_if_new(host))));
            tokio::select! {
                outcome = self.await_leaders() => outcome?,
                (never, ..) = founding => match never {},
            }
        }
        Ok(Control::connect(host).await?)
    }

    async fn await_leaders(&self) -> Result<()> {
        let mut hopeful_at = Instant::now();
        loop {
            let logs = LogName::BOTH.map(|log| Vec::from_iter(self.0.iter().map(|seat| seat.voter().status(log))));
            let leaderless = Vec::from_iter(logs.iter().filter(|seats| !seats.iter().any(|it| it.is_in_office)));
            if leaderless.is_empty() {
                return Ok(());
            }
            // Nothing can be lost by a new log then. If the store has been used, the coordinators say what is to be done.
            let is_blank = logs.iter().flatten().all(|it| !it.peers.is_empty() && it.last == 0);
            if is_blank {
                self.0.iter().for_each(|seat| seat.voter().allow_founding());
            }
            match leaderless.into_iter().find_map(|seats| obstacle(seats)).filter(|_| !is_blank) {
                Some(obstacle) => ensure!(hopeful_at.elapsed() < OBSTACLE_PATIENCE, "the log cannot start: {obstacle}"),
                None => hopeful_at = Instant::now(),
            }
            sleep(STATUS_INTERVAL).await;
        }
    }

    /// Returns once the coordinators can take them.
    pub async fn leave(self) -> Result<()> {
        try_join_all(self.0.into_iter().map(Seat::stop)).await.map(drop)
    }
}

/// What may keep these seats from ever electing a leader. A busy machine or a long log is no such thing.
fn obstacle(seats: &[Status]) -> Option<String> {
    let lost = Vec::from_iter(seats.iter().filter(|it| it.standing.is_blank()).map(|it| it.seat));
    let is_lasting = |problem: &&String| !problem.contains("is reading its disk");
    let failing = seats.iter().find_map(|it| Some((it.seat, it.problem.as_ref().filter(is_lasting)?)));
    match failing {
        _ if lost.len() > seats.len() / 2 => Some(format!(
            "the folders of coordinators {} have lost it, and the others may lack acknowledged writes. Put them back, or \
             give --accept-loss",
            lost.iter().join(", ")
        )),
        Some((seat, problem)) => Some(format!("coordinator-{seat} says that {problem}")),
        None => None,
    }
}
