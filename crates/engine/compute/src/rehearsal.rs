//! One program on a few workers in memory, through supersteps and moves that a test dictates. The core,
//! migration and publishing are the real ones. There is no leader, log or checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_exchange::{Channel, Outbox, Peers, SendBuffers, in_memory};
use tidewater_host::Lanes;
use tidewater_lanes::Store;
use tidewater_model::{Change, Edge, Rank, VertexId};
use tidewater_placement::{LoadReport, MigrationStep, Offer, Policy, Request};
use tidewater_programs::ProgramSpec;
use tidewater_programs::plain::Results;
use tidewater_protocol::containment::contain;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::{ProgramSet, Stamp, Summary};
use tidewater_protocol::settings::Settings;
use tidewater_publish::Publisher;
use tidewater_shard::directory::address;

use crate::rounds::Catalog;
use crate::{CoreMaker, PolicyMaker};

/// One superstep of a rehearsal.
#[derive(Clone, Debug, Default)]
pub struct Act {
    /// What it applies.
    pub changes: Vec<Change>,
    /// Whether it computes everything anew, as after a recovery.
    pub is_full_run: bool,
    /// The vertices that migrate after it, and where to. One that is not in the graph is passed over.
    pub moves: BTreeMap<VertexId, Rank>,
}

/// Returns what readers would be shown after each act. Workers have from two to four lanes.
pub fn rehearse(
    catalog: &Catalog,
    program: &ProgramSpec,
    workers: usize,
    acts: &[Act],
) -> Result<Vec<Results>, EpochError> {
    let settings = Settings { programs: vec![program.clone()], ..Settings::default() };
    let moves = VecDeque::from_iter(acts.iter().map(|act| act.moves.clone()));
    let policy: PolicyMaker = Arc::new(move |_, _| Box::new(Dictated { later: moves.clone(), now: BTreeMap::new() }));
    let cores = CoreMaker { catalog: catalog.clone(), policy: Some(policy), ..CoreMaker::default() };
    let mut by_worker = contain(|| in_memory(workers, settings, async |peers| play(&cores, acts, peers).await))??;
    // The last worker has the ranking.
    let mut all = by_worker.pop().unwrap_or_default();
    for own in by_worker {
        all.iter_mut().zip(own).for_each(|(all, own)| all.rows.extend(own.rows));
    }
    Ok(all)
}

/// Returns the results whose home or backup this worker is.
async fn play(cores: &CoreMaker, acts: &[Act], peers: Peers) -> Result<Vec<Results>, EpochError> {
    let lanes = Lanes::shuffled(2 + peers.rank() % 3, peers.rank() as u64);
    let mut peers = peers.with_lanes(lanes);
    let mut publisher =
        Publisher::new(&peers, cores.catalog.schemas(&peers.epoch().settings.programs)?, &Arc::default());
    let mut core = cores.empty(&peers);
    core.forget_results(&peers)?;
    let mut shown = Vec::new();
    for (act, superstep) in acts.iter().zip(1..) {
        if act.is_full_run {
            core.begin_full_run();
            core.forget_results(&peers)?;
            publisher.clear();
        }
        let (changes, mut updates) = (if peers.is_leader() { &act.changes[..] } else { &[] }, SendBuffers::default());
        changes.iter().copied().filter(has_effect).for_each(|change| address(change, &mut updates, &peers.homes()));
        let inbox = peers.exchange(Outbox::of(Channel::Updates, updates)).await?;
        core.apply(&mut peers, inbox, None, 0..0).await?;
        core.end_waves()?;
        let results = core.compute(&mut peers).await?;
        let has_converged = core.unconverged() == ProgramSet::default();
        let outbox = core.commit(&mut peers, &mut publisher, results).await?;

        let summary = Summary { stamp: Stamp { superstep, ..Stamp::default() }, ..Summary::default() };
        let table = &publisher.stage(&Arc::new(summary), &peers.exchange(outbox).await?)?.table;
        let rows = table.slots_from(0).map(|slot| table.result(slot)).map(|it| (it.id, it.rows[0])).collect();
        shown.push(Results { rows, ranking: table.ranking(0, usize::MAX), has_converged });

        let step = MigrationStep { rank: peers.rank(), loads: &[], load_allowance: 1, effort: 1.0 };
        core.migrate(&mut peers, step).await?;
    }
    Ok(shown)
}

/// A leader drops the rest.
fn has_effect(change: &Change) -> bool {
    !matches!(change, Change::Insert(Edge { src, dst, .. }) | Change::Expire { src, dst } if src == dst)
}

/// It is asked once after each act.
struct Dictated {
    now: BTreeMap<VertexId, Rank>,
    later: VecDeque<BTreeMap<VertexId, Rank>>,
}

impl Policy<Store> for Dictated {
    fn wants_step(&mut self, _: &[LoadReport]) -> bool {
        self.now = self.later.pop_front().unwrap_or_default();
        !self.now.is_empty()
    }

    fn offer(&mut self, graph: &Store, step: MigrationStep<'_>) -> Vec<Offer> {
        let offer = |(&id, &to): (&VertexId, &Rank)| {
            let slot = graph.find(id).filter(|&slot| graph.owns(slot))?;
            (to != step.rank).then(|| Offer { to, vertices: vec![slot], request: Request { load: 1, score: 0.0 } })
        };
        self.now.iter().filter_map(offer).collect()
    }

    fn grant(&mut self, requests: &[Request], _: MigrationStep<'_>) -> Vec<bool> {
        vec![true; requests.len()]
    }
}
