//! The processes and disks of a local cluster. A process is started only on a disk that is as it was left.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::membership::{MemberRecord, Membership, first_stamp, next_stamp};
use crate::{Error, Jars, Member, Node, Process, REPLICAS_SYNCED_MIN, Role, Voter, at};

const HOST: &str = "127.0.0.1";
/// A copy of a disk that is older than this is recognised as one.
const STAMP_INTERVAL: Duration = Duration::from_secs(1);
/// How long the members of a run that was just killed may take to let go of their ports.
const PORT_PATIENCE: Duration = Duration::from_secs(3);

/// Who should be running.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    /// Stops everything, and then starts again with the controllers.
    Nobody,
    Controllers,
    ControllersAnd(i32),
    Everyone,
}

impl Wanted {
    fn includes(self, record: &MemberRecord) -> bool {
        match (self, record.role()) {
            (Self::Nobody, _) | (Self::Controllers, Role::Broker) => false,
            (Self::ControllersAnd(id), Role::Broker) => id == record.id,
            (Self::Everyone, _) | (_, Role::Controller) => true,
        }
    }
}

pub(super) struct NodeSet {
    folder: PathBuf,
    jars: Jars,
    membership: Membership,
    /// One for each of the membership's records.
    processes: Vec<Option<Process>>,
    wanted: Wanted,
    stamped: Instant,
}

impl NodeSet {
    pub fn open(folder: &Path, first_port: u16, jars: Jars) -> Result<Self, Error> {
        let folder = fs::create_dir_all(folder).and_then(|()| folder.canonicalize()).map_err(at(folder))?;
        let membership = Membership::load(&folder.join("ledger.json"), first_port)?;
        let processes = membership.records().iter().map(|_| None).collect();
        let mut nodes =
            Self { folder, jars, membership, processes, wanted: Wanted::Controllers, stamped: Instant::now() };
        for (index, record) in nodes.membership.records().iter().enumerate() {
            if !nodes.membership_path().exists() && nodes.disk(record).exists() {
                return Err(Error::Unsafe(format!("{} is missing", nodes.membership_path().display())));
            }
            await_free_port(&nodes.node(index).address())?;
        }
        nodes.inspect_disks()?;
        Ok(nodes)
    }

    pub fn voters(&self) -> Vec<Voter> {
        let records = self.membership.records().iter().zip(self.membership.first_port()..);
        let controllers = records.filter(|(record, _)| record.role() == Role::Controller);
        controllers.map(|(record, port)| Voter { id: record.id, address: format!("{HOST}:{port}") }).collect()
    }

    pub fn with_role(&self, role: Role) -> Vec<Node> {
        (0..self.membership.records().len()).map(|index| self.node(index)).filter(|node| node.role() == role).collect()
    }

    pub fn members(&self) -> Vec<Member> {
        let member = |(record, process): (&MemberRecord, &Option<Process>)| {
            let pid = process.as_ref()?.pid();
            Some(Member { name: record.name.clone(), role: record.role(), id: record.id, pid, dir: self.disk(record) })
        };
        self.membership.records().iter().zip(&self.processes).filter_map(member).collect()
    }

    pub fn lost_brokers(&self) -> Vec<i32> {
        self.membership.lost_brokers()
    }

    /// Those who are not wanted are dead when this returns. The others start with the next [`NodeSet::start_missing`].
    pub fn assign(&mut self, wanted: Wanted) {
        for (record, process) in self.membership.records().iter().zip(&mut self.processes) {
            process.take_if(|_| !wanted.includes(record));
        }
        self.wanted = if matches!(wanted, Wanted::Nobody) { Wanted::Controllers } else { wanted };
    }

    /// Starts whoever should be running and is not.
    pub fn start_missing(&mut self) -> Result<(), Error> {
        for (record, process) in self.membership.records().iter().zip(&mut self.processes) {
            if let Some(exit) = process.as_mut().and_then(|process| process.ended().ok()?) {
                let disk = self.folder.join(&record.name);
                tracing::warn!("{} ended ({exit}); restarting it (its logs are in {})", record.name, disk.display());
                *process = None;
            }
        }
        let is_any_missing = (0..self.processes.len()).any(|index| self.is_missing(index));
        if is_any_missing || self.stamped.elapsed() >= STAMP_INTERVAL {
            self.inspect_disks()?;
            self.format_newcomers()?;
            for index in 0..self.processes.len() {
                if self.is_missing(index) {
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

    /// Stamps every disk, and puts new members in the place of those whose disks are empty or old.
    pub fn inspect_disks(&mut self) -> Result<(), Error> {
        let mut lost = Vec::new();
        for index in 0..self.membership.records().len() {
            let node = self.node(index);
            let record = &self.membership.records()[index];
            if record.stamp > 0 {
                match next_stamp(&node.folder, record.stamp).map_err(at(&node.folder))? {
                    Some(stamp) if node.disk_id().is_some() => self.membership.set_stamp(index, stamp),
                    _ => lost.push(index),
                }
            }
        }
        let count = |role| lost.iter().filter(|&&index| self.membership.records()[index].role() == role).count();
        if count(Role::Broker) >= REPLICAS_SYNCED_MIN || 2 * count(Role::Controller) > self.voters().len() {
            let names: Vec<&str> = lost.iter().map(|&index| &*self.membership.records()[index].name).collect();
            let names = names.join(", ");
            return Err(Error::Unsafe(format!("the disks of {names} are empty or old, which is too many to replace")));
        }
        for index in lost {
            tracing::warn!(
                "the disk of {} is empty or old; a new member takes over",
                self.membership.records()[index].name
            );
            self.processes[index] = None;
            self.membership.replace(index);
        }
        self.stamped = Instant::now();
        self.membership.save(&self.membership_path())
    }

    /// Deletes what replaced members left behind. Until the cluster is whole, an operator might want it.
    pub fn delete_replaced(&self) -> Result<(), Error> {
        for record in self.membership.records() {
            let folders = (0..record.generation).map(|generation| self.member_folder(record, generation));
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
            node.format(&self.jars, self.membership.records()[index].generation == 0)?;
            Ok((index, first_stamp(&node.folder).map_err(at(&node.folder))?))
        };
        let stamps: Vec<(usize, u64)> = std::thread::scope(|scope| {
            let newcomers = (0..self.processes.len()).filter(|&index| self.membership.records()[index].stamp == 0);
            let jobs: Vec<_> = newcomers.map(|index| scope.spawn(move || format(index))).collect();
            let joined =
                jobs.into_iter().map(|job| job.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            joined.collect::<Result<_, Error>>()
        })?;
        for &(index, stamp) in &stamps {
            self.membership.set_stamp(index, stamp);
        }
        if stamps.is_empty() { Ok(()) } else { self.membership.save(&self.membership_path()) }
    }

    fn is_missing(&self, index: usize) -> bool {
        self.processes[index].is_none() && self.wanted.includes(&self.membership.records()[index])
    }

    fn node(&self, index: usize) -> Node {
        let record = &self.membership.records()[index];
        Node {
            cluster: self.membership.cluster().into(),
            controllers: self.voters(),
            id: record.id,
            host: HOST.into(),
            port: self.membership.first_port() + index as u16,
            folder: self.member_folder(record, record.generation),
            settings: Vec::new(),
        }
    }

    fn disk(&self, record: &MemberRecord) -> PathBuf {
        self.folder.join(&record.name)
    }

    fn member_folder(&self, record: &MemberRecord, generation: u32) -> PathBuf {
        self.disk(record).join(format!("member-{generation}"))
    }

    fn membership_path(&self) -> PathBuf {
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
