//! All the seats of a log, in one process: `up` before it has coordinators, or the host of a folder.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::{select_all, try_join_all};
use itertools::Itertools;
use tidewater_host::{Address, Host, LogName};
use tidewater_quorum::{Standing, Status};
use tidewater_settings::Settings;
use tokio::time::{Instant, sleep};

use super::{BlankStore, Seat, SeatThreads};

/// How long seats that seem unable to elect a leader are given to do so all the same.
const OBSTACLE_PATIENCE: Duration = Duration::from_secs(15);
const STATUS_INTERVAL: Duration = Duration::from_millis(5);

/// Where one seat is kept, and listens.
pub struct Placing<'a> {
    /// Laid out as a coordinator's `dir`.
    pub dir: PathBuf,
    /// With port 0, the system chooses.
    pub listen: SocketAddr,
    /// What others call that, if not the same.
    pub advertise: Option<&'a str>,
}

impl Placing<'_> {
    /// Takes the seat that has this `number`, and serves its port.
    pub(super) async fn take(&self, settings: &Settings, number: usize) -> Result<(Seat, Address)> {
        let threads = SeatThreads::start()?;
        let (server, address) = threads.listen(settings, self.listen, self.advertise)?;
        let seat = Seat::take_beside(BlankStore::PassOver, threads, settings, number, &self.dir).await?;
        seat.serve(server, None);
        Ok((seat, address))
    }
}

/// Every seat, in this process.
pub struct OwnSeats {
    seats: Vec<Seat>,
    addresses: Vec<Address>,
    dirs: Vec<PathBuf>,
}

impl OwnSeats {
    /// Takes the seats of these settings, which have a placing each.
    pub async fn take(settings: &Settings, placings: &[Placing<'_>], accepts_loss: bool) -> Result<Self> {
        let take = async |(number, placing): (usize, &Placing<'_>)| {
            let (seat, address) = placing.take(settings, number).await?;
            if accepts_loss {
                seat.vouch();
            }
            anyhow::Ok((seat, address))
        };
        let (seats, addresses) = try_join_all(placings.iter().enumerate().map(take)).await?.into_iter().unzip();
        Ok(Self { seats, addresses, dirs: placings.iter().map(|it| it.dir.clone()).collect() })
    }

    /// In their order.
    pub fn all(&self) -> &[Seat] {
        &self.seats
    }

    pub(super) fn into_seats(self) -> Vec<Seat> {
        self.seats
    }

    /// Where each is reached.
    pub fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    /// Fails if they cannot elect leaders, since no other seat will come to help them.
    pub async fn await_leaders(&self, host: &Host) -> Result<()> {
        let founding = select_all(self.seats.iter().map(|seat| Box::pin(seat.found_if_new(host))));
        tokio::select! {
            outcome = self.watch_elections() => outcome,
            (never, ..) = founding => match never {},
        }
    }

    async fn watch_elections(&self) -> Result<()> {
        let mut hopeful_at = Instant::now();
        loop {
            let logs = LogName::BOTH.map(|log| Vec::from_iter(self.seats.iter().map(|seat| seat.voter().status(log))));
            let leaderless = Vec::from_iter(logs.iter().filter(|seats| !seats.iter().any(|it| it.is_in_office)));
            if leaderless.is_empty() {
                return Ok(());
            }
            // Nothing can be lost by a new log then. If the store has been used, the coordinators say what is to be done.
            // The update log is founded first, so a start that was cut short may have left its first markers.
            let last_max = |log| if log == LogName::Updates { self.seats.len() as u64 + 1 } else { 0 };
            let is_blank = LogName::BOTH
                .into_iter()
                .zip(&logs)
                .all(|(log, seats)| seats.iter().all(|it| !it.peers.is_empty() && it.last <= last_max(log)));
            if is_blank {
                self.seats.iter().for_each(|seat| seat.voter().allow_founding());
            }
            // No other seat can bring a newer log.
            let has_gone_back = |it: &Status| it.awaits_newer_log && it.standing == Standing::InDoubt;
            if let Some(seats) = leaderless.iter().find(|seats| seats.iter().all(has_gone_back)) {
                bail!("the log cannot start: {}", self.obstacle(seats).unwrap_or_default());
            }
            match leaderless.into_iter().find_map(|seats| self.obstacle(seats)).filter(|_| !is_blank) {
                Some(obstacle) => ensure!(hopeful_at.elapsed() < OBSTACLE_PATIENCE, "the log cannot start: {obstacle}"),
                None => hopeful_at = Instant::now(),
            }
            sleep(STATUS_INTERVAL).await;
        }
    }

    /// Returns once another process can take them.
    pub async fn leave(self) -> Result<()> {
        try_join_all(self.seats.into_iter().map(Seat::stop)).await.map(drop)
    }

    /// What may keep these seats from ever electing a leader. A busy machine or a long log is no such thing.
    fn obstacle(&self, seats: &[Status]) -> Option<String> {
        let dir = |status: &Status| self.dirs[status.seat].display();
        let lost = Vec::from_iter(seats.iter().filter(|it| it.standing.is_blank()).map(dir));
        let is_lasting = |problem: &&String| !problem.contains("is reading its disk");
        let failing = seats.iter().find_map(|it| Some((dir(it), it.problem.as_ref().filter(is_lasting)?)));
        match failing {
            _ if lost.len() > seats.len() / 2 => Some(format!(
                "{} have lost it, and the others may lack acknowledged writes. Put them back, or start with --accept-loss",
                lost.iter().join(" and ")
            )),
            Some((dir, problem)) => Some(format!("the voter in {dir} says that {problem}")),
            None => None,
        }
    }
}
