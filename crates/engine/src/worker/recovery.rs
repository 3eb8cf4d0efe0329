//! How an epoch starts, whether after a crash, a lost machine, a resize, or nothing at all.
//!
//! The workers agree on the newest checkpoint that all of them can read, and share out its partitions. That is all: the
//! first superstep then replays the log from there and computes everything anew, like any superstep after an import.
//! Readers are served from the old epoch's results until that superstep completes.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{Graph, Partition};
use tidewater_model::hash::Map;
use tidewater_model::{Rank, VertexId, Window};
use tidewater_placement::Strategy;

use super::Shared;
use super::directory::Directory;
use super::migrate::receive_parcels;
use super::run::Run;
use super::timing::PhaseTimer;
use crate::checkpoint::{Fallback, Loader, Saver};
use crate::compute::Programs;
use crate::error::EpochError;
use crate::leader::{Leader, Sequencer};
use crate::peers::{Aggregate, Channel, Outbox, Peers, SendBuffers};
use crate::publish::Table;
use crate::{Checkpoint, Control, ControlState, Epoch, Layout, Member};

/// What one worker reads from a checkpoint.
struct Inheritance {
    /// The vertices that stay with it.
    graph: Graph,
    /// The ones that it read on behalf of others.
    parcels: SendBuffers,
    /// Only meaningful on the leader.
    sequencer: Sequencer,
}

/// The workers that could not read their shares of a checkpoint.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct LoadFailures {
    all: u64,
    /// Those that failed only because the store did not answer.
    awaiting_store: u64,
}

impl Aggregate for LoadFailures {
    const TAG: [u8; 4] = *b"load";
}

impl Run {
    pub(super) async fn recover(
        shared: &Arc<Shared>,
        epoch: &Arc<Epoch>,
        rank: Rank,
        control: ControlState,
    ) -> Result<Self, EpochError> {
        let (host, settings) = (&shared.host, &epoch.settings);
        let layout = Layout { epoch: Arc::clone(epoch), schemas: shared.config.catalog.schemas(&settings.programs)? };
        let mut exchange = Peers::new(host, epoch, rank, &shared.mailbox);
        let (epoch_began, mut timer) = (host.runtime.now(), PhaseTimer::start(&host.runtime));

        let (partition, leader, fallback) = inherit(shared, epoch, rank, &control, &mut exchange, &mut timer).await?;

        let mut directory = Directory::new(epoch, rank);
        let owned = Directory::announce(partition.owned().map(|slot| partition.vertex_ref(slot)), epoch.homes());
        directory.absorb(Channel::Places, &exchange.exchange(Outbox::of(Channel::Places, owned)).await?)?;
        timer.end("directory");
        timer.log_loading(partition.counts().vertices);

        Ok(Self {
            shared: Arc::clone(shared),
            epoch: Arc::clone(epoch),
            exchange,
            leader,
            partition,
            programs: Programs::default(),
            saver: Saver::new(host, epoch),
            fallback,
            directory,
            table: Table::new(&Arc::new(layout), rank),
            published: None,
            recycled: None,
            backups: epoch.backups(),
            policy: match &shared.config.policy {
                Some(make) => make(rank, epoch.nonce),
                None => settings.placement.policy(rank, epoch.nonce),
            },
            compaction: None,
            is_placing: false,
            is_placement_undecided: true,
            arrived: Vec::new(),
            stirred: Vec::new(),
            moves: 0,
            epoch_began,
            timer,
        })
    }
}

