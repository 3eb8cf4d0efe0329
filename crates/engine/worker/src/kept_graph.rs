//! Keeping the graph in memory from one epoch to the next, when only the programs change.
//!
//! Other programs need a new epoch, since readers and replicas rely on an epoch's having one list of them. But the graph
//! does not depend on them. So the workers go back to the last superstep that any has settled, and load no checkpoint.

use std::sync::Arc;
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use itertools::Itertools;
use parking_lot::Mutex;
use tidewater_compute::{Core, CoreMaker};
use tidewater_exchange::{Aggregate, Channel, Outbox, Peers, SendBuffers};
use tidewater_host::{RETRY_PAUSE, Runtime};
use tidewater_model::{Position, Rank};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::Proof;
use tidewater_protocol::settings::Settings;
use tidewater_shard::Shard;

use crate::leader::Sequencer;

/// So many heads and ties take a few milliseconds to copy for readers.
const SERVED_ITEMS: usize = 1 << 18;

/// What a worker has left of an epoch that has ended.
pub(crate) struct KeptGraph {
    /// As it was when its work was dropped.
    pub graph: Shard,
    /// The superstep that the shard is at, if that was staged and not yet settled.
    pub staged: Option<Point>,
    /// The one to which it can be undone.
    pub settled: Point,
    /// Only on the leader. It is at the settled superstep, or before it.
    pub sequencer: Option<Sequencer>,
}

/// A superstep from which a new epoch could go on.
pub(crate) struct Point {
    /// In that superstep's term.
    pub epoch: Arc<Epoch>,
    pub proof: Proof,
    pub cutoff: Position,
    pub log_checksum: u64,
}

/// A kept graph that every worker has fitted to the new epoch.
pub(crate) struct Resumed {
    pub core: Core,
    pub point: Point,
    /// Only on the new leader, which has yet to take it up to that point.
    pub sequencer: Option<Sequencer>,
}

/// How many workers could not fit their graphs to the new epoch.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Unfit(u64);

impl Aggregate for Unfit {
    const TAG: [u8; 4] = *b"unft";
}

impl KeptGraph {
    /// Whether `next` comes straight after the kept epoch, and its settings differ only in the programs.
    /// Whatever else ends an epoch may be a reason to distrust what is in memory.
    pub(crate) fn suits(&self, next: &Epoch, control: &ControlState) -> bool {
        let Point { epoch, cutoff, .. } = &self.settled;
        let programs = epoch.settings.programs.clone();
        next.version() == (epoch.number + 1, 0)
            && next.cluster == epoch.cluster
            && next.settings.programs != programs
            && Settings { programs, ..next.settings.clone() } == epoch.settings
            && *cutoff <= control.declared().cutoff
            && control.undos_after(*cutoff).is_empty()
    }

    /// Serves the readers of a graph's pins for as long as it is kept here, since no other thread may read lanes.
    pub(crate) async fn serve(kept: &Mutex<Option<Box<Self>>>, runtime: &dyn Runtime) {
        let serve = || kept.lock().as_ref().map(|kept| kept.graph.store().serve(SERVED_ITEMS));
        while let Some(is_any_left) = serve() {
            runtime.sleep(if is_any_left { Duration::from_millis(1) } else { RETRY_PAUSE }).await;
        }
    }

    /// Every worker calls this as an epoch begins. All get `None` unless they are the same workers, and each
    /// can go on from the same superstep.
    pub(crate) async fn resume(
        kept: Option<Box<Self>>,
        cores: &CoreMaker,
        peers: &mut Peers,
    ) -> Result<Option<Resumed>, EpochError> {
        let mut outbox = Outbox::default();
        kept.iter().for_each(|kept| outbox.broadcast(Channel::Plan, &kept.settled.proof));
        let inbox = peers.exchange(outbox).await?;
        let proofs: Vec<Proof> = inbox.items(Channel::Plan).map_ok(|(_, proof)| proof).try_collect()?;
        // A superstep that any worker has settled has been declared, and staged by all.
        let stable = proofs.iter().max().filter(|_| proofs.len() == peers.worker_count());
        let Some((mut kept, &stable)) = kept.zip(stable) else { return Ok(None) };

        // After a repair, another worker may lead the new epoch.
        let mut to_leader = SendBuffers::default();
        kept.sequencer.take().inspect(|sequencer| to_leader.write(peers.epoch().leader(), sequencer));
        let mut outbox = Outbox::of(Channel::Plan, to_leader);
        let fitted = kept.go_to(stable, cores, peers);
        outbox.add(Unfit(fitted.is_none().into()));
        let inbox = peers.exchange(outbox).await?;
        let sequencer = inbox.items(Channel::Plan).next().transpose()?.map(|(_, sequencer)| sequencer);
        Ok(fitted.filter(|_| inbox.sum::<Unfit>().0 == 0).map(|(core, point)| Resumed { core, point, sequencer }))
    }

    fn go_to(self, stable: Proof, cores: &CoreMaker, peers: &Peers) -> Option<(Core, Point)> {
        let Self { mut graph, staged, settled, .. } = self;
        let point = match staged.filter(|staged| staged.proof == stable) {
            Some(staged) => staged,
            None => (settled.proof == stable && graph.undo().is_ok()).then_some(settled)?,
        };
        let mut new_ranks: Vec<Rank> = vec![0; point.epoch.rank_count()];
        for old in point.epoch.ranks() {
            new_ranks[old] = peers.epoch().rank_of(point.epoch.member(old))?;
        }
        if point.epoch.members.len() != peers.worker_count() {
            return None;
        }
        let (seal, mut store) = (graph.counts().seal(), graph.into_store());
        store.reassign(peers.rank(), |mirror| new_ranks.get(mirror.place.owner()).copied().unwrap_or(0));
        let core = cores.open(peers, store);
        (core.counts().seal() == seal).then_some((core, point))
    }
}
