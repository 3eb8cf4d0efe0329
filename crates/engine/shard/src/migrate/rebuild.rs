//! Placing a graph that is far from placed: one plan for the whole of it, and then one move for each vertex.
//!
//! A policy sees only its own partition, so from hash placement it moves each vertex about three times. Here the workers
//! read their edges into the partitioner and run it, a little in each migration step, while updates go on. The plan is
//! some minutes old when the last vertex moves, and the policy mends what has changed by then.

use crate::limits::migrate_rebuild::{STEP_TIME_MAX, TIME_PER_EFFORT};
#[cfg(test)]
mod tests;

use std::iter::Peekable;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;
use tidewater_exchange::{Aggregate, Channel, Outbox, Peers, SendBuffers};
use tidewater_lanes::Slot;
use tidewater_model::{Rank, VertexId};
use tidewater_placement::partitioner::Hints;
use tidewater_placement::{LoadReport, LocalGraph, MigrationStep, STEP_LOAD, Strategy};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::PLAN_PERCENT;
use tidewater_protocol::results::Summary;

use crate::apply::Shard;
use crate::planning::{Edges, Work};

/// A plan is made if the cut is over this share of what hash placement gives.
const UNPLACED_SHARE: f64 = 0.5;
/// It is carried out if it leaves at most this share of the cut. Nearly every vertex moves, however small the gain.
const WORTHWHILE_SHARE: f64 = 0.7;
/// The edges that a worker reads between two looks at the time.
const READ_EDGES: usize = 100_000;
/// The slots that it reads together, so that their lists can be fetched ahead.
const READ_SLOTS: Slot = 256;

/// Every worker's is at the same stage.
#[derive(Default)]
pub(super) struct Rebuilder {
    stage: Option<Stage>,
    /// The graph's edges when the last plan was begun. The next must wait until they have doubled.
    planned_edges: u64,
    is_memory_short: bool,
    last_plan: LastPlan,
}

/// What the last plan that this worker helped to make came to. It outlives epochs, or a graph that no plan can help
/// would be planned again after every failure. It is not stored, so a restart of all workers costs one more plan.
#[derive(Clone, Default)]
pub struct LastPlan(Arc<Mutex<Option<Forecast>>>);

#[derive(Clone, Copy)]
struct Forecast {
    workers: usize,
    edges: u64,
    cut_edges: u64,
}

impl Forecast {
    fn is_worthwhile(self, step: MigrationStep<'_>) -> bool {
        let cut = total(step, |report| report.cut_edges) as f64 / total(step, |report| report.edges) as f64;
        self.cut_edges as f64 / self.edges as f64 <= WORTHWHILE_SHARE * cut
    }

    /// Whether a new plan would come to about the same, and that would gain too little.
    fn rules_out_plan(self, step: MigrationStep<'_>) -> bool {
        let is_alike = self.workers == step.loads.iter().filter(|report| !report.is_vacant).count()
            && total(step, |report| report.edges) <= 2 * self.edges;
        is_alike && !self.is_worthwhile(step)
    }
}

enum Stage {
    Reading {
        edges: Box<Edges>,
        next_slot: Slot,
    },
    Planning(Work<'static, Hints>),
    /// The vertices whose home is here and which have yet to be sent, with their workers.
    Moving(Peekable<Box<dyn Iterator<Item = (VertexId, Rank)> + Send>>),
}

/// How many workers have more of a stage to do, how many have used up the step's time, and how many remember a plan
/// that makes this one needless.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Progress {
    unfinished: u64,
    late: u64,
    objecting: u64,
}

impl Aggregate for Progress {
    const TAG: [u8; 4] = *b"rbld";
}

impl Rebuilder {
    pub(super) fn new(last_plan: &LastPlan) -> Self {
        Self { last_plan: last_plan.clone(), ..Self::default() }
    }

    pub(super) fn is_at_work(&self) -> bool {
        self.stage.is_some()
    }

    /// Drops the plan, if there is one. Another may be begun at once.
    pub(super) fn abandon(&mut self) {
        if self.stage.take().is_some() {
            self.planned_edges = 0;
        }
    }

    /// Starts again as a worker that has just joined does.
    pub(super) fn restart(&mut self) {
        *self = Self::new(&self.last_plan);
    }

    /// A plan gives way to inserts for good once memory is full. That frees what it holds.
    pub(super) fn note_memory(&mut self, summary: &Summary) {
        self.is_memory_short = summary.room_bytes(PLAN_PERCENT) == Some(0);
        if summary.is_memory_full {
            self.stage = None;
        }
    }

    /// Whether this step is for a plan, and not for the policy. The answer is the same on every worker.
    pub(super) fn wants_step(&mut self, peers: &Peers, step: MigrationStep<'_>) -> bool {
        // Only the policy keeps to an operator's cap on bytes.
        if step.load_allowance < u64::MAX {
            self.abandon();
            return false;
        }
        let settings = &peers.epoch().settings;
        let edges = total(step, |report| report.edges);
        let hashed_cut_edges = edges as f64 * (1.0 - 1.0 / peers.worker_count() as f64);
        let is_due = settings.placement == Strategy::Adaptive
            && peers.epoch().term.resizing.is_none()
            && edges >= settings.limits.placed_rows_min
            && edges > 2 * self.planned_edges
            && total(step, |report| report.cut_edges) as f64 > UNPLACED_SHARE * hashed_cut_edges;
        if is_due && !self.is_at_work() && !self.is_memory_short {
            self.stage = Some(Stage::Reading { edges: Box::new(Edges::new(peers)), next_slot: 0 });
            self.planned_edges = edges;
        }
        self.is_at_work()
    }