/// Takes over the newest checkpoint that every worker can read its share of, or else the empty graph.
///
/// Spares are the last to be ready, since nothing is in their caches. So everyone does all that it can before it waits
/// to hear whether the others could read theirs, and the leader starts on the log.
async fn inherit(
    shared: &Shared,
    epoch: &Arc<Epoch>,
    rank: Rank,
    control: &ControlState,
    exchange: &mut Peers,
    timer: &mut PhaseTimer,
) -> Result<(Partition, Option<Leader>, Option<Fallback>), EpochError> {
    let take_charge = |graph, sequencer| {
        let partition = Partition::new(graph, epoch.settings.window.map(Window::new));
        let edges = partition.counts().edges_out * epoch.members.len() as u64;
        let leader = || Leader::new(&shared.host, epoch, control.clone(), sequencer, edges, &shared.pin_queue);
        (partition, (rank == Epoch::LEADER).then(leader))
    };
    let loader = Loader::new(&shared.host, &control.replica.checkpoints);
    // The newest checkpoint that may well be sound, and what this worker lacked of it.
    let mut passed_over = None;
    let fall_back = |from, passed_over: Option<_>| {
        passed_over.map(|(to, awaited)| Fallback::begin(&shared.host, from, to, awaited))
    };
    for checkpoint in &control.replica.checkpoints {
        let (mut outbox, mut prepared) = (Outbox::default(), None);
        match read_share(&loader, checkpoint, epoch, rank, timer).await {
            Ok(Inheritance { graph, parcels, sequencer }) => {
                prepared = Some(take_charge(graph, sequencer));
                outbox.post(Channel::MigratedEdges, parcels);
                timer.end("index");
            }
            // A worker that was frozen in an epoch long gone finds its checkpoints collected, which is no damage.
            Err(_) if Control::resume(&shared.host, control.clone()).has_epoch_after(epoch.number).await? => {
                return Err(EpochError::Superseded);
            }
            Err(error) => {
                tracing::warn!(checkpoint.cutoff, "falling back to an older checkpoint and a longer replay: {error}");
                outbox.add(LoadFailures { all: 1, awaiting_store: 0 });
            }
        }
        let awaited = loader.take_awaited();
        outbox.add(LoadFailures { all: 0, awaiting_store: awaited.is_some().into() });
        let inbox = exchange.exchange(outbox).await?;
        let failures: LoadFailures = inbox.sum();
        timer.end("agree");
        if let Some((mut partition, leader)) = prepared.filter(|_| failures.all == 0) {
            receive_parcels(&mut partition, &inbox)?;
            timer.end("parcels");
            return Ok((partition, leader, fall_back(checkpoint.cutoff, passed_over)));
        }
        if failures.awaiting_store == failures.all {
            passed_over.get_or_insert((checkpoint.cutoff, awaited));
        }
    }
    let Inheritance { graph, sequencer, .. } = Inheritance::nothing(rank);
    let (partition, leader) = take_charge(graph, sequencer);
    Ok((partition, leader, fall_back(0, passed_over)))
}

async fn read_share(
    loader: &Loader<'_>,
    checkpoint: &Checkpoint,
    epoch: &Epoch,
    rank: Rank,
    timer: &mut PhaseTimer,
) -> Result<Inheritance, EpochError> {
    let (heirs, worker_count) = (heirs(&checkpoint.epoch.members, &epoch.members), epoch.members.len());
    // Hash placement has no other way to give new workers their share, or to undo what another strategy did.
    let is_rehashed = epoch.settings.placement == Strategy::Hash
        && (worker_count > heirs.len() || checkpoint.epoch.settings.placement != Strategy::Hash);
    let new_owner = |id: VertexId, old_owner: Rank| match heirs.get(old_owner) {
        _ if is_rehashed => epoch.homes().of(id),
        Some(&Some(heir)) => heir,
        // Not by their homes: a partition that was placed by hash would land on one or two workers.
        _ => epoch.homes().of(id ^ epoch.nonce),
    };
    let mut share = Inheritance::nothing(rank);
    let mut orphan_readers = (0..worker_count).rev().cycle();
    for (old_rank, &heir) in heirs.iter().enumerate() {
        if heir.or_else(|| orphan_readers.next()) != Some(rank) {
            continue;
        }
        let stored = loader.share(checkpoint, old_rank).await?;
        timer.end("fetch");
        let mut graph = stored.into_graph(|stage| timer.end(stage))?;
        graph.reassign(heir, new_owner, |parcel| share.parcels.write(parcel.vertex.place.owner(), &parcel));
        timer.end("check");
        if heir.is_some() {
            share.graph = graph;
        }
    }
    if rank == Epoch::LEADER {
        share.sequencer = loader.sequencer(checkpoint).await?;
    }
    Ok(share)
}

impl Inheritance {
    fn nothing(rank: Rank) -> Self {
        Self { graph: Graph::new(rank), parcels: SendBuffers::default(), sequencer: Sequencer::default() }
    }
}

/// For each old partition, who takes it over whole: the worker of the same name, which has it cached, or else a
/// newcomer. A partition that is left over is shared among everyone.
fn heirs(old: &[Member], new: &[Member]) -> Vec<Option<Rank>> {
    let mut ranks: Map<&str, Rank> = new.iter().enumerate().map(|(rank, member)| (&*member.name, rank)).collect();
    let namesakes: Vec<Option<Rank>> = old.iter().map(|member| ranks.remove(&*member.name)).collect();
    let mut newcomers = (0..new.len()).filter(|&rank| ranks.contains_key(&*new[rank].name));
    namesakes.into_iter().map(|namesake| namesake.or_else(|| newcomers.next())).collect()
}
