//! The processes and disks of a local cluster. A disk that is not as it was left is given to a new member at once.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::membership::{MemberRecord, Membership, first_stamp, next_stamp};
use crate::wire::Wire;
use crate::{
    Error, Jars, Keeper, LocalOptions, Mandate, Member, Node, REPLICAS_SYNCED_MIN, Role, Voter, at, local_zone,
    zone_setting,
};

const HOST: &str = "127.0.0.1";
/// A copy of a disk that is older than this is recognised as one.
const STAMP_INTERVAL: Duration = Duration::from_secs(1);
/// How long the members of a run that was just killed may take to let go of their ports.
const PORT_PATIENCE: Duration = Duration::from_secs(3);

pub(super) struct NodeSet {
    folder: PathBuf,
    jars: Jars,
    options: LocalOptions,
    membership: Membership,
    /// One for each of the membership's records.
    keepers: Vec<Option<Keeper>>,
    stamped: Instant,
}

impl NodeSet {
    pub fn open(folder: &Path, first_port: u16, jars: Jars, options: LocalOptions) -> Result<Self, Error> {
        let folder = fs::create_dir_all(folder).and_then(|()| folder.canonicalize()).map_err(at(folder))?;
        let membership = Membership::load(&folder.join("ledger.json"), first_port)?;
        let keepers = membership.records().iter().map(|_| None).collect();
        let mut nodes = Self { folder, jars, options, membership, keepers, stamped: Instant::now() };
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
        let member = |(record, keeper): (&MemberRecord, &Option<Keeper>)| {
            let pid = keeper.as_ref()?.pid()?;
            Some(Member {
                name: record.name.clone(),
                role: record.role(),
                id: record.id,
                pid,
                dir: self.disk(record),
                zone: self.zone(record),
            })
        };
        self.membership.records().iter().zip(&self.keepers).filter_map(member).collect()
    }

    pub fn zones(&self) -> BTreeMap<i32, String> {
        self.membership.records().iter().filter_map(|record| Some((record.id, self.zone(record)?))).collect()
    }

    pub fn lost_brokers(&self) -> Vec<i32> {
        self.membership.lost_brokers()
    }

    pub fn have_all_started(&self) -> bool {
        self.keepers.iter().all(|keeper| keeper.as_ref().is_some_and(Keeper::has_started))
    }

    /// Gives a keeper to every member that has none. One whose disk has failed does not hold up the others.
    pub fn start_missing(&mut self) -> Result<(), Error> {
        for (record, keeper) in self.membership.records().iter().zip(&mut self.keepers) {
            if let Some(Err(error)) = keeper.as_ref().map(Keeper::check) {
                tracing::warn!("{} has stopped: {error}", record.name);
                *keeper = None;
            }
        }
        if self.stamped.elapsed() >= STAMP_INTERVAL || self.keepers.iter().all(Option::is_none) {
            self.inspect_disks()?;
            self.format_newcomers()?;
            for index in 0..self.keepers.len() {
                if self.keepers[index].is_none() && self.membership.records()[index].stamp > 0 {
                    let mandate = Mandate { trusts_settings: true, ..Mandate::default() };
                    let wire = Wire::secured(self.options.keys.as_ref());
                    let started = Keeper::start_over(wire, self.node(index), self.jars.clone(), mandate);
                    self.keepers[index] = started.inspect_err(|error| tracing::warn!("starting Kafka: {error}")).ok();
                }
            }
        }
        Ok(())
    }