    /// Does one step's work. Returns this worker's moves in the order of their slots, or `None` if nobody has any yet.
    pub(super) async fn step(
        &mut self,
        peers: &mut Peers,
        shard: &mut Shard,
        step: MigrationStep<'_>,
    ) -> Result<Option<Vec<(Slot, Rank)>>, EpochError> {
        let runtime = peers.host().runtime.clone();
        let deadline = runtime.now() + TIME_PER_EFFORT.mul_f32(step.effort).min(STEP_TIME_MAX);
        let is_late = || runtime.now() >= deadline;
        let mut moves = None;
        self.stage = match self.stage.take().expect("a step was wanted") {
            Stage::Reading { mut edges, mut next_slot } => loop {
                edges.add(peers, read_edges(shard, &mut next_slot)).await?;
                let mut outbox = Outbox::default();
                let is_unfinished = next_slot < shard.store().slot_count();
                let objects = self.last_plan.0.lock().is_some_and(|forecast| forecast.rules_out_plan(step));
                outbox.add(Progress {
                    unfinished: is_unfinished.into(),
                    late: is_late().into(),
                    objecting: objects.into(),
                });
                match peers.exchange(outbox).await?.sum() {
                    Progress { objecting: 1.., .. } => break None,
                    Progress { unfinished: 0, .. } => break Some(Stage::Planning(edges.plan())),
                    Progress { late: 1.., .. } => break Some(Stage::Reading { edges, next_slot }),
                    _ => {}
                }
            },
            Stage::Planning(mut work) => match work.resume(peers, is_late).await? {
                Some(hints) => self.begin_moving(hints, peers, step),
                None => Some(Stage::Planning(work)),
            },
            Stage::Moving(mut waiting) => {
                let load_per_vertex = total(step, |report| report.load) / total(step, |report| report.vertices).max(1);
                let vertices = (STEP_LOAD as f32 * step.effort) as u64 / load_per_vertex.max(1) + 1;
                let mut outbox = order_moves(shard, waiting.by_ref().take(vertices as usize));
                outbox.add(Progress { unfinished: waiting.peek().is_some().into(), ..Progress::default() });
                let inbox = peers.exchange(outbox).await?;
                moves = Some(own_moves(peers, shard, inbox.items(Channel::Offers).map(|item| Ok(item?.1)))?);
                (inbox.sum::<Progress>().unfinished > 0).then_some(Stage::Moving(waiting))
            }
        };
        Ok(moves)
    }

    fn begin_moving(&self, hints: Hints, peers: &Peers, step: MigrationStep<'_>) -> Option<Stage> {
        let forecast =
            Forecast { workers: peers.worker_count(), edges: self.planned_edges, cut_edges: hints.cut_edges() };
        *self.last_plan.0.lock() = hints.is_whole().then_some(forecast);
        let is_worthwhile = forecast.is_worthwhile(step) && hints.is_whole();
        if peers.is_leader() {
            let cut_edges = total(step, |report| report.cut_edges);
            tracing::info!(name: "plans made", cut_edges, planned = hints.cut_edges(), is_worthwhile, "planned a placement");
        }
        is_worthwhile.then(|| {
            let ranks = Vec::from_iter(peers.epoch().ranks());
            let hints = hints.into_interleaved(ranks.len());
            let waiting: Box<dyn Iterator<Item = _> + Send> =
                Box::new(hints.filter_map(move |(id, position)| Some((id, *ranks.get(position)?))));
            Stage::Moving(waiting.peekable())
        })
    }
}

fn total(step: MigrationStep<'_>, figure: fn(&LoadReport) -> u64) -> u64 {
    step.loads.iter().filter(|report| !report.is_vacant).map(figure).sum()
}

/// Some of the edges that start on this worker, from one slot onwards.
fn read_edges(shard: &Shard, next_slot: &mut Slot) -> Vec<(VertexId, VertexId)> {
    let partition = shard.store();
    let mut edges = Vec::new();
    while edges.len() < READ_EDGES && *next_slot < partition.slot_count() {
        let slots = *next_slot..partition.slot_count().min(next_slot.saturating_add(READ_SLOTS));
        *next_slot = slots.end;
        for slot in LocalGraph::prefetching(partition, &Vec::from_iter(slots.filter(|&slot| partition.owns(slot)))) {
            edges.extend(partition.callees(slot).map(|callee| (partition.id(slot), partition.id(callee))));
        }
    }
    edges
}

/// Tells the owners of these vertices, whose home is here, where to send them.
fn order_moves(shard: &Shard, vertices: impl Iterator<Item = (VertexId, Rank)>) -> Outbox {
    let mut orders = SendBuffers::default();
    for (id, to) in vertices {
        if let Some(owner) = shard.owner_of(id).filter(|&owner| owner != to) {
            orders.write(owner, &(id, to));
        }
    }
    Outbox::of(Channel::Offers, orders)
}

fn own_moves(
    peers: &Peers,
    shard: &Shard,
    orders: impl Iterator<Item = Result<(VertexId, Rank), EpochError>>,
) -> Result<Vec<(Slot, Rank)>, EpochError> {
    let partition = shard.store();
    let mut moves = Vec::new();
    for order in orders {
        let (id, to) = order?;
        let slot = partition.find(id).filter(|&slot| partition.owns(slot));
        match slot {
            Some(slot) if peers.epoch().has_rank(to) && to != peers.rank() => moves.push((slot, to)),
            _ => return Err(EpochError::Inconsistent("a home ordered a move that cannot be made")),
        }
    }
    moves.sort_unstable();
    moves.dedup_by_key(|&mut (slot, _)| slot);
    Ok(moves)
}
