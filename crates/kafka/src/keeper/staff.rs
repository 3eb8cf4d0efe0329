//! The processes and disks of a local cluster. A process is started only on a disk that is as it was left.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::ledger::{Ledger, Seat, first_stamp, next_stamp};
use crate::{Error, Jars, Member, Node, Process, REPLICAS_SYNCED_MIN, Role, Voter, at};

const HOST: &str = "127.0.0.1";
/// A copy of a disk that is older than this is recognised as one.
const STAMP_INTERVAL: Duration = Duration::from_secs(1);
/// How long the members of a run that was just killed may take to let go of their ports.
const PORT_PATIENCE: Duration = Duration::from_secs(3);

/// Who should be running.
#[derive(Clone, Copy)]
pub(super) enum OnDuty {
    /// Stops everything, and then starts again with the controllers.
    Nobody,
    Controllers,
    ControllersAnd(i32),
    Everyone,
}

impl OnDuty {
    fn includes(self, seat: &Seat) -> bool {
        match (self, seat.role()) {
            (Self::Nobody, _) | (Self::Controllers, Role::Broker) => false,
            (Self::ControllersAnd(id), Role::Broker) => id == seat.id,
            (Self::Everyone, _) | (_, Role::Controller) => true,
        }
    }
}

pub(super) struct Staff {
    folder: PathBuf,
    jars: Jars,
    ledger: Ledger,
    /// One for each of the ledger's seats.
    processes: Vec<Option<Process>>,
    on_duty: OnDuty,
    stamped: Instant,
}

impl Staff {
    pub fn muster(folder: &Path, first_port: u16, jars: Jars) -> Result<Self, Error> {
        let folder = fs::create_dir_all(folder).and_then(|()| folder.canonicalize()).map_err(at(folder))?;
        let ledger = Ledger::load(&folder.join("ledger.json"), first_port)?;
        let processes = ledger.seats.iter().map(|_| None).collect();
        let mut staff = Self { folder, jars, ledger, processes, on_duty: OnDuty::Controllers, stamped: Instant::now() };
        for (index, seat) in staff.ledger.seats.iter().enumerate() {
            if !staff.ledger_path().exists() && staff.disk(seat).exists() {
                return Err(Error::Unsafe(format!("{} is missing", staff.ledger_path().display())));
            }
            await_free_port(&staff.node(index).address())?;
        }
        staff.inspect_disks()?;
        Ok(staff)
    }

    pub fn voters(&self) -> Vec<Voter> {
        let seats = self.ledger.seats.iter().zip(self.ledger.first_port..);
        let controllers = seats.filter(|(seat, _)| seat.role() == Role::Controller);
        controllers.map(|(seat, port)| Voter { id: seat.id, address: format!("{HOST}:{port}") }).collect()
    }

    pub fn nodes(&self, role: Role) -> Vec<Node> {
        (0..self.ledger.seats.len()).map(|index| self.node(index)).filter(|node| node.role() == role).collect()
    }

    pub fn members(&self) -> Vec<Member> {
        let member = |(seat, process): (&Seat, &Option<Process>)| {
            let pid = process.as_ref()?.pid();
            Some(Member { name: seat.name.clone(), role: seat.role(), id: seat.id, pid, dir: self.disk(seat) })
        };
        self.ledger.seats.iter().zip(&self.processes).filter_map(member).collect()
    }

    pub fn lost_brokers(&self) -> Vec<i32> {
        self.ledger.lost_brokers()
    }

    /// Those who are not on duty are dead when this returns. The others start with the next [`Staff::tend`].
    pub fn assign(&mut self, on_duty: OnDuty) {
        for (seat, process) in self.ledger.seats.iter().zip(&mut self.processes) {
            process.take_if(|_| !on_duty.includes(seat));
        }
        self.on_duty = if matches!(on_duty, OnDuty::Nobody) { OnDuty::Controllers } else { on_duty };
    }

    /// Starts whoever should be running and is not.
    pub fn tend(&mut self) -> Result<(), Error> {
        for (seat, slot) in self.ledger.seats.iter().zip(&mut self.processes) {
            if let Some(status) = slot.as_mut().and_then(|process| process.ended().ok()?) {
                let disk = self.folder.join(&seat.name);
                tracing::warn!("{} ended ({status}); restarting it (its logs are in {})", seat.name, disk.display());
                *slot = None;
            }
        }
        let any_due = (0..self.processes.len()).any(|index| self.is_due(index));
        if any_due || self.stamped.elapsed() >= STAMP_INTERVAL {
            self.inspect_disks()?;
            self.format_newcomers()?;
            for index in 0..self.processes.len() {
                if self.is_due(index) {
                    self.processes[index] = match self.node(index).start(&self.jars) {
                        // A disk that was lost since the inspection is left for the next.
                        Err(Error::Unsafe(_)) => None,
                        outcome => Some(outcome?),
                    };
                }
            }
        }
        Ok(())
    }

