//! Which coordinators hold the seats of a replicated log.

use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use tidewater_command::fatal::fatal;
use tidewater_host::Address;
use tidewater_storage::{LogLabel, LogSpec};

use crate::{Cluster, Settings, required};

/// With so many seats a write is acknowledged on three disks, and any two may be away.
pub const SEATS_FOR_THREE_COPIES: usize = 5;

/// Where the seats of a cluster's log are kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogPlace {
    /// One in each coordinator's `dir`.
    Coordinators(LogLabel),
    /// All in a folder that the nodes of one machine share.
    Folder(PathBuf),
}

impl Settings {
    /// Whether a gateway compresses what it appends to a replicated log. On one machine there is no link to spare, and
    /// the readers' CPU is the workers' own, so it is off there unless the disk is short. See journal/hosting-the-log.md.
    pub fn compresses_log(&self) -> bool {
        let is_spread = self.cluster.coordinators.iter().flatten().any(|it| !it.is_loopback());
        self.gateway.compress_log.unwrap_or(is_spread)
    }
}

impl Cluster {
    /// Fails if `log` still names Kafka.
    pub fn log_place(&self) -> Result<LogPlace> {
        match self.log.as_deref() {
            None => Ok(LogPlace::Coordinators(LogLabel::default())),
            Some(LogSpec::Replicated(label)) => Ok(LogPlace::Coordinators(label.clone())),
            Some(LogSpec::Folder(folder)) => Ok(LogPlace::Folder(folder.clone())),
            Some(LogSpec::Kafka(kafka)) => Err(fatal(anyhow!(
                "the coordinators now keep the log, and `log` still names {kafka}. Stop every node, take `log` out, list \
                 five coordinators, and move the records to them with `tidewater convert`; see docs/operating/upgrading.md"
            ))),
        }
    }

    /// The address of each seat. A seat's number is its coordinator's place in the list.
    pub fn seats(&self) -> Result<Vec<Address>> {
        let listed = required(&self.coordinators, "cluster", "coordinators")?;
        let seats = Vec::from_iter(listed.iter().map(|it| it.0.clone()));
        self.check(&seats).map(|()| seats).map_err(fatal)
    }

    /// The seat of the coordinator that others reach at `address`.
    pub fn seat_of(&self, address: &Address) -> Result<usize> {
        let seats = self.seats()?;
        seats.iter().position(|seat| seat == address).ok_or_else(|| {
            fatal(anyhow!(
                "this coordinator is at {address}, which is not one of {}; give --advertise as `coordinators` spells it",
                seats.join(", ")
            ))
        })
    }

    /// Whether the seats are only a way to keep a log on one machine, and nobody has asked for three copies.
    pub(crate) fn promises_one_disk(&self) -> bool {
        let listed = self.coordinators.as_deref().unwrap_or_default();
        (1..SEATS_FOR_THREE_COPIES).contains(&listed.len()) && listed.iter().all(|it| it.is_loopback())
    }

    fn check(&self, seats: &[Address]) -> Result<()> {
        let count = seats.len();
        ensure!(
            [1, 3, SEATS_FOR_THREE_COPIES].contains(&count),
            "the log needs five coordinators, or else three or one, and `coordinators` lists {count}"
        );
        let repeated = (1..count).find(|&seat| seats[..seat].contains(&seats[seat]));
        if let Some(seat) = repeated {
            return Err(anyhow!("`coordinators` lists {} twice", seats[seat]));
        }
        ensure!(
            count == SEATS_FOR_THREE_COPIES || self.promises_one_disk() || self.fewer_copies == Some(true),
            "with {count} listed under `coordinators`, a write would be acknowledged once it is on {} of their disks. \
             List five, which keep three copies, or set `fewer_copies = true` under [cluster]",
            count / 2 + 1
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use crate::Settings;

    fn seats(hosts: &str, more: &str) -> Result<usize, String> {
        let listed = Vec::from_iter(hosts.split(' ').map(|host| format!("{host}:7402")));
        let settings = Settings::parse(&format!("[cluster]\ncoordinators = {listed:?}\n{more}")).unwrap();
        settings.cluster.seats().map(|seats| seats.len()).map_err(|error| error.to_string())
    }

    #[test]
    fn several_machines_have_fewer_than_five_seats_only_if_that_is_asked_for() {
        assert_eq!(seats("a b c d e", ""), Ok(5));
        assert_eq!(seats("127.0.0.1 127.0.0.2 localhost", ""), Ok(3));
        assert_eq!(seats("a b c", "fewer_copies = true"), Ok(3));
        for hosts in ["a", "a b c", "127.0.0.1 127.0.0.2 c"] {
            assert!(seats(hosts, "").unwrap_err().contains("fewer_copies"), "{hosts}");
        }
    }

    #[test]
    fn an_even_number_and_a_repeated_address_are_refused() {
        assert!(seats("a b c d", "fewer_copies = true").unwrap_err().contains("lists 4"));
        assert!(seats("a b c d a", "").unwrap_err().contains("a:7402 twice"));
    }
}
