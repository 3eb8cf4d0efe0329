//! Workers die at every hop, the survivors undo and share out what was lost, and every later superstep equals that of one unharmed worker.
//!
//! Each undo is also held against a digest of the settled graph.
#![cfg(test)]

mod calls;
mod network;
mod run;
mod worker;

use tidewater_exchange::{Peers, in_memory};
use tidewater_lanes::CannotUndo;
use tidewater_model::Rank;
use tidewater_programs::{ModelFile, ProgramSpec};
use tidewater_protocol::route::Route;
use tidewater_protocol::settings::Settings;
use tidewater_reference::model_of_every_field;

use self::network::Death;
use self::run::Run;
use self::worker::Worker;

const WORKERS: usize = 5;
/// Between them they have margins, totals, tallies, groups, activities, handsets and common neighbours.
const PROGRAMS: [&str; 7] = ["suspicion", "fraud", "degrees", "activity", "recent", "pagerank:2", "cdlp:2"];

/// A run that is harmed, beside one that is not.
struct Scene {
    run: Run,
    unharmed: Run,
}

impl Scene {
    /// It begins once calls are leaving the window.
    fn new(workers: usize, settings: Settings, seed: u64) -> Self {
        let mut scene = Self { unharmed: Run::new(1, settings.clone(), seed), run: Run::new(workers, settings, seed) };
        (0..16).for_each(|_| scene.complete());
        scene
    }

    fn complete(&mut self) {
        assert_eq!(self.run.complete(), self.unharmed.complete());
    }

    /// Repairs a loss, and then brings the lost ranks back.
    fn recover(&mut self, lost: &[Rank]) {
        self.run.repair(lost);
        self.complete();
        self.run.refill();
        self.complete();
    }
}

fn settings() -> Settings {
    let mut programs = PROGRAMS.map(ProgramSpec::from);
    programs[0].model = Some(ModelFile::new(&model_of_every_field(2, 7)));
    Settings { programs: programs.into(), window: Some(calls::WINDOW), ..Settings::default() }
}

/// Has `attempt` cause a death at one hop after another, before a hop's first frame and in its middle, until it says
/// that the work finished all the same. Each is given a rank other than 0. Returns how many hops there were.
fn at_every_hop(mut attempt: impl FnMut(Rank, Death) -> bool) -> u64 {
    let mut ranks = (1..WORKERS).chain([2]).cycle();
    let mut is_beyond = |hops| [0, 1 + hops % 2].map(|frames| attempt(ranks.next().unwrap(), Death { hops, frames }));
    (0..).find(|&hops| is_beyond(hops) == [true; 2]).unwrap()
}

/// Another rank that is not 0.
fn after(rank: Rank) -> Rank {
    1 + rank % (WORKERS - 1)
}

fn lose_one_at_every_hop(workers: usize, settings: Settings, seed: u64) -> u64 {
    let mut scene = Scene::new(workers, settings, seed);
    let hops = at_every_hop(|rank, death| {
        let had_finished = scene.run.interrupt(&[(rank, death)]);
        scene.recover(&[rank]);
        had_finished
    });
    let coverage = scene.run.coverage.into_inner();
    assert!(coverage.uneven_stops >= 10 && coverage.adopted_hubs > 0, "{coverage:?}");
    hops
}

#[test]
fn a_worker_is_lost_at_every_hop_of_a_migration_and_a_superstep() {
    assert!(lose_one_at_every_hop(WORKERS, settings(), 1) >= 16);
}

#[test]
fn a_worker_is_lost_at_every_hop_without_a_window() {
    assert!(lose_one_at_every_hop(WORKERS, Settings { window: None, ..settings() }, 2) >= 16);
}

#[test]
fn a_relay_is_lost_at_every_hop() {
    assert!(lose_one_at_every_hop(6, Settings { route: Route::Grid, ..settings() }, 3) >= 32);
}

#[test]
fn a_term_ends_at_every_hop_with_nobody_lost() {
    let mut scene = Scene::new(WORKERS, settings(), 4);
    // The hub comes and goes once in so many supersteps.
    for _ in 0..13 {
        let is_beyond = |&hops: &u64| {
            let had_finished = scene.run.interrupt(&[(hops as Rank % WORKERS, Death { hops, frames: 2 })]);
            scene.run.repair(&[]);
            had_finished
        };
        assert!((0..).find(is_beyond) >= Some(16));
        scene.complete();
    }
}

#[test]
fn one_leader_after_another_is_lost() {
    let mut scene = Scene::new(WORKERS, settings(), 10);
    for leader in 0..WORKERS - 1 {
        assert!(!scene.run.interrupt(&[(leader, Death { hops: 4 * leader as u64, frames: 0 })]));
        scene.run.repair(&[leader]);
        scene.complete();
    }
}

#[test]
fn two_workers_are_lost_a_hop_apart() {
    let mut scene = Scene::new(WORKERS, settings(), 5);
    let hops = at_every_hop(|rank, death| {
        let later = Death { hops: death.hops + 1, frames: 1 };
        let had_finished = scene.run.interrupt(&[(rank, death), (after(rank), later)]);
        scene.recover(&[rank, after(rank)]);
        had_finished
    });
    assert!(hops >= 16);
}

#[test]
fn a_second_worker_is_lost_at_every_hop_of_a_repair() {
    let mut scene = Scene::new(WORKERS, settings(), 6);
    let hops = at_every_hop(|rank, death| {
        scene.run.interrupt(&[(after(rank), death)]);
        let had_finished = scene.run.interrupt_repair(&[after(rank)], (rank, death));
        scene.recover(&[rank]);
        had_finished
    });
    assert!(hops >= 11);
}

#[test]
fn a_second_worker_is_lost_at_every_hop_of_the_superstep_after_a_repair() {
    let mut scene = Scene::new(WORKERS, settings(), 7);
    let hops = at_every_hop(|rank, death| {
        scene.run.repair(&[after(rank)]);
        let had_finished = scene.run.interrupt(&[(rank, death)]);
        scene.recover(&[rank]);
        had_finished
    });
    assert!(hops >= 16);
}

#[test]
fn a_worker_is_lost_at_every_hop_after_another_has_joined() {
    let mut scene = Scene::new(WORKERS, settings(), 8);
    at_every_hop(|rank, death| {
        scene.run.repair(&[1]);
        scene.complete();
        scene.run.refill();
        let had_finished = scene.run.interrupt(&[(rank, death)]);
        scene.recover(&[rank]);
        had_finished
    });
    assert!(scene.run.coverage.get_mut().adopted_by_empty_workers >= 10);
}

#[test]
fn what_cannot_be_undone_is_refused_with_its_reason() {
    let refusal = |program: &str, prepare: fn(&mut Worker, &Peers)| {
        let settings = Settings { programs: vec![program.into()], ..settings() };
        let outcome = in_memory(1, settings, async |mut peers| {
            let mut worker = Worker::empty(&peers)?;
            prepare(&mut worker, &peers);
            worker.superstep(&mut peers, 0, 0).await?;
            Ok(worker.shard.undo().and(worker.programs.undo()).err())
        });
        outcome.unwrap()[0]
    };
    assert_eq!(refusal("fraud", Worker::settle), None);
    assert_eq!(refusal("wcc", Worker::settle), Some(CannotUndo::Program));
    assert_eq!(refusal("lcc", Worker::settle), Some(CannotUndo::Program));
    assert_eq!(refusal("fraud", |worker, _| worker.shard.settle()), Some(CannotUndo::NotRecording));
    assert_eq!(refusal("fraud", |worker, it| worker.programs.settle(it.memory())), Some(CannotUndo::NotRecording));
}
