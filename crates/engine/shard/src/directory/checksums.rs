//! The checks that the graph must pass in every superstep, before anything is published.

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::Aggregate;
use tidewater_graph::Counts;
use tidewater_protocol::error::EpochError;

use super::Directory;

/// Two independent accounts of the edges, and two of the vertices' owners.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Checksums {
    edges_out: u64,
    edges_in: u64,
    owners_by_owners: u64,
    owners_by_homes: u64,
    /// Each is kept only once, so this is compared between replicas.
    activities: u64,
}

impl Aggregate for Checksums {
    const TAG: [u8; 4] = *b"sums";
}

impl Checksums {
    pub(crate) fn of(counts: &Counts, directory: &Directory) -> Self {
        Self {
            edges_out: counts.checksum_out,
            edges_in: counts.checksum_in,
            owners_by_owners: counts.checksum_owners,
            owners_by_homes: directory.checksum(),
            activities: counts.checksum_activities,
        }
    }

    /// The wrapping sum of [`edge_checksum`](tidewater_graph::edge_checksum) over the graph.
    pub fn edges(&self) -> u64 {
        self.edges_out
    }

    /// The same of [`activity_checksum`](tidewater_graph::activity_checksum).
    pub fn activities(&self) -> u64 {
        self.activities
    }

    /// Checks that every edge is held once at each end, and every vertex once, where its home says.
    pub fn verify(&self) -> Result<(), EpochError> {
        if self.edges_out != self.edges_in {
            return Err(EpochError::Inconsistent("the two ends of some edge differ"));
        }
        if self.owners_by_owners != self.owners_by_homes {
            return Err(EpochError::Inconsistent("some vertex is lost, doubled, or not where its home says"));
        }
        Ok(())
    }
}