    /// Stamps every disk, and puts new members in the place of those whose disks are empty, old or unreadable.
    fn inspect_disks(&mut self) -> Result<(), Error> {
        let (mut lost, mut failures) = (Vec::new(), Vec::new());
        for index in 0..self.membership.records().len() {
            let node = self.node(index);
            let record = &self.membership.records()[index];
            if record.stamp > 0 {
                match next_stamp(&node.folder, record.stamp).map_err(at(&node.folder)) {
                    Ok(Some(stamp)) if node.disk_id().is_some() => self.membership.set_stamp(index, stamp),
                    // Some file systems need room even to overwrite. The stamp had been read and found right by then.
                    Err(error) if error.is_for_lack_of_room() => {}
                    outcome => {
                        failures.extend(outcome.err());
                        lost.push(index);
                    }
                }
            }
        }
        // When several disks give errors at once, it is the machine that has something wrong with it.
        if failures.len() > 1 {
            return Err(failures.remove(0));
        }
        let count = |role| lost.iter().filter(|&&index| self.membership.records()[index].role() == role).count();
        if count(Role::Broker) >= REPLICAS_SYNCED_MIN || 2 * count(Role::Controller) > self.voters().len() {
            let names: Vec<&str> = lost.iter().map(|&index| &*self.membership.records()[index].name).collect();
            let names = names.join(", ");
            return Err(Error::Unsafe(format!("the disks of {names} are empty or old, which is too many to replace")));
        }
        for index in lost {
            tracing::warn!(
                "the disk of {} is empty, old or unreadable; a new member takes over",
                self.membership.records()[index].name
            );
            self.keepers[index] = None;
            self.membership.replace(index);
        }
        self.stamped = Instant::now();
        self.membership.save(&self.membership_path())
    }

    /// Deletes what replaced members left behind. Until the cluster is whole, an operator might want it.
    pub fn delete_replaced(&self) {
        for record in self.membership.records() {
            let folders = (0..record.generation).map(|generation| self.member_folder(record, generation));
            for folder in folders.filter(|folder| folder.exists()) {
                // Its disk may have failed, which is no reason to call the cluster anything but whole.
                _ = fs::remove_dir_all(&folder).inspect_err(|error| tracing::debug!("{}: {error}", folder.display()));
            }
        }
    }

    fn format_newcomers(&mut self) -> Result<(), Error> {
        let format = |index: usize| {
            let node = self.node(index);
            if node.folder.exists() {
                fs::remove_dir_all(&node.folder).map_err(at(&node.folder))?;
            }
            node.format(&self.jars, self.membership.records()[index].generation == 0)?;
            first_stamp(&node.folder).map_err(at(&node.folder))
        };
        let outcomes: Vec<(usize, Result<u64, Error>)> = std::thread::scope(|scope| {
            let newcomers = (0..self.keepers.len()).filter(|&index| self.membership.records()[index].stamp == 0);
            let jobs: Vec<_> = newcomers.map(|index| scope.spawn(move || (index, format(index)))).collect();
            jobs.into_iter().map(|job| job.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
        });
        let mut stamps = Vec::new();
        for (index, outcome) in outcomes {
            match (outcome, &self.membership.records()[index]) {
                (Ok(stamp), _) => stamps.push((index, stamp)),
                (Err(error), MemberRecord { generation: 0, .. }) => return Err(error),
                (Err(error), MemberRecord { name, .. }) => tracing::warn!("{name} needs a disk that works: {error}"),
            }
        }
        for &(index, stamp) in &stamps {
            self.membership.set_stamp(index, stamp);
        }
        if stamps.is_empty() { Ok(()) } else { self.membership.save(&self.membership_path()) }
    }

    fn node(&self, index: usize) -> Node {
        let record = &self.membership.records()[index];
        let keys = self.options.keys.iter().flat_map(|keys| keys.settings.clone());
        Node {
            cluster: self.membership.cluster().into(),
            controllers: self.voters(),
            id: record.id,
            host: HOST.into(),
            port: self.membership.first_port() + index as u16,
            folder: self.member_folder(record, record.generation),
            settings: keys.chain(self.zone(record).as_deref().map(zone_setting)).collect(),
        }
    }

    fn zone(&self, record: &MemberRecord) -> Option<String> {
        let mut peers = self.membership.records().iter().filter(|peer| peer.role() == record.role());
        peers.position(|peer| peer.id == record.id).filter(|_| self.options.has_zones).map(local_zone)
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

impl Drop for NodeSet {
    /// All are killed before any is waited for.
    fn drop(&mut self) {
        self.keepers.iter().flatten().for_each(Keeper::kill);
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
