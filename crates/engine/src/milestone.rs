//! How far a cluster has got, noted outside its logs, so that logs which have gone back are found out.
//!
//! Every worker keeps the last superstep that it completed, in memory and on its disk, and each leader keeps its own in
//! the store too. So does a gateway whose writes wait for a superstep. A milestone is an empty object whose name says
//! everything. So it cannot be damaged into another, and one that is written late replaces nothing.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidewater_host::{Store, StoreError};
use tidewater_model::{ClusterId, Position, Superstep};

use crate::{Epoch, Landmark};

/// Where milestones are, in the store and in a worker's cache.
pub(crate) const FOLDER: &str = "milestones";

/// The fact that a cluster's control log had declared a superstep, while this was some replica's newest epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    pub(crate) cluster: ClusterId,
    pub(crate) epoch: u64,
    pub(crate) nonce: u64,
    pub(crate) superstep: Superstep,
    /// A position of the update log that it knew to have been acknowledged, or 0.
    pub(crate) acknowledged: Position,
    /// That of the record there, if this stands in for its receipt.
    pub(crate) checksum: Option<u64>,
}

impl Milestone {
    pub(crate) fn new(epoch: &Epoch, superstep: Superstep) -> Self {
        Self {
            cluster: epoch.cluster,
            epoch: epoch.number,
            nonce: epoch.nonce,
            superstep,
            acknowledged: 0,
            checksum: None,
        }
    }

    /// The fact that the control log had a note of this write.
    pub(crate) fn of_write(epoch: &Epoch, write: Landmark) -> Self {
        Self { acknowledged: write.position, checksum: Some(write.checksum), ..Self::new(epoch, 0) }
    }

    /// The write whose receipt it stands in for, if any.
    pub(crate) fn write(&self) -> Option<Landmark> {
        Some(Landmark { position: self.acknowledged, checksum: self.checksum? })
    }

    /// All that a store or a cache holds, of any cluster.
    pub(crate) async fn list(store: &dyn Store) -> Result<Vec<Self>, StoreError> {
        Ok(store.list(FOLDER).await?.iter().filter_map(|key| Self::from_key(key)).collect())
    }

    /// The milestone that an object's name stands for, if any.
    pub fn from_key(key: &str) -> Option<Self> {
        Self::from_name(key.strip_prefix(FOLDER)?.strip_prefix('/')?)
    }

    pub(crate) fn from_name(name: &str) -> Option<Self> {
        let (name, checksum) = match name.split_once('_') {
            Some((name, checksum)) => (name, Some(u64::from_str_radix(checksum, 16).ok()?)),
            None => (name, None),
        };
        let [cluster, epoch, nonce, superstep, acknowledged] = Vec::from_iter(name.split('-'))[..] else { return None };
        Some(Self {
            cluster: cluster.parse().ok()?,
            epoch: epoch.parse().ok()?,
            nonce: u64::from_str_radix(nonce, 16).ok()?,
            superstep: superstep.parse().ok()?,
            acknowledged: acknowledged.parse().ok()?,
            checksum,
        })
    }

    pub(crate) fn key(&self) -> String {
        format!("{FOLDER}/{}", self.name())
    }

    /// Its key, without the folder.
    pub(crate) fn name(&self) -> String {
        let Self { cluster, epoch, nonce, superstep, acknowledged, checksum } = self;
        let checksum = checksum.map_or_else(String::new, |checksum| format!("_{checksum:016x}"));
        format!("{cluster}-{epoch}-{nonce:016x}-{superstep}-{acknowledged}{checksum}")
    }
}

impl fmt::Display for Milestone {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, superstep, acknowledged, .. } = self;
        match (superstep, acknowledged) {
            (_, 0) => write!(out, "superstep {superstep} of epoch {epoch}"),
            (0, _) => write!(out, "a write at position {acknowledged} in epoch {epoch}"),
            _ => write!(out, "superstep {superstep} of epoch {epoch} and a write at position {acknowledged}"),
        }
    }
}
