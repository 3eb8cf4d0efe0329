//! When the calls of a placed import are [staged](StagedCalls), and when they are added to the graph.
//!
//! The owners of an edge's ends must add its calls at the same stream time, so all workers do that in the same wave.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{Partition, StagedCalls};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::MemoryGuard;

use crate::exchange::{Aggregate, Inbox, Outbox};
use crate::limits::shard_staging::ENDS_PER_VERTEX_MAX;

/// How many workers have a reason to add the staged calls now.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct StagingVotes {
    full: u64,
    /// Those that have seen an edge being removed in this wave, which must find the calls before it and no later ones.
    removing: u64,
}

impl Aggregate for StagingVotes {
    const TAG: [u8; 4] = *b"stag";
}

pub(super) struct Staging {
    calls: StagedCalls,
    ends_max: usize,
}

impl Staging {
    /// For a worker that is to own about so many vertices.
    pub(super) fn new(vertices: usize) -> Self {
        Self { calls: StagedCalls::default(), ends_max: vertices * ENDS_PER_VERTEX_MAX }
    }

    pub(super) fn vote(&self, has_removals: bool, outbox: &mut Outbox) {
        outbox.add(StagingVotes { full: (self.calls.ends() >= self.ends_max).into(), removing: has_removals.into() });
    }

    /// Acts on the votes. Returns where this wave's calls are to be staged, unless they must be added at once.
    pub(super) fn begin_wave(
        &mut self,
        inbox: &Inbox,
        partition: &mut Partition,
        memory: &MemoryGuard,
    ) -> Result<Option<&mut StagedCalls>, EpochError> {
        let StagingVotes { full, removing } = inbox.sum();
        if full + removing > 0 {
            self.add_all(partition, memory)?;
        }
        Ok((removing == 0).then_some(&mut self.calls))
    }

    pub(super) fn add_all(&mut self, partition: &mut Partition, memory: &MemoryGuard) -> Result<(), EpochError> {
        while partition.add_some_staged(&mut self.calls) {
            memory.check()?;
        }
        Ok(())
    }
}
