//! What a worker says about itself in each superstep, and the summary that all the reports make.

use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use tidewater_compute::Holding;
use tidewater_exchange::{Aggregate, Inbox, Outbox, Peers};
use tidewater_placement::LoadReport;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::{FULL_PERCENT, are_slots_full, committed_bytes};
use tidewater_protocol::results::{ProgramSet, Stamp, Summary, Traffic, WorkerReport};
use tidewater_shard::directory::Checksums;
use tidewater_shard::migrate::Moves;

use crate::checkpoint::{Protected, SaveProgress};
use crate::leader::SuperstepPlan;
use crate::report_log::ReportLog;

/// The network and memory that the workers use.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Usage {
    bytes_sent: [u64; Traffic::ALL.len()],
    full_workers: u64,
}

impl Aggregate for Usage {
    const TAG: [u8; 4] = *b"used";
}

pub(crate) struct Reporter {
    epoch_began: Duration,
    log: ReportLog,
}

impl Reporter {
    pub(crate) fn start(peers: &Peers) -> Self {
        Self { epoch_began: peers.host().runtime.now(), log: ReportLog::default() }
    }

    /// The report goes to every worker, since placement needs each one's load. The rest is only summed.
    pub(crate) fn report(
        &mut self,
        peers: &mut Peers,
        holding: Holding,
        waited_as_leader: Duration,
        outbox: &mut Outbox,
    ) {
        peers.lateness().report(outbox);
        let (late_milliseconds, runtime) = (peers.lateness().own_milliseconds(), &peers.host().runtime);
        let memory_limit = peers.memory().limit_bytes();
        let busy = (runtime.now() - self.epoch_began).saturating_sub(peers.waited() + waited_as_leader);
        let Holding { load, marks, marks_by_token: mut by_token, program_slot_bytes } = holding;
        by_token.sort_by_key(|&(_, count)| count);
        let report = WorkerReport {
            share: load,
            resident_mebibytes: runtime.resident_bytes() >> 20,
            limit_mebibytes: memory_limit.map(|limit| limit >> 20),
            marks,
            busy_milliseconds: busy.as_millis() as u64,
            late_milliseconds,
            most_marks: std::array::from_fn(|_| by_token.pop().unwrap_or_default()),
            program_slot_bytes,
        };
        self.log.send(peers, report, outbox);
        let is_full = are_slots_full(&load)
            || memory_limit.is_some_and(|limit| {
                committed_bytes(report.resident_bytes(), &load, limit) >= limit / 100 * FULL_PERCENT
            });
        outbox.add(Usage { bytes_sent: Traffic::ALL.map(|kind| peers.bytes_sent(kind)), full_workers: is_full.into() });
    }

    /// Every worker's report, from the inbox of that exchange. Later exchanges go by way of the punctual workers.
    pub(crate) fn receive(&mut self, peers: &mut Peers, inbox: &Inbox) -> Result<Vec<WorkerReport>, EpochError> {
        peers.lateness().absorb(inbox)?;
        let reports = self.log.receive(inbox)?;
        peers.choose_relays(&reports);
        Ok(reports)
    }
}

/// What placement is told of every rank.
pub(crate) fn loads_by_rank(epoch: &Epoch, summary: &Summary) -> Vec<LoadReport> {
    let mut loads = Vec::from_iter(summary.workers.iter().map(|worker| worker.share));
    let vacant = LoadReport::vacant(&loads);
    epoch.term.vacant.iter().for_each(|&rank| loads.insert(rank, vacant));
    loads
}

/// The superstep in figures, from the inbox with every part's reports.
pub(crate) fn summarise(
    peers: &Peers,
    plan: &SuperstepPlan,
    (inbox, workers): (&Inbox, Vec<WorkerReport>),
    unconverged: ProgramSet,
    is_placement_settled: bool,
    duration: Duration,
) -> Summary {
    let (usage, vertices): (Usage, _) = (inbox.sum(), workers.iter().map(|worker| worker.share.vertices).sum());
    Summary {
        stamp: Stamp { superstep: plan.superstep, cutoff: plan.cutoff, vertices, unconverged },
        is_consistency_check: plan.is_consistency_check,
        skips_cutoffs: plan.skips_cutoffs,
        sources: plan.sources.clone(),
        stream_time: plan.stream_time,
        edge_checksum: inbox.sum::<Checksums>().edges(),
        activity_checksum: inbox.sum::<Checksums>().activities(),
        moves: inbox.sum::<Moves>().into(),
        bytes_sent: usage.bytes_sent,
        // With no edge left to expire, a refusal would last for ever. Gateways still take only a batch at a time.
        is_memory_full: usage.full_workers > 0 && workers.iter().any(|worker| worker.share.edges > 0),
        are_checkpoints_failing: inbox.sum::<SaveProgress>().failing > 0,
        is_placing: !is_placement_settled || peers.epoch().term.resizing.is_some(),
        protected_workers: inbox.sum::<Protected>().0,
        duration,
        workers,
    }
}
