//! One program on a few workers in memory, through supersteps and moves that a test dictates. The shards, the
//! computation, migration and publishing are the real ones. There is no leader, log or checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_graph::Partition;
use tidewater_model::{Change, Edge, Rank, VertexId};
use tidewater_placement::{LoadReport, MigrationStep, Offer, Policy, Request};
use tidewater_programs::ProgramSpec;
use tidewater_programs::plain::Results;
use tidewater_protocol::containment::contain;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::{ProgramSet, Stamp, Summary};
use tidewater_protocol::settings::Settings;

use crate::exchange::{Outbox, Peers, in_memory};
use crate::migrate::Migrator;
use crate::publish::Publisher;
use crate::rounds::{Catalog, Programs};
use crate::shard::Shard;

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

/// Returns what readers would be shown after each act.
pub fn rehearse(
    catalog: &Catalog,
    program: &ProgramSpec,
    workers: usize,
    acts: &[Act],
) -> Result<Vec<Results>, EpochError> {
    let settings = Settings { programs: vec![program.clone()], ..Settings::default() };
    let mut by_worker = contain(|| in_memory(workers, settings, async |peers| play(catalog, acts, peers).await))??;
    // The last worker has the ranking.
    let mut all = by_worker.pop().unwrap_or_default();
    for own in by_worker {
        all.iter_mut().zip(own).for_each(|(all, own)| all.rows.extend(own.rows));
    }
    Ok(all)
}

/// Returns the results whose home or backup this worker is.
async fn play(catalog: &Catalog, acts: &[Act], mut peers: Peers) -> Result<Vec<Results>, EpochError> {
    let specs = peers.epoch().settings.programs.clone();
    let mut programs = Programs::new(catalog, &specs, peers.homes())?;
    let mut publisher = Publisher::new(&peers, catalog.schemas(&specs)?, &Arc::default());
    let mut shard = Shard::empty(&peers);
    let mut arrived = Vec::new();
    let mut shown = Vec::new();
    for (act, superstep) in acts.iter().zip(1..) {
        if act.is_full_run {
            programs = Programs::new(catalog, &specs, peers.homes())?;
            publisher.clear();
            shard.regard_all_as_created();
        }
        let changes = if peers.is_leader() { &act.changes[..] } else { &[] };
        shard.apply_changes(&mut peers, changes.iter().copied().filter(has_effect)).await?;
        let results = programs.run(&mut peers, &mut shard).await?;
        let has_converged = programs.unconverged() == ProgramSet::default();
        let outbox = if act.is_full_run {
            publisher.deliver_all(&mut peers, shard.partition(), results).await.map(|()| Outbox::default())?
        } else {
            publisher.send(shard.partition(), &arrived, results)
        };
        shard.commit();

        let summary = Summary { stamp: Stamp { superstep, ..Stamp::default() }, ..Summary::default() };
        let table = &publisher.stage(&Arc::new(summary), &peers.exchange(outbox).await?)?.table;
        let rows = table.slots_from(0).map(|slot| table.result(slot)).map(|it| (it.id, it.rows[0])).collect();
        shown.push(Results { rows, ranking: table.ranking(0, usize::MAX), has_converged });

        let step = MigrationStep { rank: peers.rank(), loads: &[], load_allowance: 1, effort: 1.0 };
        let mut migrator = Migrator::new(Box::new(Dictated(act.moves.clone())));
        arrived = migrator.step(&mut peers, &mut shard, &mut programs, step).await?.arrived;
    }
    Ok(shown)
}

/// A leader drops the rest.
fn has_effect(change: &Change) -> bool {
    !matches!(change, Change::Insert(Edge { src, dst, .. }) | Change::Expire { src, dst } if src == dst)
}

struct Dictated(BTreeMap<VertexId, Rank>);

impl Policy<Partition> for Dictated {
    fn wants_step(&mut self, _: &[LoadReport]) -> bool {
        !self.0.is_empty()
    }

    fn offer(&mut self, graph: &Partition, step: MigrationStep<'_>) -> Vec<Offer> {
        let offer = |(&id, &to): (&VertexId, &Rank)| {
            let slot = graph.index().slot(id).filter(|&slot| graph.owns(slot) && graph.exists(slot))?;
            (to != step.rank).then(|| Offer { to, vertices: vec![slot], request: Request { load: 1, score: 0.0 } })
        };
        self.0.iter().filter_map(offer).collect()
    }

    fn grant(&mut self, requests: &[Request], _: MigrationStep<'_>) -> Vec<bool> {
        vec![true; requests.len()]
    }
}
