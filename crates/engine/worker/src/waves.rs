//! The first phase of a superstep: taking the leader's waves of updates, up to the one that brings the plan.

use bytemuck::{Pod, Zeroable};
use tidewater_compute::Core;
use tidewater_exchange::{Aggregate, Channel, Inbox, Outbox, Peers};
use tidewater_placement::partitioner::Hints;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::CHUNK_ROW_BYTES;
use tidewater_shard::apply::RowSource;
use tidewater_shard::planning::Edges;

use crate::checkpoint::Fallback;
use crate::chunks::ChunkReader;
use crate::leader::{Leader, Purpose, SuperstepPlan, Wave};
use crate::limits::chunks::{KEPT_BYTES_MIN, PREVIEWED_ROWS_PER_LANE, ROOM_PER_BYTE_AHEAD};
use crate::timing::PhaseTimer;

/// How many rows of a preview the workers have yet to take in.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct UnreadRows(u64);

impl Aggregate for UnreadRows {
    const TAG: [u8; 4] = *b"unrd";
}

/// A wave, and the updates in it whose callees have their home here.
pub(crate) struct Received {
    pub wave: Wave,
    inbox: Inbox,
}

/// Receives and applies the waves of one epoch. `leader` is `Some` only on the leader.
pub(crate) struct Waves {
    /// Only in the first superstep, and only if the recovery passed over a checkpoint for want of the store.
    fallback: Option<Fallback>,
}

impl Waves {
    pub(crate) fn new(fallback: Option<Fallback>) -> Self {
        Self { fallback }
    }

    /// What the leader sends next.
    pub(crate) async fn next(&self, peers: &mut Peers, leader: &mut Option<Leader>) -> Result<Received, EpochError> {
        let reached = leader.as_ref().map(Leader::position);
        let outbox = match leader {
            Some(leader) => leader.next_wave().await,
            None => Ok(Outbox::default()),
        };
        let inbox = match &self.fallback {
            Some(fallback) => fallback.exchange(peers, outbox, reached).await?,
            None => peers.exchange_by_leader(outbox?).await?,
        };
        let wave = inbox.items(Channel::Plan).next().ok_or(EpochError::Inconsistent("the leader gave no plan"))??.1;
        Ok(Received { wave, inbox })
    }

    /// Applies the log up to the next cutoff, starting with a superstep's first wave. The last wave brings the plan.
    pub(crate) async fn apply(
        &mut self,
        mut received: Received,
        peers: &mut Peers,
        leader: &mut Option<Leader>,
        core: &mut Core,
    ) -> Result<SuperstepPlan, EpochError> {
        let mut chunks = ChunkReader::new(peers, received.wave.purpose != Purpose::Apply);
        if received.wave.purpose != Purpose::Apply {
            if let Some(hints) = core.serving(self.preview(received, &mut chunks, peers, leader)).await? {
                core.begin_placed_import(hints);
            }
            chunks.end_preview();
            received = core.serving(self.next(peers, leader)).await?;
        }
        loop {
            let Received { wave, inbox } = received;
            if !wave.chunks.is_empty() {
                let turns = wave.chunks.len().div_ceil(peers.worker_count());
                chunks.deal(peers, wave.chunks.into_iter().map(|it| it.ignoring(wave.forgotten.clone())).collect());
                core.import(peers, inbox, (&mut chunks, turns), wave.times).await?;
            } else if wave.plan.as_ref().is_none_or(|plan| plan.has_news) {
                core.apply(peers, inbox, None, wave.times).await?;
            }
            if !wave.forgets.is_empty() {
                core.forget(peers, &wave.forgets, wave.keeps_callers).await?;
            }
            if let Some(plan) = wave.plan {
                self.fallback = None;
                core.end_waves()?;
                return Ok(plan);
            }
            received = core.serving(self.next(peers, leader)).await?;
        }
    }

    /// Takes in the preview of an import, and decides where its vertices are to go when they come again.
    async fn preview(
        &mut self,
        mut received: Received,
        chunks: &mut ChunkReader,
        peers: &mut Peers,
        leader: &mut Option<Leader>,
    ) -> Result<Option<Hints>, EpochError> {
        let mut timer = PhaseTimer::start(&peers.host().runtime);
        let mut edges = Edges::for_import(peers);
        while received.wave.purpose == Purpose::Preview {
            // This wave's chunks are fetched while earlier ones are taken in.
            let earlier_rows = chunks.rows();
            chunks.deal(peers, received.wave.chunks);
            preview_some(&mut edges, received.inbox, chunks, earlier_rows, peers).await?;
            received = self.next(peers, leader).await?;
        }
        if received.wave.purpose != (Purpose::EndPreview { is_worth_placing: true }) {
            return Ok(None);
        }
        loop {
            let mut outbox = Outbox::default();
            outbox.add(UnreadRows(chunks.rows()));
            if peers.exchange_by_leader(outbox).await?.sum::<UnreadRows>().0 == 0 {
                break;
            }
            preview_some(&mut edges, Inbox::default(), chunks, u64::MAX, peers).await?;
        }
        timer.end("preview");
        let hints = edges.plan().finish(peers).await?;
        timer.end("plan");
        timer.log_placing(peers);
        Ok(Some(hints))
    }
}

/// Gives the partitioner the inserts in `inbox`, and up to so many rows of chunks.
async fn preview_some(
    edges: &mut Edges,
    inbox: Inbox,
    chunks: &mut ChunkReader,
    rows_max: u64,
    peers: &mut Peers,
) -> Result<(), EpochError> {
    let fitting = peers.memory().room_bytes().map_or(u64::MAX, |room| room / ROOM_PER_BYTE_AHEAD / CHUNK_ROW_BYTES);
    let wanted = rows_max.min(fitting).min(PREVIEWED_ROWS_PER_LANE * peers.lanes().count() as u64);
    let rows = if rows_max > 0 { chunks.take(wanted).await? } else { Vec::new() };
    edges.add_inserts(peers, inbox, rows).await?;
    let spare_bytes = edges.peak_bytes_max().saturating_sub(edges.peak_bytes());
    chunks.keep_at_most((spare_bytes / 4 * 3).min(KEPT_BYTES_MIN + 2 * edges.peak_bytes()));
    Ok(())
}
