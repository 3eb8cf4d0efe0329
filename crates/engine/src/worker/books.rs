//! What every worker reports in each superstep, and the checks that it must pass before anything is shown.

use bytemuck::{Pod, Zeroable};
use tidewater_placement::LoadReport;

use super::compaction::CompactionVotes;
use super::run::Run;
use crate::checkpoint::SaveProgress;
use crate::error::EpochError;
use crate::leader::SuperstepPlan;
use crate::peers::{Aggregate, Channel, Inbox, Outbox};
use crate::{Stamp, Summary, Traffic, WorkerReport};

/// Inserts are refused from this share of the memory limit, in percent. The rest is for what is already in the log, and
/// for a recovery.
pub(crate) const MEMORY_FULL_PERCENT: u64 = 80;

/// Two independent accounts of the edges, and two of the owners.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct Checksums {
    edges_out: u64,
    edges_in: u64,
    owners_by_owners: u64,
    owners_by_homes: u64,
}

impl Aggregate for Checksums {
    const TAG: [u8; 4] = *b"sums";
}

/// What the workers have used in this epoch.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct Usage {
    moves: u64,
    bytes_sent: [u64; Traffic::ALL.len()],
    full_workers: u64,
}

impl Aggregate for Usage {
    const TAG: [u8; 4] = *b"used";
}

/// The results that homes and their backups hold.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct Rows {
    count: u64,
}

impl Aggregate for Rows {
    const TAG: [u8; 4] = *b"rows";
}

impl Run {
    pub(super) fn report(&mut self, outbox: &mut Outbox) {
        let (counts, runtime) = (self.partition.counts(), &self.shared.host.runtime);
        let standing = LoadReport {
            vertices: counts.vertices,
            load: counts.load(),
            edges: counts.edges_out,
            cut_edges: counts.edges_cut,
            mirrors: self.partition.index().used_count() as u64 - counts.vertices,
            signal: self.policy.signal(),
        };
        let resident_bytes = runtime.resident_bytes();
        let limit = self.shared.config.memory_limit;
        let room_mebibytes = limit.map(|limit| limit.saturating_sub(resident_bytes) >> 20);
        let waited = self.exchange.waited() + self.leader.as_ref().map(|leader| leader.waited()).unwrap_or_default();
        let busy_milliseconds = (runtime.now() - self.epoch_began).saturating_sub(waited).as_millis() as u64;
        outbox.broadcast(
            Channel::Reports,
            &WorkerReport { standing, resident_mebibytes: resident_bytes >> 20, room_mebibytes, busy_milliseconds },
        );

        outbox.add(Checksums {
            edges_out: counts.checksum_out,
            edges_in: counts.checksum_in,
            owners_by_owners: counts.checksum_owners,
            owners_by_homes: self.directory.checksum(),
        });
        outbox.add(Usage {
            moves: self.moves,
            bytes_sent: Traffic::ALL.map(|kind| self.exchange.bytes_sent(kind)),
            full_workers: limit.is_some_and(|limit| resident_bytes >= limit / 100 * MEMORY_FULL_PERCENT).into(),
        });
        self.saver.report(self.partition.journal(), outbox);
    }

    /// Checks that every edge is held once at each end, and every vertex once, where its home says. Then sums up.
    pub(super) fn balance_books(&mut self, plan: &SuperstepPlan, inbox: &Inbox) -> Result<Summary, EpochError> {
        let (checksums, usage): (Checksums, Usage) = (inbox.sum(), inbox.sum());
        if checksums.edges_out != checksums.edges_in {
            return Err(EpochError::Inconsistent("the two ends of some edge differ"));
        }
        if checksums.owners_by_owners != checksums.owners_by_homes {
            return Err(EpochError::Inconsistent("some vertex is lost, doubled, or not where its home says"));
        }
        let reports = inbox.items(Channel::Reports).map(|item| item.map(|(_, report)| report));
        let workers = reports.collect::<Result<Vec<WorkerReport>, _>>()?;
        if workers.len() != self.epoch.members.len() {
            return Err(EpochError::Inconsistent("there is not one report from each worker"));
        }
        self.directory.allot_vacancies(&workers);
        let vertices = workers.iter().map(|worker| worker.standing.vertices).sum();
        Ok(Summary {
            stamp: Stamp { superstep: plan.superstep, cutoff: plan.cutoff, vertices },
            sources: plan.sources.clone(),
            stream_time: plan.stream_time,
            edge_checksum: checksums.edges_out,
            moves: usage.moves,
            bytes_sent: usage.bytes_sent,
            is_memory_full: usage.full_workers > 0,
            are_checkpoints_failing: inbox.sum::<SaveProgress>().failing > 0,
            is_placing: self.is_placing || self.is_placement_undecided || inbox.sum::<CompactionVotes>().due > 0,
            duration: self.timer.elapsed(),
            workers,
        })
    }

    pub(super) fn count_rows(&self, outbox: &mut Outbox) {
        outbox.add(Rows { count: self.table.index().used_count() as u64 });
    }

    /// Checks that the homes and their backups hold a result for every vertex, and for nothing else.
    pub(super) fn balance_rows(&self, summary: &Summary, inbox: &Inbox) -> Result<(), EpochError> {
        let copies = self.epoch.members.len().min(2) as u64;
        if inbox.sum::<Rows>().count == summary.stamp.vertices * copies {
            Ok(())
        } else {
            Err(EpochError::Inconsistent("the results do not cover the vertices"))
        }
    }
}
