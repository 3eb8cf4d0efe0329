use tidewater_exchange::in_memory;
use tidewater_model::Change;
use tidewater_model::hash::mix;
use tidewater_placement::{Signal, Stationary};
use tidewater_protocol::results::{Traffic, WorkerReport};
use tidewater_protocol::settings::{Limits, Settings};

use super::*;
use crate::apply::Shard;
use crate::apply::fixtures::{insert, reports};
use crate::directory::Checksums;
use crate::migrate::Migrator;
use crate::planning::tests::towns;

const WORKERS: usize = 4;

/// What holds while a graph is taken from hash placement, with a policy that moves nothing.
#[derive(Clone, Copy)]
struct Scene {
    load_allowance: u64,
    /// How full the fullest worker's memory is, in percent, given the cut.
    memory_percent: fn(f64) -> u64,
}

const FREE: Scene = Scene { load_allowance: u64::MAX, memory_percent: |_| 0 };

/// What one worker saw in one epoch, until no step was wanted.
#[derive(Debug, Default)]
struct Outcome {
    /// After each step.
    cuts: Vec<f64>,
    /// The moves from here, for each vertex of the graph.
    moves: f64,
    /// The greatest load that it ever had, over the mean.
    fullest: f64,
    bytes_sent: u64,
}

async fn epoch(
    peers: &mut Peers,
    edges: &[(VertexId, VertexId)],
    scene: Scene,
    last_plan: &LastPlan,
) -> Result<Outcome, EpochError> {
    let mut shard = Shard::empty(peers);
    // Each vertex stays at its home if it is first heard of alone.
    shard.apply_changes(peers, edges.iter().flat_map(|&(src, dst)| [src, dst]).map(Change::Flag)).await?;
    shard.apply_changes(peers, edges.iter().map(|&(src, dst)| insert(src, dst))).await?;
    shard.commit();
    let mut migrator = Migrator::new(Box::new(Stationary)).remembering(last_plan);
    let mut outcome = Outcome::default();
    let sent_before = peers.bytes_sent(Traffic::Migration);
    loop {
        reports(peers, &mut shard).await?.sum::<Checksums>().verify()?;
        let mut outbox = Outbox::default();
        outbox.broadcast(Channel::Reports, &shard.load(Signal::default()));
        let inbox = peers.exchange(outbox).await?;
        let loads: Vec<LoadReport> = inbox.items(Channel::Reports).map(|item| item.unwrap().1).collect();
        let step =
            MigrationStep { rank: peers.rank(), loads: &loads, load_allowance: scene.load_allowance, effort: 0.03 };
        let sum = |figure| total(step, figure) as f64;
        let cut = sum(|report| report.cut_edges) / sum(|report| report.edges);
        outcome.cuts.push(cut);
        outcome.fullest =
            outcome.fullest.max(loads[peers.rank()].load as f64 * WORKERS as f64 / sum(|report| report.load));
        outcome.moves = migrator.departures as f64 / sum(|report| report.vertices);
        outcome.bytes_sent = peers.bytes_sent(Traffic::Migration) - sent_before;
        if migrator.is_settled() {
            return Ok(outcome);
        }
        let percent = (scene.memory_percent)(cut);
        let fullest = WorkerReport { resident_mebibytes: percent, limit_mebibytes: Some(100), ..Default::default() };
        migrator.note_memory(&Summary { workers: vec![fullest], is_memory_full: percent >= 80, ..Summary::default() });
        migrator.step(peers, &mut shard, &mut (), step).await?;
    }
}

fn on_each_worker(work: impl AsyncFn(Peers) -> Result<Outcome, EpochError>) -> Outcome {
    let settings = Settings { limits: Limits { placed_rows_min: 0, ..Limits::default() }, ..Settings::default() };
    in_memory(WORKERS, settings, work).unwrap().into_iter().fold(Outcome::default(), |all, one| Outcome {
        cuts: one.cuts,
        moves: all.moves + one.moves,
        fullest: all.fullest.max(one.fullest),
        bytes_sent: all.bytes_sent + one.bytes_sent,
    })
}

fn rebuild(edges: &[(VertexId, VertexId)], scene: Scene) -> Outcome {
    on_each_worker(async |mut peers| epoch(&mut peers, edges, scene, &LastPlan::default()).await)
}

/// The second of two epochs that each begin from hash placement. Only one worker has not restarted in between.
fn rebuild_again(edges: &[(VertexId, VertexId)]) -> Outcome {
    on_each_worker(async |mut peers| {
        let last_plan = LastPlan::default();
        epoch(&mut peers, edges, FREE, &last_plan).await?;
        let last_plan = if peers.rank() == 1 { last_plan } else { LastPlan::default() };
        epoch(&mut peers, edges, FREE, &last_plan).await
    })
}

fn strangers() -> Vec<(VertexId, VertexId)> {
    Vec::from_iter((0..40_000).map(|call| (call % 1_000, mix(call) % 1_000)))
}

#[test]
fn a_hashed_graph_is_placed_with_one_move_a_vertex_and_no_worker_is_swamped_meanwhile() {
    let outcome = rebuild(&towns(&[1_000; 16]), FREE);
    assert!(outcome.cuts.last() < Some(&0.06) && outcome.moves < 1.0 && outcome.fullest < 1.06, "{outcome:?}");
}

#[test]
fn neighbours_move_together_so_half_of_the_moves_bring_about_half_of_the_gain() {
    // Otherwise the vertices would be in the order of their towns already.
    let mut edges = towns(&[1_000; 16]);
    edges.sort_by_key(|&(src, dst)| mix(src << 32 | dst));
    let mut cuts = rebuild(&edges, FREE).cuts;
    cuts.dedup();
    let gained = (cuts[0] - cuts[cuts.len() / 2]) / (cuts[0] - cuts[cuts.len() - 1]);
    assert!(gained > 0.43, "{gained}");
}

#[test]
fn nothing_moves_for_a_plan_that_gains_little_or_under_a_cap() {
    assert_eq!(rebuild(&strangers(), FREE).moves, 0.0);
    assert_eq!(rebuild(&towns(&[200; 8]), Scene { load_allowance: 1_000, ..FREE }).moves, 0.0);
}

#[test]
fn a_plan_is_made_again_in_a_later_epoch_only_if_it_would_gain() {
    let [first, again] = [rebuild(&strangers(), FREE), rebuild_again(&strangers())];
    assert!(again.bytes_sent < first.bytes_sent / 2, "{first:?} {again:?}");
    // The first epoch's moves were lost.
    assert!(rebuild_again(&towns(&[200; 8])).moves > 0.5);
}

#[test]
fn no_plan_is_begun_without_memory_for_its_moves_and_they_stop_if_memory_is_full_after_all() {
    let edges = towns(&[1_000; 16]);
    assert_eq!(rebuild(&edges, Scene { memory_percent: |_| 60, ..FREE }).bytes_sent, 0);

    let outcome = rebuild(&edges, Scene { memory_percent: |cut| if cut < 0.6 { 80 } else { 50 }, ..FREE });
    assert!((0.5..0.6).contains(outcome.cuts.last().unwrap()), "{outcome:?}");
}
