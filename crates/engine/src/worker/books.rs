//! What every worker reports in each superstep, and the checks that it must pass before anything is shown.

use tidewater_placement::LoadReport;

use super::run::Run;
use crate::error::EpochError;
use crate::leader::SuperstepPlan;
use crate::peers::{Channel, Inbox, Outbox, Sum};
use crate::{Stamp, Summary, Traffic, WorkerReport};

/// Inserts are refused from this share of the memory limit, in percent. The rest is for what is already in the log, and
/// for a recovery.
pub(crate) const MEMORY_FULL_PERCENT: u64 = 80;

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

        outbox.add(Sum::EdgesOut, counts.checksum_out);
        outbox.add(Sum::EdgesIn, counts.checksum_in);
        outbox.add(Sum::OwnersByOwners, counts.checksum_owners);
        outbox.add(Sum::OwnersByHomes, self.directory.checksum());
        outbox.add(Sum::Moves, self.moves);
        Traffic::ALL.into_iter().for_each(|kind| outbox.add(Sum::Bytes(kind), self.exchange.bytes_sent(kind)));
        outbox.add(Sum::FullWorkers, limit.is_some_and(|limit| resident_bytes >= limit / 100 * MEMORY_FULL_PERCENT));
        self.saver.report(self.partition.journal(), outbox);
    }

    /// Checks that every edge is held once at each end, and every vertex once, where its home says. Then sums up.
    pub(super) fn balance_books(&mut self, plan: &SuperstepPlan, inbox: &Inbox) -> Result<Summary, EpochError> {
        if inbox.sum(Sum::EdgesOut) != inbox.sum(Sum::EdgesIn) {
            return Err(EpochError::Inconsistent("the two ends of some edge differ"));
        }
        if inbox.sum(Sum::OwnersByOwners) != inbox.sum(Sum::OwnersByHomes) {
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
            edge_checksum: inbox.sum(Sum::EdgesOut),
            moves: inbox.sum(Sum::Moves),
            bytes_sent: Traffic::ALL.map(|kind| inbox.sum(Sum::Bytes(kind))),
            is_memory_full: inbox.sum(Sum::FullWorkers) > 0,
            are_checkpoints_failing: inbox.sum(Sum::FailingSaves) > 0,
            is_placing: self.is_placing || self.is_placement_undecided || inbox.sum(Sum::CompactionsDue) > 0,
            duration: self.timer.elapsed(),
            workers,
        })
    }

    pub(super) fn count_rows(&self, outbox: &mut Outbox) {
        outbox.add(Sum::Rows, self.table.index().used_count() as u64);
    }

    /// Checks that the homes and their backups hold a result for every vertex, and for nothing else.
    pub(super) fn balance_rows(&self, summary: &Summary, inbox: &Inbox) -> Result<(), EpochError> {
        let copies = self.epoch.members.len().min(2) as u64;
        if inbox.sum(Sum::Rows) == summary.stamp.vertices * copies {
            Ok(())
        } else {
            Err(EpochError::Inconsistent("the results do not cover the vertices"))
        }
    }
}
