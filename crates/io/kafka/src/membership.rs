//! Who the members of a local cluster are, kept apart from their disks so that it can tell when one has changed.
//!
//! Every second each disk gets a higher *stamp*, first on the disk and then here. A disk whose stamp is
//! missing, or lower than the one recorded, has been emptied or put back from a copy.
//! No crash can make a good disk look so.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Error, Role, at};

const VERSION: u32 = 1;
const CONTROLLERS: i32 = 3;
const BROKERS: i32 = 5;
const FIRST_BROKER_ID: i32 = 11;

#[derive(Serialize, Deserialize)]
pub(crate) struct Membership {
    version: u32,
    cluster: String,
    /// The controllers remember each other's addresses, so these cannot change.
    first_port: u16,
    #[serde(rename = "seats")]
    records: Vec<MemberRecord>,
}

/// A name in the cluster, with a port and a disk of its own, and the member that now has it.
#[derive(Serialize, Deserialize)]
pub(crate) struct MemberRecord {
    pub name: String,
    /// A new broker gets a new id. A new controller keeps it, since Kafka knows a voter by its disk as well.
    pub id: i32,
    /// How many members had the name before.
    pub generation: u32,
    /// 0 until the member is formatted. It has never run then, so it may be formatted again.
    pub stamp: u64,
}

impl MemberRecord {
    pub fn role(&self) -> Role {
        if self.id < FIRST_BROKER_ID { Role::Controller } else { Role::Broker }
    }
}

impl Membership {
    /// The membership at `path`, or that of a cluster yet to be founded.
    pub fn load(path: &Path, first_port: u16) -> Result<Self, Error> {
        let text = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::found(first_port)),
            outcome => outcome.map_err(at(path))?,
        };
        let refuse = |why: String| Error::Unsafe(format!("{} {why}", path.display()));
        match serde_json::from_slice(&text).map_err(|error| refuse(format!("is damaged: {error}")))? {
            Self { version: found, .. } if found != VERSION => {
                Err(refuse(format!("has format version {found}, and this build reads only version {VERSION}")))
            }
            Self { first_port: fixed, .. } if fixed != first_port => {
                Err(refuse(format!("binds this Kafka to the ports from {fixed}, so it cannot move to {first_port}")))
            }
            membership => Ok(membership),
        }
    }

    fn found(first_port: u16) -> Self {
        let record = |role: Role, number, id| MemberRecord {
            name: format!("{}-{number}", role.name()),
            id,
            generation: 0,
            stamp: 0,
        };
        let controllers = (0..CONTROLLERS).map(|number| record(Role::Controller, number, number + 1));
        let brokers = (0..BROKERS).map(|number| record(Role::Broker, number, FIRST_BROKER_ID + number));
        let cluster = uuid::Uuid::new_v4().to_string();
        Self { version: VERSION, cluster, first_port, records: controllers.chain(brokers).collect() }
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let save = || {
            let draft = path.with_extension("draft");
            let mut file = File::create(&draft)?;
            file.write_all(&serde_json::to_vec_pretty(self)?)?;
            file.sync_all()?;
            fs::rename(draft, path)?;
            path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
        };
        save().map_err(at(path))
    }

    pub fn cluster(&self) -> &str {
        &self.cluster
    }

    pub fn first_port(&self) -> u16 {
        self.first_port
    }

    pub fn records(&self) -> &[MemberRecord] {
        &self.records
    }

    /// Records the stamp that a member's disk has just been given.
    pub fn set_stamp(&mut self, index: usize, stamp: u64) {
        self.records[index].stamp = stamp;
    }

    /// Gives a name, with its port and disk, to a new member.
    pub fn replace(&mut self, index: usize) {
        let unused_id = self.unused_id();
        let record = &mut self.records[index];
        if record.role() == Role::Broker {
            record.id = unused_id;
        }
        (record.generation, record.stamp) = (record.generation + 1, 0);
    }

    /// The ids of all the brokers that have been replaced.
    pub fn lost_brokers(&self) -> Vec<i32> {
        (FIRST_BROKER_ID..self.unused_id()).filter(|&id| self.records.iter().all(|record| record.id != id)).collect()
    }

    fn unused_id(&self) -> i32 {
        self.records.iter().map(|record| record.id + 1).fold(FIRST_BROKER_ID, i32::max)
    }
}

/// Gives a member's folder, just formatted, its first stamp.
pub(crate) fn first_stamp(folder: &Path) -> io::Result<u64> {
    fs::write(folder.join("stamp"), 0_u64.to_le_bytes())?;
    folder.ancestors().take(3).try_for_each(|folder| File::open(folder)?.sync_all())?;
    next_stamp(folder, 0)?.ok_or_else(|| io::ErrorKind::NotFound.into())
}

/// Raises a folder's stamp, unless it has none or one below `known`.
pub(crate) fn next_stamp(folder: &Path, known: u64) -> io::Result<Option<u64>> {
    // The file is never created here, and is written through the descriptor that it was read by, so a folder that is
    // swapped meanwhile does not get the stamp.
    let mut bytes = [0; 8];
    let opened = File::options().read(true).write(true).open(folder.join("stamp"));
    let file = match opened.and_then(|file| file.read_exact_at(&mut bytes, 0).map(|()| file)) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
            return Ok(None);
        }
        outcome => outcome?,
    };
    let found = u64::from_le_bytes(bytes);
    if found < known {
        return Ok(None);
    }
    file.write_all_at(&(found + 1).to_le_bytes(), 0)?;
    file.sync_data()?;
    Ok(Some(found + 1))
}
