//! The first phase of a superstep: taking the leader's waves of updates, up to the one that brings the plan.

use tidewater_compute::cores::Core;
use tidewater_compute::exchange::{Channel, Inbox, Outbox, Peers};
use tidewater_compute::planning::Edges;
use tidewater_placement::partitioner::Hints;
use tidewater_protocol::error::EpochError;

use crate::checkpoint::Fallback;
use crate::chunks::ChunkReader;
use crate::leader::{Leader, Purpose, SuperstepPlan, Wave};
use crate::timing::PhaseTimer;

/// A wave, and the updates in it whose callees have their home here.
pub(crate) struct Received {
    pub wave: Wave,
    inbox: Inbox,
}

/// Receives and applies the waves of one epoch. `leader` is `Some` only on the leader.
pub(crate) struct Waves {
    /// Only in the first superstep, and only if the recovery passed over a checkpoint for want of the store.
    fallback: Option<Fallback>,
    chunks: ChunkReader,
}

impl Waves {
    pub(crate) fn new(fallback: Option<Fallback>) -> Self {
        Self { fallback, chunks: ChunkReader::default() }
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
        core: &mut dyn Core,
    ) -> Result<SuperstepPlan, EpochError> {
        if received.wave.purpose != Purpose::Apply {
            if let Some(hints) = core.serving(self.preview(received, peers, leader)).await? {
                core.begin_placed_import(hints);
            }
            received = core.serving(self.next(peers, leader)).await?;
        }
        loop {
            let Received { wave, inbox } = received;
            if wave.plan.as_ref().is_none_or(|plan| plan.has_news) {
                let rows = core.serving(self.chunks.read(peers, &wave)).await?;
                core.apply(peers, inbox, rows, wave.times).await?;
            }
            if let Some(plan) = wave.plan {
                (self.fallback, self.chunks) = Default::default();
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
        peers: &mut Peers,
        leader: &mut Option<Leader>,
    ) -> Result<Option<Hints>, EpochError> {
        let mut timer = PhaseTimer::start(&peers.host().runtime);
        let mut edges = Edges::for_import(peers);
        while received.wave.purpose == Purpose::Preview {
            let rows = self.chunks.read(peers, &received.wave).await?;
            edges.add_inserts(peers, received.inbox, rows.unwrap_or_default().edges).await?;
            received = self.next(peers, leader).await?;
        }
        if received.wave.purpose != (Purpose::EndPreview { is_worth_placing: true }) {
            return Ok(None);
        }
        timer.end("preview");
        let hints = edges.plan().finish(peers).await?;
        timer.end("plan");
        timer.log_placing(peers);
        Ok(Some(hints))
    }
}