    /// Stamps every disk, and gives new members the seats of those whose disks are empty or old.
    pub fn inspect_disks(&mut self) -> Result<(), Error> {
        let mut lost = Vec::new();
        for index in 0..self.ledger.seats.len() {
            let node = self.node(index);
            let seat = &mut self.ledger.seats[index];
            if seat.stamp > 0 {
                match next_stamp(&node.folder, seat.stamp).map_err(at(&node.folder))? {
                    Some(stamp) if node.disk_id().is_some() => seat.stamp = stamp,
                    _ => lost.push(index),
                }
            }
        }
        let count = |role| lost.iter().filter(|&&index| self.ledger.seats[index].role() == role).count();
        if count(Role::Broker) >= REPLICAS_SYNCED_MIN || 2 * count(Role::Controller) > self.voters().len() {
            let names: Vec<&str> = lost.iter().map(|&index| &*self.ledger.seats[index].name).collect();
            let names = names.join(", ");
            return Err(Error::Unsafe(format!("the disks of {names} are empty or old, which is too many to replace")));
        }
        for index in lost {
            tracing::warn!("the disk of {} is empty or old; a new member takes over", self.ledger.seats[index].name);
            self.processes[index] = None;
            self.ledger.replace(index);
        }
        self.stamped = Instant::now();
        self.ledger.save(&self.ledger_path())
    }

    /// Deletes what replaced members left behind. Until the cluster is whole, an operator might want it.
    pub fn sweep(&self) -> Result<(), Error> {
        for seat in &self.ledger.seats {
            let folders = (0..seat.generation).map(|generation| self.member_folder(seat, generation));
            for folder in folders.filter(|folder| folder.exists()) {
                fs::remove_dir_all(&folder).map_err(at(&folder))?;
            }
        }
        Ok(())
    }

    fn format_newcomers(&mut self) -> Result<(), Error> {
        let format = |index: usize| {
            let node = self.node(index);
            if node.folder.exists() {
                fs::remove_dir_all(&node.folder).map_err(at(&node.folder))?;
            }
            node.format(&self.jars, self.ledger.seats[index].generation == 0)?;
            Ok((index, first_stamp(&node.folder).map_err(at(&node.folder))?))
        };
        let stamps: Vec<(usize, u64)> = std::thread::scope(|scope| {
            let newcomers = (0..self.processes.len()).filter(|&index| self.ledger.seats[index].stamp == 0);
            let jobs: Vec<_> = newcomers.map(|index| scope.spawn(move || format(index))).collect();
            let joined =
                jobs.into_iter().map(|job| job.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            joined.collect::<Result<_, Error>>()
        })?;
        for &(index, stamp) in &stamps {
            self.ledger.seats[index].stamp = stamp;
        }
        if stamps.is_empty() { Ok(()) } else { self.ledger.save(&self.ledger_path()) }
    }

    fn is_due(&self, index: usize) -> bool {
        self.processes[index].is_none() && self.on_duty.includes(&self.ledger.seats[index])
    }

    fn node(&self, index: usize) -> Node {
        let seat = &self.ledger.seats[index];
        Node {
            cluster: self.ledger.cluster.clone(),
            controllers: self.voters(),
            id: seat.id,
            host: HOST.into(),
            port: self.ledger.first_port + index as u16,
            folder: self.member_folder(seat, seat.generation),
            settings: Vec::new(),
        }
    }

    fn disk(&self, seat: &Seat) -> PathBuf {
        self.folder.join(&seat.name)
    }

    fn member_folder(&self, seat: &Seat, generation: u32) -> PathBuf {
        self.disk(seat).join(format!("member-{generation}"))
    }

    fn ledger_path(&self) -> PathBuf {
        self.folder.join("ledger.json")
    }
}

fn await_free_port(address: &str) -> Result<(), Error> {
    let started = Instant::now();
    while let Err(cause) = TcpListener::bind(address) {
        if started.elapsed() > PORT_PATIENCE {
            return Err(Error::Io { what: format!("Kafka cannot listen on {address}"), cause });
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}
