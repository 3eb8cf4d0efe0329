//! How an epoch starts, whether after a crash, a lost machine, a resize, or nothing at all.
//!
//! The workers agree on the newest checkpoint that all of them can read, and share out its partitions. That is all: the
//! first superstep then replays the log from there and computes everything anew, like any superstep after an import.
//! Readers are served from the old epoch's results until that superstep completes.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use tidewater_cluster::control::Control;
use tidewater_compute::{Core, CoreMaker, Shape};
use tidewater_exchange::{Aggregate, Outbox, Peers};
use tidewater_host::Host;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;

use crate::CONTROL_LOG_LIMIT;
use crate::checkpoint::{Fallback, Loader, Restored};
use crate::kept_graph::{KeptGraph, Resumed};
use crate::leader::{Leader, LeaderRequests, Sequencer};
use crate::limits::recovery::LOG_LIMIT;
use crate::timing::PhaseTimer;

/// What the first superstep starts from.
pub(crate) struct Recovered {
    pub core: Core,
    /// Only on worker 0.
    pub leader: Option<Leader>,
    /// Only if a newer checkpoint was passed over for want of the store.
    pub fallback: Option<Fallback>,
}

/// The workers that could not read their shares of a checkpoint.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct LoadFailures {
    all: u64,
    /// Those that failed only because the store did not answer.
    awaiting_store: u64,
}

impl Aggregate for LoadFailures {
    const TAG: [u8; 4] = *b"load";
}

/// 1 if the leader can read the update log from its start.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct WholeLog(u64);

impl Aggregate for WholeLog {
    const TAG: [u8; 4] = *b"whol";
}

/// Whether the log alone can stand in for the checkpoints. All workers get the same answer.
async fn is_log_whole(peers: &mut Peers) -> Result<bool, EpochError> {
    let (host, mut outbox) = (peers.host().clone(), Outbox::default());
    let is_whole = async { host.updates.end_hint().await == Ok(0) || host.updates.read_after(0).next().await.is_ok() };
    outbox.add(WholeLog((peers.is_leader() && host.runtime.within(LOG_LIMIT, is_whole).await == Some(true)).into()));
    Ok(peers.exchange(outbox).await?.sum::<WholeLog>().0 > 0)
}

/// Takes over the newest checkpoint that every worker can read its share of, or else the empty graph.
///
/// Spares are the last to be ready, since nothing is in their caches. So everyone does all that it can before it waits
/// to hear whether the others could read theirs, and the leader starts on the log.
pub(crate) async fn recover(
    peers: &mut Peers,
    cores: &CoreMaker,
    control: ControlState,
    kept_graph: Option<Box<KeptGraph>>,
    requests: &Arc<LeaderRequests>,
) -> Result<Recovered, EpochError> {
    let (host, epoch) = (peers.host().clone(), Arc::clone(peers.epoch()));
    let kept = control.checkpoints_to_load(epoch.replica);
    let (loader, mut timer) =
        (Loader::new(&host, peers.memory()), PhaseTimer::start_aloud(&host.runtime, "a recovery"));
    let start = |peers: &Peers, core: Core, sequencer| {
        let edges = core.counts().edges_out * peers.size() as u64;
        let leader = peers.is_leader().then(|| Leader::new(peers, control.clone(), sequencer, edges, requests));
        (core, leader)
    };
    if let Some(Resumed { core, point, sequencer }) = KeptGraph::resume(kept_graph, cores, peers).await? {
        let (mut core, mut leader) = start(peers, core, sequencer.unwrap_or_default());
        core.build_directory(peers).await?;
        if let Some(leader) = &mut leader {
            leader.pass_over(point.cutoff, point.log_checksum).await?;
        }
        tracing::info!(name: "graphs kept", cutoff = point.cutoff, took = ?timer.elapsed(), "kept the graph for other programs");
        return Ok(Recovered { core, leader, fallback: None });
    }

    // The cutoff of the newest checkpoint that may well be sound, and the object that this worker lacked of it.
    let mut passed_over = None;
    let (mut checkpoints, mut has_store_failed) = (kept.clone(), false);
    let shape = Shape::of(peers);
    let (cutoff, (mut core, leader)) = loop {
        let Some(checkpoint) = checkpoints.next() else {
            // Once the log has been trimmed, nothing else can stand in for the store, so they are all tried again.
            if has_store_failed && !is_log_whole(peers).await? {
                (checkpoints, has_store_failed, passed_over) = (kept.clone(), false, None);
                loader.renew_patience();
                continue;
            }
            break (0, start(peers, cores.empty(peers), Sequencer::default()));
        };
        let started = match Restored::read(&loader, checkpoint, peers, &shape, |stage| timer.end(stage)).await {
            Ok(Restored { graph, redistribution, sequencer }) => {
                Some((start(peers, cores.open(peers, graph), sequencer), redistribution))
            }
            // An older checkpoint and a longer replay would take no less.
            Err(error @ EpochError::OutOfMemory { .. }) => return Err(error),
            // A worker that was frozen in an epoch long gone finds its checkpoints collected, which is no damage.
            Err(_) if is_known_superseded(&host, &control, &epoch).await? => return Err(EpochError::Superseded),
            Err(error) => {
                tracing::warn!(checkpoint.cutoff, "falling back to an older checkpoint and a longer replay: {error}");
                None
            }
        };
        timer.end("index");

        let awaited = loader.take_awaited();
        let mut outbox = Outbox::default();
        outbox.add(LoadFailures { all: started.is_none().into(), awaiting_store: awaited.is_some().into() });
        let failures: LoadFailures = peers.exchange(outbox).await?.sum();
        timer.end("agree");

        if let (0, Some(((mut core, leader), redistribution))) = (failures.all, started) {
            if let Some(redistribution) = redistribution {
                redistribution.carry_out(peers, core.graph()).await?;
                timer.end("redistribution");
            }
            break (checkpoint.cutoff, (core, leader));
        }
        has_store_failed |= failures.awaiting_store > 0;
        if failures.awaiting_store == failures.all {
            passed_over.get_or_insert((checkpoint.cutoff, awaited));
        }
    };
    let fallback = passed_over.map(|(newer_cutoff, awaited)| Fallback::begin(&host, cutoff, newer_cutoff, awaited));

    core.build_directory(peers).await?;
    timer.end("directory");
    timer.log_loading(core.counts().vertices);
    Ok(Recovered { core, leader, fallback })
}

/// False if the control log does not say in time. Only a leader needs the logs, and peers are waiting for this worker.
async fn is_known_superseded(host: &Host, state: &ControlState, epoch: &Epoch) -> Result<bool, EpochError> {
    let control = Control::resume(host, state.clone());
    Ok(host.runtime.within(CONTROL_LOG_LIMIT, control.has_superseded(epoch)).await.unwrap_or(Ok(false))?)
}
