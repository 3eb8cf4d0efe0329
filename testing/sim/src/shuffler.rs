//! A placement policy that moves vertices at random, and most eagerly those for which a move is hardest to get right.

use std::sync::Arc;

use fastrand::Rng;
use tidewater_graph::{Slot, SlotSet};
use tidewater_lanes::Store;
use tidewater_model::hash::{Map, mix_all};
use tidewater_model::{Rank, VertexId};
use tidewater_placement::{LoadReport, LocalGraph, MigrationStep, Offer, Policy, Request};
use tidewater_worker::PolicyMaker;

use crate::world::Observer;

pub(crate) struct Shuffler {
    observer: Arc<Observer>,
    /// The same on every worker, as long as all of them draw alike.
    shared_rng: Rng,
    rng: Rng,
    /// The vertices that were just created, or just gained or lost a neighbour.
    changed: SlotSet,
    /// For the vertices that were seen here, whether they were hubs.
    hubs: Map<VertexId, bool>,
}

impl Shuffler {
    pub(crate) fn maker(observer: &Arc<Observer>) -> PolicyMaker {
        let observer = Arc::clone(observer);
        Arc::new(move |rank, seed| {
            let (shared_rng, rng) = (Rng::with_seed(seed), Rng::with_seed(mix_all([seed, rank as u64])));
            let (changed, hubs) = Default::default();
            Box::new(Self { observer: Arc::clone(&observer), shared_rng, rng, changed, hubs })
        })
    }
}

impl Policy<Store> for Shuffler {
    fn notice(&mut self, graph: &Store, changed: &[Slot]) {
        self.changed.take_sorted();
        for &slot in changed {
            assert!(graph.owns(slot), "a policy is told only of owned vertices");
            self.changed.insert(slot);
            let is_hub = graph.is_hub(slot);
            if self.hubs.insert(graph.id(slot), is_hub) == Some(!is_hub) {
                self.observer.count(if is_hub { "hubs promoted" } else { "hubs demoted" }, 1_u64);
            }
        }
    }

    fn forget_slots(&mut self) {
        self.changed.take_sorted();
    }

    fn wants_step(&mut self, loads: &[LoadReport]) -> bool {
        loads.len() > 1 && self.shared_rng.u8(..5) < 3
    }

    fn offer(&mut self, graph: &Store, round: MigrationStep<'_>) -> Vec<Offer> {
        let worker_count = round.loads.len();
        let percent = [0, 3, 3, 30, 100][self.shared_rng.usize(..5)];
        // Everything piling onto one worker empties the others, whose slots are then all used again.
        let target = Some(self.shared_rng.usize(..worker_count * 4)).filter(|&to| to < worker_count);
        let mut offers: Vec<Offer> = Vec::new();
        for slot in (0..graph.slot_count()).filter(|&slot| graph.owns(slot)) {
            let mut degree = 0;
            graph.for_each_neighbour(slot, |_, _| degree += 1);
            let is_delicate = self.changed.contains(slot) || degree > 64;
            let to: Rank = target.unwrap_or_else(|| self.rng.usize(..worker_count));
            if self.rng.u8(..100) >= percent.max(30 * u8::from(is_delicate)) || to == round.rank {
                continue;
            }
            self.observer.count("hubs offered", graph.is_hub(slot));
            match offers.last_mut().filter(|last| last.to == to && self.rng.bool()) {
                Some(last) => last.vertices.push(slot),
                None => offers.push(Offer { to, vertices: vec![slot], request: Request { load: 1, score: 0.0 } }),
            }
        }
        offers
    }

    fn grant(&mut self, requests: &[Request], _: MigrationStep<'_>) -> Vec<bool> {
        requests.iter().map(|_| self.rng.u8(..10) > 0).collect()
    }
}
