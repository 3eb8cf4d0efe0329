//! Where a cluster's coordinators and store are, which tells its nodes from those of a namesake.

use serde::{Deserialize, Serialize};
use tidewater_host::Address;
use tidewater_model::hash::checksum;

/// The folder of the store that has every site's [mark](Site::mark_key).
pub const SITE_MARKS: &str = "sites";

/// Where a node's settings say that the rest of its cluster is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// Only workers must be told of these. Each is an address, which may be followed by a space and where it is valid.
    pub coordinators: Vec<String>,
    /// The store's folder or servers.
    pub store: String,
}

impl Site {
    /// The object that says of a store that it is this site's.
    pub fn mark_key(&self) -> String {
        let site = format!("{}\n{}", self.coordinators.join("\n"), self.store);
        format!("{SITE_MARKS}/{:016x}", checksum(0, site.as_bytes()))
    }

    /// The coordinators' addresses, without the notes on where each is valid.
    pub fn coordinator_addresses(&self) -> impl Iterator<Item = Address> {
        self.coordinators.iter().filter_map(|coordinator| coordinator.split(' ').next()).map(Address::from)
    }

    /// Clusters on different machines may well have folders of one path, so that counts only for want of anything better.
    pub fn resembles(&self, other: &Self) -> bool {
        match self.coordinators.is_empty() || other.coordinators.is_empty() {
            true => self.store == other.store,
            false => self.coordinators.iter().any(|coordinator| other.coordinators.contains(coordinator)),
        }
    }
}
